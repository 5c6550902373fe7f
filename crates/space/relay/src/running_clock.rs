//! Keeps a node's timers running while its clock is before the mission's start, and so always reads zero.

use orbital_protocol::MissionTime;

/// After a reset of the clock, the node's time advances from zero by the uptime, like that of any clock that is behind.
#[derive(Default)]
pub struct RunningClock {
    uptime_ms: u64,
    /// Until then, a reading of zero can be correct.
    has_seen_carrier: bool,
    /// The uptime since the reading became zero.
    stopped_ms: u64,
}

impl RunningClock {
    pub(crate) fn record_carrier(&mut self) {
        self.has_seen_carrier = true;
    }

    pub(crate) fn handle_uptime(&mut self, reading: MissionTime, uptime_ms: u64) {
        let elapsed_ms = uptime_ms.saturating_sub(std::mem::replace(&mut self.uptime_ms, uptime_ms));
        let is_stopped = reading == MissionTime::ZERO && self.has_seen_carrier;
        self.stopped_ms = if is_stopped { self.stopped_ms + elapsed_ms } else { 0 };
    }

    /// Returns the time for the node's protocols.
    pub fn convert_reading(&self, reading: MissionTime) -> MissionTime {
        if reading == MissionTime::ZERO { MissionTime(self.stopped_ms) } else { reading }
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.stopped_ms > 0
    }

    /// Returns a `deadline` of the protocols for the driver, which counts it from now while the clock reads zero.
    pub fn convert_deadline(&self, deadline: MissionTime) -> MissionTime {
        MissionTime(deadline.0.saturating_sub(self.stopped_ms))
    }
}
