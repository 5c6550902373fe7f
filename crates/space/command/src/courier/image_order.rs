//! Selects the blobs that a node keeps, in the order in which it requests them.

use super::bundles::HeldBundle;
use super::send_order::MAX_UNTIMED_DELAY_MS;
use super::{Courier, interleave_shares, is_overdue};
use crate::HOUR_MS;
use crate::gate::get_command;
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

/// A load claims its signers' share from this long before it is due. Until then it displaces no image that is due earlier.
const SHARE_LEAD_MS: u64 = 48 * HOUR_MS;

/// A held software load, with the time by which it or a successor should run.
type RankedLoad<'a> = (MissionTime, CommandId, &'a HeldBundle);

impl Courier {
    /// Selects images round-robin by set of signers. By operator, two signers would get two shares by swapping roles.
    pub(super) fn update_needed_blobs(&mut self, now: MissionTime) {
        let node = self.config.node;
        let mut load_signers = std::mem::take(&mut self.load_signers);
        load_signers.retain(|command, _| self.bundles.find_bundle(*command).is_some());
        let (own, mut carried): (Vec<_>, Vec<_>) =
            self.list_loads_by_deadline(now).into_iter().partition(|(.., held)| held.get_order().satellite == node);
        carried.retain(|(.., held)| now <= held.get_order().not_after && (node.is_center() || is_overdue(now, held)));
        for (_, command, held) in own.iter().chain(&carried) {
            load_signers.entry(*command).or_insert_with(|| {
                let context = self.config.verifier.get_context();
                get_command(&held.bundle).list_valid_signers(context, &self.root.registry).map(|(id, _)| id).collect()
            });
        }
        let mut images = Vec::new();
        for loads in [own, carried] {
            let (near, distant) =
                loads.split_at(loads.partition_point(|(time, ..)| *time <= now.add_ms(SHARE_LEAD_MS)));
            let near = interleave_shares(near.iter().map(|load| (&load_signers[&load.1], load)));
            images.extend(near.into_iter().chain(distant).filter_map(|(.., held)| held.get_image()));
        }
        self.load_signers = load_signers;
        let plan = Some(self.root.registry.contact_plan);
        let plan = plan.filter(|plan| *plan != self.config.plan_id && plan.size <= MAX_BLOB_BYTES);
        let dictionaries = self.root.registry.extensions.dictionaries.iter().copied();
        let dictionaries = dictionaries.filter(|dictionary| node.is_center() && dictionary.size <= MAX_BLOB_BYTES);
        self.blobs.set_needed_blobs(plan.into_iter().chain(dictionaries).collect(), images);
    }

    /// Each load precedes its successors.
    fn list_loads_by_deadline(&self, now: MissionTime) -> Vec<RankedLoad<'_>> {
        if self.bundles.list_bundles().all(|held| held.get_image().is_none()) {
            return Vec::new();
        }
        let mut visited = BTreeSet::new();
        let mut loads = Vec::new();
        for (deadline, command) in self.list_run_deadlines(now) {
            let first_index = loads.len();
            let mut next = Some(command);
            while let Some(command) = next
                && visited.insert(command)
                && let Some(held) = self.bundles.find_bundle(command)
            {
                if held.get_image().is_some() {
                    loads.push((deadline, command, held));
                }
                next = held.get_order().predecessor;
            }
            loads[first_index..].reverse();
        }
        loads
    }

    /// Lists the loads and the commands with a predecessor, by the time at which each should run, and then in ledger order.
    fn list_run_deadlines(&self, now: MissionTime) -> Vec<(MissionTime, CommandId)> {
        let mut commands = Vec::from_iter(self.bundles.list_entries());
        commands.retain(|(_, held)| held.get_image().is_some() || held.get_order().predecessor.is_some());
        commands.sort_by_key(|(_, held)| (held.bundle.leaf.time, held.bundle.index));
        let mut due_times = BTreeMap::new();
        let mut deadlines = Vec::from_iter(commands.into_iter().map(|(command, held)| {
            let order = held.get_order();
            let due_time = self.compute_due_time(*command, held, &mut due_times).unwrap_or(order.get_start_time());
            let deadline =
                if order.execute_at.is_some() { due_time } else { due_time.max(now).add_ms(MAX_UNTIMED_DELAY_MS) };
            (deadline.min(order.not_after), *command)
        }));
        deadlines.sort_by_key(|(deadline, _)| *deadline);
        deadlines
    }
}
