//! Splits the large messages of a pass, and joins their parts.

use super::Replica;
use crate::{
    Message, SessionKind,
    message_transfer::{IncomingParts, OutgoingParts},
    summary::Knowledge,
};
use orbital_protocol::*;
use std::collections::BTreeSet;

/// The limit of the link layer on a whole message.
const MAX_JOINED_BYTES: usize = 1 << 20;
/// Holds several unfinished messages of any size.
pub(super) const MAX_STORED_PART_BYTES: usize = 4 * MAX_JOINED_BYTES;
/// Every part but the last has at least 1 KiB.
const MAX_PART_COUNT: usize = 1024;

impl Replica {
    /// Returns `message`, or else the list of its parts, which then follow.
    pub(super) fn split_message(&self, message: Message, kind: SessionKind, peer: &mut Knowledge) -> Message {
        if kind != SessionKind::Pass
            || self.get_final_state().registry.get_format() < FleetFormat::V5
            || matches!(message, Message::Chunk(_))
            || codec::get_encoded_size(&message) <= MAX_CHUNK_BYTES
        {
            return message;
        }
        let (parts, ids) = OutgoingParts::new(split_encoding(&message), self.now);
        peer.parts = Some(parts);
        Message::PartList(ids)
    }

    /// Returns the message that `message` completes, or `message` itself if it belongs to no transfer of parts. `peer` is
    /// absent if the sender is not authenticated. The result is malformed if it still belongs to such a transfer.
    pub(super) fn join_parts(&mut self, peer: Option<NodeId>, message: Message) -> Option<Message> {
        let mut session = peer.map(|peer| self.sessions.entry(peer).or_default());
        let incoming = match &message {
            Message::PartList(ids) if ids.len() <= MAX_PART_COUNT => {
                let missing_ids = ids.iter().copied().filter(|id| !self.part_store.contains_chunk(id));
                let incoming = IncomingParts { ids: ids.clone(), missing_ids: BTreeSet::from_iter(missing_ids) };
                session.iter_mut().for_each(|session| session.part_request = Some(incoming.create_request()));
                let slot = session.map_or(&mut self.unauthenticated_parts, |session| &mut session.incoming_parts);
                *slot = Some(incoming);
                slot
            }
            Message::Part(part) => {
                let Some(id) = self.part_store.insert_chunk(peer, part) else { return Some(message) };
                let slot = session.map_or(&mut self.unauthenticated_parts, |session| &mut session.incoming_parts);
                slot.as_mut()?.missing_ids.remove(&id);
                slot
            }
            Message::PartRequest(request) => {
                session?.knowledge.as_mut()?.parts.as_mut()?.apply_request(request);
                return None;
            }
            _ => return Some(message),
        };
        let ids = incoming.take_if(|incoming| incoming.missing_ids.is_empty())?.ids;
        // Another peer may have completed the same message meanwhile.
        let bytes = self.part_store.take_content(&ids, MAX_JOINED_BYTES)?;
        Some(codec::decode(&bytes).unwrap_or(message))
    }
}
