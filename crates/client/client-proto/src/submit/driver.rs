//! Chooses validators for a pipeline, and resolves what one validator's word cannot: conflicts, refusals and epochs.

use super::candidates::Candidates;
use super::connection::{AdaptiveTimeout, ConnectionEnd, SubmitConnection, ValidatorLink};
use super::pipeline::Position;
use super::{SharedState, SubmissionLookup};
use crate::machine::wait_until;
use crate::query::Agreement;
use crate::{Client, ClientError};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, select_biased};
use orbital_protocol::ledger::Refusal;
use orbital_protocol::{Ed25519PublicKey, LogId, NodeId, PrincipalId, RootSnapshot};
use rand::seq::SliceRandom;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(5);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);

/// What a pipeline knows about its way to a center.
pub(crate) struct Route {
    /// Indexes of the center's validators, in the order in which to try them.
    candidates: Candidates,
    timeout: AdaptiveTimeout,
    idle_link: Option<ValidatorLink>,
}

impl Route {
    pub fn new(client: &Client, center: NodeId) -> Self {
        let validator_count = client.get_session().get_slots(center).map_or(0, <[_]>::len);
        // Each client has its own order, so that the clients of a failed validator spread over the others.
        let home_index = client.get_preferred_validator(center) % validator_count.max(1);
        let mut candidates: Vec<_> = (0..validator_count).collect();
        candidates.shuffle(&mut *client.get_session().0.random.lock());
        candidates.sort_by_key(|index| *index != home_index);
        let timeout = AdaptiveTimeout::new(client.get_timeouts().failover);
        Self { candidates: Candidates::new(candidates.into()), timeout, idle_link: None }
    }
}

pub(super) struct Driver<'a> {
    shared: &'a SharedState,
    pub route: Route,
    /// The validators that have refused the submission with this log and sequence number for good.
    refusals: Option<((LogId, u64), BTreeMap<Ed25519PublicKey, Refusal>)>,
    /// The log and sequence number of the oldest signed submission, and since when it has been the oldest.
    stalled_submission: Option<((LogId, u64), Duration)>,
    /// Whether an earlier root head had the client's key.
    was_registered: bool,
    /// A root head from before every signed submission that has no result.
    signing_head: Arc<RootSnapshot>,
}

pub(super) async fn run_driver(shared: Arc<SharedState>) {
    let client = &shared.client;
    let mut driver = Driver::new(&shared, Route::new(client, shared.center));
    let mut quick_failure_count = 0;
    loop {
        let start_time = client.get_time();
        if let Err(error) = driver.run_attempt().await {
            *shared.last_failure.lock() = Some(error.clone());
            if !error.is_retryable() {
                shared.fail_submissions(&error);
                // Only governance ends such an error, hours later.
                let has_work = || shared.pipeline.lock().get_pending_count() > 0;
                client
                    .limit_time(client.get_timeouts().monitor_interval, wait_until(&shared.work_added, has_work))
                    .await;
            }
        }
        // The first few validators are tried at once. If all of them fail quickly, the center is down or starting.
        quick_failure_count =
            if client.get_time() - start_time < MAX_RETRY_DELAY { quick_failure_count + 1 } else { 0 };
        if quick_failure_count > 3 {
            client.sleep_for((MIN_RETRY_DELAY * (quick_failure_count - 3)).min(MAX_RETRY_DELAY)).await;
        }
    }
}

impl<'a> Driver<'a> {
    pub fn new(shared: &'a SharedState, route: Route) -> Self {
        let signing_head = shared.client.get_session().get_head();
        Self { shared, route, refusals: None, stalled_submission: None, was_registered: false, signing_head }
    }

    /// Uses one validator for as long as it works. A timeout or connection error is retried; any other error ends
    /// every pending submission.
    async fn run_attempt(&mut self) -> Result<(), ClientError> {
        let oldest = self.shared.pipeline.lock().get_first_signed().map(|oldest| (oldest.log, oldest.sequence));
        self.stalled_submission.take_if(|(stalled, _)| Some(*stalled) != oldest);
        self.stalled_submission =
            self.stalled_submission.or(oldest.map(|oldest| (oldest, self.shared.client.get_time())));
        let log = self.synchronize_position().await?.log;
        self.use_validator(log).await
    }

