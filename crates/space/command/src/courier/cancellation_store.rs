//! The cancellations of a node, by target. Nothing is evicted: one leaves when its target has signed for it, or has expired.

use super::{Priority, Share, Tag};
use crate::gate::get_command;
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

/// Per operator, of the cancellations for the node itself.
const MAX_OWN_BYTES: usize = 4 << 20;

/// Returns whether `bundle` belongs in the store. A cancellation with a time or a predecessor travels as a command.
pub fn is_cancellation(bundle: &CommandBundle) -> bool {
    bundle.get_command().is_ok_and(|signed| signed.order.action.is_cancellation() && signed.order.is_unconditional())
}

/// Whether the signers of a cancellation may cancel its commands.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Authority {
    Sufficient,
    /// In format 3, it can depend on a command that the node lacks.
    Unknown,
    Void,
}

/// A cancellation with valid signatures.
#[derive(Debug, Clone)]
pub struct HeldCancellation {
    pub bundle: Arc<CommandBundle>,
    /// The identifier under which the target signs its outcome.
    pub id: CommandId,
    /// Names it with its signers, whichever center has logged it.
    pub tag: Tag,
    pub target: NodeId,
    /// Of an entry, only those that its signers may cancel.
    pub commands: Vec<CommandId>,
    pub operator: PrincipalId,
    pub authority: Authority,
    /// Its proof has verified too. Until then, as under an old root head, it stops its commands but gets no outcome.
    pub is_proven: bool,
    pub size: usize,
    pub received_at: MissionTime,
}

impl HeldCancellation {
    pub fn get_command(&self) -> &SignedCommand {
        get_command(&self.bundle)
    }

    /// Returns whether it is of format 4.
    pub fn is_entry(&self) -> bool {
        matches!(self.get_command().order.action, CommandAction::CancelCommands { .. })
    }

    pub fn get_share(&self) -> Share {
        Share::Operator(self.operator, Priority::Cancellation)
    }

    pub fn get_inventory_tag(&self) -> Tag {
        if self.is_proven { self.tag } else { self.tag.to_request_tag() }
    }
}

type Key = (NodeId, Tag);

#[derive(Default)]
pub struct CancellationStore {
    node: Option<NodeId>,
    max_carried_bytes: usize,
    cancellations: BTreeMap<Key, HeldCancellation>,
    /// Two indexes of `cancellations`: by the commands that they cancel, and by their own identifiers.
    keys_by_command: BTreeSet<(CommandId, Key)>,
    keys_by_id: BTreeSet<(CommandId, Key)>,
    /// By operator, and by whether this node is the target.
    byte_counts: BTreeMap<(PrincipalId, bool), usize>,
    /// Per target, a number that increases whenever an earlier manifest becomes incomplete.
    generations: BTreeMap<NodeId, u64>,
    /// When each cancellation that has ended was last seen. A peer that has not learned of the end still names it in its manifests.
    retirement_times: BTreeMap<Key, MissionTime>,
    /// The disk lacks a cancellation, or has one that has left.
    pub has_unsaved_insertion: bool,
    pub has_unsaved_removal: bool,
}

impl CancellationStore {
    pub fn new(node: NodeId, max_carried_bytes: usize) -> Self {
        Self { node: Some(node), max_carried_bytes, ..Self::default() }
    }

    pub fn list_cancellations(&self) -> impl Iterator<Item = &HeldCancellation> {
        self.cancellations.values()
    }

    pub fn list_targets(&self) -> impl Iterator<Item = NodeId> {
        list_distinct_targets(&self.cancellations)
    }

    pub fn list_retired_targets(&self) -> impl Iterator<Item = NodeId> {
        list_distinct_targets(&self.retirement_times)
    }

    pub fn list_for_target(&self, target: NodeId) -> impl Iterator<Item = &HeldCancellation> {
        self.cancellations.range((target, Tag(0))..=(target, Tag(u64::MAX))).map(|(_, held)| held)
    }

    /// Lists the cancellations for `target` that are not known to be void.
    pub fn list_active(&self, target: NodeId) -> impl Iterator<Item = &HeldCancellation> {
        self.list_for_target(target).filter(|held| held.authority != Authority::Void)
    }

