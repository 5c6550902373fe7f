//! Assigns the requests of a fetch to sources, and judges the answers.

use super::{
    RETRY_DELAY, Replicator,
    fetch::{Attempt, ChunkSize, Fetch, FetchGoal, RequestLimit},
    sources::Source,
};
use crate::{LogRequest, LogResponse, SourceFault, SourceId, SourceReply, TransferError};
use orbital_protocol::{Checkpoint, LogView, codec};
use std::time::Duration;

/// How long the request for a new receipt's records waits for a holder that is not suspended.
const HOLDER_TIMEOUT: Duration = Duration::from_millis(750);

enum Assignment {
    Source(SourceId),
    /// An idle source gets the request at this time, unless an answer arrives first.
    Hedge(Duration),
    /// The answer to another request frees a source.
    Busy,
    /// Every holder has been asked.
    Exhausted,
}

impl Replicator {
    pub(super) fn handle_fetch_reply(
        &mut self,
        now: Duration,
        view: &dyn LogView,
        id: SourceId,
        reply: Option<SourceReply>,
        duration: Duration,
    ) -> Result<(), TransferError> {
        let protected_size = match self.fetch.as_ref().map(|fetch| &fetch.goal) {
            Some(FetchGoal::Receipts) => self.get_protected_size(),
            // The target is a witnessed anchor, and a final head prevails over it.
            Some(FetchGoal::Anchor) if self.holds_anchor() => self.matching_size,
            _ => 0,
        };
        let Some(fetch) = &mut self.fetch else { return reply.map(drop).ok_or(SourceFault::Unavailable.into()) };
        if fetch.awaits_source(id) {
            let byte_count = match reply.as_ref().map(|reply| &reply.response) {
                Some(LogResponse::Records(chunk)) => codec::get_encoded_size(&chunk.records),
                _ => 0,
            };
            self.window.record_request(now, duration, byte_count);
        }
        let result = fetch.handle_reply(view, protected_size, id, reply);
        if let Some(tree) = fetch.conflicting_tree.take()
            && fetch.goal == FetchGoal::Receipts
            && protected_size == self.get_proven_size()
        {
            self.branches.record_conflict(tree);
            self.abandon_fetch(now);
        }
        let (size, write) = result?;
        if size.is_some() && id.center != self.config.own_center {
            self.stripes.record_remote_chunk(duration, size == Some(ChunkSize::Full));
        }
        if size == Some(ChunkSize::Short) {
            self.rotation.suspend_source(now, id);
        }
        self.finish_step(now, write);
        Ok(())
    }

    /// Verifies the received chunks in order, up to the first write.
    pub(super) fn verify_copies(&mut self, now: Duration, view: &dyn LogView) {
        while self.effects.write.is_none()
            && let Some(fetch) = &mut self.fetch
            && let Some(mut copy) = fetch.take_next_copy()
        {
            let id = copy.source;
            let overtaken_sources = std::mem::take(&mut copy.overtaken_sources);
            let start_index = fetch.frontier.get_end();
            match fetch.verify_copy(view, self.config.verifier.get_context(), &self.head.state.registry, copy) {
                Ok(write) => {
                    if fetch.frontier.get_end() > start_index {
                        self.sources.find_source(id).expect("the source had a request").record_progress();
                        self.stripes.record_own_chunk();
                    }
                    overtaken_sources.into_iter().for_each(|source| self.rotation.suspend_source(now, source));
                    self.finish_step(now, write);
                }
                Err(fault) => {
                    fetch.discard_copies(id);
                    self.record_fault(now, id, fault);
                }
            }
        }
    }

    /// Repeats the requests that have failed, and the first one if it is late. Then it fills the window.
    pub(super) fn request_data(&mut self, now: Duration, limit: RequestLimit) {
        let (open_indexes, _) = self.get_fetch().plan_attempts(limit);
        for &index in &open_indexes {
            let attempt = &self.get_fetch().attempts[index];
            let is_first = index == open_indexes[0];
            if !is_first && !attempt.unanswered_sources.is_empty() {
                continue;
            }
            match self.assign_attempt(now, attempt) {
                Assignment::Source(source) => self.send_attempt(now, index, source),
                Assignment::Hedge(time) => self.schedule_step(time),
                Assignment::Exhausted if is_first => return self.end_attempt(now, index),
                Assignment::Busy | Assignment::Exhausted => {}
            }
        }
        while let (open_indexes, Some(attempt)) = self.get_fetch().plan_attempts(limit) {
            let index = self.get_fetch().attempts.len();
            // Copies that lie behind a gap cannot advance the fetch.
            let is_next = index == 0 || (open_indexes.is_empty() && self.effects.write.is_none());
            let paced_until = self.get_fetch().paced_until;
            if now < paced_until {
                return self.schedule_step(paced_until);
            }
            match self.assign_attempt(now, &attempt) {
                Assignment::Source(source) => {
                    let fetch = self.fetch.as_mut().expect("a fetch runs");
                    if attempt.expects_full_chunk() {
                        fetch.paced_until = now + self.rotation.compute_pacing_interval(source.center);
                    }
                    fetch.attempts.push(attempt);
                    self.send_attempt(now, index, source);
                }
                Assignment::Exhausted if is_next => return self.abandon_fetch(now),
                Assignment::Hedge(_) | Assignment::Busy | Assignment::Exhausted => return,
            }
        }
    }

    fn get_fetch(&self) -> &Fetch {
        self.fetch.as_ref().expect("a fetch runs")
    }

