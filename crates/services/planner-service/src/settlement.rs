//! Takes back the parts of a decision that cannot be applied, so that the rest stays consistent.

use orbital_contact_plan::{ContactPlan, Pass, PassBooking};
use orbital_protocol::MissionTime;
use std::collections::BTreeSet;

pub(crate) struct PlanEdit<'a> {
    pub current: &'a ContactPlan,
    pub target: ContactPlan,
    pub slew_ms: u64,
}

impl PlanEdit<'_> {
    pub fn list_bookings(&self) -> Vec<Pass> {
        self.target.subtract_plan(self.current).list_passes()
    }

    pub fn list_cancellations(&self) -> Vec<Pass> {
        self.current.subtract_plan(&self.target).list_passes()
    }

    /// Takes back the selected bookings, and restores the passes that were cancelled to free their radios.
    pub fn revert_bookings(&mut self, is_reverted: impl Fn(&Pass) -> bool) {
        let reverted = BTreeSet::from_iter(self.list_bookings().into_iter().filter(is_reverted));
        self.remove_passes(&reverted);
        let slew_ms = self.slew_ms;
        self.revert_cancellations(|pass| reverted.iter().any(|booking| booking.has_radio_conflict(pass, slew_ms)));
    }

    /// Takes back the selected cancellations, and the bookings that need the radios of those passes.
    pub fn revert_cancellations(&mut self, is_reverted: impl Fn(&Pass) -> bool) {
        let restored = BTreeSet::from_iter(self.list_cancellations().into_iter().filter(is_reverted));
        let has_conflict = |booking: &Pass| restored.iter().any(|pass| booking.has_radio_conflict(pass, self.slew_ms));
        let conflicting = self.list_bookings().into_iter().filter(has_conflict).collect();
        self.remove_passes(&conflicting);
        self.target =
            self.target.merge_plan(&self.current.filter_contacts(|contact| restored.contains(&contact.into())));
    }

    /// Adds the passes that stations do not cancel, whenever they left the plan, and frees their radios from `first_start` on.
    pub fn insert_retained_passes(&mut self, retained: &BTreeSet<PassBooking>, first_start: MissionTime) {
        let is_displaced = |pass: &Pass| {
            pass.start >= first_start
                && retained.iter().any(|booking| booking.pass.has_radio_conflict(pass, self.slew_ms))
        };
        let remaining = self.target.filter_contacts(|contact| !is_displaced(&contact.into()));
        self.target = remaining.merge_plan(&ContactPlan::from_bookings(retained.iter().copied()));
    }

    pub fn remove_passes(&mut self, passes: &BTreeSet<Pass>) {
        self.target = self.target.filter_contacts(|contact| !passes.contains(&contact.into()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_protocol::NodeId;

    /// Each pass is its start in seconds, its satellite and its center.
    fn create_plan(passes: &[(u64, u16, u16)]) -> ContactPlan {
        ContactPlan::from_bookings(passes.iter().map(|&(start_s, satellite, center)| {
            let start = MissionTime::from_seconds(start_s);
            let pass = Pass { start, end: start.add_ms(480_000), satellite: NodeId(satellite), peer: NodeId(center) };
            PassBooking { pass, bytes_per_s: 2000 }
        }))
    }

    #[test]
    fn never_leave_two_passes_on_one_radio_after_partial_refusal() {
        let current = &create_plan(&[(0, 1, 1001), (5000, 2, 1001)]);
        let target = create_plan(&[(100, 1, 1002), (9000, 2, 1003)]);
        let expected = create_plan(&[(0, 1, 1001), (9000, 2, 1003)]);
        let mut edit = PlanEdit { current, target: target.clone(), slew_ms: 60_000 };
        edit.revert_bookings(|pass| pass.peer == NodeId(1002));
        assert_eq!(edit.target, expected);
        edit.target = target;
        edit.revert_cancellations(|pass| pass.satellite == NodeId(1));
        assert_eq!(edit.target, expected);
    }
}
