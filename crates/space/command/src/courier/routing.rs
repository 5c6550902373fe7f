//! Decides from the contact plan whether a satellite is worth a copy of another satellite's command.
//!
//! The plan only saves bytes. Any contact with the target delivers, and an overdue command is flooded.

use crate::HOUR_MS;
use orbital_contact_plan::{ContactPlan, NodeTimes, Topology};
use orbital_protocol::{MissionTime, NodeId, Registry};
use std::collections::BTreeSet;
use std::sync::Arc;

/// Routes use this much of the plan, so that their cost does not depend on its length.
const WINDOW_MS: u64 = 36 * HOUR_MS;
const WINDOW_REFRESH_MS: u64 = 12 * HOUR_MS;
/// A carrier must beat this ground pass of the target. With 2, one missed pass costs nothing.
const GROUND_PASS_RANK: usize = 2;
/// A transfer without a planned pass begins this long before its deadline.
const UNPLANNED_TRANSFER_MS: u64 = 12 * HOUR_MS;

pub struct Router {
    plan: Arc<ContactPlan>,
    window: Option<Window>,
}

struct Window {
    start: MissionTime,
    contacts: ContactPlan,
    crosslinks: Topology,
}

/// When a satellite can reach the others without the ground.
pub struct CarrierRoutes {
    arrivals: NodeTimes,
}

impl Router {
    pub fn new(plan: Arc<ContactPlan>) -> Self {
        Self { plan, window: None }
    }

    pub fn compute_routes(&mut self, now: MissionTime, registry: &Registry, carrier: NodeId) -> CarrierRoutes {
        self.window.take_if(|window| now < window.start || now.get_ms_since(window.start) > WINDOW_REFRESH_MS);
        let window = self.window.get_or_insert_with(|| {
            let started = self.plan.get_contacts().iter().take_while(|contact| contact.start < now.add_ms(WINDOW_MS));
            let contacts = ContactPlan::new(started.filter(|contact| contact.end > now).copied());
            let satellites = registry.list_satellites();
            Window { start: now, crosslinks: Topology::new(&contacts, satellites, [], false), contacts }
        });
        CarrierRoutes { arrivals: window.crosslinks.compute_arrivals(carrier, now) }
    }

    /// Returns the end of the next planned uplink to `target` that starts within [`WINDOW_MS`].
    pub fn find_next_ground_pass(&self, now: MissionTime, target: NodeId) -> Option<MissionTime> {
        let contacts = self.plan.get_contacts_from(now.add_ms(1)).iter();
        let mut contacts = contacts.take_while(|contact| contact.start < now.add_ms(WINDOW_MS));
        contacts.find(|contact| contact.receiver == target && contact.sender.is_center()).map(|pass| pass.end)
    }

    /// Returns the start of the last planned uplink from which `target` can get twice `size` bytes by `deadline`, with one
    /// pass to spare. If the remaining uplinks carry less, it is that of the first.
    pub fn find_transfer_start(
        &self,
        now: MissionTime,
        target: NodeId,
        size: u32,
        deadline: MissionTime,
    ) -> MissionTime {
        let contacts = self.plan.get_contacts();
        let started = &contacts[..contacts.partition_point(|contact| contact.start < deadline)];
        let uplinks = started.iter().rev().filter(|contact| contact.receiver == target && contact.sender.is_center());
        let mut remaining_bytes = 2 * u64::from(size);
        let mut start = MissionTime(deadline.0.saturating_sub(UNPLANNED_TRANSFER_MS));
        for pass in uplinks.take_while(|pass| pass.end > now) {
            start = pass.start;
            if remaining_bytes == 0 {
                break;
            }
            let duration_s = pass.end.min(deadline).get_ms_since(pass.start) / 1000;
            remaining_bytes = remaining_bytes.saturating_sub(duration_s.saturating_mul(pass.bytes_per_s.into()));
        }
        start
    }

    /// Returns whether the carrier of `routes` can reach `target` before the `antennas` are likely to.
    pub fn is_shortcut(
        &self,
        now: MissionTime,
        routes: &CarrierRoutes,
        target: NodeId,
        antennas: &BTreeSet<NodeId>,
    ) -> bool {
        let contacts = self.window.iter().flat_map(|window| window.contacts.get_contacts_from(now));
        let mut ground_passes =
            contacts.filter(|contact| contact.receiver == target && antennas.contains(&contact.sender));
        match ground_passes.nth(GROUND_PASS_RANK - 1) {
            Some(pass) => routes.arrivals.get(&target).is_some_and(|arrival| *arrival < pass.start),
            // The route may need another center's antenna, or a contact that the plan lacks.
            None => true,
        }
    }
}
