//! Limits how many of the bookings that stations have already accepted a search may move.

use crate::search::{Problem, Schedule, Slot};
use orbital_contact_plan::Pass;

/// Below 10%, because the repair after a search may move a few more.
const MAX_MOVED_SHARE: f64 = 0.07;

/// The ground passes that are booked in the first part of a plan.
pub(super) struct KeptBookings {
    end_ms: u32,
    /// Per slot.
    is_kept: Vec<bool>,
    kept_count: i32,
}

/// The number of new ground passes in the kept period, and of kept ones that are released.
pub(super) type MovedCounts = [i32; 2];

impl KeptBookings {
    /// `bookings` is sorted.
    pub fn new(problem: &Problem<'_>, bookings: &[Pass], end_ms: u32) -> Self {
        let is_kept = |(slot, pass): (&Slot, &Pass)| {
            slot.start_ms < end_ms && !pass.is_crosslink() && bookings.binary_search(pass).is_ok()
        };
        let is_kept: Vec<bool> = problem.slots.iter().zip(problem.passes).map(is_kept).collect();
        Self { end_ms, kept_count: is_kept.iter().copied().map(i32::from).sum(), is_kept }
    }

    pub fn count_moved_passes(&self, schedule: &Schedule<'_>) -> MovedCounts {
        self.add_changes(schedule.problem, [0, self.kept_count], schedule.list_slots().map(|slot| (*slot, 1)))
    }

    /// Returns `counts` after the open transaction, or `None` if that raises one above the limit.
    pub fn check_changes(&self, schedule: &Schedule<'_>, counts: MovedCounts) -> Option<MovedCounts> {
        let limit = (MAX_MOVED_SHARE * f64::from(self.kept_count)) as i32;
        let changed = self.add_changes(schedule.problem, counts, schedule.get_changes().iter().copied());
        changed.iter().zip(counts).all(|(after, before)| *after <= before.max(limit)).then_some(changed)
    }

    fn add_changes(
        &self,
        problem: &Problem<'_>,
        [mut new_count, mut released_count]: MovedCounts,
        changes: impl Iterator<Item = (Slot, i8)>,
    ) -> MovedCounts {
        for (slot, sign) in changes.filter(|(slot, _)| slot.start_ms < self.end_ms && !problem.is_crosslink(slot)) {
            if self.is_kept[slot.index as usize] {
                released_count -= i32::from(sign);
            } else {
                new_count += i32::from(sign);
            }
        }
        [new_count, released_count]
    }
}
