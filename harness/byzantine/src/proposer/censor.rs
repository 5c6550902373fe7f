//! Satellites that together keep one center out of the chain.

use super::{RootNode, build_child};
use orbital_protocol::*;
use orbital_relay::{NodeSetup, Radio, RadioNode, Records};
use orbital_root::{Item, Message};
use orbital_satellite::{ExecutionResult, SatelliteEffects, SatelliteMachine, SatelliteNode};

const CENSORED_CENTER: NodeId = NodeId::FIRST_CENTER;
/// This node never polls the radio's catch-up links, so their deadline can stay in the past.
const RETRY_DELAY_MS: u64 = 250;

/// It votes and relays, so that its view stays alive, but never complains or relays a complaint. As the proposer it
/// omits the first center and every endorsement. It relays each log's anchors only merged into one, to restart or hide their deadlines.
///
/// It stores nothing and executes nothing.
pub struct CensoringSatellite {
    /// Supplies only the radio.
    node: SatelliteNode,
    root: RootNode,
    deadline: MissionTime,
}

impl CensoringSatellite {
    /// Takes the arguments of [`SatelliteNode::new`].
    pub fn new(now: MissionTime, setup: NodeSetup, records: Records) -> Self {
        let node = SatelliteNode::new(now, setup, records);
        Self { root: RootNode::from_relay(node.get_relay()), node, deadline: now }
    }

    fn propose_block(&mut self, now: MissionTime) {
        let mut items = self.root.replica.list_pending_items();
        items.retain(|item| item.get_center() != Some(CENSORED_CENTER) && item.as_endorsement().is_none());
        if !items.is_empty() {
            self.root.sign_block(now, build_child(&self.root.replica, items));
        }
    }
}

fn alter_message(root: &RootNode, message: Message) -> Option<Message> {
    match message {
        Message::Complaints(_) | Message::View(_) => None,
        Message::Item(Item::Anchor(anchor)) => {
            let log = anchor.get_checkpoint().log;
            let sizes = root.replica.list_pending_certificates(log).map(|known| known.statement.checkpoint.size);
            if sizes.max() > Some(anchor.get_checkpoint().size) {
                return None;
            }
            let is_same_log = |item: &Item| item.as_anchor().is_some_and(|merged| merged.get_checkpoint().log == log);
            root.replica.list_pending_items().into_iter().find(is_same_log).map(Message::Item)
        }
        message => Some(message),
    }
}

impl RadioNode for CensoringSatellite {
    fn get_radio_mut(&mut self) -> &mut Radio {
        self.node.get_radio_mut()
    }

    fn get_deadline(&self) -> Option<MissionTime> {
        Some(self.deadline)
    }
}

impl SatelliteMachine for CensoringSatellite {
    fn poll_effects(&mut self, now: MissionTime) -> SatelliteEffects {
        let is_timer_due = now >= self.root.replica.get_deadline();
        self.root.process_input(now, self.node.get_radio_mut(), |_, _| {});
        if self.root.is_proposer && is_timer_due {
            self.propose_block(now);
        }
        let radio = self.node.get_radio_mut();
        let transmits = self.root.poll_transmits(now, radio, alter_message);
        let deadline = radio.get_deadline().unwrap_or(MissionTime::MAX).min(self.root.replica.get_deadline());
        self.deadline = if deadline > now { deadline } else { now.add_ms(RETRY_DELAY_MS) };
        SatelliteEffects { transmits, ..Default::default() }
    }

    fn handle_execution_result(&mut self, _now: MissionTime, _command: CommandId, _result: ExecutionResult) {}
}
