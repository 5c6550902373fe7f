//! The cancellations of a node, by target. Nothing is evicted: one leaves when its target has signed for it, or has expired.

use super::{CourierMessage, Priority, Share, Tag};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Per operator, of the cancellations for the node itself.
const MAX_OWN_BYTES: usize = 4 << 20;

/// A logged cancellation with its proof.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Cancellation {
    /// An order of format 3, which cancels one command.
    Order(Arc<CommandBundle>),
}

impl Cancellation {
    pub(super) fn get_leaf(&self) -> &Leaf {
        match self {
            Self::Order(bundle) => &bundle.leaf,
        }
    }

    pub(super) fn get_checkpoint(&self) -> &Checkpoint {
        match self {
            Self::Order(bundle) => bundle.get_checkpoint(),
        }
    }

    pub(super) fn get_receipt(&self) -> Option<&Receipt> {
        match self {
            Self::Order(bundle) => match &bundle.finality {
                CommandFinality::GroundFinal(receipt) => Some(receipt),
                CommandFinality::RootFinal(_) => None,
            },
        }
    }

    pub(super) fn get_signatures(&self) -> &[(PrincipalId, Ed25519Signature)] {
        match self {
            Self::Order(bundle) => &crate::gate::get_command(bundle).signatures,
        }
    }

    /// Orders share a message with a common proof. An entry can be large, and has a message of its own.
    pub(super) fn can_share_message(&self, other: &Self) -> bool {
        matches!((self, other), (Self::Order(bundle), Self::Order(other)) if bundle.finality == other.finality)
    }

    pub(super) fn create_message(batch: &[&Self]) -> Option<CourierMessage> {
        CourierMessage::from_bundles(batch.iter().filter_map(|cancellation| Some(&**cancellation.get_order_bundle()?)))
    }
}

/// Whether the signers of a cancellation may cancel its commands. That of an entry is always sufficient.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Authority {
    Sufficient,
    /// It depends on a command that the node lacks.
    Unknown,
    Void,
}

/// A cancellation with valid signatures.
#[derive(Debug, Clone)]
pub struct HeldCancellation {
    pub cancellation: Cancellation,
    /// The identifier under which the target signs its outcome.
    pub id: CommandId,
    /// Names it with its signers, whichever center has logged it.
    pub tag: Tag,
    pub target: NodeId,
    pub commands: Vec<CommandId>,
    /// The end of the last window of `commands`.
    pub not_after: MissionTime,
    pub operator: PrincipalId,
    pub authority: Authority,
    /// Its proof has verified too. Until then, as under an old root head, it stops its commands but gets no outcome.
    pub is_proven: bool,
    pub size: usize,
    pub received_at: MissionTime,
}

impl HeldCancellation {
    pub fn get_share(&self) -> Share {
        Share::Operator(self.operator, Priority::Cancellation)
    }

    pub fn get_inventory_tag(&self) -> Tag {
        if self.is_proven { self.tag } else { self.tag.to_request_tag() }
    }
}

type Key = (NodeId, Tag);

pub struct CancellationStore {
    node: NodeId,
    max_carried_bytes: usize,
    cancellations: BTreeMap<Key, HeldCancellation>,
    /// Two indexes of `cancellations`: by the commands that they cancel, and by their own identifiers.
    keys_by_command: BTreeSet<(CommandId, Key)>,
    keys_by_id: BTreeSet<(CommandId, Key)>,
    /// By operator, and by whether this node is the target.
    byte_counts: BTreeMap<(PrincipalId, bool), usize>,
    /// Per target, a number that increases whenever an earlier manifest becomes incomplete or unsatisfiable.
    generations: BTreeMap<NodeId, u64>,
    /// When each cancellation that has ended was last seen. A peer that has not learned of the end still names it in its manifests.
    retirement_times: BTreeMap<Key, MissionTime>,
    /// The disk lacks a cancellation, or has one that has left.
    pub has_unsaved_insertion: bool,
    pub has_unsaved_removal: bool,
}

impl CancellationStore {
    pub fn new(node: NodeId, max_carried_bytes: usize) -> Self {
        Self {
            node,
            max_carried_bytes,
            cancellations: BTreeMap::new(),
            keys_by_command: BTreeSet::new(),
            keys_by_id: BTreeSet::new(),
            byte_counts: BTreeMap::new(),
            generations: BTreeMap::new(),
            retirement_times: BTreeMap::new(),
            has_unsaved_insertion: false,
            has_unsaved_removal: false,
        }
    }

    pub fn list_cancellations(&self) -> impl Iterator<Item = &HeldCancellation> {
        self.cancellations.values()
    }

    /// Lists each target that has had a cancellation.
    pub fn list_targets(&self) -> impl Iterator<Item = NodeId> {
        self.generations.keys().copied()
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

    pub fn list_retired_tags(&self) -> impl Iterator<Item = Tag> {
        self.retirement_times.keys().map(|(_, tag)| *tag)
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
        let is_own = held.target == self.node;
        let byte_count = self.byte_counts.get(&(held.operator, is_own)).unwrap_or(&0);
        byte_count + held.size <= if is_own { MAX_OWN_BYTES } else { self.max_carried_bytes }
    }

    /// Stores `held` whatever its quota, and replaces any cancellation with its tag.
    pub fn insert_cancellation(&mut self, held: HeldCancellation) {
        let key = (held.target, held.tag);
        let replaced = self.remove_cancellation(held.target, held.tag);
        self.keys_by_command.extend(held.commands.iter().map(|command| (*command, key)));
        self.keys_by_id.insert((held.id, key));
        *self.byte_counts.entry((held.operator, held.target == self.node)).or_default() += held.size;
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
        *self.byte_counts.entry((held.operator, target == self.node)).or_default() -= held.size;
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
