//! The sequencer: the gateways act as one proposer of root blocks, so that the loss of a center costs a ground view
//! change of seconds instead of a root view change of hours.
//!
//! The gateways order root proposals (blocks and heartbeats) with the ground BFT core, one at a time. Each signs a
//! proposal under BLS only after it has committed, and a quorum of these shares releases it to the root replica. The
//! sequencer affects liveness only: satellites check every block, and replace a sequencer that stalls or equivocates.
//!
//! # Driving a sequencer
//!
//! 1. Report WAN sessions with [`Sequencer::set_peer_connected`], and pass input to [`Sequencer::handle_message`].
//!    Within a session, messages must arrive.
//! 2. Call [`Sequencer::poll_messages`] after any input to the sequencer or the root replica, and at
//!    [`Sequencer::get_deadline`].
//! 3. Sync [`Sequencer::take_durable_state`] and the root replica's state before the messages leave.

mod instance;
mod ordering;
mod release;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{Hash, MissionTime, NodeId, codec};

use crate::instance::{Instance, Membership};
use crate::ordering::{Era, SequencedProposal, compute_era};
use crate::release::{CommittedProposal, Share};

/// One peer's messages between two polls. The core retransmits what is dropped beyond this count.
const MAX_INBOX_MESSAGE_COUNT: usize = 1024;

/// A commit takes three WAN delays and two syncs; the core needs a timeout of at least four times that.
const MIN_TIMEOUT: Duration = Duration::from_secs(2);

/// With accelerated mission time the timeout still has to cover real syncs and scheduling delays.
const MIN_WALL_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Debug, Clone)]
pub struct SequencerConfig {
    pub node: NodeId,
    /// Random and new at every start.
    pub entropy: [u8; 32],
    /// Mission time per wall time; 1 in flight and in a simulation.
    pub clock_speed: f64,
}

impl SequencerConfig {
    /// Returns the core's base timeout, in mission time.
    fn compute_timeout(&self) -> Duration {
        let scaled_timeout = Duration::try_from_secs_f64(MIN_WALL_TIMEOUT.as_secs_f64() * self.clock_speed);
        scaled_timeout.unwrap_or(MIN_TIMEOUT).max(MIN_TIMEOUT)
    }
}

/// A WAN message between two gateways. The transport adds the format version.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SequencerMessage {
    /// Identifies the set of gateways.
    instance: Hash,
    content: Content,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Content {
    Core(orbital_bft::Message<SequencedProposal>),
    Share(Share),
}

/// One record that replaces the previous one. The driver stores it atomically, with a version and a checksum.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DurableState {
    instance: Hash,
    records: Vec<orbital_bft::Record<SequencedProposal>>,
    latest_proposal: Option<CommittedProposal>,
}

/// Returns what the leader proposes next, if anything. It is called only while this gateway leads.
pub type ProposalBuilder<'a> = &'a mut dyn FnMut(&orbital_root::Replica) -> Option<orbital_root::Proposal>;

/// A summary for operators and tests.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Status {
    pub core: orbital_bft::Status,
    pub leader: Option<NodeId>,
}

/// One gateway's part in the sequencer. It is inert unless the registry enables the sequencer and names this gateway.
pub struct Sequencer {
    config: SequencerConfig,
    stored_state: Option<DurableState>,
    connected_peers: BTreeSet<NodeId>,
    inputs: VecDeque<(NodeId, Input)>,
    /// How many messages of each peer `inputs` holds.
    message_counts: BTreeMap<NodeId, usize>,
    /// The hash of the registry that `instance` was last compared with.
    registry_hash: Option<Hash>,
    era: Era,
    instance: Option<Instance>,
    clock: Clock,
}

enum Input {
    Connection(bool),
    Message(SequencerMessage),
}

/// Mission time, which can step back, beside the monotonic time that the core needs.
#[derive(Debug, Clone, Copy, Default)]
struct Clock {
    now: MissionTime,
    elapsed: Duration,
}

impl Clock {
    fn set_time(&mut self, now: MissionTime) {
        self.elapsed += Duration::from_millis(now.get_ms_since(self.now));
        self.now = now;
    }

    fn convert_deadline(&self, deadline: Duration) -> MissionTime {
        let delay_ms = deadline.saturating_sub(self.elapsed).as_nanos().div_ceil(1_000_000);
        self.now.add_ms(u64::try_from(delay_ms).unwrap_or(u64::MAX))
    }
}

