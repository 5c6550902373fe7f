//! A copy of a log's certified records in an object store. It serves as archive, backup and export.
//!
//! `epoch-E/records-N` holds bytes `N * PART_BYTES..` of the record stream, unchanged. `epoch-E/head` is written after
//! the parts that it covers, and holds the root head whose anchor they reach. `epoch-E/tail` does the same for the
//! later, ground-final records and their receipt. `epoch-E/owner` is written first, and names the genesis and the log.
//! `epoch-E/witnessed` is written after the tail, and holds an anchor within it that witness votes have made root-final.
//! `epoch-E/governance` holds operations that other centers logged, which name the keys of this log's authors.
//! `epoch-E/revocations` holds the revocations that were pending at the validator, whichever center has logged them.
//! `epoch-E/branches` lists the losing branches, whose records are in `epoch-E/branch-ROOT-N`. An absent list would read as
//! an archive without a fork, so the head, whose absence is noticed, repeats it.
//! `epoch-E/successor` shows that epoch E + 1 has had objects.
//! In a [group](crate::shards), `epoch-E/shard-N` replaces an old `epoch-E/records-N`, and `epoch-E/group` names the other archives.

mod checks;
mod group;

pub(crate) use group::ShardProgress;

use crate::checksum::{append_checksum, strip_checksum};
use crate::{FORMAT_VERSION, LogRecord, StorageError};
use borsh::{BorshDeserialize, BorshSerialize};
use group::GroupSource;
use orbital_protocol::{
    Checkpoint, Hash, LogId, LoggedOperation, Receipt, RootAnchor, RootSnapshot, RootVerifier, SignedGovernance, codec,
};
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

pub(crate) const PART_BYTES: u64 = 4 << 20;

/// Blocking access to named objects.
pub trait ObjectStore: Send + Sync {
    /// For messages.
    fn get_location(&self) -> &str;
    /// Returns `range` of the object or all of it, fewer bytes if it ends earlier, and `None` if it does not exist.
    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Option<Vec<u8>>>;
    /// Replaces the object atomically and durably.
    fn write_object(&self, name: &str, bytes: Vec<u8>) -> io::Result<()>;
    /// Succeeds if the object does not exist.
    fn delete_object(&self, name: &str) -> io::Result<()>;

    /// Like [`Self::read_object`]. If the store has a timeout, that has been running since `started_at`.
    fn read_object_since(&self, name: &str, range: Range<u64>, _started_at: Instant) -> io::Result<Option<Vec<u8>>> {
        self.read_object(name, Some(range))
    }
}

/// What an archive holds of one log. The snapshot is not verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchiveHead {
    pub log: LogId,
    pub snapshot: RootSnapshot,
    /// The offsets of the record that holds the anchor's last entry. A fork can still replace that record, because
    /// the anchor may end inside it. The bytes before it never change.
    pub last_record_offset: u64,
    pub end_offset: u64,
}

impl ArchiveHead {
    pub fn get_anchor(&self) -> Option<Checkpoint> {
        Some(self.snapshot.state.chain.logs.get(&self.log)?.get_checkpoint(self.log))
    }
}

/// The ground-final records after those of the [`ArchiveHead`]. The receipt is not verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchiveTail {
    pub receipt: Receipt,
    pub end_offset: u64,
}

/// A losing branch whose records, from a point at which it equals the anchored one, are in `chunk_count` objects.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchivedBranch {
    /// It is not verified.
    pub receipt: Receipt,
    pub chunk_count: u32,
}

/// Returns whether `receipt`, of a tail or a branch, only names the tree of records whose own receipt or anchor is lost.
pub fn is_receipt_lost(receipt: &Receipt) -> bool {
    receipt.signatures.is_empty()
}

/// The `head` object. An empty list takes no bytes, as in the releases that archived no branch.
#[derive(BorshSerialize, BorshDeserialize)]
struct HeadObject {
    head: ArchiveHead,
    #[borsh(serialize_with = "codec::serialize_suffix", deserialize_with = "codec::deserialize_suffix")]
    branches: Vec<ArchivedBranch>,
}

/// The objects of one epoch.
#[derive(Clone)]
pub struct LogArchive {
    objects: Arc<dyn ObjectStore>,
    epoch: u32,
    /// What precedes `epoch-E` in each object's name.
    prefix: String,
    group: GroupSource,
}

impl LogArchive {
    pub fn new(objects: Arc<dyn ObjectStore>, epoch: u32) -> Self {
        Self { objects, epoch, prefix: String::new(), group: GroupSource::default() }
    }

    /// Like [`Self::new`] for the location `prefix` below that of `objects`.
    pub fn with_prefix(objects: Arc<dyn ObjectStore>, prefix: &str, epoch: u32) -> Self {
        Self { prefix: format!("{prefix}/"), ..Self::new(objects, epoch) }
    }

