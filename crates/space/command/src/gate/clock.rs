//! The gate's estimate of mission time, from the satellite's clock, its monotonic uptime and the clocks of its peers.
//!
//! Each clock is reduced to the boot time that it implies: its reading minus the uptime. That value is constant for a
//! correct clock, so readings of different ages compare directly. Peers never set the time. They decide whether a step
//! of the satellite's own clock is a correction, and they can delay a decision.

use crate::HOUR_MS;
use orbital_protocol::{DEFAULT_TOLERANCE_MS, MissionTime, NodeId};
use std::collections::BTreeMap;

/// A step up to this size, such as a leap second, needs no agreement of peers.
const MAX_UNCHECKED_STEP_MS: u128 = 2000;
/// A peer's clock counts as equal within the transit time of its report: this much mission time on the link, and
/// [`PROCESSING_DELAY_WALL_MS`] in processes.
const LINK_DELAY_MS: u64 = 5000;
const PROCESSING_DELAY_WALL_MS: f64 = 500.0;
/// A new report discards those that are older than this.
const MAX_REPORT_AGE_MS: u64 = 24 * HOUR_MS;
/// A clock that reads more than this after the disk's last write may have jumped.
const MAX_PLAUSIBLE_DOWNTIME_MS: u64 = HOUR_MS;
/// A larger step forward is an error of the clock, such as a rollover, and not a freeze that has stopped the uptime.
const MAX_FREEZE_MS: i128 = 30 * 24 * HOUR_MS as i128;

/// The satellite's time and that of its peers, in ascending order. They are equal unless the clocks disagree.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TimeBounds {
    pub earliest: MissionTime,
    pub latest: MissionTime,
}

#[derive(Debug, Clone)]
struct ClockReport {
    boot_time_ms: i128,
    uptime_ms: u64,
    is_fresh: bool,
}

#[derive(Debug, Clone)]
pub struct GateClock {
    reading: MissionTime,
    uptime_ms: u64,
    /// The time by the satellite's clock, without the steps that peers have not confirmed.
    boot_time_ms: i128,
    /// The reading has stepped, and no later report has confirmed the time without that step.
    may_have_frozen: bool,
    has_followed_step: bool,
    /// No live gateway's time is known, and a gateway's recording agrees with a step back of the reading.
    has_recorded_step_back: bool,
    margin_ms: u64,
    reports: BTreeMap<NodeId, ClockReport>,
    /// The first of each peer's last fresh reports that have one offset, and were all taken for delayed.
    delayed_reports: BTreeMap<NodeId, ClockReport>,
    /// The last result of [`Self::compute_peer_boot_time_ms`], so that no dispute ends merely because reports expire.
    peer_boot_time_ms: Option<i128>,
    /// The latest boot time that this clock and the peers have ever shown together.
    max_shared_boot_time: MissionTime,
    /// At the boot, the clock agreed with the last write of a current disk.
    is_plausible: bool,
    /// The last uptime without [`Self::has_valid_bounds`], or in a pause.
    resume_uptime_ms: u64,
    pause_end_uptime_ms: Option<u64>,
}

impl GateClock {
    /// `last_write_time` is absent unless the disk is current.
    pub fn new(reading: MissionTime, clock_speed: f64, last_write_time: Option<MissionTime>) -> Self {
        let downtime_ms = last_write_time.and_then(|time| reading.0.checked_sub(time.0));
        Self {
            reading,
            uptime_ms: 0,
            boot_time_ms: reading.0.into(),
            may_have_frozen: false,
            has_followed_step: false,
            has_recorded_step_back: false,
            margin_ms: LINK_DELAY_MS + (PROCESSING_DELAY_WALL_MS * clock_speed) as u64,
            reports: BTreeMap::new(),
            delayed_reports: BTreeMap::new(),
            peer_boot_time_ms: None,
            max_shared_boot_time: MissionTime::ZERO,
            resume_uptime_ms: 0,
            pause_end_uptime_ms: None,
            is_plausible: downtime_ms.is_some_and(|downtime_ms| downtime_ms <= MAX_PLAUSIBLE_DOWNTIME_MS),
        }
    }

