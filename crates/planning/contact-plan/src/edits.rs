//! Divides the removals and additions of one planner into differences.
//!
//! A difference names only contacts that its planner has edited, so it neither reverts nor copies the changes of another.
//! Each one also repeats what still matters of the difference that it pushes out of the planner's share. The plan
//! therefore keeps every contact that was not removed, however many of the differences are logged.

use crate::{Contact, ContactPlan, MAX_DIFFERENCE_CONTACT_COUNT, PlanDifference};
use orbital_protocol::MAX_PLAN_DIFFERENCE_BYTES;
use std::cmp::Reverse;
use std::collections::VecDeque;

#[derive(Clone, Debug, Default)]
pub(crate) struct Edits {
    pub removed: ContactPlan,
    pub added: ContactPlan,
}

/// An edit of one contact, or of both directions of a pass.
#[derive(Clone, Copy)]
struct PassEdit {
    contact: Contact,
    is_two_way: bool,
    is_addition: bool,
}

impl Edits {
    /// Lists the edits, latest start first.
    fn list_pass_edits(&self) -> Vec<PassEdit> {
        let mut edits = Vec::new();
        for (plan, is_addition) in [(&self.removed, false), (&self.added, true)] {
            let pairs = plan.list_contact_pairs();
            edits.extend(pairs.map(|(contact, is_two_way)| PassEdit { contact, is_two_way, is_addition }));
        }
        edits.sort_by_key(|edit| Reverse(edit.contact.start));
        edits
    }
}

/// Returns the differences that make the `requested` edits, in the order of logging, or `None` if they exceed `capacity`.
///
/// The plan may rely on the planner's newest `capacity` differences. `held` has one element for each that it has logged,
/// oldest first, with the edits that would be lost with it.
pub(crate) fn split_edits(requested: &Edits, held: Vec<Edits>, capacity: usize) -> Option<Vec<PlanDifference>> {
    let mut requested = VecDeque::from(requested.list_pass_edits());
    let mut held = VecDeque::from(held);
    let mut repeated = VecDeque::new();
    let mut differences = Vec::new();
    while !requested.is_empty() || !repeated.is_empty() {
        let kept_count = capacity.checked_sub(differences.len() + 1)?;
        for evicted in held.drain(..held.len().saturating_sub(kept_count)) {
            repeated.extend(evicted.list_pass_edits());
        }
        let candidates = Vec::from_iter(repeated.iter().chain(&requested).copied().take(MAX_DIFFERENCE_CONTACT_COUNT));
        let edit_count = count_fitting_edits(&candidates);
        differences.push(create_difference(&candidates[..edit_count]));
        let repeated_count = edit_count.min(repeated.len());
        repeated.drain(..repeated_count);
        requested.drain(..edit_count - repeated_count);
    }
    Some(differences)
}

fn count_fitting_edits(edits: &[PassEdit]) -> usize {
    Vec::from_iter(1..=edits.len()).partition_point(|&edit_count| {
        let difference = create_difference(&edits[..edit_count]);
        difference.count_contacts() <= MAX_DIFFERENCE_CONTACT_COUNT
            && difference.encode().len() <= MAX_PLAN_DIFFERENCE_BYTES
    })
}

fn create_difference(edits: &[PassEdit]) -> PlanDifference {
    let [removed, added] = [false, true].map(|is_addition| {
        ContactPlan::new(edits.iter().filter(|edit| edit.is_addition == is_addition).flat_map(|edit| {
            [edit.contact].into_iter().chain(edit.is_two_way.then(|| edit.contact.reverse_direction()))
        }))
    });
    PlanDifference { removed, added, ..PlanDifference::default() }
}
