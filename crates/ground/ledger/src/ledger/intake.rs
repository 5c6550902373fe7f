//! From a client or a peer to the leader's mempool, and the watch on a leader that ignores it.

use super::Ledger;
use crate::{
    Effect, LedgerLog, Message, Outcome, Rejection, Reply, SharedSubmission, VerificationJob,
    batch::MAX_BATCH_WEIGHT,
    mempool::Origin,
    verification::{JOB_WEIGHT, Purpose, split_by_weight},
};
use orbital_protocol::{Hashed, Registry, ValidatorId};
use std::time::Duration;

/// Submissions that arrive while this many jobs run form the next batch. A finished job counts until the driver has
/// handled its result, so the limit exceeds the number of verification threads.
const MAX_ADMISSION_JOB_COUNT: usize = 6;
/// How long a submission may wait in the mempool for a missing predecessor.
const STRANDED_TIMEOUT: Duration = Duration::from_secs(10);

impl<Log: LedgerLog, Ticket> Ledger<Log, Ticket> {
    /// Starts work on a client's submission. Exactly one [`Effect::Reply`] with `ticket` follows, once a quorum is
    /// reachable. The driver has authenticated the caller as the submission's client, whose share of the queue it takes.
    pub fn handle_submission(&mut self, ticket: Ticket, submission: SharedSubmission) {
        self.has_new_input = true;
        let client = submission.get_client();
        let next_sequence = self.log.get_next_sequence(client);
        if let Err(rejection) = self.check_admission(&submission, next_sequence) {
            return self.admission.replies.push_back(Reply {
                ticket,
                submission,
                outcome: Outcome::Rejected(rejection),
            });
        }
        self.admission.add_waiter(ticket, submission.clone());
        if submission.get_sequence() < next_sequence {
            self.admission.mark_sequences_used(client, next_sequence, self.get_size());
        } else if !self.mempool.contains_submission(&submission) {
            self.unverified.push_submission(Origin::Client, submission);
        }
    }

    /// Returns the remaining reply of every submission, for a driver that stops.
    pub fn cancel_submissions(&mut self) -> impl Iterator<Item = Reply<Ticket>> {
        self.admission.reject_all(&Rejection::NotReady);
        self.admission.replies.drain(..)
    }

    /// Makes the checks that cost nothing, so that a refusal under overload costs no signature verification.
    fn check_admission(&self, submission: &SharedSubmission, next_sequence: u64) -> Result<(), Rejection> {
        let (client, sequence) = (submission.get_client(), submission.get_sequence());
        let missing_sequence = self.mempool.get_missing_sequence(client).unwrap_or(next_sequence);
        let expected_sequence = self.admission.skip_waiting(client, missing_sequence);
        if submission.submission.log != self.log_id {
            Err(Rejection::WrongLog)
        } else if !self.get_status().is_ready() {
            Err(Rejection::NotReady)
        } else if self.is_closed() && sequence >= next_sequence {
            Err(Rejection::Closed)
        } else if !self.admission.has_capacity(client) {
            Err(Rejection::Overloaded)
        } else if sequence > expected_sequence {
            Err(Rejection::SequenceGap { expected_sequence })
        } else {
            Ok(())
        }
    }

    pub(super) fn handle_forwarded(&mut self, sender: ValidatorId, submissions: Vec<SharedSubmission>) {
        // An honest peer forwards its own clients' submissions, and relays a few of others.
        let max_weight = self.limits.max_waiting_weight + 4 * MAX_BATCH_WEIGHT;
        for submission in submissions {
            let (client, sequence) = (submission.get_client(), submission.get_sequence());
            let weight = self.mempool.get_peer_weight(sender) + self.unverified_weights.get_weight(sender);
            if weight + submission.get_weight() <= max_weight
                && sequence >= self.log.get_next_sequence(client)
                && self.mempool.get_submission(client, sequence).is_none()
            {
                self.unverified_weights.add_submission(Origin::Peer(sender), &submission);
                self.unverified.push_submission(Origin::Peer(sender), submission);
            }
        }
    }

