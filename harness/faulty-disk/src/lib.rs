//! An in-memory [`Disk`] with the weakest behavior that POSIX file systems are known to show.
//!
//! - At a power loss, each unsynced 512-byte sector and each unsynced name change survives or not, independently.
//! - A failed sync discards the unsynced sectors from the medium while reads still return them, and the next sync
//!   succeeds, as on Linux.
//! - A write to a full disk is cut short.

use orbital_storage::Directory;
use orbital_storage::disk::{Caching, Disk, DiskFile, PAGE_BYTES};
use parking_lot::{Mutex, MutexGuard};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

const SECTOR_BYTES: usize = 512;

/// A handle to one simulated disk. Clones share the disk.
#[derive(Clone)]
pub struct FaultyDisk(Arc<Mutex<DiskState>>);

#[derive(Default)]
struct Inode {
    cached: Vec<u8>,
    durable: Vec<u8>,
    dirty_sectors: BTreeSet<usize>,
}

impl Inode {
    fn persist_sectors(&mut self, length: usize, mut survives: impl FnMut() -> bool) {
        self.durable.resize(length, 0);
        for sector in std::mem::take(&mut self.dirty_sectors) {
            let range = sector * SECTOR_BYTES..((sector + 1) * SECTOR_BYTES).min(length).min(self.cached.len());
            if !range.is_empty() && survives() {
                self.durable[range.clone()].copy_from_slice(&self.cached[range]);
            }
        }
    }
}

struct DiskState {
    random: ChaCha8Rng,
    inodes: Vec<Inode>,
    names: BTreeMap<PathBuf, usize>,
    durable_names: BTreeMap<PathBuf, usize>,
    /// Incremented at each power loss; files opened earlier become unusable.
    boot_count: u64,
    remaining_operation_count: Option<u64>,
    remaining_sync_count: Option<u64>,
    capacity_bytes: u64,
    written_bytes: u64,
    read_bytes: u64,
}

impl DiskState {
    /// Counts one modifying operation, and fails if the power is off.
    fn begin_operation(&mut self) -> io::Result<()> {
        match &mut self.remaining_operation_count {
            Some(0) => return Err(io::Error::other("injected power loss")),
            Some(count) => *count -= 1,
            None => {}
        }
        Ok(())
    }

    fn begin_sync(&mut self) -> io::Result<()> {
        let is_failing = self.remaining_sync_count == Some(0);
        self.remaining_sync_count = self.remaining_sync_count.and_then(|count| count.checked_sub(1));
        if is_failing { Err(io::Error::other("injected sync failure")) } else { Ok(()) }
    }

    fn get_used_bytes(&self) -> u64 {
        self.names.values().map(|&inode_index| self.inodes[inode_index].cached.len() as u64).sum()
    }

    fn get_inode(&mut self, path: &Path) -> &mut Inode {
        let inode_index = *self.names.get(path).unwrap_or_else(|| panic!("{} does not exist", path.display()));
        &mut self.inodes[inode_index]
    }
}

impl FaultyDisk {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(DiskState {
            random: ChaCha8Rng::seed_from_u64(seed),
            inodes: Vec::new(),
            names: BTreeMap::new(),
            durable_names: BTreeMap::new(),
            boot_count: 0,
            remaining_operation_count: None,
            remaining_sync_count: None,
            capacity_bytes: u64::MAX,
            written_bytes: 0,
            read_bytes: 0,
        })))
    }

    pub fn open_directory(&self, path: &str) -> Directory {
        Directory::open_on_disk(Arc::new(self.clone()), path).expect("creating a simulated directory cannot fail")
    }

    /// Lets `operation_count` more modifying operations succeed and fails the rest, until [`Self::cycle_power`].
    pub fn schedule_power_loss(&self, operation_count: u64) {
        self.0.lock().remaining_operation_count = Some(operation_count);
    }

    /// Drops a random subset of everything unsynced, invalidates open files, and restores power.
    pub fn cycle_power(&self) {
        let survival_probability = [0.0, 0.5, 0.95, 1.0][self.0.lock().random.random_range(0..4)];
        self.cycle_power_with(survival_probability);
    }

    /// Like [`Self::cycle_power`]. Each unsynced sector and name change stays with `survival_probability`.
    pub fn cycle_power_with(&self, survival_probability: f64) {
        let state = &mut *self.0.lock();
        let mut survives = || state.random.random_bool(survival_probability);
        for inode in &mut state.inodes {
            let length = if survives() { inode.cached.len() } else { inode.durable.len() };
            inode.persist_sectors(length, &mut survives);
            inode.cached.clone_from(&inode.durable);
        }
        for path in state.names.keys().chain(state.durable_names.keys()).cloned().collect::<BTreeSet<_>>() {
            match (survives(), state.names.get(&path)) {
                (true, Some(&inode_index)) => _ = state.durable_names.insert(path, inode_index),
                (true, None) => _ = state.durable_names.remove(&path),
                (false, _) => {}
            }
        }
        // A rename is atomic: a file that survives under its new name has lost its old one.
        let is_current = |path: &PathBuf, inode_index: &usize| state.names.get(path) == Some(inode_index);
        let current_inodes: BTreeSet<_> = state
            .durable_names
            .iter()
            .filter(|(path, index)| is_current(path, index))
            .map(|(_, &index)| index)
            .collect();
        state.durable_names.retain(|path, index| is_current(path, index) || !current_inodes.contains(index));
        state.names.clone_from(&state.durable_names);
        state.boot_count += 1;
        state.remaining_operation_count = None;
    }

    /// Lets `sync_count` more syncs succeed and fails the next one only.
    pub fn schedule_sync_failure(&self, sync_count: u64) {
        self.0.lock().remaining_sync_count = Some(sync_count);
    }

    /// Limits further growth to `free_bytes`; `None` removes the limit.
    pub fn set_free_bytes(&self, free_bytes: Option<u64>) {
        let mut state = self.0.lock();
        state.capacity_bytes = free_bytes.map_or(u64::MAX, |free_bytes| state.get_used_bytes() + free_bytes);
    }

    /// Inverts one bit of a file, in the cache and on the medium.
    pub fn flip_bit(&self, path: &Path, bit_index: u64) {
        let mut state = self.0.lock();
        let inode = state.get_inode(path);
        for content in [&mut inode.cached, &mut inode.durable] {
            if let Some(byte) = content.get_mut((bit_index / 8) as usize) {
                *byte ^= 1 << (bit_index % 8);
            }
        }
    }

    /// The content of every file, by path.
    pub fn read_files(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let state = self.0.lock();
        state.names.iter().map(|(path, &index)| (path.clone(), state.inodes[index].cached.clone())).collect()
    }

    /// Replaces the content of an existing file, durably.
    pub fn replace_file(&self, path: &Path, content: &[u8]) {
        *self.0.lock().get_inode(path) = Inode { cached: content.into(), durable: content.into(), ..Inode::default() };
    }

    /// Total bytes read and written so far.
    pub fn get_transferred_bytes(&self) -> u64 {
        let state = self.0.lock();
        state.read_bytes + state.written_bytes
    }
}

