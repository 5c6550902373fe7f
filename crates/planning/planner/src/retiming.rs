//! Finds booked passes again among the opportunities of newer elements.

use orbital_contact_plan::Pass;
use orbital_protocol::NodeId;
use std::collections::BTreeMap;

/// Returns for each of `bookings` the opportunity of the same nodes that overlaps it longest. `opportunities` is sorted.
pub(crate) fn match_opportunities(bookings: &[Pass], opportunities: &[Pass]) -> Vec<Option<Pass>> {
    let is_offered = |pass: &Pass| opportunities.binary_search(pass).is_ok();
    let shifted = bookings.iter().filter(|pass| !is_offered(pass));
    let mut candidates: BTreeMap<(NodeId, NodeId), Vec<Pass>> =
        shifted.map(|pass| ((pass.satellite, pass.peer), Vec::new())).collect();
    for pass in opportunities.iter().take(if candidates.is_empty() { 0 } else { usize::MAX }) {
        if let Some(passes) = candidates.get_mut(&(pass.satellite, pass.peer)) {
            passes.push(*pass);
        }
    }
    let match_booking = |booking: &Pass| {
        if is_offered(booking) {
            return Some(*booking);
        }
        let compute_overlap_ms = |pass: &Pass| pass.end.min(booking.end).get_ms_since(pass.start.max(booking.start));
        let passes = candidates[&(booking.satellite, booking.peer)].iter().copied();
        passes.filter(|pass| compute_overlap_ms(pass) > 0).max_by_key(compute_overlap_ms)
    };
    bookings.iter().map(match_booking).collect()
}
