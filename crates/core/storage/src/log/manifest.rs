//! The commit point of a log. Stream bytes beyond the lengths in the manifest do not exist, so a restart has no torn
//! tail to find, and every checksum failure below those lengths is corruption.

use super::encoder::{LogFormat, LogState};
use super::format::STREAM_COUNT;
use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Manifest {
    pub format: LogFormat,
    /// The record segments below this offset have been deleted, and are read from the archive.
    pub released_offset: u64,
    /// Each branch forks from the one before it. The last is active, and the others have been detached.
    pub branches: Vec<BranchRecord>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct BranchRecord {
    /// Index of the first entry that differs from the previous branch.
    pub fork_index: u64,
    /// Below these offsets the branch shares the files of the previous branch.
    pub start_offsets: [u64; STREAM_COUNT],
    pub state: LogState,
    pub marker: Vec<u8>,
}

impl Manifest {
    pub fn get_active_branch(&self) -> &BranchRecord {
        self.branches.last().expect("a manifest has at least one branch")
    }
}
