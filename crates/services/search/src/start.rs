//! The file that says where the blocks of an index begin.

use crate::block::append_checksum;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::codec;
use std::io::{self, Write};
use std::{fs, path::Path};

const FILE_NAME: &str = "start";

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct IndexStart {
    /// The blocks from this number up to `local_number` are in the archive.
    pub archived_number: u64,
    pub local_number: u64,
}

impl IndexStart {
    /// Without an intact file, block 0 is the first, and the index is rebuilt if that is missing.
    pub fn read_file(directory: &Path) -> Self {
        let bytes = fs::read(directory.join(FILE_NAME)).unwrap_or_default();
        let body = &bytes[..bytes.len().min(size_of::<Self>())];
        codec::decode(body).ok().filter(|_| append_checksum(body.into()) == bytes).unwrap_or_default()
    }

    pub fn write_file(self, directory: &Path) -> io::Result<()> {
        replace_file(&directory.join(FILE_NAME), &append_checksum(codec::encode(&self)))
    }
}

/// Atomically and durably.
pub(crate) fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_extension("new");
    let mut file = fs::File::create(&temporary_path)?;
    file.write_all(bytes)?;
    file.sync_data()?;
    fs::rename(temporary_path, path)?;
    fs::File::open(path.parent().expect("a file has a directory"))?.sync_all()
}
