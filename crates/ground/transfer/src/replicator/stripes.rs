//! Decides when this validator fetches records from another center.
//!
//! Time is divided into stripes, which the validators of a center own in turn. The owner fetches over the WAN, and its
//! peers copy from it. Whatever two faulty owners do, five stripes of seven remain. Within a stripe, the next owners
//! fetch too, one by one, if their peers deliver almost nothing.
//!
//! An owner that is only a little too slow looks like a full link. So when a backlog begins, the next owners try the WAN
//! once. If that ends the backlog, they try again at the next one.

use crate::chunk::CHUNK_BYTES;
use std::{collections::VecDeque, time::Duration};

/// A change of owner leaves the link idle for some round trips, so stripes are long.
pub const STRIPE_DURATION: Duration = Duration::from_secs(20);
/// Exceeds the time for which the owner's window can delay a chunk.
const MIN_TAKEOVER_TIMEOUT: Duration = Duration::from_millis(2_500);
/// The second successor waits only this much longer, so that two faulty owners cause less than 5 s of lag.
const SECOND_TAKEOVER_DELAY: Duration = Duration::from_secs(1);
/// A full chunk from a peer postpones the takeover by this time.
const CHUNK_CREDIT: Duration = Duration::from_secs(10);
/// A validator that has fetched this many chunks in a row before any peer is the one that supplies the center.
const LEADING_CHUNK_COUNT: u32 = 2;
const MAX_DRAIN_DURATION: Duration = Duration::from_millis(500);
/// A probe starts when entries have been missing for this time, and lasts as long.
const PROBE_DURATION: Duration = Duration::from_secs(3);

/// Detects the beginning of a backlog.
#[derive(Default)]
pub(super) struct BacklogProbe {
    /// Certified sizes that the log lacks, each with the time at which it became known. Old ones are dropped.
    missing_sizes: VecDeque<(u64, Duration)>,
    /// Whether the log has been up to date since the last probe started.
    is_armed: bool,
    probe_end: Duration,
}

impl BacklogProbe {
    /// Takes the size of the log, and the largest certified size that a source offers.
    pub fn record_sizes(&mut self, now: Duration, size: u64, offered_size: u64) {
        while let Some((_, known_at)) = self.missing_sizes.pop_front_if(|(missing_size, _)| *missing_size <= size) {
            self.is_armed |= now < known_at + PROBE_DURATION / 2;
        }
        while self.missing_sizes.pop_front_if(|(_, known_at)| now >= *known_at + PROBE_DURATION).is_some() {
            if std::mem::take(&mut self.is_armed) {
                self.probe_end = now + PROBE_DURATION;
            }
        }
        if offered_size > self.missing_sizes.back().map_or(size, |(missing_size, _)| *missing_size) {
            self.missing_sizes.push_back((offered_size, now));
        }
    }

    pub fn is_running(&self, now: Duration) -> bool {
        now < self.probe_end
    }
}

pub(super) struct StripeSchedule {
    /// Counts the stripes on the clock that the center's validators share.
    stripe_number: u64,
    stripe_end: Duration,
    /// A size that the log lacks, and since when. Records from peers move that time forward.
    awaited: Option<(u64, Duration)>,
    takeover_timeout: Duration,
    /// No request starts this shortly before the end of a stripe, because the next owner would repeat it.
    drain_duration: Duration,
    /// The chunks that this validator has fetched since a peer last supplied one.
    own_chunk_count: u32,
}

impl StripeSchedule {
    pub fn new() -> Self {
        Self {
            stripe_number: 0,
            stripe_end: Duration::MAX,
            awaited: None,
            takeover_timeout: MIN_TAKEOVER_TIMEOUT,
            drain_duration: Duration::ZERO,
            own_chunk_count: 0,
        }
    }

    pub fn set_shared_time(&mut self, now: Duration, shared_time: Duration) {
        let shared_ms = shared_time.as_millis() as u64;
        let stripe_ms = STRIPE_DURATION.as_millis() as u64;
        if self.stripe_number != shared_ms / stripe_ms {
            self.stripe_number = shared_ms / stripe_ms;
            self.awaited = None;
            self.own_chunk_count = 0;
        }
        self.stripe_end = now + Duration::from_millis(stripe_ms - shared_ms % stripe_ms);
    }

    /// Returns the number of stripes before the next one of the validator at `index`, which is 0 for the owner.
    pub fn compute_rank(&self, index: usize, validator_count: usize) -> usize {
        (index + validator_count - (self.stripe_number % validator_count as u64) as usize) % validator_count
    }

    /// Records that a log of `size` entries needs `target_size`. Returns the time from which it may use the WAN, if
    /// `predecessor_count` peers come first, or the end of the stripe.
    pub fn await_size(&mut self, now: Duration, size: u64, target_size: u64, predecessor_count: usize) -> Duration {
        let (awaited_size, since) = self.awaited.get_or_insert((target_size, now));
        if *awaited_size <= size {
            // No peer has supplied it, so a takeover continues.
            *awaited_size = target_size;
        }
        let start_time = *since
            + match predecessor_count as u32 {
                count @ (0 | 1) => self.takeover_timeout * count,
                count => self.takeover_timeout * (count - 1) + SECOND_TAKEOVER_DELAY,
            };
        if start_time.max(now) + self.drain_duration < self.stripe_end { start_time } else { self.stripe_end }
    }

    pub fn record_remote_chunk(&mut self, duration: Duration, is_full: bool) {
        self.drain_duration = if is_full { duration.min(MAX_DRAIN_DURATION) } else { Duration::ZERO };
        self.takeover_timeout = MIN_TAKEOVER_TIMEOUT.max(2 * duration);
    }

    pub fn record_own_chunk(&mut self) {
        self.own_chunk_count = LEADING_CHUNK_COUNT.min(self.own_chunk_count + 1);
    }

    pub fn is_ahead_of_peers(&self) -> bool {
        self.own_chunk_count == LEADING_CHUNK_COUNT
    }

    /// `size` is that of the log with the chunk.
    pub fn record_peer_chunk(&mut self, now: Duration, size: u64, chunk_bytes: usize) {
        self.awaited.take_if(|(awaited_size, _)| *awaited_size <= size);
        self.own_chunk_count = 0;
        if let Some((_, since)) = &mut self.awaited {
            *since = now.min(*since + CHUNK_CREDIT.mul_f64(chunk_bytes as f64 / CHUNK_BYTES as f64));
        }
    }
}
