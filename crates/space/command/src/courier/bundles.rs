//! Verified bundles, bounded per signer, and bundles that may verify under a later registry.

use super::{Share, Tag};
use crate::gate::get_order;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::collections::{BTreeMap, VecDeque};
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

pub struct BundleStore {
    node: NodeId,
    max_bytes: usize,
    /// By [`HeldBundle::copy_tag`].
    bundles: BTreeMap<(CommandId, Tag), HeldBundle>,
}

impl BundleStore {
    pub fn new(node: NodeId, max_bytes: usize) -> Self {
        Self { node, max_bytes, bundles: BTreeMap::new() }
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

    /// Returns whether `held` was stored. A full store evicts from its largest group, unless that is the group of `held`.
    pub fn insert_bundle(&mut self, command: CommandId, held: HeldBundle) -> bool {
        let group = self.get_group(&held);
        loop {
            let mut group_sizes = BTreeMap::from([(group, held.size)]);
            for other in self.bundles.values() {
                *group_sizes.entry(self.get_group(other)).or_default() += other.size;
            }
            if group_sizes[&group] > self.max_bytes / GROUP_SHARE_DIVISOR {
                return false;
            }
            if group_sizes.values().sum::<usize>() <= self.max_bytes {
                self.bundles.insert((command, held.copy_tag), held);
                return true;
            }
            let largest_group = group_sizes.into_iter().max_by_key(|(_, size)| *size).map(|(group, _)| group);
            let evictable = (self.bundles.iter())
                .filter(|(_, other)| largest_group != Some(group) && largest_group == Some(self.get_group(other)));
            let Some((&evicted, _)) = evictable.max_by_key(|(_, other)| other.received_at) else { return false };
            self.bundles.remove(&evicted);
        }
    }

    pub fn remove_bundle(&mut self, command: CommandId, copy_tag: Tag) {
        self.bundles.remove(&(command, copy_tag));
    }

    /// Returns whether anything was removed.
    pub fn retain_bundles(&mut self, mut is_kept: impl FnMut(&CommandId, &HeldBundle) -> bool) -> bool {
        let previous_count = self.bundles.len();
        self.bundles.retain(|(command, _), held| is_kept(command, held));
        self.bundles.len() < previous_count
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
    queues: BTreeMap<Source, VecDeque<(usize, Arc<CommandBundle>)>>,
}

impl DeferredBundles {
    /// The source that holds the most bytes loses its oldest bundles.
    pub fn defer_bundle(&mut self, source: Source, size: usize, bundle: Arc<CommandBundle>) {
        self.queues.entry(source).or_default().push_back((size, bundle));
        let sum_sizes = |queue: &VecDeque<(usize, _)>| queue.iter().map(|(size, _)| size).sum::<usize>();
        while self.queues.values().map(sum_sizes).sum::<usize>() > MAX_DEFERRED_BYTES {
            self.queues.values_mut().max_by_key(|queue| sum_sizes(queue)).and_then(VecDeque::pop_front);
        }
    }

    pub fn take_bundles(&mut self) -> impl Iterator<Item = (Source, Arc<CommandBundle>)> + use<> {
        let queues = std::mem::take(&mut self.queues).into_iter();
        queues.flat_map(|(source, queue)| queue.into_iter().map(move |(_, bundle)| (source, bundle)))
    }
}
