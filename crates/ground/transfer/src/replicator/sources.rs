//! What each source has claimed, and when it is asked again.

use crate::{LogRequest, LogSummary, SourceId};
use orbital_protocol::{Checkpoint, NodeId, Receipt, compute_quorum_size};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// One validator of a growing log is polled per interval, in turn. Two that withhold receipts add two intervals of lag.
const ORIGIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A chunk takes less, even on an idle connection, unless the link is full or has failed.
const LATE_REPLY_DURATION: Duration = Duration::from_millis(1_500);
/// How long a late reply counts as a sign of congestion.
const CONGESTION_DURATION: Duration = Duration::from_secs(5);
const MIN_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(15);

/// A deadline whose delay doubles each time that it is set.
#[derive(Default)]
struct Backoff {
    end: Duration,
    delay: Duration,
}

impl Backoff {
    fn extend_delay(&mut self, now: Duration) {
        self.delay = (2 * self.delay).clamp(MIN_BACKOFF, MAX_BACKOFF);
        self.end = now + self.delay;
    }
}

pub(super) struct Source {
    pub id: SourceId,
    /// `None` before the first answer, and after a failed request. Its receipt is verified.
    pub summary: Option<LogSummary>,
    /// The verified receipts of its branches. `None` until it has listed them or failed.
    pub branch_receipts: Option<Vec<Arc<Receipt>>>,
    /// The trees of its last list that are not stored here. `None` before its first list. A failure does not reset it.
    pub unstored_trees: Option<Vec<Checkpoint>>,
    /// It is not polled and has no `summary`. See [`Sources::update_fallback`].
    is_standby: bool,
    /// The unanswered request and the time at which it was sent.
    request: Option<(LogRequest, Duration)>,
    /// When the newest finished request for a summary was sent.
    polled_at: Option<Duration>,
    /// When its last late request ended.
    late_at: Option<Duration>,
    poll_backoff: Backoff,
    fault_backoff: Backoff,
    /// The local log holds everything that the source had certified at this time.
    matched_at: Option<Duration>,
    /// The oldest claimed size that the local log has not reached, and the time of that claim.
    unmatched_claim: Option<(u64, Duration)>,
}

impl Source {
    pub fn get_size(&self) -> u64 {
        self.summary.as_ref().map_or(0, |summary| summary.size)
    }

    /// Returns whether its last poll has failed, or a fault has followed it.
    pub fn has_failed(&self) -> bool {
        self.polled_at.is_some() && self.summary.is_none()
    }

    /// Returns whether a poll that was sent at `time` or later has been answered or has failed.
    pub fn was_polled_since(&self, time: Duration) -> bool {
        self.polled_at >= Some(time)
    }

    pub fn list_branch_receipts(&self) -> impl Iterator<Item = &Arc<Receipt>> {
        self.branch_receipts.iter().flatten()
    }

    pub fn is_idle(&self) -> bool {
        self.request.is_none()
    }

    pub fn start_request(&mut self, now: Duration, request: LogRequest) -> (SourceId, LogRequest) {
        assert!(self.is_idle(), "{} already has an unanswered request", self.id);
        self.request = Some((request.clone(), now));
        (self.id, request)
    }

    /// Returns the request that has just been answered or has failed, and when it was sent.
    pub fn finish_request(&mut self, now: Duration) -> Option<(LogRequest, Duration)> {
        let (request, sent_at) = self.request.take()?;
        if request == LogRequest::Summary {
            self.polled_at = Some(sent_at);
        }
        if now >= sent_at + LATE_REPLY_DURATION {
            self.late_at = Some(now);
        }
        Some((request, sent_at))
    }

    pub fn record_claim(&mut self, certified_size: u64) {
        self.unmatched_claim.get_or_insert((certified_size, self.polled_at.unwrap_or_default()));
    }

    pub fn record_progress(&mut self) {
        self.fault_backoff = Backoff::default();
    }

    /// Forgets the source's claims, and polls it again after a delay that grows until it supplies data.
    pub fn record_fault(&mut self, now: Duration) {
        self.summary = None;
        self.branch_receipts = Some(Vec::new());
        self.unmatched_claim = None;
        self.fault_backoff.extend_delay(now);
        self.poll_backoff.end = now;
    }

    fn get_poll_time(&self) -> Option<Duration> {
        (self.is_idle() && !self.is_standby).then(|| self.poll_backoff.end.max(self.fault_backoff.end))
    }
}

pub(super) struct Sources {
    /// The center whose validators write the log.
    origin: NodeId,
    own_center: NodeId,
    /// Only [`Self::add_source`] changes its length.
    pub list: Vec<Source>,
    indexes: BTreeMap<SourceId, usize>,
    survey_started_at: Duration,
    origin_poll_at: Duration,
    origin_cursor: usize,
}

impl Sources {
    pub fn new(origin: NodeId, own_center: NodeId) -> Self {
        let zero = Duration::ZERO;
        Self {
            origin,
            own_center,
            list: Vec::new(),
            indexes: BTreeMap::new(),
            survey_started_at: zero,
            origin_poll_at: zero,
            origin_cursor: 0,
        }
    }

    pub fn add_source(&mut self, id: SourceId) {
        if *self.indexes.entry(id).or_insert(self.list.len()) == self.list.len() {
            self.list.push(Source {
                id,
                summary: None,
                branch_receipts: None,
                unstored_trees: None,
                is_standby: false,
                request: None,
                polled_at: None,
                late_at: None,
                poll_backoff: Backoff::default(),
                fault_backoff: Backoff::default(),
                matched_at: None,
                unmatched_claim: None,
            });
        }
    }

