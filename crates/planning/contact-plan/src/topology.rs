//! Lower bounds on the spread of news and votes: flooding with no delay, no loss and unlimited bandwidth.
//!
//! Every query floods forward from its start and stops at its answer, so its cost is proportional to the
//! contacts in that interval, not to the length of the plan.

use crate::{Contact, ContactPlan, MissionTime, NodeId};
use fixedbitset::FixedBitSet;
use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

const CONTACTS_PER_CHUNK: usize = 64;

/// The earliest time for each node that is ever reached.
pub type NodeTimes = BTreeMap<NodeId, MissionTime>;

/// A contact plan indexed for earliest-arrival queries. A result of `None` means "not before the plan ends".
#[derive(Clone, Debug)]
pub struct Topology {
    nodes: Vec<NodeId>,
    /// The index in `nodes`, by node number. With a WAN, every center has that of the first one.
    indexes: Vec<Option<usize>>,
    /// Nodes with an index below this value vote.
    satellite_count: usize,
    /// Shared, not copied: a simulation has a topology for each satellite.
    plan: ContactPlan,
    /// `latest_ends[i]` is the greatest end in the first `i + 1` chunks of the plan's contacts.
    latest_ends: Vec<MissionTime>,
    /// The indexes of the centers that the WAN joins.
    wan_centers: Range<usize>,
}

#[derive(Clone, Copy, Debug)]
struct Edge {
    start: MissionTime,
    end: MissionTime,
    sender: usize,
    receiver: usize,
}

impl Topology {
    /// `satellites` vote and relay. `centers` relay, and reach each other at all times if `has_wan`.
    /// Contacts of other nodes are ignored, so leaving a node out models its failure.
    pub fn new(
        plan: &ContactPlan,
        satellites: impl IntoIterator<Item = NodeId>,
        centers: impl IntoIterator<Item = NodeId>,
        has_wan: bool,
    ) -> Self {
        Self::with_non_voters(plan, satellites, [], centers, has_wan)
    }

    /// Like [`Self::new`], with further satellites that only relay and receive.
    pub fn with_non_voters(
        plan: &ContactPlan,
        voters: impl IntoIterator<Item = NodeId>,
        non_voters: impl IntoIterator<Item = NodeId>,
        centers: impl IntoIterator<Item = NodeId>,
        has_wan: bool,
    ) -> Self {
        let mut nodes: Vec<NodeId> = voters.into_iter().collect();
        let satellite_count = nodes.len();
        nodes.extend(centers);
        let center_end = nodes.len();
        nodes.extend(non_voters);
        let mut indexes = vec![None; nodes.iter().map(|node| usize::from(node.0) + 1).max().unwrap_or(0)];
        let wan_centers = if has_wan { satellite_count..center_end } else { 0..0 };
        for (index, node) in nodes.iter().enumerate() {
            indexes[usize::from(node.0)] = Some(if wan_centers.contains(&index) { wan_centers.start } else { index });
        }
        let latest_ends = (plan.get_contacts().chunks(CONTACTS_PER_CHUNK))
            .scan(MissionTime(0), |latest_end, chunk| {
                *latest_end = chunk.iter().map(|contact| contact.end).fold(*latest_end, MissionTime::max);
                Some(*latest_end)
            })
            .collect();
        Self { nodes, indexes, satellite_count, plan: plan.clone(), latest_ends, wan_centers }
    }

    fn get_index(&self, node: NodeId) -> Option<usize> {
        *self.indexes.get(usize::from(node.0))?
    }

    /// Lists by start the edges that end after `time`.
    fn list_edges_after(&self, time: MissionTime) -> impl Iterator<Item = Edge> {
        let first_index = CONTACTS_PER_CHUNK * self.latest_ends.partition_point(|&end| end <= time);
        let contacts = self.plan.get_contacts().iter().skip(first_index).filter(move |contact| contact.end > time);
        contacts.filter_map(|&Contact { start, end, sender, receiver, .. }| {
            Some(Edge { start, end, sender: self.get_index(sender)?, receiver: self.get_index(receiver)? })
        })
    }

    /// Returns when news that `origin` has at `start` can reach each node.
    pub fn compute_arrivals(&self, origin: NodeId, start: MissionTime) -> NodeTimes {
        self.compute_quorum_times(origin, start, 0, 0)
    }

    /// Returns when news that `origin` has at `start` can reach `destination`.
    pub fn compute_arrival(&self, origin: NodeId, destination: NodeId, start: MissionTime) -> Option<MissionTime> {
        self.compute_quorum_time(origin, destination, start, 0, 0)
    }

    /// Returns when news that `origin` has at `start` can have reached `satellite_count` satellites.
    pub fn compute_reach_time(
        &self,
        origin: NodeId,
        start: MissionTime,
        satellite_count: usize,
    ) -> Option<MissionTime> {
        let mut reached_count = 0;
        self.run_flood(origin, start, 0, 0, |node, time| {
            reached_count += usize::from(node < self.satellite_count);
            if reached_count >= satellite_count { ControlFlow::Break(time) } else { ControlFlow::Continue(()) }
        })
    }

    /// Returns when `observer` can hold `quorum_size` votes of the last of `phase_count` voting phases on news
    /// that `origin` has at `start`.
    ///
    /// A satellite votes in the first phase when it has the news, and in a later phase when it holds a quorum of
    /// the phase before. One phase is a *sweep*; two phases are the *floor* of root finality.
    pub fn compute_quorum_time(
        &self,
        origin: NodeId,
        observer: NodeId,
        start: MissionTime,
        quorum_size: usize,
        phase_count: usize,
    ) -> Option<MissionTime> {
        let observer = self.get_index(observer)?;
        self.run_flood(origin, start, quorum_size, phase_count, |node, time| {
            if node == observer { ControlFlow::Break(time) } else { ControlFlow::Continue(()) }
        })
    }

