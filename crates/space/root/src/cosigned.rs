//! The anchors that a satellite has witness-voted for in views that have ended. Its denial names one of them, and their
//! ranges let it form a ruling although the root has abandoned their blocks and the center withholds its log.

use crate::{Item, Parent, tree::BlockTree};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::collections::BTreeMap;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CosignedBranch {
    pub log: LogId,
    /// The block of the last witness vote of a view.
    block: BlockId,
    /// Anchors in the chain of `block`, consecutive from the final head's checkpoint.
    pub anchors: Vec<Anchor>,
}

impl CosignedBranch {
    /// Lists the anchors of each log in the chain of `block`.
    pub fn list_in_chain(tree: &BlockTree, block: BlockId) -> impl Iterator<Item = Self> {
        let mut anchors_by_log: BTreeMap<LogId, Vec<Anchor>> = BTreeMap::new();
        for node in Vec::from_iter(tree.list_ancestry(&block.hash)).into_iter().rev() {
            for anchor in node.signed.block.items.iter().flat_map(|item| item.list_applied_anchors()) {
                anchors_by_log.entry(anchor.get_checkpoint().log).or_default().push(anchor.clone());
            }
        }
        anchors_by_log.into_iter().map(move |(log, anchors)| Self { log, block, anchors })
    }

    /// Drops the anchors that the final `head` has passed, and returns whether the rest can be root-final.
    ///
    /// A final head that does not cover a witnessed checkpoint has the log at the checkpoint of an ancestor of the
    /// witnessed block. If it is of a later view, it also disputes the log.
    pub fn prune_anchors(&mut self, head: Parent<'_>) -> bool {
        let Some(state) = head.state.chain.logs.get(&self.log) else { return false };
        self.anchors.retain(|anchor| anchor.get_checkpoint().size > state.get_size());
        let is_later_view = (head.id.committee_epoch, head.id.view) > (self.block.committee_epoch, self.block.view);
        (state.is_disputed() || !is_later_view)
            && self.anchors.first().is_some_and(|anchor| anchor.extend_frontier(&state.frontier).is_ok())
    }
}

/// The branches up to the last endorsed checkpoint of each view, in order of view, with that endorsement.
///
/// It is empty except between a view change and the next final head in which no log is disputed.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct EndorsedBranches(Vec<(CosignedBranch, Endorsement)>);

impl EndorsedBranches {
    /// Adds what the last witness vote of a view, for `block`, can prove. It counts for no ancestor of an earlier view.
    pub fn insert_chain(&mut self, tree: &BlockTree, block: BlockId) {
        for mut branch in CosignedBranch::list_in_chain(tree, block) {
            let Some(endorsement) = find_last_endorsement(tree, block, branch.log) else { continue };
            branch.anchors.retain(|anchor| anchor.get_checkpoint().size <= endorsement.get_checkpoint().size);
            if !branch.anchors.is_empty() {
                self.0.retain(|(earlier, _)| !branch.anchors.starts_with(&earlier.anchors));
                self.0.push((branch, endorsement.clone()));
            }
        }
    }

    pub fn prune_branches(&mut self, head: Parent<'_>) {
        self.0.retain_mut(|(branch, _)| branch.prune_anchors(head));
    }

    pub fn list_branches(&self, log: LogId) -> impl Iterator<Item = &[Anchor]> {
        self.0.iter().filter(move |(branch, _)| branch.log == log).map(|(branch, _)| branch.anchors.as_slice())
    }

    /// Returns the checkpoint of the latest view, with the range from the final head. It covers each earlier one that is
    /// root-final. A larger one of an earlier view can be of another branch.
    pub fn find_latest_anchor(&self, log: LogId) -> Option<EndorsedAnchor> {
        let (branch, endorsement) = self.0.iter().rfind(|(branch, _)| branch.log == log)?;
        let merge_next = |merged: Anchor, next: Anchor| merged.merge(&next).expect("the anchors are consecutive");
        let anchor = branch.anchors.iter().cloned().reduce(merge_next)?;
        Some(EndorsedAnchor { anchor, endorsement: endorsement.clone() })
    }
}

/// Returns the endorsement of the last checkpoint of `log` that a witness vote for `block` can prove, unless that
/// endorsement is final.
fn find_last_endorsement(tree: &BlockTree, block: BlockId, log: LogId) -> Option<&Endorsement> {
    let voted_nodes = tree.list_ancestry(&block.hash).take_while(|node| node.id.view == block.view);
    let mut states = voted_nodes.filter_map(|node| node.state.chain.logs.get(&log));
    let checkpoint = states.find(|state| state.is_endorsed)?.get_checkpoint(log);
    tree.list_ancestry(&block.hash).flat_map(|node| &node.signed.block.items).find_map(|item| match item {
        Item::Endorsement(endorsement) if *endorsement.get_checkpoint() == checkpoint => Some(&**endorsement),
        _ => None,
    })
}
