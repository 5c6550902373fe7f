//! Compares the index with a scan of the leaves.

use orbital_protocol::*;
use orbital_search::*;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;
use std::time::Instant;

/// Returns skewed traffic of 20,000 entries/s in which `packet_count` packets repeat.
fn generate_leaves(client_count: u32, packet_count: u64) -> impl Iterator<Item = Leaf> {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let clients = Zipf::new(client_count.into(), 1.1).unwrap();
    let satellites = Zipf::new(31.0, 1.0).unwrap();
    (0u64..).map(move |index| {
        let satellite = NodeId(random.sample::<f64, _>(satellites) as u16);
        let bytes = (index % packet_count).to_le_bytes();
        let entry = match random.random_range(0..200) {
            0 => Entry::OperatorAction { bytes: bytes.into() },
            1..4 => Entry::CommandRecord { satellite, bytes: bytes.into() },
            _ => Entry::Telemetry { satellite, digest: Hash::compute(&bytes) },
        };
        let client = PrincipalId(random.sample::<f64, _>(clients) as u32);
        Leaf {
            time: MissionTime(index / 40 * 2),
            client,
            sequence: 0,
            stream_tag: 0,
            stream_id: None,
            position: 0,
            entry,
        }
    })
}

fn list_all(index: &SearchIndex) -> Result<Vec<u64>, SearchError> {
    index.find_entries(&Filter::default(), 0..u64::MAX, Order::Ascending, usize::MAX)
}

#[test]
fn find_released_entries_in_the_archive_or_say_that_they_are_omitted() {
    let leaves: Vec<_> = generate_leaves(4, 500).take(1_050).collect();
    for (has_archive, first_index) in [(true, 0), (false, 400)] {
        let directory = tempfile::tempdir().unwrap();
        let [local, archive] = ["local", "archive"].map(|name| directory.path().join(name));
        let open_index = || {
            let index = SearchIndex::open(&local, 100, Hash::default()).unwrap();
            if has_archive { index.with_archive(archive.clone()) } else { index }
        };
        let index = open_index();
        index.append_leaves(&leaves, 450).unwrap();
        while index.release_oldest_block(700).unwrap() {}
        assert_eq!(std::fs::read_dir(&local).unwrap().count(), 7, "blocks 4 to 9, and the file of the start");
        let index = open_index();
        assert!(list_all(&index).unwrap().into_iter().eq(first_index..1_000));
        let create_filter = |index: usize| Filter { from_time: Some(leaves[index].time), ..Filter::default() };
        assert_eq!(index.may_omit_match(&create_filter(400), 399), !has_archive);
        assert!(!index.may_omit_match(&create_filter(440), 0) && !index.may_omit_match(&Filter::default(), 400));
        let found = index.find_entries(&create_filter(120), 0..u64::MAX, Order::Ascending, 1).unwrap();
        assert_eq!(found, [first_index.max(120)]);
        if has_archive {
            std::fs::remove_file(archive.join("0000000002.block")).unwrap();
            assert!(matches!(list_all(&index), Err(SearchError::CorruptBlock { first_index: 200, .. })));
            assert_eq!([200, 400].map(|first| index.find_archived_block(first)), [Some(200..300), None]);
            index.replace_archived_block(200, &leaves[200..300]).unwrap();
            assert!(list_all(&index).unwrap().into_iter().eq(0..1_000));
        }
        index.truncate_entries(0).unwrap();
        assert_eq!([index.get_first_index(), open_index().get_size()], [0, 0]);
    }
}

#[test]
fn start_a_new_index_at_the_first_retained_block() {
    let directory = tempfile::tempdir().unwrap();
    let leaves: Vec<_> = generate_leaves(4, 500).take(500).collect();
    let index = SearchIndex::open(directory.path(), 100, Hash::default()).unwrap();
    index.append_leaves(&leaves[..150], 150).unwrap();
    index.skip_to_block(320).unwrap();
    index.append_leaves(&leaves[index.get_size() as usize..], 500).unwrap();
    assert!(
        list_all(&SearchIndex::open(directory.path(), 100, Hash::default()).unwrap()).unwrap().into_iter().eq(300..500)
    );
}

