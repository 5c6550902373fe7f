//! How the gateways of a large fleet avoid work that is quadratic in their number.
//!
//! Validators send a command to every gateway, and the gateway of their center repeats it. A gateway sends a downlinked report to
//! all others. No other gateway echoes either. Each maintenance sends an inventory to one peer in turn, which repairs what a
//! partition or a faulty gateway has withheld. Cancellations are always echoed, so the barrier is unaffected.

use super::{Courier, SessionKind, Source, Tag};
use orbital_protocol::*;
use std::ops::Bound;

impl Courier {
    /// Assumes that every gateway has the new command or report with `tag`, if its `source` sends it to all.
    pub(super) fn suppress_echo(&mut self, source: Source, tag: Tag) {
        let is_broadcast = match source {
            Source::Peer(peer) => peer.is_center(),
            Source::Validator(log, _) => log.center != self.config.node,
            Source::Local => false,
        };
        if is_broadcast && self.root.registry.committee.is_large() {
            Vec::from_iter(self.list_wan_peers()).into_iter().for_each(|peer| self.mark_known(peer, tag));
        }
    }

    /// Ends a maintenance: lets each session send what time has made due, and repeat its inventory.
    pub(super) fn refresh_sessions(&mut self, now: MissionTime) {
        let previous_revision = self.changes.get_revision();
        self.changes.record_reset();
        let later = self.sessions.range((Bound::Excluded(self.last_refreshed_gateway), Bound::Unbounded));
        let next = later.chain(&self.sessions).find(|(_, session)| session.kind == SessionKind::Wan);
        self.last_refreshed_gateway = next.map_or(self.last_refreshed_gateway, |(peer, _)| *peer);
        let is_large = self.root.registry.committee.is_large();
        for (peer, session) in &mut self.sessions {
            let takes_turns = is_large && session.kind == SessionKind::Wan;
            session.refresh_knowledge(now, !takes_turns || *peer == self.last_refreshed_gateway);
            // Time alone adds nothing to the queue of a WAN session.
            if takes_turns && session.queue_revision == Some(previous_revision) {
                session.queue_revision = Some(self.changes.get_revision());
            }
        }
    }

    fn list_wan_peers(&self) -> impl Iterator<Item = NodeId> {
        self.sessions.iter().filter(|(_, session)| session.kind == SessionKind::Wan).map(|(peer, _)| *peer)
    }
}
