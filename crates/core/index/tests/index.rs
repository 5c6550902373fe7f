//! An index answers like a map, returns to its checkpoint, and gives no wrong answer from a damaged file.

use orbital_index::Index;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::{collections::BTreeMap, fs, io, path::Path, path::PathBuf};

const VERSION: u32 = 1;
const TAG: u8 = 7;

fn read_all_values(index: &Index) -> io::Result<Vec<u64>> {
    index.get_table(TAG).read_prefix(&[]).collect()
}

fn persist_checkpoint(index: &Index, position: u64) {
    index.create_checkpoint(VERSION, &position);
    while !index.persist_checkpoint() {
        std::thread::yield_now();
    }
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|child| child.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

#[test]
fn answer_like_a_map_and_return_to_the_checkpoint_at_each_restart() {
    let directory = tempfile::tempdir().unwrap();
    let open_index = || Index::open(directory.path().join("index"));
    for mut index in [Index::default(), open_index()] {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut expected = BTreeMap::new();
        let mut durable = (None, BTreeMap::new());
        for round in 0..40 {
            let table = index.get_table::<u64>(TAG);
            index.get_table::<u64>(TAG + 1).insert_value(&[], &round);
            for _ in 0..200 {
                let key = random.random_range(0xfc00..=u16::MAX).to_be_bytes();
                if random.random_ratio(1, 3) {
                    table.remove_value(&key);
                    expected.remove(&key);
                } else {
                    let value = random.random();
                    table.insert_value(&key, &value);
                    expected.insert(key, value);
                }
                let key = random.random_range(0xfc00..=u16::MAX).to_be_bytes();
                assert_eq!(table.read_value(&key).unwrap().as_ref(), expected.get(&key));
            }
            let last_values = expected.range([0xff, 0]..).map(|(_, value)| value);
            assert!(table.read_prefix(&[0xff]).map(Result::unwrap).eq(last_values.copied()));
            let middle_values = expected.range([0xfd, 9]..[0xfe, 3]).rev().map(|(_, value)| value);
            assert!(
                table.read_range(&[0xfd, 9], Some(&[0xfe, 3])).rev().map(Result::unwrap).eq(middle_values.copied())
            );
            drop(table);
            if random.random_ratio(2, 3) {
                persist_checkpoint(&index, round);
                durable = (Some(round), expected.clone());
            } else {
                let copy = index.copy_durable_state();
                drop(index);
                index = copy.unwrap_or_else(open_index);
                assert_eq!(index.read_checkpoint(VERSION), durable.0);
                assert_eq!(index.read_checkpoint::<u64>(VERSION + 1), None);
                expected = durable.1.clone();
            }
            assert!(read_all_values(&index).unwrap().iter().eq(expected.values()));
        }
    }
}

#[test]
fn give_the_right_answer_or_none_after_a_flipped_bit_in_any_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("index");
    let index = Index::open(path.clone());
    for values in [0..10_u64, 10..20] {
        values.clone().for_each(|value| index.get_table(TAG).insert_value(&value.to_be_bytes(), &value));
        persist_checkpoint(&index, values.end);
    }
    drop(index);
    let files = Vec::from_iter(list_files(&path).into_iter().map(|file| (fs::read(&file).unwrap(), file)));
    let mut detected_count = 0;
    for (bytes, file) in &files {
        for offset in (0..bytes.len()).step_by(23) {
            let _cleared = fs::remove_dir_all(&path);
            for (bytes, file) in &files {
                fs::create_dir_all(file.parent().unwrap()).unwrap();
                fs::write(file, bytes).unwrap();
            }
            let mut damaged_bytes = bytes.clone();
            damaged_bytes[offset] ^= 1 << (offset % 8);
            fs::write(file, damaged_bytes).unwrap();
            let index = Index::open(path.clone());
            let table = index.get_table::<u64>(TAG);
            let values: io::Result<Vec<_>> = (0..20_u64).map(|value| table.read_value(&value.to_be_bytes())).collect();
            if let (Some(size), Ok(values), Ok(scanned_values)) =
                (index.read_checkpoint::<u64>(VERSION), values, read_all_values(&index))
            {
                assert!(size == 20 && scanned_values.into_iter().eq(0..20), "offset {offset} of {file:?}");
                assert!(values.into_iter().eq((0..20).map(Some)), "offset {offset} of {file:?}");
            } else {
                detected_count += 1;
                index.clear_tables();
                assert!(read_all_values(&index).unwrap().is_empty());
            }
        }
    }
    assert!(detected_count > 20, "detected_count {detected_count}");
}

#[test]
fn keep_the_tables_in_memory_if_the_directory_cannot_be_created() {
    let directory = tempfile::tempdir().unwrap();
    let index = Index::open(directory.path().join("absent/index"));
    index.get_table(TAG).insert_value(&[1], &5_u64);
    persist_checkpoint(&index, 1);
    assert_eq!(read_all_values(&index).unwrap(), [5]);
    assert!(list_files(directory.path()).is_empty());
}

/// A limit on the size of files stands for a full disk. It applies to a whole process, so a child runs the test.
#[test]
fn answer_from_memory_while_the_disk_is_full_and_store_everything_afterwards() {
    const CHILD_VARIABLE: &str = "ORBITAL_TEST_LIMITS_FILES";
    if std::env::var_os(CHILD_VARIABLE).is_none() {
        let mut child = std::process::Command::new("sh");
        child.args(["-c", r#"trap "" XFSZ; exec "$0" answer_from_memory_while_the_disk_is_full"#]);
        let output = child.arg(std::env::current_exe().unwrap()).env(CHILD_VARIABLE, "1").output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
        return;
    }
    let initial_limit = getrlimit(Resource::Fsize);
    for (max_bytes, is_restarted) in
        [0, 20, 200, 2_000, 20_000].into_iter().flat_map(|bytes| [(bytes, false), (bytes, true)])
    {
        let directory = tempfile::tempdir().unwrap();
        let open_index = || Index::open(directory.path().join("index"));
        let add_batch = |index: &Index, number: u64| {
            let values = number * 1_000..(number + 1) * 1_000;
            values.clone().for_each(|value| index.get_table(TAG).insert_value(&value.to_be_bytes(), &value));
            persist_checkpoint(index, values.end);
            assert!(read_all_values(index).unwrap().into_iter().eq(0..values.end), "max_bytes {max_bytes}");
        };
        add_batch(&open_index(), 0);
        let mut index = open_index();
        setrlimit(Resource::Fsize, Rlimit { current: Some(max_bytes), ..initial_limit }).unwrap();
        (1..6).for_each(|number| add_batch(&index, number));
        let mut next_number = 6;
        if is_restarted {
            drop(index);
            index = open_index();
            let size: u64 = index.read_checkpoint(VERSION).expect("a failed write keeps the last checkpoint");
            assert!(read_all_values(&index).unwrap().into_iter().eq(0..size) && (size < 6_000 || max_bytes > 2_000));
            next_number = size / 1_000;
        }
        setrlimit(Resource::Fsize, initial_limit).unwrap();
        (next_number..8).for_each(|number| add_batch(&index, number));
        drop(index);
        let index = open_index();
        assert_eq!(index.read_checkpoint(VERSION), Some(8_000_u64), "max_bytes {max_bytes}");
        assert!(read_all_values(&index).unwrap().into_iter().eq(0..8_000));
        let table_count = fs::read_dir(directory.path().join("index/tables")).unwrap().count();
        assert!(table_count <= 8, "table_count {table_count} with max_bytes {max_bytes}");
    }
}
