//! The two ends of the transfer of a large message's parts within one session.
//!
//! The parts outlast it in a [`ChunkStore`], so a message that exceeds a pass resumes in the next, from any peer.

use crate::chunk_transfer::rotate_chunks;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

/// The answer to [`crate::Message::PartList`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartRequest {
    pub list_hash: Hash,
    /// The missing parts, by their index in the list.
    pub indexes: Bitmap,
}

fn compute_list_hash(ids: &[ChunkId]) -> Hash {
    codec::hash_value("orbital/1/part-list", &ids)
}

#[derive(Clone)]
pub(crate) struct OutgoingParts {
    list_hash: Hash,
    /// Each with its index in the list.
    unsent: VecDeque<(usize, StateChunk)>,
}

impl OutgoingParts {
    /// Also returns the list of `parts`.
    pub fn new(parts: Vec<StateChunk>, now: MissionTime) -> (Self, Arc<[ChunkId]>) {
        let ids: Arc<[_]> = parts.iter().map(StateChunk::compute_id).collect();
        (Self { list_hash: compute_list_hash(&ids), unsent: rotate_chunks(parts, now) }, ids)
    }

    pub fn apply_request(&mut self, request: &PartRequest) {
        if request.list_hash == self.list_hash {
            self.unsent.retain(|(index, _)| request.indexes.contains_index(*index));
        }
    }

    pub fn poll_part(&mut self) -> Option<StateChunk> {
        self.unsent.pop_front().map(|(_, part)| part)
    }
}

#[derive(Clone)]
pub(crate) struct IncomingParts {
    pub ids: Arc<[ChunkId]>,
    pub missing_ids: BTreeSet<ChunkId>,
}

impl IncomingParts {
    pub fn create_request(&self) -> PartRequest {
        let indexes = (0..self.ids.len()).filter(|&index| self.missing_ids.contains(&self.ids[index]));
        PartRequest { list_hash: compute_list_hash(&self.ids), indexes: Bitmap::from_indexes(self.ids.len(), indexes) }
    }
}
