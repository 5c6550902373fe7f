//! Cumulative votes of satellites and their certificates.
//!
//! A vote for a block also counts for the block's ancestors in the same view. A node therefore carries one vote per
//! satellite and phase, however many blocks are in flight, and a certificate may combine votes at different heights.

use crate::{codec::Statement, derive::*, *};
use std::collections::BTreeMap;

/// Bounds the work of verifying a certificate, and with it [`Parameters::block_window`].
pub const MAX_CERTIFICATE_SPAN: usize = 1024;

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum Phase {
    Prepare,
    Commit,
    /// Only release 10e8ad4 signs it. A [`FastQuorum`] of these finalizes the block.
    Fast,
    /// The signer is locked on the block's checkpoints. A quorum of these makes them root-final, but not the block.
    Witness,
}

impl Phase {
    /// The phases in which satellites vote.
    pub const ALL: [Self; 3] = [Self::Prepare, Self::Commit, Self::Witness];
}

/// What a satellite signs. The block's state names the signer's incarnation, which binds the vote to it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct VoteStatement {
    pub phase: Phase,
    pub block: BlockId,
}

impl Statement for VoteStatement {
    const DOMAIN: &'static str = "orbital/1/vote";
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub statement: VoteStatement,
    pub voter: NodeId,
    pub signature: BlsSignature,
}

/// The satellites that voted for the block `offset` heights above the certified one.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignerGroup {
    pub offset: u16,
    pub signers: Bitmap,
}

/// A quorum of votes for a block or its descendants in the same view. It verifies without any block.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct QuorumCertificate {
    pub phase: Phase,
    pub committee_epoch: u32,
    pub view: View,
    pub height: u64,
    pub parent_hash: Hash,
    pub content_hash: Hash,
    /// The content hashes of the consecutive descendants, up to the highest that a group voted for.
    pub descendants: Vec<Hash>,
    /// In strictly ascending order of offset. No satellite is in two groups.
    pub groups: Vec<SignerGroup>,
    pub signature: BlsSignature,
}

impl QuorumCertificate {
    /// Certifies the first header of `chain`, which must be consecutive blocks of one view up to the highest vote.
    /// `votes` are of one phase and distinct members. Does not verify them; returns `None` if one does not fit.
    pub fn aggregate<'a>(
        context: &CryptoContext,
        committee: &Committee,
        chain: impl IntoIterator<Item = &'a BlockHeader>,
        votes: &[Vote],
    ) -> Option<Self> {
        let mut chain = chain.into_iter();
        let header = chain.next()?;
        let mut groups = BTreeMap::new();
        for vote in votes {
            let offset = u16::try_from(vote.statement.block.height.checked_sub(header.height)?).ok()?;
            let signers = groups.entry(offset).or_insert_with(|| Bitmap::create_empty(committee.members.len()));
            signers.insert_index(committee.get_index(vote.voter)?);
        }
        let descendant_count = usize::from(*groups.last_key_value()?.0);
        let descendants: Vec<_> = chain.take(descendant_count).map(BlockHeader::compute_content_hash).collect();
        (descendants.len() == descendant_count).then_some(Self {
            phase: votes[0].statement.phase,
            committee_epoch: header.committee_epoch,
            view: header.view,
            height: header.height,
            parent_hash: header.parent_hash,
            content_hash: header.compute_content_hash(),
            descendants,
            groups: groups.into_iter().map(|(offset, signers)| SignerGroup { offset, signers }).collect(),
            signature: context.scheme.aggregate_bls(&votes.iter().map(|vote| vote.signature).collect::<Vec<_>>())?,
        })
    }

    /// Returns the certified block.
    pub fn compute_block_id(&self) -> BlockId {
        BlockId::compute(self.committee_epoch, self.view, self.height, self.parent_hash, self.content_hash)
    }

    /// Returns the certified block and its descendants, by offset.
    pub fn compute_chain(&self) -> Vec<BlockId> {
        let mut block = self.compute_block_id();
        let mut chain = vec![block];
        for content_hash in &self.descendants {
            block = BlockId::compute(
                block.committee_epoch,
                block.view,
                block.height.saturating_add(1),
                block.hash,
                *content_hash,
            );
            chain.push(block);
        }
        chain
    }

    pub fn verify(&self, context: &CryptoContext, committee: &Committee) -> Result<(), CertificateError> {
        if self.committee_epoch != committee.epoch {
            return Err(CertificateError::UnknownCommittee {
                epoch: self.committee_epoch,
                newest_epoch: committee.epoch,
            });
        }
        if self.descendants.len() > MAX_CERTIFICATE_SPAN
            || !self.groups.is_sorted_by(|left, right| left.offset < right.offset)
            || self.groups.last().map(|group| usize::from(group.offset)) != Some(self.descendants.len())
        {
            return Err(CertificateError::Malformed("signer groups do not match the descendants"));
        }
        let chain = self.compute_chain();
        let mut signers = Bitmap::create_empty(committee.members.len());
        let mut groups = Vec::new();
        for group in &self.groups {
            let members = group.signers.select_members(&committee.members)?;
            if members.is_empty() || group.signers.list_indexes().any(|index| signers.contains_index(index)) {
                return Err(CertificateError::InvalidSigner);
            }
            group.signers.list_indexes().for_each(|index| signers.insert_index(index));
            let statement = VoteStatement { phase: self.phase, block: chain[usize::from(group.offset)] };
            let keys = members.iter().map(|member| &member.keys.bls).collect();
            groups.push(BlsGroup { keys, message: context.compute_message(&statement) });
        }
        let quorum_size = (committee.get_certificate_size(self.phase))
            .ok_or(CertificateError::Malformed("the committee casts no votes of this phase"))?;
        check_signer_count(signers.count_indexes(), quorum_size)?;
        context
            .scheme
            .verify_bls_aggregate(&groups, &self.signature)
            .then_some(())
            .ok_or(CertificateError::InvalidSignature)
    }
}
