//! The signer of validators, which sign three times per block, and of clients, which sign every submission.

use aws_lc_rs::signature::Ed25519KeyPair;
use orbital_protocol::{
    BlsSignature, Ed25519PublicKey, Ed25519Signature, Hash, NodeKeys, SecretKeys, Signer, SigningError, X25519PublicKey,
};
use std::sync::Arc;

/// An Ed25519 key that may be outside the process. It signs the protocol's digests and TLS handshakes.
pub trait MessageSigner: Send + Sync {
    fn get_public_key(&self) -> Ed25519PublicKey;
    /// It may block for as long as a device takes.
    fn sign_message(&self, message: &[u8]) -> Result<Ed25519Signature, SigningError>;
}

/// Makes the same signatures as [`SecretKeys`], in about a third of the time. It is separate so that flight software
/// does not link AWS-LC, which the ground has for TLS anyway.
pub struct GroundSigner {
    keys: Arc<SecretKeys>,
    key_pair: Ed25519KeyPair,
}

impl GroundSigner {
    pub fn new(keys: Arc<SecretKeys>) -> Self {
        let key_pair = Ed25519KeyPair::from_seed_unchecked(&keys.get_ed25519_secret());
        Self { key_pair: key_pair.expect("any 32 bytes are an Ed25519 private key"), keys }
    }

    fn sign_bytes(&self, message: &[u8]) -> Ed25519Signature {
        Ed25519Signature(self.key_pair.sign(message).as_ref().try_into().expect("a signature has 64 bytes"))
    }
}

impl MessageSigner for GroundSigner {
    fn get_public_key(&self) -> Ed25519PublicKey {
        self.keys.get_ed25519_key()
    }

    fn sign_message(&self, message: &[u8]) -> Result<Ed25519Signature, SigningError> {
        Ok(self.sign_bytes(message))
    }
}

impl Signer for GroundSigner {
    fn sign_ed25519(&self, message: &Hash) -> Ed25519Signature {
        self.sign_bytes(&message.0)
    }

    fn get_ed25519_key(&self) -> Ed25519PublicKey {
        self.keys.get_ed25519_key()
    }

    fn get_node_keys(&self) -> NodeKeys {
        self.keys.get_node_keys()
    }

    fn sign_bls(&self, message: &Hash) -> BlsSignature {
        self.keys.sign_bls(message)
    }

    fn derive_shared_secret(&self, peer_key: &X25519PublicKey) -> [u8; 32] {
        self.keys.derive_shared_secret(peer_key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn make_same_signature_as_secret_keys() {
        let keys = Arc::new(SecretKeys::from_seed([3; 32]));
        let message = Hash::compute(b"vote");
        assert_eq!(GroundSigner::new(keys.clone()).sign_ed25519(&message), keys.sign_ed25519(&message));
    }
}
