//! Reads from the mirrors of a log while its own validators cannot answer, or lack entries that may exist.
//!
//! A mirror's answers carry the same proofs. But it can lack the newest entries, so it never proves an absence: where
//! it has nothing, the read fails with [`ClientError::MirrorEnded`]. The exception is the complete mirror of a retired center.

use crate::channel::{Channel, expect_response};
use crate::machine::wait_until;
use crate::query::{Agreement, Query};
use crate::{Client, ClientError, Session};
use event_listener::Event;
use futures::future::{join_all, select, select_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, select_biased};
use orbital_protocol::ledger::{Refusal, Request, ValidatorStatus, list_mirror_centers};
use orbital_protocol::{EntryLocation, Hashed, LogId, NodeId, ValidatorSet};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// A probe's result is used for this many probe intervals. Its own timeout is one of them.
const OUTAGE_LIFETIME_FACTOR: u32 = 4;

/// What a session knows about logs whose validators have no quorum that answers.
#[derive(Default)]
pub(crate) struct Outages {
    by_log: Mutex<BTreeMap<LogId, Outage>>,
    change: Event,
    /// When each log may be probed again.
    probe_times: Mutex<BTreeMap<LogId, Duration>>,
    mirrored_logs: Mutex<BTreeSet<LogId>>,
    /// By the last log of a retired center, a center that has all of its logs, and when it last reported that.
    complete_mirrors: Mutex<BTreeMap<LogId, (NodeId, Duration)>>,
    /// The logs that [`Client::check_never_open`] has confirmed. No validator has served them.
    never_opened_logs: Mutex<BTreeSet<LogId>>,
}

impl Outages {
    pub(crate) fn was_never_open(&self, log: LogId) -> bool {
        self.never_opened_logs.lock().contains(&log)
    }
}

#[derive(Clone, Copy)]
struct Outage {
    started_at: Duration,
    confirmed_at: Duration,
}

struct MirrorOutcome<T> {
    /// The first useful answers of one center.
    answers: Option<Vec<T>>,
    /// Whether some center has a copy of the log that ends before what was requested.
    has_ended_copy: bool,
    /// The centers that have neither answered nor refused.
    unread_centers: Vec<NodeId>,
}

impl Session {
    /// Lists the logs whose last read was answered by a mirror. Such an answer can lack the log's newest entries.
    pub fn list_mirrored_logs(&self) -> Vec<LogId> {
        self.0.outages.mirrored_logs.lock().iter().copied().collect()
    }
}

impl Client {
    /// Returns whether `log` is of a retired center, and the operation that opened it has also closed it. The root head
    /// does not show that, so this reads the governance operations. [`Session::may_have_branches`] is false afterwards.
    pub async fn check_never_open(&self, log: LogId) -> bool {
        let session = self.get_session();
        if session.0.outages.was_never_open(log) {
            return true;
        }
        if !session.get_head().state.may_be_retirement_epoch(log) {
            return false;
        }
        let was_never_open = self.collect_registries().await.was_never_open(log);
        if was_never_open {
            session.0.outages.never_opened_logs.lock().insert(log);
        }
        was_never_open
    }

    /// Turns the end of the mirrors into an absence if a retired center's log is proven to end before `location`.
    pub(crate) async fn resolve_mirror_end<T>(
        &self,
        location: EntryLocation,
        result: Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        let Err(ClientError::MirrorEnded(_)) = result else { return result };
        let log = location.log;
        Box::pin(self.check_never_open(log)).await;
        let state = &self.get_session().get_head().state;
        let is_past_end = state.registry.is_center_retired(log.center)
            && state.chain.logs.get(&log).is_some_and(|log| log.is_tail_orphaned() && location.index >= log.get_size())
            && !self.get_session().may_have_branches(log);
        if is_past_end { Err(Refusal::NotFound.into()) } else { result }
    }

