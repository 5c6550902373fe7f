//! One running satellite or gateway: the production state machine, or a Byzantine one with the same key.

use super::disk::RecordDisk;
use crate::context::{Context, Timer};
use orbital_byzantine::{ByzantineSatellite, ByzantineStation};
use orbital_gateway::{GatewayMachine, GatewayNode};
use orbital_protocol::NodeId;
use orbital_relay::{NodeSetup, RadioNode, Relay};
use orbital_satellite::{SatelliteMachine, SatelliteNode};

/// A node's key, and one of the two processes that may hold it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct StationId {
    pub node: NodeId,
    pub is_twin: bool,
}

impl From<NodeId> for StationId {
    fn from(node: NodeId) -> Self {
        Self { node, is_twin: false }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Software {
    Honest,
    /// Honest software whose key another process holds too.
    Twin,
    Hostile,
}

pub(crate) enum Machine {
    Satellite(Box<SatelliteNode>),
    Gateway(Box<GatewayNode>),
    HostileSatellite(Box<dyn SatelliteMachine>),
    HostileGateway(Box<dyn GatewayMachine>),
}

#[derive(Default)]
pub(crate) struct Station {
    pub disk: RecordDisk,
    /// The disk at the last restart that kept it.
    pub backup: RecordDisk,
    pub process: Option<(Software, Machine)>,
    pub timer: Timer,
    /// A satellite that ran on an old disk counts as faulty from then on.
    pub was_rolled_back: bool,
}

impl Station {
    pub fn start_process(&mut self, context: &Context, software: Software, setup: NodeSetup) {
        let (now, records) = (context.get_local_time(setup.node), self.disk.read_records());
        let machine = match (setup.node.is_satellite(), software) {
            (true, Software::Hostile) => {
                Machine::HostileSatellite(Box::new(ByzantineSatellite::new(now, setup, records)))
            }
            (false, Software::Hostile) => Machine::HostileGateway(Box::new(ByzantineStation::new(now, setup, records))),
            (true, _) => Machine::Satellite(Box::new(SatelliteNode::new(now, setup, records))),
            (false, _) => Machine::Gateway(Box::new(GatewayNode::new(now, setup, records))),
        };
        self.process = Some((software, machine));
    }

    pub fn get_software(&self) -> Option<Software> {
        self.process.as_ref().map(|(software, _)| *software)
    }

    /// Tests whether the promises apply to what this process does.
    pub fn is_honest(&self) -> bool {
        self.get_software() == Some(Software::Honest) && !self.was_rolled_back
    }

    pub fn get_relay(&self) -> Option<&Relay> {
        match &self.process.as_ref()?.1 {
            Machine::Satellite(node) => Some(node.get_relay()),
            Machine::Gateway(node) => Some(node.get_relay()),
            Machine::HostileSatellite(_) | Machine::HostileGateway(_) => None,
        }
    }

    pub fn get_radio(&mut self) -> Option<&mut dyn RadioNode> {
        Some(match &mut self.process.as_mut()?.1 {
            Machine::Satellite(node) => &mut **node,
            Machine::Gateway(node) => &mut **node,
            Machine::HostileSatellite(node) => &mut **node,
            Machine::HostileGateway(node) => &mut **node,
        })
    }

    pub fn get_satellite(&mut self) -> Option<&mut dyn SatelliteMachine> {
        match &mut self.process.as_mut()?.1 {
            Machine::Satellite(node) => Some(&mut **node),
            Machine::HostileSatellite(node) => Some(&mut **node),
            Machine::Gateway(_) | Machine::HostileGateway(_) => None,
        }
    }

    pub fn get_gateway(&mut self) -> Option<&mut dyn GatewayMachine> {
        match &mut self.process.as_mut()?.1 {
            Machine::Gateway(node) => Some(&mut **node),
            Machine::HostileGateway(node) => Some(&mut **node),
            Machine::Satellite(_) | Machine::HostileSatellite(_) => None,
        }
    }
}
