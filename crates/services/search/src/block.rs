//! The file of one full block.
//!
//! A fixed-size header locates checksummed sections, so that a query reads only those it needs: the distinct keys, the
//! times, 256 buckets of offsets by key, and 256 buckets of offsets by digest. After them can follow the checksummed root
//! of the tree that ends with the block. The header's checksum also covers the [`BlockId`], which the file does not hold,
//! so a block of another fleet, log or position reads as corrupt.

use crate::{
    SearchError,
    filter::{Filter, Key, Row},
};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{Hash, MissionTime, codec};
use std::{
    collections::BTreeMap,
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

/// Version 1 has the same layout, and no [`BlockId`] in its checksum.
const FORMAT_VERSION: u8 = 2;
const BUCKET_COUNT: usize = 256;
const KEY_SECTION: usize = 0;
const TIME_SECTION: usize = 1;
const FIRST_POSTING_SECTION: usize = 2;
const FIRST_DIGEST_SECTION: usize = FIRST_POSTING_SECTION + BUCKET_COUNT;
const SECTION_COUNT: usize = FIRST_DIGEST_SECTION + BUCKET_COUNT;
const CHECKSUM_BYTES: usize = 4;
/// The version, three `u64` fields, the section table and the checksum.
const HEADER_BYTES: usize = 1 + 24 + 4 * (SECTION_COUNT + 1) + CHECKSUM_BYTES;

#[derive(Clone, Copy, BorshSerialize)]
pub(crate) struct BlockId {
    /// Identifies the fleet and the log.
    pub log_hash: Hash,
    pub first_index: u64,
}

impl BlockId {
    fn compute_checksum_seed(&self) -> u32 {
        crc32c::crc32c(&codec::encode(self))
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    summary: BlockSummary,
    /// Section `i` lies between elements `i` and `i + 1`, counted from the header's end.
    section_bounds: [u32; SECTION_COUNT + 1],
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockSummary {
    pub first_time: MissionTime,
    pub last_time: MissionTime,
    /// The entries of the log below this index were root-final when the block was written.
    pub final_size: u64,
}

/// Writes the block without a sync: checksums expose a torn file, and the log replaces it.
pub(crate) fn write_block(
    path: &Path,
    id: BlockId,
    rows: &[Row],
    final_size: u64,
    root: Option<Hash>,
) -> Result<(), SearchError> {
    let mut offsets_by_key = BTreeMap::<Key, Vec<u32>>::new();
    let mut times = Vec::<(u32, MissionTime)>::new();
    let mut digest_buckets = vec![Vec::<(u32, u32)>::new(); BUCKET_COUNT];
    for (row, offset) in rows.iter().zip(0..) {
        offsets_by_key.entry(row.key).or_default().push(offset);
        if times.last().is_none_or(|(_, time)| *time != row.time) {
            times.push((offset, row.time));
        }
        if let Some(fingerprint) = row.fingerprint {
            digest_buckets[usize::from(fingerprint.bucket)].push((fingerprint.tag, offset));
        }
    }
    let (keys, postings): (Vec<_>, Vec<_>) = offsets_by_key.into_iter().unzip();
    let mut sections = vec![codec::encode(&keys), codec::encode(&times)];
    sections.extend(
        (0..BUCKET_COUNT)
            .map(|bucket| codec::encode(&postings.iter().skip(bucket).step_by(BUCKET_COUNT).collect::<Vec<_>>())),
    );
    sections.extend(digest_buckets.iter().map(codec::encode));

    let summary = BlockSummary { first_time: rows[0].time, last_time: rows[rows.len() - 1].time, final_size };
    let mut header = Header { summary, section_bounds: [0; _] };
    let mut body = Vec::new();
    for (section, end) in sections.into_iter().zip(&mut header.section_bounds[1..]) {
        body.extend(append_checksum(section));
        *end = body.len().try_into().expect("a block is smaller than 4 GiB");
    }
    body.extend(root.into_iter().flat_map(|root| append_checksum(root.0.into())));
    let mut bytes = codec::encode_versioned(FORMAT_VERSION, &header);
    bytes.extend(crc32c::crc32c_append(id.compute_checksum_seed(), &bytes).to_le_bytes());
    bytes.extend(body);
    // The directory holds only derived data, so an operator may have deleted it.
    let result = path.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| fs::write(path, bytes));
    result.map_err(|cause| SearchError::Io { path: path.into(), cause })
}

pub(crate) fn append_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
    bytes
}

pub(crate) struct BlockReader {
    file: BlockFile,
    header: Header,
}

impl BlockReader {
    pub fn open(path: PathBuf, id: BlockId) -> Result<Self, SearchError> {
        let first_index = id.first_index;
        let file = File::open(&path).map_err(|cause| match cause.kind() {
            std::io::ErrorKind::NotFound => SearchError::CorruptBlock { path: path.clone(), first_index },
            _ => SearchError::Io { path: path.clone(), cause },
        })?;
        let file = BlockFile { file, path, first_index };
        let bytes = file.read_bytes(0, HEADER_BYTES)?;
        let (version, seed) = if bytes[0] == 1 { (1, 0) } else { (FORMAT_VERSION, id.compute_checksum_seed()) };
        let bytes = file.remove_checksum(bytes, seed)?;
        let header = codec::decode_versioned(version, &bytes).map_err(|_| file.create_corruption_error())?;
        Ok(Self { file, header })
    }

    pub fn get_summary(&self) -> BlockSummary {
        self.header.summary
    }

    /// Returns `None` if the block was written without a root, or that part is damaged.
    pub fn read_root(&self) -> Option<Hash> {
        let position = HEADER_BYTES + self.header.section_bounds[SECTION_COUNT] as usize;
        codec::decode(&self.file.read_checked(position, size_of::<Hash>() + CHECKSUM_BYTES).ok()?).ok()
    }

    /// Returns the offsets of the matching entries, in ascending order.
    pub fn find_offsets(&self, filter: &Filter) -> Result<Vec<u32>, SearchError> {
        let BlockSummary { first_time, last_time, .. } = self.header.summary;
        if !filter.overlaps_times(first_time, last_time) {
            return Ok(Vec::new());
        }
        let mut offsets = match filter.get_fingerprint() {
            None => self.read_postings(filter)?,
            Some(fingerprint) => {
                let bucket: Vec<(u32, u32)> =
                    self.read_section(FIRST_DIGEST_SECTION + usize::from(fingerprint.bucket))?;
                let mut offsets: Vec<_> =
                    bucket.iter().filter(|(tag, _)| *tag == fingerprint.tag).map(|(_, offset)| *offset).collect();
                if !offsets.is_empty() {
                    let postings = self.read_postings(filter)?;
                    offsets.retain(|offset| postings.binary_search(offset).is_ok());
                }
                offsets
            }
        };
        if !offsets.is_empty() && (filter.from_time.is_some() || filter.to_time.is_some()) {
            let times: Vec<(u32, MissionTime)> = self.read_section(TIME_SECTION)?;
            let find_first_offset =
                |time| times.get(times.partition_point(|run| run.1 < time)).map_or(u32::MAX, |run| run.0);
            let range =
                filter.from_time.map_or(0, find_first_offset)..filter.to_time.map_or(u32::MAX, find_first_offset);
            offsets.retain(|offset| range.contains(offset));
        }
        Ok(offsets)
    }

    fn read_postings(&self, filter: &Filter) -> Result<Vec<u32>, SearchError> {
        let mut positions_by_bucket = BTreeMap::<usize, Vec<usize>>::new();
        for (key_index, _) in
            self.read_section::<Vec<Key>>(KEY_SECTION)?.iter().enumerate().filter(|(_, key)| filter.matches_key(key))
        {
            positions_by_bucket.entry(key_index % BUCKET_COUNT).or_default().push(key_index / BUCKET_COUNT);
        }
        let mut offsets = Vec::new();
        for (bucket, positions) in positions_by_bucket {
            let postings: Vec<Vec<u32>> = self.read_section(FIRST_POSTING_SECTION + bucket)?;
            offsets.extend(positions.iter().filter_map(|position| postings.get(*position)).flatten());
        }
        offsets.sort_unstable();
        Ok(offsets)
    }

    fn read_section<T: BorshDeserialize>(&self, section: usize) -> Result<T, SearchError> {
        let [start, end] = [section, section + 1].map(|bound| self.header.section_bounds[bound] as usize);
        let bytes = self.file.read_checked(HEADER_BYTES + start, end.saturating_sub(start))?;
        codec::decode(&bytes).map_err(|_| self.file.create_corruption_error())
    }
}

struct BlockFile {
    file: File,
    path: PathBuf,
    first_index: u64,
}

impl BlockFile {
    /// Reads `length` bytes that end with their checksum, and returns the rest.
    fn read_checked(&self, position: usize, length: usize) -> Result<Vec<u8>, SearchError> {
        self.remove_checksum(self.read_bytes(position, length)?, 0)
    }

    fn read_bytes(&self, position: usize, length: usize) -> Result<Vec<u8>, SearchError> {
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, position as u64).map_err(|cause| match cause.kind() {
            std::io::ErrorKind::UnexpectedEof => self.create_corruption_error(),
            _ => SearchError::Io { path: self.path.clone(), cause },
        })?;
        Ok(bytes)
    }

    fn remove_checksum(&self, mut bytes: Vec<u8>, seed: u32) -> Result<Vec<u8>, SearchError> {
        let checksum = bytes.split_off(bytes.len().saturating_sub(CHECKSUM_BYTES));
        let is_intact = checksum == crc32c::crc32c_append(seed, &bytes).to_le_bytes();
        if is_intact { Ok(bytes) } else { Err(self.create_corruption_error()) }
    }

    fn create_corruption_error(&self) -> SearchError {
        SearchError::CorruptBlock { path: self.path.clone(), first_index: self.first_index }
    }
}
