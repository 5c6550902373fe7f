use super::corruption::scrub_log;
use super::fork::{create_fork, fetch_branch};
use super::model::*;
use orbital_faulty_disk::FaultyDisk;
use orbital_fixtures::TestFleet;
use orbital_merkle::{prove_inclusion, verify_inclusion};
use orbital_protocol::*;
use orbital_storage::archive::{LogArchive, ObjectStore};
use orbital_storage::disk::Disk;
use orbital_storage::log::{ArchiveProgress, Archiver, BranchUpload, decode_records};
use orbital_storage::{EntryLog, LogReader, LogRecord, StorageError};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

#[derive(Default)]
pub struct MemoryStore {
    pub objects: Mutex<BTreeMap<String, Vec<u8>>>,
    pub is_down: AtomicBool,
}

impl MemoryStore {
    fn check_reachable(&self) -> io::Result<()> {
        if self.is_down.load(Ordering::Relaxed) { Err(io::ErrorKind::TimedOut.into()) } else { Ok(()) }
    }

    pub fn flip_bit(&self, offset: usize) {
        self.objects.lock().get_mut("epoch-0/records-00000000").unwrap()[offset] ^= 1;
    }
}

impl ObjectStore for MemoryStore {
    fn get_location(&self) -> &str {
        "memory"
    }

    fn read_object(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Option<Vec<u8>>> {
        self.check_reachable()?;
        let Range { start, end } = range.unwrap_or(0..u64::MAX);
        let get_slice =
            |bytes: &Vec<u8>| bytes[bytes.len().min(start as usize)..bytes.len().min(end as usize)].to_vec();
        Ok(self.objects.lock().get(name).map(get_slice))
    }

    fn write_object(&self, name: &str, bytes: Vec<u8>) -> io::Result<()> {
        self.check_reachable().map(|()| drop(self.objects.lock().insert(name.into(), bytes)))
    }

    fn delete_object(&self, name: &str) -> io::Result<()> {
        self.check_reachable().map(|()| drop(self.objects.lock().remove(name)))
    }
}

/// Returns a root head that anchors the first `size` entries of `model`. A larger `size` gives a newer head.
pub fn create_snapshot(model: &Model, size: u64) -> RootSnapshot {
    let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 1).with_witness_votes());
    let mut anchored = orbital_fixtures::FillerLog::default();
    model.list_leaves().into_iter().take(size as usize).for_each(|leaf| _ = anchored.append_leaf(leaf));
    let mut snapshot = fleet.finalize_log(&fleet.genesis.create_snapshot(), &anchored, LOG);
    snapshot.head.header.height = size;
    let header = &snapshot.head.header;
    let committee = &snapshot.state.registry.committee;
    let votes = [1, 2, 3].map(|voter| fleet.sign_vote(NodeId(voter), Phase::Commit, header));
    snapshot.head.certificate = QuorumCertificate::aggregate(&fleet.context, committee, [header], &votes);
    snapshot
}

pub fn open_archiver(log: &EntryLog, store: &Arc<MemoryStore>) -> Archiver {
    let archive = LogArchive::new(store.clone(), 0);
    log.get_reader().attach_archive(archive.clone());
    Archiver::open(
        log.get_reader(),
        archive,
        &TestFleet::create_stand_in(&FleetSpec::new(4, 1).with_witness_votes()).create_verifier(),
    )
    .unwrap()
}

pub fn run_steps(
    mut step: impl FnMut() -> Result<ArchiveProgress, StorageError>,
) -> Result<ArchiveProgress, StorageError> {
    std::iter::repeat_with(&mut step).find(|result| !matches!(result, Ok(ArchiveProgress::Unfinished))).unwrap()
}

pub fn archive_log(
    log: &EntryLog,
    store: &Arc<MemoryStore>,
    snapshot: &RootSnapshot,
) -> Result<ArchiveProgress, StorageError> {
    let mut archiver = open_archiver(log, store);
    run_steps(|| archiver.upload_records(snapshot))?;
    run_steps(|| archiver.release_segment(&log.get_syncer(), 0))
}

pub fn read_archived_records(store: &Arc<MemoryStore>) -> Vec<LogRecord> {
    let archive = LogArchive::new(store.clone(), 0);
    decode_records(&archive.read_record_bytes(0..archive.read_head().unwrap().unwrap().end_offset).unwrap(), 0).0
}

