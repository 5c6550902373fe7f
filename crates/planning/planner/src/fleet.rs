//! The nodes that vote and relay, with dense indexes.

use orbital_contact_plan::Pass;
use orbital_protocol::{Committee, MissionTime, NodeId, compute_quorum_size};
use rand::{RngExt, SeedableRng};
use std::collections::BTreeSet;

/// Data that a node gets later than this before the end of a pass is assumed not to cross that pass. It covers the
/// handshake, the transfer of blocks and votes, and the delay from a submission to its block.
pub(crate) const TRANSFER_MARGIN_MS: u64 = 60_000;
/// The wall time that busy nodes need for the signatures and syncs of one exchange. An accelerated clock multiplies it.
const PROCESSING_WALL_MS: f64 = 500.0;

#[derive(Clone, Debug)]
pub struct Fleet {
    pub quorum_size: usize,
    /// One sweep makes a command root-final. Otherwise it needs two.
    pub has_witness_votes: bool,
    satellites: Vec<NodeId>,
    /// By node number: the index in `satellites` or in `centers`.
    indexes: Vec<Option<u16>>,
    /// Per satellite. The others only relay and receive.
    is_voter: Vec<bool>,
    centers: Vec<NodeId>,
    has_wan: bool,
    /// Members whose passes carry nothing.
    silent_nodes: BTreeSet<NodeId>,
    /// Mission time that adds to the transfer margin.
    processing_delay_ms: u64,
}

/// A pass between two node indexes, shortened by the transfer margin.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Link {
    pub start: MissionTime,
    pub end: MissionTime,
    pub nodes: [u16; 2],
    /// The pass occurs only if both nodes have received the plan change that books it.
    pub needs_plan_change: bool,
}

impl Fleet {
    /// The committee is all satellites among `nodes`. Passes of other nodes carry nothing.
    pub fn from_nodes(nodes: &BTreeSet<NodeId>, has_witness_votes: bool, has_wan: bool) -> Self {
        let satellites: Vec<NodeId> = nodes.iter().copied().filter(|node| node.is_satellite()).collect();
        let centers = Vec::from_iter(nodes.iter().copied().filter(|node| node.is_center()));
        let mut indexes = vec![None; nodes.iter().map(|node| usize::from(node.0) + 1).max().unwrap_or(0)];
        for (node, index) in satellites.iter().zip(0..).chain(centers.iter().zip(0..)) {
            indexes[usize::from(node.0)] = Some(index);
        }
        Self {
            indexes,
            quorum_size: compute_quorum_size(satellites.len()),
            has_witness_votes,
            is_voter: vec![true; satellites.len()],
            satellites,
            centers,
            has_wan,
            silent_nodes: BTreeSet::new(),
            processing_delay_ms: 0,
        }
    }

    /// Lets only the members of `committee` vote.
    pub(crate) fn set_voters(&mut self, committee: &Committee) {
        self.quorum_size = committee.get_quorum_size();
        self.is_voter = self.satellites.iter().map(|satellite| committee.get_index(*satellite).is_some()).collect();
    }

    /// Returns `false` for the index of a center.
    #[inline(always)]
    pub(crate) fn is_voter(&self, index: usize) -> bool {
        self.is_voter.get(index) == Some(&true)
    }

    /// Widens the transfer margin for a mission clock that runs `clock_speed` times faster than the wall clock.
    pub fn set_clock_speed(&mut self, clock_speed: f64) {
        self.processing_delay_ms = (PROCESSING_WALL_MS * (clock_speed - 1.0).max(0.0)) as u64;
    }

    pub(crate) fn set_silent_nodes(&mut self, nodes: BTreeSet<NodeId>) {
        self.silent_nodes = nodes;
    }

    pub(crate) fn get_margin_ms(&self) -> u64 {
        TRANSFER_MARGIN_MS.saturating_add(self.processing_delay_ms)
    }

    pub fn get_satellites(&self) -> &[NodeId] {
        &self.satellites
    }

    pub fn get_centers(&self) -> &[NodeId] {
        &self.centers
    }

    pub(crate) fn get_node_count(&self) -> usize {
        self.satellites.len() + if self.has_wan { 1 } else { self.centers.len() }
    }

    /// Satellites have the lowest indexes. With a WAN, all centers share one index.
    pub(crate) fn get_index(&self, node: NodeId) -> Option<usize> {
        let index = usize::from((*self.indexes.get(usize::from(node.0))?)?);
        Some(if node.is_satellite() { index } else { self.satellites.len() + if self.has_wan { 0 } else { index } })
    }

    pub(crate) fn has_nodes(&self, pass: &Pass) -> bool {
        self.get_index(pass.satellite).and(self.get_index(pass.peer)).is_some()
    }

    /// Returns `None` if `pass` has a node that is silent or outside the fleet, or is no longer than the transfer margin.
    pub(crate) fn create_link(&self, pass: &Pass) -> Option<Link> {
        if self.silent_nodes.contains(&pass.satellite) || self.silent_nodes.contains(&pass.peer) {
            return None;
        }
        let nodes = [self.get_index(pass.satellite)? as u16, self.get_index(pass.peer)? as u16];
        let end = MissionTime(pass.end.0.saturating_sub(TRANSFER_MARGIN_MS));
        // Data that a node holds at the start of a pass crosses it at any clock speed.
        let delayed_end = MissionTime(end.0.saturating_sub(self.processing_delay_ms)).max(pass.start.add_ms(1));
        (pass.start < end).then_some(Link { start: pass.start, end: delayed_end, nodes, needs_plan_change: false })
    }

    pub(crate) fn create_links(&self, passes: &[Pass]) -> Vec<Link> {
        passes.iter().filter_map(|pass| self.create_link(pass)).collect()
    }
}

impl Link {
    /// Draws whether the pass is missed in `trial`. The draw depends on no other pass, so two plans that share a
    /// pass miss it in the same trials, and their difference has little noise.
    pub fn is_missed(&self, trial: u64, miss_probability: f64) -> bool {
        let nodes = u64::from(self.nodes[0]) << 53 | u64::from(self.nodes[1]) << 42;
        let seed = (self.start.0 ^ nodes).wrapping_add(trial.wrapping_mul(0xd134_2543_de82_ef95));
        rand::rngs::SmallRng::seed_from_u64(seed).random::<f64>() < miss_probability
    }
}
