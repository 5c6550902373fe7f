//! The commit point of a log. Stream bytes beyond the lengths in the manifest do not exist, so a restart has no torn
//! tail to find, and every checksum failure below those lengths is corruption.

use super::encoder::{LogFormat, LogState};
use super::format::{STREAM_COUNT, StreamKind};
use super::prefix::AbsentPrefix;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::codec;
use std::io;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Manifest {
    pub format: LogFormat,
    /// The record segments below this offset have been deleted, and are read from the archive.
    pub released_offset: u64,
    /// Each branch forks from the one before it. The last is active, and the others have been detached.
    pub branches: Vec<BranchRecord>,
    /// `None` takes no bytes, as in the releases without snapshots.
    #[borsh(serialize_with = "serialize_prefix", deserialize_with = "deserialize_prefix")]
    pub absent_prefix: Option<AbsentPrefix>,
}

fn serialize_prefix(prefix: &Option<AbsentPrefix>, writer: &mut impl io::Write) -> io::Result<()> {
    codec::serialize_suffix(prefix.as_slice(), writer)
}

fn deserialize_prefix(reader: &mut impl io::Read) -> io::Result<Option<AbsentPrefix>> {
    Ok(codec::deserialize_suffix(reader)?.pop())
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

/// Where the bytes of one branch are.
pub(super) struct BranchLayout<'a> {
    pub format: LogFormat,
    /// The branches whose files it shares, and then itself, each after the number in its file names.
    pub chain: Vec<(u32, &'a BranchRecord)>,
    pub max_released_offset: u64,
}

impl Manifest {
    pub fn get_layout(&self, branch_number: usize) -> BranchLayout<'_> {
        let chain = (0..).zip(&self.branches[..=branch_number]).collect();
        BranchLayout { format: self.format, chain, max_released_offset: u64::MAX }
    }

    /// Returns the record offset below which the active branch has the files of `branch_number`.
    pub fn get_shared_offset(&self, branch_number: usize) -> u64 {
        let successors = self.branches[branch_number + 1..].iter();
        successors.map(|successor| successor.start_offsets[StreamKind::Records as usize]).fold(u64::MAX, u64::min)
    }

    pub fn get_active_branch(&self) -> &BranchRecord {
        self.branches.last().expect("a manifest has at least one branch")
    }
}
