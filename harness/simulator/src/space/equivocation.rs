//! A sequencer whose gateways are all Byzantine.

use super::Space;
use crate::context::Context;
use orbital_byzantine::{NodeMachine, forge_sequencer_block};
use orbital_protocol::NodeId;
use orbital_root::{Item, Replica};
use rand::RngExt;

impl Space {
    /// Gives each running satellite one of `variant_count` children of its own tip. Each holds one of the anchors that
    /// are in flight, so the satellites lock on blocks that conflict with each other and with the sequencer's chain.
    pub fn equivocate_as_sequencer(&mut self, context: &mut Context, variant_count: u8) {
        let gateways = context.scenario.fleet.get_centers();
        let signers: Vec<_> = gateways.flat_map(|gateway| context.list_signers(gateway)).collect();
        let mut anchors = Vec::new();
        for host in self.hosts.values() {
            if let Some((_, NodeMachine::Gateway(gateway))) = &host.process {
                anchors.extend(list_anchors_in_flight(gateway.get_relay().get_replica()));
            }
        }
        for (&id, host) in &mut self.hosts {
            let Some((_, NodeMachine::Satellite(satellite))) = &mut host.process else { continue };
            let replica = satellite.get_relay_mut().get_replica_mut();
            let variant = context.random.random_range(0..variant_count);
            if let Some(message) = forge_sequencer_block(replica, &signers, &anchors, variant) {
                replica.handle_message(context.get_local_time(id.node), NodeId::FIRST_CENTER, message);
            }
            self.unpolled.insert(id);
        }
    }
}

fn list_anchors_in_flight(replica: &Replica) -> Vec<Item> {
    let blocks = replica.create_recovery_report().blocks;
    blocks.iter().flat_map(|signed| &signed.block.items).filter(|item| item.as_anchor().is_some()).cloned().collect()
}
