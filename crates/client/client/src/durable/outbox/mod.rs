//! A directory that holds entries until they are root-final, in bounded memory.
//!
//! A change applies in memory at once, and one thread commits the changes in groups to a write-ahead log. A commit takes
//! whole pages, so a second thread packs the entries into segments, after which the log's files are reused. Memory holds
//! only the newest entries and the segment that was read last.

mod recovery;
mod segments;
mod state;
#[cfg(test)]
mod tests;
mod version_1;
mod writers;

pub use state::{Attempt, SequenceBound};
pub(super) use state::{LeafFilter, ReceiptSpan, Stage};

use orbital_protocol::{Entry, MAX_ENTRY_BYTES, MAX_SUBMISSION_BYTES, MAX_SUBMISSION_ENTRY_COUNT, MissionTime, codec};
use orbital_storage::DirectoryLock;
use parking_lot::{Condvar, Mutex};
use segments::Chunks;
use state::{OutboxState, Record};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;
use tokio::sync::Notify;

/// That of segments.
const FORMAT_VERSION: u8 = 1;
/// That of the commits in the write-ahead log.
const COMMIT_FORMAT_VERSION: u8 = 2;
/// Bounds memory while the disk accepts no write: 60 s of 20,000 digests per second.
const MAX_RECENT_BYTES: usize = 40 << 20;
/// What an idle outbox keeps in memory at most: the cached entries, and those that only a later commit flushes.
const MAX_IDLE_BYTES: usize = 4 << 20;
const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug)]
pub struct OutboxLimits {
    /// The size of all segments. A telemetry digest takes 70 bytes.
    pub max_disk_bytes: u64,
    /// The free space that the outbox leaves on its file system.
    pub min_free_bytes: u64,
}

impl OutboxLimits {
    pub const UNLIMITED: Self = Self { max_disk_bytes: u64::MAX, min_free_bytes: 0 };
}

