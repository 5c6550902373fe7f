//! Schedules the briefings of each pass, and keeps those of peers.

use crate::PassMessage;
use orbital_command::courier::{Briefing, BriefingVersion, Courier, SessionKind};
use orbital_protocol::{MissionTime, NodeId};
use std::collections::BTreeMap;

/// A one-way pass repeats its briefing this often, because a lost frame is not sent again.
const ONE_WAY_INTERVAL_MS: u64 = 60_000;
/// A two-way pass does so this often, which matters only for a continuous contact or a step of the clock.
const TWO_WAY_INTERVAL_MS: u64 = 900_000;

struct SentBriefing {
    time: MissionTime,
    version: Option<BriefingVersion>,
}

pub struct ReceivedBriefing {
    pub briefing: Briefing,
    /// This field and the next are those of [`orbital_link::Event::Message`].
    pub is_fresh: bool,
    pub max_delay_ms: u64,
}

#[derive(Default)]
pub struct Briefings {
    /// The kind of each open pass, and its last briefing.
    passes: BTreeMap<NodeId, (SessionKind, Option<SentBriefing>)>,
    /// Each peer's newest briefing that has not been taken.
    received: BTreeMap<NodeId, ReceivedBriefing>,
    clock_offsets_ms: BTreeMap<NodeId, i64>,
    /// Peers get the clock's reading, and not the time of the [`crate::RunningClock`].
    pub(crate) is_clock_stopped: bool,
}

impl Briefings {
    /// Returns each peer's newest briefing since the last call.
    pub fn take_received(&mut self) -> BTreeMap<NodeId, ReceivedBriefing> {
        std::mem::take(&mut self.received)
    }

    /// Lists how far each peer's clock was ahead of this node's in their last two-way pass.
    pub fn list_clock_offsets_ms(&self) -> Vec<(NodeId, i64)> {
        self.clock_offsets_ms.iter().map(|(peer, offset_ms)| (*peer, *offset_ms)).collect()
    }

    pub(crate) fn open_session(&mut self, peer: NodeId, kind: SessionKind) {
        self.passes.insert(peer, (kind, None));
    }

    /// Returns the briefing that is due for `peer`, by its interval or because the gate may wait for its new version.
    pub(crate) fn poll_briefing(
        &mut self,
        now: MissionTime,
        peer: NodeId,
        courier: &Courier,
        head_position: (u32, u64),
    ) -> Option<PassMessage> {
        let (kind, last_briefing) = self.passes.get_mut(&peer)?;
        let interval_ms = match kind {
            SessionKind::OneWayPass => ONE_WAY_INTERVAL_MS,
            SessionKind::TwoWayPass => TWO_WAY_INTERVAL_MS,
            SessionKind::Wan => return None,
        };
        let version = courier.get_briefing_version(peer);
        let is_current = |sent: &SentBriefing| {
            (version.is_none() || version == sent.version) && now.0.abs_diff(sent.time.0) < interval_ms
        };
        if last_briefing.as_ref().is_some_and(is_current) {
            return None;
        }
        *last_briefing = Some(SentBriefing { time: now, version });
        let (mut briefing, barrier) = courier.create_briefing(now, peer, head_position);
        if self.is_clock_stopped {
            briefing.time = MissionTime::ZERO;
        }
        Some(match barrier {
            Some(barrier) => PassMessage::GuardedBriefing(briefing, barrier),
            None => PassMessage::Briefing(briefing),
        })
    }

    pub(crate) fn handle_briefing(&mut self, now: MissionTime, peer: NodeId, briefing: Briefing, is_fresh: bool) {
        if is_fresh {
            let offset_ms = briefing.time.0.checked_signed_diff(now.0).unwrap_or(i64::MAX);
            self.clock_offsets_ms.insert(peer, offset_ms);
        }
        self.received.insert(peer, ReceivedBriefing { briefing, is_fresh, max_delay_ms: 0 });
    }

    /// Applies to the newest briefing of `peer`.
    pub(crate) fn set_max_delay(&mut self, peer: NodeId, max_delay_ms: u64) {
        self.received.entry(peer).and_modify(|received| received.max_delay_ms = max_delay_ms);
    }
}
