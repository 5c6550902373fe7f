//! Equal submissions of processes that share a key, and whose stream tags collide.

use crate::mock::*;
use orbital_client::{ClientError, DurableOptions, DurableSubmitter, Outbox, OutboxLimits, Refusal, Timeouts};
use orbital_net::ledger::{ClientMessage, Request, Response};
use orbital_protocol::*;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

/// Changes the instance in the identifier of a stream, and keeps its tag.
const RIVAL_INSTANCE_MASK: u64 = 1 << 24;

fn create_format_3_head() -> RootSnapshot {
    let mut registry = Registry::clone(&FLEET.genesis.registry);
    registry.extensions.format = FleetFormat::V3;
    FLEET.finalize_block(&FLEET.genesis.create_snapshot(), |state| state.registry = Hashed::new(registry))
}

fn start_format_3_fleet() -> MockFleet {
    let fleet = MockFleet::start_fleet();
    fleet.set_head(CENTER, &create_format_3_head());
    fleet
}

/// Makes the validators pass each submission to the result, instead of committing it.
fn capture_submissions(fleet: &MockFleet) -> UnboundedReceiver<Submission> {
    let (sender, receiver) = unbounded_channel();
    let behavior: Behavior = Arc::new(move |message, answer_honestly| match message {
        ClientMessage::Submit(signed) => {
            let _test_has_ended = sender.send(signed.submission.clone());
            Vec::new()
        }
        _ => answer_honestly(),
    });
    fleet.set_behavior(1..=7, behavior);
    receiver
}

fn sign_submission(submission: Submission) -> SignedSubmission {
    submission.sign(&FLEET.context, &create_keys(KeyOwner::Principal(OPERATOR)))
}

/// Logs `submission` under a stream whose identifier differs in the bits of `id_mask`.
fn log_rival_submission(fleet: &MockFleet, mut submission: Submission, id_mask: u64) {
    submission.stream =
        SubmissionStream { id: submission.stream.id ^ id_mask, is_continuation: false, ..submission.stream };
    let mut world = fleet.lock_world();
    let index = world.logs.entry((LOG, 0)).or_default().append_submission(MissionTime::ZERO, &submission);
    world.submissions.insert((create_location(index), 0), sign_submission(submission));
}

fn report_signature(signature: Ed25519Signature) -> Behavior {
    change_results(move |result| {
        if let Ok(Response::SubmissionSignature(reported)) = result {
            *reported = signature;
        }
    })
}

/// Lets another process take the sequence number of a submission, with equal entries and an equal stream tag. Validators
/// then answer as `behavior` does. Returns the number of logged entries after the receipt.
async fn count_entries_after_tag_collision(behavior: Behavior) -> usize {
    let fleet = start_format_3_fleet();
    let mut captured = capture_submissions(&fleet);
    let submitter = fleet.create_client(OPERATOR).open_submitter(CENTER);
    let receipt = submitter.submit_entries(create_entries([0]));
    log_rival_submission(&fleet, captured.recv().await.unwrap(), 1);
    fleet.set_behavior(1..=7, behavior);
    receipt.await.unwrap();
    fleet.list_entries(LOG).len()
}

/// The mock compares leaves, and a validator also signatures.
fn refuse_first_sequence_as_taken() -> Behavior {
    Arc::new(|message, answer_honestly| match message {
        ClientMessage::Submit(signed) if signed.submission.sequence == 0 => {
            refuse_submissions(Refusal::SequenceConflict)(message, answer_honestly)
        }
        _ => answer_honestly(),
    })
}

#[tokio::test]
async fn log_equal_entries_of_two_processes_whose_stream_tags_collide() {
    assert_eq!(count_entries_after_tag_collision(refuse_first_sequence_as_taken()).await, 2);
}

#[tokio::test]
async fn reject_receipt_for_equal_entry_of_process_whose_stream_tag_collides() {
    let confirm_equal_leaves: Behavior = Arc::new(|_, answer_honestly| answer_honestly());
    let entry_count = count_entries_after_tag_collision(confirm_equal_leaves).await;
    assert_eq!(entry_count, 2, "one entry was confirmed to both processes");
}

#[tokio::test]
async fn reject_equal_entry_although_two_validators_report_the_submitters_signature() {
    let fleet = start_format_3_fleet();
    let mut captured = capture_submissions(&fleet);
    let submitter = fleet.create_client(OPERATOR).open_submitter(CENTER);
    let receipt = submitter.submit_entries(create_entries([0]));
    let submission = captured.recv().await.unwrap();
    log_rival_submission(&fleet, submission.clone(), 1);
    fleet.update_validators(CENTER, 1..=7, |validator| validator.behavior = None);
    fleet.set_behavior([HOME, HOME + 1], report_signature(sign_submission(submission).signature));
    assert_eq!(receipt.await.unwrap().first_index, 1);
}

