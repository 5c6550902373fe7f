//! The `satellite-byzantine` fault.

use crate::adversary::Adversary;
use orbital_protocol::{CommandId, MissionTime};
use orbital_relay::{NodeSetup, Radio, RadioNode, Records};
use orbital_satellite::{ExecutionResult, SatelliteEffects, SatelliteMachine};

/// It stores nothing and executes nothing.
pub struct ByzantineSatellite {
    adversary: Adversary,
}

impl ByzantineSatellite {
    /// Takes the arguments of [`orbital_satellite::SatelliteNode::new`].
    pub fn new(now: MissionTime, setup: NodeSetup, _records: Records) -> Self {
        Self { adversary: Adversary::new(now, &setup) }
    }
}

impl RadioNode for ByzantineSatellite {
    fn get_radio_mut(&mut self) -> &mut Radio {
        &mut self.adversary.radio
    }

    fn get_deadline(&self) -> Option<MissionTime> {
        self.adversary.radio.get_deadline()
    }
}

impl SatelliteMachine for ByzantineSatellite {
    fn poll_effects(&mut self, now: MissionTime) -> SatelliteEffects {
        SatelliteEffects { transmits: self.adversary.poll_transmits(now), ..Default::default() }
    }

    fn handle_execution_result(&mut self, _now: MissionTime, _command: CommandId, _result: ExecutionResult) {}
}
