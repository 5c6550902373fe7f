//! The computer of one satellite or gateway: its disk, its timer and the process that runs on it.

use super::disk::RecordDisk;
use crate::context::{Context, Timer};
use orbital_byzantine::{CensoringSatellite, ColludingGateway, Collusion, NodeMachine};
use orbital_gateway::GatewayMachine;
use orbital_protocol::{BlockId, MissionTime, NodeId};
use orbital_relay::{NodeSetup, RadioNode, Relay};
use orbital_satellite::SatelliteMachine;
use orbital_scenario::CenterStrategy;

/// A node's key, and one of the two hosts that may hold it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct HostId {
    pub node: NodeId,
    pub is_twin: bool,
}

impl From<NodeId> for HostId {
    fn from(node: NodeId) -> Self {
        Self { node, is_twin: false }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Software {
    Honest,
    /// Honest software whose key another process holds too.
    Twin,
    Byzantine,
    Censoring,
    Colluding(CenterStrategy),
}

#[derive(Default)]
pub(crate) struct Host {
    pub disk: RecordDisk,
    /// The disk at the last restart that kept it.
    pub backup: RecordDisk,
    pub backup_time: MissionTime,
    /// The monotonic counter of a satellite that has one.
    pub counter: Option<u64>,
    pub process: Option<(Software, NodeMachine)>,
    /// The true time at which the process started.
    pub start_time: MissionTime,
    pub timer: Timer,
    /// The position of the final head and of the witnessed block that the observer last saw in this process.
    pub observed_positions: Option<((u32, u64), Option<BlockId>)>,
}

impl Host {
    pub fn start_process(&mut self, context: &Context, software: Software, setup: NodeSetup) {
        let now = context.get_local_time(setup.node);
        let records = self.disk.read_records();
        let setup = NodeSetup { counter: self.counter, ..setup };
        let machine = match software {
            Software::Colluding(strategy) => {
                let collusion = Collusion { strategy, fleet: context.keys.fleet };
                NodeMachine::ColludingGateway(Box::new(ColludingGateway::new(now, setup, records, collusion)))
            }
            Software::Censoring => {
                NodeMachine::CensoringSatellite(Box::new(CensoringSatellite::new(now, setup, records)))
            }
            _ => NodeMachine::new(now, setup, records, software == Software::Byzantine),
        };
        self.start_time = context.now;
        self.observed_positions = None;
        self.process = Some((software, machine));
    }

    pub fn get_software(&self) -> Option<Software> {
        self.process.as_ref().map(|(software, _)| *software)
    }

    /// Tests whether the promises apply to what this process does.
    pub fn is_honest(&self) -> bool {
        self.get_software() == Some(Software::Honest)
    }

    pub fn get_relay(&self) -> Option<&Relay> {
        self.process.as_ref()?.1.get_relay()
    }

    pub fn get_radio(&mut self) -> Option<&mut dyn RadioNode> {
        Some(self.process.as_mut()?.1.get_radio())
    }

    pub fn get_satellite(&mut self) -> Option<&mut dyn SatelliteMachine> {
        self.process.as_mut()?.1.get_satellite()
    }

    pub fn get_gateway(&mut self) -> Option<&mut dyn GatewayMachine> {
        self.process.as_mut()?.1.get_gateway()
    }
}
