//! Checkpoints and receipts: what makes an entry ground-final.

use crate::{codec::Statement, derive::*, *};
use orbital_merkle::{MerkleError, NodeSource};

/// The state of a log at one size. An honest validator signs only checkpoints of its own committed, durable log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Checkpoint {
    pub log: LogId,
    pub size: u64,
    pub root: Hash,
}

impl Statement for Checkpoint {
    const DOMAIN: &'static str = "orbital/1/checkpoint";
}

impl Checkpoint {
    pub fn read(source: &(impl NodeSource + ?Sized), log: LogId, size: u64) -> Result<Self, MerkleError> {
        Ok(Self { log, size, root: orbital_merkle::compute_root(source, size)? })
    }

    pub fn verify_inclusion(&self, leaf_hash: Hash, index: u64, inclusion: &[Hash]) -> Result<(), MerkleError> {
        orbital_merkle::verify_inclusion(leaf_hash, index, self.size, inclusion, self.root)
    }
}

/// A quorum of Ed25519 signatures on a checkpoint.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    pub checkpoint: Checkpoint,
    /// In strictly ascending order of validator.
    pub signatures: Vec<(ValidatorId, Ed25519Signature)>,
}

impl Receipt {
    pub fn verify(&self, context: &CryptoContext, validators: &ValidatorSet) -> Result<(), CertificateError> {
        let claims = self.list_claims(context, validators)?;
        context.scheme.verify_ed25519(&claims).then_some(()).ok_or(CertificateError::InvalidSignature)
    }

    /// Checks the signers, and returns their claims, which the caller must still verify.
    pub(crate) fn list_claims(
        &self,
        context: &CryptoContext,
        validators: &ValidatorSet,
    ) -> Result<Vec<Ed25519Claim>, CertificateError> {
        if !self.signatures.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(CertificateError::InvalidSigner);
        }
        check_quorum(self.signatures.len(), validators.members.len())?;
        let message = context.compute_message(&self.checkpoint);
        let create_claim = |&(validator, signature): &(ValidatorId, Ed25519Signature)| {
            let key = validators.get_keys(validator).ok_or(CertificateError::InvalidSigner)?.ed25519;
            Ok(SignatureClaim { key, message, signature })
        };
        self.signatures.iter().map(create_claim).collect()
    }
}