    /// Like [`Self::query_validators`], and asks the mirrors too during an outage, or if the validators lack what may
    /// exist. `is_useful` tells whether the mirror's answers contained anything.
    pub(crate) async fn query_with_mirrors<T, Attempt>(
        &self,
        query: Query,
        attempt: impl Fn(Arc<Channel>) -> Attempt,
        is_useful: impl Fn() -> bool,
    ) -> Result<Vec<T>, ClientError>
    where
        Attempt: Future<Output = Result<T, ClientError>>,
    {
        let session = self.get_session();
        let timeouts = self.get_timeouts();
        let Some(log) = query.log.or_else(|| session.get_current_log(query.center).ok()) else {
            return self.query_validators(query, attempt).await;
        };
        if session.get_head().state.registry.is_center_retired(query.center) {
            // A mirror holds no request, so a subscription would poll it without a pause.
            if query.server_wait.is_zero()
                && let Some(mirror) = Box::pin(self.find_complete_mirror(query.center)).await
                && let Ok(answers) = Box::pin(self.query_mirror(query, log, mirror, &attempt)).await
            {
                return self.accept_origin_result(query, Ok(answers));
            }
            if session.get_slots(query.center).is_err() {
                let outcome = Box::pin(self.query_mirrors(query, log, &attempt, &is_useful, false)).await?;
                return outcome.answers.ok_or(ClientError::MirrorEnded(log));
            }
        }
        let has_outage = AtomicBool::new(false);
        // Validators whose archive is down stay ready, so only their refusals show that they cannot answer.
        let failed_keys = &Mutex::new(BTreeSet::new());
        let attempt_at_origin = |channel: Arc<Channel>| {
            let key = channel.key;
            attempt(channel).inspect(move |result| {
                if matches!(result, Err(ClientError::Refused(Refusal::StorageFailure(_)))) {
                    failed_keys.lock().insert(key);
                }
            })
        };
        let wait_for_storage_failures = async {
            let is_reported = |voters: Hashed<ValidatorSet>| {
                query.agreement == Agreement::One
                    && failed_keys.lock().len() >= Agreement::OneHonest.get_answer_count(&voters)
            };
            while !self.get_voters(log).is_ok_and(is_reported) {
                self.sleep_for(self.get_probe_interval()).await;
            }
        };
        let mut origin_query = std::pin::pin!(self.query_validators(query, attempt_at_origin));
        let mut mirror_query = Box::pin(async {
            if self.find_outage(log).is_none() {
                // An idle log holds a subscription's request at one validator after another.
                let slot_count = session.get_slots(log.center).map_or(0, <[_]>::len);
                self.sleep_for(self.get_probe_interval() + query.server_wait * slot_count as u32).await;
            }
            if self.list_reachable_mirrors(log).is_empty() {
                return std::future::pending().await;
            }
            // A rebuilt center serves its new epoch while it still fetches the earlier ones.
            let epochs = if query.spans_epochs { 0..=log.epoch } else { log.epoch..=log.epoch };
            let outage = select_all(epochs.map(|epoch| Box::pin(self.wait_for_outage(LogId { epoch, ..log }))));
            select(outage, Box::pin(wait_for_storage_failures)).await;
            has_outage.store(true, Relaxed);
            Box::pin(self.query_mirrors(query, log, &attempt, &is_useful, false)).await
        });
        let (origin_timeout, outcome) = select_biased! {
            result = origin_query.as_mut().fuse() => match result {
                Err(error @ ClientError::Timeout { .. }) if has_outage.load(Relaxed) => (Some(error), mirror_query.await?),
                result => {
                    drop(mirror_query);
                    return self.confirm_origin_result(query, log, result, &attempt, &is_useful).await;
                }
            },
            outcome = mirror_query.as_mut().fuse() => (None, outcome?),
        };
        if let Some(answers) = outcome.answers {
            session.0.outages.mirrored_logs.lock().extend(query.log);
            return Ok(answers);
        }
        let result = match origin_timeout {
            Some(error) => Err(error),
            None if outcome.has_ended_copy => {
                // The validators get one request timeout per outage to return, as they would without a mirror.
                let outage_time =
                    self.find_outage(log).map_or(Duration::ZERO, |outage| self.get_time() - outage.started_at);
                let timeout =
                    timeouts.request.saturating_sub(outage_time).max(timeouts.failover + query.server_wait * 20);
                self.limit_request(log.center, timeout, origin_query).await
            }
            None => origin_query.await,
        };
        match result {
            Err(ClientError::Timeout { .. }) if outcome.has_ended_copy => Err(ClientError::MirrorEnded(log)),
            result => self.confirm_origin_result(query, log, result, &attempt, &is_useful).await,
        }
    }

    /// Validators that are on a losing branch, on old disks or newly installed lack entries that a mirror can prove. Their
    /// refusal stands only if every other center refuses too.
    pub(crate) async fn confirm_origin_result<T, Attempt>(
        &self,
        query: Query,
        log: LogId,
        result: Result<Vec<T>, ClientError>,
        attempt: impl Fn(Arc<Channel>) -> Attempt,
        is_useful: impl Fn() -> bool,
    ) -> Result<Vec<T>, ClientError>
    where
        Attempt: Future<Output = Result<T, ClientError>>,
    {
        match &result {
            Err(ClientError::Refused(Refusal::Unavailable)) => {}
            Err(ClientError::Refused(Refusal::NotFound)) if query.asks_all => {}
            _ => return self.accept_origin_result(query, result),
        }
        match Box::pin(self.query_mirrors(query, log, attempt, is_useful, true)).await? {
            MirrorOutcome { answers: Some(answers), .. } => {
                self.get_session().0.outages.mirrored_logs.lock().extend(query.log);
                Ok(answers)
            }
            MirrorOutcome { unread_centers, .. } if unread_centers.is_empty() => result,
            MirrorOutcome { unread_centers: centers, .. } => Err(ClientError::HoldersUnread { log, centers }),
        }
    }

