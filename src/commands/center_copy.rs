//! Opens the logs of one center in a validator's data directory or in an archive, without writing.

use anyhow::{Context, ensure};
use orbital_audit::{Auditor, Cause, Finding, LogCopy, LogReport, ScanPosition};
use orbital_protocol::{
    Genesis, LogId, LoggedOperation, NodeId, Receipt, RootAnchor, RootSnapshot, SignedGovernance, StandardScheme,
};
use orbital_storage::archive::{LogArchive, ObjectStore, is_receipt_lost};
use orbital_storage::log::{LogInspection, inspect_log};
use orbital_storage::object_stores::{RetryPolicy, open_log_archive_in_group, open_with_retry_policy};
use orbital_storage::{Directory, LogReader, LogRecord, StorageError};
use orbital_validator::{
    get_control_directory, get_log_directory, get_mirror_directory, list_mirrored_centers, list_stored_epochs,
    open_revocation_store, read_matching_head, read_mirrored_operations, read_restored_operations, read_stored_state,
    read_witnessed_anchor,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::Arc,
};

const CONTROL_PAGE_LEAF_COUNT: usize = 256;
/// An archive is not listed. Its search ends this many epochs after the last one that has objects or that a head names.
const MAX_ABSENT_EPOCH_COUNT: u32 = 32;

pub struct CenterCopy {
    pub center: NodeId,
    /// By epoch. One that is empty or lost has none.
    pub logs: BTreeMap<u32, LogCopy>,
    /// Describes what an archive lacks of `logs`: absent epochs, damaged objects, and records that no head or tail covers.
    pub omissions: Vec<String>,
    /// The absent last epoch of a retired center, if the archive may never have had it. See [`Self::audit_absent_epoch`].
    pub absent_last_log: Option<LogId>,
    /// The unverified root heads that were stored with the logs.
    pub heads: Vec<RootSnapshot>,
    /// The unverified witnessed anchors that were stored with the logs.
    pub witnessed_anchors: Vec<RootAnchor>,
    /// The unverified newest receipt of each log that has one.
    pub receipts: BTreeMap<LogId, Receipt>,
    /// The stored receipts that do not match their epoch's active branch, by epoch.
    unmatched_receipts: Vec<(u32, Receipt)>,
    /// The offset of the first record after each archived anchor, by epoch.
    tail_offsets: BTreeMap<u32, u64>,
    /// Unverified governance operations of other centers.
    pub operations: Vec<LoggedOperation>,
    /// Unverified revocations that were not root-final yet, of any center.
    pub revocations: Vec<SignedGovernance>,
    /// Where the audit of each log starts, if not at index 0.
    pub start_positions: BTreeMap<LogId, ScanPosition>,
    /// `None` for an archive.
    data_directory: Option<PathBuf>,
    is_mirror: bool,
    group_locations: Vec<String>,
}

fn open_object_store(location: &str) -> anyhow::Result<Arc<dyn ObjectStore>> {
    Ok(open_with_retry_policy(location, RetryPolicy::Extended)?)
}

impl CenterCopy {
    /// `archive_location` is where a data directory's released segments are.
    pub fn open_location(location: &str, archive_location: Option<&str>) -> anyhow::Result<Self> {
        Self::open_in_group(location, archive_location, Vec::new())
    }

