//! The validator's access to its archive. Only the `archiver` threads wait for it without a timeout.

use crate::archive_history::ArchiveHistory;
use crate::disk_origin::DiskOriginStore;
use crate::maintenance::PastTasks;
use crate::mirror::get_mirror_directory_name;
use orbital_config::ValidatorConfig;
use orbital_protocol::{LogId, ledger::ArchiveStatus};
use orbital_storage::Directory;
use orbital_storage::archive::{LogArchive, ObjectStore};
use orbital_storage::bounded_store::BoundedStore;
use orbital_storage::location_records::normalize_path;
use orbital_storage::marked_directory::MarkedDirectory;
use orbital_storage::object_stores::{RetryPolicy, open_group_member, open_object_store, open_with_retry_policy};
use orbital_storage::shards::ArchiveGroup;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Well below a client's timeout, so that it can ask other validators.
const READ_TIMEOUT: Duration = Duration::from_secs(3);
/// A failure is reported for this long, and a step counts as failing after it. Each archiver repeats its requests sooner.
const FAILURE_PERIOD: Duration = Duration::from_secs(60);

pub(crate) struct Archive {
    pub retained_bytes: u64,
    pub past_tasks: PastTasks,
    reads: Arc<BoundedStore>,
    uploads: Arc<BoundedStore>,
    /// The archives of `archive_group`, with `None` in place of the own one. They are only read.
    peers: Vec<Option<Arc<BoundedStore>>>,
    directory: Option<Arc<MarkedDirectory>>,
    history: Option<Arc<ArchiveHistory>>,
    health: Mutex<ArchiveHealth>,
}

/// The two handles on the objects of one log.
pub(crate) struct LogArchives {
    pub reads: LogArchive,
    pub uploads: LogArchive,
}

#[derive(Default)]
struct ArchiveHealth {
    /// The start of the step that each log's archiver is running.
    step_start_times: BTreeMap<LogId, Instant>,
    failed_at: Option<Instant>,
}

impl ArchiveHealth {
    fn is_failing(&self, now: Instant) -> bool {
        self.failed_at.is_some_and(|failed_at| now - failed_at < FAILURE_PERIOD)
            || self.step_start_times.values().any(|started_at| now - *started_at >= FAILURE_PERIOD)
    }
}

impl Archive {
    /// Does not access the archive.
    pub fn open(
        config: &ValidatorConfig,
        data_directory: &Directory,
        disk_origin: &Arc<DiskOriginStore>,
    ) -> anyhow::Result<Option<Self>> {
        let archive = config.get_archive();
        ArchiveHistory::record_start(data_directory, archive.is_some())?;
        let Some(archive) = archive else { return Ok(None) };
        let location = &normalize_location(&archive.location)?;
        let mut peers = Vec::new();
        for (number, member) in (1..).zip(&config.archive_group) {
            let member = normalize_location(member)?;
            if member == *location {
                anyhow::ensure!(number == config.number.0, "archive_group lists {location} for validator {number}");
                peers.push(None);
            } else {
                let objects = open_group_member(&member, RetryPolicy::Interactive)?;
                peers.push(Some(Arc::new(BoundedStore::new(objects, Some(READ_TIMEOUT)))));
            }
        }
        let mut directory = None;
        let mut history = None;
        let (reads, uploads) = if location.contains("://") {
            (open_with_retry_policy(location, RetryPolicy::Interactive)?, open_object_store(location)?)
        } else {
            // A new disk has no epoch yet.
            let mut epochs = crate::list_stored_epochs(data_directory.get_path()).unwrap_or_default();
            epochs.extend((!epochs.contains(&0)).then_some(0));
            let stored = ArchiveHistory::read_history(config, &archive.location, data_directory, disk_origin.clone())?;
            let marked = MarkedDirectory::new(location, epochs, Some(history.insert(Arc::new(stored)).clone()));
            let objects: Arc<dyn ObjectStore> = directory.insert(Arc::new(marked)).clone();
            (objects.clone(), objects)
        };
        Ok(Some(Self {
            reads: Arc::new(BoundedStore::new(reads, Some(READ_TIMEOUT))),
            uploads: Arc::new(BoundedStore::new(uploads, None)),
            retained_bytes: archive.retained_bytes,
            past_tasks: PastTasks::default(),
            peers,
            directory,
            history,
            health: Mutex::default(),
        }))
    }

    /// Returns whether it is not known yet if an empty directory is a new archive.
    pub fn awaits_disk_origin(&self) -> bool {
        self.history.as_ref().is_some_and(|history| history.awaits_disk_origin())
    }

    pub fn get_log_archives(&self, log: LogId, is_mirror: bool) -> LogArchives {
        let create_archive = |store: &Arc<BoundedStore>| {
            let archive = if is_mirror {
                LogArchive::with_prefix(store.clone(), &get_mirror_directory_name(log.center), log.epoch)
            } else {
                LogArchive::new(store.clone(), log.epoch)
            };
            let members = self.peers.iter().map(|peer| peer.as_ref().unwrap_or(store).clone() as Arc<dyn ObjectStore>);
            archive.with_group(ArchiveGroup::new(members.collect(), self.peers.iter().position(Option::is_none)))
        };
        LogArchives { reads: create_archive(&self.reads), uploads: create_archive(&self.uploads) }
    }

    /// Runs a step of the archiver of `log`, whose failure or hang [`Self::get_status`] then reports.
    pub fn monitor_step<T>(&self, log: LogId, run_step: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<T> {
        self.health.lock().step_start_times.insert(log, Instant::now());
        let result = run_step();
        let mut health = self.health.lock();
        health.step_start_times.remove(&log);
        if result.is_err() {
            health.failed_at = Some(Instant::now());
        }
        result
    }

    pub fn get_status(&self) -> ArchiveStatus {
        ArchiveStatus {
            is_failing: self.health.lock().is_failing(Instant::now()),
            lacks_marker: self.directory.as_ref().is_some_and(|directory| directory.lacks_marker()),
        }
    }

    pub fn cancel_requests(&self) {
        self.reads.close_store();
        self.uploads.close_store();
        self.peers.iter().flatten().for_each(|peer| peer.close_store());
    }
}

fn normalize_location(location: &Path) -> std::io::Result<String> {
    let text = location.to_string_lossy();
    if text.contains("://") {
        return Ok(text.trim_end_matches('/').into());
    }
    Ok(normalize_path(location)?.to_string_lossy().into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_protocol::NodeId;

    #[test]
    fn report_a_recent_failure_and_a_hanging_step() {
        let start = Instant::now();
        let list_states = |health: ArchiveHealth| [start, start + FAILURE_PERIOD].map(|now| health.is_failing(now));
        assert_eq!(list_states(ArchiveHealth::default()), [false, false]);
        assert_eq!(list_states(ArchiveHealth { failed_at: Some(start), ..ArchiveHealth::default() }), [true, false]);
        let step_start_times = BTreeMap::from([(LogId { center: NodeId::FIRST_CENTER, epoch: 0 }, start)]);
        assert_eq!(list_states(ArchiveHealth { step_start_times, failed_at: None }), [false, true]);
    }
}
