//! Copies the losing branches of a forked log, so that they do not depend on the disks that were on them.
//!
//! Each source lists the receipts of its branches. A receipt that no local branch holds is fetched, the largest first.
//! The root records a fork only after hours, so a receipt that contradicts the log is fetched at once.

use super::{
    LogWrite, Replicator,
    fetch::{Fetch, FetchGoal, FetchTarget},
    holds_checkpoint,
    sources::Source,
};
use crate::{LogRequest, LogResponse, SourceFault, SourceId, SourceReply};
use orbital_merkle::{CompactRange, MerkleError};
use orbital_protocol::{Checkpoint, LogId, LogView, Receipt, ledger::MAX_BRANCH_COUNT};
use std::{cmp::Reverse, collections::VecDeque, sync::Arc, time::Duration};

/// Before the root's ruling a branch can still grow, and each of its receipts would take the room of another branch.
const MAX_EARLY_BRANCH_COUNT: usize = 4;

pub type BranchView = Box<dyn LogView + Send>;

#[derive(Default)]
pub(super) struct BranchCopies {
    stored_views: Vec<BranchView>,
    /// The offered trees that a local branch holds, and whose receipts have been reported.
    held_trees: Vec<Checkpoint>,
    /// The offered trees whose last fetch has stored nothing. The others have the next turn.
    attempted_trees: Vec<Checkpoint>,
    /// The receipt of the newest fetch, and the tree of the records that have been stored toward it.
    current: Option<(Arc<Receipt>, Option<CompactRange>)>,
    /// Whether every source has once listed its branches, or failed.
    has_surveyed: bool,
    /// Whether every source has listed its branches or failed, and all that they offer is stored. A failed one counts only
    /// once both sides of a fork are stored.
    is_complete: bool,
    /// Whether as many peers as a quorum leaves out have once offered nothing more, or a copy has failed locally.
    pub has_caught_up_with_peers: bool,
    /// Whether the root has anchored a branch that was set aside here. Its other holders may have set it aside too.
    pub holds_missing_anchor: bool,
    /// Whether a source's records have contradicted the log, so that the next receipt is compared with it first.
    pub suspects_conflict: bool,
    /// The newest trees of receipts that are proven to differ from the certified entries of the log.
    conflicting_trees: VecDeque<Checkpoint>,
}

impl BranchCopies {
    pub fn record_conflict(&mut self, tree: Checkpoint) {
        if !self.is_conflicting(&tree) {
            self.conflicting_trees.truncate(MAX_BRANCH_COUNT - 1);
            self.conflicting_trees.push_front(tree);
        }
    }

    pub fn is_conflicting(&self, tree: &Checkpoint) -> bool {
        self.conflicting_trees.contains(tree)
    }

    /// Call it when the log changes its branch.
    pub fn forget_conflicts(&mut self) {
        self.conflicting_trees.clear();
        self.current = None;
    }

    pub fn has_stored_branch(&self) -> bool {
        !self.stored_views.is_empty()
    }

    pub fn holds_tree(&self, tree: &Checkpoint) -> Result<bool, MerkleError> {
        self.stored_views.iter().try_fold(false, |is_held, view| Ok(is_held || holds_checkpoint(&**view, tree)?))
    }