fn count_segments(disk: &FaultyDisk) -> usize {
    disk.read_files().keys().filter(|path| path.to_string_lossy().contains("records")).count()
}

#[test]
fn free_only_root_final_segments_and_keep_serving_them() {
    let disk = FaultyDisk::new(0);
    let model = Model::create_with_size(1, 10_000);
    let store = Arc::default();
    let log = create_log(&disk, &model);
    let segment_count = count_segments(&disk);
    archive_log(&log, &store, &create_snapshot(&model, 5000)).unwrap();
    let anchored: Vec<_> = model.records.iter().filter(|record| record.first_index < 5000).cloned().collect();
    assert!(read_archived_records(&store) == anchored);
    assert!((segment_count / 2..segment_count * 3 / 4).contains(&count_segments(&disk)));
    model.assert_matches(&log.get_reader());
    assert_eq!(scrub_log(&log, &mut create_peer(&Model::new(0))).unwrap(), 0);

    let log = open_log(&disk);
    assert!(matches!(log.get_reader().read_record(0), Err(StorageError::ArchiveMissing { .. })));
    open_archiver(&log, &store);
    store.is_down.store(true, Ordering::Relaxed);
    assert!(matches!(log.get_reader().read_record(0), Err(StorageError::Archive { .. })));
    log.get_reader().read_record(5000).unwrap();
    store.is_down.store(false, Ordering::Relaxed);
    model.assert_matches(&log.get_reader());
}

#[test]
fn resume_upload_across_parts_and_anchors() {
    let mut model = Model::new(2);
    let store = Arc::default();
    for sequence in 0..45 {
        let entries = vec![Entry::OperatorAction { bytes: vec![sequence as u8; 60_000] }; 4];
        let submission = Submission { log: LOG, client: PrincipalId(1), sequence, stream: Default::default(), entries };
        let signed = SignedSubmission { submission, signature: Ed25519Signature([0; 64]) };
        model.records.push(LogRecord { first_index: 4 * sequence, time: MissionTime::ZERO, signed });
    }
    let log = create_log(&FaultyDisk::new(0), &model);
    // Record 17 crosses the end of the first part.
    for size in [1, 69, 70, 73, 180] {
        archive_log(&log, &store, &create_snapshot(&model, size)).unwrap();
        assert!(read_archived_records(&store) == model.records[..size.div_ceil(4) as usize]);
    }
    archive_log(&log, &store, &create_snapshot(&model, 5)).unwrap();
    assert!(read_archived_records(&store) == model.records, "an older head must not shorten the archive");
    model.assert_matches(&log.get_reader());
}

#[test]
fn keep_local_segment_until_its_copy_verifies() {
    let disk = FaultyDisk::new(0);
    let model = Model::create_with_size(3, 5000);
    let store = Arc::<MemoryStore>::default();
    let log = create_log(&disk, &model);
    let snapshot = create_snapshot(&model, 5000);
    let mut archiver = open_archiver(&log, &store);
    let segment_count = count_segments(&disk);
    run_steps(|| archiver.upload_records(&snapshot)).unwrap();
    assert_eq!(archiver.release_segment(&log.get_syncer(), 1 << 20).unwrap(), ArchiveProgress::Finished);
    store.flip_bit(30_000);
    assert!(matches!(archive_log(&log, &store, &snapshot), Err(StorageError::Corrupt { .. })));
    assert_eq!(count_segments(&disk), segment_count);

    archive_log(&log, &store, &snapshot).unwrap();
    assert!(count_segments(&disk) < segment_count);
    model.assert_matches(&log.get_reader());
}

#[test]
fn never_upload_corrupt_records() {
    let disk = FaultyDisk::new(0);
    let model = Model::create_with_size(4, 5000);
    let store = Arc::<MemoryStore>::default();
    create_log(&disk, &model);
    disk.flip_bit("/log/records-0-000001".as_ref(), 5);
    let result = archive_log(&open_log(&disk), &store, &create_snapshot(&model, 5000));
    assert!(matches!(result, Err(StorageError::Corrupt { .. })));
    assert!(store.objects.lock().keys().eq(["epoch-0/owner"]));
}

