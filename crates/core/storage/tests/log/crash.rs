use super::model::*;
use orbital_faulty_disk::FaultyDisk;
use orbital_storage::{EntryLog, StorageError};
use rand::RngExt;

/// The marker of each batch is the size after it.
fn append_random_batch(log: &mut EntryLog, model: &mut Model) -> Result<(), StorageError> {
    let (time, batch) = model.generate_batch();
    let result = log.append_batch(time, &batch, &model.get_size().to_le_bytes());
    result.map(drop).inspect_err(|_| model.truncate_to_size(log.get_size()))
}

#[test]
fn keep_synced_batches_through_power_loss() {
    for seed in 0..40 {
        let disk = FaultyDisk::new(seed);
        let mut model = Model::new(seed);
        let mut synced_size = 0;
        for _restart in 0..5 {
            let mut log = open_log(&disk);
            let size = log.get_size();
            assert!(size >= synced_size, "seed {seed}: size {size} is below synced_size {synced_size}");
            assert!(size == 0 || log.get_marker() == size.to_le_bytes(), "seed {seed}: a batch is incomplete");
            model.truncate_to_size(size);
            model.assert_matches(&log.get_reader());
            synced_size = size;

            disk.schedule_power_loss(model.random.random_range(0..70));
            while append_random_batch(&mut log, &mut model).is_ok() {
                if model.random.random_bool(0.3) {
                    let Ok(position) = log.get_syncer().sync_log() else { break };
                    assert_eq!(position.size, log.get_size());
                    synced_size = position.size;
                }
            }
            disk.cycle_power();
        }
    }
}

#[test]
fn refuse_appends_and_syncs_after_failed_sync() {
    for sync_count in 0.. {
        let disk = FaultyDisk::new(sync_count);
        let mut model = Model::create_with_size(sync_count, 500);
        let mut log = create_log(&disk, &model);
        (0..10).for_each(|_| append_random_batch(&mut log, &mut model).unwrap());
        disk.schedule_sync_failure(sync_count);
        let Err(error) = log.get_syncer().sync_log() else { return assert!(sync_count >= 7) };
        assert!(matches!(error, StorageError::SyncFailed { .. }));
        assert!(matches!(log.get_syncer().sync_log(), Err(StorageError::Poisoned { .. })));
        assert!(matches!(append_random_batch(&mut log, &mut model), Err(StorageError::Poisoned { .. })));

        // A restart without a reboot still sees the discarded pages in the cache, and must not rely on them.
        let mut log = open_log(&disk);
        model.truncate_to_size(log.get_size());
        append_random_batch(&mut log, &mut model).unwrap();
        log.get_syncer().sync_log().unwrap();
        disk.cycle_power();
        model.assert_matches(&open_log(&disk).get_reader());
    }
}

#[test]
fn refuse_cleanly_on_full_disk_and_resume() {
    for seed in 0..10 {
        let disk = FaultyDisk::new(seed);
        let mut model = Model::create_with_size(seed, 500);
        let mut log = create_log(&disk, &model);
        disk.set_free_bytes(Some(seed * 3001));
        let error = (0..1000).find_map(|_| append_random_batch(&mut log, &mut model).err()).unwrap();
        assert!(matches!(error, StorageError::DiskFull { .. }));
        assert!(matches!(log.get_syncer().sync_log(), Err(StorageError::DiskFull { .. })));
        model.assert_matches(&log.get_reader());

        disk.set_free_bytes(None);
        append_random_batch(&mut log, &mut model).unwrap();
        log.get_syncer().sync_log().unwrap();
        disk.cycle_power();
        model.assert_matches(&open_log(&disk).get_reader());
    }
}
