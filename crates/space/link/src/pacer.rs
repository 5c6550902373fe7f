//! Spaces frames at the link rate, so that the choice of the next message is made as late as possible.

use orbital_protocol::MissionTime;

/// A driver that wakes up late may send this much link time at once; the modem queues it. At 600 times real time
/// it covers 13 ms of scheduling delay.
const MAX_CREDIT_US: u64 = 8_000_000;

pub(crate) struct Pacer {
    pub bytes_per_s: u32,
    busy_until_us: u64,
    /// There may be something to send when the link is next free. False while the link idles.
    is_waiting: bool,
}

impl Pacer {
    pub fn new(bytes_per_s: u32) -> Self {
        Self { bytes_per_s, busy_until_us: 0, is_waiting: false }
    }

    /// Returns whether a frame may start. If so, the caller must call `record_frame` or `record_idle`.
    pub fn poll_ready(&mut self, now: MissionTime) -> bool {
        let now_us = now.0.saturating_mul(1000);
        let credit_us = if self.is_waiting { MAX_CREDIT_US } else { 0 };
        self.busy_until_us = self.busy_until_us.max(now_us.saturating_sub(credit_us));
        self.is_waiting = true;
        self.busy_until_us <= now_us
    }

    /// Returns the time at which the frame's last byte leaves.
    pub fn record_frame(&mut self, now: MissionTime, frame_size: usize) -> MissionTime {
        let duration_us = (frame_size as u64 * 1_000_000).div_ceil(u64::from(self.bytes_per_s));
        self.busy_until_us = self.busy_until_us.saturating_add(duration_us);
        now.add_ms(duration_us / 1000)
    }

    pub fn record_idle(&mut self) {
        self.is_waiting = false;
    }

    pub fn get_deadline(&self) -> Option<MissionTime> {
        self.is_waiting.then(|| MissionTime(self.busy_until_us.div_ceil(1000)))
    }
}
