//! Finds the validators whose receipts are slower than those of their peers. See `journal/client-latency.md`.

use std::time::Duration;

/// A validator is slow once this many round trips in a row have been. One stall of the whole center is not enough.
const SLOW_ROUND_COUNT: u32 = 3;
/// A peer's latency is compared only while it is this recent, since it depends on the load.
const COMPARISON_LIFETIME: Duration = Duration::from_secs(2);
/// After this time without a receipt, a validator's measurements are forgotten.
const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(30);
/// A session with a single pipeline tries a second validator after this many receipts, in case the first was always slow.
const EXPLORATION_RECEIPT_COUNT: u64 = 256;

/// The latencies that all pipelines of a session have measured at one center.
pub(crate) struct CenterLatencies {
    validators: Vec<Option<ValidatorLatency>>,
    /// A smaller difference is not worth a new connection.
    margin: Duration,
    /// The latency to compare with while no peer is in use. It follows a decrease at once and an increase slowly.
    baseline: Option<Duration>,
    receipt_count: u64,
}

#[derive(Clone, Copy, Default)]
struct ValidatorLatency {
    mean: Duration,
    receipt_time: Duration,
    slow_round_count: u32,
    /// When the last slow round trip ended.
    round_end: Duration,
}

impl CenterLatencies {
    pub fn new(validator_count: usize, margin: Duration) -> Self {
        Self { validators: vec![None; validator_count], margin, baseline: None, receipt_count: 0 }
    }

    pub fn is_slow(&self, index: usize, now: Duration) -> bool {
        self.get_latency(index, now, MEASUREMENT_LIFETIME)
            .is_some_and(|latency| latency.slow_round_count >= SLOW_ROUND_COUNT)
    }

    /// Takes a receipt from the validator with `index`, and returns whether its pipeline should use another one.
    pub fn record_receipt(&mut self, index: usize, send_time: Duration, now: Duration) -> bool {
        let sample = now - send_time;
        let known = self.get_latency(index, now, MEASUREMENT_LIFETIME);
        let mut latency = known.unwrap_or(ValidatorLatency { mean: sample, ..Default::default() });
        latency.mean = (latency.mean * 7 + sample) / 8;
        latency.receipt_time = now;
        let baseline = self.baseline.map_or(sample, |baseline| latency.mean.min((baseline * 63 + latency.mean) / 64));
        // The median, and not the minimum, keeps the clients of a healthy center spread over all of its validators.
        let peers = (0..self.validators.len()).filter(|peer| *peer != index && !self.is_slow(*peer, now));
        let mut peer_means =
            Vec::from_iter(peers.filter_map(|peer| Some(self.get_latency(peer, now, COMPARISON_LIFETIME)?.mean)));
        peer_means.sort_unstable();
        let limit = *peer_means.get(peer_means.len() / 2).unwrap_or(&baseline) * 5 / 4 + self.margin;
        if latency.mean <= limit {
            latency.slow_round_count = 0;
        } else if sample > limit && send_time >= latency.round_end {
            latency.slow_round_count = latency.slow_round_count.saturating_add(1);
            latency.round_end = now;
        }
        self.validators[index] = Some(latency);
        self.baseline = Some(baseline);
        self.receipt_count += 1;
        self.is_slow(index, now)
            || (self.receipt_count >= EXPLORATION_RECEIPT_COUNT && self.validators.iter().flatten().count() == 1)
    }

    fn get_latency(&self, index: usize, now: Duration, lifetime: Duration) -> Option<ValidatorLatency> {
        self.validators[index].filter(|latency| now < latency.receipt_time + lifetime)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends one submission to each validator every 100 ms, and returns the first round and validator that is left.
    fn find_first_move(validator_count: usize, get_latency_ms: impl Fn(u64, usize) -> u64) -> Option<(u64, usize)> {
        let mut latencies = CenterLatencies::new(7, Duration::from_millis(2));
        for (round, index) in (0..300).flat_map(|round| (0..validator_count).map(move |index| (round, index))) {
            let send_time = Duration::from_millis(100 * round);
            if latencies.record_receipt(
                index,
                send_time,
                send_time + Duration::from_millis(get_latency_ms(round, index)),
            ) {
                return Some((round, index));
            }
        }
        None
    }

    #[test]
    fn leave_slow_validator_after_three_round_trips() {
        assert_eq!(find_first_move(7, |_, index| if index == 4 { 55 } else { 5 }), Some((2, 4)));
        assert_eq!(find_first_move(1, |round, _| if round >= 20 { 55 } else { 5 }), Some((22, 0)));
        let has_retransmission = |round, index| index == 4 && round % 10 == 9;
        assert_eq!(
            find_first_move(7, |round, index| if has_retransmission(round, index) { 95 } else { 5 }),
            Some((29, 4))
        );
    }

    #[test]
    fn stay_through_center_wide_changes_and_small_differences() {
        assert_eq!(find_first_move(7, |round, _| if round == 20 { 95 } else { 5 }), None);
        assert_eq!(find_first_move(7, |round, _| if round >= 20 { 55 } else { 5 }), None);
        assert_eq!(find_first_move(7, |_, index| if index == 0 { 2 } else { 8 + index as u64 % 3 }), None);
    }

    #[test]
    fn try_second_validator_without_any_comparison() {
        assert_eq!(find_first_move(1, |_, _| 55), Some((EXPLORATION_RECEIPT_COUNT - 1, 0)));
    }
}
