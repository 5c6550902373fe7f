//! The pending endorsements: the largest of each log.
//!
//! An anchor never waits for its endorsement. One that comes in time goes into its anchor's block, and a later one into
//! a later block unless a newer anchor does, so an endorser can delay only the witnessed proof.

use super::Pool;
use crate::{Item, anchor_graph::get_boundary, item::ItemKey, replica::Verdict};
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
        let late_logs = self.endorsed_logs.iter().filter(|(_, is_late)| **is_late);
        late_logs.filter_map(|(log, _)| Some((Some(log.center), self.get_endorsement(*log)?.1)))
    }

    /// Returns the pending endorsement of `log` with its arrival, unless the tip has other endorsers.
    pub fn get_current_endorsement(&self, log: LogId) -> Option<(&Arc<Endorsement>, MissionTime)> {
        self.get_endorsement(log).filter(|_| self.endorsed_logs.contains_key(&log))
    }

    /// Returns the pending endorsement of `log` if, at `time`, the next anchor has lacked one for twice as long as that
    /// endorsement took. An endorser has then stopped. One that is always equally slow never causes it.
    pub fn find_stalled_endorsement(&self, log: LogId, time: MissionTime) -> Option<&Arc<Endorsement>> {
        let (endorsement, arrival) = self.get_current_endorsement(log)?;
        let (graph, end) = (self.get_graph(log)?, get_boundary(endorsement.get_checkpoint()));
        let next_anchor = graph.get_path().iter().find(|pending| pending.start == end)?;
        let collection_ms = arrival.get_ms_since(graph.get_arrival(end)?);
        let wait_ms = time.get_ms_since(graph.get_arrival(next_anchor.get_end())?);
        (wait_ms > collection_ms.saturating_mul(2)).then_some(endorsement)
    }

    /// Lists the endorsements of an anchor in the tip, or of a log's last pending one.
    pub(super) fn list_applicable_endorsements(&self) -> impl Iterator<Item = Item> {
        self.endorsed_logs.iter().filter_map(|(log, is_late)| {
            let (endorsement, _) = self.get_endorsement(*log)?;
            let last_anchor = self.get_graph(*log).and_then(|graph| graph.get_path().last());
            let is_last = last_anchor.is_some_and(|last| last.anchor.get_checkpoint() == endorsement.get_checkpoint());
            (*is_late || is_last).then(|| Item::Endorsement(Arc::clone(endorsement)))
        })
    }

    pub(super) fn update_endorsed_logs(&mut self, tip: &RootState) {
        let classify_item = |(key, item): (&ItemKey, &Item)| {
            let checkpoint = item.as_endorsement()?.get_checkpoint();
            let state = tip.chain.logs.get(&checkpoint.log)?;
            let anchor = state.get_cosigned_certificate().map(|certificate| &certificate.statement.checkpoint);
            (!key.is_of_former_endorsers(&tip.registry))
                .then_some((checkpoint.log, !state.is_endorsed && anchor == Some(checkpoint)))
        };
        self.endorsed_logs = self.list_keyed_items().filter_map(classify_item).collect();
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
        if endorsers_epoch >= head.registry.get_next_endorsers_epoch() || !head.chain.logs.contains_key(&checkpoint.log)
        {
            return Verdict::Deferred;
        }
        let key = ItemKey::from_endorsement(endorsement);
        let previous_key = self.get_endorsement(checkpoint.log).map(|(known, _)| ItemKey::from_endorsement(known));
        if key.is_superseded(head) || previous_key >= Some(key) {
            return Verdict::Ignored;
        }
        if !is_from_block && let Err(error) = head.registry.get_endorsers().verify_endorsement(context, endorsement) {
            return Verdict::Invalid(StateError::from(error).into());
        }
        if let Some(previous_key) = previous_key {
            self.items.remove(&previous_key);
        }
        self.items.insert(key, (Item::Endorsement(Arc::clone(endorsement)), now));
        self.update_endorsed_logs(tip);
        Verdict::Accepted
    }
}
