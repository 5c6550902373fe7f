//! Decides which source is asked for data, by what each one delivers.
//!
//! The sources take turns. A turn has a time budget, which waiting spends and verified data refills at half the typical
//! rate. When it runs out, the next source is asked too. So whatever a faulty source sends, and whenever, it either
//! delivers at half the typical rate or loses its turn within two typical requests, and an honest turn lasts sixteen.
//! No reputation outlasts a turn, so none can be earned and then abused.

use crate::SourceId;
use orbital_protocol::{NodeId, compute_quorum_size};
use std::time::Duration;

/// A change of source can waste the chunk that the driver has requested ahead, so turns are long.
const MAX_TURN_REQUEST_COUNT: u32 = 16;
/// The typical duration of a request until more sources than can be faulty have been measured.
const INITIAL_REQUEST_DURATION: Duration = Duration::from_millis(500);
/// Added once per turn, for the scheduling of threads at both ends.
const SCHEDULING_ALLOWANCE: Duration = Duration::from_millis(20);
/// If more sources are late than can be faulty, the network is the cause, and each further one gets this much longer.
const CONGESTION_BACKOFF_FACTOR: u32 = 8;

struct SourceTiming {
    id: SourceId,
    /// When its unanswered request was sent.
    requested_at: Option<Duration>,
    /// Of the requests in its last turn. The longest one is a whole chunk that was not requested ahead.
    longest_duration: Option<Duration>,
    is_first_request: bool,
}

struct Turn {
    source: SourceId,
    budget: Duration,
    request_count: u32,
}

pub(crate) struct SourceRotation {
    own_center: NodeId,
    /// In the order of their next turns.
    queue: Vec<SourceTiming>,
    turn: Option<Turn>,
}

impl SourceRotation {
    pub fn new(own_center: NodeId) -> Self {
        Self { own_center, queue: Vec::new(), turn: None }
    }

    pub fn add_source(&mut self, id: SourceId) {
        if self.queue.iter().all(|timing| timing.id != id) {
            self.queue.push(SourceTiming { id, requested_at: None, longest_duration: None, is_first_request: true });
        }
    }

    /// Returns how many sources of `center` can be faulty.
    pub fn get_fault_count(&self, center: NodeId) -> usize {
        let source_count = self.queue.iter().filter(|timing| timing.id.center == center).count();
        let validator_count = source_count + usize::from(center == self.own_center);
        validator_count.saturating_sub(compute_quorum_size(validator_count))
    }

    /// Selects one of the idle `candidates`, and returns it with the time at which to ask another. `late_count` is the
    /// number of sources that have not answered the same request.
    pub fn start_request(
        &mut self,
        now: Duration,
        candidates: &[SourceId],
        late_count: usize,
    ) -> Option<(SourceId, Duration)> {
        if !self.can_continue_turn(now, candidates) {
            self.start_turn(now, candidates)?;
        }
        let turn = self.turn.as_mut().expect("a turn has started");
        turn.request_count += 1;
        let Turn { source, budget, request_count } = *turn;
        let timing = self.get_timing(source);
        timing.requested_at = Some(now);
        timing.is_first_request = request_count == 1;
        let excess_count = (late_count + 1).saturating_sub(self.get_fault_count(source.center));
        Some((source, now + budget * CONGESTION_BACKOFF_FACTOR.pow(excess_count.min(3) as u32)))
    }

    /// Charges the source for the time of its request, if [`Self::start_request`] has started one.
    pub fn finish_request(&mut self, now: Duration, source: SourceId, is_answered: bool) {
        let timing = self.get_timing(source);
        let Some(requested_at) = timing.requested_at.take() else { return };
        let duration = now - requested_at;
        // A failure shows only that an answer would have taken longer.
        if timing.is_first_request && is_answered {
            timing.longest_duration = None;
        }
        timing.longest_duration = timing.longest_duration.max(Some(duration));
        if let Some(turn) = self.find_turn(source) {
            turn.budget = turn.budget.saturating_sub(duration);
        }
    }

    /// Credits the source with verified data. `fraction` is its share of a whole answer.
    pub fn record_delivery(&mut self, now: Duration, source: SourceId, fraction: f64) {
        let allowance = 2 * self.compute_typical_duration(now, source.center);
        if let Some(turn) = self.find_turn(source) {
            turn.budget += allowance.mul_f64(fraction.min(1.0));
            turn.budget = turn.budget.min(2 * allowance + SCHEDULING_ALLOWANCE);
        }
    }

    pub fn end_turn(&mut self) {
        self.turn = None;
    }

    /// A turn ends early while a candidate is unmeasured, since the typical duration may be a faulty source's.
    fn can_continue_turn(&self, now: Duration, candidates: &[SourceId]) -> bool {
        let Some(turn) = &self.turn else { return false };
        candidates.contains(&turn.source)
            && turn.request_count < MAX_TURN_REQUEST_COUNT
            && turn.budget > self.compute_typical_duration(now, turn.source.center)
            && self.queue.iter().all(|timing| timing.longest_duration.is_some() || !candidates.contains(&timing.id))
    }

    fn start_turn(&mut self, now: Duration, candidates: &[SourceId]) -> Option<()> {
        let index = self.queue.iter().position(|timing| candidates.contains(&timing.id))?;
        let source = self.queue[index].id;
        self.queue[index..].rotate_left(1);
        let budget = 2 * self.compute_typical_duration(now, source.center) + SCHEDULING_ALLOWANCE;
        self.turn = Some(Turn { source, budget, request_count: 0 });
        Some(())
    }

    /// A source of the own center must also keep up with those of any other, in case only faulty ones have been measured.
    fn compute_typical_duration(&self, now: Duration, center: NodeId) -> Duration {
        let duration = self.compute_median_duration(now, center);
        if center != self.own_center {
            return duration;
        }
        let last_remote =
            self.queue.iter().rfind(|timing| timing.id.center != center && timing.longest_duration.is_some());
        last_remote.map_or(duration, |timing| duration.min(self.compute_median_duration(now, timing.id.center)))
    }

    /// Returns the median of the center's sources, or a lower value if faulty sources could have raised it.
    fn compute_median_duration(&self, now: Duration, center: NodeId) -> Duration {
        let timings = self.queue.iter().filter(|timing| timing.id.center == center);
        let mut durations: Vec<_> = timings
            .filter_map(|timing| timing.longest_duration.max(timing.requested_at.map(|time| now - time)))
            .collect();
        durations.sort();
        match durations.len().checked_sub(self.get_fault_count(center) + 1) {
            Some(honest_index) => durations[honest_index.min(durations.len() / 2)],
            None => durations.into_iter().fold(INITIAL_REQUEST_DURATION, Duration::min),
        }
    }

    fn get_timing(&mut self, source: SourceId) -> &mut SourceTiming {
        self.queue.iter_mut().find(|timing| timing.id == source).expect("the source was added")
    }

    fn find_turn(&mut self, source: SourceId) -> Option<&mut Turn> {
        self.turn.as_mut().filter(|turn| turn.source == source)
    }
}
