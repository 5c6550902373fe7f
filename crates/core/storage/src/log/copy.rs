//! Stores a losing branch that this log has never been on, beside its active one.
//!
//! A copy shares the files of the common prefix, and has a state store of its own as its commit point. It exists only
//! once it is complete. The next copy overwrites the files of an unfinished one.

use super::branch::Branch;
use super::encoder::LogState;
use super::format::{LogRecord, StreamKind};
use super::manifest::{BranchLayout, BranchRecord, Manifest};
use super::stream::{ColdPrefix, align_down};
use super::{EntryLog, LogOptions, LogReader, OrphanedBranch};
use crate::{Directory, FORMAT_VERSION, StorageError, StoredState};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_merkle::CompactRange;
use orbital_protocol::codec;
use std::sync::Arc;

pub(super) const COPIES_NAME: &str = "manifest-copies";
/// Above the number of any branch of the manifest.
const FIRST_COPY_NUMBER: u32 = 1000;
/// A copy starts at least one group of leaves before the fork, so that every page that it shares is the same in both.
const MIN_OVERLAP_COUNT: u64 = 256;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct CopyRecord {
    /// The branch of the manifest that was active when the copy started.
    parent_number: u32,
    branch: BranchRecord,
}

/// A copy that is being written. It is dropped without an effect.
pub struct BranchCopy {
    record: CopyRecord,
    copy_index: usize,
    branch: Branch,
}

impl BranchCopy {
    /// The tree before the next record.
    pub fn get_frontier(&self) -> &CompactRange {
        &self.record.branch.state.position.frontier
    }
}

impl EntryLog {
    /// Starts a copy of a branch that has the first `common_size` entries of the active one. It starts up to one span
    /// earlier. Only one copy may be written at a time.
    pub fn start_branch_copy(&self, common_size: u64) -> Result<BranchCopy, StorageError> {
        let is_shared = |state: &LogState| state.position.get_size() + MIN_OVERLAP_COUNT <= common_size;
        let state = self.branch.search_snapshots(is_shared)?;
        let (manifest, copy_index) = {
            let durable = &mut *self.shared.durable.lock();
            self.shared.sync_active_branch(durable)?;
            // The manifest of an empty log is not stored yet.
            let manifest = durable.manifest.clone();
            self.shared.guard_write(|| durable.write_manifest(manifest.clone()))?;
            (manifest, durable.copies.len())
        };
        let start_offsets = state.position.stream_lengths;
        let branch = BranchRecord { fork_index: common_size, start_offsets, state, marker: Vec::new() };
        let record = CopyRecord { parent_number: manifest.branches.len() as u32 - 1, branch };
        let branch = record.open_branch(&self.shared.directory, &manifest, copy_index, &self.branch.cold_records)?;
        Ok(BranchCopy { record, copy_index, branch })
    }

    /// Appends verified records. After an error the copy must be dropped.
    pub fn extend_branch_copy(&self, copy: &mut BranchCopy, records: &[LogRecord]) -> Result<(), StorageError> {
        let state = &mut copy.record.branch.state;
        let increment = state.encode_records(&copy.branch.format, records)?;
        copy.branch.publish_increment(&increment, &state.position, &[]);
        self.shared.guard_write(|| copy.branch.write_streams().and_then(|()| copy.branch.sync_streams()))
    }

    /// Adds the copy, which has at least one record, to the orphaned branches. Atomic and durable.
    pub fn finish_branch_copy(&mut self, mut copy: BranchCopy) -> Result<(), StorageError> {
        // Its file has the whole first page, so no later start reads that page from the archive.
        let start_offset = &mut copy.record.branch.start_offsets[StreamKind::Records as usize];
        *start_offset = align_down(*start_offset);
        let directory = &self.shared.directory;
        let durable = &mut *self.shared.durable.lock();
        assert_eq!(copy.copy_index, durable.copies.len(), "another copy has used the files of this one");
        let orphaned =
            copy.record.open_copy(directory, &durable.manifest, copy.copy_index, &self.branch.cold_records)?;
        let copies = [&durable.copies[..], &[copy.record]].concat();
        self.shared.guard_write(|| {
            directory.sync_names()?;
            durable.copy_store.write_state(&codec::encode_versioned(FORMAT_VERSION, &copies))
        })?;
        durable.copies = copies;
        self.orphaned_branches.push(orphaned);
        durable.orphaned_branches = self.orphaned_branches.clone();
        Ok(())
    }
}

impl CopyRecord {
    pub fn open_copy(
        &self,
        directory: &Directory,
        manifest: &Manifest,
        copy_index: usize,
        cold_records: &Arc<ColdPrefix>,
    ) -> Result<OrphanedBranch, StorageError> {
        Ok(OrphanedBranch {
            fork_index: self.branch.fork_index,
            reader: LogReader { branch: Arc::new(self.open_branch(directory, manifest, copy_index, cold_records)?) },
            shared_offset: self.get_start_offset().min(manifest.get_shared_offset(self.parent_number as usize)),
        })
    }

    fn get_start_offset(&self) -> u64 {
        self.branch.start_offsets[StreamKind::Records as usize]
    }

    fn open_branch(
        &self,
        directory: &Directory,
        manifest: &Manifest,
        copy_index: usize,
        cold_records: &Arc<ColdPrefix>,
    ) -> Result<Branch, StorageError> {
        let mut layout = manifest.get_layout(self.parent_number as usize);
        layout.chain.push((FIRST_COPY_NUMBER + copy_index as u32, &self.branch));
        // The archive has the active branch's bytes at the same offsets.
        let layout = BranchLayout { max_released_offset: self.get_start_offset(), ..layout };
        let options = LogOptions { recent_leaf_count: 1 << 10, recent_record_bytes: 0, ..LogOptions::default() };
        Branch::open(directory, layout, &options, cold_records)
    }
}

/// Returns no copies if their list is damaged, or is not of `manifest`. Peers then supply them again.
pub(super) fn decode_copies(manifest: &Manifest, stored: StoredState) -> Vec<CopyRecord> {
    let StoredState::Intact { payload, .. } = stored else { return Vec::new() };
    let copies: Vec<CopyRecord> = codec::decode_versioned(FORMAT_VERSION, &payload).unwrap_or_default();
    let is_valid = |copy: &CopyRecord| {
        (copy.parent_number as usize) < manifest.branches.len() && copy.branch.state.position.frontier.get_start() == 0
    };
    if copies.iter().all(is_valid) { copies } else { Vec::new() }
}
