//! What a gateway withholds from a satellite that is no carrier, and when it stops doing so.
//!
//! Gateways collect all votes and complaints over the WAN, so such a satellite needs only their certificates. It needs a pending
//! anchor only to complain about a proposer that omits it.

use super::{Replica, send::STALL_TIMEOUT_MS};
use crate::{MINUTE_MS, item::ItemKey};
use orbital_protocol::*;

/// An anchor that no block holds after this time goes to every satellite.
const INCLUSION_TIMEOUT_MS: u64 = 10 * MINUTE_MS;
/// The most voters of a small fleet. To give every satellite all their votes and outcomes takes about 15 kB of a pass.
const MAX_SMALL_FLEET_SIZE: usize = 64;

impl Replica {
    /// Returns whether the fleet saves bytes of each pass at some cost in waits.
    pub fn is_fleet_large(&self) -> bool {
        self.get_committee().members.len() > MAX_SMALL_FLEET_SIZE
    }

    /// On a gateway: sets whether the open pass with `peer` is *direct*, which means that `peer` is no carrier.
    pub fn set_pass_direct(&mut self, peer: NodeId, is_direct: bool) {
        if let Some(session) = self.sessions.get_mut(&peer).filter(|session| session.is_direct != is_direct) {
            session.is_direct = is_direct;
            session.idle_revision = None;
        }
    }

    /// On a gateway: returns whether some gateway is alive and reaches this one only through other nodes. Each side of a partition
    /// has a gateway that signs heartbeats, as a proposer or to report a proposer's silence.
    pub fn is_wan_partitioned(&self, now: MissionTime) -> bool {
        self.heartbeats.has_indirect_gateway(now)
    }

    /// Returns whether the pass with `peer` is direct, and such passes have recently sufficed to finalize a block.
    pub fn is_pass_direct(&self, peer: NodeId) -> bool {
        let is_stalled = self
            .tree
            .get_tip_chain()
            .first()
            .is_some_and(|node| self.now.get_ms_since(node.arrival.max(self.observed_head.1)) >= STALL_TIMEOUT_MS);
        !is_stalled && self.sessions.get(&peer).is_some_and(|session| session.is_direct)
    }

    /// Returns whether a direct pass carries the pending anchors and the endorsement of `log`.
    pub(super) fn has_overdue_anchor(&self, log: LogId) -> bool {
        let is_overdue = |(center, start): (Option<NodeId>, MissionTime)| {
            center == Some(log.center) && self.now.get_ms_since(start) >= INCLUSION_TIMEOUT_MS
        };
        self.get_proposer().get_location(self.get_proposer_registry()).is_satellite()
            || self.pool.list_waits().chain(self.pool.list_endorsement_waits()).any(is_overdue)
            || self.pool.list_keyed_items().any(|(key, _)| *key == ItemKey::Evidence(log))
    }
}
