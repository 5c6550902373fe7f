//! A fleet of replicas on virtual time, over a contact plan with a rate limit and without a link layer.
//!
//! It checks throughout that all final heads lie on one chain, and that no signature leaves before its state is synced.

use crate::{HOUR_MS, MINUTE_MS, forge::*};
use orbital_contact_plan::{Contact, ContactPlan};
use orbital_protocol::*;
use orbital_root::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::{Arc, Mutex},
};

pub const PASS_MS: u64 = 8 * MINUTE_MS;
/// The limit of the link layer. Only a jump that carries the registry comes near it.
const MAX_MESSAGE_BYTES: usize = 1 << 20;
const ANCHOR_INTERVAL_MS: u64 = 20 * MINUTE_MS;
const ENTRIES_PER_ANCHOR: u64 = 3 << 23;
/// A twin of satellite `n` has the address `n + TWIN_OFFSET` in the plan, and the same keys.
pub const TWIN_OFFSET: u16 = 500;

/// Decides the fate of a message from a sender to a receiver: `false` drops it.
pub type Filter = Box<dyn FnMut(MissionTime, NodeId, NodeId, &Message) -> bool>;

enum Event {
    Open(Contact),
    Close(Contact),
    Deliver { sender: NodeId, receiver: NodeId, session: u64, message: Message },
    Anchor,
    Sequence,
}

struct Link {
    session: u64,
    kind: SessionKind,
    bytes_per_s: u32,
    is_busy: bool,
}

pub struct Network {
    pub forge: Forge,
    pub now: MissionTime,
    pub rng: ChaCha8Rng,
    /// The running nodes, by address.
    pub replicas: BTreeMap<NodeId, Replica>,
    pub disks: BTreeMap<NodeId, Arc<DurableState>>,
    /// What the nodes are told at their next start.
    pub plan: Arc<ContactPlan>,
    pub tuning: Tuning,
    pub extra_signers: BTreeMap<NodeId, Arc<dyn Signer>>,
    pub filter: Filter,
    /// Satellites that vote for every block and complain toward every view, in messages to whoever received the block.
    pub byzantine_voters: Vec<u16>,
    /// Gateways that ignore every pending item.
    pub censoring_gateways: Vec<NodeId>,
    pub is_sequencer_stopped: bool,
    /// The size of each center's newest anchor.
    pub log_sizes: BTreeMap<LogId, u64>,
    /// Every final block that some node has had as its head, by height.
    pub final_hashes: BTreeMap<u64, Hash>,
    /// Every checkpoint of a final head or a witnessed block of some node.
    pub root_final_checkpoints: HashSet<Checkpoint>,
    /// The parent of every block that has been sent or injected.
    pub parents: HashMap<Hash, Hash>,
    events: BTreeMap<(MissionTime, u64), Event>,
    event_count: u64,
    links: BTreeMap<(NodeId, NodeId), Link>,
    last_sequenced: Option<BlockId>,
}

fn get_identity(address: NodeId) -> NodeId {
    if address.is_satellite() { NodeId(address.0 % TWIN_OFFSET) } else { address }
}

pub fn list_nodes(spec: &FleetSpec) -> Vec<NodeId> {
    (1..=spec.satellite_count).map(NodeId).chain((0..spec.center_count).map(|index| get_log(index).center)).collect()
}

pub fn create_pass(start_ms: u64, duration_ms: u64, left: NodeId, right: NodeId) -> [Contact; 2] {
    let start = MissionTime(start_ms);
    let end = MissionTime(start_ms + duration_ms);
    [(left, right), (right, left)].map(|(sender, receiver)| Contact { start, end, sender, receiver, bytes_per_s: 2000 })
}

/// Gives every satellite a ground pass and a crosslink every 1.5 to 6 hours.
pub fn generate_plan(spec: &FleetSpec, hours: u64, seed: u64) -> ContactPlan {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut contacts = Vec::new();
    let mut pair_ends = BTreeMap::new();
    let mut passes = Vec::new();
    for satellite in (1..=spec.satellite_count).map(NodeId) {
        for is_ground in [true, false] {
            let mut start_ms = rng.random_range(0..3 * HOUR_MS);
            while start_ms < hours * HOUR_MS {
                let peer = match is_ground {
                    true => get_log(rng.random_range(0..spec.center_count)).center,
                    false => NodeId(rng.random_range(1..=spec.satellite_count)),
                };
                passes.push((start_ms, satellite.min(peer), satellite.max(peer)));
                start_ms += rng.random_range(90 * MINUTE_MS..6 * HOUR_MS);
            }
        }
    }
    passes.sort();
    for (start_ms, left, right) in passes {
        if pair_ends.insert((left, right), start_ms + PASS_MS).is_none_or(|end_ms| end_ms < start_ms) {
            contacts.extend(create_pass(start_ms, PASS_MS, left, right));
        }
    }
    ContactPlan::new(contacts)
}

