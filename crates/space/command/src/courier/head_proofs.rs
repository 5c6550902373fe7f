//! Proves commands and outcomes against a root head that is on board, in a direct pass.
//!
//! A validator's proof names the head of its time, with a certificate that grows with the fleet. The pass brings the satellite a newer
//! head anyway. The gateway therefore extends each path to that head's anchor, with hashes from the anchors in between, and sends no
//! head. The satellite adds its own, and verifies the result like any other proof. If it lacks that anchor, it says so, and gets the
//! validator's proofs in the same pass.

use super::message::Payload;
use super::report::ReportInclusion;
use super::session::CourierSession;
use super::{Courier, CourierMessage};
use crate::gate::get_command;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_merkle::{CompactRange, NodeSource, SourceError, extend_inclusion_proof};
use orbital_protocol::*;
use std::collections::BTreeMap;
use std::sync::Arc;

/// Per log. An anchor adds about 20, so they last for days, and for two hours at the shortest interval.
const MAX_NODE_COUNT: usize = 8192;

/// Names the anchor of `log` in the recipient's final head or witnessed block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AnchorName {
    pub log: LogId,
    pub size: u64,
}

/// The heights of this node's final head and witnessed block, if the peer has the same.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct SharedHeads {
    pub final_height: Option<u64>,
    pub witnessed_height: Option<u64>,
}

#[derive(Default)]
pub struct HeadProofs {
    final_head: Option<Arc<RootSnapshot>>,
    witnessed_block: Option<Arc<WitnessedBlock>>,
    /// On a gateway: by log, the right children that anchors have completed, by their end and their level.
    nodes: BTreeMap<LogId, BTreeMap<(u64, u32), Hash>>,
}

/// The nodes of one log that a path can need beyond its old tree.
struct AnchorNodes<'a> {
    right_children: Option<&'a BTreeMap<(u64, u32), Hash>>,
    frontier: &'a CompactRange,
}

impl NodeSource for AnchorNodes<'_> {
    fn get_subtree_hash(&self, level: u32, index: u64) -> Result<Hash, SourceError> {
        let stored = self.right_children.and_then(|nodes| nodes.get(&((index + 1) << level, level)).copied());
        let find_in_frontier = || self.frontier.list_subtrees().find(|node| (node.0, node.1) == (level, index));
        stored
            .or_else(|| find_in_frontier().map(|(.., hash)| hash))
            .ok_or_else(|| SourceError(format!("no known anchor has the node at level {level}, index {index}")))
    }
}

impl Courier {
    /// Call it whenever one of them has changed.
    pub fn set_heads(&mut self, final_head: Arc<RootSnapshot>, witnessed_block: Option<Arc<WitnessedBlock>>) {
        let logs = &final_head.state.chain.logs;
        self.head_proofs.nodes.retain(|log, _| logs.get(log).is_none_or(|state| state.status.is_active()));
        self.head_proofs.final_head = Some(final_head);
        self.head_proofs.witnessed_block = witnessed_block;
    }

    /// On a gateway: keeps the hashes of `anchor`, with which a valid block extends `frontier`.
    pub fn record_anchor(&mut self, frontier: &CompactRange, anchor: &Anchor) {
        if anchor.range.get_start() != frontier.get_end() {
            return;
        }
        let nodes = self.head_proofs.nodes.entry(anchor.get_checkpoint().log).or_default();
        let mut insert_node = |level: u32, index: u64, hash: &Hash| {
            nodes.extend((index % 2 == 1).then_some((((index + 1) << level, level), *hash)));
        };
        let mut frontier = frontier.clone();
        for (level, index, hash) in anchor.range.list_subtrees() {
            insert_node(level, index, &hash);
            frontier.append_subtree(level, hash, &mut insert_node);
        }
        while nodes.len() > MAX_NODE_COUNT {
            nodes.pop_first();
        }
    }

    /// On a gateway: sets what the next message of a direct two-way pass can be proven against.
    pub fn set_shared_heads(&mut self, peer: NodeId, heads: SharedHeads) {
        if let Some(session) = self.sessions.get_mut(&peer) {
            session.shared_heads = heads;
        }
    }

    /// Returns `None` unless `bundles`, which share a root proof, can be proven against a head of the peer.
    pub(super) fn rebase_bundles(&self, session: &CourierSession, bundles: &[&CommandBundle]) -> Option<Payload> {
        let first =
            bundles.first().filter(|first| first.get_receipt().is_none() && get_command(first).sequence.is_none())?;
        let checkpoint = first.get_checkpoint();
        let state = self.find_shared_anchor(session, checkpoint, true)?;
        let rebase_bundle = |bundle: &&CommandBundle| {
            let mut included = bundle.to_included_leaf();
            included.inclusion =
                self.extend_path(checkpoint, state, &included.leaf, included.index, &included.inclusion)?;
            Some(included)
        };
        let anchor = AnchorName { log: checkpoint.log, size: state.get_size() };
        Some(Payload::RebasedBundles { anchor, leaves: bundles.iter().map(rebase_bundle).collect::<Option<_>>()? })
    }

