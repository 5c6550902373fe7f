//! What a gateway needs to collect endorsements, to hold the sequencer's leader to them, and to prove them.

mod split;

use super::Replica;
use crate::{Block, Item};
use orbital_protocol::*;

impl Replica {
    /// Returns the certificate at which `log` ends once the tip and its pending anchors are final.
    pub fn get_newest_certificate(&self, log: LogId) -> Option<&AnchorCertificate> {
        let last_pending = self.pool.get_graph(log).and_then(|graph| graph.get_path().last());
        let in_tip = || self.tree.get_tip().state.chain.logs.get(&log)?.certificate.as_ref();
        last_pending.map(|pending| &pending.anchor.certificate).or_else(in_tip)
    }

    /// Returns one anchor from `start` to `end`, if pending anchors lead there. Without `start`, it is the shortest.
    pub fn find_pending_anchor(&self, start: Option<&Checkpoint>, end: &Checkpoint) -> Option<Anchor> {
        let graph = self.pool.get_graph(end.log)?;
        match start {
            Some(start) => graph.find_anchor(start, end).map(|anchor| Anchor::clone(&anchor)),
            None => {
                let mut anchors = graph.list_anchors().map(|pending| &*pending.anchor);
                anchors.rfind(|anchor| anchor.get_checkpoint() == end).cloned()
            }
        }
    }

    /// Returns whether an endorsement of `checkpoint` is pending or in the tip.
    pub fn has_endorsement(&self, checkpoint: &Checkpoint) -> bool {
        let log = checkpoint.log;
        let tip_state = self.tree.get_tip().state.chain.logs.get(&log);
        self.pool.get_endorsement(log).is_some_and(|(pending, _)| pending.get_checkpoint() == checkpoint)
            || tip_state.is_some_and(|state| state.is_endorsed && state.get_checkpoint(log) == *checkpoint)
    }

    /// Returns a log whose anchor `block`, a child of the tip, holds without an endorsement that has been pending since
    /// `latest_arrival` or longer.
    pub fn find_stripped_endorsement(&self, block: &Block, latest_arrival: MissionTime) -> Option<LogId> {
        let is_stripped = |anchored: &&Checkpoint| {
            let mut endorsements = block.items.iter().filter_map(Item::as_endorsement);
            self.pool.get_current_endorsement(anchored.log).is_some_and(|(pending, arrival)| {
                arrival <= latest_arrival
                    && pending.get_checkpoint() == *anchored
                    && !endorsements.any(|endorsement| endorsement.get_checkpoint() == *anchored)
            })
        };
        let mut checkpoints = block.items.iter().filter_map(Item::as_anchor).map(Anchor::get_checkpoint);
        checkpoints.find(is_stripped).map(|checkpoint| checkpoint.log)
    }

    /// Lists the ancestors of `block` that prove more of some log than the blocks above them, since those end it at an
    /// unendorsed anchor. The votes for `block` count for each ancestor in its view.
    pub fn list_witnessed_ancestors(&self, block: &WitnessedBlock) -> Vec<WitnessedBlock> {
        let Some(mut certificate) = block.head.certificate.clone() else { return Vec::new() };
        let is_proven = |state: &RootState, log: &LogId| {
            let log_state = state.chain.logs.get(log);
            log_state.is_none_or(|log| log.get_witnessed_certificate(&state.registry.committee).is_some())
        };
        let mut logs = Vec::from_iter(block.state.chain.logs.keys().filter(|log| !is_proven(&block.state, log)));
        let mut ancestors = Vec::new();
        for node in self.tree.list_ancestry(&block.head.header.parent_hash) {
            let is_same_view =
                (node.id.committee_epoch, node.id.view) == (certificate.committee_epoch, certificate.view);
            if logs.is_empty() || !is_same_view || certificate.descendants.len() >= MAX_CERTIFICATE_SPAN {
                break;
            }
            certificate.descendants.insert(0, certificate.content_hash);
            certificate.groups.iter_mut().for_each(|group| group.offset += 1);
            certificate.height = node.header.height;
            certificate.parent_hash = node.header.parent_hash;
            certificate.content_hash = node.header.compute_content_hash();
            if logs.extract_if(.., |log| is_proven(&node.state, log)).count() > 0 {
                let head = CertifiedHeader { header: node.header.clone(), certificate: Some(certificate.clone()) };
                ancestors.push(WitnessedBlock { head, state: node.state.clone() });
            }
        }
        ancestors
    }
}
