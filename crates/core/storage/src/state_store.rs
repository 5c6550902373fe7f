//! One small value in three checksummed copies.
//!
//! A copy is `version: u8 | generation: u64 | payload | crc32c`. An update is acknowledged only after all copies
//! hold it, so any one intact copy is at least as new as the last acknowledged update.

use crate::checksum::{append_checksum, strip_checksum};
use crate::disk::Caching;
use crate::error::PoisonFlag;
use crate::{Directory, FORMAT_VERSION, StorageError};

const COPY_COUNT: usize = 3;
/// Each trial risks a checksum collision with probability 2^-32.
const MAX_DISPUTED_BIT_COUNT: usize = 16;

/// What a store held when it was loaded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoredState {
    /// Nothing was ever written, or the disk was wiped.
    Empty,
    /// Something was written, and neither a copy nor the bitwise majority of the copies is valid.
    Corrupt,
    /// The newest value. `repaired_copy_count` copies were damaged or stale and have been rewritten.
    Intact { payload: Vec<u8>, repaired_copy_count: usize },
}

/// The format logic of [`StateStore`] over bytes in memory. A simulator may alter `copies` freely.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StateCopies {
    pub copies: [Vec<u8>; COPY_COUNT],
    generation: u64,
}

impl StateCopies {
    /// Replaces the value in every copy.
    pub fn write_state(&mut self, payload: &[u8]) {
        self.generation += 1;
        let mut copy = [&[FORMAT_VERSION][..], &self.generation.to_le_bytes(), payload].concat();
        append_checksum(&mut copy, 0, 0);
        self.copies.fill(copy);
    }

    /// Returns the newest valid value and repairs the other copies from it.
    pub fn load_state(&mut self) -> StoredState {
        if self.copies.iter().all(Vec::is_empty) {
            return StoredState::Empty;
        }
        if self.copies.iter().all(|copy| *copy == self.copies[0])
            && let Some((generation, payload)) = decode_copy(&self.copies[0])
        {
            self.generation = generation;
            return StoredState::Intact { payload: payload.to_vec(), repaired_copy_count: 0 };
        }
        let majority = self.correct_outvoted_bit(self.compute_bitwise_majority());
        let candidates = self.copies.iter().chain([&majority]);
        let newest = candidates.filter_map(|copy| Some((decode_copy(copy)?, copy))).max_by_key(|(value, _)| value.0);
        let Some(((generation, payload), copy)) = newest else { return StoredState::Corrupt };
        let payload = payload.to_vec();
        let copy = copy.clone();
        let repaired_copy_count = self.copies.iter().filter(|other| **other != copy).count();
        self.generation = generation;
        self.copies.fill(copy);
        StoredState::Intact { payload, repaired_copy_count }
    }

    /// Number of stored bits over all copies.
    pub fn get_bit_count(&self) -> u64 {
        self.copies.iter().map(|copy| copy.len() as u64 * 8).sum()
    }

    /// Inverts one stored bit, if `bit_index` is less than [`Self::get_bit_count`].
    pub fn flip_bit(&mut self, bit_index: u64) {
        if let Some(byte) = self.copies.iter_mut().flatten().nth((bit_index / 8) as usize) {
            *byte ^= 1 << (bit_index % 8);
        }
    }

    fn compute_bitwise_majority(&self) -> Vec<u8> {
        let [first, second, third] = &self.copies;
        first.iter().zip(second).zip(third).map(|((a, b), c)| (a & b) | (a & c) | (b & c)).collect()
    }

    /// A bit that flipped in two copies outvotes the third. The checksum tells which disputed bit that was.
    fn correct_outvoted_bit(&self, mut majority: Vec<u8>) -> Vec<u8> {
        if decode_copy(&majority).is_some() {
            return majority;
        }
        let is_disputed = |&bit_index: &usize| {
            self.copies.iter().any(|copy| (copy[bit_index / 8] ^ majority[bit_index / 8]) >> (bit_index % 8) & 1 == 1)
        };
        let disputed_bits: Vec<_> = (0..majority.len() * 8).filter(is_disputed).take(MAX_DISPUTED_BIT_COUNT).collect();
        for bit_index in disputed_bits {
            majority[bit_index / 8] ^= 1 << (bit_index % 8);
            if decode_copy(&majority).is_some() {
                break;
            }
            majority[bit_index / 8] ^= 1 << (bit_index % 8);
        }
        majority
    }

    fn find_unsupported_version(&self) -> Option<u8> {
        let other_copies = self.copies.iter().filter(|copy| copy.first() != Some(&FORMAT_VERSION));
        other_copies.filter_map(|copy| strip_checksum(copy, 0)?.first().copied()).next()
    }
}

