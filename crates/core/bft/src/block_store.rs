//! The blocks and commit certificates that a replica holds in memory.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use crate::config::BUFFERED_HEIGHT_COUNT;
use crate::{Block, BlockId, Certificate, Payload, SyncId};

/// The memory of a retained block apart from its payload, with a certificate of a small committee.
const RETAINED_BLOCK_OVERHEAD_BYTES: usize = 1024;

/// A reply to a fetch ends at the first certificate after this many payload bytes.
const FETCH_REPLY_BYTES: usize = 4 << 20;

/// Returns the memory that a retained block needs.
pub(crate) fn estimate_byte_count<P: Payload>(block: &Block<P>) -> usize {
    block.payload.get_byte_count() + RETAINED_BLOCK_OVERHEAD_BYTES
}

/// The application's verdict on a block in the current view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Validity {
    Unknown,
    Requested,
    Valid,
    Invalid,
}

/// An uncommitted block.
#[derive(Clone, Debug, Hash)]
pub(crate) struct PendingBlock<P> {
    pub block: Arc<Block<P>>,
    pub validity: Validity,
    /// The sync that makes the block durable; `None` until it is appended to the write-ahead log.
    pub sync_id: Option<SyncId>,
    /// The block is known not to descend from the committed one. After a fork, every step would otherwise walk the other
    /// branch once per certificate.
    is_conflicting: bool,
}

/// A committed block. It has no certificate if a descendant's certificate committed it.
#[derive(Clone, Debug, Hash)]
struct RetainedBlock<P> {
    block: Arc<Block<P>>,
    certificate: Option<Certificate>,
}

/// Why a block does not link to the committed block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LinkError {
    /// The newest block of the chain that the store lacks.
    Missing(BlockId),
    /// The block does not descend from the committed block.
    Conflict,
}

#[derive(Clone, Debug, Hash)]
pub(crate) struct BlockStore<P> {
    committed: Certificate,
    pending_blocks: BTreeMap<BlockId, PendingBlock<P>>,
    /// Verified certificates above the committed block: the buffered ones, the replayed ones and the highest one.
    commit_certificates: BTreeMap<u64, Certificate>,
    /// Consecutive blocks that end with the committed block.
    retained_blocks: VecDeque<RetainedBlock<P>>,
    retained_byte_count: usize,
    max_retained_byte_count: usize,
}

impl<P: Payload> BlockStore<P> {
    pub fn new(genesis: Certificate, max_retained_byte_count: usize) -> Self {
        Self {
            committed: genesis,
            pending_blocks: BTreeMap::new(),
            commit_certificates: BTreeMap::new(),
            retained_blocks: VecDeque::new(),
            retained_byte_count: 0,
            max_retained_byte_count,
        }
    }

    pub fn get_committed(&self) -> &Certificate {
        &self.committed
    }

    pub fn get_committed_height(&self) -> u64 {
        self.committed.vote.block.height
    }

    pub fn get_highest_commit(&self) -> &Certificate {
        self.commit_certificates.values().next_back().unwrap_or(&self.committed)
    }

    pub fn get_pruned_height(&self) -> u64 {
        self.get_committed_height() - self.retained_blocks.len() as u64
    }

    /// Returns whether `height` is uncommitted and near enough to keep its blocks and votes.
    pub fn is_buffered(&self, height: u64) -> bool {
        (1..=BUFFERED_HEIGHT_COUNT).contains(&height.saturating_sub(self.get_committed_height()))
    }

    pub fn insert_block(&mut self, id: BlockId, block: Arc<Block<P>>) -> &mut PendingBlock<P> {
        let is_conflicting = self.is_conflicting(block.parent);
        let pending = PendingBlock { block, validity: Validity::Unknown, sync_id: None, is_conflicting };
        self.pending_blocks.entry(id).or_insert(pending);
        if is_conflicting {
            self.mark_conflicting_blocks();
        }
        self.pending_blocks.get_mut(&id).expect("the block was just inserted")
    }

    fn is_conflicting(&self, id: BlockId) -> bool {
        match self.get_block(&id) {
            Some(pending) => pending.is_conflicting,
            None => id.height <= self.get_committed_height() && id != self.committed.vote.block,
        }
    }

    fn mark_conflicting_blocks(&mut self) {
        let parents = Vec::from_iter(self.pending_blocks.iter().map(|(id, pending)| (*id, pending.block.parent)));
        for (id, parent) in parents {
            if self.is_conflicting(parent) {
                self.pending_blocks.entry(id).and_modify(|pending| pending.is_conflicting = true);
            }
        }
    }

    pub fn get_block(&self, id: &BlockId) -> Option<&PendingBlock<P>> {
        self.pending_blocks.get(id)
    }

    pub fn get_block_mut(&mut self, id: &BlockId) -> Option<&mut PendingBlock<P>> {
        self.pending_blocks.get_mut(id)
    }

    pub fn get_pending_blocks(&self) -> impl Iterator<Item = &PendingBlock<P>> {
        self.pending_blocks.values()
    }

    /// Returns the held blocks among `ids`, in order.
    pub fn clone_blocks(&self, ids: &[BlockId]) -> Vec<Arc<Block<P>>> {
        ids.iter().filter_map(|id| self.get_block(id)).map(|pending| pending.block.clone()).collect()
    }

