use super::model::*;
use orbital_faulty_disk::FaultyDisk;
use orbital_fixtures::request_chunk;
use orbital_merkle::{prove_inclusion, verify_inclusion};
use orbital_protocol::*;
use orbital_storage::log::{ScrubOutcome, Scrubber};
use orbital_storage::{EntryLog, LogRecord, RecordError, StorageError};
use rand::RngExt;
use std::ops::Range;
use std::path::{Path, PathBuf};

/// A span of [`OPTIONS`] fits in one chunk.
pub fn request_span(peer: &mut HonestPeer, indexes: Range<u64>) -> Option<Vec<LogRecord>> {
    Some(request_chunk(peer, indexes.start, indexes.end).ok()?.records)
}

/// Runs one pass, repairs from `peer`, and returns the number of spans that were not intact.
pub fn scrub_log(log: &EntryLog, peer: &mut HonestPeer) -> Result<usize, StorageError> {
    run_pass(&mut log.get_syncer().create_scrubber(0.0), peer)
}

/// Flips bits in randomly chosen stream files, before their zero padding.
fn flip_random_bits(disk: &FaultyDisk, model: &mut Model, count: usize) {
    let is_stream = |path: &PathBuf| !path.to_string_lossy().contains("manifest");
    let files: Vec<_> = disk.read_files().into_iter().filter(|(path, _)| is_stream(path)).collect();
    for _ in 0..count {
        let (path, content) = &files[model.random.random_range(0..files.len())];
        let length = content.iter().rposition(|byte| *byte != 0).unwrap() + 1;
        disk.flip_bit(path, model.random.random_range(0..length as u64 * 8));
    }
}

/// Each read returns either the right answer or an error. Returns the number of errors.
fn count_refused_reads(log: &EntryLog, model: &Model) -> usize {
    let reader = log.get_reader();
    let leaves = model.list_leaves();
    let size = model.get_size();
    let root = model.compute_checkpoint(size).root;
    let mut outcomes = Vec::new();
    for record in &model.records {
        let index = record.first_index;
        let submission = &record.signed.submission;
        let leaf = &leaves[index as usize];
        let is_valid = |proof: Vec<Hash>| verify_inclusion(leaf.compute_hash(), index, size, &proof, root).is_ok();
        let control_leaf =
            (index..size).map(|index| (index, &leaves[index as usize])).find(|(_, leaf)| leaf.entry.is_control());
        outcomes.extend([
            reader.read_leaf(index).ok().map(|actual| actual == *leaf),
            prove_inclusion(&reader, index, size).ok().map(is_valid),
            reader.read_records(index, 0).ok().map(|actual| actual == [record.clone()]),
            reader
                .find_submission(submission.client, submission.sequence)
                .ok()
                .map(|actual| actual.as_ref() == Some(record)),
            reader
                .read_control_leaves(index, 1)
                .ok()
                .map(|actual| actual.first().map(|(index, leaf)| (*index, leaf)) == control_leaf),
        ]);
    }
    assert!(!outcomes.contains(&Some(false)), "corrupt data was served");
    outcomes.iter().filter(|outcome| outcome.is_none()).count()
}

#[test]
fn never_serve_flipped_bits_and_repair_them() {
    let mut refused_count = 0;
    for seed in 0..60 {
        let disk = FaultyDisk::new(seed);
        let mut model = Model::create_with_size(seed, 3000);
        create_log(&disk, &model);
        let original_files = disk.read_files();
        let mut peer = create_peer(&model);
        flip_random_bits(&disk, &mut model, [1, 3, 40][seed as usize % 3]);
        refused_count += count_refused_reads(&open_log(&disk), &model);

        let log = open_log(&disk);
        assert!(scrub_log(&log, &mut peer).unwrap() > 0, "seed {seed}: the scrubber missed a flip");
        assert_eq!(scrub_log(&log, &mut peer).unwrap(), 0, "seed {seed}");
        assert_eq!(count_refused_reads(&log, &model), 0, "seed {seed}");
        disk.cycle_power();
        assert!(disk.read_files() == original_files, "seed {seed}");
    }
    assert!(refused_count > 0);
}

/// Runs the next pass of `scrubber`, and returns the number of spans that were not intact.
fn run_pass(scrubber: &mut Scrubber, peer: &mut HonestPeer) -> Result<usize, StorageError> {
    let pass_count = scrubber.get_pass_count();
    let mut damaged_count = 0;
    while scrubber.get_pass_count() == pass_count {
        match scrubber.scrub_span()? {
            ScrubOutcome::Intact { .. } => continue,
            ScrubOutcome::Repaired => {}
            ScrubOutcome::Damaged(damage) => {
                scrubber.repair_damage(&damage, &request_span(peer, damage.get_indexes()).unwrap())?;
            }
        }
        damaged_count += 1;
    }
    Ok(damaged_count)
}

