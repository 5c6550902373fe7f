//! Argument values and input files that several subcommands accept.

use anyhow::{Context, anyhow};
use orbital_contact_plan::NodeNames;
use orbital_protocol::{BlobId, Hash, MAX_BLOB_BYTES, MAX_IMAGE_BYTES, NodeId, Role};
use std::path::{Path, PathBuf};
use std::time::Duration;

pub use orbital_protocol::parse_hex_bytes;

/// Parses a command identifier, a leaf hash or a digest. A prefix is rejected, because it does not bind the content.
pub fn parse_hash(text: &str) -> Result<Hash, String> {
    text.parse().map_err(|_| format!("expected all 64 hexadecimal digits, found {} characters", text.chars().count()))
}

pub fn parse_satellite(text: &str) -> Result<NodeId, String> {
    resolve_satellite(text, super::names::get_node_names()?).map_err(|error| error.to_string())
}

/// Parses a satellite's number, or one of its `names`.
pub fn resolve_satellite(text: &str, names: &NodeNames) -> anyhow::Result<NodeId> {
    let node = names.parse_node(text).map_err(anyhow::Error::msg)?;
    anyhow::ensure!(
        node.is_satellite(),
        "`{text:.40}` is node {node}, expected a satellite number from 1 to 1000, or from 10001 to 65534"
    );
    Ok(node)
}

pub fn parse_role(text: &str) -> Result<Role, serde_json::Error> {
    serde_json::from_value(text.into())
}

pub fn parse_timeout(text: &str) -> Result<Duration, String> {
    let timeout = orbital_contact_plan::parse_duration(text)?;
    let range = Duration::from_millis(1)..=Duration::from_secs(7 * 86_400);
    if range.contains(&timeout) { Ok(timeout) } else { Err("expected a duration from 1ms to 7d".to_owned()) }
}

pub fn read_input_file(path: &Path) -> anyhow::Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

pub fn read_image(path: &Path) -> anyhow::Result<(BlobId, Vec<u8>)> {
    let bytes = read_input_file(path)?;
    Ok((
        identify_blob(&bytes, MAX_IMAGE_BYTES).with_context(|| format!("{} is not a usable image", path.display()))?,
        bytes,
    ))
}

/// Joins XTCE files into the text that the registry names.
pub fn join_dictionary_files(paths: &[PathBuf]) -> anyhow::Result<(BlobId, String)> {
    let read_file = |path: &PathBuf| {
        orbital_xtce::decode_file(&read_input_file(path)?).map_err(|reason| anyhow!("{}: {reason}", path.display()))
    };
    let text = paths.iter().map(read_file).collect::<anyhow::Result<Vec<_>>>()?.join(orbital_xtce::FILE_SEPARATOR);
    let id = identify_blob(text.as_bytes(), MAX_BLOB_BYTES).context("the dictionary is not usable")?;
    Ok((id, text))
}

/// Reads and checks a dictionary that is to be registered, and prints its warnings to standard error.
pub fn read_dictionary(paths: &[PathBuf]) -> anyhow::Result<(BlobId, String)> {
    let (id, text) = join_dictionary_files(paths)?;
    let dictionary = orbital_xtce::Dictionary::parse(&text)?;
    dictionary.check_completeness()?;
    for warning in dictionary.list_warnings() {
        eprintln!("warning: {warning}");
    }
    Ok((id, text))
}

fn identify_blob(bytes: &[u8], max_size: u32) -> anyhow::Result<BlobId> {
    let id = BlobId::from_bytes(bytes).filter(|id| (1..=max_size).contains(&id.size));
    id.with_context(|| format!("it has {} bytes, expected 1 to {max_size}", bytes.len()))
}
