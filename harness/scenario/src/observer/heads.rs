//! Root heads, views and forks: P2 and the fairness of evidence.

use super::Observer;
use crate::{ForkReport, Promise};
use orbital_merkle::{hash_children, hash_leaf};
use orbital_protocol::{
    BlockHeader, Checkpoint, EpochRecord, EpochStatus, FinalityMode, Hash, LogId, MissionTime, NodeId, RecordProof,
    RootAnchor, RootSnapshot, ValidatorId, View,
};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

#[derive(Clone, Default)]
pub(super) struct RootRecords {
    /// The hashes of the final blocks by committee epoch and height.
    block_hashes: HashMap<(u32, u64), Hash>,
    checked_heads: HashSet<Hash>,
    history: KnownSubtrees,
    logs: BTreeMap<LogId, KnownSubtrees>,
    /// The anchored size of each log by the position of the head.
    anchored_sizes: BTreeMap<LogId, BTreeMap<(u32, u64), u64>>,
    node_positions: BTreeMap<NodeId, (u32, u64)>,
    first_view: Option<View>,
    /// The views other than the first.
    pub views: BTreeSet<(u32, View)>,
    pub forks: BTreeMap<LogId, ForkReport>,
    pub height: u64,
    /// The quorum sizes of the committees in final heads.
    pub quorum_sizes: BTreeSet<usize>,
    /// When the first head was seen whose committee can finalize in one sweep.
    pub one_sweep_start: Option<MissionTime>,
    pub witnessed_headers: HashSet<Hash>,
    /// By size, the root of each checkpoint that a final head or a witnessed header has made root-final.
    final_roots: BTreeMap<LogId, BTreeMap<u64, Hash>>,
    /// The size beyond which a final head has orphaned each log.
    closed_sizes: BTreeMap<LogId, u64>,
}

/// The known hashes of one Merkle tree. Nodes skip blocks, so two heads are compared through the subtrees that their
/// frontiers share or imply.
#[derive(Clone, Default)]
struct KnownSubtrees(HashMap<(u32, u64), Hash>);

impl KnownSubtrees {
    /// Adds subtrees and every ancestor that they determine. Returns false if a hash contradicts a known one.
    fn insert_subtrees(&mut self, mut subtrees: impl Iterator<Item = (u32, u64, Hash)>) -> bool {
        subtrees.all(|(mut level, mut index, mut hash)| {
            loop {
                if let Some(&known) = self.0.get(&(level, index)) {
                    return known == hash;
                }
                self.0.insert((level, index), hash);
                let Some(sibling) = self.0.get(&(level, index ^ 1)) else { return true };
                hash = if index % 2 == 0 { hash_children(&hash, sibling) } else { hash_children(sibling, &hash) };
                level += 1;
                index /= 2;
            }
        })
    }
}

impl Observer {
    /// Checks the final head that an honest satellite or gateway holds.
    pub fn observe_head(&mut self, now: MissionTime, node: NodeId, snapshot: &RootSnapshot) {
        let header = &snapshot.head.header;
        let position = header.get_position();
        if let Some(previous) = self.root.node_positions.insert(node, position).filter(|&previous| previous > position)
        {
            let description = format!("node {node} went back from (epoch, height) {previous:?} to {position:?}");
            self.record_violation(now, Promise::P2, description);
        }
        if node.is_center() {
            self.final_logs.insert_head(now, node, snapshot);
        }
        if !self.root.checked_heads.insert(header.compute_id().hash) {
            return;
        }
        if let Err(error) = self.verifier.verify_snapshot(snapshot) {
            let description = format!("node {node} holds an invalid head at height {}: {error}", header.height);
            return self.record_violation(now, Promise::P2, description);
        }
        self.check_header(now, header);
        self.observe_membership(now, &snapshot.state.registry);
        let committee = &snapshot.state.registry.committee;
        self.root.quorum_sizes.insert(committee.get_quorum_size());
        if committee.finality != FinalityMode::TwoPhase {
            self.root.one_sweep_start.get_or_insert(now);
        }
        self.check_ancestry(now, snapshot);
        for &log in snapshot.state.chain.logs.keys() {
            self.check_anchor(now, log, snapshot);
            if let Some(record) = snapshot.state.get_record(log) {
                self.check_record(now, &record);
            }
        }
    }

    /// Checks a witnessed anchor that an honest node holds.
    pub fn observe_witnessed_anchor(&mut self, now: MissionTime, anchor: &RootAnchor) {
        let Checkpoint { log, size, .. } = *anchor.get_checkpoint();
        self.check_record_proof(now, &anchor.proof);
        if !self.root.logs.entry(log).or_default().insert_subtrees(anchor.state.frontier.list_subtrees()) {
            let description =
                format!("the witnessed anchor of {log} with size {size} contradicts another final anchor");
            self.record_violation(now, Promise::P2, description);
        }
    }

    /// Returns the size of the largest checkpoint of `log` that was observed to be root-final.
    pub fn get_root_final_size(&self, log: LogId) -> u64 {
        self.root.final_roots.get(&log).and_then(BTreeMap::last_key_value).map_or(0, |(size, _)| *size)
    }

    /// Allows the next head of `node` to be older than its last, because it restarts from what it stored.
    pub fn observe_restart(&mut self, node: NodeId) {
        self.root.node_positions.remove(&node);
    }

