//! The delay between two dials of one peer.

use std::time::{Duration, Instant};

/// Doubles the delay after each attempt, from `min_delay` up to `max_delay`.
///
/// An attempt is one dial with the connection that it opens. One that lasts longer than `max_delay` resets the delay.
/// A successful handshake alone does not, so a peer that closes each connection at once is not dialed in a tight loop.
#[derive(Clone, Copy, Debug)]
pub struct RedialBackoff {
    min_delay: Duration,
    max_delay: Duration,
    next_delay: Duration,
}

impl RedialBackoff {
    pub const fn new(min_delay: Duration, max_delay: Duration) -> Self {
        Self { min_delay, max_delay, next_delay: min_delay }
    }

    /// Runs `attempt`, then sleeps until the next one is due.
    pub async fn run_attempt(&mut self, attempt: impl Future<Output = ()>) {
        let started_at = Instant::now();
        attempt.await;
        tokio::time::sleep(self.record_attempt(started_at.elapsed())).await;
    }

    /// Returns the delay before the next attempt.
    pub(crate) fn record_attempt(&mut self, attempt_duration: Duration) -> Duration {
        let delay = if attempt_duration > self.max_delay { self.min_delay } else { self.next_delay };
        self.next_delay = (delay * 2).min(self.max_delay);
        delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn double_delay_until_an_attempt_outlasts_max_delay() {
        let mut backoff = RedialBackoff::new(Duration::from_millis(10), Duration::from_millis(50));
        let delays_ms = [0, 0, 0, 0, 50, 51, 0]
            .map(|attempt_ms| backoff.record_attempt(Duration::from_millis(attempt_ms)).as_millis());
        assert_eq!(delays_ms, [10, 20, 40, 50, 50, 10, 20]);
    }
}
