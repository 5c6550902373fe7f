//! What all strategies share: a gateway that takes the lead of the sequencer whenever it has lost
//! it, and relays nothing unless it is the single proposer.

use super::{PeerInput, RootNode, branch::PrivateBranch, build_child};
use crate::collusion::GatewayStrategy;
use orbital_command::courier;
use orbital_gateway::{GatewayEffects, GatewayNode, WanMessage};
use orbital_protocol::*;
use orbital_relay::RadioNode;
use orbital_root::{Block, Item, Message, Proposal, Proposer, Replica, SessionKind};
use orbital_sequencer::{Sequencer, SequencerConfig};
use std::collections::BTreeSet;
use std::sync::Arc;

/// The time between two anchors that the center publishes.
const ANCHOR_INTERVAL_MS: u64 = 20_000;

/// A chance to propose.
pub(crate) struct Turn<'a> {
    pub now: MissionTime,
    pub replica: &'a Replica,
    pub branch: &'a mut PrivateBranch,
    /// Present if the gateway leads the sequencer, and absent if it is the single proposer.
    pub sequencer: Option<orbital_sequencer::Status>,
}

impl Turn<'_> {
    /// Returns a child of the tip with `items`, if it is not empty and honest nodes would accept it now.
    pub fn build_valid_block(&self, items: impl IntoIterator<Item = Item>) -> Option<Block> {
        let block = Some(build_child(self.replica, items)).filter(|block| !block.items.is_empty())?;
        let is_valid = match self.sequencer {
            Some(_) => self.replica.check_sequencer_proposal(self.now, &Proposal::Block(block.clone())),
            None => self.replica.check_block(&block).is_ok(),
        };
        is_valid.then_some(block)
    }
}

/// What a strategy proposes.
pub(crate) trait ProposalPolicy {
    /// Whether the center publishes anchors at all times, and not only to take the lead.
    const FLOODS_ANCHORS: bool;
    /// Whether the antenna carries the results of [`Self::poll_courier_message`].
    const SENDS_COMMANDS: bool = false;

