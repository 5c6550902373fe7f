//! Runs a pipeline against one validator until that validator fails or refuses.

use super::{Acknowledgement, SharedState};
use crate::ClientError;
use crate::channel::{Channel, PROBE_ID};
use crate::machine::wait_until;
use crate::session::ValidatorSlot;
use crate::tree::AcceptedTree;
use futures::{FutureExt, select_biased};
use orbital_protocol::ledger::{CertifiedTree, ClientMessage, CommittedRun, Refusal, Request, Response, ServerMessage};
use orbital_protocol::{LogId, RootSnapshot};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

/// A validator that responds but gives no receipt is left after this many timeouts. It may be censoring the client,
/// and the next validator's wait adds to the evidence against a censoring leader.
const MAX_RESPONSIVE_TIMEOUT_COUNT: u32 = 5;
/// Before the first receipt the latency is unknown, and a saturated center may need most of a second.
const MAX_INITIAL_TIMEOUT_COUNT: u32 = 20;
/// Otherwise a validator could stretch the timeout without limit, by answering just before each one.
const MAX_LATENCY_ESTIMATE: Duration = Duration::from_millis(500);
const MAX_BACKOFF_EXPONENT: u32 = 4;
const MIN_RESEND_DELAY: Duration = Duration::from_millis(2);
/// The interval between two moves to a faster validator doubles within this range, in case no validator is faster.
const MOVE_INTERVALS: RangeInclusive<Duration> = Duration::from_millis(250)..=Duration::from_secs(32);

/// Adapts the timeout to the latency of receipts, so that a saturated or distant center causes no failovers.
#[derive(Default)]
pub(super) struct AdaptiveTimeout {
    minimum: Duration,
    /// Follows an increase at once and a decrease slowly.
    latency: Duration,
    /// Validators that were left for silence since the last receipt.
    expiry_count: u32,
    next_move_time: Duration,
    move_interval: Duration,
}

impl AdaptiveTimeout {
    pub fn new(minimum: Duration) -> Self {
        Self { minimum, ..Self::default() }
    }

    pub fn get_timeout(&self) -> Duration {
        self.minimum.max(self.latency * 2) * (1 << self.expiry_count.min(MAX_BACKOFF_EXPONENT))
    }

    fn get_max_expiry_count(&self) -> u32 {
        if self.latency.is_zero() && self.expiry_count == 0 {
            MAX_INITIAL_TIMEOUT_COUNT
        } else {
            MAX_RESPONSIVE_TIMEOUT_COUNT
        }
    }

    fn record_move(&mut self, now: Duration) {
        let is_repeated = now < self.next_move_time + self.move_interval.max(self.latency * 8);
        self.move_interval = if is_repeated { self.move_interval * 2 } else { Duration::ZERO }
            .clamp(*MOVE_INTERVALS.start(), *MOVE_INTERVALS.end());
        self.next_move_time = now + self.move_interval;
    }

    fn record_latency(&mut self, latency: Duration) {
        self.latency = latency.max((self.latency * 7 + latency) / 8).min(MAX_LATENCY_ESTIMATE);
        self.expiry_count = 0;
    }
}

/// Why a connection was left.
pub(super) enum ConnectionEnd {
    /// A relayed submission has its result, and the connection can carry the next one.
    Idle,
    /// Nothing is pending, and the next submission must not be signed for this log.
    LogClosed,
    /// Another validator may give receipts sooner.
    Slow,
    Failed(ClientError),
    /// A refusal of the oldest submission, which repeating it at this validator cannot change.
    Refused {
        sequence: u64,
        refusal: Refusal,
    },
}

impl From<ClientError> for ConnectionEnd {
    fn from(error: ClientError) -> Self {
        Self::Failed(error)
    }
}

/// An open connection to the validator with `index` in the session's addresses.
pub(super) struct ValidatorLink {
    pub index: usize,
    pub channel: Channel,
    /// The tree that the validator's next receipts refer to.
    pub tree: Option<Box<CertifiedTree>>,
}

