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
    fn as_memory_store(&self) -> Option<&MemoryStore>;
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
    /// Opens the index in `directory`. One that is absent or cannot be opened starts empty. The first checkpoint creates the
    /// directory, and the tables stay in memory for as long as that fails, as on a full disk or without a parent directory.
    pub fn open(directory: PathBuf) -> Self {
        let index = Self { directory: Some(Arc::new(directory.clone())), ..Self::default() };
        match directory.exists().then(|| DiskStore::open(&directory, index.is_damaged.clone())) {
            Some(Ok(store)) => *index.store.write() = Box::new(store),
            Some(Err(error)) => {
                tracing::warn!(directory = %directory.display(), %error, "cannot open an index; rebuilding it")
            }
            None => {}
        }
        index
    }

    fn from_store(store: MemoryStore) -> Self {
        Self { store: Arc::new(RwLock::new(Box::new(store))), directory: None, is_damaged: Arc::default() }
    }

    /// Returns an independent index with what a restart would find. Returns `None` for an index with a directory.
    pub fn copy_durable_state(&self) -> Option<Self> {
        self.store
            .read()
            .as_memory_store()
            .filter(|_| self.directory.is_none())
            .map(|store| Self::from_store(store.copy_durable_state()))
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
        // What remains after an error either fails to open, or has a checkpoint that fits its tables.
        if let Some(directory) = self.directory.as_deref().filter(|directory| directory.exists())
            && let Err(error) = std::fs::remove_dir_all(directory)
        {
            tracing::warn!(directory = %directory.display(), %error, "cannot remove an index");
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
        let mut store = self.store.write();
        if let (Some(directory), Some(memory)) = (&self.directory, store.as_memory_store()) {
            match DiskStore::create(directory, self.is_damaged.clone()) {
                Ok(created) => {
                    memory.copy_rows(&created);
                    *store = Box::new(created);
                }
                Err(error) => tracing::warn!(directory = %directory.display(), %error, "keeping an index in memory"),
            }
        }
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
