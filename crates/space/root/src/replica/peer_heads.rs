//! What a gateway needs in order to prove entries against the heads that a satellite has.

use super::Replica;
use crate::Position;
use orbital_merkle::CompactRange;
use orbital_protocol::*;

impl Replica {
    /// Returns whether the open session with `peer` has neither its summary nor a timeout of that.
    pub fn awaits_summary(&self, peer: NodeId) -> bool {
        self.sessions.get(&peer).is_some_and(|session| session.kind.is_some() && session.knowledge.is_none())
    }

    /// Returns the heights of the final head and of the witnessed block, each if `peer` has listed it or has since been sent it.
    pub fn find_shared_heights(&self, peer: NodeId) -> [Option<u64>; 2] {
        let session = self.sessions.get(&peer).filter(|session| session.summary_received.is_some());
        let knowledge = session.and_then(|session| session.knowledge.as_ref());
        let Some(peer) = knowledge.filter(|peer| peer.progress.committee_epoch == self.get_epoch()) else {
            return [None; 2];
        };
        let head = self.get_snapshot().head.header.height;
        let witnessed = self.witnessed.as_ref().map(|(block, _)| Position::from(*block));
        [
            (peer.progress.head == self.tree.get_root().id.into()).then_some(head),
            witnessed.filter(|position| *position == peer.witnessed).map(|position| position.height),
        ]
    }

    /// Lists the anchors of the blocks that follow `known_block` on the tip's chain, or of all if it is not there, each with the
    /// frontier that it extends.
    pub fn list_anchors_after(&self, known_block: Option<BlockId>) -> impl Iterator<Item = (&CompactRange, &Anchor)> {
        let nodes = self.tree.get_tip_chain().iter().rev().take_while(move |node| Some(node.id) != known_block);
        nodes.flat_map(|node| {
            let parent = self.tree.get_parent(&node.header.parent_hash);
            let anchors = node.signed.block.items.iter().filter_map(|item| item.as_anchor());
            anchors.filter_map(move |anchor| {
                Some((&parent?.state.chain.logs.get(&anchor.get_checkpoint().log)?.frontier, anchor))
            })
        })
    }
}
