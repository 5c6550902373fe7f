//! What an attacker with the key of every gateway can sign.

use orbital_protocol::*;
use orbital_root::{Authorization, Block, Item, Message, Replica, SignedBlock};
use std::sync::Arc;

/// Returns a child of the tip of `replica` with one of the lists of items in `variants`, which `variant` selects. Returns `None` outside the
/// sequencer's views, if no item applies, or if `signers` lacks the key of a gateway.
pub fn forge_sequencer_block(
    replica: &Replica,
    signers: &[Arc<dyn Signer>],
    variants: &[Vec<Item>],
    variant: u8,
) -> Option<Message> {
    let context = replica.get_context();
    let tip = replica.get_tip();
    let view = Some(replica.get_view()).filter(|view| view.rank == 0)?;
    let mut gateways = Vec::new();
    for (&gateway, center) in &tip.state.registry.centers {
        gateways.push((gateway, signers.iter().find(|signer| signer.get_node_keys() == center.gateway)?));
    }
    let blocks = variants.iter().map(|items| Block::build(context, tip, view, items.iter().cloned()));
    let block = blocks.filter(|block| !block.items.is_empty()).cycle().nth(variant.into())?;
    let message = block.compute_message(context);
    let shares: Vec<_> = gateways.iter().map(|(gateway, signer)| (*gateway, signer.sign_bls(&message))).collect();
    let authorization = Authorization::aggregate(context, &tip.state.registry, &shares)?;
    Some(Message::Block(Arc::new(SignedBlock { block, authorization })))
}
