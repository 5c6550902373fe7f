//! Reads the files of a write-ahead log after a restart.

use super::frame::decode_frames;
use super::{Slot, Wal, WalOptions, get_slot_name};
use crate::disk::Caching;
use crate::error::PoisonFlag;
use crate::{Directory, StateStore, StorageError, StoredState};
use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};

const SALT_NAME: &str = "wal-salt";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WalRecord {
    pub number: u64,
    pub bytes: Vec<u8>,
}

/// What [`Wal::open`] found.
///
/// Damage to the newest commit cannot be told from a torn write, and neither can a restored backup be detected: the
/// caller must always allow for missing records at the end.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WalRecovery {
    /// The intact unreleased records in ascending order. With `is_corrupt`, their numbers may have gaps.
    pub records: Vec<WalRecord>,
    /// Committed, unreleased records are missing before the newest intact commit. They must come from peers.
    pub is_corrupt: bool,
    /// The beginning of an incomplete commit was found and discarded.
    pub has_torn_tail: bool,
}

/// The values of the newest intact frame.
#[derive(Default)]
struct Tail {
    next_frame_number: u64,
    next_record_number: u64,
    released_before: u64,
    slot_index: usize,
    start_offset: u64,
    write_offset: u64,
}

/// The content of all files.
struct Scan {
    slots: Vec<Slot>,
    /// The intact unreleased records, by number.
    records: BTreeMap<u64, Vec<u8>>,
    tail: Tail,
    newest_damaged_frame: Option<u64>,
}

fn scan_files(directory: &Directory, salt: u64, options: WalOptions) -> Result<Scan, StorageError> {
    let mut slots = Vec::new();
    let mut records = BTreeMap::new();
    let mut tail = Tail::default();
    let mut newest_damaged_frame = None;
    while let Some(file) = directory.find_file(&get_slot_name(slots.len()), Caching::Direct)? {
        let bytes = file.read_all()?;
        let mut end_record_number = 0;
        for frame in decode_frames(salt, &bytes) {
            let Some(frame_records) = frame.records else {
                newest_damaged_frame = newest_damaged_frame.max(Some(frame.frame_number));
                continue;
            };
            let next_record_number = frame.first_record_number + frame_records.len() as u64;
            end_record_number = end_record_number.max(next_record_number);
            if frame.frame_number >= tail.next_frame_number {
                tail = Tail {
                    next_frame_number: frame.frame_number + 1,
                    next_record_number,
                    released_before: frame.released_before,
                    slot_index: slots.len(),
                    start_offset: frame.start_offset,
                    write_offset: frame.end_offset,
                };
            }
            records.extend((frame.first_record_number..).zip(frame_records.into_iter().map(<[u8]>::to_vec)));
        }
        records = records.split_off(&tail.released_before);
        slots.push(Slot { file, length: options.get_file_length().max(bytes.len() as u64), end_record_number });
    }
    Ok(Scan { slots, records, tail, newest_damaged_frame })
}

pub(super) fn read_records(directory: &Directory) -> Result<Vec<WalRecord>, StorageError> {
    let directory = &directory.to_read_only();
    let Some(salt) = decode_salt(StateStore::read_state(directory, SALT_NAME)?) else { return Ok(Vec::new()) };
    let records = scan_files(directory, salt, WalOptions::default())?.records;
    Ok(records.into_iter().map(|(number, bytes)| WalRecord { number, bytes }).collect())
}

pub(super) fn recover_wal(directory: &Directory, options: WalOptions) -> Result<(Wal, WalRecovery), StorageError> {
    let (salt, is_new_salt) = load_salt(directory)?;
    let Scan { slots, records, tail, newest_damaged_frame } = scan_files(directory, salt, options)?;
    directory.sync_names()?;
    if let Some(Slot { file, .. }) = slots.get(tail.slot_index) {
        // The sync of the newest frame may have been skipped or may have failed. In the second case its pages are
        // readable and marked clean, so only a new write makes them durable.
        let frame = file.read_at(tail.start_offset, (tail.write_offset - tail.start_offset) as usize)?;
        file.write_at(tail.start_offset, &frame)?;
        file.sync_data()?;
    }

    // Only the frame directly after the newest intact one can be torn; a later one proves that it was committed.
    let is_corrupt = records.len() as u64 != tail.next_record_number - tail.released_before
        || newest_damaged_frame > Some(tail.next_frame_number)
        || (is_new_salt && !slots.is_empty());
    let recovery = WalRecovery {
        records: records.into_iter().map(|(number, bytes)| WalRecord { number, bytes }).collect(),
        is_corrupt,
        has_torn_tail: newest_damaged_frame == Some(tail.next_frame_number),
    };
    let mut wal = Wal {
        directory: directory.clone(),
        options,
        salt,
        slots,
        slot_index: tail.slot_index,
        write_offset: tail.write_offset,
        next_frame_number: tail.next_frame_number.max(newest_damaged_frame.unwrap_or(0)),
        pending: Vec::new(),
        durable_record_number: tail.next_record_number,
        next_record_number: tail.next_record_number,
        released_before: tail.released_before,
        durable_released_before: tail.released_before,
        poison: PoisonFlag::default(),
    };
    while wal.slots.len() < options.preallocated_file_count {
        wal.add_slot()?;
    }
    Ok((wal, recovery))
}

/// Returns the checksum salt and whether it had to be generated.
fn load_salt(directory: &Directory) -> Result<(u64, bool), StorageError> {
    let (mut store, state) = StateStore::open(directory, SALT_NAME)?;
    if let Some(salt) = decode_salt(state) {
        return Ok((salt, false));
    }
    let salt = RandomState::new().hash_one(());
    store.write_state(&salt.to_le_bytes())?;
    Ok((salt, true))
}

fn decode_salt(state: StoredState) -> Option<u64> {
    let StoredState::Intact { payload, .. } = state else { return None };
    payload.try_into().ok().map(u64::from_le_bytes)
}
