//! Signs C2SP checkpoints.

use super::tree::{describe_storage_failure, get_tree};
use crate::{epoch::Epoch, node::Node};
use orbital_net::ledger::{Refusal, Response};
use orbital_protocol::{Checkpoint, CheckpointNote, LogState};

/// Signs only a prefix of the tree that clients are shown as final, and never on a second branch of one epoch.
pub(super) fn sign_note(node: &Node, epoch: &Epoch, size: u64) -> Result<Response, Refusal> {
    if !epoch.orphaned_branches.read().is_empty() {
        return Err(Refusal::Forked);
    }
    let (_, identity) = node.find_member(epoch.log).ok_or(Refusal::NotReady)?;
    let checkpoint = match get_tree(epoch)?.filter(|tree| size <= tree.get_checkpoint().size) {
        Some(tree) => Checkpoint::read(&tree.reader, epoch.log, size).map_err(describe_storage_failure)?,
        None if size == 0 => LogState::default().get_checkpoint(epoch.log),
        None => return Err(Refusal::Pending),
    };
    Ok(Response::NoteSignature(
        CheckpointNote::new(node.get_context().genesis_hash, &checkpoint).sign_text(&identity.keys),
    ))
}
