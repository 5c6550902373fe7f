//! A bounded write-ahead log with group commit.
//!
//! One commit is one direct write and one `fdatasync` into a file whose blocks were written before, so the file
//! system has no metadata to journal. Frames carry their own numbers: a file is reused without a rename or an erase.

mod frame;
mod recovery;

pub use frame::{Frame, decode_frames};
pub use recovery::{WalRecord, WalRecovery};

use crate::directory::File;
use crate::disk::{Caching, PAGE_BYTES, PageBuffer};
use crate::error::PoisonFlag;
use crate::{Directory, StorageError};
use frame::{LENGTH_PREFIX_BYTES, encode_frame};

/// Zeros per write and sync. A larger sync delays the commits of other logs on the same disk.
const FILL_BYTES: usize = 512 << 10;

/// Size limits of a [`Wal`].
#[derive(Clone, Copy, Debug)]
pub struct WalOptions {
    /// Size of each file. A larger commit extends its file.
    pub file_bytes: u64,
    /// Files that exist from the start, filled with zeros. A commit into any other file is slower the first time.
    pub preallocated_file_count: usize,
    /// Files are added on demand until their total size reaches this value.
    pub max_bytes: u64,
    /// Limit on the records of one commit, and therefore on one record.
    pub max_commit_bytes: usize,
}

impl Default for WalOptions {
    fn default() -> Self {
        Self { file_bytes: 4 << 20, preallocated_file_count: 4, max_bytes: 256 << 20, max_commit_bytes: 64 << 20 }
    }
}

impl WalOptions {
    fn get_file_length(&self) -> u64 {
        self.file_bytes.next_multiple_of(PAGE_BYTES as u64)
    }
}

struct Slot {
    file: File,
    length: u64,
    /// Every record in the file has a lower number.
    end_record_number: u64,
}

/// The write-ahead log in one directory. Records are opaque and numbered consecutively.
pub struct Wal {
    directory: Directory,
    options: WalOptions,
    salt: u64,
    slots: Vec<Slot>,
    slot_index: usize,
    write_offset: u64,
    next_frame_number: u64,
    /// Length-prefixed records from `durable_record_number` to `next_record_number`.
    pending: Vec<u8>,
    durable_record_number: u64,
    next_record_number: u64,
    released_before: u64,
    /// A file is reused only below this value. Otherwise a torn first write into it would look like lost records.
    durable_released_before: u64,
    poison: PoisonFlag,
}

impl Wal {
    /// Opens or creates the log and returns its unreleased records, all of which are durable.
    pub fn open(directory: &Directory, options: WalOptions) -> Result<(Self, WalRecovery), StorageError> {
        recovery::recover_wal(directory, options)
    }

    /// Returns the intact unreleased records in `directory`, and writes nothing.
    pub fn read_records(directory: &Directory) -> Result<Vec<WalRecord>, StorageError> {
        recovery::read_records(directory)
    }

    /// Buffers a record and returns its number. It is durable after the next successful [`Self::commit_records`].
    pub fn append_record(&mut self, record: &[u8]) -> Result<u64, StorageError> {
        self.poison.check_usable(self.directory.get_path())?;
        let max_bytes = self.options.max_commit_bytes.min(u32::MAX as usize);
        let record_bytes = LENGTH_PREFIX_BYTES + record.len();
        if record_bytes > max_bytes {
            return Err(StorageError::RecordTooLarge { record_bytes, max_bytes });
        }
        if self.pending.len() + record_bytes > max_bytes {
            self.commit_records()?;
        }
        self.pending.extend_from_slice(&(record.len() as u32).to_le_bytes());
        self.pending.extend_from_slice(record);
        self.next_record_number += 1;
        Ok(self.next_record_number - 1)
    }

    /// Makes all buffered records durable, atomically, with one write and one sync.
    ///
    /// After a [retryable](StorageError::is_retryable) error the records stay buffered. After any other error the
    /// log refuses every call.
    pub fn commit_records(&mut self) -> Result<(), StorageError> {
        self.commit_copies(1)
    }

    /// Like [`Self::commit_records`], but the one write repeats the records in `copy_count` frames that share no page.
    /// Each copy has its own record numbers. If a power loss tears the write, the recovery may report corruption.
    pub fn commit_copies(&mut self, copy_count: u64) -> Result<(), StorageError> {
        assert!(copy_count > 0, "a commit needs a copy");
        self.poison.check_usable(self.directory.get_path())?;
        if self.pending.is_empty() {
            return Ok(());
        }
        let result = self.write_pending_records(copy_count);
        self.poison.record_result(result)
    }