#[tokio::test]
async fn confirm_first_receipt_without_failover_while_two_validators_are_silent_or_lie() {
    let ignore_messages: Behavior = Arc::new(|message, answer_honestly| match message {
        ClientMessage::Request { request: Request::GetSubmissionSignature(_), .. } => Vec::new(),
        _ => answer_honestly(),
    });
    for behavior in [ignore_messages, report_signature(Ed25519Signature([0; 64]))] {
        let fleet = start_format_3_fleet();
        fleet.set_behavior([HOME, HOME + 1], behavior);
        let timeouts = Timeouts { failover: Duration::from_secs(3_600), ..MockFleet::get_timeouts() };
        let submitter = fleet.create_client_with(OPERATOR, timeouts).open_submitter(CENTER);
        let receipt = tokio::time::timeout(timeouts.request, submitter.submit_entries(create_entries([0])));
        receipt.await.unwrap().unwrap();
        assert_eq!(fleet.list_entries(LOG), create_entries([0]));
    }
}

#[tokio::test]
async fn request_signature_only_for_first_submission_of_stream() {
    let fleet = start_format_3_fleet();
    let indexes = Arc::new(Mutex::new(BTreeSet::new()));
    let recorded_indexes = indexes.clone();
    let record_requests: Behavior = Arc::new(move |message, answer_honestly| {
        if let ClientMessage::Request { request: Request::GetSubmissionSignature(location), .. } = message {
            recorded_indexes.lock().insert(location.index);
        }
        answer_honestly()
    });
    fleet.set_behavior(1..=7, record_requests);
    let submitter = fleet.create_client(OPERATOR).open_submitter(CENTER);
    for _ in 0..3 {
        let receipts = Vec::from_iter((0..5).map(|tag| submitter.submit_entries(create_entries([tag]))));
        futures::future::try_join_all(receipts).await.unwrap();
    }
    assert_eq!(*indexes.lock(), BTreeSet::from([0]));
}

/// One rival takes sequence 1 with another tag, so a second one may draw the submitter's tag for sequence 2.
#[tokio::test]
async fn reject_receipt_for_equal_entry_that_overtakes_the_result_of_its_predecessor() {
    let fleet = start_format_3_fleet();
    let submitter = fleet.create_client(OPERATOR).open_submitter(CENTER);
    submitter.submit_entries(create_entries([0])).await.unwrap();
    let mut captured = capture_submissions(&fleet);
    let receipts = [1, 2].map(|tag| submitter.submit_entries(create_entries([tag])));
    for (sequence, id_mask) in [(1, 1 << 63), (2, 1)] {
        let mut submission = captured.recv().await.unwrap();
        while submission.sequence != sequence {
            submission = captured.recv().await.unwrap();
        }
        log_rival_submission(&fleet, submission, id_mask);
    }
    let reorder_answers: Behavior = Arc::new(|message, answer_honestly| match message {
        ClientMessage::Submit(signed) if signed.submission.sequence == 1 => Vec::new(),
        ClientMessage::Submit(signed) if signed.submission.sequence == 2 => {
            let mut answers = answer_honestly();
            answers.push(ledger::ServerMessage::Refused { log: LOG, sequence: 1, refusal: Refusal::SequenceConflict });
            answers
        }
        _ => answer_honestly(),
    });
    fleet.set_behavior(1..=7, reorder_answers);
    futures::future::try_join_all(receipts).await.unwrap();
    assert_eq!(fleet.list_entries(LOG), create_entries([0, 1, 2, 1, 2]));
}

#[tokio::test]
async fn refuse_relayed_submission_whose_equal_entry_is_of_another_process() {
    let fleet = start_format_3_fleet();
    let stream = SubmissionStream::new(u64::MAX, FleetFormat::V3);
    let submission = Submission { log: LOG, client: OPERATOR, sequence: 0, stream, entries: create_entries([0]) };
    log_rival_submission(&fleet, submission.clone(), 1);
    let result = fleet.create_client(OPERATOR).relay_submission(&sign_submission(submission)).await;
    assert!(matches!(result, Err(ClientError::Refused(Refusal::SequenceConflict))), "{result:?}");
}

