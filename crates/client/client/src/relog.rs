//! Copies the orphaned entries of a closed epoch into an outbox.

use crate::relog_markers::{LoggedCopies, RelogMarker};
use crate::{CertifiedTrees, Client, ClientError, Outbox, OutboxError, SignedBranchBatch};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use orbital_protocol::{Checkpoint, Entry, LogId, MissionTime, RegistryHistory, ValidatorId, codec};
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// The key of the [`Cursor`] in the outbox's metadata. Release 59c83e23 stored indexes without their trees under other
/// keys. They may have been counted in another branch, so they are ignored.
const CURSOR_KEY: u64 = 0;
const CURSOR_FORMAT_VERSION: u8 = 1;
/// Between the centers. A larger difference can cause second copies.
const MAX_CLOCK_DIFFERENCE_MS: u64 = 60_000;
const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Debug, serde::Serialize)]
pub struct RelogReport {
    pub log: LogId,
    pub copied_count: u64,
    /// Commands and other control entries.
    pub skipped_count: u64,
    /// Empty only if every orphaned entry that survives has a copy.
    #[serde(skip)]
    pub omissions: Vec<RelogOmission>,
}

impl fmt::Display for RelogReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { log, copied_count, skipped_count, .. } = self;
        write!(
            formatter,
            "Logged {copied_count} orphaned entries of {log} again. {skipped_count} commands and other control entries stay orphaned."
        )
    }
}

/// Why an orphaned entry may have no copy. The next call tries each again.
#[derive(Debug, thiserror::Error)]
pub enum RelogOmission {
    #[error("the list of branches is incomplete: {0}")]
    IncompleteList(ClientError),
    #[error("validator {0} of the forked center has not answered, and may hold a further branch")]
    UnreadValidator(ValidatorId),
    #[error("the center has forked, but no holder has listed a second branch")]
    MissingBranch,
    #[error("the branch of size {} with root {} cannot be read or compared: {cause}", tree.size, tree.root)]
    UnreadBranch { tree: Checkpoint, cause: ClientError },
    #[error(
        "entries {indexes:?} of the branch with root {} have no valid signature of their author, and are not copied",
        tree.root
    )]
    InvalidSignature { tree: Checkpoint, indexes: Range<u64> },
}

#[derive(Debug, thiserror::Error)]
pub enum RelogError {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Outbox(#[from] OutboxError),
    #[error("cannot read the cursor in the outbox: {0}")]
    Cursor(#[from] codec::DecodeError),
    #[error("no center gave a receipt within {0:?}; a repeated call continues")]
    ReceiptTimeout(Duration),
}

/// Every entry of `prefixes` is under the anchor, has been copied, is a control entry or is in `rejected_ranges`.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Cursor {
    prefixes: Vec<Checkpoint>,
    /// The entries for which no holder has shown a valid signature, each range with a tree that holds it.
    rejected_ranges: Vec<(Checkpoint, Range<u64>)>,
}

impl Cursor {
    /// Replaces the rejected ranges of `tree` that start in `indexes` by those without an entry in `entries`.
    fn record_rejections(&mut self, tree: Checkpoint, indexes: &Range<u64>, entries: &[Option<Entry>]) {
        for (range_tree, range) in &mut self.rejected_ranges {
            if *range_tree == tree && indexes.contains(&range.start) {
                range.start = indexes.end;
            }
        }
        self.rejected_ranges.retain(|(_, range)| !range.is_empty());
        let mut index = indexes.start;
        for run in entries.chunk_by(|entry, next| entry.is_some() == next.is_some()) {
            let end_index = index + run.len() as u64;
            if run[0].is_none() {
                self.rejected_ranges.push((tree, index..end_index));
            }
            index = end_index;
        }
    }
}

struct RelogRun<'a> {
    client: &'a Client,
    outbox: &'a Outbox,
    registries: Arc<RegistryHistory>,
    cursor: Cursor,
    logged_copies: LoggedCopies,
    report: RelogReport,
}

