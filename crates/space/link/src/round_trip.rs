//! The probe timeout, from smoothed round-trip times as in RFC 6298.

const INITIAL_TIMEOUT_MS: u64 = 2_000;
const MIN_TIMEOUT_MS: u64 = 500;
const MAX_TIMEOUT_MS: u64 = 120_000;
/// Backoff stops here: a probe costs about 50 bytes, and a pass is short.
const MAX_BACKOFF_MS: u64 = 8_000;

#[derive(Default)]
pub(crate) struct RoundTripEstimator {
    smoothed_ms: Option<u64>,
    variation_ms: u64,
}

impl RoundTripEstimator {
    pub fn record_sample(&mut self, sample_ms: u64) {
        let sample_ms = sample_ms.min(MAX_TIMEOUT_MS);
        (self.smoothed_ms, self.variation_ms) = match self.smoothed_ms {
            None => (Some(sample_ms), sample_ms / 2),
            Some(smoothed_ms) => {
                (Some((7 * smoothed_ms + sample_ms) / 8), (3 * self.variation_ms + smoothed_ms.abs_diff(sample_ms)) / 4)
            }
        };
    }

    /// Discards an estimate that exceeds the initial timeout. It may stem from one stall of the peer, and a one-way pass
    /// yields no sample that would correct it, so the handshake would outlast every later one-way pass.
    pub fn start_pass(&mut self) {
        if self.get_timeout_ms(0) > INITIAL_TIMEOUT_MS {
            *self = Self::default();
        }
    }

    /// Returns the timeout that follows `timeout_count` consecutive timeouts.
    pub fn get_timeout_ms(&self, timeout_count: u32) -> u64 {
        let timeout_ms =
            (self.smoothed_ms.map_or(INITIAL_TIMEOUT_MS, |smoothed_ms| smoothed_ms + 4 * self.variation_ms))
                .clamp(MIN_TIMEOUT_MS, MAX_TIMEOUT_MS);
        (timeout_ms << timeout_count.min(8)).min(MAX_BACKOFF_MS).max(timeout_ms)
    }
}
