//! Tracks whether peers have told the satellite about the cancellations and revocations that it may have missed.

use super::clock::MIN_SATELLITE_PEER_COUNT;
use crate::courier::{Briefing, CommandList, Tag};
use orbital_protocol::{MissionTime, NodeId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct CatchUp {
    /// The newest briefing of each peer, while the satellite lacks the head that it names.
    incomplete: BTreeMap<NodeId, Briefing>,
    /// The newest briefing of each peer whose head the satellite has reached.
    complete: BTreeMap<NodeId, Briefing>,
    /// Pending commands for which [`Self::is_synchronized`] has held. A later partition does not undo a catch-up.
    synchronized: BTreeSet<(NodeId, Tag)>,
    /// Each gateway's newest list since this boot, from a briefing or an attestation, with the gateway's time.
    gateway_lists: BTreeMap<NodeId, (MissionTime, CommandList)>,
    /// The centers of the newest registry.
    centers: Vec<NodeId>,
}

impl CatchUp {
    /// `briefing` must be newer than this boot.
    pub fn insert_briefing(&mut self, peer: NodeId, briefing: Briefing) {
        self.incomplete.insert(peer, briefing);
    }

    /// `commands` must be newer than this boot. Unless `is_fresh`, it may be a replay, and replaces no later list.
    pub fn insert_gateway_list(&mut self, gateway: NodeId, time: MissionTime, commands: CommandList, is_fresh: bool) {
        let is_newest = is_fresh || self.gateway_lists.get(&gateway).is_none_or(|(known_time, _)| *known_time <= time);
        if is_newest && commands.is_within_limit() {
            self.gateway_lists.insert(gateway, (time, commands));
        }
    }

    pub fn set_centers(&mut self, centers: impl Iterator<Item = NodeId>) {
        self.centers = centers.collect();
    }

    /// Returns whether the gateway of every center knows no cancellation of the command with `tag`. A cancellation needs
    /// only one center, so no smaller set is certain to include a gateway that knows it.
    pub fn is_attested_by_all(&self, tag: Tag) -> bool {
        let mut lists = self.centers.iter().map(|center| self.gateway_lists.get(center));
        lists.all(|list| list.is_some_and(|(_, commands)| commands.excludes_cancellation(tag)))
    }

    pub fn set_head_position(&mut self, head_position: (u32, u64)) {
        self.complete.extend(self.incomplete.extract_if(.., |_, briefing| briefing.head_position <= head_position));
    }

    /// Returns whether a gateway, or enough satellites, know no cancellation of the command with `tag`.
    pub fn is_complete_for(&self, tag: Tag) -> bool {
        is_confirmed(self.complete.iter(), |briefing| briefing.excludes_cancellation(tag))
    }

    /// Returns whether a gateway that received the cancellations of `center` knew none of the command with `tag`.
    pub fn is_synchronized(&self, center: NodeId, tag: Tag) -> bool {
        self.synchronized.contains(&(center, tag))
            || self.complete.iter().any(|(peer, briefing)| {
                peer.is_center()
                    && briefing.synchronized_commands.contains(&(center, tag))
                    && briefing.excludes_cancellation(tag)
            })
    }

    /// Keeps the results of [`Self::is_synchronized`] for `pending`, unless `next_briefing` of a gateway contradicts them.
    pub fn retain_synchronized(&mut self, pending: Vec<(NodeId, Tag)>, next_briefing: &Briefing) {
        let is_retained = |&(center, tag): &(NodeId, Tag)| {
            self.is_synchronized(center, tag) && !next_briefing.lists_cancellation(tag)
        };
        self.synchronized = pending.into_iter().filter(is_retained).collect();
    }

    /// Returns whether a gateway, or enough satellites, list a cancellation of the command with `tag`.
    pub fn is_reported_cancelled(&self, tag: Tag) -> bool {
        is_confirmed(self.complete.iter().chain(&self.incomplete), |briefing| briefing.lists_cancellation(tag))
            || self.gateway_lists.values().any(|(_, commands)| commands.lists_cancellation(tag))
    }
}

/// Returns whether `predicate` holds for a briefing of one gateway or of [`MIN_SATELLITE_PEER_COUNT`] satellites.
fn is_confirmed<'a>(
    briefings: impl Iterator<Item = (&'a NodeId, &'a Briefing)>,
    predicate: impl Fn(&Briefing) -> bool,
) -> bool {
    let peers: BTreeSet<_> = briefings.filter(|(_, briefing)| predicate(briefing)).map(|(peer, _)| peer).collect();
    peers.iter().any(|peer| peer.is_center()) || peers.len() >= MIN_SATELLITE_PEER_COUNT
}
