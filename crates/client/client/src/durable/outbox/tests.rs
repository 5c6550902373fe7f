use super::*;
use orbital_protocol::{Checkpoint, Hash, LogId, NodeId};
use std::time::Duration;

const ENTRY_BYTES: usize = 4_000;
const RECEIPT: Stage = Stage::Acknowledged(ReceiptSpan {
    tree: Checkpoint { log: LogId { center: NodeId(1001), epoch: 0 }, size: 1 << 20, root: Hash([0; 32]) },
    first_index: 0,
    merge_level: 0,
    filter: None,
});
const SMALL_LIMITS: OutboxLimits = OutboxLimits { max_disk_bytes: 16 << 20, min_free_bytes: 0 };

fn create_content(number: u64) -> Vec<u8> {
    Hash::compute(&number.to_le_bytes()).0.repeat(ENTRY_BYTES / 32)
}

/// Appends up to `entry_count` entries, in commits of 100. Returns `false` once the outbox is full.
async fn append_entries(outbox: &Outbox, entry_count: u64, stage: Stage) -> bool {
    let first_number = outbox.read_state(|state| state.next_number);
    for number in first_number..first_number + entry_count {
        let (result, change) = outbox.update_contents(|contents| {
            assert_eq!(contents.append_entry(Entry::OperatorAction { bytes: create_content(number) })?, number);
            if stage != Stage::Pending {
                contents.set_stage(number..number + 1, Some(stage));
            }
            Ok(())
        });
        if result == Err(OutboxError::Full) {
            return false;
        }
        if number % 100 == 0 || entry_count == 1 {
            outbox.wait_until_durable(change).await.unwrap();
            wait_for_contents(outbox, |contents| contents.flushed_number == contents.flush_target).await;
        }
    }
    true
}