    pub(super) fn start_admission_jobs(&mut self) {
        while self.admission_job_count < MAX_ADMISSION_JOB_COUNT
            && let Some((origins, submissions)) = self.unverified.take_job()
        {
            self.admission_job_count += 1;
            self.start_job(Purpose::Admission(origins), submissions);
        }
    }

    pub(super) fn start_job(&mut self, purpose: Purpose, submissions: Vec<SharedSubmission>) {
        let (log, context, registry) = (self.log_id, self.context.clone(), self.registry.clone());
        self.effects.push_back(Effect::Verify(VerificationJob { log, context, registry, purpose, submissions }));
    }

    /// `registry` is the one that the job used.
    pub(super) fn admit_verified(
        &mut self,
        registry: &Hashed<Registry>,
        origins: Vec<Origin>,
        submissions: Vec<SharedSubmission>,
        verdicts: Vec<Result<(), Rejection>>,
    ) {
        self.admission_job_count -= 1;
        for ((origin, submission), verdict) in origins.into_iter().zip(submissions).zip(verdicts) {
            if *registry != self.registry {
                self.unverified.push_submission(origin, submission);
                continue;
            }
            self.unverified_weights.remove_submission(origin, &submission);
            let next_sequence = self.log.get_next_sequence(submission.get_client());
            if let Err(rejection) = verdict {
                self.admission.reject_invalid(&submission, &rejection);
            } else if !self.is_closed()
                && self.mempool.insert_submission(self.now, origin, submission.clone(), next_sequence)
            {
                // A peer's submission is relayed too: otherwise a faulty peer could show it to the followers alone
                // and turn them against an honest leader.
                self.unforwarded.push(submission);
            }
        }
    }

    /// Sends new submissions to the leader, and all pending ones to a new or reconnected leader.
    pub(super) fn forward_submissions(&mut self) {
        let status = self.get_status();
        if std::mem::replace(&mut self.forwarded_view, status.view) != status.view {
            let pending = self.mempool.list_clients().flat_map(|client| self.mempool.list_forwardable(client));
            self.unforwarded.extend(pending.cloned());
        }
        let submissions = std::mem::take(&mut self.unforwarded);
        if let Some(leader) = status.leader.filter(|leader| *leader != self.own_id) {
            split_by_weight(submissions, JOB_WEIGHT).for_each(|part| self.send_message(leader, Message::Forward(part)));
        }
    }

    /// Arms the consensus timeout, and shows overdue submissions to every validator, because one complaint is not
    /// enough to replace a censoring leader.
    pub(super) fn watch_leader(&mut self) {
        let interval = self.replica.get_status().timeout / 2;
        if self.is_due(self.inspect_mempool_at) {
            self.inspect_mempool_at = None;
            self.mempool.remove_stranded(self.now.saturating_sub(STRANDED_TIMEOUT));
            let overdue: Vec<_> = self.mempool.list_overdue(self.now.saturating_sub(interval)).cloned().collect();
            // The first message to the leader may have been lost.
            let pending = overdue.iter().flat_map(|head| self.mempool.list_forwardable(head.get_client()).skip(1));
            self.unforwarded.extend(pending.cloned());
            let messages = split_by_weight(overdue, JOB_WEIGHT).map(Message::Forward);
            self.effects.extend(messages.map(Effect::Broadcast));
            self.forward_submissions();
        }
        self.inspect_mempool_at =
            (!self.mempool.is_empty()).then(|| self.inspect_mempool_at.unwrap_or(self.now + interval));
        let closing_since = self.closing_since.filter(|_| !self.is_closed());
        self.replica
            .set_pending_since(self.now, closing_since.into_iter().chain(self.mempool.get_waiting_since()).min());
        if self.is_due(self.replica.get_deadline()) {
            self.replica.handle_timeout(self.now);
            self.has_new_input = true;
        }
        self.drain_replica();
    }
}
