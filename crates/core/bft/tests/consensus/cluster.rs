//! A discrete-event simulation of a committee. It checks safety after every step.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::Duration;

use orbital_bft::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::adversary::Adversary;
use crate::node::{Disk, Process};
use crate::support::*;

/// Several times the events of the longest correct run.
const MAX_EVENT_COUNT: u64 = 3_000_000;

enum Input {
    Message(MemberIndex, TestMessage),
    Synced(SyncId),
    Validated(BlockId, bool),
    Transferred(Certificate, MemberIndex),
    Connection(MemberIndex, bool),
    Entry(u64),
    Timeout,
}

impl Input {
    fn format_summary(&self) -> String {
        match self {
            Self::Message(sender, message) => format!("from {sender} {}", format_message(message)),
            Self::Synced(sync_id) => format!("{sync_id:?}"),
            Self::Validated(id, is_valid) => format!("validated {} {is_valid}", format_block(id)),
            Self::Transferred(certificate, peer) => {
                format!("transferred {} from {peer}", format_vote(&certificate.vote))
            }
            Self::Connection(peer, is_connected) => format!("connection to {peer} {is_connected}"),
            Self::Entry(entry) => format!("entry {entry}"),
            Self::Timeout => "timeout".into(),
        }
    }
}

pub struct Node {
    pub config: Config,
    pub disk: Disk,
    pub process: Option<Process>,
    /// The node is Byzantine or has a twin, so its votes may conflict.
    pub is_faulty: bool,
    pub paused_until: Duration,
    pub extra_delay: Duration,
    pub censored_entry: Option<u64>,
    scheduled_deadline: Option<Duration>,
}

/// Decides from (sender node, recipient node, message) whether to drop a message.
pub type DropFilter = Box<dyn Fn(usize, usize, &TestMessage) -> bool>;

pub struct Conditions {
    pub message_delay_us: Range<u64>,
    pub sync_delay_us: Range<u64>,
    pub loss_probability: f64,
    pub is_ordered: bool,
    pub drop_filter: Option<DropFilter>,
}

impl Default for Conditions {
    fn default() -> Self {
        Self {
            message_delay_us: 50..300,
            sync_delay_us: 300..800,
            loss_probability: 0.0,
            is_ordered: true,
            drop_filter: None,
        }
    }
}

#[derive(Clone, Copy, Default)]
pub struct Counters {
    pub message_count: u64,
    pub sync_count: u64,
    pub catch_up_count: u64,
}

pub struct Cluster {
    pub now: Duration,
    pub rng: ChaCha8Rng,
    /// One node per member, followed by the twins.
    pub nodes: Vec<Node>,
    pub conditions: Conditions,
    pub adversary: Adversary,
    pub counters: Counters,
    /// Prints every input.
    pub is_tracing: bool,
    /// Every block that some node has committed, by height.
    pub committed_blocks: BTreeMap<u64, BlockId>,
    /// The longest log of any node.
    pub committed_log: Vec<u64>,
    pub submitted_entry_count: u64,
    /// (time, sequence number) to (node, nonce of the process, input).
    events: BTreeMap<(Duration, u64), (usize, u64, Input)>,
    event_count: u64,
    link_arrival_times: HashMap<(usize, usize), Duration>,
    signed_votes: HashMap<(MemberIndex, Phase, u64, u64), BlockId>,
}

impl Cluster {
    /// Creates stopped nodes. `config` is the template for all of them.
    pub fn new(seed: u64, config: &Config, twin_members: &[MemberIndex]) -> Self {
        let create_node = |own_index| Node {
            config: Config { own_index, ..config.clone() },
            disk: Disk::default(),
            process: None,
            is_faulty: twin_members.contains(&own_index),
            paused_until: Duration::ZERO,
            extra_delay: Duration::ZERO,
            censored_entry: None,
            scheduled_deadline: None,
        };
        Self {
            now: Duration::ZERO,
            rng: ChaCha8Rng::seed_from_u64(seed),
            nodes: (0..config.member_count).chain(twin_members.iter().copied()).map(create_node).collect(),
            conditions: Conditions::default(),
            adversary: Adversary::default(),
            counters: Counters::default(),
            is_tracing: false,
            committed_blocks: BTreeMap::new(),
            committed_log: Vec::new(),
            submitted_entry_count: 0,
            events: BTreeMap::new(),
            event_count: 0,
            link_arrival_times: HashMap::new(),
            signed_votes: HashMap::new(),
        }
    }

