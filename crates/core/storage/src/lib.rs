//! Durable state of a node. `docs/protocol/storage.md` specifies the formats and the recovery rules.
//!
//! | Type | Holds |
//! |---|---|
//! | [`StateStore`] | one small value in three checksummed copies, replaced atomically |
//! | [`Wal`] | consensus records in preallocated, recycled files with group commit |
//! | [`EntryLog`] | the committed submissions of one center and epoch, with their Merkle tree and indexes |
//! | [`ItemFile`] | checksummed items that can be fetched again |
//! | [`RevocationStore`] | the revocations that are not root-final yet |
//!
//! Their I/O goes through the [`disk::Disk`] trait, so that tests can inject faults. [`durable_file`] writes plain files.

pub mod archive;
pub mod bounded_store;
mod checksum;
mod directory;
pub mod disk;
pub mod durable_file;
mod error;
#[cfg(feature = "object-stores")]
mod group_member;
mod item_file;
pub mod local_reads;
#[cfg(feature = "object-stores")]
pub mod location_records;
mod lock;
pub mod log;
#[cfg(feature = "object-stores")]
pub mod marked_directory;
#[cfg(feature = "object-stores")]
mod mounts;
#[cfg(feature = "object-stores")]
pub mod object_stores;
mod revocation_store;
pub mod shards;
mod state_store;
pub mod wal;

pub use directory::Directory;
pub use error::{RecordError, StorageError};
pub use item_file::ItemFile;
pub use lock::DirectoryLock;
pub use log::{AppendedBatch, DurablePosition, EntryLog, LogOptions, LogReader, LogRecord, LogSyncer, PreparedBatch};
pub use revocation_store::RevocationStore;
pub use state_store::{StateCopies, StateStore, StateWriter, StoredState};
pub use wal::{Wal, WalOptions, WalRecord, WalRecovery};

/// Version of every disk format of this crate.
pub const FORMAT_VERSION: u8 = 1;
