//! Decides when this validator fetches records from another center.
//!
//! Time is divided into stripes, which the validators of a center own in turn. The owner fetches over the WAN, and its
//! peers copy from it. Two rules limit what faulty owners can delay:
//!
//! - The lag: the next two owners fetch whichever receipt has been missing for too long. That repeats only late records.
//! - The rate: in a backlog every receipt is late, and a slow owner looks like a full link. So the next owners take over,
//!   one by one, only if their peers deliver almost nothing. Whatever two faulty owners do, five stripes of seven remain.

use crate::chunk::CHUNK_BYTES;
use std::time::Duration;

/// A change of owner leaves the link idle for some round trips, so stripes are long.
pub const STRIPE_DURATION: Duration = Duration::from_secs(20);
/// An owner supplies a receipt's records within one poll interval, and five round trips on an idle connection.
const RECEIPT_TIMEOUT: Duration = Duration::from_millis(1_250);
/// The second successor waits this much longer, for the request of the first.
const RECEIPT_TIMEOUT_STEP: Duration = Duration::from_millis(750);
/// A log has a backlog once a receipt has been missing for this time, until one arrives within [`RECEIPT_TIMEOUT`].
const BACKLOG_AGE: Duration = Duration::from_secs(5);
/// Per predecessor. It exceeds the time for which the owner's window can delay a chunk.
const MIN_TAKEOVER_TIMEOUT: Duration = Duration::from_millis(2_500);
/// A full chunk from a peer postpones the takeover by this time.
const CHUNK_CREDIT: Duration = Duration::from_secs(10);
/// A validator that has fetched this many chunks in a row before any peer is the one that supplies the center.
const LEADING_CHUNK_COUNT: u32 = 2;
const MAX_DRAIN_DURATION: Duration = Duration::from_millis(500);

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
    has_backlog: bool,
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
            has_backlog: false,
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
        let start_time = *since + self.takeover_timeout * predecessor_count as u32;
        if start_time.max(now) + self.drain_duration < self.stripe_end { start_time } else { self.stripe_end }
    }

    /// Takes the time for which the oldest missing tree has been known. A distant one shows a backlog at once.
    pub fn record_missing_tree(&mut self, age: Duration, is_distant: bool) {
        self.has_backlog |= is_distant || age >= BACKLOG_AGE;
    }

    /// Takes the time for which a receipt was missing.
    pub fn record_fetched_receipt(&mut self, age: Duration) {
        self.has_backlog &= age >= RECEIPT_TIMEOUT;
    }

    /// Returns for how long a receipt may be missing before this validator fetches it, if `predecessor_count` peers come
    /// first. There is no such time for the owner, or in a backlog.
    pub fn get_receipt_timeout(&self, predecessor_count: usize) -> Option<Duration> {
        let step_count = predecessor_count.checked_sub(1)? as u32;
        (!self.has_backlog).then_some(RECEIPT_TIMEOUT + RECEIPT_TIMEOUT_STEP * step_count)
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
