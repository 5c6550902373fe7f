//! A durable submitter keeps each entry until the root's anchor is proven to hold it.

use crate::mock::*;
use orbital_client::{
    Attempt, Client, DurableEvent, DurableOptions, DurableSubmitter, Outbox, OutboxError, OutboxLimits, Refusal,
    SequenceBound,
};
use orbital_net::ledger::{ClientMessage, Request, Response};
use orbital_protocol::*;
use orbital_storage::disk::{Caching, Disk, DiskFile, SystemDisk};
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

const OTHER_LOG: LogId = LogId { center: OTHER_CENTER, epoch: 0 };
const TIMEOUT: Duration = Duration::from_secs(60);

struct Fixture {
    fleet: MockFleet,
    client: Client,
    directory: tempfile::TempDir,
}

impl Fixture {
    fn start_fleet() -> Self {
        let fleet = MockFleet::start_fleet();
        Self { client: fleet.create_client(OPERATOR), fleet, directory: tempfile::tempdir().unwrap() }
    }

    fn open_submitter(&self, failover_timeout: Duration) -> DurableSubmitter {
        let outbox = Outbox::open_directory(self.directory.path(), OutboxLimits::UNLIMITED).unwrap();
        self.client.open_durable_submitter(CENTER, outbox, DurableOptions { failover_timeout, recovery_entry: None })
    }

    fn close_epoch(&self, parent: &RootSnapshot) {
        let head = finalize_governance(parent, vec![GovernanceAction::CloseEpoch { log: LOG }]);
        self.client.get_session().accept_head(head).unwrap();
    }

    fn list_digests(&self, log: LogId) -> Vec<Entry> {
        self.fleet.list_entries(log).into_iter().filter(|entry| matches!(entry, Entry::Telemetry { .. })).collect()
    }

    /// Checks that exactly the entries with `tags` are logged again, at the other center.
    async fn assert_logged_again(&self, submitter: &DurableSubmitter, tags: Range<u8>) {
        let expected = DurableEvent::EntriesRequeued { log: LOG, entry_count: tags.len() as u64 };
        assert_eq!(limit_time(submitter.receive_event()).await, expected);
        limit_time(submitter.get_outbox().wait_until_acknowledged()).await.unwrap();
        assert_eq!(self.list_digests(OTHER_LOG), create_entries(tags.clone()));
        assert_eq!(submitter.get_outbox().get_status().acknowledged_count, tags.len() as u64);
    }
}

async fn limit_time<T>(operation: impl Future<Output = T>) -> T {
    tokio::time::timeout(TIMEOUT, operation).await.unwrap()
}

