//! Sends at scheduled times. Threads sleep instead of tokio tasks, whose timers round up to a millisecond.

use crate::schedule::{Arrival, ArrivalSchedule};
use rand::rngs::SmallRng;
use rand_distr::{Distribution, Exp1};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

/// How soon a sleeping thread notices that the load was stopped.
const MAX_SLEEP: Duration = Duration::from_millis(50);

/// The time since the start of the load, and when the load ends.
#[derive(Debug)]
pub struct LoadClock {
    start_time: Instant,
    end_ns: AtomicU64,
}

impl LoadClock {
    /// Starts now. Without `duration` the load runs until [`Self::stop_load`].
    pub fn start_clock(duration: Option<Duration>) -> Self {
        let end_ns = duration.map_or(u64::MAX, |duration| duration.as_nanos() as u64);
        Self { start_time: Instant::now(), end_ns: AtomicU64::new(end_ns) }
    }

    pub fn get_time(&self) -> Duration {
        self.start_time.elapsed()
    }

    pub fn get_end(&self) -> Duration {
        Duration::from_nanos(self.end_ns.load(Ordering::Relaxed))
    }

    pub fn is_running(&self) -> bool {
        self.get_time() < self.get_end()
    }

    pub fn stop_load(&self) {
        self.end_ns.fetch_min(self.get_time().as_nanos() as u64, Ordering::Relaxed);
    }

    /// Blocks until `time` or the end of the load, and returns whether `time` lies before that end.
    pub fn sleep_until(&self, time: Duration) -> bool {
        while let Some(delay) = time.min(self.get_end()).checked_sub(self.get_time()) {
            std::thread::sleep(delay.min(MAX_SLEEP));
        }
        time < self.get_end()
    }

    /// Yields the arrival times of a Poisson process with `rate_per_s`, each once it is due, until the load ends.
    pub fn pace_arrivals(&self, rate_per_s: f64, mut rng: SmallRng) -> impl Iterator<Item = Duration> {
        let draw_next_time = move |time: &Duration| {
            let gap_s = Distribution::<f64>::sample(&Exp1, &mut rng) / rate_per_s;
            time.checked_add(Duration::try_from_secs_f64(gap_s).ok()?)
        };
        std::iter::successors(Some(Duration::ZERO), draw_next_time).skip(1).take_while(|time| self.sleep_until(*time))
    }
}

/// Calls `send_submission` for each arrival, never before its time. An arrival that is late is not skipped, so a slow
/// generator shows as latency.
pub fn run_open_loop(clock: &LoadClock, mut schedule: ArrivalSchedule, mut send_submission: impl FnMut(Arrival)) {
    // Linux otherwise extends each sleep by up to 50 µs, which would count as latency.
    #[cfg(target_os = "linux")]
    let _keeps_the_default = rustix::thread::set_current_timer_slack(std::num::NonZeroU64::new(1));
    loop {
        let (window_start, arrivals) = schedule.draw_window();
        if !clock.sleep_until(window_start) {
            return;
        }
        arrivals.into_iter().take_while(|arrival| clock.sleep_until(arrival.time)).for_each(&mut send_submission);
    }
}
