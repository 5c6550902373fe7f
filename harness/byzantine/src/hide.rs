//! The strategy `hide`: a center runs commands that are in no log, and tries to keep every outcome out of the logs.

use crate::collusion::GatewayStrategy;
use orbital_command::courier::{self, Report, ReportInclusion};
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_gateway::{GatewayEffects, GatewayMachine, GatewayNode, WanMessage};
use orbital_protocol::*;
use orbital_relay::{Message, RadioNode};
use orbital_scenario::COLLUDING_OPERATOR;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

const COMMAND_INTERVAL_MS: u64 = 3_600_000;
const COMMAND_VALIDITY_MS: u64 = 24 * 3_600_000;
/// No public log reaches this size, so no validator can turn a private receipt into evidence and end the attack.
const MIN_PRIVATE_SIZE: u64 = 1 << 48;
const MAX_QUEUED_PROOF_COUNT: usize = 32;

pub(crate) struct Hide {
    fleet: Fleet,
    branch: FillerLog,
    next_command_time: MissionTime,
    wan_peers: BTreeSet<NodeId>,
    /// The encoded false proofs for each satellite.
    false_proofs: BTreeMap<NodeId, VecDeque<Vec<u8>>>,
}

impl Hide {
    pub fn new(now: MissionTime, fleet: Fleet) -> Self {
        let (branch, wan_peers, false_proofs) = Default::default();
        Self { fleet, branch, next_command_time: now, wan_peers, false_proofs }
    }

    /// Returns a routine command for the next satellite in turn, with a receipt for the private branch.
    fn create_private_bundle(&mut self, node: &GatewayNode, now: MissionTime) -> Option<CommandBundle> {
        let (relay, number) = (node.get_relay(), now.0 / COMMAND_INTERVAL_MS);
        let (state, context) = (relay.get_root_state(), relay.get_verifier().get_context());
        let members = &state.registry.committee.members;
        let satellite = members[number as usize % members.len()].id;
        let mut command = SignedCommand::create_unsigned(CommandOrder {
            nonce: u128::from(now.0).to_le_bytes(),
            satellite,
            incarnation: state.get_incarnation(satellite),
            not_before: now,
            not_after: now.add_ms(COMMAND_VALIDITY_MS),
            execute_at: None,
            predecessor: None,
            extensions: OrderExtensions::default(),
            action: CommandAction::Packet { bytes: create_telecommand_packet(HOUSEKEEPING_APID, &[0; 32])? },
        });
        let operator = self.fleet.create_signer(KeyOwner::Principal(COLLUDING_OPERATOR));
        command.add_signature(context, COLLUDING_OPERATOR, &*operator);
        let entry = Entry::Command(Box::new(command));
        self.branch.fill_to_size(MIN_PRIVATE_SIZE + now.0);
        let index = self.branch.append_leaf(Leaf {
            time: now,
            client: COLLUDING_OPERATOR,
            sequence: number,
            position: 0,
            entry,
        });

        let log = state.registry.get_current_log(relay.get_setup().node)?;
        let checkpoint = Checkpoint::read(&self.branch, log, index + 1).ok()?;
        let sign_checkpoint =
            |id| (id, context.sign_ed25519(&*self.fleet.create_signer(KeyOwner::Validator(log, id)), &checkpoint));
        let signers = (0..state.registry.get_validators(log)?.get_quorum_size()).map(ValidatorId::from_index);
        let receipt = Receipt { checkpoint, signatures: signers.map(sign_checkpoint).collect() };
        Some(TestFleet::create_bundle(&self.branch, index, CommandFinality::GroundFinal(receipt)))
    }

    /// Tells the signer and all gateways that `report` is root-final at two centers, with genuine root proofs.
    fn claim_finality(&mut self, node: &GatewayNode, report: &Report, effects: &mut GatewayEffects) {
        let (snapshot, satellite, key) = (node.get_snapshot(), report.get_satellite(), report.compute_key());
        let leaf_header = (key.time, PrincipalId::from_gateway(node.get_relay().get_setup().node), 0, 0);
        let queue = self.false_proofs.entry(satellite).or_default();
        let registry = &snapshot.state.registry;
        let logs = registry.centers.keys().filter_map(|&center| registry.get_current_log(center));
        for record in logs.filter_map(|log| snapshot.prove_record(log)).take(2) {
            let inclusions = vec![ReportInclusion { satellite, key, leaf_header, index: 0, path: Vec::new() }];
            let message = Message::Courier(courier::Message::Proofs { record: record.into(), inclusions });
            if queue.len() == MAX_QUEUED_PROOF_COUNT {
                queue.pop_front();
            }
            queue.push_back(message.encode_message());
            effects.wan_messages.extend(self.wan_peers.iter().map(|&peer| (peer, WanMessage::Relay(message.clone()))));
        }
    }
}

/// Other gateways get no outcome, and every second private command, which they then uplink.
fn is_withheld(message: &WanMessage) -> bool {
    let is_secret = |leaf: &Leaf| leaf.client == COLLUDING_OPERATOR && leaf.sequence.is_multiple_of(2);
    match message {
        WanMessage::Relay(Message::Courier(courier::Message::Reports(_))) => true,
        WanMessage::Relay(Message::Courier(courier::Message::Bundles { leaves, .. })) => {
            leaves.iter().any(|included| is_secret(&included.leaf))
        }
        _ => false,
    }
}

impl GatewayStrategy for Hide {
    fn poll_effects(&mut self, node: &mut GatewayNode, now: MissionTime) -> GatewayEffects {
        if now >= self.next_command_time {
            self.next_command_time = now.add_ms(COMMAND_INTERVAL_MS);
            if let Some(bundle) = self.create_private_bundle(node, now) {
                let log = bundle.get_checkpoint().log;
                node.handle_validator_message(now, log, ValidatorId(1), ToGateway::Command(Box::new(bundle)));
            }
        }
        let mut effects = node.poll_effects(now);
        effects.wan_messages.retain(|(_, message)| !is_withheld(message));
        effects.validator_messages.retain(|sent| matches!(sent.message, FromGateway::Head(_)));
        for request in std::mem::take(&mut effects.log_requests) {
            node.handle_entry_logged(request.id);
            if let Some(report) = Report::from_entry(&request.entry) {
                self.claim_finality(node, &report, &mut effects);
            }
        }
        let pull_proof = |peer| self.false_proofs.get_mut(&peer)?.pop_front();
        effects.transmits.extend(node.get_radio_mut().poll_transmits(now, pull_proof));
        effects
    }

    fn open_wan_session(&mut self, node: &mut GatewayNode, now: MissionTime, peer: NodeId) {
        self.wan_peers.insert(peer);
        node.open_wan_session(now, peer);
    }

    fn close_wan_session(&mut self, node: &mut GatewayNode, peer: NodeId) {
        self.wan_peers.remove(&peer);
        node.close_wan_session(peer);
    }

    fn get_deadline(&self, node: &GatewayNode) -> Option<MissionTime> {
        node.get_deadline().into_iter().chain([self.next_command_time]).min()
    }
}