    pub fn read_head(&self) -> Result<Option<ArchiveHead>, StorageError> {
        match self.read_value::<HeadObject>("head")?.map(|object| object.head) {
            Some(head) if head.log.epoch != self.epoch => {
                Err(StorageError::Corrupt { path: self.get_path("head"), offset: 0 })
            }
            head => Ok(head),
        }
    }

    pub fn read_tail(&self) -> Result<Option<ArchiveTail>, StorageError> {
        Ok(self.read_value("tail")?.flatten())
    }

    /// Returns an unverified anchor.
    pub fn read_witnessed_anchor(&self) -> Result<Option<RootAnchor>, StorageError> {
        Ok(self.read_value("witnessed")?.flatten())
    }

    pub(crate) fn write_witnessed_anchor(&self, anchor: Option<&RootAnchor>) -> Result<(), StorageError> {
        self.write_value("witnessed", &anchor)
    }

    /// Returns whether an archiver has opened this epoch.
    pub fn has_objects(&self) -> Result<bool, StorageError> {
        Ok(self.has_object("owner")? || self.has_object("head")?)
    }

    /// Returns whether the next epoch has been claimed. Earlier releases did not record that.
    pub fn has_successor(&self) -> Result<bool, StorageError> {
        self.has_object("successor")
    }

    /// Returns whether the `tail` object exists, which may state that there is no tail. It precedes every record.
    pub fn has_tail_object(&self) -> Result<bool, StorageError> {
        self.has_object("tail")
    }

    /// Returns whether a part holds the byte at `offset` of the record stream.
    pub fn has_record_byte(&self, offset: u64) -> Result<bool, StorageError> {
        let part_offset = offset % PART_BYTES;
        Ok(!self.read_part(offset / PART_BYTES, part_offset..part_offset + 1)?.is_empty())
    }

    fn has_object(&self, name: &str) -> Result<bool, StorageError> {
        Ok(self.read_object(name, None)?.is_some())
    }

    pub fn read_branches(&self) -> Result<Vec<ArchivedBranch>, StorageError> {
        match self.read_value("branches") {
            result @ (Ok(None) | Err(StorageError::Corrupt { .. })) => match self.read_head_object()? {
                Some(HeadObject { branches, .. }) if !branches.is_empty() => Ok(branches),
                _ => result.map(Option::unwrap_or_default),
            },
            result => result.map(Option::unwrap_or_default),
        }
    }

    /// Writes a lost, damaged or outdated list of the branches again from the other one.
    pub(crate) fn repair_branch_lists(&self) -> Result<(), StorageError> {
        let branches = self.read_surviving_branches()?;
        if branches.is_empty() { Ok(()) } else { self.write_branches(&branches) }
    }

    /// Like [`Self::read_branches`], but treats a damaged list as absent.
    pub(crate) fn read_surviving_branches(&self) -> Result<Vec<ArchivedBranch>, StorageError> {
        Ok(discard_corrupt(self.read_branches().map(Some))?.unwrap_or_default())
    }

    /// Writes only the objects that differ.
    pub(crate) fn write_branches(&self, branches: &[ArchivedBranch]) -> Result<(), StorageError> {
        // It shows the loss of the head of an epoch whose only records are those of losing branches.
        if !self.has_tail_object()? && !self.has_record_byte(0)? {
            self.write_tail(None)?;
        }
        if discard_corrupt(self.read_value::<Vec<ArchivedBranch>>("branches"))?.as_deref() != Some(branches) {
            self.write_value("branches", &branches)?;
        }
        match self.read_head_object()? {
            Some(object) if object.branches != branches => {
                self.write_value("head", &HeadObject { branches: branches.to_vec(), ..object })
            }
            _ => Ok(()),
        }
    }

    fn read_head_object(&self) -> Result<Option<HeadObject>, StorageError> {
        discard_corrupt(self.read_value("head"))
    }

    /// Returns unverified records. An absent object counts as corrupt.
    pub(crate) fn read_branch_chunk(&self, tree: &Checkpoint, number: u32) -> Result<Vec<LogRecord>, StorageError> {
        let name = get_branch_chunk_name(tree, number);
        self.read_value(&name)?.ok_or_else(|| StorageError::Corrupt { path: self.get_path(&name), offset: 0 })
    }

    pub(crate) fn write_branch_chunk(
        &self,
        tree: &Checkpoint,
        number: u32,
        records: &[LogRecord],
    ) -> Result<(), StorageError> {
        self.write_value(&get_branch_chunk_name(tree, number), &records)
    }