#[test]
fn match_scan_for_random_filters() {
    let directory = tempfile::tempdir().unwrap();
    let index = SearchIndex::open(directory.path(), 3000, Hash::default()).unwrap();
    let leaves: Vec<_> = generate_leaves(40, 500).take(20_000).collect();
    leaves.chunks(7001).for_each(|chunk| index.append_leaves(chunk, 0).unwrap());
    let mut random = ChaCha8Rng::seed_from_u64(2);
    let mut nonempty_count = 0;
    for _ in 0..400 {
        let kinds = [EntryKind::Telemetry, EntryKind::CommandRecord, EntryKind::OperatorAction, EntryKind::Closing];
        let filter = Filter {
            kind: random.random_bool(0.4).then(|| kinds[random.random_range(0..4)]),
            satellite: random.random_bool(0.4).then(|| NodeId(random.random_range(1..33))),
            client: random.random_bool(0.4).then(|| PrincipalId(random.random_range(1..10))),
            from_time: random.random_bool(0.4).then(|| MissionTime(random.random_range(0..1100))),
            to_time: random.random_bool(0.4).then(|| MissionTime(random.random_range(0..1100))),
            packet_digest: random
                .random_bool(0.2)
                .then(|| Hash::compute(&random.random_range(0..500u64).to_le_bytes())),
        };
        let indexes = random.random_range(0..10_000)..random.random_range(8000..30_000);
        let order = [Order::Ascending, Order::Descending][random.random_range(0..2)];
        let limit = random.random_range(1..5000);
        let matches =
            leaves.iter().zip(0..).filter(|(leaf, index)| indexes.contains(index) && filter.matches_leaf(leaf));
        let mut expected: Vec<u64> = matches.map(|(_, index)| index).collect();
        if order == Order::Descending {
            expected.reverse();
        }
        expected.truncate(limit);
        nonempty_count += usize::from(!expected.is_empty());
        assert_eq!(index.find_entries(&filter, indexes, order, limit).unwrap(), expected, "{filter:?}");
    }
    assert!(nonempty_count > 150, "{nonempty_count}");
}

#[test]
fn report_corrupt_block_and_recover_by_truncation() {
    let directory = tempfile::tempdir().unwrap();
    let leaves: Vec<_> = generate_leaves(5, 500).take(350).collect();
    SearchIndex::open(directory.path(), 100, Hash::default()).unwrap().append_leaves(&leaves, 120).unwrap();
    let path = directory.path().join("0000000001.block");
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[2100] ^= 1;
    std::fs::write(path, bytes).unwrap();
    let index = SearchIndex::open(directory.path(), 100, Hash::default()).unwrap();
    assert_eq!((index.get_size(), index.get_final_size()), (300, 120));
    assert!(matches!(list_all(&index), Err(SearchError::CorruptBlock { first_index: 100, .. })));
    index.truncate_entries(100).unwrap();
    index.append_leaves(&leaves[100..], 120).unwrap();
    assert_eq!(list_all(&index).unwrap(), (0..350).collect::<Vec<_>>());
}

#[test]
fn report_deleted_block_as_corrupt() {
    let directory = tempfile::tempdir().unwrap();
    let index = SearchIndex::open(directory.path(), 100, Hash::default()).unwrap();
    index.append_leaves(&Vec::from_iter(generate_leaves(5, 500).take(350)), 0).unwrap();
    std::fs::remove_file(directory.path().join("0000000001.block")).unwrap();
    assert!(matches!(list_all(&index), Err(SearchError::CorruptBlock { first_index: 100, .. })));
}

