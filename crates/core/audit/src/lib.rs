//! Checks a copy of a log while trusting nothing but genesis.
//!
//! The audit reads only the record stream. It rehashes every entry, verifies every author's signature and the order
//! of the records, and compares the tree with anchors whose root heads it has verified from genesis.

mod copy;
mod history;
mod keys;
mod progress;
mod reference;
mod report;
mod scan;

pub use copy::LogCopy;
pub use history::HistoryCollector;
pub use progress::ScanPosition;
pub use reference::find_first_altered_entry;
pub use report::{Cause, Finding, LogReport};

use keys::KeyHistory;
use orbital_protocol::*;
use orbital_storage::{LogReader, LogRecord, StorageError};
use scan::{Scan, hash_records};
use std::sync::Arc;

#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    #[error("the root head at height {height} does not verify from this genesis: {source}")]
    InvalidHead { height: u64, source: CertificateError },
    #[error("a stored witnessed anchor does not verify from this genesis: {0}")]
    InvalidAnchor(ProofError),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// Audits the logs of one center.
pub struct Auditor {
    /// Verified. Oldest first, starting with genesis.
    heads: Vec<RootSnapshot>,
    /// Verified. A head can have passed one, and a copy may lack the anchor of that head.
    witnessed_anchors: Vec<RootAnchor>,
    verifier: RootVerifier,
    keys: KeyHistory,
}

impl Auditor {
    /// Verifies `heads`. The audit requires each log to hold its anchor in every one of them.
    pub fn new(
        genesis: &Genesis,
        scheme: Arc<dyn SignatureScheme>,
        mut heads: Vec<RootSnapshot>,
    ) -> Result<Self, AuditError> {
        let verifier = RootVerifier::new(genesis, scheme);
        heads.push(genesis.create_snapshot());
        heads.sort_by_key(|head| head.head.header.get_position());
        for head in &heads {
            let height = head.head.header.height;
            verifier.verify_snapshot(head).map_err(|source| AuditError::InvalidHead { height, source })?;
        }
        let registry = &heads.last().expect("genesis was added").state.registry;
        let registries = RegistryHistory::reconstruct(verifier.get_context(), genesis, registry, []);
        Ok(Self {
            keys: KeyHistory { context: verifier.get_context().clone(), registries },
            heads,
            witnessed_anchors: Vec::new(),
            verifier,
        })
    }

    /// Verifies `anchor`. The audit requires its log to hold it.
    pub fn add_witnessed_anchor(&mut self, anchor: RootAnchor) -> Result<(), AuditError> {
        let head = self.heads.last().expect("heads starts with genesis");
        anchor.verify(&self.verifier, &head.state.registry).map_err(AuditError::InvalidAnchor)?;
        self.witnessed_anchors.push(anchor);
        Ok(())
    }

    /// Returns whether every key that a client has had is known.
    pub fn has_all_keys(&self) -> bool {
        self.keys.registries.is_complete()
    }

    /// Replays `operations`, which need not be valid, to learn the keys between genesis and the newest head.
    pub fn set_operations(&mut self, genesis: &Genesis, operations: &[LoggedOperation]) {
        let registry = &self.get_newest_head().state.registry;
        self.keys.registries = RegistryHistory::reconstruct(&self.keys.context, genesis, registry, operations.to_vec());
    }

    pub fn get_newest_head(&self) -> &RootSnapshot {
        self.heads.last().expect("heads starts with genesis")
    }

    /// Audits `log`, of which `copy` may be missing. Calls `visit_records` with each run of records that has passed the
    /// checks so far and with its size in bytes; only the report says whether they match the anchors.
    ///
    /// `start` is the [`LogReport::final_position`] of an earlier audit. It is ignored unless the copy and a head reach beyond it.
    pub fn audit_log(
        &self,
        log: LogId,
        copy: Option<&LogCopy>,
        receipt: Option<&Receipt>,
        start: Option<&ScanPosition>,
        visit_records: impl FnMut(&[LogRecord], u64) -> Result<(), StorageError>,
    ) -> Result<LogReport, AuditError> {
        let states = self.heads.iter().rev().filter_map(|head| head.state.chain.logs.get(&log));
        let final_size = states.clone().map(LogState::get_size).max().unwrap_or(0);
        let start = start.filter(|start| {
            start.frontier.get_end() < final_size
                && copy.is_some_and(|copy| start.record_offset < copy.get_byte_count())
        });
        let final_sizes = states.clone().map(LogState::get_size).collect();
        let witnessed_anchors = self.witnessed_anchors.iter().filter(|anchor| anchor.get_checkpoint().log == log);
        let states = witnessed_anchors.map(|anchor| &anchor.state).chain(states);
        let anchors = states.map(|state| state.frontier.clone()).filter(|anchor| anchor.get_end() > 0).collect();
        let mut scan = Scan::new(log, anchors, start.cloned().unwrap_or_default());
        scan.final_sizes = final_sizes;
        self.audit_branch(scan, copy, receipt, visit_records)
    }

