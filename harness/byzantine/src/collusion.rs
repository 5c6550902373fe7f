//! The `center-byzantine` fault: a gateway that also holds the keys of its center's validators and of one operator.
//!
//! The gateway runs the production state machine, so it follows the chain and takes its turns in the sequencer. A
//! [`GatewayStrategy`] alters the machine's input and output. The center's validator processes run honest software;
//! the gateway signs whatever else the strategy needs with their keys.

use orbital_command::courier::UploadError;
use orbital_gateway::{GatewayEffects, GatewayMachine, GatewayNode, WanMessage};
use orbital_net::gateway::GatewayStatus;
use orbital_protocol::*;
use orbital_relay::{NodeSetup, Radio, RadioNode, Records};
use orbital_scenario::CenterStrategy;

/// What the members of a Byzantine center share.
#[derive(Clone, Copy)]
pub struct Collusion {
    pub strategy: CenterStrategy,
    /// A strategy derives only the keys of its center's validators and of [`orbital_scenario::COLLUDING_OPERATOR`].
    pub fleet: Fleet,
}

/// The deviations of one strategy. Each default is the honest behavior.
pub(crate) trait GatewayStrategy {
    fn poll_effects(&mut self, node: &mut GatewayNode, now: MissionTime) -> GatewayEffects {
        node.poll_effects(now)
    }

    fn handle_wan_message(&mut self, node: &mut GatewayNode, now: MissionTime, peer: NodeId, message: WanMessage) {
        node.handle_wan_message(now, peer, message);
    }

    fn handle_validator_message(
        &mut self,
        node: &mut GatewayNode,
        now: MissionTime,
        log: LogId,
        validator: ValidatorId,
        message: ToGateway,
    ) {
        node.handle_validator_message(now, log, validator, message);
    }

    /// Returns when the strategy needs a poll, besides the deadline of the production state machine.
    fn get_deadline(&self) -> Option<MissionTime> {
        None
    }
}

struct HonestStrategy;

impl GatewayStrategy for HonestStrategy {}

pub struct ColludingGateway {
    node: GatewayNode,
    strategy: Box<dyn GatewayStrategy>,
}

impl ColludingGateway {
    pub fn new(now: MissionTime, setup: NodeSetup, records: Records, collusion: Collusion) -> Self {
        let strategy: Box<dyn GatewayStrategy> = match collusion.strategy {
            CenterStrategy::Flood => Box::new(HonestStrategy),
            CenterStrategy::Delay => Box::new(HonestStrategy),

            CenterStrategy::Hide => Box::new(HonestStrategy),
        };
        Self { node: GatewayNode::new(now, setup, records), strategy }
    }
}

impl RadioNode for ColludingGateway {
    fn get_radio_mut(&mut self) -> &mut Radio {
        self.node.get_radio_mut()
    }

    fn handle_datagram(&mut self, now: MissionTime, peer: NodeId, datagram: &[u8]) {
        self.node.handle_datagram(now, peer, datagram);
    }

    fn get_deadline(&self) -> Option<MissionTime> {
        self.node.get_deadline().into_iter().chain(self.strategy.get_deadline()).min()
    }
}

impl GatewayMachine for ColludingGateway {
    fn poll_effects(&mut self, now: MissionTime) -> GatewayEffects {
        self.strategy.poll_effects(&mut self.node, now)
    }

    fn open_wan_session(&mut self, now: MissionTime, peer: NodeId) {
        self.node.open_wan_session(now, peer);
    }

    fn close_wan_session(&mut self, peer: NodeId) {
        self.node.close_wan_session(peer);
    }

    fn handle_wan_message(&mut self, now: MissionTime, peer: NodeId, message: WanMessage) {
        self.strategy.handle_wan_message(&mut self.node, now, peer, message);
    }

    fn list_validator_messages(&self, center: NodeId) -> Vec<FromGateway> {
        self.node.list_validator_messages(center)
    }

    fn handle_validator_message(&mut self, now: MissionTime, log: LogId, validator: ValidatorId, message: ToGateway) {
        self.strategy.handle_validator_message(&mut self.node, now, log, validator, message);
    }

    fn handle_entry_logged(&mut self, id: u64) {
        self.node.handle_entry_logged(id);
    }

    fn upload_blob(&mut self, now: MissionTime, bytes: &[u8]) -> Result<BlobId, UploadError> {
        self.node.upload_blob(now, bytes)
    }

    fn get_snapshot(&self) -> std::sync::Arc<RootSnapshot> {
        self.node.get_snapshot()
    }

    fn read_plan(&self) -> Option<Vec<u8>> {
        self.node.read_plan()
    }

    fn get_vote_progress(&self, now: MissionTime, log: LogId, index: u64) -> VoteProgress {
        self.node.get_vote_progress(now, log, index)
    }

    fn get_status(&self, now: MissionTime) -> GatewayStatus {
        self.node.get_status(now)
    }
}
