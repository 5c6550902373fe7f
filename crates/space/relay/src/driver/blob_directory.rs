//! The blob records of a data directory: one file `blobs/NAME` each.

use super::file_directory::FileDirectory;
use orbital_command::BlobDisk;
use orbital_protocol::Hash;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

pub struct BlobDirectory(pub(super) FileDirectory);

impl BlobDirectory {
    pub fn new(data_directory: &Path) -> Self {
        Self(FileDirectory(data_directory.join("blobs")))
    }
}

impl BlobDisk for BlobDirectory {
    fn list_records(&self) -> Vec<Hash> {
        self.0.list_names()
    }

    fn read_range(&self, name: Hash, range: Range<usize>) -> Option<Vec<u8>> {
        let mut bytes = vec![0; range.len()];
        File::open(self.0.get_path(name)).ok()?.read_exact_at(&mut bytes, range.start as u64).ok()?;
        Some(bytes)
    }
}
