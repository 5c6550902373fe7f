//! Keeps the plan on the newest elements, and extends it to the horizon.

use super::step::{Goal, Step};
use super::{BookingReason, DAY_MS, HOUR_MS};
use crate::retiming::match_opportunities;
use orbital_contact_plan::Pass;
use orbital_protocol::MissionTime;

/// The plan is extended once the opportunities reach this far beyond it.
const MIN_EXTENSION_MS: u64 = 12 * HOUR_MS;
/// A period with less than this share of its budget of ground passes is renewed, wherever the plan ends.
const MIN_BOOKED_SHARE: f64 = 0.75;

impl Step<'_> {
    /// Shifts each booking to the times at which it is now offered, and cancels those that are no longer offered.
    pub fn retime_bookings(&mut self) {
        let (Some(first), Some(last)) = (self.opportunities.first(), self.opportunities.last()) else { return };
        // Opportunities say nothing about a node that they never name, such as one that governance has just added.
        let nodes = self.offered_nodes;
        let overlapping = self.draft.list_overlapping_passes(first.start..last.end);
        let covered = overlapping.filter(|pass| nodes.contains(&pass.satellite) && nodes.contains(&pass.peer));
        let (crosslinks, ground_passes): (Vec<Pass>, Vec<Pass>) =
            covered.filter(|pass| self.is_cancellable(pass)).partition(Pass::is_crosslink);
        self.retime_passes(&ground_passes);
        // Satellites may not learn of a change to their next crosslinks in time.
        let first_start = self.input.now.add_ms(self.get_reach_ms());
        self.retime_passes(&crosslinks[crosslinks.partition_point(|pass| pass.start < first_start)..]);
    }

    fn retime_passes(&mut self, bookings: &[Pass]) {
        let matches = match_opportunities(bookings, self.opportunities);
        // Opportunities that lack most of the plan list only further passes, and say nothing about the booked ones.
        let is_complete = 2 * matches.iter().flatten().count() > bookings.len();
        let mut shifted = Vec::new();
        for (&booking, opportunity) in bookings.iter().zip(matches) {
            if opportunity.map_or(is_complete, |pass| pass != booking && self.is_bookable(&pass)) {
                self.draft.cancel_pass(booking, BookingReason::Prediction);
                shifted.extend(opportunity);
            }
        }
        for pass in shifted {
            if self.draft.list_displaced_passes(pass).is_empty() {
                self.draft.book_pass(pass, BookingReason::Prediction);
            }
        }
    }

    /// Adds a day at a time. Each search also reschedules the last hours before its day.
    pub fn extend_plan(&mut self) {
        let committee = &self.input.registry.committee;
        let first_start = self.get_rebooking_period().start;
        let horizon = self.input.now.add_ms(self.options.horizon_ms);
        let mut end = self.input.plan.compute_quorum_end(committee).max(first_start);
        self.fill_gaps(end, horizon);
        if end >= horizon || self.opportunities.last().is_none_or(|last| last.end < end.add_ms(MIN_EXTENSION_MS)) {
            return;
        }
        let offered_end = self.input.opportunities.compute_quorum_end(committee);
        while end < horizon && end.add_ms(MIN_EXTENSION_MS) <= offered_end {
            let start = MissionTime(end.0.saturating_sub(self.get_reach_ms())).max(first_start);
            end = end.add_ms(DAY_MS).min(offered_end);
            self.run_search(start..end, Goal::Renewal);
        }
    }

    /// Renews the periods before the plan's `end` that stations have refused, or that precede distant bookings.
    fn fill_gaps(&mut self, end: MissionTime, horizon: MissionTime) {
        let mut start = self.get_rebooking_period().end;
        while start < horizon && start.add_ms(MIN_EXTENSION_MS) <= end {
            let period = start..start.add_ms(MIN_EXTENSION_MS);
            start = period.end;
            let [booked_count, budget_count] = self.count_ground_passes(&period);
            if booked_count < MIN_BOOKED_SHARE * budget_count {
                self.run_search(period, Goal::Renewal);
            }
        }
    }
}