    /// Declares that records with a number below `record_number` are no longer needed. Performs no I/O: the next
    /// commit persists the boundary, and until then a restart may return released records again.
    pub fn release_before(&mut self, record_number: u64) {
        self.released_before = self.released_before.max(record_number.min(self.durable_record_number));
    }

    /// Number of the next record to be appended.
    pub fn get_next_record_number(&self) -> u64 {
        self.next_record_number
    }

    /// Total size of the files that hold unreleased records.
    pub fn get_used_bytes(&self) -> u64 {
        self.slots.iter().filter(|slot| slot.end_record_number > self.released_before).map(|slot| slot.length).sum()
    }

    fn write_pending_records(&mut self, copy_count: u64) -> Result<(), StorageError> {
        // The last page of a file is reserved for a frame without records that persists the release boundary.
        let frame_bytes = (frame::HEADER_BYTES + self.pending.len()).next_multiple_of(PAGE_BYTES) as u64;
        let required_bytes = copy_count * frame_bytes + PAGE_BYTES as u64;
        if self.write_offset > 0 && self.write_offset + required_bytes > self.slots[self.slot_index].length {
            self.switch_slot()?;
        }
        self.write_frames(true, copy_count)?;
        assert!(self.durable_record_number >= self.next_record_number, "a commit leaves records unwritten");
        self.next_record_number = self.durable_record_number;
        self.pending.clear();
        Ok(())
    }

    fn write_frames(&mut self, has_records: bool, copy_count: u64) -> Result<(), StorageError> {
        let (payload, record_count) = match has_records {
            true => (&self.pending[..], self.next_record_number - self.durable_record_number),
            false => (&[][..], 0),
        };
        let encode_copy = |index: u64| {
            let first_record_number = self.durable_record_number + index * record_count;
            encode_frame(self.salt, self.next_frame_number + index, first_record_number, self.released_before, payload)
        };
        let mut frames = encode_copy(0);
        for index in 1..copy_count {
            frames = PageBuffer::from_slices(&[&frames, &encode_copy(index)]);
        }
        let end_record_number = self.durable_record_number + copy_count * record_count;
        let slot = &mut self.slots[self.slot_index];
        slot.file.write_at(self.write_offset, &frames)?;
        slot.file.sync_data()?;
        self.write_offset += frames.len() as u64;
        slot.length = slot.length.max(self.write_offset);
        slot.end_record_number = end_record_number;
        self.next_frame_number += copy_count;
        self.durable_record_number = end_record_number;
        self.durable_released_before = self.released_before;
        Ok(())
    }

    fn switch_slot(&mut self) -> Result<(), StorageError> {
        if self.find_free_slot(self.durable_released_before).is_none()
            && self.find_free_slot(self.released_before).is_some()
        {
            self.write_frames(false, 1)?;
        }
        self.slot_index = match self.find_free_slot(self.durable_released_before) {
            Some(slot_index) => slot_index,
            None => self.add_slot()?,
        };
        let end_record_number = self.slots[self.slot_index].end_record_number;
        assert!(
            end_record_number <= self.durable_released_before,
            "the file to overwrite holds unreleased records below {end_record_number}"
        );
        self.write_offset = 0;
        Ok(())
    }

    /// The current file is never free: it holds the newest frame, from which recovery takes the record numbers.
    fn find_free_slot(&self, released_before: u64) -> Option<usize> {
        (0..self.slots.len())
            .find(|&index| index != self.slot_index && self.slots[index].end_record_number <= released_before)
    }

    /// Only the first files are filled with zeros. A later one grows by its first commits, each of which then also
    /// syncs the file's size; filling it at once would stall one commit for tens of milliseconds.
    fn add_slot(&mut self) -> Result<usize, StorageError> {
        let length = self.options.get_file_length();
        let used_bytes = self.slots.iter().map(|slot| slot.length).sum::<u64>();
        let is_preallocated = self.slots.len() < self.options.preallocated_file_count;
        if !is_preallocated && used_bytes + length > self.options.max_bytes {
            return Err(StorageError::WalFull { used_bytes, max_bytes: self.options.max_bytes });
        }
        let name = get_slot_name(self.slots.len());
        let file = self.directory.create_file(&name, Caching::Direct)?;
        if is_preallocated {
            for offset in (0..length).step_by(FILL_BYTES) {
                if let Err(error) = file.write_at(offset, &vec![0; FILL_BYTES.min((length - offset) as usize)]) {
                    self.directory.remove_file(&name)?;
                    return Err(error);
                }
                file.sync_data()?;
            }
        }
        self.directory.sync_names()?;
        self.slots.push(Slot { file, length, end_record_number: 0 });
        Ok(self.slots.len() - 1)
    }
}

fn get_slot_name(slot_index: usize) -> String {
    format!("wal-{slot_index:04}")
}
