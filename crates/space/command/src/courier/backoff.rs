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
}

impl PassHistory {
    pub fn record_pass(&mut self, now: MissionTime) {
        // After a step back of the clock, these passes would count as later than new data.
        self.start_times.retain(|start| *start <= now);
        self.start_times.truncate(MAX_INTERVAL);
        self.start_times.push_front(now);
        self.pass_count += 1;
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