    fn accept_origin_result<T>(&self, query: Query, result: Result<T, ClientError>) -> Result<T, ClientError> {
        if let (Some(log), Ok(_)) = (query.log, &result) {
            let outages = &self.get_session().0.outages;
            outages.mirrored_logs.lock().remove(&log);
            if query.agreement == Agreement::Quorum {
                outages.by_log.lock().remove(&log);
            }
        }
        result
    }

    /// Asks the centers until one has a useful answer. An answer with its own proof is requested from all at once. For
    /// any other, full copies come first, and the next center is asked too whenever one is slow.
    ///
    /// With `is_origin_read`, the log's own center has refused, and every other one gets the whole request timeout.
    /// Otherwise a slow center is left out once another one's copy has ended.
    async fn query_mirrors<T, Attempt>(
        &self,
        query: Query,
        log: LogId,
        attempt: impl Fn(Arc<Channel>) -> Attempt,
        is_useful: impl Fn() -> bool,
        is_origin_read: bool,
    ) -> Result<MirrorOutcome<T>, ClientError>
    where
        Attempt: Future<Output = Result<T, ClientError>>,
    {
        let mut unread_centers = self.list_reachable_mirrors(log);
        unread_centers.retain(|center| !is_origin_read || *center != log.center);
        // The validators of a later epoch are usually down with those of `log`.
        let initial_count = match query.agreement {
            Agreement::One => usize::MAX,
            _ => 1 + usize::from(unread_centers.contains(&log.center)),
        };
        let mut centers = unread_centers.clone().into_iter();
        let mut outcome = MirrorOutcome { answers: None, has_ended_copy: false, unread_centers };
        let query_center = |center| self.query_mirror(query, log, center, &attempt).map(move |result| (center, result));
        let mut queries: FuturesUnordered<_> = centers.by_ref().take(initial_count).map(query_center).collect();
        loop {
            let finished = self.limit_time(self.get_probe_interval() * 2, queries.next()).await;
            match finished {
                Some(None) => return Ok(outcome),
                Some(Some((_, Err(error @ ClientError::ConflictingHeads { .. })))) => return Err(error),
                Some(Some((_, Ok(answers)))) if is_useful() => {
                    return Ok(MirrorOutcome { answers: Some(answers), ..outcome });
                }
                Some(Some((center, result @ (Ok(_) | Err(ClientError::Refused(_)))))) => {
                    outcome.has_ended_copy |= matches!(result, Ok(_) | Err(ClientError::Refused(Refusal::Unavailable)));
                    outcome.unread_centers.retain(|unread| *unread != center);
                }
                None if outcome.has_ended_copy && !is_origin_read && centers.len() == 0 => return Ok(outcome),
                Some(Some((_, Err(_)))) | None => {}
            }
            queries.extend(centers.next().map(query_center));
        }
    }

    pub(crate) async fn query_mirror<T, Attempt>(
        &self,
        query: Query,
        log: LogId,
        center: NodeId,
        attempt: impl Fn(Arc<Channel>) -> Attempt,
    ) -> Result<Vec<T>, ClientError>
    where
        Attempt: Future<Output = Result<T, ClientError>>,
    {
        let voters_log = self.get_session().get_current_log(center).ok();
        let asks_all = query.agreement == Agreement::One;
        let query = Query { center, log: query.log.and(voters_log), server_wait: Duration::ZERO, asks_all, ..query };
        self.query_validators(query, |channel| attempt(channel.select_mirror(log))).await
    }