    /// Returns unverified operations.
    pub fn read_operations(&self) -> Result<Vec<LoggedOperation>, StorageError> {
        let operations: Vec<_> = self.read_value("governance")?.unwrap_or_default();
        Ok(operations.into_iter().map(|(logged_at, governance)| LoggedOperation { logged_at, governance }).collect())
    }

    pub fn add_operations(&self, operations: &[LoggedOperation]) -> Result<(), StorageError> {
        let items = Vec::from_iter(operations.iter().map(|logged| (logged.logged_at, logged.governance.clone())));
        self.extend_list("governance", &items)
    }

    /// Returns unverified operations.
    pub fn read_revocations(&self) -> Result<Vec<SignedGovernance>, StorageError> {
        Ok(self.read_value("revocations")?.unwrap_or_default())
    }

    pub fn add_revocations(&self, revocations: &[SignedGovernance]) -> Result<(), StorageError> {
        self.extend_list("revocations", revocations)
    }

    /// Keeps the stored items, unless their object is damaged.
    fn extend_list<T>(&self, name: &str, items: &[T]) -> Result<(), StorageError>
    where
        T: BorshSerialize + BorshDeserialize + Clone + PartialEq,
    {
        let stored = discard_corrupt(self.read_value::<Vec<T>>(name).map(|list| Some(list.unwrap_or_default())))?;
        let mut merged = stored.clone().unwrap_or_default();
        for item in items {
            if !merged.contains(item) {
                merged.push(item.clone());
            }
        }
        if stored.as_ref() == Some(&merged) { Ok(()) } else { self.write_value(name, &merged) }
    }

    /// Checks that the objects, if there are any, are of `log` and of the genesis of `verifier`.
    pub fn check_owner(&self, log: LogId, verifier: &RootVerifier) -> Result<(), StorageError> {
        let genesis_hash = verifier.get_context().genesis_hash;
        let (has_same_genesis, stored_log) = match discard_corrupt(self.read_value::<(Hash, LogId)>("owner"))? {
            Some((stored_hash, stored_log)) => (stored_hash == genesis_hash, stored_log),
            None => self
                .read_head()?
                .map_or((true, log), |head| (verifier.verify_snapshot(&head.snapshot).is_ok(), head.log)),
        };
        if !has_same_genesis {
            return Err(StorageError::WrongGenesis { path: self.get_path(""), genesis_hash });
        }
        if stored_log != log {
            return Err(StorageError::WrongLog { path: self.get_path(""), log: stored_log, expected_log: log });
        }
        Ok(())
    }

    /// Checks the owner, and writes that object and the previous epoch's `successor` if they are absent or corrupt.
    pub fn claim_epoch(&self, log: LogId, verifier: &RootVerifier) -> Result<(), StorageError> {
        self.check_owner(log, verifier)?;
        if discard_corrupt(self.read_value::<(Hash, LogId)>("owner"))?.is_none() {
            self.write_value("owner", &(verifier.get_context().genesis_hash, log))?;
        }
        let Some(epoch) = self.epoch.checked_sub(1) else { return Ok(()) };
        let previous = Self { epoch, ..self.clone() };
        let is_intact = discard_corrupt(previous.read_value::<()>("successor"))?.is_some();
        if is_intact { Ok(()) } else { previous.write_value("successor", &()) }
    }

    /// Reads from the record stream without checking it. Missing bytes read as zeros, which no checksum accepts.
    pub fn read_record_bytes(&self, range: Range<u64>) -> Result<Vec<u8>, StorageError> {
        let mut bytes = Vec::new();
        for (part_number, part) in split_by_part(range) {
            let expected_length = bytes.len() + (part.end - part.start) as usize;
            bytes.extend(self.read_part(part_number, part)?);
            bytes.resize(expected_length, 0);
        }
        Ok(bytes)
    }

    pub(crate) fn write_head(&self, head: &ArchiveHead) -> Result<(), StorageError> {
        self.write_value("head", &HeadObject { head: head.clone(), branches: self.read_surviving_branches()? })
    }

    pub(crate) fn write_tail(&self, tail: Option<&ArchiveTail>) -> Result<(), StorageError> {
        self.write_value("tail", &tail)
    }

    fn read_value<T: BorshDeserialize>(&self, name: &str) -> Result<Option<T>, StorageError> {
        let Some(bytes) = self.read_object(name, None)? else { return Ok(None) };
        let path = self.get_path(name);
        let body = strip_checksum(&bytes, 0);
        if let Some(&version) = body.and_then(<[u8]>::first).filter(|version| **version != FORMAT_VERSION) {
            return Err(StorageError::UnsupportedVersion { path, version });
        }
        let value = body.and_then(|body| codec::decode_versioned(FORMAT_VERSION, body).ok());
        value.map(Some).ok_or(StorageError::Corrupt { path, offset: 0 })
    }

