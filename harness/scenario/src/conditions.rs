//! The combined effect of a scenario's faults at one time. Both modes apply faults through this module, so that
//! overlapping faults mean the same in each.

use crate::{CenterStrategy, FaultKind, Scenario};
use orbital_protocol::{MissionTime, NodeId, ValidatorId};
use std::collections::{BTreeMap, BTreeSet};

/// What is off, Byzantine, skewed or partitioned at one time.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Conditions {
    offline_nodes: BTreeSet<NodeId>,
    offline_centers: BTreeSet<NodeId>,
    offline_validators: BTreeSet<(NodeId, ValidatorId)>,
    byzantine_nodes: BTreeSet<NodeId>,
    center_strategies: BTreeMap<NodeId, CenterStrategy>,
    clock_offsets_ms: BTreeMap<NodeId, i64>,
    partitions: Vec<Vec<Vec<NodeId>>>,
    has_wan: bool,
}

impl Conditions {
    /// Tests whether a satellite, or a center's gateway, has power.
    pub fn is_node_online(&self, node: NodeId) -> bool {
        !self.offline_nodes.contains(&node)
    }

    pub fn is_center_online(&self, center: NodeId) -> bool {
        !self.offline_centers.contains(&center)
    }

    pub fn is_validator_online(&self, center: NodeId, number: ValidatorId) -> bool {
        self.is_center_online(center) && !self.offline_validators.contains(&(center, number))
    }

    /// Tests whether a satellite, or a center's gateway, is Byzantine.
    pub fn is_node_byzantine(&self, node: NodeId) -> bool {
        self.byzantine_nodes.contains(&node)
    }

    /// Returns the strategy of a center with a `center-byzantine` fault. Of several faults, the last in the file applies.
    pub fn get_center_strategy(&self, center: NodeId) -> Option<CenterStrategy> {
        self.center_strategies.get(&center).copied()
    }

    /// Returns how far the clock of a satellite, or of a center's processes, is ahead.
    pub fn get_clock_offset_ms(&self, node: NodeId) -> i64 {
        self.clock_offsets_ms.get(&node).copied().unwrap_or(0)
    }

    /// Tests whether the ground network joins two centers, whether or not they have power. A center reaches itself.
    pub fn are_centers_connected(&self, first: NodeId, second: NodeId) -> bool {
        let are_on_one_side = |sides: &Vec<Vec<NodeId>>| {
            let is_unlisted = |center| !sides.iter().any(|side| side.contains(&center));
            is_unlisted(first)
                || is_unlisted(second)
                || sides.iter().any(|side| side.contains(&first) && side.contains(&second))
        };
        first == second || (self.has_wan && self.partitions.iter().all(are_on_one_side))
    }
}

impl Scenario {
    /// Returns the conditions at `time`. They change only at [`Self::get_fault_times`].
    pub fn compute_conditions(&self, time: MissionTime) -> Conditions {
        let mut conditions = Conditions { has_wan: self.ground.wan, ..Conditions::default() };
        for fault in self.faults.iter().filter(|fault| fault.is_active(time)) {
            match &fault.kind {
                FaultKind::SatelliteDown { nodes }
                | FaultKind::SatelliteWipe { nodes }
                | FaultKind::SatelliteRollback { nodes }
                | FaultKind::GatewayDown { nodes } => conditions.offline_nodes.extend(nodes),
                FaultKind::CenterDown { nodes } => {
                    conditions.offline_nodes.extend(nodes);
                    conditions.offline_centers.extend(nodes);
                }
                FaultKind::SatelliteByzantine { nodes } | FaultKind::StationByzantine { nodes } => {
                    conditions.byzantine_nodes.extend(nodes);
                }
                FaultKind::CenterByzantine { nodes, strategy } => {
                    conditions.byzantine_nodes.extend(nodes);
                    conditions.center_strategies.extend(nodes.iter().map(|&center| (center, *strategy)));
                }
                FaultKind::ValidatorDown { nodes, validators } => {
                    for &center in nodes {
                        conditions.offline_validators.extend(validators.iter().map(|&number| (center, number)));
                    }
                }
                FaultKind::ClockSkew { nodes, offset_s } => {
                    for &node in nodes {
                        *conditions.clock_offsets_ms.entry(node).or_default() += (offset_s * 1e3).round() as i64;
                    }
                }
                FaultKind::WanPartition { sides } => conditions.partitions.push(sides.clone()),
                FaultKind::SatelliteBitFlip { .. }
                | FaultKind::SatelliteLaunch { .. }
                | FaultKind::SatelliteRetirement { .. }
                | FaultKind::CenterFork { .. } => {}
            }
        }
        for fault in self.faults.iter().filter(|fault| time < fault.get_start()) {
            if let FaultKind::SatelliteLaunch { nodes } = &fault.kind {
                conditions.offline_nodes.extend(nodes);
            }
        }
        conditions
    }

    /// Returns the times within the run at which a fault starts or ends, in order.
    pub fn get_fault_times(&self) -> BTreeSet<MissionTime> {
        let times = self.faults.iter().flat_map(|fault| [Some(fault.get_start()), fault.get_end()]).flatten();
        times.filter(|&time| time < self.duration).collect()
    }

    /// Tests whether `center` has a `center-fork` or `center-byzantine` fault at any time.
    pub fn does_center_fork(&self, center: NodeId) -> bool {
        !self.get_forking_validators(center).is_empty()
    }

    /// Tests whether such a fault has started by `time`.
    pub fn has_forked_by(&self, center: NodeId, time: MissionTime) -> bool {
        self.faults.iter().any(|fault| {
            matches!(fault.kind, FaultKind::CenterFork { .. } | FaultKind::CenterByzantine { .. })
                && fault.kind.get_nodes().contains(&center)
                && fault.get_start() <= time
        })
    }

    /// Returns the validators of `center` that any `center-fork` fault names, or all of a Byzantine center.
    pub fn get_forking_validators(&self, center: NodeId) -> BTreeSet<ValidatorId> {
        let lists = self.faults.iter().filter_map(|fault| match &fault.kind {
            FaultKind::CenterFork { nodes, validators } if nodes.contains(&center) => Some(validators.clone()),
            FaultKind::CenterByzantine { nodes, .. } if nodes.contains(&center) => {
                Some((1..=crate::VALIDATOR_COUNT).map(ValidatorId).collect())
            }
            _ => None,
        });
        lists.flatten().collect()
    }

    /// Tests whether a satellite, or a center's gateway, is never Byzantine.
    pub fn is_node_honest(&self, node: NodeId) -> bool {
        !self.faults.iter().any(|fault| {
            matches!(
                fault.kind,
                FaultKind::SatelliteByzantine { .. }
                    | FaultKind::StationByzantine { .. }
                    | FaultKind::CenterByzantine { .. }
            ) && fault.kind.get_nodes().contains(&node)
        })
    }
}
