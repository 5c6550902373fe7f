//! The voting rules on which safety rests, and the state that they keep on disk.

use crate::{
    CheckpointLock, Parent, Position, cosigned::EndorsedBranches, get_first_view, lock::LockCheck,
    replica::PlainBranches, tree::BlockTree,
};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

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
    /// It is stored after the fields of the first format, by [`crate::DurableState`].
    #[borsh(skip)]
    pub witness: WitnessMarks,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct WitnessMarks {
    pub last_vote: Option<BlockId>,
    /// Only a later witness vote replaces a lock, and only a final head makes it obsolete.
    pub locks: BTreeMap<LogId, CheckpointLock>,
    pub plain_branches: PlainBranches,
    /// It is stored from format 4 on, by [`crate::DurableState`].
    #[borsh(skip)]
    pub tails: TailMarks,
}

/// What a satellite knows about its witness votes beyond the final checkpoints of disputed logs.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TailMarks {
    pub branches: EndorsedBranches,
    /// The logs that have been disputed in every final head since the satellite resumed, so that `branches` can lack some
    /// of their checkpoints. A witness vote can replace the unknown lock earlier, and need not cosign an endorsed one.
    pub incomplete_logs: BTreeSet<LogId>,
    /// For each log that was disputed when a readmitted satellite rejoined: the locks that it had until then. They replace
    /// the unknown lock in prepare votes and reports.
    pub substitute_locks: BTreeMap<LogId, Vec<CheckpointLock>>,
}

impl WitnessMarks {
    pub fn insert_locks(&mut self, locks: impl Iterator<Item = CheckpointLock>) {
        self.locks.extend(locks.map(|lock| (lock.get_log(), lock)));
    }

    /// Keeps what the witness votes of `view` have cosigned. It precedes the end of that view, after which `tree` can lose
    /// their blocks. If it has lost them before, they are final or can have no quorum.
    pub fn store_cosigned_anchors(&mut self, tree: &BlockTree, view: View) {
        let Some(block) = self.last_vote.filter(|block| block.view == view) else { return };
        if tree.get_root().state.registry.committee.has_endorsers() {
            self.tails.branches.insert_chain(tree, block);
        } else {
            self.plain_branches.insert_chain(tree, block);
        }
    }

    /// Drops what can affect no vote or denial after the final `head`.
    pub fn prune_marks(&mut self, head: Parent<'_>) {
        let is_disputed = |log: &LogId| head.state.chain.logs.get(log).is_some_and(LogState::is_disputed);
        self.locks.retain(|_, lock| !lock.is_obsolete(head));
        self.plain_branches.prune_branches(head);
        self.tails.branches.prune_branches(head);
        self.tails.incomplete_logs.retain(is_disputed);
        self.tails.substitute_locks.retain(|log, _| self.locks.contains_key(log));
    }
}

impl VoteState {
    /// Returns whether the satellite must not vote, because its marks may be too low.
    pub fn is_suspended(&self) -> bool {
        self.is_rejoining && !self.is_readmitted
    }

    pub fn get_last_vote(&self, phase: Phase) -> Option<BlockId> {
        match phase {
            // A fast vote, which a stored head can hold, followed the prepare vote for its block.
            Phase::Prepare | Phase::Fast => self.last_prepare,
            Phase::Commit => self.last_commit,
            Phase::Witness => self.witness.last_vote,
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
            Phase::Witness => self.witness.last_vote = Some(block),
            Phase::Fast => unreachable!("no rule allows a fast vote for {block:?}"),
        }
    }

    /// Returns the greatest block that this satellite commit-voted for or knows to be final.
    pub fn get_lock(&self, tree: &BlockTree) -> BlockId {
        let head = tree.get_root().id;
        self.last_commit.map_or(head, |block| block.max(head))
    }

