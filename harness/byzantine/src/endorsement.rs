//! What an attacker with the key of every gateway can sign.

use orbital_protocol::*;
use orbital_root::{Authorization, Block, EndorsementStatement, Item, Message, Replica, SignedBlock};
use std::sync::Arc;

/// Returns a child of the tip of `replica` and its endorsement. Children of one tip with different values of `variant`
/// conflict. Returns `None` outside the sequencer's views, or if `signers` lacks the key of a gateway.
pub fn forge_endorsed_block(replica: &Replica, signers: &[Arc<dyn Signer>], variant: u8) -> Option<[Message; 2]> {
    let (context, tip) = (replica.get_context(), replica.get_tip());
    let view = Some(replica.get_view()).filter(|view| view.rank == 0)?;
    let mut gateways = Vec::new();
    for (&gateway, center) in &tip.state.registry.centers {
        gateways.push((gateway, signers.iter().find(|signer| signer.get_node_keys() == center.gateway)?));
    }
    // A gateway's rejoin request is the only item that needs no other key.
    let (gateway, signer) = gateways[usize::from(variant) % gateways.len()];
    let previous_incarnation = tip.state.get_incarnation(gateway);
    let request = RejoinRequest { satellite: gateway, previous_incarnation, nonce: [variant; 16] };
    let rejoin = SignedRejoin { signature: context.sign_ed25519(&**signer, &request), request };
    let block = Block::build(context, tip, view, [Item::Rejoin(rejoin.into())]);

    let sign_message = |message| gateways.iter().map(move |(gateway, signer)| (*gateway, signer.sign_bls(&message)));
    let shares: Vec<_> = sign_message(block.compute_message(context)).collect();
    let authorization = Authorization::aggregate(context, &tip.state.registry, &shares)?;
    let id = block.compute_id();
    let shares: Vec<_> =
        sign_message(context.compute_message(&EndorsementStatement(id))).map(|share| share.1).collect();
    let endorsement = Endorsement { block: id, signature: context.scheme.aggregate_bls(&shares)? };
    Some([Message::Block(Arc::new(SignedBlock { block, authorization })), Message::Endorsement(endorsement)])
}
