//! One pass over a log. Any thread hashes a record and verifies its signature; one checks the order and the anchors.

use crate::copy::list_record_operations;
use crate::keys::KeyHistory;
use crate::{Cause, Finding, LogReport, ScanPosition};
use orbital_merkle::{CompactRange, HashedRange, NodeSource};
use orbital_protocol::*;
use orbital_storage::log::get_record_bytes;
use orbital_storage::{LogReader, LogRecord};

/// The lowest level of a store's tree that is read and not recomputed.
const STORED_LEVEL: u32 = 8;

/// What is known of a record without its predecessors.
pub(crate) struct HashedRecord {
    is_signed: bool,
    is_within_limits: bool,
    byte_count: u64,
    operations: Vec<LoggedOperation>,
    /// The leaves. No range crosses the end of a stored node, an anchor or the receipt.
    ranges: Vec<HashedRange>,
}

/// `compared_sizes` are those of [`Scan::list_compared_sizes`].
pub(crate) fn hash_records(keys: &KeyHistory, compared_sizes: &[u64], records: &[LogRecord]) -> Vec<HashedRecord> {
    let are_signed = keys.verify_batch(records);
    let hash_record = |record: &LogRecord| {
        let submission = &record.signed.submission;
        let is_within_limits = submission.check_limits().is_ok() && record.first_index < u64::MAX / 2;
        let leaf_hashes = if is_within_limits { submission.hash_leaves(record.time).collect() } else { Vec::new() };
        let mut remaining = &leaf_hashes[..];
        let mut size = record.first_index;
        let mut ranges = Vec::new();
        while !remaining.is_empty() {
            let group_end = (size + 1).next_multiple_of(1 << STORED_LEVEL);
            let end = compared_sizes.iter().copied().filter(|end| *end > size).fold(group_end, u64::min);
            let leaves;
            (leaves, remaining) = remaining.split_at(remaining.len().min((end - size) as usize));
            ranges.push(HashedRange::new(size, leaves));
            size += leaves.len() as u64;
        }
        HashedRecord {
            is_signed: are_signed || keys.verify_record(record),
            is_within_limits,
            byte_count: get_record_bytes(record),
            operations: list_record_operations(record).collect(),
            ranges,
        }
    };
    records.iter().map(hash_record).collect()
}

/// The state of one pass over a log.
pub(crate) struct Scan {
    pub log: LogId,
    /// The frontiers of the anchors that the scan has not reached, largest first.
    anchors: Vec<CompactRange>,
    pub position: ScanPosition,
    /// The entries that an earlier audit has checked.
    skipped_count: u64,
    /// The position before the record that holds the last entry of the largest final anchor that has matched.
    final_position: ScanPosition,
    pub root_final_count: u64,
    /// The sizes of the anchors of final heads. Only a witnessed header proves each of the others.
    pub final_sizes: Vec<u64>,
    /// The size of the largest anchor of either kind that has matched.
    matched_size: u64,
    unverified_signature_count: u64,
    /// The first of those signatures.
    unknown_key: Option<Finding>,
    /// Whether the branch has lost a fork, whose culprits can have certified entries without a signature.
    pub is_orphaned: bool,
    /// The first such entry.
    branch_signature: Option<Finding>,
    /// The checkpoint of the stored receipt, until the scan has matched it.
    pub unmatched_receipt: Option<Checkpoint>,
}

impl Scan {
    /// The anchors within `start` count as matched, since they are prefixes of the one that an earlier audit has matched.
    pub fn new(log: LogId, mut anchors: Vec<CompactRange>, start: ScanPosition) -> Self {
        let skipped_count = start.frontier.get_end();
        anchors.retain(|anchor| anchor.get_end() > skipped_count);
        anchors.sort_by_key(|anchor| std::cmp::Reverse(anchor.get_end()));
        Self {
            log,
            anchors,
            position: start.clone(),
            skipped_count,
            final_position: start,
            root_final_count: skipped_count,
            final_sizes: Vec::new(),
            matched_size: skipped_count,
            unverified_signature_count: 0,
            unknown_key: None,
            is_orphaned: false,
            branch_signature: None,
            unmatched_receipt: None,
        }
    }