    pub fn start_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        if node.process.is_none() {
            node.process = Some(Process::start(self.now, node.config.clone(), self.rng.random(), &mut node.disk));
            node.scheduled_deadline = None;
            self.process_effects(index);
            self.announce_connection(index, true);
        }
    }

    pub fn start_nodes(&mut self) {
        (0..self.nodes.len()).for_each(|index| self.start_node(index));
    }

    /// Ends the process and closes its connections. Unsynced writes stay in the page cache.
    pub fn kill_node(&mut self, index: usize) {
        self.nodes[index].process = None;
        self.announce_connection(index, false);
    }

    /// Ends the process without closing its connections, and loses unsynced writes.
    pub fn cut_power(&mut self, index: usize) {
        self.nodes[index].process = None;
        self.nodes[index].disk.lose_power(&mut self.rng);
    }

    pub fn announce_connection(&mut self, index: usize, is_connected: bool) {
        let member = self.nodes[index].config.own_index;
        for peer_index in 0..self.nodes.len() {
            self.schedule_input(Duration::from_micros(400), peer_index, Input::Connection(member, is_connected));
        }
    }

    /// Sends a new entry to every node, and returns it.
    pub fn submit_entry(&mut self) -> u64 {
        self.submitted_entry_count += 1;
        self.resubmit_entry(self.submitted_entry_count, 0..self.nodes.len());
        self.submitted_entry_count
    }

    pub fn resubmit_entry(&mut self, entry: u64, node_indexes: Range<usize>) {
        node_indexes.for_each(|index| self.schedule_input(Duration::ZERO, index, Input::Entry(entry)));
    }

    pub fn get_status(&self, index: usize) -> Option<Status> {
        self.nodes[index].process.as_ref().map(|process| process.replica.get_status())
    }

    pub fn get_highest_view(&self) -> u64 {
        (0..self.nodes.len()).filter_map(|index| self.get_status(index)).map(|status| status.view).max().unwrap_or(0)
    }

    pub fn get_leader_index(&self) -> usize {
        self.nodes[0].config.get_leader(self.get_highest_view()).unwrap_or(0).into()
    }

    /// Returns whether no node has a deadline and no message is in flight.
    pub fn is_idle(&self) -> bool {
        self.events.is_empty()
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        while let Some(event) = self.events.first_entry().filter(|event| event.key().0 <= end_time) {
            self.now = event.key().0;
            let (index, nonce, input) = event.remove();
            if self.is_tracing {
                println!("{:?} node {index}: {}", self.now, input.format_summary());
            }
            assert!(self.event_count < MAX_EVENT_COUNT, "message storm at {:?}", self.now);
            self.handle_input(index, nonce, input);
        }
        self.now = end_time;
    }

    fn draw_delay(&mut self, range_us: Range<u64>) -> Duration {
        Duration::from_micros(self.rng.random_range(range_us))
    }

    fn schedule_input(&mut self, delay: Duration, index: usize, input: Input) {
        if let Some(process) = &self.nodes[index].process {
            self.event_count += 1;
            self.events.insert((self.now + delay, self.event_count), (index, process.nonce, input));
        }
    }

    fn handle_input(&mut self, index: usize, nonce: u64, input: Input) {
        let now = self.now;
        let node = &mut self.nodes[index];
        // A delayed message may reach a later process; local inputs end with their process.
        let is_message = matches!(input, Input::Message(..));
        let Some(process) = node.process.as_mut().filter(|process| process.nonce == nonce || is_message) else {
            return;
        };
        if node.paused_until > now {
            let delay = node.paused_until - now;
            return self.schedule_input(delay, index, input);
        }
        match input {
            Input::Message(sender, message) => process.replica.handle_message(now, sender, message),
            Input::Synced(sync_id) => process.finish_sync(now, &mut node.disk, sync_id),
            Input::Validated(id, is_valid) => process.replica.handle_validated(now, id, is_valid),
            Input::Transferred(certificate, peer) => self.finish_transfer(index, certificate, peer),
            Input::Connection(peer, is_connected) => process.replica.set_peer_connected(now, peer, is_connected),
            Input::Entry(entry) => process.submit_entry(now, entry),
            Input::Timeout => {
                node.scheduled_deadline.take_if(|deadline| *deadline <= now);
                process.replica.handle_timeout(now);
            }
        }
        self.process_effects(index);
    }

    fn finish_transfer(&mut self, index: usize, certificate: Certificate, peer: MemberIndex) {
        let source = &self.nodes[usize::from(peer)];
        let is_available = source.process.is_some() && source.disk.log.len() as u64 >= certificate.vote.block.position;
        let entries = source.disk.log.clone();
        let node = &mut self.nodes[index];
        let process = node.process.as_mut().unwrap();
        process.is_transferring = false;
        if is_available {
            process.append_entries(&mut node.disk, 0, &entries);
            node.disk.synced_log_size = node.disk.log.len();
            process.replica.handle_caught_up(self.now, certificate);
            self.counters.catch_up_count += 1;
        }
    }

    fn process_effects(&mut self, index: usize) {
        let now = self.now;
        loop {
            while let Some(effect) = self.nodes[index].process.as_mut().unwrap().replica.poll_effect() {
                self.process_effect(index, effect);
            }
            let node = &mut self.nodes[index];
            let process = node.process.as_mut().unwrap();
            process.replica.set_pending_since(now, process.pending_entries.values().min().copied());
            if let Some(effect) = process.replica.poll_effect() {
                self.process_effect(index, effect);
            } else if !process.propose_entries(now, node.censored_entry) {
                break;
            }
        }
        let node = &mut self.nodes[index];
        let process = node.process.as_mut().unwrap();
        if self.rng.random_bool(0.01) {
            process.compact_records(&mut node.disk);
        }
        if let Some(deadline) = process.replica.get_deadline()
            && node.scheduled_deadline.is_none_or(|scheduled| deadline < scheduled)
        {
            node.scheduled_deadline = Some(deadline);
            self.schedule_input(deadline.saturating_sub(now), index, Input::Timeout);
        }
    }

    fn process_effect(&mut self, index: usize, effect: Effect<Entries>) {
        let node = &mut self.nodes[index];
        let process = node.process.as_mut().unwrap();
        match effect {
            Effect::Send { recipient, message } => self.send_message(index, Some(recipient), message),
            Effect::Broadcast(message) => self.send_message(index, None, message),
            Effect::Append(record) => node.disk.records.push(record),
            Effect::Sync(sync_id) => {
                process.start_sync(&node.disk, sync_id);
                self.counters.sync_count += 1;
                let delay = self.draw_delay(self.conditions.sync_delay_us.clone());
                self.schedule_input(delay, index, Input::Synced(sync_id));
            }
            Effect::Validate { id, block, ancestors } => {
                let is_valid = Process::validate_block(&node.disk, &block, &ancestors);
                let delay = self.draw_delay(20..200);
                self.schedule_input(delay, index, Input::Validated(id, is_valid));
            }
            Effect::Commit { id, block } => {
                let first_id = *self.committed_blocks.entry(id.height).or_insert(id);
                assert_eq!(id, first_id, "node {index} committed a conflicting block");
                process.apply_block(&mut node.disk, &block);
                self.committed_log.extend(node.disk.log.iter().skip(self.committed_log.len()));
            }
            Effect::CatchUp { certificate, peer } => {
                if !std::mem::replace(&mut process.is_transferring, true) {
                    let delay = self.draw_delay(500..20_000);
                    self.schedule_input(delay, index, Input::Transferred(certificate, peer));
                }
            }
        }
    }

    fn send_message(&mut self, index: usize, recipient: Option<MemberIndex>, message: TestMessage) {
        let sender = self.nodes[index].config.own_index;
        if let Some(vote) = extract_vote(&message)
            && !self.nodes[index].is_faulty
        {
            let key = (sender, vote.phase, vote.view, vote.block.height);
            let first_block = *self.signed_votes.entry(key).or_insert(vote.block);
            assert_eq!(vote.block, first_block, "member {sender} signed two blocks as {key:?}");
        }
        for recipient_index in 0..self.nodes.len() {
            let member = self.nodes[recipient_index].config.own_index;
            if member == sender || recipient.is_some_and(|recipient| recipient != member) {
                continue;
            }
            let mut message = message.clone();
            if self.adversary.members.contains(&sender) {
                let config = &self.nodes[index].config;
                message = self.adversary.rewrite_message(&mut self.rng, config, recipient_index, message);
            }
            for (accomplice, vote) in self.adversary.support_proposal(&message) {
                self.transmit_message(accomplice.into(), recipient_index, vote);
            }
            self.transmit_message(index, recipient_index, message);
        }
    }

    fn transmit_message(&mut self, index: usize, recipient_index: usize, message: TestMessage) {
        self.counters.message_count += 1;
        let Conditions { loss_probability, is_ordered, ref drop_filter, .. } = self.conditions;
        if drop_filter.as_ref().is_some_and(|filter| filter(index, recipient_index, &message))
            || self.rng.random_bool(loss_probability)
        {
            return;
        }
        let sender = self.nodes[index].config.own_index;
        let mut delay = self.draw_delay(self.conditions.message_delay_us.clone()) + self.nodes[index].extra_delay;
        if is_ordered {
            let arrival_time = self.link_arrival_times.entry((index, recipient_index)).or_default();
            *arrival_time = (self.now + delay).max(*arrival_time);
            delay = *arrival_time - self.now;
        } else if self.rng.random_bool(0.01) {
            let replay_delay = self.draw_delay(0..1_000_000);
            self.schedule_input(replay_delay, recipient_index, Input::Message(sender, message.clone()));
        }
        self.schedule_input(delay, recipient_index, Input::Message(sender, message));
    }
}
