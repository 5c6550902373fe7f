//! Checks a copy of a log while trusting nothing but genesis.
//!
//! The audit reads only the record stream. It rehashes every entry, verifies every author's signature and the order
//! of the records, and compares the tree with anchors whose root heads it has verified from genesis.

mod copy;
mod history;
mod keys;
mod reference;
mod report;

pub use copy::LogCopy;
pub use history::HistoryCollector;
pub use reference::find_first_altered_entry;
pub use report::{Cause, Finding, LogReport};

use keys::KeyHistory;
use orbital_merkle::{CompactRange, NodeSource};
use orbital_protocol::*;
use orbital_storage::{LogReader, LogRecord, StorageError};
use std::collections::HashMap;
use std::sync::Arc;

/// The lowest level of a store's tree that is read and not recomputed.
const STORED_LEVEL: u32 = 8;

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
    witnessed_anchors: WitnessedAnchors,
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
            witnessed_anchors: WitnessedAnchors::default(),
            verifier,
        })
    }

    /// Verifies `anchor`. The audit requires its log to hold it.
    pub fn add_witnessed_anchor(&mut self, anchor: RootAnchor) -> Result<(), AuditError> {
        let head = self.heads.last().expect("heads starts with genesis");
        self.witnessed_anchors.insert_anchor(&self.verifier, head, anchor).map_err(AuditError::InvalidAnchor)?;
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
    pub fn audit_log(
        &self,
        log: LogId,
        copy: Option<&LogCopy>,
        receipt: Option<&Receipt>,
        visit_records: impl FnMut(&[LogRecord], u64) -> Result<(), StorageError>,
    ) -> Result<LogReport, AuditError> {
        let states = self.heads.iter().rev().filter_map(|head| head.state.chain.logs.get(&log));
        let witnessed_state = self.witnessed_anchors.get_anchor(log).map(|anchor| &anchor.state);
        let states = witnessed_state.into_iter().chain(states);
        let anchors = states.map(|state| state.frontier.clone()).filter(|anchor| anchor.get_end() > 0).collect();
        let scan = Scan { witnessed_size: witnessed_state.map(LogState::get_size), ..Scan::new(log, anchors) };
        self.audit_branch(scan, copy, receipt, visit_records)
    }

    /// Audits a branch that lost a fork, which no anchor covers. A missing signature is its finding only if it has no other.
    pub fn audit_orphaned_branch(&self, reader: LogReader) -> Result<LogReport, AuditError> {
        let scan = Scan { is_orphaned: true, ..Scan::new(reader.get_log_id(), Vec::new()) };
        self.audit_branch(scan, Some(&LogCopy::Store(reader)), None, |_, _| Ok(()))
    }

    fn audit_branch(
        &self,
        mut scan: Scan,
        copy: Option<&LogCopy>,
        receipt: Option<&Receipt>,
        mut visit_records: impl FnMut(&[LogRecord], u64) -> Result<(), StorageError>,
    ) -> Result<LogReport, AuditError> {
        scan.unmatched_receipt = receipt.map(|receipt| receipt.checkpoint).filter(|checkpoint| checkpoint.size > 0);
        let mut finding = None;
        let mut offset = 0;
        while let Some(copy) = copy.filter(|copy| finding.is_none() && offset < copy.get_byte_count()) {
            let (records, byte_count) = copy.read_records(offset)?;
            if records.is_empty() {
                let index = scan.frontier.get_end();
                let max_end = index + MAX_SUBMISSION_ENTRY_COUNT as u64;
                let end = copy.read_next_index(offset)?.filter(|end| (index + 1..max_end).contains(end));
                finding = Some(Finding { indexes: index..end.unwrap_or(max_end), cause: Cause::Checksum { offset } });
                break;
            }
            let stored_tree = if let LogCopy::Store(reader) = copy { Some(reader) } else { None };
            let are_signed = self.keys.verify_batch(&records);
            for record in &records {
                let is_signed = are_signed || self.keys.verify_record(record);
                finding = scan.check_record(record, is_signed, self.has_all_keys(), stored_tree).err();
                if finding.is_some() {
                    break;
                }
            }
            if finding.is_none() {
                visit_records(&records, byte_count)?;
                offset += byte_count;
            }
        }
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
}

/// The state of one pass over a log.
struct Scan {
    log: LogId,
    /// The frontiers of the anchors that the scan has not reached, largest first.
    anchors: Vec<CompactRange>,
    frontier: CompactRange,
    root_final_count: u64,
    /// The size of the largest anchor, if only a witnessed header proves it.
    witnessed_size: Option<u64>,
    witnessed_count: u64,
    last_time: MissionTime,
    next_sequences: HashMap<PrincipalId, u64>,
    unverified_signature_count: u64,
    /// The first of those signatures.
    unknown_key: Option<Finding>,
    /// Whether the branch has lost a fork, whose culprits can have certified entries without a signature.
    is_orphaned: bool,
    /// The first such entry.
    branch_signature: Option<Finding>,
    /// The checkpoint of the stored receipt, until the scan has matched it.
    unmatched_receipt: Option<Checkpoint>,
}

impl Scan {
    fn new(log: LogId, anchors: Vec<CompactRange>) -> Self {
        let (frontier, last_time, next_sequences) = Default::default();
        Self {
            log,
            anchors,
            frontier,
            root_final_count: 0,
            witnessed_size: None,
            witnessed_count: 0,
            last_time,
            next_sequences,
            unverified_signature_count: 0,
            unknown_key: None,
            is_orphaned: false,
            branch_signature: None,
            unmatched_receipt: None,
        }
    }

    fn check_record(
        &mut self,
        record: &LogRecord,
        is_signed: bool,
        are_keys_complete: bool,
        stored_tree: Option<&LogReader>,
    ) -> Result<(), Finding> {
        let submission = &record.signed.submission;
        let start = self.frontier.get_end();
        let client = submission.client;
        let sequence = submission.sequence;
        let create_finding = |cause| Finding { indexes: start..start + submission.entries.len().max(1) as u64, cause };
        let next_sequence = self.next_sequences.entry(client).or_default();
        if (submission.log, record.first_index, sequence) != (self.log, start, *next_sequence)
            || record.time < self.last_time
            || submission.check_limits().is_err()
        {
            return Err(create_finding(Cause::Order));
        }
        *next_sequence = sequence + 1;
        self.last_time = record.time;
        if !is_signed {
            if !are_keys_complete {
                self.unverified_signature_count += 1;
                self.unknown_key.get_or_insert(create_finding(Cause::UnknownKey { client, sequence }));
            } else if self.is_orphaned {
                let submissions = vec![(start, Hash::compute(&codec::encode(&record.signed)))];
                let finding = create_finding(Cause::BranchSignature { client, sequence, submissions });
                self.branch_signature = Some(finding.merge_into(self.branch_signature.take()));
            } else {
                return Err(create_finding(Cause::Signature { client, sequence }));
            }
        }

        let leaf_hashes: Vec<Hash> = submission.hash_leaves(record.time).collect();
        let mut remaining = &leaf_hashes[..];
        while !remaining.is_empty() {
            let size = self.frontier.get_end();
            let group_end = (size + 1).next_multiple_of(1 << STORED_LEVEL);
            let end = self.anchors.last().map_or(group_end, |anchor| anchor.get_end().min(group_end));
            let end = self
                .unmatched_receipt
                .filter(|receipt| receipt.size > size)
                .map_or(end, |receipt| receipt.size.min(end));
            let leaves;
            (leaves, remaining) = remaining.split_at(remaining.len().min((end - size) as usize));
            self.append_leaves(leaves, stored_tree)?;
        }
        Ok(())
    }

    /// `leaf_hashes` cross neither the end of a stored node nor an anchor.
    fn append_leaves(&mut self, leaf_hashes: &[Hash], stored_tree: Option<&LogReader>) -> Result<(), Finding> {
        let mut new_nodes = Vec::new();
        self.frontier.append_leaves(leaf_hashes, |level, hashes| {
            if level >= STORED_LEVEL
                && let Some(hash) = hashes.first()
            {
                new_nodes.push((level, *hash));
            }
        });
        let size = self.frontier.get_end();
        for (level, hash) in new_nodes {
            if stored_tree.is_some_and(|tree| tree.get_subtree_hash(level, (size >> level) - 1) != Ok(hash)) {
                return Err(Finding { indexes: size - (1 << level)..size, cause: Cause::StoredTree });
            }
        }
        if let Some(receipt) = self.unmatched_receipt.filter(|receipt| (receipt.log, receipt.size) == (self.log, size))
            && self.frontier.compute_root() == Ok(receipt.root)
        {
            self.unmatched_receipt = None;
        }
        while let Some(anchor) = self.anchors.pop_if(|anchor| anchor.get_end() == size) {
            let difference = anchor
                .list_subtrees()
                .zip(self.frontier.get_hashes())
                .find(|((.., expected), actual)| expected != *actual);
            if let Some(((level, index, _), _)) = difference {
                let indexes = self.root_final_count.max(index << level).min(size - 1)..(index + 1) << level;
                return Err(Finding { indexes, cause: Cause::Anchor { anchor_size: size } });
            }
            if self.witnessed_size == Some(size) {
                self.witnessed_count = size - self.root_final_count;
            } else {
                self.root_final_count = size;
            }
        }
        Ok(())
    }

    fn create_report(self, finding: Option<Finding>) -> LogReport {
        let size = self.frontier.get_end();
        let missing = self.anchors.first().map(|anchor| anchor.get_end());
        let missing =
            missing.map(|anchor_size| Finding { indexes: size..size + 1, cause: Cause::Missing { anchor_size } });
        let finding = finding.or(missing).or(self.unknown_key).or(self.branch_signature);
        LogReport {
            log: self.log,
            entry_count: size,
            root: self.frontier.compute_root().expect("the frontier starts at index 0"),
            root_final_count: self.root_final_count,
            witnessed_count: self.witnessed_count,
            unverified_signature_count: self.unverified_signature_count,
            finding,
        }
    }
}
