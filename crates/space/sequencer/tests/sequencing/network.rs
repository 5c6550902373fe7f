//! Gateways with real root replicas and sequencers on a simulated WAN, without satellites.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use orbital_contact_plan::ContactPlan;
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_protocol::*;
use orbital_root::{Complaint, Item, Proposal, Replica, ReplicaConfig, SessionKind, StoredState, ViewCertificate};
use orbital_sequencer::{Sequencer, SequencerConfig};

const WAN_DELAY_MS: u64 = 60;

pub type ProposalSource = Box<dyn FnMut(MissionTime, &Replica) -> Option<Proposal>>;

#[derive(Clone)]
enum WanMessage {
    Root(orbital_root::Message),
    Sequencer(orbital_sequencer::SequencerMessage),
}

#[derive(Clone, Default)]
pub struct Disk {
    root: Option<Arc<orbital_root::DurableState>>,
    pub sequencer: Option<orbital_sequencer::DurableState>,
}

pub struct Gateway {
    pub root: Replica,
    pub sequencer: Sequencer,
}

pub struct Network {
    pub fleet: TestFleet,
    pub now: MissionTime,
    /// Indexed by process. Processes beyond the number of centers are twins of the first center's gateway.
    pub gateways: Vec<Option<Gateway>>,
    pub disks: Vec<Disk>,
    /// Keys that a gateway holds beside those of genesis.
    pub next_signers: BTreeMap<usize, Arc<dyn Signer>>,
    /// This process ignores the anchors of this center.
    pub censorship: Option<(usize, NodeId)>,
    /// This process proposes what the function returns whenever it leads.
    pub faulty_leader: Option<(usize, ProposalSource)>,
    /// Every gateway gets thousands of copies of this message from this peer after each poll.
    pub inbox_flood: Option<(NodeId, orbital_sequencer::SequencerMessage)>,
    pub message_count: u64,
    sessions: BTreeSet<(usize, usize)>,
    in_flight: BTreeMap<(MissionTime, u64), (usize, usize, WanMessage)>,
    logs: BTreeMap<NodeId, FillerLog>,
    /// Every block that any gateway has had as its tip, by height.
    released_blocks: BTreeMap<u64, Hash>,
    start_count: u64,
}

impl Network {
    pub fn new(center_count: u16, twin_count: usize) -> Self {
        Self::from_spec(&FleetSpec::new(4, center_count).with_witness_votes(), twin_count)
    }

    pub fn from_spec(spec: &FleetSpec, twin_count: usize) -> Self {
        let center_count = spec.center_count;
        let process_count = usize::from(center_count) + twin_count;
        let mut network = Self {
            fleet: TestFleet::create_stand_in(spec),
            now: MissionTime::ZERO,
            gateways: (0..process_count).map(|_| None).collect(),
            disks: vec![Disk::default(); process_count],
            next_signers: BTreeMap::new(),
            censorship: None,
            faulty_leader: None,
            inbox_flood: None,
            message_count: 0,
            sessions: BTreeSet::new(),
            in_flight: BTreeMap::new(),
            logs: BTreeMap::new(),
            released_blocks: BTreeMap::new(),
            start_count: 0,
        };
        (0..usize::from(center_count)).for_each(|index| network.start_gateway(index));
        network.run_for(30_000);
        network
    }

    pub fn get_node(&self, index: usize) -> NodeId {
        self.fleet.genesis.registry.centers.keys().copied().nth(index).unwrap_or(NodeId::FIRST_CENTER)
    }

    pub fn list_running(&self) -> impl Iterator<Item = &Gateway> {
        self.gateways.iter().flatten()
    }

    /// Returns the process that leads the highest view of the core, and that view.
    pub fn get_leader(&self) -> (usize, u64) {
        let statuses = self.list_running().filter_map(|gateway| gateway.sequencer.get_status());
        let status = statuses.max_by_key(|status| status.core.view).unwrap().core;
        (status.leader.unwrap_or(0).into(), status.view)
    }

