//! The interface through which people and programs sign. Their keys can be outside the process, so it can fail.

use crate::{codec::Statement, *};
use std::sync::Arc;

/// Why a key has made no signature. Nothing was sent, so the operation can be repeated.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct SigningError(pub String);

/// The Ed25519 key of a principal or a governor. Unlike a node's [`Signer`], it needs no other scheme.
pub trait PrincipalSigner: Send + Sync {
    fn get_public_key(&self) -> Ed25519PublicKey;
    fn sign_digest(&self, digest: &Hash) -> Result<Ed25519Signature, SigningError>;
}

impl PrincipalSigner for Arc<dyn Signer> {
    fn get_public_key(&self) -> Ed25519PublicKey {
        self.get_ed25519_key()
    }

    fn sign_digest(&self, digest: &Hash) -> Result<Ed25519Signature, SigningError> {
        Ok(self.sign_ed25519(digest))
    }
}

impl PrincipalSigner for SecretKeys {
    fn get_public_key(&self) -> Ed25519PublicKey {
        self.get_ed25519_key()
    }

    fn sign_digest(&self, digest: &Hash) -> Result<Ed25519Signature, SigningError> {
        Ok(self.sign_ed25519(digest))
    }
}

impl CryptoContext {
    pub fn request_signature(
        &self,
        signer: &dyn PrincipalSigner,
        statement: &impl Statement,
    ) -> Result<Ed25519Signature, SigningError> {
        signer.sign_digest(&self.compute_message(statement))
    }
}
