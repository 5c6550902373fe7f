//! When a held command is due. Eviction, the order of sending and the order of images all follow this time.

use super::Courier;
use super::bundles::HeldBundle;
use crate::HOUR_MS;
use orbital_protocol::*;
use std::collections::BTreeMap;

/// A command that starts on arrival follows the timed ones that are due within this time, which may have no later pass.
const MAX_UNTIMED_DELAY_MS: u64 = 12 * HOUR_MS;

/// Returns the time by which to deliver `order`, which starts on arrival from `ready_time` on.
pub(super) fn compute_untimed_deadline(ready_time: MissionTime, order: &CommandOrder) -> MissionTime {
    let deadline = ready_time.add_ms(MAX_UNTIMED_DELAY_MS);
    // One that can no longer start is sent only for its outcome, which is not urgent.
    if order.get_start_deadline() < ready_time { deadline } else { deadline.min(order.get_start_deadline()) }
}

impl Courier {
    /// Like [`Self::compute_due_time`], but the target may hold the outcome of a predecessor that this node lacks.
    pub(super) fn estimate_due_time(
        &self,
        command: CommandId,
        held: &HeldBundle,
        due_times: &mut BTreeMap<CommandId, Option<MissionTime>>,
    ) -> MissionTime {
        self.compute_due_time(command, held, due_times).unwrap_or(held.get_order().get_start_time())
    }

    /// Returns the latest start time of `held` and its predecessors, so that no successor displaces its predecessor. It is
    /// `None` if one of them is neither here nor on board. `due_times` caches the results.
    pub(super) fn compute_due_time(
        &self,
        command: CommandId,
        held: &HeldBundle,
        due_times: &mut BTreeMap<CommandId, Option<MissionTime>>,
    ) -> Option<MissionTime> {
        let mut order = held.get_order();
        let mut latest_time = self.get_own_due_time(order);
        let due_time = loop {
            let Some(predecessor) = order.predecessor else { break Some(latest_time) };
            if let Some(known_time) = due_times.get(&predecessor) {
                break known_time.map(|time| time.max(latest_time));
            }
            let Some(held) = self.bundles.find_bundle(predecessor) else {
                break self.outcomes.has_outcome(order.satellite, predecessor).then_some(latest_time);
            };
            order = held.get_order();
            latest_time = latest_time.max(self.get_own_due_time(order));
        };
        due_times.insert(command, due_time);
        due_time
    }

    /// On its target, an order that waits for its prerequisites is due last, so that its image delays and displaces no other.
    /// A member of a group is due with its first rival.
    fn get_own_due_time(&self, order: &CommandOrder) -> MissionTime {
        if order.satellite == self.config.node && self.evaluate_prerequisites(order) != PrerequisiteState::Met {
            return order.execute_at.unwrap_or(order.not_after);
        }
        order.get_start_time().min(order.find_first_rival_time().unwrap_or(MissionTime::MAX))
    }
}
