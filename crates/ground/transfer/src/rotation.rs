//! Decides which sources are asked for data, and when.
//!
//! The sources take turns. A request is repeated to an idle source once it has lasted twice as long as that source's
//! own requests do, or as an honest source's. So one honest holder suffices to bound what any other can delay. A source
//! that is overtaken, or sends less than it should, gets no new work for eight such timeouts. No source can earn a
//! lasting preference.

use crate::{SourceId, window::MAX_WINDOW_CHUNK_COUNT};
use orbital_protocol::{NodeId, compute_quorum_size};
use std::time::Duration;

/// TCP restarts slowly on an idle connection, so turns are long.
const MAX_TURN_REQUEST_COUNT: u32 = 16;
const INITIAL_POLL_DURATION: Duration = Duration::from_millis(150);
/// An idle TCP connection over the WAN needs about this many round trips for a chunk.
const SLOW_START_ROUND_TRIP_COUNT: u32 = 7;
/// Added to each timeout, for the scheduling of threads at both ends.
const SCHEDULING_ALLOWANCE: Duration = Duration::from_millis(20);
/// If more sources are late than can be faulty, the network is the cause, and each further one gets this much longer.
const CONGESTION_BACKOFF_FACTOR: u32 = 8;
const SUSPENSION_TIMEOUT_COUNT: u32 = 8;
const MAX_SUSPENSION: Duration = Duration::from_secs(30);

struct SourceTiming {
    id: SourceId,
    /// When its unanswered request was sent.
    requested_at: Option<Duration>,
    /// Of its recent requests. It follows a rise at once, and at most halves per request.
    duration: Option<Duration>,
    /// Of its last poll, which is about a round trip.
    poll_duration: Duration,
    turn_request_count: u32,
    suspended_until: Duration,
}

pub(crate) struct SourceRotation {
    own_center: NodeId,
    /// In the order of their turns.
    queue: Vec<SourceTiming>,
}

impl SourceRotation {
    pub fn new(own_center: NodeId) -> Self {
        Self { own_center, queue: Vec::new() }
    }

    pub fn add_source(&mut self, id: SourceId) {
        if self.queue.iter().all(|timing| timing.id != id) {
            let suspended_until = Duration::ZERO;
            self.queue.push(SourceTiming {
                id,
                requested_at: None,
                duration: None,
                poll_duration: INITIAL_POLL_DURATION,
                turn_request_count: 0,
                suspended_until,
            });
        }
    }

    /// Returns how many sources of `center` can be faulty.
    pub fn get_fault_count(&self, center: NodeId) -> usize {
        let source_count = self.queue.iter().filter(|timing| timing.id.center == center).count();
        let validator_count = source_count + usize::from(center == self.own_center);
        validator_count.saturating_sub(compute_quorum_size(validator_count))
    }

    /// Returns the least time between two requests for full chunks to `center`. Chunks that share a link and start
    /// together also end together, and the link would then be idle for a round trip.
    pub fn compute_pacing_interval(&self, center: NodeId) -> Duration {
        if center == self.own_center {
            return Duration::ZERO;
        }
        let shortest_duration = self.list_durations(center).first().copied().unwrap_or_default();
        shortest_duration / (MAX_WINDOW_CHUNK_COUNT as u32 + 1)
    }

    /// Returns whether the source is suspended, or has left a request unanswered beyond its own timeout.
    pub fn is_suspended(&self, now: Duration, source: SourceId) -> bool {
        let timing = &self.queue[self.find_index(source)];
        let is_overdue = |requested_at| now >= requested_at + self.compute_chunk_timeout(source, 1);
        now < timing.suspended_until || timing.requested_at.is_some_and(is_overdue)
    }

    /// Selects one of the idle `candidates`.
    pub fn select_source(&self, now: Duration, candidates: &[SourceId]) -> Option<SourceId> {
        let timings = self.queue.iter().filter(|timing| candidates.contains(&timing.id));
        Some(timings.min_by_key(|timing| now < timing.suspended_until)?.id)
    }

    /// Returns how long the last of `late_count` sources of `center` may take for a small answer before another is asked.
    pub fn compute_page_timeout(&self, center: NodeId, late_count: usize) -> Duration {
        let shortest_duration = self.list_durations(center).first().copied();
        self.compute_timeout(shortest_duration.unwrap_or(INITIAL_POLL_DURATION), center, late_count)
    }

    /// Returns how long the last of `late_count` sources may take for a chunk before `substitute` is asked too.
    pub fn compute_chunk_timeout(&self, substitute: SourceId, late_count: usize) -> Duration {
        let SourceTiming { duration, poll_duration, .. } = self.queue[self.find_index(substitute)];
        let center = substitute.center;
        // The substitute may have been measured before the link became busy.
        let honest_duration = self.list_durations(center).into_iter().nth_back(self.get_fault_count(center));
        let duration = duration.unwrap_or(poll_duration).max(honest_duration.unwrap_or_default());
        let timeout = self.compute_timeout(duration, center, late_count);
        if center == self.own_center { timeout } else { timeout.max(SLOW_START_ROUND_TRIP_COUNT * poll_duration) }
    }

    pub fn start_request(&mut self, now: Duration, source: SourceId) {
        let timing = self.get_timing(source);
        timing.requested_at = Some(now);
        timing.turn_request_count += 1;
        if timing.turn_request_count == MAX_TURN_REQUEST_COUNT {
            self.end_turn(source);
        }
    }

    /// Returns the duration of the request, if [`Self::start_request`] has started one.
    pub fn finish_request(&mut self, now: Duration, source: SourceId, is_answered: bool) -> Option<Duration> {
        let timing = self.get_timing(source);
        let duration = now - timing.requested_at.take()?;
        // A failure shows only that an answer would have taken longer.
        let earlier_duration = timing.duration.map(|earlier| if is_answered { earlier / 2 } else { earlier });
        timing.duration = earlier_duration.max(Some(duration));
        Some(duration)
    }

    pub fn record_poll(&mut self, source: SourceId, duration: Duration) {
        self.get_timing(source).poll_duration = duration;
    }

    pub fn end_turn(&mut self, source: SourceId) {
        let index = self.find_index(source);
        self.queue[index].turn_request_count = 0;
        self.queue[index..].rotate_left(1);
    }

    pub fn suspend_source(&mut self, now: Duration, source: SourceId) {
        let timeout = self.compute_chunk_timeout(source, 1);
        self.get_timing(source).suspended_until = now + MAX_SUSPENSION.min(SUSPENSION_TIMEOUT_COUNT * timeout);
        self.end_turn(source);
    }

    fn compute_timeout(&self, duration: Duration, center: NodeId, late_count: usize) -> Duration {
        let excess_count = late_count.saturating_sub(self.get_fault_count(center));
        (2 * duration + SCHEDULING_ALLOWANCE) * CONGESTION_BACKOFF_FACTOR.pow(excess_count.min(3) as u32)
    }

    /// Lists the measured durations of the sources of `center`, shortest first.
    fn list_durations(&self, center: NodeId) -> Vec<Duration> {
        let timings = self.queue.iter().filter(|timing| timing.id.center == center);
        let mut durations: Vec<_> = timings.filter_map(|timing| timing.duration).collect();
        durations.sort();
        durations
    }

    fn find_index(&self, source: SourceId) -> usize {
        self.queue.iter().position(|timing| timing.id == source).expect("the source was added")
    }

    fn get_timing(&mut self, source: SourceId) -> &mut SourceTiming {
        let index = self.find_index(source);
        &mut self.queue[index]
    }
}
