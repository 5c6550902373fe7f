//! Encodes and decodes telecommands by an XTCE 1.1 to 1.3 dictionary. Where XTCE leaves a choice, it follows Yamcs.
//!
//! A packet is encoded only if decoding it gives back every given and fixed value.
//! A packet is decoded only if encoding the decoded arguments gives the same packet, apart from its sequence count, so
//! no bit escapes a reviewer. A construct that is not supported affects only the commands that use it: they cannot be
//! encoded, and they remain candidates for every packet that matches them up to that construct.

mod bits;
mod decode;
mod encode;
mod model;
mod packet;
mod parse;
mod round_trip;
mod scalar;
mod summary;

pub use parse::{decode_file, parse_document};
pub use summary::{ArgumentSummary, CommandSummary};

use decode::{DecodeFailure, Input};
use itertools::Itertools;
use model::Command;
use orbital_protocol::escape_text;
use packet::Checksum;
use serde::Serialize;
use serde_json::Value;
use std::collections::BTreeMap;
use std::fmt;

/// Separates the files of a dictionary. XML cannot contain it.
pub const FILE_SEPARATOR: &str = "\0";

/// Each command copies what it inherits, so a dictionary's memory can grow with the square of its size.
const MAX_EXPANDED_BYTES: usize = 256 << 20;
/// Bounds the text for one packet: that of each command, and that of all commands which it matches.
const MAX_TEXT_BYTES: usize = 16 << 20;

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
    #[error(
        "orbital:checksum puts the checksum at offset {byte_index}, where {command} has the value {value:#04x}; `cfs` \
         is for offset 7, and `cfs-swapped` for offset 6"
    )]
    ChecksumConflict { command: String, byte_index: usize, value: u8 },
    #[error(
        "{command} has a calibrator, which XTCE applies to the raw value and Yamcs to the engineering value; state \
         which by adding the file <SpaceSystem name=\"orbital\"><AncillaryDataSet><AncillaryData \
         name=\"orbital:calibrators\">DIRECTION</AncillaryData></AncillaryDataSet></SpaceSystem>, where DIRECTION is \
         raw-to-engineering (XTCE) or engineering-to-raw (Yamcs)"
    )]
    UndeclaredCalibratorDirection { command: String },
    #[error("the dictionary includes {0:?} by XInclude; expand it first, as `xmllint --xinclude` does")]
    UnexpandedInclude(String),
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
    /// The `href` of the first XInclude element.
    first_include: Option<String>,
    /// The description of each construct that has no effect, and the number of its occurrences.
    ignored_constructs: BTreeMap<String, usize>,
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
    /// Arguments that the dictionary assigns in full are omitted.
    pub arguments: Vec<DecodedArgument>,
    /// One for each value outside its valid range, and for each other command with the same fixed fields.
    pub warnings: Vec<String>,
}

#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct DecodedArgument {
    pub name: String,
    pub value: Value,
    pub unit: Option<String>,
    /// The number in the packet, if a calibrator or a time scale converts it to `value`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub raw: Option<Value>,
    /// The value with its units and raw values, and with control characters escaped.
    pub text: String,
}

impl Dictionary {
    /// Parses one XTCE file, or several that are joined by [`FILE_SEPARATOR`] in any order.
    pub fn parse(text: &str) -> Result<Self, XtceError> {
        parse::parse_dictionary(text)
    }

    /// Checks what a dictionary needs before it is registered. Without it, the commands concerned cannot be encoded.
    pub fn check_completeness(&self) -> Result<(), XtceError> {
        if let Some(href) = &self.first_include {
            return Err(XtceError::UnexpandedInclude(href.clone()));
        }
        let is_ambiguous =
            |command: &&Command| command.arguments.iter().any(|field| field.data_type.has_ambiguous_calibrator);
        match self.commands.iter().find(is_ambiguous) {
            Some(command) => Err(XtceError::UndeclaredCalibratorDirection { command: escape_text(&command.name) }),
            None => Ok(()),
        }
    }

    /// Describes each command that cannot be encoded, and each construct that has no effect.
    pub fn list_warnings(&self) -> Vec<String> {
        let unsupported = self.commands.iter().filter_map(|command| {
            Some(format!("{:?} cannot be issued by name: {}", command.name, command.find_unsupported_construct()?))
        });
        let ignored = self.ignored_constructs.iter().map(|(text, count)| format!("{text} (occurrences: {count})"));
        unsupported.chain(ignored).collect()
    }

