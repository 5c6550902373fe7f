//! A root head that is too large for one message.
//!
//! The registry and the logs that stand still are encoded and cut at boundaries that depend on the content (FastCDC), and the
//! update lists the hashes of the chunks. A chunk therefore stays useful whoever has sent it and however the state changes
//! during the transfer, and the recipient's own older state supplies most of them.

use crate::{derive::*, *};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

const MIN_CHUNK_BYTES: usize = 1 << 10;
const AVERAGE_CHUNK_BYTES: usize = 4 << 10;
/// The end of a pass loses at most this much: 8 s at 16 kbps.
pub const MAX_CHUNK_BYTES: usize = 16 << 10;
const MAX_ASSEMBLED_BYTES: usize = 32 << 20;
const MAX_CHUNK_COUNT: usize = MAX_ASSEMBLED_BYTES / MIN_CHUNK_BYTES;
const MAX_STORED_BYTES: usize = 2 * MAX_ASSEMBLED_BYTES;

/// The first half of the chunk's SHA-256. The head's certificate covers the assembled state.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct ChunkId([u8; 16]);

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateChunk(pub Arc<[u8]>);

impl StateChunk {
    pub fn compute_id(&self) -> ChunkId {
        let hash = Hash::compute(&self.0);
        ChunkId(std::array::from_fn(|index| hash.0[index]))
    }
}

/// The content of the chunks, in this order.
type ChunkedParts = (Hashed<Registry>, BTreeMap<LogId, LogState>, Vec<Handover>);

/// The other logs change in most blocks, and are small.
fn is_log_chunked(state: &LogState) -> bool {
    !state.status.is_active() || state.is_disputed()
}

/// Returns the chunks of the encoding of `value`.
pub fn split_encoding(value: &impl BorshSerialize) -> Vec<StateChunk> {
    let bytes = codec::encode(value);
    let chunks = fastcdc::v2020::FastCDC::new(&bytes, MIN_CHUNK_BYTES, AVERAGE_CHUNK_BYTES, MAX_CHUNK_BYTES);
    chunks.map(|chunk| StateChunk(bytes[chunk.offset..][..chunk.length].into())).collect()
}

fn split_state(state: &RootState) -> Vec<StateChunk> {
    let logs = BTreeMap::from_iter(state.chain.logs.iter().filter(|(_, state)| is_log_chunked(state)));
    split_encoding(&(&state.registry, logs))
}

impl RootSnapshot {
    /// Returns `update`, which is of this head, with no chunks if the format is 3 or if chunks would take at most `max_bytes`
    /// out of it. Otherwise returns an update that lists the chunks.
    pub fn split_update(&self, update: RootUpdate, max_bytes: usize) -> (RootUpdate, Vec<StateChunk>) {
        let logs = update.chain.logs.values().filter(|state| is_log_chunked(state));
        let byte_count = codec::get_encoded_size(&update.registry) + logs.map(codec::get_encoded_size).sum::<usize>();
        if byte_count <= max_bytes || self.state.registry.get_format() < FleetFormat::V4 {
            return (update, Vec::new());
        }
        let handovers = match update.registry {
            RegistryUpdate::Whole(_, handovers) | RegistryUpdate::Difference { handovers, .. } => handovers,
            RegistryUpdate::Unchanged | RegistryUpdate::Chunked(_) => Vec::new(),
        };
        let chunks = [split_state(&self.state), split_encoding(&handovers)].concat();
        let mut chain = self.state.chain.clone();
        chain.logs.retain(|_, state| !is_log_chunked(state));
        let registry = RegistryUpdate::Chunked(chunks.iter().map(StateChunk::compute_id).collect());
        (RootUpdate { head: update.head, chain, registry }, chunks)
    }
}

