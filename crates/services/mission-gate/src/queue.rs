//! The packets that the gate has accepted and the ledger has not acknowledged, in memory and in a write-ahead log.
//!
//! Every change gets a number and is applied in memory at once. A writer syncs the changes in groups; whoever acts on
//! one waits for its number first. Records name items by number, so replaying any suffix of the log is correct.

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{
    CommandOrder, Entry, LogId, MAX_COMMAND_PACKET_BYTES, MAX_SUBMISSION_BYTES, MAX_SUBMISSION_ENTRY_COUNT, NodeId,
    codec,
};
use orbital_storage::disk::PAGE_BYTES;
use orbital_storage::{Directory, DirectoryLock, StorageError, Wal, WalOptions};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;

const FORMAT_VERSION: u8 = 1;
/// No peer holds the queue, so each group is committed this many times. Replaying a group again changes nothing.
const COPY_COUNT: usize = 2;
const MAX_COMMAND_COUNT: usize = 1024;
const MAX_ENTRY_COUNT: usize = 1 << 20;
/// An upper bound on the size of a digest's record.
const DIGEST_RECORD_BYTES: usize = 64;
/// The queue is rewritten after this many bytes plus its own size, so that a change costs a constant on average and a
/// short queue stays within the preallocated files.
const MIN_REWRITE_BYTES: usize = 4 << 20;
const WAL_OPTIONS: WalOptions =
    WalOptions { file_bytes: 4 << 20, preallocated_file_count: 4, max_bytes: 1 << 30, max_commit_bytes: 256 << 20 };
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The order is fixed on arrival, so a command has the same identifier before and after a restart.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct QueuedCommand {
    pub order: CommandOrder,
    pub source: SocketAddr,
    /// The center's newest log on arrival.
    pub log: LogId,
}

/// A lower bound on the position of the gate's next submission.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct SequenceBound {
    pub log: LogId,
    pub sequence: u64,
}

/// The entries below `end_number` may have been submitted, as one submission at or after `start`.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Attempt {
    pub start: SequenceBound,
    pub end_number: u64,
}

/// Written with every commit.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct QueueStatus {
    /// Cleared by an orderly stop.
    pub is_running: bool,
    pub dropped_command_count: u64,
    pub dropped_telemetry_count: u64,
    pub attempt: Option<Attempt>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Record {
    Command { number: u64, command: Box<QueuedCommand> },
    Entry { number: u64, entry: Entry },
    CommandRemoved { number: u64 },
    EntriesRemoved { end_number: u64 },
    Status(Box<QueueStatus>),
}

#[derive(Default)]
pub(crate) struct QueueState {
    pub commands: BTreeMap<u64, QueuedCommand>,
    /// Telemetry digests and the gate's own events.
    pub entries: BTreeMap<u64, Entry>,
    pub status: QueueStatus,
    /// Set when no further packet will arrive.
    pub is_closed: bool,
    /// The number of the newest change, and of the newest one that is synced.
    last_number: u64,
    durable_number: u64,
    unwritten_records: Vec<Record>,
}

impl QueueState {
    pub fn is_empty(&self) -> bool {
        let QueueStatus { dropped_command_count, dropped_telemetry_count, .. } = self.status;
        self.commands.is_empty() && self.entries.is_empty() && dropped_command_count + dropped_telemetry_count == 0
    }

    pub fn has_command_capacity(&self) -> bool {
        self.commands.len() < MAX_COMMAND_COUNT
    }

    pub fn has_entry_capacity(&self) -> bool {
        self.entries.len() < MAX_ENTRY_COUNT
    }

    /// Counts the command as dropped if the queue is full.
    pub fn push_command(&mut self, command: QueuedCommand) {
        if self.has_command_capacity() {
            self.last_number += 1;
            self.add_record(Record::Command { number: self.last_number, command: Box::new(command) });
        } else {
            self.status.dropped_command_count += 1;
        }
    }

    /// Returns `false` if the queue is full.
    pub fn push_entry(&mut self, entry: Entry) -> bool {
        let has_capacity = self.has_entry_capacity();
        if has_capacity {
            self.last_number += 1;
            self.add_record(Record::Entry { number: self.last_number, entry });
        }
        has_capacity
    }

