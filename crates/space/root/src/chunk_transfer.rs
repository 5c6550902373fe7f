//! The two ends of the transfer of a jump's chunks within one session. The chunks themselves outlast it, in a [`ChunkStore`].

use crate::SessionKind;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

/// The answer to a jump that lists chunks.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChunkRequest {
    /// That of the jump's head.
    pub height: u64,
    /// The missing chunks, by their index in the jump's list.
    pub indexes: Bitmap,
}

impl ChunkRequest {
    pub(crate) fn create_empty(update: &RootUpdate) -> Self {
        Self { height: update.head.header.height, indexes: Bitmap::create_empty(0) }
    }
}

/// Returns `chunks` with their indexes. A peer that cannot answer gets all, from a start that differs between passes, so that
/// short ones add up.
pub(crate) fn rotate_chunks(chunks: Vec<StateChunk>, now: MissionTime) -> VecDeque<(usize, StateChunk)> {
    let mut chunks = VecDeque::from_iter(chunks.into_iter().enumerate());
    let draw = Hash::compute(&now.0.to_le_bytes()).0;
    chunks.rotate_left(usize::from(u16::from_le_bytes([draw[1], draw[2]])) % chunks.len());
    chunks
}

#[derive(Clone)]
pub(crate) struct OutgoingTransfer {
    height: u64,
    /// Each with its index in the jump's list.
    unsent: VecDeque<(usize, StateChunk)>,
    has_request: bool,
}

impl OutgoingTransfer {
    pub fn new(height: u64, chunks: Vec<StateChunk>, now: MissionTime) -> Self {
        Self { height, unsent: rotate_chunks(chunks, now), has_request: false }
    }

    pub fn apply_request(&mut self, request: &ChunkRequest) {
        if request.height == self.height {
            self.unsent.retain(|(index, _)| request.indexes.contains_index(*index));
            self.has_request = true;
        }
    }

    pub fn is_finished(&self) -> bool {
        self.unsent.is_empty()
    }

    /// On the WAN, all chunks would leave before the request arrives, so they wait for it.
    pub fn poll_chunk(&mut self, kind: SessionKind) -> Option<StateChunk> {
        self.unsent.pop_front_if(|_| self.has_request || kind == SessionKind::Pass).map(|(_, chunk)| chunk)
    }
}

#[derive(Clone)]
pub(crate) struct IncomingTransfer {
    pub update: Arc<RootUpdate>,
    missing_ids: BTreeSet<ChunkId>,
}

impl IncomingTransfer {
    pub fn new(update: Arc<RootUpdate>, missing_indexes: &Bitmap) -> Self {
        let RegistryUpdate::Chunked(ids) = &update.registry else { unreachable!("only a list of chunks lacks chunks") };
        Self { missing_ids: missing_indexes.list_indexes().map(|index| ids[index]).collect(), update }
    }

    /// Returns whether no chunk is missing any more.
    pub fn record_chunk(&mut self, id: ChunkId) -> bool {
        self.missing_ids.remove(&id);
        self.missing_ids.is_empty()
    }
}
