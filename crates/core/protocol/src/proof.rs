//! Proofs of an entry's status, which verify offline from genesis.

use crate::{
    codec::{self, DecodeError},
    derive::*,
    *,
};
use orbital_merkle::{MerkleError, PrefixProof, check_root, hash_leaf};
use std::fmt;

pub const PROOF_FORMAT_VERSION: u32 = 1;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum EntryStatus {
    /// Not yet certified. There is no proof.
    Pending,
    GroundFinal,
    RootFinal,
    /// The center has forked, and the root has not ruled on this entry.
    Contested,
    /// The entry was ground-final on a branch that lost.
    Orphaned,
    /// The root has anchored this index, but no honest validator holds the data. There is no proof.
    Unavailable,
}

impl fmt::Display for EntryStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error("proof is for genesis {genesis_hash}, expected {expected_hash}")]
    WrongGenesis { genesis_hash: Hash, expected_hash: Hash },
    #[error("proof does not support status {status}: {reason}")]
    WrongStatus { status: EntryStatus, reason: &'static str },
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Merkle(#[from] MerkleError),
    #[error(transparent)]
    Evidence(#[from] EvidenceError),
}

/// Proves what a final head or a witnessed header says about one log.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecordProof {
    pub head: CertifiedHeader,
    pub record: EpochRecord,
    pub record_index: u32,
    pub record_inclusion: Vec<Hash>,
}

impl RecordProof {
    /// Accepts only a final head. `verifier` must already know its committee.
    pub fn verify(&self, verifier: &RootVerifier) -> Result<(), ProofError> {
        self.verify_record_inclusion()?;
        Ok(verifier.verify_head(&self.head)?)
    }

    pub(crate) fn verify_record_inclusion(&self) -> Result<(), ProofError> {
        // The leaf hash covers the flag only if the record is undisputed.
        if self.record.is_endorsed && self.record.dispute != DisputeStatus::Undisputed {
            return Err(CertificateError::Malformed("only an undisputed record can have is_endorsed").into());
        }
        let StateDigest { records_root, record_count, .. } = self.head.header.state;
        let leaf_hash = self.record.compute_leaf_hash();
        let index = self.record_index.into();
        Ok(orbital_merkle::verify_inclusion(
            leaf_hash,
            index,
            record_count.into(),
            &self.record_inclusion,
            records_root,
        )?)
    }
}

/// Shows that the center's validators certified the tree that holds the entry.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroundCertificate {
    pub certificate: CheckpointCertificate,
    pub validators: Hashed<ValidatorSet>,
}

/// The leaf that the root's anchor has at the entry's index.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WinningLeaf {
    pub leaf_hash: Hash,
    pub inclusion: Vec<Hash>,
}

/// Relates the entry's tree to the root's record.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "status", rename_all = "kebab-case", deny_unknown_fields)]
pub enum Verdict {
    /// The tree is the record's anchor.
    RootFinal {},
    /// The tree extends the record's anchor, in an epoch that is still active.
    GroundFinal {
        ground: GroundCertificate,
        extension: PrefixProof,
    },
    Contested {
        ground: GroundCertificate,
        evidence: Box<ForkEvidence>,
    },
    /// The anchor has another leaf at this index, or (`winner` is absent) the epoch closed below it.
    Orphaned {
        ground: GroundCertificate,
        winner: Option<WinningLeaf>,
    },
    /// The epoch closed below this index during a dispute, so the entry is contested until a [`Ruling`].
    Undecided {
        ground: GroundCertificate,
    },
}

impl Verdict {
    /// Returns the verdict on an entry beyond the anchor of a closed log, whose `record` is of a final head.
    pub fn from_closed_log(record: &EpochRecord, ground: GroundCertificate) -> Self {
        assert!(!record.status.is_active(), "{} is not closed", record.checkpoint.log);
        if record.is_tail_orphaned() { Self::Orphaned { ground, winner: None } } else { Self::Undecided { ground } }
    }

    pub fn get_status(&self) -> EntryStatus {
        match self {
            Self::RootFinal {} => EntryStatus::RootFinal,
            Self::GroundFinal { .. } => EntryStatus::GroundFinal,
            Self::Contested { .. } | Self::Undecided { .. } => EntryStatus::Contested,
            Self::Orphaned { .. } => EntryStatus::Orphaned,
        }
    }

    pub fn get_ground_certificate(&self) -> Option<&GroundCertificate> {
        match self {
            Self::RootFinal {} => None,
            Self::GroundFinal { ground, .. }
            | Self::Contested { ground, .. }
            | Self::Orphaned { ground, .. }
            | Self::Undecided { ground } => Some(ground),
        }
    }
}

