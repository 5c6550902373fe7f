use crate::StorageError;
use std::fs::{self, TryLockError};
use std::path::Path;

/// Exclusive ownership of a data directory, so that two processes with one key cannot share a disk.
/// The operating system releases the lock when the value is dropped or the process ends.
#[derive(Debug)]
pub struct DirectoryLock {
    _file: fs::File,
}

impl DirectoryLock {
    /// Creates `path` if it is missing and locks it, or fails at once with [`StorageError::Locked`].
    pub fn acquire(path: &Path) -> Result<Self, StorageError> {
        let lock_path = crate::Directory::open(path)?.get_path().join("lock");
        let file = fs::File::create(&lock_path).map_err(|error| StorageError::from_io(&lock_path, error))?;
        match file.try_lock() {
            Ok(()) => Ok(Self { _file: file }),
            Err(TryLockError::WouldBlock) => Err(StorageError::Locked { path: path.into() }),
            Err(TryLockError::Error(error)) => Err(StorageError::from_io(&lock_path, error)),
        }
    }
}
