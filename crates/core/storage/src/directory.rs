//! Directory and file handles that attach the path to every error.

use crate::StorageError;
use crate::disk::{Caching, Disk, DiskFile, SystemDisk};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// An existing directory on a [`Disk`].
#[derive(Clone)]
pub struct Directory {
    disk: Arc<dyn Disk>,
    path: PathBuf,
    is_read_only: bool,
}

impl Directory {
    /// Opens a directory of the operating system's file system, creating it if it is missing.
    pub fn open(path: impl Into<PathBuf>) -> Result<Self, StorageError> {
        Self::open_on_disk(Arc::new(SystemDisk), path)
    }

    /// Opens a directory of `disk`, creating it if it is missing.
    pub fn open_on_disk(disk: Arc<dyn Disk>, path: impl Into<PathBuf>) -> Result<Self, StorageError> {
        let path = path.into();
        disk.create_directory(&path).map_err(|error| StorageError::from_io(&path, error))?;
        Ok(Self { disk, path, is_read_only: false })
    }

    /// Opens a child directory, creating it if it is missing.
    pub fn open_subdirectory(&self, name: &str) -> Result<Self, StorageError> {
        Self::open_on_disk(self.disk.clone(), self.path.join(name))
    }

    /// Returns a child directory for reading. If it is missing, no file is found in it.
    pub fn get_read_only_subdirectory(&self, name: &str) -> Self {
        Self { path: self.path.join(name), ..self.to_read_only() }
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns a handle whose [`Self::find_file`] works on write-protected files and read-only mounts.
    pub(crate) fn to_read_only(&self) -> Self {
        Self { is_read_only: true, ..self.clone() }
    }

    /// Opens a file, creating it if it is missing. The name is durable after [`Self::sync_names`].
    pub(crate) fn create_file(&self, name: &str, caching: Caching) -> Result<File, StorageError> {
        let path = self.path.join(name);
        let handle = self.disk.open_file(&path, caching, true).map_err(|error| StorageError::from_io(&path, error))?;
        Ok(File { handle, path })
    }

    pub(crate) fn find_file(&self, name: &str, caching: Caching) -> Result<Option<File>, StorageError> {
        let path = self.path.join(name);
        let result = match self.is_read_only {
            true => self.disk.open_read_only_file(&path, caching),
            false => self.disk.open_file(&path, caching, false),
        };
        match result {
            Ok(handle) => Ok(Some(File { handle, path })),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(StorageError::from_io(&path, error)),
        }
    }

    pub(crate) fn rename_file(&self, from: &str, to: &str) -> Result<(), StorageError> {
        let path = self.path.join(to);
        self.disk.rename_file(&self.path.join(from), &path).map_err(|error| StorageError::from_io(&path, error))
    }

    pub(crate) fn remove_file(&self, name: &str) -> Result<(), StorageError> {
        let path = self.path.join(name);
        self.disk.remove_file(&path).map_err(|error| StorageError::from_io(&path, error))
    }

    /// Syncs the content of `files` concurrently, so that the caller waits for the disk's latency once (`journal/slow-disk.md`).
    pub(crate) fn sync_files<'a>(&self, files: impl IntoIterator<Item = &'a File>) -> Result<(), StorageError> {
        std::thread::scope(|scope| {
            let (mut local_files, mut threads) = (Vec::new(), Vec::new());
            for file in files {
                let is_concurrent = !local_files.is_empty() && self.disk.allows_concurrent_syncs();
                match is_concurrent.then(|| std::thread::Builder::new().spawn_scoped(scope, || file.sync_data())) {
                    Some(Ok(thread)) => threads.push(thread),
                    None | Some(Err(_)) => local_files.push(file),
                }
            }
            local_files.into_iter().try_for_each(File::sync_data)?;
            threads.into_iter().try_for_each(|thread| thread.join().expect("a sync does not panic"))
        })
    }

    pub(crate) fn sync_names(&self) -> Result<(), StorageError> {
        let result = self.disk.sync_directory(&self.path);
        result.map_err(|source| StorageError::SyncFailed { path: self.path.clone(), source })
    }
}

pub(crate) struct File {
    handle: Box<dyn DiskFile>,
    path: PathBuf,
}

impl File {
    /// Reads `length` bytes, or fewer if the file ends before them.
    pub fn read_at(&self, offset: u64, length: usize) -> Result<Vec<u8>, StorageError> {
        self.attach_path(self.handle.read_at(offset, length))
    }

    pub fn read_all(&self) -> Result<Vec<u8>, StorageError> {
        self.read_at(0, self.attach_path(self.handle.get_length())? as usize)
    }

    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<(), StorageError> {
        self.attach_path(self.handle.write_at(offset, bytes))
    }

    pub fn set_length(&self, length: u64) -> Result<(), StorageError> {
        self.attach_path(self.handle.set_length(length))
    }

    pub fn sync_data(&self) -> Result<(), StorageError> {
        self.handle.sync_data().map_err(|source| StorageError::SyncFailed { path: self.path.clone(), source })
    }

    fn attach_path<T>(&self, result: io::Result<T>) -> Result<T, StorageError> {
        result.map_err(|error| StorageError::from_io(&self.path, error))
    }
}
