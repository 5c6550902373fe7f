//! Passes, the unit of booking, and the radios that they occupy.

use crate::{Contact, ContactPlan, MissionTime, NodeId};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;

/// The contacts between two nodes that share a start and an end.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Pass {
    #[serde(rename = "start_ms")]
    pub start: MissionTime,
    #[serde(rename = "end_ms")]
    pub end: MissionTime,
    /// The node that sorts first.
    pub satellite: NodeId,
    /// A center, or the other satellite of a crosslink.
    pub peer: NodeId,
}

/// The antennas of a site, or one of a satellite's two radios. [`crate::Antennas`] has its capacity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Radio {
    pub node: NodeId,
    pub is_crosslink: bool,
    /// `None` for a satellite, and for the passes of a center that have no known site.
    pub site_index: Option<u16>,
}

impl Radio {
    /// Returns a radio without a site.
    pub const fn new(node: NodeId, is_crosslink: bool) -> Self {
        Self { node, is_crosslink, site_index: None }
    }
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

    pub fn get_nodes(&self) -> [NodeId; 2] {
        [self.satellite, self.peer]
    }

    /// Returns whether both passes have the same nodes and share some time.
    pub fn overlaps_pass(&self, other: &Self) -> bool {
        self.get_nodes() == other.get_nodes() && self.is_within_slew(other, 0)
    }

    /// Returns whether fewer than `slew_ms` lie between the two passes, whatever their radios.
    pub fn is_within_slew(&self, other: &Self, slew_ms: u64) -> bool {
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

impl ContactPlan {
    /// Lists the passes by start, whether they have a contact in one direction or in both. Two centers have no pass.
    pub fn list_passes(&self) -> Vec<Pass> {
        self.list_bookings().into_iter().map(|booking| booking.pass).collect()
    }

    /// Returns the contacts that belong to one of `passes`.
    pub fn select_passes(&self, passes: impl IntoIterator<Item = Pass>) -> Self {
        let passes = BTreeSet::from_iter(passes);
        self.filter_contacts(|contact| passes.contains(&contact.into()))
    }
}

/// Lists by start the passes that have a contact in each direction. Only these exchange a block for a vote.
pub fn list_two_way_passes(contacts: &[Contact]) -> Vec<Pass> {
    let mut directions = Vec::from_iter(contacts.iter().map(|contact| (Pass::from(contact), contact.sender)));
    directions.retain(|(pass, _)| pass.satellite.is_satellite());
    directions.sort();
    directions.dedup();
    directions.windows(2).filter(|pair| pair[0].0 == pair[1].0).map(|pair| pair[0].0).collect()
}
