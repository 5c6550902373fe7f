//! The strategy `equivocate`: an attacker who has taken the sequencer and every endorser but the first center.
//!
//! It forks its log into two branches, and asks the honest endorser for shares on three checkpoints. Each satellite then
//! gets a block with one of them, and nothing else. The larger checkpoint of the first branch goes to just enough honest
//! satellites for a witness certificate, if the last `f` are Byzantine. Only the honest endorser holds its link to the smaller one.

use crate::collusion::GatewayStrategy;
use crate::forge_sequencer_block;
use orbital_gateway::{GatewayEffects, GatewayNode, ValidatorMessage, WanMessage};
use orbital_link::Event;
use orbital_merkle::{CompactRange, hash_leaf};
use orbital_protocol::*;
use orbital_relay::{PassMessage, RadioNode};
use orbital_root::{Item, Message, Replica};
use std::collections::{BTreeMap, BTreeSet};

/// The entries that each checkpoint adds to the log: those of the first branch, and that of the second.
const EQUIVOCATION_SIZES: [u64; 3] = [1000, 2000, 1500];
const BRANCH_NUMBERS: [u8; 3] = [1, 1, 2];
const HONEST_ENDORSER: NodeId = NodeId::FIRST_CENTER;
const REQUEST_INTERVAL_MS: u64 = 20_000;

struct Variant {
    /// From the log's checkpoint at the start of the attack.
    anchor: Anchor,
    shares: Vec<EndorsementShare>,
}

pub(crate) struct Equivocation {
    fleet: Fleet,
    variants: [Variant; 3],
    /// From the first checkpoint to the second.
    link: Anchor,
    request_time: MissionTime,
    /// The satellites in contact that have not been sent their block.
    waiting_peers: BTreeSet<NodeId>,
    radio_deadline: Option<MissionTime>,
}

impl Equivocation {
    pub fn new(now: MissionTime, node: &GatewayNode, fleet: Fleet) -> Self {
        let replica = node.get_relay().get_replica();
        let (context, state) = (replica.get_context(), replica.get_tip().state);
        let log = state.registry.get_current_log(node.get_relay().get_setup().node).expect("the center has a log");
        let base = &state.chain.logs[&log].frontier;
        let create_range = |index: usize, offset: u64| {
            let mut range = CompactRange::create_empty(base.get_end() + offset);
            (offset..EQUIVOCATION_SIZES[index]).for_each(|_| range.append_leaf(hash_leaf(&[BRANCH_NUMBERS[index]])));
            range
        };
        let sign_bls = |log, id, statement: &AnchorStatement| {
            context.sign_bls(&*fleet.create_signer(KeyOwner::Validator(log, id)), statement)
        };
        let variants = std::array::from_fn(|index| {
            let (mut frontier, range) = (base.clone(), create_range(index, 0));
            frontier.append_range(&range).expect("the range starts at the end of the frontier");
            let root = frontier.compute_root().expect("a frontier starts at 0");
            let checkpoint = Checkpoint { log, size: frontier.get_end(), root };
            let statement = AnchorStatement { checkpoint, is_closing: false };
            let validators = state.registry.get_validators(log).expect("the log is current");
            let signers = (0..validators.get_quorum_size()).map(ValidatorId::from_index);
            let shares = Vec::from_iter(signers.map(|id| (id, sign_bls(log, id, &statement))));
            let certificate = AnchorCertificate::aggregate(context, validators, statement, &shares);
            let anchor = Anchor { certificate: certificate.expect("the signers are a quorum"), range };
            Variant { anchor, shares: sign_hacked_shares(replica, fleet, checkpoint) }
        });
        let link = Anchor { range: create_range(1, EQUIVOCATION_SIZES[0]), ..variants[1].anchor.clone() };
        Self { fleet, variants, link, request_time: now, waiting_peers: BTreeSet::new(), radio_deadline: None }
    }

    /// Returns the block for `satellite`, once the first branch is endorsed.
    fn forge_block(&self, replica: &Replica, satellite: NodeId) -> Option<Message> {
        let registry = &replica.get_tip().state.registry;
        let endorsements = self.variants.each_ref().map(|variant| variant.aggregate_shares(replica));
        let major_count = registry.committee.get_quorum_size() - registry.committee.get_fault_count();
        let position = registry.committee.get_index(satellite).filter(|_| endorsements[1].is_some())?;
        let index = if position < major_count { 1 } else { 2 * (position % 2) };
        let endorsement = endorsements[index].clone().map(|endorsement| Item::Endorsement(endorsement.into()));
        let items = [Item::Anchor(self.variants[index].anchor.clone().into())].into_iter().chain(endorsement);
        let create_signer = |center: &NodeId| self.fleet.create_signer(KeyOwner::Gateway(*center));
        let signers = Vec::from_iter(registry.centers.keys().map(create_signer));
        forge_sequencer_block(replica, &signers, &[items.collect()], 0)
    }

