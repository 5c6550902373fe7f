//! The one protocol by which log data moves between validators, without I/O. No source is trusted.
//!
//! | Type | Decides |
//! |---|---|
//! | [`RecordChunk`] | whether records belong to a trusted tree |
//! | [`CopyTally`] | whether their signatures, which the tree does not cover, are the original ones |
//! | [`SnapshotOffers`] | whether an empty log may skip the records that are safe in archives |
//! | [`ForkSearch`] | where a local log leaves a trusted tree |
//! | [`Replicator`] | what to fetch from whom, for a repair, a closed epoch or a mirror |
//! | [`ControlFollower`] | the same for the control entries of a log that is not mirrored in full |
//!
//! The ledger's catch-up uses the first two on its consensus connections. `docs/mirrors.md` describes the behavior.

mod chunk;
mod control;
mod error;
mod extension;
mod fork_search;
mod message;
mod replicator;
mod rotation;
mod snapshot;
mod trust;
mod window;

pub use chunk::{ChunkRequest, IndexedLog, LogRecord, RecordChunk, RecordSource};
pub use control::{ControlEffects, ControlFollower};
pub use error::{SourceFault, TransferError};
pub use extension::{CertifiedChunk, TreeExtension};
pub use fork_search::{ForkSearch, SearchStep};
pub use message::{
    ControlPage, LogRequest, LogResponse, LogSummary, MAX_CONTROL_PAGE_COUNT, SourceId, SourceReply,
    find_successor_center, serve_tree_request,
};
pub use replicator::{
    BranchView, LogWrite, MirrorProgress, Replicator, ReplicatorConfig, ReplicatorEffects, STRIPE_DURATION,
    SURVEY_TIMEOUT,
};
pub use snapshot::{LogSnapshot, ProvenLeaf, SnapshotOffers};
pub use trust::{CopyTally, CopyVerdict};