impl Sequencer {
    /// `stored_state` may be missing or old: the gateway then recovers from its peers.
    pub fn new(config: SequencerConfig, stored_state: Option<DurableState>) -> Self {
        Self {
            config,
            stored_state,
            connected_peers: BTreeSet::new(),
            inputs: VecDeque::new(),
            message_counts: BTreeMap::new(),
            registry_hash: None,
            era: Era::default(),
            instance: None,
            clock: Clock::default(),
        }
    }

    /// Reports that the WAN session with `peer` has opened or closed. Sessions start closed.
    pub fn set_peer_connected(&mut self, peer: NodeId, is_connected: bool) {
        self.inputs.push_back((peer, Input::Connection(is_connected)));
    }

    /// Queues a message from the authenticated `peer` for the next poll.
    pub fn handle_message(&mut self, peer: NodeId, message: SequencerMessage) {
        let message_count = self.message_counts.entry(peer).or_default();
        if *message_count < MAX_INBOX_MESSAGE_COUNT {
            *message_count += 1;
            self.inputs.push_back((peer, Input::Message(message)));
        }
    }

    /// Handles the queued input and the timers, releases committed proposals to `root`, and returns what to send.
    #[must_use]
    pub fn poll_messages(
        &mut self,
        now: MissionTime,
        root: &mut orbital_root::Replica,
    ) -> Vec<(NodeId, SequencerMessage)> {
        self.poll_with_builder(now, root, &mut |root| root.build_sequencer_proposal(now))
    }

    /// Like [`Self::poll_messages`], with `build_proposal` in place of the root replica's own choice of proposals.
    #[must_use]
    pub fn poll_with_builder(
        &mut self,
        now: MissionTime,
        root: &mut orbital_root::Replica,
        build_proposal: ProposalBuilder<'_>,
    ) -> Vec<(NodeId, SequencerMessage)> {
        self.clock.set_time(now);
        self.follow_registry(root);
        self.message_counts.clear();
        for (peer, input) in self.inputs.drain(..) {
            match input {
                Input::Connection(true) => drop(self.connected_peers.insert(peer)),
                Input::Connection(false) => drop(self.connected_peers.remove(&peer)),
                Input::Message(_) => {}
            }
            match (&mut self.instance, input) {
                (Some(instance), Input::Connection(is_connected)) => {
                    instance.set_peer_connected(self.clock, peer, is_connected);
                }
                (Some(instance), Input::Message(message)) => instance.handle_message(self.clock, peer, message),
                (None, _) => {}
            }
        }
        let Some(instance) = &mut self.instance else { return Vec::new() };
        let mut messages = instance.poll_messages(self.clock, root, build_proposal);
        messages.retain(|(peer, _)| self.connected_peers.contains(peer));
        messages
    }

    /// Returns the state if it has changed.
    #[must_use]
    pub fn take_durable_state(&mut self) -> Option<DurableState> {
        self.instance.as_mut()?.take_durable_state()
    }

    /// Returns when to poll again if no input comes first. Read it after each poll.
    pub fn get_deadline(&self) -> Option<MissionTime> {
        self.instance.as_ref()?.get_deadline(self.clock, &self.connected_peers)
    }

    /// Returns `None` while the sequencer is inert.
    pub fn get_status(&self) -> Option<Status> {
        self.instance.as_ref().map(Instance::get_status)
    }

    /// Starts a new instance of the core when the gateways, their keys or the [`Era`] change.
    ///
    /// The tip decides, because the state of a block's parent names the keys that must sign the block. So exactly one
    /// instance sequences the children of any block.
    fn follow_registry(&mut self, root: &orbital_root::Replica) {
        let registry = &root.get_tip().state.registry;
        let era = compute_era(root.get_final_state().registry.committee.epoch, root.get_view());
        if self.registry_hash.replace(registry.get_hash()) == Some(registry.get_hash()) && self.era == era {
            return;
        }
        self.era = era;
        let membership = Membership::from_registry(registry, root, self.config.node, era);
        if membership.as_ref().map(|membership| membership.id) == self.instance.as_ref().map(Instance::get_id) {
            return;
        }
        // An instance may start more than once in a run, so its nonce depends on the time as well.
        let nonce = codec::hash_value("orbital/1/sequencer-nonce", &(self.config.entropy, self.clock.now));
        let nonce = u64::from_le_bytes(std::array::from_fn(|index| nonce.0[index]));
        self.instance = membership.map(|membership| {
            let stored_state = self.stored_state.take().filter(|state| state.instance == membership.id);
            Instance::new(self.clock, membership, self.config.compute_timeout(), nonce, stored_state)
        });
        if let Some(instance) = &mut self.instance {
            self.connected_peers.iter().for_each(|peer| instance.set_peer_connected(self.clock, *peer, true));
        }
    }
}