/// The answer to a read, and the content of a proof file. Verification covers every field.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EntryProof {
    pub format_version: u32,
    pub genesis_hash: Hash,
    /// The encoded [`Leaf`].
    #[serde(rename = "entry_hex", with = "hex")]
    pub leaf_bytes: Vec<u8>,
    pub index: u64,
    pub tree_size: u64,
    #[serde(rename = "root_hex")]
    pub root: Hash,
    #[serde(rename = "inclusion_hex")]
    pub inclusion: Vec<Hash>,
    pub verdict: Verdict,
    pub root_record: RecordProof,
    pub handovers: Vec<Handover>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct VerifiedEntry {
    /// The status as of `head`. `RootFinal` and `Orphaned` never change.
    pub status: EntryStatus,
    pub log: LogId,
    pub index: u64,
    pub head: BlockId,
    /// Whether `head` is a witnessed header, not a final head. The status is final, but the block may be abandoned.
    pub is_witnessed: bool,
    pub leaf: Leaf,
}

impl EntryProof {
    /// Accepts only the layout of [`Self::to_json`], so that a reader of the file sees the values that are verified.
    pub fn from_json(text: &str) -> Result<Self, DecodeError> {
        let proof = codec::parse_versioned_json(PROOF_FORMAT_VERSION, text)?;
        codec::check_json_layout(&proof, text)?;
        Ok(proof)
    }

    pub fn to_json(&self) -> String {
        codec::format_json(self)
    }

    /// Returns the tree that holds the entry.
    pub fn get_checkpoint(&self) -> Checkpoint {
        Checkpoint { log: self.root_record.record.checkpoint.log, size: self.tree_size, root: self.root }
    }

    pub fn verify(&self, verifier: &RootVerifier) -> Result<VerifiedEntry, ProofError> {
        codec::check_version(self.format_version, PROOF_FORMAT_VERSION)?;
        let context = verifier.get_context();
        if self.genesis_hash != context.genesis_hash {
            return Err(ProofError::WrongGenesis {
                genesis_hash: self.genesis_hash,
                expected_hash: context.genesis_hash,
            });
        }
        let checkpoint = self.get_checkpoint();
        let leaf_hash = hash_leaf(&self.leaf_bytes);
        checkpoint.verify_inclusion(leaf_hash, self.index, &self.inclusion)?;
        // The verdict must not depend on the committees that `verifier` has learned from other proofs.
        if self.handovers.len() < self.root_record.head.header.committee_epoch as usize {
            return Err(CertificateError::Malformed("handovers do not lead to the head's committee").into());
        }
        verifier.verify_handovers(&self.handovers)?;
        match self.verdict {
            Verdict::RootFinal {} | Verdict::Orphaned { winner: Some(_), .. } => {
                self.root_record.verify_anchor(verifier)?
            }
            // These verdicts depend on the log's status, which only a final head proves.
            _ => self.root_record.verify(verifier)?,
        }
        self.verify_verdict(context, leaf_hash)?;
        Ok(VerifiedEntry {
            status: self.verdict.get_status(),
            log: checkpoint.log,
            index: self.index,
            head: self.root_record.head.header.compute_id(),
            is_witnessed: self.root_record.is_witnessed(),
            leaf: codec::decode(&self.leaf_bytes)?,
        })
    }

    fn verify_verdict(&self, context: &CryptoContext, leaf_hash: Hash) -> Result<(), ProofError> {
        let EpochRecord { checkpoint: anchor, status: epoch_status, validators_hash, .. } = &self.root_record.record;
        let require = |condition: bool, reason: &'static str| {
            condition.then_some(()).ok_or(ProofError::WrongStatus { status: self.verdict.get_status(), reason })
        };
        if let Some(GroundCertificate { certificate, validators }) = self.verdict.get_ground_certificate() {
            require(validators.get_hash() == *validators_hash, "validators are not those of the epoch")?;
            require(*certificate.get_checkpoint() == self.get_checkpoint(), "certificate is for another tree")?;
            certificate.verify(context, validators)?;
        }
        let is_anchored = self.index < anchor.size;
        match &self.verdict {
            Verdict::RootFinal {} => require(self.get_checkpoint() == *anchor, "tree is not the root's anchor"),
            Verdict::GroundFinal { extension, .. } => {
                require(epoch_status.is_active() && !is_anchored, "the root has ruled on this index")?;
                Ok(check_root(extension.compute_prefix_root(anchor.size, self.tree_size, self.root)?, anchor.root)?)
            }
            Verdict::Contested { ground, evidence } => {
                require(epoch_status.is_active() && !is_anchored, "the root has ruled on this index")?;
                require(evidence.get_log() == anchor.log, "evidence is for another log")?;
                evidence.verify(context, &ground.validators)?;
                Ok(())
            }
            Verdict::Orphaned { winner: None, .. } => require(
                self.root_record.record.is_tail_orphaned() && !is_anchored,
                "the epoch did not close below this index",
            ),
            Verdict::Undecided { .. } => require(
                self.root_record.record.is_tail_undecided() && !is_anchored,
                "the index is not in an undecided tail",
            ),
            Verdict::Orphaned { winner: Some(winner), .. } => {
                require(winner.leaf_hash != leaf_hash, "the root's anchor holds this entry")?;
                Ok(anchor.verify_inclusion(winner.leaf_hash, self.index, &winner.inclusion)?)
            }
        }
    }
}