    /// Returns whether the reading or the gate's time has stepped.
    pub fn handle_reading(&mut self, reading: MissionTime, uptime_ms: u64) -> bool {
        let previous_ms = self.compute_boot_time_ms(self.reading);
        self.reading = reading;
        self.uptime_ms = uptime_ms;
        if !self.has_valid_bounds() {
            self.resume_uptime_ms = uptime_ms;
        }
        let boot_time_ms = self.compute_boot_time_ms(reading);
        let has_stepped = boot_time_ms.abs_diff(previous_ms) > MAX_UNCHECKED_STEP_MS;
        self.may_have_frozen |= has_stepped;
        self.has_recorded_step_back &= !has_stepped;
        let step_ms = boot_time_ms - self.boot_time_ms;
        if step_ms.unsigned_abs() <= MAX_UNCHECKED_STEP_MS {
            self.boot_time_ms = boot_time_ms;
            return has_stepped || step_ms != 0;
        }
        if !self.is_correction(boot_time_ms) {
            return has_stepped;
        }
        tracing::info!(%step_ms, "the gate follows a step of the clock toward the time of its peers");
        self.boot_time_ms = boot_time_ms;
        self.has_followed_step = true;
        self.update_peer_time();
        true
    }

    /// A report that is not fresh may be a recording, so it is only a lower bound on the peer's time.
    pub fn handle_report(&mut self, peer: NodeId, time: MissionTime, is_fresh: bool) {
        let report = ClockReport { boot_time_ms: self.compute_boot_time_ms(time), uptime_ms: self.uptime_ms, is_fresh };
        self.reports.retain(|_, other| report.uptime_ms.saturating_sub(other.uptime_ms) <= MAX_REPORT_AGE_MS);
        self.may_have_frozen &= !self.is_within_margin(report.boot_time_ms, self.boot_time_ms);
        let stepped_ms = self.compute_boot_time_ms(self.reading);
        if peer.is_center() && (is_fresh || !self.has_recorded_step_back) {
            let has_live_gateway = is_fresh || self.reports.iter().any(|(id, other)| id.is_center() && other.is_fresh);
            self.has_recorded_step_back = !has_live_gateway
                && stepped_ms < self.boot_time_ms
                && self.is_within_margin(report.boot_time_ms, stepped_ms);
        }
        let is_later = |previous: &ClockReport| report.boot_time_ms - previous.boot_time_ms > self.margin_ms.into();
        if is_fresh || self.reports.get(&peer).is_none_or(is_later) {
            self.reports.insert(peer, report);
        }
        self.update_peer_time();
        self.handle_reading(self.reading, self.uptime_ms);
    }

    /// Returns whether a delay of up to `max_delay_ms` explains why a fresh report is behind the peer's previous one, or
    /// behind this clock if there is none. Such a report is only a lower bound, until a later one repeats its offset.
    pub fn detect_delay(&mut self, peer: NodeId, time: MissionTime, max_delay_ms: u64) -> bool {
        let boot_time_ms = self.compute_boot_time_ms(time);
        let previous = self.reports.get(&peer).filter(|report| report.is_fresh);
        let delay_ms = previous.map_or(self.boot_time_ms, |report| report.boot_time_ms) - boot_time_ms;
        let first = self.delayed_reports.remove(&peer);
        let first = first.filter(|first| self.is_within_margin(first.boot_time_ms, boot_time_ms));
        // This report was then created after the first had arrived.
        let is_repeated =
            first.as_ref().is_some_and(|first| i128::from(self.uptime_ms.saturating_sub(first.uptime_ms)) > delay_ms);
        let own_times_ms = [self.boot_time_ms, self.compute_boot_time_ms(self.reading)];
        let is_delayed = (i128::from(self.margin_ms) + 1..=i128::from(self.margin_ms) + i128::from(max_delay_ms))
            .contains(&delay_ms)
            && !is_repeated
            && !own_times_ms.into_iter().any(|own_ms| self.is_within_margin(own_ms, boot_time_ms));
        if is_delayed {
            let report = ClockReport { boot_time_ms, uptime_ms: self.uptime_ms, is_fresh: false };
            self.delayed_reports.insert(peer, first.unwrap_or(report));
        }
        is_delayed
    }

    pub fn record_pause(&mut self) {
        self.resume_uptime_ms = self.uptime_ms;
        self.pause_end_uptime_ms = Some(self.uptime_ms);
    }

