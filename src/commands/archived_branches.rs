//! Verifies the losing branches and the other objects of an archive, and finds trees in it.

use super::center_copy::CenterCopy;
use anyhow::{Context, ensure};
use orbital_audit::{LogCopy, ScanPosition};
use orbital_protocol::{Checkpoint, CryptoContext, Receipt, RootSnapshot};
use orbital_storage::archive::{ArchivedBranch, is_receipt_lost};
use orbital_storage::{RecordError, StorageError};

/// Calls `visit_branch` for each losing branch of `source` whose receipt is valid under `head`, and returns the receipts
/// for which it succeeds. Describes each failure in `omissions`.
pub fn visit_branches(
    source: &LogCopy,
    context: &CryptoContext,
    head: &RootSnapshot,
    omissions: &mut Vec<String>,
    mut visit_branch: impl FnMut(&ArchivedBranch) -> Result<(), StorageError>,
) -> Vec<Receipt> {
    let LogCopy::Archive { archive, log, .. } = source else { return Vec::new() };
    let mut record_failure =
        |error: anyhow::Error| omissions.push(format!("epoch-{} has lost a losing branch: {error:#}", log.epoch));
    let mut receipts = Vec::new();
    for branch in archive.read_branches().map_err(|error| record_failure(error.into())).unwrap_or_default() {
        let mut verify_branch = || {
            ensure!(branch.receipt.checkpoint.log == *log, "its receipt is of {}", branch.receipt.checkpoint.log);
            ensure!(!is_receipt_lost(&branch.receipt), "it has no receipt; back up a validator that has that branch");
            let validators = head.state.registry.get_validators(*log).context("the root head lacks the log")?;
            branch.receipt.verify(context, validators)?;
            Ok(visit_branch(&branch)?)
        };
        match verify_branch() {
            Ok(()) => receipts.push(branch.receipt),
            Err(error) => record_failure(error),
        }
    }
    receipts
}

impl CenterCopy {
    /// Adds an omission for each archived branch whose records do not lead to its receipt. `head` must be verified.
    pub fn audit_archived_branches(&mut self, context: &CryptoContext, head: &RootSnapshot) {
        for source in self.logs.values() {
            let LogCopy::Archive { archive, byte_count, .. } = source else { continue };
            visit_branches(source, context, head, &mut self.omissions, |branch| {
                let tree = branch.receipt.checkpoint;
                if archive.compute_frontier(*byte_count, Some(branch), u64::MAX)?.compute_root() != Ok(tree.root) {
                    return Err(RecordError::RootMismatch { size: tree.size }.into());
                }
                Ok(())
            });
        }
    }

    /// Adds an omission for each damaged or absent object of the archive that the audit of its records has not needed.
    pub fn audit_archive_objects(&mut self) -> Result<(), StorageError> {
        for source in self.logs.values() {
            let start = self.start_positions.get(&source.get_log_id());
            for error in source.list_object_errors(start.map_or(0, ScanPosition::get_record_offset))? {
                if !self.omissions.contains(&error.to_string()) {
                    self.omissions.push(error.to_string());
                }
            }
        }
        Ok(())
    }

    /// Returns whether any branch of this archive, which must have passed its audit, starts with the entries of `tree`.
    pub fn has_archived_tree(&self, tree: &Checkpoint) -> Result<bool, StorageError> {
        let Some(LogCopy::Archive { archive, byte_count, .. }) = self.logs.get(&tree.log.epoch) else {
            return Ok(tree.size == 0);
        };
        let branches = archive.read_branches()?;
        if branches.iter().any(|branch| branch.receipt.checkpoint == *tree) {
            return Ok(true);
        }
        for branch in [None].into_iter().chain(branches.iter().map(Some)) {
            if archive.compute_frontier(*byte_count, branch, tree.size)?.compute_root() == Ok(tree.root) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
