//! The validator's access to its archive. Only the `archiver` threads wait for it without a timeout.

use crate::disk_origin::{DiskOrigin, DiskOriginStore};
use crate::mirror::get_mirror_directory_name;
use orbital_config::ArchiveConfig;
use orbital_protocol::{LogId, NodeId};
use orbital_storage::archive::{LogArchive, ObjectStore};
use orbital_storage::bounded_store::BoundedStore;
use orbital_storage::object_stores::{RetryPolicy, open_directory_store, open_object_store, open_with_retry_policy};
use orbital_storage::{Directory, StateStore, StorageError, StoredState};
use parking_lot::Mutex;
use std::{
    io,
    ops::Range,
    path::{Component, Path, PathBuf},
    sync::Arc,
    time::Duration,
};

/// Below the time after which a mirror counts as lagging, because the transfers of all logs share their threads.
const READ_TIMEOUT: Duration = Duration::from_secs(3);
/// An empty object that tells an archive directory from the mount point below it.
const MARKER_NAME: &str = "orbital-archive";
/// The state store, in the data directory, with the path of the directory in which the validator has seen the marker.
/// The path is empty if the validator is known to have used none.
const MARKED_PATH_NAME: &str = "archive-path";
/// The stored path of a disk that has used no directory, but may replace one that has. Any real path is absolute.
const NEW_DISK_PATH: &[u8] = b"new-disk";

pub(crate) struct Archive {
    reads: Arc<BoundedStore>,
    uploads: Arc<BoundedStore>,
    directory: Option<Arc<MarkedDirectory>>,
}

/// The two handles on the objects of one log.
pub(crate) struct LogArchives {
    pub reads: LogArchive,
    pub uploads: LogArchive,
}

impl Archive {
    /// Touches the archive only if it is a directory that this validator cannot have used yet, which must exist.
    pub fn open(
        config: Option<&ArchiveConfig>,
        data_directory: &Directory,
        disk_origin: &Arc<DiskOriginStore>,
    ) -> anyhow::Result<Option<Self>> {
        // A data directory that was restored, or used by an earlier release, lacks this state and may have an archive.
        if matches!(StateStore::read_state(data_directory, MARKED_PATH_NAME)?, StoredState::Empty)
            && (config.is_none() || !has_earlier_state(data_directory.get_path()).unwrap_or(false))
            && let Err(error) = write_marked_path(data_directory, if config.is_some() { NEW_DISK_PATH } else { &[] })
        {
            tracing::warn!(%error, "cannot record that no archive directory is in use");
        }
        let Some(config) = config else { return Ok(None) };
        let location = &config.location.to_string_lossy();
        let mut directory = None;
        let (reads, uploads) = if location.contains("://") {
            (open_with_retry_policy(location, RetryPolicy::Interactive)?, open_object_store(location)?)
        } else {
            let marked = Arc::new(MarkedDirectory::open(&config.location, data_directory, disk_origin)?);
            directory = Some(marked.clone());
            let objects: Arc<dyn ObjectStore> = marked;
            (objects.clone(), objects)
        };
        Ok(Some(Self {
            reads: Arc::new(BoundedStore::new(reads, Some(READ_TIMEOUT))),
            uploads: Arc::new(BoundedStore::new(uploads, None)),
            directory,
        }))
    }

    /// Returns whether it is not known yet if an empty directory is a new archive.
    pub fn awaits_disk_origin(&self) -> bool {
        let store = self.directory.as_ref().and_then(|directory| directory.disk_origin.as_ref());
        store.is_some_and(|store| store.get_origin() == DiskOrigin::Unknown)
    }

    pub fn get_log_archives(&self, log: LogId, is_mirror: bool) -> LogArchives {
        let create_archive = |store: &Arc<BoundedStore>| match is_mirror {
            true => LogArchive::with_prefix(store.clone(), &get_mirror_directory_name(log.center), log.epoch),
            false => LogArchive::new(store.clone(), log.epoch),
        };
        LogArchives { reads: create_archive(&self.reads), uploads: create_archive(&self.uploads) }
    }

    pub fn cancel_requests(&self) {
        self.reads.close_store();
        self.uploads.close_store();
    }
}

/// A directory that counts as unreachable while it lacks its marker.
struct MarkedDirectory {
    objects: Arc<dyn ObjectStore>,
    data_directory: Directory,
    /// The path to store once the marker is written. `None` afterwards.
    unmarked_path: Mutex<Option<Vec<u8>>>,
    /// Whether the validator may have archived here without a marker, so that an empty directory is not the archive.
    expects_objects: bool,
    /// Present if this is the first directory of a new disk. An earlier disk may have archived here.
    disk_origin: Option<Arc<DiskOriginStore>>,
}

