//! Records in the files of a data directory.
//!
//! A blob is one file, `blobs/DIGEST`, since it verifies itself and may be large. Every other record is a
//! [`StateStore`] with three checksummed copies.

use crate::{RecordName, RecordValue, Records, Write};
use orbital_storage::durable_file::replace_file;
use orbital_storage::{Directory, StateStore, StorageError, StoredState};
use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const STORE_NAMES: [(RecordName, &str); 6] = [
    (RecordName::Votes, "votes"),
    (RecordName::Outbox, "outbox"),
    (RecordName::Sequencer, "sequencer"),
    (RecordName::Courier, "courier"),
    (RecordName::PlanChanges, "plan-changes"),
    (RecordName::Passes, "passes"),
];
const SCRUB_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub struct RecordDirectory {
    stores: BTreeMap<RecordName, StateStore>,
    blob_directory: PathBuf,
    /// The newest value of each record that is not durable yet.
    queued: BTreeMap<RecordName, Option<RecordValue>>,
    last_scrub: Instant,
    last_failure: Option<Instant>,
}

impl RecordDirectory {
    /// Repairs damaged copies and returns the intact records.
    pub fn open(directory: Directory) -> Result<(Self, Records), StorageError> {
        let mut records = Records::default();
        let mut stores = BTreeMap::new();
        for (name, file_name) in STORE_NAMES {
            let (store, state) = StateStore::open(&directory, file_name)?;
            stores.insert(name, store);
            match state {
                StoredState::Empty => {}
                StoredState::Corrupt => tracing::error!(file_name, "every copy of a record is corrupt"),
                StoredState::Intact { payload, repaired_copy_count } => {
                    if repaired_copy_count > 0 {
                        tracing::warn!(file_name, repaired_copy_count, "repaired a record");
                    }
                    records.0.insert(name, payload);
                }
            }
        }
        let blob_directory = directory.get_path().join("blobs");
        if let Err(error) = read_blobs(&blob_directory, &mut records) {
            tracing::warn!(%error, "cannot read the stored blobs; peers will resend them");
        }
        let queued = BTreeMap::new();
        Ok((Self { stores, blob_directory, queued, last_scrub: Instant::now(), last_failure: None }, records))
    }

    pub fn queue_writes(&mut self, writes: impl IntoIterator<Item = Write>) {
        self.queued.extend(writes.into_iter().map(|write| (write.name, write.value)));
    }

    pub fn is_flushed(&self) -> bool {
        self.queued.is_empty()
    }

    /// Makes the queued critical records durable. After a retryable error, call it again.
    pub fn flush_critical_records(&mut self) -> Result<(), StorageError> {
        self.flush_records(RecordName::is_critical)
    }

    /// Writes the other queued records, and scrubs all copies now and then. A full disk only postpones this.
    pub fn flush_other_records(&mut self) -> Result<(), StorageError> {
        if self.last_failure.is_some_and(|time| time.elapsed() < RETRY_INTERVAL) {
            return Ok(());
        }
        let result = self.flush_records(|name| !name.is_critical()).and_then(|()| self.scrub_stores());
        match result {
            Err(error) if error.is_retryable() => {
                tracing::warn!(%error, "postponed a write");
                self.last_failure = Some(Instant::now());
                Ok(())
            }
            result => result,
        }
    }

    fn flush_records(&mut self, is_selected: impl Fn(RecordName) -> bool) -> Result<(), StorageError> {
        while let Some((&name, value)) = self.queued.iter().find(|(name, _)| is_selected(**name)) {
            let bytes = value.as_ref().map(RecordValue::encode_value);
            if let RecordName::Blob(digest) = name {
                let path = self.blob_directory.join(digest.to_string());
                write_blob(&path, bytes).map_err(|source| match source.kind() {
                    io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => StorageError::DiskFull { path },
                    _ => StorageError::Io { path, source },
                })?;
            } else if let Some(store) = self.stores.get_mut(&name) {
                store.write_state(&bytes.unwrap_or_default())?;
            }
            self.queued.remove(&name);
        }
        Ok(())
    }

    fn scrub_stores(&mut self) -> Result<(), StorageError> {
        if self.last_scrub.elapsed() >= SCRUB_INTERVAL {
            for (name, store) in &mut self.stores {
                if let repaired_copy_count @ 1.. = store.scrub_copies()? {
                    tracing::warn!(?name, repaired_copy_count, "repaired a record");
                }
            }
            self.last_scrub = Instant::now();
        }
        Ok(())
    }
}

/// Also deletes what an interrupted write left behind.
fn read_blobs(blob_directory: &Path, records: &mut Records) -> io::Result<()> {
    if !blob_directory.exists() {
        return Ok(());
    }
    for entry in fs::read_dir(blob_directory)? {
        let path = entry?.path();
        match path.file_name().and_then(|name| name.to_str()?.parse().ok()) {
            Some(digest) => drop(records.0.insert(RecordName::Blob(digest), fs::read(&path)?)),
            None => fs::remove_file(&path)?,
        }
    }
    Ok(())
}

fn write_blob(path: &Path, bytes: Option<Vec<u8>>) -> io::Result<()> {
    match bytes {
        Some(bytes) => replace_file(path, &bytes),
        None => fs::remove_file(path).or_else(|error| if path.exists() { Err(error) } else { Ok(()) }),
    }
}
