//! Selects what a full store of bundles drops.

use super::Courier;
use super::bundles::{BundleKey, Group, HeldBundle};
use crate::gate::get_command;
use orbital_protocol::*;
use std::collections::BTreeMap;

/// Whether a bundle is cancelled or can no longer start, and whether it is on board. The greatest is evicted first.
type Redundancy = (bool, bool);

/// The evictable bytes of one target.
struct TargetUsage {
    sizes: BTreeMap<(Group, Redundancy), usize>,
    /// The target's revision at which `sizes` was computed, and the time until which it holds.
    revision: u64,
    valid_until: MissionTime,
}

#[derive(Default)]
pub struct Eviction {
    /// A cache, so that an eviction scans only the targets that have changed.
    usages: BTreeMap<NodeId, TargetUsage>,
    /// A store has refused or evicted something since the last request for a repetition.
    has_overflowed: bool,
    has_free_space: bool,
}

impl Eviction {
    pub fn record_overflow(&mut self) {
        self.has_overflowed = true;
    }

    /// Call it when a stored item has ended or has become redundant.
    pub fn record_free_space(&mut self) {
        self.has_free_space |= self.has_overflowed;
    }

    /// Returns whether something that was dropped may fit now.
    pub fn take_repetition_request(&mut self) -> bool {
        self.has_overflowed &= !self.has_free_space;
        std::mem::take(&mut self.has_free_space)
    }
}

impl Courier {
    /// Evicts bundles until the store is within its limits. Returns whether the bundle with `new_key`, for `new_target`, remains.
    pub(super) fn enforce_store_limits(&mut self, now: MissionTime, new_target: NodeId, new_key: BundleKey) -> bool {
        while let Some(group) = self.bundles.find_overflowing_group(new_key) {
            let key = self.select_eviction(now, group, new_target, new_key).unwrap_or(new_key);
            let evicted = self.bundles.remove_bundle(key).expect("the key names a held bundle");
            self.record_unstored_command(key.0, evicted.get_order());
            self.judge_cancellation_orders(key.0);
            self.eviction.record_overflow();
            if key == new_key {
                return false;
            }
            self.record_bundle_change(evicted.get_order().satellite);
        }
        true
    }

    /// Prefers the most redundant bundles of `group`. Of the target that has the most bytes among them, it selects the bundle
    /// that is needed last.
    fn select_eviction(
        &mut self,
        now: MissionTime,
        group: Group,
        new_target: NodeId,
        new_key: BundleKey,
    ) -> Option<BundleKey> {
        let mut usages = std::mem::take(&mut self.eviction.usages);
        for target in self.bundles.list_targets() {
            let revision = self.changes.get_satellite_revision(target);
            let is_current = |usage: &TargetUsage| usage.revision == revision && now <= usage.valid_until;
            if target == new_target || !usages.get(&target).is_some_and(is_current) {
                usages.insert(target, self.compute_usage(now, target, new_key));
            }
        }
        let sizes = usages.iter().flat_map(|(target, usage)| {
            let sizes = usage.sizes.range((group, (false, false))..=(group, (true, true)));
            sizes.map(|((_, redundancy), size)| (*redundancy, *size, *target))
        });
        let largest = sizes.max();
        // Its usage counts the new bundle, which may not stay.
        usages.remove(&new_target);
        self.eviction.usages = usages;

        let (redundancy, _, target) = largest?;
        let mut due_times = BTreeMap::new();
        let candidates = self.list_evictable(now, target, new_key).filter(|(class, ..)| *class == (group, redundancy));
        let ranked = candidates.map(|(_, command, held)| {
            let due_time = self.compute_due_time(command, held, &mut due_times);
            let is_recovery = self.root.registry.is_recovery_order(held.get_order());
            let position = (held.bundle.leaf.time, held.bundle.index);
            ((!is_recovery, due_time.is_none(), due_time, position), (command, held.copy_tag))
        });
        ranked.max().map(|(_, key)| key)
    }

    fn compute_usage(&self, now: MissionTime, target: NodeId, new_key: BundleKey) -> TargetUsage {
        let revision = self.changes.get_satellite_revision(target);
        let mut usage = TargetUsage { sizes: BTreeMap::new(), revision, valid_until: MissionTime::MAX };
        for (class, _, held) in self.list_evictable(now, target, new_key) {
            *usage.sizes.entry(class).or_default() += held.size;
            let deadline = held.get_order().get_start_deadline();
            if now <= deadline {
                usage.valid_until = usage.valid_until.min(deadline);
            }
        }
        usage
    }

    /// A stored software load is not evictable, because it entitles the node to its image.
    fn list_evictable(
        &self,
        now: MissionTime,
        target: NodeId,
        new_key: BundleKey,
    ) -> impl Iterator<Item = ((Group, Redundancy), CommandId, &HeldBundle)> {
        self.bundles.list_target_entries(target).filter_map(move |(&command, held)| {
            let order = held.get_order();
            let group = self.bundles.find_group(held)?;
            // After an old disk, an accepted recovery command starts only while a gateway holds it.
            let is_on_board =
                !self.root.registry.is_recovery_order(order) && self.outcomes.find_kind(target, command).is_some();
            let is_void = now > order.get_start_deadline() || self.is_cancelled(command, get_command(&held.bundle));
            let class = (group, (is_void, is_on_board));
            (held.get_image().is_none() || (command, held.copy_tag) == new_key).then_some((class, command, held))
        })
    }
}
