//! Logs that start from a snapshot.

use super::archive::*;
use super::corruption::scrub_log;
use super::model::*;
use orbital_faulty_disk::FaultyDisk;
use orbital_merkle::{compute_root, prove_inclusion};
use orbital_protocol::*;
use orbital_storage::archive::LogArchive;
use orbital_storage::log::{ArchiveProgress, inspect_log};
use orbital_storage::{EntryLog, LogReader, LogRecord, StorageError};
use orbital_transfer::{IndexedLog, LogSnapshot, ProvenLeaf};
use std::sync::Arc;

fn read_snapshot(reader: &LogReader, max_size: u64) -> LogSnapshot {
    reader.set_safe_offset(u64::MAX);
    reader.read_safe_snapshot(max_size).unwrap()
}

/// Returns a log with the entries of `model` after `snapshot`, and the records before it.
fn start_log<'a>(
    disk: &FaultyDisk,
    store: &Arc<MemoryStore>,
    model: &'a Model,
    snapshot: &LogSnapshot,
) -> (EntryLog, &'a [LogRecord]) {
    let mut log = open_log(disk);
    log.get_reader().attach_archive(LogArchive::new(store.clone(), 0));
    log.install_snapshot(snapshot).unwrap();
    let (prefix, rest) =
        model.records.split_at(model.records.partition_point(|record| record.first_index < snapshot.tree.size));
    log.append_records(rest, b"", |_| true).unwrap();
    log.get_syncer().sync_log().unwrap();
    (log, prefix)
}

fn fill_prefix(log: &EntryLog, store: &Arc<MemoryStore>, prefix: &[LogRecord]) {
    let mut filler = log.get_syncer().open_prefix_filler(LogArchive::new(store.clone(), 0)).unwrap();
    let results = Vec::from_iter(prefix.chunks(7).map(|records| filler.append_records(records).unwrap()));
    assert_eq!(results.iter().position(|result| *result == ArchiveProgress::Finished), Some(results.len() - 1));
}

/// Compares the reads from `first_index` on with those of the whole log.
fn assert_suffix_matches(reader: &LogReader, whole: &LogReader, first_index: u64) {
    let size = whole.get_size();
    for index in (first_index..first_index + 300).chain((first_index..size).step_by(97)) {
        assert_eq!(reader.read_leaf(index), whole.read_leaf(index), "{index}");
        assert_eq!(compute_root(reader, index), compute_root(whole, index), "{index}");
        assert_eq!(prove_inclusion(reader, index, size), prove_inclusion(whole, index, size), "{index}");
    }
    assert_eq!(
        reader.read_control_leaves(first_index, 99).unwrap(),
        whole.read_control_leaves(first_index, 99).unwrap()
    );
    let is_absent = |result: Result<(), StorageError>| matches!(result, Err(StorageError::PrefixAbsent { .. }));
    assert!(is_absent(reader.read_record(first_index - 1).map(drop)));
    assert!(is_absent(reader.read_control_indexes(0, 1).map(drop)));
    for record in whole.read_records(0, usize::MAX).unwrap() {
        let Submission { client, sequence, .. } = record.signed.submission;
        let result = reader.find_submission(client, sequence);
        if record.first_index < first_index {
            assert!(is_absent(result.map(drop)));
        } else {
            assert!(result.unwrap() == Some(record));
        }
    }
}

