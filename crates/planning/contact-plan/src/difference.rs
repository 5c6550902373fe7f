//! Differences between plans, and the plan that results from a base plan and the planners' changes.

use crate::repetition::{OrderedDifference, Repetition, order_differences};
use crate::{Contact, ContactPlan, MissionTime, NodeId, PlanError};
use orbital_protocol::codec::DecodeError;
use orbital_protocol::{PlanChange, PlanChangeSet};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;

const FORMAT_VERSION: u8 = 1;
/// An empty range of cleared starts, which marks the edits as an operator's requests. Nodes of every release ignore it.
pub(crate) const REQUEST_MARKER: Range<MissionTime> = MissionTime(1)..MissionTime(1);
const HOUR_MS: u64 = 3_600_000;
/// One difference removes and adds at most this many contacts, which bounds a node's memory.
pub const MAX_DIFFERENCE_CONTACT_COUNT: usize = 2048;
/// Changes give one sender at most this many contacts in any hour of the mission, or in format 4 one for each satellite if that is
/// more. Nodes ignore the others, because the cost of a route grows with the square of the number of simultaneous contacts.
pub const MAX_ADDED_CONTACTS_PER_HOUR: usize = 64;

/// The milliseconds since the previous start, the duration in milliseconds, the sender, the receiver, the rate, and
/// whether the reverse contact is included.
type EncodedPass = (u64, u64, u16, u16, u32, bool);
/// The version, the bounds of the cleared starts, the removed passes and the added passes.
type EncodedDifference = (u8, u64, u64, Vec<EncodedPass>, Vec<EncodedPass>);

/// The three steps apply in the order of the fields.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PlanDifference {
    /// Every contact that starts in this range is removed. Only releases up to 59c83e23 draft one that is not empty.
    pub cleared_starts: Range<MissionTime>,
    pub removed: ContactPlan,
    pub added: ContactPlan,
}

impl PlanDifference {
    pub fn encode(&self) -> Vec<u8> {
        let Range { start, end } = self.cleared_starts;
        let encoded: EncodedDifference =
            (FORMAT_VERSION, start.0, end.0, encode_passes(&self.removed), encode_passes(&self.added));
        let mut bytes = Vec::new();
        postcard::to_extend(&encoded, &mut bytes).expect("encoding to memory does not fail");
        bytes
    }

    /// Accepts only the output of [`Self::encode`], with at most [`MAX_DIFFERENCE_CONTACT_COUNT`] contacts.
    pub fn decode(bytes: &[u8]) -> Result<Self, PlanError> {
        let (_, start_ms, end_ms, removed, added): EncodedDifference =
            postcard::from_bytes(bytes).map_err(|error| DecodeError::Malformed(error.to_string()))?;
        let cleared_starts = MissionTime(start_ms)..MissionTime(end_ms.max(start_ms));
        Some(Self { cleared_starts, removed: decode_passes(removed), added: decode_passes(added) })
            .filter(|difference| {
                difference.count_contacts() <= MAX_DIFFERENCE_CONTACT_COUNT && difference.encode() == bytes
            })
            .ok_or(PlanError::NotCanonical)
    }

    /// Reads only the header of the encoding in `bytes`.
    pub(crate) fn has_request_marker(bytes: &[u8]) -> bool {
        postcard::from_bytes(bytes) == Ok((FORMAT_VERSION, REQUEST_MARKER.start.0, REQUEST_MARKER.end.0))
    }

    pub fn count_contacts(&self) -> usize {
        self.removed.get_contacts().len() + self.added.get_contacts().len()
    }
}

fn encode_passes(plan: &ContactPlan) -> Vec<EncodedPass> {
    let mut passes = Vec::new();
    let mut previous_start = MissionTime::ZERO;
    for (Contact { start, end, sender, receiver, bytes_per_s }, is_two_way) in plan.list_contact_pairs() {
        passes.push((start.0 - previous_start.0, end.0 - start.0, sender.0, receiver.0, bytes_per_s, is_two_way));
        previous_start = start;
    }
    passes
}

