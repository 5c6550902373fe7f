//! Chooses validators for a pipeline, and resolves what one validator's word cannot: conflicts, refusals and epochs.

use super::connection::{AdaptiveTimeout, ConnectionEnd, SubmitConnection};
use super::pipeline::Position;
use super::{SharedState, SubmissionLookup};
use crate::ClientError;
use crate::query::Agreement;
use crate::read::limit_request;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use orbital_net::ledger::Refusal;
use orbital_net::{Connection, PeerKey};
use orbital_protocol::{LogId, PrincipalId};
use rand::seq::SliceRandom;
use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);

struct Driver<'a> {
    shared: &'a SharedState,
    /// Indexes of the center's validators, in the order in which to try them.
    candidates: VecDeque<usize>,
    timeout: AdaptiveTimeout,
    /// The validators that have refused the submission with this log and sequence number for good.
    refusals: Option<((LogId, u64), HashSet<PeerKey>)>,
    /// The log and sequence number of the oldest signed submission, and since when it has been the oldest.
    stalled_submission: Option<((LogId, u64), Instant)>,
}

pub(super) async fn run_driver(shared: Arc<SharedState>) {
    let validator_count = shared.client.get_session().get_slots(shared.center).map_or(0, <[_]>::len);
    // Each client has its own order, so that the clients of a failed validator spread over the others.
    let home_index = shared.client.get_preferred_validator(shared.center) % validator_count.max(1);
    let mut candidates: Vec<_> = (0..validator_count).collect();
    candidates.shuffle(&mut rand::rng());
    candidates.sort_by_key(|index| *index != home_index);
    let timeout = AdaptiveTimeout::new(shared.client.get_timeouts().failover);
    let mut driver =
        Driver { shared: &shared, candidates: candidates.into(), timeout, refusals: None, stalled_submission: None };
    let mut quick_failure_count = 0;
    loop {
        let start_time = Instant::now();
        if let Err(error) = driver.run_attempt().await {
            if !error.is_retryable() {
                shared.fail_submissions(&error);
            }
            *shared.last_failure.lock() = Some(error);
        }
        // The first few validators are tried at once. If all of them fail quickly, the center is down or starting.
        quick_failure_count = if start_time.elapsed() < MAX_RETRY_DELAY { quick_failure_count + 1 } else { 0 };
        if quick_failure_count > 3 {
            sleep((MIN_RETRY_DELAY * (quick_failure_count - 3)).min(MAX_RETRY_DELAY)).await;
        }
    }
}

