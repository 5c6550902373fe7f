//! Evidence that a center's validators certified two branches.

use crate::{derive::*, *};
use orbital_merkle::{CompactRange, MerkleError, PrefixProof};

/// A quorum's signatures on a checkpoint, under either scheme.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CheckpointCertificate {
    Receipt(Receipt),
    Anchor(AnchorCertificate),
}

impl CheckpointCertificate {
    pub fn get_checkpoint(&self) -> &Checkpoint {
        match self {
            Self::Receipt(receipt) => &receipt.checkpoint,
            Self::Anchor(certificate) => &certificate.statement.checkpoint,
        }
    }

    /// Verifies the certificate and returns its signers in ascending order.
    pub fn verify(
        &self,
        context: &CryptoContext,
        validators: &ValidatorSet,
    ) -> Result<Vec<ValidatorId>, CertificateError> {
        match self {
            Self::Receipt(receipt) => {
                receipt.verify(context, validators)?;
                Ok(receipt.signatures.iter().map(|signature| signature.0).collect())
            }
            Self::Anchor(certificate) => {
                certificate.verify(context, validators)?;
                Ok(certificate.signers.list_indexes().map(ValidatorId::from_index).collect())
            }
        }
    }
}

/// Two certificates of one log that no single tree satisfies.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForkEvidence {
    pub smaller: CheckpointCertificate,
    pub larger: CheckpointCertificate,
    /// Reveals the larger tree's root at the smaller size. Absent if the sizes are equal.
    pub prefix: Option<PrefixProof>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum EvidenceError {
    #[error("certificates are for different logs: {0} and {1}")]
    DifferentLogs(LogId, LogId),
    #[error("a prefix proof is required exactly if the sizes differ: {smaller_size} and {larger_size}")]
    WrongPrefixPresence { smaller_size: u64, larger_size: u64 },
    #[error("certificates agree at size {0}")]
    Consistent(u64),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Merkle(#[from] MerkleError),
}

impl ForkEvidence {
    /// Returns evidence if `larger`, whose tree consists of `prefix` and `suffix`, contradicts `smaller`.
    /// Ignores the signatures.
    pub fn find(
        smaller: CheckpointCertificate,
        larger: CheckpointCertificate,
        prefix: CompactRange,
        suffix: CompactRange,
    ) -> Option<Self> {
        let has_equal_sizes = smaller.get_checkpoint().size == larger.get_checkpoint().size;
        let evidence = Self { smaller, larger, prefix: (!has_equal_sizes).then_some(PrefixProof { prefix, suffix }) };
        evidence.check_conflict().is_ok().then_some(evidence)
    }

    pub fn get_log(&self) -> LogId {
        self.smaller.get_checkpoint().log
    }

    /// Returns the validators that signed both certificates: at least 3 of 7, and never an honest one.
    pub fn verify(
        &self,
        context: &CryptoContext,
        validators: &ValidatorSet,
    ) -> Result<Vec<ValidatorId>, EvidenceError> {
        self.check_conflict()?;
        let mut culprits = self.smaller.verify(context, validators)?;
        let larger_signers = self.larger.verify(context, validators)?;
        culprits.retain(|validator| larger_signers.contains(validator));
        Ok(culprits)
    }

    fn check_conflict(&self) -> Result<(), EvidenceError> {
        let smaller = self.smaller.get_checkpoint();
        let larger = self.larger.get_checkpoint();
        if smaller.log != larger.log {
            return Err(EvidenceError::DifferentLogs(smaller.log, larger.log));
        }
        let prefix_root = match &self.prefix {
            None if smaller.size == larger.size => larger.root,
            Some(proof) if smaller.size < larger.size => {
                proof.compute_prefix_root(smaller.size, larger.size, larger.root)?
            }
            _ => {
                return Err(EvidenceError::WrongPrefixPresence {
                    smaller_size: smaller.size,
                    larger_size: larger.size,
                });
            }
        };
        if prefix_root == smaller.root { Err(EvidenceError::Consistent(smaller.size)) } else { Ok(()) }
    }
}
