//! What other centers hold of a log that this validator writes.
//!
//! After a start every one of their validators is asked once, since its receipt can prove that this disk is old. Later
//! the mirrors are asked only while they lack an anchor that is due.

use crate::SourceId;
use orbital_protocol::{NodeId, ValidatorId, compute_quorum_size};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// The longest time for which a start waits for validators and gateways that do not answer.
pub const SURVEY_TIMEOUT: Duration = Duration::from_secs(3);
/// Between these bounds, a mirror is polled after a quarter of the time for which it has been behind.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(25);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// What the mirrors' validators claim to hold. Two faulty ones per center can neither raise nor withhold a value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MirrorProgress {
    /// An honest validator of another center has held this many entries.
    pub confirmed_size: u64,
    /// The largest size to anchor. `None` if no mirror makes progress.
    pub anchor_limit: Option<u64>,
    /// Since when `confirmed_size` has been below an anchor that is due.
    pub unconfirmed_since: Option<Duration>,
}

#[derive(Default)]
struct RemoteCopy {
    /// Whether its center was ever assigned the log, or it has claimed a copy.
    is_mirror: bool,
    /// `None` before the first answer.
    size: Option<u64>,
    /// When its last request was answered or failed.
    polled_at: Option<Duration>,
    /// Since when it has lacked the awaited size without growing.
    stalled_since: Option<Duration>,
}

pub(super) struct MirrorMonitor {
    /// `None` if anchors do not wait for a mirror.
    stall_timeout: Option<Duration>,
    copies: BTreeMap<SourceId, RemoteCopy>,
    /// The centers with a copy that is a mirror. The others matter only until they have been polled once.
    mirror_centers: BTreeSet<NodeId>,
    unpolled_sources: BTreeSet<SourceId>,
    survey_started_at: Option<Duration>,
    awaited_size: u64,
    /// Since when any mirror's validator has lacked the awaited size.
    polling_since: Duration,
    /// The oldest awaited size that is not confirmed, and when it became due.
    unconfirmed: Option<(u64, Duration)>,
    /// The time of the last poll. Timeouts up to it have taken effect.
    polled_at: Duration,
}

impl MirrorMonitor {
    pub fn new(stall_timeout: Option<Duration>) -> Self {
        Self {
            stall_timeout,
            copies: BTreeMap::new(),
            mirror_centers: BTreeSet::new(),
            unpolled_sources: BTreeSet::new(),
            survey_started_at: None,
            awaited_size: 0,
            polling_since: Duration::ZERO,
            unconfirmed: None,
            polled_at: Duration::ZERO,
        }
    }

    pub fn add_source(&mut self, id: SourceId, is_assigned: bool) {
        let copy = self.copies.entry(id).or_default();
        copy.is_mirror |= is_assigned;
        self.mirror_centers.extend(is_assigned.then_some(id.center));
        self.unpolled_sources.extend(copy.polled_at.is_none().then_some(id));
    }

    pub fn start_survey(&mut self, now: Duration) {
        self.survey_started_at = Some(now);
    }

    pub fn is_survey_finished(&self, now: Duration) -> bool {
        self.survey_started_at
            .is_some_and(|started_at| now >= started_at + SURVEY_TIMEOUT || self.unpolled_sources.is_empty())
    }

    pub fn await_size(&mut self, now: Duration, size: u64) {
        if !self.is_enabled() {
            return;
        }
        if size > self.awaited_size {
            self.awaited_size = size;
            self.polling_since = now;
        }
        for &center in &self.mirror_centers {
            for (_, copy) in self.copies.range_mut(get_source_range(center)) {
                if copy.is_mirror && copy.size.unwrap_or(0) < self.awaited_size {
                    copy.stalled_since.get_or_insert(now);
                }
            }
        }
        self.update_unconfirmed(now);
    }

    /// `size` is `None` if the request has failed.
    pub fn record_reply(&mut self, now: Duration, id: SourceId, size: Option<u64>) {
        let Some(copy) = self.copies.get_mut(&id) else { return };
        copy.polled_at = Some(now);
        self.unpolled_sources.remove(&id);
        let Some(size) = size else { return };
        if size > copy.size.unwrap_or(0) {
            copy.is_mirror = true;
            self.mirror_centers.insert(id.center);
            copy.stalled_since = (size < self.awaited_size).then_some(now);
        }
        copy.size = Some(size);
        self.update_unconfirmed(now);
    }

    pub fn list_due_sources(&mut self, now: Duration) -> Vec<SourceId> {
        self.polled_at = now;
        self.list_poll_times().filter(|(_, time)| *time <= now).map(|(id, _)| id).collect()
    }

