//! Reads from the mirrors of a log while its own validators cannot answer.
//!
//! A mirror's answers carry the same proofs. But it can lack the newest entries, so it never proves an absence: where
//! it has nothing, the read fails with [`ClientError::MirrorEnded`]. The exception is the complete mirror of a retired center.

use crate::channel::{Channel, expect_response};
use crate::machine::wait_until;
use crate::query::{Agreement, Query};
use crate::{Client, ClientError, Session};
use event_listener::Event;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, select_biased};
use orbital_protocol::ledger::{Refusal, Request, ValidatorStatus, list_mirror_centers};
use orbital_protocol::{LogId, NodeId};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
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
    /// By the last log of a retired center, a center that has all of its logs.
    complete_mirrors: Mutex<BTreeMap<LogId, NodeId>>,
}

#[derive(Clone, Copy)]
struct Outage {
    started_at: Duration,
    confirmed_at: Duration,
}

impl Session {
    /// Lists the logs whose last read was answered by a mirror. Such an answer can lack the log's newest entries.
    pub fn list_mirrored_logs(&self) -> Vec<LogId> {
        self.0.outages.mirrored_logs.lock().iter().copied().collect()
    }
}

impl Client {
    /// Like [`Self::query_validators`], and asks the mirrors too during an outage. `is_useful` tells whether the
    /// mirror's answers contained anything.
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
        if session.get_head().state.registry.is_center_retired(query.center) && session.get_slots(query.center).is_err()
        {
            // A mirror holds no request, so a subscription would poll it without a pause.
            if query.server_wait.is_zero()
                && let Some(mirror) = Box::pin(self.find_complete_mirror(query.center)).await
                && let Ok(answers) = Box::pin(self.query_mirror(query, log, mirror, &attempt)).await
            {
                return Ok(answers);
            }
            let answers = Box::pin(self.query_mirrors(query, log, &attempt)).await?;
            return if is_useful() { Ok(answers) } else { Err(ClientError::MirrorEnded(log)) };
        }
        let mut origin_query = std::pin::pin!(self.query_validators(query, &attempt));
        let mut mirror_query = std::pin::pin!(async {
            if self.find_outage(log).is_none() {
                // An idle log holds a subscription's request at one validator after another.
                let slot_count = session.get_slots(log.center).map_or(0, <[_]>::len);
                self.sleep_for(self.get_probe_interval() + query.server_wait * slot_count as u32).await;
            }
            Box::pin(self.query_mirrors(query, log, &attempt)).await
        });
        let (origin_error, mirror_result) = select_biased! {
            result = origin_query.as_mut().fuse() => match result {
                Err(error @ ClientError::Timeout { .. }) if self.find_outage(log).is_some() => {
                    (Some(error), mirror_query.await)
                }
                result => return self.accept_origin_result(query, result),
            },
            result = mirror_query.as_mut().fuse() => (None, result),
        };
        match (mirror_result, origin_error) {
            (Ok(answers), _) if is_useful() => {
                session.0.outages.mirrored_logs.lock().extend(query.log);
                Ok(answers)
            }
            (Ok(_) | Err(ClientError::MirrorEnded(_)), Some(_)) => Err(ClientError::MirrorEnded(log)),
            (Ok(_) | Err(ClientError::MirrorEnded(_)), None) => {
                // The validators get one request timeout per outage to return, as they would without a mirror.
                let outage_time =
                    self.find_outage(log).map_or(Duration::ZERO, |outage| self.get_time() - outage.started_at);
                let timeout =
                    timeouts.request.saturating_sub(outage_time).max(timeouts.failover + query.server_wait * 20);
                match self.limit_time(timeout, origin_query).await {
                    None | Some(Err(ClientError::Timeout { .. })) => Err(ClientError::MirrorEnded(log)),
                    Some(result) => self.accept_origin_result(query, result),
                }
            }
            (Err(error @ ClientError::ConflictingHeads { .. }), _) | (Err(_), Some(error)) => Err(error),
            (Err(_), None) => self.accept_origin_result(query, origin_query.await),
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

    /// Waits for an outage. Then it asks the centers in turn, and the next one too whenever one is slow.
    async fn query_mirrors<T, Attempt>(
        &self,
        query: Query,
        log: LogId,
        attempt: impl Fn(Arc<Channel>) -> Attempt,
    ) -> Result<Vec<T>, ClientError>
    where
        Attempt: Future<Output = Result<T, ClientError>>,
    {
        let mut centers = self.list_reachable_mirrors(log).into_iter();
        let mut error = ClientError::UnknownCenter(log.center);
        if centers.len() > 0 {
            self.wait_for_outage(log).await;
        }
        let query_center = |center| self.query_mirror(query, log, center, &attempt);
        let mut queries = FuturesUnordered::new();
        loop {
            queries.extend(centers.next().map(query_center));
            match self.limit_time(self.get_probe_interval() * 2, queries.next()).await {
                Some(None) => return Err(error),
                Some(Some(result @ (Ok(_) | Err(ClientError::ConflictingHeads { .. })))) => return result,
                Some(Some(Err(ClientError::Refused(Refusal::Unavailable)))) => error = ClientError::MirrorEnded(log),
                Some(Some(Err(_))) | None => {}
            }
        }
    }

    async fn query_mirror<T, Attempt>(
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
        if let Some(&mirror) = session.0.outages.complete_mirrors.lock().get(&last_log) {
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
                session.0.outages.complete_mirrors.lock().insert(last_log, mirror);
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