    /// Returns a center of which a quorum stores every log of `retired_center` up to its closing anchor.
    async fn find_complete_mirror(&self, retired_center: NodeId) -> Option<NodeId> {
        let session = self.get_session();
        let last_log = session.get_current_log(retired_center).ok()?;
        let now = self.get_time();
        // The mirror may since have been rebuilt or restored, and would then report the end of its partial copy.
        if let Some(&(mirror, confirmed_at)) = session.0.outages.complete_mirrors.lock().get(&last_log)
            && now.saturating_sub(confirmed_at) < self.get_timeouts().request
        {
            return Some(mirror);
        }
        let head = session.get_head();
        let is_complete = |status: &ValidatorStatus| {
            head.state.chain.logs.iter().filter(|(log, _)| log.center == retired_center).all(|(log, state)| {
                let mut copies = status.mirrors.iter().filter(|copy| copy.log == *log && copy.is_full_copy());
                state.is_tail_orphaned() && copies.any(|copy| copy.size >= state.get_size())
            })
        };
        for mirror in self.list_reachable_mirrors(last_log) {
            let quorum_size = self.get_voters(session.get_current_log(mirror).ok()?).ok()?.get_quorum_size();
            let statuses =
                self.get_validator_statuses(mirror, self.get_timeouts().failover * 10).await.unwrap_or_default();
            if statuses.iter().filter(|(_, status)| status.as_ref().is_ok_and(is_complete)).count() >= quorum_size {
                session.0.outages.complete_mirrors.lock().insert(last_log, (mirror, now));
                return Some(mirror);
            }
        }
        None
    }

    /// The validators of a later epoch of the log's own center also hold a copy.
    fn list_reachable_mirrors(&self, log: LogId) -> Vec<NodeId> {
        let head = self.get_session().get_head();
        let has_successor = head.state.registry.get_current_log(log.center).is_some_and(|current| current > log);
        let mut centers = Vec::from_iter(has_successor.then_some(log.center));
        centers.extend(list_mirror_centers(&head.state.registry, log.center));
        centers.retain(|center| self.get_session().get_slots(*center).is_ok());
        centers
    }

    fn get_probe_interval(&self) -> Duration {
        (self.get_timeouts().failover * 20).min(self.get_timeouts().request / 4)
    }

    fn find_outage(&self, log: LogId) -> Option<Outage> {
        let outage = self.get_session().0.outages.by_log.lock().get(&log).copied();
        outage
            .filter(|outage| self.get_time() - outage.confirmed_at < self.get_probe_interval() * OUTAGE_LIFETIME_FACTOR)
    }

    /// The probes run in their own tasks, so that one outlasts a read that a mirror answers first.
    async fn wait_for_outage(&self, log: LogId) {
        let outages = &self.get_session().0.outages;
        let interval = self.get_probe_interval();
        loop {
            {
                let mut probe_times = outages.probe_times.lock();
                let now = self.get_time();
                if probe_times.get(&log).is_none_or(|probe_time| *probe_time <= now) {
                    probe_times.insert(log, now + interval);
                    self.start_task(self.clone().probe_validators(log));
                }
            }
            let outage = wait_until(&outages.change, || self.find_outage(log).is_some());
            if self.limit_time(interval, outage).await.is_some() {
                return;
            }
        }
    }

    async fn count_serving_validators(&self, log: LogId) -> Result<usize, ClientError> {
        let timeout = self.get_probe_interval();
        let head = self.get_session().get_head();
        if head.state.get_active_validators(log).is_some() {
            let serves_log = |status: &ValidatorStatus| status.log == log && (status.is_ready || status.is_forked);
            let statuses = self.get_validator_statuses(log.center, timeout).await?;
            return Ok(statuses.iter().filter(|(_, status)| status.as_ref().is_ok_and(serves_log)).count());
        }
        // A status describes only the newest epoch. This read waits while a validator is still fetching the closed one.
        let request = &Request::ListControlEntries { log, start_index: head.state.get_log_size(log), max_count: 1 };
        let probes = self.get_session().get_slots(log.center)?.iter().map(|slot| async move {
            let read = async { Ok(expect_response!(self.get_channel(slot).await?, request.clone(), Locations)) };
            match self.limit_request(log.center, timeout, read).await {
                Err(ClientError::Refused(refusal)) => refusal != Refusal::NotReady,
                result => result.is_ok(),
            }
        });
        Ok(join_all(probes).await.into_iter().filter(|serves_log| *serves_log).count())
    }

    async fn probe_validators(self, log: LogId) {
        let started_at = self.get_time();
        let serving_count = self.count_serving_validators(log).await.unwrap_or_default();
        let Ok(voters) = self.get_voters(log) else { return };
        let mut outages = self.get_session().0.outages.by_log.lock();
        let previous = outages
            .remove(&log)
            .filter(|outage| self.get_time() - outage.confirmed_at < self.get_timeouts().request * 2);
        if serving_count < voters.get_quorum_size() {
            let started_at = previous.map_or(started_at, |outage| outage.started_at);
            outages.insert(log, Outage { started_at, confirmed_at: self.get_time() });
            self.get_session().0.outages.change.notify(usize::MAX);
        }
    }
}
