//! Schedules the briefings of each pass, and keeps those of peers.

use orbital_command::courier::{Briefing, SessionKind};
use orbital_protocol::{MissionTime, NodeId};
use std::collections::BTreeMap;

/// A one-way pass repeats its briefing this often, because a lost frame is not sent again.
const ONE_WAY_INTERVAL_MS: u64 = 60_000;
/// A two-way pass does so this often, which matters only for a continuous contact or a step of the clock.
const TWO_WAY_INTERVAL_MS: u64 = 900_000;

#[derive(Default)]
pub struct Briefings {
    /// The kind of each open pass, and when its last briefing was sent.
    passes: BTreeMap<NodeId, (SessionKind, Option<MissionTime>)>,
    /// Each peer's newest briefing that has not been taken, and whether it is fresh.
    received: BTreeMap<NodeId, (Briefing, bool)>,
    clock_offsets_ms: BTreeMap<NodeId, i64>,
}

impl Briefings {
    /// Returns each peer's newest briefing since the last call, and whether it is fresh.
    pub fn take_received(&mut self) -> BTreeMap<NodeId, (Briefing, bool)> {
        std::mem::take(&mut self.received)
    }

    /// Lists how far each peer's clock was ahead of this node's in their last two-way pass.
    pub fn list_clock_offsets_ms(&self) -> Vec<(NodeId, i64)> {
        self.clock_offsets_ms.iter().map(|(peer, offset_ms)| (*peer, *offset_ms)).collect()
    }

    pub(crate) fn open_session(&mut self, peer: NodeId, kind: SessionKind) {
        self.passes.insert(peer, (kind, None));
    }

    pub(crate) fn is_due(&self, now: MissionTime, peer: NodeId) -> bool {
        match self.passes.get(&peer) {
            Some((SessionKind::TwoWayPass | SessionKind::OneWayPass, None)) => true,
            Some((SessionKind::OneWayPass, Some(sent_at))) => now.0.abs_diff(sent_at.0) >= ONE_WAY_INTERVAL_MS,
            Some((SessionKind::TwoWayPass, Some(sent_at))) => now.0.abs_diff(sent_at.0) >= TWO_WAY_INTERVAL_MS,
            Some((SessionKind::Wan, _)) | None => false,
        }
    }

    pub(crate) fn record_sent(&mut self, now: MissionTime, peer: NodeId) {
        if let Some((_, sent_at)) = self.passes.get_mut(&peer) {
            *sent_at = Some(now);
        }
    }

    pub(crate) fn handle_briefing(&mut self, now: MissionTime, peer: NodeId, briefing: Briefing, is_fresh: bool) {
        if is_fresh {
            let offset_ms = briefing.time.0.checked_signed_diff(now.0).unwrap_or(i64::MAX);
            self.clock_offsets_ms.insert(peer, offset_ms);
        }
        self.received.insert(peer, (briefing.limit_size(), is_fresh));
    }
}