    /// Judges the tip's chain from its highest block that is known to be certified or final.
    pub fn create_tip_check<'a>(&self, tree: &'a BlockTree, view: View, certified: BlockId) -> LockCheck<'a> {
        let blocks = [certified, self.get_lock(tree)].into_iter().filter(|block| tree.is_on_tip_chain(block));
        let certified = blocks.max().and_then(|block| tree.get_parent(&block.hash)).unwrap_or(tree.get_root());
        LockCheck { tree, view, certified }
    }

    /// Returns whether the rules allow `vote` in `view`. A prepare vote is for a block of the tip's chain that no
    /// checkpoint lock refuses, and a commit vote for `certified`, the highest block with a certificate.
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
        is_in_order
            && match phase {
                Phase::Prepare => lock_rule == LockRule::Reports || self.respects_lock(tree, certified),
                Phase::Commit => true,
                Phase::Fast => false,
                Phase::Witness => {
                    !self.is_rejoining
                        && self.has_prepare_vote(tree, &block)
                        && self.has_lock_in_view(tree, &block)
                        && tree.get_parent(&block.hash).is_some_and(|block| is_witnessable(tree.get_root(), block))
                }
            }
    }

    /// Returns whether the block lock is `block` or an ancestor in its view. No checkpoint lock is then of a higher view
    /// than the highest certificate. An epoch's base serves in its first view.
    fn has_lock_in_view(&self, tree: &BlockTree, block: &BlockId) -> bool {
        let lock = self.get_lock(tree);
        let head = tree.get_root();
        let is_first_view = head.is_epoch_base() && block.view == get_first_view(&head.state.registry);
        (lock.view == block.view || is_first_view) && tree.is_ancestor(&lock, block)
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
    pub fn resume_at(&mut self, head: Parent<'_>) {
        assert!(self.is_rejoining, "only a rejoining satellite resumes at head {:?}", head.id);
        self.last_prepare = self.last_prepare.max(Some(head.id));
        self.last_commit = self.last_commit.max(Some(head.id));
        self.raise_witness_mark(head, head.id);
        self.witness.insert_locks(CheckpointLock::list_unknown(head));
        self.witness.tails.incomplete_logs.extend(CheckpointLock::list_unknown(head).map(|lock| lock.get_log()));
        self.is_rejoining = false;
        self.is_readmitted = false;
    }

    /// Sets the marks as if the satellite had commit-voted for `lock`, and cast its other votes at every height of `view`.
    pub fn readmit_at(&mut self, certified: Parent<'_>, lock: BlockId, view: View) {
        assert!(self.is_suspended(), "a readmission at {lock:?} must not change the marks of a voting satellite");
        let view_end = get_view_end(lock.committee_epoch, view);
        self.last_prepare = self.last_prepare.max(Some(view_end));
        self.last_commit = self.last_commit.max(Some(lock));
        self.last_report = self.last_report.max(Some((lock.committee_epoch, view)));
        self.raise_witness_mark(certified, view_end);
        self.is_readmitted = true;
    }

    /// Accounts for lost witness votes up to `last_vote`, for a satellite that resumes at `base`. If that changes the
    /// committee, its state does not show whether the voting one has witness votes.
    fn raise_witness_mark(&mut self, base: Parent<'_>, last_vote: BlockId) {
        if base.state.registry.committee.has_witness_votes() || base.changes_committee() {
            self.witness.last_vote = self.witness.last_vote.max(Some(last_vote));
        }
    }
}

/// Returns an identifier that follows every block of `view`.
pub(crate) fn get_view_end(committee_epoch: u32, view: View) -> BlockId {
    BlockId { committee_epoch, view, height: u64::MAX, hash: Hash::default() }
}

/// Returns whether `block` keeps the committee, and anchors only logs whose validators the final `head` has fixed.
fn is_witnessable(head: Parent<'_>, block: Parent<'_>) -> bool {
    let mut anchored_logs = block.state.chain.logs.iter().filter(|(_, state)| state.certificate.is_some());
    head.state.registry.committee.has_witness_votes()
        && !block.changes_committee()
        && anchored_logs.all(|(log, _)| head.state.chain.logs.contains_key(log))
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
