//! Decides which satellites are *carriers*, and so get other satellites' votes, commands and outcomes in a ground pass.
//!
//! A satellite without crosslinks can pass data only to another gateway, which a working WAN reaches sooner. The decision saves
//! bytes and affects no safety: the root and the courier also give other satellites what is overdue.

use orbital_contact_plan::{Contact, ContactPlan};
use orbital_protocol::{MissionTime, NodeId};
use orbital_root::Replica;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const HOUR_MS: u64 = 3_600_000;
/// A crosslink counts if it starts within this time: two of the longest usual gaps between ground passes.
const WINDOW_MS: u64 = 12 * HOUR_MS;
const WINDOW_REFRESH_MS: u64 = HOUR_MS;

#[derive(Default)]
pub(crate) struct CarrierSelector {
    window: Option<PlanWindow>,
}

struct PlanWindow {
    start: MissionTime,
    plan: Arc<ContactPlan>,
    /// The satellites that have ground passes, all of them two-way, and transmit on no crosslink.
    ground_only_satellites: BTreeSet<NodeId>,
}

impl CarrierSelector {
    /// On a gateway: returns whether `satellite` is a carrier.
    pub fn is_carrier(
        &mut self,
        now: MissionTime,
        satellite: NodeId,
        replica: &Replica,
        plan: &Arc<ContactPlan>,
    ) -> bool {
        if is_fleet_flooded(replica) || replica.is_wan_partitioned(now) {
            return true;
        }
        self.window
            .take_if(|window| !Arc::ptr_eq(&window.plan, plan) || now.0.abs_diff(window.start.0) > WINDOW_REFRESH_MS);
        let window = self.window.get_or_insert_with(|| PlanWindow::new(now, plan.clone()));
        !window.ground_only_satellites.contains(&satellite)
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
        let (mut satellites, mut carriers) = (BTreeSet::new(), BTreeSet::new());
        for (&(sender, receiver), contacts) in &contacts_by_pair {
            let is_direct = sender.is_center() != receiver.is_center() && contacts.iter().all(is_two_way);
            let satellite = if sender.is_satellite() { sender } else { receiver };
            if is_direct { &mut satellites } else { &mut carriers }.insert(satellite);
        }
        let ground_only_satellites = &satellites - &carriers;
        Self { start, plan, ground_only_satellites }
    }
}

/// Returns whether every satellite is a carrier, whatever the plan says. A small fleet thereby bridges a WAN partition before
/// any gateway has detected it.
pub(crate) fn is_fleet_flooded(replica: &Replica) -> bool {
    !replica.is_fleet_large() || !replica.get_final_state().registry.parameters.has_wan
}
