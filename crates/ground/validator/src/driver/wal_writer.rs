//! The thread that writes the write-ahead log. Requests that arrive during one sync share the next.

use super::DriverHandle;
use crate::{
    epoch::{Epoch, WAL_DIRECTORY_NAME},
    node::Node,
};
use crossbeam_channel::{Receiver, Sender};
use orbital_ledger::{SyncId, WalRecord};
use orbital_protocol::codec;
use orbital_storage::{StorageError, Wal, WalOptions};
use std::{
    collections::VecDeque,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

/// The bytes between two snapshots, which bound the replay at a restart. Each snapshot syncs the entry log, and all
/// validators write the same bytes, so a fixed interval would delay a whole quorum at once.
const SNAPSHOT_INTERVAL_BYTES: Range<u64> = 8 << 20..16 << 20;
/// With this many snapshots that the entry log has not made obsolete, the writer syncs it. That stalls this validator's
/// votes, and so bounds the entry log's unwritten bytes.
const MAX_SNAPSHOT_COUNT: usize = 4;
/// Enough for the records between two snapshots at everyday load.
const PREALLOCATED_FILE_COUNT: usize = 5;
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

enum Request {
    Sync {
        records: Vec<WalRecord>,
        sync_id: SyncId,
    },
    /// `records` replace all earlier ones once the entry log is durable up to `log_size`.
    Snapshot {
        records: Vec<WalRecord>,
        log_size: u64,
    },
}

pub(super) struct WalWriter {
    /// Bounded by the ledger, which has a bounded number of blocks and views in flight.
    requests: Sender<Request>,
    buffered_records: Vec<WalRecord>,
    is_stopping: Arc<AtomicBool>,
}

impl WalWriter {
    /// Returns the writer and the records that a restart must replay.
    pub fn open(node: &Arc<Node>, epoch: &Arc<Epoch>) -> anyhow::Result<(Self, Vec<WalRecord>)> {
        // `MAX_SNAPSHOT_COUNT` is the bound. A hard limit could block the snapshot that frees a full log after a restart.
        let options = WalOptions {
            preallocated_file_count: PREALLOCATED_FILE_COUNT,
            max_bytes: u64::MAX,
            max_commit_bytes: usize::MAX,
            ..WalOptions::default()
        };
        let (wal, recovery) = Wal::open(&epoch.directory.open_subdirectory(WAL_DIRECTORY_NAME)?, options)?;
        if recovery.is_corrupt {
            tracing::warn!(log = %epoch.log, "the write-ahead log is damaged; peers will supply what it lacks");
        }
        let written_bytes = recovery.records.iter().map(|record| record.bytes.len() as u64).sum();
        let decode_record = |record: orbital_storage::WalRecord| codec::decode(&record.bytes);
        let records = recovery.records.into_iter().map(decode_record).collect::<Result<_, _>>()?;
        let (requests, receiver) = crossbeam_channel::unbounded();
        let is_stopping = Arc::new(AtomicBool::new(false));
        let mut worker = Worker {
            wal,
            epoch: epoch.clone(),
            driver: node.driver.clone(),
            is_disk_full: false,
            is_stopping: is_stopping.clone(),
            written_bytes: Some(written_bytes),
            snapshot_interval_bytes: rand::random_range(SNAPSHOT_INTERVAL_BYTES),
            snapshots: VecDeque::new(),
            durable_record_number: 0,
        };
        let thread = node.spawn_thread("wal", move || Ok(worker.process_requests(&receiver)?))?;
        epoch.threads.lock().push(thread);
        Ok((Self { requests, buffered_records: Vec::new(), is_stopping }, records))
    }

    pub fn append_record(&mut self, record: WalRecord) {
        self.buffered_records.push(record);
    }

    /// After a failure the thread has ended and the sync never completes, so nothing is acknowledged.
    pub fn request_sync(&mut self, sync_id: SyncId) {
        let _failed =
            self.requests.send(Request::Sync { records: std::mem::take(&mut self.buffered_records), sync_id });
    }

    pub fn write_snapshot(&mut self, records: Vec<WalRecord>, log_size: u64) {
        let _failed = self.requests.send(Request::Snapshot { records, log_size });
    }
}

impl Drop for WalWriter {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Release);
    }
}