    /// Returns whether any local branch differs from the longest one.
    fn holds_fork(&self, log: LogId, active: &dyn LogView) -> Result<bool, MerkleError> {
        let views = self.stored_views.iter().map(|view| &**view as &dyn LogView).chain([active]);
        let longest = views.clone().max_by_key(|view| view.get_size()).unwrap_or(active);
        for view in views {
            if !holds_checkpoint(longest, &Checkpoint::read(view, log, view.get_size())?)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Takes the tree after a write to the unfinished copy, or `None` once there is no such copy.
    pub fn set_frontier(&mut self, new_frontier: Option<CompactRange>) {
        if let Some((receipt, frontier)) = &mut self.current {
            *frontier = new_frontier;
            self.attempted_trees.retain(|tree| *tree != receipt.checkpoint);
        }
    }

    /// A disk that cannot take a losing branch keeps no validator out of consensus. The copy starts again later.
    pub fn handle_failure(&mut self) {
        self.has_caught_up_with_peers |= self.current.is_some();
        self.set_frontier(None);
    }

    /// A validator serves no further branches, and a center that has forked can sign any number.
    pub fn is_full(&self) -> bool {
        self.stored_views.len() + 1 >= MAX_BRANCH_COUNT
    }
}

impl Replicator {
    /// Takes the stored log's orphaned branches, at the start and after each change.
    pub fn handle_orphaned_branches(&mut self, views: Vec<BranchView>) {
        self.branches.stored_views = views;
    }

    /// Takes the tree at which the copy of [`LogWrite::StartBranch`] starts.
    pub fn handle_branch_start(&mut self, frontier: CompactRange) {
        self.branches.set_frontier(Some(frontier));
    }

    /// Returns whether a source may hold a losing branch that is not stored here.
    pub fn may_lack_branch(&self) -> bool {
        self.has_forked() && !self.branches.is_complete
    }

    /// Returns whether some source has never listed its branches, or last listed one that is not stored here. A fork can
    /// have any number of branches, so this can hold although [`Self::may_lack_branch`] does not.
    pub fn has_uncopied_source(&self) -> bool {
        let registry = &self.head.state.registry;
        let is_uncopied = |source: &Source| match &source.unstored_trees {
            Some(trees) => !trees.is_empty(),
            None => !registry.is_center_retired(source.id.center),
        };
        self.has_forked() && self.sources.list_polled_sources().any(is_uncopied)
    }

    /// Returns whether to copy the conflicting branches of a log that has forked without the root's record.
    pub(super) fn may_copy_conflicting_branch(&self) -> bool {
        let branches = &self.branches;
        !self.has_forked()
            && self.is_following()
            && self.find_missing_anchor().is_none()
            && branches.stored_views.len() < MAX_EARLY_BRANCH_COUNT
            && branches.conflicting_trees.iter().any(|tree| !branches.held_trees.contains(tree))
    }

    /// Follows the reply to a poll. `had_summary` tells whether the source had answered the previous one.
    pub(super) fn request_branch_list(&mut self, now: Duration, id: SourceId, had_summary: bool) {
        let repairs_branch = self.damage.is_some() && self.branches.has_stored_branch();
        if !self.has_forked() && !repairs_branch && !self.may_copy_conflicting_branch() {
            return;
        }
        let source = self.sources.find_source(id).expect("the source had a request");
        if source.summary.is_none() {
            source.branch_receipts = Some(Vec::new());
            return;
        }
        if !had_summary {
            source.branch_receipts = None;
        }
        self.send_request(now, id, LogRequest::Branches);
    }

    pub(super) fn handle_branch_list(&mut self, id: SourceId, reply: Option<SourceReply>) -> Result<(), SourceFault> {
        let has_answered = reply.is_some();
        let receipts = match reply.map(|reply| reply.response) {
            Some(LogResponse::Branches(receipts)) if receipts.len() <= MAX_BRANCH_COUNT => receipts,
            Some(LogResponse::Unavailable) => Vec::new(),
            Some(_) => return Err(SourceFault::UnexpectedResponse),
            None => Vec::new(),
        };
        let validators = self.head.state.registry.get_validators(self.config.log).expect("the head names the log");
        let source = self.sources.find_source(id).expect("the source had a request");
        for receipt in receipts.iter().filter(|receipt| source.list_branch_receipts().all(|known| known != *receipt)) {
            if receipt.checkpoint.log != self.config.log || receipt.checkpoint.size == 0 {
                return Err(SourceFault::UnexpectedResponse);
            }
            receipt.verify(self.config.verifier.get_context(), validators)?;
        }
        if has_answered {
            let trees = receipts.iter().map(|receipt| receipt.checkpoint);
            source.unstored_trees = Some(trees.filter(|tree| !self.branches.held_trees.contains(tree)).collect());
        }
        source.branch_receipts = Some(receipts);
        Ok(())
    }

    /// `view` holds the root's anchor.
    pub(super) fn plan_branch_fetch(&mut self, now: Duration, view: &dyn LogView) -> Result<(), MerkleError> {
        let mut receipts = self.list_missing_branches(view)?;
        if !self.has_forked() {
            receipts.retain(|receipt| self.branches.is_conflicting(&receipt.checkpoint));
            return self.start_branch_fetch(now, view, &receipts);
        }
        let offers_nothing = |peer: &&Source| {
            let is_missing =
                |receipt: &Arc<Receipt>| receipts.iter().any(|other| other.checkpoint == receipt.checkpoint);
            peer.summary.is_some() && peer.branch_receipts.is_some() && !peer.list_branch_receipts().any(is_missing)
        };
        let peer_count = self.list_peers().filter(offers_nothing).count();
        let is_complete = receipts.is_empty()
            && self.sources.has_all_branch_lists()
            && (!self.has_unreachable_source() || self.branches.holds_fork(self.config.log, view)?);
        let branches = &mut self.branches;
        branches.has_caught_up_with_peers |= peer_count >= self.rotation.get_fault_count(self.config.own_center);
        branches.is_complete = is_complete;
        // Otherwise a prefix of a branch would be stored before the whole.
        branches.has_surveyed |= self.sources.has_all_branch_lists();
        if branches.has_surveyed { self.start_branch_fetch(now, view, &receipts) } else { Ok(()) }
    }

    /// `receipts` are of missing branches, in the order of their turns.
    fn start_branch_fetch(
        &mut self,
        now: Duration,
        view: &dyn LogView,
        receipts: &[Arc<Receipt>],
    ) -> Result<(), MerkleError> {
        let branches = &mut self.branches;
        let Some(first_receipt) = receipts.first() else { return Ok(()) };
        branches.attempted_trees.retain(|tree| receipts.iter().any(|receipt| receipt.checkpoint == *tree));
        let unattempted = receipts.iter().find(|receipt| !branches.attempted_trees.contains(&receipt.checkpoint));
        if unattempted.is_none() {
            branches.attempted_trees.clear();
        }
        let receipt = unattempted.unwrap_or(first_receipt);
        let target = FetchTarget::from_tree(now, receipt.checkpoint);
        branches.attempted_trees.push(target.tree);
        branches.current.take_if(|(current, _)| current.checkpoint != target.tree);
        match branches.current.get_or_insert((receipt.clone(), None)) {
            (_, Some(frontier)) => self.fetch = Some(Fetch::new(FetchGoal::Branch, frontier.clone(), target, None)),
            _ if view.get_size() == 0 => self.finish_step(now, Some(LogWrite::StartBranch { common_size: 0 })),
            _ => self.start_fetch(view, view.get_size(), FetchGoal::BranchSearch, target)?,
        }
        Ok(())
    }

    /// Those of a retired center may be gone for good.
    fn has_unreachable_source(&self) -> bool {
        let registry = &self.head.state.registry;
        self.sources.list.iter().any(|source| source.has_failed() && !registry.is_center_retired(source.id.center))
    }

    /// Reports the receipts that a local branch holds. Returns the other offered ones: that of an unfinished copy, and
    /// then by descending size.
    fn list_missing_branches(&mut self, view: &dyn LogView) -> Result<Vec<Arc<Receipt>>, MerkleError> {
        let current = self.branches.current.as_ref();
        let unfinished_tree = current.filter(|(_, frontier)| frontier.is_some()).map(|(receipt, _)| receipt.checkpoint);
        let offered = self.sources.list.iter().flat_map(Source::list_branch_receipts);
        let mut receipts = Vec::from_iter(offered.chain(current.map(|(receipt, _)| receipt)).cloned());
        receipts.sort_by_key(|receipt| {
            (Some(receipt.checkpoint) != unfinished_tree, Reverse(receipt.checkpoint.size), receipt.checkpoint.root.0)
        });
        receipts.dedup_by_key(|receipt| receipt.checkpoint);
        self.branches.held_trees.retain(|tree| receipts.iter().any(|receipt| receipt.checkpoint == *tree));
        receipts.retain(|receipt| !self.branches.held_trees.contains(&receipt.checkpoint));
        let mut missing_receipts = Vec::new();
        for receipt in receipts {
            let tree = receipt.checkpoint;
            if holds_checkpoint(view, &tree)? {
                if tree.size > self.certified_size.max(self.get_anchor().size) {
                    self.certified_size = tree.size;
                    self.effects.receipt = Some(receipt);
                }
            } else if self.branches.holds_tree(&tree)? {
                self.effects.orphaned_receipts.push(receipt);
            } else {
                if !self.branches.is_full() && self.is_offered(&FetchGoal::Branch, &tree) {
                    missing_receipts.push(receipt);
                }
                continue;
            }
            self.branches.held_trees.push(tree);
            for trees in self.sources.list.iter_mut().filter_map(|source| source.unstored_trees.as_mut()) {
                trees.retain(|unstored| *unstored != tree);
            }
        }
        Ok(missing_receipts)
    }
}
