//! Operators' requests that are marked differences instead of notices. They need no notice, so their number has no limit.

use crate::repetition::order_differences;
use crate::{BookingRequest, Contact, ContactPlan, MissionTime};
use orbital_protocol::{PlanChangeSet, PrincipalId};
use std::collections::{BTreeMap, BTreeSet};

/// The result of all edits of one contact.
struct ContactState {
    is_added: bool,
    /// Set if a marked difference has that result, and no later difference has reverted it.
    requester: Option<PrincipalId>,
}

/// Lists a request for each marked edit of an unfinished pass that is still in force.
pub(crate) fn list_marked_requests(changes: &PlanChangeSet, now: MissionTime) -> Vec<BookingRequest> {
    let states = collect_contact_states(changes);
    let select_contacts = |is_selected: &dyn Fn(&ContactState) -> bool| {
        let selected = states.iter().filter(|(contact, state)| now < contact.end && is_selected(state));
        ContactPlan::new(selected.map(|(contact, _)| *contact))
    };
    let added = select_contacts(&|state| state.is_added);
    let mut requests = Vec::new();
    for principal in BTreeSet::from_iter(states.values().filter_map(|state| state.requester)) {
        let [cancelled, booked] = [false, true]
            .map(|is_added| select_contacts(&|state| state.requester == Some(principal) && state.is_added == is_added));
        for (plan, is_cancellation) in [(cancelled.subtract_overlapping(&added), true), (booked, false)] {
            requests.extend(plan.list_bookings().into_iter().map(|booking| BookingRequest {
                booking,
                is_cancellation,
                is_withdrawal: false,
                has_notice: false,
                principal,
                issued_at: MissionTime::ZERO,
            }));
        }
    }
    requests
}

/// Applies the differences from the first marked one on.
fn collect_contact_states(changes: &PlanChangeSet) -> BTreeMap<Contact, ContactState> {
    let mut states = BTreeMap::<Contact, ContactState>::new();
    for ordered in order_differences(changes).iter().skip_while(|ordered| !ordered.has_request_marker()) {
        let Some(difference) = ordered.decode() else { continue };
        let requester = ordered.has_request_marker().then_some(ordered.change.planner);
        for (plan, is_added) in [(difference.removed, false), (difference.added, true)] {
            for contact in plan.get_contacts() {
                if requester.is_some() || states.get(contact).is_none_or(|state| state.is_added != is_added) {
                    states.insert(*contact, ContactState { is_added, requester });
                }
            }
        }
    }
    states
}
