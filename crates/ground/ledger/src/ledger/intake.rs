//! From a client or a peer to the leader's mempool.

use super::Ledger;
use crate::{
    Effect, LedgerLog, Message, Outcome, Rejection, Reply, SharedSubmission, VerificationJob,
    batch::MAX_BATCH_WEIGHT,
    mempool::Origin,
    verification::{JOB_WEIGHT, Purpose, split_by_weight},
};
use orbital_protocol::{Hashed, PrincipalId, Registry, SubmissionStream, ValidatorId};
use std::{cmp::Ordering, time::Duration};

/// Submissions that arrive while this many jobs run form the next batch. A finished job counts until the driver has
/// handled its result, so the limit exceeds the number of verification threads.
const MAX_ADMISSION_JOB_COUNT: usize = 6;
/// Once the peers' submissions weigh this much, each peer gets only its reserve. It bounds a lagging validator's memory.
const SHARED_PEER_WEIGHT: usize = 24 << 20;
const RESERVED_PEER_WEIGHT: usize = 2 << 20;
/// How long a submission may wait in the mempool for a missing predecessor, or for a proposal that nobody expects.
const UNWATCHED_TIMEOUT: Duration = Duration::from_secs(10);

impl<Log: LedgerLog, ReplyAddress> Ledger<Log, ReplyAddress> {
    /// Starts work on a client's submission. Exactly one [`Effect::Reply`] with `address` follows, once a quorum is
    /// reachable. The driver has authenticated the caller as the submission's client, whose share of the queue it takes.
    pub fn handle_submission(&mut self, address: ReplyAddress, submission: SharedSubmission) {
        self.has_new_input = true;
        let client = submission.get_client();
        let sequence = submission.get_sequence();
        let next_sequence = self.log.get_next_sequence(client);
        if let Err(rejection) = self.check_admission(&submission, next_sequence) {
            return self.admission.replies.push_back(Reply {
                address,
                submission,
                outcome: Outcome::Rejected(rejection),
            });
        }
        let is_express = self.admission.is_express(&submission);
        self.admission.add_waiter(address, submission.clone());
        if sequence < next_sequence {
            self.admission.mark_sequences_used(client, next_sequence, self.get_size());
        } else if self.mempool.contains_submission(&submission) {
            self.mempool.request_forwarding(client, sequence);
        } else if let Some(submission) = self.reservations.hold_submission(submission) {
            self.queue_own_submission(submission, is_express);
        }
    }

    fn queue_own_submission(&mut self, submission: SharedSubmission, is_express: bool) {
        if is_express {
            self.unverified.push_submission(Origin { peer: None, is_disseminated: false }, submission);
        } else {
            self.admission.queue_submission(Origin { peer: None, is_disseminated: true }, submission);
        }
    }

    /// Returns the next reply. If its submission has lost its sequence number, the peers reserve the next one too.
    pub(super) fn take_reply(&mut self) -> Option<Reply<ReplyAddress>> {
        let reply = self.admission.replies.pop_front()?;
        if matches!(reply.outcome, Outcome::SequenceUsed { .. })
            && self.reservations.reserve_sequence(self.now, &reply.submission)
        {
            self.effects.push_back(Effect::Broadcast(Message::Forward(vec![reply.submission.clone()])));
        }
        Some(reply)
    }

    /// Returns the remaining reply of every submission, for a driver that stops.
    pub fn cancel_submissions(&mut self) -> impl Iterator<Item = Reply<ReplyAddress>> {
        self.admission.reject_all(&Rejection::NotReady);
        self.admission.replies.drain(..)
    }

