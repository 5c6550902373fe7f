//! A sequencer whose gateways are all Byzantine.

use super::Space;
use crate::Branch;
use crate::context::Context;
use crate::ground::{Ground, GroundEvent};
use orbital_byzantine::{NodeMachine, forge_sequencer_block};
use orbital_protocol::NodeId;
use orbital_root::{Item, Replica};
use rand::RngExt;

impl Space {
    /// Assigns each satellite one of `variant_count` forged blocks, which it gets at its next uplink.
    pub fn equivocate_as_sequencer(&mut self, context: &mut Context, variant_count: u8) {
        context.schedule_after(0, GroundEvent::BranchEndorsementsDue);
        for satellite in context.scenario.fleet.get_satellites() {
            self.forged_variants.insert(satellite, context.random.random_range(0..variant_count));
        }
    }

    /// Gives `satellite` its variant of a child of its own tip. Each holds an anchor of a branch of a fork, or else one
    /// that is in flight, so the satellites lock on conflicting blocks and checkpoints.
    pub(super) fn uplink_forged_block(
        &mut self,
        context: &Context,
        ground: &Ground,
        gateway: NodeId,
        satellite: NodeId,
    ) {
        let Some(variant) = self.forged_variants.remove(&satellite) else { return };
        let gateways = context.scenario.fleet.get_centers();
        let signers: Vec<_> = gateways.flat_map(|gateway| context.list_signers(gateway)).collect();
        let mut anchors = Vec::new();
        for host in self.hosts.values() {
            if let Some((_, NodeMachine::Gateway(gateway))) = &host.process {
                anchors.extend(list_anchors_in_flight(gateway.get_relay().get_replica()));
            }
        }
        let id = self.select_host(satellite, gateway);
        let process = self.hosts.get_mut(&id).and_then(|host| host.process.as_mut());
        let Some((_, NodeMachine::Satellite(machine))) = process else { return };
        let replica = machine.get_relay_mut().get_replica_mut();
        let mut items = Vec::new();
        let tip_state = replica.get_tip().state;
        for (&log, state) in &tip_state.chain.logs {
            let base = state.get_checkpoint(log);
            items.extend(ground.list_endorsed_variants(context, tip_state.registry.get_endorsers(), &base));
            let sign_anchor = |branch| ground.sign_branch_anchor(context, &base, branch, 0);
            let branch_anchors = [Branch::First, Branch::Second].into_iter().filter_map(sign_anchor);
            items.extend(branch_anchors.map(|anchor| vec![Item::Anchor(anchor.into())]));
        }
        items.extend(anchors);
        if let Some(message) = forge_sequencer_block(replica, &signers, &items, variant) {
            replica.handle_message(context.get_local_time(satellite), gateway, message);
        }
        self.unpolled.insert(id);
    }
}

/// Lists each anchor with its endorsement, if its block has one.
fn list_anchors_in_flight(replica: &Replica) -> Vec<Vec<Item>> {
    let blocks = replica.create_recovery_report().blocks;
    let mut variants = Vec::new();
    for items in blocks.iter().map(|signed| &signed.block.items) {
        for anchor in items.iter().filter(|item| item.as_anchor().is_some()) {
            let endorsements = items.iter().filter(|item| item.as_endorsement().is_some());
            let endorsements = endorsements.filter(|endorsement| endorsement.get_center() == anchor.get_center());
            variants.push([anchor].into_iter().chain(endorsements).cloned().collect());
        }
    }
    variants
}
