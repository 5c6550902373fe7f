//! Opens the logs of one center in a validator's data directory or in an archive, without writing.

use anyhow::{Context, ensure};
use orbital_archive::{RetryPolicy, open_with_retry_policy};
use orbital_audit::{Auditor, Cause, Finding, LogCopy, LogReport};
use orbital_protocol::{Genesis, LogId, LoggedOperation, NodeId, Receipt, RootSnapshot, StandardScheme};
use orbital_storage::archive::{LogArchive, ObjectStore};
use orbital_storage::log::inspect_log;
use orbital_storage::{Directory, LogReader, LogRecord, StorageError};
use orbital_validator::{get_log_directory, read_matching_head, read_mirrored_operations, read_stored_state};
use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
};

pub struct CenterCopy {
    pub center: NodeId,
    /// By epoch, from 0.
    pub logs: Vec<LogCopy>,
    /// The unverified root heads that were stored with the logs.
    pub heads: Vec<RootSnapshot>,
    /// The unverified newest receipt of each log that has one.
    pub receipts: BTreeMap<LogId, Receipt>,
    /// Unverified governance operations of other centers.
    pub operations: Vec<LoggedOperation>,
    /// `None` for an archive.
    data_directory: Option<PathBuf>,
}

pub fn open_object_store(location: &str) -> anyhow::Result<Arc<dyn ObjectStore>> {
    Ok(open_with_retry_policy(location, RetryPolicy::Extended)?)
}

impl CenterCopy {
    /// `archive_location` is where a data directory's released segments are.
    pub fn open_location(location: &str, archive_location: Option<&str>) -> anyhow::Result<Self> {
        let is_store = get_epoch_path(Path::new(location), 0).is_dir();
        let data_directory = Path::new(location).join("data");
        ensure!(
            is_store || !get_epoch_path(&data_directory, 0).is_dir(),
            "{location} is a node's directory; pass its data directory, {}",
            data_directory.display()
        );
        let (logs, heads, receipts, operations) = Default::default();
        let data_directory = is_store.then(|| location.into());
        let mut copy = Self { center: NodeId::FIRST_CENTER, logs, heads, receipts, operations, data_directory };
        if is_store {
            copy.open_store(Path::new(location), archive_location)?
        } else {
            copy.open_archive(location)?
        };
        let first_log = copy
            .logs
            .first()
            .with_context(|| format!("{location} holds no log: expected a validator's data directory or an archive"))?;
        let center = first_log.get_log_id().center;
        for (copy, epoch) in copy.logs.iter().zip(0..) {
            ensure!(
                copy.get_log_id() == LogId { center, epoch },
                "{location} holds {} as epoch {epoch} of center {center}",
                copy.get_log_id()
            );
        }
        Ok(Self { center, ..copy })
    }

    /// Adds the governance operations of the copies at `locations`.
    pub fn add_operations_from(&mut self, locations: &[String]) -> anyhow::Result<()> {
        for location in locations {
            self.operations.extend(Self::open_location(location, None)?.list_operations()?);
        }
        Ok(())
    }

    /// Lists the operations of this center, which takes a pass over its logs, and those of other centers.
    pub fn list_operations(&self) -> anyhow::Result<Vec<LoggedOperation>> {
        let mut operations = self.operations.clone();
        for log in &self.logs {
            operations.extend(log.list_operations()?);
        }
        Ok(operations)
    }