    pub fn get_deadline(&self, is_idle: impl Fn(SourceId) -> bool) -> Option<Duration> {
        let poll_times = self.list_poll_times().filter(|(id, _)| is_idle(*id)).map(|(_, time)| time);
        let survey_end = match self.is_survey_finished(self.polled_at) {
            true => None,
            false => self.survey_started_at.map(|started_at| started_at + SURVEY_TIMEOUT),
        };
        let stall_times = self.list_mirror_copies().filter_map(|(_, copy)| self.get_stall_time(copy));
        poll_times.chain(survey_end).chain(stall_times.filter(|time| *time > self.polled_at)).min()
    }

    /// Returns `None` if anchors do not wait for a mirror.
    pub fn compute_progress(&self, now: Duration) -> Option<MirrorProgress> {
        self.is_enabled().then(|| MirrorProgress {
            confirmed_size: self.compute_confirmed_size(),
            anchor_limit: self.list_centers().filter_map(|copies| self.compute_anchor_limit(now, &copies)).max(),
            unconfirmed_since: self.unconfirmed.map(|(_, since)| since),
        })
    }

    fn is_enabled(&self) -> bool {
        self.stall_timeout.is_some() && !self.copies.is_empty()
    }

    fn update_unconfirmed(&mut self, now: Duration) {
        let confirmed_size = self.compute_confirmed_size();
        self.unconfirmed.take_if(|(size, _)| *size <= confirmed_size);
        if confirmed_size < self.awaited_size {
            self.unconfirmed.get_or_insert((self.awaited_size, now));
        }
    }

    fn list_poll_times(&self) -> impl Iterator<Item = (SourceId, Duration)> {
        let get_poll_time = |copy: &RemoteCopy| {
            let polled_at = copy.polled_at?;
            let interval =
                (polled_at.saturating_sub(self.polling_since) / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
            let interval = if self.is_advancing(polled_at, copy) { interval } else { MAX_POLL_INTERVAL };
            (copy.is_mirror && (copy.size.is_none() || copy.stalled_since.is_some())).then_some(polled_at + interval)
        };
        let survey_polls =
            self.survey_started_at.into_iter().flat_map(|time| self.unpolled_sources.iter().map(move |id| (*id, time)));
        survey_polls.chain(self.list_mirror_copies().filter_map(move |(id, copy)| Some((*id, get_poll_time(copy)?))))
    }

    fn list_mirror_copies(&self) -> impl Iterator<Item = (&SourceId, &RemoteCopy)> {
        self.mirror_centers.iter().flat_map(|center| self.copies.range(get_source_range(*center)))
    }

    fn get_stall_time(&self, copy: &RemoteCopy) -> Option<Duration> {
        Some(copy.stalled_since? + self.stall_timeout?)
    }

    fn is_advancing(&self, now: Duration, copy: &RemoteCopy) -> bool {
        copy.is_mirror && self.get_stall_time(copy).is_none_or(|stall_time| now < stall_time)
    }

    /// Lists the copies of each mirror center, largest first.
    fn list_centers(&self) -> impl Iterator<Item = Vec<&RemoteCopy>> {
        self.mirror_centers.iter().map(|center| {
            let mut copies = Vec::from_iter(self.copies.range(get_source_range(*center)).map(|(_, copy)| copy));
            copies.sort_by_key(|copy| std::cmp::Reverse(copy.size));
            copies
        })
    }

    fn compute_confirmed_size(&self) -> u64 {
        self.list_centers().filter_map(|copies| copies[get_fault_count(&copies)].size).max().unwrap_or(0)
    }

    /// A quorum's copies can confirm each other's signatures. If fewer validators advance, one honest copy must do.
    fn compute_anchor_limit(&self, now: Duration, copies: &[&RemoteCopy]) -> Option<u64> {
        let advancing_count = copies.iter().filter(|copy| self.is_advancing(now, copy)).count();
        let required_counts = [compute_quorum_size(copies.len()), get_fault_count(copies) + 1];
        let required_count = required_counts.into_iter().find(|count| *count <= advancing_count)?;
        Some(copies[required_count - 1].size.unwrap_or(0))
    }
}

fn get_source_range(center: NodeId) -> std::ops::RangeInclusive<SourceId> {
    SourceId { center, number: ValidatorId(0) }..=SourceId { center, number: ValidatorId(u8::MAX) }
}

fn get_fault_count(copies: &[&RemoteCopy]) -> usize {
    copies.len() - compute_quorum_size(copies.len())
}