    /// Yields `tip` and its ancestors, up to and including the first one that is not a held pending block.
    fn iterate_ancestry(&self, tip: BlockId) -> impl Iterator<Item = BlockId> {
        std::iter::successors(Some(tip), |id| self.get_block(id).map(|pending| pending.block.parent))
    }

    /// Returns the blocks after the committed block up to and including `tip`, oldest first.
    pub fn get_chain(&self, tip: BlockId) -> Result<Vec<BlockId>, LinkError> {
        if self.is_conflicting(tip) {
            return Err(LinkError::Conflict);
        }
        let mut chain: Vec<_> = self.iterate_ancestry(tip).collect();
        match chain.pop() {
            Some(oldest) if oldest == self.committed.vote.block => {
                chain.reverse();
                Ok(chain)
            }
            Some(oldest) if oldest.height > self.get_committed_height() => Err(LinkError::Missing(oldest)),
            _ => Err(LinkError::Conflict),
        }
    }

    /// Returns whether [`Self::insert_commit`] would keep a certificate for `height`.
    pub fn needs_commit(&self, height: u64) -> bool {
        height > self.get_highest_commit().vote.block.height
            || self.is_buffered(height) && !self.commit_certificates.contains_key(&height)
    }

    /// Keeps a verified commit certificate until its blocks are durable.
    pub fn insert_commit(&mut self, certificate: Certificate) {
        let height = certificate.vote.block.height;
        if !self.needs_commit(height) {
            return;
        }
        let highest_height = self.get_highest_commit().vote.block.height;
        if height > highest_height && !self.is_buffered(highest_height) {
            self.commit_certificates.remove(&highest_height);
        }
        self.commit_certificates.insert(height, certificate);
    }

    /// Keeps a certificate from the write-ahead log at any height, because its blocks are there too.
    pub fn insert_replayed_commit(&mut self, certificate: Certificate) {
        self.commit_certificates.insert(certificate.vote.block.height, certificate);
    }

    /// Yields the commit certificates within the buffered heights, lowest first.
    pub fn get_buffered_commits(&self) -> impl Iterator<Item = &Certificate> {
        self.commit_certificates.values().take_while(|certificate| self.is_buffered(certificate.vote.block.height))
    }

    /// Yields the buffered commit certificates, and the replayed ones above them, lowest first.
    pub fn get_stored_commits(&self) -> impl Iterator<Item = &Certificate> {
        self.commit_certificates.values().filter(|certificate| {
            let block = certificate.vote.block;
            self.is_buffered(block.height) || self.get_block(&block).is_some_and(|pending| pending.sync_id.is_some())
        })
    }

    /// Makes the block of `certificate` the committed block. Its held ancestors become retained blocks.
    pub fn commit_block(&mut self, certificate: Certificate) {
        let tip = certificate.vote.block;
        assert!(tip.height > self.get_committed_height(), "{tip:?} would replace a committed block");
        let mut chain: Vec<_> = self.iterate_ancestry(tip).collect();
        if chain.pop() != Some(self.committed.vote.block) {
            self.retained_blocks.clear();
            self.retained_byte_count = 0;
        }
        chain.reverse();
        for (id, block) in chain.iter().zip(self.clone_blocks(&chain)) {
            self.retained_byte_count += estimate_byte_count(&block);
            let certificate = if *id == tip { Some(certificate.clone()) } else { self.take_commit(id) };
            self.retained_blocks.push_back(RetainedBlock { block, certificate });
        }
        while self.retained_byte_count > self.max_retained_byte_count
            && let Some(oldest) = self.retained_blocks.pop_front()
        {
            self.retained_byte_count -= estimate_byte_count(&oldest.block);
        }
        self.pending_blocks.retain(|id, _| id.height > tip.height);
        self.commit_certificates.retain(|height, _| *height > tip.height);
        self.committed = certificate;
        self.mark_conflicting_blocks();
    }

    fn take_commit(&mut self, id: &BlockId) -> Option<Certificate> {
        self.commit_certificates.remove(&id.height).filter(|certificate| certificate.vote.block == *id)
    }

    /// Forgets every verdict, and every pending block that neither `tips` nor a commit certificate leads to.
    pub fn prune_blocks(&mut self, tips: impl Iterator<Item = BlockId>) {
        let tips = tips.chain(self.commit_certificates.values().map(|certificate| certificate.vote.block));
        let referenced_ids: BTreeSet<_> = tips.flat_map(|tip| self.iterate_ancestry(tip)).collect();
        self.pending_blocks.retain(|id, pending| {
            pending.validity = Validity::Unknown;
            referenced_ids.contains(id)
        });
    }

    /// Returns the next committed blocks above `height`, oldest first, with the certificate of the last one.
    pub fn get_committed_segment(&self, height: u64) -> Option<(Certificate, Vec<Arc<Block<P>>>)> {
        let start_index = usize::try_from(height.checked_sub(self.get_pruned_height())?).ok()?;
        let candidates = self.retained_blocks.iter().skip(start_index).take(BUFFERED_HEIGHT_COUNT as usize);
        let mut end = None;
        let mut byte_count = 0;
        for (index, retained) in candidates.clone().enumerate() {
            byte_count += retained.block.payload.get_byte_count();
            end = retained.certificate.as_ref().map(|certificate| (certificate, index + 1)).or(end);
            if end.is_some() && byte_count >= FETCH_REPLY_BYTES {
                break;
            }
        }
        let (certificate, block_count) = end?;
        Some((certificate.clone(), candidates.take(block_count).map(|retained| retained.block.clone()).collect()))
    }
}
