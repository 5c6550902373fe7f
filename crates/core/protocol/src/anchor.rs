//! Anchors: checkpoints certified under BLS, for the root chain.

use crate::{codec::Statement, derive::*, *};
use orbital_merkle::{CompactRange, MerkleError};

/// What each validator signs for an anchor.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AnchorStatement {
    pub checkpoint: Checkpoint,
    /// Whether the last entry is [`Entry::Closing`].
    pub is_closing: bool,
}

impl Statement for AnchorStatement {
    const DOMAIN: &'static str = "orbital/1/anchor";
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AnchorCertificate {
    pub statement: AnchorStatement,
    pub signers: Bitmap,
    pub signature: BlsSignature,
}

impl AnchorCertificate {
    /// Aggregates the shares of distinct members of `validators` without verifying them.
    pub fn aggregate(
        context: &CryptoContext,
        validators: &ValidatorSet,
        statement: AnchorStatement,
        shares: &[(ValidatorId, BlsSignature)],
    ) -> Option<Self> {
        let signers = Bitmap::from_indexes(validators.members.len(), shares.iter().map(|share| share.0.get_index()));
        let signature = context.scheme.aggregate_bls(&shares.iter().map(|share| share.1).collect::<Vec<_>>())?;
        Some(Self { statement, signers, signature })
    }

    pub fn verify(&self, context: &CryptoContext, validators: &ValidatorSet) -> Result<(), CertificateError> {
        context
            .scheme
            .verify_bls_aggregate(&[self.select_signers(context, validators)?], &self.signature)
            .then_some(())
            .ok_or(CertificateError::InvalidSignature)
    }

    /// Returns the keys and the message that `signature` must match, if the signers are a quorum of `validators`.
    pub fn select_signers<'a>(
        &self,
        context: &CryptoContext,
        validators: &'a ValidatorSet,
    ) -> Result<BlsGroup<'a>, CertificateError> {
        let keys: Vec<_> = self.signers.select_members(&validators.members)?.iter().map(|keys| &keys.bls).collect();
        check_quorum(keys.len(), validators.members.len())?;
        Ok(BlsGroup { keys, message: context.compute_message(&self.statement) })
    }
}

/// A certified checkpoint with the hashes that extend an earlier anchor to it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Anchor {
    pub certificate: AnchorCertificate,
    /// Covers the entries from the earlier anchor's size. No signature covers it: only
    /// [`Self::extend_frontier`] shows whether it is authentic.
    pub range: CompactRange,
}

impl Anchor {
    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.certificate.statement.checkpoint
    }

    /// Returns one anchor that covers this anchor's entries and those of `next`.
    pub fn merge(&self, next: &Self) -> Result<Self, MerkleError> {
        let mut range = self.range.clone();
        range.append_range(&next.range)?;
        Ok(Self { certificate: next.certificate.clone(), range })
    }

    /// Returns the frontier at this anchor, provided that the anchor extends `frontier`. Ignores the signature.
    pub fn extend_frontier(&self, frontier: &CompactRange) -> Result<CompactRange, MerkleError> {
        let checkpoint = self.get_checkpoint();
        if self.range.get_end() != checkpoint.size {
            return Err(MerkleError::InvalidRange { start: self.range.get_start(), end: self.range.get_end() });
        }
        let mut extended = frontier.clone();
        extended.append_range(&self.range)?;
        orbital_merkle::check_root(extended.compute_root()?, checkpoint.root)?;
        Ok(extended)
    }
}
