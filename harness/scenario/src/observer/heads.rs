//! Root heads, views and forks: P2 and the fairness of evidence.

use super::Observer;
use crate::{ForkReport, Promise};
use orbital_merkle::{hash_children, hash_leaf};
use orbital_protocol::{
    BlockHeader, EpochRecord, EpochStatus, Hash, LogId, MissionTime, NodeId, Phase, RootSnapshot, ValidatorId, View,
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
    pub fast_quorum_sizes: BTreeSet<usize>,
    /// When the first head with a fast quorum was seen, or zero if genesis has one.
    pub fast_path_start: Option<MissionTime>,
    /// How many distinct heads were first seen with a fast certificate.
    pub fast_head_count: usize,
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
                (level, index) = (level + 1, index / 2);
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
        let committee = &snapshot.state.registry.committee;
        self.root.quorum_sizes.insert(committee.get_quorum_size());
        self.root.fast_quorum_sizes.extend(committee.get_certificate_size(Phase::Fast));
        if !self.root.fast_quorum_sizes.is_empty() {
            self.root.fast_path_start.get_or_insert(if committee.epoch == 0 { MissionTime::ZERO } else { now });
        }
        let phase = snapshot.head.certificate.as_ref().map(|certificate| certificate.phase);
        self.root.fast_head_count += usize::from(phase == Some(Phase::Fast));
        self.check_ancestry(now, snapshot);
        for &log in snapshot.state.chain.logs.keys() {
            self.check_anchor(now, log, snapshot);
            if let Some(record) = snapshot.state.get_record(log) {
                self.check_record(now, &record);
            }
        }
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

    pub(super) fn check_header(&mut self, now: MissionTime, header: &BlockHeader) {
        self.observe_head_hash(now, header.get_position(), header.compute_id().hash);
    }

    pub(super) fn check_record(&mut self, now: MissionTime, record: &EpochRecord) {
        if let EpochStatus::Forked { culprits } = &record.status {
            self.observe_evidence(now, record.checkpoint.log, culprits);
            self.get_fork(record.checkpoint.log).resolved_s.get_or_insert(now.to_fractional_seconds());
        }
    }

    fn check_ancestry(&mut self, now: MissionTime, snapshot: &RootSnapshot) {
        let (header, history) = (&snapshot.head.header, &snapshot.state.chain.history);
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
        let (position, size) = (snapshot.head.header.get_position(), frontier.get_end());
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
