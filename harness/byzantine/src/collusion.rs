//! The `center-byzantine` fault: a gateway that also holds the keys of its center's validators and of one operator.
//!
//! The gateway runs the production state machine, so it follows the chain and takes its turns in the sequencer. A
//! [`GatewayStrategy`] alters the machine's input and output. The center's validator processes run honest software;
//! the gateway signs whatever else the strategy needs with their keys.

use crate::equivocation::Equivocation;
use crate::proposer::{Delay, Flood, Hide, ProposingCenter};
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
    /// A strategy other than `equivocate` derives only the keys of its center's validators and of [`orbital_scenario::COLLUDING_OPERATOR`].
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

    fn open_wan_session(&mut self, node: &mut GatewayNode, now: MissionTime, peer: NodeId) {
        node.open_wan_session(now, peer);
    }

    fn close_wan_session(&mut self, node: &mut GatewayNode, peer: NodeId) {
        node.close_wan_session(peer);
    }

    fn get_snapshot(&self, node: &GatewayNode) -> std::sync::Arc<RootSnapshot> {
        node.get_snapshot()
    }

    fn get_deadline(&self, node: &GatewayNode) -> Option<MissionTime> {
        node.get_deadline()
    }
}

pub struct ColludingGateway {
    node: GatewayNode,
    strategy: Box<dyn GatewayStrategy>,
}

impl ColludingGateway {
    pub fn new(now: MissionTime, setup: NodeSetup, records: Records, collusion: Collusion) -> Self {
        let node = GatewayNode::new(now, setup, records);
        let strategy: Box<dyn GatewayStrategy> = match collusion.strategy {
            CenterStrategy::Flood => Box::new(ProposingCenter::new(now, &node, collusion.fleet, Flood::default())),
            CenterStrategy::Delay => Box::new(ProposingCenter::new(now, &node, collusion.fleet, Delay::default())),
            CenterStrategy::Equivocate => Box::new(Equivocation::new(now, &node, collusion.fleet)),
            CenterStrategy::Hide | CenterStrategy::HideFork => {
                let policy = Hide::new(now, node.get_relay().get_setup().node, collusion);
                Box::new(ProposingCenter::new(now, &node, collusion.fleet, policy))
            }
        };
        Self { node, strategy }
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
        self.strategy.get_deadline(&self.node)
    }
}

impl GatewayMachine for ColludingGateway {
    fn poll_effects(&mut self, now: MissionTime) -> GatewayEffects {
        self.strategy.poll_effects(&mut self.node, now)
    }

    fn open_wan_session(&mut self, now: MissionTime, peer: NodeId) {
        self.strategy.open_wan_session(&mut self.node, now, peer);
    }

    fn close_wan_session(&mut self, peer: NodeId) {
        self.strategy.close_wan_session(&mut self.node, peer);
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

    fn handle_log_result(&mut self, id: u64, center: NodeId, is_logged: bool) {
        self.node.handle_log_result(id, center, is_logged);
    }

    fn upload_blob(&mut self, now: MissionTime, uploader: PrincipalId, bytes: &[u8]) -> Result<BlobId, UploadError> {
        self.node.upload_blob(now, uploader, bytes)
    }

    fn get_snapshot(&self) -> std::sync::Arc<RootSnapshot> {
        self.strategy.get_snapshot(&self.node)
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
