//! The archive of each validator, below the one location that a cluster is given.

use crate::{Cluster, ClusterError, ProcessId};
use orbital_storage::marked_directory::start_directory;
use std::path::{Path, PathBuf};

/// Stands for the center's number in a location.
const CENTER_PLACEHOLDER: &str = "{center}";

/// Returns `location` as the manifest stores it: a bucket, or an absolute path.
pub(crate) fn resolve_archive_location(location: &str) -> Result<String, ClusterError> {
    match location.split_once("://") {
        Some(("s3", path)) if !path.is_empty() && !path.starts_with('/') => Ok(location.trim_end_matches('/').into()),
        None if !location.split('/').next().is_some_and(|component| component.contains(':')) => {
            let path = std::path::absolute(location).map_err(ClusterError::from_io("resolve", Path::new(location)))?;
            Ok(path.to_string_lossy().into_owned())
        }
        _ => Err(ClusterError::InvalidOptions(format!(
            "the archive {location} is neither a directory nor s3://BUCKET/PREFIX"
        ))),
    }
}

impl Cluster {
    /// Returns `None` unless the cluster has an archive and `id` is a validator.
    pub fn get_archive_location(&self, id: ProcessId) -> Option<PathBuf> {
        let ProcessId::Validator { center, .. } = id else { return None };
        let parent = self.manifest.archive.as_ref()?.replace(CENTER_PLACEHOLDER, &center.0.to_string());
        Some(Path::new(&parent).join(id.to_string()))
    }

    /// Lists the archives of the validators of the center of `id`.
    pub(crate) fn list_archive_group(&self, id: ProcessId) -> Vec<PathBuf> {
        let members = self.get_process_ids().into_iter().filter(|member| member.get_center() == id.get_center());
        members.filter_map(|member| self.get_archive_location(member)).collect()
    }

    /// Creates the archive directory of a validator on this machine, and the directory above it. A bucket needs nothing.
    pub(crate) fn initialize_archive(&self, id: ProcessId) -> Result<(), ClusterError> {
        let Some(path) = self.get_archive_location(id).filter(|path| path.is_absolute()) else { return Ok(()) };
        if !self.get_address(id)?.ip().is_loopback() {
            return Ok(());
        }
        let missing_parent = path.parent().filter(|parent| !parent.is_dir());
        for directory in missing_parent.into_iter().chain([&*path]) {
            start_directory(&directory.to_string_lossy(), None)
                .map_err(|error| ClusterError::InvalidOptions(error.to_string()))?;
        }
        Ok(())
    }
}
