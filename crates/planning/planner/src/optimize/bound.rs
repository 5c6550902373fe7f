//! A lower bound on the p99 wait, as planned, of every schedule within the budget.

use crate::waits::WaitModel;
use orbital_contact_plan::Pass;

/// Returns the greater of two bounds: the wait if every opportunity were booked, and the wait that the number of
/// passes allows.
pub(super) fn compute_lower_bound_s(model: &WaitModel<'_>, opportunities: &[Pass], baseline: &[Pass]) -> f64 {
    let links = model.fleet.create_links(opportunities);
    let longest_link_s = links.iter().map(|link| link.end.get_ms_since(link.start)).max().unwrap_or(0) as f64 / 1000.0;
    let period_s = model.submissions.end.get_ms_since(model.submissions.start) as f64 / 1000.0;
    // Within a wait W, a pass of length L serves the submissions of an interval of length W + L. 99% of the submissions
    // must each be served by the required number of passes.
    let required_s = 0.99 * period_s * count_required_passes(model, baseline.iter().any(Pass::is_crosslink)) as f64;
    model.measure_planned_waits(&links).p99_s.max(required_s / baseline.len() as f64 - longest_link_s)
}

/// Returns the fewest passes that finalize a command. A sweep over q satellites needs a tree of q passes. The sweeps of
/// two phases share only passes that are up at one instant: one per center, and one crosslink per two satellites.
fn count_required_passes(model: &WaitModel<'_>, has_crosslinks: bool) -> usize {
    let quorum = model.fleet.quorum_size;
    if model.fleet.has_witness_votes {
        return quorum;
    }
    let shared_count = model.fleet.get_centers().len() + if has_crosslinks { quorum / 2 } else { 0 };
    2 * quorum - shared_count.min(quorum)
}