fn decode_passes(passes: Vec<EncodedPass>) -> ContactPlan {
    let mut contacts = Vec::new();
    let mut start = MissionTime::ZERO;
    for (delay_ms, duration_ms, sender, receiver, bytes_per_s, is_two_way) in passes {
        start = start.add_ms(delay_ms);
        let end = start.add_ms(duration_ms);
        let sender = NodeId(sender);
        let receiver = NodeId(receiver);
        let contact = Contact { start, end, sender, receiver, bytes_per_s };
        contacts.push(contact);
        contacts.extend(is_two_way.then_some(contact.reverse_direction()));
    }
    ContactPlan::new(contacts)
}

/// The satellites whose contacts one change edits.
#[derive(Clone, Debug, Default)]
pub struct EditedSatellites {
    /// Per satellite, the last end of those contacts.
    last_ends: BTreeMap<NodeId, MissionTime>,
    has_cleared_starts: bool,
}

impl EditedSatellites {
    pub fn from_change(change: &PlanChange) -> Self {
        let repeated = Repetition::decode(&change.difference).unwrap_or_default().differences;
        let original = PlanDifference::decode(&change.difference).ok();
        let mut edited = Self::default();
        for difference in repeated.into_iter().map(|(_, difference)| difference).chain(original) {
            edited.has_cleared_starts |= !difference.cleared_starts.is_empty();
            for contact in difference.removed.get_contacts().iter().chain(difference.added.get_contacts()) {
                for node in [contact.sender, contact.receiver].into_iter().filter(|node| node.is_satellite()) {
                    let last_end = edited.last_ends.entry(node).or_default();
                    *last_end = contact.end.max(*last_end);
                }
            }
        }
        edited
    }

    /// Returns whether the change can affect a contact of `satellite` that ends after `now`.
    pub fn has_satellite(&self, satellite: NodeId, now: MissionTime) -> bool {
        self.has_cleared_starts || self.last_ends.get(&satellite).is_some_and(|end| *end > now)
    }
}

pub(crate) fn get_max_added_count(changes: &PlanChangeSet) -> usize {
    let is_scaled = crate::migration::allows_dense_changes(changes);
    MAX_ADDED_CONTACTS_PER_HOUR.max(if is_scaled { changes.get_satellite_count() } else { 0 })
}

impl ContactPlan {
    /// Returns the plan that nodes use, given this base plan.
    pub fn apply_changes(&self, changes: &PlanChangeSet) -> Self {
        self.apply_differences(changes).remove_excess_contacts(self, get_max_added_count(changes))
    }

    /// Returns the plan before [`MAX_ADDED_CONTACTS_PER_HOUR`] applies.
    pub(crate) fn apply_differences(&self, changes: &PlanChangeSet) -> Self {
        // Each contact with whether it is added, in the order in which the edits apply.
        let mut edits = Vec::from_iter(self.get_contacts().iter().map(|contact| (*contact, true)));
        for PlanDifference { cleared_starts, removed, added } in
            order_differences(changes).iter().filter_map(OrderedDifference::decode)
        {
            if !cleared_starts.is_empty() {
                edits.retain(|(contact, _)| !cleared_starts.contains(&contact.start));
            }
            edits.extend(removed.get_contacts().iter().map(|contact| (*contact, false)));
            edits.extend(added.get_contacts().iter().map(|contact| (*contact, true)));
        }
        edits.sort_by_key(|(contact, _)| *contact);
        let last_edits = edits.chunk_by(|left, right| left.0 == right.0).filter_map(<[_]>::last);
        Self::new(last_edits.filter(|(_, is_added)| *is_added).map(|(contact, _)| *contact))
    }

    pub(crate) fn remove_excess_contacts(&self, base: &Self, max_count: usize) -> Self {
        self.subtract_plan(&self.subtract_plan(base).select_excess_contacts(max_count))
    }

    /// Returns the contacts beyond `max_count` of one sender in one hour.
    pub(crate) fn select_excess_contacts(&self, max_count: usize) -> Self {
        let mut last_hours: BTreeMap<NodeId, BinaryHeap<Reverse<u64>>> = BTreeMap::new();
        let mut excess = Vec::new();
        for contact in self.get_contacts() {
            let open = last_hours.entry(contact.sender).or_default();
            while open.peek().is_some_and(|&Reverse(last_hour)| last_hour < contact.start.0 / HOUR_MS) {
                open.pop();
            }
            if open.len() < max_count {
                open.push(Reverse((contact.end.0 - 1) / HOUR_MS));
            } else {
                excess.push(*contact);
            }
        }
        Self::new(excess)
    }
}