async fn wait_until(is_expected: impl Fn() -> bool) {
    let poll_condition = async {
        while !is_expected() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    limit_time(poll_condition).await;
}

/// Logs each entry as a submission of its own.
async fn log_entries(submitter: &DurableSubmitter, tags: impl IntoIterator<Item = u8>) {
    for entry in create_entries(tags) {
        submitter.store_entry(entry).await.unwrap();
        limit_time(submitter.get_outbox().wait_until_acknowledged()).await.unwrap();
    }
}

#[tokio::test]
async fn release_only_anchored_entries() {
    let fixture = Fixture::start_fleet();
    let submitter = fixture.open_submitter(TIMEOUT);
    assert_eq!(submitter.store_entry(Entry::Closing).await, Err(OutboxError::ControlEntry));
    log_entries(&submitter, 0..3).await;
    let head = fixture.fleet.finalize_branch(0);
    log_entries(&submitter, 3..5).await;
    assert_eq!(submitter.get_outbox().get_status().acknowledged_count, 5);
    fixture.client.get_session().accept_head(head).unwrap();
    wait_until(|| submitter.get_outbox().get_status().acknowledged_count == 2).await;
    assert_eq!(fixture.fleet.list_entries(LOG), create_entries(0..5));
}

#[tokio::test]
async fn log_tail_of_closed_epoch_again_after_restart() {
    let fixture = Fixture::start_fleet();
    let submitter = fixture.open_submitter(TIMEOUT);
    // The anchor lies inside the first merged span.
    log_entries(&submitter, 0..20).await;
    fixture.fleet.append_entries(LOG, 0, create_entries([20]));
    let head = fixture.fleet.finalize_branch(0);
    log_entries(&submitter, 20..200).await;
    submitter.close_submitter().await;
    fixture.close_epoch(&head);
    fixture.assert_logged_again(&fixture.open_submitter(TIMEOUT), 20..200).await;
}

#[tokio::test]
async fn log_entries_of_losing_branch_again() {
    assert_losing_entries_are_logged_again(true).await;
}

/// After a conflict with another process, it reads its sequence number again and keeps its stream tag.
#[tokio::test]
async fn log_entries_of_losing_branch_again_without_restart() {
    assert_losing_entries_are_logged_again(false).await;
}

async fn assert_losing_entries_are_logged_again(has_restart: bool) {
    let fixture = Fixture::start_fleet();
    let mut submitter = fixture.open_submitter(TIMEOUT);
    log_entries(&submitter, 0..5).await;
    let backup = fixture.fleet.lock_world().logs[&(LOG, 0)].clone();
    log_entries(&submitter, 5..10).await;
    // The center returns to an old disk, and its later receipts are anchored.
    fixture.fleet.lock_world().logs.insert((LOG, 0), backup);
    fixture.fleet.append_entries(LOG, 0, create_entries([255; 10]));
    if has_restart {
        submitter.close_submitter().await;
        submitter = fixture.open_submitter(TIMEOUT);
    } else {
        let other_submitter = fixture.fleet.create_client(OPERATOR).open_submitter(CENTER);
        for _ in 0..10 {
            other_submitter.submit_entries(create_entries([254])).await.unwrap();
        }
    }
    log_entries(&submitter, 10..200).await;
    fixture.close_epoch(&fixture.fleet.finalize_branch(0));
    fixture.assert_logged_again(&submitter, 5..10).await;
}

/// The root's ruling comes after the later entry's receipt; see `journal/bug-requeued-digests-out-of-order.md`.
#[tokio::test]
#[should_panic(expected = "the requeued entries follow a later one")]
async fn log_requeued_entries_before_later_entries() {
    let fixture = Fixture::start_fleet();
    let submitter = fixture.open_submitter(TIMEOUT);
    log_entries(&submitter, 0..2).await;
    submitter.close_submitter().await;
    fixture.fleet.set_behavior(1..=7, refuse_submissions(Refusal::NotReady));
    let submitter = fixture.open_submitter(Duration::from_secs(2));
    log_entries(&submitter, [2]).await;
    fixture.close_epoch(&FLEET.genesis.create_snapshot());
    wait_until(|| fixture.list_digests(OTHER_LOG).len() >= 3).await;
    assert_eq!(fixture.list_digests(OTHER_LOG), create_entries(0..3), "the requeued entries follow a later one");
}

#[tokio::test]
async fn log_anchored_entries_again_if_nobody_proves_them() {
    let fixture = Fixture::start_fleet();
    let submitter = fixture.open_submitter(TIMEOUT);
    log_entries(&submitter, 0..3).await;
    submitter.close_submitter().await;
    fixture.fleet.append_entries(LOG, 0, create_entries([255]));
    let withhold_proofs = change_results(|result| {
        if matches!(result, Ok(Response::PrefixProof(_))) {
            *result = Err(Refusal::Unavailable);
        }
    });
    fixture.fleet.set_behavior(1..=7, withhold_proofs);
    fixture.close_epoch(&fixture.fleet.finalize_branch(0));
    fixture.assert_logged_again(&fixture.open_submitter(Duration::from_millis(200)), 0..3).await;
}

#[tokio::test]
async fn log_tail_of_replaced_validators_again_unless_they_close_their_epoch() {
    for is_planned in [false, true] {
        let fixture = Fixture::start_fleet();
        let submitter = fixture.open_submitter(TIMEOUT);
        log_entries(&submitter, 0..3).await;
        submitter.close_submitter().await;
        if is_planned {
            let closing = SignedSubmission::create_closing(LOG).submission;
            fixture.fleet.lock_world().logs.get_mut(&(LOG, 0)).unwrap().append_submission(MissionTime(3), &closing);
        }
        fixture.fleet.update_validators(CENTER, 1..=7, |validator| validator.epoch = 1);
        let head = finalize_governance(&FLEET.genesis.create_snapshot(), vec![create_replacement()]);
        fixture.client.get_session().accept_head(head).unwrap();
        let failover_timeout = Duration::from_secs(4);
        let submitter = fixture.open_submitter(failover_timeout);
        if is_planned {
            assert!(tokio::time::timeout(failover_timeout * 2, submitter.receive_event()).await.is_err());
        } else {
            wait_until(|| fixture.list_digests(NEXT_LOG) == create_entries(0..3)).await;
        }
    }
}

#[tokio::test]
async fn use_other_center_during_outage() {
    let fixture = Fixture::start_fleet();
    fixture.fleet.set_behavior(1..=7, refuse_submissions(Refusal::NotReady));
    let submitter = fixture.open_submitter(Duration::from_secs(2));
    log_entries(&submitter, [0]).await;
    fixture.fleet.update_validators(CENTER, 1..=7, |validator| validator.behavior = None);
    for (previous_center, center) in [(CENTER, OTHER_CENTER), (OTHER_CENTER, CENTER)] {
        assert_eq!(
            limit_time(submitter.receive_event()).await,
            DurableEvent::CenterChanged { previous_center, center }
        );
    }
    log_entries(&submitter, [1]).await;
    assert_eq!([OTHER_LOG, LOG].map(|log| fixture.list_digests(log)), [[0], [1]].map(create_entries));
}

#[tokio::test]
async fn log_submission_in_flight_once_after_restart() {
    let fixture = Fixture::start_fleet();
    fixture.fleet.set_behavior(1..=7, withhold_receipts());
    let submitter = fixture.open_submitter(TIMEOUT);
    submitter.store_entry(create_entries([0]).remove(0)).await.unwrap();
    wait_until(|| !fixture.list_digests(LOG).is_empty()).await;
    submitter.close_submitter().await;
    fixture.fleet.update_validators(CENTER, 1..=7, |validator| validator.behavior = None);
    log_entries(&fixture.open_submitter(TIMEOUT), [0, 1]).await;
    assert_eq!(fixture.list_digests(LOG), create_entries([0, 0, 1]));
}

#[tokio::test]
async fn send_backlog_without_waiting_for_receipts_and_log_it_once_after_restart() {
    let fixture = Fixture::start_fleet();
    let commit_three_without_receipt: Behavior = Arc::new(|message, answer_honestly| match message {
        ClientMessage::Submit(signed) => {
            if signed.submission.sequence < 3 {
                answer_honestly();
            }
            Vec::new()
        }
        _ => answer_honestly(),
    });
    fixture.fleet.set_behavior(1..=7, commit_three_without_receipt);
    // The full submissions are equal, so only their sequence numbers tell them apart.
    let entries = create_entries((0..=u8::MAX).cycle().take(4 * MAX_SUBMISSION_ENTRY_COUNT + 1));
    let submitter = fixture.open_submitter(TIMEOUT);
    submitter.get_outbox().update_contents(|contents| {
        for entry in &entries {
            contents.append_entry(entry.clone()).unwrap();
        }
    });
    wait_until(|| fixture.list_digests(LOG).len() == 3 * MAX_SUBMISSION_ENTRY_COUNT).await;
    submitter.close_submitter().await;
    fixture.fleet.update_validators(CENTER, 1..=7, |validator| validator.behavior = None);
    limit_time(fixture.open_submitter(TIMEOUT).get_outbox().wait_until_acknowledged()).await.unwrap();
    assert!(fixture.list_digests(LOG) == entries);
}

/// Logs an entry as another process with the submitter's key.
async fn log_with_shared_key(fixture: &Fixture, tag: u8) {
    let submitter = fixture.fleet.create_client(OPERATOR).open_submitter(CENTER);
    limit_time(submitter.submit_entries(create_entries([tag]))).await.unwrap();
}

#[tokio::test]
async fn log_entry_in_flight_after_restart_although_another_process_has_logged_an_equal_one() {
    let fixture = Fixture::start_fleet();
    let submitter = fixture.open_submitter(TIMEOUT);
    log_entries(&submitter, [0]).await;
    log_with_shared_key(&fixture, 1).await;
    let (behavior, is_submitted) = drop_submissions();
    fixture.fleet.set_behavior(1..=7, behavior);
    submitter.store_entry(create_entries([1]).remove(0)).await.unwrap();
    wait_until(|| is_submitted.load(Ordering::Relaxed)).await;
    submitter.close_submitter().await;
    fixture.fleet.update_validators(CENTER, 1..=7, |validator| validator.behavior = None);
    limit_time(fixture.open_submitter(TIMEOUT).get_outbox().wait_until_acknowledged()).await.unwrap();
    assert_eq!(fixture.list_digests(LOG), create_entries([0, 1, 1]));
}

#[tokio::test]
async fn log_orphaned_entry_again_although_the_anchor_has_an_equal_one() {
    for is_other_process in [false, true] {
        let fixture = Fixture::start_fleet();
        let submitter = fixture.open_submitter(TIMEOUT);
        log_entries(&submitter, [0]).await;
        let backup = fixture.fleet.lock_world().logs[&(LOG, 0)].clone();
        fixture.fleet.append_entries(LOG, 0, create_entries([255]));
        submitter.store_entries(create_entries(1..3)).await.unwrap();
        limit_time(submitter.get_outbox().wait_until_acknowledged()).await.unwrap();
        // On the winning branch, another process takes the sequence number, and index 2 has an equal entry.
        fixture.fleet.lock_world().logs.insert((LOG, 0), backup);
        log_with_shared_key(&fixture, 254).await;
        if is_other_process {
            log_with_shared_key(&fixture, 1).await;
        } else {
            fixture.fleet.lock_world().time_offset = 1;
            log_entries(&submitter, [1]).await;
        }
        fixture.close_epoch(&fixture.fleet.finalize_branch(0));
        fixture.assert_logged_again(&submitter, 1..3).await;
    }
}

/// Returns a fixture whose three entries lie under the anchor of a tree that no validator holds, in an active epoch.
async fn anchor_invented_tree() -> Fixture {
    let fixture = Fixture::start_fleet();
    let submitter = fixture.open_submitter(TIMEOUT);
    log_entries(&submitter, 0..3).await;
    submitter.close_submitter().await;
    fixture.fleet.append_entries(LOG, 1, create_entries([255; 100]));
    fixture.client.get_session().accept_head(fixture.fleet.finalize_branch(1)).unwrap();
    fixture
}

#[tokio::test]
async fn log_entries_under_invented_anchor_of_active_epoch_at_other_center() {
    let fixture = anchor_invented_tree().await;
    fixture.assert_logged_again(&fixture.open_submitter(Duration::from_secs(1)), 0..3).await;
}

#[tokio::test]
async fn log_submission_in_flight_once_after_return_from_center_that_logged_nothing() {
    let fixture = Fixture::start_fleet();
    fixture.fleet.set_behavior(1..=7, withhold_receipts());
    fixture.fleet.update_validators(OTHER_CENTER, 1..=7, |validator| {
        validator.behavior = Some(refuse_submissions(Refusal::NotReady));
    });
    let submitter = fixture.open_submitter(Duration::from_secs(1));
    submitter.store_entries(create_entries([0])).await.unwrap();
    let expected = DurableEvent::CenterChanged { previous_center: CENTER, center: OTHER_CENTER };
    assert_eq!(limit_time(submitter.receive_event()).await, expected);
    fixture.fleet.update_validators(CENTER, 1..=7, |validator| validator.behavior = None);
    log_entries(&submitter, [1]).await;
    assert_eq!(fixture.list_digests(LOG), create_entries([0, 1]));
}

fn withhold_receipts() -> Behavior {
    Arc::new(|message, answer_honestly| {
        let answers = answer_honestly();
        if matches!(message, ClientMessage::Submit(_)) { Vec::new() } else { answers }
    })
}

/// Returns a behavior that drops each submission, and a flag that the first one sets.
fn drop_submissions() -> (Behavior, Arc<AtomicBool>) {
    let is_submitted = Arc::new(AtomicBool::new(false));
    let flag = is_submitted.clone();
    let behavior: Behavior = Arc::new(move |message, answer_honestly| match message {
        ClientMessage::Submit(_) => {
            flag.store(true, Ordering::Relaxed);
            Vec::new()
        }
        _ => answer_honestly(),
    });
    (behavior, is_submitted)
}

#[tokio::test]
async fn log_submission_in_flight_once_after_restart_between_two_changes_of_center() {
    let fixture = Fixture::start_fleet();
    fixture.fleet.set_behavior(1..=7, withhold_receipts());
    let (behavior, is_submitted) = drop_submissions();
    fixture.fleet.update_validators(OTHER_CENTER, 1..=7, |validator| validator.behavior = Some(behavior.clone()));
    let submitter = fixture.open_submitter(Duration::from_secs(2));
    submitter.store_entries(create_entries([0])).await.unwrap();
    wait_until(|| is_submitted.load(Ordering::Relaxed) && !fixture.list_digests(LOG).is_empty()).await;
    submitter.close_submitter().await;
    fixture.fleet.update_validators(CENTER, 1..=7, |validator| validator.behavior = None);
    log_entries(&fixture.open_submitter(Duration::from_secs(2)), [1]).await;
    assert_eq!(fixture.list_digests(LOG), create_entries([0, 1]));
}

/// Resumes an outbox in which a release without stream tags has left the entry `tag` in flight.
async fn resume_untagged_attempt(fixture: &Fixture, tag: u8, failover_timeout: Duration) {
    Outbox::open_directory(fixture.directory.path(), OutboxLimits::UNLIMITED).unwrap().update_contents(|contents| {
        contents.append_entries(create_entries([tag])).unwrap();
        contents.set_attempt(Attempt {
            start: SequenceBound { log: LOG, sequence: 0 },
            numbers: 0..1,
            stream_tag: 0,
            stream_instance: None,
        });
    });
    limit_time(fixture.open_submitter(failover_timeout).get_outbox().wait_until_acknowledged()).await.unwrap();
}

#[tokio::test]
async fn log_submission_that_earlier_release_left_in_flight_once() {
    for is_logged in [false, true] {
        let fixture = Fixture::start_fleet();
        log_with_shared_key(&fixture, 0).await;
        if is_logged {
            log_with_shared_key(&fixture, 1).await;
        }
        resume_untagged_attempt(&fixture, 1, TIMEOUT).await;
        assert_eq!(fixture.list_digests(LOG), create_entries([0, 1]));
    }
}

/// The log and the outbox are those of the test above; see `journal/bug-upgrade-repeats-submission.md`.
#[tokio::test]
#[should_panic(expected = "the equal entry of the other process has replaced it")]
async fn log_submission_of_earlier_release_although_another_process_has_logged_an_equal_one() {
    let fixture = Fixture::start_fleet();
    log_with_shared_key(&fixture, 1).await;
    resume_untagged_attempt(&fixture, 1, TIMEOUT).await;
    assert_eq!(fixture.list_digests(LOG).len(), 2, "the equal entry of the other process has replaced it");
}

#[tokio::test]
async fn log_entry_beside_busy_submitter_of_same_client() {
    let fixture = Fixture::start_fleet();
    let directory = tempfile::tempdir().unwrap();
    let outbox = Arc::new(Outbox::open_directory(directory.path(), OutboxLimits::UNLIMITED).unwrap());
    let busy = fixture.client.open_durable_submitter(
        CENTER,
        outbox.clone(),
        DurableOptions { failover_timeout: TIMEOUT, recovery_entry: None },
    );
    // Each submission of the busy submitter makes its next one pending.
    let busy_outbox = Arc::downgrade(&outbox);
    let has_raced = Arc::new(AtomicBool::new(false));
    let flag = has_raced.clone();
    let is_held = Arc::new(AtomicBool::new(true));
    let held = is_held.clone();
    let hold_busy_submissions: Behavior = Arc::new(move |message, answer_honestly| match message {
        ClientMessage::Submit(signed) if signed.submission.entries[0] == create_entries([0])[0] => {
            if let Some(outbox) = busy_outbox.upgrade() {
                outbox.update_contents(|contents| contents.append_entries(create_entries([0])).unwrap());
            }
            if held.load(Ordering::Relaxed) { Vec::new() } else { answer_honestly() }
        }
        ClientMessage::Submit(_) => {
            flag.fetch_or(held.load(Ordering::Relaxed), Ordering::Relaxed);
            answer_honestly()
        }
        _ => answer_honestly(),
    });
    fixture.fleet.set_behavior(1..=7, hold_busy_submissions);
    busy.store_entries(create_entries([0])).await.unwrap();
    wait_until(|| outbox.get_status().pending_count > 1).await;
    let submitter = fixture.open_submitter(TIMEOUT);
    submitter.store_entries(create_entries([1])).await.unwrap();
    // The busy submitter sends its submission to two further validators.
    let resent_count = outbox.get_status().pending_count + 2;
    wait_until(|| outbox.get_status().pending_count >= resent_count).await;
    assert!(!has_raced.load(Ordering::Relaxed), "the submitters have raced for a sequence number");
    is_held.store(false, Ordering::Relaxed);
    limit_time(submitter.get_outbox().wait_until_acknowledged()).await.unwrap();
    assert_eq!(fixture.list_digests(LOG)[..2], create_entries([0, 1]));
}

#[tokio::test]
async fn stay_at_center_while_recovery_skips_many_submissions_of_another_process() {
    let fixture = Fixture::start_fleet();
    let other = fixture.fleet.create_client(OPERATOR).open_submitter(CENTER);
    let receipts =
        [[0; 200].as_slice(), &[1]].concat().into_iter().map(|tag| other.submit_entries(create_entries([tag])));
    limit_time(futures::future::try_join_all(receipts)).await.unwrap();
    // The lookups take at least 6 s together.
    let delay_lookups: Behavior = Arc::new(|message, answer_honestly| {
        if matches!(message, ClientMessage::Request { request: Request::FindSubmission { .. }, .. }) {
            std::thread::sleep(Duration::from_millis(30));
        }
        answer_honestly()
    });
    fixture.fleet.set_behavior(1..=7, delay_lookups);
    resume_untagged_attempt(&fixture, 1, Duration::from_secs(4)).await;
    assert_eq!([LOG, OTHER_LOG].map(|log| fixture.list_digests(log).len()), [201, 0]);
}

#[tokio::test]
async fn log_full_submissions_of_copies_once_after_restart() {
    let fixture = Fixture::start_fleet();
    let entries = create_entries((0..=u8::MAX).cycle().take(MAX_SUBMISSION_ENTRY_COUNT));
    let submitter = fixture.open_submitter(TIMEOUT);
    submitter.store_entries(entries.clone()).await.unwrap();
    limit_time(submitter.get_outbox().wait_until_acknowledged()).await.unwrap();
    fixture.fleet.update_validators(OTHER_CENTER, 1..=7, |validator| validator.behavior = Some(withhold_receipts()));
    fixture.close_epoch(&FLEET.genesis.create_snapshot());
    wait_until(|| fixture.list_digests(OTHER_LOG).len() == entries.len()).await;
    submitter.close_submitter().await;
    fixture.fleet.update_validators(OTHER_CENTER, 1..=7, |validator| validator.behavior = None);
    limit_time(fixture.open_submitter(TIMEOUT).get_outbox().wait_until_acknowledged()).await.unwrap();
    assert!(fixture.list_digests(OTHER_LOG) == entries);
}

/// Blocks every write while its lock is held for writing.
#[derive(Clone, Default)]
struct StallingDisk(Arc<tokio::sync::RwLock<()>>);

struct StallingFile(Box<dyn DiskFile>, StallingDisk);

impl Disk for StallingDisk {
    fn open_file(&self, path: &Path, caching: Caching, create: bool) -> io::Result<Box<dyn DiskFile>> {
        Ok(Box::new(StallingFile(SystemDisk.open_file(path, caching, create)?, self.clone())))
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        SystemDisk.rename_file(from, to)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        SystemDisk.remove_file(path)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        SystemDisk.create_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        SystemDisk.sync_directory(path)
    }
}

impl DiskFile for StallingFile {
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.0.read_at(offset, length)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        drop(futures::executor::block_on(self.1.0.read()));
        self.0.write_at(offset, bytes)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.0.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.set_length(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.0.sync_data()
    }
}

#[tokio::test]
async fn log_each_entry_once_before_it_counts_as_safe_while_the_disk_stalls() {
    let (fixture, disk) = (Fixture::start_fleet(), StallingDisk::default());
    let outbox =
        Outbox::open_on_disk(Arc::new(disk.clone()), fixture.directory.path(), OutboxLimits::UNLIMITED).unwrap();
    let submitter = fixture.client.open_durable_submitter(CENTER, outbox, DurableOptions::default());
    let outbox = submitter.get_outbox();
    let stall = disk.0.write().await;
    outbox.update_contents(|contents| contents.set_sync_timeout(Duration::from_millis(50)));
    for tag in 0..3 {
        let number =
            outbox.update_contents(|contents| contents.append_entry(create_entries([tag]).remove(0))).0.unwrap();
        limit_time(outbox.wait_until_entry_safe(number)).await.unwrap();
        assert_eq!(fixture.list_digests(LOG), create_entries(0..=tag));
    }
    drop(stall);
    log_entries(&submitter, 3..5).await;
    submitter.close_submitter().await;
    log_entries(&fixture.open_submitter(TIMEOUT), 5..6).await;
    assert_eq!(fixture.list_digests(LOG), create_entries(0..6));
}
