//! Seven logs whose archives form a group.

use super::archive::{MemoryStore, create_snapshot, run_steps};
use super::corruption::request_span;
use super::model::*;
use orbital_faulty_disk::FaultyDisk;
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use orbital_storage::archive::{LogArchive, ObjectStore};
use orbital_storage::log::{ArchiveProgress, Archiver, PartProbe, ScrubOutcome, Sharder};
use orbital_storage::shards::ArchiveGroup;
use orbital_storage::{EntryLog, LogOptions, LogRecord, StorageError};
use rand::seq::SliceRandom;
use rand::{Rng, RngExt};
use std::sync::{Arc, atomic::Ordering};

const PART_BYTES: u64 = 4 << 20;
const SHARDED_BYTES: u64 = 2 * PART_BYTES;
const GROUP_OPTIONS: LogOptions = LogOptions { span_bytes: 300_000, segment_bytes: 1 << 20, ..OPTIONS };

pub struct Group {
    pub model: Model,
    pub logs: Vec<EntryLog>,
    pub stores: Vec<Arc<MemoryStore>>,
    /// The first [`SHARDED_BYTES`] of the record stream.
    bytes: Vec<u8>,
}

impl Group {
    /// Each archive holds full copies, as it does before the validators form a group. Two parts are released.
    pub fn create(edit_records: impl Fn(usize, &mut [LogRecord])) -> Self {
        let mut model = Model::new(1);
        for sequence in 0..170 {
            let mut bytes = vec![0; 60_000];
            model.random.fill_bytes(&mut bytes);
            let entries = vec![Entry::OperatorAction { bytes }];
            let submission =
                Submission { log: LOG, client: PrincipalId(1), sequence, stream: Default::default(), entries };
            let signed = SignedSubmission { submission, signature: Ed25519Signature([0; 64]) };
            model.records.push(LogRecord { first_index: sequence, time: MissionTime::ZERO, signed });
        }
        model.grow_to_size(1000);
        let snapshot = create_snapshot(&model, model.get_size());
        let stores = Vec::from_iter((0..7).map(|_| Arc::default()));
        let mut group = Self { model, logs: Vec::new(), stores, bytes: Vec::new() };
        for index in 0..7 {
            let mut records = group.model.records.clone();
            edit_records(index, &mut records);
            let mut log = EntryLog::open(&FaultyDisk::new(0).open_directory("/log"), LOG, GROUP_OPTIONS).unwrap();
            log.append_records(&records, b"", |_| true).unwrap();
            log.get_syncer().sync_log().unwrap();
            group.bytes = log.get_reader().read_record_bytes(0..SHARDED_BYTES).unwrap();
            log.get_reader().attach_archive(group.get_archive(index));
            group.logs.push(log);
            let mut archiver = group.open_archiver(index);
            run_steps(|| archiver.upload_records(&snapshot)).unwrap();
            run_steps(|| archiver.release_segment(&group.logs[index].get_syncer(), 3 << 19)).unwrap();
        }
        group
    }

    fn create_sharded() -> Self {
        let group = Self::create(|_, _| {});
        group.shard_parts(0..7);
        group
    }

    pub fn get_archive(&self, index: usize) -> LogArchive {
        let members = self.stores.iter().map(|store| store.clone() as Arc<dyn ObjectStore>);
        LogArchive::new(self.stores[index].clone(), 0).with_group(ArchiveGroup::new(members.collect(), Some(index)))
    }

    pub fn open_archiver(&self, index: usize) -> Archiver {
        let verifier = TestFleet::create_stand_in(&FleetSpec::new(4, 1).with_witness_votes()).create_verifier();
        Archiver::open(self.logs[index].get_reader(), self.get_archive(index), &verifier).unwrap()
    }

    pub fn open_sharder(&self, index: usize) -> Sharder {
        Sharder::open(self.logs[index].get_reader(), self.get_archive(index)).unwrap().unwrap()
    }

