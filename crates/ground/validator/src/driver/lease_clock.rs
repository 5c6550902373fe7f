//! The clock of the read lease, which must not stand still while the machine is suspended.

use parking_lot::Mutex;
use std::time::{Duration, Instant, SystemTime};

/// Advances by the larger of what the monotonic clock and the wall clock have advanced. The first may omit a suspension,
/// and the second may step back. A step forward only ends a lease early.
pub(crate) struct LeaseClock(Mutex<Reading>);

struct Reading {
    elapsed: Duration,
    monotonic_time: Instant,
    wall_time: SystemTime,
}

impl LeaseClock {
    pub fn new() -> Self {
        Self(Mutex::new(Reading {
            elapsed: Duration::ZERO,
            monotonic_time: Instant::now(),
            wall_time: SystemTime::now(),
        }))
    }

    pub fn get_time(&self) -> Duration {
        self.0.lock().advance_time(Instant::now(), SystemTime::now())
    }
}

impl Reading {
    fn advance_time(&mut self, monotonic_time: Instant, wall_time: SystemTime) -> Duration {
        let wall_step = wall_time.duration_since(self.wall_time).unwrap_or_default();
        let elapsed = self.elapsed + wall_step.max(monotonic_time - self.monotonic_time);
        *self = Self { elapsed, monotonic_time, wall_time };
        elapsed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_a_suspension_and_ignore_a_backward_step() {
        let Reading { monotonic_time, wall_time, .. } = *LeaseClock::new().0.lock();
        let mut reading = Reading { elapsed: Duration::ZERO, monotonic_time, wall_time };
        let hour = Duration::from_secs(3_600);
        let second = Duration::from_secs(1);
        assert_eq!(reading.advance_time(monotonic_time, wall_time + hour), hour);
        assert_eq!(reading.advance_time(monotonic_time + second, wall_time), hour + second);
    }
}