    /// A mirror uses the sources at third centers only while a quorum of the origin has failed or lacks `anchor_size`
    /// entries. So a faulty third center cannot slow down the copy of a healthy one.
    pub fn update_fallback(&mut self, anchor_size: u64) {
        if self.origin == self.own_center {
            return;
        }
        let origins = self.list.iter().filter(|source| source.id.center == self.origin);
        let lacks_anchor =
            |source: &&Source| source.has_failed() || (source.summary.is_some() && source.get_size() < anchor_size);
        let needs_fallback = origins.clone().filter(lacks_anchor).count() >= compute_quorum_size(origins.count());
        for source in self.list.iter_mut().filter(|source| ![self.origin, self.own_center].contains(&source.id.center))
        {
            source.is_standby = !needs_fallback;
            if source.is_standby {
                source.summary = None;
                source.branch_receipts = None;
                source.polled_at = None;
                source.poll_backoff = Backoff::default();
            }
        }
    }

    pub fn find_source(&mut self, id: SourceId) -> Option<&mut Source> {
        self.indexes.get(&id).map(|index| &mut self.list[*index])
    }

    pub fn is_idle(&self, id: SourceId) -> bool {
        self.indexes.get(&id).is_some_and(|index| self.list[*index].is_idle())
    }

    pub fn find_largest_receipt(&self, is_candidate: impl Fn(&Receipt) -> bool) -> Option<&Receipt> {
        let receipts = self.list.iter().filter_map(|source| source.summary.as_ref()?.receipt.as_deref());
        receipts.filter(|receipt| is_candidate(receipt)).max_by_key(|receipt| receipt.checkpoint.size)
    }

    /// Counts the validators of the origin that have recently answered late.
    pub fn count_late_origins(&self, now: Duration) -> usize {
        let origins = self.list.iter().filter(|source| source.id.center == self.origin);
        origins.filter_map(|source| source.late_at).filter(|late_at| now < *late_at + CONGESTION_DURATION).count()
    }

    pub fn has_request(&self, request: &LogRequest) -> bool {
        self.list.iter().any(|source| source.request.as_ref().is_some_and(|(unanswered, _)| unanswered == request))
    }

    /// Asks every source for its summary again.
    pub fn start_survey(&mut self, now: Duration) {
        self.survey_started_at = now;
        self.list.iter_mut().for_each(|source| source.poll_backoff = Backoff::default());
    }

    /// Returns whether every source has answered or failed since the survey started, or is excluded for a fault.
    pub fn is_survey_finished(&self, now: Duration) -> bool {
        let is_finished =
            |source: &Source| source.was_polled_since(self.survey_started_at) || now < source.fault_backoff.end;
        self.list.iter().all(|source| source.is_standby || is_finished(source))
    }

    /// Lists the sources that are not on standby.
    pub fn list_polled_sources(&self) -> impl Iterator<Item = &Source> {
        self.list.iter().filter(|source| !source.is_standby)
    }

    pub fn has_all_branch_lists(&self) -> bool {
        self.list_polled_sources().all(|source| source.branch_receipts.is_some())
    }

    /// Returns whether a quorum of the sources at `center` has stated what it holds.
    pub fn has_quorum_answered(&self, center: NodeId) -> bool {
        let sources = self.list.iter().filter(|source| source.id.center == center);
        sources.clone().filter(|source| source.summary.is_some()).count() >= compute_quorum_size(sources.count())
    }

    /// Returns the due requests for summaries. `is_growing` adds the frequent polls of the origin.
    pub fn start_polls(&mut self, now: Duration, is_growing: bool) -> Vec<(SourceId, LogRequest)> {
        let mut requests = Vec::new();
        for source in self.list.iter_mut().filter(|source| source.get_poll_time().is_some_and(|time| time <= now)) {
            source.poll_backoff.extend_delay(now);
            requests.push(source.start_request(now, LogRequest::Summary));
        }
        if is_growing && self.origin_poll_at <= now {
            self.origin_poll_at = now + ORIGIN_POLL_INTERVAL;
            let is_usable = |source: &Source| {
                source.id.center == self.origin && source.is_idle() && source.fault_backoff.end <= now
            };
            let mut indexes = (0..self.list.len()).map(|offset| (self.origin_cursor + offset) % self.list.len());
            if let Some(index) = indexes.find(|index| is_usable(&self.list[*index])) {
                self.origin_cursor = index + 1;
                requests.push(self.list[index].start_request(now, LogRequest::Summary));
            }
        }
        requests
    }

    pub fn get_poll_deadline(&self, is_growing: bool) -> Option<Duration> {
        let poll_times = self.list.iter().filter_map(Source::get_poll_time);
        let origins =
            self.list.iter().filter(|source| is_growing && source.id.center == self.origin && source.is_idle());
        poll_times.chain(origins.map(|source| source.fault_backoff.end.max(self.origin_poll_at))).min()
    }

    pub fn list_idle_sources(&self, is_candidate: impl Fn(&Source) -> bool) -> Vec<SourceId> {
        self.list.iter().filter(|source| source.is_idle() && is_candidate(source)).map(|source| source.id).collect()
    }

    pub fn match_claims(&mut self, certified_size: u64) {
        for source in &mut self.list {
            if let Some((_, claimed_at)) = source.unmatched_claim.take_if(|(size, _)| *size <= certified_size) {
                source.matched_at = Some(claimed_at);
            }
        }
    }

    /// Returns the newest time at which an honest validator of the origin had certified nothing that is missing here.
    pub fn compute_matched_time(&self) -> Option<Duration> {
        let origins = self.list.iter().filter(|source| source.id.center == self.origin);
        let mut times: Vec<_> = origins.map(|source| source.matched_at).collect();
        times.sort();
        times.get(compute_quorum_size(times.len()).saturating_sub(1)).copied().flatten()
    }
}