    /// Audits every epoch that the copy or a root head has, under a progress bar. Returns the newest verified head too.
    pub fn audit_logs(
        &self,
        genesis: &Genesis,
        extra_head: Option<RootSnapshot>,
        mut visit_records: impl FnMut(LogId, &[LogRecord]) -> Result<(), StorageError>,
    ) -> anyhow::Result<(Vec<LogReport>, RootSnapshot)> {
        let heads = self.heads.iter().cloned().chain(extra_head).collect();
        let mut auditor = Auditor::new(genesis, Arc::new(StandardScheme::default()), heads)?;
        if !auditor.has_all_keys() {
            auditor.set_operations(genesis, &self.list_operations()?);
        }
        let head = auditor.get_newest_head().clone();
        let center = head
            .state
            .registry
            .centers
            .get(&self.center)
            .with_context(|| format!("the ledger has no center {}", self.center))?;
        let byte_count = self.logs.iter().map(LogCopy::get_byte_count).sum();
        let progress =
            super::progress::create_progress_bar(byte_count, "auditing {wide_bar} {bytes}/{total_bytes}, {eta} left");
        let mut reports = Vec::new();
        for epoch in 0..center.epochs.len().max(self.logs.len()) {
            let log = LogId { center: self.center, epoch: epoch.try_into()? };
            let mut report =
                auditor.audit_log(log, self.logs.get(epoch), self.receipts.get(&log), |records, byte_count| {
                    progress.inc(byte_count);
                    visit_records(log, records)
                })?;
            if report.finding.is_none() {
                report.finding = self.audit_store(&auditor, log)?;
            }
            reports.push(report);
        }
        progress.finish_and_clear();
        Ok((reports, head))
    }

    /// Audits what only a data directory holds: the indexes, and the branches that lost a fork.
    fn audit_store(&self, auditor: &Auditor, log: LogId) -> anyhow::Result<Option<Finding>> {
        let (Some(data_directory), Some(LogCopy::Store(reader))) =
            (&self.data_directory, self.logs.get(log.epoch as usize))
        else {
            return Ok(None);
        };
        let inspection = inspect_log(&Directory::open(get_log_directory(data_directory, log))?, reader)?;
        for branch in inspection.orphaned_branches {
            if let Some(finding) = auditor.audit_orphaned_branch(branch)?.finding {
                return Ok(Some(finding));
            }
        }
        Ok(inspection.corrupt_indexes.map(|indexes| Finding { indexes, cause: Cause::StoredIndex }))
    }

    fn open_store(&mut self, data_directory: &Path, archive_location: Option<&str>) -> anyhow::Result<()> {
        let objects = archive_location.map(open_object_store).transpose()?;
        for epoch in (0..).take_while(|epoch| get_epoch_path(data_directory, *epoch).is_dir()) {
            // A running validator syncs its log before its heads and receipts, so those are read first.
            let log = LogId { center: NodeId::FIRST_CENTER, epoch };
            let (head, receipts) = read_stored_state(data_directory, log)?.unzip();
            self.heads.extend(head.into_iter().chain(read_matching_head(data_directory, log)?));
            let Some(reader) = LogReader::open_read_only(&Directory::open(get_epoch_path(data_directory, epoch))?)?
            else {
                break;
            };
            objects.iter().for_each(|objects| reader.attach_archive(LogArchive::new(objects.clone(), epoch)));
            // The other receipts are those of orphaned branches. The audit finds damage to the tree by itself.
            let is_held = |receipt: &Receipt| reader.holds_checkpoint(&receipt.checkpoint).unwrap_or(false);
            let receipt = receipts.into_iter().flatten().filter(is_held).max_by_key(|receipt| receipt.checkpoint.size);
            self.receipts.extend(receipt.map(|receipt| (reader.get_log_id(), receipt)));
            self.logs.push(LogCopy::Store(reader));
        }
        self.operations = read_mirrored_operations(data_directory)?;
        Ok(())
    }

    fn open_archive(&mut self, location: &str) -> anyhow::Result<()> {
        let objects = open_object_store(location)?;
        for archive in (0..).map(|epoch| LogArchive::new(objects.clone(), epoch)) {
            // A running archiver writes the head before the tail that extends it.
            let tail = archive.read_tail()?;
            let Some(head) = archive.read_head()? else { break };
            let tail = tail.filter(|tail| tail.end_offset >= head.end_offset);
            let byte_count = tail.as_ref().map_or(head.end_offset, |tail| tail.end_offset);
            self.receipts.extend(tail.map(|tail| (head.log, tail.receipt)));
            self.operations.extend(archive.read_operations()?);
            self.logs.push(LogCopy::Archive { archive, log: head.log, byte_count });
            self.heads.push(head.snapshot);
        }
        Ok(())
    }
}

/// The path depends on the epoch only.
fn get_epoch_path(data_directory: &Path, epoch: u32) -> PathBuf {
    get_log_directory(data_directory, LogId { center: NodeId::FIRST_CENTER, epoch })
}
