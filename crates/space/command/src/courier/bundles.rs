//! Verified commands and confirmations, indexed by target and by image, and bounded per signer.

use super::target_summary::TargetSummary;
use super::{Share, Tag};
use crate::gate::{get_command, get_order};
use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

/// A bundle has at most 4 KiB of packet, 2 KiB of path and a certificate over 1024 blocks.
pub const MAX_BUNDLE_BYTES: usize = 96 * 1024;
/// A group may take this fraction of the store.
pub const GROUP_SHARE_DIVISOR: usize = 2;

/// In order of transmission.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Priority {
    Cancellation,
    Hazardous,
    Routine,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeldBundle {
    pub bundle: Arc<CommandBundle>,
    /// The tag of the order.
    pub tag: Tag,
    /// The tag of the order with its valid signers.
    #[borsh(skip)]
    pub copy_tag: Tag,
    /// The tag by which a peer declines this copy, which the store sets. The only copy of a command goes by the tag of its order,
    /// unless it is countersigned.
    #[borsh(skip)]
    pub exchange_tag: Tag,
    pub operator: PrincipalId,
    pub priority: Priority,
    pub size: usize,
    pub received_at: MissionTime,
    pub is_expiry_reported: bool,
    /// This node's own gate has accepted it. The gate's limits bound such bundles, so they count toward no quota.
    #[borsh(skip)]
    pub is_in_gate: bool,
}

impl HeldBundle {
    pub fn get_order(&self) -> &CommandOrder {
        get_order(&self.bundle)
    }

    pub fn get_center(&self) -> NodeId {
        self.bundle.get_checkpoint().log.center
    }

    pub fn get_share(&self) -> Share {
        Share::Operator(self.operator, self.priority)
    }

    pub fn get_image(&self) -> Option<BlobId> {
        match self.get_order().action {
            CommandAction::SoftwareLoad { image } => Some(image),
            _ => None,
        }
    }
}

/// Bundles that share a quota: the operator, the priority, and whether this node is the target.
pub type Group = (PrincipalId, Priority, bool);

/// A command and [`HeldBundle::copy_tag`].
pub type BundleKey = (CommandId, Tag);

pub struct BundleStore {
    node: NodeId,
    max_bytes: usize,
    /// By target, so that listing those of one needs no further lookup.
    bundles: BTreeMap<NodeId, BTreeMap<BundleKey, HeldBundle>>,
    targets: HashMap<CommandId, NodeId>,
    /// For each target in `bundles`. Each is computed on its first use after a change.
    summaries: BTreeMap<NodeId, OnceLock<TargetSummary>>,
    /// The target of each software load, by its image.
    loads: BTreeMap<BlobId, BTreeMap<BundleKey, NodeId>>,
    /// Without the bundles that are in the gate.
    group_sizes: BTreeMap<Group, usize>,
}

impl BundleStore {
    pub fn new(node: NodeId, max_bytes: usize) -> Self {
        Self {
            node,
            max_bytes,
            bundles: BTreeMap::new(),
            targets: HashMap::default(),
            summaries: BTreeMap::new(),
            loads: BTreeMap::new(),
            group_sizes: BTreeMap::new(),
        }
    }

    /// Returns whether a held command loads `image` on `target`.
    pub fn has_load(&self, target: NodeId, image: BlobId) -> bool {
        self.list_load_targets(image).any(|other| other == target)
    }

    pub fn has_any_load(&self, target: NodeId) -> bool {
        self.loads.values().flat_map(BTreeMap::values).any(|other| *other == target)
    }

    pub fn list_load_targets(&self, image: BlobId) -> impl Iterator<Item = NodeId> {
        self.loads.get(&image).into_iter().flat_map(|loads| loads.values().copied())
    }

    /// Lists the commands of the targets that have a software load.
    pub fn list_entries_of_load_targets(&self) -> impl Iterator<Item = (&CommandId, &HeldBundle)> {
        let targets = BTreeSet::from_iter(self.loads.values().flat_map(BTreeMap::values));
        targets.into_iter().flat_map(|target| self.list_target_entries(*target))
    }

    pub fn list_targets(&self) -> impl Iterator<Item = NodeId> {
        self.bundles.keys().copied()
    }

    pub fn list_target_entries(&self, target: NodeId) -> impl Iterator<Item = (&CommandId, &HeldBundle)> {
        self.bundles.get(&target).into_iter().flatten().map(|((command, _), held)| (command, held))
    }

    pub fn count_bundles(&self) -> usize {
        self.bundles.values().map(BTreeMap::len).sum()
    }

    pub fn list_bundles(&self) -> impl Iterator<Item = &HeldBundle> {
        self.bundles.values().flat_map(BTreeMap::values)
    }

    pub fn list_entries(&self) -> impl Iterator<Item = (&CommandId, &HeldBundle)> {
        self.bundles.values().flatten().map(|((command, _), held)| (command, held))
    }

    pub fn list_target_entries_mut(&mut self, target: NodeId) -> impl Iterator<Item = (&CommandId, &mut HeldBundle)> {
        self.summaries.get_mut(&target).map(OnceLock::take);
        self.bundles.get_mut(&target).into_iter().flatten().map(|((command, _), held)| (command, held))
    }

    pub fn get_summary(&self, target: NodeId) -> Option<&TargetSummary> {
        Some(self.summaries.get(&target)?.get_or_init(|| TargetSummary::from_bundles(self.bundles[&target].values())))
    }

