//! Unlinked files in the data directory, for indexes that are rebuilt at each start.

use orbital_finality::{SpillFile, SpillStorage};
use orbital_storage::Directory;
use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::Arc,
};

struct SpillDirectory(PathBuf);

struct UnlinkedFile(File);

pub(crate) fn create_spill_storage(directory: &Directory) -> Arc<dyn SpillStorage> {
    Arc::new(SpillDirectory(directory.get_path().to_owned()))
}

impl SpillStorage for SpillDirectory {
    fn create_file(&self) -> io::Result<Box<dyn SpillFile>> {
        Ok(Box::new(UnlinkedFile(tempfile::tempfile_in(&self.0)?)))
    }
}

impl SpillFile for UnlinkedFile {
    fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all(bytes)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }
}