#[test]
fn restore_root_of_last_block_after_restart_and_truncation() {
    let directory = tempfile::tempdir().unwrap();
    let index = SearchIndex::open(directory.path(), 100, Hash::default()).unwrap();
    for (leaves, tag) in Vec::from_iter(generate_leaves(5, 500).take(350)).chunks(50).zip(1..) {
        index.append_tree_leaves(leaves, 0, Some(Hash([tag; 32]))).unwrap();
    }
    assert_eq!(index.get_root(), Some(Hash([7; 32])));
    let index = SearchIndex::open(directory.path(), 100, Hash::default()).unwrap();
    assert_eq!((index.get_size(), index.get_root()), (300, Some(Hash([6; 32]))));
    index.truncate_entries(250).unwrap();
    assert_eq!((index.get_size(), index.get_root()), (200, Some(Hash([4; 32]))));
}

#[test]
fn rebuild_deleted_directory_and_append_nothing_while_writes_fail() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("index");
    let index = SearchIndex::open(&path, 100, Hash::default()).unwrap();
    let leaves = Vec::from_iter(generate_leaves(5, 500).take(200));
    index.append_leaves(&leaves[..50], 0).unwrap();
    std::fs::remove_dir(&path).unwrap();
    std::fs::write(&path, []).unwrap();
    assert!(index.append_leaves(&leaves[50..], 0).is_err());
    assert_eq!(index.get_size(), 50);
    std::fs::remove_file(&path).unwrap();
    index.append_leaves(&leaves[50..], 0).unwrap();
    assert_eq!(list_all(&index).unwrap(), Vec::from_iter(0..200));
}

/// `cargo test --release -p orbital-search -- --ignored --nocapture`
#[test]
#[ignore = "a benchmark that writes 1.4 GB"]
fn measure_queries_over_100_million_entries() {
    let directory = tempfile::tempdir().unwrap();
    let index = SearchIndex::open(directory.path(), DEFAULT_BLOCK_SIZE, Hash::default()).unwrap();
    let mut leaves = generate_leaves(200, u64::MAX);
    (0..10_000).for_each(|_| index.append_leaves(&leaves.by_ref().take(10_000).collect::<Vec<_>>(), 0).unwrap());
    let all = Filter::default();
    let rare = Filter {
        kind: Some(EntryKind::CommandRecord),
        satellite: Some(NodeId(31)),
        client: Some(PrincipalId(200)),
        ..all
    };
    for (name, filter, expected_counts) in [
        ("everything", all, 100..=100),
        ("satellite", Filter { satellite: Some(NodeId(31)), ..all }, 100..=100),
        (
            "client and time",
            Filter { client: Some(PrincipalId(7)), to_time: Some(MissionTime(1_000_000)), ..all },
            100..=100,
        ),
        ("rare combination", rare, 1..=100),
        ("no match", Filter { kind: Some(EntryKind::Governance), ..all }, 0..=0),
        ("packet", Filter { packet_digest: Some(Hash::compute(&12_345u64.to_le_bytes())), ..all }, 1..=1),
    ] {
        let measure_ms = |_| {
            let start = Instant::now();
            assert!(
                expected_counts
                    .contains(&index.find_entries(&filter, 0..u64::MAX, Order::Descending, 100).unwrap().len()),
                "{name}"
            );
            start.elapsed().as_secs_f64() * 1000.0
        };
        println!("{name}: {:.1?} ms", [0; 3].map(measure_ms));
    }
}

#[test]
fn take_block_of_other_log_or_position_for_corrupt() {
    let directory = tempfile::tempdir().unwrap();
    let leaves = vec![generate_leaves(1, 1).next().unwrap(); 3];
    let open_index = |name: &str, log_hash| {
        let index = SearchIndex::open(&directory.path().join(name), 1, log_hash).unwrap();
        index.append_leaves(&leaves, 3).unwrap();
        index
    };
    let (index, _other) = (open_index("own", Hash([1; 32])), open_index("other", Hash([2; 32])));
    for source in ["other/0000000001.block", "own/0000000000.block"] {
        std::fs::copy(directory.path().join(source), directory.path().join("own/0000000001.block")).unwrap();
        let result = index.find_entries(&Filter::default(), 0..3, Order::Ascending, 3);
        assert!(matches!(result, Err(SearchError::CorruptBlock { first_index: 1, .. })), "{source}: {result:?}");
    }
}