    pub fn start_gateway(&mut self, index: usize) {
        if self.gateways[index].is_some() {
            return;
        }
        self.start_count += 1;
        let node = self.get_node(index);
        let entropy = codec::hash_value("test", &self.start_count).0;
        let signer = self.fleet.create_signer(KeyOwner::Gateway(node));
        let config = ReplicaConfig {
            genesis: Arc::new(self.fleet.genesis.clone()),
            scheme: self.fleet.context.scheme.clone(),
            signers: std::iter::once(signer).chain(self.next_signers.get(&index).cloned()).collect(),
            node,
            plan: Arc::new(ContactPlan::new([])),
            entropy,
            tuning: Default::default(),
        };
        let Disk { root, sequencer } = self.disks[index].clone();
        self.gateways[index] = Some(Gateway {
            root: Replica::new(config, root.map_or(StoredState::Lost, StoredState::Restored), self.now),
            sequencer: Sequencer::new(SequencerConfig { node, entropy, clock_speed: 1.0 }, sequencer),
        });
        (0..self.gateways.len()).for_each(|peer_index| self.set_connected(index, peer_index, true));
    }

    pub fn stop_gateway(&mut self, index: usize) {
        (0..self.gateways.len()).for_each(|peer_index| self.set_connected(index, peer_index, false));
        self.gateways[index] = None;
    }

    /// Opens or closes a session. A gateway has one session per center, so a twin's replaces its sibling's.
    pub fn set_connected(&mut self, index: usize, peer_index: usize, is_connected: bool) {
        let are_running = self.gateways[index].is_some() && self.gateways[peer_index].is_some();
        if !are_running
            || self.get_node(index) == self.get_node(peer_index)
            || self.sessions.contains(&(index, peer_index)) == is_connected
        {
            return;
        }
        for (local, remote) in [(index, peer_index), (peer_index, index)] {
            let peer = self.get_node(remote);
            for sibling in (0..self.gateways.len()).filter(|sibling| is_connected && *sibling != remote) {
                if self.get_node(sibling) == peer {
                    self.set_connected(local, sibling, false);
                }
            }
            let gateway = self.gateways[local].as_mut().unwrap();
            gateway.sequencer.set_peer_connected(peer, is_connected);
            if is_connected {
                gateway.root.open_session(self.now, peer, SessionKind::Wan);
                self.sessions.insert((local, remote));
            } else {
                gateway.root.close_session(peer);
                self.sessions.remove(&(local, remote));
                self.in_flight.retain(|_, (sender, recipient, _)| (*sender, *recipient) != (local, remote));
            }
        }
    }

    /// Extends the log of center `center_index`, and returns an anchor of the new entries.
    pub fn create_anchor(&mut self, center_index: usize) -> Item {
        let center = self.get_node(center_index);
        let log = self.logs.entry(center).or_default();
        let previous_size = log.get_size();
        log.fill_to_size(previous_size + 1024);
        Item::Anchor(self.fleet.sign_anchor(log, LogId { center, epoch: 0 }, previous_size, 1..=5).into())
    }

    pub fn submit_item(&mut self, item: &Item) {
        for (index, gateway) in self.gateways.iter_mut().enumerate() {
            let is_censored = matches!(item, Item::Anchor(anchor)
                if self.censorship == Some((index, anchor.certificate.statement.checkpoint.log.center)));
            if !is_censored && let Some(gateway) = gateway {
                gateway.root.submit_item(self.now, item.clone());
            }
        }
    }

    /// Gives every gateway the satellites' certificate for the sequencer's view of `term`.
    pub fn enter_term(&mut self, term: u32) {
        let TestFleet { context, genesis, .. } = &self.fleet;
        let complaint = Complaint { committee_epoch: 0, target: View { term, rank: 0 }, period: 0 };
        let sign_complaint =
            |id| (id, context.sign_bls(&*self.fleet.create_signer(KeyOwner::Satellite(id)), &complaint));
        let signatures = BTreeMap::from([1, 2, 3].map(NodeId).map(sign_complaint));
        let certificate = ViewCertificate::aggregate(context, &genesis.registry.committee, complaint, &signatures);
        let message = orbital_root::Message::View(Arc::new(certificate.unwrap()));
        for gateway in self.gateways.iter_mut().flatten() {
            gateway.root.open_session(self.now, NodeId(1), SessionKind::Wan);
            gateway.root.handle_message(self.now, NodeId(1), message.clone());
            gateway.root.close_session(NodeId(1));
        }
    }

