//! The keys of principals and governors. A key file holds the key, or says where it is:
//!
//! | The file starts with | The key is |
//! |---|---|
//! | `orbital-secret-key-v1` | in the file |
//! | `orbital-encrypted-key-v1` | in the file, under a passphrase |
//! | `ssh-ed25519` | in the agent at `SSH_AUTH_SOCK` |
//! | `pkcs11:` | on the token that this RFC 7512 URI names |
//!
//! [`PrincipalKey`] signs with any of them, both statements and TLS handshakes.

mod encrypted_key;
mod key_file;
mod openssh;
mod passphrase;
mod pkcs11;
mod pkcs11_uri;
mod ssh_agent;

pub use key_file::{KeyFile, generate_encrypted_key, generate_token_key, read_public_key, set_passphrase};
pub use openssh::format_openssh_key;
pub use passphrase::{PASSPHRASE_FILE_VARIABLE, Passphrase, PassphraseSource, read_passphrase_file};
pub use pkcs11::has_rejected_pin;

use orbital_config::ConfigError;
use orbital_net::{Endpoint, GroundSigner, MessageSigner};
use orbital_protocol::{Ed25519PublicKey, Ed25519Signature, Hash, PrincipalSigner, SecretKeys, SigningError};
use std::path::Path;
use std::sync::Arc;

/// Clones share the key.
#[derive(Clone)]
pub struct PrincipalKey(Arc<dyn MessageSigner>);

impl PrincipalKey {
    /// Opens a key file of any kind with [`PassphraseSource::Environment`].
    pub fn open_file(path: &Path) -> Result<Self, ConfigError> {
        Self::open_file_with_passphrase(path, &PassphraseSource::Environment)
    }

    /// Fails unless the key can sign now. `source` supplies a passphrase or a token's PIN, if one is needed.
    pub fn open_file_with_passphrase(path: &Path, source: &PassphraseSource) -> Result<Self, ConfigError> {
        let key = match KeyFile::read_file(path)? {
            KeyFile::Plain(seed) => Ok(SecretKeys::from_seed(*seed).into()),
            KeyFile::Encrypted(key) => key.unlock_seed(path, source).map(|seed| SecretKeys::from_seed(*seed).into()),
            KeyFile::SshAgent(key) => ssh_agent::AgentKey::find_key(key).map(Self::from_signer),
            KeyFile::Pkcs11(uri) => pkcs11::TokenKey::find_key(uri, source).map(Self::from_signer),
        };
        key.map_err(|error| ConfigError::from_reason(path, error))
    }

    /// For a key in any other store, such as a key management service.
    pub fn from_signer(signer: impl MessageSigner + 'static) -> Self {
        Self(Arc::new(signer))
    }

    /// Returns an endpoint that dials with this key. Each connection takes one signature.
    pub fn create_endpoint(&self, genesis_hash: Hash) -> Endpoint {
        Endpoint::from_signer(self.0.clone(), genesis_hash)
    }
}

impl From<SecretKeys> for PrincipalKey {
    fn from(keys: SecretKeys) -> Self {
        Self::from_signer(GroundSigner::new(Arc::new(keys)))
    }
}

impl PrincipalSigner for PrincipalKey {
    fn get_public_key(&self) -> Ed25519PublicKey {
        self.0.get_public_key()
    }

    fn sign_digest(&self, digest: &Hash) -> Result<Ed25519Signature, SigningError> {
        self.0.sign_message(&digest.0)
    }
}
