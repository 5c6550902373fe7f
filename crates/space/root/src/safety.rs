//! The voting rules on which safety rests, and the state that they keep on disk.

use crate::{Position, tree::BlockTree};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;

/// The high-water marks of a satellite's signatures.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct VoteState {
    pub last_prepare: Option<BlockId>,
    pub last_commit: Option<BlockId>,
    /// The committee epoch and view of the last report.
    pub last_report: Option<(u32, View)>,
    /// Set once the satellite may have signed something that this state does not record.
    pub is_rejoining: bool,
    /// Governance has replaced what was lost. It is not stored: a readmission holds for one start.
    #[borsh(skip)]
    pub is_readmitted: bool,
}

impl VoteState {
    /// Returns whether the satellite must not vote, because its marks may be too low.
    pub fn is_suspended(&self) -> bool {
        self.is_rejoining && !self.is_readmitted
    }

    pub fn get_last_vote(&self, phase: Phase) -> Option<BlockId> {
        match phase {
            Phase::Prepare => self.last_prepare,
            Phase::Commit => self.last_commit,
        }
    }

    pub fn record_vote(&mut self, VoteStatement { phase, block }: VoteStatement) {
        match phase {
            Phase::Prepare => self.last_prepare = Some(block),
            Phase::Commit => self.last_commit = Some(block),
        }
    }

    /// Returns the greatest block that this satellite commit-voted for or knows to be final.
    pub fn get_lock(&self, tree: &BlockTree) -> BlockId {
        let head = tree.get_root().id;
        self.last_commit.map_or(head, |block| block.max(head))
    }

    /// Returns the vote that the rules allow next in `phase`. `certified` is the highest block with a certificate.
    pub fn select_vote(
        &self,
        phase: Phase,
        tree: &BlockTree,
        view: View,
        certified: BlockId,
        lock_rule: LockRule,
    ) -> Option<VoteStatement> {
        let block = match phase {
            Phase::Prepare => tree.get_tip().id,
            Phase::Commit => certified,
        };
        let is_allowed = !self.is_suspended()
            && block.view == view
            && tree.contains_block(&block)
            && self.extends_last_vote(phase, tree, &block)
            && (phase == Phase::Commit || lock_rule == LockRule::Reports || self.respects_lock(tree, certified));
        is_allowed.then_some(VoteStatement { phase, block })
    }

    /// Returns whether the tip extends the lock, or a block that was certified in a higher view than the lock's.
    fn respects_lock(&self, tree: &BlockTree, certified: BlockId) -> bool {
        let lock = self.get_lock(tree);
        tree.is_on_tip_chain(&lock) || (certified.view > lock.view && tree.is_on_tip_chain(&certified))
    }

    /// Returns whether a signature on `vote` proves that this state has lost a write.
    pub fn is_beyond_last_vote(&self, vote: VoteStatement) -> bool {
        let get_order = |block: BlockId| (block.committee_epoch, Position::from(block));
        self.get_last_vote(vote.phase).is_none_or(|last| get_order(vote.block) > get_order(last))
    }

    /// Starts a new incarnation at a final `head` that holds its rejoin request.
    pub fn resume_at(&mut self, head: BlockId) {
        self.last_prepare = self.last_prepare.max(Some(head));
        self.last_commit = self.last_commit.max(Some(head));
        (self.is_rejoining, self.is_readmitted) = (false, false);
    }

    /// Sets the marks as if the satellite had commit-voted for `lock`, and prepare-voted at every height of `view`.
    pub fn readmit_at(&mut self, lock: BlockId, view: View) {
        let view_end = BlockId { view, height: u64::MAX, hash: Hash::default(), ..lock };
        self.last_prepare = self.last_prepare.max(Some(view_end));
        self.last_commit = self.last_commit.max(Some(lock));
        self.last_report = self.last_report.max(Some((lock.committee_epoch, view)));
        self.is_readmitted = true;
    }

    /// Within a view, the votes of one phase lie on one chain. The tree keeps the block of the last vote until it is
    /// final or conflicts with a final block, and in neither case can it conflict with a later certificate.
    fn extends_last_vote(&self, phase: Phase, tree: &BlockTree, block: &BlockId) -> bool {
        self.is_beyond_last_vote(VoteStatement { phase, block: *block })
            && self.get_last_vote(phase).is_none_or(|last| {
                last.view != block.view
                    || !tree.contains_block(&last)
                    || tree.list_ancestry(&block.hash).any(|node| node.id == last)
            })
    }
}