pub(super) struct SubmitConnection<'a> {
    shared: &'a SharedState,
    slot: &'a ValidatorSlot,
    link: &'a mut ValidatorLink,
    log: LogId,
    timeout: &'a mut AdaptiveTimeout,
    /// The verdict on `tree`, and the head that it holds for.
    accepted_tree: Option<(AcceptedTree, Arc<RootSnapshot>)>,
    /// When the next timeout expires. `None` while nothing is pending.
    deadline: Option<Duration>,
    /// Timeouts since the last receipt.
    expiry_count: u32,
    is_probe_unanswered: bool,
    resend_time: Option<Duration>,
}

impl<'a> SubmitConnection<'a> {
    pub async fn run_connection(
        shared: &'a SharedState,
        slot: &'a ValidatorSlot,
        link: &'a mut ValidatorLink,
        log: LogId,
        timeout: &'a mut AdaptiveTimeout,
    ) -> ConnectionEnd {
        shared.pipeline.lock().attach_connection(link.channel.clone());
        shared.connected.notify(usize::MAX);
        shared.send_submissions(usize::MAX);
        let mut connection = Self {
            shared,
            slot,
            link,
            log,
            timeout,
            accepted_tree: None,
            deadline: None,
            expiry_count: 0,
            is_probe_unanswered: false,
            resend_time: None,
        };
        connection.restart_timeout();
        let end = loop {
            let has_work = || shared.pipeline.lock().get_pending_count() > 0;
            if shared.is_relay && !has_work() {
                break ConnectionEnd::Idle;
            }
            let is_log_closed = || !shared.client.get_session().is_log_open(log);
            if connection.deadline.is_none() && is_log_closed() && !has_work() {
                break ConnectionEnd::LogClosed;
            }
            let deadline = connection.deadline;
            let resend_time = connection.resend_time;
            let wait_for_timer = async {
                match deadline {
                    Some(deadline) => shared.client.sleep_until(deadline.min(resend_time.unwrap_or(deadline))).await,
                    None => select_biased! {
                        () = wait_until(&shared.work_added, has_work).fuse() => {}
                        () = wait_until(&shared.client.get_trust().change, is_log_closed).fuse() => {}
                    },
                }
            };
            let answer = select_biased! {
                answer = connection.link.channel.receive_answer().fuse() => Some(answer),
                () = wait_for_timer.fuse() => None,
            };
            if deadline.is_none() {
                connection.restart_timeout();
            }
            let result = match answer {
                Some(Ok(message)) => connection.handle_message(message).await,
                Some(Err(error)) => Err(error.into()),
                None => Ok(()),
            };
            // Timers are checked after every message, so that a flood of useless messages cannot suppress them.
            if let Err(end) = result.and_then(|()| connection.handle_timers()) {
                break end;
            }
        };
        shared.pipeline.lock().detach_connection();
        end
    }

    fn restart_timeout(&mut self) {
        let is_pending = self.shared.pipeline.lock().get_pending_count() > 0;
        self.deadline = is_pending.then(|| self.shared.client.get_time() + self.timeout.get_timeout());
        self.expiry_count = 0;
    }

