use super::model::*;
use orbital_faulty_disk::FaultyDisk;
use orbital_merkle::{RangeProof, prove_inclusion, verify_inclusion};
use orbital_protocol::*;
use orbital_storage::{Directory, EntryLog, LogOptions, LogReader, LogRecord, RecordError, StorageError};
use std::sync::atomic::{AtomicBool, Ordering};

fn create_submission(client: u32, sequence: u64, entry_count: usize) -> SignedSubmission {
    let entries = vec![Entry::Telemetry { satellite: NodeId(1), digest: Hash([sequence as u8; 32]) }; entry_count];
    let submission =
        Submission { log: LOG, client: PrincipalId(client), sequence, stream: Default::default(), entries };
    SignedSubmission { submission, signature: Ed25519Signature([1; 64]) }
}

fn count_stored_bytes(disk: &FaultyDisk) -> usize {
    disk.read_files().values().map(Vec::len).sum()
}

#[test]
fn match_independent_tree_across_restarts_on_real_files() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = Directory::open(temporary.path()).unwrap();
    let mut model = Model::new(1);
    for _restart in 0..4 {
        let mut log = EntryLog::open(&directory, LOG, OPTIONS).unwrap();
        model.assert_matches(&log.get_reader());
        for _ in 0..25 {
            let previous_size = model.get_size();
            let previous_count = model.records.len();
            let (time, batch) = model.generate_batch();
            let appended = log.append_batch(time, &batch, b"").unwrap();
            assert_eq!(appended.checkpoint, model.compute_checkpoint(model.get_size()));
            let first_indexes = model.records[previous_count..].iter().map(|record| record.first_index);
            assert_eq!(appended.first_indexes, Vec::from_iter(first_indexes));
            assert_eq!(appended.control_leaves, log.get_reader().read_control_leaves(previous_size, 9999).unwrap());
        }
        model.assert_matches(&log.get_reader());
        log.get_syncer().sync_log().unwrap();
    }
    model.assert_matches(&LogReader::open_read_only(&directory).unwrap().unwrap());
}

#[test]
fn store_same_bytes_whatever_the_batching() {
    let batched_disk = FaultyDisk::new(0);
    let bulk_disk = FaultyDisk::new(0);
    let mut model = Model::new(2);
    let mut log = open_log(&batched_disk);
    for _ in 0..40 {
        let (time, batch) = model.generate_batch();
        log.append_batch(time, &batch, b"").unwrap();
    }
    log.get_syncer().sync_log().unwrap();
    create_log(&bulk_disk, &model);
    assert!(batched_disk.read_files() == bulk_disk.read_files());
}

#[test]
fn keep_known_disk_format() {
    let disk = FaultyDisk::new(0);
    let mut log = open_log(&disk);
    let mut batch = Vec::from_iter((0..6).map(|sequence| create_submission(7, sequence, 100)));
    batch.push(SignedSubmission::create_closing(LOG));
    log.append_batch(MissionTime(5), &batch, b"marker").unwrap();
    log.get_syncer().sync_log().unwrap();
    let digest = Hash::compute(&Vec::from_iter(disk.read_files().into_values().flatten()));
    assert_eq!(digest.to_string(), "647b7ea7d6f8a5e3bc961ad4bf5b3cbae3f8c550f36bb6d9ce2d750a3077e21a");
}

#[test]
fn reject_invalid_batch_without_change() {
    let mut log = open_log(&FaultyDisk::new(0));
    let before = log.append_batch(MissionTime(10), &[create_submission(1, 0, 3)], b"kept").unwrap().checkpoint;
    let mut foreign = create_submission(2, 0, 1);
    foreign.submission.log.epoch = 1;
    let client = PrincipalId(1);
    let previous_time = MissionTime(10);
    let cases = [
        (10, create_submission(1, 1, 1), RecordError::WrongSequence { client, sequence: 1, expected_sequence: 2 }),
        (10, create_submission(1, 3, 1), RecordError::WrongSequence { client, sequence: 3, expected_sequence: 2 }),
        (10, create_submission(2, 0, 0), RecordError::InvalidSize { entry_count: 0, encoded_bytes: 22 }),
        (10, foreign.clone(), RecordError::WrongLog { log: foreign.submission.log, expected_log: LOG }),
        (9, create_submission(2, 0, 1), RecordError::TimeDecreased { time: MissionTime(9), previous_time }),
    ];
    for (time, submission, expected) in cases {
        let result = log.append_batch(MissionTime(time), &[create_submission(1, 1, 1), submission], b"refused");
        assert!(matches!(&result, Err(StorageError::InvalidRecords(error)) if *error == expected), "{result:?}");
        assert_eq!((log.get_reader().compute_checkpoint(), log.get_next_sequence(client)), (before, 1));
        assert_eq!(log.get_marker(), b"kept");
    }
}