impl Disk for FaultyDisk {
    /// The same seed must give the same order of operations.
    fn allows_concurrent_syncs(&self) -> bool {
        false
    }

    fn open_file(&self, path: &Path, caching: Caching, create: bool) -> io::Result<Box<dyn DiskFile>> {
        let mut state = self.0.lock();
        let inode_index = match state.names.get(path) {
            Some(&inode_index) => inode_index,
            None if create => {
                state.begin_operation()?;
                let inode_index = state.inodes.len();
                state.inodes.push(Inode::default());
                state.names.insert(path.into(), inode_index);
                inode_index
            }
            None => return Err(io::ErrorKind::NotFound.into()),
        };
        Ok(Box::new(FaultyFile { disk: self.clone(), inode_index, boot_count: state.boot_count, caching }))
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut state = self.0.lock();
        state.begin_operation()?;
        let inode_index = state.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        state.names.insert(to.into(), inode_index);
        Ok(())
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let mut state = self.0.lock();
        state.begin_operation()?;
        state.names.remove(path).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn create_directory(&self, _path: &Path) -> io::Result<()> {
        Ok(())
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let state = &mut *self.0.lock();
        state.begin_operation()?;
        state.begin_sync()?;
        state.durable_names.retain(|name, _| name.parent() != Some(path));
        let children = state.names.iter().filter(|(name, _)| name.parent() == Some(path));
        state.durable_names.extend(children.map(|(name, &inode_index)| (name.clone(), inode_index)));
        Ok(())
    }
}

struct FaultyFile {
    disk: FaultyDisk,
    inode_index: usize,
    boot_count: u64,
    caching: Caching,
}

impl FaultyFile {
    fn lock_disk(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let state = self.disk.0.lock();
        match state.boot_count == self.boot_count {
            true => Ok(state),
            false => Err(io::Error::other("the file was opened before a power loss")),
        }
    }
}

impl DiskFile for FaultyFile {
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut state = self.lock_disk()?;
        let rest = state.inodes[self.inode_index].cached.get(offset as usize..).unwrap_or_default();
        let bytes = rest[..length.min(rest.len())].to_vec();
        state.read_bytes += bytes.len() as u64;
        Ok(bytes)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let offset = offset as usize;
        let is_aligned = offset.is_multiple_of(PAGE_BYTES) && bytes.len().is_multiple_of(PAGE_BYTES);
        assert!(self.caching == Caching::Buffered || is_aligned, "unaligned direct write at offset {offset}");
        let mut state = self.lock_disk()?;
        state.begin_operation()?;
        state.written_bytes += bytes.len() as u64;
        let free_bytes = state.capacity_bytes.saturating_sub(state.get_used_bytes()) as usize;
        let inode = &mut state.inodes[self.inode_index];
        let end = (offset + bytes.len()).min(inode.cached.len().saturating_add(free_bytes));
        if end > offset {
            inode.cached.resize(inode.cached.len().max(end), 0);
            inode.cached[offset..end].copy_from_slice(&bytes[..end - offset]);
            inode.dirty_sectors.extend(offset / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES));
        }
        if end < offset + bytes.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.lock_disk()?.inodes[self.inode_index].cached.len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let mut state = self.lock_disk()?;
        state.begin_operation()?;
        state.inodes[self.inode_index].cached.resize(length as usize, 0);
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        let mut state = self.lock_disk()?;
        state.begin_operation()?;
        let result = state.begin_sync();
        let inode = &mut state.inodes[self.inode_index];
        inode.persist_sectors(inode.cached.len(), || result.is_ok());
        result
    }
}
