//! Keeps one search index per log up to date.

use crate::branch_indexer::BranchIndexer;
use crate::error::{ApiError, ApiResult};
use orbital_client::{Client, ClientError, EntryLocation, Refusal};
use orbital_net::ledger::MAX_BATCH_ENTRY_COUNT;
use orbital_protocol::LogId;
use orbital_search::{DEFAULT_BLOCK_SIZE, Filter, Order, SearchError, SearchIndex};
use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::{
    task::block_in_place,
    time::{Instant, sleep, timeout_at},
};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const IDLE_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a search waits for the index.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Marks an index from which the entries of a lost branch have been removed.
const FORK_MARKER_FILE: &str = "fork-resolved";

#[derive(Debug, thiserror::Error)]
pub(crate) enum IndexerError {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Search(#[from] SearchError),
}

pub(crate) struct Coverage {
    /// The index holds every ground-final or root-final entry below this size.
    pub indexed_size: u64,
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
    fork_marker_path: PathBuf,
    /// The first index of the lowest block that a query found corrupt, or `u64::MAX`.
    repair_index: AtomicU64,
    /// Whether the last attempt to extend the index failed.
    is_stalled: AtomicBool,
}

impl Indexer {
    /// Opens the index of `log` and follows the log in the background.
    pub fn start(client: Client, directory: &Path, log: LogId) -> Result<Arc<Self>, SearchError> {
        let directory = directory.join(format!("{}-{}", log.center, log.epoch));
        let indexer = Arc::new(Self {
            index: SearchIndex::open(&directory, DEFAULT_BLOCK_SIZE)?,
            log,
            branches: BranchIndexer::start(client.clone(), directory.clone(), log),
            fork_marker_path: directory.join(FORK_MARKER_FILE),
            repair_index: u64::MAX.into(),
            is_stalled: false.into(),
        });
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
            let state = match log_size {
                _ if is_contested => self.branches.get_state(client),
                Ok(Ok(log_size)) if indexed_size >= log_size => self.branches.get_state(client),
                Ok(Ok(log_size)) if !self.is_stalled.load(Ordering::Relaxed) => IndexState::CatchingUp { log_size },
                _ => IndexState::Stalled,
            };
            if !matches!(state, IndexState::CatchingUp { .. }) || Instant::now() >= deadline {
                return Coverage { indexed_size, state: if is_contested { IndexState::Stalled } else { state } };
            }
            sleep(CATCH_UP_POLL_INTERVAL).await;
        }
    }

    /// Queries the index, which must still hold `indexed_size` entries. A corrupt block is scheduled for repair.
    pub fn find_entries(
        &self,
        filter: &Filter,
        indexes: Range<u64>,
        order: Order,
        limit: usize,
        indexed_size: u64,
    ) -> ApiResult<Vec<u64>> {
        let size_before = self.index.get_size();
        let result = block_in_place(|| self.index.find_entries(filter, indexes, order, limit));
        if let Err(SearchError::CorruptBlock { first_index, .. }) = result {
            self.repair_index.fetch_min(first_index, Ordering::Relaxed);
        }
        if size_before.min(self.index.get_size()) < indexed_size {
            return Err(ApiError::from_temporary_failure("the search index is being repaired"));
        }
        Ok(result?)
    }

    /// Returns the number of indexed entries, without those that may belong to a branch that lost.
    fn get_valid_size(&self, client: &Client) -> u64 {
        if self.may_hold_lost_branch(client) { self.index.get_final_size() } else { self.index.get_size() }
    }

    /// An epoch can be cut off, and be ruled to end on another branch, without any evidence of a fork.
    fn may_hold_lost_branch(&self, client: &Client) -> bool {
        client.get_session().may_have_branches(self.log) && !self.fork_marker_path.exists()
    }

    async fn follow_log(self: Arc<Self>, client: Client) {
        loop {
            let result = self.index_next_batch(&client).await;
            self.is_stalled.store(result.is_err(), Ordering::Relaxed);
            let delay = result.unwrap_or_else(|error| {
                tracing::debug!(log = %self.log, %error, "indexing paused");
                RETRY_INTERVAL
            });
            sleep(delay).await;
        }
    }

    /// Returns how long to wait before the next batch.
    async fn index_next_batch(&self, client: &Client) -> Result<Duration, IndexerError> {
        let state = client.get_session().get_root_log(self.log).ok_or(ClientError::UnknownCenter(self.log.center))?;
        if !state.status.is_active() && self.may_hold_lost_branch(client) {
            self.index.truncate_entries(self.index.get_final_size())?;
            let path = self.fork_marker_path.clone();
            fs::write(&path, []).map_err(|cause| SearchError::Io { path, cause })?;
        }
        let repair_index = self.repair_index.swap(u64::MAX, Ordering::Relaxed);
        if repair_index != u64::MAX {
            self.index.truncate_entries(repair_index)?;
        }
        let start = EntryLocation { log: self.log, index: self.index.get_size() };
        if !state.status.is_active() && start.index >= state.get_size() {
            return Ok(RETRY_INTERVAL);
        }
        let batch = match client.read_entries(start, MAX_BATCH_ENTRY_COUNT).await {
            Err(ClientError::EntryNotFound(_) | ClientError::Refused(Refusal::Pending))
                if start.index >= state.get_size() =>
            {
                return Ok(IDLE_INTERVAL);
            }
            result => result?,
        };
        // Once a fork is known, the earlier entries may not be on the branch that this batch extends.
        let is_undisputed = client.get_session().get_evidence(self.log).is_none() || self.fork_marker_path.exists();
        let final_size = if is_undisputed { batch.root_final_size } else { self.index.get_final_size() };
        block_in_place(|| self.index.append_leaves(&batch.leaves, final_size))?;
        let is_current = self.index.get_size() >= batch.certificate.get_checkpoint().size;
        Ok(if is_current { POLL_INTERVAL } else { Duration::ZERO })
    }
}
