//! Rules about the root chain, as all nodes and sessions saw it.

use super::{Checker, Rule};
use crate::record::{Answer, Event, Head, Record};
use orbital_protocol::{Checkpoint, EpochStatus, Hash, LogId};
use std::collections::{BTreeMap, BTreeSet};

const MIN_CULPRIT_COUNT: usize = 3;

impl Checker<'_> {
    pub(super) fn check_root(&self) {
        self.check_block_hashes();
        let heads = &self.heads;
        for record in &self.run.records {
            let is_sorted = record.list_heads().is_sorted_by_key(|(_, head)| head.position);
            self.require(Rule::HeadsAdvance, is_sorted, || format!("{}: the session's head went back", record.name));
        }
        for (earlier, later) in heads.values().zip(heads.values().skip(1)) {
            self.check_successor(earlier, later);
        }
        for (time_us, head) in self.run.records.iter().flat_map(Record::list_heads) {
            for (anchor, _) in &head.anchors {
                let mut faults = self.run.faults.withheld_logs.iter();
                let is_withheld = faults.any(|fault| fault.log == anchor.log && fault.start_ms <= time_us / 1000);
                let is_equal =
                    self.compute_root(anchor.log, anchor.size).map_or(is_withheld, |root| root == anchor.root);
                self.require(Rule::AnchorMatchesLog, is_equal, || format!("{anchor:?}"));
            }
        }
        self.check_forks();
        self.add_count("root height", self.final_head.position.1);
    }

    /// Every source must have the same hash at each height. A header also names the hash at the height below.
    fn check_block_hashes(&self) {
        let mut hashes = BTreeMap::new();
        let mut observe_block = |source: &dyn std::fmt::Display, position: (u32, u64), hash: Hash| {
            let expected = *hashes.entry(position).or_insert(hash);
            self.require(Rule::HeadsAgree, hash == expected, || {
                format!("{source} has {hash} at {position:?}, not {expected}")
            });
        };
        for (node, log) in &self.run.nodes {
            log.heads.iter().for_each(|head| observe_block(node, (head.committee_epoch, head.height), head.hash));
        }
        for Record { name, events } in &self.run.records {
            for timed in events {
                let ((epoch, height), hash, parent_hash) = match &timed.event {
                    Event::Head(head) => (head.position, head.hash, head.parent_hash),
                    Event::Read(read) => {
                        let Answer::Proof(proof) = &read.answer else { continue };
                        // A witnessed block may be abandoned.
                        if proof.root_record.is_witnessed() {
                            continue;
                        }
                        let header = &proof.root_record.head.header;
                        (header.get_position(), header.compute_id().hash, header.parent_hash)
                    }
                    _ => continue,
                };
                observe_block(name, (epoch, height), hash);
                height.checked_sub(1).inspect(|&height| observe_block(name, (epoch, height), parent_hash));
            }
        }
        // A missing log would hide executions. A node without a head has not taken part.
        let registry = &self.run.genesis.registry;
        for node in registry.list_satellites().into_iter().chain(registry.centers.keys().copied()) {
            let has_head = self.run.nodes.get(&node).is_some_and(|log| !log.heads.is_empty());
            self.require(Rule::EverythingSettles, has_head, || format!("node {node} has logged no head"));
        }
    }

    fn check_successor(&self, earlier: &Head, later: &Head) {
        for (anchor, _) in &earlier.anchors {
            let is_kept =
                later.get_anchor(anchor.log).is_some_and(|(next, _)| match !earlier.is_tail_orphaned(anchor.log) {
                    true => next.size >= anchor.size,
                    false => next == anchor && later.is_tail_orphaned(anchor.log),
                });
            self.require(Rule::HeadsAdvance, is_kept, || format!("{anchor:?} is reverted at {:?}", later.position));
        }
    }

    /// Returns whether any head has left the tail of `log` undecided.
    pub(super) fn was_undecided(&self, log: LogId) -> bool {
        self.heads.values().any(|head| head.undecided_logs.contains(&log))
    }

    /// A witnessed checkpoint is root-final even if its block is abandoned, so neither a ruling nor the anchor of a
    /// withheld tree may orphan a part of it.
    pub(super) fn check_witnessed_checkpoint(&self, name: &str, checkpoint: &Checkpoint) {
        let log = checkpoint.log;
        let is_decided = self.final_head.is_tail_orphaned(log)
            || self.compute_root(log, self.final_head.get_anchor_size(log)).is_none();
        let is_orphaned = is_decided && self.get_anchored_size(log) < checkpoint.size;
        let is_kept = !is_orphaned && self.compute_root(log, checkpoint.size) == Some(checkpoint.root);
        self.require(Rule::WitnessedIsKept, is_kept, || format!("{name}: {checkpoint:?}"));
    }

    fn check_forks(&self) {
        for (anchor, status) in &self.final_head.anchors {
            let log = anchor.log;
            let fork = self.run.faults.get_fork(anchor.log);
            if !status.is_active() {
                let is_decided = !self.final_head.undecided_logs.contains(&log);
                self.require(Rule::TailIsDecided, is_decided, || {
                    format!("the root has not ruled on the tail of {log}")
                });
                self.add_count("closed logs whose tail was undecided", self.was_undecided(log).into());
            }
            let is_attributed = match (status, fork) {
                (EpochStatus::Forked { culprits }, Some(fork)) => {
                    culprits.iter().collect::<BTreeSet<_>>().len() >= MIN_CULPRIT_COUNT
                        && culprits.iter().all(|culprit| fork.culprits.contains(culprit))
                }
                (EpochStatus::Forked { .. }, None) | (_, Some(_)) => false,
                (_, None) => true,
            };
            self.require(Rule::ForkIsAttributed, is_attributed, || format!("{log} is {status:?}; injected: {fork:?}"));
            if self.run.faults.may_have_orphans(log) {
                let has_recovered = self.final_head.get_anchor_size(LogId { epoch: log.epoch + 1, ..log }) > 0;
                self.require(Rule::EverythingSettles, has_recovered, || format!("{log} has no anchored successor"));
            }
        }
    }
}
