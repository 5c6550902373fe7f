//! Keeps one search index per log up to date.

use crate::blocking::run_blocking;
use crate::branch_indexer::BranchIndexer;
use crate::error::{ApiError, ApiResult};
use crate::readable_prefix::find_unavailable_end;
use crate::search_retention::{ReadableSizes, SearchRetention, measure_free_fraction};
use futures::FutureExt;
use orbital_client::{Client, ClientError, EntryLocation, Refusal};
use orbital_net::ledger::MAX_BATCH_ENTRY_COUNT;
use orbital_protocol::{Hash, LogId, codec};
use orbital_search::{DEFAULT_BLOCK_SIZE, Filter, Order, SearchError, SearchIndex};
use parking_lot::Mutex;
use std::{
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout_at};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const IDLE_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a search waits for the index.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// While the log has no further entry, the end of the index is compared with it at this interval.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
const AVAILABILITY_INTERVAL: Duration = Duration::from_secs(5);
const MAX_SKIPPED_ENTRY_COUNT: u64 = 256 * DEFAULT_BLOCK_SIZE;
const MAX_PLANNED_MATCH_COUNT: usize = 64;

#[derive(Debug, thiserror::Error)]
pub(crate) enum IndexerError {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Search(#[from] SearchError),
}

pub(crate) enum SubscriptionRead {
    /// The index cannot tell.
    Scan,
    /// The index will soon be further than the subscriber.
    Wait,
    /// No earlier entry matches.
    Range { first_index: u64, entry_count: u32 },
}

pub(crate) struct Coverage {
    /// The index holds every ground-final or root-final entry below this size.
    pub indexed_size: u64,
    /// The center has lost, or withholds, the entries from here on. `state` is then [`IndexState::Stalled`].
    pub unavailable_index: Option<u64>,
    pub state: IndexState,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IndexState {
    Current,
    CatchingUp {
        log_size: u64,
    },
    /// The center does not answer, has forked or withholds entries.
    Stalled,
}

/// Returns the number of entries that were ground-final or root-final before the call, or `known_size` if that is more.
pub(crate) async fn fetch_log_size(client: &Client, log: LogId, known_size: u64) -> Result<u64, ClientError> {
    let state = client.get_session().get_root_log(log).ok_or(ClientError::UnknownCenter(log.center))?;
    let known_size = known_size.max(state.get_size());
    if !state.status.is_active() || client.get_session().get_evidence(log).is_some() {
        return Ok(known_size);
    }
    Ok(client.find_last_entry(log, known_size).await?.map_or(known_size, |last| last.entry.index + 1))
}

pub(crate) struct Indexer {
    pub index: SearchIndex,
    pub log: LogId,
    pub branches: Arc<BranchIndexer>,
    /// The entries below this index are outside the retention.
    first_retained_index: AtomicU64,
    /// Whether the last attempt to release a block failed.
    has_release_failed: AtomicBool,
    /// Whether the log has been seen to hold the tree of the index, since the start and since the last failure.
    is_confirmed: AtomicBool,
    /// The first index of the lowest block that a query found corrupt, or `u64::MAX`.
    repair_index: AtomicU64,
    /// Whether the last attempt to extend the index failed.
    is_stalled: AtomicBool,
    /// The center has lost, or withholds, the indexed root-final entries from here on.
    unavailable_index: Mutex<Option<u64>>,
}

impl Indexer {
    /// Opens the index of `log` and follows the log in the background.
    pub fn start(
        client: Client,
        directory: &Path,
        retention: SearchRetention,
        log: LogId,
    ) -> Result<Arc<Self>, SearchError> {
        let name = format!("{}-{}", log.center, log.epoch);
        let directory = directory.join(&name);
        let mut index = open_index(&directory, DEFAULT_BLOCK_SIZE, compute_log_hash(&client, log))?;
        let genesis_hash = client.get_session().get_context().genesis_hash;
        if let Some(archive_directory) = retention.select_archive(&name, genesis_hash, index.has_archived_block()) {
            index = index.with_archive(archive_directory);
        }
        let indexer = Arc::new(Self {
            index,
            first_retained_index: 0.into(),
            has_release_failed: false.into(),
            log,
            branches: BranchIndexer::start(client.clone(), directory.clone(), log),
            is_confirmed: false.into(),
            repair_index: u64::MAX.into(),
            is_stalled: false.into(),
            unavailable_index: Mutex::default(),
        });
        tokio::spawn(Arc::clone(&indexer).follow_availability(client.clone()));
        tokio::spawn(Arc::clone(&indexer).follow_retention(client.clone(), retention, directory));
        tokio::spawn(Arc::clone(&indexer).follow_log(client));
        Ok(indexer)
    }

