//! Checkpoints as C2SP signed notes (c2sp.org/tlog-checkpoint, c2sp.org/signed-note), for standard tools.
//!
//! A validator signs the note's text with its Ed25519 key. Protocol messages are 32-byte digests and TLS inputs start
//! with 64 spaces, so a note signature is valid in neither role.

use crate::*;
use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use ed25519_dalek::{Verifier, VerifyingKey};

/// The signature type of Ed25519 in c2sp.org/signed-note.
const ED25519_TYPE: u8 = 1;

/// The unsigned note of one checkpoint.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CheckpointNote {
    origin: String,
    text: String,
}

impl CheckpointNote {
    /// The origin names the ledger, the center and the epoch, so each tree has its own.
    pub fn new(genesis_hash: Hash, checkpoint: &Checkpoint) -> Self {
        let origin = format!("orbital/{genesis_hash}/center-{}/epoch-{}", checkpoint.log.center, checkpoint.log.epoch);
        let text = format!("{origin}\n{}\n{}\n", checkpoint.size, BASE64.encode(checkpoint.root.0));
        Self { origin, text }
    }

    pub fn sign_text(&self, keys: &SecretKeys) -> Ed25519Signature {
        Ed25519Signature(
            ed25519_zebra::SigningKey::from(keys.get_ed25519_secret()).sign(self.text.as_bytes()).to_bytes(),
        )
    }

    /// Accepts only what cofactorless verifiers accept, since one failing signature makes them reject the whole note.
    pub fn verify_signature(&self, key: &Ed25519PublicKey, signature: &Ed25519Signature) -> bool {
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
        VerifyingKey::from_bytes(&key.0).is_ok_and(|key| key.verify(self.text.as_bytes(), &signature).is_ok())
    }

    /// Returns the text, an empty line, and one line per signature.
    pub fn format_note(&self, signatures: &[(ValidatorId, Ed25519PublicKey, Ed25519Signature)]) -> String {
        let format_line = |(validator, key, signature): &(_, _, Ed25519Signature)| {
            let (name, key_id) = self.identify_key(*validator, key);
            format!("\u{2014} {name} {}\n", BASE64.encode([&key_id[..], &signature.0].concat()))
        };
        format!("{}\n{}", self.text, signatures.iter().map(format_line).collect::<String>())
    }

    /// Returns a validator's key in the form that `note.NewVerifier` of Go's `sumdb` takes.
    pub fn format_verifier_key(&self, validator: ValidatorId, key: &Ed25519PublicKey) -> String {
        let (name, key_id) = self.identify_key(validator, key);
        format!("{name}+{}+{}", hex::encode(key_id), BASE64.encode([&[ED25519_TYPE][..], &key.0].concat()))
    }

    /// Returns the key's name and its 4-byte identifier.
    fn identify_key(&self, validator: ValidatorId, key: &Ed25519PublicKey) -> (String, [u8; 4]) {
        let name = format!("{}/validator-{validator}", self.origin);
        let [a, b, c, d, ..] = Hash::compute(&[name.as_bytes(), &[b'\n', ED25519_TYPE], &key.0].concat()).0;
        (name, [a, b, c, d])
    }
}