async fn wait_for_contents(outbox: &Outbox, is_expected: impl Fn(&OutboxContents) -> bool) {
    let poll_contents = async {
        while !is_expected(&outbox.shared.contents.lock()) {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll_contents).await.unwrap();
}

/// Checks the content of each stored entry of `numbers`, and returns the numbers of the others.
async fn list_missing(outbox: &Outbox, mut numbers: Range<u64>) -> Vec<u64> {
    let mut missing = Vec::new();
    while !numbers.is_empty() {
        match outbox.read_batch(numbers.clone()).await.unwrap() {
            StoredBatch::Missing(entry_count) => missing.extend(numbers.by_ref().take(entry_count as usize)),
            StoredBatch::Entries(entries) => {
                for entry in entries {
                    assert!(entry == Entry::OperatorAction { bytes: create_content(numbers.next().unwrap()) });
                }
            }
        }
    }
    missing
}

fn damage_entry(path: &Path, number: u64) {
    let mut bytes = std::fs::read(path).unwrap();
    let content = create_content(number);
    let offset = bytes.windows(content.len()).position(|window| window == content).unwrap();
    bytes[offset + 32] ^= 1;
    std::fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn restore_exact_state_from_bounded_log_and_memory() {
    let directory = tempfile::tempdir().unwrap();
    let open_outbox = || Outbox::open_directory(directory.path(), OutboxLimits::UNLIMITED).unwrap();
    let mut outbox = open_outbox();
    assert!(matches!(Outbox::open_directory(directory.path(), SMALL_LIMITS), Err(OutboxError::Locked(_))));
    // The runs of one entry end directly after a snapshot, before the release of earlier records is durable.
    for (entry_count, key) in [5, 1, 1, 6_000, 0, 700, 1].into_iter().zip(1..) {
        let stage = if key % 2 == 0 { RECEIPT } else { Stage::Pending };
        assert!(append_entries(&outbox, entry_count, stage).await);
        outbox.update_contents(|contents| {
            contents.set_metadata(key - 1, None);
            contents.set_metadata(key, Some(vec![key as u8]));
            contents.set_stage(0..key, None);
        });
        assert!(outbox.shared.contents.lock().recent_bytes < 4 << 20);
        let expected = outbox.read_state(OutboxState::clone);
        drop(outbox);
        outbox = open_outbox();
        assert_eq!(outbox.read_state(OutboxState::clone), expected);
        assert_eq!(list_missing(&outbox, key..expected.next_number).await, [0; 0]);
    }
    assert!(!outbox.is_damaged() && !directory.path().join("wal-0004").exists());
}

#[tokio::test]
async fn lose_logged_entry_only_if_both_copies_are_damaged() {
    for (number, copy_count) in [(0, 1), (1, 1), (2, 1), (1, 2)] {
        let directory = tempfile::tempdir().unwrap();
        let open_outbox = || Outbox::open_directory(directory.path(), OutboxLimits::UNLIMITED).unwrap();
        let outbox = open_outbox();
        for _ in 0..3 {
            append_entries(&outbox, 1, Stage::Pending).await;
        }
        drop(outbox);
        (0..copy_count).for_each(|_| damage_entry(&directory.path().join("wal-0000"), number));
        let outbox = open_outbox();
        assert!(outbox.is_damaged());
        assert_eq!(list_missing(&outbox, 0..3).await, Vec::from_iter((copy_count == 2).then_some(number)));
    }
}

#[tokio::test]
async fn lose_chunk_of_segment_only_if_both_copies_are_damaged() {
    let directory = tempfile::tempdir().unwrap();
    let open_outbox = || Outbox::open_directory(directory.path(), OutboxLimits::UNLIMITED).unwrap();
    append_entries(&open_outbox(), 3_000, Stage::Pending).await;
    let [first, second] = ["entries", "entries-copy"].map(|name| directory.path().join(format!("{:020}.{name}", 0)));
    damage_entry(&first, 0);
    damage_entry(&second, 1_000);
    assert_eq!(list_missing(&open_outbox(), 0..3_000).await, [0; 0]);
    damage_entry(&first, 1_000);
    let missing = list_missing(&open_outbox(), 0..3_000).await;
    assert!(missing.contains(&1_000) && missing.len() <= 1_024, "{} entries are missing", missing.len());
}

#[tokio::test]
async fn refuse_entries_only_while_pending_ones_fill_the_limit() {
    let directory = tempfile::tempdir().unwrap();
    let outbox = Outbox::open_directory(directory.path(), SMALL_LIMITS).unwrap();
    assert!(!append_entries(&outbox, 20_000, Stage::Pending).await);
    let end_number = outbox.get_status().pending_count;
    assert!(end_number * 2 * ENTRY_BYTES as u64 >= SMALL_LIMITS.max_disk_bytes);
    assert_eq!(list_missing(&outbox, 0..end_number).await, [0; 0]);

    outbox.update_contents(|contents| contents.set_stage(0..end_number, None));
    wait_for_contents(&outbox, |contents| contents.segments.len() == 1 && !contents.exceeds_disk_limit).await;
    assert_eq!(outbox.take_discarded_count(), 0);

    assert!(append_entries(&outbox, 5_000, RECEIPT).await);
    wait_for_contents(&outbox, |contents| contents.segments.values().sum::<u64>() <= SMALL_LIMITS.max_disk_bytes).await;
    assert!(outbox.take_discarded_count() > 2_000);
}

#[tokio::test]
async fn accept_entries_again_once_a_burst_has_left_memory() {
    let directory = tempfile::tempdir().unwrap();
    let outbox = Outbox::open_directory(directory.path(), OutboxLimits::UNLIMITED).unwrap();
    let entry = Entry::OperatorAction { bytes: create_content(0) };
    let append_entry = |contents: &mut OutboxContents| contents.append_entry(entry.clone());
    // The first commit starts a flush that the burst can miss.
    outbox.wait_until_durable(outbox.update_contents(append_entry).1).await.unwrap();
    outbox.update_contents(|contents| while append_entry(contents).is_ok() {});
    tokio::time::timeout(Duration::from_secs(60), outbox.wait_for_memory_capacity()).await.unwrap().unwrap();
    outbox.update_contents(append_entry).0.unwrap();
}

#[tokio::test]
async fn accept_largest_batch_after_earlier_entries_and_name_the_limit_for_a_larger_one() {
    let directory = tempfile::tempdir().unwrap();
    let outbox = Outbox::open_directory(directory.path(), OutboxLimits::UNLIMITED).unwrap();
    assert!(append_entries(&outbox, 300, RECEIPT).await);
    let entry = Entry::OperatorAction { bytes: create_content(0) };
    let entry_bytes = codec::get_encoded_size(&entry);
    let append_batch = |count| outbox.update_contents(|contents| contents.append_entries(vec![entry.clone(); count])).0;
    let max_count = MAX_RECENT_BYTES / entry_bytes;
    assert_eq!(append_batch(max_count), Ok(()));
    assert_eq!(append_batch(max_count + 1), Err(OutboxError::BatchTooLarge((max_count + 1) * entry_bytes)));
}

#[tokio::test]
async fn free_memory_of_large_batch_without_further_change() {
    let directory = tempfile::tempdir().unwrap();
    let outbox = Outbox::open_directory(directory.path(), OutboxLimits::UNLIMITED).unwrap();
    let entry_count = (2 * MAX_IDLE_BYTES / ENTRY_BYTES) as u64;
    for batch_index in 0..3 {
        let numbers = batch_index * entry_count..(batch_index + 1) * entry_count;
        let entries = numbers.map(|number| Entry::OperatorAction { bytes: create_content(number) }).collect();
        outbox.update_contents(|contents| contents.append_entries(entries)).0.unwrap();
        wait_for_contents(&outbox, |contents| contents.recent_bytes <= MAX_IDLE_BYTES).await;
    }
    drop(outbox);
    let outbox = Outbox::open_directory(directory.path(), OutboxLimits::UNLIMITED).unwrap();
    assert!(list_missing(&outbox, 0..3 * entry_count).await.is_empty());
}

/// The library of commit 59c83e23 wrote the archive, with an attempt for the entries 3 and 4.
#[tokio::test]
async fn open_outbox_of_format_version_1_whole() {
    let directory = tempfile::tempdir().unwrap();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/outbox-version-1.tar.gz");
    let status = std::process::Command::new("tar").args(["-xzf", archive]).current_dir(&directory).status();
    assert!(status.unwrap().success());
    let start = SequenceBound { log: LogId { center: NodeId(1001), epoch: 0 }, sequence: 1 };
    let expected = OutboxState {
        next_number: 7,
        stages: [(1..3, RECEIPT), (3..7, Stage::Pending)].into_iter().collect(),
        attempts: vec![Attempt { start, numbers: 3..5, stream_tag: 0, stream_instance: None }],
        metadata: BTreeMap::from([(7, vec![8])]),
    };
    // The second time, the write-ahead log has commits of both versions.
    for _ in 0..2 {
        let outbox = Outbox::open_directory(directory.path(), OutboxLimits::UNLIMITED).unwrap();
        assert_eq!(outbox.read_state(OutboxState::clone), expected);
        assert_eq!(list_missing(&outbox, 1..7).await, [0; 0]);
        outbox.wait_until_durable(outbox.update_contents(|_| {}).1).await.unwrap();
    }
}

#[test]
fn read_attempt_record_without_stream_instance() {
    let start = SequenceBound { log: LogId { center: NodeId(1001), epoch: 0 }, sequence: 1 };
    let bytes = codec::encode(&(2_u8, 1_u32, start, 3_u64, 5_u64, 7_u32));
    let mut state = OutboxState::default();
    state.apply_record(&codec::decode(&bytes).unwrap());
    assert_eq!(state.attempts, [Attempt { start, numbers: 3..5, stream_tag: 7, stream_instance: None }]);
}
