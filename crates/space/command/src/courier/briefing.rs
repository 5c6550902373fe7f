//! The first message of a pass, which also tells a satellite that its sender has no further cancellation for it.

use super::barrier::Barrier;
use super::{Courier, Tag, interleave_shares};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::collections::BTreeSet;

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
    /// The recipient's recovery commands that a gateway holds, each with its center.
    pub open_commands: Vec<(NodeId, Tag)>,
}

/// Commands of a briefing's recipient.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CommandList {
    /// All of which the sender knows a cancellation that its barrier does not cover, or a decision that is not on board.
    /// The tag of such a decision, or of an order that may be void, follows that of its command.
    Cancelled(Vec<Tag>),
    /// Some of which it knows none, because it cannot list the others.
    Uncancelled(Vec<Tag>),
    /// Only release a96668e5 sends it. It counts as [`Self::Uncancelled`].
    Partial { cancelled: Vec<Tag>, omitted_signers: Vec<PrincipalId>, uncancelled: Vec<Tag> },
}

/// A new briefing is due whenever this changes, because it may release a command that the last one did not.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BriefingVersion {
    barrier: Option<Barrier>,
    /// The exclusive or of the tags in [`Briefing::open_commands`].
    recovery_digest: u64,
    announcements: Option<(usize, bool)>,
    /// The sum of the tags of the decisions that it announces.
    decision_digest: u64,
    /// Unless the cancellations are complete: the number of held commands. The gate may wait for the tag of each.
    restored_count: Option<usize>,
}

impl Briefing {
    /// Returns whether the sender knows no cancellation of the command with `tag`, except `void_copies`.
    pub fn excludes_cancellation(&self, tag: Tag, void_copies: &[Tag]) -> bool {
        match &self.commands {
            CommandList::Cancelled(tags) => lists_only_void_copies(tags, tag, void_copies),
            CommandList::Uncancelled(tags) | CommandList::Partial { uncancelled: tags, .. } => tags.contains(&tag),
        }
    }

    /// Bounds the memory that a peer can occupy.
    pub fn limit_size(mut self) -> Self {
        self.open_commands.truncate(MAX_TAG_COUNT);
        self.open_commands.shrink_to_fit();
        match self.commands {
            CommandList::Partial { uncancelled, .. } => {
                Self { commands: CommandList::Uncancelled(uncancelled), ..self }.limit_size()
            }
            CommandList::Cancelled(tags) | CommandList::Uncancelled(tags) if tags.len() > MAX_TAG_COUNT => {
                Self { commands: CommandList::Uncancelled(Vec::new()), ..self }
            }
            _ => self,
        }
    }
}

fn lists_only_void_copies(cancelled: &[Tag], tag: Tag, void_copies: &[Tag]) -> bool {
    let mut suffixes = cancelled.split(|listed| *listed == tag).skip(1);
    suffixes.all(|suffix| suffix.first().is_some_and(|copy| void_copies.contains(copy)))
}

impl Courier {
    /// Records that this gateway has had the cancellations of every center since its start. Until then, a briefing releases
    /// only the commands that it holds, since each of those has followed its cancellations. A satellite is always complete.
    pub fn mark_cancellations_complete(&mut self) {
        self.incomplete_since = None;
    }

    /// Sets whether cancellations may be waiting in this node's inputs. Meanwhile it sends nothing that can start a command.
    pub fn set_unread_cancellations(&mut self, has_unread_cancellations: bool) {
        self.has_unread_cancellations = has_unread_cancellations;
    }

    /// Returns `None` while `peer` has not been sent its cancellations. A briefing then has only the time and the head.
    pub fn get_briefing_version(&self, peer: NodeId) -> Option<BriefingVersion> {
        if self.has_unread_cancellations {
            return None;
        }
        let barrier = if self.needs_barrier(peer) {
            Some(self.find_sent_barrier(self.sessions.get(&peer)?, peer)?)
        } else {
            None
        };
        let count_restored = |_| self.bundles.list_target_entries(peer).count();
        let announcements = self.get_announcement_version(peer);
        let recovery_digest = self.list_recovery_commands(peer).fold(0, |digest, (_, tag)| digest ^ tag.0);
        let decision_tags = self.list_announced_decisions(peer).filter_map(|(_, tag)| tag);
        Some(BriefingVersion {
            decision_digest: decision_tags.fold(0, |digest, tag| digest.wrapping_add(tag.0)),
            recovery_digest,
            barrier,
            announcements,
            restored_count: self.incomplete_since.map(count_restored),
        })
    }

