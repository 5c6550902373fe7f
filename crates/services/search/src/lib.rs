//! Finds a log's entries by kind, satellite, client, time and packet digest.
//!
//! The index is derived data: it stores only indexes into the log, about 13 bytes per entry, and is rebuilt from the
//! log after any loss. Full blocks are immutable files, and the last, partial block is in memory. The oldest
//! blocks can be moved to an archive directory, or dropped.

mod block;
mod filter;
mod index;
mod start;

pub use filter::{EntryKind, Filter, compute_packet_digest};
pub use index::{DEFAULT_BLOCK_SIZE, Order, SearchIndex};

use std::{io, path::PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum SearchError {
    #[error("cannot access {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    /// [`SearchIndex::truncate_entries`] to `first_index` removes the block; append the entries again afterwards.
    #[error("index block {} is missing, is corrupt or has another format_version", path.display())]
    CorruptBlock { path: PathBuf, first_index: u64 },
}
