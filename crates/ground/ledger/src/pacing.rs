//! Decides when a leader proposes a small block although its parent is not applied.
//!
//! A block costs every validator the same signatures, packets and syncs, however small it is. Where a round of votes is
//! mostly that work, further blocks only queue. Where it is mostly the network's delay, they shorten the wait for a block.
//! The fastest recent round tells the two apart, because a busy core or disk hardly lengthens it.

use std::{collections::VecDeque, time::Duration};

/// Above this weight in flight, the payload decides the time of a round and the size of the next block.
pub(crate) const MAX_PACED_WEIGHT: usize = 64 << 10;
const MIN_SAMPLE_COUNT: usize = 8;
const MAX_SAMPLE_COUNT: usize = 128;
/// With 42 validators on one machine the fastest round takes up to 0.8 ms. See `journal/ground-latency.md`.
const MIN_NETWORK_ROUND_TRIP: Duration = Duration::from_micros(1_500);
/// Above this, a small block waits for its parent's certificate. With a deeper pipeline the send window would take the
/// latency of light load for its base and stay closed, and the followers would be late to detect a slow leader.
const MAX_PIPELINED_ROUND_TRIP: Duration = Duration::from_millis(5);
const BLOCK_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct BlockPacer {
    /// The height and the time of each small proposal that is not locked yet, oldest first.
    proposals: VecDeque<(u64, Duration)>,
    proposed_at: Duration,
    /// The newest times from such a proposal to its prepare certificate.
    round_trips: VecDeque<Duration>,
}

impl BlockPacer {
    pub fn record_proposal(&mut self, now: Duration, height: u64, weight: usize) {
        self.proposals.retain(|(other_height, _)| *other_height < height);
        self.proposals.extend((weight <= MAX_PACED_WEIGHT).then_some((height, now)));
        self.proposed_at = now;
    }

    pub fn record_lock(&mut self, now: Duration, height: u64) {
        while let Some((_, proposed_at)) = self.proposals.pop_front_if(|(other_height, _)| *other_height <= height) {
            self.round_trips.truncate(MAX_SAMPLE_COUNT - 1);
            self.round_trips.push_front(now - proposed_at);
        }
    }

    /// No timer is needed: the votes of the blocks in flight cause the next call.
    pub fn is_block_due(&self, now: Duration, is_parent_certified: bool) -> bool {
        if self.round_trips.len() < MIN_SAMPLE_COUNT {
            return false;
        }
        let fastest = self.round_trips.iter().min();
        let Some(&round_trip) = fastest.filter(|round_trip| **round_trip >= MIN_NETWORK_ROUND_TRIP) else {
            return false;
        };
        is_parent_certified || (round_trip <= MAX_PIPELINED_ROUND_TRIP && now >= self.proposed_at + BLOCK_INTERVAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_one_block_in_flight_while_any_recent_round_was_fast() {
        let mut pacer = BlockPacer::default();
        let mut now = Duration::ZERO;
        for height in 0..=MAX_SAMPLE_COUNT as u64 {
            assert!(!pacer.is_block_due(now, true), "height is {height}");
            pacer.record_proposal(now, height, 1);
            now += Duration::from_micros(if height == 0 { 400 } else { 3_000 });
            pacer.record_lock(now, height);
        }
        assert!(pacer.is_block_due(now, false));
    }
}
