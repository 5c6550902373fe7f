//! A directory of records that are one file each, and that peers can replace.

use orbital_storage::StorageError;
use orbital_storage::durable_file::replace_file;
use std::fmt::Display;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::str::FromStr;

pub(super) struct FileDirectory(pub PathBuf);

impl FileDirectory {
    pub fn get_path(&self, name: impl Display) -> PathBuf {
        self.0.join(name.to_string())
    }

    /// With `None`, deletes the file.
    pub fn write_file(&self, name: impl Display, bytes: Option<Vec<u8>>) -> Result<(), StorageError> {
        let path = self.get_path(name);
        let result = match bytes {
            Some(bytes) => replace_file(&path, &bytes),
            None => fs::remove_file(&path).or_else(|error| if path.exists() { Err(error) } else { Ok(()) }),
        };
        result.map_err(|source| match source.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => StorageError::DiskFull { path },
            _ => StorageError::Io { path, source },
        })
    }

    /// Deletes what an interrupted write left behind.
    pub fn remove_temporary_files(&self) {
        for file_name in self.list_names::<String>().iter().filter(|file_name| file_name.starts_with(".tmp")) {
            if let Err(error) = fs::remove_file(self.get_path(file_name)) {
                tracing::warn!(file_name, %error, "cannot delete a temporary file");
            }
        }
    }

    /// Lists the file names that parse.
    pub fn list_names<Name: FromStr>(&self) -> Vec<Name> {
        let entries = fs::read_dir(&self.0).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let entries = entries.unwrap_or_else(|error| {
            if error.kind() != ErrorKind::NotFound {
                tracing::warn!(path = %self.0.display(), %error, "cannot read a directory; peers will resend its records");
            }
            Vec::new()
        });
        entries.iter().filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect()
    }
}
