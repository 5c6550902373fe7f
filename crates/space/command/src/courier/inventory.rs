//! The inventories that open a session.
//!
//! Each side normally lists all that it does not need. A gateway holds the whole fleet's data, so in a direct pass
//! it waits for that satellite's inventory, and lists only which of those items it has.

use super::session::CourierSession;
use super::{Courier, CourierMessage, SequenceMask, SessionKind, Tag};
use crate::HOUR_MS;
use orbital_protocol::*;
use std::collections::BTreeSet;

const MAX_INVENTORY_TAG_COUNT: usize = 8192;
const MAX_WAN_INVENTORY_TAG_COUNT: usize = 65_536;
/// A pass that lasts longer than this repeats its opening exchange.
pub(super) const INVENTORY_INTERVAL_MS: u64 = HOUR_MS;

impl SessionKind {
    pub(super) fn get_max_tag_count(self) -> usize {
        if self == Self::Wan { MAX_WAN_INVENTORY_TAG_COUNT } else { MAX_INVENTORY_TAG_COUNT }
    }
}

impl Courier {
    /// Queues this node's inventory, after its [`CourierMessage::Scope`] if that is due.
    pub(super) fn send_inventory(&self, now: MissionTime, peer: NodeId, session: &mut CourierSession) {
        let has_scope = session.is_direct && peer.is_center() && self.has_barriers();
        if has_scope {
            let carried = self.list_held_satellites().into_iter().filter(|satellite| *satellite != self.config.node);
            session.outgoing.push_back(CourierMessage::Scope(carried.collect()));
        }
        let mut tags = Vec::from_iter(self.list_key_operation_tags());
        if !self.is_direct_uplink(session) {
            tags.extend(self.list_tags(now, peer, &self.list_held_satellites(), has_scope));
        } else if let Some(scope) = &session.peer_scope {
            tags.extend(self.list_common_tags(now, peer, scope, session));
        } else {
            // Such a peer also offers old links of its own, without listing them.
            let mut others = self.list_held_satellites();
            others.remove(&peer);
            tags.extend(self.list_tags(now, peer, &BTreeSet::from([peer]), false));
            tags.extend(self.list_common_tags(now, peer, &others, session));
        }
        let masks = self.sequence_tags.extract_masks(&mut tags);
        tags.truncate(session.kind.get_max_tag_count());
        let is_starting = !self.outcomes.has_returned_outcomes;
        session.outgoing.push_back(if masks.is_empty() {
            CourierMessage::Inventory { tags, is_starting }
        } else {
            CourierMessage::SequenceInventory { tags, masks, is_starting }
        });
    }

    pub(super) fn handle_scope(&mut self, peer: NodeId, satellites: Vec<NodeId>) {
        if let Some(session) = self.sessions.get_mut(&peer) {
            session.peer_scope = Some(satellites.into_iter().take(MAX_INVENTORY_TAG_COUNT).chain([peer]).collect());
        }
    }

    pub(super) fn handle_inventory(
        &mut self,
        now: MissionTime,
        peer: NodeId,
        mut tags: Vec<Tag>,
        masks: &[SequenceMask],
        is_starting: bool,
    ) {
        let Some(session) = self.sessions.get_mut(&peer) else { return };
        // Without this limit, a peer could make this node send everything again and again.
        let is_early = |time: MissionTime| now.0.abs_diff(time.0) < INVENTORY_INTERVAL_MS / 2;
        if session.peer_inventory_time.is_some_and(is_early) && session.kind != SessionKind::Wan {
            return;
        }
        tags.truncate(session.kind.get_max_tag_count());
        let masks = masks.iter().take(session.kind.get_max_tag_count());
        tags.extend(masks.flat_map(|mask| self.sequence_tags.list_member_tags(*mask)));
        self.peers.entry(peer).or_default().passes.record_answer(now);
        session.inventory = tags.into_iter().collect();
        if session.peer_inventory_time.replace(now).is_some() {
            session.forget_sent_items();
        }
        session.known.extend(&session.inventory);
        session.answering_peer = Some(peer);
        session.is_return_due = is_starting && peer.is_satellite();
        session.queue_revision = None;
        let session = self.sessions.remove(&peer).expect("the session is open");
        self.record_listed_commands(peer, &session.inventory);
        self.handle_report_tags(now, peer, &session.known);
        self.sessions.insert(peer, session);
    }

    /// Lists the satellites of which this node may hold a command, a cancellation or a report.
    pub(super) fn list_held_satellites(&self) -> BTreeSet<NodeId> {
        let signers = self.outcomes.reports.keys().map(|id| id.satellite);
        let has_bundle = |target: &NodeId| self.bundles.list_target_entries(*target).next().is_some();
        let targets = self.bundles.list_targets().filter(has_bundle).chain(self.cancellations.list_targets());
        let targets = targets.chain(self.cancellations.list_retired_targets()).chain(self.prerequisites.list_targets());
        targets.chain(signers).chain(self.config.node.is_satellite().then_some(self.config.node)).collect()
    }

    /// `is_complete`: the list includes every report that this node would offer to `peer`.
    fn list_tags(&self, now: MissionTime, peer: NodeId, satellites: &BTreeSet<NodeId>, is_complete: bool) -> Vec<Tag> {
        let cancellations = satellites.iter().flat_map(|target| self.cancellations.list_for_target(*target));
        (satellites.iter().flat_map(|target| self.bundles.list_inventory_tags(*target)))
            .chain(cancellations.map(|held| held.get_inventory_tag()))
            // A gateway takes no evidence from its peers.
            .chain(
                satellites
                    .iter()
                    .filter(|_| self.config.node.is_satellite())
                    .flat_map(|target| self.prerequisites.list_tags(*target)),
            )
            .chain(self.list_report_tags(now, peer, satellites, is_complete))
            .chain(satellites.iter().flat_map(|target| self.cancellations.list_retired_tags(*target)))
            .collect()
    }

    /// Lists those tags of `satellites` that the peer of `session` has too, with or without a proof.
    fn list_common_tags(
        &self,
        now: MissionTime,
        peer: NodeId,
        satellites: &BTreeSet<NodeId>,
        session: &CourierSession,
    ) -> Vec<Tag> {
        let mut tags = self.list_tags(now, peer, satellites, false);
        tags.retain(|tag| session.known.contains(tag) || session.known.contains(&tag.to_request_tag()));
        tags
    }
}