    /// Returns whether a peer's message from `time` may have been queued in the last pause.
    pub fn precedes_pause_end(&self, time: MissionTime) -> bool {
        self.pause_end_uptime_ms.is_some_and(|end_ms| time.add_ms(self.margin_ms) < self.get_bounds_at(end_ms).earliest)
    }

    pub fn get_time(&self) -> MissionTime {
        convert_to_time(self.boot_time_ms + i128::from(self.uptime_ms))
    }

    /// A freeze that stops the uptime looks like a step forward, so the reading counts until a peer refutes it.
    pub fn get_bounds(&self) -> TimeBounds {
        let TimeBounds { earliest, latest } = self.get_bounds_at(self.uptime_ms);
        let step_ms = self.compute_boot_time_ms(self.reading) - self.boot_time_ms;
        let is_freeze_possible = self.may_have_frozen && step_ms <= MAX_FREEZE_MS;
        TimeBounds { earliest, latest: if is_freeze_possible { latest.max(self.reading) } else { latest } }
    }

    pub fn get_latest_boot_time(&self) -> MissionTime {
        self.get_bounds_at(0).latest
    }

    pub fn get_max_shared_boot_time(&self) -> MissionTime {
        self.max_shared_boot_time
    }

    /// Returns the time until which the satellite was off or paused, or did not know the time.
    pub fn get_resume_time(&self) -> MissionTime {
        self.get_bounds_at(self.resume_uptime_ms).latest
    }

    /// Returns whether there is evidence that the true time is within [`Self::get_bounds`].
    pub fn has_valid_bounds(&self) -> bool {
        self.is_plausible || self.has_peer_time()
    }

    /// Returns the time if the next boot may judge its clock by it.
    pub fn get_undisputed_time(&self) -> Option<MissionTime> {
        let bounds = self.get_bounds();
        let is_disputed = bounds.latest.get_ms_since(bounds.earliest) > DEFAULT_TOLERANCE_MS;
        (self.has_valid_bounds() && !is_disputed).then(|| self.get_time())
    }

    /// Returns the latest time that the disk may hold while the clock is known to be wrong, by so little that the next boot
    /// would find it plausible. Neither that reading nor a corrected one is plausible after the returned time.
    pub fn get_max_stored_time(&self) -> Option<MissionTime> {
        let bounds = self.get_bounds();
        let dispute_ms = bounds.latest.get_ms_since(bounds.earliest);
        let step_ms = self.reading.0.abs_diff(self.get_time().0);
        let has_plausible_error = (DEFAULT_TOLERANCE_MS + 1..=MAX_PLAUSIBLE_DOWNTIME_MS).contains(&dispute_ms)
            || (self.margin_ms + 1..=MAX_PLAUSIBLE_DOWNTIME_MS).contains(&step_ms);
        let time = MissionTime(self.get_time().0.saturating_sub(2 * MAX_PLAUSIBLE_DOWNTIME_MS + 1));
        (self.has_valid_bounds() && has_plausible_error).then_some(time)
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
        let peer_ms = self.peer_boot_time_ms.filter(|peer_ms| !self.is_within_margin(*peer_ms, own_ms));
        let [own, peer, stepped] = [None, peer_ms, self.find_confirmed_step_ms()]
            .map(|ms| convert_to_time(ms.unwrap_or(own_ms) + i128::from(uptime_ms)));
        TimeBounds { earliest: own.min(peer).min(stepped), latest: own.max(peer).max(stepped) }
    }

    /// Returns the boot time by a step that the gate does not follow, but that a gateway confirms. The uptime may have
    /// stood still, which makes all earlier reports wrong, or those peers may have been corrected too.
    fn find_confirmed_step_ms(&self) -> Option<i128> {
        let stepped_ms = self.compute_boot_time_ms(self.reading);
        let confirms_step = |(peer, report): (&NodeId, &ClockReport)| {
            peer.is_center() && report.is_fresh && self.is_within_margin(report.boot_time_ms, stepped_ms)
        };
        // One peer's word for a step back counts only against a time that itself rests on the word of peers.
        let is_step = stepped_ms.abs_diff(self.boot_time_ms) > 2 * u128::from(self.margin_ms)
            && (stepped_ms > self.boot_time_ms || self.has_followed_step);
        (is_step && (self.has_recorded_step_back || self.reports.iter().any(confirms_step))).then_some(stepped_ms)
    }

