//! Retry, failover, overload, sequence numbers and epoch changes.

use crate::mock::*;
use futures::future::try_join_all;
use orbital_client::{Client, ClientError, Refusal, SubmitLimits, Timeouts};
use orbital_merkle::CompactRange;
use orbital_net::ledger::{ClientMessage, Request, Response, ServerMessage};
use orbital_protocol::*;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

/// Submits one entry per tag without waiting in between, and returns their indexes.
async fn submit_each(client: &Client, tags: impl IntoIterator<Item = u8>) -> Result<Vec<u64>, ClientError> {
    let submitter = client.open_submitter(CENTER);
    let receipts: Vec<_> = tags.into_iter().map(|tag| submitter.submit_entries(create_entries([tag]))).collect();
    Ok(try_join_all(receipts).await?.iter().map(|acknowledgement| acknowledgement.first_index).collect())
}

/// Returns a behavior that commits submissions or not, answers none of them, and answers requests.
fn withhold_receipts(is_committing: bool) -> Behavior {
    Arc::new(move |message, answer_honestly| match message {
        ClientMessage::Submit(_) => {
            is_committing.then(answer_honestly);
            Vec::new()
        }
        _ => answer_honestly(),
    })
}

#[tokio::test]
async fn log_pipelined_submissions_in_call_order() {
    let fleet = MockFleet::start_fleet();
    assert_eq!(submit_each(&fleet.create_client(OPERATOR), 0..150).await.unwrap(), Vec::from_iter(0..150));
    assert_eq!(fleet.list_entries(LOG), create_entries(0..150));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keep_the_order_of_each_thread_that_shares_a_submitter() {
    let fleet = MockFleet::start_fleet();
    let submitter = fleet.create_client(OPERATOR).open_submitter(CENTER);
    submitter.wait_until_connected().await;
    let submit_tags = |thread: u8| {
        Vec::from_iter((0..50).map(|index| submitter.submit_entries(create_entries([thread * 50 + index]))))
    };
    let receipts = std::thread::scope(|scope| {
        [0, 1, 2, 3].map(|thread| scope.spawn(move || submit_tags(thread))).map(|thread| thread.join().unwrap())
    });
    for (receipts, thread) in receipts.into_iter().zip(0..) {
        let indexes: Vec<_> =
            try_join_all(receipts).await.unwrap().iter().map(|acknowledgement| acknowledgement.first_index).collect();
        let entries = fleet.list_entries(LOG);
        assert!(indexes.is_sorted());
        assert_eq!(
            Vec::from_iter(indexes.iter().map(|index| entries[*index as usize].clone())),
            create_entries(thread * 50..thread * 50 + 50)
        );
    }
    assert_eq!(fleet.list_entries(LOG).len(), 200);
}

#[tokio::test]
async fn cancel_unsigned_submission_and_log_the_next() {
    let fleet = MockFleet::start_fleet();
    let submitter = fleet.create_client(OPERATOR).open_submitter(CENTER);
    // The runtime has one thread, so the submitter cannot connect and sign before the first `await`.
    let cancelled = submitter.submit_entries(create_entries([0]));
    submitter.cancel_unsent();
    assert!(matches!(cancelled.await, Err(ClientError::Cancelled)));
    assert_eq!(submitter.submit_entries(create_entries([1])).await.unwrap().first_index, 0);
    assert_eq!(fleet.list_entries(LOG), create_entries([1]));
}

#[tokio::test]
async fn log_once_when_receipts_are_withheld() {
    let fleet = MockFleet::start_fleet();
    fleet.set_behavior([HOME], withhold_receipts(true));
    let client = fleet
        .create_client_with(OPERATOR, Timeouts { failover: Timeouts::default().failover, ..MockFleet::get_timeouts() });
    assert_eq!(submit_each(&client, 0..5).await.unwrap(), [0, 1, 2, 3, 4]);
    assert_eq!(fleet.list_entries(LOG), create_entries(0..5));
    assert!(client.get_session().get_statistics().failover_count > 0);
}

#[tokio::test]
async fn leave_a_paused_validator() {
    let fleet = MockFleet::start_fleet();
    let submitter = fleet.create_client(OPERATOR).open_submitter(CENTER);
    submitter.submit_entries(create_entries([0])).await.unwrap();
    fleet.set_behavior([HOME], Arc::new(|_, _| Vec::new()));
    assert_eq!(submitter.submit_entries(create_entries([1])).await.unwrap().first_index, 1);
}

#[tokio::test]
async fn reject_forged_receipts() {
    let forgeries: [fn(&mut ServerMessage); 6] = [
        |answer| change_receipt(answer, |receipt| receipt.signatures.truncate(4)),
        |answer| change_receipt(answer, |receipt| receipt.signatures[4] = receipt.signatures[3]),
        |answer| change_receipt(answer, |receipt| receipt.signatures[0].1.0[0] ^= 1),
        |answer| {
            let log = LogId { center: OTHER_CENTER, epoch: 0 };
            change_receipt(answer, |receipt| {
                *receipt = FLEET.sign_receipt(Checkpoint { log, ..receipt.checkpoint }, 1..=5)
            });
        },
        |answer| {
            if let ServerMessage::Committed(run) = answer {
                run.time.0 += 1;
            }
        },
        // A genuine receipt, and a path to another entry of that tree.
        |answer| {
            if let ServerMessage::Committed(run) = answer {
                run.proof.after = CompactRange::from_hashes(1, 2, run.proof.before.get_hashes().to_vec()).unwrap();
                run.proof.before = CompactRange::default();
            }
        },
    ];
    for forge_answer in forgeries {
        let fleet = MockFleet::start_fleet();
        fleet.append_entries(LOG, 0, create_entries([9]));
        fleet.set_behavior([HOME], change_answers(forge_answer));
        let client = fleet.create_client(OPERATOR);
        let acknowledgement = client.open_submitter(CENTER).submit_entries(create_entries([1])).await.unwrap();
        assert_eq!((acknowledgement.first_index, acknowledgement.time), (1, MissionTime(1)));
        acknowledgement
            .certificate
            .verify(&FLEET.context, FLEET.genesis.registry.get_validators(LOG).unwrap())
            .unwrap();
        assert!(client.get_session().get_statistics().invalid_answers.into_keys().eq([(CENTER, ValidatorId(HOME))]));
    }
}

fn change_receipt(answer: &mut ServerMessage, change: impl FnOnce(&mut Receipt)) {
    if let ServerMessage::Tree(tree) = answer
        && let CheckpointCertificate::Receipt(receipt) = &mut tree.certificate
    {
        change(receipt);
    }
}

#[tokio::test]
async fn ignore_refusals_from_two_validators() {
    let current_log = NEXT_LOG;
    for refusal in [
        Refusal::Invalid("lie".into()),
        Refusal::SequenceConflict,
        Refusal::Forked,
        Refusal::EpochClosed { current_log },
    ] {
        let fleet = MockFleet::start_fleet();
        // The honest validators are not ready at first, so the client meets both faulty ones, and each several times.
        let refusal_count = Arc::new(AtomicU32::new(0));
        let refuse_for_good = refuse_submissions(refusal);
        let counter = refusal_count.clone();
        fleet.set_behavior(
            [HOME, 3],
            Arc::new(move |message, answer_honestly| {
                counter.fetch_add(matches!(message, ClientMessage::Submit(_)).into(), Ordering::Relaxed);
                refuse_for_good(message, answer_honestly)
            }),
        );
        fleet.set_behavior(
            [1, 4, 5, 6, 7],
            Arc::new(move |message, answer_honestly| match refusal_count.load(Ordering::Relaxed) {
                ..4 => refuse_submissions(Refusal::NotReady)(message, answer_honestly),
                _ => answer_honestly(),
            }),
        );
        assert_eq!(submit_each(&fleet.create_client(OPERATOR), [1]).await.unwrap(), [0]);
        assert_eq!(fleet.list_entries(LOG), create_entries([1]));
    }
}

#[tokio::test]
async fn fail_only_the_refused_submission_for_certain_and_continue() {
    let fleet = MockFleet::start_fleet();
    fleet.set_behavior(
        1..=7,
        Arc::new(|message, answer_honestly| match message {
            ClientMessage::Submit(signed) if signed.submission.entries == create_entries([1]) => {
                refuse_submissions(Refusal::Invalid("missing role".into()))(message, answer_honestly)
            }
            _ => answer_honestly(),
        }),
    );
    let submitter = fleet.create_client(OPERATOR).open_submitter(CENTER);
    let [before, refused, after] = [0, 1, 2].map(|tag| submitter.submit_entries(create_entries([tag])));
    assert_eq!(before.await.unwrap().first_index, 0);
    assert!(matches!(refused.await, Err(ClientError::Refused(Refusal::Invalid(reason))) if reason == "missing role"));
    assert!(matches!(after.await, Err(ClientError::UnknownResult { sequence: 2, .. })));
    assert_eq!(submitter.submit_entries(create_entries([3])).await.unwrap().sequence, 1);
    assert_eq!(fleet.list_entries(LOG), create_entries([0, 3]));
}

#[tokio::test]
async fn resend_in_order_after_overload() {
    let fleet = MockFleet::start_fleet();
    let submission_count = AtomicU32::new(0);
    fleet.set_behavior(
        1..=7,
        Arc::new(move |message, answer_honestly| match message {
            ClientMessage::Submit(_) if submission_count.fetch_add(1, Ordering::Relaxed) % 7 == 6 => {
                refuse_submissions(Refusal::Overloaded)(message, answer_honestly)
            }
            _ => answer_honestly(),
        }),
    );
    let client = fleet.create_client(OPERATOR);
    assert_eq!(submit_each(&client, 0..100).await.unwrap(), Vec::from_iter(0..100));
    assert_eq!(fleet.list_entries(LOG), create_entries(0..100));
    assert!(client.get_session().get_statistics().overload_count > 0);
}

#[tokio::test]
async fn refuse_beyond_the_queue_bound_without_logging() {
    let fleet = MockFleet::start_fleet();
    let limits = SubmitLimits { max_submission_count: 2, ..SubmitLimits::default() };
    let submitter = fleet.create_client(OPERATOR).open_submitter_with_limits(CENTER, limits);
    let [first, second, third] = [0, 1, 2].map(|tag| submitter.submit_entries(create_entries([tag])));
    assert!(
        matches!(third.await, Err(error @ ClientError::Overloaded { submission_count: 2, .. }) if error.is_retryable())
    );
    tokio::try_join!(first, second).unwrap();
    submitter.submit_entries(create_entries([3])).await.unwrap();
    assert_eq!(fleet.list_entries(LOG), create_entries([0, 1, 3]));
    assert!(matches!(submitter.submit_entries(Vec::new()).await, Err(ClientError::InvalidSubmission(_))));
}

#[tokio::test]
async fn accept_few_submissions_during_stall_after_overload() {
    let fleet = MockFleet::start_fleet();
    fleet.set_behavior(1..=7, refuse_submissions(Refusal::Overloaded));
    let client = fleet.create_client(OPERATOR);
    let limits = SubmitLimits { max_overload_delay: Duration::from_millis(1), ..SubmitLimits::default() };
    let submitter = client.open_submitter_with_limits(CENTER, limits);
    let mut receipts = vec![submitter.submit_entries(create_entries([0]))];
    while client.get_session().get_statistics().overload_count == 0 {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    for tag in 1..4 {
        receipts.push(submitter.submit_entries(create_entries([tag])));
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    fleet.update_validators(CENTER, 1..=7, |validator| validator.behavior = None);
    try_join_all(receipts).await.unwrap();
    assert_eq!(fleet.list_entries(LOG), create_entries(0..4));
}

#[tokio::test]
async fn pass_sustained_overload_on_to_the_caller() {
    let fleet = MockFleet::start_fleet();
    fleet.set_behavior(1..=7, refuse_submissions(Refusal::Overloaded));
    let limits = SubmitLimits { max_overload_delay: Duration::from_millis(20), ..SubmitLimits::UNLIMITED };
    let submitter = fleet.create_client(OPERATOR).open_submitter_with_limits(CENTER, limits);
    let mut accepted_count = 0;
    while submitter.submit_with_callback(create_entries([1]), drop).is_ok() {
        accepted_count += 1;
        assert!(accepted_count < 10_000, "the overload never reached the caller");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    fleet.update_validators(CENTER, 1..=7, |validator| validator.behavior = None);
    while submitter.get_pending_count() > 0 {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    assert_eq!(submitter.submit_entries(create_entries([2])).await.unwrap().first_index, accepted_count);
}

#[tokio::test]
async fn log_equal_entries_again_when_validators_hide_the_last_submission() {
    let fleet = MockFleet::start_fleet();
    submit_each(&fleet.create_client(OPERATOR), [1]).await.unwrap();
    // Two Byzantine validators and two that lag: only a quorum is certain to include one that has the submission.
    fleet.set_behavior(
        HOME..=5,
        change_results(|result| {
            if let Ok(Response::Location(location)) = result {
                *location = None;
            }
        }),
    );
    assert_eq!(submit_each(&fleet.create_client(OPERATOR), [1]).await.unwrap(), [1]);
}

#[tokio::test]
async fn log_each_submission_once_when_two_processes_share_a_key() {
    let fleet = MockFleet::start_fleet();
    let submitters = [(); 2].map(|()| fleet.create_client(OPERATOR).open_submitter(CENTER));
    for submitter in &submitters {
        submitter.wait_until_connected().await;
    }
    let receipts = (0..12).map(|tag| submitters[usize::from(tag % 2)].submit_entries(create_entries([tag])));
    let acknowledgements = try_join_all(receipts.collect::<Vec<_>>()).await.unwrap();
    let entries = fleet.list_entries(LOG);
    assert_eq!(entries.len(), 12);
    let acknowledged_entries =
        acknowledgements.iter().map(|acknowledgement| entries[acknowledgement.first_index as usize].clone());
    assert_eq!(acknowledged_entries.collect::<Vec<_>>(), create_entries(0..12));
}

/// Leaves submission 1 logged without a receipt and submission 2 unlogged, then ends the epoch with `end_epoch`.
async fn submit_across_epochs(
    fleet: &MockFleet,
    end_epoch: impl FnOnce() -> RootSnapshot,
) -> [Result<(LogId, u64), ClientError>; 3] {
    let submitter = fleet.create_client(OPERATOR).open_submitter(CENTER);
    submitter.submit_entries(create_entries([0])).await.unwrap();
    fleet.set_behavior(1..=7, withhold_receipts(true));
    let logged = submitter.submit_entries(create_entries([1]));
    while fleet.list_entries(LOG).len() < 2 {
        tokio::task::yield_now().await;
    }
    fleet.set_behavior(1..=7, withhold_receipts(false));
    let unlogged = submitter.submit_entries(create_entries([2]));
    fleet.set_head(CENTER, &end_epoch());
    fleet.update_validators(CENTER, 1..=7, |validator| (validator.epoch, validator.behavior) = (1, None));
    let results = [logged.await, unlogged.await, submitter.submit_entries(create_entries([3])).await];
    results.map(|result| result.map(|acknowledgement| (acknowledgement.log, acknowledgement.first_index)))
}

#[tokio::test]
async fn follow_a_planned_epoch_change_without_loss_or_duplicate() {
    for is_closing_anchored in [false, true] {
        let fleet = MockFleet::start_fleet();
        let results = submit_across_epochs(&fleet, || {
            let view = &mut fleet.lock_world().logs;
            let view = view.get_mut(&(LOG, 0)).unwrap();
            view.append_submission(MissionTime(9), &SignedSubmission::create_closing(LOG).submission);
            let head = finalize_governance(&FLEET.genesis.create_snapshot(), vec![create_replacement()]);
            if is_closing_anchored { FLEET.finalize_log(&head, view, LOG) } else { head }
        });
        assert_eq!(results.await.map(Result::unwrap), [(LOG, 1), (NEXT_LOG, 0), (NEXT_LOG, 1)]);
        assert_eq!(fleet.list_entries(NEXT_LOG), create_entries([2, 3]));
    }
}

#[tokio::test]
async fn never_replay_a_submission_from_an_epoch_that_was_cut_off() {
    let fleet = MockFleet::start_fleet();
    let actions = vec![GovernanceAction::CloseEpoch { log: LOG }, create_replacement()];
    let [logged, unlogged, later] =
        submit_across_epochs(&fleet, || finalize_governance(&fleet.finalize_branch(0), actions)).await;
    assert_eq!(logged.unwrap(), (LOG, 1));
    assert!(matches!(unlogged, Err(ClientError::UnknownResult { sequence: 2, .. })));
    assert_eq!(later.unwrap(), (NEXT_LOG, 0));
}

#[tokio::test]
async fn sign_nothing_for_an_epoch_that_was_cut_off_while_the_submitter_was_idle() {
    let fleet = MockFleet::start_fleet();
    let submitter = fleet.create_client(OPERATOR).open_submitter(CENTER);
    submitter.submit_entries(create_entries([0])).await.unwrap();
    let actions = vec![GovernanceAction::CloseEpoch { log: LOG }, create_replacement()];
    fleet.set_head(CENTER, &finalize_governance(&fleet.finalize_branch(0), actions));
    fleet.update_validators(CENTER, 1..=7, |validator| validator.epoch = 1);
    // The second round trip follows the driver's reaction to the head.
    for _ in 0..2 {
        submitter.get_client().refresh_head(CENTER).await.unwrap();
    }
    assert_eq!(submitter.submit_entries(create_entries([1])).await.unwrap().log, NEXT_LOG);
}

#[tokio::test]
async fn reach_replaced_validators_from_genesis() {
    let fleet = MockFleet::start_fleet();
    fleet.set_head(CENTER, &finalize_governance(&FLEET.genesis.create_snapshot(), vec![create_replacement()]));
    fleet.update_validators(CENTER, 1..=7, |validator| validator.epoch = 1);
    submit_each(&fleet.create_client(OPERATOR), [1]).await.unwrap();
    assert_eq!(fleet.list_entries(NEXT_LOG), create_entries([1]));
}

#[tokio::test]
async fn count_earlier_outage_toward_timeout_of_replaced_epoch() {
    let fleet = MockFleet::start_fleet();
    let timeouts = Timeouts { request: Duration::from_secs(5), ..Timeouts::default() };
    let submitter = fleet.create_client_with(OPERATOR, timeouts).open_submitter(CENTER);
    submitter.submit_entries(create_entries([0])).await.unwrap();
    fleet.set_behavior(
        1..=7,
        Arc::new(|message, answer_honestly| match message {
            ClientMessage::Submit(signed) if signed.submission.log == LOG => {
                refuse_submissions(Refusal::NotReady)(message, answer_honestly)
            }
            ClientMessage::Request { id, request: Request::FindSubmission { log: LOG, .. } } => {
                vec![ServerMessage::Response { id: *id, result: Err(Refusal::NotReady) }]
            }
            _ => answer_honestly(),
        }),
    );
    let stalled = submitter.submit_entries(create_entries([1]));
    tokio::time::sleep(timeouts.request).await;
    fleet.set_head(CENTER, &finalize_governance(&FLEET.genesis.create_snapshot(), vec![create_replacement()]));
    fleet.update_validators(CENTER, 1..=7, |validator| validator.epoch = 1);

    let Err(ClientError::UnknownResult { sequence: 1, cause, .. }) = stalled.await else {
        panic!("expected UnknownResult: the old validators may still commit it")
    };
    let expected_ms = (timeouts.failover * 20).as_millis();
    assert!(matches!(*cause, ClientError::Timeout { timeout_ms, .. } if timeout_ms == expected_ms), "{cause}");
    submitter.submit_entries(create_entries([2])).await.unwrap();
    assert_eq!([LOG, NEXT_LOG].map(|log| fleet.list_entries(log)), [create_entries([0]), create_entries([2])]);
}

#[tokio::test]
async fn relay_submissions_on_one_connection_and_return_agreed_refusals() {
    let fleet = MockFleet::start_fleet();
    let relay = fleet.create_client(OPERATOR);
    let keys = create_keys(KeyOwner::Principal(OPERATOR));
    let relay_entry = async |sequence, tag| {
        let submission = Submission {
            log: LOG,
            client: OPERATOR,
            sequence,
            stream: Default::default(),
            entries: create_entries([tag]),
        };
        relay.relay_submission(&submission.sign(&FLEET.context, &keys)).await
    };
    for sequence in [0, 1, 1, 2] {
        assert_eq!(relay_entry(sequence, 0).await.unwrap(), create_location(sequence));
    }
    assert_eq!(fleet.lock_world().connection_count, 1);
    assert!(matches!(relay_entry(1, 1).await, Err(ClientError::Refused(Refusal::SequenceConflict))));
    assert!(matches!(
        relay_entry(9, 0).await,
        Err(ClientError::Refused(Refusal::SequenceGap { expected_sequence: 3 }))
    ));
    for (sequence, number) in (3..).zip(1..=6) {
        fleet.update_validators(CENTER, 1..=7, |validator| validator.behavior = None);
        fleet.set_behavior([number, number + 1], refuse_submissions(Refusal::SequenceConflict));
        assert_eq!(relay_entry(sequence, 0).await.unwrap(), create_location(sequence));
    }
}

#[tokio::test]
async fn acknowledge_logged_submission_that_validators_now_refuse() {
    let fleet = MockFleet::start_fleet();
    let refuse_submission = refuse_submissions(Refusal::Invalid("the role was removed".into()));
    fleet.set_behavior(
        1..=7,
        Arc::new(move |message, answer_honestly| {
            answer_honestly();
            refuse_submission(message, answer_honestly)
        }),
    );
    let client = fleet.create_client(OPERATOR);
    assert_eq!(submit_each(&client, [0]).await.unwrap(), [0]);
    let entries = create_entries([1]);
    let submission = Submission { log: LOG, client: OPERATOR, sequence: 1, stream: Default::default(), entries };
    let signed = submission.sign(&FLEET.context, &create_keys(KeyOwner::Principal(OPERATOR)));
    assert_eq!(client.relay_submission(&signed).await.unwrap(), create_location(1));
}

#[tokio::test]
async fn report_unknown_result_if_role_is_removed_while_submission_is_pending() {
    let fleet = MockFleet::start_fleet();
    let admitted = Arc::new(tokio::sync::Notify::new());
    let notifier = admitted.clone();
    fleet.set_behavior(
        1..=7,
        Arc::new(move |message, answer_honestly| match message {
            ClientMessage::Submit(_) => {
                notifier.notify_one();
                refuse_submissions(Refusal::NotReady)(message, answer_honestly)
            }
            _ => answer_honestly(),
        }),
    );
    let submitter = fleet.create_client(OPERATOR).open_submitter(CENTER);
    let pending = submitter.submit_entries(create_entries([0]));
    admitted.notified().await;

    let principal = Principal { roles: vec![Role::Auditor], ..FLEET.genesis.registry.principals[&OPERATOR].clone() };
    let removal = GovernanceAction::SetPrincipal { id: OPERATOR, principal };
    fleet.set_head(CENTER, &finalize_governance(&FLEET.genesis.create_snapshot(), vec![removal]));
    fleet.set_behavior(1..=7, refuse_submissions(Refusal::Invalid("missing role".into())));
    let result = pending.await;
    assert!(matches!(result, Err(ClientError::UnknownResult { sequence: 0, .. })), "{result:?}");
    let result = submitter.submit_entries(create_entries([1])).await;
    assert!(matches!(result, Err(ClientError::Refused(Refusal::Invalid(_)))), "{result:?}");
}

#[tokio::test]
async fn log_submission_at_current_center_after_many_closed_connections() {
    let fleet = MockFleet::start_fleet();
    let submission_count = AtomicU32::new(0);
    let close_connections: Behavior = Arc::new(move |message, answer_honestly| {
        if matches!(message, ClientMessage::Submit(_)) && submission_count.fetch_add(1, Ordering::Relaxed) < 20 {
            // Unwinding ends the task of the connection.
            std::panic::resume_unwind(Box::new(()));
        }
        answer_honestly()
    });
    fleet.set_behavior(1..=7, close_connections);
    assert_eq!(submit_each(&fleet.create_client(OPERATOR), [0]).await.unwrap(), [0]);
}
