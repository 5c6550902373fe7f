//! Opens the location of a backup, and keeps a backup from going to the local disk in place of an unmounted file system.

use anyhow::{bail, ensure};
use orbital_config::ValidatorConfig;
use orbital_storage::DirectoryLock;
use orbital_storage::archive::ObjectStore;
use orbital_storage::location_records::{LocationRecords, normalize_path};
use orbital_storage::marked_directory::{MarkedDirectory, start_directory};
use orbital_storage::object_stores::{OpenError, RetryPolicy, open_exclusive_bucket, open_with_retry_policy};
use orbital_validator::list_stored_epochs;
use std::path::Path;
use std::sync::Arc;

/// The directory, in the data directory, with one file for each directory that has held a backup.
const RECORD_DIRECTORY_NAME: &str = "backup-locations";

/// No other backup can undo the writes to `objects` while this value exists.
pub struct BackupLocation {
    pub objects: Arc<dyn ObjectStore>,
    _lock: Option<DirectoryLock>,
}

impl BackupLocation {
    pub fn open(location: &str, config: &ValidatorConfig, allows_unconditional_writes: bool) -> anyhow::Result<Self> {
        if !location.contains("://") {
            return Self::open_directory(location, config);
        }
        let result = if allows_unconditional_writes {
            open_with_retry_policy(location, RetryPolicy::Extended)
        } else {
            open_exclusive_bucket(location)
        };
        match result {
            Err(error @ OpenError::UnconditionalWrites(_)) => bail!(
                "{error}, so overlapping backups could undo each other; pass --allow-unconditional-writes if they cannot overlap"
            ),
            result => Ok(Self { objects: result?, _lock: None }),
        }
    }

    fn open_directory(location: &str, config: &ValidatorConfig) -> anyhow::Result<Self> {
        let data_directory = &config.node.data_directory;
        let path = normalize_path(Path::new(location))?;
        let directory = MarkedDirectory::new(location, list_stored_epochs(data_directory)?, None);
        if !directory.is_initialized()? {
            ensure!(
                !get_records(data_directory).has_location(&path)?,
                "{location} has held a backup of this validator, and holds none now: mount its file system, or start a \
                 new backup there with `orbital store init {location}`"
            );
            start_directory(location, config.get_protected_directory())?;
            eprintln!("warning: {} held no backup, so this starts one; is its file system mounted?", path.display());
        }
        let lock = DirectoryLock::acquire(Path::new(location))?;
        record_location(data_directory, location);
        Ok(Self { objects: Arc::new(directory), _lock: Some(lock) })
    }
}

/// Records that `location` holds a backup. The data directory may be write-protected.
pub fn record_location(data_directory: &Path, location: &str) {
    if !location.contains("://")
        && let Err(error) = get_records(data_directory).add_location(Path::new(location))
    {
        eprintln!(
            "warning: cannot record {location} in {}, so a later backup may not notice that it is unmounted: {error}",
            data_directory.display()
        );
    }
}

fn get_records(data_directory: &Path) -> LocationRecords {
    LocationRecords(data_directory.join(RECORD_DIRECTORY_NAME))
}