impl Client {
    /// Appends to `outbox` every entry outside the anchor of the closed `log` that is no control entry, has its author's
    /// signature and has no copy from an earlier call of any profile. Returns once they have receipts, so `outbox` needs a submitter.
    pub async fn relog_entries(&self, log: LogId, outbox: &Outbox) -> Result<RelogReport, RelogError> {
        let mut report = RelogReport { log, copied_count: 0, skipped_count: 0, omissions: Vec::new() };
        if !self.get_session().may_have_branches(log) {
            return Ok(report);
        }
        let metadata = outbox.list_metadata();
        let cursor = metadata.get(&CURSOR_KEY).map(|bytes| codec::decode_versioned(CURSOR_FORMAT_VERSION, bytes));
        let cursor: Cursor = cursor.transpose()?.unwrap_or_default();
        let trees = self.wait_for_holders(log, &mut report.omissions).await?;
        if report.omissions.is_empty() && self.get_session().has_forked(log) && self.is_single_branch(&trees).await {
            report.omissions.push(RelogOmission::MissingBranch);
        }
        let registries = self.collect_registries().await;
        let logged_copies = match self.find_earliest_end_time(&trees).await {
            Some(start_time) => self.collect_logged_copies(log, start_time, &registries).await?,
            None => LoggedCopies::default(),
        };
        let mut run = RelogRun { client: self, outbox, registries, cursor, logged_copies, report };
        for (tree, indexes) in run.cursor.rejected_ranges.clone() {
            let result = run.copy_range(tree, indexes, false).await;
            run.record_read_failure(tree, result)?;
        }
        for tree in trees.trees {
            let result = run.copy_tree(tree, trees.anchor).await;
            run.record_read_failure(tree, result)?;
        }
        run.wait_for_receipts().await?;
        for (tree, indexes) in run.cursor.rejected_ranges {
            run.report.omissions.push(RelogOmission::InvalidSignature { tree, indexes });
        }
        Ok(run.report)
    }

    /// Returns a time before which no copy was logged, unless no tree has entries that can be read.
    async fn find_earliest_end_time(&self, certified: &CertifiedTrees) -> Option<MissionTime> {
        let trees = certified.trees.iter().filter(|tree| tree.size > 0 && **tree != certified.anchor);
        let batches = join_all(trees.map(|tree| self.read_branch_entries(*tree, tree.size - 1, 1))).await;
        let end_time = batches.into_iter().flatten().map(|batch| batch.leaves[0].time).min()?;
        Some(MissionTime(end_time.0.saturating_sub(MAX_CLOCK_DIFFERENCE_MS)))
    }

    /// Returns whether the anchor and every tree are proven to be prefixes of the largest of them.
    async fn is_single_branch(&self, certified: &CertifiedTrees) -> bool {
        let trees = [&certified.trees[..], &[certified.anchor]].concat();
        let largest = *trees.iter().max_by_key(|tree| tree.size).unwrap_or(&certified.anchor);
        for tree in trees {
            if !self.find_first_new_index(tree, &[largest]).await.is_ok_and(|index| index == tree.size) {
                return false;
            }
        }
        true
    }

    /// Collects the trees of `log` until every holder has answered, for at most the request timeout.
    async fn wait_for_holders(
        &self,
        log: LogId,
        omissions: &mut Vec<RelogOmission>,
    ) -> Result<CertifiedTrees, ClientError> {
        let session = self.get_session();
        let deadline = Instant::now() + session.get_timeouts().request;
        let mut earlier_trees = Vec::new();
        loop {
            let mut certified = self.collect_certified_trees(log).await?;
            earlier_trees.retain(|tree| !certified.trees.contains(tree));
            certified.trees.append(&mut earlier_trees);
            let is_retired = session.get_head().state.registry.is_center_retired(log.center);
            *omissions = match certified.check_complete() {
                Err(error) => vec![RelogOmission::IncompleteList(error)],
                Ok(()) if session.has_forked(log) && !is_retired => {
                    certified.unread_validators.iter().copied().map(RelogOmission::UnreadValidator).collect()
                }
                Ok(()) => Vec::new(),
            };
            if omissions.is_empty() || Instant::now() >= deadline {
                return Ok(certified);
            }
            earlier_trees = certified.trees;
            sleep(RETRY_DELAY).await;
        }
    }
}