    /// Like [`Self::open_location`]. `group_locations` are the current ones of the archive's group, if they are known.
    pub fn open_in_group(
        location: &str,
        archive_location: Option<&str>,
        group_locations: Vec<String>,
    ) -> anyhow::Result<Self> {
        let is_store = has_log_directory(Path::new(location));
        let data_directory = Path::new(location).join("data");
        ensure!(
            is_store || !has_log_directory(&data_directory),
            "{location} is a node's directory; pass its data directory, {}",
            data_directory.display()
        );
        let mut copy = Self { group_locations, ..Self::create_empty(NodeId::FIRST_CENTER) };
        if is_store {
            // A running validator stores a head before it removes the revocations that the head has superseded.
            copy.revocations = open_revocation_store(&Directory::open(location)?)?.list_revocations();
            copy.open_store(Path::new(location), archive_location.map(Path::new))?;
            copy.add_local_operations(Path::new(location), archive_location.map(Path::new))?;
        } else {
            copy.open_archive(location)?;
        }
        let center = copy.find_center().with_context(|| match copy.omissions.first() {
            Some(omission) => format!("{location} holds no readable log: {omission}"),
            None => format!("{location} holds no log: expected a validator's data directory or an archive"),
        })?;
        for (&epoch, copy) in &copy.logs {
            ensure!(
                copy.get_log_id() == LogId { center, epoch },
                "{location} holds {} as epoch {epoch} of center {center}",
                copy.get_log_id()
            );
        }
        Ok(Self { center, ..copy })
    }

    fn create_empty(center: NodeId) -> Self {
        Self {
            center,
            logs: BTreeMap::new(),
            omissions: Vec::new(),
            absent_last_log: None,
            heads: Vec::new(),
            witnessed_anchors: Vec::new(),
            receipts: BTreeMap::new(),
            unmatched_receipts: Vec::new(),
            tail_offsets: BTreeMap::new(),
            operations: Vec::new(),
            revocations: Vec::new(),
            start_positions: BTreeMap::new(),
            data_directory: None,
            is_mirror: false,
            group_locations: Vec::new(),
        }
    }

    fn find_center(&self) -> Option<NodeId> {
        self.logs.values().next().map(|log| log.get_log_id().center)
    }

    pub fn find_witnessed_anchor(&self, log: LogId) -> Option<&RootAnchor> {
        self.witnessed_anchors.iter().find(|anchor| anchor.get_checkpoint().log == log)
    }

    pub fn is_archive(&self) -> bool {
        self.data_directory.is_none()
    }

    /// Fails if some records of the copy were left out.
    pub fn check_omissions(&self) -> anyhow::Result<()> {
        ensure!(self.omissions.is_empty(), "{}", self.omissions.join("; "));
        Ok(())
    }

    /// Turns each archived tail that has a damaged record into an omission, so that the root-final records pass the audit.
    pub fn omit_damaged_tails(&mut self) -> Result<(), StorageError> {
        for (epoch, &offset) in &self.tail_offsets {
            if let Some(LogCopy::Archive { archive, log, byte_count }) = self.logs.get_mut(epoch)
                && !archive.are_records_intact(offset..*byte_count)?
            {
                let is_of_log = |anchor: &RootAnchor| anchor.get_checkpoint().log == *log;
                let witnessed_end = match self.witnessed_anchors.iter().find(|anchor| is_of_log(anchor)) {
                    Some(anchor) => archive.find_intact_end(offset..*byte_count, anchor.get_size())?,
                    None => None,
                };
                if witnessed_end.is_none() {
                    self.witnessed_anchors.retain(|anchor| !is_of_log(anchor));
                }
                *byte_count = witnessed_end.unwrap_or(offset);
                self.receipts.remove(log);
                self.omissions.push(format!("epoch-{epoch} has damaged records after its anchor"));
            }
        }
        Ok(())
    }

    /// Opens the full copies of other centers, which `head` names. They get this copy's governance operations.
    pub fn open_mirrors(&self, archive_location: Option<&str>, head: &RootSnapshot) -> anyhow::Result<Vec<Self>> {
        let Some(data_directory) = &self.data_directory else {
            return self.open_archived_mirrors(archive_location, head);
        };
        let mut mirrors = Vec::new();
        for center in list_mirrored_centers(data_directory)? {
            let path = get_mirror_directory(data_directory, center);
            let archive = find_mirror_archive(archive_location.map(Path::new), center);
            let mut mirror = self.create_mirror(center);
            mirror.open_store(&path, archive.as_deref())?;
            mirror.add_local_operations(&path, archive.as_deref())?;
            mirrors.push(mirror);
        }
        Ok(mirrors)
    }

