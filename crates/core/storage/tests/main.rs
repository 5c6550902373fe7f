//! All integration tests of this crate, in one binary.

mod concurrent_syncs;
mod item_file;
mod log;
mod revocation_store;
mod state_store;
mod system_disk;
mod wal;
