use orbital_faulty_disk::FaultyDisk;
use orbital_storage::{Directory, StorageError, Wal, WalOptions, WalRecovery};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::path::Path;

const OPTIONS: WalOptions =
    WalOptions { file_bytes: 32 << 10, preallocated_file_count: 4, max_bytes: 384 << 10, max_commit_bytes: 64 << 10 };

fn open_wal(disk: &FaultyDisk) -> (Wal, WalRecovery) {
    Wal::open(&disk.open_directory("/wal"), OPTIONS).unwrap()
}

fn commit_record(wal: &mut Wal, record: &[u8]) -> Result<u64, StorageError> {
    let number = wal.append_record(record)?;
    wal.commit_records().map(|()| number)
}

fn get_numbers(recovery: &WalRecovery) -> Vec<u64> {
    recovery.records.iter().map(|record| record.number).collect()
}

#[test]
fn keep_committed_records_through_power_loss() {
    for seed in 0..150 {
        let disk = FaultyDisk::new(seed);
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut appended: Vec<Vec<u8>> = Vec::new();
        let mut committed_count = 0;
        let mut released_before = 0;
        for max_retained_count in [4, 8, 2, 8, 30, 8, 30, 30] {
            let (mut wal, recovery) = open_wal(&disk);
            let next_number = wal.get_next_record_number();
            assert!(!recovery.is_corrupt, "seed {seed}");
            assert!([committed_count, appended.len() as u64].contains(&next_number), "seed {seed}");
            assert!(get_numbers(&recovery).ends_with(&Vec::from_iter(released_before..next_number)), "seed {seed}");
            assert!(recovery.records.iter().all(|record| record.bytes == appended[record.number as usize]));
            appended.truncate(next_number as usize);
            committed_count = next_number;

            disk.schedule_power_loss(random.random_range(0..60));
            loop {
                released_before =
                    released_before.max(committed_count.saturating_sub(random.random_range(0..max_retained_count)));
                wal.release_before(released_before);
                for _ in 0..random.random_range(1..4) {
                    appended.push(vec![random.random(); random.random_range(0..12_000)]);
                    wal.append_record(appended.last().unwrap()).unwrap();
                }
                if wal.commit_records().is_err() {
                    break;
                }
                committed_count = appended.len() as u64;
            }
            disk.cycle_power();
        }
    }
}

#[test]
fn discard_torn_tail_and_continue() {
    let disk = FaultyDisk::new(0);
    let (mut wal, _) = open_wal(&disk);
    (0..3).for_each(|_| _ = commit_record(&mut wal, &[7; 1000]).unwrap());
    disk.flip_bit(Path::new("/wal/wal-0000"), (2 * 4096 + 600) * 8);
    let (mut wal, recovery) = open_wal(&disk);
    assert_eq!((get_numbers(&recovery), recovery.has_torn_tail, recovery.is_corrupt), (vec![0, 1], true, false));
    assert_eq!(commit_record(&mut wal, b"next").unwrap(), 2);
    let (_, recovery) = open_wal(&disk);
    assert_eq!((get_numbers(&recovery), recovery.has_torn_tail, recovery.is_corrupt), (vec![0, 1, 2], false, false));
}

#[test]
fn report_mid_file_corruption_and_keep_later_records() {
    for byte_offset in [4096 + 3, 4096 + 600] {
        let disk = FaultyDisk::new(0);
        let (mut wal, _) = open_wal(&disk);
        (0..3).for_each(|_| _ = commit_record(&mut wal, &[7; 1000]).unwrap());
        disk.flip_bit(Path::new("/wal/wal-0000"), byte_offset * 8);
        let (_, recovery) = open_wal(&disk);
        assert_eq!((get_numbers(&recovery), recovery.is_corrupt), (vec![0, 2], true));
    }
}

#[test]
fn refuse_everything_after_failed_sync() {
    let disk = FaultyDisk::new(0);
    let (mut wal, _) = open_wal(&disk);
    disk.schedule_sync_failure(0);
    assert!(matches!(commit_record(&mut wal, b"vote"), Err(StorageError::SyncFailed { .. })));
    assert!(matches!(wal.commit_records(), Err(StorageError::Poisoned { .. })));
    assert!(matches!(wal.append_record(b"vote"), Err(StorageError::Poisoned { .. })));
}

#[test]
fn keep_records_recovered_after_failed_sync() {
    // After the failed sync, a restarted process still reads the record from the page cache.
    let disk = FaultyDisk::new(0);
    let (mut wal, _) = open_wal(&disk);
    disk.schedule_sync_failure(0);
    commit_record(&mut wal, b"vote").unwrap_err();
    let (_, recovery) = open_wal(&disk);
    disk.cycle_power();
    assert_eq!(open_wal(&disk).1, recovery);
}

#[test]
fn refuse_cleanly_on_full_disk_and_resume() {
    let disk = FaultyDisk::new(0);
    let (mut wal, _) = open_wal(&disk);
    disk.set_free_bytes(Some(5000));
    let error = (0..200).find_map(|_| commit_record(&mut wal, &[1; 3000]).err()).unwrap();
    assert!(matches!(error, StorageError::DiskFull { .. }));
    disk.set_free_bytes(None);
    wal.commit_records().unwrap();
    disk.cycle_power();
    assert_eq!(get_numbers(&open_wal(&disk).1), Vec::from_iter(0..wal.get_next_record_number()));
}

#[test]
fn stay_within_max_bytes_and_resume_after_release() {
    let disk = FaultyDisk::new(0);
    let (mut wal, _) = open_wal(&disk);
    for _round in 0..5 {
        let error = (0..200).find_map(|_| commit_record(&mut wal, &[1; 3000]).err()).unwrap();
        assert!(matches!(error, StorageError::WalFull { .. }));
        wal.release_before(u64::MAX);
        wal.commit_records().unwrap();
    }
    let stored_bytes: usize = disk.read_files().values().map(Vec::len).sum();
    assert!(stored_bytes as u64 <= OPTIONS.max_bytes + 100, "stored_bytes {stored_bytes}");
}

#[test]
fn reject_oversized_record() {
    let (mut wal, _) = open_wal(&FaultyDisk::new(0));
    assert!(matches!(wal.append_record(&[0; 64 << 10]), Err(StorageError::RecordTooLarge { .. })));
    assert_eq!(commit_record(&mut wal, &[0; 60 << 10]).unwrap(), 0);
}

#[test]
fn replay_records_from_real_files() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = Directory::open(temporary.path()).unwrap();
    let (mut wal, _) = Wal::open(&directory, OPTIONS).unwrap();
    let expected: Vec<_> = (0..20u8).map(|index| vec![index; index as usize * 500]).collect();
    expected.iter().for_each(|record| _ = commit_record(&mut wal, record).unwrap());
    let (_, recovery) = Wal::open(&directory, OPTIONS).unwrap();
    assert_eq!(Vec::from_iter(recovery.records.into_iter().map(|record| record.bytes)), expected);
}