    pub fn remove_command(&mut self, number: u64) {
        self.add_record(Record::CommandRemoved { number });
    }

    pub fn remove_entries(&mut self, end_number: u64) {
        self.status.attempt = None;
        self.add_record(Record::EntriesRemoved { end_number });
    }

    /// Returns the `end_number` of the oldest entries that fit in one submission.
    pub fn find_batch_end(&self) -> Option<u64> {
        let mut byte_count = 0;
        let batch = self.entries.iter().take(MAX_SUBMISSION_ENTRY_COUNT).take_while(|(_, entry)| {
            byte_count += codec::get_encoded_size(*entry);
            byte_count <= MAX_SUBMISSION_BYTES
        });
        batch.last().map(|(number, _)| number + 1)
    }

    pub fn list_entries(&self, end_number: u64) -> Vec<Entry> {
        self.entries.range(..end_number).map(|(_, entry)| entry.clone()).collect()
    }

    fn add_record(&mut self, record: Record) {
        self.unwritten_records.push(record.clone());
        self.apply_record(record);
    }

    fn apply_record(&mut self, record: Record) {
        match record {
            Record::Command { number, command } => drop(self.commands.insert(number, *command)),
            Record::Entry { number, entry } => drop(self.entries.insert(number, entry)),
            Record::CommandRemoved { number } => drop(self.commands.remove(&number)),
            Record::EntriesRemoved { end_number } => self.entries = self.entries.split_off(&end_number),
            Record::Status(status) => self.status = *status,
        }
    }

    /// Takes the records of the next commit. With `is_rewrite`, they restore the queue without any earlier record.
    fn take_records(&mut self, is_rewrite: bool) -> Vec<Record> {
        let mut records = std::mem::take(&mut self.unwritten_records);
        if is_rewrite {
            // Removals stay: the earlier records are replayed until their release is durable.
            records.retain(|record| !matches!(record, Record::Command { .. } | Record::Entry { .. }));
            let commands = self.commands.iter().map(|(number, command)| (*number, Box::new(command.clone())));
            records.extend(commands.map(|(number, command)| Record::Command { number, command }));
            records.extend(self.entries.iter().map(|(&number, entry)| Record::Entry { number, entry: entry.clone() }));
        }
        records.push(Record::Status(Box::new(self.status)));
        records
    }

    fn estimate_bytes(&self) -> usize {
        self.commands.len() * MAX_COMMAND_PACKET_BYTES + self.entries.len() * DIGEST_RECORD_BYTES
    }
}

pub(crate) struct Queue {
    state: watch::Sender<QueueState>,
    /// Whether a copy of a synced record was missing when the queue was opened.
    pub is_damaged: bool,
}

pub(crate) struct QueueWriter {
    wal: Wal,
    /// Since the last rewrite. It starts at the maximum, so that the first commit releases the previous run's records.
    written_bytes: usize,
    _lock: Option<DirectoryLock>,
}

/// Opens a queue of `center` below `parent` that no other gate has locked: one with packets left, if there is one.
pub(crate) fn open_unlocked_queue(parent: &Path, center: NodeId) -> anyhow::Result<(Queue, QueueWriter)> {
    let open_locked = |name: &str| match DirectoryLock::acquire(&parent.join(name)) {
        Err(StorageError::Locked { .. }) => anyhow::Ok(None),
        lock => {
            let lock = Some(lock?);
            let (queue, writer) = open_queue(&Directory::open(parent.join(name))?)?;
            Ok(Some((queue, QueueWriter { _lock: lock, ..writer })))
        }
    };
    Directory::open(parent)?;
    let mut selected = None;
    for child in std::fs::read_dir(parent)? {
        let child = child?;
        let name = child.file_name().to_string_lossy().into_owned();
        let Some(queue_center) = name.split_once('-').and_then(|(center, _)| center.parse::<NodeId>().ok()) else {
            continue;
        };
        match open_locked(&name)?.filter(|(queue, _)| queue.needs_recovery()) {
            Some(opened) if queue_center == center && selected.is_none() => selected = Some(opened),
            Some(_) => tracing::warn!(
                path = %child.path().display(),
                "another gate left this queue unfinished; the next gate that starts for center {queue_center} resumes it"
            ),
            None => {}
        }
    }
    let mut index = 0;
    loop {
        if let Some(opened) = selected {
            return Ok(opened);
        }
        selected = open_locked(&format!("{center}-{index}"))?;
        index += 1;
    }
}

