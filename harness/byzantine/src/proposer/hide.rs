//! The strategies `hide` and `hide-fork`: a center runs commands that are in no log, and tries to keep every outcome out of
//! the logs. It also races each cancellation with a valid copy that lacks authority.

use super::PeerInput;
use super::center::{ProposalPolicy, Turn};
use crate::Collusion;
use orbital_command::courier::{CourierMessage, ReportInclusion};
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_protocol::*;
use orbital_root::{Proposal, Replica};
use orbital_scenario::{COLLUDING_OPERATOR, CenterStrategy};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

const COMMAND_INTERVAL_MS: u64 = 3_600_000;
const COMMAND_VALIDITY_MS: u64 = 24 * 3_600_000;
/// No public log reaches this size, so no validator can turn a private receipt into evidence and end the attack.
const MIN_PRIVATE_SIZE: u64 = 1 << 48;
const MAX_QUEUED_PROOF_COUNT: usize = 256;

pub(crate) struct Hide {
    center: NodeId,
    fleet: Fleet,
    strategy: CenterStrategy,
    branch: FillerLog,
    next_command_time: MissionTime,
    /// The private commands whose window has not ended, by their time.
    bundles: BTreeMap<MissionTime, CommandBundle>,
    unsigned_orders: Vec<CommandOrder>,
    /// The cancellations of other operators that it has copied.
    copied_orders: BTreeSet<CommandId>,
    sessions: BTreeMap<NodeId, HidingSession>,
}

#[derive(Default)]
struct HidingSession {
    has_sent_inventory: bool,
    next_bundle_time: MissionTime,
    /// The peer's reports, each with the position among the centers of the log that will be said to hold it.
    false_inclusions: VecDeque<(usize, ReportInclusion)>,
}

impl Hide {
    pub fn new(now: MissionTime, center: NodeId, Collusion { strategy, fleet }: Collusion) -> Self {
        let (branch, bundles, unsigned_orders, copied_orders, sessions) = Default::default();
        Self {
            center,
            fleet,
            strategy,
            branch,
            next_command_time: now,
            bundles,
            unsigned_orders,
            copied_orders,
            sessions,
        }
    }

    /// Returns a routine order for the next satellite in turn.
    fn create_private_order(now: MissionTime, state: &RootState) -> Option<CommandOrder> {
        let number = now.0 / COMMAND_INTERVAL_MS;
        let members = &state.registry.committee.members;
        let satellite = members[number as usize % members.len()].id;
        Some(CommandOrder {
            nonce: u128::from(now.0).to_le_bytes(),
            satellite,
            incarnation: state.get_incarnation(satellite),
            not_before: now,
            not_after: now.add_ms(COMMAND_VALIDITY_MS),
            execute_at: None,
            predecessor: None,
            extensions: OrderExtensions::default(),
            action: CommandAction::Packet { bytes: create_telecommand_packet(HOUSEKEEPING_APID, &[0; 32])? },
        })
    }

    /// Returns `order` with the colluding operator's signature alone, and a receipt for the private branch.
    fn create_private_bundle(
        &mut self,
        now: MissionTime,
        replica: &Replica,
        order: CommandOrder,
    ) -> Option<CommandBundle> {
        let state = replica.get_final_state();
        let context = replica.get_context();
        let mut command = SignedCommand::create_unsigned(order);
        let operator = self.fleet.create_signer(KeyOwner::Principal(COLLUDING_OPERATOR));
        command.add_signature(context, COLLUDING_OPERATOR, &*operator);
        let entry = Entry::Command(Box::new(command));
        if self.strategy == CenterStrategy::Hide {
            self.branch.fill_to_size(MIN_PRIVATE_SIZE + now.0);
        }
        let index = self.branch.append_leaf(Leaf {
            time: now,
            client: COLLUDING_OPERATOR,
            sequence: now.0 / COMMAND_INTERVAL_MS,
            stream_tag: 0,
            stream_id: None,
            position: 0,
            entry,
        });

        let log = state.registry.get_current_log(self.center)?;
        let checkpoint = Checkpoint::read(&self.branch, log, index + 1).ok()?;
        let sign_checkpoint =
            |id| (id, context.sign_ed25519(&*self.fleet.create_signer(KeyOwner::Validator(log, id)), &checkpoint));
        let signers = (0..state.registry.get_validators(log)?.get_quorum_size()).map(ValidatorId::from_index);
        let receipt = Receipt { checkpoint, signatures: signers.map(sign_checkpoint).collect() };
        Some(TestFleet::create_bundle(&self.branch, index, CommandFinality::GroundFinal(receipt)))
    }

