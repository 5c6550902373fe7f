//! Erasure coding across a *group*: the archives of one center's validators.
//!
//! `epoch-E/shard-N` replaces `epoch-E/records-N` in each archive, and any three of seven shards rebuild that part. A
//! validator writes only its own archive, and believes a block of another one only if it has the hash in its own header.
//! Without its own header, it takes one that more archives hold than can be faulty.

mod code;
mod locations;

pub(crate) use code::ShardHeader;
pub(crate) use locations::{find_relative_location, resolve_location};

use crate::archive::{ObjectStore, PART_BYTES};
use code::{ROW_COUNT, ShardCode};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

/// A smaller group would tolerate no fault.
pub const MIN_GROUP_SIZE: usize = 4;

/// The archives of a center, in the order of their shards.
#[derive(Clone)]
pub struct ArchiveGroup {
    members: Vec<Arc<dyn ObjectStore>>,
    /// `None` if the own archive keeps full copies, and only reads the group.
    own_index: Option<usize>,
}

/// The shards of one part.
pub(crate) struct PartShards<'a> {
    group: &'a ArchiveGroup,
    code: ShardCode,
    name: String,
    part_number: u64,
    /// The first failed request. It explains a read without a result.
    error: Option<io::Error>,
    started_at: Instant,
}

/// The headers in the other archives of the group.
pub(crate) struct PeerHeaders {
    code: ShardCode,
    headers: Vec<ShardHeader>,
}

impl ArchiveGroup {
    /// Returns `None` for fewer than [`MIN_GROUP_SIZE`] members, or an `own_index` beyond them.
    pub fn new(members: Vec<Arc<dyn ObjectStore>>, own_index: Option<usize>) -> Option<Self> {
        let is_valid = members.len() >= MIN_GROUP_SIZE && own_index.is_none_or(|index| index < members.len());
        is_valid.then_some(Self { members, own_index })
    }

    pub(crate) fn get_own_index(&self) -> Option<usize> {
        self.own_index
    }

    pub(crate) fn list_locations(&self) -> impl Iterator<Item = &str> {
        self.members.iter().map(|member| member.get_location())
    }

    /// Returns the size of a shard's object.
    pub(crate) fn get_shard_bytes(&self) -> u64 {
        ShardCode { shard_count: self.members.len() }.locate_rows(&(0..ROW_COUNT)).end
    }

    pub(crate) fn get_shards(&self, name: String, part_number: u64) -> PartShards<'_> {
        let code = ShardCode { shard_count: self.members.len() };
        PartShards { group: self, code, name, part_number, error: None, started_at: Instant::now() }
    }
}

