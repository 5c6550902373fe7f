//! Creates the entries of a submission.

use crate::schedule::{SubmissionShape, create_zipf};
use crate::specification::{EntryKind, Workload};
use orbital_protocol::{Entry, Hash, NodeId};
use rand::rngs::SmallRng;
use rand::{Rng, RngExt};
use rand_distr::Distribution;
use rand_distr::weighted::WeightedIndex;
use std::sync::Arc;

/// Entries name satellites 1 to this number, whatever the size of the cluster's committee.
const SATELLITE_COUNT: usize = 31;

pub struct EntryFactory {
    workload: Arc<Workload>,
    satellites: WeightedIndex<f64>,
}

impl EntryFactory {
    pub fn new(workload: Arc<Workload>) -> Self {
        Self { satellites: create_zipf(SATELLITE_COUNT, workload.satellite_zipf), workload }
    }

    pub fn create_entries(&self, shape: SubmissionShape, rng: &mut SmallRng) -> Vec<Entry> {
        let mix = &self.workload.entries[shape.mix_index];
        let create_entry = |_| {
            let satellite = NodeId(self.satellites.sample(rng) as u16 + 1);
            let payload_bytes = rng.random_range(mix.payload_bytes[0]..=mix.payload_bytes[1]) as usize;
            match mix.kind {
                // A payload of a digest's size is the digest. Any other is a packet, of which the ledger logs the digest.
                EntryKind::Telemetry if payload_bytes == 32 => {
                    Entry::Telemetry { satellite, digest: Hash(rng.random()) }
                }
                EntryKind::Telemetry => {
                    Entry::Telemetry { satellite, digest: Hash::compute(&draw_bytes(rng, payload_bytes)) }
                }
                EntryKind::Command => Entry::CommandRecord { satellite, bytes: draw_bytes(rng, payload_bytes) },
                EntryKind::OperatorAction => Entry::OperatorAction { bytes: draw_bytes(rng, payload_bytes) },
            }
        };
        (0..shape.entry_count).map(create_entry).collect()
    }
}

fn draw_bytes(rng: &mut SmallRng, byte_count: usize) -> Vec<u8> {
    let mut bytes = vec![0; byte_count];
    rng.fill_bytes(&mut bytes);
    bytes
}

/// Lets the checker compare stored entries with submitted ones without keeping them in memory.
pub(crate) fn compute_checksum(entries: &[Entry]) -> u32 {
    crc32c::crc32c(&orbital_protocol::codec::encode(entries))
}