#[tokio::test]
async fn log_equal_entry_in_next_epoch_after_tag_collision_in_closed_one() {
    let fleet = start_format_3_fleet();
    let mut captured = capture_submissions(&fleet);
    let submitter = fleet.create_client(OPERATOR).open_submitter(CENTER);
    let receipt = submitter.submit_entries(create_entries([0]));
    log_rival_submission(&fleet, captured.recv().await.unwrap(), 1);
    let closing = SignedSubmission::create_closing(LOG).submission;
    fleet.lock_world().logs.entry((LOG, 0)).or_default().append_submission(MissionTime(9), &closing);
    fleet.set_head(CENTER, &finalize_governance(&create_format_3_head(), vec![create_replacement()]));
    fleet.update_validators(CENTER, 1..=7, |validator| {
        validator.epoch = 1;
        validator.behavior = None;
    });
    assert_eq!(receipt.await.unwrap().log, NEXT_LOG);
}

#[tokio::test]
async fn sign_no_second_copy_if_validators_report_the_signature_of_another_branch() {
    let fleet = start_format_3_fleet();
    let stream = SubmissionStream::default();
    let other = Submission { log: LOG, client: PrincipalId(99), sequence: 0, stream, entries: create_entries([9]) };
    log_rival_submission(&fleet, other, 1);
    fleet.update_validators(CENTER, [HOME], |validator| validator.branch = 1);
    let timeouts = Timeouts { failover: Duration::from_secs(30), ..MockFleet::get_timeouts() };
    let submitter = fleet.create_client_with(OPERATOR, timeouts).open_submitter(CENTER);
    let _result_depends_on_the_ruling = submitter.submit_entries(create_entries([0])).await;
    assert!(submitter.get_client().get_session().has_forked(LOG));
    assert_eq!(fleet.lock_world().submissions.len(), 2);
}

fn open_durable_submitter(fleet: &MockFleet, directory: &tempfile::TempDir) -> DurableSubmitter {
    let outbox = Outbox::open_directory(directory.path(), OutboxLimits::UNLIMITED).unwrap();
    let options = DurableOptions { failover_timeout: MockFleet::get_timeouts().request, recovery_entry: None };
    fleet.create_client(OPERATOR).open_durable_submitter(CENTER, outbox, options)
}

fn list_digest_tags(fleet: &MockFleet) -> Vec<u32> {
    let world = fleet.lock_world();
    let leaves = world.logs[&(LOG, 0)].list_leaves(0).filter(|(_, leaf)| matches!(leaf.entry, Entry::Telemetry { .. }));
    leaves.map(|(_, leaf)| leaf.stream_tag).collect()
}

/// Returns a durable submitter whose pending submission has lost its sequence number to an equal one with its tag.
async fn collide_with_durable_submitter(fleet: &MockFleet, directory: &tempfile::TempDir) -> DurableSubmitter {
    let mut captured = capture_submissions(fleet);
    let submitter = open_durable_submitter(fleet, directory);
    submitter.store_entry(create_entries([0]).remove(0)).await.unwrap();
    log_rival_submission(fleet, captured.recv().await.unwrap(), RIVAL_INSTANCE_MASK);
    submitter
}

/// The other process would take a leaf with its tag at its next sequence number for its own.
#[tokio::test]
async fn change_tag_of_durable_submitter_after_another_process_has_used_it() {
    let fleet = start_format_3_fleet();
    let directory = tempfile::tempdir().unwrap();
    let submitter = collide_with_durable_submitter(&fleet, &directory).await;
    fleet.set_behavior(1..=7, refuse_first_sequence_as_taken());
    submitter.get_outbox().wait_until_acknowledged().await.unwrap();
    let tags = list_digest_tags(&fleet);
    assert!(matches!(tags[..], [rival_tag, own_tag] if rival_tag != own_tag), "{tags:?}");
}

#[tokio::test]
async fn log_equal_entry_after_restart_of_durable_submitter_whose_stream_tag_collides() {
    let fleet = start_format_3_fleet();
    let directory = tempfile::tempdir().unwrap();
    collide_with_durable_submitter(&fleet, &directory).await.close_submitter().await;
    fleet.set_behavior(1..=7, refuse_first_sequence_as_taken());
    open_durable_submitter(&fleet, &directory).get_outbox().wait_until_acknowledged().await.unwrap();
    assert_eq!(list_digest_tags(&fleet).len(), 2, "one entry was confirmed to both processes");
}