    fn assign_attempt(&self, now: Duration, attempt: &Attempt) -> Assignment {
        let goal = &self.get_fetch().goal;
        let is_holder = |source: &&Source| {
            self.is_holder(source, goal, &attempt.target.tree) && !attempt.asked_sources.contains(&source.id)
        };
        let mut holders: Vec<_> = self.sources.list.iter().filter(is_holder).collect();
        if holders.is_empty() {
            return Assignment::Exhausted;
        }
        // No byte crosses the WAN while an honest validator of the own center offers it.
        let is_local = |source: &&Source| source.id.center == self.config.own_center;
        if holders.iter().copied().filter(is_local).count() > self.rotation.get_fault_count(self.config.own_center) {
            holders.retain(is_local);
        }
        let is_usable = |source: &&Source| !self.rotation.is_suspended(now, source.id);
        let is_awaited =
            |source: &&Source| is_usable(source) && (source.is_idle() || self.get_fetch().awaits_source(source.id));
        // Three honest validators hold what a receipt covers, and the next polls of a growing log find them.
        let is_polled_origin = |source: &Source| {
            source.id.center == self.config.log.center && source.summary.is_some() && is_usable(&source)
        };
        let expects_holders = self.is_growing()
            && self.get_fetch().goal == FetchGoal::Receipts
            && now < attempt.target.known_at + HOLDER_TIMEOUT
            && self.sources.list.iter().any(is_polled_origin);
        if attempt.asked_sources.is_empty() && (expects_holders || holders.iter().any(is_awaited)) {
            holders.retain(is_usable);
        }
        let mut candidates: Vec<_> = holders.iter().filter(|source| source.is_idle()).map(|source| source.id).collect();
        let compute_due_time = |source: &SourceId| match attempt.unanswered_sources.last() {
            Some((_, sent_at)) => {
                *sent_at + self.rotation.compute_chunk_timeout(*source, attempt.unanswered_sources.len())
            }
            None => now,
        };
        let Some(due_time) = candidates.iter().map(compute_due_time).min() else { return Assignment::Busy };
        candidates.retain(|source| compute_due_time(source) <= now);
        self.rotation.select_source(now, &candidates).map_or(Assignment::Hedge(due_time), Assignment::Source)
    }

    fn send_attempt(&mut self, now: Duration, index: usize, source: SourceId) {
        let attempt = &mut self.fetch.as_mut().expect("a fetch runs").attempts[index];
        attempt.unanswered_sources.iter().for_each(|(late_source, _)| self.rotation.end_turn(*late_source));
        attempt.asked_sources.insert(source);
        attempt.unanswered_sources.push((source, now));
        let mut request = attempt.request.clone();
        let tree = attempt.target.tree;
        if self.may_target_orphaned_branch(&self.get_fetch().goal) {
            request = LogRequest::OnBranch { tree, request: Box::new(request) };
        }
        self.rotation.start_request(now, source);
        self.send_request(now, source, request);
        if let Assignment::Hedge(time) = self.assign_attempt(now, &self.get_fetch().attempts[index]) {
            self.schedule_step(time);
        }
    }

    /// Decides on the next chunk once every holder has been asked for it.
    fn end_attempt(&mut self, now: Duration, index: usize) {
        let tree = self.get_fetch().attempts[index].target.tree;
        let is_last_copy = !self.get_log_state().status.is_active() && self.is_missing_at_quorum(&tree);
        let fetch = self.fetch.as_mut().expect("a fetch runs");
        let attempt = &fetch.attempts[index];
        let is_answered = attempt.unanswered_sources.is_empty();
        if self.effects.write.is_some() {
            // The next poll verifies the remaining copies first.
        } else if is_answered && !attempt.has_untrusted_copy() {
            self.abandon_fetch(now);
        } else if !fetch.has_surveyed {
            // The claims of the other sources may be older than the target.
            fetch.has_surveyed = true;
            self.sources.start_survey(now);
        } else if is_answered && self.sources.is_survey_finished(now) {
            if attempt.has_acceptable_copy(is_last_copy) {
                let write = fetch.accept_untrusted_copy(index);
                self.finish_step(now, write);
                self.resume_at = Some(now);
            } else {
                self.abandon_fetch(now + RETRY_DELAY);
            }
        }
    }

    pub(super) fn abandon_fetch(&mut self, resume_at: Duration) {
        // A span that cannot be repaired must not stop the growth of the log, or its change of branch.
        if self.fetch.take().is_some_and(|fetch| matches!(fetch.goal, FetchGoal::Repair(_))) {
            self.defers_repair = self.is_following();
        }
        self.resume_at = Some(resume_at);
    }

    /// Returns whether a quorum of every center that could hold a copy, this validator included, has stated that it lacks
    /// `tree`. Validators that are only unreachable may still have the original signatures, except
    /// those of a retired center and replaced ones, which may be gone for good.
    fn is_missing_at_quorum(&self, tree: &Checkpoint) -> bool {
        let goal = &self.get_fetch().goal;
        let own_center = self.config.own_center;
        self.sources.list.iter().map(|source| source.id.center).chain([own_center]).all(|center| {
            let is_retired = !self.head.state.registry.is_center_active(center);
            let lacks_tree = |source: &&Source| {
                let has_answered = source.summary.is_some() || (is_retired && source.has_failed());
                let is_unlisted = self.may_target_orphaned_branch(goal) && source.branch_receipts.is_none();
                source.id.center == center && has_answered && !is_unlisted && !self.is_holder(source, goal, tree)
            };
            let lacking_count = usize::from(center == own_center) + self.sources.list.iter().filter(lacks_tree).count();
            let registry = &self.head.state.registry;
            let validators = match center {
                SourceId::PREDECESSOR_CENTER => registry.get_validators(self.config.log),
                _ => registry.centers.get(&center).and_then(|center| center.epochs.last()),
            };
            validators.is_some_and(|set| lacking_count >= set.get_quorum_size())
        })
    }
}
