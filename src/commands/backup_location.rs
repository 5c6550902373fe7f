//! Opens the location of a backup, and keeps a backup from going to the local disk in place of an unmounted file system.

use anyhow::{bail, ensure};
use orbital_protocol::Hash;
use orbital_storage::DirectoryLock;
use orbital_storage::archive::ObjectStore;
use orbital_storage::durable_file::replace_file;
use orbital_storage::marked_directory::{MarkedDirectory, initialize_directory};
use orbital_storage::object_stores::{OpenError, RetryPolicy, open_exclusive_bucket, open_with_retry_policy};
use orbital_validator::list_stored_epochs;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

/// The directory, in the data directory, with one file for each directory that has held a backup.
const RECORD_DIRECTORY_NAME: &str = "backup-locations";

/// No other backup can undo the writes to `objects` while this value exists.
pub struct BackupLocation {
    pub objects: Arc<dyn ObjectStore>,
    _lock: Option<DirectoryLock>,
}

impl BackupLocation {
    pub fn open(location: &str, data_directory: &Path, allows_unconditional_writes: bool) -> anyhow::Result<Self> {
        if !location.contains("://") {
            return Self::open_directory(location, data_directory);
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

    fn open_directory(location: &str, data_directory: &Path) -> anyhow::Result<Self> {
        let path = normalize_path(Path::new(location))?;
        let directory = MarkedDirectory::new(location, list_stored_epochs(data_directory)?);
        if !directory.is_initialized()? {
            ensure!(
                !get_record_path(data_directory, &path).try_exists()?,
                "{location} has held a backup of this validator, and holds none now: mount its file system, or start a \
                 new backup there with `orbital store init {location}`"
            );
            initialize_directory(location)?;
            eprintln!("warning: {} held no backup, so this starts one; is its file system mounted?", path.display());
        }
        let lock = DirectoryLock::acquire(Path::new(location))?;
        record_location(data_directory, location);
        Ok(Self { objects: Arc::new(directory), _lock: Some(lock) })
    }
}

/// Records that `location` holds a backup. The data directory may be write-protected.
pub fn record_location(data_directory: &Path, location: &str) {
    let write_record = || {
        let path = normalize_path(Path::new(location))?;
        let record_path = get_record_path(data_directory, &path);
        if record_path.exists() { Ok(()) } else { replace_file(&record_path, path.as_os_str().as_encoded_bytes()) }
    };
    if !location.contains("://")
        && let Err(error) = write_record()
    {
        eprintln!(
            "warning: cannot record {location} in {}, so a later backup only warns if it is unmounted: {error}",
            data_directory.display()
        );
    }
}

fn get_record_path(data_directory: &Path, path: &Path) -> PathBuf {
    data_directory.join(RECORD_DIRECTORY_NAME).join(Hash::compute(path.as_os_str().as_encoded_bytes()).to_string())
}

/// Returns a spelling of `path` that depends neither on the working directory nor on what is mounted.
fn normalize_path(path: &Path) -> std::io::Result<PathBuf> {
    let mut normalized = PathBuf::new();
    for component in std::path::absolute(path)?.components() {
        match component {
            Component::ParentDir => drop(normalized.pop()),
            _ => normalized.push(component),
        }
    }
    Ok(normalized)
}
