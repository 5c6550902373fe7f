//! Detects a leader that is alive, but much slower than its followers.
//!
//! For each block, a follower compares two times. The *turnaround*, from sending a submission to seeing it proposed,
//! depends on the leader. The *voting time*, from then to the commit, needs no message of the leader, and shows what
//! the center's network and disks can do. A healthy turnaround is two messages and at most one voting time.
//!
//! The voting time also sets the least timeout, so that votes that queue behind payloads cause no view change.

use crate::batch::estimate_transmission_time;
use std::{collections::BTreeMap, time::Duration};

const MAX_TURNAROUND_RATIO: u32 = 3;
/// The turnaround may exceed that ratio by the timeout over this. The timeout doubles with each view change, so a center
/// in which every leader seems slow stops replacing them.
const TOLERANCE_DIVISOR: u32 = 30;
/// The leader must be slow for this many timeouts.
const OBSERVATION_TIMEOUT_COUNT: u32 = 6;
/// A slow block adds 1 to the score and any other subtracts this, so the score rises only if most blocks are slow.
const FAST_BLOCK_SCORE: u32 = 2;
const COMPLAINT_SCORE: u32 = 6;
const MAX_SCORE: u32 = 12;
const TIMEOUT_VOTING_TIME_COUNT: u32 = 6;

#[derive(Default)]
pub(crate) struct TurnaroundMonitor {
    /// The arrival time and the turnaround of uncommitted proposals, by height.
    proposals: BTreeMap<u64, (Duration, Option<Duration>)>,
    /// It follows an increase at once, and a decrease by an eighth per block.
    voting_time: Duration,
    score: u32,
    /// The first and the last slow commit since the score was zero.
    slow_period: Option<(Duration, Duration)>,
}

impl TurnaroundMonitor {
    /// A retransmission is not measured.
    pub fn record_proposal(&mut self, now: Duration, height: u64, turnaround: Option<Duration>) {
        self.proposals.entry(height).or_insert((now, turnaround));
    }

    pub fn record_commit(&mut self, now: Duration, height: u64, weight: usize, timeout: Duration) {
        let proposal = self.proposals.remove(&height);
        self.proposals.retain(|other_height, _| *other_height > height);
        let Some((arrived_at, turnaround)) = proposal else { return };
        // Without the limit by weight, a leader could raise its own timeout by sending small proposals unevenly.
        let voting_time = (now - arrived_at).min(estimate_transmission_time(weight));
        self.voting_time = voting_time.max((self.voting_time * 7 + voting_time) / 8);
        let Some(turnaround) = turnaround else { return };
        if turnaround > (now - arrived_at) * MAX_TURNAROUND_RATIO + timeout / TOLERANCE_DIVISOR {
            self.score = (self.score + 1).min(MAX_SCORE);
            self.slow_period = Some((self.slow_period.map_or(now, |(start, _)| start), now));
        } else {
            self.score = self.score.saturating_sub(FAST_BLOCK_SCORE);
            self.slow_period = self.slow_period.filter(|_| self.score > 0);
        }
    }

    pub fn get_min_timeout(&self) -> Duration {
        self.voting_time * TIMEOUT_VOTING_TIME_COUNT
    }

    /// Returns when the evidence expires.
    pub fn get_deadline(&self, timeout: Duration) -> Option<Duration> {
        self.slow_period.map(|(_, end)| end + timeout * OBSERVATION_TIMEOUT_COUNT)
    }

    pub fn discard_evidence(&mut self) {
        (self.score, self.slow_period) = (0, None);
    }

    /// Returns whether followers without clients should get submissions to measure too.
    pub fn is_leader_suspect(&self, timeout: Duration) -> bool {
        self.is_slow_for(timeout, COMPLAINT_SCORE / 2)
    }

    pub fn is_leader_slow(&self, timeout: Duration) -> bool {
        self.is_slow_for(timeout * OBSERVATION_TIMEOUT_COUNT, COMPLAINT_SCORE)
    }

    fn is_slow_for(&self, duration: Duration, min_score: u32) -> bool {
        self.score >= min_score && self.slow_period.is_some_and(|(start, end)| end - start >= duration)
    }
}