    /// Satellites can share a faulty time source, so they decide only if as many gateways confirm the step as
    /// are closer to the time without it.
    fn is_correction(&self, stepped_ms: i128) -> bool {
        let gateway_reports = self.reports.iter().filter(|(peer, report)| peer.is_center() && report.is_fresh);
        let gateway_times_ms = gateway_reports.map(|(_, report)| report.boot_time_ms);
        let disputes_step = |&time_ms: &i128| {
            self.is_within_margin(time_ms, self.boot_time_ms)
                || time_ms.abs_diff(self.boot_time_ms) < time_ms.abs_diff(stepped_ms)
        };
        let kept_count = gateway_times_ms.clone().filter(disputes_step).count();
        let stepped_count = gateway_times_ms.filter(|time_ms| self.is_within_margin(*time_ms, stepped_ms)).count();
        if stepped_count != kept_count {
            return stepped_count > kept_count;
        }
        match self.peer_boot_time_ms {
            Some(peer_ms) => peer_ms.abs_diff(stepped_ms) < peer_ms.abs_diff(self.boot_time_ms),
            None => !self.is_plausible && self.compute_peer_boot_time_ms(stepped_ms).is_some(),
        }
    }

    fn update_peer_time(&mut self) {
        self.peer_boot_time_ms = self.compute_peer_boot_time_ms(self.boot_time_ms).or(self.peer_boot_time_ms);
        let shared_time = convert_to_time(self.peer_boot_time_ms.unwrap_or(0).min(self.boot_time_ms));
        self.max_shared_boot_time = self.max_shared_boot_time.max(shared_time);
    }

    /// Returns the median of all peers, in which `own_ms` breaks a tie, so that no single peer outvotes two other clocks.
    fn compute_peer_boot_time_ms(&self, own_ms: i128) -> Option<i128> {
        // A recording never competes with live peers, and one that is behind says nothing about the time.
        let fresh_reports = self.reports.iter().filter(|(_, report)| report.is_fresh);
        let has_live_quorum = is_peer_quorum(fresh_reports.map(|(peer, _)| *peer));
        let min_recorded_ms = own_ms - i128::from(self.margin_ms);
        let votes = (self.reports.iter())
            .filter(|(_, report)| report.is_fresh || (!has_live_quorum && report.boot_time_ms >= min_recorded_ms))
            .map(|(peer, report)| (*peer, report.boot_time_ms));
        let median_ms = compute_median_ms(votes.clone(), own_ms, 1)?;
        // One satellite can confirm the clock, but not dispute it.
        if !is_peer_quorum(votes.clone().map(|(peer, _)| peer)) {
            return self.is_within_margin(median_ms, own_ms).then_some(median_ms);
        }
        // Satellites can share a faulty time source, so they do not outvote several gateways.
        match compute_median_ms(votes.filter(|(peer, _)| peer.is_center()), own_ms, 2) {
            Some(gateway_ms) if gateway_ms.abs_diff(own_ms) > median_ms.abs_diff(own_ms) => Some(gateway_ms),
            _ => Some(median_ms),
        }
    }

    fn is_within_margin(&self, left_ms: i128, right_ms: i128) -> bool {
        left_ms.abs_diff(right_ms) <= self.margin_ms.into()
    }

    fn compute_boot_time_ms(&self, time: MissionTime) -> i128 {
        i128::from(time.0) - i128::from(self.uptime_ms)
    }
}

/// Returns whether the distinct `peers` include a gateway or two satellites.
pub fn is_peer_quorum(peers: impl Iterator<Item = NodeId>) -> bool {
    peers.enumerate().any(|(index, peer)| index > 0 || peer.is_center())
}

fn compute_median_ms(votes: impl Iterator<Item = (NodeId, i128)>, own_ms: i128, min_count: usize) -> Option<i128> {
    let mut times_ms: Vec<_> = votes.map(|(_, time_ms)| time_ms).collect();
    times_ms.sort_unstable();
    let count = times_ms.len();
    (count >= min_count).then(|| own_ms.clamp(times_ms[(count - 1) / 2], times_ms[count / 2]))
}

fn convert_to_time(time_ms: i128) -> MissionTime {
    MissionTime(time_ms.max(0).try_into().unwrap_or(u64::MAX))
}