    /// The recipient must pass both results to [`Self::check_briefing`].
    pub fn create_briefing(
        &self,
        now: MissionTime,
        peer: NodeId,
        head_position: (u32, u64),
    ) -> (Briefing, Option<Barrier>) {
        let version = self.get_briefing_version(peer);
        let commands = version.map_or(CommandList::Uncancelled(Vec::new()), |_| self.create_command_list(peer));
        let open_commands = self.list_recovery_commands(peer).collect();
        (Briefing { time: now, head_position, commands, open_commands }, version.and_then(|version| version.barrier))
    }

    fn list_recovery_commands(&self, peer: NodeId) -> impl Iterator<Item = (NodeId, Tag)> {
        let is_possible = self.config.node.is_center()
            && !self.root.registry.extensions.recovery_rules.is_empty()
            && self.bundles.get_summary(peer).is_some_and(|summary| summary.has_untimed_command);
        let held = self.bundles.list_target_entries(peer).take_while(move |_| is_possible).map(|(_, held)| held);
        let held = held.filter(|held| self.root.registry.is_recovery_order(held.get_order()));
        held.take(MAX_TAG_COUNT).map(|held| (held.get_center(), held.tag))
    }

    /// Returns `briefing` as the gate may use it. Ahead of a cancellation of `peer`, it releases no command.
    pub fn check_briefing(
        &mut self,
        now: MissionTime,
        peer: NodeId,
        briefing: Briefing,
        barrier: Option<Barrier>,
    ) -> Briefing {
        if barrier.is_none_or(|barrier| self.check_barrier(now, peer, barrier)) {
            return briefing.limit_size();
        }
        Briefing { commands: CommandList::Uncancelled(Vec::new()), ..briefing }.limit_size()
    }

    fn create_command_list(&self, peer: NodeId) -> CommandList {
        // The target's disk may be older than a cancellation that it has applied.
        let applied = self.list_outcomes(peer).filter(|outcome| outcome.kind == OutcomeKind::Cancelled);
        let mut cancelled = BTreeSet::from_iter(applied.map(|outcome| (outcome.command, None)));
        cancelled.extend(self.list_announced_cancellations(peer));
        cancelled.extend(self.list_announced_decisions(peer));
        let tags =
            cancelled.iter().flat_map(|(command, order_tag)| [Some(Tag::from_command(peer, *command)), *order_tag]);
        let tags = Vec::from_iter(tags.flatten().take(MAX_TAG_COUNT + 1));
        if tags.len() <= MAX_TAG_COUNT && self.incomplete_since.is_none() {
            return CommandList::Cancelled(tags);
        }
        let cancelled = BTreeSet::from_iter(cancelled.into_iter().map(|(command, _)| command));
        let uncancelled = self.list_open_commands(peer).filter(|command| !cancelled.contains(command));
        CommandList::Uncancelled(
            uncancelled.take(MAX_TAG_COUNT).map(|command| Tag::from_command(peer, command)).collect(),
        )
    }

    /// Lists the held commands of `target` round-robin by share, and then those that a carrier knows only as accepted.
    fn list_open_commands(&self, target: NodeId) -> impl Iterator<Item = CommandId> {
        let held = self.bundles.list_target_entries(target).filter(|(_, held)| !held.get_order().action.is_control());
        let accepted = self.list_outcomes(target).map(|outcome| outcome.command).filter(move |command| {
            self.incomplete_since.is_none()
                && self.bundles.find_bundle(*command).is_none()
                && self.outcomes.find_kind(target, *command).is_some_and(|kind| !kind.is_terminal())
        });
        interleave_shares(held.map(|(command, held)| (held.get_share(), *command))).into_iter().chain(accepted)
    }
}
