//! Detects a slow ground proposer within one pass.
//!
//! A deadline from the plan must allow for missed passes, so it is several round trips long. With a WAN, a two-way pass
//! with any gateway is a whole round trip to a ground proposer, and the satellite knows that it took place.

use super::Replica;
use crate::{MINUTE_MS, Proposer, compute_sequencer_quorum, heartbeat::WAN_SILENCE_MS, session::Session};
use orbital_protocol::*;

/// How long after a gateway's summary the proposer's block must have arrived. It covers the replacement of a faulty
/// leader of the sequencer.
pub(super) const RESPONSE_TIMEOUT_MS: u64 = 5 * MINUTE_MS;
/// An item must have waited this long, beyond two block intervals.
const MIN_WAIT_MS: u64 = 30 * MINUTE_MS;

impl Replica {
    /// Returns whether a pass with `peer` is a round trip to the proposer.
    pub(super) fn is_path_to_proposer(&self, peer: NodeId) -> bool {
        let registry = &self.get_final_state().registry;
        peer.is_center() && registry.parameters.has_wan && self.get_proposer().get_location(registry).is_center()
    }

    /// Returns whether a pass has reached the proposer and has not brought the block of an overdue item.
    pub(super) fn is_proposer_slow(&self, view_start: MissionTime) -> bool {
        let mut gateways = self.sessions.iter().filter(|(peer, _)| self.is_path_to_proposer(**peer));
        gateways
            .any(|(&gateway, session)| self.is_exchange_complete(session) && self.has_overdue_item(gateway, view_start))
            && self.is_wan_connected()
    }

    /// Returns whether each side has what the other had, and the proposer has had time to respond.
    fn is_exchange_complete(&self, session: &Session) -> bool {
        let own = self.get_progress();
        session.summary_received.is_some_and(|time| self.now.get_ms_since(time) >= RESPONSE_TIMEOUT_MS)
            && session.idle_revision.is_some()
            && (session.knowledge.as_ref()).is_some_and(|peer| {
                (peer.progress.committee_epoch, peer.progress.tip) <= (own.committee_epoch, own.tip)
            })
    }

    /// The items of the center of `gateway` do not count, since it could keep them from the proposer. Nor do the anchors of
    /// a center that its own interval holds back.
    fn has_overdue_item(&self, gateway: NodeId, view_start: MissionTime) -> bool {
        let interval_ms = self.get_block_interval_ms();
        let is_counted = |center| self.get_center_interval_ms(center) <= interval_ms.max(RESPONSE_TIMEOUT_MS / 3);
        let waits = self.pool.list_waits_without(Some(gateway)).filter(|(center, _)| center.is_none_or(is_counted));
        let longest_wait_ms = waits.map(|(_, start)| self.now.get_ms_since(start.max(view_start))).max();
        longest_wait_ms >= Some(interval_ms.saturating_mul(2).saturating_add(MIN_WAIT_MS))
    }

    /// Returns whether the gateway of the pass hears the proposer or a quorum of gateways. Otherwise it is on the far
    /// side of a partition, and a new proposer would be no nearer to all centers.
    fn is_wan_connected(&self) -> bool {
        let is_fresh =
            |source| self.heartbeats.get_time(source).is_some_and(|time| time.0.abs_diff(self.now.0) <= WAN_SILENCE_MS);
        let centers = self.get_final_state().registry.list_active_centers();
        let fresh_count = centers.clone().filter(|&center| is_fresh(Proposer::Node(center))).count();
        is_fresh(self.get_proposer())
            || is_fresh(Proposer::Sequencer)
            || fresh_count >= compute_sequencer_quorum(centers.count().max(1))
    }
}
