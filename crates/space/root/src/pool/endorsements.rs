//! The pending endorsements: the largest of each log.
//!
//! An anchor never waits for its endorsement. One that comes in time goes into its anchor's block, and a later one into
//! the next block, so an endorser can delay only the witnessed proof.

use super::Pool;
use crate::{Item, anchor_graph::PendingAnchor, item::ItemKey, replica::Verdict};
use orbital_protocol::*;
use std::sync::Arc;

impl Pool {
    /// Returns the pending endorsement of `log`, and the time of its arrival.
    pub fn get_endorsement(&self, log: LogId) -> Option<(&Arc<Endorsement>, MissionTime)> {
        let first_key = ItemKey::Endorsement { log, endorsers_epoch: 0, size: 0 };
        match self.items.range(first_key..).next()? {
            (_, (Item::Endorsement(endorsement), arrival)) if endorsement.get_checkpoint().log == log => {
                Some((endorsement, *arrival))
            }
            _ => None,
        }
    }

    /// Lists since when each endorsement of an anchor in the tip has waited, with its center. These waits start no
    /// deadline of a satellite: a view change takes longer than the second phase that it would save.
    pub fn list_endorsement_waits(&self) -> impl Iterator<Item = (Option<NodeId>, MissionTime)> {
        self.late_endorsed_logs.iter().filter_map(|log| Some((Some(log.center), self.get_endorsement(*log)?.1)))
    }

    /// Returns whether an anchor of `log` up to the pending endorsement, or none, would let a child of the tip hold it.
    pub fn can_apply_endorsement(&self, log: LogId) -> bool {
        let mut paths = self.list_paths().filter(|(other, _)| *other == log);
        self.late_endorsed_logs.contains(&log) || paths.any(|(_, path)| self.find_endorsed_path(log, path).is_some())
    }

    /// Returns the prefix of `path`, which starts at the tip, that ends at the pending endorsement.
    pub(super) fn find_endorsed_path<'a>(
        &self,
        log: LogId,
        path: &'a [Arc<PendingAnchor>],
    ) -> Option<&'a [Arc<PendingAnchor>]> {
        if self.late_endorsed_logs.contains(&log) {
            return Some(&[]);
        }
        let checkpoint = self.get_endorsement(log)?.0.get_checkpoint();
        Some(&path[..=path.iter().rposition(|pending| pending.anchor.get_checkpoint() == checkpoint)?])
    }

    /// Lists the endorsements that may apply after the anchors of a child of the tip.
    pub(super) fn list_applicable_endorsements(&self) -> impl Iterator<Item = Item> {
        let is_applicable = |(key, _): &(&ItemKey, &Item)| matches!(key, ItemKey::Endorsement { log, .. } if self.can_apply_endorsement(*log));
        self.list_keyed_items().filter(is_applicable).map(|(_, item)| item.clone())
    }

    pub(super) fn update_late_endorsements(&mut self, tip: &RootState) {
        let find_late_log = |(_, item): (_, &Item)| {
            let Item::Endorsement(endorsement) = item else { return None };
            let checkpoint = endorsement.get_checkpoint();
            let state = tip.chain.logs.get(&checkpoint.log).filter(|state| !state.is_endorsed)?;
            (state.get_cosigned_certificate()?.statement.checkpoint == *checkpoint).then_some(checkpoint.log)
        };
        self.late_endorsed_logs = self.list_keyed_items().filter_map(find_late_log).collect();
    }

    /// `head` is the final state. The endorsement of a valid block needs no second verification.
    pub(super) fn insert_endorsement(
        &mut self,
        context: &CryptoContext,
        (head, tip): (&RootState, &RootState),
        now: MissionTime,
        endorsement: &Arc<Endorsement>,
        is_from_block: bool,
    ) -> Verdict {
        let EndorsementStatement { endorsers_epoch, checkpoint } = endorsement.statement;
        let committee = &head.registry.committee;
        if endorsers_epoch > committee.epoch || !head.chain.logs.contains_key(&checkpoint.log) {
            return Verdict::Deferred;
        }
        let key = ItemKey::from_endorsement(endorsement);
        let previous_key = self.get_endorsement(checkpoint.log).map(|(known, _)| ItemKey::from_endorsement(known));
        if key.is_superseded(head) || previous_key >= Some(key) {
            return Verdict::Ignored;
        }
        if !is_from_block && let Err(error) = committee.endorsers.verify_endorsement(context, endorsement) {
            return Verdict::Invalid(StateError::from(error).into());
        }
        if let Some(previous_key) = previous_key {
            self.items.remove(&previous_key);
        }
        self.items.insert(key, (Item::Endorsement(Arc::clone(endorsement)), now));
        self.update_late_endorsements(tip);
        Verdict::Accepted
    }
}