    /// Returns a lower bound of [`Self::compute_quorum_time`] for any origin and observer, without a flood: in each phase, all
    /// voters of a quorum but one must receive something. Returns `start` if the plan has too few contacts.
    pub fn compute_min_quorum_time(&self, start: MissionTime, quorum_size: usize, phase_count: usize) -> MissionTime {
        let compute_phase_end = |start: MissionTime| {
            let mut receivers = FixedBitSet::with_capacity(self.satellite_count);
            let edges = self.list_edges_after(start).filter(|edge| edge.receiver < self.satellite_count);
            let last_edge = edges.filter(|edge| !receivers.put(edge.receiver)).nth(quorum_size.checked_sub(2)?)?;
            Some(last_edge.start.max(start))
        };
        (0..phase_count).try_fold(start, |time, _| compute_phase_end(time)).unwrap_or(start)
    }

    /// Computes [`Self::compute_quorum_time`] for every observer in one flood.
    pub fn compute_quorum_times(
        &self,
        origin: NodeId,
        start: MissionTime,
        quorum_size: usize,
        phase_count: usize,
    ) -> NodeTimes {
        let mut times = NodeTimes::new();
        self.run_flood(origin, start, quorum_size, phase_count, |node, time| {
            let indexes = if self.wan_centers.contains(&node) { self.wan_centers.clone() } else { node..node + 1 };
            times.extend(self.nodes[indexes].iter().map(|node| (*node, time)));
            if times.len() == self.nodes.len() { ControlFlow::Break(time) } else { ControlFlow::Continue(()) }
        });
        times
    }

    /// Calls `visit_node` once per node, in time order, when the node completes the last phase.
    fn run_flood(
        &self,
        origin: NodeId,
        start: MissionTime,
        quorum_size: usize,
        phase_count: usize,
        mut visit_node: impl FnMut(usize, MissionTime) -> ControlFlow<MissionTime>,
    ) -> Option<MissionTime> {
        let origin = self.get_index(origin)?;
        let mut flood = Flood::new(self, quorum_size, phase_count);
        let news_bit = flood.get_news_bit();
        flood.knowledge[origin].insert(news_bit);
        flood.changed_nodes.push(origin);
        let mut edges = self.list_edges_after(start).peekable();
        let mut now = start;
        loop {
            while let Some(edge) = edges.next_if(|edge| edge.start <= now) {
                flood.open_edge(&edge);
            }
            while let Some(node) = flood.changed_nodes.pop() {
                if flood.add_own_votes(node)
                    && !flood.completed_nodes.put(node)
                    && let ControlFlow::Break(time) = visit_node(node, now)
                {
                    return Some(time);
                }
                flood.forward_knowledge(node, now);
            }
            now = edges.peek()?.start;
        }
    }
}

/// The state of one query.
struct Flood {
    satellite_count: usize,
    quorum_size: usize,
    phase_count: usize,
    /// Per node: bit `phase * satellite_count + satellite` for each vote that it holds, then one bit for the news.
    knowledge: Vec<FixedBitSet>,
    /// Per sender: the edges that have started. Ended ones are removed when the sender next forwards.
    open_edges: Vec<Vec<Edge>>,
    /// Per node: the leading phases in which it holds a quorum.
    complete_phase_counts: Vec<usize>,
    changed_nodes: Vec<usize>,
    completed_nodes: FixedBitSet,
}

impl Flood {
    fn new(topology: &Topology, quorum_size: usize, phase_count: usize) -> Self {
        let node_count = topology.nodes.len();
        let satellite_count = topology.satellite_count;
        Self {
            satellite_count,
            quorum_size,
            phase_count,
            knowledge: vec![FixedBitSet::with_capacity(phase_count * satellite_count + 1); node_count],
            open_edges: vec![Vec::new(); node_count],
            complete_phase_counts: vec![0; node_count],
            changed_nodes: Vec::new(),
            completed_nodes: FixedBitSet::with_capacity(node_count),
        }
    }

    fn get_news_bit(&self) -> usize {
        self.phase_count * self.satellite_count
    }

    fn open_edge(&mut self, edge: &Edge) {
        self.open_edges[edge.sender].push(*edge);
        if self.knowledge[edge.sender].contains(self.get_news_bit()) {
            self.changed_nodes.push(edge.sender);
        }
    }

    /// Returns whether `node`, which has the news, holds a quorum in every phase.
    fn add_own_votes(&mut self, node: usize) -> bool {
        (self.complete_phase_counts[node]..self.phase_count).all(|phase| {
            let first_bit = phase * self.satellite_count;
            if node < self.satellite_count {
                self.knowledge[node].insert(first_bit + node);
            }
            let vote_count = self.knowledge[node].count_ones(first_bit..first_bit + self.satellite_count);
            self.complete_phase_counts[node] = phase + usize::from(vote_count >= self.quorum_size);
            vote_count >= self.quorum_size
        })
    }

    fn forward_knowledge(&mut self, node: usize, now: MissionTime) {
        self.open_edges[node].retain(|edge| edge.end > now);
        for edge in &self.open_edges[node] {
            if let Ok([sender, receiver]) = self.knowledge.get_disjoint_mut([node, edge.receiver])
                && !sender.is_subset(receiver)
            {
                receiver.union_with(sender);
                self.changed_nodes.push(edge.receiver);
            }
        }
    }
}
