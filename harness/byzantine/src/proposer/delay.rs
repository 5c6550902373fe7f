//! The strategy `delay`: holds the items of others until just before it would be replaced.

use super::PeerInput;
use super::center::{ProposalPolicy, Turn};
use orbital_protocol::*;
use orbital_root::{Complaint, Message, Proposal};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A leader leaves this part of the core's timeout for the commit.
const COMMIT_MARGIN_DIVISOR: u64 = 8;
/// With a WAN, a single proposer releases the items when this many further complaints would replace it.
const COMPLAINT_MARGIN: usize = 6;

#[derive(Default)]
pub(crate) struct Delay {
    release_time: Option<MissionTime>,
    /// The greatest timeout of the core that a view of this leader began with, and that view.
    longest_timeout: (Duration, u64),
    complaints: BTreeMap<Complaint, BTreeSet<NodeId>>,
}

impl Delay {
    fn select_as_leader(&mut self, turn: Turn<'_>, view: u64, timeout: Duration) -> Option<Proposal> {
        // Each replaced leader doubles the timeout, so this one proposes nothing until the timeout has stopped growing.
        if timeout > self.longest_timeout.0 {
            self.longest_timeout = (timeout, view);
        }
        if self.longest_timeout.1 == view {
            return None;
        }
        let timeout_ms = timeout.as_millis() as u64;
        let hold_ms = timeout_ms - timeout_ms / COMMIT_MARGIN_DIVISOR;
        let release_time = *self.release_time.insert(turn.replica.get_sequencer_deadline()?.add_ms(hold_ms));
        if turn.now < release_time {
            return None;
        }
        // A block may omit an item that is younger than two timeouts, and starts another interval.
        if turn.replica.get_oldest_due_time().is_some_and(|due_time| turn.now < due_time.add_ms(timeout_ms + hold_ms))
            && let Some(anchor) = turn.branch.extend_tip(turn.replica)
            && let Some(block) = turn.build_valid_block([anchor])
        {
            return Some(Proposal::Block(block));
        }
        turn.replica.build_sequencer_proposal(turn.now)
    }

    /// The satellites' complaints show when their deadlines pass. Without a WAN they arrive hours late.
    fn select_as_proposer(&mut self, turn: &Turn<'_>) -> Option<Proposal> {
        let period = Complaint::compute_period(turn.now);
        let view = turn.replica.get_view();
        self.complaints.retain(|complaint, _| complaint.period >= period && complaint.target > view);
        let registry = &turn.replica.get_final_state().registry;
        let tolerated_count = match registry.parameters.has_wan {
            true => registry.committee.get_quorum_size().saturating_sub(COMPLAINT_MARGIN + 1),
            false => 0,
        };
        if self.complaints.values().all(|signers| signers.len() <= tolerated_count) {
            return None;
        }
        turn.build_valid_block(turn.replica.list_pending_items()).map(Proposal::Block)
    }
}

impl ProposalPolicy for Delay {
    const FLOODS_ANCHORS: bool = false;

    fn select_proposal(&mut self, turn: Turn<'_>) -> Option<Proposal> {
        match turn.sequencer {
            Some(status) => self.select_as_leader(turn, status.core.view, status.core.timeout),
            None => self.select_as_proposer(&turn),
        }
    }

    fn get_deadline(&self) -> Option<MissionTime> {
        self.release_time
    }

    fn observe_input(&mut self, _peer: NodeId, input: PeerInput<'_>) {
        if let PeerInput::Message(orbital_relay::PassMessage::Root(Message::Complaints(batch))) = input {
            self.complaints.entry(batch.complaint).or_default().extend(batch.signatures.iter().map(|entry| entry.0));
        }
    }
}
