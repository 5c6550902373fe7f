//! The first message of a pass.

use super::bundles::HeldBundle;
use super::{Courier, StoreStatus, Tag};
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
    /// The recipient's recovery commands and root-final commands that a gateway holds, each with its center. This gate uses
    /// only the former. That of release 10e8ad4 uses only the latter, without which it would miss a burn after an outage.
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
    /// `cancelled` is as in [`Self::Cancelled`], without the cancellations that have no signers but `omitted_signers`, and
    /// not two who could approve a command. `uncancelled` is as in [`Self::Uncancelled`]. Earlier images cannot decode this
    /// variant, so it only follows a briefing with that one.
    Partial { cancelled: Vec<Tag>, omitted_signers: Vec<PrincipalId>, uncancelled: Vec<Tag> },
}

/// A cancellation that a briefing must account for.
struct ListedCancellation<'a> {
    command: CommandId,
    /// The tag of a copy that only the command can show to be valid.
    copy_tag: Option<Tag>,
    /// The copy and its operator, unless only the outcome is known.
    copy: Option<(PrincipalId, &'a SignedCommand)>,
}

impl Briefing {
    /// Returns whether the sender knows no cancellation of the command with `tag`, except `void_copies`.
    pub fn excludes_cancellation(&self, tag: Tag, void_copies: &[Tag]) -> bool {
        match &self.commands {
            CommandList::Cancelled(tags) => lists_only_void_copies(tags, tag, void_copies),
            CommandList::Uncancelled(tags) | CommandList::Partial { uncancelled: tags, .. } => tags.contains(&tag),
        }
    }

    /// Like [`Self::excludes_cancellation`], for a command that of single persons only its `signers` may cancel.
    pub fn excludes_cancellation_by_signers(
        &self,
        tag: Tag,
        void_copies: &[Tag],
        signers: &BTreeSet<PrincipalId>,
    ) -> bool {
        let is_excluded_by_partial_list = match &self.commands {
            CommandList::Partial { cancelled, omitted_signers, .. } => {
                lists_only_void_copies(cancelled, tag, void_copies)
                    && !omitted_signers.iter().any(|signer| signers.contains(signer))
            }
            _ => false,
        };
        is_excluded_by_partial_list || self.excludes_cancellation(tag, void_copies)
    }

    /// Bounds the memory that a peer can occupy.
    pub fn limit_size(mut self) -> Self {
        self.open_commands.truncate(MAX_TAG_COUNT);
        self.open_commands.shrink_to_fit();
        let max_count = match &self.commands {
            CommandList::Cancelled(tags) | CommandList::Uncancelled(tags) => tags.len(),
            CommandList::Partial { cancelled, omitted_signers, uncancelled } => {
                cancelled.len().max(omitted_signers.len()).max(uncancelled.len())
            }
        };
        if max_count > MAX_TAG_COUNT {
            self.commands = CommandList::Uncancelled(Vec::new());
        }
        self
    }
}

fn lists_only_void_copies(cancelled: &[Tag], tag: Tag, void_copies: &[Tag]) -> bool {
    let mut suffixes = cancelled.split(|listed| *listed == tag).skip(1);
    suffixes.all(|suffix| suffix.first().is_some_and(|copy| void_copies.contains(copy)))
}

/// Returns the tags of [`CommandList::Cancelled`].
fn encode_cancellations<'a>(
    target: NodeId,
    cancellations: impl Iterator<Item = &'a ListedCancellation<'a>>,
) -> Vec<Tag> {
    let entries = BTreeSet::from_iter(cancellations.map(|listed| (listed.command, listed.copy_tag)));
    entries
        .into_iter()
        .flat_map(|(command, copy_tag)| [Some(Tag::from_command(target, command)), copy_tag])
        .flatten()
        .collect()
}

impl Courier {
    pub fn create_briefing(&self, now: MissionTime, peer: NodeId, head_position: (u32, u64)) -> Briefing {
        let is_root_final = |held: &HeldBundle| matches!(held.bundle.finality, CommandFinality::RootFinal(_));
        let open_commands = self.list_held_commands(peer, is_root_final);
        Briefing { time: now, head_position, commands: self.create_command_list(peer), open_commands }
    }

    /// Returns whether `commands` lists an open command of `peer` as cancelled, and a new briefing would not.
    pub fn has_refuted_cancellation(&self, peer: NodeId, commands: &CommandList) -> bool {
        let CommandList::Cancelled(tags) = commands else { return false };
        if tags.is_empty() {
            return false;
        }
        let cancelled = BTreeSet::from_iter(self.list_cancellations(peer).iter().map(|listed| listed.command));
        self.list_open_commands(peer)
            .any(|command| !cancelled.contains(&command) && tags.contains(&Tag::from_command(peer, command)))
    }

