//! The delay and the bandwidth cap of one direction of a proxied connection.

use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// The buffer in front of a capped link, as in a switch. Beyond it, a sender's bytes wait in its sockets.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(20);
/// The most by which a tokio timer fires late on an idle machine.
const TIMER_GRANULARITY: Duration = Duration::from_millis(2);

/// One node's capped link. All of its connections share one first-in, first-out queue.
pub(crate) struct CappedLink {
    bytes_per_s: f64,
    idle_at: Mutex<Instant>,
}

impl CappedLink {
    pub fn new(mbit_per_s: f64) -> Self {
        Self { bytes_per_s: mbit_per_s * 1e6 / 8.0, idle_at: Mutex::new(Instant::now()) }
    }

    /// Queues `byte_count` bytes, and returns when the last of them leaves.
    fn queue_bytes(&self, now: Instant, byte_count: usize) -> Instant {
        let mut idle_at = self.idle_at.lock();
        *idle_at = now.max(*idle_at) + Duration::from_secs_f64(byte_count as f64 / self.bytes_per_s);
        *idle_at
    }
}

/// The default value neither delays nor caps.
#[derive(Clone, Default)]
pub(crate) struct Shaping {
    pub delay: Duration,
    /// The sum of the sender's current `delay` faults.
    pub fault_delay: Arc<Mutex<Duration>>,
    pub link: Option<Arc<CappedLink>>,
}

impl Shaping {
    /// Returns when bytes that are sent at `now` arrive, and when the sender may send more.
    pub fn schedule_bytes(&self, now: Instant, byte_count: usize) -> (Instant, Instant) {
        let departure_time = self.link.as_ref().map_or(now, |link| link.queue_bytes(now, byte_count));
        let resume_time = now + (departure_time - now).saturating_sub(MAX_QUEUE_DELAY);
        (departure_time + self.delay + *self.fault_delay.lock(), resume_time)
    }
}

/// Ends the wait on a thread, because a tokio timer would double a delay of 1 ms.
pub(crate) async fn sleep_precisely_until(deadline: Instant) {
    if deadline > Instant::now() + TIMER_GRANULARITY {
        tokio::time::sleep_until(deadline - TIMER_GRANULARITY).await;
    }
    if deadline > Instant::now() {
        let _cancelled = tokio::task::spawn_blocking(move || std::thread::sleep(deadline - Instant::now())).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn share_one_cap_between_connections_and_add_delays() {
        let link = Some(Arc::new(CappedLink::new(8.0)));
        let first = Shaping { delay: Duration::from_millis(1), link, ..Shaping::default() };
        let second = first.clone();
        let now = Instant::now();
        let schedule_ms = |shaping: &Shaping| {
            let (arrival_time, resume_time) = shaping.schedule_bytes(now, 15_000);
            [arrival_time, resume_time].map(|time| (time - now).as_millis())
        };
        assert_eq!([schedule_ms(&first), schedule_ms(&second)], [[16, 0], [31, 10]]);
        *first.fault_delay.lock() = Duration::from_millis(50);
        assert_eq!(schedule_ms(&second), [96, 25]);
    }
}
