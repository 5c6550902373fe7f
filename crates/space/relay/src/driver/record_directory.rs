//! Records in the files of a data directory.
//!
//! A segment of a blob is one file of the [`BlobDirectory`], since it verifies itself. The reports of a satellite are one
//! file with a checksum, `reports/SATELLITE`, since peers can replace them. Every other record is a
//! [`StateStore`] with three checksummed copies.
//!
//! A record of a later format is never overwritten. Its successor, `NAME-1`, `NAME-2` and so on, takes the writes
//! instead. The last successor is the current record, also for a later release, since only it knows what ran meanwhile.

use super::BlobDirectory;
use super::file_directory::FileDirectory;
use crate::{RecordName, RecordValue, Records, UnreadableRecord, Write};
use orbital_protocol::{Hash, NodeId};
use orbital_storage::{Directory, StateStore, StorageError, StoredState};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

const STORE_NAMES: [(RecordName, &str); 12] = [
    (RecordName::EvenGateBase, "gate-even"),
    (RecordName::OddGateBase, "gate-odd"),
    (RecordName::OutboxBase, "outbox-base"),
    (RecordName::Votes, "votes"),
    (RecordName::Outbox, "outbox"),
    (RecordName::Sequencer, "sequencer"),
    (RecordName::PrincipalKeys, "key-history"),
    (RecordName::Cancellations, "cancellations"),
    (RecordName::Courier, "courier"),
    (RecordName::PlanChanges, "plan-changes"),
    (RecordName::Anchors, "anchors"),
    (RecordName::Passes, "passes"),
];
const SCRUB_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub struct RecordDirectory {
    directory: Directory,
    /// Lacks the records whose copies have an unknown layout.
    stores: BTreeMap<RecordName, StateStore>,
    unknown_layouts: Vec<UnreadableRecord>,
    blob_directory: FileDirectory,
    report_directory: FileDirectory,
    /// The newest value of each record that is not durable yet.
    queued: BTreeMap<RecordName, Option<RecordValue>>,
    last_scrub: Instant,
    last_failure: Option<Instant>,
}

impl RecordDirectory {
    /// Repairs damaged copies and returns the intact records, except those of blobs.
    pub fn open(directory: Directory) -> Result<(Self, Records), StorageError> {
        let mut records = Records::default();
        let mut stores = BTreeMap::new();
        let mut unknown_layouts = Vec::new();
        for (name, stem) in STORE_NAMES {
            let file_name = format_file_name(stem, count_successors(&directory, stem)?);
            let (store, state) = match StateStore::open(&directory, &file_name) {
                Err(StorageError::UnsupportedVersion { version, .. }) => {
                    unknown_layouts.push(UnreadableRecord { name, version });
                    continue;
                }
                result => result?,
            };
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
        let blob_directory = BlobDirectory::new(directory.get_path()).0;
        blob_directory.remove_temporary_files();
        let report_directory = FileDirectory(directory.get_path().join("reports"));
        report_directory.remove_temporary_files();
        records.0.extend(
            report_directory
                .list_names()
                .into_iter()
                .filter_map(|number| read_reports(&report_directory, NodeId(number))),
        );
        let queued = BTreeMap::new();
        let last_scrub = Instant::now();
        Ok((
            Self {
                directory,
                stores,
                unknown_layouts,
                blob_directory,
                report_directory,
                queued,
                last_scrub,
                last_failure: None,
            },
            records,
        ))
    }

    /// Fails if a record has an unknown layout or is among `undecoded`.
    pub fn check_records_readable(&self, undecoded: &[UnreadableRecord]) -> anyhow::Result<()> {
        let Some(UnreadableRecord { name, version }) = self.unknown_layouts.first().or(undecoded.first()) else {
            return Ok(());
        };
        anyhow::bail!(
            "{} has format version {version}, and this release cannot read it; it is unchanged, so start the release that wrote it",
            self.directory.get_path().join(get_file_stem(*name)).display()
        )
    }

    /// Opens a successor for each record that has an unknown layout or is among `undecoded`.
    pub fn open_successors(&mut self, undecoded: &[UnreadableRecord]) -> Result<(), StorageError> {
        for &UnreadableRecord { name, version } in std::mem::take(&mut self.unknown_layouts).iter().chain(undecoded) {
            let stem = get_file_stem(name);
            let successor = format_file_name(stem, count_successors(&self.directory, stem)? + 1);
            tracing::error!(
                record = stem,
                version,
                successor,
                "kept a record of an unknown format version, and started without it"
            );
            self.stores.insert(name, StateStore::open(&self.directory, &successor)?.0);
        }
        Ok(())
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
            match name {
                RecordName::Blob(digest) => self.blob_directory.write_file(digest, bytes)?,
                RecordName::Reports(satellite) => {
                    let add_checksum = |bytes: Vec<u8>| [&Hash::compute(&bytes).0[..], &bytes].concat();
                    self.report_directory.write_file(satellite, bytes.map(add_checksum))?;
                }
                _ => {
                    let store =
                        self.stores.get_mut(&name).expect("an unreadable record has a successor before any write");
                    store.write_state(&bytes.unwrap_or_default())?;
                }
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

fn read_reports(directory: &FileDirectory, satellite: NodeId) -> Option<(RecordName, Vec<u8>)> {
    let bytes = std::fs::read(directory.get_path(satellite)).unwrap_or_default();
    let parts = bytes.split_first_chunk().filter(|(checksum, payload)| Hash::compute(payload).0 == **checksum);
    if parts.is_none() {
        tracing::warn!(%satellite, "ignored unreadable or damaged reports; peers will resend them");
    }
    parts.map(|(_, payload)| (RecordName::Reports(satellite), payload.to_vec()))
}

fn get_file_stem(name: RecordName) -> &'static str {
    STORE_NAMES.iter().find(|(known, _)| *known == name).expect("a record that is one file is never unreadable").1
}

fn format_file_name(stem: &str, successor_number: u32) -> String {
    if successor_number == 0 { stem.to_owned() } else { format!("{stem}-{successor_number}") }
}

fn count_successors(directory: &Directory, stem: &str) -> Result<u32, StorageError> {
    let mut count = 0;
    loop {
        match StateStore::read_state(directory, &format_file_name(stem, count + 1)) {
            Ok(StoredState::Empty) => return Ok(count),
            Ok(_) | Err(StorageError::UnsupportedVersion { .. }) => count += 1,
            Err(error) => return Err(error),
        }
    }
}
