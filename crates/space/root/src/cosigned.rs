//! The anchors that a satellite has witness-voted for in views that have ended. A denial lists them, and their ranges let
//! the satellite form a ruling although the root has abandoned their blocks and the center withholds its log.

use crate::{Parent, tree::BlockTree};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::collections::BTreeMap;

/// It is empty except between a view change and the next final head in which no log is disputed.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CosignedBranches(Vec<CosignedBranch>);

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct CosignedBranch {
    log: LogId,
    /// The block of the last witness vote of a view.
    block: BlockId,
    /// The anchors in the chain of `block`, consecutive from the final head's checkpoint.
    anchors: Vec<Anchor>,
}

impl CosignedBranches {
    /// Adds the anchors in the chain of `block`, which has the last witness vote of a view.
    pub fn insert_chain(&mut self, tree: &BlockTree, block: BlockId) {
        let mut anchors_by_log: BTreeMap<LogId, Vec<Anchor>> = BTreeMap::new();
        for node in Vec::from_iter(tree.list_ancestry(&block.hash)).into_iter().rev() {
            for anchor in node.signed.block.items.iter().flat_map(|item| item.list_applied_anchors()) {
                anchors_by_log.entry(anchor.get_checkpoint().log).or_default().push(anchor.clone());
            }
        }
        for (log, anchors) in anchors_by_log {
            self.0.retain(|earlier| !anchors.starts_with(&earlier.anchors));
            self.0.push(CosignedBranch { log, block, anchors });
        }
    }

    /// Keeps only the anchors beyond the final `head` that can be root-final.
    ///
    /// A final head that does not cover a witnessed checkpoint has the log at the checkpoint of an ancestor of the
    /// witnessed block. If it is of a later view, it also disputes the log.
    pub fn prune_branches(&mut self, head: Parent<'_>) {
        self.0.retain_mut(|CosignedBranch { log, block, anchors }| {
            let state = &head.state.chain.logs[log];
            anchors.retain(|anchor| anchor.get_checkpoint().size > state.get_size());
            let is_later_view = (head.id.committee_epoch, head.id.view) > (block.committee_epoch, block.view);
            (state.is_disputed() || !is_later_view)
                && anchors.first().is_some_and(|anchor| anchor.extend_frontier(&state.frontier).is_ok())
        });
    }

    pub fn list_branches(&self, log: LogId) -> impl Iterator<Item = &[Anchor]> {
        self.0.iter().filter(move |branch| branch.log == log).map(|branch| branch.anchors.as_slice())
    }
}
