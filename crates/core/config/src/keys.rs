//! Secret key files: one line, `orbital-secret-key-v1` and the 32-byte seed in hexadecimal.

use crate::{ConfigError, read_text};
use orbital_protocol::{NodeKeys, SecretKeys, Signer, codec};
use orbital_storage::durable_file::create_private_file;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

const KEY_FILE_TAG: &str = "orbital-secret-key-v1";

/// The secret from which all keys of one node or principal are derived.
pub type KeySeed = [u8; 32];

/// Creates a key file with mode 0600 and syncs it. It never overwrites a file, because a key cannot be recomputed.
pub fn write_key_file(path: &Path, seed: &KeySeed) -> Result<(), ConfigError> {
    create_private_file(path, format!("{KEY_FILE_TAG} {}\n", hex::encode(seed)).as_bytes())
        .map_err(|cause| ConfigError::Write { path: path.to_owned(), cause })
}

/// Creates a file with mode 0600 that holds `secret` as a bearer token.
pub fn write_token_file(path: &Path, secret: &[u8; 32]) -> Result<(), ConfigError> {
    create_private_file(path, format!("{}\n", hex::encode(secret)).as_bytes())
        .map_err(|cause| ConfigError::Write { path: path.to_owned(), cause })
}

pub fn read_token_file(path: &Path) -> Result<String, ConfigError> {
    let token = crate::read_text(path)?.trim().to_owned();
    if token.is_empty() || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
        return Err(ConfigError::from_reason(path, "expected one token of printable ASCII characters"));
    }
    Ok(token)
}

/// Writes a new secret key to `path`, and its public keys to `PATH.pub`. Returns the latter path.
pub fn generate_key_files(path: &Path) -> Result<PathBuf, ConfigError> {
    let keys = SecretKeys::generate();
    write_key_file(path, &keys.get_seed())?;
    let public_path = path.with_added_extension("pub");
    crate::write_text(&public_path, &codec::format_json(&keys.get_node_keys()))?;
    Ok(public_path)
}

/// Reads the seed from a key file that only its owner can access.
pub fn read_key_file(path: &Path) -> Result<KeySeed, ConfigError> {
    check_key_permissions(path)?;
    parse_key_seed(&read_text(path)?).map_err(|reason| {
        ConfigError::from_reason(path, format!("{reason}; a node's key has no passphrase, and is on no token"))
    })
}

/// Fails if a user other than its owner can access the file at `path`.
pub fn check_key_permissions(path: &Path) -> Result<(), ConfigError> {
    let metadata = fs::metadata(path).map_err(|cause| ConfigError::Read { path: path.to_owned(), cause })?;
    let mode = metadata.permissions().mode() & 0o777;
    if mode & 0o077 == 0 { Ok(()) } else { Err(ConfigError::KeyPermissions { path: path.to_owned(), mode }) }
}

pub fn parse_key_seed(text: &str) -> Result<KeySeed, String> {
    let mut seed = KeySeed::default();
    match text.split_whitespace().collect::<Vec<_>>()[..] {
        [KEY_FILE_TAG, digits] if hex::decode_to_slice(digits, &mut seed).is_ok() => Ok(seed),
        _ => Err(format!("expected `{KEY_FILE_TAG}` and 64 hexadecimal digits")),
    }
}

/// Reads a key file and derives its keys.
pub fn read_secret_keys(path: &Path) -> Result<SecretKeys, ConfigError> {
    read_key_file(path).map(SecretKeys::from_seed)
}

/// Reads the JSON file that `orbital key generate` writes beside a secret key.
pub fn read_public_keys(path: &Path) -> Result<NodeKeys, ConfigError> {
    serde_json::from_str(&read_text(path)?)
        .map_err(|error| ConfigError::from_reason(path, format!("not a public key file from `orbital key`: {error}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_key_file_once_and_privately() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("keys/node.key");
        write_key_file(&path, &[7; 32]).unwrap();
        assert!(matches!(write_key_file(&path, &[8; 32]), Err(ConfigError::Write { .. })));
        assert_eq!(read_key_file(&path).unwrap(), [7; 32]);

        fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
        assert!(matches!(read_key_file(&path), Err(ConfigError::KeyPermissions { mode: 0o644, .. })));
    }

    #[test]
    fn reject_truncated_key_file_without_printing_it() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, format!("{KEY_FILE_TAG} abcdef")).unwrap();
        let message = read_key_file(file.path()).unwrap_err().to_string();
        assert!(message.contains("64 hexadecimal digits") && !message.contains("abcdef"), "{message}");
    }
}
