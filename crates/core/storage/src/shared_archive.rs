//! The alternative to [shards](crate::shards): one write-once copy of each old part for all validators of a center.
//!
//! The shared object is named after the hash of its block hashes. Each validator keeps those hashes in its own archive, and
//! deletes its full copy once it has read the shared object back. Only the server can enforce that nobody replaces that object.

use crate::archive::{ObjectStore, PART_BYTES};
use orbital_protocol::{Hash, codec};
use std::io;
use std::ops::Range;
use std::sync::Arc;

const BLOCK_BYTES: usize = 64 << 10;
/// A write-once object cannot be repaired, so a bad one is followed by another name.
const MAX_GENERATION_COUNT: u8 = 8;

/// A validator's archive, in which a pointer can stand for a part.
pub struct SharedArchive {
    pub own: Arc<dyn ObjectStore>,
    pub shared: Arc<dyn ObjectStore>,
}

impl SharedArchive {
    /// Replaces the own object `name`, whose content has been verified, by a pointer to the shared one.
    pub fn share_part(&self, name: &str, part: &[u8]) -> io::Result<()> {
        let hashes = Vec::from_iter(part.chunks(BLOCK_BYTES).map(Hash::compute));
        for generation in 0..MAX_GENERATION_COUNT {
            let shared_name = get_shared_name(&hashes, generation);
            let mut stored = self.shared.read_object(&shared_name, None)?;
            if stored.is_none() {
                self.shared.write_object(&shared_name, part.to_vec())?;
                stored = self.shared.read_object(&shared_name, None)?;
            }
            if stored.as_deref() == Some(part) {
                self.own.write_object(&get_pointer_name(name), codec::encode(&(generation, &hashes)))?;
                return self.own.delete_object(name);
            }
        }
        Err(io::Error::other(format!("every shared name of {name} holds other bytes")))
    }
}

impl ObjectStore for SharedArchive {
    fn get_location(&self) -> &str {
        self.own.get_location()
    }

    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Option<Vec<u8>>> {
        let Some(pointer) = self.own.read_object(&get_pointer_name(name), None)? else {
            return self.own.read_object(name, range);
        };
        let (generation, hashes): (u8, Vec<Hash>) = codec::decode(&pointer).map_err(io::Error::other)?;
        let Range { start, end } = range.unwrap_or(0..PART_BYTES);
        let blocks = start as usize / BLOCK_BYTES..(end as usize).div_ceil(BLOCK_BYTES);
        let block_range = (blocks.start * BLOCK_BYTES) as u64..(blocks.end * BLOCK_BYTES) as u64;
        let bytes = self.shared.read_object(&get_shared_name(&hashes, generation), Some(block_range))?;
        let is_intact =
            |bytes: &Vec<u8>| bytes.chunks(BLOCK_BYTES).map(Hash::compute).eq(hashes[blocks].iter().copied());
        Ok(bytes
            .filter(is_intact)
            .map(|bytes| bytes[start as usize % BLOCK_BYTES..][..(end - start) as usize].to_vec()))
    }

    fn write_object(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        self.own.write_object(name, bytes)
    }

    fn delete_object(&self, name: &str) -> io::Result<()> {
        self.own.delete_object(name)
    }
}

fn get_pointer_name(name: &str) -> String {
    format!("{name}.pointer")
}

fn get_shared_name(hashes: &[Hash], generation: u8) -> String {
    format!("{}-{generation}", Hash::compute(&codec::encode(&hashes)))
}
