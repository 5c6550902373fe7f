//! How one session is divided between the root and the courier, and how much of a pass is left to the mission.

use crate::PassMessage;
use orbital_protocol::{MissionTime, codec};
use orbital_root::{BudgetState, Message};

/// Root traffic has a pass to itself for this many bytes, so that the gate verifies commands under the newest head.
const ROOT_HEAD_START_BYTES: usize = 16 * 1024;
/// The same in a direct pass, until the satellite has the witnessed block. No burn under its certificate starts without it.
const WITNESSED_HEAD_START_BYTES: usize = 96 * 1024;
/// After that, it gets this many bytes per byte of the courier while both have something to send.
const ROOT_WEIGHT: usize = 3;
/// Once its frames have this many bytes, a pass carries nothing that another pass can replace. This is a seventh of
/// 8 minutes at 16 kbps.
const PASS_BUDGET_BYTES: usize = 140_000;
/// Votes and outcomes grow with the fleet, so the budget is at least this many bytes per satellite.
const BUDGET_BYTES_PER_SATELLITE: usize = 4_000;
/// Blocks that the peer lacks are sent up to this percentage of the budget.
const BLOCK_LIMIT_PERCENT: usize = 110;
/// From this percentage on, only cancellations, the peer's commands and images, and the head of a one-way pass are sent. With
/// the last message and its repair symbols, all else then stays below 200 kB in a fleet of 31 satellites.
const PASS_LIMIT_PERCENT: usize = 120;
/// A pass with this many bytes of chunks, of a blob or of the root state, is an upload, which may fill the link. No limit stops the votes in it.
const MIN_UPLOAD_BYTES: usize = 64 * 1024;
/// A longer contact gets a new budget this often.
const BUDGET_INTERVAL_MS: u64 = 900_000;

/// The bytes sent to one peer.
#[derive(Default)]
pub(crate) struct Traffic {
    /// This field and the next count the messages of the current session.
    root_bytes: usize,
    courier_bytes: usize,
    budget_start_time: MissionTime,
    /// The bytes of all frames since `budget_start_time`.
    frame_bytes: usize,
    chunk_bytes: usize,
}

impl Traffic {
    /// Keeps the budget, since one pass has a new session after each restart or long silence of the peer.
    pub fn start_session(&mut self, now: MissionTime) {
        self.root_bytes = 0;
        self.courier_bytes = 0;
        self.renew_budget_if_due(now);
    }

    pub fn record_message(&mut self, message: &PassMessage) {
        let byte_count = codec::get_encoded_size(message);
        match message {
            PassMessage::Root(_) => self.root_bytes += byte_count,
            _ => self.courier_bytes += byte_count,
        }
        if matches!(message, PassMessage::Courier(message) if message.has_chunk())
            || matches!(message, PassMessage::Root(Message::Chunk(_)))
        {
            self.chunk_bytes += byte_count;
        }
    }

    pub fn is_courier_turn(&self, awaits_witnessed_block: bool) -> bool {
        let head_start_bytes = if awaits_witnessed_block { WITNESSED_HEAD_START_BYTES } else { ROOT_HEAD_START_BYTES };
        self.root_bytes >= head_start_bytes + ROOT_WEIGHT * self.courier_bytes
    }

    pub fn record_frame(&mut self, frame_size: usize) {
        self.frame_bytes += frame_size;
    }

    pub fn renew_budget_if_due(&mut self, now: MissionTime) {
        if now.0.abs_diff(self.budget_start_time.0) >= BUDGET_INTERVAL_MS {
            self.budget_start_time = now;
            self.frame_bytes = 0;
            self.chunk_bytes = 0;
        }
    }

    /// Returns the bytes of frames that the budget still allows.
    pub fn get_remaining_bytes(&self, satellite_count: usize) -> usize {
        compute_budget_bytes(satellite_count).saturating_sub(self.frame_bytes)
    }

    pub fn is_at_limit(&self, satellite_count: usize) -> bool {
        self.frame_bytes * 100 >= PASS_LIMIT_PERCENT * compute_budget_bytes(satellite_count)
            && self.chunk_bytes < MIN_UPLOAD_BYTES
    }

    pub fn get_budget_state(&self, satellite_count: usize) -> BudgetState {
        match self.frame_bytes * 100 / compute_budget_bytes(satellite_count) {
            0..100 => BudgetState::Available,
            100..BLOCK_LIMIT_PERCENT => BudgetState::Exhausted,
            _ if self.is_at_limit(satellite_count) => BudgetState::AtPassLimit,
            _ => BudgetState::AtBlockLimit,
        }
    }
}

fn compute_budget_bytes(satellite_count: usize) -> usize {
    PASS_BUDGET_BYTES.max(BUDGET_BYTES_PER_SATELLITE * satellite_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_the_limit_across_sessions_until_the_interval_ends() {
        let mut traffic = Traffic::default();
        traffic.record_frame(170_000);
        for (time_ms, expected) in [(BUDGET_INTERVAL_MS - 1, true), (BUDGET_INTERVAL_MS, false)] {
            traffic.start_session(MissionTime(time_ms));
            assert_eq!(traffic.is_at_limit(31), expected, "time_ms {time_ms}");
        }
    }
}
