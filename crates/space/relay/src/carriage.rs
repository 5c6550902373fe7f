//! Decides which satellites get other satellites' votes, commands and outcomes in a ground pass.
//!
//! Votes and outcomes are bound for the ground, where a working WAN spreads them sooner than a satellite could. Only commands gain
//! from a crosslink after an uplink. The decision saves bytes and affects no safety: the root and the courier also give other
//! satellites what is overdue.

use orbital_contact_plan::{Contact, ContactPlan};
use orbital_protocol::{MissionTime, NodeId};
use orbital_root::Replica;
use std::collections::BTreeMap;
use std::sync::Arc;

const HOUR_MS: u64 = 3_600_000;
/// A crosslink counts if it starts within this time: two of the longest usual gaps between ground passes.
const WINDOW_MS: u64 = 12 * HOUR_MS;
const WINDOW_REFRESH_MS: u64 = HOUR_MS;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Carriage {
    /// The satellite gets only its own data.
    Direct,
    /// It has a crosslink, and also gets the plan's changes and the commands that the plan routes through it.
    Routed,
    /// It gets everything.
    Flooded,
}

#[derive(Default)]
pub(crate) struct CarrierSelector {
    window: Option<PlanWindow>,
}

struct PlanWindow {
    start: MissionTime,
    plan: Arc<ContactPlan>,
    /// Of the satellites that have ground passes.
    carriages: BTreeMap<NodeId, Carriage>,
}

impl CarrierSelector {
    /// On a gateway: returns what `satellite` gets.
    pub fn select_carriage(
        &mut self,
        now: MissionTime,
        satellite: NodeId,
        replica: &Replica,
        plan: &Arc<ContactPlan>,
    ) -> Carriage {
        if is_fleet_flooded(replica) || replica.is_wan_partitioned(now) {
            return Carriage::Flooded;
        }
        self.window
            .take_if(|window| !Arc::ptr_eq(&window.plan, plan) || now.0.abs_diff(window.start.0) > WINDOW_REFRESH_MS);
        let window = self.window.get_or_insert_with(|| PlanWindow::new(now, plan.clone()));
        window.carriages.get(&satellite).copied().unwrap_or(Carriage::Flooded)
    }
}

impl PlanWindow {
    fn new(start: MissionTime, plan: Arc<ContactPlan>) -> Self {
        let started = plan.get_contacts().iter().take_while(|contact| contact.start < start.add_ms(WINDOW_MS));
        let mut contacts_by_pair = BTreeMap::<_, Vec<&Contact>>::new();
        for contact in started.filter(|contact| contact.end > start) {
            contacts_by_pair.entry((contact.sender, contact.receiver)).or_default().push(contact);
        }
        let is_two_way = |contact: &&Contact| {
            let mut reverse = contacts_by_pair.get(&(contact.receiver, contact.sender)).into_iter().flatten();
            reverse.any(|other| other.start < contact.end && contact.start < other.end)
        };
        let is_crosslink = |(sender, receiver): &(NodeId, NodeId)| sender.is_satellite() && receiver.is_satellite();
        let mut carriages = BTreeMap::new();
        for (&(sender, receiver), contacts) in contacts_by_pair.iter().filter(|(pair, _)| !is_crosslink(pair)) {
            let carriage = if contacts.iter().all(is_two_way) { Carriage::Direct } else { Carriage::Flooded };
            let known = carriages.entry(if sender.is_satellite() { sender } else { receiver }).or_insert(carriage);
            *known = carriage.max(*known);
        }
        for (sender, _) in contacts_by_pair.keys().filter(|pair| is_crosslink(pair)) {
            carriages.entry(*sender).and_modify(|known| *known = Carriage::Routed.max(*known));
        }
        Self { start, plan, carriages }
    }
}

/// Returns whether every pass floods, whatever the plan says. A small fleet thereby bridges a WAN partition before
/// any gateway has detected it.
pub(crate) fn is_fleet_flooded(replica: &Replica) -> bool {
    !replica.is_fleet_large() || !replica.get_final_state().registry.parameters.has_wan
}
