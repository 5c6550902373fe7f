//! How one session is divided between the root and the courier, and how much of a pass is left to the mission.

use orbital_protocol::MissionTime;
use orbital_root::BudgetState;

/// Root traffic has a pass to itself for this many bytes, so that the gate verifies commands under the newest head.
const ROOT_HEAD_START_BYTES: usize = 16 * 1024;
/// After that, it gets this many bytes per byte of the courier while both have something to send.
const ROOT_WEIGHT: usize = 3;
/// Once its frames have this many bytes, a pass carries nothing that another pass can replace. This is a seventh of
/// 8 minutes at 16 kbps.
const PASS_BUDGET_BYTES: usize = 140_000;
/// Votes and outcomes grow with the fleet, so the budget is at least this many bytes per satellite.
const BUDGET_BYTES_PER_SATELLITE: usize = 4_000;
/// Blocks that the peer lacks are sent up to this percentage of the budget. With the votes and the peer's commands after
/// them, 99% of the passes of 31 satellites stay near or below 200 kB.
const BLOCK_LIMIT_PERCENT: usize = 110;
/// A longer contact gets a new budget this often.
const BUDGET_INTERVAL_MS: u64 = 900_000;

/// The bytes sent in one session.
#[derive(Default)]
pub(crate) struct Traffic {
    pub root_bytes: usize,
    pub courier_bytes: usize,
    budget_start_time: MissionTime,
    /// The bytes of all frames since `budget_start_time`.
    frame_bytes: usize,
}

impl Traffic {
    pub fn new(now: MissionTime) -> Self {
        Self { budget_start_time: now, ..Self::default() }
    }

    pub fn is_courier_turn(&self) -> bool {
        self.root_bytes >= ROOT_HEAD_START_BYTES + ROOT_WEIGHT * self.courier_bytes
    }

    pub fn record_frame(&mut self, frame_size: usize) {
        self.frame_bytes += frame_size;
    }

    pub fn renew_budget_if_due(&mut self, now: MissionTime) {
        if now.0.abs_diff(self.budget_start_time.0) >= BUDGET_INTERVAL_MS {
            self.budget_start_time = now;
            self.frame_bytes = 0;
        }
    }

    /// Returns the bytes of frames that the budget still allows.
    pub fn get_remaining_bytes(&self, satellite_count: usize) -> usize {
        compute_budget_bytes(satellite_count).saturating_sub(self.frame_bytes)
    }

    pub fn get_budget_state(&self, satellite_count: usize) -> BudgetState {
        match self.frame_bytes * 100 / compute_budget_bytes(satellite_count) {
            0..100 => BudgetState::Available,
            100..BLOCK_LIMIT_PERCENT => BudgetState::Exhausted,
            _ => BudgetState::AtBlockLimit,
        }
    }
}

fn compute_budget_bytes(satellite_count: usize) -> usize {
    PASS_BUDGET_BYTES.max(BUDGET_BYTES_PER_SATELLITE * satellite_count)
}
