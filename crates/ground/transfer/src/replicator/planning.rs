//! Selects the next target, and the source to ask for it.

use super::{
    RETRY_DELAY, Replicator,
    fetch::{Fetch, FetchGoal},
    holds_checkpoint,
    sources::Source,
};
use crate::{LogRequest, SourceId};
use orbital_merkle::{CompactRange, MerkleError};
use orbital_protocol::{Checkpoint, LogView};
use std::time::Duration;

impl Replicator {
    pub(super) fn advance_replication(&mut self, now: Duration, view: &dyn LogView) -> Result<(), MerkleError> {
        // A repair reads nothing from `view`, whose damage could otherwise block it.
        let is_repairing = self.fetch.as_ref().is_some_and(|fetch| matches!(fetch.goal, FetchGoal::Repair(_)));
        match self.damage.clone().filter(|(_, end)| self.is_offered(end)) {
            _ if is_repairing => {}
            Some((start, end)) if self.fetch.is_none() && !self.defers_repair => {
                self.fetch = Some(Fetch::new(FetchGoal::Repair(Vec::new()), start, end));
            }
            _ => {
                self.defers_repair = false;
                self.plan_fetch(now, view)?;
            }
        }
        self.request_data(now);
        Ok(())
    }

    fn is_offered(&self, target: &Checkpoint) -> bool {
        self.sources.list.iter().any(|source| source.get_size() >= target.size)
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
            if let Some(target) = self
                .catch_up_target
                .filter(|target| self.fetch.is_none() && size < target.size && self.is_offered(target))
            {
                self.fetch = Some(Fetch::new(FetchGoal::CatchUp, CompactRange::read(view, 0, size)?, target));
            }
        } else if self.fetch.is_none() {
            match self.select_target(view) {
                Some((goal, target)) => {
                    self.fetch = Some(Fetch::new(goal, CompactRange::read(view, 0, view.get_size())?, target));
                }
                None if !self.sources.is_survey_finished(now) => {}
                None => self.request_older_head(now),
            }
        }
        Ok(())
    }

    fn match_anchors(&mut self, view: &dyn LogView) -> Result<(), MerkleError> {
        if !self.holds_anchor() && holds_checkpoint(view, &self.get_anchor())? {
            self.matching_size = self.get_anchor().size;
        }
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
        let summaries = self.sources.list.iter_mut().filter_map(|source| source.summary.as_mut());
        for receipt in summaries.map(|summary| &mut summary.receipt).chain([&mut self.fetched_receipt]) {
            let Some(receipt) = receipt.take_if(|receipt| receipt.checkpoint.size <= view.get_size()) else {
                continue;
            };
            if !holds_checkpoint(view, &receipt.checkpoint)? {
                self.effects.conflicting_receipts.push(receipt);
            } else if receipt.checkpoint.size > self.certified_size {
                self.certified_size = receipt.checkpoint.size;
                self.effects.receipt = Some(receipt);
            }
        }
        self.sources.match_claims(self.certified_size);
        Ok(())
    }

    fn select_target(&self, view: &dyn LogView) -> Option<(FetchGoal, Checkpoint)> {
        if !self.holds_anchor() {
            let mut anchors = [self.get_anchor()].into_iter().chain(self.get_older_anchor());
            if let Some(anchor) = anchors.find(|anchor| self.is_offered(anchor)) {
                return Some((FetchGoal::Anchor, anchor));
            }
            // A receipt could lead back onto the branch that was set aside, or further along one that has lost.
            if self.config.has_orphaned_branch || view.get_size() >= self.get_anchor().size {
                return None;
            }
        }
        let receipts = self.sources.list.iter().filter_map(|source| source.summary.as_ref()?.receipt.as_ref());
        let receipt = receipts.max_by_key(|receipt| receipt.checkpoint.size).filter(|_| self.may_have_tail())?;
        Some((FetchGoal::Receipt(receipt.clone()), receipt.checkpoint))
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
        } else if !self.sources.has_request(&LogRequest::MatchingHead)
            && let Some((source, _)) =
                self.rotation.start_request(now, &self.sources.list_idle_sources(has_older_head), 0)
        {
            self.send_request(now, source, LogRequest::MatchingHead);
        }
    }

    pub(super) fn send_request(&mut self, now: Duration, id: SourceId, request: LogRequest) {
        let source = self.sources.find_source(id).expect("only known sources are selected");
        self.effects.requests.push(source.start_request(now, request));
    }

    /// Sends the fetch's request to a further source, or ends the attempt once every holder has answered.
    fn request_data(&mut self, now: Duration) {
        let Some(target_size) = self.fetch.as_ref().map(|fetch| fetch.target.size) else { return };
        let is_last_copy = !self.get_log_state().status.is_active() && self.is_missing_at_quorum(target_size);
        let fetch = self.fetch.as_mut().expect("the fetch has a target");
        if fetch.attempt.hedge_at.is_some_and(|hedge_at| now < hedge_at) {
            return;
        }
        let (request, attempt) = (fetch.get_request(), &mut fetch.attempt);
        attempt.hedge_at = None;
        let is_candidate =
            |source: &Source| source.get_size() >= target_size && !attempt.asked_sources.contains(&source.id);
        let has_candidate = self.sources.list.iter().any(is_candidate);
        // No byte crosses the WAN while an honest validator of the own center offers it.
        let own_center = self.config.own_center;
        let is_local_candidate = |source: &Source| source.id.center == own_center && is_candidate(source);
        let local_count = self.sources.list.iter().filter(|source| is_local_candidate(source)).count();
        let candidates = match local_count > self.rotation.get_fault_count(own_center) {
            true => self.sources.list_idle_sources(is_local_candidate),
            false => self.sources.list_idle_sources(is_candidate),
        };
        let late_count = attempt.unanswered_sources.len();
        if let Some((source, deadline)) = self.rotation.start_request(now, &candidates, late_count) {
            attempt.asked_sources.insert(source);
            attempt.unanswered_sources.insert(source);
            attempt.hedge_at = Some(deadline);
            self.send_request(now, source, request);
        } else if has_candidate {
            // Its answer to an earlier request causes the next poll.
        } else if !fetch.has_copy() && fetch.attempt.unanswered_sources.is_empty() {
            (self.fetch, self.resume_at) = (None, Some(now));
        } else if !fetch.has_surveyed {
            // The claims of the other sources may be older than the target.
            fetch.has_surveyed = true;
            self.sources.start_survey(now);
        } else if fetch.attempt.unanswered_sources.is_empty() && self.sources.is_survey_finished(now) {
            if fetch.has_acceptable_copy(is_last_copy) {
                let write = fetch.accept_untrusted_copy();
                self.finish_step(write);
                self.resume_at = Some(now);
            } else {
                // A span that cannot be repaired must not stop the growth of the log.
                self.defers_repair = matches!(fetch.goal, FetchGoal::Repair(_)) && self.is_following();
                (self.fetch, self.resume_at) = (None, Some(now + RETRY_DELAY));
            }
        }
    }

    /// Returns whether a quorum of every center that could hold a copy, this validator included, has stated that it lacks
    /// a tree of `size` entries. Validators that are only unreachable may still have the original signatures.
    fn is_missing_at_quorum(&self, size: u64) -> bool {
        let own_center = self.config.own_center;
        self.sources.list.iter().map(|source| source.id.center).chain([own_center]).all(|center| {
            let lacks_tree =
                |source: &&Source| source.id.center == center && source.summary.is_some() && source.get_size() < size;
            let lacking_count = usize::from(center == own_center) + self.sources.list.iter().filter(lacks_tree).count();
            let validators = self.head.state.registry.centers.get(&center).and_then(|center| center.epochs.last());
            validators.is_some_and(|set| lacking_count >= set.get_quorum_size())
        })
    }
}