    /// Audits a branch that lost a fork, which no anchor covers. A missing signature is its finding only if it has no other.
    pub fn audit_orphaned_branch(&self, reader: LogReader) -> Result<LogReport, AuditError> {
        let mut scan = Scan::new(reader.get_log_id(), Vec::new(), ScanPosition::default());
        scan.is_orphaned = true;
        self.audit_branch(scan, Some(&LogCopy::Store(reader)), None, |_, _| Ok(()))
    }

    fn audit_branch(
        &self,
        mut scan: Scan,
        copy: Option<&LogCopy>,
        receipt: Option<&Receipt>,
        visit_records: impl FnMut(&[LogRecord], u64) -> Result<(), StorageError>,
    ) -> Result<LogReport, AuditError> {
        let start_size = scan.position.frontier.get_end();
        scan.unmatched_receipt =
            receipt.map(|receipt| receipt.checkpoint).filter(|checkpoint| checkpoint.size > start_size);
        let finding = copy.map(|copy| self.scan_records(&mut scan, copy, visit_records)).transpose()?.flatten();
        let validators = self.get_newest_head().state.registry.get_validators(scan.log);
        let is_invalid = |receipt: &&Receipt| {
            scan.unmatched_receipt.is_some()
                || validators.is_none_or(|validators| receipt.verify(&self.keys.context, validators).is_err())
        };
        let receipt_finding =
            receipt.filter(is_invalid).map(|Receipt { checkpoint: Checkpoint { size, .. }, .. }| Finding {
                indexes: scan.root_final_count.min(size.saturating_sub(1))..*size,
                cause: Cause::Receipt { size: *size },
            });
        Ok(scan.create_report(finding.or(receipt_finding)))
    }

    /// Returns the first finding. The other cores read and hash the next window while this thread checks one.
    fn scan_records(
        &self,
        scan: &mut Scan,
        copy: &LogCopy,
        mut visit_records: impl FnMut(&[LogRecord], u64) -> Result<(), StorageError>,
    ) -> Result<Option<Finding>, StorageError> {
        let stored_tree = if let LogCopy::Store(reader) = copy { Some(reader) } else { None };
        let compared_sizes = scan.list_compared_sizes();
        let read_window =
            |offset| copy.map_window(offset, |records| (hash_records(&self.keys, &compared_sizes, &records), records));
        let mut offset = scan.position.record_offset;
        let mut window = read_window(offset);
        while offset < copy.get_byte_count() {
            let (runs, byte_count) = std::mem::replace(&mut window, Ok(Default::default()))?;
            if byte_count == 0 {
                let index = scan.position.frontier.get_end();
                let max_end = index + MAX_SUBMISSION_ENTRY_COUNT as u64;
                let end = copy.read_next_index(offset)?.filter(|end| (index + 1..max_end).contains(end));
                return Ok(Some(Finding { indexes: index..end.unwrap_or(max_end), cause: Cause::Checksum { offset } }));
            }
            offset += byte_count;
            let finding = rayon::in_place_scope(|scope| {
                scope.spawn(|_| window = read_window(offset));
                let mut checked_records = Vec::new();
                for (hashed_records, records) in runs {
                    for (record, hashed) in records.iter().zip(hashed_records) {
                        if let Err(finding) = scan.check_record(record, hashed, self.has_all_keys(), stored_tree) {
                            return Ok(Some(finding));
                        }
                    }
                    checked_records.extend(records);
                }
                visit_records(&checked_records, byte_count).map(|()| None)
            })?;
            if finding.is_some() {
                return Ok(finding);
            }
        }
        Ok(None)
    }
}
