//! Lets a follower with an archive continue after a restart.

use super::{CommandFollower, LogProgress};
use crate::ClientError;
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use orbital_history::{CatalogCheckpoint, CommandCatalog};
use orbital_protocol::*;
use std::time::Duration;

/// A read that has got no page for this long no longer counts as catching up.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(BorshSerialize, BorshDeserialize)]
pub struct FollowerCheckpoint {
    genesis_hash: Hash,
    /// For each log, the last entry up to which all were root-final, with its hash.
    last_entries: Vec<(EntryLocation, Hash)>,
    catalog: CatalogCheckpoint,
}

impl CommandFollower {
    /// `catalog` is the result of [`Self::lock_catalog`].
    pub fn create_checkpoint(&self, catalog: &CommandCatalog) -> FollowerCheckpoint {
        let get_last_entry = |(log, progress): (&LogId, &LogProgress)| {
            Some((EntryLocation { log: *log, index: progress.final_index.checked_sub(1)? }, progress.last_final_hash?))
        };
        FollowerCheckpoint {
            genesis_hash: self.client.get_session().get_context().genesis_hash,
            last_entries: self.logs.lock().iter().filter_map(get_last_entry).collect(),
            catalog: catalog.create_checkpoint(),
        }
    }

    /// Returns how many root-final entries this process has read, which a checkpoint would spare the next one.
    pub fn count_final_entries(&self) -> usize {
        self.logs.lock().values().map(|progress| progress.final_entry_count).sum()
    }

    /// Returns false if `checkpoint` is of another fleet. Call it before the first read.
    pub async fn restore_checkpoint(&self, checkpoint: FollowerCheckpoint) -> bool {
        if checkpoint.genesis_hash != self.client.get_session().get_context().genesis_hash {
            return false;
        }
        self.catalog.lock().await.restore_checkpoint(checkpoint.catalog);
        for (EntryLocation { log, index }, hash) in checkpoint.last_entries {
            let progress = LogProgress {
                has_start_index: true,
                next_index: index + 1,
                final_index: index + 1,
                last_final_hash: Some(hash),
                needs_comparison: true,
                ..LogProgress::default()
            };
            self.logs.lock().insert(log, progress);
        }
        true
    }

    /// Forgets every entry, so that the next read starts at index 0. `clear_archive` runs while nothing uses the catalog.
    pub async fn clear_entries(&self, clear_archive: impl FnOnce()) {
        let read_locks = Vec::from_iter(self.logs.lock().values().map(|progress| progress.read_lock.clone()));
        let _guards = join_all(read_locks.into_iter().map(|lock| lock.lock_owned())).await;
        let mut catalog = self.catalog.lock().await;
        catalog.clear_entries();
        clear_archive();
        for progress in self.logs.lock().values_mut() {
            *progress = LogProgress { read_lock: progress.read_lock.clone(), ..LogProgress::default() };
        }
    }

    /// Returns the time up to which the logs that are still catching up have been read, if there are any.
    pub fn find_backlog_time(&self) -> Option<MissionTime> {
        let now = self.client.get_time();
        let logs = self.logs.lock();
        let backlogs = logs.values().filter_map(|progress| progress.backlog);
        backlogs.filter(|(_, read_at)| now.saturating_sub(*read_at) < BACKLOG_TIMEOUT).map(|(time, _)| time).min()
    }

    /// Marks the archive as damaged unless `log` has the last entry of the checkpoint.
    pub(super) async fn compare_checkpoint(&self, log: LogId) -> Result<(), ClientError> {
        let (index, hash) = match self.logs.lock().get(&log) {
            Some(progress) if progress.needs_comparison => (progress.final_index - 1, progress.last_final_hash),
            _ => return Ok(()),
        };
        let is_equal = match self.client.get_entry(EntryLocation { log, index }, None).await {
            Err(ClientError::EntryNotFound(_) | ClientError::Orphaned(_)) => false,
            result => Some(orbital_merkle::hash_leaf(&result?.proof.leaf_bytes)) == hash,
        };
        if !is_equal {
            self.catalog.lock().await.get_archive().into_iter().for_each(|archive| archive.mark_damaged());
        }
        self.logs.lock().entry(log).or_default().needs_comparison = false;
        Ok(())
    }
}