    fn select_proposal(&mut self, turn: Turn<'_>) -> Option<Proposal>;

    /// Returns when the policy next needs a turn.
    fn get_deadline(&self) -> Option<MissionTime>;

    fn observe_input(&mut self, _peer: NodeId, _input: PeerInput<'_>) {}

    /// Returns the next message about commands for `peer`.
    fn poll_courier_message(
        &mut self,
        _now: MissionTime,
        _replica: &Replica,
        _peer: NodeId,
    ) -> Option<courier::CourierMessage> {
        None
    }
}

/// Runs its own root replica and sequencer, and uses only the radio of the production gateway.
pub(crate) struct ProposingCenter<Policy> {
    root: RootNode,
    sequencer: Sequencer,
    branch: PrivateBranch,
    policy: Policy,
    wan_peers: BTreeSet<NodeId>,
    last_anchor_time: MissionTime,
    deadline: Option<MissionTime>,
}

impl<Policy: ProposalPolicy> ProposingCenter<Policy> {
    pub fn new(now: MissionTime, node: &GatewayNode, fleet: Fleet, policy: Policy) -> Self {
        let setup = node.get_relay().get_setup();
        let config = SequencerConfig { node: setup.node, entropy: setup.entropy, clock_speed: setup.clock_speed };
        Self {
            root: RootNode::from_relay(node.get_relay()),
            sequencer: Sequencer::new(config, None),
            branch: PrivateBranch::new(setup.node, fleet),
            policy,
            wan_peers: BTreeSet::new(),
            last_anchor_time: now,
            deadline: Some(now),
        }
    }

    /// Returns the leader of the sequencer, if it proposes and is another gateway.
    fn find_other_leader(&self) -> Option<NodeId> {
        let leader = self.sequencer.get_status()?.leader?;
        (leader != self.root.node && self.root.replica.get_view().rank == 0).then_some(leader)
    }

    /// Returns the only gateway that gets anchors while another one leads. It complains about each leader that lacks
    /// them, as this gateway does, so it should be the last to lead before this one.
    fn select_complaining_peer(&self) -> Option<NodeId> {
        let leader = self.find_other_leader()?;
        let node = self.root.node;
        self.wan_peers.range(node..).chain(self.wan_peers.range(..node)).copied().rfind(|&peer| peer != leader)
    }

    fn publish_anchor(&mut self, now: MissionTime) {
        if (self.last_anchor_time..self.last_anchor_time.add_ms(ANCHOR_INTERVAL_MS)).contains(&now) {
            return;
        }
        self.last_anchor_time = now;
        if (Policy::FLOODS_ANCHORS || self.find_other_leader().is_some())
            && let Some(anchor) = self.branch.extend_newest(&self.root.replica)
        {
            self.root.replica.submit_item(now, anchor);
        }
    }

    /// Proposes in either role, and returns the messages of the sequencer.
    fn take_turns(&mut self, now: MissionTime) -> Vec<(NodeId, WanMessage)> {
        let Self { root, sequencer, branch, policy, .. } = self;
        if root.is_proposer {
            let turn = Turn { now, replica: &root.replica, branch, sequencer: None };
            if let Some(Proposal::Block(block)) = policy.select_proposal(turn) {
                root.sign_block(now, block);
            }
        }
        let status = sequencer.get_status();
        let mut build_proposal =
            |replica: &Replica| policy.select_proposal(Turn { now, replica, branch, sequencer: Some(status?) });
        let messages = sequencer.poll_with_builder(now, &mut root.replica, &mut build_proposal);
        messages.into_iter().map(|(peer, message)| (peer, WanMessage::Sequencer(message))).collect()
    }
}

fn filter_message(root: &RootNode, message: Message) -> Option<Message> {
    let is_own = match &message {
        Message::Summary(_) => true,
        Message::Item(item) => item.get_center() == Some(root.node),
        Message::Heartbeat(signed) => signed.heartbeat.source == Proposer::Node(root.node),
        Message::Block(_) => root.is_proposer,
        _ => false,
    };
    is_own.then_some(message)
}

impl<Policy: ProposalPolicy> GatewayStrategy for ProposingCenter<Policy> {
    fn poll_effects(&mut self, node: &mut GatewayNode, now: MissionTime) -> GatewayEffects {
        let radio = node.get_radio_mut();
        self.root.process_input(now, radio, |peer, input| self.policy.observe_input(peer, input));
        self.publish_anchor(now);
        let mut wan_messages = self.take_turns(now);
        let complaining_peer = self.select_complaining_peer();
        let mut poll_courier_message = |peer| {
            self.policy.poll_courier_message(now, &self.root.replica, peer).map(orbital_relay::PassMessage::Courier)
        };
        for &peer in &self.wan_peers {
            wan_messages.extend(std::iter::from_fn(|| Some((peer, WanMessage::Relay(poll_courier_message(peer)?)))));
        }
        let mut transmits = Vec::new();
        if Policy::SENDS_COMMANDS {
            transmits = radio.poll_transmits(now, |peer| Some(poll_courier_message(peer)?.encode_message()));
        }
        for &peer in &self.wan_peers {
            while let Some(message) = self.root.replica.poll_message(now, peer) {
                let is_withheld =
                    matches!(message, Message::Item(_)) && complaining_peer.is_some_and(|other| other != peer);
                if let Some(message) = filter_message(&self.root, message)
                    && !is_withheld
                {
                    wan_messages.push((peer, WanMessage::Relay(orbital_relay::PassMessage::Root(message))));
                }
            }
        }
        // The antenna carries this gateway's blocks only if no other gateway can.
        let is_needed = |message: &Message| self.wan_peers.is_empty() || !matches!(message, Message::Block(_));
        transmits.extend(
            self.root.poll_transmits(now, radio, |root, message| filter_message(root, message).filter(is_needed)),
        );
        let deadlines = [
            radio.get_deadline(),
            self.sequencer.get_deadline(),
            self.policy.get_deadline().filter(|&deadline| deadline > now),
            Some(self.root.replica.get_deadline()),
            Some(self.last_anchor_time.add_ms(ANCHOR_INTERVAL_MS)),
        ];
        self.deadline = deadlines.into_iter().flatten().min();
        GatewayEffects { transmits, wan_messages, ..Default::default() }
    }

    fn open_wan_session(&mut self, _node: &mut GatewayNode, now: MissionTime, peer: NodeId) {
        self.wan_peers.insert(peer);
        self.policy.observe_input(peer, PeerInput::SessionOpened);
        self.root.replica.open_session(now, peer, SessionKind::Wan);
        self.sequencer.set_peer_connected(peer, true);
    }

    fn close_wan_session(&mut self, _node: &mut GatewayNode, peer: NodeId) {
        self.wan_peers.remove(&peer);
        self.root.replica.close_session(peer);
        self.sequencer.set_peer_connected(peer, false);
    }

    fn handle_wan_message(&mut self, _node: &mut GatewayNode, now: MissionTime, peer: NodeId, message: WanMessage) {
        if let WanMessage::Relay(message) = &message {
            self.policy.observe_input(peer, PeerInput::Message(message));
        }
        match message {
            WanMessage::Delivery { .. } | WanMessage::DeliveryLogged(_) => {}
            WanMessage::Relay(orbital_relay::PassMessage::Root(message)) => {
                self.root.replica.handle_message(now, peer, message);
            }
            WanMessage::Relay(_) => {}
            WanMessage::Sequencer(message) => self.sequencer.handle_message(peer, message),
        }
    }

    fn handle_validator_message(
        &mut self,
        _node: &mut GatewayNode,
        now: MissionTime,
        _log: LogId,
        _validator: ValidatorId,
        message: ToGateway,
    ) {
        if let ToGateway::Anchor(anchor) = message {
            self.root.replica.submit_item(now, Item::Anchor(anchor.into()));
        }
    }

    fn get_deadline(&self, _node: &GatewayNode) -> Option<MissionTime> {
        self.deadline
    }

    fn get_snapshot(&self, _node: &GatewayNode) -> Arc<RootSnapshot> {
        Arc::clone(self.root.replica.get_snapshot())
    }
}
