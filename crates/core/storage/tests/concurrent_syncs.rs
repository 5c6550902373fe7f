//! The syncs of one update overlap, so that it waits for a slow disk once.

use orbital_storage::disk::{Caching, Disk, DiskFile, SystemDisk};
use orbital_storage::{Directory, StateStore, StorageError, StoredState};
use parking_lot::{Condvar, Mutex};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

/// No sync of a file returns before three have started.
#[derive(Clone, Default)]
struct BarrierDisk {
    sync_count: Arc<(Mutex<usize>, Condvar)>,
    /// The sync of the file with this name fails.
    failing_name: Option<&'static str>,
}

struct BarrierFile {
    file: Box<dyn DiskFile>,
    disk: BarrierDisk,
    is_failing: bool,
}

impl Disk for BarrierDisk {
    fn open_file(&self, path: &Path, caching: Caching, create: bool) -> io::Result<Box<dyn DiskFile>> {
        let is_failing = self.failing_name.is_some_and(|name| path.ends_with(name));
        Ok(Box::new(BarrierFile { file: SystemDisk.open_file(path, caching, create)?, disk: self.clone(), is_failing }))
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        SystemDisk.rename_file(from, to)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        SystemDisk.remove_file(path)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        SystemDisk.create_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        SystemDisk.sync_directory(path)
    }
}

impl DiskFile for BarrierFile {
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.file.read_at(offset, length)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_at(offset, bytes)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_length(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        let (sync_count, change_signal) = &*self.disk.sync_count;
        let mut sync_count = sync_count.lock();
        *sync_count += 1;
        change_signal.notify_all();
        change_signal.wait_while_for(&mut sync_count, |count| *count < 3, Duration::from_secs(60));
        assert_eq!(*sync_count, 3, "the syncs do not overlap");
        if self.is_failing { Err(io::Error::other("injected")) } else { Ok(()) }
    }
}

#[test]
fn sync_the_copies_of_a_state_concurrently_and_rename_none_after_a_failure() {
    for failing_name in [None, Some("vote.0.new"), Some("vote.1.new"), Some("vote.2.new")] {
        let parent = tempfile::tempdir().unwrap();
        let disk = BarrierDisk { failing_name, ..BarrierDisk::default() };
        let directory = Directory::open_on_disk(Arc::new(disk), parent.path()).unwrap();
        let result = StateStore::open(&directory, "vote").unwrap().0.write_state(b"view 7");
        assert_eq!(matches!(result, Err(StorageError::SyncFailed { .. })), failing_name.is_some(), "{result:?}");
        let expected = match failing_name {
            None => StoredState::Intact { payload: b"view 7".into(), repaired_copy_count: 0 },
            Some(_) => StoredState::Empty,
        };
        assert_eq!(StateStore::read_state(&directory, "vote").unwrap(), expected);
    }
}
