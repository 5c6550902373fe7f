//! Indexes the contested and orphaned entries of one log, in one index per branch.

use crate::blocking::run_blocking;
use crate::error::ApiResult;
use crate::indexer::{IndexState, IndexerError};
use orbital_client::{CertifiedTrees, Client, LogBranch};
use orbital_net::ledger::MAX_BATCH_ENTRY_COUNT;
use orbital_protocol::{Checkpoint, LogId};
use orbital_search::{DEFAULT_BLOCK_SIZE, Filter, Order, SearchError, SearchIndex};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio::time::sleep;

const DIRECTORY_PREFIX: &str = "branch-";
const POLL_INTERVAL: Duration = Duration::from_secs(1);

struct BranchIndex {
    branch: LogBranch,
    /// Its entry 0 is the one at `branch.first_index`.
    index: SearchIndex,
    /// The first offset of the lowest block that a query found corrupt, or `u64::MAX`.
    repair_offset: AtomicU64,
}

impl BranchIndex {
    fn get_end_index(&self) -> u64 {
        self.branch.first_index + self.index.get_size()
    }

    async fn index_entries(self: Arc<Self>, client: &Client) -> Result<(), IndexerError> {
        let repair_offset = self.repair_offset.swap(u64::MAX, Ordering::Relaxed);
        if repair_offset != u64::MAX {
            self.index.truncate_entries(repair_offset)?;
        }
        while self.get_end_index() < self.branch.tree.size {
            let batch =
                client.read_branch_entries(self.branch.tree, self.get_end_index(), MAX_BATCH_ENTRY_COUNT).await?;
            let branch_index = Arc::clone(&self);
            run_blocking(move || branch_index.index.append_leaves(&batch.leaves, 0)).await?;
        }
        Ok(())
    }
}

#[derive(Default)]
struct KnownBranches {
    /// The anchor with which the branches were compared.
    anchor: Option<Checkpoint>,
    indexes: Vec<Arc<BranchIndex>>,
    /// Whether too few validators answer, or a branch cannot be read.
    is_stalled: bool,
}

pub(crate) struct BranchIndexer {
    log: LogId,
    directory: PathBuf,
    known: Mutex<KnownBranches>,
}

impl BranchIndexer {
    pub fn start(client: Client, directory: PathBuf, log: LogId) -> Arc<Self> {
        let indexer = Arc::new(Self { log, directory, known: Mutex::default() });
        tokio::spawn(Arc::clone(&indexer).follow_branches(client));
        indexer
    }

    /// Returns whether the log can have acknowledged entries outside its anchor's branch.
    pub fn may_have_entries(&self, client: &Client) -> bool {
        client.get_session().may_have_branches(self.log)
    }

    pub fn get_state(&self, client: &Client) -> IndexState {
        if !self.may_have_entries(client) {
            return IndexState::Current;
        }
        let anchor = client.get_session().get_root_log(self.log).unwrap_or_default().get_checkpoint(self.log);
        let known = self.known.lock();
        let unfinished = known.indexes.iter().find(|index| index.get_end_index() < index.branch.tree.size);
        match unfinished {
            _ if known.is_stalled => IndexState::Stalled,
            _ if known.anchor != Some(anchor) => IndexState::CatchingUp { log_size: anchor.size },
            Some(index) => IndexState::CatchingUp { log_size: index.branch.tree.size },
            None => IndexState::Current,
        }
    }

    /// Returns up to `limit` matches per branch, each with its branch's tree. It waits for the disk.
    pub fn find_entries(
        &self,
        filter: &Filter,
        indexes: &Range<u64>,
        order: Order,
        limit: usize,
    ) -> ApiResult<Vec<(u64, Checkpoint)>> {
        let branch_indexes = self.known.lock().indexes.clone();
        let mut matches = Vec::new();
        for branch_index in branch_indexes {
            let LogBranch { tree, first_index } = branch_index.branch;
            let offsets = indexes.start.saturating_sub(first_index)..indexes.end.saturating_sub(first_index);
            let result = branch_index.index.find_entries(filter, offsets, order, limit);
            if let Err(SearchError::CorruptBlock { first_index, .. }) = result {
                branch_index.repair_offset.fetch_min(first_index, Ordering::Relaxed);
            }
            matches.extend(result?.into_iter().map(|offset| (first_index + offset, tree)));
        }
        Ok(matches)
    }