    /// Returns the briefing that follows `briefing` if that could not list all cancellations. It omits those of the operators
    /// who have the most, so that they delay only the commands that they may cancel anyway.
    pub fn create_partial_briefing(&self, peer: NodeId, briefing: &Briefing) -> Option<Briefing> {
        let CommandList::Uncancelled(uncancelled) = &briefing.commands else { return None };
        if self.store_status != StoreStatus::Current {
            return None;
        }
        let context = self.config.verifier.get_context();
        let mut listed = Vec::new();
        let mut by_operator = BTreeMap::<PrincipalId, Vec<_>>::new();
        for cancellation in self.list_cancellations(peer) {
            match cancellation.copy {
                Some((operator, signed)) if !signed.has_two_signers(context, &self.resolve_registry(signed)) => {
                    by_operator.entry(operator).or_default().push(cancellation);
                }
                _ => listed.push(cancellation),
            }
        }
        let mut groups = Vec::from_iter(by_operator.into_values());
        groups.sort_by_key(Vec::len);
        let mut omitted_signers = BTreeSet::new();
        for group in groups {
            if encode_cancellations(peer, listed.iter().chain(&group)).len() <= MAX_TAG_COUNT {
                listed.extend(group);
                continue;
            }
            for (_, signed) in group.iter().filter_map(|cancellation| cancellation.copy) {
                omitted_signers
                    .extend(signed.list_valid_signers(context, &self.resolve_registry(signed)).map(|(id, _)| id));
            }
        }
        let cancelled = encode_cancellations(peer, listed.iter());
        (cancelled.len() <= MAX_TAG_COUNT).then(|| {
            let omitted_signers = Vec::from_iter(omitted_signers);
            let commands = CommandList::Partial { cancelled, omitted_signers, uncancelled: uncancelled.clone() };
            Briefing { commands, open_commands: self.list_held_commands(peer, |_| false), ..*briefing }
        })
    }

    /// Returns [`Briefing::open_commands`]: the recovery commands of `peer`, and then those for which `is_listed` holds.
    fn list_held_commands(&self, peer: NodeId, is_listed: impl Fn(&HeldBundle) -> bool) -> Vec<(NodeId, Tag)> {
        if !self.config.node.is_center() {
            return Vec::new();
        }
        let bundles = self.bundles.list_bundles().filter(|held| held.get_order().satellite == peer);
        let (recovery, mut others): (Vec<_>, Vec<_>) =
            bundles.partition(|held| self.root.registry.is_recovery_order(held.get_order()));
        others.retain(|held| is_listed(held));
        recovery.into_iter().chain(others).take(MAX_TAG_COUNT).map(|held| (held.get_center(), held.tag)).collect()
    }

    fn create_command_list(&self, peer: NodeId) -> CommandList {
        let cancellations = self.list_cancellations(peer);
        let tags = encode_cancellations(peer, cancellations.iter());
        if tags.len() <= MAX_TAG_COUNT && self.store_status == StoreStatus::Current {
            return CommandList::Cancelled(tags);
        }
        let cancelled = BTreeSet::from_iter(cancellations.iter().map(|listed| listed.command));
        let uncancelled = self.list_open_commands(peer).filter(|command| !cancelled.contains(command));
        CommandList::Uncancelled(
            uncancelled.take(MAX_TAG_COUNT).map(|command| Tag::from_command(peer, command)).collect(),
        )
    }

    /// Lists the cancellations for `target` that are not known to lack authority.
    fn list_cancellations(&self, target: NodeId) -> Vec<ListedCancellation<'_>> {
        let mut cancellations = Vec::new();
        for held in self.bundles.list_bundles().filter(|held| held.get_order().satellite == target) {
            if let Some(command) = held.get_order().compute_cancelled_id()
                && !self.lacks_authority(held)
            {
                let is_owner_copy = held.copy_tag == held.tag;
                let is_valid = is_owner_copy || self.bundles.find_bundle(command).is_some();
                let copy = Some((held.operator, get_command(&held.bundle)));
                cancellations.push(ListedCancellation {
                    command,
                    copy_tag: (!is_valid).then_some(held.copy_tag),
                    copy,
                });
            }
        }
        // This node cannot deliver an unstored copy, so it lists one only if that is known to be valid.
        for (command, copy_tag, operator, signed) in self.unstored_cancellations.list_cancellations() {
            let is_valid = || match self.list_command_copies(command).next() {
                Some(copy) => self.has_only_unstored_cancellation(command, copy),
                None => copy_tag == Tag::from_order(&signed.order),
            };
            if signed.order.satellite == target && is_valid() {
                cancellations.push(ListedCancellation { command, copy_tag: None, copy: Some((operator, signed)) });
            }
        }
        // The target's disk may be older than a cancellation that it has applied.
        for outcome in self.list_outcomes(target).filter(|outcome| outcome.kind == OutcomeKind::Cancelled) {
            cancellations.push(ListedCancellation { command: outcome.command, copy_tag: None, copy: None });
        }
        cancellations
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
            self.store_status == StoreStatus::Current
                && self.bundles.find_bundle(*command).is_none()
                && self.find_kind(target, *command).is_some_and(|kind| !kind.is_terminal())
        });
        ranked.into_iter().map(|(_, command)| command).chain(accepted)
    }
}