impl Driver<'_> {
    /// Uses one validator for as long as it works. A timeout or connection error is retried; any other error ends
    /// every pending submission.
    async fn run_attempt(&mut self) -> Result<(), ClientError> {
        let session = self.shared.client.get_session();
        let oldest = self.shared.pipeline.lock().get_first_signed().map(|oldest| (oldest.log, oldest.sequence));
        self.stalled_submission.take_if(|(stalled, _)| Some(*stalled) != oldest);
        self.stalled_submission = self.stalled_submission.or(oldest.map(|oldest| (oldest, Instant::now())));
        let log = self.synchronize_position().await?.log;
        let (index, connection) = self.connect_validator().await?;
        let (slot, key) = (&session.get_slots(log.center)?[index], connection.peer_key);
        self.shared.connected.send_replace(true);
        let end = SubmitConnection::run_connection(self.shared, slot, connection, log, &mut self.timeout).await;
        self.shared.connected.send_replace(false);
        session.0.statistics.lock().failover_count += 1;
        let error = match &end {
            ConnectionEnd::Failed(error) => error.clone(),
            ConnectionEnd::Refused { refusal, .. } => refusal.clone().into(),
        };
        session.record_failure(&slot.address, &error);
        *self.shared.last_failure.lock() = Some(error);
        match end {
            ConnectionEnd::Failed(error @ ClientError::ConflictingHeads { .. }) => Err(error),
            ConnectionEnd::Failed(_) => Ok(()),
            ConnectionEnd::Refused { sequence, refusal } => self.resolve_refusal(key, log, sequence, refusal).await,
        }
    }

    /// Returns the log and sequence number to use, after leaving an epoch that has ended.
    async fn synchronize_position(&mut self) -> Result<Position, ClientError> {
        let (client, center) = (&self.shared.client, self.shared.center);
        let session = client.get_session();
        let known_position = self.shared.pipeline.lock().position;
        if let Some(position) = known_position
            && position.log == session.get_current_log(center)?
            && self.check_open(position.log).is_ok()
        {
            return Ok(position);
        }
        client.refresh_head_from(center).await?;
        let (log, principal) = (session.get_current_log(center)?, client.get_principal()?);
        let signed_log = self.shared.pipeline.lock().get_first_signed().map(|submission| submission.log);
        if let Some(signed_log) = signed_log.filter(|signed_log| *signed_log != log || self.check_open(log).is_err()) {
            self.leave_epoch(signed_log).await;
        }
        self.check_open(log)?;
        let newest = client.find_submission(log, principal, None).await?;
        let mut pipeline = self.shared.pipeline.lock();
        let unanswered_sequence = pipeline.list_signed(..).last().map(|(submission, _)| submission.sequence);
        let last_sequence = newest.map(|(_, leaf)| leaf.sequence).max(unanswered_sequence);
        let next_sequence = last_sequence.map_or(0, |sequence| sequence + 1);
        Ok(*pipeline.position.insert(Position { log, client: principal, next_sequence }))
    }

    fn check_open(&self, log: LogId) -> Result<(), ClientError> {
        let session = self.shared.client.get_session();
        let is_open =
            session.get_head().state.get_active_validators(log).is_some() && session.get_evidence(log).is_none();
        if is_open { Ok(()) } else { Err(ClientError::Forked(log)) }
    }

    /// Dials the next validator, and further ones while none has answered.
    async fn connect_validator(&mut self) -> Result<(usize, Connection), ClientError> {
        let client = &self.shared.client;
        let slots = client.get_session().get_slots(self.shared.center)?;
        let mut dials = FuturesUnordered::new();
        let mut errors = Vec::new();
        while errors.len() < slots.len() {
            if dials.len() + errors.len() < slots.len() {
                let index = self.candidates[0];
                self.candidates.rotate_left(1);
                dials.push(async move { (index, client.dial_validator(slots[index].address).await) });
            }
            match timeout(self.timeout.get_timeout(), dials.next()).await {
                Ok(Some((index, Ok(connection)))) => return Ok((index, connection)),
                Ok(Some((_, Err(error)))) => errors.push(error),
                Ok(None) | Err(_) => {}
            }
        }
        // The key may have been revoked. A query applies the rule for refusals.
        client.refresh_head_from(self.shared.center).await?;
        let failures = errors.iter().map(ToString::to_string).collect::<Vec<_>>().join("; ");
        Err(ClientError::Unreachable { center: self.shared.center, failures })
    }

    async fn resolve_refusal(
        &mut self,
        key: PeerKey,
        log: LogId,
        sequence: u64,
        refusal: Refusal,
    ) -> Result<(), ClientError> {
        let client = &self.shared.client;
        match refusal {
            Refusal::SequenceConflict => return self.resolve_submissions(false).await,
            Refusal::EpochClosed { .. } | Refusal::Forked => client.refresh_head_from(log.center).await?,
            Refusal::Invalid(_) => {}
            _ => return Ok(()),
        }
        if matches!(refusal, Refusal::EpochClosed { .. }) {
            return Ok(());
        }
        let voters = client.get_voters(log)?;
        self.refusals.take_if(|(refused, _)| *refused != (log, sequence));
        let (_, keys) = self.refusals.get_or_insert_with(|| ((log, sequence), HashSet::new()));
        keys.extend(voters.find_validator(&key).map(|_| key));
        if keys.len() < Agreement::OneHonest.get_answer_count(&voters) {
            return Ok(());
        }
        self.refusals = None;
        if refusal == Refusal::Forked {
            return Err(ClientError::Forked(log));
        }
        let error = ClientError::from(refusal);
        self.shared.complete_submission(sequence, Err(error.clone()));
        // Later submissions are already signed, and would be valid again once another one takes the sequence number.
        self.shared.fail_signed(&error);
        Ok(())
    }

    /// Settles the submissions that were signed for an epoch that has ended.
    async fn leave_epoch(&self, log: LogId) {
        let client = &self.shared.client;
        let resolve_submissions = async {
            // Until the closing entry is committed, the old validators may still commit a submission.
            while self.check_open(log).is_ok()
                && client.find_submission(log, PrincipalId::LEDGER, Some(0)).await?.is_none()
            {
                sleep(client.get_timeouts().failover).await;
            }
            self.resolve_submissions(!self.has_forked(log)).await
        };
        let result = tokio::select! {
            result = limit_request(log.center, client.get_timeouts().request, resolve_submissions) => result,
            error = self.detect_dead_quorum(log) => Err(error),
        };
        self.shared.fail_signed(&result.err().unwrap_or(ClientError::Forked(log)));
    }

    /// Completes once the oldest submission has waited for the request timeout, and the center's newest epoch answers
    /// a lookup while `log` does not. The wait before the change of epoch counts, so an old outage adds little delay.
    async fn detect_dead_quorum(&self, log: LogId) -> ClientError {
        let (client, timeouts) = (&self.shared.client, self.shared.client.get_timeouts());
        let find_closing = async |log| client.find_submission(log, PrincipalId::LEDGER, Some(0)).await;
        let stalled_time = self.stalled_submission.map_or(Duration::ZERO, |(_, since)| since.elapsed());
        sleep(timeouts.request.saturating_sub(stalled_time)).await;
        loop {
            if let Ok(current_log) = client.get_session().get_current_log(log.center)
                && find_closing(current_log).await.is_ok()
                && let Err(error @ ClientError::Timeout { .. }) =
                    limit_request(log.center, timeouts.failover * 20, find_closing(log)).await
            {
                return error;
            }
            sleep(timeouts.failover).await;
        }
    }

    /// Looks the signed submissions up in the log, oldest first. Those that are there are acknowledged. Those whose
    /// sequence number another submission has taken are signed again, and so are absent ones after a planned end.
    async fn resolve_submissions(&self, is_closed_as_planned: bool) -> Result<(), ClientError> {
        let submissions = self.shared.pipeline.lock().list_signed(..);
        let mut unlogged_sequences = Vec::new();
        for (index, (submission, _)) in submissions.iter().enumerate() {
            match self.shared.client.search_entries(submission, is_closed_as_planned).await? {
                SubmissionLookup::Logged(acknowledgement) => {
                    let SharedState { client, signer, .. } = self.shared;
                    let signature = signer.sign_submission(client.get_session().get_context(), submission);
                    match client.has_logged_signature(acknowledgement.get_location(0), signature).await? {
                        true => self.shared.complete_submission(submission.sequence, Ok(acknowledgement)),
                        // Another submitter has logged equal entries.
                        false => unlogged_sequences.push(submission.sequence),
                    }
                }
                SubmissionLookup::Taken => unlogged_sequences.push(submission.sequence),
                SubmissionLookup::Absent => {
                    // After a fork, an absent submission may be on the losing branch, and is never replayed.
                    if is_closed_as_planned {
                        unlogged_sequences.extend(submissions[index..].iter().map(|(later, _)| later.sequence));
                    }
                    break;
                }
            }
        }
        if !unlogged_sequences.is_empty() {
            self.shared.pipeline.lock().requeue_submissions(&unlogged_sequences);
        }
        Ok(())
    }

    fn has_forked(&self, log: LogId) -> bool {
        let session = self.shared.client.get_session();
        let head = session.get_head();
        let is_planned = head.state.chain.logs.get(&log).is_some_and(|state| {
            state.status.is_active() || state.certificate.as_ref().is_some_and(|anchor| anchor.statement.is_closing)
        });
        !is_planned || session.get_evidence(log).is_some()
    }
}
