//! Signs C2SP checkpoints.

use super::tree::{describe_storage_failure, get_tree};
use crate::{BranchReader, EpochView, NodeConfig};
use orbital_protocol::{
    Checkpoint, CheckpointNote, LogState,
    ledger::{Refusal, Response},
};

/// Signs only a prefix of the tree that clients are shown as final, and never on a second branch of one epoch.
pub(super) fn sign_note(
    config: &NodeConfig,
    epoch: &EpochView<impl BranchReader>,
    size: u64,
) -> Result<Response, Refusal> {
    if !epoch.orphaned_branches.is_empty() {
        return Err(Refusal::Forked);
    }
    let member = config.find_member(epoch.get_head(), epoch.log);
    let keys = member.and_then(|(_, index)| config.identities[index].note_keys.as_ref()).ok_or(Refusal::NotReady)?;
    let checkpoint = match get_tree(epoch)?.filter(|tree| size <= tree.get_checkpoint().size) {
        Some(_) => Checkpoint::read(&epoch.active_branch.reader, epoch.log, size).map_err(describe_storage_failure)?,
        None if size == 0 => LogState::default().get_checkpoint(epoch.log),
        None => return Err(Refusal::Pending),
    };
    Ok(Response::NoteSignature(
        CheckpointNote::new(config.verifier.get_context().genesis_hash, &checkpoint).sign_text(keys),
    ))
}
