//! What a planner logs for a fleet in format 3.

use orbital_protocol::{FleetFormat, PlanChangeSet};

/// Release a96668e5 ignores a [`Repetition`](crate::Repetition), so format 3 repeats edits as plain differences. Those
/// overtake a change that is delayed while their planner logs over half of its share.
pub(crate) fn allows_repetitions(changes: &PlanChangeSet) -> bool {
    changes.get_format() >= FleetFormat::V4
}
