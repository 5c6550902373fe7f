//! What a Byzantine satellite and a Byzantine station have in common.

use crate::archive::Archive;
use crate::forgery::{Forger, corrupt_bytes, tamper_bundle, wrap_bundle};
use orbital_command::{Blob, CHUNK_BYTES, Chunk, courier};
use orbital_link::Event;
use orbital_protocol::*;
use orbital_relay::{NodeSetup, PassMessage, Radio, Transmit};
use orbital_root::{Item, Replica, SessionKind, StoredState};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// Bytes of replays and forgeries per pass: twice an honest node's budget.
pub const FLOOD_BYTES: usize = 192_000;
const MAX_FRAME_REPLAY_COUNT: usize = 8;
const MAX_QUEUED_MESSAGE_COUNT: usize = 1024;

struct AdversarySession {
    queue: VecDeque<PassMessage>,
    flood_budget: usize,
}

/// Everything but the radio, which pulls messages from it.
pub struct Attacker {
    node: NodeId,
    signer: Arc<dyn Signer>,
    /// Follows the chain. It has no key, and nothing but its summaries is ever sent.
    pub replica: Replica,
    pub random: ChaCha8Rng,
    sessions: BTreeMap<NodeId, AdversarySession>,
    messages: Archive<PassMessage>,
    items: Archive<Item>,
    bundles: Archive<CommandBundle>,
    /// The newest bundles, which are attacked before their targets have them.
    recent_bundles: VecDeque<CommandBundle>,
}

pub struct Adversary {
    pub radio: Radio,
    pub attacker: Attacker,
    frames: Archive<Transmit>,
}

impl Adversary {
    pub fn new(now: MissionTime, setup: &NodeSetup) -> Self {
        let config = orbital_root::ReplicaConfig { signers: Vec::new(), ..setup.create_replica_config() };
        let attacker = Attacker {
            node: setup.node,
            signer: setup.signers[0].clone(),
            replica: Replica::new(config, StoredState::Provisioned, now),
            random: ChaCha8Rng::from_seed(setup.entropy),
            sessions: BTreeMap::new(),
            messages: Archive::default(),
            items: Archive::default(),
            bundles: Archive::default(),
            recent_bundles: VecDeque::new(),
        };
        Self { radio: Radio::new(setup, setup.genesis.registry.clone()), attacker, frames: Archive::default() }
    }

    pub fn poll_transmits(&mut self, now: MissionTime) -> Vec<Transmit> {
        let attacker = &mut self.attacker;
        let mut transmits = Vec::new();
        self.radio.handle_timeout(now);
        while let Some(event) = self.radio.poll_event() {
            match event {
                Event::SessionOpened { peer, .. } => {
                    attacker.open_session(now, peer, SessionKind::Pass);
                    let frames =
                        (0..MAX_FRAME_REPLAY_COUNT).filter_map(|_| self.frames.choose_any(&mut attacker.random));
                    transmits.extend(frames.map(|frame| Transmit { peer, ..frame.clone() }));
                }
                Event::SessionClosed { peer } => attacker.close_session(peer),
                Event::Message { peer, bytes, .. } => {
                    PassMessage::decode_message(&bytes)
                        .into_iter()
                        .for_each(|message| attacker.handle_message(now, peer, message));
                }
            }
        }
        self.radio.set_registry(&attacker.replica.get_final_state().registry);
        for transmit in self.radio.poll_transmits(now, |peer| attacker.poll_bytes(now, peer)) {
            self.frames.record_value(&mut attacker.random, now, transmit.clone());
            transmits.push(transmit);
        }
        transmits
    }
}

impl Attacker {
    pub fn open_session(&mut self, now: MissionTime, peer: NodeId, kind: SessionKind) {
        self.replica.open_session(now, peer, kind);
        let summary = self.replica.poll_message(now, peer);
        let summary = summary.filter(|message| matches!(message, orbital_root::Message::Summary(_)));
        // An empty inventory makes the peer send everything, and an empty return hides the peer's own outcomes.
        let inventory = courier::CourierMessage::Inventory { tags: Vec::new(), is_starting: true };
        let mut queue: VecDeque<_> = summary.map(PassMessage::Root).into_iter().collect();
        queue.extend([inventory, courier::CourierMessage::ReturnedOutcomes(Vec::new())].map(PassMessage::Courier));
        queue.push_front(self.create_false_briefing(now));
        queue.extend(self.create_equivocations(now));
        for bundle in self.recent_bundles.clone() {
            queue.extend(self.attack_bundle(now, peer, bundle));
        }
        self.sessions.insert(peer, AdversarySession { queue, flood_budget: FLOOD_BYTES });
    }

    pub fn close_session(&mut self, peer: NodeId) {
        self.replica.close_session(peer);
        self.sessions.remove(&peer);
    }

    pub fn list_peers(&self) -> Vec<NodeId> {
        self.sessions.keys().copied().collect()
    }

    pub fn handle_message(&mut self, now: MissionTime, peer: NodeId, message: PassMessage) {
        self.messages.record_value(&mut self.random, now, message.clone());
        match message {
            PassMessage::Root(message) => {
                if let orbital_root::Message::Item(item) = &message {
                    self.record_item(now, item.clone());
                }
                self.replica.handle_message(now, peer, message);
            }
            PassMessage::Courier(courier::CourierMessage::Bundles { finality, leaves }) => {
                leaves.into_iter().for_each(|leaf| self.record_bundle(now, leaf.into_bundle(finality.clone())));
            }
            PassMessage::Courier(courier::CourierMessage::BlobRequests(requests)) => {
                let chunks: Vec<_> =
                    requests.into_iter().filter_map(|request| self.forge_corrupt_chunk(request)).collect();
                self.queue_messages(peer, chunks);
            }
            _ => {}
        }
    }

