//! Tracks whether the cancellations and revocations that peers know have reached the satellite since its boot.

use super::clock::is_peer_quorum;
use crate::courier::{Briefing, Tag};
use orbital_protocol::NodeId;
use std::collections::BTreeMap;

#[derive(Debug, Clone, Default)]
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

    /// Returns whether a quorum of peers has no cancellation of the command with `tag` to deliver, except
    /// `void_copies`.
    pub fn is_complete_for(&self, tag: Tag, void_copies: &[Tag]) -> bool {
        let briefings = self.complete.iter().filter(|(_, briefing)| briefing.excludes_cancellation(tag, void_copies));
        is_peer_quorum(briefings.map(|(peer, _)| *peer))
    }
}
