//! What a gateway withholds in a direct pass, and when it stops doing so.
//!
//! Gateways collect all votes and complaints over the WAN, so a satellite needs only their certificates. It needs a pending
//! anchor or a readiness signature only to complain about a proposer that omits it.

use super::{Replica, Verdict, send::STALL_TIMEOUT_MS};
use crate::{Heartbeat, Item, MINUTE_MS, Message, PackedBlock, PackedCertificate, Proposer, SessionKind};
use crate::{item::ItemKey, packed_certificate::UnpackError, summary::Knowledge};
use orbital_protocol::*;
use std::sync::Arc;

/// An anchor that no block holds after the block interval and this time goes to every satellite.
const INCLUSION_TIMEOUT_MS: u64 = 10 * MINUTE_MS;

impl Replica {
    /// See [`Committee::is_large`].
    pub fn is_fleet_large(&self) -> bool {
        self.get_committee().is_large()
    }

    /// On a gateway: sets whether the open pass with `peer` is *direct*, which means that it floods nothing.
    pub fn set_pass_direct(&mut self, peer: NodeId, is_direct: bool) {
        if let Some(session) = self.sessions.get_mut(&peer).filter(|session| session.is_direct != is_direct) {
            session.is_direct = is_direct;
            session.idle_revision = None;
        }
    }

    /// On a gateway: sets whether the plan has a crosslink of `peer`. It then brings others' votes, so summaries list all.
    pub fn set_peer_crosslinked(&mut self, peer: NodeId, is_crosslinked: bool) {
        self.sessions.entry(peer).and_modify(|session| session.is_crosslinked = is_crosslinked);
    }

    pub fn is_peer_crosslinked(&self, peer: NodeId) -> bool {
        self.sessions.get(&peer).is_some_and(|session| session.is_crosslinked)
    }

    /// On a gateway: returns whether some gateway is alive and reaches this one only through other nodes. Each side of a partition
    /// has a gateway that signs heartbeats, as a proposer or to report a proposer's silence.
    pub fn is_wan_partitioned(&self, now: MissionTime) -> bool {
        self.heartbeats.has_indirect_gateway(now)
    }

    /// A heartbeat from before the WAN session with its signer shows no partition. After a start, any peer may deliver it first.
    pub(super) fn record_heartbeat_sender(&mut self, heartbeat: &Heartbeat, peer: NodeId) {
        let Proposer::Node(signer) = heartbeat.source else { return };
        let precedes_session = (self.sessions.get(&signer))
            .is_some_and(|session| session.kind == Some(SessionKind::Wan) && heartbeat.time <= session.open_time);
        if signer.is_center() && signer != peer && signer != self.config.node && !precedes_session {
            self.heartbeats.mark_indirect(heartbeat.source);
        }
    }

    /// A gateway that is no proposer may sign no further heartbeat, so its summaries and duplicates also refute a partition.
    pub(super) fn record_wan_contact(&mut self, peer: NodeId, message: &Message) {
        let source = Proposer::Node(peer);
        match message {
            Message::Summary(_) => self.heartbeats.record_direct_message(source, None),
            Message::Heartbeat(signed) if signed.heartbeat.source == source => {
                self.heartbeats.record_direct_message(source, Some(signed.heartbeat.time));
            }
            _ => {}
        }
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
        self.has_overdue_wait(Some(log.center))
            || self.pool.list_keyed_items().any(|(key, _)| *key == ItemKey::Evidence(log))
    }

    /// Returns whether satellites must see what the proposer omits: an item of `center`, or one without a center.
    pub(super) fn has_overdue_wait(&self, center: Option<NodeId>) -> bool {
        let timeout_ms = self.get_block_interval_ms().saturating_add(INCLUSION_TIMEOUT_MS);
        let is_overdue = |wait: (_, MissionTime)| wait.0 == center && self.now.get_ms_since(wait.1) >= timeout_ms;
        // No item may follow a committee change.
        self.get_proposer().get_location(self.get_proposer_registry()).is_satellite()
            || (!self.tree.get_tip().changes_committee()
                && self.pool.list_waits().chain(self.pool.list_endorsement_waits()).any(is_overdue))
    }

    /// Validators send an anchor to every gateway, and the gateway of their center repeats it. In a large fleet no other echoes it,
    /// until a summary shows that a gateway lacks it.
    pub(super) fn suppress_echo(&mut self, item: Item, previous_revision: u64) {
        let is_foreign = item.as_anchor().is_some_and(|anchor| anchor.get_checkpoint().log.center != self.config.node);
        if !is_foreign || !self.is_fleet_large() {
            return;
        }
        let message = Message::Item(item);
        let has_evidence = self.list_pending_evidence().next().is_some();
        for session in self.sessions.values_mut().filter(|session| session.kind == Some(SessionKind::Wan)) {
            session.knowledge.iter_mut().for_each(|peer| peer.record_message(&message));
            if session.idle_revision == Some(previous_revision) && !has_evidence {
                session.idle_revision = Some(self.revision);
            }
        }
    }

    /// Returns whether the session with `peer` carries packed blocks and certificates.
    pub(super) fn is_session_packed(&self, peer: NodeId) -> bool {
        self.get_final_state().registry.get_format() >= FleetFormat::V4
            && (self.is_fleet_large() || self.is_pass_direct(peer))
    }

    /// Returns the shortest form of `message` for `peer`. `is_listed`: that peer's blocks are known from its summary.
    pub(super) fn pack_message(&self, message: Message, peer: &Knowledge, is_listed: bool) -> Message {
        match &message {
            Message::Block(signed) => {
                let parent = self.tree.get_parent(&signed.block.parent_hash);
                let packed = parent.and_then(|parent| PackedBlock::from_block(signed, parent));
                packed.map_or(message, |packed| Message::PackedBlock(Arc::new(packed)))
            }
            Message::Certificate(certificate) => {
                let has_block = |block: &BlockId| is_listed && peer.has_block(block);
                Message::PackedCertificate(Arc::new(PackedCertificate::from_certificate(certificate, has_block)))
            }
            _ => message,
        }
    }

    pub(super) fn unpack_certificate(&self, packed: &PackedCertificate) -> Result<QuorumCertificate, Verdict> {
        packed.to_certificate(&self.tree).map_err(|error| match error {
            UnpackError::MissingBlock if packed.height <= self.get_final_height() => Verdict::Ignored,
            UnpackError::MissingBlock => Verdict::Deferred,
            UnpackError::Malformed => {
                Verdict::Invalid(CertificateError::Malformed("packed signer groups are too large").into())
            }
        })
    }
}