    /// Makes the checks that cost nothing, so that a refusal under overload costs no signature verification.
    fn check_admission(&self, submission: &SharedSubmission, next_sequence: u64) -> Result<(), Rejection> {
        let client = submission.get_client();
        let sequence = submission.get_sequence();
        let missing_sequence = self.mempool.get_missing_sequence(client).unwrap_or(next_sequence);
        let expected_sequence = self.admission.skip_waiting(client, missing_sequence);
        if submission.submission.log != self.log_id {
            Err(Rejection::WrongLog)
        } else if !self.get_status().is_ready() {
            Err(Rejection::NotReady)
        } else if self.is_closed() && sequence >= next_sequence {
            Err(Rejection::Closed)
        } else if !self.admission.has_capacity(submission) {
            Err(Rejection::Overloaded)
        } else if sequence > expected_sequence {
            Err(Rejection::SequenceGap { expected_sequence })
        } else if sequence == next_sequence && !submission.get_stream().can_follow(self.log.get_last_stream(client)) {
            Err(Rejection::WrongPredecessor)
        } else {
            Ok(())
        }
    }

    pub(super) fn handle_peer_submissions(
        &mut self,
        sender: ValidatorId,
        submissions: Vec<SharedSubmission>,
        is_disseminated: bool,
    ) {
        let origin = Origin { peer: Some(sender), is_disseminated };
        for submission in submissions {
            let client = submission.get_client();
            let sequence = submission.get_sequence();
            if self.mempool.get_submission(client, sequence).is_some() {
                if !is_disseminated {
                    self.mempool.request_forwarding(client, sequence);
                }
            } else if self.has_peer_capacity(sender, &submission)
                && (sequence >= self.log.get_next_sequence(client) || self.reservations.is_eligible(&submission))
            {
                self.unverified_weights.add_submission(origin, &submission);
                self.unverified.push_submission(origin, submission);
            }
        }
    }

    fn has_peer_capacity(&self, peer: ValidatorId, submission: &SharedSubmission) -> bool {
        let verified = self.mempool.get_peer_weights();
        let unverified = &self.unverified_weights;
        let peer_weight = verified.get_weight(peer) + unverified.get_weight(peer) + submission.get_weight();
        // An honest peer sends its own clients' submissions, and relays a few of others.
        let max_weight = self.limits.max_waiting_weight + 4 * MAX_BATCH_WEIGHT;
        let has_shared_capacity = verified.get_total_weight() + unverified.get_total_weight() < SHARED_PEER_WEIGHT;
        // A reserve that is full of the successors of a dropped submission drains only if that one is accepted.
        let is_next = || submission.get_sequence() == self.log.get_next_sequence(submission.get_client());
        peer_weight <= max_weight && (peer_weight <= RESERVED_PEER_WEIGHT || has_shared_capacity || is_next())
    }

    pub(super) fn start_admission_jobs(&mut self) {
        for submission in self.reservations.take_released(self.now) {
            if self.admission.has_waiter(&submission) {
                let is_express = self.admission.is_express(&submission);
                self.queue_own_submission(submission, is_express);
            }
        }
        while self.is_due(self.admission.get_release_time(self.replica.get_status().timeout)) {
            self.admission.release_burst(self.now, &mut self.unverified);
        }
        while self.admission_job_count < MAX_ADMISSION_JOB_COUNT
            && let Some((origins, submissions)) = self.unverified.take_submissions(JOB_WEIGHT)
        {
            self.admission_job_count += 1;
            self.start_job(Purpose::Admission(origins), submissions);
        }
    }

