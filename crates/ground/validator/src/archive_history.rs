//! Decides whether a validator can have used its archive directory before. If so, an empty directory is a mount point.

use crate::disk_origin::{DiskOrigin, DiskOriginStore};
use orbital_config::ValidatorConfig;
use orbital_protocol::{LogId, NodeId};
use orbital_storage::location_records::{LocationRecords, normalize_path};
use orbital_storage::marked_directory::DirectoryHistory;
use orbital_storage::{Directory, StateStore, StorageError, StoredState};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// The state store, in the data directory, with the path of the directory in which the validator has seen the marker.
/// The path is empty if the validator is known to have used none.
const STORE_NAME: &str = "archive-path";
/// The stored path of a disk that has used no directory, but may replace one that has. Any real path is absolute.
const NEW_DISK_PATH: &[u8] = b"new-disk";
/// The [`LocationRecords`] beside the key file, which outlive the data directory.
const RECORDS_NAME: &str = "archive-locations";

#[derive(Clone, Copy, PartialEq, Eq)]
enum EarlierUse {
    Impossible,
    /// Possible if the key has run on another disk, which the root head shows.
    OnEarlierDisk,
    Possible,
}

pub(crate) struct ArchiveHistory {
    location: PathBuf,
    data_directory: Directory,
    records: LocationRecords,
    disk_origin: Arc<DiskOriginStore>,
    earlier_use: EarlierUse,
    protected_directory: Option<PathBuf>,
}

impl ArchiveHistory {
    /// Records that a disk is new, or runs without an archive. Call it at each start, before any other file is created.
    pub fn record_start(data_directory: &Directory, has_archive: bool) -> Result<(), StorageError> {
        // A data directory that was restored, or used by release 59c83e23, lacks this state and may have an archive.
        if matches!(StateStore::read_state(data_directory, STORE_NAME)?, StoredState::Empty)
            && !(has_archive && has_earlier_state(data_directory.get_path()).unwrap_or(false))
            && let Err(error) = write_path(data_directory, if has_archive { NEW_DISK_PATH } else { &[] })
        {
            tracing::warn!(%error, "cannot record that no archive directory is in use");
        }
        Ok(())
    }

    /// Does not access `location`.
    pub fn read_history(
        config: &ValidatorConfig,
        location: &Path,
        data_directory: &Directory,
        disk_origin: Arc<DiskOriginStore>,
    ) -> anyhow::Result<Self> {
        let location = normalize_path(location)?;
        let records = LocationRecords(config.node.key.with_file_name(RECORDS_NAME));
        let earlier_use = match StateStore::read_state(data_directory, STORE_NAME)? {
            _ if records.has_location(&location).unwrap_or(true) => EarlierUse::Possible,
            StoredState::Intact { payload, .. } if payload == NEW_DISK_PATH => EarlierUse::OnEarlierDisk,
            StoredState::Intact { payload, .. } if payload != location.as_os_str().as_encoded_bytes() => {
                EarlierUse::Impossible
            }
            _ => EarlierUse::Possible,
        };
        let protected_directory = config.get_protected_directory().map(PathBuf::from);
        Ok(Self {
            location,
            data_directory: data_directory.clone(),
            records,
            disk_origin,
            earlier_use,
            protected_directory,
        })
    }

    /// Returns whether the answer of [`DirectoryHistory::is_unused`] can still become true.
    pub fn awaits_disk_origin(&self) -> bool {
        self.earlier_use == EarlierUse::OnEarlierDisk && self.disk_origin.get_origin() == DiskOrigin::Unknown
    }
}

impl DirectoryHistory for ArchiveHistory {
    fn is_unused(&self) -> bool {
        match self.earlier_use {
            EarlierUse::Impossible => true,
            EarlierUse::OnEarlierDisk => matches!(self.disk_origin.get_origin(), DiskOrigin::First { .. }),
            EarlierUse::Possible => false,
        }
    }

    fn record_use(&self) -> io::Result<()> {
        if let Err(error) = self.records.add_location(&self.location) {
            tracing::warn!(%error, "cannot record the archive's location beside the key file");
        }
        let path = self.location.as_os_str().as_encoded_bytes();
        match StateStore::read_state(&self.data_directory, STORE_NAME) {
            Ok(StoredState::Intact { payload, .. }) if payload == path => Ok(()),
            _ => write_path(&self.data_directory, path).map_err(io::Error::other),
        }
    }

    fn get_protected_directory(&self) -> Option<&Path> {
        self.protected_directory.as_deref()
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

fn write_path(data_directory: &Directory, path: &[u8]) -> Result<(), StorageError> {
    StateStore::open(data_directory, STORE_NAME)?.0.write_state(path)
}
