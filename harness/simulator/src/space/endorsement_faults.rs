//! Byzantine gateways on the fast path.

use super::Space;
use crate::context::Context;
use orbital_byzantine::{NodeMachine, forge_endorsed_block};
use orbital_gateway::WanMessage;
use orbital_protocol::NodeId;
use orbital_root::Message;
use rand::RngExt;

impl Space {
    /// From now on `gateway` keeps its shares from the other gateways. It alone can then form endorsements, and only the
    /// satellites that it reaches take fast locks.
    pub fn withhold_endorsements(&mut self, gateway: NodeId) {
        self.withholding_gateways.insert(gateway);
    }

    pub(super) fn is_withheld(&self, sender: NodeId, message: &WanMessage) -> bool {
        let WanMessage::Relay(orbital_relay::Message::Root(message)) = message else { return false };
        self.withholding_gateways.contains(&sender)
            && matches!(message, Message::EndorsementShare(_) | Message::Endorsement(_))
    }

    /// Gives each running satellite one of `variant_count` endorsed children of its own tip.
    pub fn equivocate_endorsements(&mut self, context: &mut Context, variant_count: u8) {
        let gateways = context.scenario.fleet.get_centers();
        let signers: Vec<_> = gateways.flat_map(|gateway| context.list_signers(gateway)).collect();
        for (&id, host) in &mut self.hosts {
            let Some((_, NodeMachine::Satellite(satellite))) = &mut host.process else { continue };
            let replica = satellite.get_relay_mut().get_replica_mut();
            let messages = forge_endorsed_block(replica, &signers, context.random.random_range(0..variant_count));
            for message in messages.into_iter().flatten() {
                replica.handle_message(context.get_local_time(id.node), NodeId::FIRST_CENTER, message);
            }
            self.unpolled.insert(id);
        }
    }
}
