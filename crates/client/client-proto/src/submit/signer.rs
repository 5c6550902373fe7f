//! Signatures that tell the submissions of two submitters with one key apart.
//!
//! RFC 8032 derives a signature's nonce from the message and a secret prefix. Two submitters that sign equal entries
//! under one sequence number would send equal bytes, and get one entry between them. So each submitter mixes random
//! bytes into its prefix. Its signatures verify as usual, and are still a function of the message.

use ed25519_dalek::VerifyingKey;
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use orbital_protocol::{Ed25519Signature, Hash, SecretKeys, Signer, codec};
use std::sync::Arc;

/// The keys of one client.
pub struct ClientKeys {
    pub(crate) signer: Arc<dyn Signer>,
    ed25519_secret: Option<[u8; 32]>,
}

pub type SubmissionSigner = Box<dyn Fn(&Hash) -> Ed25519Signature + Send + Sync>;

impl From<SecretKeys> for ClientKeys {
    fn from(keys: SecretKeys) -> Self {
        Self { ed25519_secret: Some(keys.get_ed25519_secret()), signer: Arc::new(keys) }
    }
}

impl ClientKeys {
    /// For a scheme without nonces, such as the simulator's. Its submitters make equal signatures on equal entries.
    pub fn from_signer(signer: Arc<dyn Signer>) -> Self {
        Self { signer, ed25519_secret: None }
    }

    /// Signers with different values of `salt` make different signatures on one message.
    pub fn create_submission_signer(&self, salt: [u8; 32]) -> SubmissionSigner {
        let Some(secret) = &self.ed25519_secret else {
            let signer = self.signer.clone();
            return Box::new(move |message| signer.sign_ed25519(message));
        };
        let mut secret_key = ExpandedSecretKey::from(secret);
        secret_key.hash_prefix = codec::hash_value("orbital/1/submitter-prefix", &(secret_key.hash_prefix, salt)).0;
        let public_key = VerifyingKey::from(&secret_key);
        Box::new(move |message| {
            Ed25519Signature(raw_sign::<sha2::Sha512>(&secret_key, &message.0, &public_key).to_bytes())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_fixtures::TestFleet;
    use orbital_protocol::{CryptoContext, PrincipalId, StandardScheme, Submission};
    use std::collections::BTreeSet;

    /// Two signatures with one nonce commitment and different messages would reveal the key.
    #[test]
    fn never_reuse_nonce_across_messages_or_submitters() {
        let context = CryptoContext { genesis_hash: Hash::default(), scheme: Arc::new(StandardScheme::default()) };
        let (keys, mut commitments) = (ClientKeys::from(SecretKeys::from_seed([1; 32])), BTreeSet::new());
        for signer in [1, 2, 3].map(|salt| keys.create_submission_signer([salt; 32])) {
            for sequence in 0..20 {
                let submission =
                    Submission { log: TestFleet::LOG, client: PrincipalId(1), sequence, entries: Vec::new() };
                let signature = signer(&context.compute_message(&submission));
                assert!(context.verify_ed25519(&keys.signer.get_ed25519_key(), &submission, &signature));
                assert_eq!(signer(&context.compute_message(&submission)), signature);
                assert!(commitments.insert(signature.0[..32].to_vec()));
            }
        }
    }
}
