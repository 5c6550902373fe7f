//! A log in plain vectors, with the recursive tree definition of RFC 6962 section 2.1.

use orbital_faulty_disk::FaultyDisk;
use orbital_fixtures::LogPeer;
use orbital_merkle::{compute_root, prove_inclusion, verify_inclusion};
use orbital_protocol::*;
use orbital_storage::{EntryLog, LogOptions, LogReader, LogRecord};
use orbital_transfer::{LogRequest, LogResponse, serve_tree_request};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sha2::{Digest, Sha256};
use std::collections::HashMap;

pub const LOG: LogId = LogId { center: NodeId(1001), epoch: 0 };

/// Small enough that a few thousand entries cross every boundary and leave every cache.
pub const OPTIONS: LogOptions = LogOptions {
    recent_leaf_count: 64,
    recent_record_bytes: 0,
    max_unwritten_bytes: 40_000,
    mark_bytes: 9_500,
    span_bytes: 12_000,
    segment_bytes: 32 << 10,
};

pub fn open_log(disk: &FaultyDisk) -> EntryLog {
    EntryLog::open(&disk.open_directory("/log"), LOG, OPTIONS).unwrap()
}

/// Returns a synced log that holds the records of `model`.
pub fn create_log(disk: &FaultyDisk, model: &Model) -> EntryLog {
    let mut log = open_log(disk);
    log.append_records(&model.records, b"", |_| true).unwrap();
    log.get_syncer().sync_log().unwrap();
    log
}

pub fn create_peer(model: &Model) -> HonestPeer {
    HonestPeer(create_log(&FaultyDisk::new(0), model).get_reader())
}

pub struct HonestPeer(pub LogReader);

impl LogPeer for HonestPeer {
    fn send_request(&mut self, request: &LogRequest) -> LogResponse {
        serve_tree_request(&self.0, request)
    }
}

#[derive(Clone)]
pub struct Model {
    pub records: Vec<LogRecord>,
    pub random: ChaCha8Rng,
}

impl Model {
    pub fn new(seed: u64) -> Self {
        Self { records: Vec::new(), random: ChaCha8Rng::seed_from_u64(seed) }
    }

    pub fn create_with_size(seed: u64, min_size: u64) -> Self {
        let mut model = Self::new(seed);
        model.grow_to_size(min_size);
        model
    }

    pub fn get_size(&self) -> u64 {
        self.records.last().map_or(0, |record| record.get_indexes().end)
    }

    pub fn grow_to_size(&mut self, min_size: u64) {
        while self.get_size() < min_size {
            self.generate_batch();
        }
    }

    /// Keeps the records that end at or before `size`.
    pub fn truncate_to_size(&mut self, size: u64) {
        self.records.retain(|record| record.get_indexes().end <= size);
    }

    /// Adds a random batch to the model and returns it.
    pub fn generate_batch(&mut self) -> (MissionTime, Vec<SignedSubmission>) {
        let time = self.records.last().map_or(MissionTime::ZERO, |record| record.time);
        let time = time.add_ms(self.random.random_range(0..3));
        let mut batch = Vec::new();
        for _ in 0..self.random.random_range(1..5) {
            let client = PrincipalId(self.random.random_range(1..200u32).ilog2());
            let sequence =
                self.records.iter().filter(|record| record.signed.submission.client == client).count() as u64;
            let max_entry_count = [1, 1, 1, 8, 8, 64, 64, 600][self.random.random_range(0..8)];
            let entries = (0..self.random.random_range(1..=max_entry_count)).map(|_| self.generate_entry()).collect();
            let signature = Ed25519Signature([self.random.random(); 64]);
            let signed = SignedSubmission {
                submission: Submission { log: LOG, client, sequence, stream: Default::default(), entries },
                signature,
            };
            self.records.push(LogRecord { first_index: self.get_size(), time, signed: signed.clone() });
            batch.push(signed);
        }
        (time, batch)
    }

    fn generate_entry(&mut self) -> Entry {
        match self.random.random_range(0..100) {
            0 => Entry::Closing,
            1 => Entry::OperatorAction { bytes: vec![self.random.random(); self.random.random_range(0..500)] },
            _ => Entry::Telemetry { satellite: NodeId(1), digest: Hash(self.random.random()) },
        }
    }

    pub fn list_leaves(&self) -> Vec<Leaf> {
        let mut leaves = Vec::new();
        for LogRecord { time, signed: SignedSubmission { submission, .. }, .. } in &self.records {
            let time = *time;
            let client = submission.client;
            let sequence = submission.sequence;
            let entries = submission.entries.iter().cloned().zip(0..);
            leaves.extend(entries.map(|(entry, position)| Leaf {
                time,
                client,
                sequence,
                stream_tag: 0,
                stream_id: None,
                position,
                entry,
            }));
        }
        leaves
    }

    pub fn compute_checkpoint(&self, size: u64) -> Checkpoint {
        Checkpoint { log: LOG, size, root: hash_tree(&self.list_leaves()[..size as usize]) }
    }

    /// Checks every kind of read against the model.
    pub fn assert_matches(&self, reader: &LogReader) {
        let leaves = self.list_leaves();
        let size = self.get_size();
        assert_eq!(reader.compute_checkpoint(), self.compute_checkpoint(size));
        let mut random = self.random.clone();
        for _ in 0..size.min(4) {
            let tree_size = random.random_range(1..=size);
            let root = hash_tree(&leaves[..tree_size as usize]);
            assert_eq!(compute_root(reader, tree_size).unwrap(), root);
            for index in (0..10).map(|_| random.random_range(0..tree_size)) {
                let leaf = reader.read_leaf(index).unwrap();
                assert_eq!(leaf, leaves[index as usize]);
                let proof = prove_inclusion(reader, index, tree_size).unwrap();
                verify_inclusion(leaf.compute_hash(), index, tree_size, &proof, root).unwrap();
            }
        }
        assert!(reader.read_leaf(size).is_err());

        let mut records: Vec<LogRecord> = Vec::new();
        while records.len() < self.records.len() {
            let chunk = reader.read_records(self.records[records.len()].first_index, 9000).unwrap();
            assert!(!chunk.is_empty());
            records.extend(chunk);
        }
        assert!(records == self.records);

        let mut next_sequences = HashMap::new();
        for record in &self.records {
            let Submission { client, sequence, .. } = record.signed.submission;
            assert!(reader.find_submission(client, sequence).unwrap().as_ref() == Some(record));
            next_sequences.insert(client, sequence + 1);
        }
        for (client, next_sequence) in next_sequences {
            assert_eq!(reader.get_next_sequence(client), next_sequence);
            assert_eq!(reader.find_submission(client, next_sequence).unwrap(), None);
        }

        let from_index = random.random_range(0..=size);
        let control_leaves = (0..).zip(leaves).filter(|(index, leaf)| *index >= from_index && leaf.entry.is_control());
        assert_eq!(reader.read_control_leaves(from_index, 20).unwrap(), Vec::from_iter(control_leaves.take(20)));
    }
}

fn hash_tree(leaves: &[Leaf]) -> Hash {
    let input = match leaves {
        [] => Vec::new(),
        [leaf] => [&[0][..], &codec::encode(leaf)].concat(),
        _ => {
            let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
            [&[1][..], &hash_tree(left).0, &hash_tree(right).0].concat()
        }
    };
    Hash(Sha256::digest(input).into())
}