    /// The second branch is requested only once the first has a quorum, which two honest halves would not give to either.
    fn list_requests(&self, replica: &Replica) -> Vec<ValidatorMessage> {
        let [first, _, rival] = &self.variants;
        let later_anchors = first.aggregate_shares(replica).map(|_| [&self.link, &rival.anchor]);
        let create_request = |anchor: &Anchor| ValidatorMessage {
            center: Some(HONEST_ENDORSER),
            message: FromGateway::Endorser(ToEndorser::Request(anchor.clone())),
        };
        [&first.anchor].into_iter().chain(later_anchors.into_iter().flatten()).map(create_request).collect()
    }
}

impl Variant {
    fn aggregate_shares(&self, replica: &Replica) -> Option<Endorsement> {
        let endorsers = replica.get_tip().state.registry.get_endorsers();
        endorsers.aggregate_shares(replica.get_context(), *self.anchor.get_checkpoint(), &self.shares)
    }
}

fn sign_hacked_shares(replica: &Replica, fleet: Fleet, checkpoint: Checkpoint) -> Vec<EndorsementShare> {
    let endorsers = replica.get_tip().state.registry.get_endorsers();
    let mut shares = Vec::new();
    for member in endorsers.members.iter().filter(|member| member.log.center != HONEST_ENDORSER) {
        for validator in (0..member.keys.len()).map(ValidatorId::from_index) {
            let signer = fleet.create_signer(KeyOwner::Validator(member.log, validator));
            let signature = replica.get_context().sign_bls(&*signer, &endorsers.create_statement(checkpoint));
            shares.push(EndorsementShare { endorser: member.log, validator, signature });
        }
    }
    shares
}

impl GatewayStrategy for Equivocation {
    fn poll_effects(&mut self, node: &mut GatewayNode, now: MissionTime) -> GatewayEffects {
        let mut effects = GatewayEffects::default();
        let radio = node.get_radio_mut();
        radio.handle_timeout(now);
        while let Some(event) = radio.poll_event() {
            match event {
                Event::SessionOpened { peer, .. } => drop(self.waiting_peers.insert(peer)),
                Event::SessionClosed { peer } => drop(self.waiting_peers.remove(&peer)),
                Event::Message { .. } => {}
            }
        }
        let replica = node.get_relay().get_replica();
        let forge_block = |peer: &NodeId| Some((*peer, self.forge_block(replica, *peer)?));
        let mut blocks = BTreeMap::from_iter(self.waiting_peers.iter().filter_map(forge_block));
        if now >= self.request_time {
            self.request_time = now.add_ms(REQUEST_INTERVAL_MS);
            effects.validator_messages = self.list_requests(replica);
        }
        let radio = node.get_radio_mut();
        effects.transmits = radio.poll_transmits(now, |peer| {
            let block = blocks.remove(&peer)?;
            self.waiting_peers.remove(&peer);
            Some(PassMessage::Root(block).encode_message())
        });
        self.radio_deadline = radio.get_deadline();
        effects
    }

    fn handle_validator_message(
        &mut self,
        _node: &mut GatewayNode,
        _now: MissionTime,
        endorser: LogId,
        validator: ValidatorId,
        message: ToGateway,
    ) {
        let ToGateway::Endorser(FromEndorser::Share { statement, signature }) = message else { return };
        let share = EndorsementShare { endorser, validator, signature };
        for Variant { anchor, shares } in &mut self.variants {
            if *anchor.get_checkpoint() == statement.checkpoint && !shares.contains(&share) {
                shares.push(share);
            }
        }
    }

    fn handle_wan_message(&mut self, _node: &mut GatewayNode, _now: MissionTime, _peer: NodeId, _message: WanMessage) {}

    fn open_wan_session(&mut self, _node: &mut GatewayNode, _now: MissionTime, _peer: NodeId) {}

    fn close_wan_session(&mut self, _node: &mut GatewayNode, _peer: NodeId) {}

    fn get_deadline(&self, _node: &GatewayNode) -> Option<MissionTime> {
        self.radio_deadline.into_iter().chain([self.request_time]).min()
    }
}
