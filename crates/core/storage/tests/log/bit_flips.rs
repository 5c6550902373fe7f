//! Flips a bit in every file of a log and in every object of its archive, and expects a scrubber to find and repair it.

use super::archive::*;
use super::corruption::scrub_log;
use super::fork::create_fork;
use super::model::*;
use super::shards::Group;
use orbital_faulty_disk::FaultyDisk;
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use orbital_storage::archive::{LogArchive, ObjectStore};
use orbital_storage::log::{ArchiveProgress, Archiver, BranchUpload, inspect_log};
use orbital_storage::{EntryLog, StorageError};
use rand::RngExt;
use std::collections::BTreeSet;
use std::sync::{Arc, atomic::Ordering};

/// Returns the name of a file or an object without its directory and its numbers.
fn get_kind(name: &str) -> String {
    name.rsplit('/').next().unwrap().split(['-', '.']).next().unwrap().into()
}

/// Runs one pass, and returns the number of reported losses.
fn scrub_archive(archiver: &mut Archiver, log: &EntryLog) -> usize {
    let mut loss_count = 0;
    loop {
        match archiver.scrub_archive(&log.get_syncer()) {
            Ok(ArchiveProgress::Unfinished) => {}
            Ok(_) => return loss_count,
            Err(StorageError::Corrupt { path, .. }) if path.to_string_lossy().contains("records") => {
                return loss_count + 1;
            }
            Err(StorageError::Corrupt { .. }) => loss_count += 1,
            Err(error) => panic!("{error}"),
        }
    }
}

#[test]
fn find_and_repair_a_flipped_bit_in_every_file_of_a_partly_released_log() {
    let disk = FaultyDisk::new(0);
    let mut model = Model::create_with_size(1, 10_000);
    let store = Arc::<MemoryStore>::default();
    archive_log(&create_log(&disk, &model), &store, &create_snapshot(&model, 7000)).unwrap();
    let expected = disk.read_files();
    let mut kinds = BTreeSet::new();
    for (path, content) in &expected {
        let kind = get_kind(&path.to_string_lossy());
        let bit_count = 8 * (content.iter().rposition(|byte| *byte != 0).unwrap() as u64 + 1);
        for bit_index in [0, model.random.random_range(0..bit_count), bit_count - 1] {
            let log = open_log(&disk);
            let mut archiver = open_archiver(&log, &store);
            let manifests = disk.read_files();
            disk.flip_bit(path, bit_index);
            let inspection = inspect_log(&disk.open_directory("/log"), &log.get_reader(), 0).unwrap();
            let damage_count = scrub_log(&log, &mut create_peer(&model)).unwrap();
            run_steps(|| archiver.restore_pinned_pages()).unwrap();
            if kind == "manifest" {
                assert!(disk.read_files()[path].len() == manifests[path].len());
                let copies = Vec::from_iter(
                    disk.read_files()
                        .into_iter()
                        .filter(|(other, _)| other.with_extension("") == path.with_extension("")),
                );
                assert!(copies.iter().all(|(_, copy)| *copy == copies[0].1), "{path:?} differs from its copies");
                continue;
            }
            assert!(inspection.corrupt_indexes.is_some(), "the audit missed bit {bit_index} of {path:?}");
            assert!(damage_count > 0, "the scrubber missed bit {bit_index} of {path:?}");
            assert!(disk.read_files()[path] == *content, "bit {bit_index} of {path:?} is not repaired");
        }
        kinds.insert(kind);
    }
    assert!(kinds.iter().eq(["control", "manifest", "marks", "pinned", "records", "snapshots", "spans", "tree"]));

    let log = open_log(&disk);
    open_archiver(&log, &store);
    store.is_down.store(true, Ordering::Relaxed);
    assert_eq!(scrub_log(&log, &mut create_peer(&model)).unwrap(), 0, "an intact disk needs no archive");
}

