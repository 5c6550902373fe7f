//! Verified transfer of log data between validators. No peer is trusted: every answer is checked against a certified
//! checkpoint before it is used. The caller supplies the transport.

use crate::{AppendedBatch, EntryLog, LogReader, LogRecord, RecordError, StorageError};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_merkle::{CompactRange, Hash, MerkleError, NodeSource, PrefixProof};
use orbital_protocol::{Checkpoint, Leaf, LogView};

/// Limit on the records of one response. A response exceeds it by less than one leaf and one proof.
pub const MAX_RESPONSE_RECORD_BYTES: u32 = 1 << 20;
pub const MAX_RESPONSE_NODE_COUNT: u16 = 256;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LogRequest {
    /// The frontier at `prefix_size`, and its extension to `tree_size`.
    Prefix { prefix_size: u64, tree_size: u64 },
    /// Consecutive tree nodes of one level.
    Nodes { level: u8, first_index: u64, count: u16 },
    /// The records from the one that holds `from_index`, up to `tree_size`.
    Records { from_index: u64, tree_size: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LogResponse {
    Prefix(PrefixProof),
    Nodes(Vec<Hash>),
    Records(RecordChunk),
    /// The peer lacks the data, or its copy is corrupt.
    Unavailable,
}

/// Consecutive records, and the hashes that extend them to the requested tree size.
///
/// An anchor may end inside a submission. That record comes in a chunk of its own, with an empty `suffix`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecordChunk {
    pub records: Vec<LogRecord>,
    /// The leaf after the records, unless they reach the tree size. It shows that the last submission is complete.
    pub successor: Option<Leaf>,
    /// Covers the leaves after `successor`.
    pub suffix: CompactRange,
}

/// A blocking connection to another validator's copy of a log.
pub trait LogPeer {
    /// Returns [`LogResponse::Unavailable`] also after a timeout or a transport error.
    fn send_request(&mut self, request: &LogRequest) -> LogResponse;
}

#[derive(Debug, thiserror::Error)]
pub enum TransferError {
    #[error("the peer did not supply the requested data")]
    Unavailable,
    #[error("the peer's response does not match the checkpoint")]
    InvalidResponse,
    #[error(transparent)]
    LocalTree(MerkleError),
    #[error(transparent)]
    LocalStorage(StorageError),
}

impl TransferError {
    /// Whether another peer may succeed.
    pub fn is_peer_fault(&self) -> bool {
        matches!(self, Self::Unavailable | Self::InvalidResponse)
    }
}

impl From<StorageError> for TransferError {
    fn from(error: StorageError) -> Self {
        match error {
            StorageError::InvalidRecords(_) => Self::InvalidResponse,
            error => Self::LocalStorage(error),
        }
    }
}

/// Answers a peer's request. The work and the response size are bounded whatever the request holds.
pub fn serve_request(reader: &LogReader, request: &LogRequest) -> LogResponse {
    let response = match *request {
        LogRequest::Prefix { prefix_size, tree_size } => {
            PrefixProof::read(reader, prefix_size, tree_size).ok().map(LogResponse::Prefix)
        }
        LogRequest::Nodes { level, first_index, count } => {
            let indexes = first_index..first_index.saturating_add(count.min(MAX_RESPONSE_NODE_COUNT).into());
            let hashes = indexes.map(|index| reader.get_subtree_hash(level.into(), index).ok());
            hashes.collect::<Option<_>>().map(LogResponse::Nodes)
        }
        LogRequest::Records { from_index, tree_size } => {
            read_chunk(reader, from_index, tree_size).map(LogResponse::Records)
        }
    };
    response.unwrap_or(LogResponse::Unavailable)
}

fn read_chunk(reader: &LogReader, from_index: u64, tree_size: u64) -> Option<RecordChunk> {
    if from_index >= tree_size || tree_size > reader.get_size() {
        return None;
    }
    let mut records = reader.read_records(from_index, MAX_RESPONSE_RECORD_BYTES as usize).ok()?;
    records.truncate(records.partition_point(|record| record.get_indexes().end <= tree_size).max(1));
    let end_index = records.last()?.get_indexes().end;
    let successor = (end_index < tree_size).then(|| reader.read_leaf(end_index)).transpose().ok()?;
    let suffix = CompactRange::read(reader, tree_size.min(end_index + 1), tree_size).ok()?;
    Some(RecordChunk { records, successor, suffix })
}

/// Requests the records from `from_index` toward `tree_size`. The chunk is not empty, and not yet verified.
pub fn request_chunk(peer: &mut impl LogPeer, from_index: u64, tree_size: u64) -> Result<RecordChunk, TransferError> {
    match peer.send_request(&LogRequest::Records { from_index, tree_size }) {
        LogResponse::Records(chunk) if !chunk.records.is_empty() => Ok(chunk),
        LogResponse::Unavailable => Err(TransferError::Unavailable),
        _ => Err(TransferError::InvalidResponse),
    }
}

/// Appends `chunk` if the log and the chunk together are a prefix of `target`. Otherwise the log is unchanged.
///
/// The tree covers neither the signatures nor the entries of a last submission beyond `target.size`. The client's
/// signature covers both, and checking it is up to the caller.
pub fn append_chunk(
    log: &mut EntryLog,
    chunk: &RecordChunk,
    target: &Checkpoint,
    marker: &[u8],
) -> Result<AppendedBatch, StorageError> {
    let is_target =
        |frontier: &CompactRange| frontier.get_end() == target.size && frontier.compute_root() == Ok(target.root);
    match &chunk.records[..] {
        [record] if record.get_indexes().end > target.size => {
            let mut frontier = log.get_frontier().clone();
            let covered_count = target.size.saturating_sub(frontier.get_end()) as usize;
            let leaf_hashes = record.signed.submission.hash_leaves(record.time).take(covered_count);
            leaf_hashes.for_each(|leaf_hash| frontier.append_leaf(leaf_hash));
            log.append_records(&chunk.records, marker, |_| covered_count > 0 && is_target(&frontier))
        }
        [] => Err(RecordError::RootMismatch { size: log.get_size() }.into()),
        records => log.append_records(records, marker, |frontier| {
            let mut frontier = frontier.clone();
            let Some(successor) = &chunk.successor else { return is_target(&frontier) };
            frontier.append_leaf(successor.compute_hash());
            successor.position == 0 && frontier.append_range(&chunk.suffix).is_ok() && is_target(&frontier)
        }),
    }
}

/// Fetches the records of `indexes`, a damaged span, without verifying more than their indexes.
pub fn request_span(peer: &mut impl LogPeer, indexes: std::ops::Range<u64>) -> Result<Vec<LogRecord>, TransferError> {
    let (mut records, mut next_index) = (Vec::new(), indexes.start);
    while next_index < indexes.end {
        for record in request_chunk(peer, next_index, indexes.end)?.records {
            let is_next = record.first_index == next_index && record.get_indexes().end <= indexes.end;
            if !is_next || record.signed.submission.check_limits().is_err() {
                return Err(TransferError::InvalidResponse);
            }
            next_index = record.get_indexes().end;
            records.push(record);
        }
    }
    Ok(records)
}
