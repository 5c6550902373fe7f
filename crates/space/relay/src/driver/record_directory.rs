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
/// Blobs leave this much free space for the growth of the other records.
const GROWTH_RESERVE_BYTES: u64 = 4 << 20;
/// A [`StateStore`] writes this many new files before it frees the old ones.
const STORE_COPY_COUNT: u64 = 3;

pub struct RecordDirectory {
    directory: Directory,
    /// Lacks the records whose copies have an unknown layout.
    stores: BTreeMap<RecordName, StateStore>,
    unknown_layouts: Vec<UnreadableRecord>,
    blob_directory: FileDirectory,
    report_directory: FileDirectory,
    /// The newest value of each record that is not durable yet.
    queued: BTreeMap<RecordName, Option<RecordValue>>,
    /// Of the largest record that has been written to a store.
    max_record_bytes: u64,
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
                max_record_bytes: 0,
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
        let mut names = Vec::from_iter(self.queued.keys().copied().filter(|name| is_selected(*name)));
        // A blob that does not fit must not keep the deletion of another from freeing its space.
        names.sort_by_key(|name| matches!(name, RecordName::Blob(_)) && self.queued[name].is_some());
        for name in names {
            let bytes = self.queued[&name].as_ref().map(RecordValue::encode_value);
            match name {
                RecordName::Blob(digest) => {
                    bytes.iter().try_for_each(|bytes| self.check_blob_space(bytes.len()))?;
                    self.blob_directory.write_file(digest, bytes)?;
                }
                RecordName::Reports(satellite) => {
                    let add_checksum = |bytes: Vec<u8>| [&Hash::compute(&bytes).0[..], &bytes].concat();
                    self.report_directory.write_file(satellite, bytes.map(add_checksum))?;
                }
                _ => {
                    let store =
                        self.stores.get_mut(&name).expect("an unreadable record has a successor before any write");
                    let bytes = bytes.unwrap_or_default();
                    self.max_record_bytes = self.max_record_bytes.max(bytes.len() as u64);
                    store.write_state(&bytes)?;
                }
            }
            self.queued.remove(&name);
        }
        Ok(())
    }

    /// A node that cannot write a critical record reads no input, and so not the cancellation that would delete the blob.
    fn check_blob_space(&self, byte_count: usize) -> Result<(), StorageError> {
        let path = self.directory.get_path();
        let needed_bytes = byte_count as u64 + GROWTH_RESERVE_BYTES + STORE_COPY_COUNT * self.max_record_bytes;
        match rustix::fs::statvfs(path) {
            // A file system without a size reports no blocks.
            Ok(disk) if disk.f_blocks > 0 && disk.f_bavail.saturating_mul(disk.f_frsize) < needed_bytes => {
                Err(StorageError::DiskFull { path: path.to_owned() })
            }
            _ => Ok(()),
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn postpone_a_blob_that_would_leave_no_space_for_the_votes_and_still_delete_others() {
        let directory = tempfile::tempdir().unwrap();
        let (mut records, _) = RecordDirectory::open(Directory::open(directory.path()).unwrap()).unwrap();
        let [new, old] = [1, 2].map(|byte| Hash([byte; 32]));
        records.queue_writes([Write::new(RecordName::Blob(old), 0u8)]);
        records.flush_other_records().unwrap();
        assert_eq!(records.blob_directory.list_names::<Hash>(), [old]);

        records.max_record_bytes = u64::MAX / 4;
        records
            .queue_writes([Write::new(RecordName::Blob(new), 0u8), Write { name: RecordName::Blob(old), value: None }]);
        records.flush_other_records().unwrap();
        assert_eq!((records.blob_directory.list_names::<Hash>(), records.is_flushed()), (Vec::new(), false));
    }
}
