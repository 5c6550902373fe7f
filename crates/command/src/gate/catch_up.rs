//! Tracks whether peers have told the satellite about the cancellations and revocations that it may have missed.

use super::clock::MIN_SATELLITE_PEER_COUNT;
use crate::courier::{Briefing, Tag};
use orbital_protocol::NodeId;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct CatchUp {
    /// The newest briefing of each peer, while the satellite lacks the head that it names.
    incomplete: BTreeMap<NodeId, Briefing>,
    /// The newest briefing of each peer whose head the satellite has reached.
    complete: BTreeMap<NodeId, Briefing>,
}

impl CatchUp {
    /// `briefing` must be newer than this boot.
    pub fn insert_briefing(&mut self, peer: NodeId, briefing: Briefing) {
        self.incomplete.insert(peer, briefing);
    }

    pub fn set_head_position(&mut self, head_position: (u32, u64)) {
        self.complete.extend(self.incomplete.extract_if(.., |_, briefing| briefing.head_position <= head_position));
    }

    /// Returns whether a gateway, or enough satellites, know no cancellation of the command with `tag`.
    pub fn is_complete_for(&self, tag: Tag) -> bool {
        let list_peers = || self.complete.iter().filter(|(_, briefing)| briefing.excludes_cancellation(tag));
        list_peers().any(|(peer, _)| peer.is_center()) || list_peers().count() >= MIN_SATELLITE_PEER_COUNT
    }
}
