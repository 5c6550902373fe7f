//! The `[[fault]]` tables of a scenario.

use crate::scenario::validate_seconds;
use crate::{FleetSize, VALIDATOR_COUNT};
use orbital_protocol::{MissionTime, NodeId, ValidatorId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The most bits that one fault flips per satellite.
const MAX_FLIP_COUNT: u32 = 1_000_000;

/// How long before `start_s` the disk of a `satellite-rollback` fault is copied.
const ROLLBACK_AGE_MS: u64 = 3 * 3_600_000;

/// A fault that is active from `start_s` until just before `end_s`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    #[serde(flatten)]
    pub kind: FaultKind,
    pub start_s: f64,
    /// `None`: until the end of the run.
    pub end_s: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "kebab-case", deny_unknown_fields)]
pub enum FaultKind {
    /// Powered off, disk kept.
    SatelliteDown {
        nodes: Vec<NodeId>,
    },
    /// Powered off, and restarted with an empty disk.
    SatelliteWipe {
        nodes: Vec<NodeId>,
    },
    /// Powered off, and restarted with the disk that it had at [`Fault::get_backup_time`].
    SatelliteRollback {
        nodes: Vec<NodeId>,
    },
    /// Never votes or relays helpfully, always complains, and equivocates, replays and floods with its real key.
    SatelliteByzantine {
        nodes: Vec<NodeId>,
    },
    /// `count` random stored bits flip on each satellite while the fault is active.
    SatelliteBitFlip {
        nodes: Vec<NodeId>,
        count: u32,
    },
    /// Not in genesis, and off until `start_s`. One governance operation then registers them.
    SatelliteLaunch {
        nodes: Vec<NodeId>,
    },
    /// One governance operation retires them at `start_s`. They keep their power.
    SatelliteRetirement {
        nodes: Vec<NodeId>,
    },
    /// The clocks of these satellites or centers are ahead by `offset_s`.
    ClockSkew {
        nodes: Vec<NodeId>,
        offset_s: f64,
    },
    /// All validators and the gateway are off.
    CenterDown {
        nodes: Vec<NodeId>,
    },
    GatewayDown {
        nodes: Vec<NodeId>,
    },
    ValidatorDown {
        nodes: Vec<NodeId>,
        validators: Vec<ValidatorId>,
    },
    /// These validators certify two branches. At `end_s` a governance operation replaces them.
    CenterFork {
        nodes: Vec<NodeId>,
        validators: Vec<ValidatorId>,
    },
    /// The gateway drops, replays and forges traffic, and uplinks commands that are not final.
    StationByzantine {
        nodes: Vec<NodeId>,
    },
    /// The gateway, all validators and one operator collude.
    CenterByzantine {
        nodes: Vec<NodeId>,
        strategy: CenterStrategy,
    },
    /// Centers on different sides cannot reach each other. A center on no side reaches all.
    WanPartition {
        sides: Vec<Vec<NodeId>>,
    },
}

/// What the members of a Byzantine center do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum CenterStrategy {
    /// Sends the most and the largest valid blocks and anchors.
    Flood,
    /// Holds the items of other centers until just before each deadline.
    Delay,
    /// Signs private receipts, drops outcomes and falsely reports them as logged. The receipts claim a size that the public
    /// log never reaches, so they contradict no certificate.
    Hide,
    /// As [`Self::Hide`], with receipts of a size that the public log has passed. They are fork evidence.
    HideFork,
    /// Holds the keys of the sequencer and of every endorser but the first center, and shows the satellites rival branches.
    Equivocate,
}

impl FaultKind {
    /// Returns the satellites or centers of the `nodes` key.
    pub fn get_nodes(&self) -> &[NodeId] {
        match self {
            Self::SatelliteDown { nodes }
            | Self::SatelliteWipe { nodes }
            | Self::SatelliteRollback { nodes }
            | Self::SatelliteByzantine { nodes }
            | Self::SatelliteBitFlip { nodes, .. }
            | Self::SatelliteLaunch { nodes }
            | Self::SatelliteRetirement { nodes }
            | Self::ClockSkew { nodes, .. }
            | Self::CenterDown { nodes }
            | Self::GatewayDown { nodes }
            | Self::ValidatorDown { nodes, .. }
            | Self::CenterFork { nodes, .. }
            | Self::CenterByzantine { nodes, .. }
            | Self::StationByzantine { nodes } => nodes,
            Self::WanPartition { .. } => &[],
        }
    }