    async fn follow_branches(self: Arc<Self>, client: Client) {
        let mut compared_trees = None;
        loop {
            if self.may_have_entries(&client) && client.check_never_open(self.log).await {
                return;
            }
            if self.may_have_entries(&client)
                && let Err(error) = self.index_branches(&client, &mut compared_trees).await
            {
                tracing::debug!(log = %self.log, %error, "indexing of branches paused");
                self.known.lock().is_stalled = true;
                compared_trees = None;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// `compared_trees` are those from which the known branches were derived without an error.
    async fn index_branches(
        &self,
        client: &Client,
        compared_trees: &mut Option<CertifiedTrees>,
    ) -> Result<(), IndexerError> {
        let trees = client.collect_certified_trees(self.log).await?;
        if compared_trees.as_ref() != Some(&trees) {
            let branches = client.find_branches(&trees).await;
            let is_stalled = trees.check_complete().is_err() || branches.iter().any(Result::is_err);
            let indexes = branches
                .into_iter()
                .flatten()
                .map(|branch| self.open_index(client, branch))
                .collect::<Result<_, _>>()?;
            *self.known.lock() = KnownBranches { anchor: Some(trees.anchor), indexes, is_stalled };
            *compared_trees = (!is_stalled).then_some(trees);
            if !is_stalled {
                let branches = Vec::from_iter(self.known.lock().indexes.iter().map(|index| index.branch));
                let directory = self.directory.clone();
                let result = run_blocking(move || remove_other_indexes(&directory, &branches)).await;
                result.map_err(|cause| SearchError::Io { path: self.directory.clone(), cause })?;
            }
        }
        let indexes = self.known.lock().indexes.clone();
        let mut result = Ok(());
        for index in indexes {
            result = result.and(index.index_entries(client).await);
        }
        result
    }

    fn open_index(&self, client: &Client, branch: LogBranch) -> Result<Arc<BranchIndex>, SearchError> {
        if let Some(index) = self.known.lock().indexes.iter().find(|index| index.branch == branch) {
            return Ok(Arc::clone(index));
        }
        let path = self.directory.join(format_directory_name(&branch));
        let index = SearchIndex::open(&path, DEFAULT_BLOCK_SIZE, crate::indexer::compute_log_hash(client, self.log))?;
        Ok(Arc::new(BranchIndex { branch, index, repair_offset: u64::MAX.into() }))
    }
}

fn format_directory_name(branch: &LogBranch) -> String {
    format!("{DIRECTORY_PREFIX}{}-{}", branch.first_index, branch.tree.root)
}

/// A branch gets a new index whenever it grows or the anchor moves.
fn remove_other_indexes(directory: &Path, branches: &[LogBranch]) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        if name.starts_with(DIRECTORY_PREFIX) && !branches.iter().any(|branch| format_directory_name(branch) == name) {
            fs::remove_dir_all(directory.join(name))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_fixtures::TestFleet;
    use orbital_protocol::Hash;

    #[test]
    fn remove_only_indexes_of_replaced_branches() {
        let directory = tempfile::tempdir().unwrap();
        let tree = Checkpoint { log: TestFleet::LOG, size: 9, root: Hash::default() };
        let [replaced, current] = [1, 2].map(|first_index| LogBranch { tree, first_index });
        let names = [format_directory_name(&replaced), format_directory_name(&current), "0000000000.block".into()];
        let paths = names.map(|name| directory.path().join(name));
        paths.iter().for_each(|path| fs::create_dir(path).unwrap());
        remove_other_indexes(directory.path(), &[current]).unwrap();
        assert_eq!(paths.map(|path| path.exists()), [false, true, true]);
    }
}