    pub fn record_item(&mut self, now: MissionTime, item: Item) {
        self.items.record_value(&mut self.random, now, item);
    }

    pub fn record_bundle(&mut self, now: MissionTime, bundle: CommandBundle) {
        if !self.recent_bundles.iter().any(|known| known.leaf == bundle.leaf && known.finality == bundle.finality) {
            self.recent_bundles.truncate(15);
            self.recent_bundles.push_front(bundle.clone());
            self.bundles.record_value(&mut self.random, now, bundle);
        }
    }

    /// Returns the next message of the opening attacks, then of the flood.
    pub fn poll_bytes(&mut self, now: MissionTime, peer: NodeId) -> Option<Vec<u8>> {
        let session = self.sessions.get_mut(&peer)?;
        if let Some(message) = session.queue.pop_front() {
            return Some(message.encode_message());
        }
        let flood_budget = Some(session.flood_budget).filter(|budget| *budget > 0)?;
        let bytes = self.create_flood_bytes(now, peer);
        self.sessions.get_mut(&peer)?.flood_budget = flood_budget.saturating_sub(bytes.len());
        Some(bytes)
    }

    fn queue_messages(&mut self, peer: NodeId, messages: Vec<PassMessage>) {
        if let Some(session) = self.sessions.get_mut(&peer) {
            session.queue.extend(messages);
            session.queue.truncate(MAX_QUEUED_MESSAGE_COUNT);
        }
    }

    /// Returns a valid briefing with a wrong time, and with a head that is either reached already or never.
    fn create_false_briefing(&mut self, now: MissionTime) -> PassMessage {
        let max_offset_ms = if self.random.random() { 7_200_000 } else { 365 * 86_400_000 };
        PassMessage::Briefing(courier::Briefing {
            time: MissionTime(now.0.saturating_add_signed(self.random.random_range(-max_offset_ms..=max_offset_ms))),
            head_position: if self.random.random() { (0, 0) } else { (u32::MAX, u64::MAX) },
            commands: courier::CommandList::Cancelled(Vec::new()),
            open_commands: Vec::new(),
        })
    }

    fn create_equivocations(&mut self, now: MissionTime) -> Vec<PassMessage> {
        let forger = Forger { node: self.node, signer: &*self.signer, replica: &self.replica };
        let items = (0..4).filter_map(|_| self.items.choose_any(&mut self.random).cloned());
        let (own_block, proposal) = forger.create_block(items.collect::<Vec<_>>());
        let mut messages = Vec::new();
        if self.node.is_satellite() {
            messages.extend(forger.create_complaints(now));
            messages.extend([(); 2].map(|()| forger.create_votes(forger.forge_block_id(&mut self.random))));
        }
        messages.push(proposal);
        messages.extend(self.node.is_satellite().then(|| forger.create_votes(own_block)));
        messages
    }

    fn attack_bundle(&mut self, now: MissionTime, peer: NodeId, bundle: CommandBundle) -> Vec<PassMessage> {
        let forger = Forger { node: self.node, signer: &*self.signer, replica: &self.replica };
        let class = bundle
            .get_command()
            .map(|command| self.replica.get_final_state().registry.hazard_table.classify_action(&command.order.action));
        let is_premature =
            class == Ok(CommandClass::Hazardous) && matches!(bundle.finality, CommandFinality::GroundFinal(_));
        let messages = [
            is_premature.then(|| wrap_bundle(&bundle)).flatten(),
            forger.create_outcomes(now, &bundle),
            wrap_bundle(&tamper_bundle(&mut self.random, bundle, peer)),
        ];
        messages.into_iter().flatten().collect()
    }

    fn forge_corrupt_chunk(&mut self, (blob, missing_count): (BlobId, u32)) -> Option<PassMessage> {
        let index = missing_count.min(Blob::count_chunks(blob)).checked_sub(1)?;
        let size = CHUNK_BYTES.min(blob.size as usize - index as usize * CHUNK_BYTES);
        let chunk = Arc::new(Chunk { chaining_value: self.random.random(), bytes: vec![0xee; size] });
        Some(PassMessage::Courier(courier::CourierMessage::Chunk { blob, index, chunk }))
    }

    fn create_flood_bytes(&mut self, now: MissionTime, peer: NodeId) -> Vec<u8> {
        let random = &mut self.random;
        let forger = Forger { node: self.node, signer: &*self.signer, replica: &self.replica };
        let encode = |message: PassMessage| message.encode_message();
        let bytes = match random.random_range(0..6) {
            0 => self.messages.choose_old(random, now).map(PassMessage::encode_message),
            1 => self.bundles.choose_old(random, now).and_then(wrap_bundle).map(encode),
            2 => self.messages.choose_any(random).map(|message| corrupt_bytes(random, message.encode_message())),
            3 => (self.bundles.choose_any(random).cloned())
                .and_then(|bundle| wrap_bundle(&tamper_bundle(random, bundle, peer)))
                .map(encode),
            4 => Some(encode(forger.create_votes(forger.forge_block_id(random)))),
            _ => None,
        };
        bytes.unwrap_or_else(|| corrupt_bytes(random, vec![1; 2000]))
    }
}
