//! Divides the removals and additions of one planner into differences.
//!
//! A difference names only contacts that its planner has edited, so it neither reverts nor copies the changes of another.
//! Separate ones first repeat what still matters of the differences that leave the planner's share. The plan
//! therefore keeps every contact that was not removed, however many of the differences are logged.

use crate::difference::REQUEST_MARKER;
use crate::{Contact, ContactPlan, MAX_DIFFERENCE_CONTACT_COUNT, MissionTime, PlanDifference, Repetition};
use orbital_protocol::MAX_PLAN_DIFFERENCE_BYTES;
use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};

/// The edits of more satellites are divided by satellite instead of by time, because each satellite of a large fleet gets only the
/// changes that edit its own passes.
const MAX_UNSORTED_SATELLITE_COUNT: usize = 64;

#[derive(Clone, Debug, Default)]
pub(crate) struct Edits {
    pub removed: ContactPlan,
    pub added: ContactPlan,
    /// Whether their differences have the [`REQUEST_MARKER`].
    pub is_marked: bool,
    /// The number under which the edits apply, if it is not that of the change that carries them.
    pub original_sequence: Option<u64>,
}

/// An edit of one contact, or of both directions of a pass.
#[derive(Clone, Copy)]
struct PassEdit {
    contact: Contact,
    is_two_way: bool,
    is_addition: bool,
    is_marked: bool,
    original_sequence: Option<u64>,
}

/// The content of one change.
pub(crate) struct EncodedEdits {
    pub bytes: Vec<u8>,
    pub last_end: MissionTime,
}

impl Edits {
    /// Removes the edits of contacts that overlap `passes`, and returns them as marked ones.
    pub fn extract_marked(&mut self, passes: &ContactPlan) -> Self {
        let [removed, added] = [&mut self.removed, &mut self.added].map(|contacts| {
            let marked = contacts.select_overlapping(passes);
            *contacts = contacts.subtract_plan(&marked);
            marked
        });
        Self { removed, added, is_marked: true, original_sequence: None }
    }

    /// Lists the edits, latest start first.
    fn list_pass_edits(&self) -> Vec<PassEdit> {
        let mut edits = Vec::new();
        for (plan, is_addition) in [(&self.removed, false), (&self.added, true)] {
            let pairs = plan.list_contact_pairs();
            edits.extend(pairs.map(|(contact, is_two_way)| PassEdit {
                contact,
                is_two_way,
                is_addition,
                is_marked: self.is_marked,
                original_sequence: self.original_sequence,
            }));
        }
        edits.sort_by_key(|edit| Reverse(edit.contact.start));
        edits
    }
}

/// The differences of one update, each list in the order of logging.
#[derive(Default)]
pub(crate) struct SplitEdits {
    pub repeated: Vec<EncodedEdits>,
    /// How many of the planner's oldest differences `repeated` replaces.
    pub replaced_count: usize,
    pub requested: Vec<EncodedEdits>,
}

/// Returns the differences that make the `requested` edits, or `None` if they exceed `capacity`.
///
/// The plan may rely on the planner's newest `capacity` differences. `held` has one element for each that it has logged,
/// oldest first, with the edits that would be lost with it.
///
/// Repetitions are the planner's oldest needed differences. They therefore replace half of `capacity` at once, so that the
/// following updates do not have to repeat them.
pub(crate) fn split_edits(requested: &[Edits], held: Vec<Vec<Edits>>, capacity: usize) -> Option<SplitEdits> {
    let mut split = SplitEdits::default();
    let mut edits = VecDeque::from_iter(requested.iter().flat_map(Edits::list_pass_edits));
    while !edits.is_empty() && split.requested.len() <= capacity {
        split.requested.push(take_difference(&mut edits));
    }
    let mut held = VecDeque::from(held);
    loop {
        let difference_count = split.requested.len() + split.repeated.len() + usize::from(!edits.is_empty());
        let kept_count = capacity.checked_sub(difference_count)?;
        if held.len() > kept_count || !edits.is_empty() && held.len() > capacity / 2 {
            edits.extend(held.pop_front()?.iter().flat_map(Edits::list_pass_edits));
            split.replaced_count += 1;
        } else if edits.is_empty() {
            return Some(split);
        } else {
            split.repeated.push(take_difference(&mut edits));
        }
    }
}

/// Removes as many of the first `edits` as fit in one difference. Marked edits come last, in differences of their own.
fn take_difference(edits: &mut VecDeque<PassEdit>) -> EncodedEdits {
    let get_satellite = |edit: &PassEdit| edit.contact.sender.min(edit.contact.receiver);
    let is_by_satellite = BTreeSet::from_iter(edits.iter().map(get_satellite)).len() > MAX_UNSORTED_SATELLITE_COUNT;
    edits.make_contiguous().sort_by_key(|edit| (edit.is_marked, is_by_satellite.then(|| get_satellite(edit))));
    let same_kind = edits.iter().copied().take_while(|edit| edit.is_marked == edits[0].is_marked);
    let candidates = Vec::from_iter(same_kind.take(MAX_DIFFERENCE_CONTACT_COUNT));
    let edit_count = count_fitting_edits(&candidates);
    edits.drain(..edit_count);
    let taken = &candidates[..edit_count];
    let last_end = taken.iter().map(|edit| edit.contact.end).fold(MissionTime::ZERO, MissionTime::max);
    EncodedEdits { bytes: encode_edits(taken), last_end }
}

fn count_fitting_edits(edits: &[PassEdit]) -> usize {
    Vec::from_iter(1..=edits.len()).partition_point(|&edit_count| {
        let edits = &edits[..edit_count];
        edits.iter().map(|edit| 1 + usize::from(edit.is_two_way)).sum::<usize>() <= MAX_DIFFERENCE_CONTACT_COUNT
            && encode_edits(edits).len() <= MAX_PLAN_DIFFERENCE_BYTES
    })
}

/// Either all of `edits` have an original sequence number, or none.
fn encode_edits(edits: &[PassEdit]) -> Vec<u8> {
    let mut edits = edits.to_vec();
    edits.sort_by_key(|edit| edit.original_sequence);
    let groups = edits.chunk_by(|left, right| left.original_sequence == right.original_sequence);
    let differences: Option<_> =
        groups.map(|group| Some((group[0].original_sequence?, create_difference(group)))).collect();
    differences.map_or_else(|| create_difference(&edits).encode(), |differences| Repetition { differences }.encode())
}

fn create_difference(edits: &[PassEdit]) -> PlanDifference {
    let [removed, added] = [false, true].map(|is_addition| {
        ContactPlan::new(edits.iter().filter(|edit| edit.is_addition == is_addition).flat_map(|edit| {
            [edit.contact].into_iter().chain(edit.is_two_way.then(|| edit.contact.reverse_direction()))
        }))
    });
    let is_marked = edits.first().is_some_and(|edit| edit.is_marked);
    PlanDifference { cleared_starts: if is_marked { REQUEST_MARKER } else { Default::default() }, removed, added }
}
