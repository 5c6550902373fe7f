//! Encodes and decodes telecommands by an XTCE 1.1 to 1.3 dictionary. Where XTCE leaves a choice, it follows Yamcs.
//!
//! A packet is decoded only if encoding the decoded arguments gives the same packet, apart from its sequence count, so
//! no bit escapes a reviewer. A construct that is not supported affects only the commands that use it: they cannot be
//! encoded, and they remain candidates for every packet that matches them up to that construct.

mod bits;
mod decode;
mod encode;
mod model;
mod packet;
mod parse;
mod scalar;
mod summary;

pub use summary::{ArgumentSummary, CommandSummary};

use decode::DecodeFailure;
use itertools::Itertools;
use model::Command;
use orbital_protocol::escape_text;
use packet::Checksum;
use serde::Serialize;
use serde_json::Value;
use std::fmt;

/// Separates the files of a dictionary. XML cannot contain it.
pub const FILE_SEPARATOR: &str = "\0";

/// Each command copies what it inherits, so a dictionary's memory can grow with the square of its size.
const MAX_EXPANDED_BYTES: usize = 256 << 20;

/// Values by argument name. A string is parsed by the argument's type, as JSON for an aggregate or an array.
pub type Arguments = serde_json::Map<String, Value>;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum XtceError {
    #[error("file {file_number} of the dictionary is not XTCE: {reason}")]
    InvalidFile { file_number: usize, reason: String },
    #[error("the dictionary defines no MetaCommand that is not abstract")]
    NoCommands,
    #[error("the dictionary's commands exceed {MAX_EXPANDED_BYTES} bytes with their inherited definitions")]
    TooLarge,
    #[error("the dictionary has no command `{name}`; the most similar is {closest}")]
    UnknownCommand { name: String, closest: String },
    #[error("`{name}` names several commands; use one of {}", candidates.join(", "))]
    AmbiguousName { name: String, candidates: Vec<String> },
    #[error("cannot encode {command}: {reason}")]
    InvalidCommand { command: String, reason: String },
}

#[derive(Debug)]
pub struct Dictionary {
    commands: Vec<Command>,
    checksum: Checksum,
}

#[derive(Debug, Clone, PartialEq, Serialize)]
#[serde(remote = "Self", tag = "result", rename_all = "kebab-case")]
pub enum Decoding {
    Decoded(DecodedCommand),
    /// The packet is, or may be, each of `candidates`.
    Ambiguous {
        candidates: Vec<String>,
    },
    Undecodable {
        reason: String,
    },
}

#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct DecodedCommand {
    /// The qualified name, as in `/satellite/burn`.
    pub name: String,
    pub description: Option<String>,
    /// Arguments that the dictionary assigns are omitted.
    pub arguments: Vec<DecodedArgument>,
    /// One for each value outside its valid range.
    pub warnings: Vec<String>,
}

#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct DecodedArgument {
    pub name: String,
    pub value: Value,
    pub unit: Option<String>,
    /// The value with its units, and with control characters escaped.
    pub text: String,
}

impl Dictionary {
    /// Parses one XTCE file, or several that are joined by [`FILE_SEPARATOR`] in any order.
    pub fn parse(text: &str) -> Result<Self, XtceError> {
        parse::parse_dictionary(text)
    }

    pub fn list_commands(&self) -> Vec<CommandSummary> {
        self.commands.iter().map(CommandSummary::from_command).collect()
    }

    pub fn list_argument_names(&self, name: &str) -> Result<Vec<&str>, XtceError> {
        Ok(self.find_command(name)?.list_free_arguments().map(|field| field.name.as_str()).collect())
    }

    /// Returns the command's container, as Yamcs does before its link's postprocessor. `name` may omit leading parts.
    pub fn encode_container(&self, name: &str, arguments: &Arguments) -> Result<Vec<u8>, XtceError> {
        let command = self.find_command(name)?;
        encode::encode_checked(command, arguments).map_err(|reason| command.create_error(reason))
    }

    /// Returns the command as a CCSDS packet, with its length field and checksum.
    pub fn encode_packet(&self, name: &str, arguments: &Arguments) -> Result<Vec<u8>, XtceError> {
        let (command, container) = (self.find_command(name)?, self.encode_container(name, arguments)?);
        let packet = self.checksum.complete_packet(&container).map_err(|reason| command.create_error(reason))?;
        let decode_given_arguments = |bytes| {
            let decoded = decode::decode_container(command, bytes, self.checksum).ok()?.arguments.into_iter();
            Some(decoded.filter(|argument| arguments.contains_key(&argument.name)).collect_vec())
        };
        if decode_given_arguments(&container) != decode_given_arguments(&packet[..container.len()]) {
            return Err(command.create_error("the packet's length field or checksum overwrites an argument".into()));
        }
        Ok(packet)
    }

