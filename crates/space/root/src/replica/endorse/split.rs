//! Splits a block in two when an endorser stops.
//!
//! Witness votes prove only the last anchor of a log in some block, so the first block ends the log at its endorsed
//! checkpoint. The *continuation* holds the log's other anchors and follows without an interval, so that none is delayed.
//! It needs format 5, since a gateway of an earlier release refuses the continuation.

use crate::{Block, Item, replica::Replica};
use orbital_protocol::*;
use std::sync::Arc;

impl Replica {
    /// Ends each anchor of `items` at a stalled endorsement, unless another item can end its log or the chain.
    pub(in crate::replica) fn split_anchors(&self, now: MissionTime, mut items: Vec<Item>) -> Vec<Item> {
        let is_ordinary = |item: &Item| matches!(item, Item::Anchor(_) | Item::Endorsement(_) | Item::Rejoin(_));
        if !self.may_split_blocks() || !items.iter().all(is_ordinary) {
            return items;
        }
        let mut endorsements = Vec::new();
        for item in &mut items {
            if let Some(log) = item.as_anchor().map(|anchor| anchor.get_checkpoint().log)
                && let Some(endorsement) = self.pool.find_stalled_endorsement(log, now)
                && let Some(start) =
                    self.tree.get_tip().state.chain.logs.get(&log).map(|state| state.get_checkpoint(log))
                && let Some(anchor) = self.find_pending_anchor(Some(&start), endorsement.get_checkpoint())
            {
                *item = Item::Anchor(Arc::new(anchor));
                endorsements.push(Item::Endorsement(Arc::clone(endorsement)));
            }
        }
        items.extend(endorsements);
        items
    }

    /// Lists the anchors of the continuation of the tip. It is empty unless the tip was split.
    pub(in crate::replica) fn list_continuation_items(&self) -> Vec<Item> {
        let Some(tip) = self.tree.get_tip_chain().last() else { return Vec::new() };
        let is_split = |log: &LogId| {
            let endorsement = self.pool.find_stalled_endorsement(*log, tip.arrival);
            endorsement.is_some_and(|endorsement| {
                *endorsement.get_checkpoint() == tip.state.chain.logs[log].get_checkpoint(*log)
            }) && self.has_room_for_anchor(log.center)
        };
        let logs = Vec::from_iter(self.list_continuable_logs().filter(is_split));
        let mut items = if logs.is_empty() { Vec::new() } else { self.list_pending_items() };
        items.retain(|item| item.as_anchor().is_some_and(|anchor| logs.contains(&anchor.get_checkpoint().log)));
        items
    }

    /// Returns whether `block` may be the continuation of the tip. It holds no endorsement, so it has no continuation itself.
    pub(in crate::replica) fn is_continuation(&self, block: &Block) -> bool {
        let logs = Vec::from_iter(self.list_continuable_logs());
        let is_continued =
            |item: &Item| item.as_anchor().is_some_and(|anchor| logs.contains(&anchor.get_checkpoint().log));
        !block.items.is_empty() && block.items.iter().all(is_continued)
    }

    fn may_split_blocks(&self) -> bool {
        self.get_final_state().registry.get_format() >= FleetFormat::V5
    }

    /// Lists the logs of which the tip holds an endorsed anchor, although a later one was pending when the tip arrived.
    fn list_continuable_logs(&self) -> impl Iterator<Item = LogId> {
        let tip = self.tree.get_tip_chain().last().filter(|tip| tip.id.view == self.view && self.may_split_blocks());
        tip.into_iter().flat_map(move |tip| {
            let anchors = tip.signed.block.items.iter().filter_map(Item::as_anchor);
            anchors.map(|anchor| anchor.get_checkpoint().log).filter(move |log| {
                let wait_start = self.pool.get_graph(*log).and_then(|graph| graph.get_wait_start());
                tip.state.chain.logs[log].is_endorsed && wait_start.is_some_and(|start| start <= tip.arrival)
            })
        })
    }
}
