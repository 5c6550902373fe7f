//! Reading and writing of text, TOML, genesis and contact plan files.

use crate::ConfigError;
use orbital_contact_plan::{ContactPlan, NodeNames};
use orbital_protocol::codec::{self, Statement};
use orbital_protocol::{GENESIS_FORMAT_VERSION, Genesis, Hash, StandardScheme};
use orbital_storage::durable_file::replace_file;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fs;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

/// Twice the size of a plan of 10 million passes.
const MAX_TEXT_BYTES: u64 = 2 << 30;

/// The `version` key of every configuration file. Only version 1 exists.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct FormatVersion;

impl TryFrom<u32> for FormatVersion {
    type Error = String;

    fn try_from(version: u32) -> Result<Self, String> {
        if version == 1 { Ok(Self) } else { Err(format!("version {version} is not supported; expected 1")) }
    }
}

impl From<FormatVersion> for u32 {
    fn from(_: FormatVersion) -> u32 {
        1
    }
}

/// A TOML file in which unknown keys are errors and paths are relative to the file.
pub trait ConfigFile: Serialize + DeserializeOwned {
    /// Top-level keys that files of earlier releases may hold. They are ignored.
    const REMOVED_KEYS: &[&str] = &[];

    /// Returns the fields that hold paths.
    fn get_paths(&mut self) -> Vec<&mut PathBuf>;

    /// Checks the constraints that the field types do not express.
    fn validate_fields(&self) -> Result<(), String> {
        Ok(())
    }

    /// Reads and validates the file, and resolves its paths against the file's directory.
    fn read_file(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = read_toml_without_keys(path, Self::REMOVED_KEYS)?;
        config.validate_fields().map_err(|reason| ConfigError::from_reason(path, reason))?;
        let directory = path.parent().unwrap_or(Path::new(""));
        for field in config.get_paths() {
            *field = directory.join(&field);
        }
        Ok(config)
    }

    /// Writes the file with its paths as they are.
    fn write_file(&self, path: &Path) -> Result<(), ConfigError> {
        write_text(path, &toml::to_string(self).map_err(|error| ConfigError::from_reason(path, error))?)
    }

    /// Rewrites the file. `update` sees the paths as written, so relative paths stay relative.
    fn update_file(path: &Path, update: impl FnOnce(&mut Self)) -> Result<(), ConfigError> {
        let mut config: Self = read_toml_without_keys(path, Self::REMOVED_KEYS)?;
        update(&mut config);
        config.write_file(path)
    }
}

/// Reads a text file as editors and spreadsheets save it: UTF-8 with or without a byte order mark, or UTF-16 with
/// one. CRLF and CR line endings become LF.
pub fn read_text(path: &Path) -> Result<String, ConfigError> {
    let bytes = read_bounded(path).map_err(|cause| ConfigError::Read { path: path.to_owned(), cause })?;
    let (text, encoding, has_errors) = encoding_rs::UTF_8.decode(&bytes);
    if has_errors {
        return Err(ConfigError::from_reason(path, format!("the file is not valid {} text", encoding.name())));
    }
    Ok(if text.contains('\r') { text.replace("\r\n", "\n").replace('\r', "\n") } else { text.into_owned() })
}

fn read_bounded(path: &Path) -> io::Result<Vec<u8>> {
    let check_size = |size: u64| match size {
        0..=MAX_TEXT_BYTES => Ok(size as usize),
        _ => Err(io::Error::other(format!("the file has more than {MAX_TEXT_BYTES} bytes"))),
    };
    let file = fs::File::open(path)?;
    let mut bytes = Vec::with_capacity(check_size(file.metadata()?.len())?);
    // A pipe has no size.
    file.take(MAX_TEXT_BYTES + 1).read_to_end(&mut bytes)?;
    check_size(bytes.len() as u64)?;
    Ok(bytes)
}

/// Writes a text file atomically and durably, and creates its directory if necessary.
pub fn write_text(path: &Path, text: &str) -> Result<(), ConfigError> {
    replace_file(path, text.as_bytes()).map_err(|cause| ConfigError::Write { path: path.to_owned(), cause })
}