/// Logs a submission of a durable submitter without its receipt, and restarts the submitter at validators with `behavior`.
async fn count_digests_after_restart(behavior: Behavior) -> usize {
    let fleet = start_format_3_fleet();
    let directory = tempfile::tempdir().unwrap();
    let mut captured = capture_submissions(&fleet);
    let submitter = open_durable_submitter(&fleet, &directory);
    submitter.store_entry(create_entries([0]).remove(0)).await.unwrap();
    let submission = captured.recv().await.unwrap();
    submitter.close_submitter().await;
    log_rival_submission(&fleet, submission, 0);
    fleet.set_behavior(1..=7, behavior);
    open_durable_submitter(&fleet, &directory).get_outbox().wait_until_acknowledged().await.unwrap();
    list_digest_tags(&fleet).len()
}

#[tokio::test]
async fn log_no_second_copy_after_restart_if_validators_withhold_or_falsify_the_stream() {
    let withhold_stream: Behavior = Arc::new(|message, answer_honestly| match message {
        ClientMessage::Request { request: Request::ReadBranchSubmissions { .. }, .. } => Vec::new(),
        _ => answer_honestly(),
    });
    let falsify_stream = change_results(|result| {
        if let Ok(Response::BranchSubmissions(range)) = result {
            range.submissions[0].1.submission.stream.id ^= RIVAL_INSTANCE_MASK;
        }
    });
    for behavior in [change_results(|_| {}), withhold_stream, falsify_stream] {
        assert_eq!(count_digests_after_restart(behavior).await, 1);
    }
}

#[tokio::test]
async fn log_no_second_copy_after_restart_that_follows_a_change_of_tag() {
    let fleet = start_format_3_fleet();
    let directory = tempfile::tempdir().unwrap();
    let mut captured = capture_submissions(&fleet);
    let submitter = open_durable_submitter(&fleet, &directory);
    submitter.store_entry(create_entries([0]).remove(0)).await.unwrap();
    log_rival_submission(
        &fleet,
        Submission { entries: create_entries([1]), ..captured.recv().await.unwrap() },
        RIVAL_INSTANCE_MASK,
    );
    let (sender, mut repetitions) = unbounded_channel();
    let capture_repetition: Behavior = Arc::new(move |message, answer_honestly| match message {
        ClientMessage::Submit(signed) if signed.submission.sequence == 1 => {
            let _test_has_ended = sender.send(signed.submission.clone());
            Vec::new()
        }
        _ => refuse_first_sequence_as_taken()(message, answer_honestly),
    });
    fleet.set_behavior(1..=7, capture_repetition);
    let repetition = repetitions.recv().await.unwrap();
    submitter.close_submitter().await;
    log_rival_submission(&fleet, repetition, 0);
    fleet.set_behavior(1..=7, refuse_first_sequence_as_taken());
    open_durable_submitter(&fleet, &directory).get_outbox().wait_until_acknowledged().await.unwrap();
    assert_eq!(list_digest_tags(&fleet).len(), 2);
}

#[tokio::test]
async fn reject_receipt_for_equal_entry_of_process_that_repeats_the_previous_tag() {
    let fleet = MockFleet::start_fleet();
    let submitter = fleet.create_client(OPERATOR).open_submitter(CENTER);
    submitter.submit_entries(create_entries([0])).await.unwrap();
    let mut captured = capture_submissions(&fleet);
    let receipt = submitter.submit_entries(create_entries([1]));
    let mut submission = captured.recv().await.unwrap();
    while submission.sequence != 1 {
        submission = captured.recv().await.unwrap();
    }
    log_rival_submission(&fleet, submission, RIVAL_INSTANCE_MASK);
    fleet.update_validators(CENTER, 1..=7, |validator| validator.behavior = None);
    receipt.await.unwrap();
    assert_eq!(fleet.list_entries(LOG).len(), 3, "one entry was confirmed to both processes");
}

#[tokio::test]
async fn recover_durable_submitter_after_tag_collision_from_the_leaves_alone() {
    let fleet = MockFleet::start_fleet();
    let directory = tempfile::tempdir().unwrap();
    collide_with_durable_submitter(&fleet, &directory).await.close_submitter().await;
    let withhold_stream: Behavior = Arc::new(|message, answer_honestly| match message {
        ClientMessage::Request {
            request: Request::ReadBranchSubmissions { .. } | Request::GetSubmissionSignature(_),
            ..
        } => Vec::new(),
        _ => refuse_first_sequence_as_taken()(message, answer_honestly),
    });
    fleet.set_behavior(1..=7, withhold_stream);
    open_durable_submitter(&fleet, &directory).get_outbox().wait_until_acknowledged().await.unwrap();
    assert_eq!(list_digest_tags(&fleet).len(), 2, "one entry was confirmed to both processes");
}