    /// Records the root view of an honest node. The first call must report the initial view.
    pub fn observe_view(&mut self, committee_epoch: u32, view: View) {
        if *self.root.first_view.get_or_insert(view) < view {
            self.root.views.insert((committee_epoch, view));
        }
    }

    /// Records that an honest node holds verified evidence against `culprits`.
    pub fn observe_evidence(&mut self, now: MissionTime, log: LogId, culprits: &[ValidatorId]) {
        let faulty_validators = self.scenario.get_forking_validators(log.center);
        if let Some(validator) = culprits.iter().find(|validator| !faulty_validators.contains(validator)) {
            self.record_violation(
                now,
                Promise::Evidence,
                format!("honest validator {validator} of {log} is convicted"),
            );
        }
        let fork = self.get_fork(log);
        fork.detected_s.get_or_insert(now.to_fractional_seconds());
        if fork.resolved_s.is_none() {
            fork.culprits = culprits.to_vec();
        }
    }

    /// Records how many entries of a forked log had a receipt and lost.
    pub fn observe_orphaned_count(&mut self, log: LogId, orphaned_count: u64) {
        self.get_fork(log).orphaned_count = orphaned_count;
    }

    fn get_fork(&mut self, log: LogId) -> &mut ForkReport {
        let center = log.center;
        let undetected = ForkReport { center, detected_s: None, resolved_s: None, culprits: vec![], orphaned_count: 0 };
        self.root.forks.entry(log).or_insert(undetected)
    }

    /// Checks a final block of which only the (committee epoch, height) and the hash are known.
    pub fn observe_head_hash(&mut self, now: MissionTime, position: (u32, u64), hash: Hash) {
        self.root.height = self.root.height.max(position.1);
        if *self.root.block_hashes.entry(position).or_insert(hash) != hash {
            self.record_violation(now, Promise::P2, format!("two blocks are final at height {}", position.1));
        }
    }

    /// A witnessed block may be abandoned, so only its checkpoint must agree with the other final ones.
    pub fn check_record_proof(&mut self, now: MissionTime, proof: &RecordProof) {
        if proof.is_witnessed() {
            self.root.witnessed_headers.insert(proof.head.header.compute_id().hash);
            self.check_checkpoint(now, proof.record.checkpoint);
        } else {
            self.check_header(now, &proof.head.header);
            self.check_record(now, &proof.record);
        }
    }

    fn check_checkpoint(&mut self, now: MissionTime, Checkpoint { log, size, root }: Checkpoint) {
        let known_root = *self.root.final_roots.entry(log).or_default().entry(size).or_insert(root);
        let final_size = self.get_root_final_size(log);
        if known_root != root {
            self.record_violation(now, Promise::P2, format!("two trees of {log} with size {size} are root-final"));
        }
        if let Some(closed_size) = self.root.closed_sizes.get(&log).filter(|closed_size| **closed_size < final_size) {
            let description = format!("{log} is orphaned from index {closed_size}, but root-final up to {final_size}");
            self.record_violation(now, Promise::P2, description);
        }
    }

    fn check_header(&mut self, now: MissionTime, header: &BlockHeader) {
        self.observe_head_hash(now, header.get_position(), header.compute_id().hash);
    }

    fn check_record(&mut self, now: MissionTime, record: &EpochRecord) {
        if record.is_tail_orphaned() {
            self.root.closed_sizes.entry(record.checkpoint.log).or_insert(record.checkpoint.size);
        }
        self.check_checkpoint(now, record.checkpoint);
        if let EpochStatus::Forked { culprits } = &record.status {
            self.observe_evidence(now, record.checkpoint.log, culprits);
            if record.is_tail_orphaned() {
                self.get_fork(record.checkpoint.log).resolved_s.get_or_insert(now.to_fractional_seconds());
            }
        }
    }

    fn check_ancestry(&mut self, now: MissionTime, snapshot: &RootSnapshot) {
        let header = &snapshot.head.header;
        let history = &snapshot.state.chain.history;
        // The empty blocks that finalize a committee change never join the chain.
        if header.committee_epoch != snapshot.state.registry.committee.epoch {
            return;
        }
        let parent = history.get_end().checked_sub(1).map(|index| (0, index, hash_leaf(&header.parent_hash.0)));
        let head = (0, history.get_end(), hash_leaf(&header.compute_id().hash.0));
        if !self.root.history.insert_subtrees(history.list_subtrees().chain(parent).chain([head])) {
            let description = format!("the final block at height {} conflicts with another final chain", header.height);
            self.record_violation(now, Promise::P2, description);
        }
    }

    fn check_anchor(&mut self, now: MissionTime, log: LogId, snapshot: &RootSnapshot) {
        let frontier = &snapshot.state.chain.logs[&log].frontier;
        let position = snapshot.head.header.get_position();
        let size = frontier.get_end();
        let sizes = self.root.anchored_sizes.entry(log).or_default();
        let is_monotonic = sizes.range(..position).next_back().is_none_or(|(_, &earlier)| earlier <= size)
            && sizes.range(position..).next().is_none_or(|(_, &later)| later >= size);
        sizes.insert(position, size);
        if !is_monotonic || !self.root.logs.entry(log).or_default().insert_subtrees(frontier.list_subtrees()) {
            let description = format!("the anchor of {log} at height {} contradicts another final anchor", position.1);
            self.record_violation(now, Promise::P2, description);
        }
    }
}