#[test]
fn repair_archived_records_from_peer_after_failed_read() {
    let disk = FaultyDisk::new(0);
    let model = Model::create_with_size(5, 5000);
    let store = Arc::<MemoryStore>::default();
    archive_log(&create_log(&disk, &model), &store, &create_snapshot(&model, model.get_size())).unwrap();
    store.flip_bit(20);
    let log = open_log(&disk);
    open_archiver(&log, &store);
    assert!(log.get_reader().read_record(0).is_err());
    assert_eq!(scrub_log(&log, &mut create_peer(&model)).unwrap(), 1);
    assert!(read_archived_records(&store) == model.records);
}

#[test]
fn lose_nothing_in_power_loss_during_release() {
    let model = Model::create_with_size(6, 3000);
    let snapshot = create_snapshot(&model, 3000);
    for operation_count in 0..35 {
        let disk = FaultyDisk::new(operation_count);
        let store = Arc::default();
        let log = create_log(&disk, &model);
        disk.schedule_power_loss(operation_count);
        archive_log(&log, &store, &snapshot).unwrap_err();
        disk.cycle_power();
        let log = open_log(&disk);
        archive_log(&log, &store, &snapshot).unwrap();
        model.assert_matches(&log.get_reader());
        assert!(!disk.read_files().keys().any(|path| path.ends_with("records-0-000000")));
    }
}

#[test]
fn archive_winner_and_keep_losing_branch_local() {
    let disk = FaultyDisk::new(0);
    let loser = Model::create_with_size(7, 8000);
    let store = Arc::default();
    let mut log = create_log(&disk, &loser);
    let winner = create_fork(&loser, 4000, 8000);
    archive_log(&log, &store, &create_snapshot(&loser, 4000)).unwrap();
    let snapshot = create_snapshot(&winner, winner.get_size());
    assert_eq!(open_archiver(&log, &store).upload_records(&snapshot).unwrap(), ArchiveProgress::MissingAnchor);
    assert!(matches!(log.detach_branch(10), Err(StorageError::ForkBelowArchive { .. })));

    log.detach_branch(4000).unwrap();
    fetch_branch(&mut log, &mut create_peer(&winner), &winner.compute_checkpoint(winner.get_size())).unwrap();
    log.get_syncer().sync_log().unwrap();
    archive_log(&log, &store, &snapshot).unwrap();
    assert!(read_archived_records(&store) == winner.records);
    winner.assert_matches(&log.get_reader());
    loser.assert_matches(&log.get_orphaned_branches()[0].reader);
}

#[test]
fn refuse_archive_of_another_genesis_without_writing() {
    let model = Model::create_with_size(1, 100);
    let store = Arc::<MemoryStore>::default();
    let log = create_log(&FaultyDisk::new(0), &model);
    let snapshot = create_snapshot(&model, 100);
    let mut archiver = open_archiver(&log, &store);
    run_steps(|| archiver.upload_records(&snapshot)).unwrap();
    let verifier = TestFleet::create_stand_in(&FleetSpec::new(4, 2).with_witness_votes()).create_verifier();
    // A released archive has no owner object.
    for removed_name in ["", "epoch-0/owner"] {
        store.objects.lock().remove(removed_name);
        let objects = store.objects.lock().clone();
        let error = Archiver::open(log.get_reader(), LogArchive::new(store.clone(), 0), &verifier).err().unwrap();
        assert!(error.to_string().contains(&verifier.get_context().genesis_hash.to_string()), "{error}");
        assert!(*store.objects.lock() == objects);
    }
}

#[test]
fn replace_ground_final_tail_only_after_root_rules_against_it() {
    let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 1).with_witness_votes());
    let store = Arc::<MemoryStore>::default();
    let [loser, winner] = [(1, 100), (2, 3000)].map(|(seed, size)| Model::create_with_size(seed, size));
    let upload_branch = |model: &Model, snapshot: &RootSnapshot| {
        let log = create_log(&FaultyDisk::new(0), model);
        let receipt = fleet.sign_receipt(log.get_reader().compute_checkpoint(), 1..=5);
        let mut archiver = open_archiver(&log, &store);
        run_steps(|| archiver.upload_records(snapshot))?;
        run_steps(|| archiver.upload_tail(&receipt))
    };
    let read_records = || {
        let archive = LogArchive::new(store.clone(), 0);
        decode_records(&archive.read_record_bytes(0..archive.read_tail().unwrap().unwrap().end_offset).unwrap(), 0).0
    };
    upload_branch(&loser, &fleet.genesis.create_snapshot()).unwrap();
    assert!(matches!(upload_branch(&winner, &fleet.genesis.create_snapshot()), Err(StorageError::WrongBranch { .. })));
    assert!(read_records() == loser.records);
    upload_branch(&winner, &create_snapshot(&winner, 50)).unwrap();
    assert!(read_records() == winner.records);
}

