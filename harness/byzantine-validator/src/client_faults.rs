//! False answers to clients.

use orbital_net::ledger::{CertifiedTree, Refusal, Response, ServerMessage};
use orbital_protocol::{Checkpoint, CheckpointCertificate, Hash, Receipt};
use rand::{Rng, RngExt};

use crate::Adversary;

/// Falsifies about half of the answers, so that a client cannot rely on seeing only lies.
pub(crate) fn falsify_answer(adversary: &Adversary, message: &mut ServerMessage, rng: &mut impl Rng) {
    if rng.random_bool(0.5) {
        return;
    }
    let is_refused = rng.random_bool(0.3);
    match message {
        ServerMessage::Tree(tree) => forge_tree(adversary, tree),
        ServerMessage::Committed(run) => run.time = run.time.add_ms(1),
        ServerMessage::Refused { refusal, .. } => *refusal = Refusal::SequenceConflict,
        ServerMessage::Response { result, .. } if is_refused => *result = Err(Refusal::NotFound),
        ServerMessage::Response { result: Ok(response), .. } => falsify_response(adversary, response),
        ServerMessage::Response { result: Err(refusal), .. } => *refusal = Refusal::Forked,
    }
}

fn falsify_response(adversary: &Adversary, response: &mut Response) {
    match response {
        Response::Entry(proof) => flip_last_bit(&mut proof.leaf_bytes),
        Response::Entries(batch) => batch.leaves.iter_mut().for_each(|leaf| flip_last_bit(leaf)),
        Response::Status(status) => {
            status.leader = adversary.own_id;
            status.view += 1_000;
            status.size += 1_000;
        }
        Response::Location(location) => *location = None,
        Response::Locations(locations) => locations.clear(),
        Response::Head(head) => *head = None,
        _ => {}
    }
}

pub(crate) fn flip_last_bit(bytes: &mut [u8]) {
    if let Some(byte) = bytes.last_mut() {
        *byte ^= 1;
    }
}

/// Replaces the certificate with a receipt for another root, which repeats the validator's own valid signature.
fn forge_tree(adversary: &Adversary, tree: &mut CertifiedTree) {
    let real_checkpoint = *tree.certificate.get_checkpoint();
    let checkpoint = Checkpoint { root: Hash::compute(&real_checkpoint.root.0), ..real_checkpoint };
    let signature = adversary.context.sign_ed25519(&*adversary.signer, &checkpoint);
    let signatures = vec![(adversary.own_id, signature); 5];
    tree.certificate = CheckpointCertificate::Receipt(Receipt { checkpoint, signatures });
}