fn open_queue(directory: &Directory) -> anyhow::Result<(Queue, QueueWriter)> {
    let (wal, recovery) = Wal::open(directory, WAL_OPTIONS)?;
    let mut state = QueueState::default();
    for record in recovery.records {
        let describe_failure =
            || format!("cannot decode record {} in {}", record.number, directory.get_path().display());
        state.apply_record(codec::decode_versioned(FORMAT_VERSION, &record.bytes).with_context(describe_failure)?);
    }
    let last_numbers = [state.commands.keys().next_back(), state.entries.keys().next_back()];
    let attempt_end = state.status.attempt.map(|attempt| attempt.end_number);
    state.last_number = last_numbers.into_iter().flatten().copied().chain(attempt_end).max().unwrap_or(0);
    state.durable_number = state.last_number;
    let queue = Queue { state: watch::Sender::new(state), is_damaged: recovery.is_corrupt };
    Ok((queue, QueueWriter { wal, written_bytes: usize::MAX, _lock: None }))
}

impl Queue {
    /// Returns whether the previous run left anything to log or to report. Call it before the first change.
    pub fn needs_recovery(&self) -> bool {
        self.is_damaged || self.read_state(|state| state.status.is_running || !state.is_empty())
    }

    pub fn read_state<T>(&self, read: impl FnOnce(&QueueState) -> T) -> T {
        read(&self.state.borrow())
    }

    /// Applies `update`, whose changes reach the disk atomically, and returns a number for [`Self::wait_until_durable`].
    pub fn update_state(&self, update: impl FnOnce(&mut QueueState)) -> u64 {
        self.state.send_modify(|state| {
            state.last_number += 1;
            update(state);
        });
        self.read_state(|state| state.last_number)
    }

    pub async fn wait_until(&self, is_ready: impl Fn(&QueueState) -> bool) {
        drop(self.state.subscribe().wait_for(is_ready).await);
    }

    pub async fn wait_until_durable(&self, number: u64) {
        self.wait_until(|state| state.durable_number >= number).await;
    }
}

impl QueueWriter {
    /// Syncs the changes of `queue` until the disk fails. It waits out a full disk.
    pub async fn write_changes(mut self, queue: &Queue) -> anyhow::Result<Infallible> {
        loop {
            queue.wait_until(|state| state.durable_number < state.last_number).await;
            let (number, queue_bytes) = queue.read_state(|state| (state.last_number, state.estimate_bytes()));
            let is_rewrite = self.written_bytes > MIN_REWRITE_BYTES + queue_bytes;
            let mut records = Vec::new();
            queue.state.send_modify(|state| records = state.take_records(is_rewrite));
            let first_record_number = self.wal.get_next_record_number();
            let records: Arc<[Record]> = records.into();
            for _ in 0..COPY_COUNT {
                self = self.commit_with_retry(records.clone()).await?;
            }
            if is_rewrite {
                self.wal.release_before(first_record_number);
                self.written_bytes = 0;
            }
            queue.state.send_modify(|state| state.durable_number = number);
        }
    }

