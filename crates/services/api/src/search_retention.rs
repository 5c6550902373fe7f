//! Decides which part of a search index leaves the data directory, and where it goes.

use orbital_client::EntryLocation;
use orbital_protocol::{Hash, LogId, RootState};
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};

/// The default retention deletes no entry while this part of the disk is free.
const MIN_FREE_FRACTION: f64 = 0.25;

/// How much of each center's search index stays in the server's data directory.
#[derive(Clone, Debug, Default)]
pub struct SearchRetention {
    /// The newest entries of a center, over all its epochs. Those that are not root-final stay too. `None` stands for
    /// [`Self::DEFAULT_ENTRY_COUNT`], and without an archive also keeps the older entries while the disk has room.
    pub entry_count: Option<u64>,
    /// An existing directory that takes the older part, which stays searchable. Without one, that part is deleted.
    pub archive_directory: Option<PathBuf>,
}

impl SearchRetention {
    /// About 100 GB, and four and a half days of a center's full load.
    pub const DEFAULT_ENTRY_COUNT: u64 = 8_000_000_000;

    /// Returns whether an index with the entries `indexes` keeps those below `first_index`. One that lacks more of those than it
    /// holds skips them, since the newest entries are searchable only after the earlier ones are indexed.
    pub(crate) fn keeps_older_entries(&self, indexes: Range<u64>, first_index: u64, free_fraction: f64) -> bool {
        self.entry_count.is_none()
            && self.archive_directory.is_none()
            && free_fraction >= MIN_FREE_FRACTION
            && first_index.saturating_sub(indexes.end) <= indexes.end.saturating_sub(indexes.start)
    }

    /// Returns the archive's directory for the index `name` of the fleet with `genesis_hash`. An index that
    /// `has_archived_block` takes over the directory without a fingerprint, which earlier releases wrote.
    pub(crate) fn select_archive(&self, name: &str, genesis_hash: Hash, has_archived_block: bool) -> Option<PathBuf> {
        let parent = self.archive_directory.as_ref()?;
        let directory = parent.join(format!("{name}-{:.16}", genesis_hash.to_string()));
        let earlier_directory = parent.join(name);
        if has_archived_block && !directory.exists() && std::fs::rename(&earlier_directory, &directory).is_err() {
            tracing::warn!(path = %directory.display(), "the archived search blocks are absent, and are indexed again");
        }
        Some(directory)
    }
}

/// Returns the available part of the file system of `directory`, or 1 if it is unknown.
pub(crate) fn measure_free_fraction(directory: &Path) -> f64 {
    let disk = rustix::fs::statvfs(directory).ok().filter(|disk| disk.f_blocks > 0);
    disk.map_or(1.0, |disk| disk.f_bavail as f64 / disk.f_blocks as f64)
}

/// By log, the size of the largest anchor whose last entry was read. A hacked center can anchor any size, so only these
/// count toward the retention.
#[derive(Default)]
pub(crate) struct ReadableSizes(BTreeMap<LogId, u64>);

impl ReadableSizes {
    /// Returns the index of `log` below which entries are root-final, and not among the newest `retained_count`.
    pub async fn find_first_index<F: Future<Output = bool>>(
        &mut self,
        state: &RootState,
        log: LogId,
        retained_count: u64,
        is_readable: impl Fn(EntryLocation) -> F,
    ) -> u64 {
        let logs = state.chain.logs.range(log..=LogId { epoch: u32::MAX, ..log });
        let anchored_sizes = Vec::from_iter(logs.map(|(log, log_state)| (*log, log_state.get_size())));
        if anchored_sizes.iter().map(|(_, size)| *size).fold(0, u64::saturating_add) <= retained_count {
            return 0;
        }
        for (log, size) in anchored_sizes {
            if size > self.get_size(log) && is_readable(EntryLocation { log, index: size - 1 }).await {
                self.0.insert(log, size);
            }
        }
        let entry_count = self.0.values().copied().fold(0, u64::saturating_add);
        entry_count.saturating_sub(retained_count).min(self.get_size(log))
    }

    fn get_size(&self, log: LogId) -> u64 {
        self.0.get(&log).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_fixtures::{FillerLog, TestFleet};
    use orbital_protocol::FleetSpec;

    #[tokio::test]
    async fn count_only_anchors_whose_last_entry_is_readable() {
        let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 1));
        let (mut head, mut log, mut sizes) =
            (fleet.genesis.create_snapshot(), FillerLog::default(), ReadableSizes::default());
        for (anchor_size, expected_index) in [(30, 20), (1000, 20)] {
            log.fill_to_size(anchor_size);
            head = fleet.finalize_log(&head, &log, TestFleet::LOG);
            let is_readable = async |location: EntryLocation| location.index < 30;
            assert_eq!(sizes.find_first_index(&head.state, TestFleet::LOG, 10, is_readable).await, expected_index);
        }
    }

    #[test]
    fn delete_no_indexed_entry_by_default_while_the_disk_has_room() {
        let retention = SearchRetention::default();
        assert!(retention.keeps_older_entries(0..100, 50, 0.3));
        assert!(retention.keeps_older_entries(0..100, 200, 0.3));
        assert!(!retention.keeps_older_entries(0..100, 201, 0.3), "a new server indexes the whole log first");
        assert!(!retention.keeps_older_entries(0..100, 50, 0.2), "the index fills the disk");
        let with_count = SearchRetention { entry_count: Some(50), archive_directory: None };
        let with_archive = SearchRetention { entry_count: None, archive_directory: Some("archive".into()) };
        assert!([with_count, with_archive].iter().all(|retention| !retention.keeps_older_entries(0..100, 50, 0.3)));
        assert!(retention.keeps_older_entries(0..100, 50, measure_free_fraction(Path::new("/absent"))));
    }

    #[test]
    fn give_each_fleet_its_own_archive_and_keep_blocks_of_earlier_release() {
        let parent = tempfile::tempdir().unwrap();
        std::fs::create_dir(parent.path().join("1001-0")).unwrap();
        let retention = SearchRetention { entry_count: Some(1), archive_directory: Some(parent.path().into()) };
        let other = retention.select_archive("1001-0", Hash([2; 32]), false).unwrap();
        let own = retention.select_archive("1001-0", Hash([1; 32]), true).unwrap();
        assert_eq!((own.exists(), other.exists()), (true, false));
    }
}