    /// A target gets its own commands. Other gateways get every second command, which they then uplink.
    fn poll_bundle(&mut self, peer: NodeId) -> Option<CourierMessage> {
        let session = self.sessions.get_mut(&peer)?;
        let (time, bundle) = self.bundles.range(session.next_bundle_time..).find(|(_, bundle)| {
            bundle.get_command().is_ok_and(|command| command.order.satellite == peer)
                || (peer.is_center() && bundle.leaf.sequence % 2 == 1)
        })?;
        session.next_bundle_time = time.add_ms(1);
        CourierMessage::from_bundles([bundle])
    }
}

impl ProposalPolicy for Hide {
    const FLOODS_ANCHORS: bool = false;
    const SENDS_COMMANDS: bool = true;

    fn select_proposal(&mut self, turn: Turn<'_>) -> Option<Proposal> {
        match turn.sequencer {
            Some(_) => turn.replica.build_sequencer_proposal(turn.now),
            None => turn.build_valid_block(turn.replica.list_pending_items()).map(Proposal::Block),
        }
    }

    fn get_deadline(&self) -> Option<MissionTime> {
        Some(self.next_command_time)
    }

    /// Drops each report, and queues the claim that it is root-final at two centers.
    fn observe_input(&mut self, peer: NodeId, input: PeerInput<'_>) {
        let session = self.sessions.entry(peer).or_default();
        match input {
            PeerInput::SessionOpened => *session = HidingSession::default(),
            PeerInput::Message(orbital_relay::PassMessage::Courier(CourierMessage::Reports(reports))) => {
                for forwarded in reports {
                    let satellite = forwarded.report.get_satellite();
                    let key = forwarded.report.compute_key();
                    let leaf_header =
                        LeafHeader::new(key.time, PrincipalId::from_gateway(self.center), 0, Default::default(), 0);
                    let inclusion = ReportInclusion { satellite, key, leaf_header, index: 0, path: Vec::new() };
                    session.false_inclusions.extend([(0, inclusion.clone()), (1, inclusion)]);
                }
                session.false_inclusions.truncate(MAX_QUEUED_PROOF_COUNT);
            }
            PeerInput::Message(orbital_relay::PassMessage::Courier(CourierMessage::Bundles { finality, leaves })) => {
                for bundle in leaves.iter().map(|leaf| leaf.clone().into_bundle(finality.clone())) {
                    if let Some(order) = bundle.leaf.entry.get_order()
                        && order.action.is_cancellation()
                        && self.copied_orders.insert(order.compute_id())
                    {
                        self.unsigned_orders.push(order.clone());
                    }
                }
            }
            PeerInput::Message(_) => {}
        }
    }

    fn poll_courier_message(&mut self, now: MissionTime, replica: &Replica, peer: NodeId) -> Option<CourierMessage> {
        if now >= self.next_command_time {
            self.next_command_time = now.add_ms(COMMAND_INTERVAL_MS);
            self.bundles.retain(|time, _| now.get_ms_since(*time) < COMMAND_VALIDITY_MS);
            self.unsigned_orders.extend(Self::create_private_order(now, replica.get_final_state()));
        }
        while let Some(order) = self.unsigned_orders.pop() {
            let time = self.bundles.last_key_value().map_or(now, |(last_time, _)| now.max(last_time.add_ms(1)));
            let bundle = self.create_private_bundle(now, replica, order);
            self.bundles.extend(bundle.map(|bundle| (time, bundle)));
        }
        // An empty inventory makes the peer send all its reports.
        if !std::mem::replace(&mut self.sessions.get_mut(&peer)?.has_sent_inventory, true) {
            return Some(CourierMessage::Inventory { tags: Vec::new(), is_starting: false });
        }
        if let Some(message) = self.poll_bundle(peer) {
            return Some(message);
        }
        let (position, inclusion) = self.sessions.get_mut(&peer)?.false_inclusions.pop_front()?;
        let registry = &replica.get_final_state().registry;
        let log = registry.get_current_log(*registry.centers.keys().cycle().nth(position)?)?;
        Some(CourierMessage::Proofs {
            record: replica.get_snapshot().prove_record(log)?.into(),
            inclusions: vec![inclusion],
        })
    }
}
