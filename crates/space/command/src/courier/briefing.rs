//! The first message of a pass, and which commands the courier withholds because they are cancelled.

use super::{Attestation, Courier, Tag};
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
    /// Open root-final commands, each with a center whose cancellations the sender currently receives.
    pub synchronized_commands: Vec<(NodeId, Tag)>,
}

/// Commands of a briefing's recipient.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CommandList {
    /// All of which the sender knows a cancellation.
    Cancelled(Vec<Tag>),
    /// Some of which it knows none, because the others are too many to list.
    Uncancelled(Vec<Tag>),
}

impl CommandList {
    /// Returns whether the sender knows no cancellation of the command with `tag`.
    pub fn excludes_cancellation(&self, tag: Tag) -> bool {
        match self {
            Self::Cancelled(tags) => !tags.contains(&tag),
            Self::Uncancelled(tags) => tags.contains(&tag),
        }
    }

    /// Returns whether the sender states that it knows a cancellation of the command with `tag`.
    pub fn lists_cancellation(&self, tag: Tag) -> bool {
        matches!(self, Self::Cancelled(tags) if tags.contains(&tag))
    }

    pub fn is_within_limit(&self) -> bool {
        let (Self::Cancelled(tags) | Self::Uncancelled(tags)) = self;
        tags.len() <= MAX_TAG_COUNT
    }
}

impl Briefing {
    /// See [`CommandList::excludes_cancellation`].
    pub fn excludes_cancellation(&self, tag: Tag) -> bool {
        self.commands.excludes_cancellation(tag)
    }

    /// See [`CommandList::lists_cancellation`].
    pub fn lists_cancellation(&self, tag: Tag) -> bool {
        self.commands.lists_cancellation(tag)
    }

    /// Bounds the memory that a peer can occupy.
    pub fn limit_size(mut self) -> Self {
        self.synchronized_commands.truncate(MAX_TAG_COUNT);
        if self.commands.is_within_limit() {
            self
        } else {
            Self { commands: CommandList::Uncancelled(Vec::new()), ..self }
        }
    }
}

impl Courier {
    pub fn create_briefing(&self, now: MissionTime, peer: NodeId, head_position: (u32, u64)) -> Briefing {
        let synchronized_commands = self.list_synchronized_commands(peer).take(MAX_TAG_COUNT).collect();
        Briefing { time: now, head_position, commands: self.create_command_list(peer), synchronized_commands }
    }

    pub fn create_attestation(&self, now: MissionTime, satellite: NodeId) -> Attestation {
        Attestation { gateway: self.config.node, satellite, time: now, commands: self.create_command_list(satellite) }
    }

    /// Returns whether this node holds a command for `target` that has no terminal outcome.
    pub fn has_open_command(&self, target: NodeId) -> bool {
        let mut orders = self.bundles.get_bundles().values().map(|held| held.get_order());
        orders.any(|order| order.satellite == target && !order.action.is_control())
    }

    fn create_command_list(&self, peer: NodeId) -> CommandList {
        let (cancelled, create_tag) = (self.list_cancelled_commands(peer), |command| Tag::from_command(peer, command));
        if cancelled.len() <= MAX_TAG_COUNT {
            CommandList::Cancelled(cancelled.into_iter().map(create_tag).collect())
        } else {
            let uncancelled = self.list_open_commands(peer).filter(|command| !cancelled.contains(command));
            CommandList::Uncancelled(uncancelled.take(MAX_TAG_COUNT).map(create_tag).collect())
        }
    }

    /// A cancellation counts unless its command is here and shows that its signers have no authority.
    fn list_cancelled_commands(&self, target: NodeId) -> BTreeSet<CommandId> {
        let (bundles, context) = (self.bundles.get_bundles(), self.config.verifier.get_context());
        let requested = bundles.values().filter(|held| held.get_order().satellite == target).filter_map(|held| {
            let command = held.get_order().compute_cancelled_id()?;
            let has_authority = bundles.get(&command).is_none_or(|cancelled| {
                get_command(&held.bundle).may_cancel(get_command(&cancelled.bundle), context, &self.root.registry)
            });
            has_authority.then_some(command)
        });
        // The target's disk may be older than a cancellation that it has applied.
        let applied = self.list_outcomes(target).filter(|outcome| outcome.kind == OutcomeKind::Cancelled);
        requested.chain(applied.map(|outcome| outcome.command)).collect()
    }

    /// Lists the held commands of `target` round-robin by share, and then those that a carrier knows only as accepted.
    fn list_open_commands(&self, target: NodeId) -> impl Iterator<Item = CommandId> {
        let (bundles, mut counts, mut ranked) = (self.bundles.get_bundles(), BTreeMap::new(), BTreeSet::new());
        for (command, held) in bundles.iter().filter(|(_, held)| held.get_order().satellite == target) {
            if !held.get_order().action.is_control() {
                let count: &mut usize = counts.entry(held.get_share()).or_default();
                *count += 1;
                ranked.insert((*count, *command));
            }
        }
        let accepted = self.list_outcomes(target).map(|outcome| outcome.command).filter(move |command| {
            !bundles.contains_key(command) && self.find_kind(target, *command).is_some_and(|kind| !kind.is_terminal())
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
