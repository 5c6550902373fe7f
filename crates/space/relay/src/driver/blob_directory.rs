//! The blob records of a data directory: one file `blobs/NAME` each.

use orbital_command::BlobDisk;
use orbital_protocol::Hash;
use orbital_storage::durable_file::replace_file;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

pub struct BlobDirectory {
    path: PathBuf,
}

impl BlobDirectory {
    pub fn new(data_directory: &Path) -> Self {
        Self { path: data_directory.join("blobs") }
    }

    pub(super) fn get_path(&self, name: Hash) -> PathBuf {
        self.path.join(name.to_string())
    }

    /// With `None`, deletes the record.
    pub(super) fn write_record(&self, name: Hash, bytes: Option<Vec<u8>>) -> io::Result<()> {
        let path = self.get_path(name);
        match bytes {
            Some(bytes) => replace_file(&path, &bytes),
            None => fs::remove_file(&path).or_else(|error| if path.exists() { Err(error) } else { Ok(()) }),
        }
    }

    /// Deletes what an interrupted write left behind.
    pub(super) fn remove_temporary_files(&self) {
        for file_name in self.list_file_names().iter().filter(|file_name| file_name.starts_with(".tmp")) {
            if let Err(error) = fs::remove_file(self.path.join(file_name)) {
                tracing::warn!(file_name, %error, "cannot delete a temporary file");
            }
        }
    }

    fn list_file_names(&self) -> Vec<String> {
        let file_names = fs::read_dir(&self.path)
            .and_then(|entries| entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect());
        file_names.unwrap_or_else(|error: io::Error| {
            if error.kind() != ErrorKind::NotFound {
                tracing::warn!(%error, "cannot read the stored blobs; peers will resend them");
            }
            Vec::new()
        })
    }
}

impl BlobDisk for BlobDirectory {
    fn list_records(&self) -> Vec<Hash> {
        self.list_file_names().iter().filter_map(|file_name| file_name.parse().ok()).collect()
    }

    fn read_range(&self, name: Hash, range: Range<usize>) -> Option<Vec<u8>> {
        let mut bytes = vec![0; range.len()];
        File::open(self.get_path(name)).ok()?.read_exact_at(&mut bytes, range.start as u64).ok()?;
        Some(bytes)
    }
}
