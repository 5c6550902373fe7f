//! Keeps one search index per log up to date.

use orbital_client::{Client, ClientError, EntryLocation, Refusal};
use orbital_net::ledger::MAX_BATCH_ENTRY_COUNT;
use orbital_protocol::{EpochStatus, LogId};
use orbital_search::{DEFAULT_BLOCK_SIZE, SearchError, SearchIndex};
use std::{
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tokio::task::block_in_place;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const IDLE_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Marks an index from which the entries of a lost branch have been removed.
const FORK_MARKER_FILE: &str = "fork-resolved";

#[derive(Debug, thiserror::Error)]
enum IndexerError {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Search(#[from] SearchError),
}

pub(crate) struct Indexer {
    pub index: SearchIndex,
    pub log: LogId,
    fork_marker_path: PathBuf,
    /// The first index of the lowest block that a query found corrupt, or `u64::MAX`.
    repair_index: AtomicU64,
}

impl Indexer {
    /// Opens the index of `log` and follows the log in the background.
    pub fn start(client: Client, directory: &Path, log: LogId) -> Result<Arc<Self>, SearchError> {
        let directory = directory.join(format!("{}-{}", log.center, log.epoch));
        let indexer = Arc::new(Self {
            index: SearchIndex::open(&directory, DEFAULT_BLOCK_SIZE)?,
            log,
            fork_marker_path: directory.join(FORK_MARKER_FILE),
            repair_index: u64::MAX.into(),
        });
        tokio::spawn(Arc::clone(&indexer).follow_log(client));
        Ok(indexer)
    }

    /// Has the index rebuilt from the block that `error` names.
    pub fn request_repair(&self, error: &SearchError) {
        if let SearchError::CorruptBlock { first_index, .. } = error {
            self.repair_index.fetch_min(*first_index, Ordering::Relaxed);
        }
    }

    async fn follow_log(self: Arc<Self>, client: Client) {
        loop {
            let delay = self.index_next_batch(&client).await.unwrap_or_else(|error| {
                tracing::debug!(log = %self.log, %error, "indexing paused");
                RETRY_INTERVAL
            });
            tokio::time::sleep(delay).await;
        }
    }

    /// Returns how long to wait before the next batch.
    async fn index_next_batch(&self, client: &Client) -> Result<Duration, IndexerError> {
        let head = client.get_session().get_head();
        let state = head.state.chain.logs.get(&self.log).ok_or(ClientError::UnknownCenter(self.log.center))?;
        // Whatever was indexed before the epoch closed may belong to a branch that lost.
        let may_have_lost =
            matches!(state.status, EpochStatus::Forked { .. }) || self.index.get_size() > state.get_size();
        if !state.status.is_active() && may_have_lost && !self.fork_marker_path.exists() {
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
            Err(ClientError::EntryNotFound(_) | ClientError::Refused(Refusal::Pending)) => return Ok(IDLE_INTERVAL),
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
