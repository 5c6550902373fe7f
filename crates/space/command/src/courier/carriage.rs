//! Decides which other satellites' data a peer gets.
//!
//! In a direct pass, a satellite gets only what is overdue, and what ends the commands that it holds. One with crosslinks also gets
//! the commands that the plan routes through it, and every cancellation.

use super::session::CourierSession;
use super::{Courier, OVERDUE_MS, SessionKind, Tag};
use crate::HOUR_MS;
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

/// The satellites that ground passes have failed to serve, as of one maintenance.
#[derive(Default)]
pub struct OverdueSatellites {
    maintenance_time: Option<MissionTime>,
    satellites: BTreeSet<NodeId>,
    /// Per target, a result of [`Courier::find_oldest_undelivered_arrival`] with the revision for which it holds.
    oldest_arrivals: BTreeMap<NodeId, (u64, Option<MissionTime>)>,
}

impl Courier {
    /// Sets whether the open pass with `peer` is *direct*, which means that it floods nothing. A satellite sets that if its
    /// gateways may.
    pub fn set_pass_direct(&mut self, peer: NodeId, is_direct: bool) {
        if let Some(session) = self.sessions.get_mut(&peer)
            && session.is_direct != is_direct
        {
            session.is_direct = is_direct;
            session.queue_revision = None;
        }
    }

    /// On a gateway: sets whether the plan has a crosslink of `peer`, whose pass is open.
    pub fn set_peer_crosslinked(&mut self, peer: NodeId, is_crosslinked: bool) {
        if let Some(session) = self.sessions.get_mut(&peer)
            && session.is_crosslinked != is_crosslinked
        {
            session.is_crosslinked = is_crosslinked;
            session.queue_revision = None;
        }
    }

    /// Returns whether the open pass with `peer` is one-way.
    pub fn is_pass_one_way(&self, peer: NodeId) -> bool {
        self.sessions.get(&peer).is_some_and(|session| session.kind == SessionKind::OneWayPass)
    }

    /// Returns whether the gate of `peer`, which does not answer, may need the final head: for a command or a cancellation, or
    /// because a repetition of the registry of `registry_change_time` is due.
    pub fn needs_head(&self, peer: NodeId, registry_change_time: Option<MissionTime>) -> bool {
        let change = self.sessions.get(&peer).zip(registry_change_time);
        self.list_bundles(peer).next().is_some()
            || change.is_some_and(|(session, time)| self.is_repetition_due(peer, session, time))
    }

    pub(super) fn is_direct_uplink(&self, session: &CourierSession) -> bool {
        session.is_direct && self.config.node.is_center()
    }

    /// Returns whether `session` is a direct uplink to a satellite without crosslinks.
    pub(super) fn is_leaf_uplink(&self, session: &CourierSession) -> bool {
        self.is_direct_uplink(session) && !session.is_crosslinked
    }

    /// Lists the satellites for which `session` can have an item or a barrier.
    pub(super) fn list_relevant_satellites(
        &mut self,
        now: MissionTime,
        peer: NodeId,
        session: &CourierSession,
    ) -> BTreeSet<NodeId> {
        let is_scope_known = session.peer_scope.is_some() || session.kind == SessionKind::OneWayPass;
        let mut satellites = if self.is_leaf_uplink(session) && is_scope_known {
            self.update_overdue_satellites(now);
            let carried = session.peer_scope.iter().flatten().chain(&self.overdue.satellites);
            carried.copied().chain(self.cancellations.list_targets()).collect()
        } else {
            self.list_held_satellites()
        };
        satellites.insert(peer);
        satellites
    }

    /// Returns whether `peer` should get the cancellations for `target`, another satellite, although it gets no command for it.
    pub(super) fn needs_carried_cancellations(&self, peer: NodeId, session: &CourierSession, target: NodeId) -> bool {
        let cancellations = || self.cancellations.list_active(target);
        if !cancellations().any(|held| self.is_repetition_due(peer, session, held.received_at)) {
            return false;
        }
        if !self.is_leaf_uplink(session) {
            return true;
        }
        if session.kind == SessionKind::OneWayPass {
            return self.overdue.satellites.contains(&target);
        }
        let bundle_tags = self.bundles.list_target_entries(target).flat_map(|(_, held)| [held.tag, held.copy_tag]);
        let cancelled = cancellations().flat_map(|held| &held.commands);
        let mut tags = bundle_tags.chain(cancelled.map(|command| Tag::from_command(target, *command)));
        tags.any(|tag| session.known.contains(&tag))
    }

    /// Returns whether `peer` should get the commands for `target` before they are overdue.
    pub(super) fn is_useful_carrier(
        &mut self,
        now: MissionTime,
        peer: NodeId,
        session: &mut CourierSession,
        target: NodeId,
    ) -> bool {
        let node = self.config.node;
        let registry = &self.root.registry;
        if peer.is_center() {
            return session.kind == SessionKind::TwoWayPass || !registry.parameters.has_wan;
        }
        if !registry.parameters.has_wan || target == peer || target == node {
            return true;
        }
        if self.is_leaf_uplink(session) {
            return false;
        }
        let is_connected =
            |center: &NodeId| node.is_satellite() || *center == node || self.sessions.contains_key(center);
        let antennas = registry.centers.keys().copied().filter(is_connected).collect();
        let routes = session.routes.get_or_insert_with(|| self.router.compute_routes(now, registry, peer));
        self.router.is_shortcut(now, routes, target, &antennas)
    }

    fn update_overdue_satellites(&mut self, now: MissionTime) {
        let previous_time = self.overdue.maintenance_time.replace(self.last_maintenance);
        if previous_time == Some(self.last_maintenance) {
            return;
        }
        // An expiry or a step of the clock changes no revision.
        if previous_time.is_some_and(|time| time.0 / HOUR_MS != self.last_maintenance.0 / HOUR_MS) {
            self.overdue.oldest_arrivals.clear();
        }
        let mut satellites = BTreeSet::new();
        for target in self.bundles.list_targets() {
            let revision = self.changes.get_change_revision(target);
            let known = self.overdue.oldest_arrivals.get(&target).copied().filter(|(known, _)| *known == revision);
            let (_, arrival) = known.unwrap_or_else(|| (revision, self.find_oldest_undelivered_arrival(target)));
            self.overdue.oldest_arrivals.insert(target, (revision, arrival));
            satellites.extend(arrival.is_some_and(|time| now.get_ms_since(time) >= OVERDUE_MS).then_some(target));
        }
        let requests = self.outcomes.reports.iter().filter(|(_, store)| store.has_overdue_request(now));
        satellites.extend(requests.map(|(id, _)| id.satellite));
        self.overdue.satellites = satellites;
    }

    fn find_oldest_undelivered_arrival(&self, target: NodeId) -> Option<MissionTime> {
        let undelivered = self.bundles.list_target_entries(target).filter(|(command, held)| {
            held.get_image().is_some()
                || held.get_order().action.is_control()
                || self.outcomes.find_kind(target, **command).is_none()
        });
        undelivered.map(|(_, held)| held.received_at).min()
    }
}