    pub async fn use_validator(&mut self, log: LogId) -> Result<(), ClientError> {
        let session = self.shared.client.get_session();
        let shared = self.shared;
        let Route { candidates, timeout, idle_link } = &mut self.route;
        let mut link = match idle_link.take().filter(|link| link.channel.is_usable()) {
            Some(link) => link,
            None => Self::connect_validator(shared, candidates, timeout.get_timeout()).await?,
        };
        let slots = session.get_slots(log.center)?;
        let end = loop {
            let end = SubmitConnection::run_connection(shared, &slots[link.index], &mut link, log, timeout).await;
            if shared.is_relay || !matches!(end, ConnectionEnd::Slow) {
                break end;
            }
            candidates.record_end(false);
            // The slow validator stays in use until the next one has accepted a connection.
            let dial = Self::connect_validator(shared, candidates, timeout.get_timeout());
            link = select_biased! {
                end = SubmitConnection::run_connection(shared, &slots[link.index], &mut link, log, timeout).fuse() => break end,
                next_link = dial.fuse() => next_link.inspect_err(|_| shared.pipeline.lock().detach_connection())?,
            };
        };
        candidates.record_end(matches!(end, ConnectionEnd::Failed(_) | ConnectionEnd::Refused { .. }));
        let slot = &slots[link.index];
        let key = link.channel.key;
        let error = match &end {
            ConnectionEnd::Idle => {
                self.route.idle_link = Some(link);
                return Ok(());
            }
            ConnectionEnd::LogClosed => return Ok(()),
            ConnectionEnd::Slow => {
                tracing::debug!(%log, number = %slot.address.number, "leaving a validator for a faster one");
                return Ok(());
            }
            ConnectionEnd::Failed(error) => error.clone(),
            ConnectionEnd::Refused { refusal, .. } => refusal.clone().into(),
        };
        session.0.statistics.lock().failover_count += 1;
        session.record_failure(&slot.address, &error);
        *self.shared.last_failure.lock() = Some(error);
        match end {
            ConnectionEnd::Failed(error @ ClientError::ConflictingHeads { .. }) => Err(error),
            ConnectionEnd::Failed(error) if self.shared.is_relay && error.is_ruling() => Err(error),
            ConnectionEnd::Idle | ConnectionEnd::LogClosed | ConnectionEnd::Slow | ConnectionEnd::Failed(_) => Ok(()),
            ConnectionEnd::Refused { sequence, refusal } => self.resolve_refusal(key, log, sequence, refusal).await,
        }
    }

    /// Returns the log and sequence number to use, after leaving an epoch that has ended.
    async fn synchronize_position(&mut self) -> Result<Position, ClientError> {
        let client = &self.shared.client;
        let center = self.shared.center;
        let session = client.get_session();
        let known_position = self.shared.pipeline.lock().position;
        if let Some(position) = known_position
            && position.log == session.get_current_log(center)?
            && self.check_open(position.log).is_ok()
        {
            return Ok(position);
        }
        client.refresh_head_from(center).await?;
        let log = session.get_current_log(center)?;
        let principal = self.resolve_principal()?;
        let signed_log = self.shared.pipeline.lock().get_first_signed().map(|submission| submission.log);
        if let Some(signed_log) = signed_log.filter(|signed_log| *signed_log != log || self.check_open(log).is_err()) {
            self.leave_epoch(signed_log).await;
        }
        self.check_open(log)?;
        let newest = client.read_open_log(log, client.find_submission(log, principal, None)).await?;
        let mut pipeline = self.shared.pipeline.lock();
        let unanswered_sequence = pipeline.list_signed(..).last().map(|(submission, _)| submission.sequence);
        if unanswered_sequence.is_none() {
            self.signing_head = session.get_head();
        }
        let previous_leaf = newest.map(|(_, leaf)| leaf);
        let last_sequence = previous_leaf.as_ref().map(|leaf| leaf.sequence).max(unanswered_sequence);
        let next_sequence = last_sequence.map_or(0, |sequence| sequence + 1);
        // A gateway is the only user of its key.
        let is_gateway = session
            .get_head()
            .state
            .registry
            .centers
            .keys()
            .any(|center| PrincipalId::from_gateway(*center) == principal);
        let stream_id = if is_gateway { 0 } else { self.shared.draw_stream_id(&mut pipeline, log, previous_leaf) };
        Ok(*pipeline.position.insert(Position {
            log,
            client: principal,
            next_sequence,
            stream_id,
            is_confirmed: false,
        }))
    }

