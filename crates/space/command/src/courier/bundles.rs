//! Verified bundles, bounded per signer, and bundles that may verify under a later registry.

use super::{Share, Tag};
use crate::gate::get_order;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// A bundle has at most 4 KiB of packet, 2 KiB of path and a certificate over 1024 blocks.
pub const MAX_BUNDLE_BYTES: usize = 96 * 1024;
/// A group may take this fraction of the store.
const GROUP_SHARE_DIVISOR: usize = 2;
const MAX_DEFERRED_BYTES: usize = 512 * 1024;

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
    pub operator: PrincipalId,
    pub priority: Priority,
    pub size: usize,
    pub received_at: MissionTime,
    pub is_expiry_reported: bool,
    /// See [`super::Courier::attach_control_orders`].
    #[borsh(skip)]
    pub is_attached: bool,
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
type Group = (PrincipalId, Priority, bool);

/// A command and [`HeldBundle::copy_tag`].
pub type BundleKey = (CommandId, Tag);

pub struct BundleStore {
    node: NodeId,
    max_bytes: usize,
    bundles: BTreeMap<BundleKey, HeldBundle>,
    /// The keys of the cancellations and confirmations, by the command that they name.
    control_keys: BTreeMap<CommandId, BTreeSet<BundleKey>>,
}

impl BundleStore {
    pub fn new(node: NodeId, max_bytes: usize) -> Self {
        Self { node, max_bytes, bundles: BTreeMap::new(), control_keys: BTreeMap::new() }
    }

    /// Returns whether a held command loads `image` on `target`.
    pub fn has_load(&self, target: NodeId, image: BlobId) -> bool {
        self.bundles.values().any(|held| held.get_order().satellite == target && held.get_image() == Some(image))
    }

    pub fn count_bundles(&self) -> usize {
        self.bundles.len()
    }

    pub fn list_bundles(&self) -> impl Iterator<Item = &HeldBundle> {
        self.bundles.values()
    }

    pub fn list_entries(&self) -> impl Iterator<Item = (&CommandId, &HeldBundle)> {
        self.bundles.iter().map(|((command, _), held)| (command, held))
    }

    pub fn list_entries_mut(&mut self) -> impl Iterator<Item = (&CommandId, &mut HeldBundle)> {
        self.bundles.iter_mut().map(|((command, _), held)| (command, held))
    }

    pub fn list_copies(&self, command: CommandId) -> impl Iterator<Item = &HeldBundle> {
        self.bundles.range((command, Tag(0))..=(command, Tag(u64::MAX))).map(|(_, held)| held)
    }

    /// Returns the copy of `command` that arrived first, which is the one that a gate keeps.
    pub fn find_bundle(&self, command: CommandId) -> Option<&HeldBundle> {
        self.list_copies(command).min_by_key(|held| (held.received_at, held.bundle.leaf.time, held.bundle.index))
    }

    /// Returns the tag by which a peer declines `held`, a copy of `command`. Release 10e8ad4 lists only the tags of orders,
    /// so the only copy of a command goes by that of its order.
    pub fn get_exchange_tag(&self, command: CommandId, held: &HeldBundle) -> Tag {
        let has_own_tag = held.get_order().action.is_control() || self.list_copies(command).nth(1).is_some();
        if has_own_tag { held.copy_tag } else { held.tag }
    }

    /// Lists the tags that decline the held bundles. A command also declines the only copy that a peer has of it.
    pub fn list_inventory_tags(&self) -> impl Iterator<Item = Tag> {
        self.list_entries().flat_map(|(command, held)| {
            let tag = self.get_exchange_tag(*command, held);
            let needs_order_tag = tag != held.tag && !held.get_order().action.is_control();
            [tag].into_iter().chain(needs_order_tag.then_some(held.tag))
        })
    }

    /// Lists the cancellations and confirmations of `command`, each with its own identifier.
    pub fn list_control_orders(&self, command: CommandId) -> impl Iterator<Item = (CommandId, &HeldBundle)> {
        self.control_keys.get(&command).into_iter().flatten().map(|key| (key.0, &self.bundles[key]))
    }

    /// Lists the commands that a held cancellation or confirmation names.
    pub fn list_control_targets(&self) -> Vec<CommandId> {
        self.control_keys.keys().copied().collect()
    }

    /// Marks exactly those of the cancellations and confirmations of `command` as attached that have one of the `keys`.
    pub fn set_attached_orders(&mut self, command: CommandId, keys: &BTreeSet<BundleKey>) {
        for key in self.control_keys.get(&command).into_iter().flatten() {
            self.bundles.get_mut(key).expect("control_keys names only held bundles").is_attached = keys.contains(key);
        }
    }

    /// Stores `held`, and replaces any bundle with the same key. The caller enforces the limits.
    pub fn insert_bundle(&mut self, command: CommandId, held: HeldBundle) {
        if let Some(target) = held.get_order().compute_target_id() {
            self.control_keys.entry(target).or_default().insert((command, held.copy_tag));
        }
        self.bundles.insert((command, held.copy_tag), held);
    }