#[test]
fn serve_release_and_restart_without_the_prefix_and_then_equal_a_whole_log() {
    for seed in 0..12 {
        let model = Model::create_with_size(seed, 8000);
        let whole = create_log(&FaultyDisk::new(0), &model).get_reader();
        let snapshot = read_snapshot(&whole, 2000 + 300 * seed);
        let first_index = snapshot.tree.size;
        let head = create_snapshot(&model, model.get_size());
        let (disk, store) = (FaultyDisk::new(seed), Arc::default());
        let (mut log, prefix) = start_log(&disk, &store, &model, &snapshot);
        assert_suffix_matches(&log.get_reader(), &whole, first_index);
        assert_eq!(scrub_log(&log, &mut create_peer(&Model::new(0))).unwrap(), 0);
        if seed % 2 == 0 {
            archive_log(&log, &store, &head).unwrap();
        }
        if seed % 3 > 0 {
            drop(log);
            log = open_log(&disk);
            log.get_reader().attach_archive(LogArchive::new(store.clone(), 0));
        }
        let reader = log.get_reader();
        assert_suffix_matches(&reader, &whole, first_index);
        reader.set_safe_offset(u64::MAX);
        assert!(reader.lacks_prefix() && reader.read_safe_snapshot(u64::MAX).is_none());

        fill_prefix(&log, &store, prefix);
        model.assert_matches(&reader);
        archive_log(&log, &store, &head).unwrap();
        let mut archiver = open_archiver(&log, &store);
        run_steps(|| archiver.restore_pinned_pages()).unwrap();
        assert!(read_archived_records(&store) == model.records && !reader.lacks_pinned_pages(), "seed {seed}");
        assert_eq!(inspect_log(&disk.open_directory("/log"), &reader, 0).unwrap().corrupt_indexes, None, "seed {seed}");
        assert_eq!(read_snapshot(&reader, first_index), snapshot);
        store.is_down.store(true, std::sync::atomic::Ordering::Relaxed);
        drop(log);
        let control_leaves = open_log(&disk).get_reader().read_control_leaves(0, 999).unwrap();
        assert_eq!(control_leaves, whole.read_control_leaves(0, 999).unwrap());
    }
}

#[test]
fn continue_an_archive_whose_head_and_tail_end_before_the_snapshot() {
    let model = Model::create_with_size(1, 8000);
    let mut old_model = model.clone();
    old_model.truncate_to_size(2000);
    let old_log = create_log(&FaultyDisk::new(0), &old_model);
    let store = Arc::default();
    let mut archiver = open_archiver(&old_log, &store);
    run_steps(|| archiver.upload_records(&create_snapshot(&model, 1000))).unwrap();
    let signatures = vec![(ValidatorId(1), Ed25519Signature([0; 64]))];
    let receipt = Receipt { checkpoint: old_log.get_reader().compute_checkpoint(), signatures };
    run_steps(|| archiver.upload_tail(&receipt)).unwrap();

    let snapshot = read_snapshot(&create_log(&FaultyDisk::new(0), &model).get_reader(), 5000);
    let (log, prefix) = start_log(&FaultyDisk::new(0), &store, &model, &snapshot);
    archive_log(&log, &store, &create_snapshot(&model, model.get_size())).unwrap();
    fill_prefix(&log, &store, prefix);
    assert!(read_archived_records(&store) == model.records);
}

#[test]
fn offer_only_snapshots_within_the_safe_offset() {
    let reader = create_log(&FaultyDisk::new(0), &Model::create_with_size(1, 4000)).get_reader();
    assert_eq!(reader.read_safe_snapshot(u64::MAX), None);
    reader.set_safe_offset(70_000);
    let size = reader.read_safe_snapshot(u64::MAX).unwrap().tree.size;
    let records = reader.read_records(0, usize::MAX).unwrap();
    let earlier_records = records.iter().filter(|record| record.first_index < size);
    assert!((30_000..=70_000).contains(&earlier_records.map(orbital_storage::log::get_record_bytes).sum::<u64>()));
}

