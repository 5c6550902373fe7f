//! Passes, the unit of booking, and the radios that they occupy.

use itertools::Itertools;
use orbital_contact_plan::{Contact, ContactPlan};
use orbital_protocol::{MissionTime, NodeId};
use rayon::slice::ParallelSliceMut;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

/// The contacts between two nodes that share a start and an end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Pass {
    #[serde(rename = "start_ms")]
    pub start: MissionTime,
    #[serde(rename = "end_ms")]
    pub end: MissionTime,
    /// The node with the lower number.
    pub satellite: NodeId,
    /// A center, or the other satellite of a crosslink.
    pub peer: NodeId,
}

/// A center's antenna, or one of a satellite's two radios. It serves one pass at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Radio {
    pub node: NodeId,
    pub is_crosslink: bool,
}

impl From<&Contact> for Pass {
    fn from(&Contact { start, end, sender, receiver, .. }: &Contact) -> Self {
        Self { start, end, satellite: sender.min(receiver), peer: sender.max(receiver) }
    }
}

impl Pass {
    pub fn is_crosslink(&self) -> bool {
        self.peer.is_satellite()
    }

    pub fn has_node(&self, node: NodeId) -> bool {
        self.satellite == node || self.peer == node
    }

    /// Returns whether the passes need one radio less than `slew_ms` apart. A pass conflicts with itself.
    pub fn has_radio_conflict(&self, other: &Self, slew_ms: u64) -> bool {
        self.is_within_slew(other, slew_ms) && self.get_radios().iter().any(|radio| other.get_radios().contains(radio))
    }

    pub(crate) fn get_radios(&self) -> [Radio; 2] {
        [self.satellite, self.peer].map(|node| Radio { node, is_crosslink: self.is_crosslink() })
    }

    /// Returns whether fewer than `slew_ms` lie between the two passes, whatever their radios.
    pub(crate) fn is_within_slew(&self, other: &Self, slew_ms: u64) -> bool {
        self.start < other.end.add_ms(slew_ms) && other.start < self.end.add_ms(slew_ms)
    }
}

impl fmt::Display for Pass {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the pass of nodes {} and {} at {}", self.satellite.0, self.peer.0, self.start)
    }
}

impl fmt::Display for Radio {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kind = if self.is_crosslink { "crosslink" } else { "ground" };
        write!(formatter, "the {kind} radio of node {}", self.node.0)
    }
}

/// Lists the passes of `plan` by start, whether they have a contact in one direction or in both.
pub fn list_passes(plan: &ContactPlan) -> Vec<Pass> {
    group_contacts(plan.get_contacts(), |_| true)
}

/// Lists by start the passes that have a contact in each direction. Only these exchange a block for a vote.
pub(crate) fn list_two_way_passes(contacts: &[Contact]) -> Vec<Pass> {
    group_contacts(contacts, |direction_count| direction_count == 2)
}

/// Lists the passes whose number of directions `is_selected` accepts. Two centers have no pass.
fn group_contacts(contacts: &[Contact], is_selected: impl Fn(usize) -> bool) -> Vec<Pass> {
    let mut directions: Vec<(Pass, NodeId)> = contacts.iter().map(|contact| (contact.into(), contact.sender)).collect();
    directions.par_sort_unstable();
    let passes = directions.into_iter().dedup().map(|(pass, _)| pass).filter(|pass| pass.satellite.is_satellite());
    passes
        .dedup_with_count()
        .filter(|&(direction_count, _)| is_selected(direction_count))
        .map(|(_, pass)| pass)
        .collect()
}

/// Returns the contacts of `plan` that belong to one of `passes`.
pub(crate) fn select_contacts(plan: &ContactPlan, passes: impl IntoIterator<Item = Pass>) -> ContactPlan {
    let passes: BTreeSet<Pass> = passes.into_iter().collect();
    plan.filter_contacts(|contact| passes.contains(&contact.into()))
}

/// Groups `passes` by radio, in their order.
pub(crate) fn group_by_radio(passes: &[Pass]) -> BTreeMap<Radio, Vec<Pass>> {
    let mut groups: BTreeMap<Radio, Vec<Pass>> = BTreeMap::new();
    for pass in passes {
        for radio in pass.get_radios() {
            groups.entry(radio).or_default().push(*pass);
        }
    }
    groups
}