    async fn commit_with_retry(mut self, mut records: Arc<[Record]>) -> anyhow::Result<Self> {
        let mut failures = crate::input::FailureCounter::default();
        loop {
            // The log keeps appended records after a failed commit.
            let records = std::mem::take(&mut records);
            let result;
            (result, self) = tokio::task::spawn_blocking(move || (self.commit_records(&records), self)).await?;
            match result {
                Err(error) if error.is_retryable() => {
                    failures.report_failure(format_args!("cannot write the queue yet: {error}"));
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                result => return result.map(|()| self).context("cannot write the queue"),
            }
        }
    }

    fn commit_records(&mut self, records: &[Record]) -> Result<(), StorageError> {
        let mut byte_count = PAGE_BYTES;
        for record in records {
            let bytes = codec::encode_versioned(FORMAT_VERSION, record);
            self.wal.append_record(&bytes)?;
            byte_count += bytes.len();
        }
        self.written_bytes = self.written_bytes.saturating_add(byte_count);
        self.wal.commit_records()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CENTER: NodeId = NodeId::FIRST_CENTER;

    fn create_entry(tag: u32) -> Entry {
        Entry::OperatorAction { bytes: tag.to_le_bytes().repeat(1_000) }
    }

    /// Applies `update` once per tag, syncs each change, and ends as a crash does.
    async fn update_queue(
        (queue, writer): (Queue, QueueWriter),
        tags: std::ops::Range<u32>,
        update: impl Fn(&mut QueueState, u32),
    ) {
        let update_each = async {
            for tag in tags {
                queue.wait_until_durable(queue.update_state(|state| update(state, tag))).await;
            }
        };
        tokio::select! {
            Err(error) = writer.write_changes(&queue) => panic!("{error}"),
            () = update_each => {}
        }
    }

    fn list_entries(queue: &Queue) -> Vec<Entry> {
        queue.read_state(|state| state.list_entries(u64::MAX))
    }

    #[tokio::test]
    async fn restore_exact_queue_across_rewrites_in_bounded_files() {
        let directory = tempfile::tempdir().unwrap();
        let open_queue = || open_unlocked_queue(directory.path(), CENTER).unwrap();
        let keep_three = |state: &mut QueueState, tag| {
            state.push_entry(create_entry(tag));
            if let Some(&end_number) = state.entries.keys().nth_back(2) {
                state.remove_entries(end_number);
            }
        };
        // The runs of one change end directly after a rewrite, before its release is durable.
        for tags in [0..5, 5..6, 6..7, 7..3_000] {
            update_queue(open_queue(), tags.clone(), keep_three).await;
            assert!(list_entries(&open_queue().0) == Vec::from_iter((tags.end - 3..tags.end).map(create_entry)));
        }
        assert!(!directory.path().join("1001-0/wal-0004").exists());
    }

    #[tokio::test]
    async fn resume_unfinished_queue_of_same_center_that_no_gate_holds() {
        let directory = tempfile::tempdir().unwrap();
        let open_queue = |center| open_unlocked_queue(directory.path(), center).unwrap();
        let first = open_queue(CENTER);
        update_queue(open_queue(CENTER), 0..1, |state, tag| assert!(state.push_entry(create_entry(tag)))).await;
        drop(first);
        assert!(!open_queue(NodeId(1002)).0.needs_recovery());
        let resumed = open_queue(CENTER);
        assert!(list_entries(&resumed.0) == [create_entry(0)]);
        assert!(!open_queue(CENTER).0.needs_recovery());
    }

    #[tokio::test]
    async fn lose_entry_only_if_both_copies_are_damaged() {
        for (tag, copy_count, expected) in
            [(1u32, 1, &[1, 2, 3][..]), (2, 1, &[1, 2, 3]), (3, 1, &[1, 2, 3]), (2, 2, &[1, 3])]
        {
            let directory = tempfile::tempdir().unwrap();
            let open_queue = || open_unlocked_queue(directory.path(), CENTER).unwrap();
            update_queue(open_queue(), 1..4, |state, tag| assert!(state.push_entry(create_entry(tag)))).await;
            let path = directory.path().join("1001-0/wal-0000");
            let (mut bytes, content) = (std::fs::read(&path).unwrap(), tag.to_le_bytes().repeat(1_000));
            for _ in 0..copy_count {
                let offset = bytes.windows(content.len()).position(|window| window == content).unwrap();
                bytes[offset + 32] ^= 1;
            }
            std::fs::write(path, bytes).unwrap();
            let (queue, _) = open_queue();
            assert!(
                queue.is_damaged && list_entries(&queue).into_iter().eq(expected.iter().copied().map(create_entry))
            );
        }
    }
}
