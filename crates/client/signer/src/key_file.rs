//! Reads and writes the files that hold or name a key.

use crate::encrypted_key::{ENCRYPTED_KEY_TAG, EncryptedKey};
use crate::openssh::{format_openssh_key, is_openssh_key, parse_openssh_key};
use crate::pkcs11_uri::{Pkcs11Uri, URI_SCHEME};
use crate::{Passphrase, PassphraseSource};
use orbital_config::{ConfigError, KeySeed, read_text, write_text};
use orbital_protocol::{Ed25519PublicKey, SecretKeys, Signer, codec};
use orbital_storage::durable_file::{create_private_file, replace_file};
use std::path::{Path, PathBuf};
use zeroize::Zeroizing;

pub enum KeyFile {
    Plain(Zeroizing<KeySeed>),
    Encrypted(EncryptedKey),
    SshAgent(Ed25519PublicKey),
    Pkcs11(Pkcs11Uri),
}

impl KeyFile {
    /// Only a public key may be accessible to other users. A URI names a library that this process will run.
    pub fn read_file(path: &Path) -> Result<Self, ConfigError> {
        let text = Zeroizing::new(read_text(path)?);
        let file = Self::parse_text(&text).map_err(|reason| ConfigError::from_reason(path, reason))?;
        if !matches!(file, Self::SshAgent(_)) {
            orbital_config::check_key_permissions(path)?;
        }
        Ok(file)
    }

    /// No error quotes a secret.
    pub fn parse_text(text: &str) -> Result<Self, String> {
        let text = text.trim();
        if text.starts_with(ENCRYPTED_KEY_TAG) {
            EncryptedKey::parse_text(text).map(Self::Encrypted)
        } else if text.starts_with(URI_SCHEME) {
            Pkcs11Uri::parse_text(text).map(Self::Pkcs11)
        } else if is_openssh_key(text) {
            parse_openssh_key(text).map(Self::SshAgent)
        } else if text.starts_with("-----BEGIN OPENSSH PRIVATE KEY") {
            Err("this is an OpenSSH private key; load it with `ssh-add`, and name its .pub file instead".into())
        } else {
            let alternatives = "or an encrypted key, an OpenSSH public key or a PKCS#11 URI";
            let seed = orbital_config::parse_key_seed(text).map_err(|reason| format!("{reason}, {alternatives}"))?;
            Ok(Self::Plain(seed.into()))
        }
    }

    /// Returns the keys that the file holds, or `None` if it only names a key.
    pub fn unlock_keys(&self, path: &Path, source: &PassphraseSource) -> Result<Option<SecretKeys>, ConfigError> {
        let seed = match self {
            Self::Plain(seed) => seed.clone(),
            Self::Encrypted(key) => {
                key.unlock_seed(path, source).map_err(|error| ConfigError::from_reason(path, error))?
            }
            Self::SshAgent(_) | Self::Pkcs11(_) => return Ok(None),
        };
        Ok(Some(SecretKeys::from_seed(*seed)))
    }
}

/// Reads the public key of a principal or a governor: the JSON of `orbital key generate`, or an OpenSSH public key.
pub fn read_public_key(path: &Path) -> Result<Ed25519PublicKey, ConfigError> {
    let text = read_text(path)?;
    if is_openssh_key(text.trim()) {
        return parse_openssh_key(text.trim()).map_err(|reason| ConfigError::from_reason(path, reason));
    }
    Ok(orbital_config::read_public_keys(path)?.ed25519)
}

/// Writes a new key to `path` under `passphrase`, and its public keys to `PATH.pub`. Returns the latter path.
pub fn generate_encrypted_key(path: &Path, passphrase: &Passphrase) -> Result<PathBuf, ConfigError> {
    let keys = SecretKeys::generate();
    create_key_file(path, &EncryptedKey::encrypt_seed(&keys.get_seed(), passphrase).format_text())?;
    write_public_file(path, &codec::format_json(&keys.get_node_keys()))
}

/// Makes the token generate a key that it never exports, unless it has one under `uri`. Writes `uri` to `path` and the
/// public key to `PATH.pub`. Returns the latter path, and whether the key is new.
pub fn generate_token_key(path: &Path, uri: &str, source: &PassphraseSource) -> Result<(PathBuf, bool), ConfigError> {
    if path.symlink_metadata().is_ok() {
        return Err(ConfigError::Write { path: path.to_owned(), cause: std::io::ErrorKind::AlreadyExists.into() });
    }
    let parsed_uri = Pkcs11Uri::parse_text(uri.trim()).map_err(|reason| ConfigError::from_reason(path, reason))?;
    let (key, is_new) =
        crate::pkcs11::provide_key(parsed_uri, source).map_err(|error| ConfigError::from_reason(path, error))?;
    create_key_file(path, &format!("{}\n", uri.trim()))?;
    Ok((write_public_file(path, &format_openssh_key(&key))?, is_new))
}

/// Replaces the key file at `path` atomically with `keys` under `passphrase`.
pub fn set_passphrase(path: &Path, keys: &SecretKeys, passphrase: &Passphrase) -> Result<(), ConfigError> {
    let text = EncryptedKey::encrypt_seed(&keys.get_seed(), passphrase).format_text();
    // `replace_file` would overwrite the target of a symbolic link, which a crash could leave empty.
    let replace_target = || replace_file(&path.canonicalize()?, text.as_bytes());
    replace_target().map_err(|cause| ConfigError::Write { path: path.to_owned(), cause })
}

fn create_key_file(path: &Path, text: &str) -> Result<(), ConfigError> {
    create_private_file(path, text.as_bytes()).map_err(|cause| ConfigError::Write { path: path.to_owned(), cause })
}

fn write_public_file(key_path: &Path, text: &str) -> Result<PathBuf, ConfigError> {
    let path = key_path.with_added_extension("pub");
    write_text(&path, text).map(|()| path)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_parse_error(text: &str) -> String {
        KeyFile::parse_text(text).err().unwrap()
    }

    #[test]
    fn name_cause_of_unusable_key_file_without_quoting_it() {
        for (text, expected) in [
            ("-----BEGIN OPENSSH PRIVATE KEY-----\nc0ffee", "ssh-add"),
            ("ssh-rsa c0ffee", "type `ssh-rsa`, expected `ssh-ed25519`"),
            ("sk-ssh-ed25519@openssh.com c0ffee", "expected `ssh-ed25519`"),
            ("orbital-secret-key-v1 c0ffee", "64 hexadecimal digits"),
            ("orbital-encrypted-key-v1 c0ffee", "hexadecimal digits"),
            ("pkcs11:object=a?pin-value=c0ffee", "module-path"),
        ] {
            let error = get_parse_error(text);
            assert!(error.contains(expected) && !error.contains("c0ffee"), "{error}");
        }
    }

    #[test]
    fn read_openssh_key_with_byte_order_mark_and_crlf() {
        let key = SecretKeys::from_seed([1; 32]).get_ed25519_key();
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, format!("\u{feff}{} alice at work\r\n", format_openssh_key(&key).trim())).unwrap();
        assert_eq!(read_public_key(file.path()).unwrap(), key);
    }
}