    /// Waits, for a limited time, until the index holds every entry that was ground-final before the call.
    pub async fn wait_until_current(&self, client: &Client) -> Coverage {
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        let log_size = timeout_at(deadline, fetch_log_size(client, self.log, self.get_valid_size(client))).await;
        loop {
            let indexed_size = self.get_valid_size(client);
            let is_contested = client.get_session().is_contested(self.log);
            let unavailable_index = *self.unavailable_index.lock();
            let state = match log_size {
                _ if unavailable_index.is_some() => IndexState::Stalled,
                _ if is_contested => self.branches.get_state(client),
                Ok(Ok(log_size)) if indexed_size >= log_size && self.needs_comparison(indexed_size) => {
                    IndexState::CatchingUp { log_size }
                }
                Ok(Ok(log_size)) if indexed_size >= log_size => self.branches.get_state(client),
                Ok(Ok(log_size)) if !self.is_stalled.load(Ordering::Relaxed) => IndexState::CatchingUp { log_size },
                _ => IndexState::Stalled,
            };
            if !matches!(state, IndexState::CatchingUp { .. }) || Instant::now() >= deadline {
                let state = if is_contested { IndexState::Stalled } else { state };
                return Coverage { indexed_size, unavailable_index, state };
            }
            sleep(CATCH_UP_POLL_INTERVAL).await;
        }
    }

    /// Queries the index, which must still hold `indexed_size` entries. A corrupt block is scheduled for repair.
    /// It waits for the disk.
    pub fn find_entries(
        &self,
        filter: &Filter,
        indexes: Range<u64>,
        order: Order,
        limit: usize,
        indexed_size: u64,
    ) -> ApiResult<Vec<u64>> {
        let size_before = self.index.get_size();
        let result = self.index.find_entries(filter, indexes, order, limit);
        if let Err(SearchError::CorruptBlock { first_index, .. }) = result {
            self.repair_index.fetch_min(first_index, Ordering::Relaxed);
        }
        if size_before.min(self.index.get_size()) < indexed_size {
            return Err(ApiError::from_temporary_failure("the search index is being repaired"));
        }
        Ok(result?)
    }

    /// Returns the number of indexed entries, without those that may belong to a branch that lost. An epoch can be cut
    /// off, and be ruled to end on another branch, without any evidence of a fork.
    fn get_valid_size(&self, client: &Client) -> u64 {
        let may_have_branches = client.get_session().may_have_branches(self.log);
        self.limit_to_available(if may_have_branches { self.index.get_final_size() } else { self.index.get_size() })
    }

    /// Returns how many of the first `size` indexed entries the center is not known to have lost.
    pub fn limit_to_available(&self, size: u64) -> u64 {
        self.unavailable_index.lock().map_or(size, |index| index.min(size))
    }

    async fn follow_availability(self: Arc<Self>, client: Client) {
        loop {
            let previous_result = *self.unavailable_index.lock();
            if let Ok(index) =
                find_unavailable_end(&client, self.log, self.index.get_final_size(), previous_result).await
            {
                *self.unavailable_index.lock() = index;
            }
            sleep(AVAILABILITY_INTERVAL).await;
        }
    }

