//! The first message of a pass.

use super::bundles::HeldBundle;
use super::{Courier, Tag};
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
    /// All of which the sender knows a cancellation. If it lacks a command, and so cannot judge a copy of its
    /// cancellation, it lists the command once per copy, each time followed by the tag of that copy.
    Cancelled(Vec<Tag>),
    /// Some of which it knows none, because the others are too many to list.
    Uncancelled(Vec<Tag>),
}

impl Briefing {
    /// Returns whether the sender knows no cancellation of the command with `tag`, except `void_copies`.
    pub fn excludes_cancellation(&self, tag: Tag, void_copies: &[Tag]) -> bool {
        match &self.commands {
            CommandList::Cancelled(tags) => {
                let mut suffixes = tags.split(|listed| *listed == tag).skip(1);
                suffixes.all(|suffix| suffix.first().is_some_and(|copy| void_copies.contains(copy)))
            }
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
            .any(|command| !cancelled.contains_key(&command) && tags.contains(&Tag::from_command(peer, command)))
    }

    fn create_command_list(&self, peer: NodeId) -> CommandList {
        let cancelled = self.list_cancelled_commands(peer);
        let create_tag = |command| Tag::from_command(peer, command);
        let mut tags = Vec::new();
        for (command, copies) in &cancelled {
            for copy in copies {
                tags.push(create_tag(*command));
                tags.extend(copy);
            }
        }
        if tags.len() <= MAX_TAG_COUNT {
            CommandList::Cancelled(tags)
        } else {
            let uncancelled = self.list_open_commands(peer).filter(|command| !cancelled.contains_key(command));
            CommandList::Uncancelled(uncancelled.take(MAX_TAG_COUNT).map(create_tag).collect())
        }
    }

    /// Maps each command to its cancellations: `None` for a valid one, and the tag of each copy that only the command can
    /// show to be valid.
    fn list_cancelled_commands(&self, target: NodeId) -> BTreeMap<CommandId, BTreeSet<Option<Tag>>> {
        let mut cancelled: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
        for held in self.bundles.list_bundles().filter(|held| held.get_order().satellite == target) {
            if let Some(command) = held.get_order().compute_cancelled_id()
                && !self.lacks_authority(held)
            {
                let is_owner_copy = held.copy_tag == held.tag;
                let is_valid = is_owner_copy || self.bundles.find_bundle(command).is_some();
                cancelled.entry(command).or_default().insert((!is_valid).then_some(held.copy_tag));
            }
        }
        for (command, copy_tag, signed) in self.unstored_cancellations.list_cancellations() {
            if signed.order.satellite == target {
                let is_valid = match self.list_command_copies(command).next() {
                    Some(copy) => self.has_only_unstored_cancellation(command, copy),
                    None => copy_tag == Tag::from_order(&signed.order),
                };
                if is_valid {
                    cancelled.entry(command).or_default().insert(None);
                }
            }
        }
        // The target's disk may be older than a cancellation that it has applied.
        for outcome in self.list_outcomes(target).filter(|outcome| outcome.kind == OutcomeKind::Cancelled) {
            cancelled.entry(outcome.command).or_default().insert(None);
        }
        cancelled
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
}