    pub(super) fn start_job(&mut self, purpose: Purpose, submissions: Vec<SharedSubmission>) {
        let log = self.log_id;
        let context = self.context.clone();
        let registry = self.registry.clone();
        self.effects.push_back(Effect::Verify(VerificationJob {
            log,
            context,
            registry,
            purpose,
            created_at: self.now,
            submissions,
        }));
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
            match verdict.and_then(|()| self.check_predecessor(&submission)) {
                Err(rejection) => {
                    if self.admission.reject_invalid(&submission, &rejection, &mut self.unverified) {
                        self.mempool.remove_rejected(submission.get_client(), submission.get_sequence());
                    }
                }
                Ok(()) if self.is_closed() => {}
                // It was rejected or committed during the job.
                Ok(()) if origin.peer.is_none() && !self.admission.has_waiter(&submission) => {}
                Ok(()) => self.insert_verified(origin, submission),
            }
        }
    }

    /// Keeps each client's queue in the mempool valid as a whole. A rival of an uncommitted predecessor may still
    /// commit, so the rejection is one that the client retries.
    fn check_predecessor(&self, submission: &SharedSubmission) -> Result<(), Rejection> {
        let client = submission.get_client();
        let sequence = submission.get_sequence();
        let predecessor = match sequence.cmp(&self.log.get_next_sequence(client)) {
            Ordering::Less => None,
            Ordering::Equal => Some(self.log.get_last_stream(client)),
            Ordering::Greater => self.mempool.get_submission(client, sequence - 1).map(SharedSubmission::get_stream),
        };
        if predecessor.is_some_and(|predecessor| !submission.get_stream().can_follow(predecessor)) {
            return Err(Rejection::SequenceGap { expected_sequence: sequence });
        }
        Ok(())
    }

    /// Drops the submissions of `client` from `sequence` on, if the first of them cannot follow `predecessor`.
    pub(super) fn reject_displaced(&mut self, client: PrincipalId, sequence: u64, predecessor: SubmissionStream) {
        if self.mempool.remove_displaced(client, sequence, predecessor) {
            self.admission.reject_after_gap(client, sequence, &mut self.unverified);
        }
    }

    fn insert_verified(&mut self, origin: Origin, submission: SharedSubmission) {
        let client = submission.get_client();
        let sequence = submission.get_sequence();
        let next_sequence = self.log.get_next_sequence(client);
        if sequence < next_sequence {
            if origin.peer.is_some() {
                self.reservations.reserve_sequence(self.now, &submission);
            }
        } else if self.mempool.get_submission(client, sequence).is_none() {
            self.reject_displaced(client, sequence + 1, submission.get_stream());
        }
        self.mempool.insert_submission(self.now, origin, submission, next_sequence);
        // A forwarded submission is relayed too: otherwise a faulty peer could show it to the followers alone and turn
        // them against an honest leader.
        if origin.peer.is_none() || !origin.is_disseminated {
            self.mempool.request_forwarding(client, sequence);
        }
    }

    /// Sends new submissions to the leader or to all, and the pending ones that a new or reconnected leader lacks.
    pub(super) fn forward_submissions(&mut self) {
        let mut undisseminated = Vec::new();
        for (submission, origin) in self.mempool.take_unsent(self.now) {
            match origin {
                Origin { peer: None, is_disseminated: true } => undisseminated.push(submission),
                // The peers join a complaint only if they can time the leader themselves.
                Origin { peer: None, .. } if self.progress.is_leader_slow(self.now) => {
                    self.effects.push_back(Effect::Broadcast(Message::Forward(vec![submission])));
                }
                _ => self.unforwarded.push(submission),
            }
        }
        let messages = split_by_weight(undisseminated, JOB_WEIGHT).map(Message::Disseminate);
        self.effects.extend(messages.map(Effect::Broadcast));
        let status = self.get_status();
        if std::mem::replace(&mut self.forwarded_view, status.view) != status.view {
            let pending = self.mempool.list_clients().flat_map(|client| self.mempool.list_forwardable(client));
            let unknown = pending.filter(|(_, origin)| origin.peer.is_some() || !origin.is_disseminated);
            self.unforwarded.extend(unknown.map(|(submission, _)| submission.clone()));
        }
        let submissions = std::mem::take(&mut self.unforwarded);
        let Some(leader) = status.leader.filter(|leader| *leader != self.own_id) else { return };
        split_by_weight(submissions, JOB_WEIGHT).for_each(|part| self.send_message(leader, Message::Forward(part)));
    }

    pub(super) fn prune_mempool(&mut self) {
        if self.is_due(self.prune_mempool_at) {
            self.mempool.remove_unwatched(self.now.saturating_sub(UNWATCHED_TIMEOUT));
            self.prune_mempool_at = None;
        }
        if self.mempool.is_empty() {
            self.prune_mempool_at = None;
        } else {
            self.prune_mempool_at.get_or_insert(self.now + UNWATCHED_TIMEOUT / 10);
        }
    }
}
