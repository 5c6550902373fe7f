//! Applies the rule of [`crate::progress`] to the pending work, and runs the timers of consensus.

use super::Ledger;
use crate::{Effect, LedgerLog, Message};
use orbital_protocol::ValidatorId;
use std::time::Duration;

/// A send window exceeds a short target more often than a long one, which must not count against the leader.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(30);

impl<Log: LedgerLog, ReplyAddress> Ledger<Log, ReplyAddress> {
    pub(super) fn handle_probe(&mut self, sender: ValidatorId, sent_at_ns: u64) {
        let processing_time = self.processing.get_processing_time(self.now);
        let processing_time_us = processing_time.as_micros().try_into().unwrap_or(u32::MAX);
        self.send_message(sender, Message::Echo { sent_at_ns, processing_time_us });
    }

    pub(super) fn handle_echo(&mut self, sender: ValidatorId, sent_at_ns: u64, processing_time_us: u32) {
        let processing_time = Duration::from_micros(processing_time_us.into());
        self.progress.record_echo(self.now, sender, Duration::from_nanos(sent_at_ns), processing_time);
    }

    pub(super) fn supervise_leader(&mut self) {
        let committed_height = self.replica.get_status().committed.height;
        self.proposal_times.retain(|height, _| *height > committed_height);
        let pending_since = self.find_due_time(Duration::ZERO);
        self.progress.set_pending_since(self.now, pending_since);
        let processing_time = self.processing.get_processing_time(self.now);
        if let Some(cutoff) = self.progress.complete_check(self.now, processing_time) {
            self.check_progress(cutoff);
        }
        if self.progress.poll_probe(self.now) {
            self.effects.push_back(Effect::Broadcast(Message::Probe { sent_at_ns: self.now.as_nanos() as u64 }));
        }
        self.admission.window.round_time = self.progress.get_round_time(self.now);
        self.replica.set_leader_slow(self.now, !self.is_leader() && self.progress.is_leader_slow(self.now));
        self.replica.set_min_timeout(self.progress.get_time_limit(self.now));
        // The core needs to know only that there is work. Its age is judged here.
        self.replica.set_pending_since(self.now, pending_since.and(Some(self.now)));
        if self.is_due(self.replica.get_deadline()) {
            self.replica.handle_timeout(self.now);
            self.has_new_input = true;
        }
        self.drain_replica();
    }

    /// Returns since when the leader has owed a commit: of a submission, of its own proposal, or of the closing entry.
    /// A disseminated submission is due after `queue_delay`.
    fn find_due_time(&self, queue_delay: Duration) -> Option<Duration> {
        let closing_since = if self.is_closed() { None } else { self.closing_since };
        self.proposal_times.values().copied().chain(closing_since).chain(self.mempool.find_due_time(queue_delay)).min()
    }

    /// Sends the overdue submissions to every validator, because one complaint is not enough to replace the leader, and
    /// asks for the blocks and votes that this validator may lack.
    fn check_progress(&mut self, cutoff: Duration) {
        // The send windows keep a queue of this duration on purpose.
        let queue_delay = self.limits.target_latency.max(MIN_QUEUE_DELAY);
        if self.progress.judge_leader(self.now, cutoff, self.find_due_time(queue_delay)) {
            let time_limit = self.progress.get_time_limit(self.now);
            tracing::debug!(view = self.observed_view, ?time_limit, "pending work is overdue");
            self.replica.request_retransmission(self.now, cutoff);
        }
        // A peer's limit starts when it gets a submission, so it joins a complaint only if it gets them early.
        let cutoff = if self.progress.is_leader_slow(self.now) { Duration::MAX } else { cutoff };
        let overdue = self.mempool.take_overdue(self.now, cutoff, queue_delay, self.replica.get_status().timeout);
        if !overdue.is_empty() {
            self.effects.push_back(Effect::Broadcast(Message::Forward(overdue)));
        }
    }
}
