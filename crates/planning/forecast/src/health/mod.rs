//! The health of satellites and stations, from the passes that gateways have observed. Nothing in it is proven.

mod frame_loss;
mod misses;
mod sites;
#[cfg(test)]
mod tests;

pub use frame_loss::UplinkLosses;

use misses::{Side, estimate_miss_probability, list_attributed_misses, list_unreliable_satellites};
use orbital_contact_plan::{Contact, ContactPlan, GroundPass};
use orbital_protocol::{LinkReport, MissionTime, NodeId, PassObservation, PassResult, Registry};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

/// The assumed probability that an outage of a node begins between two of its passes.
const OUTAGE_PRIOR: f64 = 0.02;
/// A node that was last heard before this time is unknown, even if it has had no planned pass since.
const MAX_HEARD_AGE_MS: u64 = 86_400_000;

/// The report of each gateway that was asked, or `None` if it did not answer.
pub type LinkReports = BTreeMap<NodeId, Option<LinkReport>>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum NodeState {
    /// Its last planned pass occurred, or it is a station that has missed only one satellite since.
    Responsive,
    /// It has not been heard since a missed pass. That may be chance: see [`NodeHealth::outage_probability`].
    Silent,
    /// Silent for so many passes that an outage is more likely than chance.
    Down,
    /// A station whose gateway neither answers nor is connected to one that does, while some gateway answers.
    Unreachable,
    /// No gateway that answers has observed its last planned pass.
    #[default]
    Unknown,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct NodeHealth {
    pub state: NodeState,
    /// When a station last heard this satellite, or this station last heard a satellite.
    #[serde(rename = "last_heard_at_ms")]
    pub last_heard_at: Option<MissionTime>,
    /// The passes that it has missed since then.
    pub consecutive_miss_count: u32,
    /// Its passes in [`FleetHealth::passes`] that have a result.
    pub observed_pass_count: u32,
    /// Those of them that did not occur.
    pub failed_pass_count: u32,
    /// The probability that its coming passes all fail. It is 1 for a node that is down or unreachable.
    pub outage_probability: f64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum QuorumState {
    Reachable,
    /// It needs a silent satellite.
    AtRisk,
    /// It needs a satellite that is down or does not vote, or no station works. No hazardous command is released.
    Lost,
    /// It needs a satellite whose state is unknown.
    #[default]
    Unknown,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct QuorumHealth {
    pub state: QuorumState,
    pub size: usize,
    /// The satellites that are responsive and vote.
    pub voting_count: usize,
    /// The satellites of unknown state that may vote too.
    pub unknown_count: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct FleetHealth {
    pub satellites: BTreeMap<NodeId, NodeHealth>,
    /// By center.
    pub stations: BTreeMap<NodeId, NodeHealth>,
    /// The satellites whose votes at least half of the reporting gateways have long lacked, heard or not.
    pub non_voting_satellites: Vec<NodeId>,
    /// The satellites that are outside the quorum, because they have not proven their keys yet.
    pub unadmitted_satellites: Vec<NodeId>,
    /// The satellites that keep missing far more passes than the others, as far as a quorum remains without them.
    /// Forecasts do not count on them, whatever their state.
    pub unreliable_satellites: Vec<NodeId>,
    pub quorum: QuorumHealth,
    /// The share of passes that fail between working nodes.
    pub miss_probability: f64,
    /// The passes of the last [`LinkReport::PERIOD_MS`] that have ended or been heard. `None`: no gateway reports it.
    #[serde(skip)]
    pub passes: BTreeMap<GroundPass, Option<PassResult>>,
    #[serde(skip)]
    pub uplink_losses: UplinkLosses,
}

impl fmt::Display for NodeState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl fmt::Display for QuorumState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl NodeState {
    pub fn is_silent(self) -> bool {
        self == Self::Silent || self.is_down()
    }

    pub fn is_down(self) -> bool {
        matches!(self, Self::Down | Self::Unreachable)
    }
}

impl NodeHealth {
    fn is_unheard_since(&self, time: MissionTime) -> bool {
        self.last_heard_at.is_none_or(|heard_at| heard_at < time)
    }
}

impl FleetHealth {
    /// `plan` is the plan in force, with the planners' changes.
    pub fn from_reports(now: MissionTime, registry: &Registry, plan: &ContactPlan, reports: &LinkReports) -> Self {
        let passes = collect_passes(now, registry, plan, reports);
        let unreliable_satellites = list_unreliable_satellites(&passes);
        let mut health = Self {
            satellites: registry.list_satellites().into_iter().map(|id| (id, NodeHealth::default())).collect(),
            unadmitted_satellites: registry.committee.list_non_voters().collect(),
            stations: registry.list_active_centers().map(|center| (center, NodeHealth::default())).collect(),
            miss_probability: estimate_miss_probability(&passes, &unreliable_satellites),
            passes,
            uplink_losses: UplinkLosses::from_reports(reports),
            ..Self::default()
        };
        health.set_last_heard_times(now, reports);
        health.classify_nodes(now, Side::Satellite);
        health.classify_nodes(now, Side::Station);
        health.mark_unreachable_stations(reports);
        health.non_voting_satellites = health.list_non_voting_satellites(reports);
        health.quorum = health.assess_quorum(registry.committee.get_quorum_size());
        health.unreliable_satellites = health.select_dispensable_satellites(unreliable_satellites);
        health
    }

    /// A node outside the registry is unknown.
    pub fn get_node(&self, node: NodeId) -> NodeHealth {
        self.satellites.get(&node).or_else(|| self.stations.get(&node)).copied().unwrap_or_default()
    }

    pub fn is_voting(&self, satellite: NodeId) -> bool {
        self.get_node(satellite).state == NodeState::Responsive && self.may_vote(satellite)
    }

    /// Returns whether `satellite` votes whenever it is heard.
    pub fn may_vote(&self, satellite: NodeId) -> bool {
        !self.non_voting_satellites.contains(&satellite) && !self.unadmitted_satellites.contains(&satellite)
    }

    /// Lists the satellites, and then the stations.
    pub fn list_nodes(&self) -> impl Iterator<Item = (NodeId, &NodeHealth)> {
        self.satellites.iter().chain(&self.stations).map(|(node, health)| (*node, health))
    }

    /// Returns each satellite's first downlink that has not ended and has no node that is down.
    pub fn find_next_downlinks(&self, now: MissionTime, plan: &ContactPlan) -> BTreeMap<NodeId, Contact> {
        let mut downlinks = BTreeMap::new();
        for contact in plan.get_contacts().iter().filter(|contact| contact.end > now) {
            let ends = [self.satellites.get(&contact.sender), self.stations.get(&contact.receiver)];
            if ends.iter().all(|end| end.is_some_and(|health| !health.state.is_down())) {
                downlinks.entry(contact.sender).or_insert(*contact);
            }
        }
        downlinks
    }

    fn set_last_heard_times(&mut self, now: MissionTime, reports: &LinkReports) {
        for (center, report) in reports {
            for (satellite, time) in report.iter().flat_map(|report| &report.last_heard_at) {
                for node in [self.satellites.get_mut(satellite), self.stations.get_mut(center)].into_iter().flatten() {
                    node.last_heard_at = node.last_heard_at.max(Some(now.min(*time)));
                }
            }
        }
    }

    fn classify_nodes(&mut self, now: MissionTime, side: Side) {
        let nodes = match side {
            Side::Satellite => &mut self.satellites,
            Side::Station => &mut self.stations,
        };
        for node in nodes.values_mut() {
            if node.last_heard_at.is_some_and(|time| now.get_ms_since(time) <= MAX_HEARD_AGE_MS) {
                node.state = NodeState::Responsive;
            }
        }
        for (pass, &result) in &self.passes {
            let node = nodes.get_mut(&side.get_node(pass)).expect("passes has only nodes of the registry");
            node.observed_pass_count += u32::from(result.is_some());
            if result == Some(PassResult::Heard) {
                continue;
            }
            node.failed_pass_count += u32::from(result.is_some());
            if !node.is_unheard_since(pass.start) {
                continue;
            }
            node.consecutive_miss_count += u32::from(result == Some(PassResult::Missed));
            // A station stays responsive through the passes of satellites that nobody hears.
            if side == Side::Satellite && node.consecutive_miss_count > 0 {
                node.state = NodeState::Silent;
            } else if result != Some(PassResult::Missed) {
                node.state = NodeState::Unknown;
            }
        }
        let missed_peers = list_attributed_misses(&self.passes, side, nodes);
        for (id, node) in nodes {
            let Some(peers) = missed_peers.get(id) else { continue };
            // The outage of one satellite explains all of its misses.
            let miss_count = if side == Side::Station { BTreeSet::from_iter(peers).len() } else { peers.len() } as i32;
            let chance = (1.0 - OUTAGE_PRIOR) * self.miss_probability.powi(miss_count);
            let posterior = OUTAGE_PRIOR / (OUTAGE_PRIOR + chance);
            if miss_count > 1 && posterior > 0.5 {
                node.state = NodeState::Down;
                node.outage_probability = 1.0;
            } else {
                if side == Side::Satellite || miss_count > 1 {
                    node.state = NodeState::Silent;
                }
                // Either end of a pass can be at fault.
                node.outage_probability = posterior / 2.0;
            }
        }
    }

    fn mark_unreachable_stations(&mut self, reports: &LinkReports) {
        // The fault may be in the observer's own network, or the gateways may only be slow.
        if reports.values().all(Option::is_none) {
            return;
        }
        for (center, station) in &mut self.stations {
            let is_connected = reports.values().flatten().any(|report| report.connected_gateways.contains(center));
            if reports.get(center) == Some(&None) && !is_connected {
                station.state = NodeState::Unreachable;
                station.outage_probability = 1.0;
            }
        }
    }

    fn list_non_voting_satellites(&self, reports: &LinkReports) -> Vec<NodeId> {
        let min_report_count = reports.values().flatten().count().div_ceil(2).max(1);
        let count_reports = |satellite: &NodeId| {
            reports.values().flatten().filter(|report| report.non_voting_satellites.contains(satellite)).count()
        };
        self.satellites.keys().copied().filter(|satellite| count_reports(satellite) >= min_report_count).collect()
    }

    /// Returns the first of `candidates` that the quorum can do without.
    fn select_dispensable_satellites(&self, candidates: Vec<NodeId>) -> Vec<NodeId> {
        let may_vote = |id: &NodeId| !self.get_node(*id).state.is_down() && self.may_vote(*id);
        let spare_count = self.satellites.keys().copied().filter(may_vote).count().saturating_sub(self.quorum.size);
        candidates.into_iter().filter(may_vote).take(spare_count).collect()
    }

    fn assess_quorum(&self, size: usize) -> QuorumHealth {
        let count_voters = |state| {
            let voters = self.satellites.iter().filter(|(id, _)| self.may_vote(**id));
            voters.filter(|(_, satellite)| satellite.state == state).count()
        };
        let voting_count = count_voters(NodeState::Responsive);
        let unknown_count = count_voters(NodeState::Unknown);
        let state = if self.stations.values().all(|station| station.state.is_down()) {
            QuorumState::Lost
        } else if voting_count >= size {
            QuorumState::Reachable
        } else if voting_count + unknown_count >= size {
            QuorumState::Unknown
        } else if voting_count + unknown_count + count_voters(NodeState::Silent) >= size {
            QuorumState::AtRisk
        } else {
            QuorumState::Lost
        };
        QuorumHealth { state, size, voting_count, unknown_count }
    }
}

fn collect_passes(
    now: MissionTime,
    registry: &Registry,
    plan: &ContactPlan,
    reports: &LinkReports,
) -> BTreeMap<GroundPass, Option<PassResult>> {
    let first_end = MissionTime(now.0.saturating_sub(LinkReport::PERIOD_MS));
    let planned = plan.list_ground_passes(first_end..=now);
    let mut passes = BTreeMap::from_iter(planned.into_iter().map(|pass| (pass, None)));
    for (&center, report) in reports {
        let observations = report.iter().flat_map(|report| report.passes.iter().rev().take(LinkReport::MAX_PASS_COUNT));
        for &PassObservation { satellite, start, end, result } in observations {
            passes.insert(GroundPass { end, start, satellite, center }, Some(result));
        }
    }
    passes.retain(|pass, _| {
        pass.end >= first_end && registry.has_satellite(pass.satellite) && registry.is_center_active(pass.center)
    });
    passes
}
