//! A spilled set answers like one in memory, or with an error.

use orbital_finality::{SpillFile, SpillSet, SpillStorage};
use std::{
    collections::BTreeSet,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

#[derive(Clone, Default)]
pub struct MemoryStorage {
    is_full: Arc<AtomicBool>,
    pub is_corrupt: Arc<AtomicBool>,
    stored_bytes: Arc<AtomicUsize>,
}

struct MemoryFile {
    storage: MemoryStorage,
    bytes: Vec<u8>,
}

impl SpillStorage for MemoryStorage {
    fn create_file(&self) -> io::Result<Box<dyn SpillFile>> {
        Ok(Box::new(MemoryFile { storage: self.clone(), bytes: Vec::new() }))
    }
}

impl SpillFile for MemoryFile {
    fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.storage.is_full.load(Relaxed) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.storage.stored_bytes.fetch_add(bytes.len(), Relaxed);
        self.bytes.extend(bytes);
        Ok(())
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        buffer.copy_from_slice(&self.bytes[offset as usize..][..buffer.len()]);
        buffer[100] ^= u8::from(self.storage.is_corrupt.load(Relaxed));
        Ok(())
    }
}

impl Drop for MemoryFile {
    fn drop(&mut self) {
        self.storage.stored_bytes.fetch_sub(self.bytes.len(), Relaxed);
    }
}

#[test]
fn answer_like_btree_set_after_merges() {
    let storage = MemoryStorage::default();
    let mut set = SpillSet::new(Arc::new(storage.clone()));
    let mut expected = BTreeSet::new();
    for item in (0..400_000_u64).map(|step| step * step % 600_011) {
        set.insert_item(item);
        expected.insert(item);
    }
    assert!(storage.stored_bytes.load(Relaxed) > 8 * expected.len());
    assert!(set.read_items_from(0).map(Result::unwrap).eq(expected.iter().copied()));
    for start in (0..601_000).step_by(97) {
        assert_eq!(set.read_first_from(start).unwrap(), expected.range(start..).next().copied());
    }
}

#[test]
fn keep_items_while_disk_is_full_and_write_them_afterwards() {
    let storage = MemoryStorage::default();
    let mut set = SpillSet::new(Arc::new(storage.clone()));
    for (items, is_full) in [(0..40_000_u64, true), (40_000..60_000, false)] {
        storage.is_full.store(is_full, Relaxed);
        items.clone().for_each(|item| set.insert_item(item));
        assert!(set.read_items_from(0).map(Result::unwrap).eq(0..items.end));
        assert_eq!(storage.stored_bytes.load(Relaxed) == 0, is_full);
    }
}

#[test]
fn report_corrupt_page_instead_of_later_item() {
    let storage = MemoryStorage::default();
    let mut set = SpillSet::new(Arc::new(storage.clone()));
    (0..20_000_u64).for_each(|item| set.insert_item(item));
    storage.is_corrupt.store(true, Relaxed);
    assert_eq!(set.read_first_from(5).unwrap_err().kind(), io::ErrorKind::InvalidData);
    // A merge that fails keeps its inputs.
    (20_000..40_000).for_each(|item| set.insert_item(item));
    storage.is_corrupt.store(false, Relaxed);
    assert!(set.read_items_from(0).map(Result::unwrap).eq(0..40_000));
}
