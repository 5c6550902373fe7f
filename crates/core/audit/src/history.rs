//! Builds a history proof from stored or archived logs, in the audit's single pass over their records.

use orbital_history::{HistoryBasis, HistoryDraft, HistoryError, HistoryProof, HistoryQuery, LoggedEntry};
use orbital_merkle::{CompactRange, NodeSource, SourceError, compute_root, hash_children, prove_inclusion};
use orbital_protocol::*;
use orbital_storage::LogRecord;
use std::collections::{BTreeMap, BTreeSet, HashMap};

pub struct HistoryCollector {
    query: HistoryQuery,
    /// Verified. Newest first.
    heads: Vec<RootSnapshot>,
    witnessed_anchors: Vec<RootAnchor>,
    verifier: RootVerifier,
    logs: Vec<SparseLog>,
}

/// The relevant leaves of one copy of a log, and only as many tree nodes as their inclusion proofs need.
struct SparseLog {
    log: LogId,
    anchor_sizes: BTreeSet<u64>,
    leaves: Vec<(u64, Leaf)>,
    /// By level and index: subtrees that cover the leaves before `pending_range`, and their complete ancestors.
    nodes: HashMap<(u32, u64), Hash>,
    pending_range: CompactRange,
}

impl HistoryCollector {
    /// Verifies `heads`, which are those of all sources.
    pub fn new(
        genesis: &Genesis,
        verifier: RootVerifier,
        mut heads: Vec<RootSnapshot>,
        query: HistoryQuery,
    ) -> Result<Self, HistoryError> {
        heads.push(genesis.create_snapshot());
        heads.iter().try_for_each(|head| verifier.verify_snapshot(head))?;
        heads.sort_by_key(|head| std::cmp::Reverse(head.head.header.get_position()));
        Ok(Self { query, heads, witnessed_anchors: Vec::new(), verifier, logs: Vec::new() })
    }

    /// Verifies `anchor`. Call it before the records of the copy that holds the anchor.
    pub fn add_witnessed_anchor(&mut self, anchor: RootAnchor) -> Result<(), HistoryError> {
        anchor.verify(&self.verifier, &self.heads[0].state.registry)?;
        self.witnessed_anchors.push(anchor);
        Ok(())
    }

    /// Takes the next records of a copy of `log`. A record at index 0 starts another copy.
    pub fn add_records(&mut self, log: LogId, records: &[LogRecord]) {
        for record in records {
            if record.first_index == 0 {
                let states = self.heads.iter().filter_map(|head| head.state.chain.logs.get(&log));
                let anchors = self.witnessed_anchors.iter().filter(|anchor| anchor.get_checkpoint().log == log);
                let states = states.chain(anchors.map(|anchor| &anchor.state));
                self.logs.push(SparseLog {
                    log,
                    anchor_sizes: states.map(LogState::get_size).collect(),
                    leaves: Vec::new(),
                    nodes: HashMap::new(),
                    pending_range: CompactRange::default(),
                });
            }
            self.logs.last_mut().expect("a copy starts at index 0").add_record(&self.query, record);
        }
    }

    /// Each copy contributes its entries under the newest anchor that it matches.
    pub fn create_proof(self, genesis: &Genesis) -> Result<HistoryProof, HistoryError> {
        let anchored_logs: Vec<_> = self
            .logs
            .iter()
            .filter_map(|log| Some((log, log.find_record(&self.witnessed_anchors, &self.heads)?)))
            .collect();
        let mut entries = Vec::new();
        let mut sources = BTreeMap::new();
        for (log, record) in &anchored_logs {
            for (index, leaf) in log.leaves.iter().filter(|(index, _)| *index < record.record.checkpoint.size) {
                let location = EntryLocation { log: log.log, index: *index };
                entries.push(LoggedEntry { location, status: EntryStatus::RootFinal, leaf: leaf.clone() });
                sources.insert(location, (*log, record, leaf));
            }
        }
        // The root may have applied an operation whose entry it has not anchored.
        for log in &self.logs {
            for (index, leaf) in log.leaves.iter().filter(|(_, leaf)| matches!(leaf.entry, Entry::Governance(_))) {
                let location = EntryLocation { log: log.log, index: *index };
                entries.push(LoggedEntry { location, status: EntryStatus::GroundFinal, leaf: leaf.clone() });
            }
        }
        let basis = HistoryBasis { genesis, verifier: &self.verifier, head: &self.heads[0] };
        let HistoryDraft { summary, locations, unanchored_operations } =
            HistoryDraft::from_entries(basis, self.query, &entries)?;
        let mut proof = HistoryProof { unanchored_operations, ..HistoryProof::new(basis, summary) };
        for location in locations {
            let (log, record, leaf) = sources[&location];
            let inclusion =
                prove_inclusion(log, location.index, record.record.checkpoint.size).map_err(ProofError::from)?;
            proof.add_entry(record, location.index, codec::encode(leaf), inclusion);
        }
        Ok(proof)
    }
}

impl SparseLog {
    fn add_record(&mut self, query: &HistoryQuery, record: &LogRecord) {
        assert_eq!(record.first_index, self.pending_range.get_end(), "records are not consecutive");
        let submission = &record.signed.submission;
        for ((leaf_hash, entry), index) in
            submission.hash_leaves(record.time).zip(&submission.entries).zip(record.get_indexes())
        {
            let is_relevant = query.is_relevant(entry);
            if is_relevant {
                self.store_pending_range();
                self.leaves.push((index, record.create_leaf(index).expect("the record holds index")));
            }
            self.pending_range.append_leaf(leaf_hash);
            if is_relevant || self.anchor_sizes.contains(&(index + 1)) {
                self.store_pending_range();
            }
        }
    }

    fn store_pending_range(&mut self) {
        for (mut level, mut index, mut hash) in self.pending_range.list_subtrees() {
            self.nodes.insert((level, index), hash);
            while index % 2 == 1 {
                (level, index, hash) = (level + 1, index / 2, hash_children(&self.nodes[&(level, index - 1)], &hash));
                self.nodes.insert((level, index), hash);
            }
        }
        self.pending_range = CompactRange::create_empty(self.pending_range.get_end());
    }

    fn find_record(&self, witnessed_anchors: &[RootAnchor], heads: &[RootSnapshot]) -> Option<RecordProof> {
        let anchors = witnessed_anchors.iter().filter(|anchor| anchor.get_checkpoint().log == self.log);
        let mut proofs = Vec::from_iter(heads.iter().filter_map(|head| head.prove_record(self.log)));
        proofs.extend(anchors.map(|anchor| (*anchor.proof).clone()));
        proofs.sort_by_key(|proof| std::cmp::Reverse(proof.record.checkpoint.size));
        proofs.into_iter().find(|proof| {
            let Checkpoint { size, root, .. } = proof.record.checkpoint;
            size <= self.pending_range.get_start() && compute_root(self, size) == Ok(root)
        })
    }
}

impl NodeSource for SparseLog {
    fn get_subtree_hash(&self, level: u32, index: u64) -> Result<Hash, SourceError> {
        let hash = self.nodes.get(&(level, index)).copied();
        hash.ok_or_else(|| SourceError(format!("no subtree at level {level}, index {index}")))
    }
}