    pub fn submit_anchor(&mut self, center_index: usize) {
        let anchor = self.create_anchor(center_index);
        self.submit_item(&anchor);
    }

    /// Returns whether the tip of every running gateway anchors every log in full.
    pub fn is_everything_anchored(&self) -> bool {
        self.list_running().all(|gateway| {
            self.logs.iter().all(|(center, log)| {
                let state = &gateway.root.get_tip().state.chain.logs[&LogId { center: *center, epoch: 0 }];
                state.certificate.as_ref().is_some_and(|anchor| anchor.statement.checkpoint.size == log.get_size())
            })
        })
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        let end_time = self.now.add_ms(duration_ms);
        loop {
            (0..self.gateways.len()).for_each(|index| self.poll_gateway(index));
            let deadlines = self
                .list_running()
                .flat_map(|gateway| gateway.sequencer.get_deadline().into_iter().chain([gateway.root.get_deadline()]));
            let next_time = deadlines.chain(self.in_flight.keys().next().map(|key| key.0)).min();
            let Some(next_time) = next_time.filter(|time| *time <= end_time) else { break };
            self.now = next_time.max(self.now.add_ms(1));
            self.deliver_messages();
        }
        self.now = self.now.max(end_time);
    }

    fn deliver_messages(&mut self) {
        while let Some(entry) = self.in_flight.first_entry().filter(|entry| entry.key().0 <= self.now) {
            let (sender, recipient, message) = entry.remove();
            let peer = self.get_node(sender);
            let censorship = self.censorship;
            let gateway = self.gateways[recipient].as_mut().unwrap();
            match message {
                WanMessage::Root(_) if censorship.is_some_and(|(index, _)| index == recipient) => {}
                WanMessage::Root(message) => gateway.root.handle_message(self.now, peer, message),
                WanMessage::Sequencer(message) => gateway.sequencer.handle_message(peer, message),
            }
        }
    }

    fn poll_gateway(&mut self, index: usize) {
        let sessions = self.sessions.range((index, 0)..(index + 1, 0));
        let peers: BTreeMap<_, _> = sessions.map(|(_, remote)| (self.get_node(*remote), *remote)).collect();
        let Some(Gateway { root, sequencer }) = &mut self.gateways[index] else { return };
        root.handle_timeout(self.now);
        let messages = match &mut self.faulty_leader {
            Some((faulty_index, build_proposal)) if *faulty_index == index => {
                sequencer.poll_with_builder(self.now, root, &mut |root| build_proposal(self.now, root))
            }
            _ => sequencer.poll_messages(self.now, root),
        };
        let mut messages: Vec<_> =
            messages.into_iter().map(|(peer, message)| (peer, WanMessage::Sequencer(message))).collect();
        if let Some((peer, message)) = &self.inbox_flood {
            (0..5000).for_each(|_| sequencer.handle_message(*peer, message.clone()));
        }
        for peer in peers.keys() {
            let root_messages = std::iter::from_fn(|| root.poll_message(self.now, *peer));
            messages.extend(root_messages.map(|message| (*peer, WanMessage::Root(message))));
        }
        let disk = &mut self.disks[index];
        disk.root = root.take_durable_state().or(disk.root.take());
        disk.sequencer = sequencer.take_durable_state().or(disk.sequencer.take());
        let tip = root.get_tip().id;
        let first_hash = *self.released_blocks.entry(tip.height).or_insert(tip.hash);
        assert_eq!(tip.hash, first_hash, "the sequencer signed two blocks at height {}", tip.height);
        for (peer, message) in messages {
            self.message_count += 1;
            self.in_flight.insert((self.now.add_ms(WAN_DELAY_MS), self.message_count), (index, peers[&peer], message));
        }
    }
}