    pub fn list_for_command(&self, command: CommandId) -> impl Iterator<Item = &HeldCancellation> {
        self.list_indexed(&self.keys_by_command, command)
    }

    pub fn list_by_id(&self, id: CommandId) -> impl Iterator<Item = &HeldCancellation> {
        self.list_indexed(&self.keys_by_id, id)
    }

    /// Returns the stored cancellation with the same order and signatures. It verifies nothing.
    pub fn find_equivalent(&self, signed: &SignedCommand) -> Option<&HeldCancellation> {
        self.list_by_id(signed.order.compute_id()).find(|held| held.get_command() == signed)
    }

    pub fn list_retired_tags(&self, target: NodeId) -> impl Iterator<Item = Tag> {
        self.retirement_times.range((target, Tag(0))..=(target, Tag(u64::MAX))).map(|((_, tag), _)| *tag)
    }

    pub fn get_cancellation(&self, target: NodeId, tag: Tag) -> Option<&HeldCancellation> {
        self.cancellations.get(&(target, tag))
    }

    pub fn get_generation(&self, target: NodeId) -> u64 {
        self.generations.get(&target).copied().unwrap_or(0)
    }

    /// Returns whether the cancellation with `tag` is stored or retired.
    pub fn has_tag(&self, target: NodeId, tag: Tag) -> bool {
        self.cancellations.contains_key(&(target, tag)) || self.retirement_times.contains_key(&(target, tag))
    }

    pub fn has_capacity(&self, held: &HeldCancellation) -> bool {
        let is_own = Some(held.target) == self.node;
        let byte_count = self.byte_counts.get(&(held.operator, is_own)).unwrap_or(&0);
        byte_count + held.size <= if is_own { MAX_OWN_BYTES } else { self.max_carried_bytes }
    }

    /// Stores `held` whatever its quota, and replaces any cancellation with its tag.
    pub fn insert_cancellation(&mut self, held: HeldCancellation) {
        let key = (held.target, held.tag);
        let replaced = self.remove_cancellation(held.target, held.tag);
        self.keys_by_command.extend(held.commands.iter().map(|command| (*command, key)));
        self.keys_by_id.insert((held.id, key));
        *self.byte_counts.entry((held.operator, Some(held.target) == self.node)).or_default() += held.size;
        self.has_unsaved_insertion |= replaced.is_none();
        self.increment_generation(held.target);
        self.cancellations.insert(key, held);
    }

    pub fn remove_cancellation(&mut self, target: NodeId, tag: Tag) -> Option<HeldCancellation> {
        let key = (target, tag);
        let held = self.cancellations.remove(&key)?;
        for command in &held.commands {
            self.keys_by_command.remove(&(*command, key));
        }
        self.keys_by_id.remove(&(held.id, key));
        *self.byte_counts.entry((held.operator, Some(target) == self.node)).or_default() -= held.size;
        self.has_unsaved_removal = true;
        Some(held)
    }

    pub fn increment_generation(&mut self, target: NodeId) {
        *self.generations.entry(target).or_default() += 1;
    }

    /// Removes the cancellation with `tag` if it is stored, and lets it satisfy barriers all the same.
    pub fn retire_cancellation(&mut self, now: MissionTime, target: NodeId, tag: Tag) {
        self.remove_cancellation(target, tag);
        self.retirement_times.insert((target, tag), now);
    }

    pub fn forget_retirements(&mut self, now: MissionTime, max_age_ms: u64) {
        self.retirement_times.retain(|_, time| now.0.abs_diff(time.0) <= max_age_ms);
    }

    fn list_indexed<'a>(
        &'a self,
        index: &'a BTreeSet<(CommandId, Key)>,
        command: CommandId,
    ) -> impl Iterator<Item = &'a HeldCancellation> {
        let keys = index.range((command, (NodeId(0), Tag(0)))..).take_while(move |(other, _)| *other == command);
        keys.map(|(_, key)| &self.cancellations[key])
    }
}

fn list_distinct_targets<Value>(map: &BTreeMap<Key, Value>) -> impl Iterator<Item = NodeId> {
    let find_next = |target: &NodeId| map.range((Bound::Excluded((*target, Tag(u64::MAX))), Bound::Unbounded)).next();
    std::iter::successors(map.keys().next().map(|key| key.0), move |target| find_next(target).map(|(key, _)| key.0))
}