#[test]
fn refuse_a_snapshot_of_another_tree_and_records_that_do_not_lead_to_it() {
    let model = Model::create_with_size(1, 4000);
    let mut whole = create_log(&FaultyDisk::new(0), &model);
    let snapshot = read_snapshot(&whole.get_reader(), 2000);
    assert!(whole.install_snapshot(&snapshot).is_err());
    let tree = Checkpoint { root: Hash::default(), ..snapshot.tree };
    assert!(open_log(&FaultyDisk::new(0)).install_snapshot(&LogSnapshot { tree, ..snapshot.clone() }).is_err());

    let store = Arc::default();
    let (log, prefix) = start_log(&FaultyDisk::new(0), &store, &model, &snapshot);
    let mut altered = prefix.to_vec();
    altered[0].signed.submission.entries[0] = Entry::Telemetry { satellite: NodeId(1), digest: Hash::default() };
    let mut filler = log.get_syncer().open_prefix_filler(LogArchive::new(store.clone(), 0)).unwrap();
    assert!(matches!(filler.append_records(&altered), Err(StorageError::InvalidRecords(_))));
    assert_eq!(filler.append_records(prefix).unwrap(), ArchiveProgress::Finished);
}

#[test]
fn read_and_prove_the_control_entries_before_a_snapshot() {
    for seed in 0..4 {
        let model = Model::create_with_size(seed, 5000);
        let whole = create_log(&FaultyDisk::new(0), &model).get_reader();
        let snapshot = read_snapshot(&whole, 3000 + 300 * seed);
        let (disk, store) = (FaultyDisk::new(seed), Arc::default());
        let mut writer = open_log(&disk).get_reader().create_prefix_leaf_writer(Some(&snapshot)).unwrap();
        while let Some(from_index) = writer.get_next_index() {
            let leaves = ProvenLeaf::read_page(&whole, from_index, snapshot.tree.size).unwrap();
            let moved = ProvenLeaf { index: leaves[0].index + 1, ..leaves[0].clone() };
            assert!(matches!(writer.append_leaves(&[moved]), Err(StorageError::InvalidRecords(_))));
            writer.append_leaves(&leaves).unwrap();
            assert!(writer.append_leaves(&leaves[..1]).is_err(), "a leaf counts twice");
        }
        writer.finish_file().unwrap();
        let check_reads = |reader: &LogReader| {
            let leaves = whole.read_control_leaves(0, usize::MAX).unwrap();
            assert!(leaves[0].0 < snapshot.tree.size && !IndexedLog::lacks_pinned_pages(reader));
            assert_eq!(reader.read_control_leaves(0, usize::MAX).unwrap(), leaves);
            for (index, _) in leaves {
                assert_eq!(compute_root(reader, index + 1), compute_root(&whole, index + 1));
                let size = model.get_size();
                assert_eq!(prove_inclusion(reader, index, size), prove_inclusion(&whole, index, size));
            }
        };
        check_reads(&start_log(&disk, &store, &model, &snapshot).0.get_reader());
        disk.cycle_power();
        let log = open_log(&disk);
        check_reads(&log.get_reader());

        disk.flip_bit("/log/pinned-prefix".as_ref(), 100);
        assert!(log.get_reader().read_control_leaves(0, 1).is_err());
        assert!(log.get_reader().lacks_prefix_leaves() && open_log(&disk).get_reader().lacks_prefix_leaves());
    }
}

#[test]
fn find_no_damage_in_a_branch_that_was_copied_before_the_prefix() {
    for seed in 0..4 {
        let model = Model::create_with_size(seed, 5000);
        let snapshot = read_snapshot(&create_log(&FaultyDisk::new(0), &model).get_reader(), 3000);
        let fork_index = snapshot.tree.size + 300;
        let loser = super::fork::create_fork(&model, fork_index, fork_index + 50);
        let (disk, store) = (FaultyDisk::new(seed), Arc::default());
        let (mut log, prefix) = start_log(&disk, &store, &model, &snapshot);
        copy_branch(&mut log, &loser, fork_index).unwrap();
        fill_prefix(&log, &store, prefix);
        assert_eq!(scrub_log(&log, &mut create_peer(&loser)).unwrap(), 0, "seed {seed}");
        loser.assert_matches(&log.get_orphaned_branches()[0].reader);
    }
}