    /// After one timeout without a receipt, a status request tells a slow center from a dead or paused validator.
    fn handle_timers(&mut self) -> Result<(), ConnectionEnd> {
        let now = self.shared.client.get_time();
        if self.resend_time.take_if(|time| *time <= now).is_some() {
            self.shared.pipeline.lock().resume_transmission();
            self.shared.send_submissions(usize::MAX);
        }
        if self.deadline.is_none_or(|deadline| now < deadline) {
            return Ok(());
        }
        if self.shared.pipeline.lock().get_pending_count() == 0 {
            self.restart_timeout();
            return Ok(());
        }
        self.expiry_count += 1;
        let is_silent = self.expiry_count > 1 && self.is_probe_unanswered;
        if is_silent || self.expiry_count >= self.timeout.get_max_expiry_count() {
            let error = self.create_timeout_error(self.timeout.get_timeout() * self.expiry_count);
            self.timeout.expiry_count += 1;
            return Err(error.into());
        }
        self.link.channel.send_message(Arc::new(ClientMessage::Request { id: PROBE_ID, request: Request::GetStatus }));
        self.is_probe_unanswered = true;
        self.deadline = Some(now + self.timeout.get_timeout());
        self.shared.send_submissions(usize::MAX);
        Ok(())
    }

    fn create_timeout_error(&self, elapsed: Duration) -> ClientError {
        let failures = format!("validator {}: no receipt", self.slot.address.number);
        ClientError::Timeout { center: self.log.center, timeout_ms: elapsed.as_millis(), failures }
    }

    async fn handle_message(&mut self, message: ServerMessage) -> Result<(), ConnectionEnd> {
        self.is_probe_unanswered = false;
        match message {
            ServerMessage::Tree(tree) => (self.link.tree, self.accepted_tree) = (Some(tree), None),
            ServerMessage::Committed(run) => self.handle_committed_run(run).await?,
            ServerMessage::Refused { log, sequence, refusal } if log == self.log => {
                self.handle_refusal(sequence, refusal)?
            }
            ServerMessage::Response { result: Ok(Response::Status(status)), .. } if !status.is_ready => {
                return Err(ClientError::from(Refusal::NotReady).into());
            }
            ServerMessage::Refused { .. } | ServerMessage::Response { .. } => {}
        }
        Ok(())
    }

    fn handle_refusal(&mut self, sequence: u64, refusal: Refusal) -> Result<(), ConnectionEnd> {
        let mut pipeline = self.shared.pipeline.lock();
        if !pipeline.count_refusal(sequence) {
            return Ok(());
        }
        match refusal {
            Refusal::Overloaded => {
                pipeline.rewind_transmission(sequence);
                pipeline.shrink_window(self.shared.client.get_time());
                self.shared.client.get_session().0.statistics.lock().overload_count += 1;
            }
            // Only the caller of a relay can fill a gap.
            Refusal::SequenceGap { expected_sequence } if !self.shared.is_relay => {
                pipeline.rewind_transmission(expected_sequence.min(sequence))
            }
            Refusal::NotReady | Refusal::StorageFailure(_) => return Err(ClientError::from(refusal).into()),
            // Only the oldest submission is judged, so that those before a refused one get their receipts first.
            _ if pipeline.get_first_signed().is_some_and(|first| first.sequence < sequence) => {
                pipeline.rewind_transmission(sequence)
            }
            refusal => return Err(ConnectionEnd::Refused { sequence, refusal }),
        }
        let delay = MIN_RESEND_DELAY
            .max(self.timeout.latency / 4)
            .mul_f64(1.0 + self.shared.client.get_session().draw_random::<f64>());
        self.resend_time.get_or_insert(self.shared.client.get_time() + delay);
        Ok(())
    }