#[test]
fn rehash_only_changed_spans_in_later_passes() {
    for seed in 0..30 {
        let disk = FaultyDisk::new(seed);
        let mut model = Model::create_with_size(seed, 3000);
        let log = create_log(&disk, &model);
        let original_files = disk.read_files();
        let mut peer = create_peer(&model);
        let mut scrubber = log.get_syncer().create_scrubber(0.0);
        assert_eq!(run_pass(&mut scrubber, &mut peer).unwrap(), 0, "seed {seed}");
        let span_count = scrubber.get_rehashed_span_count();
        assert!(span_count > 3, "seed {seed}");
        assert_eq!(run_pass(&mut scrubber, &mut peer).unwrap(), 0, "seed {seed}");
        assert_eq!(scrubber.get_rehashed_span_count(), span_count, "seed {seed}");

        flip_random_bits(&disk, &mut model, [1, 3, 40][seed as usize % 3]);
        assert!(run_pass(&mut scrubber, &mut peer).unwrap() > 0, "seed {seed}: the scrubber missed a flip");
        assert!(disk.read_files() == original_files, "seed {seed}");
    }
}

#[test]
fn detect_altered_entry_with_valid_checksums() {
    // The record files of a log with one other digest have valid checksums. Only rehashing exposes them.
    let model = Model::create_with_size(1, 3000);
    let mut altered = model.clone();
    let mut entries = altered.records[3..].iter_mut().flat_map(|record| &mut record.signed.submission.entries);
    let entry = entries.find(|entry| matches!(entry, Entry::Telemetry { .. })).unwrap();
    *entry = Entry::Telemetry { satellite: NodeId(1), digest: Hash([0; 32]) };
    let disk = FaultyDisk::new(0);
    let altered_disk = FaultyDisk::new(0);
    create_log(&disk, &model);
    create_log(&altered_disk, &altered);
    for (path, content) in
        altered_disk.read_files().iter().filter(|(path, _)| path.to_string_lossy().contains("records"))
    {
        disk.replace_file(path, content);
    }
    let log = open_log(&disk);
    assert!(log.get_reader().read_leaf(model.records[3].first_index).is_err());
    assert_eq!(scrub_log(&log, &mut create_peer(&model)).unwrap(), 1);
    model.assert_matches(&log.get_reader());
}

#[test]
fn rebuild_lost_derived_streams_without_peers() {
    let disk = FaultyDisk::new(0);
    let model = Model::create_with_size(2, 3000);
    create_log(&disk, &model);
    for name in ["tree", "marks", "control", "snapshots", "spans"] {
        disk.replace_file(Path::new(&format!("/log/{name}-0-000000")), b"");
    }
    let log = open_log(&disk);
    assert!(scrub_log(&log, &mut create_peer(&Model::new(0))).unwrap() > 0);
    model.assert_matches(&log.get_reader());
}

#[test]
fn visit_location_of_failed_read_first_and_reject_false_repair() {
    let disk = FaultyDisk::new(0);
    let model = Model::create_with_size(3, 5000);
    create_log(&disk, &model);
    disk.flip_bit(Path::new("/log/records-0-000003"), 999);
    let log = open_log(&disk);
    let index = (0..model.get_size()).rfind(|index| log.get_reader().read_leaf(*index).is_err()).unwrap();
    let mut scrubber = log.get_syncer().create_scrubber(0.0);
    assert!(scrubber.has_suspects());
    let ScrubOutcome::Damaged(damage) = scrubber.scrub_span().unwrap() else { panic!("the span is damaged") };

    let records = request_span(&mut create_peer(&model), damage.get_indexes()).unwrap();
    let mut forged = records.clone();
    forged[0].signed.submission.entries[0] = Entry::Telemetry { satellite: NodeId(2), digest: Hash([0; 32]) };
    for false_records in [&forged[..], &records[..records.len() - 1]] {
        let result = scrubber.repair_damage(&damage, false_records);
        assert!(matches!(result, Err(StorageError::InvalidRecords(RecordError::RootMismatch { .. }))));
    }
    scrubber.repair_damage(&damage, &records).unwrap();
    assert_eq!(log.get_reader().read_leaf(index).unwrap(), model.list_leaves()[index as usize]);
}

#[test]
fn finish_repair_after_power_loss_at_every_step() {
    let mut model = Model::create_with_size(4, 2000);
    let mut peer = create_peer(&model);
    for operation_count in 0..60 {
        let disk = FaultyDisk::new(operation_count);
        create_log(&disk, &model);
        let original_files = disk.read_files();
        flip_random_bits(&disk, &mut model, 12);
        let log = open_log(&disk);
        disk.schedule_power_loss(operation_count);
        let is_complete = scrub_log(&log, &mut peer).is_ok();
        disk.cycle_power();
        let damaged_count = scrub_log(&open_log(&disk), &mut peer).unwrap();
        assert!(damaged_count == 0 || !is_complete, "a completed repair was not durable");
        assert!(disk.read_files() == original_files, "operation_count {operation_count}");
    }
}

#[test]
fn refuse_to_open_with_unrecoverable_manifest() {
    let disk = FaultyDisk::new(0);
    create_log(&disk, &Model::create_with_size(0, 10));
    (0..3).for_each(|copy_index| disk.flip_bit(Path::new(&format!("/log/manifest.{copy_index}")), 200));
    let result = EntryLog::open(&disk.open_directory("/log"), LOG, OPTIONS);
    assert!(matches!(result, Err(StorageError::Corrupt { .. })));
}