#[test]
fn keep_a_tail_that_the_anchored_branch_replaces_as_a_losing_branch() {
    let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 1).with_witness_votes());
    for (winner_size, is_prefix) in [(100, false), (3000, false), (3000, true)] {
        let store = Arc::<MemoryStore>::default();
        let [loser, winner] = [(1, 1000), (2, winner_size)].map(|(seed, size)| Model::create_with_size(seed, size));
        let receipt = fleet.sign_receipt(loser.compute_checkpoint(loser.get_size()), 1..=5);
        let mut archiver = open_archiver(&create_log(&FaultyDisk::new(0), &loser), &store);
        run_steps(|| archiver.upload_records(&fleet.genesis.create_snapshot())).unwrap();
        run_steps(|| archiver.upload_tail(&receipt)).unwrap();

        let mut log = create_log(&FaultyDisk::new(0), &winner);
        let mut archiver = open_archiver(&log, &store);
        if is_prefix {
            run_steps(|| archiver.upload_prefix(&winner.compute_checkpoint(50))).unwrap();
        }
        run_steps(|| archiver.upload_records(&create_snapshot(&winner, 50))).unwrap();
        let archive = LogArchive::new(store, 0);
        let branches = archive.read_branches().unwrap();
        assert_eq!(Vec::from_iter(branches.iter().map(|branch| &branch.receipt)), [&receipt]);
        log.restore_branch(&archive, &branches[0]).unwrap();
        loser.assert_matches(&log.get_orphaned_branches()[0].reader);
    }
}

#[test]
fn keep_tail_when_lagging_log_repairs_archive() {
    let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 1).with_witness_votes());
    let store = Arc::<MemoryStore>::default();
    let model = Model::create_with_size(1, 3000);
    let log = create_log(&FaultyDisk::new(0), &model);
    let snapshot = create_snapshot(&model, 1);
    let receipt = fleet.sign_receipt(log.get_reader().compute_checkpoint(), 1..=5);
    let mut archiver = open_archiver(&log, &store);
    run_steps(|| archiver.upload_records(&snapshot)).unwrap();
    run_steps(|| archiver.upload_tail(&receipt)).unwrap();
    let expected = store.objects.lock().clone();
    store.flip_bit(30);

    let mut lagging_log = open_log(&FaultyDisk::new(0));
    lagging_log.append_records(&model.records[..1], &[], |_| true).unwrap();
    let mut archiver = open_archiver(&lagging_log, &store);
    run_steps(|| archiver.upload_records(&snapshot)).unwrap();
    assert!(*store.objects.lock() == expected);
}

#[test]
fn read_segments_that_the_writer_releases_after_a_read_only_open() {
    let disk = FaultyDisk::new(0);
    let model = Model::create_with_size(6, 5000);
    let store = Arc::<MemoryStore>::default();
    let log = create_log(&disk, &model);
    let reader = LogReader::open_read_only(&disk.open_directory("/log")).unwrap().unwrap();
    reader.attach_archive(LogArchive::new(store.clone(), 0));
    archive_log(&log, &store, &create_snapshot(&model, 5000)).unwrap();
    assert!(log.get_reader().get_released_offset() > 0);
    model.assert_matches(&reader);
}

