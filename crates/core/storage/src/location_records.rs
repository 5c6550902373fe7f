//! Remembers the directories that have held an archive or a backup, so that an empty one at such a path is not taken for new.

use crate::durable_file::replace_file;
use orbital_protocol::Hash;
use std::io;
use std::path::{Component, Path, PathBuf};

/// A directory with one file per location. No method accesses a location.
pub struct LocationRecords(pub PathBuf);

impl LocationRecords {
    pub fn has_location(&self, location: &Path) -> io::Result<bool> {
        self.get_record_path(&normalize_path(location)?).try_exists()
    }

    pub fn add_location(&self, location: &Path) -> io::Result<()> {
        let path = normalize_path(location)?;
        let record_path = self.get_record_path(&path);
        if record_path.exists() { Ok(()) } else { replace_file(&record_path, path.as_os_str().as_encoded_bytes()) }
    }

    fn get_record_path(&self, path: &Path) -> PathBuf {
        self.0.join(Hash::compute(path.as_os_str().as_encoded_bytes()).to_string())
    }
}

/// Returns a spelling of `path` that depends neither on the working directory nor on what is mounted.
pub fn normalize_path(path: &Path) -> io::Result<PathBuf> {
    let mut normalized = PathBuf::new();
    for component in std::path::absolute(path)?.components() {
        match component {
            Component::ParentDir => drop(normalized.pop()),
            _ => normalized.push(component),
        }
    }
    Ok(normalized)
}
