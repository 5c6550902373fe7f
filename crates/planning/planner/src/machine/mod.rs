//! The planner service's decisions, as a state machine without I/O.

mod interface;

pub use interface::{
    BookingAction, BookingChange, BookingReason, Decision, OpenCommand, Outage, PlannerInput, PlannerOptions,
};

use crate::pass::{Pass, list_passes, list_two_way_passes};

/// Its state only caches earlier inputs, so a new instance can take over at any time.
#[derive(Debug)]
pub struct Planner {
    options: PlannerOptions,
}

impl Planner {
    pub fn new(options: PlannerOptions) -> Self {
        Self { options }
    }

    /// Call it about once a minute of mission time. It returns at once unless `input` holds news.
    pub fn decide_bookings(&mut self, input: &PlannerInput<'_>) -> Decision {
        let first_start = input.now.add_ms(self.options.lead_ms);
        let is_lost = |pass: &Pass| input.outages.iter().any(|outage| outage.affects_pass(pass));
        let (lost, mut booked): (Vec<Pass>, Vec<Pass>) = list_passes(input.plan)
            .into_iter()
            .partition(|pass| pass.start >= first_start && is_lost(pass) && !input.pinned.contains(pass));
        let mut changes = Vec::new();
        for pass in lost {
            changes.push(BookingChange { action: BookingAction::Cancel, pass, reason: BookingReason::Outage });
            let is_replacement = |other: &Pass| {
                other.get_radios()[0] == pass.get_radios()[0]
                    && !is_lost(other)
                    && !input.excluded.contains(other)
                    && !booked.iter().any(|booking| booking.has_radio_conflict(other, self.options.rules.slew_ms))
            };
            let later = list_two_way_passes(input.opportunities.get_contacts_from(pass.start));
            if let Some(pass) = later.into_iter().find(is_replacement) {
                booked.push(pass);
                changes.push(BookingChange { action: BookingAction::Book, pass, reason: BookingReason::Rebooking });
            }
        }
        changes.sort_unstable();
        Decision { changes }
    }
}