/// Returns the generation and the payload of a valid copy.
fn decode_copy(copy: &[u8]) -> Option<(u64, &[u8])> {
    let (generation, payload) = strip_checksum(copy, 0)?.strip_prefix(&[FORMAT_VERSION])?.split_first_chunk()?;
    Some((u64::from_le_bytes(*generation), payload))
}

/// A [`StateCopies`] in the files `NAME.0`, `NAME.1` and `NAME.2` of a directory.
pub struct StateStore {
    directory: Directory,
    name: String,
    current: StateCopies,
    poison: PoisonFlag,
}

/// A [`StateStore`] that keeps no value in memory.
pub struct StateWriter(StateStore);

impl StateWriter {
    /// See [`StateStore::write_state`].
    pub fn write_state(&mut self, payload: &[u8]) -> Result<(), StorageError> {
        let result = self.0.write_state(payload);
        self.0.current.copies = Default::default();
        result
    }
}

impl StateStore {
    /// Loads the store. An intact value is durable in every copy when this returns.
    pub fn open(directory: &Directory, name: &str) -> Result<(Self, StoredState), StorageError> {
        let mut store = Self::load_copies(directory, name)?;
        let state = store.current.load_state();
        match state {
            StoredState::Intact { repaired_copy_count: 1.., .. } => store.write_copies()?,
            // The previous process may have ended between its renames and its directory sync.
            _ => store.directory.sync_names()?,
        }
        Ok((store, state))
    }

    /// Returns the stored value without writing anything.
    pub fn read_state(directory: &Directory, name: &str) -> Result<StoredState, StorageError> {
        Ok(Self::load_copies(&directory.to_read_only(), name)?.current.load_state())
    }

    /// Replaces the value, durably. After an error or a crash, the next load returns the old or the new value.
    pub fn write_state(&mut self, payload: &[u8]) -> Result<(), StorageError> {
        self.poison.check_usable(self.directory.get_path())?;
        let previous_copies = self.current.copies.clone();
        self.current.write_state(payload);
        // A refused value must not reach the files through a later scrub.
        self.poison.record_result(self.write_copies()).inspect_err(|_| self.current.copies = previous_copies)
    }

    /// Rewrites the files if they differ from the value in memory, and returns how many differed.
    /// Call it periodically so that bit flips do not accumulate between updates.
    pub fn scrub_copies(&mut self) -> Result<usize, StorageError> {
        self.poison.check_usable(self.directory.get_path())?;
        let stored = self.read_copies()?;
        let damaged_count = stored.iter().zip(&self.current.copies).filter(|(actual, expected)| actual != expected);
        let damaged_count = damaged_count.count();
        if damaged_count > 0 {
            self.poison.record_result(self.write_copies())?;
        }
        Ok(damaged_count)
    }

    /// Frees the value, which only a scrub needs.
    pub fn into_writer(mut self) -> StateWriter {
        self.current.copies = Default::default();
        StateWriter(self)
    }

    fn load_copies(directory: &Directory, name: &str) -> Result<Self, StorageError> {
        let (current, poison) = Default::default();
        let mut store = Self { directory: directory.clone(), name: name.to_owned(), current, poison };
        store.current.copies = store.read_copies()?;
        match store.current.find_unsupported_version() {
            Some(version) => Err(StorageError::UnsupportedVersion { path: directory.get_path().join(name), version }),
            None => Ok(store),
        }
    }

    fn read_copies(&self) -> Result<[Vec<u8>; COPY_COUNT], StorageError> {
        let mut copies: [Vec<u8>; COPY_COUNT] = Default::default();
        for (copy_index, copy) in copies.iter_mut().enumerate() {
            if let Some(file) = self.directory.find_file(&self.get_file_name(copy_index), Caching::Buffered)? {
                *copy = file.read_all()?;
            }
        }
        Ok(copies)
    }

    /// Writes every temporary file before the first rename, so that a full disk leaves the old value in all copies.
    fn write_copies(&self) -> Result<(), StorageError> {
        let get_temporary_name = |copy_index| format!("{}.new", self.get_file_name(copy_index));
        let mut files = Vec::new();
        for (copy_index, copy) in self.current.copies.iter().enumerate() {
            let file = self.directory.create_file(&get_temporary_name(copy_index), Caching::Buffered)?;
            file.write_at(0, copy)?;
            file.set_length(copy.len() as u64)?;
            files.push(file);
        }
        self.directory.sync_files(&files)?;
        for copy_index in 0..COPY_COUNT {
            self.directory.rename_file(&get_temporary_name(copy_index), &self.get_file_name(copy_index))?;
        }
        self.directory.sync_names()
    }

    fn get_file_name(&self, copy_index: usize) -> String {
        format!("{}.{copy_index}", self.name)
    }
}