impl PartShards<'_> {
    /// Returns the error of a failed request to any archive.
    pub fn take_error(&mut self) -> Option<io::Error> {
        self.error.take()
    }

    pub fn read_own_header(&mut self) -> Option<ShardHeader> {
        self.read_header(self.group.own_index?)
    }

    /// An archive that fails counts as one without the shard.
    pub fn read_peer_headers(&mut self) -> PeerHeaders {
        self.read_headers_since(Instant::now())
    }

    /// Like [`Self::read_peer_headers`], within the timeout of the first request.
    pub fn read_peer_headers_after_failure(&mut self) -> PeerHeaders {
        self.read_headers_since(self.started_at)
    }

    fn read_headers_since(&mut self, started_at: Instant) -> PeerHeaders {
        let (group, name, range) = (self.group, &self.name, &(0..self.code.get_header_bytes() as u64));
        let peer_indexes = (0..self.code.shard_count).filter(|index| Some(*index) != group.own_index);
        let results = std::thread::scope(|scope| {
            let start_request = |index: usize| {
                scope.spawn(move || (index, group.members[index].read_object_since(name, range.clone(), started_at)))
            };
            let requests = Vec::from_iter(peer_indexes.map(start_request));
            Vec::from_iter(requests.into_iter().map(|request| request.join().expect("a request does not panic")))
        });
        let (code, part_number) = (self.code, self.part_number);
        let decode_header = |(index, result)| code.decode_header(part_number, &self.unwrap_bytes(index, result));
        PeerHeaders { code, headers: results.into_iter().filter_map(decode_header).collect() }
    }

    /// Downloads the own shard, and returns its header if the shard is intact.
    pub fn verify_own_shard(&self) -> io::Result<Option<ShardHeader>> {
        let (own_index, objects) = self.get_own_archive();
        let object = objects.read_object(&self.name, None)?.unwrap_or_default();
        Ok(self.code.verify_shard(self.part_number, &object, own_index))
    }

    /// Returns whether the shards of `part` have `header`.
    pub fn has_header(&self, part: &[u8], header: &ShardHeader) -> bool {
        part.len() as u64 == PART_BYTES
            && self.code.decode_header(self.part_number, &self.code.encode_shard(self.part_number, part, 0)).as_ref()
                == Some(header)
    }

    /// Writes the own shard of `part`, unless `stored` is its header. Returns that header once the archive returns the shard.
    pub fn write_own_shard(&self, part: &[u8], stored: Option<ShardHeader>) -> io::Result<ShardHeader> {
        let (own_index, objects) = self.get_own_archive();
        let object = self.code.encode_shard(self.part_number, part, own_index);
        let header = self.code.decode_header(self.part_number, &object).expect("the object starts with its header");
        if stored.as_ref() != Some(&header) {
            objects.write_object(&self.name, object)?;
            if self.verify_own_shard()?.as_ref() != Some(&header) {
                return Err(io::Error::other("the archive returns other bytes than were uploaded"));
            }
        }
        Ok(header)
    }

    /// Returns `range` of the part, or `None` if too few shards match `header`.
    pub fn read_range(&mut self, header: &ShardHeader, range: Range<u64>) -> Option<Vec<u8>> {
        let block_bytes = self.code.get_block_bytes();
        let (start, end) = (range.start as usize, range.end as usize);
        let mut block_numbers = start / block_bytes..end.div_ceil(block_bytes);
        let mut bytes = Vec::with_capacity(block_numbers.len() * block_bytes);
        while !block_numbers.is_empty() {
            let first_row = block_numbers.start % ROW_COUNT;
            let rows = first_row..ROW_COUNT.min(first_row + block_numbers.len());
            let blocks = self.read_data_blocks(header, block_numbers.start / ROW_COUNT, &rows)?;
            blocks.iter().for_each(|block| bytes.extend_from_slice(block));
            block_numbers.start += rows.len();
        }
        bytes.drain(..bytes.len().min(start % block_bytes));
        bytes.truncate(end - start);
        Some(bytes)
    }

    fn read_data_blocks(
        &mut self,
        header: &ShardHeader,
        shard_index: usize,
        rows: &Range<usize>,
    ) -> Option<Vec<Vec<u8>>> {
        let mut blocks = self.read_blocks(header, shard_index, rows);
        let mut code_words = vec![Vec::new(); rows.len()];
        // Each reader starts at its own archive, so that the others share the load of a lost one.
        let first_index = self.group.own_index.unwrap_or(0);
        let shard_count = self.code.shard_count;
        let mut other_indexes = (first_index..first_index + shard_count).map(|index| index % shard_count);
        while blocks.contains(&None) {
            let other_index = other_indexes.find(|index| *index != shard_index)?;
            let other_blocks = self.read_blocks(header, other_index, rows);
            for ((block, code_word), other_block) in blocks.iter_mut().zip(&mut code_words).zip(other_blocks) {
                code_word.extend(other_block.filter(|_| block.is_none()).map(|bytes| (other_index, bytes)));
                if block.is_none() && code_word.len() == self.code.get_data_count() {
                    *block = Some(self.code.decode_block(shard_index, code_word));
                }
            }
        }
        blocks.into_iter().collect()
    }

    /// Returns one item per row: its block, if that matches `header`.
    fn read_blocks(&mut self, header: &ShardHeader, shard_index: usize, rows: &Range<usize>) -> Vec<Option<Vec<u8>>> {
        let bytes = self.read_bytes(shard_index, self.code.locate_rows(rows));
        let mut blocks = bytes.chunks_exact(self.code.get_block_bytes());
        let verify_block = |row| Some(blocks.next().filter(|block| header.has_block(shard_index, row, block))?.into());
        rows.clone().map(verify_block).collect()
    }

    fn read_header(&mut self, shard_index: usize) -> Option<ShardHeader> {
        let bytes = self.read_bytes(shard_index, 0..self.code.get_header_bytes() as u64);
        self.code.decode_header(self.part_number, &bytes)
    }

    fn read_bytes(&mut self, shard_index: usize, range: Range<u64>) -> Vec<u8> {
        self.unwrap_bytes(shard_index, self.group.members[shard_index].read_object(&self.name, Some(range)))
    }

    fn unwrap_bytes(&mut self, shard_index: usize, result: io::Result<Option<Vec<u8>>>) -> Vec<u8> {
        let member = &self.group.members[shard_index];
        result.map(Option::unwrap_or_default).unwrap_or_else(|error| {
            self.error.get_or_insert(io::Error::new(error.kind(), format!("{}: {error}", member.get_location())));
            Vec::new()
        })
    }

    fn get_own_archive(&self) -> (usize, &dyn ObjectStore) {
        let own_index = self.group.own_index.expect("only a member of the group stores a shard");
        (own_index, &*self.group.members[own_index])
    }
}

impl PeerHeaders {
    pub fn is_empty(&self) -> bool {
        self.headers.is_empty()
    }

    /// Returns the most frequent header, if an honest validator has written it.
    pub fn find_trusted_header(&self) -> Option<&ShardHeader> {
        let header = self.headers.iter().max_by_key(|header| self.count_holders(header))?;
        (self.count_holders(header) > self.code.get_fault_count()).then_some(header)
    }

    /// Returns whether the part survives as many lost archives without the own full copy as the code allows: every archive has
    /// a shard, and a quorum has those of `own_header`. An archive with another header keeps its full copy.
    pub fn replaces_full_copy(&self, own_header: &ShardHeader) -> bool {
        self.headers.len() + 1 == self.code.shard_count
            && self.count_holders(own_header) + 1 >= self.code.get_quorum_size()
    }

    /// Returns whether so many archives hold other headers that `own_header` can get no quorum.
    pub fn excludes_quorum(&self, own_header: &ShardHeader) -> bool {
        self.headers.len() - self.count_holders(own_header) > self.code.get_fault_count()
    }

    fn count_holders(&self, header: &ShardHeader) -> usize {
        self.headers.iter().filter(|other| *other == header).count()
    }
}