    pub fn list_commands(&self) -> Vec<CommandSummary> {
        self.commands.iter().map(CommandSummary::from_command).collect()
    }

    /// Lists the arguments that the dictionary does not assign.
    pub fn list_arguments(&self, name: &str) -> Result<Vec<ArgumentSummary>, XtceError> {
        Ok(CommandSummary::from_command(self.find_command(name)?).arguments)
    }

    /// Returns the command's container as Yamcs does before its link's postprocessor, with values rounded and padded.
    /// It is for comparisons with other encoders: only [`Self::encode_packet`] verifies its result.
    pub fn encode_container(&self, name: &str, arguments: &Arguments) -> Result<Vec<u8>, XtceError> {
        let command = self.find_command(name)?;
        let encoder = encode::encode_checked(command, arguments, self.checksum);
        encoder.map(|encoder| encoder.writer.bytes).map_err(|reason| command.create_error(reason))
    }

    /// Returns the command as a CCSDS packet, with its length field and checksum. `name` may omit leading parts.
    pub fn encode_packet(&self, name: &str, arguments: &Arguments) -> Result<Vec<u8>, XtceError> {
        let command = self.find_command(name)?;
        round_trip::encode_packet(command, arguments, self.checksum).map_err(|reason| command.create_error(reason))
    }

    pub fn decode_packet(&self, packet: &[u8]) -> Decoding {
        match self.checksum.extract_container(packet) {
            Ok(container) => self.match_commands(container, Input::Packet),
            Err(reason) => Decoding::Undecodable { reason },
        }
    }

    /// The inverse of [`Self::encode_container`].
    pub fn decode_container(&self, container: &[u8]) -> Decoding {
        self.match_commands(container, Input::BareContainer)
    }

    fn match_commands(&self, container: &[u8], input: Input) -> Decoding {
        let mut matches = Vec::new();
        let mut unsupported = Vec::new();
        let mut invalid = Vec::new();
        let mut bases = Vec::new();
        let mut text_bytes = 0;
        for command in &self.commands {
            let describe_failure = |reason| format!("{}, but {reason}", escape_text(&command.name));
            let result = decode::decode_container(command, container, self.checksum, input);
            text_bytes += match &result {
                Ok(decoded) => decoded.count_text_bytes(),
                Err(DecodeFailure::OtherCommand) => 0,
                Err(DecodeFailure::Unsupported(reason) | DecodeFailure::Invalid(reason)) => reason.len(),
            };
            if text_bytes > MAX_TEXT_BYTES {
                let reason = format!("the text of the commands that the packet matches exceeds {MAX_TEXT_BYTES} bytes");
                return Decoding::Undecodable { reason };
            }
            match result {
                Ok(decoded) => {
                    matches.push(decoded);
                    bases.extend(&command.bases);
                }
                Err(DecodeFailure::OtherCommand) => {}
                Err(DecodeFailure::Unsupported(reason)) => unsupported.push(describe_failure(reason)),
                Err(DecodeFailure::Invalid(reason)) => invalid.push((&command.name, describe_failure(reason))),
            }
        }
        // A derived command is a special case of its base, so the two do not compete.
        matches.retain(|decoded| !bases.contains(&&decoded.name));
        // Flight software may ignore a packet's length, or accept a value that has no label.
        let invalid =
            Vec::from_iter(invalid.into_iter().filter(|(name, _)| !bases.contains(name)).map(|(_, text)| text));
        match (matches.len(), unsupported.len(), invalid.len()) {
            (1, 0, _) => {
                let mut decoded = matches.swap_remove(0);
                decoded.warnings.extend(invalid.iter().map(|failure| format!("it also starts like {failure}")));
                Decoding::Decoded(decoded)
            }
            (0, 0, 0) => Decoding::Undecodable { reason: "the packet matches no command of the dictionary".into() },
            (0, ..) => {
                let failures = unsupported.iter().chain(&invalid).take(3).join("; or like ");
                Decoding::Undecodable { reason: format!("the packet starts like {failures}") }
            }
            _ => {
                let possible = unsupported.iter().chain(&invalid).map(|failure| format!("possibly {failure}"));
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

impl DecodedCommand {
    fn count_text_bytes(&self) -> usize {
        let count_argument = |argument: &DecodedArgument| {
            argument.name.len() + argument.text.len() + argument.unit.as_ref().map_or(0, String::len)
        };
        self.arguments.iter().map(count_argument).chain(self.warnings.iter().map(String::len)).sum()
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
