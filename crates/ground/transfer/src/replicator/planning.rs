//! Selects the next target, and the source to ask for it.

use super::{
    Replicator,
    fetch::{Fetch, FetchGoal, FetchTarget},
    holds_checkpoint,
    sources::Source,
};
use crate::{ForkSearch, LogRequest, SourceId};
use orbital_merkle::{CompactRange, MerkleError};
use orbital_protocol::{Checkpoint, CheckpointCertificate, LogView, Receipt, ledger::list_assigned_mirrors};
use std::time::Duration;

impl Replicator {
    pub(super) fn advance_replication(&mut self, now: Duration, view: &dyn LogView) -> Result<(), MerkleError> {
        // A repair reads nothing from `view`, whose damage could otherwise block it.
        let is_repairing = self.fetch.as_ref().is_some_and(|fetch| matches!(fetch.goal, FetchGoal::Repair(_)));
        match self.damage.clone().filter(|(_, end)| self.is_offered(&FetchGoal::Repair(Vec::new()), end)) {
            _ if is_repairing => {}
            Some((start, end)) if self.fetch.is_none() && !self.defers_repair => {
                self.fetch =
                    Some(Fetch::new(FetchGoal::Repair(Vec::new()), start, FetchTarget::from_tree(now, end), None));
            }
            Some(_) => {
                self.defers_repair = false;
                self.plan_fetch(now, view)?;
            }
            None => self.plan_fetch(now, view)?,
        }
        self.verify_copies(now, view);
        if let Some(limit) = self.advance_exchange(now) {
            self.request_data(now, limit);
        }
        Ok(())
    }

    pub(super) fn is_offered(&self, goal: &FetchGoal, target: &Checkpoint) -> bool {
        self.sources.list.iter().any(|source| self.is_holder(source, goal, target))
    }

    /// Returns whether `source` may have `tree`, by its own claims.
    pub(super) fn is_holder(&self, source: &Source, goal: &FetchGoal, tree: &Checkpoint) -> bool {
        let mut branch_trees = source.list_branch_receipts().map(|receipt| receipt.checkpoint);
        match goal {
            FetchGoal::BranchSearch | FetchGoal::Branch => branch_trees.any(|branch_tree| branch_tree == *tree),
            // No source lists a branch for which it has no receipt.
            FetchGoal::Anchor if self.branches.holds_missing_anchor => source.summary.is_some(),
            _ if source.get_size() >= tree.size => true,
            _ => self.may_target_orphaned_branch(goal) && branch_trees.any(|branch_tree| branch_tree.size >= tree.size),
        }
    }

    pub(super) fn may_target_orphaned_branch(&self, goal: &FetchGoal) -> bool {
        match goal {
            FetchGoal::BranchSearch | FetchGoal::Branch => true,
            FetchGoal::Repair(_) => self.branches.has_stored_branch(),
            FetchGoal::Anchor => self.branches.holds_missing_anchor,
            FetchGoal::Receipts | FetchGoal::CatchUp => false,
        }
    }

    fn plan_fetch(&mut self, now: Duration, view: &dyn LogView) -> Result<(), MerkleError> {
        if self.is_following() {
            self.match_anchors(view)?;
            self.match_receipts(view)?;
        }
        if !self.is_following() {
            self.is_settled = true;
            // Consensus may append at any time, so the size is read once.
            let size = view.get_size();
            if let Some(target) = self.catch_up_target.filter(|target| {
                self.fetch.is_none() && size < target.size && self.is_offered(&FetchGoal::CatchUp, target)
            }) {
                self.start_fetch(view, size, FetchGoal::CatchUp, FetchTarget::from_tree(now, target))?;
            }
            if self.has_forked() && self.fetch.is_none() {
                self.plan_branch_fetch(now, view)?;
            }
        } else if let Some(mut fetch) = self.fetch.take() {
            // Without further receipts the fetch ends, so that a repair or an anchor gets its turn.
            let has_other_work = self.damage.is_some() || self.find_offered_anchor(now).is_some();
            if fetch.goal == FetchGoal::Receipts
                && !has_other_work
                && let Some(receipt) = self.select_receipt(view)
            {
                fetch.add_receipt(now, receipt);
            }
            self.fetch = Some(fetch);
        } else if let Some(anchor) = self.find_offered_anchor(now) {
            self.start_fetch(view, view.get_size(), FetchGoal::Anchor, anchor)?;
        } else if let Some(receipt) = self.select_receipt(view) {
            let target = FetchTarget::from_certificate(now, CheckpointCertificate::Receipt(receipt.clone()));
            self.conflicting_receipt = None;
            self.start_fetch(view, view.get_size(), FetchGoal::Receipts, target)?;
        } else if self.sources.is_survey_finished(now) {
            self.request_older_head(now);
        }
        if self.fetch.is_none() && self.may_copy_conflicting_branch() {
            self.plan_branch_fetch(now, view)?;
        }
        Ok(())
    }

    /// Starts to append to the first `size` entries of `view`.
    pub(super) fn start_fetch(
        &mut self,
        view: &dyn LogView,
        size: u64,
        goal: FetchGoal,
        target: FetchTarget,
    ) -> Result<(), MerkleError> {
        let may_differ = match goal {
            FetchGoal::Anchor | FetchGoal::BranchSearch => true,
            FetchGoal::Receipts => {
                std::mem::take(&mut self.branches.suspects_conflict) || size > self.get_protected_size()
            }
            FetchGoal::CatchUp | FetchGoal::Repair(_) | FetchGoal::Branch => false,
        };
        let search = if may_differ { ForkSearch::start_search(size, target.tree) } else { None };
        let fetch = self.fetch.insert(Fetch::new(goal, CompactRange::read(view, 0, size)?, target, search));
        fetch.stride = self.stride;
        Ok(())
    }