#[test]
fn refuse_directory_of_another_log() {
    let disk = FaultyDisk::new(0);
    create_log(&disk, &Model::create_with_size(0, 10));
    let result = EntryLog::open(&disk.open_directory("/log"), LogId { epoch: 1, ..LOG }, OPTIONS);
    assert!(matches!(result, Err(StorageError::WrongLog { .. })));
}

#[test]
fn bound_disk_usage_and_io_of_restart_and_recent_proofs() {
    let disk = FaultyDisk::new(0);
    let open_default_log = || EntryLog::open(&disk.open_directory("/log"), LOG, LogOptions::default()).unwrap();
    let mut log = open_default_log();
    for sequence in 0..1000 {
        log.append_batch(MissionTime(0), &[create_submission(1, sequence, 256)], b"").unwrap();
    }
    log.get_syncer().sync_log().unwrap();
    assert!(count_stored_bytes(&disk) < 37 * 256_000);

    let transferred_bytes = disk.get_transferred_bytes();
    RangeProof::read(&log.get_reader(), 1001..1077, 255_999).unwrap();
    assert_eq!(disk.get_transferred_bytes(), transferred_bytes);
    assert_eq!(open_default_log().get_size(), 256_000);
    assert!(disk.get_transferred_bytes() - transferred_bytes < 32 << 10);
}

#[test]
fn bound_io_of_reads_among_large_entries() {
    let disk = FaultyDisk::new(0);
    let mut model = Model::new(0);
    for sequence in 0..300 {
        let mut signed = create_submission(1, sequence, 0);
        signed.submission.entries = vec![Entry::OperatorAction { bytes: vec![sequence as u8; 20_000] }];
        model.records.push(LogRecord { first_index: sequence, time: MissionTime::ZERO, signed });
    }
    create_log(&disk, &model);
    let reader = open_log(&disk).get_reader();
    let transferred_bytes = disk.get_transferred_bytes();
    assert_eq!(reader.read_records(100, 50_000).unwrap(), model.records[100..102]);
    reader.read_leaf(200).unwrap();
    prove_inclusion(&reader, 200, 299).unwrap();
    assert!(disk.get_transferred_bytes() - transferred_bytes < 500_000);
    model.assert_matches(&reader);
}

#[test]
fn serve_valid_proofs_during_appends_and_syncs() {
    let temporary = tempfile::tempdir().unwrap();
    let mut log = EntryLog::open(&Directory::open(temporary.path()).unwrap(), LOG, OPTIONS).unwrap();
    log.append_batch(MissionTime(0), &[create_submission(0, 0, 1)], b"").unwrap();
    let reader = log.get_reader();
    let syncer = log.get_syncer();
    let is_done = AtomicBool::new(false);
    let mut model = Model::new(3);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                syncer.sync_log().unwrap();
            }
        });
        scope.spawn(|| {
            for step in (0u64..).take_while(|step| *step < 100 || !is_done.load(Ordering::Relaxed)) {
                let Checkpoint { size, root, .. } = reader.compute_checkpoint();
                let index = size - 1 - (step * 7919) % size.min(1 << (step % 16));
                let proof = prove_inclusion(&reader, index, size).unwrap();
                verify_inclusion(reader.read_leaf(index).unwrap().compute_hash(), index, size, &proof, root).unwrap();
            }
        });
        for sequence in 0..3000 {
            let entry_count = rand::RngExt::random_range(&mut model.random, 1..100);
            log.append_batch(MissionTime(sequence), &[create_submission(1, sequence, entry_count)], b"").unwrap();
        }
        is_done.store(true, Ordering::Relaxed);
    });
}