struct Worker {
    wal: Wal,
    epoch: Arc<Epoch>,
    driver: DriverHandle,
    is_disk_full: bool,
    is_stopping: Arc<AtomicBool>,
    /// Since the last snapshot. `None` while the next one is requested.
    written_bytes: Option<u64>,
    snapshot_interval_bytes: u64,
    /// The first record number and the log size of each snapshot that has not replaced its predecessors.
    snapshots: VecDeque<(u64, u64)>,
    /// Every record below this number is durable.
    durable_record_number: u64,
}

impl Worker {
    fn process_requests(&mut self, requests: &Receiver<Request>) -> Result<(), StorageError> {
        let mut record_bytes = Vec::new();
        while let Ok(first_request) = requests.recv() {
            let mut newest_sync_id = None;
            for request in std::iter::once(first_request).chain(requests.try_iter()) {
                let records = match request {
                    Request::Sync { records, sync_id } => {
                        newest_sync_id = Some(sync_id);
                        records
                    }
                    Request::Snapshot { records, log_size } => {
                        self.snapshots.push_back((self.wal.get_next_record_number(), log_size));
                        self.written_bytes = Some(0);
                        self.snapshot_interval_bytes = rand::random_range(SNAPSHOT_INTERVAL_BYTES);
                        self.epoch.log_sync.request_sync();
                        records
                    }
                };
                for record in records {
                    record_bytes.clear();
                    borsh::to_writer(&mut record_bytes, &record).expect("encoding to memory does not fail");
                    self.count_bytes(record_bytes.len());
                    self.wal.append_record(&record_bytes)?;
                }
            }
            if !self.commit_records()? {
                break;
            }
            self.count_bytes(orbital_storage::disk::PAGE_BYTES);
            let needs_snapshot = self.written_bytes.take_if(|bytes| *bytes >= self.snapshot_interval_bytes).is_some();
            let log = self.epoch.log;
            self.driver.send_event(move |driver| driver.machine.handle_wal_synced(log, newest_sync_id, needs_snapshot));
            self.release_snapshots();
        }
        Ok(())
    }

    fn count_bytes(&mut self, byte_count: usize) {
        self.written_bytes = self.written_bytes.map(|bytes| bytes + byte_count as u64);
    }

    /// Retries for as long as the disk is full. Returns false if the writer is stopped meanwhile.
    fn commit_records(&mut self) -> Result<bool, StorageError> {
        while !self.is_stopping.load(Ordering::Acquire) {
            *self.epoch.wal_commit_start.lock() = Some(Instant::now());
            let result = self.limit_snapshots().and_then(|()| self.wal.commit_records());
            *self.epoch.wal_commit_start.lock() = None;
            match result {
                Ok(()) => {
                    self.durable_record_number = self.wal.get_next_record_number();
                    self.set_disk_full(false);
                    return Ok(true);
                }
                Err(error) if !error.is_retryable() => return Err(error),
                Err(error) => {
                    if !self.is_disk_full {
                        tracing::error!(log = %self.epoch.log, %error, "refusing submissions");
                    }
                    self.set_disk_full(true);
                }
            }
            std::thread::sleep(RETRY_INTERVAL);
            self.release_snapshots();
        }
        Ok(false)
    }

    fn limit_snapshots(&mut self) -> Result<(), StorageError> {
        if self.snapshots.len() > MAX_SNAPSHOT_COUNT {
            self.epoch.log_sync.sync_entries()?;
            self.release_snapshots();
        }
        Ok(())
    }

    fn set_disk_full(&mut self, is_disk_full: bool) {
        if self.is_disk_full != is_disk_full {
            self.is_disk_full = is_disk_full;
            let log = self.epoch.log;
            self.driver.send_event(move |driver| driver.machine.handle_disk_full(log, is_disk_full));
        }
    }

    /// Releases the records before each snapshot that is durable and that the entry log has reached.
    fn release_snapshots(&mut self) {
        let durable_size = self.epoch.log_sync.durable_size.load(Ordering::Acquire);
        while let Some(&(record_number, log_size)) = self.snapshots.front()
            && record_number < self.durable_record_number
            && log_size <= durable_size
        {
            self.wal.release_before(record_number);
            self.snapshots.pop_front();
        }
    }
}
