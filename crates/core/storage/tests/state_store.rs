use orbital_faulty_disk::FaultyDisk;
use orbital_storage::{Directory, DirectoryLock, StateCopies, StateStore, StorageError, StoredState};
use std::path::Path;

fn open_store(disk: &FaultyDisk) -> (StateStore, StoredState) {
    StateStore::open(&disk.open_directory("/node"), "vote").unwrap()
}

fn create_intact_state(payload: &[u8], repaired_copy_count: usize) -> StoredState {
    StoredState::Intact { payload: payload.to_vec(), repaired_copy_count }
}

#[test]
fn keep_known_copy_format() {
    let mut state = StateCopies::default();
    state.write_state(b"ab");
    assert_eq!(state.copies[2], [1, 1, 0, 0, 0, 0, 0, 0, 0, b'a', b'b', 84, 230, 97, 216]);
}

#[test]
fn repair_any_single_bit_flip() {
    let mut original = StateCopies::default();
    original.write_state(b"view 7");
    for bit_index in 0..original.get_bit_count() {
        let mut damaged = original.clone();
        damaged.flip_bit(bit_index);
        assert_eq!(damaged.load_state(), create_intact_state(b"view 7", 1));
        assert_eq!(damaged, original);
    }
}

#[test]
fn repair_three_damaged_copies_by_bitwise_majority() {
    let mut state = StateCopies::default();
    state.write_state(b"view 7");
    (0..3).for_each(|copy_index| state.copies[copy_index][9 + copy_index] ^= 1);
    assert_eq!(state.load_state(), create_intact_state(b"view 7", 3));
}

#[test]
fn distinguish_corrupt_from_empty() {
    let mut state = StateCopies::default();
    assert_eq!(state.load_state(), StoredState::Empty);
    state.write_state(b"view 7");
    state.copies.iter_mut().for_each(|copy| copy[9] ^= 1);
    assert_eq!(state.load_state(), StoredState::Corrupt);
}

#[test]
fn keep_acknowledged_state_through_power_loss_at_every_step() {
    for seed in 0..600 {
        let disk = FaultyDisk::new(seed);
        let (mut store, _) = open_store(&disk);
        disk.schedule_power_loss(seed % 60);
        let acknowledged_count = (1..=3u8).take_while(|value| store.write_state(&[*value; 2000]).is_ok()).count();
        disk.cycle_power();
        let value = match open_store(&disk).1 {
            StoredState::Empty => 0,
            StoredState::Intact { payload, .. } => payload[0] as usize,
            StoredState::Corrupt => panic!("seed {seed}: a power loss corrupted the store"),
        };
        assert!((acknowledged_count..=acknowledged_count + 1).contains(&value), "seed {seed}: loaded {value}");

        // A value that has been loaded is never rolled back, even if a copy is damaged afterwards.
        disk.cycle_power();
        if value > 0 {
            disk.flip_bit(Path::new(&format!("/node/vote.{}", seed % 3)), seed);
            assert_eq!(open_store(&disk).1, create_intact_state(&[value as u8; 2000], 1), "seed {seed}");
        }
    }
}

#[test]
fn refuse_writes_after_failed_sync() {
    let disk = FaultyDisk::new(0);
    let (mut store, _) = open_store(&disk);
    disk.schedule_sync_failure(0);
    assert!(matches!(store.write_state(b"a"), Err(StorageError::SyncFailed { .. })));
    assert!(matches!(store.write_state(b"a"), Err(StorageError::Poisoned { .. })));
}

#[test]
fn keep_old_state_on_full_disk() {
    let disk = FaultyDisk::new(0);
    let (mut store, _) = open_store(&disk);
    store.write_state(b"old").unwrap();
    disk.set_free_bytes(Some(20));
    assert!(matches!(store.write_state(b"new"), Err(StorageError::DiskFull { .. })));
    assert_eq!(open_store(&disk).1, create_intact_state(b"old", 0));
    disk.set_free_bytes(None);
    store.write_state(b"new").unwrap();
    assert_eq!(open_store(&disk).1, create_intact_state(b"new", 0));
}

#[test]
fn scrub_copies_on_real_files() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = Directory::open(temporary.path().join("a/b")).unwrap();
    let (mut store, _) = StateStore::open(&directory, "gate").unwrap();
    store.write_state(b"executed").unwrap();
    std::fs::write(directory.get_path().join("gate.0"), b"garbage").unwrap();
    std::fs::remove_file(directory.get_path().join("gate.2")).unwrap();
    assert_eq!(store.scrub_copies().unwrap(), 2);
    assert_eq!(StateStore::open(&directory, "gate").unwrap().1, create_intact_state(b"executed", 0));
}

#[test]
fn refuse_second_lock_on_one_directory() {
    let temporary = tempfile::tempdir().unwrap();
    let lock = DirectoryLock::acquire(temporary.path()).unwrap();
    assert!(matches!(DirectoryLock::acquire(temporary.path()), Err(StorageError::Locked { .. })));
    drop(lock);
    DirectoryLock::acquire(temporary.path()).unwrap();
}

#[test]
fn repair_bit_that_flipped_in_two_copies_while_third_is_damaged() {
    let mut state = StateCopies::default();
    state.write_state(b"votes");
    for (copy_index, byte_index) in [(0, 10), (1, 10), (2, 3)] {
        state.copies[copy_index][byte_index] ^= 4;
    }
    assert_eq!(state.load_state(), StoredState::Intact { payload: b"votes".to_vec(), repaired_copy_count: 3 });
}