    pub fn decode_packet(&self, packet: &[u8]) -> Decoding {
        match self.checksum.extract_container(packet) {
            Ok(container) => self.decode_container(container),
            Err(reason) => Decoding::Undecodable { reason },
        }
    }

    /// The inverse of [`Self::encode_container`].
    pub fn decode_container(&self, container: &[u8]) -> Decoding {
        let (mut matches, mut unsupported, mut invalid) = (Vec::new(), Vec::new(), Vec::new());
        let mut bases = Vec::new();
        for command in &self.commands {
            let describe_failure = |reason| format!("{}, but {reason}", escape_text(&command.name));
            match decode::decode_container(command, container, self.checksum) {
                Ok(decoded) => {
                    matches.push(decoded);
                    bases.extend(&command.bases);
                }
                Err(DecodeFailure::OtherCommand) => {}
                Err(DecodeFailure::Unsupported(reason)) => unsupported.push(describe_failure(reason)),
                Err(DecodeFailure::Invalid(reason)) => invalid.push(describe_failure(reason)),
            }
        }
        // A derived command is a special case of its base, so the two do not compete.
        matches.retain(|decoded| !bases.contains(&&decoded.name));
        match (matches.len(), unsupported.len(), invalid.len()) {
            (1, 0, _) => Decoding::Decoded(matches.swap_remove(0)),
            (0, 0, 0) => Decoding::Undecodable { reason: "the packet matches no command of the dictionary".into() },
            (0, ..) => {
                let failures = unsupported.iter().chain(&invalid).take(3).join("; or like ");
                Decoding::Undecodable { reason: format!("the packet starts like {failures}") }
            }
            _ => {
                let possible = unsupported.iter().map(|failure| format!("possibly {failure}"));
                Decoding::Ambiguous { candidates: matches.iter().map(ToString::to_string).chain(possible).collect() }
            }
        }
    }

    fn find_command(&self, name: &str) -> Result<&Command, XtceError> {
        let suffix = format!("/{name}");
        let is_named = |command: &&Command| command.name == name || command.name.ends_with(&suffix);
        match self.commands.iter().filter(is_named).at_most_one() {
            Ok(Some(command)) => Ok(command),
            Ok(None) => {
                let get_stem =
                    |name: &str| format!("{:.100}", name.rsplit('/').next().unwrap_or_default()).to_lowercase();
                let names = self.commands.iter().map(|command| &command.name);
                let closest = names.min_by_key(|known| strsim::levenshtein(&get_stem(known), &get_stem(name)));
                Err(XtceError::UnknownCommand { name: name.into(), closest: closest.cloned().unwrap_or_default() })
            }
            Err(commands) => Err(XtceError::AmbiguousName {
                name: name.into(),
                candidates: commands.map(|command| command.name.clone()).collect(),
            }),
        }
    }
}

/// Adds the field `text`, which is the [`fmt::Display`] form.
impl Serialize for Decoding {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut value = Self::serialize(self, serde_json::value::Serializer).map_err(serde::ser::Error::custom)?;
        value["text"] = self.to_string().into();
        value.serialize(serializer)
    }
}

impl Decoding {
    /// Returns whether the packet is exactly one command, without a warning.
    pub fn is_plain(&self) -> bool {
        matches!(self, Self::Decoded(command) if command.warnings.is_empty())
    }
}

impl Command {
    fn create_error(&self, reason: String) -> XtceError {
        XtceError::InvalidCommand { command: self.name.clone(), reason }
    }
}

impl fmt::Display for DecodedCommand {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_argument =
            |argument: &DecodedArgument| format!("{} = {}", escape_text(&argument.name), argument.text);
        write!(formatter, "{}({})", escape_text(&self.name), self.arguments.iter().map(format_argument).join(", "))?;
        self.warnings.iter().try_for_each(|warning| write!(formatter, " WARNING: {warning}"))
    }
}

impl fmt::Display for Decoding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Decoded(command) => command.fmt(formatter),
            Self::Ambiguous { candidates } => write!(formatter, "AMBIGUOUS: {}", candidates.join(" OR ")),
            Self::Undecodable { reason } => write!(formatter, "NOT DECODED: {reason}"),
        }
    }
}
