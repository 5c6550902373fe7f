//! The earliest time that a validator can still help to give to an entry.

use crate::Limits;
use orbital_protocol::MissionTime;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BlockTimes {
    pub last_committed: MissionTime,
    pub earliest_uncommitted: Option<MissionTime>,
}

impl BlockTimes {
    /// Block times never decrease, and a new block gets no vote if its time is too far behind `now`.
    pub fn compute_watermark(&self, limits: &Limits, now: MissionTime) -> MissionTime {
        let min_valid_time = MissionTime(now.0.saturating_sub(limits.max_clock_difference_ms));
        self.earliest_uncommitted.unwrap_or(MissionTime::MAX).min(min_valid_time).max(self.last_committed)
    }
}