#[test]
fn find_and_repair_a_flipped_bit_in_every_object_of_an_archive() {
    let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 1).with_witness_votes());
    let mut model = Model::create_with_size(2, 10_000);
    let loser = create_fork(&model, 9000, 9500);
    let store = Arc::<MemoryStore>::default();
    let archive = LogArchive::new(store.clone(), 0);
    let log = create_log(&FaultyDisk::new(0), &model);
    let losing_log = create_log(&FaultyDisk::new(0), &loser);
    let snapshot = create_snapshot(&model, 7000);
    archive_log(&log, &store, &snapshot).unwrap();
    let mut archiver = open_archiver(&log, &store);
    let receipt = fleet.sign_receipt(log.get_reader().compute_checkpoint(), 1..=5);
    run_steps(|| archiver.upload_tail(&receipt)).unwrap();
    store.write_object("epoch-0/successor", vec![0; 5]).unwrap();
    LogArchive::new(store.clone(), 1).claim_epoch(LogId { epoch: 1, ..LOG }, &fleet.create_verifier()).unwrap();
    assert!(archive.list_metadata_errors().unwrap().is_empty(), "a backup leaves `successor` corrupt");
    store.delete_object("epoch-1/owner").unwrap();
    // An object without a checksum is replaced by an empty one.
    for name in ["witnessed", "governance", "revocations"] {
        store.write_object(&format!("epoch-0/{name}"), Vec::new()).unwrap();
    }
    assert_eq!(scrub_archive(&mut archiver, &log), 1);
    let upload_branch = || {
        let receipt = fleet.sign_receipt(losing_log.get_reader().compute_checkpoint(), 1..=5);
        let mut upload =
            BranchUpload::start_upload(archive.clone(), &log.get_reader(), 7000, losing_log.get_reader(), receipt)
                .unwrap();
        run_steps(|| upload.upload_chunk()).unwrap();
    };
    upload_branch();
    assert_eq!(scrub_archive(&mut archiver, &log), 0);

    let expected = store.objects.lock().clone();
    for (name, content) in &expected {
        for offset in [0, model.random.random_range(0..content.len()), content.len() - 1] {
            store.objects.lock().get_mut(name).unwrap()[offset] ^= 4;
            let is_metadata = !["records", "branch"].contains(&&*get_kind(name));
            assert_eq!(archive.list_metadata_errors().unwrap().len(), usize::from(is_metadata), "{name}");
            assert!(scrub_archive(&mut archiver, &log) > 0, "the scrubber missed byte {offset} of {name}");
            scrub_log(&log, &mut create_peer(&model)).unwrap();
            upload_branch();
            assert!(*store.objects.lock() == expected, "byte {offset} of {name} is not repaired");
            assert_eq!(scrub_archive(&mut archiver, &log), 0, "{name}");
        }
    }
    let kinds = BTreeSet::from_iter(expected.keys().map(|name| get_kind(name)));
    let expected_kinds = [
        "branch",
        "branches",
        "governance",
        "head",
        "owner",
        "records",
        "revocations",
        "successor",
        "tail",
        "witnessed",
    ];
    assert!(kinds.iter().eq(expected_kinds), "{kinds:?}");
}

/// With four shards the full copies stay beside them, and with seven only the newest part has one.
#[test]
fn find_and_repair_a_flipped_bit_in_every_object_of_a_group_member() {
    for shard_count in [4, 7] {
        let mut group = Group::create(|_, _| {});
        group.shard_parts(0..shard_count);
        let (mut archiver, mut sharder, archive) =
            (group.open_archiver(1), group.open_sharder(1), group.get_archive(1));
        run_steps(|| archiver.upload_records(&create_snapshot(&group.model, group.model.get_size()))).unwrap();
        let count_audit_errors = || {
            let part_errors = (0..3).filter_map(|part_number| archive.find_part_error(part_number).unwrap());
            part_errors.count() + archive.list_metadata_errors().unwrap().len()
        };
        let expected = group.stores[1].objects.lock().clone();
        for (name, content) in &expected {
            assert_eq!(count_audit_errors(), 0);
            let offset = group.model.random.random_range(0..content.len());
            group.stores[1].objects.lock().get_mut(name).unwrap()[offset] ^= 4;
            // The audit reads the only copy of a part anyway.
            assert_eq!(count_audit_errors(), usize::from(!name.ends_with("records-00000002")), "{name}");
            let loss_count = scrub_archive(&mut archiver, &group.logs[1]) + group.scrub_shards(&mut sharder);
            assert!(loss_count > 0, "the scrubbers missed byte {offset} of {name}");
            scrub_log(&group.logs[1], &mut create_peer(&group.model)).unwrap();
            group.scrub_shards(&mut sharder);
            assert!(*group.stores[1].objects.lock() == expected, "byte {offset} of {name} is not repaired");
        }
        assert!(expected.keys().any(|name| get_kind(name) == "group"));
        assert_eq!(
            expected.keys().filter(|name| get_kind(name) == "records").count(),
            if shard_count == 4 { 3 } else { 1 }
        );
    }
}
