//! One type for every state machine that a driver on virtual time runs.

use crate::{ByzantineGateway, ByzantineSatellite, CensoringSatellite, ColludingGateway};
use orbital_gateway::{GatewayMachine, GatewayNode};
use orbital_protocol::MissionTime;
use orbital_relay::{NodeSetup, RadioNode, Records, Relay};
use orbital_satellite::{SatelliteMachine, SatelliteNode};

/// A satellite or gateway: the production state machine, or a Byzantine one with the same key.
pub enum NodeMachine {
    Satellite(Box<SatelliteNode>),
    Gateway(Box<GatewayNode>),
    ByzantineSatellite(Box<ByzantineSatellite>),
    CensoringSatellite(Box<CensoringSatellite>),
    ByzantineGateway(Box<ByzantineGateway>),
    ColludingGateway(Box<ColludingGateway>),
}

impl NodeMachine {
    /// `setup.node` selects the role.
    pub fn new(now: MissionTime, setup: NodeSetup, records: Records, is_byzantine: bool) -> Self {
        match (setup.node.is_satellite(), is_byzantine) {
            (true, false) => Self::Satellite(Box::new(SatelliteNode::new(now, setup, records))),
            (false, false) => Self::Gateway(Box::new(GatewayNode::new(now, setup, records))),
            (true, true) => Self::ByzantineSatellite(Box::new(ByzantineSatellite::new(now, setup, records))),
            (false, true) => Self::ByzantineGateway(Box::new(ByzantineGateway::new(now, setup, records))),
        }
    }

    /// Returns `None` for a Byzantine node.
    pub fn get_relay(&self) -> Option<&Relay> {
        match self {
            Self::Satellite(node) => Some(node.get_relay()),
            Self::Gateway(node) => Some(node.get_relay()),
            Self::ByzantineSatellite(_)
            | Self::CensoringSatellite(_)
            | Self::ByzantineGateway(_)
            | Self::ColludingGateway(_) => None,
        }
    }

    pub fn get_radio(&mut self) -> &mut dyn RadioNode {
        match self {
            Self::Satellite(node) => &mut **node,
            Self::Gateway(node) => &mut **node,
            Self::ByzantineSatellite(node) => &mut **node,
            Self::CensoringSatellite(node) => &mut **node,
            Self::ByzantineGateway(node) => &mut **node,
            Self::ColludingGateway(node) => &mut **node,
        }
    }

    pub fn get_satellite(&mut self) -> Option<&mut dyn SatelliteMachine> {
        match self {
            Self::Satellite(node) => Some(&mut **node),
            Self::ByzantineSatellite(node) => Some(&mut **node),
            Self::CensoringSatellite(node) => Some(&mut **node),
            Self::Gateway(_) | Self::ByzantineGateway(_) | Self::ColludingGateway(_) => None,
        }
    }

    pub fn get_gateway(&mut self) -> Option<&mut dyn GatewayMachine> {
        match self {
            Self::Gateway(node) => Some(&mut **node),
            Self::ByzantineGateway(node) => Some(&mut **node),
            Self::ColludingGateway(node) => Some(&mut **node),
            Self::Satellite(_) | Self::ByzantineSatellite(_) | Self::CensoringSatellite(_) => None,
        }
    }
}
