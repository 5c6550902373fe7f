//! The entries that have left the write-ahead log, in two identical files per segment.
//!
//! A segment is named after its first entry's number, and is a sequence of chunks:
//! `offset: u32 | length: u32 | crc32c: u32 | payload`. A reader resynchronizes after damage at the next header that
//! holds its own offset.

use super::{FORMAT_VERSION, OutboxError};
use orbital_protocol::{Entry, codec};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const COPY_EXTENSIONS: [&str; 2] = ["entries", "entries-copy"];
const HEADER_BYTES: usize = 12;
/// Damage to both copies of a chunk loses at most this many entries.
const MAX_CHUNK_ENTRY_COUNT: usize = 1024;

/// Runs of entries, by the number of their first one.
pub(super) type Chunks = BTreeMap<u64, Vec<Entry>>;

fn list_paths(directory: &Path, first_number: u64) -> [PathBuf; 2] {
    COPY_EXTENSIONS.map(|extension| directory.join(format!("{first_number:020}.{extension}")))
}

/// Returns the size of both files of each segment, by its first number.
pub(super) fn list_segments(directory: &Path) -> io::Result<BTreeMap<u64, u64>> {
    let mut segments = BTreeMap::new();
    for child in fs::read_dir(directory)? {
        let child = child?;
        if let Some((stem, extension)) = child.file_name().to_string_lossy().split_once('.')
            && COPY_EXTENSIONS.contains(&extension)
            && let Ok(first_number) = stem.parse()
        {
            *segments.entry(first_number).or_default() += child.metadata()?.len();
        }
    }
    Ok(segments)
}

pub(super) fn remove_segment(directory: &Path, first_number: u64) -> io::Result<()> {
    list_paths(directory, first_number).iter().try_for_each(|path| match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    })
}

/// Returns the chunks that are intact in either copy. Fails only if a copy cannot be read and the other one is damaged
/// or cannot be read either.
pub(super) fn read_segment(directory: &Path, first_number: u64) -> Result<Chunks, OutboxError> {
    let mut chunks = Chunks::new();
    let mut read_error = None;
    let mut has_intact_copy = false;
    for path in list_paths(directory, first_number) {
        match fs::read(&path) {
            Ok(bytes) => has_intact_copy |= decode_chunks(&path, &bytes, &mut chunks)?,
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => read_error = Some(OutboxError::from_cause(&path, error)),
        }
    }
    match read_error {
        Some(error) if !has_intact_copy => Err(error),
        _ => Ok(chunks),
    }
}

/// Adds the intact chunks of `bytes` to `chunks`, and returns whether all were intact.
fn decode_chunks(path: &Path, bytes: &[u8], chunks: &mut Chunks) -> Result<bool, OutboxError> {
    let mut offset = 0;
    let mut is_intact = true;
    while offset < bytes.len() {
        let Some(payload) = find_payload(bytes, offset) else {
            is_intact = false;
            offset += 1;
            continue;
        };
        let (first_number, entries) =
            codec::decode_versioned(FORMAT_VERSION, payload).map_err(|error| OutboxError::from_cause(path, error))?;
        chunks.insert(first_number, entries);
        offset += HEADER_BYTES + payload.len();
    }
    Ok(is_intact)
}

fn find_payload(bytes: &[u8], offset: usize) -> Option<&[u8]> {
    let (header, rest) = bytes[offset..].split_at_checked(HEADER_BYTES)?;
    let [own_offset, length, checksum]: [u32; 3] = codec::decode(header).ok()?;
    let payload = rest.get(..length as usize)?;
    (own_offset as usize == offset && length > 0 && crc32c::crc32c(payload) == checksum).then_some(payload)
}

/// Appends to one segment. A restart begins a new one, so a torn write is never continued.
pub(super) struct SegmentWriter {
    pub first_number: u64,
    files: Vec<File>,
    length: u64,
}

impl SegmentWriter {
    pub fn create_segment(directory: &Path, first_number: u64) -> io::Result<Self> {
        let files = list_paths(directory, first_number).iter().map(File::create).collect::<io::Result<_>>()?;
        File::open(directory)?.sync_all()?;
        Ok(Self { first_number, files, length: 0 })
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.length * self.files.len() as u64
    }

    /// Appends and syncs `entries`. The call may be repeated after [`io::ErrorKind::StorageFull`].
    pub fn append_entries(&mut self, first_number: u64, entries: &[Entry]) -> io::Result<()> {
        let mut bytes = Vec::new();
        let numbers = (first_number..).step_by(MAX_CHUNK_ENTRY_COUNT);
        for chunk in numbers.zip(entries.chunks(MAX_CHUNK_ENTRY_COUNT)) {
            let payload = codec::encode_versioned(FORMAT_VERSION, &chunk);
            let offset = u32::try_from(self.length + bytes.len() as u64).expect("a segment is smaller than 4 GiB");
            bytes.extend(codec::encode(&[offset, payload.len() as u32, crc32c::crc32c(&payload)]));
            bytes.extend(payload);
        }
        for file in &self.files {
            file.write_all_at(&bytes, self.length)?;
            file.sync_data()?;
        }
        self.length += bytes.len() as u64;
        Ok(())
    }
}