    /// Lists the sizes at which the scan compares its tree with a certificate.
    pub fn list_compared_sizes(&self) -> Vec<u64> {
        self.anchors
            .iter()
            .map(CompactRange::get_end)
            .chain(self.unmatched_receipt.map(|receipt| receipt.size))
            .collect()
    }

    pub fn check_record(
        &mut self,
        record: &LogRecord,
        hashed: HashedRecord,
        are_keys_complete: bool,
        stored_tree: Option<&LogReader>,
    ) -> Result<(), Finding> {
        let submission = &record.signed.submission;
        let start = self.position.frontier.get_end();
        let reaches_anchor = self.anchors.last().is_some_and(|anchor| anchor.get_end() <= record.get_indexes().end);
        let previous_position = reaches_anchor.then(|| self.position.clone());
        let client = submission.client;
        let sequence = submission.sequence;
        let create_finding = |cause| Finding { indexes: start..start + submission.entries.len().max(1) as u64, cause };
        let next_sequence = self.position.next_sequences.entry(client).or_default();
        if (submission.log, record.first_index, sequence) != (self.log, start, *next_sequence)
            || record.time < self.position.last_time
            || !hashed.is_within_limits
        {
            return Err(create_finding(Cause::Order));
        }
        *next_sequence = sequence + 1;
        self.position.last_time = record.time;
        if !hashed.is_signed {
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

        for range in &hashed.ranges {
            self.append_leaves(range, stored_tree)?;
        }
        self.position.record_offset += hashed.byte_count;
        self.position
            .operations
            .extend(hashed.operations.into_iter().map(|logged| (logged.logged_at, logged.governance)));
        if let Some(position) =
            previous_position.filter(|_| self.root_final_count > start && self.unknown_key.is_none())
        {
            self.final_position = position;
        }
        Ok(())
    }

    fn append_leaves(&mut self, range: &HashedRange, stored_tree: Option<&LogReader>) -> Result<(), Finding> {
        let mut new_nodes = Vec::new();
        self.position.frontier.append_hashed_range(range, |level, hashes| {
            if level >= STORED_LEVEL
                && let Some(hash) = hashes.first()
            {
                new_nodes.push((level, *hash));
            }
        });
        let size = self.position.frontier.get_end();
        for (level, hash) in new_nodes {
            if stored_tree.is_some_and(|tree| tree.get_subtree_hash(level, (size >> level) - 1) != Ok(hash)) {
                return Err(Finding { indexes: size - (1 << level)..size, cause: Cause::StoredTree });
            }
        }
        if let Some(receipt) = self.unmatched_receipt.filter(|receipt| (receipt.log, receipt.size) == (self.log, size))
            && self.position.frontier.compute_root() == Ok(receipt.root)
        {
            self.unmatched_receipt = None;
        }
        while let Some(anchor) = self.anchors.pop_if(|anchor| anchor.get_end() == size) {
            let difference = anchor
                .list_subtrees()
                .zip(self.position.frontier.get_hashes())
                .find(|((.., expected), actual)| expected != *actual);
            if let Some(((level, index, _), _)) = difference {
                let indexes = self.root_final_count.max(index << level).min(size - 1)..(index + 1) << level;
                return Err(Finding { indexes, cause: Cause::Anchor { anchor_size: size } });
            }
            self.matched_size = size;
            if self.final_sizes.contains(&size) {
                self.root_final_count = size;
            }
        }
        Ok(())
    }

    pub fn create_report(self, finding: Option<Finding>) -> LogReport {
        let size = self.position.frontier.get_end();
        let missing = self.anchors.first().map(|anchor| anchor.get_end());
        let missing =
            missing.map(|anchor_size| Finding { indexes: size..size + 1, cause: Cause::Missing { anchor_size } });
        let finding = finding.or(missing).or(self.unknown_key).or(self.branch_signature);
        LogReport {
            log: self.log,
            entry_count: size,
            root: self.position.frontier.compute_root().expect("the frontier starts at index 0"),
            root_final_count: self.root_final_count,
            witnessed_count: self.matched_size - self.root_final_count,
            unverified_signature_count: self.unverified_signature_count,
            skipped_count: self.skipped_count,
            finding,
            final_position: self.final_position,
        }
    }
}