    /// Recomputes the leaves from the client's own submissions, and checks that the certified tree holds them.
    async fn handle_committed_run(&mut self, run: CommittedRun) -> Result<(), ConnectionEnd> {
        let end_sequence = run.first_sequence.saturating_add(run.submission_count.into());
        let submissions = self.shared.pipeline.lock().list_signed(run.first_sequence..end_sequence);
        let Some((first_submission, send_time)) = submissions.first() else { return Ok(()) };
        if submissions.len() != run.submission_count as usize {
            // Some already have a result, so their leaves are gone. The answers to a retry cover only the others.
            self.shared.pipeline.lock().rewind_transmission(first_submission.sequence);
            self.resend_time.get_or_insert(self.shared.client.get_time());
            return Ok(());
        }
        let tree = self.get_accepted_tree().await?;
        let checkpoint = tree.certificate.get_checkpoint();
        let leaf_hashes =
            Vec::from_iter(submissions.iter().flat_map(|(submission, _)| submission.hash_leaves(run.time)));
        run.proof
            .verify(leaf_hashes.iter().copied(), checkpoint.size, checkpoint.root)
            .map_err(ClientError::from_invalid_answer)?;
        let now = self.shared.client.get_time();
        let latency = now - *send_time;
        self.timeout.record_latency(latency);
        // Another validator may not have this receipt yet, and would delay a read of these entries.
        self.shared.client.0.preferred_validators.lock().insert(self.log.center, self.link.index);
        let mut first_index = run.proof.get_first_index();
        for (submission, _) in &submissions {
            let entry_count = submission.entries.len() as u32;
            let end_index = first_index + u64::from(entry_count);
            tree.check_final(end_index)?;
            let acknowledgement = Acknowledgement {
                log: submission.log,
                client: submission.client,
                sequence: submission.sequence,
                stream: submission.stream,
                first_index,
                entry_count,
                time: run.time,
                first_leaf_hash: leaf_hashes[(first_index - run.proof.get_first_index()) as usize],
                certificate: tree.certificate.clone(),
            };
            if !self.shared.confirm_receipt(submission, &acknowledgement).await? {
                return Err(ConnectionEnd::Refused {
                    sequence: submission.sequence,
                    refusal: Refusal::SequenceConflict,
                });
            }
            self.shared.complete_submission(submission.sequence, Ok(acknowledgement));
            first_index = end_index;
        }
        // A validator that doles out receipts one by one restarts the timeout each time, so their age is limited too.
        if latency > self.timeout.get_timeout() * MAX_RESPONSIVE_TIMEOUT_COUNT {
            return Err(self.create_timeout_error(latency).into());
        }
        let latencies = &self.shared.client.get_session().0.latencies[&self.log.center];
        let is_move_advised = latencies.lock().record_receipt(self.link.index, *send_time, now);
        if is_move_advised && now >= self.timeout.next_move_time && !self.shared.pipeline.lock().has_backlog() {
            self.timeout.record_move(now);
            return Err(ConnectionEnd::Slow);
        }
        self.shared.send_submissions(usize::MAX);
        self.restart_timeout();
        Ok(())
    }

    async fn get_accepted_tree(&mut self) -> Result<AcceptedTree, ClientError> {
        let client = &self.shared.client;
        let head = client.get_session().get_head();
        if let Some((tree, accepted_head)) = &self.accepted_tree
            && Arc::ptr_eq(accepted_head, &head)
            && client.get_trust().get_evidence(self.log).is_none()
        {
            return Ok(tree.clone());
        }
        let tree =
            self.link.tree.as_ref().ok_or_else(|| ClientError::from_invalid_answer("no tree precedes the result"))?;
        let accept_tree = client.accept_tree(self.log, tree, &self.link.channel);
        let timeout = self.timeout.get_timeout() * MAX_RESPONSIVE_TIMEOUT_COUNT;
        let result = client.limit_request(self.log.center, timeout, accept_tree).await;
        self.timeout.expiry_count += u32::from(matches!(result, Err(ClientError::Timeout { .. })));
        Ok(self.accepted_tree.insert((result?, head)).0.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follow_latency_up_to_a_limit() {
        let mut timeout = AdaptiveTimeout::new(Duration::from_millis(50));
        let mut record_latency = |latency_ms, sample_count| {
            (0..sample_count).for_each(|_| timeout.record_latency(Duration::from_millis(latency_ms)));
            timeout.get_timeout().as_millis()
        };
        assert_eq!(
            [record_latency(3, 1), record_latency(300, 1), record_latency(60_000, 1), record_latency(3, 50)],
            [50, 600, 1_000, 50]
        );
    }
}
