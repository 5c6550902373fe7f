//! What a planner logs for a fleet in format 3.

use orbital_protocol::{FleetFormat, PlanChangeSet};

/// Release a96668e5 ignores a [`Repetition`](crate::Repetition), so format 3 repeats edits as plain differences. Those
/// overtake a change that is delayed while their planner logs over half of its share.
pub(crate) fn allows_repetitions(changes: &PlanChangeSet) -> bool {
    changes.get_format() >= FleetFormat::V4
}

/// Release a96668e5 ignores more than [`MAX_ADDED_CONTACTS_PER_HOUR`](crate::MAX_ADDED_CONTACTS_PER_HOUR) in a fleet of any size.
pub(crate) fn allows_dense_changes(changes: &PlanChangeSet) -> bool {
    changes.get_format() >= FleetFormat::V4
}