impl MarkedDirectory {
    fn open(location: &Path, data_directory: &Directory, disk_origin: &Arc<DiskOriginStore>) -> anyhow::Result<Self> {
        let path = normalize_path(location)?.into_os_string().into_encoded_bytes();
        let state = StateStore::read_state(data_directory, MARKED_PATH_NAME)?;
        let expects_objects = matches!(state, StoredState::Empty);
        let is_new_disk = matches!(&state, StoredState::Intact { payload, .. } if payload == NEW_DISK_PATH);
        let is_marked = match state {
            StoredState::Intact { payload, .. } => payload == path,
            StoredState::Corrupt => true,
            StoredState::Empty => false,
        };
        let location = &location.to_string_lossy();
        Ok(Self {
            objects: if is_marked || expects_objects {
                open_directory_store(location)
            } else {
                open_object_store(location)?
            },
            data_directory: data_directory.clone(),
            unmarked_path: Mutex::new((!is_marked).then_some(path)),
            expects_objects,
            disk_origin: is_new_disk.then(|| disk_origin.clone()),
        })
    }

    fn may_mark_empty_directory(&self) -> bool {
        match &self.disk_origin {
            Some(store) => matches!(store.get_origin(), DiskOrigin::First { .. }),
            None => !self.expects_objects,
        }
    }

    fn write_first_marker(&self) -> io::Result<()> {
        let mut unmarked_path = self.unmarked_path.lock();
        if let Some(path) = &*unmarked_path {
            if !self.may_mark_empty_directory() && !self.has_objects()? {
                return Ok(());
            }
            self.objects.write_object(MARKER_NAME, Vec::new())?;
            write_marked_path(&self.data_directory, path).map_err(io::Error::other)?;
            *unmarked_path = None;
        }
        Ok(())
    }

    fn has_objects(&self) -> io::Result<bool> {
        if self.objects.read_object(MARKER_NAME, None)?.is_some() {
            return Ok(true);
        }
        for epoch in crate::list_stored_epochs(self.data_directory.get_path())? {
            if LogArchive::new(self.objects.clone(), epoch).has_objects().map_err(io::Error::other)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn check_marker(&self) -> io::Result<()> {
        self.write_first_marker()?;
        let marker = self.objects.read_object(MARKER_NAME, None)?;
        marker.map(drop).ok_or_else(|| {
            io::Error::other(format!(
                "{}/{MARKER_NAME} is missing: mount the archive, or create that file to start an empty one there",
                self.get_location()
            ))
        })
    }
}

impl ObjectStore for MarkedDirectory {
    fn get_location(&self) -> &str {
        self.objects.get_location()
    }

    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Option<Vec<u8>>> {
        let object = self.objects.read_object(name, range)?;
        match object {
            // A directory that cannot be written still serves reads.
            Some(_) if self.write_first_marker().is_err() => {}
            _ => self.check_marker()?,
        }
        Ok(object)
    }

    /// The second check fails a write during which the directory was unmounted.
    fn write_object(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        self.check_marker()?;
        self.objects.write_object(name, bytes)?;
        self.check_marker()
    }
}

/// Returns whether a validator or a restore has filled `data_directory`.
fn has_earlier_state(data_directory: &Path) -> io::Result<bool> {
    // The path of a head depends on the epoch only.
    let has_head = |epoch| {
        !matches!(crate::read_stored_head(data_directory, LogId { center: NodeId::FIRST_CENTER, epoch }), Ok(None))
    };
    Ok(crate::has_write_ahead_log(data_directory)?
        || crate::list_stored_epochs(data_directory)?.into_iter().any(has_head))
}

fn write_marked_path(data_directory: &Directory, path: &[u8]) -> Result<(), StorageError> {
    StateStore::open(data_directory, MARKED_PATH_NAME)?.0.write_state(path)
}

/// Returns a spelling of `path` that does not depend on the working directory, without any access to that path.
fn normalize_path(path: &Path) -> io::Result<PathBuf> {
    let mut normalized = PathBuf::new();
    for component in std::path::absolute(path)?.components() {
        match component {
            Component::ParentDir => drop(normalized.pop()),
            _ => normalized.push(component),
        }
    }
    Ok(normalized)
}
