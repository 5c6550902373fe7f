//! The gate's estimate of mission time, from the satellite's clock, its monotonic uptime and the clocks of its peers.
//!
//! Each clock is reduced to the boot time that it implies: its reading minus the uptime. That value is constant for a
//! correct clock, so readings of different ages compare directly. Peers never set the time. They decide whether a step
//! of the satellite's own clock is a correction, and they can delay a decision.

use crate::HOUR_MS;
use orbital_protocol::{MissionTime, NodeId};
use std::collections::BTreeMap;

/// A step up to this size, such as a leap second, needs no agreement of peers.
const MAX_UNCHECKED_STEP_MS: u128 = 2000;
/// A peer's clock counts as equal within the transit time of its report: this much mission time on the link, and
/// [`PROCESSING_DELAY_WALL_MS`] in processes.
const LINK_DELAY_MS: u64 = 5000;
const PROCESSING_DELAY_WALL_MS: f64 = 500.0;
/// A new report discards those that are older than this.
const MAX_REPORT_AGE_MS: u64 = 24 * HOUR_MS;
/// Without a gateway, this many satellites must agree.
pub const MIN_SATELLITE_PEER_COUNT: usize = 2;

/// The satellite's time and that of its peers, in ascending order. They are equal unless the clocks disagree.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TimeBounds {
    pub earliest: MissionTime,
    pub latest: MissionTime,
}

struct ClockReport {
    boot_time_ms: i128,
    uptime_ms: u64,
    is_fresh: bool,
}

pub struct GateClock {
    reading: MissionTime,
    uptime_ms: u64,
    /// The time by the satellite's clock, without the steps that peers have not confirmed.
    boot_time_ms: i128,
    margin_ms: u64,
    reports: BTreeMap<NodeId, ClockReport>,
    /// The median of `reports`.
    peer_boot_time_ms: Option<i128>,
}

impl GateClock {
    pub fn new(reading: MissionTime, clock_speed: f64) -> Self {
        Self {
            reading,
            uptime_ms: 0,
            boot_time_ms: reading.0.into(),
            margin_ms: LINK_DELAY_MS + (PROCESSING_DELAY_WALL_MS * clock_speed) as u64,
            reports: BTreeMap::new(),
            peer_boot_time_ms: None,
        }
    }

    /// Returns whether the gate's time has stepped.
    pub fn handle_reading(&mut self, reading: MissionTime, uptime_ms: u64) -> bool {
        (self.reading, self.uptime_ms) = (reading, uptime_ms);
        let boot_time_ms = self.compute_boot_time_ms(reading);
        let step_ms = boot_time_ms - self.boot_time_ms;
        if step_ms.unsigned_abs() > MAX_UNCHECKED_STEP_MS {
            let is_nearer = |peer_ms: i128| peer_ms.abs_diff(boot_time_ms) < peer_ms.abs_diff(self.boot_time_ms);
            if !self.peer_boot_time_ms.is_some_and(is_nearer) {
                return false;
            }
            tracing::info!(%step_ms, "the gate follows a step of the clock toward the time of its peers");
        }
        self.boot_time_ms = boot_time_ms;
        step_ms != 0
    }

    /// A report that is not fresh may be a recording, so it is only a lower bound on the peer's time.
    pub fn handle_report(&mut self, peer: NodeId, time: MissionTime, is_fresh: bool) {
        let report = ClockReport { boot_time_ms: self.compute_boot_time_ms(time), uptime_ms: self.uptime_ms, is_fresh };
        self.reports.retain(|_, other| report.uptime_ms.saturating_sub(other.uptime_ms) <= MAX_REPORT_AGE_MS);
        if is_fresh || self.reports.get(&peer).is_none_or(|previous| previous.boot_time_ms <= report.boot_time_ms) {
            self.reports.insert(peer, report);
        }
        self.peer_boot_time_ms = (self.compute_median_ms(NodeId::is_center, 1))
            .or_else(|| self.compute_median_ms(NodeId::is_satellite, MIN_SATELLITE_PEER_COUNT));
        self.handle_reading(self.reading, self.uptime_ms);
    }

    pub fn get_time(&self) -> MissionTime {
        convert_to_time(self.boot_time_ms + i128::from(self.uptime_ms))
    }

    pub fn get_bounds(&self) -> TimeBounds {
        self.get_bounds_at(self.uptime_ms)
    }

    pub fn get_boot_bounds(&self) -> TimeBounds {
        self.get_bounds_at(0)
    }

    pub fn get_uptime_ms(&self) -> u64 {
        self.uptime_ms
    }

    /// Returns the mission time that a peer's message may need to arrive.
    pub fn get_margin_ms(&self) -> u64 {
        self.margin_ms
    }

    pub fn has_peer_time(&self) -> bool {
        self.peer_boot_time_ms.is_some()
    }

    /// Returns the clock reading at which the gate's time is `time`.
    pub fn convert_to_reading(&self, time: MissionTime) -> MissionTime {
        self.reading.add_ms(time.get_ms_since(self.get_time()))
    }

    fn get_bounds_at(&self, uptime_ms: u64) -> TimeBounds {
        let own_ms = self.boot_time_ms;
        let peer_ms = self.peer_boot_time_ms.filter(|peer_ms| peer_ms.abs_diff(own_ms) > self.margin_ms.into());
        let [own, peer] = [own_ms, peer_ms.unwrap_or(own_ms)].map(|ms| convert_to_time(ms + i128::from(uptime_ms)));
        TimeBounds { earliest: own.min(peer), latest: own.max(peer) }
    }

    /// The satellite's own clock breaks a tie. A report that may be a recording counts as at least the earliest fresh one.
    fn compute_median_ms(&self, is_included: fn(NodeId) -> bool, min_count: usize) -> Option<i128> {
        let reports = self.reports.iter().filter(|(peer, _)| is_included(**peer));
        let fresh_reports = reports.clone().filter(|(_, report)| report.is_fresh);
        let floor_ms = fresh_reports.map(|(_, report)| report.boot_time_ms).min().unwrap_or(i128::MIN);
        let mut times_ms: Vec<_> = reports.map(|(_, report)| report.boot_time_ms.max(floor_ms)).collect();
        times_ms.sort_unstable();
        let count = times_ms.len();
        (count >= min_count).then(|| self.boot_time_ms.clamp(times_ms[(count - 1) / 2], times_ms[count / 2]))
    }

    fn compute_boot_time_ms(&self, time: MissionTime) -> i128 {
        i128::from(time.0) - i128::from(self.uptime_ms)
    }
}

fn convert_to_time(time_ms: i128) -> MissionTime {
    MissionTime(time_ms.max(0).try_into().unwrap_or(u64::MAX))
}