    /// The second round sees the shards of the first.
    pub fn shard_parts(&self, indexes: impl Iterator<Item = usize> + Clone) {
        for index in indexes.clone().chain(indexes) {
            let mut sharder = self.open_sharder(index);
            run_steps(|| sharder.shard_part()).unwrap();
        }
    }

    /// Returns the number of bad shards in one pass.
    pub fn scrub_shards(&self, sharder: &mut Sharder) -> usize {
        let results = std::iter::repeat_with(|| sharder.scrub_shard());
        let errors =
            results.take_while(|result| !matches!(result, Ok(ArchiveProgress::Finished))).filter_map(Result::err);
        errors.inspect(|error| assert!(matches!(error, StorageError::Corrupt { .. }), "{error}")).count()
    }

    fn list_full_holders(&self, part_number: u64) -> Vec<usize> {
        let name = format!("epoch-0/records-{part_number:08}");
        (0..7).filter(|index| self.stores[*index].objects.lock().contains_key(&name)).collect()
    }

    fn has_all_bytes(&self, index: usize) -> bool {
        self.get_archive(index).read_record_bytes(0..SHARDED_BYTES).is_ok_and(|bytes| bytes == self.bytes)
    }
}

#[test]
fn store_seven_thirds_of_a_copy_and_serve_every_entry() {
    let group = Group::create_sharded();
    assert_eq!([0, 1, 2].map(|part_number| group.list_full_holders(part_number).len()), [0, 0, 7]);
    let count_shard_bytes = |store: &Arc<MemoryStore>| -> usize {
        store.objects.lock().iter().filter(|(name, _)| name.contains("shard")).map(|(_, bytes)| bytes.len()).sum()
    };
    let copy_count = group.stores.iter().map(count_shard_bytes).sum::<usize>() as f64 / SHARDED_BYTES as f64;
    assert!((2.33..2.35).contains(&copy_count), "{copy_count}");
    group.model.assert_matches(&group.logs[5].get_reader());
    assert_eq!(group.scrub_shards(&mut group.open_sharder(5)), 0);
}

#[test]
fn keep_full_copies_until_all_archives_hold_their_shards() {
    let group = Group::create(|_, _| {});
    group.shard_parts(3..7);
    assert_eq!(group.list_full_holders(0).len(), 7);
    assert!((0..7).all(|index| group.has_all_bytes(index)));
    for first_index in [2, 1] {
        group.shard_parts(first_index..7);
        assert_eq!(group.scrub_shards(&mut group.open_sharder(6)), 0);
        assert_eq!([0, 1].map(|part_number| group.list_full_holders(part_number).len()), [7, 7]);
    }
    group.shard_parts(0..7);
    assert_eq!(group.list_full_holders(1), [0; 0]);
}

#[test]
fn read_and_rebuild_after_any_faults_of_four_archives() {
    let mut group = Group::create_sharded();
    let expected = Vec::from_iter(group.stores.iter().map(|store| store.objects.lock().clone()));
    for _ in 0..8 {
        let mut indexes = Vec::from_iter(0..7);
        indexes.shuffle(&mut group.model.random);
        let mut sharders = Vec::from_iter(indexes[..4].iter().map(|index| group.open_sharder(*index)));
        for &index in &indexes[..4] {
            let mut objects = group.stores[index].objects.lock();
            let other_shard = objects["epoch-0/shard-00000001"].clone();
            let shard = objects.get_mut("epoch-0/shard-00000000").unwrap();
            let offset = group.model.random.random_range(0..shard.len());
            match group.model.random.random_range(0..5) {
                0 => shard[offset] ^= 1,
                1 => shard[offset % 1000] ^= 1,
                2 => shard.truncate(offset),
                3 => *shard = other_shard,
                _ => drop(objects.remove("epoch-0/shard-00000000")),
            }
        }
        for index in 0..7 {
            let start = group.model.random.random_range(0..PART_BYTES);
            let end = start + group.model.random.random_range(1..300_000);
            let bytes = group.get_archive(index).read_record_bytes(start..end).unwrap();
            assert!(bytes == group.bytes[start as usize..end as usize], "{indexes:?}");
        }
        sharders.iter_mut().for_each(|sharder| assert_eq!(group.scrub_shards(sharder), 1, "{indexes:?}"));
        assert!((0..7).all(|index| *group.stores[index].objects.lock() == expected[index]));
    }
}