    /// Lists the group that must shrink for the bundle with `new_key`: its own if that exceeds its share, or else the largest
    /// one if the store exceeds its limit. Only the bundles for which `is_charged` holds count toward either.
    pub fn list_overflowing_group(
        &self,
        new_key: BundleKey,
        is_charged: impl Fn(CommandId, &HeldBundle) -> bool,
    ) -> Option<Vec<(CommandId, &HeldBundle)>> {
        let new_group = self.get_group(self.bundles.get(&new_key).filter(|held| is_charged(new_key.0, held))?);
        let charged = || self.bundles.iter().filter(|(key, held)| is_charged(key.0, held));
        let mut group_sizes = BTreeMap::<Group, usize>::new();
        charged().for_each(|(_, held)| *group_sizes.entry(self.get_group(held)).or_default() += held.size);
        let group = if group_sizes[&new_group] > self.max_bytes / GROUP_SHARE_DIVISOR {
            new_group
        } else if group_sizes.values().sum::<usize>() > self.max_bytes {
            group_sizes.into_iter().max_by_key(|(_, size)| *size)?.0
        } else {
            return None;
        };
        Some(charged().filter(|(_, held)| self.get_group(held) == group).map(|(key, held)| (key.0, held)).collect())
    }

    pub fn remove_bundle(&mut self, command: CommandId, copy_tag: Tag) -> Option<HeldBundle> {
        let held = self.bundles.remove(&(command, copy_tag))?;
        if let Some(target) = held.get_order().compute_target_id()
            && let Some(keys) = self.control_keys.get_mut(&target)
        {
            keys.remove(&(command, copy_tag));
            if keys.is_empty() {
                self.control_keys.remove(&target);
            }
        }
        Some(held)
    }

    /// Returns the bundles that were removed.
    pub fn retain_bundles(&mut self, mut is_kept: impl FnMut(&CommandId, &HeldBundle) -> bool) -> Vec<HeldBundle> {
        let removed = self.bundles.iter().filter(|((command, _), held)| !is_kept(command, held));
        let keys = Vec::from_iter(removed.map(|(key, _)| *key));
        keys.into_iter().filter_map(|(command, copy_tag)| self.remove_bundle(command, copy_tag)).collect()
    }

    fn get_group(&self, held: &HeldBundle) -> Group {
        (held.operator, held.priority, held.get_order().satellite == self.node)
    }
}

/// Who sent a bundle.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    Peer(NodeId),
    Validator(LogId, ValidatorId),
    /// This node's own disk or gate.
    Local,
}

/// Bundles that failed under the current registry. Their sender may know a newer committee, key or epoch.
#[derive(Default)]
pub struct DeferredBundles {
    queues: BTreeMap<Source, DeferredQueue>,
}

/// The bundles of one source, with their sizes, oldest first.
#[derive(Default)]
struct DeferredQueue {
    cancellations: VecDeque<(usize, Arc<CommandBundle>)>,
    commands: VecDeque<(usize, Arc<CommandBundle>)>,
    byte_count: usize,
    has_dropped_bundle: bool,
    has_dropped_cancellation: bool,
}

impl DeferredBundles {
    /// The source that holds the most bytes loses its oldest commands, and only then cancellations.
    pub fn defer_bundle(&mut self, source: Source, size: usize, bundle: Arc<CommandBundle>) {
        let queue = self.queues.entry(source).or_default();
        match is_cancellation(&bundle) {
            true => queue.cancellations.push_back((size, bundle)),
            // The command could overtake its dropped cancellation.
            false if queue.has_dropped_cancellation => return,
            false => queue.commands.push_back((size, bundle)),
        }
        queue.byte_count += size;
        while self.queues.values().map(|queue| queue.byte_count).sum::<usize>() > MAX_DEFERRED_BYTES
            && let Some(queue) = self.queues.values_mut().max_by_key(|queue| queue.byte_count)
        {
            queue.has_dropped_bundle = true;
            queue.has_dropped_cancellation |= queue.commands.is_empty();
            let dropped = queue.commands.pop_front().or_else(|| queue.cancellations.pop_back());
            queue.byte_count -= dropped.expect("a queue with bytes holds a bundle").0;
        }
    }

    /// Returns whether a bundle was dropped since the last [`Self::take_bundles`].
    pub fn has_dropped_bundles(&self) -> bool {
        self.queues.values().any(|queue| queue.has_dropped_bundle)
    }

    pub fn take_bundles(&mut self) -> impl Iterator<Item = (Source, Arc<CommandBundle>)> + use<> {
        std::mem::take(&mut self.queues).into_iter().flat_map(|(source, queue)| {
            queue.cancellations.into_iter().chain(queue.commands).map(move |(_, bundle)| (source, bundle))
        })
    }
}

pub fn is_cancellation(bundle: &CommandBundle) -> bool {
    bundle.get_command().is_ok_and(|signed| matches!(signed.order.action, CommandAction::Cancel { .. }))
}
