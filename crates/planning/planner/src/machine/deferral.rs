//! Decides which changes of a search the stations must get now.

use super::step::Step;
use super::{BookingAction, BookingChange};
use orbital_contact_plan::Pass;
use orbital_protocol::NodeId;

/// A change is due this long before its lead time, which exceeds the interval between two searches.
const NOTICE_MARGIN_MS: u64 = 25 * 60_000;
/// A satellite has received a plan change this long after the start of a pass.
const PLAN_TRANSFER_MS: u64 = 120_000;

impl Step<'_> {
    /// Returns the `changes` that are due, and the others. `passes` is the schedule after all of them.
    pub fn partition_due_changes(
        &self,
        changes: Vec<BookingChange>,
        passes: &[Pass],
    ) -> (Vec<BookingChange>, Vec<BookingChange>) {
        let due_time = self.input.now.add_ms(self.options.lead_ms + NOTICE_MARGIN_MS);
        let can_learn_later = |satellite: NodeId, crosslink: Pass| {
            let mut ground_passes = passes.iter().filter(|pass| pass.satellite == satellite && !pass.is_crosslink());
            ground_passes.any(|pass| due_time <= pass.start && pass.start.add_ms(PLAN_TRANSFER_MS) < crosslink.start)
        };
        let is_due = |&BookingChange { action, pass, .. }: &BookingChange| {
            let needs_announcement = action == BookingAction::Book && pass.is_crosslink();
            pass.start < due_time
                || needs_announcement && !pass.get_nodes().into_iter().all(|node| can_learn_later(node, pass))
        };
        let due_bookings = changes.iter().filter(|change| change.action == BookingAction::Book && is_due(change));
        let booked = Vec::from_iter(due_bookings.map(|change| change.pass));
        let is_displaced = |change: &BookingChange| {
            let has_shared_radio =
                |pass| self.draft.antennas.has_shared_radio(&change.pass, pass, self.options.rules.slew_ms);
            change.action == BookingAction::Cancel && booked.iter().any(has_shared_radio)
        };
        changes.into_iter().partition(|change| is_due(change) || is_displaced(change))
    }
}