    async fn follow_retention(self: Arc<Self>, client: Client, retention: SearchRetention, directory: PathBuf) {
        let retained_count = retention.entry_count.unwrap_or(SearchRetention::DEFAULT_ENTRY_COUNT);
        let mut sizes = ReadableSizes::default();
        loop {
            let head = client.get_session().get_head();
            let is_readable = |location| client.read_entries(location, 1).map(|result| result.is_ok());
            let first_index = sizes.find_first_index(&head.state, self.log, retained_count, is_readable).await;
            let indexes = self.index.get_first_index()..self.index.get_size();
            let keeps_all = first_index == 0
                || retention.keeps_older_entries(indexes, first_index, measure_free_fraction(&directory));
            self.first_retained_index.store(if keeps_all { 0 } else { first_index }, Ordering::Relaxed);
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Returns whether the first `size` entries of the index may be of another branch than the log's.
    fn needs_comparison(&self, size: u64) -> bool {
        size > self.index.get_final_size() && !self.is_confirmed.load(Ordering::Relaxed)
    }

    async fn follow_log(self: Arc<Self>, client: Client) {
        let mut comparison_time = Instant::now();
        loop {
            let result = self.index_next_batch(&client, &mut comparison_time).await;
            let was_stalled = self.is_stalled.swap(result.is_err(), Ordering::Relaxed);
            let delay = result.unwrap_or_else(|error| {
                self.is_confirmed.store(false, Ordering::Relaxed);
                if matches!(error, IndexerError::Search(_)) && !was_stalled {
                    tracing::warn!(log = %self.log, %error, "cannot write the search index");
                } else {
                    tracing::debug!(log = %self.log, %error, "indexing paused");
                }
                RETRY_INTERVAL
            });
            sleep(delay).await;
        }
    }

    /// Returns how long to wait before the next batch. `comparison_time` is when the log last matched the index.
    async fn index_next_batch(
        self: &Arc<Self>,
        client: &Client,
        comparison_time: &mut Instant,
    ) -> Result<Duration, IndexerError> {
        let repair_index = self.repair_index.swap(u64::MAX, Ordering::Relaxed);
        if let Some(indexes) = self.index.find_archived_block(repair_index) {
            self.repair_archived_block(client, indexes).await?;
        } else if repair_index != u64::MAX && repair_index >= self.index.get_first_index() {
            self.index.truncate_entries(repair_index)?;
        }
        self.apply_retention().await?;
        let size = self.index.get_size();
        let is_due = size > self.index.get_final_size() && comparison_time.elapsed() >= COMPARISON_INTERVAL;
        if is_due || self.needs_comparison(size) {
            if !self.compare_with_log(client).await? {
                return self.remove_other_branch();
            }
            self.is_confirmed.store(true, Ordering::Relaxed);
            *comparison_time = Instant::now();
        }
        let state = client.get_session().get_root_log(self.log).ok_or(ClientError::UnknownCenter(self.log.center))?;
        if !state.status.is_active() && size >= state.get_size() {
            return Ok(RETRY_INTERVAL);
        }
        let max_count = self.index.count_block_remainder().min(MAX_BATCH_ENTRY_COUNT.into()) as u32;
        let batch = match client.read_entries(EntryLocation { log: self.log, index: size }, max_count).await {
            Err(ClientError::EntryNotFound(_) | ClientError::Refused(Refusal::Pending)) if size >= state.get_size() => {
                return Ok(IDLE_INTERVAL);
            }
            result => result?,
        };
        let [start_root, end_root] = batch.compute_roots();
        if size > self.index.get_first_index() && self.index.get_root() != Some(start_root) {
            return self.remove_other_branch();
        }
        let tree_size = batch.certificate.get_checkpoint().size;
        let indexer = Arc::clone(self);
        run_blocking(move || indexer.index.append_tree_leaves(&batch.leaves, batch.root_final_size, Some(end_root)))
            .await?;
        self.is_confirmed.store(true, Ordering::Relaxed);
        *comparison_time = Instant::now();
        Ok(if self.index.get_size() >= tree_size { POLL_INTERVAL } else { Duration::ZERO })
    }

    /// A failed release stops no indexing, and is repeated.
    async fn apply_retention(self: &Arc<Self>) -> Result<(), IndexerError> {
        let first_index = self.first_retained_index.load(Ordering::Relaxed);
        if first_index == 0 {
            return Ok(());
        }
        self.index.skip_to_block(first_index)?;
        let indexer = Arc::clone(self);
        let result = run_blocking(move || indexer.index.release_oldest_block(first_index)).await;
        let had_failed = self.has_release_failed.swap(result.is_err(), Ordering::Relaxed);
        match result {
            Err(SearchError::CorruptBlock { first_index, .. }) => self.index.truncate_entries(first_index)?,
            Err(error) if !had_failed => tracing::warn!(log = %self.log, %error, "cannot release an old search block"),
            _ => {}
        }
        Ok(())
    }

    async fn repair_archived_block(self: &Arc<Self>, client: &Client, indexes: Range<u64>) -> Result<(), IndexerError> {
        let mut leaves = Vec::new();
        while let index = indexes.start + leaves.len() as u64
            && index < indexes.end
        {
            let max_count = (indexes.end - index).min(MAX_BATCH_ENTRY_COUNT.into()) as u32;
            leaves.extend(client.read_entries(EntryLocation { log: self.log, index }, max_count).await?.leaves);
        }
        let indexer = Arc::clone(self);
        Ok(run_blocking(move || indexer.index.replace_archived_block(indexes.start, &leaves)).await?)
    }

    /// Returns which entries a subscriber at `index` with `filter` must read next. It waits for the disk.
    pub fn plan_subscription_read(&self, filter: &Filter, index: u64, anchor_size: u64) -> SubscriptionRead {
        // The last entry may close the epoch, so it is always read.
        let end_index = self.limit_to_available(self.index.get_final_size()).saturating_sub(1);
        if self.is_stalled.load(Ordering::Relaxed) || self.index.may_omit_match(filter, index) {
            return SubscriptionRead::Scan;
        }
        if index >= end_index {
            let is_index_closer = index.saturating_sub(end_index) < anchor_size.saturating_sub(index);
            let may_advance = self.unavailable_index.lock().is_none();
            return if is_index_closer && may_advance { SubscriptionRead::Wait } else { SubscriptionRead::Scan };
        }
        // One call scans a bounded number of blocks, so that the subscriber sees progress.
        let end_index = end_index.min(index + MAX_SKIPPED_ENTRY_COUNT);
        let max_count = u64::from(MAX_BATCH_ENTRY_COUNT);
        let Ok(matches) =
            self.find_entries(filter, index..end_index, Order::Ascending, MAX_PLANNED_MATCH_COUNT, end_index)
        else {
            return SubscriptionRead::Scan;
        };
        let first_index = matches.first().copied().unwrap_or(end_index);
        let last_index = matches.iter().copied().rfind(|index| *index < first_index + max_count).unwrap_or(first_index);
        let is_dense = matches.len() == MAX_PLANNED_MATCH_COUNT && matches.last() == Some(&last_index);
        let entry_count = if is_dense { max_count } else { last_index + 1 - first_index };
        SubscriptionRead::Range { first_index, entry_count: entry_count as u32 }
    }

    /// Returns whether the final entries of the log include the tree of the index, which is not empty.
    async fn compare_with_log(&self, client: &Client) -> Result<bool, IndexerError> {
        let last = EntryLocation { log: self.log, index: self.index.get_size() - 1 };
        let may_have_branches = client.get_session().may_have_branches(self.log);
        if may_have_branches && last.index >= client.get_session().get_root_final_size(self.log) {
            return Ok(false);
        }
        let batch = match client.read_entries(last, 1).await {
            // The end of the log is lost. Its start can be indexed again under an older anchor.
            Err(ClientError::Refused(Refusal::Unavailable)) if may_have_branches => return Ok(false),
            Err(ClientError::EntryNotFound(_) | ClientError::Forked(_) | ClientError::Orphaned(_)) => return Ok(false),
            result => result?,
        };
        let [_, root] = batch.compute_roots();
        if self.index.get_root() != Some(root) {
            return Ok(false);
        }
        self.index.append_tree_leaves(&[], batch.root_final_size, Some(root))?;
        Ok(true)
    }

    /// Keeps the root-final entries, unless the index has no others, and so is not of this log at all.
    fn remove_other_branch(&self) -> Result<Duration, IndexerError> {
        let final_size = self.index.get_final_size();
        self.index.truncate_entries(if final_size < self.index.get_size() { final_size } else { 0 })?;
        Ok(Duration::ZERO)
    }
}

/// Returns the identity of the index of `log`, for [`SearchIndex::open`].
pub(crate) fn compute_log_hash(client: &Client, log: LogId) -> Hash {
    codec::hash_value("orbital/1/search-index", &(client.get_session().get_context().genesis_hash, log))
}

/// Blocks that name no tree may be of any branch, whatever their `final_size` says, so they are indexed again.
fn open_index(directory: &Path, block_size: u64, log_hash: Hash) -> Result<SearchIndex, SearchError> {
    let index = SearchIndex::open(directory, block_size, log_hash)?;
    if index.get_root().is_none() {
        index.truncate_entries(0)?;
    }
    Ok(index)
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_fixtures::TestFleet;
    use orbital_protocol::{Entry, MissionTime};

    /// Release 59c83e23 wrote its blocks without a root.
    #[test]
    fn keep_only_blocks_that_name_their_tree() {
        for (root, expected_size) in [(None, 0), (Some(Hash::default()), 1)] {
            let directory = tempfile::tempdir().unwrap();
            let leaves = [TestFleet::create_leaf(MissionTime::ZERO, Entry::Closing)];
            SearchIndex::open(directory.path(), 1, Hash::default())
                .unwrap()
                .append_tree_leaves(&leaves, 1, root)
                .unwrap();
            assert_eq!(open_index(directory.path(), 1, Hash::default()).unwrap().get_size(), expected_size);
        }
    }
}
