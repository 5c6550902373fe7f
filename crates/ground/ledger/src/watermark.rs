//! The earliest time that a validator can still help to give to an entry.

use crate::Limits;
use orbital_protocol::MissionTime;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BlockTimes {
    pub last_committed: MissionTime,
    pub earliest_uncommitted: Option<MissionTime>,
    /// A committed block without a receipt may be on too few validators for a quorum read to find it.
    pub earliest_uncertified: Option<MissionTime>,
}

impl BlockTimes {
    /// Block times never decrease, and a new block gets no vote if its time is too far behind `now`.
    pub fn compute_watermark(&self, limits: &Limits, now: MissionTime) -> MissionTime {
        let min_valid_time = MissionTime(now.0.saturating_sub(limits.max_clock_difference_ms));
        let next_time = self.earliest_uncommitted.unwrap_or(MissionTime::MAX).min(min_valid_time);
        self.earliest_uncertified.unwrap_or(next_time.max(self.last_committed))
    }
}
