//! The disk of a satellite or gateway, in memory.

use orbital_relay::{RecordName, RecordValue, Records, Write, apply_writes};
use orbital_storage::{StateCopies, StoredState};
use rand::RngExt;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;

/// The bytes of a record in the format of a real data directory.
#[derive(Clone)]
enum EncodedRecord {
    Store(StateCopies),
    Blob(Vec<u8>),
}

/// Records are encoded only when they are damaged or read, since most are overwritten first.
#[derive(Clone, Default)]
pub(crate) struct RecordDisk {
    records: BTreeMap<RecordName, RecordValue>,
    damaged: BTreeMap<RecordName, EncodedRecord>,
}

impl RecordDisk {
    pub fn apply_writes(&mut self, writes: Vec<Write>) {
        self.damaged.retain(|name, _| writes.iter().all(|write| write.name != *name));
        apply_writes(&mut self.records, writes);
    }

    /// Returns what a start reads, after the repair of damaged copies.
    pub fn read_records(&mut self) -> Records {
        let mut records = Records::from(&self.records);
        for (&name, damaged) in &mut self.damaged {
            match damaged {
                EncodedRecord::Blob(bytes) => records.0.insert(name, bytes.clone()),
                EncodedRecord::Store(copies) => match copies.load_state() {
                    StoredState::Intact { payload, .. } => records.0.insert(name, payload),
                    StoredState::Empty | StoredState::Corrupt => records.0.remove(&name),
                },
            };
        }
        records
    }

    /// Flips a random bit of a random record.
    pub fn flip_bit(&mut self, random: &mut ChaCha8Rng) {
        let Some((&name, value)) = self.records.iter().choose(random) else { return };
        match self.damaged.entry(name).or_insert_with(|| encode_record(name, value)) {
            EncodedRecord::Store(copies) => copies.flip_bit(random.random_range(0..copies.get_bit_count())),
            EncodedRecord::Blob(bytes) => {
                let bit_index = random.random_range(0..bytes.len() * 8);
                bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            }
        }
    }

    /// Returns the size of the files, with every copy.
    pub fn count_bytes(&self) -> u64 {
        let count_record = |(&name, value)| match encode_record(name, value) {
            EncodedRecord::Store(copies) => copies.get_bit_count() / 8,
            EncodedRecord::Blob(bytes) => bytes.len() as u64,
        };
        self.records.iter().map(count_record).sum()
    }
}

fn encode_record(name: RecordName, value: &RecordValue) -> EncodedRecord {
    if matches!(name, RecordName::Blob(_)) {
        return EncodedRecord::Blob(value.encode_value());
    }
    let mut copies = StateCopies::default();
    copies.write_state(&value.encode_value());
    EncodedRecord::Store(copies)
}