    fn open_archived_mirrors(&self, location: Option<&str>, head: &RootSnapshot) -> anyhow::Result<Vec<Self>> {
        let mut mirrors = Vec::new();
        for &center in head.state.registry.centers.keys() {
            let Some(path) = find_mirror_archive(location.map(Path::new), center) else { continue };
            let mut mirror = self.create_mirror(center);
            mirror.open_archive(&path.to_string_lossy())?;
            if !mirror.logs.is_empty() || !mirror.omissions.is_empty() {
                mirrors.push(mirror);
            }
        }
        Ok(mirrors)
    }

    fn create_mirror(&self, center: NodeId) -> Self {
        let start_positions = self.start_positions.clone();
        Self { operations: self.operations.clone(), start_positions, is_mirror: true, ..Self::create_empty(center) }
    }

    /// Opens the orphaned branches of a log in a data directory that have a receipt, each with its largest one.
    pub fn open_orphaned_branches(&self, active: &LogReader) -> Result<Vec<(LogReader, Receipt)>, StorageError> {
        let log = active.get_log_id();
        let Some(data_directory) = &self.data_directory else { return Ok(Vec::new()) };
        let add_receipt = |reader: LogReader| {
            let receipts = self.unmatched_receipts.iter().map(|(_, receipt)| receipt);
            let held = receipts.filter(|receipt| reader.holds_checkpoint(&receipt.checkpoint).unwrap_or(false));
            let receipt = held.max_by_key(|receipt| receipt.checkpoint.size)?.clone();
            Some((reader, receipt))
        };
        let readers = active.open_orphaned_branches(&Directory::open(get_log_directory(data_directory, log))?)?;
        Ok(readers.into_iter().filter_map(add_receipt).collect())
    }

    /// Returns the directory of the control copies, whose proofs only their readers verify.
    pub fn find_control_directory(&self) -> Option<PathBuf> {
        self.data_directory.as_deref().map(get_control_directory).filter(|path| path.is_dir())
    }

    /// Adds the operations of every other log of the validator. `path` is its data directory, or one of its mirrors.
    fn add_local_operations(&mut self, path: &Path, archive: Option<&Path>) -> anyhow::Result<()> {
        let path = path.canonicalize()?;
        let center = self.find_center().unwrap_or(self.center);
        let (data_directory, archive) = match path.parent() {
            Some(parent) if get_mirror_directory(parent, center) == path => (parent, archive.and_then(Path::parent)),
            _ => (&*path, archive),
        };
        self.operations.extend(read_mirrored_operations(data_directory)?);
        self.operations.extend(read_restored_operations(&Directory::open(data_directory)?)?);
        let mut stores = vec![(data_directory.to_owned(), archive.map(Path::to_owned))];
        for center in list_mirrored_centers(data_directory)? {
            stores.push((get_mirror_directory(data_directory, center), find_mirror_archive(archive, center)));
        }
        for (store, archive) in stores.into_iter().filter(|(store, _)| *store != path) {
            // A key that stays unknown is a finding of the audit.
            if let Err(error) = self.add_indexed_operations(&store, archive.as_deref()) {
                eprintln!("warning: cannot read the governance operations in {}: {error:#}", store.display());
            }
        }
        Ok(())
    }

    fn add_indexed_operations(&mut self, store: &Path, archive: Option<&Path>) -> anyhow::Result<()> {
        let mut copy = Self::create_empty(self.center);
        copy.open_store(store, archive)?;
        for log in copy.logs.values() {
            self.operations.extend(list_indexed_operations(log)?);
        }
        Ok(())
    }

    /// Adds the governance operations of the copies at `locations`.
    pub fn add_operations_from(&mut self, locations: &[String]) -> anyhow::Result<()> {
        for location in locations {
            let copy = Self::open_location(location, None)?;
            for log in copy.logs.values() {
                self.operations.extend(list_indexed_operations(log)?);
            }
            self.operations.extend(copy.operations);
        }
        Ok(())
    }

