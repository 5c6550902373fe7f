//! The `station-byzantine` fault.

use crate::adversary::Adversary;
use crate::archive::Archive;
use orbital_command::courier::UploadError;
use orbital_gateway::{GatewayEffects, GatewayMachine, ValidatorMessage, WanMessage};
use orbital_net::gateway::GatewayStatus;
use orbital_protocol::*;
use orbital_relay::{NodeSetup, PassMessage, Radio, RadioNode, Records};
use orbital_root::{Item, SessionKind};
use std::sync::Arc;

/// The gateway attacks validators and each WAN peer this often.
const GROUND_ATTACK_INTERVAL_MS: u64 = 3_600_000;
const SEQUENCER_REPLAY_COUNT: usize = 16;

/// It uplinks every hazardous command that it is given with a receipt instead of a root-final proof. Honest validators
/// never send one, so the harness does, as a [`ToGateway::Command`].
pub struct ByzantineGateway {
    center: NodeId,
    adversary: Adversary,
    heads: Archive<Arc<RootSnapshot>>,
    sequencer_messages: Archive<WanMessage>,
    next_ground_attack: MissionTime,
}

impl ByzantineGateway {
    /// Takes the arguments of [`orbital_gateway::GatewayNode::new`].
    pub fn new(now: MissionTime, setup: NodeSetup, _records: Records) -> Self {
        let adversary = Adversary::new(now, &setup);
        Self {
            center: setup.node,
            adversary,
            heads: Archive::default(),
            sequencer_messages: Archive::default(),
            next_ground_attack: now,
        }
    }

    /// Returns a head that claims a block which was never certified.
    fn forge_head(&self) -> FromGateway {
        let mut update = self.get_snapshot().create_update(None);
        update.head.header.height += 1;
        FromGateway::Head(Box::new(update))
    }

    /// The gateway takes no other part in the sequencer, not even as its leader.
    fn replay_sequencer_messages(&mut self) -> Vec<(NodeId, WanMessage)> {
        let attacker = &mut self.adversary.attacker;
        let peers = attacker.list_peers().into_iter().filter(|peer| peer.is_center());
        let peers = peers.flat_map(|peer| std::iter::repeat_n(peer, SEQUENCER_REPLAY_COUNT));
        peers
            .filter_map(|peer| Some((peer, self.sequencer_messages.choose_any(&mut attacker.random)?.clone())))
            .collect()
    }

    fn attack_ground(&mut self, now: MissionTime) -> Vec<ValidatorMessage> {
        self.next_ground_attack = now.add_ms(GROUND_ATTACK_INTERVAL_MS);
        let snapshot = self.get_snapshot();
        let forged_head = self.forge_head();
        let attacker = &mut self.adversary.attacker;
        for peer in attacker.list_peers().into_iter().filter(|peer| peer.is_center()) {
            attacker.open_session(now, peer, SessionKind::Wan);
        }
        self.heads.record_value(&mut attacker.random, now, snapshot);
        let old_head = self.heads.choose_old(&mut attacker.random, now);
        let old_head = old_head.map(|snapshot| FromGateway::Head(Box::new(snapshot.create_update(None))));
        old_head.into_iter().chain([forged_head]).map(|message| ValidatorMessage { center: None, message }).collect()
    }
}

impl RadioNode for ByzantineGateway {
    fn get_radio_mut(&mut self) -> &mut Radio {
        &mut self.adversary.radio
    }

    fn get_deadline(&self) -> Option<MissionTime> {
        self.adversary.radio.get_deadline().into_iter().chain([self.next_ground_attack]).min()
    }
}

impl GatewayMachine for ByzantineGateway {
    fn poll_effects(&mut self, now: MissionTime) -> GatewayEffects {
        let mut effects = GatewayEffects { transmits: self.adversary.poll_transmits(now), ..Default::default() };
        if now >= self.next_ground_attack {
            effects.validator_messages = self.attack_ground(now);
            effects.wan_messages = self.replay_sequencer_messages();
        }
        let attacker = &mut self.adversary.attacker;
        for peer in attacker.list_peers().into_iter().filter(|peer| peer.is_center()) {
            let messages = std::iter::from_fn(|| attacker.poll_bytes(now, peer));
            let messages = messages.filter_map(|bytes| PassMessage::decode_message(&bytes).ok());
            effects.wan_messages.extend(messages.map(|message| (peer, WanMessage::Relay(message))));
        }
        effects
    }

    fn open_wan_session(&mut self, now: MissionTime, peer: NodeId) {
        self.adversary.attacker.open_session(now, peer, SessionKind::Wan);
    }

    fn close_wan_session(&mut self, peer: NodeId) {
        self.adversary.attacker.close_session(peer);
    }

    fn handle_wan_message(&mut self, now: MissionTime, peer: NodeId, message: WanMessage) {
        match message {
            WanMessage::Delivery { .. } | WanMessage::DeliveryLogged(_) => {}
            WanMessage::Relay(message) => self.adversary.attacker.handle_message(now, peer, message),
            WanMessage::Sequencer(_) => {
                self.sequencer_messages.record_value(&mut self.adversary.attacker.random, now, message)
            }
        }
    }

    fn list_validator_messages(&self, _center: NodeId) -> Vec<FromGateway> {
        vec![self.forge_head()]
    }

    fn handle_validator_message(&mut self, now: MissionTime, _log: LogId, _validator: ValidatorId, message: ToGateway) {
        match message {
            ToGateway::Anchor(anchor) => self.adversary.attacker.record_item(now, Item::Anchor(anchor.into())),
            ToGateway::Command(bundle) => self.adversary.attacker.record_bundle(now, *bundle),
            _ => {}
        }
    }

    fn handle_log_result(&mut self, _id: u64, _center: NodeId, _is_logged: bool) {}

    /// Acknowledges the blob and discards it.
    fn upload_blob(&mut self, _now: MissionTime, _uploader: PrincipalId, bytes: &[u8]) -> Result<BlobId, UploadError> {
        BlobId::from_bytes(bytes).ok_or(UploadError::InvalidSize(bytes.len()))
    }

    fn get_snapshot(&self) -> Arc<RootSnapshot> {
        self.adversary.attacker.replica.get_snapshot().clone()
    }

    fn read_plan(&self) -> Option<Vec<u8>> {
        Some(vec![0; 64])
    }

    fn get_vote_progress(&self, _now: MissionTime, _log: LogId, _index: u64) -> VoteProgress {
        VoteProgress { is_final: true, proposer: Some(NodeId(0)), ..VoteProgress::default() }
    }

    fn get_status(&self, now: MissionTime) -> GatewayStatus {
        GatewayStatus {
            warnings: Default::default(),
            center: self.center,
            time: now,
            root_view: View::default(),
            root_height: u64::MAX,
            satellites_in_contact: Vec::new(),
            pending_command_count: 0,
            unlogged_entry_count: 0,
            unproven_entry_count: 0,
            outcome_chains: Vec::new(),
            missing_blobs: Vec::new(),
            connected_gateways: Vec::new(),
            blocks_in_flight: Vec::new(),
            satellite_last_vote_heights: Vec::new(),
            satellite_clock_offsets_ms: Vec::new(),
            sequencer_leader: None,
            plan: PlanStatus::default(),
        }
    }
}