/// Returns the parts of an update for a connection with frames of 1 MiB: the batches of its chunks, and itself.
pub fn split_ground_update(head: &RootSnapshot, base: UpdateBase) -> (Vec<Vec<StateChunk>>, Box<RootUpdate>) {
    const MAX_BATCH_BYTES: usize = 512 << 10;
    let (update, chunks) = head.split_update(head.create_update(Some(base)), MAX_BATCH_BYTES);
    (chunks.chunks(MAX_BATCH_BYTES / MAX_CHUNK_BYTES).map(<[_]>::to_vec).collect(), Box::new(update))
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum AssemblyError {
    /// Their indexes in the update's list.
    #[error("{} chunks of the root state are missing", .0.count_indexes())]
    MissingChunks(Bitmap),
    #[error("the chunks of the root state exceed {MAX_ASSEMBLED_BYTES} bytes or do not decode")]
    Malformed,
}

#[derive(Clone, Default)]
struct SupplierShare {
    /// Oldest first.
    chunk_ids: VecDeque<ChunkId>,
    byte_count: usize,
}

/// The chunks that a node has received. No chunk can replace another, and a full store evicts from the supplier that has
/// the most bytes in it, so a faulty one cannot undo the progress of others.
#[derive(Clone)]
pub struct ChunkStore<Supplier> {
    chunks: BTreeMap<ChunkId, StateChunk>,
    shares: BTreeMap<Supplier, SupplierShare>,
    max_bytes: usize,
    /// The chunks of the node's own state, and its position.
    own_chunks: Option<(HeadPosition, BTreeMap<ChunkId, StateChunk>)>,
}

impl<Supplier> Default for ChunkStore<Supplier> {
    fn default() -> Self {
        Self::with_limit(MAX_STORED_BYTES)
    }
}

impl<Supplier> ChunkStore<Supplier> {
    pub fn with_limit(max_bytes: usize) -> Self {
        Self { chunks: BTreeMap::new(), shares: BTreeMap::new(), max_bytes, own_chunks: None }
    }
}

/// The minimum bounds the number of chunks.
fn compute_weight(chunk: &StateChunk) -> usize {
    chunk.0.len().max(MIN_CHUNK_BYTES)
}

impl<Supplier: Ord> ChunkStore<Supplier> {
    /// Returns the chunk's identifier, or `None` if it exceeds [`MAX_CHUNK_BYTES`].
    pub fn insert_chunk(&mut self, supplier: Supplier, chunk: &StateChunk) -> Option<ChunkId> {
        let id = (chunk.0.len() <= MAX_CHUNK_BYTES).then(|| chunk.compute_id())?;
        if self.chunks.insert(id, chunk.clone()).is_none() {
            let share = self.shares.entry(supplier).or_default();
            share.chunk_ids.push_back(id);
            share.byte_count += compute_weight(chunk);
        }
        while self.shares.values().map(|share| share.byte_count).sum::<usize>() > self.max_bytes {
            let share = self.shares.values_mut().max_by_key(|share| share.byte_count).expect("the store is full");
            let oldest = share.chunk_ids.pop_front().and_then(|id| self.chunks.remove(&id));
            share.byte_count -= compute_weight(&oldest.expect("each chunk is in exactly one share"));
        }
        Some(id)
    }

    pub fn contains_chunk(&self, id: &ChunkId) -> bool {
        self.chunks.contains_key(id)
    }

    /// Removes the chunks `ids`, and returns their content. Keeps them if one is missing, or if they exceed `max_bytes`.
    pub fn take_content(&mut self, ids: &[ChunkId], max_bytes: usize) -> Option<Vec<u8>> {
        let chunks: Vec<_> = ids.iter().map(|id| Some(&*self.chunks.get(id)?.0)).collect::<Option<_>>()?;
        let content = (chunks.iter().map(|chunk| chunk.len()).sum::<usize>() <= max_bytes).then(|| chunks.concat())?;
        let removed = BTreeMap::from_iter(ids.iter().filter_map(|id| self.chunks.remove_entry(id)));
        for SupplierShare { chunk_ids, byte_count } in self.shares.values_mut() {
            *byte_count -= chunk_ids.iter().filter_map(|id| removed.get(id)).map(compute_weight).sum::<usize>();
            chunk_ids.retain(|id| !removed.contains_key(id));
        }
        Some(content)
    }

    /// Replaces a list of chunks by their content, from this store and from `known`. Any other update is returned as it is.
    pub fn assemble_update(&mut self, update: &RootUpdate, known: &RootSnapshot) -> Result<RootUpdate, AssemblyError> {
        let RegistryUpdate::Chunked(ids) = &update.registry else { return Ok(update.clone()) };
        if ids.len() > MAX_CHUNK_COUNT {
            return Err(AssemblyError::Malformed);
        }
        let position = known.state.get_position();
        self.own_chunks.take_if(|(own_position, _)| *own_position != position);
        let (_, own_chunks) = self.own_chunks.get_or_insert_with(|| {
            let chunks = [split_state(&known.state), split_encoding(&Vec::<Handover>::new())].concat();
            (position, chunks.into_iter().map(|chunk| (chunk.compute_id(), chunk)).collect())
        });
        let chunks = Vec::from_iter(ids.iter().map(|id| Some(&*self.chunks.get(id).or(own_chunks.get(id))?.0)));
        let Some(chunks) = chunks.iter().copied().collect::<Option<Vec<_>>>() else {
            let mut missing_ids = BTreeSet::new();
            let indexes = (0..ids.len()).filter(|&index| chunks[index].is_none() && missing_ids.insert(ids[index]));
            return Err(AssemblyError::MissingChunks(Bitmap::from_indexes(ids.len(), indexes)));
        };
        if chunks.iter().map(|chunk| chunk.len()).sum::<usize>() > MAX_ASSEMBLED_BYTES {
            return Err(AssemblyError::Malformed);
        }
        let (registry, logs, handovers): ChunkedParts =
            codec::decode(&chunks.concat()).map_err(|_| AssemblyError::Malformed)?;
        let mut chain = update.chain.clone();
        chain.logs.extend(logs);
        Ok(RootUpdate { head: update.head.clone(), chain, registry: RegistryUpdate::Whole(registry, handovers) })
    }
}