    /// Lists the targets for whose summaries `is_selected` holds.
    pub fn select_targets(&self, is_selected: impl Fn(&TargetSummary) -> bool) -> Vec<NodeId> {
        self.list_targets().filter(|target| self.get_summary(*target).is_some_and(&is_selected)).collect()
    }

    pub fn list_copies(&self, command: CommandId) -> impl Iterator<Item = &HeldBundle> {
        let bundles = self.targets.get(&command).map(|target| &self.bundles[target]);
        bundles.into_iter().flat_map(move |bundles| bundles.range(get_key_range(command))).map(|(_, held)| held)
    }

    pub fn list_keys(&self, command: CommandId) -> impl Iterator<Item = BundleKey> {
        self.list_copies(command).map(move |held| (command, held.copy_tag))
    }

    /// Returns the copy of `command` that arrived first, which is the one that a gate keeps.
    pub fn find_bundle(&self, command: CommandId) -> Option<&HeldBundle> {
        self.list_copies(command).min_by_key(|held| (held.received_at, held.bundle.leaf.time, held.bundle.index))
    }

    /// Lists the tags that decline the bundles for `target`. A command also declines the only copy that a peer has of it.
    pub fn list_inventory_tags(&self, target: NodeId) -> impl Iterator<Item = Tag> {
        self.list_target_entries(target).flat_map(|(_, held)| {
            let tag = held.exchange_tag;
            let needs_order_tag = tag != held.tag && !held.get_order().action.is_control();
            [tag].into_iter().chain(needs_order_tag.then_some(held.tag))
        })
    }

    /// Stores `held`, and replaces any bundle with the same key. The caller enforces the limits.
    pub fn insert_bundle(&mut self, command: CommandId, held: HeldBundle) {
        let key = (command, held.copy_tag);
        let target = held.get_order().satellite;
        self.remove_bundle(key);
        self.targets.insert(command, target);
        if let Some(image) = held.get_image() {
            self.loads.entry(image).or_default().insert(key, target);
        }
        if let Some(group) = self.find_group(&held) {
            *self.group_sizes.entry(group).or_default() += held.size;
        }
        self.bundles.entry(target).or_default().insert(key, held);
        self.update_copies(target, command);
    }

    /// Returns the group that must shrink for the bundle with `new_key`: its own if that exceeds its share, or else the largest
    /// one if the store exceeds its limit.
    pub fn find_overflowing_group(&self, new_key: BundleKey) -> Option<Group> {
        let new_group = self.find_group(self.bundles[self.targets.get(&new_key.0)?].get(&new_key)?)?;
        if self.group_sizes[&new_group] > self.max_bytes / GROUP_SHARE_DIVISOR {
            return Some(new_group);
        }
        let (largest_group, _) = self.group_sizes.iter().max_by_key(|(_, size)| **size)?;
        (self.group_sizes.values().sum::<usize>() > self.max_bytes).then_some(*largest_group)
    }

    pub fn remove_bundle(&mut self, key: BundleKey) -> Option<HeldBundle> {
        let target = *self.targets.get(&key.0)?;
        let held = self.bundles.get_mut(&target)?.remove(&key)?;
        self.update_copies(target, key.0);
        if let Some(image) = held.get_image() {
            self.loads.entry(image).or_default().remove(&key);
            self.loads.retain(|_, loads| !loads.is_empty());
        }
        if let Some(group) = self.find_group(&held) {
            *self.group_sizes.entry(group).or_default() -= held.size;
        }
        Some(held)
    }

    /// Examines only the bundles of `targets`, and returns those that were removed.
    pub fn retain_bundles(
        &mut self,
        targets: Vec<NodeId>,
        mut is_kept: impl FnMut(&CommandId, &HeldBundle) -> bool,
    ) -> Vec<HeldBundle> {
        let entries = targets.into_iter().flat_map(|target| self.list_target_entries(target));
        let removed = entries.filter(|(command, held)| !is_kept(command, held));
        let keys = Vec::from_iter(removed.map(|(command, held)| (*command, held.copy_tag)));
        keys.into_iter().filter_map(|key| self.remove_bundle(key)).collect()
    }

    /// Returns the quota that `held` counts toward.
    pub fn find_group(&self, held: &HeldBundle) -> Option<Group> {
        (!held.is_in_gate).then(|| (held.operator, held.priority, held.get_order().satellite == self.node))
    }

    /// Call it after a copy of `command` has been added or removed.
    fn update_copies(&mut self, target: NodeId, command: CommandId) {
        self.summaries.insert(target, OnceLock::new());
        let bundles = self.bundles.entry(target).or_default();
        let copy_count = bundles.range(get_key_range(command)).count();
        for (_, held) in bundles.range_mut(get_key_range(command)) {
            // A peer that lists the command may lack a countersigned copy.
            let is_countersigned = get_command(&held.bundle).signatures.len() > 2;
            let has_own_tag = copy_count > 1 || is_countersigned || held.get_order().action.is_control();
            held.exchange_tag = if has_own_tag { held.copy_tag } else { held.tag };
        }
        if copy_count == 0 {
            self.targets.remove(&command);
        }
    }
}

fn get_key_range(command: CommandId) -> std::ops::RangeInclusive<BundleKey> {
    (command, Tag(0))..=(command, Tag(u64::MAX))
}