    fn match_anchors(&mut self, view: &dyn LogView) -> Result<(), MerkleError> {
        if !self.holds_anchor() && holds_checkpoint(view, &self.get_anchor())? {
            self.matching_size = self.get_anchor().size;
        }
        if let Some(anchor) = &self.witnessed_anchor
            && holds_checkpoint(view, &anchor.statement.checkpoint)?
        {
            self.witnessed_anchor = None;
        }
        self.branches.holds_missing_anchor =
            self.find_missing_anchor().is_some_and(|anchor| self.branches.holds_tree(&anchor) == Ok(true));
        if let Some(anchor) = self.get_older_anchor()
            && holds_checkpoint(view, &anchor)?
        {
            self.matching_size = self.matching_size.max(anchor.size);
            self.effects.matching_head = self.older_head.take();
        }
        Ok(())
    }

    /// Compares the sources' receipts with the log, as far as it reaches.
    fn match_receipts(&mut self, view: &dyn LogView) -> Result<(), MerkleError> {
        let proven_size = self.get_proven_size();
        let summaries = self.sources.list.iter_mut().filter_map(|source| source.summary.as_mut());
        let size = view.get_size();
        let reached =
            summaries.filter_map(|summary| summary.receipt.take_if(|receipt| receipt.checkpoint.size <= size));
        // A fetched receipt exceeds the log if its records could not be stored.
        let fetched = self.fetched_receipts.drain(..).filter(|receipt| receipt.checkpoint.size <= size);
        for receipt in reached.chain(fetched) {
            if !holds_checkpoint(view, &receipt.checkpoint)? {
                if receipt.checkpoint.size <= proven_size {
                    self.branches.record_conflict(receipt.checkpoint);
                }
                self.conflicting_receipt = Some(receipt.clone());
                self.effects.conflicting_receipts.push(receipt);
            } else if receipt.checkpoint.size > self.certified_size {
                self.certified_size = receipt.checkpoint.size;
                self.effects.receipt = Some(receipt);
            }
        }
        self.sources.match_claims(self.certified_size);
        Ok(())
    }

    /// Returns the newest anchor that the log lacks and a source offers. That of an older head is fetched only after a
    /// loss and is not worth sharing, so it gets no certificate.
    fn find_offered_anchor(&self, now: Duration) -> Option<FetchTarget> {
        let older_anchor = if self.holds_anchor() { None } else { self.get_older_anchor() };
        let mut anchors = self.find_missing_anchor().into_iter().chain(older_anchor);
        let anchor = anchors.find(|anchor| self.is_offered(&FetchGoal::Anchor, anchor))?;
        let mut certificates = self.get_log_state().certificate.iter().chain(&self.witnessed_anchor);
        Some(match certificates.find(|certificate| certificate.statement.checkpoint == anchor) {
            Some(certificate) => FetchTarget::from_certificate(now, CheckpointCertificate::Anchor(certificate.clone())),
            None => FetchTarget::from_tree(now, anchor),
        })
    }

    fn select_receipt(&self, view: &dyn LogView) -> Option<&Receipt> {
        // A receipt could lead back onto the branch that was set aside, or further along one that has lost.
        let may_have_lost = self
            .find_missing_anchor()
            .is_some_and(|anchor| self.config.has_orphaned_branch || view.get_size() >= anchor.size);
        if may_have_lost || !self.may_have_tail() {
            return None;
        }
        let conflicting = self.conflicting_receipt.as_deref();
        let conflicting = conflicting.filter(|receipt| receipt.checkpoint.size > self.get_protected_size());
        let may_match = |receipt: &Receipt| !self.branches.is_conflicting(&receipt.checkpoint);
        self.sources.find_largest_receipt(may_match).or(conflicting.filter(|receipt| may_match(receipt)))
    }

    /// No source offers a target. If the newest anchor is lost, an older head can still prove a part of the log.
    fn request_older_head(&mut self, now: Duration) {
        let known_size = self.get_older_anchor().map_or(self.matching_size, |anchor| anchor.size);
        let useful_sizes = known_size + 1..self.get_anchor().size;
        let has_older_head = |source: &Source| {
            source.summary.as_ref().is_some_and(|summary| useful_sizes.contains(&summary.matching_size))
        };
        if !self.sources.list.iter().any(has_older_head) {
            self.is_settled = true;
            let mirrors = list_assigned_mirrors(&self.head.state.registry, self.config.log.center);
            let mut other_mirrors = mirrors.into_iter().filter(|center| *center != self.config.own_center);
            self.has_heard_mirrors |= other_mirrors.all(|center| self.sources.has_quorum_answered(center));
        } else if !self.sources.has_request(&LogRequest::MatchingHead)
            && let Some(source) = self.rotation.select_source(now, &self.sources.list_idle_sources(has_older_head))
        {
            self.send_request(now, source, LogRequest::MatchingHead);
        }
    }

    pub(super) fn send_request(&mut self, now: Duration, id: SourceId, request: LogRequest) {
        let source = self.sources.find_source(id).expect("only known sources are selected");
        self.effects.requests.push(source.start_request(now, request));
    }
}