/// A fleet without a sequencer, whose satellites propose in order of number. It has witness votes if `lock_rule`
/// allows them.
pub fn create_spec(satellite_count: u16, center_count: u16, lock_rule: LockRule) -> FleetSpec {
    let mut spec = FleetSpec::new(satellite_count, center_count);
    spec.parameters = Parameters { lock_rule, has_sequencer: false, ..spec.parameters };
    spec.finality = if lock_rule == LockRule::Unlock { FinalityMode::Endorsed } else { FinalityMode::TwoPhase };
    spec
}

pub fn map_in_parallel<T: Sync, R: Send>(inputs: &[T], function: impl Fn(&T) -> R + Sync) -> Vec<R> {
    let queue = Mutex::new(inputs.iter());
    let results = Mutex::new(Vec::new());
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from).min(8) {
            scope.spawn(|| {
                while let Some(input) = { queue.lock().unwrap().next() } {
                    let result = function(input);
                    results.lock().unwrap().push(result);
                }
            });
        }
    });
    results.into_inner().unwrap()
}

impl Network {
    /// Starts the fleet on a generated plan of `hours`.
    pub fn start(spec: &FleetSpec, hours: u64, seed: u64) -> Self {
        let plan = generate_plan(spec, hours, seed);
        let mut network = Self::new(Forge::new(spec), &plan, seed);
        network.start_nodes(&list_nodes(spec));
        network
    }

    /// The links follow `actual`. No node runs yet.
    pub fn new(forge: Forge, actual: &ContactPlan, seed: u64) -> Self {
        let registry = forge.genesis.registry.clone();
        let mut network = Self {
            forge,
            now: MissionTime::ZERO,
            rng: ChaCha8Rng::seed_from_u64(seed),
            replicas: BTreeMap::new(),
            disks: BTreeMap::new(),
            plan: Arc::new(actual.clone()),
            tuning: Tuning::default(),
            extra_signers: BTreeMap::new(),
            filter: Box::new(|_, _, _, _| true),
            byzantine_voters: Vec::new(),
            censoring_gateways: Vec::new(),
            is_sequencer_stopped: false,
            log_sizes: registry.centers.keys().map(|&center| (LogId { center, epoch: 0 }, 0)).collect(),
            final_hashes: BTreeMap::new(),
            root_final_checkpoints: HashSet::new(),
            parents: HashMap::new(),
            events: BTreeMap::new(),
            event_count: 0,
            links: BTreeMap::new(),
            last_sequenced: None,
        };
        for contact in actual.get_contacts() {
            network.schedule_event(contact.start, Event::Open(*contact));
            network.schedule_event(contact.end, Event::Close(*contact));
        }
        network.schedule_event(MissionTime(ANCHOR_INTERVAL_MS), Event::Anchor);
        if registry.parameters.has_sequencer {
            network.schedule_event(MissionTime::ZERO, Event::Sequence);
        }
        for (&sender, &receiver) in
            registry.centers.keys().flat_map(|left| registry.centers.keys().map(move |right| (left, right)))
        {
            if registry.parameters.has_wan && sender != receiver {
                network.links.insert(
                    (sender, receiver),
                    Link { session: 0, kind: SessionKind::Wan, bytes_per_s: 1 << 20, is_busy: false },
                );
            }
        }
        network
    }

    pub fn count_stored_bytes(&self, address: NodeId) -> usize {
        codec::get_encoded_size(&StoredState::Restored(Arc::clone(&self.disks[&address])))
    }

    /// Starts or restarts nodes from their disks.
    pub fn start_nodes(&mut self, addresses: &[NodeId]) {
        for &address in addresses {
            self.start_node(
                address,
                self.disks.get(&address).cloned().map_or(StoredState::Provisioned, StoredState::Restored),
            );
        }
    }