impl Default for OutboxLimits {
    /// Holds 27 hours of 20,000 digests per second.
    fn default() -> Self {
        Self { max_disk_bytes: 128 << 30, min_free_bytes: 256 << 20 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OutboxError {
    #[error("the outbox is full of entries that have no receipt")]
    Full,
    #[error("an outbox takes no command or other control entry, because it may log an entry again")]
    ControlEntry,
    #[error("the entry has {0} bytes; the limit is {MAX_ENTRY_BYTES}")]
    EntryTooLarge(usize),
    #[error("the entries of one call have {0} bytes; the limit is {MAX_RECENT_BYTES}")]
    BatchTooLarge(usize),
    #[error("the outbox {} is locked by another process", .0.display())]
    Locked(PathBuf),
    #[error("cannot use the outbox at {}: {reason}", path.display())]
    Storage { path: PathBuf, reason: String },
}

impl OutboxError {
    fn from_cause(path: &Path, cause: impl ToString) -> Self {
        Self::Storage { path: path.into(), reason: cause.to_string() }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OutboxStatus {
    /// Entries that await a receipt.
    pub pending_count: u64,
    /// Entries that have a receipt and await root finality.
    pub acknowledged_count: u64,
    /// The size of all segments.
    pub disk_bytes: u64,
}

/// Orders the changes of one opened [`Outbox`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ChangeNumber(u64);

/// The storage of a [`DurableSubmitter`](crate::DurableSubmitter). Dropping it syncs the remaining changes.
pub struct Outbox {
    shared: Arc<SharedOutbox>,
    threads: Vec<JoinHandle<()>>,
    is_damaged: bool,
    _lock: DirectoryLock,
}

struct SharedOutbox {
    path: PathBuf,
    limits: OutboxLimits,
    contents: Mutex<OutboxContents>,
    commit_requested: Condvar,
    flush_requested: Condvar,
    /// Notified after each commit, of a failure, and of each change while a sync is overdue.
    committed: Notify,
    cached_segment: Mutex<Chunks>,
}

/// The argument of [`Outbox::update_contents`].
#[derive(Default)]
pub struct OutboxContents {
    state: OutboxState,
    /// The entries directly below `state.next_number`, including all that no segment holds.
    recent_entries: VecDeque<Entry>,
    recent_bytes: usize,
    uncommitted_records: Vec<Record>,
    uncommitted_metadata_keys: BTreeSet<u64>,
    last_change: ChangeNumber,
    durable_change: ChangeNumber,
    /// Synced commits hold the entries below this number.
    durable_number: u64,
    /// The size of each segment, by its first number.
    segments: BTreeMap<u64, u64>,
    /// Segments hold the entries below `flushed_number`, and are to hold those below `flush_target`.
    flushed_number: u64,
    flush_target: u64,
    exceeds_disk_limit: bool,
    /// Acknowledged entries whose segment was removed, and that have not been reported.
    discarded_count: u64,
    failure: Option<OutboxError>,
    is_closing: bool,
    is_late: bool,
    sync_timeout: Option<Duration>,
    /// The newest change whose sync has exceeded that.
    overdue_change: ChangeNumber,
}

impl OutboxContents {
    /// Returns the entry's number.
    pub fn append_entry(&mut self, entry: Entry) -> Result<u64, OutboxError> {
        self.check_entries(std::slice::from_ref(&entry))?;
        Ok(self.push_entry(entry))
    }

    /// Appends all of `entries` or none.
    pub fn append_entries(&mut self, entries: Vec<Entry>) -> Result<(), OutboxError> {
        self.check_entries(&entries)?;
        for entry in entries {
            self.push_entry(entry);
        }
        Ok(())
    }

    fn check_entries(&self, entries: &[Entry]) -> Result<(), OutboxError> {
        let mut batch_bytes = 0;
        for entry in entries {
            let size = codec::get_encoded_size(entry);
            if entry.is_control() {
                return Err(OutboxError::ControlEntry);
            } else if size > MAX_ENTRY_BYTES {
                return Err(OutboxError::EntryTooLarge(size));
            }
            batch_bytes += size;
        }
        if batch_bytes > MAX_RECENT_BYTES {
            return Err(OutboxError::BatchTooLarge(batch_bytes));
        }
        let exceeds_memory_limit = self.recent_bytes.saturating_sub(MAX_IDLE_BYTES) + batch_bytes > MAX_RECENT_BYTES;
        if self.exceeds_disk_limit || exceeds_memory_limit { Err(OutboxError::Full) } else { Ok(()) }
    }

    fn push_entry(&mut self, entry: Entry) -> u64 {
        let number = self.state.next_number;
        self.state.next_number += 1;
        self.state.stages.insert(number..number + 1, Stage::Pending);
        self.recent_bytes += codec::get_encoded_size(&entry);
        self.recent_entries.push_back(entry.clone());
        match self.uncommitted_records.last_mut() {
            Some(Record::Entries { entries, .. }) => entries.push(entry),
            _ => self.uncommitted_records.push(Record::Entries { first_number: number, entries: vec![entry] }),
        }
        number
    }

    /// Stores or removes a small value of the caller, such as its position in the source of the entries.
    pub fn set_metadata(&mut self, key: u64, value: Option<Vec<u8>>) {
        self.state.apply_record(&Record::Metadata { key, value });
        self.uncommitted_metadata_keys.insert(key);
    }

    /// Names the submissions in flight at one center, or none if `attempt.numbers` is empty. A submitter looks them up before
    /// it sends their entries to that center again.
    pub fn set_attempt(&mut self, attempt: Attempt) {
        let mut attempts = self.state.attempts.clone();
        attempts.retain(|other| other.start.log.center != attempt.start.log.center);
        if !attempt.numbers.is_empty() {
            attempts.push(attempt);
        }
        self.add_record(Record::Attempts(attempts));
    }

    /// Declares, until the outbox is closed, that its key has logged later entries through another outbox. Its entries are
    /// then marked as copies are, so that a reader expects no order between the two.
    pub fn declare_late(&mut self) {
        self.is_late = true;
    }

    /// Lets the submitter send entries whose sync has taken `timeout`, until the outbox is closed. It marks them as copies, since
    /// the next run may not know of that submission, and log them again.
    pub fn set_sync_timeout(&mut self, timeout: Duration) {
        self.sync_timeout = Some(timeout);
    }

    fn is_sync_overdue(&self) -> bool {
        self.durable_change < self.overdue_change
    }

    pub(super) fn mark_as_copies(&mut self, numbers: &Range<u64>) {
        if self.state.stages.get(&numbers.start) == Some(&Stage::Pending) {
            self.set_stage(numbers.clone(), Some(Stage::Requeued { max_time: MissionTime::MAX }));
        }
    }

    pub(super) fn set_stage(&mut self, numbers: Range<u64>, stage: Option<Stage>) {
        assert!(numbers.end <= self.state.next_number, "entries {numbers:?} have not been appended");
        if !numbers.is_empty() {
            self.add_record(Record::Stage { numbers, stage });
        }
    }

    fn add_record(&mut self, record: Record) {
        self.state.apply_record(&record);
        self.uncommitted_records.push(record);
    }

    fn get_first_recent_number(&self) -> u64 {
        self.state.next_number - self.recent_entries.len() as u64
    }

    /// Returns `None` if the first of `numbers` has left memory.
    fn list_recent(&self, numbers: &Range<u64>) -> Option<impl Iterator<Item = &Entry> + Clone> {
        let offset = numbers.start.checked_sub(self.get_first_recent_number())?;
        Some(self.recent_entries.range(offset as usize..).take((numbers.end - numbers.start) as usize))
    }
}

/// The start of a range of entry numbers.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum StoredBatch {
    /// At least one entry, and no more than fit in a submission.
    Entries(Vec<Entry>),
    /// Both copies of this many entries are damaged or were discarded.
    Missing(u64),
}

impl Outbox {
    /// Returns whether a copy of a synced record of the write-ahead log was missing when the outbox was opened.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged
    }

    /// Applies `update`, whose changes reach the disk atomically. Returns its result, and a number for
    /// [`Self::wait_until_durable`].
    pub fn update_contents<T>(&self, update: impl FnOnce(&mut OutboxContents) -> T) -> (T, ChangeNumber) {
        let mut contents = self.shared.contents.lock();
        let result = update(&mut contents);
        contents.last_change.0 += 1;
        self.shared.commit_requested.notify_one();
        if contents.is_sync_overdue() {
            self.shared.committed.notify_waiters();
        }
        (result, contents.last_change)
    }

    pub fn list_metadata(&self) -> BTreeMap<u64, Vec<u8>> {
        self.read_state(|state| state.metadata.clone())
    }

    pub fn get_status(&self) -> OutboxStatus {
        let contents = self.shared.contents.lock();
        let mut status = OutboxStatus { disk_bytes: contents.segments.values().sum(), ..OutboxStatus::default() };
        for (numbers, stage) in contents.state.stages.iter() {
            match stage {
                Stage::Pending | Stage::Requeued { .. } => status.pending_count += numbers.end - numbers.start,
                Stage::Acknowledged(_) => status.acknowledged_count += numbers.end - numbers.start,
            }
        }
        status
    }

    pub async fn wait_until_durable(&self, change: ChangeNumber) -> Result<(), OutboxError> {
        self.wait_for_value(|contents| (contents.durable_change >= change).then_some(())).await
    }

    /// Waits until entry `number` is synced or has a receipt, so that no crash of this process loses it.
    pub async fn wait_until_entry_safe(&self, number: u64) -> Result<(), OutboxError> {
        self.wait_for_value(|contents| {
            let is_safe =
                number < contents.durable_number || !contents.state.stages.get(&number).is_some_and(Stage::is_pending);
            is_safe.then_some(())
        })
        .await
    }

    /// Returns whether `change` has become durable within the sync timeout. While a sync is overdue, it does not wait.
    pub(super) async fn wait_for_timely_sync(&self, change: ChangeNumber) -> Result<bool, OutboxError> {
        let timeout = self.shared.contents.lock().sync_timeout.unwrap_or(Duration::MAX);
        let find_result = |contents: &OutboxContents| {
            let is_durable = contents.durable_change >= change;
            (is_durable || contents.is_sync_overdue()).then_some(is_durable)
        };
        tokio::time::timeout(timeout, self.wait_for_value(find_result)).await.unwrap_or_else(|_| {
            self.shared.contents.lock().overdue_change = change;
            Ok(false)
        })
    }

    /// Releases and returns the pending entries that no synced commit holds, and returns the last durable change. It is
    /// for a caller that stops while the disk accepts no write.
    pub fn take_unsynced_entries(&self) -> (Vec<Entry>, ChangeNumber) {
        let take_entries = |contents: &mut OutboxContents| {
            let numbers = contents.durable_number..contents.state.next_number;
            let entries = contents.list_recent(&numbers).expect("unsynced entries are in memory").zip(numbers.clone());
            let pending =
                entries.filter(|(_, number)| contents.state.stages.get(number).is_some_and(Stage::is_pending));
            let entries = pending.map(|(entry, _)| entry.clone()).collect();
            contents.set_stage(numbers, None);
            (entries, contents.durable_change)
        };
        self.update_contents(take_entries).0
    }

    /// Returns `false` while so many entries wait for the disk that a further one may be refused.
    pub fn has_memory_capacity(&self) -> bool {
        self.shared.contents.lock().recent_bytes + MAX_SUBMISSION_BYTES <= MAX_RECENT_BYTES
    }

    /// Waits until [`Self::has_memory_capacity`], for a caller that appends faster than the disk writes.
    pub async fn wait_for_memory_capacity(&self) -> Result<(), OutboxError> {
        while !self.has_memory_capacity() {
            if let Some(error) = self.shared.contents.lock().failure.clone() {
                return Err(error);
            }
            tokio::time::sleep(MEMORY_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Waits until every entry that was appended before the call has a receipt.
    pub async fn wait_until_acknowledged(&self) -> Result<(), OutboxError> {
        self.wait_until_no_entry(Stage::is_pending).await
    }

    /// Waits until every entry that was appended before the call is root-final, or has been reported as lost.
    pub async fn wait_until_released(&self) -> Result<(), OutboxError> {
        self.wait_until_no_entry(|_| true).await
    }

    /// Completes if a write or sync fails. The outbox then stores nothing more.
    pub async fn wait_for_failure(&self) -> OutboxError {
        let Err(error) = self.wait_for_value(|_| None::<std::convert::Infallible>).await;
        error
    }

    async fn wait_until_no_entry(&self, is_awaited: fn(&Stage) -> bool) -> Result<(), OutboxError> {
        let numbers = 0..self.read_state(|state| state.next_number);
        self.wait_for_value(|contents| {
            let has_entry = contents.state.stages.overlapping(&numbers).any(|(_, stage)| is_awaited(stage));
            (!has_entry).then_some(())
        })
        .await
    }

    pub(super) async fn wait_for_pending(&self) -> Result<Range<u64>, OutboxError> {
        loop {
            // An entry is noticed at its commit, which a stalled disk never makes.
            let timeout = self.shared.contents.lock().sync_timeout.unwrap_or(Duration::MAX);
            let pending = self.wait_for_value(|contents| contents.state.find_pending());
            if let Ok(result) = tokio::time::timeout(timeout, pending).await {
                return result;
            }
        }
    }

    async fn wait_for_value<T>(&self, find_value: impl Fn(&OutboxContents) -> Option<T>) -> Result<T, OutboxError> {
        loop {
            let committed = self.shared.committed.notified();
            {
                let contents = self.shared.contents.lock();
                if let Some(error) = &contents.failure {
                    return Err(error.clone());
                } else if let Some(value) = find_value(&contents) {
                    return Ok(value);
                }
            }
            committed.await;
        }
    }

    /// Requeues the pending entries `numbers` of a late outbox, or of one whose sync is overdue. That changes their submissions,
    /// so an attempt at the same center must be settled first. The commit of the next attempt includes the change.
    pub(super) fn requeue_if_late(&self, numbers: &Range<u64>) {
        let mut contents = self.shared.contents.lock();
        if contents.is_late || contents.is_sync_overdue() {
            contents.mark_as_copies(numbers);
        }
    }

    pub(super) fn take_discarded_count(&self) -> u64 {
        std::mem::take(&mut self.shared.contents.lock().discarded_count)
    }

    pub(super) fn read_state<T>(&self, read: impl FnOnce(&OutboxState) -> T) -> T {
        read(&self.shared.contents.lock().state)
    }

    /// Reads from the start of `numbers`, which is not empty.
    pub(super) async fn read_batch(&self, numbers: Range<u64>) -> Result<StoredBatch, OutboxError> {
        if let Some(entries) = self.shared.contents.lock().list_recent(&numbers) {
            return Ok(collect_batch(entries));
        }
        let shared = self.shared.clone();
        let result = tokio::task::spawn_blocking(move || shared.read_segment_batch(numbers)).await;
        let result = result.unwrap_or_else(|error| Err(OutboxError::from_cause(&self.shared.path, error)));
        result.inspect_err(|error| self.shared.record_failure(error.clone()))
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        self.shared.contents.lock().is_closing = true;
        self.shared.commit_requested.notify_one();
        self.shared.flush_requested.notify_one();
        for thread in self.threads.drain(..) {
            let _panic_is_printed = thread.join();
        }
    }
}

impl SharedOutbox {
    fn record_failure(&self, error: OutboxError) {
        self.contents.lock().failure.get_or_insert(error);
        self.committed.notify_waiters();
    }

    fn read_segment_batch(&self, numbers: Range<u64>) -> Result<StoredBatch, OutboxError> {
        let mut chunks = self.cached_segment.lock();
        if let Some(batch) = find_batch(&chunks, &numbers) {
            return Ok(batch);
        }
        let contents = self.contents.lock();
        let segment = contents.segments.range(..=numbers.start).next_back().map(|(number, _)| *number);
        let next_segment = contents.segments.range(numbers.start + 1..).next().map(|(number, _)| *number);
        let end_number = numbers.end.min(contents.get_first_recent_number());
        drop(contents);
        chunks.clear();
        if let Some(first_number) = segment {
            *chunks = segments::read_segment(&self.path, first_number)?;
        }
        let next_chunk = chunks.range(numbers.start..).next().map(|(number, _)| *number);
        let missing_end = [next_chunk, next_segment].into_iter().flatten().fold(end_number, u64::min);
        Ok(find_batch(&chunks, &numbers).unwrap_or(StoredBatch::Missing(missing_end - numbers.start)))
    }
}

/// Returns `None` if `chunks` lack the first of `numbers`.
fn find_batch(chunks: &Chunks, numbers: &Range<u64>) -> Option<StoredBatch> {
    let (first_number, first_entries) = chunks.range(..=numbers.start).next_back()?;
    let offset = (numbers.start - first_number) as usize;
    first_entries.get(offset)?;
    let stored = chunks.range(first_number..).flat_map(|(number, entries)| (*number..).zip(entries)).skip(offset);
    let consecutive = stored.zip(numbers.clone());
    Some(collect_batch(consecutive.map_while(|((number, entry), expected)| (number == expected).then_some(entry))))
}

fn collect_batch<'a>(entries: impl Iterator<Item = &'a Entry> + Clone) -> StoredBatch {
    StoredBatch::Entries(entries.clone().take(count_submission_entries(entries)).cloned().collect())
}

/// Returns how many of the first `entries` fit in one submission.
pub(super) fn count_submission_entries<'a>(entries: impl Iterator<Item = &'a Entry>) -> usize {
    let mut byte_count = 0;
    let has_capacity = |entry: &&Entry| {
        byte_count += codec::get_encoded_size(*entry);
        byte_count <= MAX_SUBMISSION_BYTES
    };
    entries.take(MAX_SUBMISSION_ENTRY_COUNT).take_while(has_capacity).count()
}
