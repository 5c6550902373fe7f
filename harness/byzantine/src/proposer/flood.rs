//! The strategy `flood`: the most and the largest blocks and anchors that honest nodes accept.

use super::center::{ProposalPolicy, Turn};
use orbital_protocol::MissionTime;
use orbital_root::{Block, Proposal};

/// The time between two attempts to propose, which is far below the block interval.
const ATTEMPT_INTERVAL_MS: u64 = 5_000;
/// More anchors than fit in a block.
const MAX_ANCHOR_COUNT: usize = 128;

#[derive(Default)]
pub(crate) struct Flood {
    last_attempt: MissionTime,
}

impl Flood {
    fn build_largest_block(&mut self, turn: &mut Turn<'_>) -> Option<Block> {
        if (self.last_attempt..self.last_attempt.add_ms(ATTEMPT_INTERVAL_MS)).contains(&turn.now) {
            return None;
        }
        self.last_attempt = turn.now;
        let anchor = turn.branch.extend_tip(turn.replica)?;
        let smallest = turn.build_valid_block([anchor])?;
        let build_block = |count| turn.build_valid_block(turn.branch.list_anchors(turn.replica).take(count));
        // Signing is slow, so two anchors test whether a block may hold several.
        Some(build_block(2).and_then(|_| build_block(MAX_ANCHOR_COUNT)).unwrap_or(smallest))
    }
}

impl ProposalPolicy for Flood {
    const FLOODS_ANCHORS: bool = true;

    fn select_proposal(&mut self, mut turn: Turn<'_>) -> Option<Proposal> {
        if let Some(block) = self.build_largest_block(&mut turn) {
            return Some(Proposal::Block(block));
        }
        if turn.sequencer.is_some() {
            return turn.replica.build_sequencer_proposal(turn.now);
        }
        // Nobody holds a single proposer to an interval, so each item takes a block of its own.
        turn.replica.get_oldest_due_time()?;
        turn.replica
            .list_pending_items()
            .into_iter()
            .find_map(|item| turn.build_valid_block([item]))
            .map(Proposal::Block)
    }

    fn get_deadline(&self) -> Option<MissionTime> {
        Some(self.last_attempt.add_ms(ATTEMPT_INTERVAL_MS))
    }
}
