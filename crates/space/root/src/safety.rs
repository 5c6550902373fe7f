//! The voting rules on which safety rests, and the state that they keep on disk.

use crate::{Position, endorsement::is_fast_votable, tree::BlockTree};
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
    /// These marks are stored after the fields of the first format, by [`crate::durable::FastPathState`].
    #[borsh(skip)]
    pub fast: FastMarks,
}

/// The high-water marks of the fast path.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FastMarks {
    pub last_vote: Option<BlockId>,
    /// Read it with [`VoteState::get_fast_lock`], since a final head supersedes it.
    pub lock: Option<BlockId>,
    /// The last block that a gateway has endorsed.
    pub last_endorsed: Option<BlockId>,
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
            Phase::Fast => self.fast.last_vote,
            Phase::Witness => None,
        }
    }

    /// Records a vote that is about to be signed. It may repeat the last one.
    pub fn record_vote(&mut self, VoteStatement { phase, block }: VoteStatement) {
        let last_vote = self.get_last_vote(phase);
        assert!(!self.is_suspended(), "a satellite with lost marks must not sign a {phase:?} vote for {block:?}");
        assert!(
            last_vote == Some(block) || is_beyond_mark(last_vote, block),
            "a {phase:?} vote for {block:?} must follow the last one, for {last_vote:?}"
        );
        match phase {
            Phase::Prepare => self.last_prepare = Some(block),
            Phase::Commit => self.last_commit = Some(block),
            Phase::Witness => unreachable!("no rule allows a witness vote"),
            Phase::Fast => {
                self.fast.last_vote = Some(block);
                self.fast.lock = Some(block);
            }
        }
    }

    /// Returns the greatest block that this satellite commit-voted for or knows to be final.
    pub fn get_lock(&self, tree: &BlockTree) -> BlockId {
        let head = tree.get_root().id;
        self.last_commit.map_or(head, |block| block.max(head))
    }

    /// Returns the block from which every further prepare or fast vote must descend. The tree keeps the locked block
    /// until it is final or conflicts with a final block.
    pub fn get_fast_lock(&self, tree: &BlockTree) -> BlockId {
        self.fast.lock.filter(|lock| tree.contains_block(lock)).unwrap_or(tree.get_root().id)
    }

    /// Moves the fast lock below each block that can have no fast certificate: one that conflicts with the `certified`
    /// block of its own or a higher view, or one that `is_released` accepts.
    pub fn release_fast_lock(&mut self, tree: &BlockTree, certified: BlockId, is_released: impl Fn(&BlockId) -> bool) {
        while let Some(lock) = self.fast.lock.filter(|lock| tree.contains_block(lock)) {
            let is_overruled = certified.view >= lock.view && tree.is_conflict(&certified, &lock);
            if !is_overruled && !is_released(&lock) {
                break;
            }
            self.fast.lock = tree.get_parent_id(&lock);
        }
    }

    /// Returns whether the rules allow `vote` in `view`. A prepare vote is for the tip, a commit vote for `certified`,
    /// the highest block with a certificate, and a fast vote for an endorsed block.
    pub fn allows_vote(
        &self,
        VoteStatement { phase, block }: VoteStatement,
        tree: &BlockTree,
        view: View,
        certified: BlockId,
        lock_rule: LockRule,
    ) -> bool {
        let is_in_order = !self.is_suspended()
            && block.view == view
            && tree.contains_block(&block)
            && extends_mark(tree, self.get_last_vote(phase), &block);
        let respects_fast_lock = || tree.is_ancestor(&self.get_fast_lock(tree), &block);
        is_in_order
            && match phase {
                Phase::Prepare => {
                    (lock_rule == LockRule::Reports || self.respects_lock(tree, certified)) && respects_fast_lock()
                }
                Phase::Commit => true,
                Phase::Witness => false,
                Phase::Fast => {
                    !self.is_rejoining
                        && self.has_prepare_vote(tree, &block)
                        && respects_fast_lock()
                        && [certified, tree.get_root().id].iter().any(|base| is_fast_votable(tree, base, &block))
                }
            }
    }

    /// Returns whether the last prepare vote counts for `block`.
    fn has_prepare_vote(&self, tree: &BlockTree, block: &BlockId) -> bool {
        self.last_prepare.is_some_and(|last| last.view == block.view && tree.is_ancestor(block, &last))
    }

    /// Returns whether the tip extends the lock, or a block that was certified in a higher view than the lock's.
    fn respects_lock(&self, tree: &BlockTree, certified: BlockId) -> bool {
        let lock = self.get_lock(tree);
        tree.is_on_tip_chain(&lock) || (certified.view > lock.view && tree.is_on_tip_chain(&certified))
    }

    /// Returns whether a signature on `vote` proves that this state has lost a write.
    pub fn is_beyond_last_vote(&self, vote: VoteStatement) -> bool {
        is_beyond_mark(self.get_last_vote(vote.phase), vote.block)
    }

    /// Starts a new incarnation at a final `head` that holds its rejoin request.
    pub fn resume_at(&mut self, head: BlockId) {
        assert!(self.is_rejoining, "only a rejoining satellite resumes at head {head:?}");
        self.last_prepare = self.last_prepare.max(Some(head));
        self.last_commit = self.last_commit.max(Some(head));
        self.fast.last_vote = self.fast.last_vote.max(Some(head));
        self.is_rejoining = false;
        self.is_readmitted = false;
    }

    /// Sets the marks as if the satellite had commit-voted for `lock`, and prepare- and fast-voted at every height of `view`.
    pub fn readmit_at(&mut self, lock: BlockId, view: View) {
        assert!(self.is_suspended(), "a readmission at {lock:?} must not change the marks of a voting satellite");
        let view_end = BlockId { view, height: u64::MAX, hash: Hash::default(), ..lock };
        self.last_prepare = self.last_prepare.max(Some(view_end));
        self.fast.last_vote = self.fast.last_vote.max(Some(view_end));
        self.last_commit = self.last_commit.max(Some(lock));
        self.last_report = self.last_report.max(Some((lock.committee_epoch, view)));
        self.is_readmitted = true;
    }
}

fn is_beyond_mark(mark: Option<BlockId>, block: BlockId) -> bool {
    let get_order = |block: BlockId| (block.committee_epoch, Position::from(block));
    mark.is_none_or(|last| get_order(block) > get_order(last))
}

/// Within a view, a node's signatures of one kind lie on one chain. The tree keeps the block of the last one, `mark`,
/// until it is final or conflicts with a final block, and in neither case can it conflict with a later certificate.
pub(crate) fn extends_mark(tree: &BlockTree, mark: Option<BlockId>, block: &BlockId) -> bool {
    is_beyond_mark(mark, *block)
        && mark
            .is_none_or(|last| last.view != block.view || !tree.contains_block(&last) || tree.is_ancestor(&last, block))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_vote(hash_byte: u8) -> VoteStatement {
        let block = BlockId { committee_epoch: 0, view: View::default(), height: 1, hash: Hash([hash_byte; 32]) };
        VoteStatement { phase: Phase::Commit, block }
    }

    #[test]
    #[should_panic(expected = "must follow the last one")]
    fn panic_before_second_vote_at_one_position() {
        let mut state = VoteState::default();
        state.record_vote(create_vote(1));
        state.record_vote(create_vote(2));
    }

    #[test]
    #[should_panic(expected = "lost marks")]
    fn panic_before_vote_with_lost_marks() {
        VoteState { is_rejoining: true, ..VoteState::default() }.record_vote(create_vote(1));
    }
}