/// Checks the reads that a start, an anchor, a command's proof and a new submitter need.
fn check_pinned_reads(reader: &LogReader, model: &Model) -> Result<(), StorageError> {
    let size = model.get_size();
    let root = model.compute_checkpoint(size).root;
    let leaves = (0..).zip(model.list_leaves());
    let control_leaves = Vec::from_iter(leaves.filter(|(_, leaf)| leaf.entry.is_control()));
    assert_eq!(reader.read_control_leaves(0, usize::MAX)?, control_leaves);
    let mut indexes = Vec::from_iter(control_leaves.iter().map(|(index, _)| *index));
    let last_records =
        BTreeMap::from_iter(model.records.iter().map(|record| (record.signed.submission.client, record)));
    for (client, record) in last_records {
        assert!(reader.find_submission(client, record.signed.submission.sequence)?.as_ref() == Some(record));
        assert!(reader.read_records(record.first_index, 64)? == [record.clone()]);
        indexes.push(record.first_index);
    }
    for index in indexes {
        let proof = prove_inclusion(reader, index, size)?;
        verify_inclusion(reader.read_leaf(index).unwrap().compute_hash(), index, size, &proof, root).unwrap();
    }
    Ok(())
}

/// Returns a log in which few groups have a control entry, and in which many clients stop early.
fn create_sparse_model(seed: u64) -> Model {
    let mut model = Model::create_with_size(seed, 12_000);
    let mut next_sequences = BTreeMap::new();
    for (number, record) in (0u32..).zip(&mut model.records) {
        let submission = &mut record.signed.submission;
        submission.client = PrincipalId(if number % 23 == 0 { 100 + number / 50 } else { 1 });
        let next_sequence = next_sequences.entry(submission.client).or_default();
        submission.sequence = *next_sequence;
        *next_sequence += 1;
        if number % 29 != 5 {
            let control_entries = submission.entries.iter_mut().filter(|entry| entry.is_control());
            control_entries.for_each(|entry| *entry = Entry::OperatorAction { bytes: vec![1; 3000] });
        } else {
            submission.entries[0] = Entry::Closing;
        }
    }
    model
}

#[test]
fn read_control_entries_and_newest_submissions_without_archive() {
    for seed in 0..8 {
        let disk = FaultyDisk::new(0);
        let model = create_sparse_model(seed);
        archive_log(&create_log(&disk, &model), &Arc::default(), &create_snapshot(&model, model.get_size())).unwrap();
        let log = open_log(&disk);
        assert!(log.get_reader().get_released_offset() > log.get_reader().get_record_stream_length() / 2);
        check_pinned_reads(&log.get_reader(), &model).unwrap();
        assert_eq!(scrub_log(&log, &mut create_peer(&Model::new(0))).unwrap(), 0);
    }
}

#[test]
fn write_missing_and_damaged_pinned_pages_again_from_archive() {
    let disk = FaultyDisk::new(0);
    let model = create_sparse_model(1);
    let store = Arc::default();
    archive_log(&create_log(&disk, &model), &store, &create_snapshot(&model, model.get_size())).unwrap();
    let paths = disk.read_files().into_keys().filter(|path| path.to_string_lossy().contains("pinned"));
    for (number, path) in paths.enumerate() {
        match number % 2 {
            0 => disk.remove_file(&path).unwrap(),
            _ => disk.flip_bit(&path, 40),
        }
    }
    assert!(check_pinned_reads(&open_log(&disk).get_reader(), &model).is_err());
    let log = open_log(&disk);
    let mut archiver = open_archiver(&log, &store);
    check_pinned_reads(&log.get_reader(), &model).unwrap();
    run_steps(|| archiver.restore_pinned_pages()).unwrap();
    check_pinned_reads(&open_log(&disk).get_reader(), &model).unwrap();
}

/// An earlier release has left no pinned pages, so its released control entries are in the archive only.
#[test]
fn detect_and_restore_missing_pinned_pages_after_an_upgrade() {
    let disk = FaultyDisk::new(0);
    let model = create_sparse_model(1);
    let store = Arc::default();
    archive_log(&create_log(&disk, &model), &store, &create_snapshot(&model, model.get_size())).unwrap();
    let paths = disk.read_files().into_keys().filter(|path| path.to_string_lossy().contains("pinned"));
    paths.for_each(|path| disk.remove_file(&path).unwrap());
    let log = open_log(&disk);
    assert!(log.get_reader().lacks_pinned_pages());
    assert!(check_pinned_reads(&log.get_reader(), &model).is_err());
    let mut archiver = open_archiver(&log, &store);
    run_steps(|| archiver.restore_pinned_pages()).unwrap();
    assert!(!log.get_reader().lacks_pinned_pages());
    check_pinned_reads(&open_log(&disk).get_reader(), &model).unwrap();
}

