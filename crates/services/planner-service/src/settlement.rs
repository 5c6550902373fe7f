//! Takes back the parts of a decision that cannot be applied, so that the rest stays consistent.

use orbital_contact_plan::{Antennas, ContactPlan, Pass, PassBooking};
use orbital_protocol::MissionTime;
use std::collections::BTreeSet;

pub(crate) struct PlanEdit<'a> {
    pub current: &'a ContactPlan,
    pub target: ContactPlan,
    antennas: Antennas,
    slew_ms: u64,
    /// The passes of the target before anything was taken back.
    decided: Vec<Pass>,
    /// The bookings that only shorten waits, and that the budget has paid for with cancellations.
    pub optional_bookings: BTreeSet<Pass>,
    /// The passes that operators have asked to cancel.
    pub requested_cancellations: BTreeSet<Pass>,
}

impl<'a> PlanEdit<'a> {
    pub fn new(current: &'a ContactPlan, target: ContactPlan, antennas: Antennas, slew_ms: u64) -> Self {
        let (optional_bookings, requested_cancellations) = Default::default();
        Self {
            current,
            decided: target.list_passes(),
            target,
            antennas,
            slew_ms,
            optional_bookings,
            requested_cancellations,
        }
    }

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
        let mut cancelled = self.list_cancellations();
        cancelled.retain(|pass| self.has_shared_radio(pass, &reverted));
        self.revert_cancellations(|pass| cancelled.contains(pass));
    }

    /// Takes back the selected cancellations, and the bookings that need the radios of those passes.
    pub fn revert_cancellations(&mut self, is_reverted: impl Fn(&Pass) -> bool) {
        let restored = BTreeSet::from_iter(self.list_cancellations().into_iter().filter(is_reverted));
        let has_conflict = |booking: &Pass| self.has_shared_radio(booking, &restored);
        let conflicting = self.list_bookings().into_iter().filter(has_conflict).collect();
        self.remove_passes(&conflicting);
        self.target =
            self.target.merge_plan(&self.current.filter_contacts(|contact| restored.contains(&contact.into())));
        self.remove_excess_bookings();
    }

    /// Adds the passes that stations do not cancel, whenever they left the plan, and frees their radios from `first_start` on.
    pub fn insert_retained_passes(&mut self, retained: &BTreeSet<PassBooking>, first_start: MissionTime) {
        for booking in retained {
            let mut passes = self.target.list_passes();
            passes.retain(|pass| *pass != booking.pass);
            passes.sort_by_key(|pass| pass.start < first_start || retained.iter().any(|other| other.pass == *pass));
            let displaced = self.antennas.list_displaced_passes(&booking.pass, passes, self.slew_ms).into_iter();
            self.remove_passes(&displaced.chain([booking.pass]).filter(|pass| pass.start >= first_start).collect());
            self.target = self.target.merge_plan(&ContactPlan::from_bookings([*booking]));
        }
        self.target = self.target.merge_plan(&ContactPlan::from_bookings(retained.iter().copied()));
        self.remove_excess_bookings();
    }

    fn has_shared_radio(&self, pass: &Pass, others: &BTreeSet<Pass>) -> bool {
        others.iter().any(|other| self.antennas.has_shared_radio(pass, other, self.slew_ms))
    }

    /// Removes optional bookings until no time has more earlier passes than both the current plan and the decision give it.
    /// The budget limits that count, for ground passes and for crosslinks.
    fn remove_excess_bookings(&mut self) {
        let plans = [&self.target.list_passes(), &self.current.list_passes(), &self.decided];
        let mut removed = BTreeSet::new();
        for is_crosslink in [false, true] {
            let [target, current, decided] =
                plans.map(|passes| Vec::from_iter(passes.iter().filter(|pass| pass.is_crosslink() == is_crosslink)));
            let mut candidates = Vec::<Pass>::new();
            let mut kept_count = 0;
            for pass in target {
                kept_count += 1;
                candidates.extend(self.optional_bookings.get(pass));
                let count_started = |passes: &[&Pass]| passes.partition_point(|other| other.start <= pass.start);
                if kept_count > count_started(&current).max(count_started(&decided))
                    && let Some(booking) = candidates.pop()
                {
                    removed.insert(booking);
                    kept_count -= 1;
                }
            }
        }
        self.remove_passes(&removed);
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
    fn take_back_booking_that_late_or_refused_cancellation_has_paid_for() {
        let current = &create_plan(&[(0, 1, 1001), (5000, 2, 1001)]);
        let target = create_plan(&[(1000, 3, 1002), (9000, 4, 1002), (20_000, 1, 1002)]);
        let expected = create_plan(&[(0, 1, 1001), (9000, 4, 1002), (20_000, 1, 1002)]);
        for is_refused in [false, true] {
            let mut edit = PlanEdit::new(current, target.clone(), Antennas::default(), 60_000);
            edit.optional_bookings.extend(target.list_passes());
            if is_refused {
                edit.insert_retained_passes(&[current.list_bookings()[0]].into(), MissionTime::ZERO);
            } else {
                edit.revert_cancellations(|pass| pass.start == MissionTime::ZERO);
            }
            assert_eq!(edit.target, expected);
        }
    }

    #[test]
    fn never_leave_two_passes_on_one_radio_after_partial_refusal() {
        let current = &create_plan(&[(0, 1, 1001), (5000, 2, 1001)]);
        let target = create_plan(&[(100, 1, 1002), (9000, 2, 1003)]);
        let expected = create_plan(&[(0, 1, 1001), (9000, 2, 1003)]);
        let mut edit = PlanEdit::new(current, target.clone(), Antennas::default(), 60_000);
        edit.revert_bookings(|pass| pass.peer == NodeId(1002));
        assert_eq!(edit.target, expected);
        edit.target = target;
        edit.revert_cancellations(|pass| pass.satellite == NodeId(1));
        assert_eq!(edit.target, expected);
    }
}