    fn write_value(&self, name: &str, value: &impl BorshSerialize) -> Result<(), StorageError> {
        let mut bytes = codec::encode_versioned(FORMAT_VERSION, value);
        append_checksum(&mut bytes, 0, 0);
        self.write_object(name, bytes)
    }

    /// Writes only the parts that differ, and keeps their other bytes.
    pub(crate) fn overwrite_record_bytes(&self, offset: u64, mut bytes: &[u8]) -> Result<(), StorageError> {
        for (part_number, part) in split_by_part(offset..offset + bytes.len() as u64) {
            let replacement = bytes.split_off(..(part.end - part.start) as usize).expect("the parts cover bytes");
            let content = match self.read_full_part(part_number)? {
                Some(content) => content,
                None if self.is_group_member() => self.read_part(part_number, 0..PART_BYTES)?,
                None => Vec::new(),
            };
            self.update_part(&get_part_name(part_number), content, part.start, replacement)?;
        }
        Ok(())
    }

    /// Like [`Self::overwrite_record_bytes`] within one part. Returns false, and writes nothing, if the archive lacks the
    /// byte before `offset`. The parts below `first_offset` count as present.
    pub(crate) fn extend_record_bytes(
        &self,
        first_offset: u64,
        offset: u64,
        bytes: &[u8],
    ) -> Result<bool, StorageError> {
        let name = get_part_name(offset / PART_BYTES);
        let content = self.read_object(&name, None)?.unwrap_or_default();
        let has_previous_byte = match (offset / PART_BYTES, offset % PART_BYTES) {
            _ if offset <= first_offset => true,
            (part_number @ 1.., 0) => {
                let last_byte = self.read_object(&get_part_name(part_number - 1), Some(PART_BYTES - 1..PART_BYTES))?;
                last_byte.is_some_and(|bytes| !bytes.is_empty())
            }
            (_, part_offset) => content.len() as u64 >= part_offset,
        };
        if has_previous_byte {
            self.update_part(&name, content, offset % PART_BYTES, bytes)?;
        }
        Ok(has_previous_byte)
    }

    pub(crate) fn read_full_part(&self, part_number: u64) -> Result<Option<Vec<u8>>, StorageError> {
        self.read_object(&get_part_name(part_number), None)
    }

    fn update_part(
        &self,
        name: &str,
        mut content: Vec<u8>,
        part_offset: u64,
        bytes: &[u8],
    ) -> Result<(), StorageError> {
        let range = part_offset as usize..part_offset as usize + bytes.len();
        if content.get(range.clone()) == Some(bytes) {
            return Ok(());
        }
        content.resize(content.len().max(range.end), 0);
        content[range].copy_from_slice(bytes);
        self.write_object(name, content)
    }

    pub(crate) fn get_path(&self, name: &str) -> PathBuf {
        format!("{}/{}", self.objects.get_location(), self.get_object_name(name)).into()
    }

    fn get_object_name(&self, name: &str) -> String {
        format!("{}epoch-{}/{name}", self.prefix, self.epoch)
    }

    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Vec<u8>>, StorageError> {
        let result = self.objects.read_object(&self.get_object_name(name), range);
        result.map_err(|source| StorageError::Archive { path: self.get_path(name), source })
    }

    fn write_object(&self, name: &str, bytes: Vec<u8>) -> Result<(), StorageError> {
        let result = self.objects.write_object(&self.get_object_name(name), bytes);
        result.map_err(|source| StorageError::Archive { path: self.get_path(name), source })
    }
}

/// Treats a damaged object as absent.
pub(crate) fn discard_corrupt<T>(result: Result<Option<T>, StorageError>) -> Result<Option<T>, StorageError> {
    match result {
        Err(StorageError::Corrupt { .. }) => Ok(None),
        result => result,
    }
}

fn get_branch_chunk_name(tree: &Checkpoint, number: u32) -> String {
    format!("branch-{}-{number:08}", tree.root)
}

pub(crate) fn get_part_name(part_number: u64) -> String {
    format!("records-{part_number:08}")
}

/// Returns each part that `range` overlaps, with the range within that part.
fn split_by_part(range: Range<u64>) -> impl Iterator<Item = (u64, Range<u64>)> {
    let part_numbers = range.start / PART_BYTES..range.end.div_ceil(PART_BYTES);
    let split_range = move |number| {
        let part_start = number * PART_BYTES;
        (number, range.start.saturating_sub(part_start)..(range.end - part_start).min(PART_BYTES))
    };
    part_numbers.map(split_range).filter(|(_, part)| !part.is_empty())
}
