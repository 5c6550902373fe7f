//! The requests and responses of the transfer protocol. Each request names its log on the wire.

use crate::{CertifiedChunk, ChunkRequest, LogSnapshot, ProvenLeaf, RecordChunk, RecordSource};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_merkle::{Hash, PrefixProof};
use orbital_protocol::{
    Checkpoint, Ed25519PublicKey, EntryProof, NodeId, Receipt, Registry, RootAnchor, RootSnapshot, ValidatorId,
    ledger::list_assigned_mirrors,
};
use std::{fmt, sync::Arc};

const MAX_RESPONSE_NODE_COUNT: u16 = 256;
/// The most indexes in a [`ControlPage`] or in [`LogRequest::Proofs`].
pub const MAX_CONTROL_PAGE_COUNT: usize = 128;

/// The address slot of a validator. The process there may hold the key of any epoch of `center`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SourceId {
    pub center: NodeId,
    pub number: ValidatorId,
}

impl SourceId {
    /// The `center` of the replaced validators of the own center that run at other addresses than their successors.
    pub const PREDECESSOR_CENTER: NodeId = NodeId(0);
    /// The `center` under which a replaced or retired validator asks the current validators of [`find_successor_center`].
    pub const SUCCESSOR_CENTER: NodeId = NodeId(1);

    /// Returns the center whose current validators include this source.
    pub fn resolve_center(&self, registry: &Registry, own_center: NodeId) -> NodeId {
        if self.center == Self::SUCCESSOR_CENTER { find_successor_center(registry, own_center) } else { self.center }
    }
}

/// Returns the center that takes over the logs of a former validator of `center`: that center, or its first mirror if it is retired.
pub fn find_successor_center(registry: &Registry, center: NodeId) -> NodeId {
    if registry.is_center_active(center) {
        return center;
    }
    list_assigned_mirrors(registry, center).first().copied().unwrap_or(center)
}

impl fmt::Display for SourceId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.center {
            Self::PREDECESSOR_CENTER => write!(formatter, "replaced-validator-{}", self.number),
            Self::SUCCESSOR_CENTER => write!(formatter, "successor-validator-{}", self.number),
            center => write!(formatter, "validator-{center}-{}", self.number),
        }
    }
}

/// A response with the key that its connection authenticated.
#[derive(Clone, Debug)]
pub struct SourceReply {
    pub key: Ed25519PublicKey,
    pub response: LogResponse,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LogRequest {
    /// The frontier at `prefix_size`, and its extension to `tree_size`.
    Prefix {
        prefix_size: u64,
        tree_size: u64,
    },
    /// Consecutive tree nodes of one level.
    Nodes {
        level: u8,
        first_index: u64,
        count: u16,
    },
    Records(ChunkRequest),
    Summary,
    /// The newest root head whose anchor the source's log holds.
    MatchingHead,
    /// The control entries from `from_index`. `anchor_size` is the size of the requester's anchor: a source that does not
    /// hold it answers only up to the anchor that it does hold.
    ControlIndexes {
        from_index: u64,
        anchor_size: u64,
    },
    /// One proof per index. A control copy answers with those that it has.
    Proofs(Vec<u64>),
    /// Records toward any certified tree for which the source can prove them. It is sent only within a center.
    CertifiedRecords {
        from_index: u64,
    },
    /// The newest receipt of each of the source's branches.
    Branches,
    /// A request for nodes or records, to be answered from any branch that holds `tree`.
    OnBranch {
        tree: Checkpoint,
        request: Box<LogRequest>,
    },
    /// Whether the source has the root-final entries of every log that it stores in full, and `certified_size` entries of this one.
    Completeness {
        certified_size: u64,
    },
    /// The largest witnessed anchor that the source's log holds beyond that of its [`Self::MatchingHead`].
    MatchingAnchor,
    /// The last snapshot, of at most `max_size` entries, whose records are safe in the source's archive.
    Snapshot {
        max_size: u64,
    },
    /// The control entries from `from_index` among the first `tree_size` entries.
    ControlLeaves {
        from_index: u64,
        tree_size: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LogResponse {
    Prefix(PrefixProof),
    Nodes(Vec<Hash>),
    Records(Box<RecordChunk>),
    Summary(LogSummary),
    MatchingHead(Arc<RootSnapshot>),
    ControlIndexes(ControlPage),
    Proofs(Vec<EntryProof>),
    /// The source lacks the data, or its copy is corrupt.
    Unavailable,
    CertifiedRecords(Box<CertifiedChunk>),
    Branches(Vec<Arc<Receipt>>),
    /// Affirms [`LogRequest::Completeness`].
    Complete,
    MatchingAnchor(Box<RootAnchor>),
    Snapshot(LogSnapshot),
    ControlLeaves(Vec<ProvenLeaf>),
}

/// What a source claims to hold. Only the receipt can be verified.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogSummary {
    pub size: u64,
    /// The size of the anchor in its [`LogRequest::MatchingHead`].
    pub matching_size: u64,
    pub receipt: Option<Arc<Receipt>>,
}

/// A source's claim that `indexes` are all control entries from the requested index up to `end_index`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ControlPage {
    pub indexes: Vec<u64>,
    pub end_index: u64,
}

/// Answers a request for nodes or records, and any other as unavailable. The work and the response size are bounded
/// whatever the request holds.
pub fn serve_tree_request(source: &impl RecordSource, request: &LogRequest) -> LogResponse {
    let response = match *request {
        LogRequest::Prefix { prefix_size, tree_size } => {
            PrefixProof::read(source, prefix_size, tree_size).ok().map(LogResponse::Prefix)
        }
        LogRequest::Nodes { level, first_index, count } => {
            let indexes = first_index..first_index.saturating_add(count.min(MAX_RESPONSE_NODE_COUNT).into());
            let hashes = indexes.map(|index| source.get_subtree_hash(level.into(), index).ok());
            hashes.collect::<Option<_>>().map(LogResponse::Nodes)
        }
        LogRequest::Records(request) => request.read_chunk(source).ok().map(Box::new).map(LogResponse::Records),
        _ => None,
    };
    response.unwrap_or(LogResponse::Unavailable)
}