impl RelogRun<'_> {
    /// A branch that cannot be read does not keep the others from being copied.
    fn record_read_failure(&mut self, tree: Checkpoint, result: Result<(), RelogError>) -> Result<(), RelogError> {
        let Err(RelogError::Client(cause)) = result else { return result };
        self.report.omissions.push(RelogOmission::UnreadBranch { tree, cause });
        Ok(())
    }

    /// Continues where `tree` leaves the anchor and everything that has been copied.
    async fn copy_tree(&mut self, tree: Checkpoint, anchor: Checkpoint) -> Result<(), RelogError> {
        let mut first_index = self.client.find_first_new_index(tree, &[anchor]).await?;
        for prefix in &self.cursor.prefixes {
            if first_index == tree.size {
                break;
            }
            match self.client.find_first_new_index(tree, &[*prefix]).await {
                Ok(index) => first_index = first_index.max(index),
                Err(error) if error.is_retryable() => return Err(error.into()),
                // No center holds that prefix any more. What `tree` shares with it gets a second copy.
                Err(_) => {}
            }
        }
        self.copy_range(tree, first_index..tree.size, true).await
    }

    /// With `extends_prefix`, the cursor covers the entries of `tree` before `indexes`, and none of `indexes`.
    async fn copy_range(
        &mut self,
        tree: Checkpoint,
        indexes: Range<u64>,
        extends_prefix: bool,
    ) -> Result<(), RelogError> {
        let prefix_count = self.cursor.prefixes.len();
        let mut index = indexes.start;
        while index < indexes.end {
            let SignedBranchBatch { mut entries, prefix } =
                self.client.read_signed_entries(tree, index, &self.registries).await?;
            let batch_indexes = index..prefix.size.min(indexes.end);
            entries.truncate((batch_indexes.end - index) as usize);
            if extends_prefix {
                self.cursor.prefixes.truncate(prefix_count);
                self.cursor.prefixes.push(prefix);
            }
            self.cursor.record_rejections(tree, &batch_indexes, &entries);
            index = batch_indexes.end;
            let signed_entries = batch_indexes.clone().zip(entries).filter_map(|(index, entry)| Some((index, entry?)));
            let new_entries = signed_entries.filter(|(index, entry)| !self.logged_copies.take_copy(*index, entry));
            let new_entries = new_entries.map(|(_, entry)| entry).collect();
            self.store_batch(tree, batch_indexes, new_entries)?;
            self.wait_for_receipts().await?;
        }
        Ok(())
    }

    /// Stores the copies and the cursor in one commit.
    fn store_batch(
        &mut self,
        tree: Checkpoint,
        indexes: Range<u64>,
        mut entries: Vec<Entry>,
    ) -> Result<(), OutboxError> {
        let signed_count = entries.len();
        entries.retain(|entry| !entry.is_control());
        let entry_count = entries.len();
        self.report.copied_count += entry_count as u64;
        self.report.skipped_count += (signed_count - entry_count) as u64;
        if entry_count > 0 {
            let marker = RelogMarker { tree, first_index: indexes.start, end_index: indexes.end, entry_count };
            entries.insert(0, marker.create_entry());
        }
        let cursor = codec::encode_versioned(CURSOR_FORMAT_VERSION, &self.cursor);
        let (result, _) = self.outbox.update_contents(|contents| {
            contents.append_entries(entries)?;
            contents.set_metadata(CURSOR_KEY, Some(cursor));
            Ok(())
        });
        result
    }

    async fn wait_for_receipts(&self) -> Result<(), RelogError> {
        // The first timeout causes the change to another center.
        let receipt_timeout = self.client.get_session().get_timeouts().request.saturating_mul(3);
        let result = timeout(receipt_timeout, self.outbox.wait_until_acknowledged()).await;
        Ok(result.map_err(|_| RelogError::ReceiptTimeout(receipt_timeout))??)
    }
}