    pub fn start_node(&mut self, address: NodeId, stored: StoredState) {
        let mut config = self.forge.create_config(get_identity(address));
        config.signers.extend(self.extra_signers.get(&address).cloned());
        config.plan = Arc::clone(&self.plan);
        config.tuning = self.tuning.clone();
        config.entropy = self.rng.random();
        let stored = codec::decode(&codec::encode(&stored)).unwrap();
        self.replicas.insert(address, Replica::new(config, stored, self.now));
        if let Some(&size) = self.log_sizes.get(&LogId { center: address, epoch: 0 }) {
            self.submit_anchors(LogId { center: address, epoch: 0 }, 0..size);
        }
        let links: Vec<_> = self.links.iter().filter(|(key, _)| key.0 == address || key.1 == address).collect();
        for ((sender, receiver), kind, bytes_per_s) in
            links.into_iter().map(|(key, link)| (*key, link.kind, link.bytes_per_s)).collect::<Vec<_>>()
        {
            self.open_link(sender, receiver, kind, bytes_per_s);
        }
        self.flush_node(address);
    }

    pub fn stop_nodes(&mut self, addresses: &[NodeId]) {
        self.replicas.retain(|address, _| !addresses.contains(address));
    }

    pub fn submit_item(&mut self, center: NodeId, item: &Item) {
        let has_wan = self.forge.genesis.registry.parameters.has_wan;
        let gateways = self.replicas.keys().filter(|node| node.is_center() && (has_wan || **node == center));
        for gateway in gateways.filter(|node| !self.censoring_gateways.contains(node)).copied().collect::<Vec<_>>() {
            self.replicas.get_mut(&gateway).unwrap().submit_item(self.now, item.clone());
            self.flush_node(gateway);
        }
    }

    pub fn run_for_hours(&mut self, hours: u64) {
        self.run_until(self.now.add_ms(hours * HOUR_MS));
    }

    pub fn run_until(&mut self, end: MissionTime) {
        loop {
            let timer = self.replicas.iter().map(|(&address, replica)| (replica.get_deadline(), address)).min();
            let event_time = self.events.first_key_value().map_or(MissionTime::MAX, |(key, _)| key.0);
            if let Some((deadline, address)) = timer.filter(|timer| timer.0 <= event_time.min(end)) {
                self.now = self.now.max(deadline);
                let replica = self.replicas.get_mut(&address).unwrap();
                replica.handle_timeout(self.now);
                assert!(replica.get_deadline() > self.now, "node {address} spins at {}", self.now);
                self.flush_node(address);
            } else if event_time <= end {
                self.now = event_time;
                let event = self.events.pop_first().unwrap().1;
                self.handle_event(event);
            } else {
                self.now = end;
                return;
            }
        }
    }

    /// Runs until every running gateway holds a final anchor of every entry so far. Returns the hours that it took.
    #[track_caller]
    pub fn wait_for_finality(&mut self, timeout_hours: u64) -> u64 {
        let sizes = self.log_sizes.clone();
        self.wait_until(timeout_hours, |network| {
            let gateways = network.replicas.iter().filter(|(node, _)| node.is_center());
            let is_final = |replica: &Replica, (log, size): (&LogId, &u64)| {
                let state = &replica.get_final_state().chain.logs[log];
                state.get_size() >= *size || !state.status.is_active() || !network.replicas.contains_key(&log.center)
            };
            gateways
                .flat_map(|(_, replica)| sizes.iter().map(move |size| is_final(replica, size)))
                .all(|is_final| is_final)
        })
    }

    #[track_caller]
    pub fn wait_until(&mut self, timeout_hours: u64, condition: impl Fn(&Self) -> bool) -> u64 {
        for hours in 0..=timeout_hours {
            if condition(self) {
                return hours;
            }
            self.run_for_hours(1);
        }
        let statuses: Vec<_> =
            self.replicas.iter().map(|(node, replica)| format!("{node}: {:?}", replica.get_status())).collect();
        panic!("condition is false after timeout_hours {timeout_hours}, at {}:\n{}", self.now, statuses.join("\n"));
    }

    pub fn get_highest_view(&self) -> View {
        self.replicas.values().map(Replica::get_view).max().unwrap()
    }

    pub fn get_replica(&self, node: u16) -> &Replica {
        &self.replicas[&NodeId(node)]
    }