    /// Returns `None` unless `inclusions`, which are under `checkpoint`, can be proven against the final head of the peer.
    pub(super) fn rebase_inclusions(
        &self,
        session: &CourierSession,
        checkpoint: &Checkpoint,
        inclusions: &[ReportInclusion],
    ) -> Option<(AnchorName, Vec<ReportInclusion>)> {
        let state = self.find_shared_anchor(session, checkpoint, false)?;
        let rebase_inclusion = |inclusion: &ReportInclusion| {
            let held = self.outcomes.get_store(inclusion.satellite)?.get_reports().get(&inclusion.key)?;
            let leaf = Leaf::from_header(inclusion.leaf_header, held.report.as_ref()?.to_entry());
            let path = self.extend_path(checkpoint, state, &leaf, inclusion.index, &inclusion.path)?;
            Some(ReportInclusion { path, ..*inclusion })
        };
        let anchor = AnchorName { log: checkpoint.log, size: state.get_size() };
        Some((anchor, inclusions.iter().map(rebase_inclusion).collect::<Option<_>>()?))
    }

    /// Returns this node's proof of `anchor`, or else schedules a [`CourierMessage::AnchorUnknown`] for `peer`.
    pub(super) fn prove_anchor(
        &mut self,
        peer: NodeId,
        anchor: AnchorName,
        accepts_witnessed: bool,
    ) -> Option<Arc<RecordProof>> {
        let HeadProofs { final_head, witnessed_block, .. } = &self.head_proofs;
        let final_head = final_head.as_ref().filter(|head| head.state.get_log_size(anchor.log) == anchor.size);
        let witnessed_block = witnessed_block
            .as_ref()
            .filter(|block| accepts_witnessed && block.get_anchored_size(anchor.log) == anchor.size);
        let proof = (final_head.and_then(|head| head.prove_record(anchor.log)).map(Arc::new))
            .or_else(|| Some(witnessed_block?.get_anchor(anchor.log)?.proof));
        if proof.is_none()
            && let Some(session) = self.sessions.get_mut(&peer)
            && !std::mem::replace(&mut session.has_unknown_anchor, true)
        {
            session.outgoing.push_back(CourierMessage::AnchorUnknown);
        }
        proof
    }

    pub(super) fn handle_unknown_anchor(&mut self, peer: NodeId) {
        if let Some(session) = self.sessions.get_mut(&peer)
            && !std::mem::replace(&mut session.has_unknown_anchor, true)
        {
            session.known.retain(|tag| !session.rebased_tags.contains(tag));
            session.queue_revision = None;
        }
    }

    /// Returns the state of the log of `checkpoint` in a head that the peer of `session` has, and that covers `checkpoint`.
    fn find_shared_anchor(
        &self,
        session: &CourierSession,
        checkpoint: &Checkpoint,
        accepts_witnessed: bool,
    ) -> Option<&LogState> {
        if session.has_unknown_anchor || !self.has_barriers() {
            return None;
        }
        let HeadProofs { final_head, witnessed_block, .. } = &self.head_proofs;
        let SharedHeads { final_height, witnessed_height } = session.shared_heads;
        let final_head = final_head.as_ref().filter(|head| {
            final_height == Some(head.head.header.height) && head.state.get_log_size(checkpoint.log) >= checkpoint.size
        });
        let witnessed_block = witnessed_block.as_ref().filter(|block| {
            accepts_witnessed
                && witnessed_height == Some(block.head.header.height)
                && block.get_anchored_size(checkpoint.log) >= checkpoint.size
        });
        let state = final_head.map(|head| &head.state).or(witnessed_block.map(|block| &block.state))?;
        state.chain.logs.get(&checkpoint.log)
    }

    /// Returns `None` if an anchor between `checkpoint` and `state` is missing, or is of another branch.
    fn extend_path(
        &self,
        checkpoint: &Checkpoint,
        state: &LogState,
        leaf: &Leaf,
        index: u64,
        path: &[Hash],
    ) -> Option<Vec<Hash>> {
        let nodes =
            AnchorNodes { right_children: self.head_proofs.nodes.get(&checkpoint.log), frontier: &state.frontier };
        let path = extend_inclusion_proof(&nodes, index, checkpoint.size, path, state.get_size()).ok()?;
        state.get_checkpoint(checkpoint.log).verify_inclusion(leaf.compute_hash(), index, &path).ok()?;
        Some(path)
    }
}
