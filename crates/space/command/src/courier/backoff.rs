//! Limits how often data is repeated to a peer that does not answer, and may be dead.

use orbital_protocol::MissionTime;
use std::collections::VecDeque;

/// Data older than this many passes is repeated once in this many passes.
const MAX_INTERVAL: usize = 16;

/// The most recent passes with one peer, including the current one.
#[derive(Default)]
pub struct PassHistory {
    start_times: VecDeque<MissionTime>,
    pass_count: usize,
    /// When the peer's most recent inventories arrived.
    answer_times: VecDeque<MissionTime>,
}

impl PassHistory {
    pub fn record_pass(&mut self, now: MissionTime) {
        push_time(&mut self.start_times, now);
        self.pass_count += 1;
    }

    pub fn record_answer(&mut self, now: MissionTime) {
        push_time(&mut self.answer_times, now);
    }

    pub fn count_answered_passes_since(&self, time: MissionTime) -> usize {
        self.answer_times.iter().filter(|answer_time| **answer_time >= time).count()
    }

    pub fn get_pass_count(&self) -> usize {
        self.pass_count
    }

    /// Returns whether the current pass is the 1st, 2nd, 4th, 8th or 16th since `received_at`, or a later multiple.
    pub fn is_repetition_due(&self, received_at: MissionTime) -> bool {
        match self.start_times.iter().filter(|start| **start >= received_at).count() {
            pass_count @ ..=MAX_INTERVAL => pass_count.max(1).is_power_of_two(),
            _ => self.pass_count.is_multiple_of(MAX_INTERVAL),
        }
    }
}

fn push_time(times: &mut VecDeque<MissionTime>, now: MissionTime) {
    // After a step back of the clock, these passes would count as later than new data.
    times.retain(|time| *time <= now);
    times.truncate(MAX_INTERVAL);
    times.push_front(now);
}