/// No tree covers a signature, so only the headers of the other archives show the change.
#[test]
fn ignore_and_replace_consistent_shards_with_another_signature() {
    let honest = Group::create_sharded();
    let forged = Group::create(|_, records| records[0].signed.signature.0[0] = 1);
    forged.shard_parts(0..2);
    for index in 0..2 {
        let name = "epoch-0/shard-00000000";
        honest.stores[index].write_object(name, forged.stores[index].objects.lock()[name].clone()).unwrap();
    }
    assert!((2..7).all(|index| honest.has_all_bytes(index)));
    assert!((2..7).all(|index| honest.scrub_shards(&mut honest.open_sharder(index)) == 0));
    assert_eq!(honest.scrub_shards(&mut honest.open_sharder(0)), 1);
    assert!(honest.has_all_bytes(0));
}

#[test]
fn keep_a_full_copy_that_differs_from_those_of_the_group() {
    let group = Group::create(|index, records| records[0].signed.signature.0[0] = u8::from(index == 0));
    group.shard_parts(0..7);
    assert_eq!(group.scrub_shards(&mut group.open_sharder(0)), 0);
    assert_eq!([0, 1].map(|part_number| group.list_full_holders(part_number)), [vec![0], vec![]]);
    assert!(group.logs[0].get_reader().read_record(0).is_ok());
}

#[test]
fn encode_no_shard_from_a_corrupt_full_copy() {
    let group = Group::create(|_, _| {});
    group.stores[0].flip_bit(2_000_000);
    assert!(matches!(group.open_sharder(0).shard_part(), Err(StorageError::Corrupt { .. })));
    group.shard_parts((0..7).rev());
    assert!(group.list_full_holders(0).is_empty() && group.has_all_bytes(0));
}

#[test]
fn fail_a_read_retryably_while_five_archives_are_unreachable() {
    let group = Group::create_sharded();
    (0..4).for_each(|index| group.stores[index].is_down.store(true, Ordering::Relaxed));
    assert!(group.has_all_bytes(0) && group.has_all_bytes(6));
    group.stores[4].is_down.store(true, Ordering::Relaxed);
    assert!(group.get_archive(6).read_record_bytes(0..1).unwrap_err().is_retryable());
}

#[test]
fn rebuild_an_emptied_archive_without_uploading_full_copies() {
    let group = Group::create_sharded();
    let expected = std::mem::take(&mut *group.stores[1].objects.lock());
    let mut archiver = group.open_archiver(1);
    run_steps(|| archiver.upload_records(&create_snapshot(&group.model, group.model.get_size()))).unwrap();
    assert!(group.list_full_holders(0).is_empty());
    group.shard_parts(1..2);
    let objects = group.stores[1].objects.lock();
    assert!(expected.iter().filter(|(name, _)| name.contains("-0000")).all(|(name, bytes)| objects[name] == *bytes));
}

#[test]
fn rebuild_a_part_that_the_whole_group_has_lost_from_another_copy_of_the_log() {
    let group = Group::create_sharded();
    let name = "epoch-0/shard-00000001";
    let expected = group.stores[3].objects.lock()[name].clone();
    group.stores.iter().for_each(|store| store.delete_object(name).unwrap());
    let mut sharder = group.open_sharder(3);
    assert_eq!(group.scrub_shards(&mut sharder), 1);
    let mut scrubber = group.logs[3].get_syncer().create_scrubber(0.0);
    let mut peer = create_peer(&group.model);
    while scrubber.has_suspects() {
        if let ScrubOutcome::Damaged(damage) = scrubber.scrub_span().unwrap() {
            scrubber.repair_damage(&damage, &request_span(&mut peer, damage.get_indexes()).unwrap()).unwrap();
        }
    }
    assert_eq!([(); 2].map(|()| group.scrub_shards(&mut sharder)), [1, 0]);
    assert!(group.has_all_bytes(3) && group.stores[3].objects.lock()[name] == expected);
}