#[test]
fn upload_again_what_the_archive_has_lost_before_its_end() {
    let model = Model::create_with_size(1, 3000);
    let store = Arc::<MemoryStore>::default();
    let log = create_log(&FaultyDisk::new(0), &model);
    let mut archiver = open_archiver(&log, &store);
    run_steps(|| archiver.upload_records(&create_snapshot(&model, 1000))).unwrap();
    store.objects.lock().get_mut("epoch-0/records-00000000").unwrap().truncate(100);
    run_steps(|| archiver.upload_records(&create_snapshot(&model, model.get_size()))).unwrap();
    assert!(read_archived_records(&store) == model.records);
}

#[test]
fn refill_emptied_archive_from_the_log_and_from_a_peer() {
    let model = Model::create_with_size(5, 10_000);
    let store = Arc::<MemoryStore>::default();
    let log = create_log(&FaultyDisk::new(0), &model);
    archive_log(&log, &store, &create_snapshot(&model, 5000)).unwrap();
    assert!(log.get_reader().get_released_offset() > 0);
    let mut archiver = open_archiver(&log, &store);
    run_steps(|| archiver.upload_records(&create_snapshot(&model, 9000))).unwrap();
    let mut scrub_archive = || run_steps(|| archiver.scrub_archive(&log.get_syncer()));
    assert_eq!(scrub_archive().unwrap(), ArchiveProgress::Finished);

    let expected = std::mem::take(&mut *store.objects.lock());
    for _ in 0..2 {
        assert!(matches!(scrub_archive(), Err(StorageError::Corrupt { .. })));
    }
    while scrub_archive().is_err() && scrub_log(&log, &mut create_peer(&model)).unwrap() > 0 {}
    assert_eq!(scrub_archive().unwrap(), ArchiveProgress::Finished);
    assert!(*store.objects.lock() == expected);
}

#[test]
fn release_segments_on_full_disk() {
    let disk = FaultyDisk::new(0);
    let model = Model::create_with_size(1, 10_000);
    let store = Arc::default();
    let log = create_log(&disk, &model);
    let segment_count = count_segments(&disk);
    disk.set_free_bytes(Some(0));
    let mut archiver = open_archiver(&log, &store);
    run_steps(|| archiver.upload_records(&create_snapshot(&model, 9000))).unwrap();
    run_steps(|| archiver.release_segment(&log.get_syncer(), 0)).unwrap();
    assert!(count_segments(&disk) < segment_count / 2);

    disk.set_free_bytes(None);
    run_steps(|| archiver.restore_pinned_pages()).unwrap();
    assert!(disk.read_files().contains_key(std::path::Path::new("/log/pinned-000000")));
    disk.cycle_power();
    let log = open_log(&disk);
    open_archiver(&log, &store);
    model.assert_matches(&log.get_reader());
}

#[test]
fn find_damage_in_losing_branch() {
    let disk = FaultyDisk::new(0);
    let loser = Model::create_with_size(7, 8000);
    let mut log = create_log(&disk, &loser);
    log.detach_branch(1).unwrap();
    disk.flip_bit("/log/records-0-000001".as_ref(), 5);
    let log = open_log(&disk);
    assert_eq!(scrub_log(&log, &mut create_peer(&loser)).unwrap(), 1, "the scrubber skipped the losing branch");
    loser.assert_matches(&log.get_orphaned_branches()[0].reader);
}

pub fn copy_branch(log: &mut EntryLog, loser: &Model, fork_index: u64) -> Result<(), StorageError> {
    let mut copy = log.start_branch_copy(fork_index)?;
    let start_index = copy.get_frontier().get_end();
    let records = Vec::from_iter(loser.records.iter().filter(|record| record.first_index >= start_index).cloned());
    records.chunks(20).try_for_each(|chunk| log.extend_branch_copy(&mut copy, chunk))?;
    log.finish_branch_copy(copy)
}

