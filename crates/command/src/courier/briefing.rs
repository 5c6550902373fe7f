//! The first message of a pass, and which commands the courier withholds because they are cancelled.

use super::{Courier, Tag};
use crate::gate::get_command;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::collections::BTreeSet;

const MAX_CANCELLED_TAG_COUNT: usize = 256;

/// What a satellite needs to check its clock and to catch up after an outage. It needs no reply, so it also works in a
/// one-way pass. It is unsigned, and can never make a command start outside its window by the satellite's own clock.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Briefing {
    /// The sender's clock.
    pub time: MissionTime,
    /// [`BlockHeader::get_position`] of the sender's final head.
    pub head_position: (u32, u64),
    /// The recipient's commands of which the sender knows a cancellation. `None`: there are too many to list.
    pub cancelled: Option<Vec<Tag>>,
}

impl Briefing {
    /// Returns whether the sender knows no cancellation of the command with `tag`.
    pub fn excludes_cancellation(&self, tag: Tag) -> bool {
        self.cancelled.as_ref().is_some_and(|tags| !tags.contains(&tag))
    }

    /// Bounds the memory that a peer can occupy.
    pub fn limit_size(self) -> Self {
        Self { cancelled: self.cancelled.filter(|tags| tags.len() <= MAX_CANCELLED_TAG_COUNT), ..self }
    }
}

impl Courier {
    pub fn create_briefing(&self, now: MissionTime, peer: NodeId, head_position: (u32, u64)) -> Briefing {
        let orders = self.bundles.get_bundles().values().map(|held| held.get_order());
        let requested = orders.filter(|order| order.satellite == peer).filter_map(CommandOrder::compute_cancelled_id);
        // The peer's disk may be older than a cancellation that it has applied.
        let applied = self.list_outcomes(peer).filter(|outcome| outcome.kind == OutcomeKind::Cancelled);
        let commands = requested.chain(applied.map(|outcome| outcome.command));
        let tags = commands.map(|command| Tag::from_command(peer, command)).collect();
        Briefing { time: now, head_position, cancelled: Some(tags) }.limit_size()
    }

    /// Lists the commands that must not be sent, because they could overtake a valid cancellation. A command follows its
    /// cancellation once `has_target_received` holds for the cancellation's tag or the target has accepted it, since the
    /// gate may need the command to judge the cancellation.
    pub(super) fn list_withheld_commands(
        &self,
        has_target_received: impl Fn(NodeId, Tag) -> bool,
    ) -> BTreeSet<CommandId> {
        let (bundles, context) = (self.bundles.get_bundles(), self.config.verifier.get_context());
        let withheld = bundles.iter().filter_map(|(id, held)| {
            let (cancellation, order) = (get_command(&held.bundle), held.get_order());
            let (command, target) = bundles.get_key_value(&order.compute_cancelled_id()?)?;
            let is_unconditional = order.execute_at.is_none() && order.predecessor.is_none();
            let is_on_board =
                has_target_received(order.satellite, held.tag) || self.find_kind(order.satellite, *id).is_some();
            let is_withheld = is_unconditional
                && !is_on_board
                && cancellation.may_cancel(get_command(&target.bundle), context, &self.root.registry);
            is_withheld.then_some(*command)
        });
        withheld.collect()
    }
}