    fn validate_fields(&self, fleet: FleetSize) -> Result<(), String> {
        let nodes = self.get_nodes();
        match self {
            Self::WanPartition { sides } => return validate_sides(sides, fleet),
            _ if nodes.is_empty() => return Err("nodes is empty".to_owned()),
            Self::SatelliteDown { .. }
            | Self::SatelliteWipe { .. }
            | Self::SatelliteRollback { .. }
            | Self::SatelliteByzantine { .. }
            | Self::SatelliteLaunch { .. }
            | Self::SatelliteRetirement { .. }
            | Self::SatelliteBitFlip { .. } => nodes.iter().try_for_each(|&node| fleet.check_satellite(node))?,
            Self::ClockSkew { .. } => nodes.iter().try_for_each(|&node| fleet.check_node(node))?,
            Self::CenterDown { .. }
            | Self::GatewayDown { .. }
            | Self::ValidatorDown { .. }
            | Self::CenterFork { .. }
            | Self::CenterByzantine { .. }
            | Self::StationByzantine { .. } => nodes.iter().try_for_each(|&node| fleet.check_center(node))?,
        }
        match self {
            Self::ValidatorDown { validators, .. } => validate_validators(validators, 1),
            Self::CenterFork { validators, .. } => validate_validators(validators, 3),
            Self::ClockSkew { offset_s, .. } => validate_seconds("the magnitude of offset_s", offset_s.abs()),
            Self::SatelliteBitFlip { count, .. } if *count > MAX_FLIP_COUNT => {
                Err(format!("count {count} is greater than the maximum {MAX_FLIP_COUNT}"))
            }
            _ => Ok(()),
        }
    }
}

fn validate_validators(validators: &[ValidatorId], minimum_count: usize) -> Result<(), String> {
    if let Some(number) = validators.iter().find(|number| !(1..=VALIDATOR_COUNT).contains(&number.0)) {
        return Err(format!("validator {number} is outside the range 1 to {VALIDATOR_COUNT}"));
    }
    match validators.iter().collect::<BTreeSet<_>>().len() {
        count if count < minimum_count => {
            Err(format!("validators lists {count} distinct numbers; expected at least {minimum_count}"))
        }
        _ => Ok(()),
    }
}

fn validate_sides(sides: &[Vec<NodeId>], fleet: FleetSize) -> Result<(), String> {
    if sides.len() < 2 {
        return Err(format!("sides has {} lists of centers; expected at least 2", sides.len()));
    }
    sides.iter().flatten().try_for_each(|&center| fleet.check_center(center))
}

impl Fault {
    pub fn get_start(&self) -> MissionTime {
        MissionTime::from_fractional_seconds(self.start_s)
    }

    pub fn get_end(&self) -> Option<MissionTime> {
        self.end_s.map(MissionTime::from_fractional_seconds)
    }

    /// Returns the time of the disk that a `satellite-rollback` fault restores.
    pub fn get_backup_time(&self) -> MissionTime {
        MissionTime(self.get_start().0.saturating_sub(ROLLBACK_AGE_MS))
    }

    pub fn is_active(&self, time: MissionTime) -> bool {
        self.get_start() <= time && self.get_end().is_none_or(|end| time < end)
    }

    pub(crate) fn validate_fields(&self, fleet: FleetSize) -> Result<(), String> {
        validate_seconds("start_s", self.start_s)?;
        if let Some(end_s) = self.end_s {
            validate_seconds("end_s", end_s)?;
            if matches!(self.kind, FaultKind::SatelliteLaunch { .. } | FaultKind::SatelliteRetirement { .. }) {
                return Err("a launch or a retirement has no end_s".to_owned());
            }
            if end_s <= self.start_s {
                return Err(format!("end_s {end_s} is not after start_s {}", self.start_s));
            }
        }
        self.kind.validate_fields(fleet)
    }
}
