//! Sorted tables of derived data that return to their last checkpoint after a restart.
//!
//! A write goes to memory and cannot fail. [`Index::create_checkpoint`] ends a batch of writes with the owner's position
//! in its source, and [`Index::persist_checkpoint`] makes both durable atomically, in the background. After a start the owner
//! compares that position with its source, and either continues from it or calls [`Index::clear_tables`].
//!
//! Every stored byte has a checksum. After a failed read, all reads fail until the tables are cleared.

mod disk;
mod memory;
mod table;

pub use table::IndexTable;

use borsh::{BorshDeserialize, BorshSerialize};
use disk::DiskStore;
use memory::MemoryStore;
use parking_lot::RwLock;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{io, ops::Range, path::PathBuf};

/// No table has this tag.
const CHECKPOINT_KEY: [u8; 1] = [0];

type Values = Box<dyn DoubleEndedIterator<Item = io::Result<Vec<u8>>> + Send>;

trait Store: Send + Sync {
    /// `None` removes the key.
    fn write_value(&self, key: Vec<u8>, value: Option<Vec<u8>>);
    fn read_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>>;
    fn read_values(&self, keys: Range<Vec<u8>>) -> Values;
    fn end_batch(&self);
    /// Starts to make the ended batches durable. Returns false while an earlier call's work is under way.
    fn persist_batches(&self) -> bool;
    /// Returns the store that a restart would find.
    fn copy_durable_state(&self) -> Option<MemoryStore>;
}

/// Clones share the tables. The default value keeps them in memory.
#[derive(Clone)]
pub struct Index {
    store: Arc<RwLock<Box<dyn Store>>>,
    directory: Option<Arc<PathBuf>>,
    is_damaged: Arc<AtomicBool>,
}

impl Default for Index {
    fn default() -> Self {
        Self::from_store(MemoryStore::default())
    }
}

impl Index {
    /// Opens or creates the index in `directory`, whose parent must exist. One that cannot be opened is replaced by an empty
    /// one. If that fails too, as on a full disk, the tables stay in memory.
    pub fn open(directory: PathBuf) -> Self {
        let index = Self { directory: Some(Arc::new(directory.clone())), ..Self::default() };
        match DiskStore::open(&directory, index.is_damaged.clone()) {
            Ok(store) => *index.store.write() = Box::new(store),
            Err(error) => {
                tracing::warn!(directory = %directory.display(), %error, "cannot open an index; rebuilding it");
                index.clear_tables();
            }
        }
        index
    }

    fn from_store(store: MemoryStore) -> Self {
        Self { store: Arc::new(RwLock::new(Box::new(store))), directory: None, is_damaged: Arc::default() }
    }

    /// Returns an independent index with what a restart would find. Returns `None` for an index on disk.
    pub fn copy_durable_state(&self) -> Option<Self> {
        self.store.read().copy_durable_state().map(Self::from_store)
    }

    /// Each `tag` from 1 to 254 names one table.
    pub fn get_table<Value>(&self, tag: u8) -> IndexTable<Value> {
        IndexTable::new(self.clone(), tag)
    }

    /// Removes every row and the checkpoint.
    pub fn clear_tables(&self) {
        let mut store = self.store.write();
        *store = Box::new(MemoryStore::default());
        self.is_damaged.store(false, Relaxed);
        let Some(directory) = &self.directory else { return };
        match DiskStore::create(directory, self.is_damaged.clone()) {
            Ok(created) => *store = Box::new(created),
            Err(error) => tracing::warn!(directory = %directory.display(), %error, "keeping an index in memory"),
        }
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Relaxed)
    }

    /// Makes every read fail until [`Self::clear_tables`].
    pub fn mark_damaged(&self) {
        self.is_damaged.store(true, Relaxed);
    }

    /// Ends the current batch of writes. `version` must change with the encoding or the meaning of `checkpoint` or of a table.
    pub fn create_checkpoint(&self, version: u32, checkpoint: &impl BorshSerialize) {
        let store = self.store.read();
        store.write_value(CHECKPOINT_KEY.into(), Some(encode_value(&(version, checkpoint))));
        store.end_batch();
    }

    /// Starts to make the last checkpoint durable, which also frees the memory of its writes. Returns false, and does nothing,
    /// while an earlier one is being written. After a failed write, the next call covers that checkpoint's writes too.
    pub fn persist_checkpoint(&self) -> bool {
        self.store.read().persist_batches()
    }

    /// Returns `None` if there is no checkpoint of `version`, or it cannot be read.
    pub fn read_checkpoint<Checkpoint: BorshDeserialize>(&self, version: u32) -> Option<Checkpoint> {
        let bytes = self.store.read().read_value(&CHECKPOINT_KEY).ok()??;
        borsh::from_slice(bytes.strip_prefix(&version.to_le_bytes())?).ok()
    }
}

fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("encoding to memory does not fail")
}