    /// Returns the principal of the client's key. Another key of the session can fetch the head that revokes it before
    /// the validators have refused it. Both orders give the same error.
    fn resolve_principal(&mut self) -> Result<PrincipalId, ClientError> {
        let result = self.shared.client.get_principal();
        self.was_registered |= result.is_ok();
        match result {
            Err(ClientError::UnknownKey(key)) if self.was_registered => {
                Err(Refusal::Invalid(format!("key {key} is not registered or was revoked")).into())
            }
            result => result,
        }
    }

    fn check_open(&self, log: LogId) -> Result<(), ClientError> {
        let session = self.shared.client.get_session();
        if session.is_log_open(log) { Ok(()) } else { Err(session.explain_closed_log(log)) }
    }

    /// Dials the next validator, and further ones while none has answered.
    async fn connect_validator(
        shared: &SharedState,
        candidates: &mut Candidates,
        hedge_delay: Duration,
    ) -> Result<ValidatorLink, ClientError> {
        let client = &shared.client;
        let slots = client.get_session().get_slots(shared.center)?;
        candidates.prefer_fast(|index| client.get_session().is_slow(shared.center, index));
        let awaits_receipts = !shared.is_relay && shared.pipeline.lock().get_first_signed().is_some();
        let mut dials = FuturesUnordered::new();
        let mut errors = Vec::new();
        while errors.len() < slots.len() {
            if dials.len() + errors.len() < slots.len() {
                let index = candidates.take_next();
                dials.push(async move { (index, client.dial_validator(slots[index].address, awaits_receipts).await) });
            }
            let timeout = if dials.len() + errors.len() < slots.len() { hedge_delay } else { Duration::MAX };
            match client.limit_time(timeout, dials.next()).await.flatten() {
                Some((index, Ok(channel))) => return Ok(ValidatorLink { index, channel, tree: None }),
                Some((_, Err(error))) => errors.push(error),
                None => {}
            }
        }
        if !shared.is_relay {
            // A query would not reveal a revocation, because it can use a connection of another key of the session.
            let voters = client.get_voters(client.get_session().get_current_log(shared.center)?)?;
            let mut refusals = errors.iter().filter(|error| matches!(error, ClientError::Refused(Refusal::Invalid(_))));
            if let Some(refusal) = refusals.nth(Agreement::OneHonest.get_answer_count(&voters) - 1) {
                return Err(refusal.clone());
            }
            client.refresh_head_from(shared.center).await?;
        }
        let failures = errors.iter().map(ToString::to_string).collect::<Vec<_>>().join("; ");
        Err(ClientError::Unreachable { center: shared.center, failures })
    }

    async fn resolve_refusal(
        &mut self,
        key: Ed25519PublicKey,
        log: LogId,
        sequence: u64,
        refusal: Refusal,
    ) -> Result<(), ClientError> {
        let client = &self.shared.client;
        match refusal {
            Refusal::NotFound | Refusal::Pending | Refusal::Unavailable => return Ok(()),
            _ if self.shared.is_relay => {}
            Refusal::SequenceConflict => return self.resolve_submissions(false).await,
            Refusal::EpochClosed { .. } => return client.refresh_head_from(log.center).await,
            Refusal::Forked => client.refresh_head_from(log.center).await?,
            _ => {}
        }
        let voters = client.get_voters(log)?;
        self.refusals.take_if(|(refused, _)| *refused != (log, sequence));
        let (_, refusals) = self.refusals.get_or_insert_with(|| ((log, sequence), BTreeMap::new()));
        refusals.extend(voters.find_validator(&key).map(|_| (key, refusal.clone())));
        // Validators with different heads word the same defect differently.
        let is_same = |other: &&Refusal| {
            **other == refusal || matches!((other, &refusal), (Refusal::Invalid(_), Refusal::Invalid(_)))
        };
        if refusals.values().filter(is_same).count() < Agreement::OneHonest.get_answer_count(&voters) {
            return Ok(());
        }
        self.refusals = None;
        if refusal == Refusal::Forked {
            return Err(ClientError::Forked(log));
        }
        let error = ClientError::from(refusal.clone());
        if matches!(refusal, Refusal::Invalid(_)) {
            self.settle_invalid_submission(sequence, &error).await?;
        } else {
            self.shared.complete_submission(sequence, Err(error.clone()));
        }
        // Later submissions are already signed, and would be valid again once another one takes the sequence number.
        self.shared.fail_signed(&error);
        Ok(())
    }

