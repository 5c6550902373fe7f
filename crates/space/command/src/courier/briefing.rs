//! The first message of a pass, and which commands the courier withholds because they are cancelled.

use super::bundles::HeldBundle;
use super::{Courier, Tag};
use crate::gate::get_command;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

/// The number of commands that can wait in a gate.
const MAX_TAG_COUNT: usize = 512;

/// What a satellite needs to check its clock and to catch up after an outage. It needs no reply, so it also works in a
/// one-way pass. It is unsigned, and can never make a command start outside its window by the satellite's own clock.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Briefing {
    /// The sender's clock.
    pub time: MissionTime,
    /// [`BlockHeader::get_position`] of the sender's final head.
    pub head_position: (u32, u64),
    pub commands: CommandList,
    /// The recipient's root-final commands that a gateway holds, each with its center. This gate ignores them. That of
    /// release 10e8ad4 would otherwise miss a burn after an outage, and report no hold.
    pub open_commands: Vec<(NodeId, Tag)>,
}

/// Commands of a briefing's recipient.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CommandList {
    /// All of which the sender knows a cancellation.
    Cancelled(Vec<Tag>),
    /// Some of which it knows none, because the others are too many to list.
    Uncancelled(Vec<Tag>),
}

impl Briefing {
    /// Returns whether the sender knows no cancellation of the command with `tag`.
    pub fn excludes_cancellation(&self, tag: Tag) -> bool {
        match &self.commands {
            CommandList::Cancelled(tags) => !tags.contains(&tag),
            CommandList::Uncancelled(tags) => tags.contains(&tag),
        }
    }

    /// Bounds the memory that a peer can occupy.
    pub fn limit_size(mut self) -> Self {
        self.open_commands = Vec::new();
        let (CommandList::Cancelled(tags) | CommandList::Uncancelled(tags)) = &self.commands;
        if tags.len() > MAX_TAG_COUNT {
            self.commands = CommandList::Uncancelled(Vec::new());
        }
        self
    }
}

impl Courier {
    pub fn create_briefing(&self, now: MissionTime, peer: NodeId, head_position: (u32, u64)) -> Briefing {
        let is_listed = |held: &&HeldBundle| {
            self.config.node.is_center()
                && held.get_order().satellite == peer
                && matches!(held.bundle.finality, CommandFinality::RootFinal(_))
        };
        let open_bundles = self.bundles.list_bundles().filter(is_listed).take(MAX_TAG_COUNT);
        let open_commands = open_bundles.map(|held| (held.get_center(), held.tag)).collect();
        Briefing { time: now, head_position, commands: self.create_command_list(peer), open_commands }
    }

    /// Returns whether `commands` lists an open command of `peer` as cancelled, and a new briefing would not.
    pub fn has_refuted_cancellation(&self, peer: NodeId, commands: &CommandList) -> bool {
        let CommandList::Cancelled(tags) = commands else { return false };
        if tags.is_empty() {
            return false;
        }
        let cancelled = self.list_cancelled_commands(peer);
        self.list_open_commands(peer)
            .any(|command| !cancelled.contains(&command) && tags.contains(&Tag::from_command(peer, command)))
    }

    fn create_command_list(&self, peer: NodeId) -> CommandList {
        let cancelled = self.list_cancelled_commands(peer);
        let create_tag = |command| Tag::from_command(peer, command);
        if cancelled.len() <= MAX_TAG_COUNT {
            CommandList::Cancelled(cancelled.into_iter().map(create_tag).collect())
        } else {
            let uncancelled = self.list_open_commands(peer).filter(|command| !cancelled.contains(command));
            CommandList::Uncancelled(uncancelled.take(MAX_TAG_COUNT).map(create_tag).collect())
        }
    }

    /// A cancellation counts unless its command is here and shows that its signers have no authority.
    fn list_cancelled_commands(&self, target: NodeId) -> BTreeSet<CommandId> {
        let bundles = self.bundles.list_bundles().filter(|held| held.get_order().satellite == target);
        let requested = bundles
            .filter(|held| !self.lacks_authority(held))
            .filter_map(|held| held.get_order().compute_cancelled_id());
        // The target's disk may be older than a cancellation that it has applied.
        let applied = self.list_outcomes(target).filter(|outcome| outcome.kind == OutcomeKind::Cancelled);
        requested.chain(applied.map(|outcome| outcome.command)).collect()
    }

    /// Lists the held commands of `target` round-robin by share, and then those that a carrier knows only as accepted.
    fn list_open_commands(&self, target: NodeId) -> impl Iterator<Item = CommandId> {
        let mut counts = BTreeMap::new();
        let mut ranked = BTreeSet::new();
        for (command, held) in self.bundles.list_entries().filter(|(_, held)| held.get_order().satellite == target) {
            if !held.get_order().action.is_control() {
                let count: &mut usize = counts.entry(held.get_share()).or_default();
                *count += 1;
                ranked.insert((*count, *command));
            }
        }
        let accepted = self.list_outcomes(target).map(|outcome| outcome.command).filter(move |command| {
            self.bundles.find_bundle(*command).is_none()
                && self.find_kind(target, *command).is_some_and(|kind| !kind.is_terminal())
        });
        ranked.into_iter().map(|(_, command)| command).chain(accepted)
    }

    /// Lists the commands that must not be sent, because they could overtake a valid cancellation. A command follows its
    /// cancellation once `has_target_received` holds for the cancellation's tag or the target has accepted it, since the
    /// gate may need the command to judge the cancellation.
    pub(super) fn list_withheld_commands(
        &self,
        has_target_received: impl Fn(NodeId, Tag) -> bool,
    ) -> BTreeSet<CommandId> {
        let withheld = self.bundles.list_entries().filter_map(|(id, held)| {
            let order = held.get_order();
            let command = order.compute_cancelled_id()?;
            let is_unconditional = order.execute_at.is_none() && order.predecessor.is_none();
            let is_on_board = has_target_received(order.satellite, held.tag)
                || self.find_copy_kind(*id, get_command(&held.bundle)).is_some();
            (is_unconditional && !is_on_board && !self.lacks_authority(held)).then_some(command)
        });
        withheld.collect()
    }
}