    /// Lists the operations of this center, which takes a pass over its logs, and those of other centers.
    pub fn list_operations(&self) -> anyhow::Result<Vec<LoggedOperation>> {
        let mut operations = self.operations.clone();
        for log in self.logs.values() {
            let start = self.start_positions.get(&log.get_log_id());
            operations.extend(start.into_iter().flat_map(ScanPosition::list_operations));
            operations.extend(log.list_operations(start.map_or(0, ScanPosition::get_record_offset))?);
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
        self.witnessed_anchors.iter().try_for_each(|anchor| auditor.add_witnessed_anchor(anchor.clone()))?;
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
        let byte_count = self.logs.values().map(LogCopy::get_byte_count).sum();
        let progress =
            super::progress::create_progress_bar(byte_count, "auditing {wide_bar} {bytes}/{total_bytes}, {eta} left");
        let mut reports = Vec::new();
        for epoch in BTreeSet::from_iter((0..center.epochs.len().try_into()?).chain(self.logs.keys().copied())) {
            let log = LogId { center: self.center, epoch };
            let start = self.start_positions.get(&log);
            let mut report = auditor.audit_log(
                log,
                self.logs.get(&epoch),
                self.receipts.get(&log),
                start,
                |records, byte_count| {
                    progress.inc(byte_count);
                    visit_records(log, records)
                },
            )?;
            // A log that ends early is still served, so the rest of its store is checked too.
            if report.finding.as_ref().is_none_or(|finding| matches!(finding.cause, Cause::Missing { .. })) {
                report.finding = self.audit_store(&auditor, &report)?.or(report.finding);
            }
            reports.push(report);
        }
        progress.finish_and_clear();
        Ok((reports, head))
    }

    /// Audits what only a data directory holds: the indexes, and the branches that lost a fork.
    fn audit_store(&self, auditor: &Auditor, report: &LogReport) -> anyhow::Result<Option<Finding>> {
        let LogReport { log, root_final_count, .. } = *report;
        let inspection = match (&self.data_directory, self.logs.get(&log.epoch)) {
            (Some(data_directory), Some(LogCopy::Store(reader))) => {
                let start = self.start_positions.get(&log).filter(|_| report.skipped_count > 0);
                let record_offset = start.map_or(0, ScanPosition::get_record_offset);
                inspect_log(&Directory::open(get_log_directory(data_directory, log))?, reader, record_offset)?
            }
            _ => LogInspection::default(),
        };
        // An intact store can have this finding for good, so it must hide no other.
        let mut signature_finding = None;
        for branch in &inspection.orphaned_branches {
            match auditor.audit_orphaned_branch(branch.clone())?.finding {
                None => {}
                Some(finding @ Finding { cause: Cause::BranchSignature { .. } | Cause::UnknownKey { .. }, .. }) => {
                    signature_finding = Some(finding.merge_into(signature_finding));
                }
                finding => return Ok(finding),
            }
        }
        if let Some(indexes) = inspection.corrupt_indexes {
            return Ok(Some(Finding { indexes, cause: Cause::StoredIndex }));
        }
        // `Cause::Missing` names the first removed entry more exactly, but in a mirror it passes for a lag.
        let checks_receipts = report.finding.is_none() || self.is_mirror;
        let receipts = self.unmatched_receipts.iter().filter(|(epoch, _)| *epoch == log.epoch && checks_receipts);
        for (_, Receipt { checkpoint, .. }) in receipts {
            if !inspection.orphaned_branches.iter().any(|branch| branch.holds_checkpoint(checkpoint).unwrap_or(false)) {
                let indexes = root_final_count.min(checkpoint.size.saturating_sub(1))..checkpoint.size;
                return Ok(Some(Finding { indexes, cause: Cause::Receipt { size: checkpoint.size } }));
            }
        }
        Ok(if checks_receipts { signature_finding } else { None })
    }

    fn open_store(&mut self, data_directory: &Path, archive_location: Option<&Path>) -> anyhow::Result<()> {
        self.data_directory = Some(data_directory.into());
        let objects = archive_location.map(|location| open_object_store(&location.to_string_lossy())).transpose()?;
        for epoch in list_stored_epochs(data_directory)? {
            // A running validator syncs its log before its heads and receipts, so those are read first.
            let log = LogId { center: NodeId::FIRST_CENTER, epoch };
            self.witnessed_anchors.extend(read_witnessed_anchor(data_directory, log)?);
            let (head, receipts) = read_stored_state(data_directory, log)?.unzip();
            self.heads.extend(head.into_iter().chain(read_matching_head(data_directory, log)?));
            let path = get_epoch_path(data_directory, epoch);
            let reader = if path.is_dir() { LogReader::open_read_only(&Directory::open(path)?)? } else { None };
            // A log gets its manifest with its first entry.
            let Some(reader) = reader else {
                self.unmatched_receipts.extend(receipts.into_iter().flatten().map(|receipt| (epoch, receipt)));
                continue;
            };
            reader.require_prefix()?;
            objects.iter().for_each(|objects| reader.attach_archive(self.open_epoch(objects, epoch)));
            // The other receipts must be those of orphaned branches. The audit finds damage to the tree by itself.
            let is_held = |receipt: &Receipt| reader.holds_checkpoint(&receipt.checkpoint).unwrap_or(false);
            let (held, unmatched): (Vec<_>, _) = receipts.into_iter().flatten().partition(is_held);
            self.unmatched_receipts.extend(unmatched.into_iter().map(|receipt| (epoch, receipt)));
            let receipt = held.into_iter().max_by_key(|receipt| receipt.checkpoint.size);
            self.receipts.extend(receipt.map(|receipt| (reader.get_log_id(), receipt)));
            self.logs.insert(epoch, LogCopy::Store(reader));
        }
        Ok(())
    }

    fn open_epoch(&self, objects: &Arc<dyn ObjectStore>, epoch: u32) -> LogArchive {
        open_log_archive_in_group(objects.clone(), epoch, self.group_locations.clone())
    }

    fn open_archive(&mut self, location: &str) -> anyhow::Result<()> {
        let objects = open_object_store(location)?;
        let mut epoch = 0;
        let mut last_epoch = 0;
        let mut absent_epochs = Vec::new();
        while epoch <= last_epoch + MAX_ABSENT_EPOCH_COUNT {
            let archive = self.open_epoch(&objects, epoch);
            let has_objects = archive.has_objects()?;
            if !has_objects {
                absent_epochs.push(epoch);
            }
            if epoch <= last_epoch || has_objects {
                let claimed_epoch = epoch + u32::from(archive.has_successor()?);
                last_epoch = last_epoch.max(claimed_epoch).max(self.add_archived_log(archive, epoch)?);
            }
            epoch += 1;
        }
        // The head of an earlier epoch need not show that a later one has entries, so an empty epoch has objects too.
        let Some(center) = self.find_center() else { return Ok(()) };
        for epoch in absent_epochs.into_iter().filter(|epoch| *epoch <= last_epoch) {
            let log = LogId { center, epoch };
            if self.heads.iter().any(|head| head.state.may_be_retirement_epoch(log))
                && !LogArchive::new(objects.clone(), epoch - 1).has_successor()?
            {
                self.absent_last_log = Some(log);
            } else {
                self.omissions.push(format!("epoch-{epoch} is absent: it was deleted or is not uploaded yet"));
            }
        }
        Ok(())
    }

    /// Returns the center's newest epoch according to the head of `archive`, or 0.
    fn add_archived_log(&mut self, archive: LogArchive, epoch: u32) -> anyhow::Result<u32> {
        let operations = self.omit_damaged_object(archive.read_operations())?;
        self.operations.extend(operations);
        for revocation in self.omit_damaged_object(archive.read_revocations())? {
            if !self.revocations.contains(&revocation) {
                self.revocations.push(revocation);
            }
        }
        // A running archiver writes the head before the tail that extends it, and the witnessed anchor last.
        let witnessed_anchor = self.omit_damaged_object(archive.read_witnessed_anchor())?;
        let mut tail = self.omit_damaged_object(archive.read_tail())?;
        let Some(head) = self.omit_damaged_object(archive.read_head())? else {
            if archive.has_tail_object()? || archive.has_record_byte(0)? {
                self.omissions
                    .push(format!("epoch-{epoch} has records and no head, which was deleted or is not uploaded yet"));
            }
            return Ok(0);
        };
        // It also writes a tail object before any record.
        let has_deleted_tail = tail.is_none()
            && !archive.has_tail_object()?
            && archive.has_record_byte(head.end_offset)?
            && !archive.has_tail_object()?;
        if has_deleted_tail {
            self.omissions.push(format!("epoch-{epoch} has records after its anchor, and its tail was deleted"));
        }
        if tail.take_if(|tail| is_receipt_lost(&tail.receipt)).is_some_and(|tail| tail.end_offset > head.end_offset) {
            self.omissions.push(format!(
                "epoch-{epoch} has records with no receipt, since its head or tail was lost; back up a validator that has them"
            ));
        }
        let tail = tail.filter(|tail| tail.end_offset >= head.end_offset);
        let byte_count = tail.as_ref().map_or(head.end_offset, |tail| tail.end_offset);
        self.receipts.extend(tail.map(|tail| (head.log, tail.receipt)));
        self.tail_offsets.insert(epoch, head.end_offset);
        self.logs.insert(epoch, LogCopy::Archive { archive, log: head.log, byte_count });
        let epoch_count =
            head.snapshot.state.registry.centers.get(&head.log.center).map_or(0, |center| center.epochs.len());
        self.heads.push(head.snapshot);
        self.witnessed_anchors.extend(witnessed_anchor);
        Ok(epoch_count.saturating_sub(1).try_into()?)
    }

    fn omit_damaged_object<T: Default>(&mut self, result: Result<T, StorageError>) -> Result<T, StorageError> {
        let Err(error @ StorageError::Corrupt { .. }) = result else { return result };
        self.omissions.push(error.to_string());
        Ok(T::default())
    }
}

/// A store finds its operations through the index of control entries, which stay local when a segment is released.
fn list_indexed_operations(log: &LogCopy) -> Result<Vec<LoggedOperation>, StorageError> {
    let LogCopy::Store(reader) = log else { return log.list_operations(0) };
    let mut operations = Vec::new();
    let mut from_index = 0;
    while let leaves @ [.., (last_index, _)] = &reader.read_control_leaves(from_index, CONTROL_PAGE_LEAF_COUNT)?[..] {
        operations.extend(leaves.iter().filter_map(|(_, leaf)| LoggedOperation::from_leaf(leaf)));
        from_index = last_index + 1;
    }
    Ok(operations)
}

fn has_log_directory(path: &Path) -> bool {
    list_stored_epochs(path).is_ok_and(|epochs| epochs.into_iter().any(|epoch| get_epoch_path(path, epoch).is_dir()))
}

/// An archive directory has no part for a mirror that was opened before the archive was configured.
fn find_mirror_archive(archive: Option<&Path>, center: NodeId) -> Option<PathBuf> {
    let (archive, path) = (archive?, get_mirror_directory(archive?, center));
    (path.is_dir() || !archive.is_dir()).then_some(path)
}

/// The path depends on the epoch only.
fn get_epoch_path(data_directory: &Path, epoch: u32) -> PathBuf {
    get_log_directory(data_directory, LogId { center: NodeId::FIRST_CENTER, epoch })
}
