//! The store on disk: a log-structured merge tree without a write-ahead log. A batch is one memtable.

use crate::{MemoryStore, Store, Values};
use lsm_tree::{AbstractTree, AnyTree, Cache, Config, DescriptorTable, Guard, SeqNo, SequenceNumberCounter};
use lsm_tree::{compaction::Leveled, config::PinningPolicy};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};
use std::{fs, io, ops::Range, path::Path, thread::JoinHandle};

/// All indexes of a process share both caches, so that their number does not add memory or descriptors.
static BLOCK_CACHE: LazyLock<Arc<Cache>> = LazyLock::new(|| Arc::new(Cache::with_capacity_bytes(4 << 20)));
static DESCRIPTOR_CACHE: LazyLock<Arc<DescriptorTable>> = LazyLock::new(|| Arc::new(DescriptorTable::new(64)));

/// Keys are hashes and batches are small, so every fourth batch rewrites the first level, which has four such files.
const TABLE_BYTES: u64 = 4 << 20;
/// Per persisted batch. A step without work does no I/O.
const COMPACTION_STEP_COUNT: usize = 16;

pub(crate) struct DiskStore {
    tree: AnyTree,
    sequence: SequenceNumberCounter,
    writer: Mutex<Option<JoinHandle<()>>>,
    is_damaged: Arc<AtomicBool>,
}

impl DiskStore {
    pub fn open(directory: &Path, is_damaged: Arc<AtomicBool>) -> io::Result<Self> {
        verify_manifest(directory)?;
        Self::open_tree(directory, is_damaged)
    }

    fn open_tree(directory: &Path, is_damaged: Arc<AtomicBool>) -> io::Result<Self> {
        let sequence = SequenceNumberCounter::default();
        let tree = Config::new(directory, sequence.clone(), SequenceNumberCounter::default())
            .use_cache(BLOCK_CACHE.clone())
            .use_descriptor_table(Some(DESCRIPTOR_CACHE.clone()))
            .index_block_partitioning_policy(PinningPolicy::all(true))
            .filter_block_partitioning_policy(PinningPolicy::all(true))
            .open()
            .map_err(io::Error::other)?;
        sequence.fetch_max(tree.get_highest_seqno().map_or(0, |highest| highest + 1));
        Ok(Self { tree, sequence, writer: Mutex::default(), is_damaged })
    }

    /// Replaces whatever is in `directory`.
    pub fn create(directory: &Path, is_damaged: Arc<AtomicBool>) -> io::Result<Self> {
        if directory.exists() {
            fs::remove_dir_all(directory)?;
        }
        fs::create_dir(directory)?;
        Self::open_tree(directory, is_damaged)
    }
}

/// The library stores the checksum of its list of tables, and does not compare it.
fn verify_manifest(directory: &Path) -> io::Result<()> {
    let (number, checksum, _checksum_kind): (u64, u128, u8) = borsh::from_slice(&fs::read(directory.join("current"))?)?;
    if xxhash_rust::xxh3::xxh3_128(&fs::read(directory.join(format!("v{number}")))?) != checksum {
        return Err(io::Error::new(io::ErrorKind::InvalidData, format!("manifest v{number} has a wrong checksum")));
    }
    Ok(())
}

/// No reader uses a snapshot, so only the newest version of each key is kept.
fn write_tables(tree: &AnyTree, sequence: &SequenceNumberCounter) -> lsm_tree::Result<()> {
    tree.flush(&tree.get_flush_lock(), sequence.get())?;
    let strategy = Arc::new(Leveled::default().with_table_target_size(TABLE_BYTES));
    (0..COMPACTION_STEP_COUNT).try_for_each(|_| tree.compact(strategy.clone(), sequence.get()))
}

impl Store for DiskStore {
    fn write_value(&self, key: Vec<u8>, value: Option<Vec<u8>>) {
        match value {
            Some(value) => self.tree.insert(key, value, self.sequence.next()),
            None => self.tree.remove(key, self.sequence.next()),
        };
    }

    fn read_value(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.tree.get(key, SeqNo::MAX).map_err(io::Error::other)?.map(|value| value.to_vec()))
    }

    fn read_values(&self, keys: Range<Vec<u8>>) -> Values {
        let rows = self.tree.range(keys, SeqNo::MAX, None);
        Box::new(rows.map(|row| row.value().map(|value| value.to_vec()).map_err(io::Error::other)))
    }

    fn end_batch(&self) {
        self.tree.rotate_memtable();
    }

    fn persist_batches(&self) -> bool {
        let mut writer = self.writer.lock();
        if writer.as_ref().is_some_and(|thread| !thread.is_finished()) {
            return false;
        }
        let (tree, sequence, is_damaged) = (self.tree.clone(), self.sequence.clone(), self.is_damaged.clone());
        let write_batches = move || {
            let Err(error) = write_tables(&tree, &sequence) else { return };
            tracing::warn!(directory = %tree.tree_config().path.display(), %error, "cannot write an index");
            is_damaged.fetch_or(!matches!(error, lsm_tree::Error::Io(_)), Relaxed);
        };
        *writer = std::thread::Builder::new().name("index".into()).spawn(write_batches).ok();
        writer.is_some()
    }

    fn as_memory_store(&self) -> Option<&MemoryStore> {
        None
    }
}

impl Drop for DiskStore {
    fn drop(&mut self) {
        if let Some(Err(panic)) = self.writer.get_mut().take().map(JoinHandle::join) {
            std::panic::resume_unwind(panic);
        }
    }
}