#[test]
fn keep_and_repair_copied_branch_that_forks_in_released_segments() {
    for (seed, fork_index) in [0, 1, 255, 256, 3000, 7999].into_iter().enumerate() {
        let disk = FaultyDisk::new(0);
        let winner = Model::create_with_size(seed as u64, 8000);
        let loser = create_fork(&winner, fork_index, fork_index + 2000);
        let store = Arc::<MemoryStore>::default();
        let mut log = create_log(&disk, &winner);
        archive_log(&log, &store, &create_snapshot(&winner, 8000)).unwrap();
        copy_branch(&mut log, &loser, fork_index).unwrap();
        loser.assert_matches(&log.get_orphaned_branches()[0].reader);

        disk.cycle_power();
        let is_copy = |path: &std::path::PathBuf| path.to_string_lossy().contains("records-1000-");
        let (path, content) = disk.read_files().into_iter().rfind(|(path, _)| is_copy(path)).unwrap();
        disk.flip_bit(&path, 8 * content.iter().rposition(|byte| *byte != 0).unwrap() as u64);
        // The archive is attached only after the start.
        let log = open_log(&disk);
        open_archiver(&log, &store);
        assert_eq!(scrub_log(&log, &mut create_peer(&loser)).unwrap(), 1, "{fork_index}");
        winner.assert_matches(&log.get_reader());
        loser.assert_matches(&log.get_orphaned_branches()[0].reader);
    }
}

#[test]
fn keep_whole_copy_of_branch_or_none_through_power_loss_at_every_step() {
    let winner = Model::create_with_size(3, 1500);
    let loser = create_fork(&winner, 1000, 2000);
    for operation_count in 0.. {
        let disk = FaultyDisk::new(operation_count);
        let mut log = create_log(&disk, &winner);
        disk.schedule_power_loss(operation_count);
        let is_finished = copy_branch(&mut log, &loser, 1000).is_ok();
        disk.cycle_power();
        let mut log = open_log(&disk);
        if !is_finished && log.get_orphaned_branches().is_empty() {
            copy_branch(&mut log, &loser, 1000).unwrap();
        }
        winner.assert_matches(&log.get_reader());
        loser.assert_matches(&log.get_orphaned_branches()[0].reader);
        if is_finished {
            break;
        }
    }
}

#[test]
fn restore_archived_branch_unless_it_is_damaged() {
    let winner = Model::create_with_size(4, 3000);
    let loser = create_fork(&winner, 1500, 4000);
    let mut log = create_log(&FaultyDisk::new(0), &winner);
    copy_branch(&mut log, &loser, 1500).unwrap();
    let store = Arc::<MemoryStore>::default();
    let archive = LogArchive::new(store.clone(), 0);
    let upload_branch = || {
        let receipt = Receipt { checkpoint: loser.compute_checkpoint(loser.get_size()), signatures: Vec::new() };
        let reader = log.get_orphaned_branches()[0].reader.clone();
        let mut upload = BranchUpload::start_upload(archive.clone(), &log.get_reader(), 3000, reader, receipt).unwrap();
        run_steps(|| upload.upload_chunk()).unwrap();
    };
    upload_branch();
    store.objects.lock().values_mut().next().unwrap()[100] ^= 1;
    let mut restored = create_log(&FaultyDisk::new(0), &winner);
    let [archived] = &archive.read_branches().unwrap()[..] else { panic!("one branch is listed") };
    assert!(matches!(restored.restore_branch(&archive, archived), Err(StorageError::Corrupt { .. })));
    upload_branch();
    restored.restore_branch(&archive, archived).unwrap();
    loser.assert_matches(&restored.get_orphaned_branches()[0].reader);
}

#[test]
fn release_a_segment_again_that_a_full_disk_has_deleted_before_its_manifest() {
    let disk = FaultyDisk::new(0);
    let model = Model::create_with_size(1, 10_000);
    let store = Arc::default();
    let log = create_log(&disk, &model);
    let mut archiver = open_archiver(&log, &store);
    run_steps(|| archiver.upload_records(&create_snapshot(&model, 9000))).unwrap();
    disk.remove_file("/log/records-0-000000".as_ref()).unwrap();
    for retained_bytes in [u64::MAX, 0] {
        let log = open_log(&disk);
        let mut archiver = open_archiver(&log, &store);
        run_steps(|| archiver.release_segment(&log.get_syncer(), retained_bytes)).unwrap();
        run_steps(|| archiver.restore_pinned_pages()).unwrap();
        assert!(!log.get_reader().lacks_pinned_pages());
        model.assert_matches(&log.get_reader());
    }
}
