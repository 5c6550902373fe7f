//! Sends and receives a final head with its state, in chunks if it is large.

use super::{Replica, Verdict, receive::Outcome};
use crate::{
    ChunkRequest, Message,
    chunk_transfer::{IncomingTransfer, OutgoingTransfer},
    summary::{Knowledge, Progress},
};
use orbital_protocol::*;
use std::sync::Arc;

/// A jump with more than this many bytes of registry and closed logs goes in chunks: 16 s at 16 kbps.
const MAX_UNCHUNKED_BYTES: usize = 32 << 10;

impl Replica {
    /// Returns the next committee change that `peer` lacks, or else the jump. `sends_chunks`: its chunks follow.
    pub(super) fn select_jump(&self, peer: &mut Knowledge, own: &Progress, sends_chunks: bool) -> Message {
        let snapshot = self.get_snapshot();
        let Progress { committee_epoch, head, registry_hash, .. } = peer.progress;
        if let Some(handover) = snapshot.handovers.get(peer.handover_count.max(committee_epoch) as usize) {
            return Message::Handover(Arc::new(handover.clone()));
        }
        let base = UpdateBase { position: (committee_epoch, head.height), registry_hash };
        let mut update = snapshot.create_update(Some(base));
        update.get_handovers_mut().into_iter().for_each(Vec::clear);
        let (update, chunks) = snapshot.split_update(update, MAX_UNCHUNKED_BYTES);
        peer.record_head(own);
        if sends_chunks && !chunks.is_empty() {
            peer.transfer = Some(OutgoingTransfer::new(update.head.header.height, chunks, self.now));
        }
        Message::Jump(Arc::new(update))
    }

    /// `peer` is absent if the sender is not authenticated.
    pub(super) fn receive_jump(&mut self, peer: Option<NodeId>, update: &Arc<RootUpdate>) -> Outcome {
        let head = self.tree.get_root().id;
        let known_node = self.tree.get_node(&update.head.header.compute_id().hash);
        if matches!(update.registry, RegistryUpdate::Chunked(_))
            && let Some(session) = peer.and_then(|peer| self.sessions.get_mut(&peer))
        {
            session.chunk_request = Some(ChunkRequest::create_empty(update));
        }
        if update.head.header.get_position() <= (head.committee_epoch, head.height) {
            return Ok(Verdict::Ignored);
        }
        let snapshot = match known_node.filter(|node| !node.as_parent().changes_committee()) {
            Some(node) => self.tree.create_snapshot(update.head.clone(), node),
            None => match self.build_snapshot(peer, update)? {
                Ok(snapshot) => snapshot,
                Err(verdict) => return Ok(verdict),
            },
        };
        self.verifier.verify_snapshot(&snapshot)?;
        if let Some(certificate) = &snapshot.head.certificate {
            self.check_certified_signatures(certificate);
        }
        self.apply_head(Arc::new(snapshot));
        self.chunk_store = ChunkStore::default();
        Ok(Verdict::Accepted)
    }

    pub(super) fn receive_chunk(&mut self, peer: Option<NodeId>, chunk: &StateChunk) -> Outcome {
        let id = self.chunk_store.insert_chunk(peer, chunk).ok_or(CertificateError::Malformed("chunk is too large"))?;
        let complete = self.get_incoming_transfer(peer).take_if(|transfer| transfer.record_chunk(id));
        match complete {
            Some(transfer) => self.receive_jump(peer, &transfer.update),
            None => Ok(Verdict::Ignored),
        }
    }

    pub(super) fn receive_chunk_request(&mut self, peer: NodeId, request: &ChunkRequest) -> Verdict {
        let session = self.sessions.entry(peer).or_default();
        if let Some(Knowledge { transfer: Some(transfer), .. }) = &mut session.knowledge {
            transfer.apply_request(request);
            session.idle_revision = None;
        }
        Verdict::Ignored
    }

    /// Returns the unverified snapshot, or the verdict on an update whose prerequisites are missing.
    fn build_snapshot(
        &mut self,
        peer: Option<NodeId>,
        update: &Arc<RootUpdate>,
    ) -> Result<Result<RootSnapshot, Verdict>, CertificateError> {
        let known = Arc::clone(self.get_snapshot());
        // The sender has taken this node for more current than it is. The next summary corrects that.
        if update.needs_later_base(&known) {
            return Ok(Err(Verdict::Deferred));
        }
        // A deferred message is retried often, so a forged one must not cost the work on a whole registry.
        if peer.is_some() && matches!(update.registry, RegistryUpdate::Difference { .. } | RegistryUpdate::Chunked(_)) {
            if update.head.header.committee_epoch > self.count_handovers() {
                return Ok(Err(Verdict::Deferred));
            }
            self.verifier.verify_handovers(&known.handovers)?;
            self.verifier.verify_head(&update.head)?;
        }
        let mut assembled = match self.chunk_store.assemble_update(update, &known) {
            Ok(assembled) => assembled,
            Err(AssemblyError::Malformed) => return Err(CertificateError::Malformed("chunks hold no root state")),
            Err(AssemblyError::MissingChunks(indexes)) => {
                *self.get_incoming_transfer(peer) = Some(IncomingTransfer::new(Arc::clone(update), &indexes));
                if let Some(session) = peer.and_then(|peer| self.sessions.get_mut(&peer)) {
                    session.chunk_request = Some(ChunkRequest { height: update.head.header.height, indexes });
                }
                return Ok(Err(Verdict::Ignored));
            }
        };
        if let Some(handovers) = assembled.get_handovers_mut().filter(|handovers| handovers.is_empty()) {
            handovers.clone_from(&self.early_handovers);
        }
        let snapshot = assembled.into_snapshot(&known);
        let lacks_registry = update.registry == RegistryUpdate::Unchanged
            && snapshot.state.compute_digest() != snapshot.head.header.state;
        if lacks_registry || snapshot.handovers.len() < snapshot.state.registry.committee.epoch as usize {
            return Ok(Err(Verdict::Deferred));
        }
        Ok(Ok(snapshot))
    }

    fn get_incoming_transfer(&mut self, peer: Option<NodeId>) -> &mut Option<IncomingTransfer> {
        match peer {
            Some(peer) => &mut self.sessions.entry(peer).or_default().incoming_transfer,
            None => &mut self.unauthenticated_transfer,
        }
    }
}
