//! Decides how many chunks are requested at once.
//!
//! The window follows the rate at which records arrive, from sources and from peers. So the next owner of a stripe starts
//! with its predecessor's window. The duration of one request says little: on an idle TCP connection it is mostly slow start.

use crate::chunk::CHUNK_BYTES;
use std::time::Duration;

/// One per source.
pub(crate) const MAX_WINDOW_CHUNK_COUNT: usize = 7;
/// The window holds one chunk more than what arrives in this time.
const WINDOW_DURATION: Duration = Duration::from_millis(1_250);
/// After a request this long, the estimate starts anew. On a very slow link, chunks that arrive together would otherwise
/// raise the window until its requests time out.
const MAX_REQUEST_DURATION: Duration = Duration::from_millis(2_500);
/// The weight of the previous estimate in each new one.
const SMOOTHING_DURATION: Duration = Duration::from_secs(1);
/// About 50 Mbit/s. The first chunk is requested alone, and corrects it.
const INITIAL_CHUNKS_PER_S: f64 = 8.0;

pub(crate) struct TransferWindow {
    chunks_per_s: f64,
    arrived_at: Duration,
}

impl TransferWindow {
    pub fn new() -> Self {
        Self { chunks_per_s: INITIAL_CHUNKS_PER_S, arrived_at: Duration::ZERO }
    }

    pub fn get_chunk_count(&self) -> usize {
        let arriving_count = (self.chunks_per_s * WINDOW_DURATION.as_secs_f64()).round() as usize;
        MAX_WINDOW_CHUNK_COUNT.min(1 + arriving_count)
    }

    /// Takes the end of a request whose records were still needed. A failed one has a `byte_count` of 0.
    pub fn record_request(&mut self, now: Duration, duration: Duration, byte_count: usize) {
        let requested_at = now - duration;
        self.arrived_at = self.arrived_at.max(requested_at);
        if duration > MAX_REQUEST_DURATION {
            self.chunks_per_s = 0.0;
            self.arrived_at = requested_at;
        }
        self.record_arrival(now, byte_count);
    }

    pub fn record_arrival(&mut self, now: Duration, byte_count: usize) {
        let duration = now - self.arrived_at;
        let chunk_count = self.chunks_per_s * SMOOTHING_DURATION.as_secs_f64() + byte_count as f64 / CHUNK_BYTES as f64;
        self.chunks_per_s = chunk_count / (SMOOTHING_DURATION + duration).as_secs_f64();
        self.arrived_at = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follow_the_rate_of_the_link() {
        let measure_window = |link_mbit_s: f64| {
            let mut window = TransferWindow::new();
            let interval = Duration::from_secs_f64(CHUNK_BYTES as f64 * 8e-6 / link_mbit_s);
            (1..50).for_each(|count| window.record_arrival(count * interval, CHUNK_BYTES));
            window.get_chunk_count()
        };
        assert_eq!([1.0, 7.0, 20.0, 100.0].map(measure_window), [1, 2, 5, 7]);
    }
}
