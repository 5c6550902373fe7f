//! The certified tree that proofs for clients refer to.

use crate::epoch::Epoch;
use orbital_finality::Prover;
use orbital_merkle::{CompactRange, MerkleError, PrefixProof};
use orbital_net::{
    Frame,
    ledger::{CertifiedTree, Refusal, ServerMessage},
};
use orbital_protocol::{Checkpoint, CheckpointCertificate, LogState, LogView};
use orbital_storage::LogReader;
use parking_lot::Mutex;
use std::sync::Arc;

pub(super) struct Tree {
    pub certified: CertifiedTree,
    /// [`ServerMessage::Tree`], encoded once for all connections.
    pub frame: Frame,
    pub reader: LogReader,
    anchor_size: u64,
}

impl Tree {
    pub fn get_checkpoint(&self) -> &Checkpoint {
        self.certified.certificate.get_checkpoint()
    }
}

/// The newest tree of one epoch.
#[derive(Default)]
pub(crate) struct TreeCache(Mutex<Option<Arc<Tree>>>);

/// Returns the largest tree that may be shown as final, or `None` if there is none.
///
/// That is the newest receipt's while the log takes entries, and otherwise the root's anchor: after a fork no other
/// entry is safe.
pub(super) fn get_tree(epoch: &Epoch) -> Result<Option<Arc<Tree>>, Refusal> {
    let mut cached = epoch.tree_cache.0.lock();
    let (prover, branch) = (epoch.get_prover(), epoch.get_active_branch());
    let root_log = get_root_log(epoch, &prover);
    let anchor_size = root_log.get_size();
    let receipt = branch.receipt.as_deref().filter(|_| prover.is_acknowledging());
    let anchor = root_log.certificate.as_ref().filter(|_| anchor_size <= branch.reader.get_size());
    let checkpoint = match (receipt, anchor) {
        (Some(receipt), _) if anchor.is_none() || receipt.checkpoint.size >= anchor_size => receipt.checkpoint,
        (_, Some(anchor)) => anchor.statement.checkpoint,
        _ => return Ok(None),
    };
    let previous = cached.take().filter(|tree| tree.anchor_size == anchor_size);
    if previous.as_ref().is_some_and(|tree| *tree.get_checkpoint() == checkpoint) {
        cached.clone_from(&previous);
        return Ok(previous);
    }
    let certificate = match receipt.filter(|receipt| receipt.checkpoint == checkpoint) {
        Some(receipt) => CheckpointCertificate::Receipt(receipt.clone()),
        None => CheckpointCertificate::Anchor(anchor.expect("the checkpoint is the receipt's or the anchor's").clone()),
    };
    let extension = match anchor {
        Some(_) => prove_extension(&branch.reader, root_log, &checkpoint, previous.as_deref())?,
        None => None,
    };
    let certified = CertifiedTree { certificate, extension };
    let frame = Frame::encode_message(&ServerMessage::Tree(Box::new(certified.clone())));
    Ok(Some(cached.insert(Arc::new(Tree { certified, frame, reader: branch.reader, anchor_size })).clone()))
}

pub(super) fn get_root_log<'a>(epoch: &Epoch, prover: &'a Prover) -> &'a LogState {
    &prover.get_knowledge().snapshot.state.chain.logs[&epoch.log]
}

/// Checks that the local log at `checkpoint` extends the root's anchor, and returns the proof if one is needed.
///
/// The anchor can be hours old. Extending the `previous` proof reads only recent nodes, which are in memory.
fn prove_extension(
    reader: &LogReader,
    root_log: &LogState,
    checkpoint: &Checkpoint,
    previous: Option<&Tree>,
) -> Result<Option<PrefixProof>, Refusal> {
    let anchor_size = root_log.get_size();
    let known = previous.and_then(|tree| tree.certified.extension.as_ref()).map(|proof| proof.suffix.clone());
    let known = known.filter(|suffix| suffix.get_end() <= checkpoint.size);
    let mut suffix = known.unwrap_or_else(|| CompactRange::create_empty(anchor_size));
    let build_proof = || {
        suffix.append_range(&CompactRange::read(reader, suffix.get_end(), checkpoint.size)?)?;
        let proof = PrefixProof { prefix: root_log.frontier.clone(), suffix };
        if checkpoint.size == anchor_size {
            orbital_merkle::check_root(orbital_merkle::compute_root(reader, anchor_size)?, checkpoint.root)?;
        }
        proof.compute_prefix_root(anchor_size, checkpoint.size, checkpoint.root)?;
        Ok(Some(proof).filter(|_| anchor_size < checkpoint.size))
    };
    build_proof().map_err(|error| match error {
        MerkleError::RootMismatch { .. } => Refusal::Unavailable,
        error => describe_storage_failure(error),
    })
}

pub(super) fn describe_storage_failure(error: impl std::fmt::Display) -> Refusal {
    tracing::warn!(%error, "cannot read the log for a client");
    Refusal::StorageFailure(error.to_string())
}
