//! The certified tree that proofs for clients refer to.

use crate::{BranchReader, EpochView};
use orbital_merkle::{CompactRange, MerkleError, PrefixProof};
use orbital_protocol::{
    Checkpoint, CheckpointCertificate, LogState,
    ledger::{CertifiedTree, Refusal},
};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

pub(super) struct Tree {
    pub certified: CertifiedTree,
    anchor_size: u64,
}

impl Tree {
    pub fn get_checkpoint(&self) -> &Checkpoint {
        self.certified.certificate.get_checkpoint()
    }
}

/// The newest tree of one branch.
#[derive(Default)]
pub(crate) struct TreeCache(Mutex<Option<Arc<Tree>>>);

/// Returns the largest tree that may be shown as final, or `None` if there is none.
///
/// That is the newest receipt's while the log takes entries, and otherwise the root's anchor: after a fork no other
/// entry is safe.
pub(super) fn get_tree(epoch: &EpochView<impl BranchReader>) -> Result<Option<Arc<Tree>>, Refusal> {
    let mut cached = epoch.tree_cache.0.lock();
    let prover = &epoch.prover;
    let branch = &epoch.active_branch;
    let root_log = epoch.get_root_log();
    let LogState { frontier, certificate: anchor, .. } = match &prover.get_knowledge().matching_witnessed_anchor {
        Some(anchor) if anchor.get_size() > root_log.get_size() => &anchor.state,
        _ => root_log,
    };
    let anchor_size = frontier.get_end();
    let receipt = if prover.is_acknowledging() { branch.receipt.as_deref() } else { None };
    let anchor = if anchor_size <= branch.reader.get_size() { anchor.as_ref() } else { None };
    let checkpoint = match (receipt, anchor) {
        (Some(receipt), _) if anchor.is_none() || receipt.checkpoint.size >= anchor_size => receipt.checkpoint,
        (_, Some(anchor)) => anchor.statement.checkpoint,
        _ => return Ok(None),
    };
    let previous = cached.take().filter(|tree| tree.anchor_size == anchor_size);
    // A reader with a newer view may have cached the tree of a later receipt.
    let is_later = |tree: &Tree| receipt.is_some() && tree.get_checkpoint().size > checkpoint.size;
    if previous.as_ref().is_some_and(|tree| *tree.get_checkpoint() == checkpoint || is_later(tree)) {
        cached.clone_from(&previous);
        return Ok(previous);
    }
    let certificate = match receipt.filter(|receipt| receipt.checkpoint == checkpoint) {
        Some(receipt) => CheckpointCertificate::Receipt(receipt.clone()),
        None => CheckpointCertificate::Anchor(anchor.expect("the checkpoint is the receipt's or the anchor's").clone()),
    };
    let extension = match anchor {
        Some(_) => prove_extension(&branch.reader, frontier, &checkpoint, previous.as_deref())?,
        None => None,
    };
    let certified = CertifiedTree { certificate, extension };
    Ok(Some(cached.insert(Arc::new(Tree { certified, anchor_size })).clone()))
}

/// Checks that the local log at `checkpoint` extends the root's anchor, and returns the proof if one is needed.
///
/// The anchor can be hours old. Extending the `previous` proof reads only recent nodes, which are in memory.
fn prove_extension(
    reader: &impl BranchReader,
    frontier: &CompactRange,
    checkpoint: &Checkpoint,
    previous: Option<&Tree>,
) -> Result<Option<PrefixProof>, Refusal> {
    let anchor_size = frontier.get_end();
    let known = previous.and_then(|tree| tree.certified.extension.as_ref()).map(|proof| proof.suffix.clone());
    let known = known.filter(|suffix| suffix.get_end() <= checkpoint.size);
    let mut suffix = known.unwrap_or_else(|| CompactRange::create_empty(anchor_size));
    let build_proof = || {
        suffix.append_range(&CompactRange::read(reader, suffix.get_end(), checkpoint.size)?)?;
        let proof = PrefixProof { prefix: frontier.clone(), suffix };
        if checkpoint.size == anchor_size {
            orbital_merkle::check_root(orbital_merkle::compute_root(reader, anchor_size)?, checkpoint.root)?;
        }
        proof.compute_prefix_root(anchor_size, checkpoint.size, checkpoint.root)?;
        Ok((anchor_size < checkpoint.size).then_some(proof))
    };
    build_proof().map_err(|error| match error {
        MerkleError::RootMismatch { .. } => Refusal::Unavailable,
        error => describe_storage_failure(error),
    })
}

/// Clients repeat each refused read, so an archive's outage would otherwise fill the disk with warnings.
pub(crate) fn describe_storage_failure(error: impl std::fmt::Display) -> Refusal {
    static FAILURE_COUNT: AtomicU64 = AtomicU64::new(0);
    let message = error.to_string();
    // The driver repeats such a read on a thread that may wait for the archive.
    if message.contains(&std::io::ErrorKind::WouldBlock.to_string()) {
        return Refusal::StorageFailure(message);
    }
    let failure_count = FAILURE_COUNT.fetch_add(1, Ordering::Relaxed) + 1;
    if failure_count <= 16 || failure_count.is_multiple_of(1024) {
        tracing::warn!(%error, failure_count, "cannot read the log for a client");
    }
    Refusal::StorageFailure(message)
}