/// Parses a TOML file. The error names the file, the line and the key.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    read_toml_without_keys(path, &[])
}

fn read_toml_without_keys<T: DeserializeOwned>(path: &Path, ignored_keys: &[&str]) -> Result<T, ConfigError> {
    let text = read_text(path)?;
    let parsed = toml::de::DeTable::parse(&text).and_then(|mut table| {
        for key in ignored_keys {
            table.get_mut().remove(*key);
        }
        T::deserialize(toml::de::Deserializer::from(table))
    });
    parsed.map_err(|mut error| {
        error.set_input(Some(&text));
        ConfigError::from_reason(path, error.to_string().trim_end())
    })
}

/// Reads and validates `genesis.json`.
pub fn read_genesis(path: &Path) -> Result<Genesis, ConfigError> {
    Genesis::from_json(&read_text(path)?, &StandardScheme::default())
        .map_err(|error| ConfigError::from_reason(path, error))
}

/// Like [`read_genesis`], but does not verify the keys again if the genesis has the hash `verified_hash`.
pub fn read_known_genesis(path: &Path, verified_hash: Option<Hash>) -> Result<Genesis, ConfigError> {
    match codec::parse_versioned_json::<Genesis>(GENESIS_FORMAT_VERSION, &read_text(path)?) {
        Ok(genesis) if Some(genesis.compute_hash()) == verified_hash => Ok(genesis),
        _ => read_genesis(path),
    }
}

/// Reads a file that [`ContactPlan::parse`] accepts, and prints its warnings to standard error.
pub fn read_contact_plan(path: &Path) -> Result<ContactPlan, ConfigError> {
    let (plan, warnings) =
        ContactPlan::parse_with_warnings(&read_text(path)?).map_err(|error| ConfigError::from_reason(path, error))?;
    for warning in warnings {
        let _unwritable = writeln!(std::io::stderr(), "warning: {}: {warning}", path.display());
    }
    Ok(plan)
}

/// Reads a table that [`NodeNames::parse_table`] accepts.
pub fn read_node_names(path: &Path) -> Result<NodeNames, ConfigError> {
    let names = NodeNames::parse_table(&read_text(path)?).map_err(|reason| ConfigError::from_reason(path, reason))?;
    if names.is_empty() {
        // Without names, satellites would be numbered in file order.
        return Err(ConfigError::from_reason(path, "the table of names has a header but no row"));
    }
    Ok(names)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_names_table_without_rows() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, "node,name\n,\n").unwrap();
        assert!(read_node_names(file.path()).unwrap_err().to_string().contains("no row"));
    }

    fn read_bytes_as_text(bytes: &[u8]) -> Result<String, ConfigError> {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, bytes).unwrap();
        read_text(file.path())
    }

    #[test]
    fn read_text_in_every_supported_encoding() {
        let text = "\u{feff}a\r\nb\rc\n";
        let little_endian: Vec<u8> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
        let big_endian: Vec<u8> = text.encode_utf16().flat_map(u16::to_be_bytes).collect();
        for bytes in [b"a\nb\nc\n", text.as_bytes(), &little_endian, &big_endian] {
            assert_eq!(read_bytes_as_text(bytes).unwrap(), "a\nb\nc\n");
        }
    }

    #[test]
    fn keep_old_text_for_concurrent_reader() {
        let file = tempfile::NamedTempFile::new().unwrap();
        write_text(file.path(), "old").unwrap();
        let reader = fs::File::open(&file).unwrap();
        write_text(file.path(), "new").unwrap();
        assert_eq!([std::io::read_to_string(reader).unwrap(), read_text(file.path()).unwrap()], ["old", "new"]);
    }

    #[test]
    fn reject_oversized_file() {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(MAX_TEXT_BYTES + 1).unwrap();
        assert!(read_text(file.path()).unwrap_err().to_string().contains("more than 2147483648 bytes"));
    }

    #[test]
    fn reject_binary_content() {
        assert!(read_bytes_as_text(&[b'a', 0xc0]).unwrap_err().to_string().contains("not valid UTF-8"));
        assert!(read_bytes_as_text(&[0xff, 0xfe, 0]).unwrap_err().to_string().contains("not valid UTF-16LE"));
    }
}