#[test]
fn refuse_an_archive_with_the_shards_of_another_index() {
    let mut group = Group::create_sharded();
    group.stores.swap(0, 1);
    let result = Sharder::open(group.logs[0].get_reader(), group.get_archive(0));
    assert!(matches!(result, Err(StorageError::WrongShard { shard_number: 2, shard_count: 7, .. })));
}

#[test]
fn find_an_absent_part_between_the_first_and_the_last_after_a_start() {
    let group = Group::create_sharded();
    let log = &group.logs[1];
    let mut archiver = group.open_archiver(1);
    run_steps(|| archiver.release_segment(&log.get_syncer(), 0)).unwrap();
    assert!(log.get_reader().get_released_offset() > SHARDED_BYTES);
    assert_eq!(archiver.probe_released_parts().unwrap(), PartProbe::Complete);
    group.stores[1].delete_object("epoch-0/shard-00000001").unwrap();
    assert_eq!(group.open_archiver(1).probe_released_parts().unwrap(), PartProbe::Missing);
}

#[test]
fn find_a_truncated_shard_or_full_copy_after_a_start() {
    let group = Group::create_sharded();
    let (log, store) = (&group.logs[1], &group.stores[1]);
    let mut archiver = group.open_archiver(1);
    run_steps(|| archiver.release_segment(&log.get_syncer(), 0)).unwrap();
    let last_part_bytes = (log.get_reader().get_released_offset() - SHARDED_BYTES) as usize;
    for (name, needed_bytes) in [("epoch-0/shard-00000001", None), ("epoch-0/records-00000002", Some(last_part_bytes))]
    {
        let object = store.read_object(name, None).unwrap().unwrap();
        let needed_bytes = needed_bytes.unwrap_or(object.len());
        for (length, expected) in
            [(0, PartProbe::Missing), (needed_bytes - 1, PartProbe::Missing), (needed_bytes, PartProbe::Complete)]
        {
            let mut archiver = group.open_archiver(1);
            store.write_object(name, object[..length].into()).unwrap();
            assert_eq!(archiver.probe_released_parts().unwrap(), expected, "{name} has {length} bytes");
            store.write_object(name, object.clone()).unwrap();
        }
    }
}

#[test]
fn read_the_full_copies_of_an_archive_with_a_corrupt_group_object() {
    let group = Group::create(|_, _| {});
    group.shard_parts(0..1);
    group.stores[0].objects.lock().get_mut("epoch-0/group").unwrap()[3] ^= 1;
    let open_location = |location: &str| panic!("opened {location}");
    let archive = LogArchive::new(group.stores[0].clone(), 0).with_stored_group(open_location, Vec::new());
    assert!(archive.read_record_bytes(0..SHARDED_BYTES).unwrap() == group.bytes);
    assert_eq!(archive.list_metadata_errors().unwrap().len(), 1);
}

#[test]
fn rewrite_a_truncated_shard_before_its_full_copy_is_deleted() {
    let group = Group::create(|_, _| {});
    group.shard_parts(0..6);
    let name = "epoch-0/shard-00000001";
    let shard = group.stores[0].read_object(name, None).unwrap().unwrap();
    group.stores[0].write_object(name, shard[..shard.len() / 2].into()).unwrap();
    group.shard_parts(0..7);
    assert_eq!(group.list_full_holders(1), [0; 0]);
    assert!(group.stores[0].read_object(name, None).unwrap() == Some(shard), "the shard is still truncated");
}