    /// Completes submission `sequence`, if its result can be known. An honest validator has refused it with `error` under
    /// the current registry, but an earlier copy may have been admitted under another one.
    async fn settle_invalid_submission(&self, sequence: u64, error: &ClientError) -> Result<(), ClientError> {
        let client = &self.shared.client;
        let Some((submission, _)) = self.shared.pipeline.lock().list_signed(sequence..=sequence).pop() else {
            return Ok(());
        };
        if let SubmissionLookup::Logged(acknowledgement) = client.look_up_submission(&submission).await? {
            self.shared.complete_submission(sequence, Ok(acknowledgement));
            return Ok(());
        }
        // A block that got its votes before a change of the principal's key or roles can still commit.
        client.refresh_head_from(submission.log.center).await?;
        let registry = client.fetch_client_registry(submission.log.center).await;
        let authority = registry.get_client(submission.client);
        if authority.is_some() && authority == self.signing_head.state.registry.get_client(submission.client) {
            self.shared.complete_submission(sequence, Err(error.clone()));
        }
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
                client.sleep_for(client.get_timeouts().failover).await;
            }
            self.resolve_submissions(!self.has_forked(log)).await
        };
        let result = select_biased! {
            result = client.limit_request(log.center, client.get_timeouts().request, resolve_submissions).fuse() => result,
            error = self.detect_dead_quorum(log).fuse() => Err(error),
        };
        self.shared.fail_signed(&result.err().unwrap_or_else(|| client.get_session().explain_closed_log(log)));
    }

    /// Completes once the oldest submission has waited for the request timeout, and the center's newest epoch answers
    /// a lookup while `log` does not. The wait before the change of epoch counts, so an old outage adds little delay.
    async fn detect_dead_quorum(&self, log: LogId) -> ClientError {
        let client = &self.shared.client;
        let timeouts = self.shared.client.get_timeouts();
        let find_closing = async |log| client.find_submission(log, PrincipalId::LEDGER, Some(0)).await;
        let stalled_time = self.stalled_submission.map_or(Duration::ZERO, |(_, since)| client.get_time() - since);
        client.sleep_for(timeouts.request.saturating_sub(stalled_time)).await;
        loop {
            if let Ok(current_log) = client.get_session().get_current_log(log.center)
                && find_closing(current_log).await.is_ok()
                && let Err(error @ ClientError::Timeout { .. }) =
                    client.limit_request(log.center, timeouts.failover * 20, find_closing(log)).await
            {
                return error;
            }
            client.sleep_for(timeouts.failover).await;
        }
    }

    /// Looks the signed submissions up in the log, oldest first. Those that are there are acknowledged. Those whose
    /// sequence number another submission has taken are signed again with their continuations, and so are absent ones
    /// after a planned end.
    async fn resolve_submissions(&self, is_closed_as_planned: bool) -> Result<(), ClientError> {
        let submissions = self.shared.pipeline.lock().list_signed(..);
        let mut unlogged_sequences = Vec::new();
        for (index, (submission, _)) in submissions.iter().enumerate() {
            if submission.stream.is_continuation && !unlogged_sequences.is_empty() {
                unlogged_sequences.push(submission.sequence);
                continue;
            }
            match self.shared.client.search_entries(submission, is_closed_as_planned).await? {
                SubmissionLookup::Logged(acknowledgement)
                    if self.shared.has_foreign_signature(submission, &acknowledgement).await? =>
                {
                    unlogged_sequences.push(submission.sequence)
                }
                SubmissionLookup::Logged(acknowledgement) => {
                    self.shared.complete_submission(submission.sequence, Ok(acknowledgement));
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
            self.shared.pipeline.lock().requeue_submissions(self.shared.client.get_time(), &unlogged_sequences);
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
