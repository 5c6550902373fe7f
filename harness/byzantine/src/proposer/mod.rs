//! Byzantine nodes that send only valid root messages, and abuse their turns as the proposer or the sequencer's leader.
//!
//! Each asks a production replica what honest nodes would accept, so it exploits any rule that is removed.

mod branch;
mod censor;
mod center;
mod delay;
mod flood;
mod hide;

pub use censor::CensoringSatellite;
pub(crate) use center::ProposingCenter;
pub(crate) use delay::Delay;
pub(crate) use flood::Flood;
pub(crate) use hide::Hide;

use orbital_link::Event;
use orbital_protocol::*;
use orbital_relay::{Radio, Relay, Transmit};
use orbital_root::{Authorization, Block, Item, Message, Proposer, Replica, SessionKind, SignedBlock, Tuning};
use std::sync::Arc;

/// What a peer does in a pass or a WAN session.
pub(crate) enum PeerInput<'a> {
    SessionOpened,
    Message(&'a orbital_relay::PassMessage),
}

/// A production root replica that leaves every block of this node to its owner. It stores nothing.
struct RootNode {
    node: NodeId,
    replica: Replica,
    tuning: Tuning,
    /// Whether this node is the single proposer of the view.
    is_proposer: bool,
}

impl RootNode {
    /// Continues from the state of `relay`, which must not be polled afterwards.
    fn from_relay(relay: &Relay) -> Self {
        let setup = relay.get_setup();
        Self {
            node: setup.node,
            replica: relay.get_replica().clone(),
            tuning: setup.tuning.clone(),
            is_proposer: false,
        }
    }

    /// Runs the timers, and handles what `radio` has received after showing it to `observe_input`.
    fn process_input(
        &mut self,
        now: MissionTime,
        radio: &mut Radio,
        mut observe_input: impl FnMut(NodeId, PeerInput<'_>),
    ) {
        radio.handle_timeout(now);
        while let Some(event) = radio.poll_event() {
            match event {
                Event::SessionOpened { peer, .. } => {
                    observe_input(peer, PeerInput::SessionOpened);
                    self.replica.open_session(now, peer, SessionKind::Pass);
                }
                Event::SessionClosed { peer } => self.replica.close_session(peer),
                Event::Message { peer, bytes, .. } => {
                    let Ok(message) = orbital_relay::PassMessage::decode_message(&bytes) else { continue };
                    observe_input(peer, PeerInput::Message(&message));
                    if let orbital_relay::PassMessage::Root(message) = message {
                        self.replica.handle_message(now, peer, message);
                    }
                }
            }
        }
        self.follow_view();
        self.replica.handle_timeout(now);
        radio.set_registry(&self.replica.get_final_state().registry);
    }

    /// Returns the frames for the replica's messages, as `alter_message` replaces or drops them.
    fn poll_transmits(
        &mut self,
        now: MissionTime,
        radio: &mut Radio,
        alter_message: impl Fn(&Self, Message) -> Option<Message>,
    ) -> Vec<Transmit> {
        radio.poll_transmits(now, |peer| {
            loop {
                let message = self.replica.poll_message(now, peer)?;
                if let Some(message) = alter_message(self, message) {
                    return Some(orbital_relay::PassMessage::Root(message).encode_message());
                }
            }
        })
    }

    fn sign_block(&mut self, now: MissionTime, block: Block) {
        let Some(signer) = self.replica.find_signer(&self.replica.get_tip().state.registry) else { return };
        let authorization = Authorization::Node(signer.sign_bls(&block.compute_message(self.replica.get_context())));
        self.replica.handle_message(now, self.node, Message::Block(Arc::new(SignedBlock { block, authorization })));
    }

    /// The replica builds the first block of a view, which may need a justification, and no other.
    fn follow_view(&mut self) {
        let tip = self.replica.get_tip();
        let view = self.replica.get_view();
        let has_started = tip.id.view == view || view == orbital_root::get_first_view(&tip.state.registry);
        let is_proposer = has_started && Proposer::select(&tip.state.registry, view) == Proposer::Node(self.node);
        if is_proposer != self.is_proposer {
            self.is_proposer = is_proposer;
            let gather_delay_ms = if is_proposer { u64::MAX } else { self.tuning.gather_delay_ms };
            self.replica.set_tuning(Tuning { gather_delay_ms, ..self.tuning.clone() });
        }
    }
}

fn build_child(replica: &Replica, items: impl IntoIterator<Item = Item>) -> Block {
    Block::build(replica.get_context(), replica.get_tip(), replica.get_view(), items)
}
