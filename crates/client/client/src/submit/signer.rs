//! Signatures that tell the submissions of two submitters with one key apart.
//!
//! RFC 8032 derives a signature's nonce from the message and a secret prefix. Two submitters that sign equal entries
//! under one sequence number would send equal bytes, and get one entry between them. So each submitter mixes random
//! bytes into its prefix. Its signatures verify as usual, and are still a function of the message.

use ed25519_dalek::VerifyingKey;
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use orbital_protocol::{CryptoContext, Ed25519Signature, SecretKeys, Submission, codec};

pub(super) struct SubmissionSigner {
    secret_key: ExpandedSecretKey,
    public_key: VerifyingKey,
}

impl SubmissionSigner {
    pub fn new(keys: &SecretKeys) -> Self {
        let mut secret_key = ExpandedSecretKey::from(&keys.get_ed25519_secret());
        let salt: [u8; 32] = rand::random();
        secret_key.hash_prefix = codec::hash_value("orbital/1/submitter-prefix", &(secret_key.hash_prefix, salt)).0;
        Self { public_key: VerifyingKey::from(&secret_key), secret_key }
    }

    pub fn sign_submission(&self, context: &CryptoContext, submission: &Submission) -> Ed25519Signature {
        let message = context.compute_message(submission);
        Ed25519Signature(raw_sign::<sha2::Sha512>(&self.secret_key, &message.0, &self.public_key).to_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_fixtures::TestFleet;
    use orbital_protocol::{Hash, PrincipalId, Signer, StandardScheme};
    use std::{collections::BTreeSet, sync::Arc};

    /// Two signatures with one nonce commitment and different messages would reveal the key.
    #[test]
    fn never_reuse_nonce_across_messages_or_submitters() {
        let context = CryptoContext { genesis_hash: Hash::default(), scheme: Arc::new(StandardScheme::default()) };
        let (keys, mut commitments) = (SecretKeys::from_seed([1; 32]), BTreeSet::new());
        for signer in [(); 3].map(|()| SubmissionSigner::new(&keys)) {
            for sequence in 0..20 {
                let submission =
                    Submission { log: TestFleet::LOG, client: PrincipalId(1), sequence, entries: Vec::new() };
                let signature = signer.sign_submission(&context, &submission);
                assert!(context.verify_ed25519(&keys.get_ed25519_key(), &submission, &signature));
                assert_eq!(signer.sign_submission(&context, &submission), signature);
                assert!(commitments.insert(signature.0[..32].to_vec()));
            }
        }
    }
}