    fn schedule_event(&mut self, time: MissionTime, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), event);
    }

    fn open_link(&mut self, sender: NodeId, receiver: NodeId, kind: SessionKind, bytes_per_s: u32) {
        self.event_count += 1;
        self.links.insert((sender, receiver), Link { session: self.event_count, kind, bytes_per_s, is_busy: false });
        if let Some(replica) = self.replicas.get_mut(&sender) {
            replica.open_session(self.now, receiver, kind);
            self.flush_node(sender);
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Open(contact) => {
                self.open_link(contact.sender, contact.receiver, SessionKind::Pass, contact.bytes_per_s)
            }
            Event::Close(Contact { sender, receiver, .. }) => {
                self.links.remove(&(sender, receiver));
                self.replicas.get_mut(&sender).into_iter().for_each(|replica| replica.close_session(receiver));
            }
            Event::Deliver { sender, receiver, session, message } => {
                let Some(link) = self.links.get_mut(&(sender, receiver)).filter(|link| link.session == session) else {
                    return;
                };
                link.is_busy = false;
                let is_censored = self.censoring_gateways.contains(&receiver) && matches!(message, Message::Item(_));
                if self.replicas.contains_key(&receiver)
                    && !is_censored
                    && (self.filter)(self.now, sender, receiver, &message)
                {
                    let extra_messages = self.forge_byzantine_messages(receiver, &message);
                    let replica = self.replicas.get_mut(&receiver).unwrap();
                    let bytes = codec::encode(&message);
                    assert!(bytes.len() <= MAX_MESSAGE_BYTES, "a message has {} bytes", bytes.len());
                    replica.handle_message(self.now, sender, codec::decode(&bytes).unwrap());
                    extra_messages
                        .into_iter()
                        .for_each(|message| replica.handle_message(self.now, NodeId(999), message));
                    self.flush_node(receiver);
                }
                self.flush_node(sender);
            }
            Event::Anchor => {
                self.schedule_event(self.now.add_ms(ANCHOR_INTERVAL_MS), Event::Anchor);
                for (log, size) in self.log_sizes.clone() {
                    if self.replicas.contains_key(&log.center) {
                        self.submit_anchors(log, size..size + ENTRIES_PER_ANCHOR);
                        self.log_sizes.insert(log, size + ENTRIES_PER_ANCHOR);
                    }
                }
            }
            Event::Sequence => {
                self.schedule_event(self.now.add_ms(MINUTE_MS), Event::Sequence);
                self.run_sequencer();
            }
        }
    }

    /// Validators repeat their anchors on each new connection. The endorsers sign each at once.
    fn submit_anchors(&mut self, log: LogId, sizes: std::ops::Range<u64>) {
        for start in sizes.step_by(ENTRIES_PER_ANCHOR as usize) {
            let anchor = self.forge.create_anchor(log, start, start + ENTRIES_PER_ANCHOR);
            self.submit_item(log.center, &anchor);
            let head = self.replicas[&log.center].get_final_state();
            if let Some(endorsement) =
                self.forge.endorse_checkpoint(head, *anchor.as_anchor().unwrap().get_checkpoint())
            {
                self.submit_item(log.center, &endorsement);
            }
        }
    }

    /// Stands in for the ground consensus: the running gateways commit the first one's proposal if they are a quorum.
    fn run_sequencer(&mut self) {
        let leader = self.replicas.iter().find(|(node, _)| node.is_center());
        if let Some(proposal) = leader.and_then(|(_, leader)| leader.build_sequencer_proposal(self.now)) {
            self.sequence_proposal(proposal);
        }
    }

    /// Releases `proposal` if a quorum of the running gateways accepts it.
    pub fn sequence_proposal(&mut self, proposal: Proposal) {
        let gateways: Vec<_> = self.replicas.keys().copied().filter(|node| node.is_center()).collect();
        let context = &self.forge.fleet.context;
        let registry = &self.forge.genesis.registry;
        let voters =
            gateways.iter().filter(|gateway| self.replicas[gateway].check_sequencer_proposal(self.now, &proposal));
        let shares: Vec<_> = voters
            .map(|&voter| (voter, self.forge.create_signer(voter).sign_bls(&proposal.compute_message(context))))
            .collect();
        if self.is_sequencer_stopped || shares.len() < compute_sequencer_quorum(registry.centers.len()) {
            return;
        }
        if let Proposal::Block(block) = &proposal {
            let is_fork = |last: BlockId| {
                (last.committee_epoch, last.view) >= (block.committee_epoch, block.view)
                    && last.hash != block.parent_hash
            };
            if self.last_sequenced.is_some_and(is_fork) {
                return;
            }
            self.last_sequenced = Some(block.compute_id());
        }
        let authorization = Authorization::aggregate(context, registry, &shares).unwrap();
        for gateway in gateways {
            self.replicas.get_mut(&gateway).unwrap().handle_sequenced_proposal(
                self.now,
                proposal.clone(),
                authorization.clone(),
            );
            self.flush_node(gateway);
        }
    }

    fn forge_byzantine_messages(&mut self, receiver: NodeId, message: &Message) -> Vec<Message> {
        let (Message::Block(signed), false) = (message, self.byzantine_voters.is_empty()) else { return Vec::new() };
        let block = signed.block.compute_id();
        let sign_vote = |(&voter, phase): (&u16, Phase)| {
            let voter = NodeId(voter);
            let statement = VoteStatement { phase, block };
            Vote {
                statement,
                voter,
                signature: self.forge.fleet.context.sign_bls(&*self.forge.create_signer(voter), &statement),
            }
        };
        let voters = self.byzantine_voters.iter().flat_map(|voter| Phase::ALL.map(|phase| (voter, phase)));
        let view = self.replicas[&receiver].get_view();
        let complaint = Complaint {
            committee_epoch: block.committee_epoch,
            target: View { rank: view.rank + 1, ..view },
            period: Complaint::compute_period(self.now),
        };
        vec![
            Message::Votes(voters.map(sign_vote).collect()),
            Message::Complaints(self.forge.sign_complaints(complaint, &self.byzantine_voters)),
        ]
    }

    /// Syncs the node's state, then fills its idle links.
    fn flush_node(&mut self, address: NodeId) {
        let Some(replica) = self.replicas.get_mut(&address) else { return };
        if let Some(state) = replica.take_durable_state() {
            let head = Parent::from_snapshot(state.get_snapshot());
            let committee = &head.state.registry.committee;
            let witnessed_logs =
                replica.get_witnessed_block().into_iter().flat_map(|block| block.state.chain.logs.values());
            let certificates = (witnessed_logs.filter_map(|state| state.get_witnessed_certificate(committee)))
                .chain(head.state.chain.logs.values().flat_map(|log| &log.certificate));
            self.root_final_checkpoints.extend(certificates.map(|certificate| certificate.statement.checkpoint));
            let id = head.id;
            let parent_hash = (head.header.compute_id() == head.id).then_some(head.header.parent_hash);
            self.disks.insert(address, state);
            self.parents.extend(parent_hash.map(|parent_hash| (id.hash, parent_hash)));
            self.check_final_block(id);
        }
        let mut deliveries = Vec::new();
        let replica = self.replicas.get_mut(&address).unwrap();
        for (&(sender, receiver), link) in self.links.range_mut((address, NodeId(0))..=(address, NodeId(u16::MAX))) {
            if let Some(message) = (!link.is_busy).then(|| replica.poll_message(self.now, receiver)).flatten() {
                link.is_busy = true;
                let delay_ms = 20 + codec::get_encoded_size(&message) as u64 * 1000 / u64::from(link.bytes_per_s);
                if let Message::Block(signed) = &message {
                    self.parents.insert(signed.block.compute_id().hash, signed.block.parent_hash);
                }
                deliveries.push((delay_ms, Event::Deliver { sender, receiver, session: link.session, message }));
            }
        }
        assert!(replica.take_durable_state().is_none(), "polling changed the durable state of node {address}");
        deliveries.into_iter().for_each(|(delay_ms, event)| self.schedule_event(self.now.add_ms(delay_ms), event));
    }

    /// Walks down from `block` to a known final block, and records every block on the way as final.
    fn check_final_block(&mut self, block: BlockId) {
        let mut hash = block.hash;
        for height in (1..=block.height).rev() {
            if let Some(known) = self.final_hashes.insert(height, hash) {
                assert_eq!(known, hash, "two different blocks are final at height {height}");
                return;
            }
            hash = self.parents[&hash];
        }
    }
}
