//! The mapping from wall time to mission time.

use crate::{ConfigFile, FormatVersion};
use orbital_protocol::MissionTime;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// `clock.toml`, which all processes of a cluster share.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClockConfig {
    pub version: FormatVersion,
    /// Wall time of the mission's start, in milliseconds since the Unix epoch.
    pub origin_unix_ms: u64,
    /// Mission seconds per wall second. 1 in a real deployment.
    pub speed: f64,
}

impl ClockConfig {
    /// Creates a clock on which the mission starts `start_delay` of wall time from now.
    pub fn start_after(start_delay: Duration, speed: f64) -> Self {
        Self { version: FormatVersion, origin_unix_ms: (get_unix_time() + start_delay).as_millis() as u64, speed }
    }
}

impl ConfigFile for ClockConfig {
    fn get_paths(&mut self) -> Vec<&mut PathBuf> {
        Vec::new()
    }

    fn validate_fields(&self) -> Result<(), String> {
        if (1e-3..=1e6).contains(&self.speed) {
            Ok(())
        } else {
            Err(format!("speed {} is outside the range 0.001 to 1000000", self.speed))
        }
    }
}

/// One node's mission clock. It follows the system clock, so it steps back when the system clock does; code that
/// needs a non-decreasing time keeps its own maximum.
#[derive(Clone, Copy, Debug)]
pub struct MissionClock {
    config: ClockConfig,
    offset_ms: i64,
}

impl MissionClock {
    /// Creates a clock that is `offset_ms` of mission time ahead of the shared one.
    pub fn new(config: ClockConfig, offset_ms: i64) -> Self {
        Self { config, offset_ms }
    }

    /// Returns the current mission time, which is zero until the mission starts.
    pub fn get_time(&self) -> MissionTime {
        MissionTime(self.get_elapsed_ms(get_unix_time()).max(0.0) as u64)
    }

    /// Returns what the clock shows at `unix_time`, or `None` if that is before the mission's start.
    pub fn convert_unix_time(&self, unix_time: Duration) -> Option<MissionTime> {
        let elapsed_ms = self.get_elapsed_ms(unix_time).round();
        (elapsed_ms >= 0.0).then_some(MissionTime(elapsed_ms as u64))
    }

    /// Returns the mission seconds per wall second.
    pub fn get_speed(&self) -> f64 {
        self.config.speed
    }

    /// Returns the Unix time of mission time 0.
    pub fn get_origin_unix_ms(&self) -> u64 {
        self.config.origin_unix_ms
    }

    /// Returns the wall time until the clock shows `deadline`: zero if it has passed.
    pub fn get_wall_delay(&self, deadline: MissionTime) -> Duration {
        self.convert_milliseconds(deadline.0 as f64 - self.get_elapsed_ms(get_unix_time()))
    }

    /// Converts a span of mission time to wall time.
    pub fn convert_to_wall_duration(&self, mission_duration: Duration) -> Duration {
        self.convert_milliseconds(mission_duration.as_secs_f64() * 1e3)
    }

    fn convert_milliseconds(&self, mission_ms: f64) -> Duration {
        // Adding a year to an `Instant` cannot overflow; a caller that wakes up early asks again.
        const MAXIMUM_DELAY_S: f64 = 365.0 * 86_400.0;
        Duration::from_secs_f64((mission_ms / self.config.speed / 1e3).clamp(0.0, MAXIMUM_DELAY_S))
    }

    fn get_elapsed_ms(&self, unix_time: Duration) -> f64 {
        let wall_ns = unix_time.as_nanos() as i128 - i128::from(self.config.origin_unix_ms) * 1_000_000;
        wall_ns as f64 / 1e6 * self.config.speed + self.offset_ms as f64
    }
}

/// Measures mission time with the monotonic clock, which no step of the system clock affects.
#[derive(Clone, Copy, Debug)]
pub struct UptimeClock {
    speed: f64,
    start_time: MissionTime,
    start_host_uptime: Duration,
}

impl UptimeClock {
    pub fn start(clock: MissionClock) -> Self {
        Self { speed: clock.get_speed(), start_time: clock.get_time(), start_host_uptime: get_host_uptime() }
    }

    pub fn get_start_time(&self) -> MissionTime {
        self.start_time
    }

    /// Unlike mission time, it also advances before the mission starts.
    pub fn get_uptime_ms(&self) -> u64 {
        (get_host_uptime().saturating_sub(self.start_host_uptime).as_secs_f64() * 1e3 * self.speed) as u64
    }
}

/// Unlike [`std::time::Instant`], it includes the time for which a Linux host was suspended.
fn get_host_uptime() -> Duration {
    #[cfg(target_os = "linux")]
    let clock = rustix::time::ClockId::Boottime;
    #[cfg(not(target_os = "linux"))]
    let clock = rustix::time::ClockId::Monotonic;
    rustix::time::clock_gettime(clock).try_into().expect("the host's uptime is not negative")
}

/// Returns the wall time since the Unix epoch.
pub fn get_unix_time() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scale_wall_time_and_add_offset() {
        let config = ClockConfig { version: FormatVersion, origin_unix_ms: 1_000_000, speed: 600.0 };
        let clock = MissionClock::new(config, -5_000);
        assert_eq!(clock.get_elapsed_ms(Duration::from_millis(1_002_000)), 1_195_000.0);
        assert_eq!(clock.convert_to_wall_duration(Duration::from_secs(1_200)), Duration::from_secs(2));
    }

    #[test]
    fn hold_time_at_zero_before_origin() {
        let clock = MissionClock::new(ClockConfig::start_after(Duration::from_secs(3_600), 600.0), 0);
        assert_eq!(clock.get_time(), MissionTime(0));
        assert!(clock.get_wall_delay(MissionTime(0)) > Duration::from_secs(3_000));
        assert!(clock.get_wall_delay(MissionTime(u64::MAX)) <= Duration::from_secs(365 * 86_400));
    }

    #[test]
    fn advance_uptime_while_the_clock_is_before_origin() {
        let clock = MissionClock::new(ClockConfig::start_after(Duration::from_secs(3_600), 600.0), 0);
        let uptime = UptimeClock::start(clock);
        std::thread::sleep(Duration::from_millis(10));
        assert!(uptime.get_uptime_ms() >= 6_000, "uptime_ms {}", uptime.get_uptime_ms());
    }

    #[test]
    fn reject_speed_outside_range() {
        for speed in [0.0, -1.0, f64::NAN, f64::INFINITY] {
            assert!(ClockConfig::start_after(Duration::ZERO, speed).validate_fields().is_err());
        }
    }
}
