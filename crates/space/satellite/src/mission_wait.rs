//! Keeps the wait for the mission's start out of the gate's uptime.

use orbital_protocol::MissionTime;

/// The clock reads zero during that wait, so the gate would take the wait for a step back, and its time would be ahead.
pub(crate) struct MissionWait {
    is_waiting: bool,
    waited_ms: u64,
}

impl MissionWait {
    pub fn new(start_reading: MissionTime) -> Self {
        Self { is_waiting: start_reading == MissionTime::ZERO, waited_ms: 0 }
    }

    /// Returns `uptime_ms` without the wait.
    pub fn convert_uptime(&mut self, reading: MissionTime, uptime_ms: u64) -> u64 {
        if self.is_waiting {
            self.waited_ms = self.waited_ms.max(uptime_ms.saturating_sub(reading.0));
            self.is_waiting = reading == MissionTime::ZERO;
        }
        uptime_ms.saturating_sub(self.waited_ms)
    }

    /// Once the mission has started for a peer, a reading of zero is a fault of the clock.
    pub fn record_peer_time(&mut self, time: MissionTime) {
        self.is_waiting &= time == MissionTime::ZERO;
    }
}
