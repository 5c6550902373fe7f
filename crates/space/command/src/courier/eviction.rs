//! Selects what a full store of bundles drops.

use super::bundles::{BundleKey, HeldBundle};
use super::{Courier, Tag};
use crate::gate::get_command;
use orbital_protocol::*;
use std::collections::BTreeMap;

impl Courier {
    /// Evicts bundles until the store is within its limits. Returns whether the bundle with `new_key` remains.
    pub(super) fn enforce_store_limits(&mut self, now: MissionTime, new_key: BundleKey) -> bool {
        let mut is_stored = true;
        let mut has_overflowed = false;
        while is_stored
            && let Some(candidates) =
                self.bundles.list_overflowing_group(new_key, |command, held| self.is_charged(command, held))
        {
            let (command, copy_tag) = self.select_eviction(now, candidates, new_key);
            let evicted = self.bundles.remove_bundle(command, copy_tag).expect("the key names a held bundle");
            self.record_unstored_cancellation(get_command(&evicted.bundle));
            self.record_unstored_command(command, evicted.get_order());
            self.attach_control_orders(command);
            self.is_dirty |= (command, copy_tag) != new_key;
            is_stored = (command, copy_tag) != new_key;
            has_overflowed = true;
        }
        if has_overflowed {
            let commands =
                self.bundles.list_entries().map(|(command, held)| (*command, self.is_on_board(*command, held)));
            self.commands_at_overflow = Some(commands.collect());
        }
        is_stored
    }

    /// Returns whether the target of `held` has accepted it in its newest boot.
    pub(super) fn is_on_board(&self, command: CommandId, held: &HeldBundle) -> bool {
        self.find_kind(held.get_order().satellite, command).is_some()
    }

    /// The gate's limits bound the orders that it has accepted. They cannot be evicted, so they must not fill the store.
    fn is_charged(&self, command: CommandId, held: &HeldBundle) -> bool {
        let node = self.config.node;
        let is_in_gate = held.get_order().satellite == node && self.is_accepted(node, command);
        !held.is_attached && !is_in_gate
    }

    /// Prefers the `candidates` that can no longer start, and then those that are on board. Of the target that has the most
    /// bytes among them, it selects the bundle that is needed last.
    fn select_eviction(
        &self,
        now: MissionTime,
        mut candidates: Vec<(CommandId, &HeldBundle)>,
        new_key: BundleKey,
    ) -> (CommandId, Tag) {
        // A software load entitles the node to its image, and a command keeps its attached orders outside the quota. Only
        // a target's answer frees that space, so it is kept only against commands for the same target.
        let new_target = self.bundles.find_bundle(new_key.0).map(|held| held.get_order().satellite);
        candidates.retain(|(command, held)| {
            let has_attachment = self.bundles.list_control_orders(*command).any(|(_, control)| control.is_attached);
            let is_pinned =
                (has_attachment && Some(held.get_order().satellite) == new_target) || held.get_image().is_some();
            !is_pinned || (*command, held.copy_tag) == new_key
        });
        let is_recovery = |held: &HeldBundle| self.root.registry.is_recovery_order(held.get_order());
        let rank_redundancy = |(command, held): &(CommandId, &HeldBundle)| {
            // After an old disk, an accepted recovery command starts only while a gateway holds it.
            (now > held.get_order().get_start_deadline(), !is_recovery(held) && self.is_on_board(*command, held))
        };
        let max_redundancy = candidates.iter().map(rank_redundancy).max();
        candidates.retain(|candidate| Some(rank_redundancy(candidate)) == max_redundancy);
        let mut sizes = BTreeMap::<NodeId, usize>::new();
        candidates.iter().for_each(|(_, held)| *sizes.entry(held.get_order().satellite).or_default() += held.size);
        let Some((target, _)) = sizes.into_iter().max_by_key(|(_, size)| *size) else { return new_key };
        candidates.retain(|(_, held)| held.get_order().satellite == target);
        candidates.sort_by_key(|(_, held)| (held.bundle.leaf.time, held.bundle.index));

        let mut due_times = BTreeMap::new();
        let ranked = candidates.into_iter().enumerate().map(|(position, (command, held))| {
            let due_time = self.compute_due_time(command, held, &mut due_times);
            ((!is_recovery(held), due_time.is_none(), due_time, position), (command, held.copy_tag))
        });
        ranked.max().map_or(new_key, |(_, key)| key)
    }
}
