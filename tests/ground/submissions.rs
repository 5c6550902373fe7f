//! What one validator answers to repeated, conflicting, invalid and excessive submissions.

use super::center::*;
use futures::future::try_join_all;
use orbital_net::ledger::{ClientMessage, Refusal, Request};
use orbital_protocol::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn return_first_result_of_late_retry_at_any_validator() {
    let mut center = TestCenter::start_processes().await;
    let client = CLIENTS[0];
    let submission_count = 100;
    let entry_count = 4_000;
    let mut connection = center.connect_client(client, 1).await;
    // More entries follow the first submission than any validator keeps in memory.
    for sequence in 0..submission_count {
        let signed = center.sign_submission(LOG, client, sequence, entry_count, 0);
        assert_eq!(connection.submit_signed(&signed).await, Ok(sequence * u64::from(entry_count)));
    }
    NUMBERS.for_each(|number| center.kill_process(number));
    NUMBERS.for_each(|number| center.start_process(number));
    for number in NUMBERS {
        let mut connection = center.connect_client(client, number).await;
        let signed = center.sign_submission(LOG, client, 1, entry_count, 0);
        assert_eq!(connection.submit_signed(&signed).await, Ok(entry_count.into()));
        let conflicting = center.sign_submission(LOG, client, 1, entry_count, 1);
        assert_eq!(connection.submit_signed(&conflicting).await, Err(Refusal::SequenceConflict));
    }
    let mut connection = center.connect_client(client, 4).await;
    let signed = center.sign_submission(LOG, client, submission_count, 1, 0);
    assert_eq!(connection.submit_signed(&signed).await, Ok(submission_count * u64::from(entry_count)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn name_cause_of_each_invalid_submission() {
    let center = TestCenter::start_processes().await;
    let client = CLIENTS[0];
    let mut forged = center.sign_submission(LOG, client, 0, 1, 0);
    forged.signature.0[0] ^= 1;
    let cases = [
        (client, forged, "signature is invalid"),
        (client, center.sign_submission(LOG, client, 0, 0, 0), "entry_count 0"),
        (client, center.sign_submission(LOG, client, 0, 4_097, 0), "entry_count 4097"),
        (client, center.sign_submission(LOG, client, 5, 1, 0), "expected_sequence is 0"),
        (client, center.sign_submission(LogId { center: NodeId(1002), epoch: 0 }, client, 0, 1, 0), "center 1002"),
        (client, center.sign_submission(LOG, CLIENTS[1], 0, 1, 0), "may not submit as client"),
        (client, SignedSubmission::create_closing(LOG), "may not submit as client"),
        (FleetSpec::AUDITOR, center.sign_submission(LOG, FleetSpec::AUDITOR, 0, 1, 0), "none of the roles"),
    ];
    for (caller, signed, expected) in cases {
        let message = center.connect_client(caller, 3).await.submit_signed(&signed).await.unwrap_err().to_string();
        assert!(message.contains(expected), "expected {expected:?} in {message:?}");
    }
    assert!(center.try_connect(PrincipalId(99), 3).await.is_none());
    let signed = center.sign_submission(LOG, client, 0, 1, 0);
    assert_eq!(center.connect_client(client, 3).await.submit_signed(&signed).await, Ok(0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuse_excess_as_overloaded_and_still_admit_other_clients() {
    let center = TestCenter::start_processes().await;
    let mut busy = center.connect_client(CLIENTS[0], 1).await;
    let mut other = center.connect_client(CLIENTS[1], 1).await;
    // Without a quorum nothing leaves the queue.
    (5..=7).for_each(|number| center.supervisor.pause_process(get_process_id(number)).unwrap());
    for sequence in 0..60 {
        busy.send_message(ClientMessage::Submit(center.sign_submission(LOG, CLIENTS[0], sequence, 4_000, 0))).await;
    }
    let admitted_count = match busy.receive_answer().await {
        orbital_net::ledger::ServerMessage::Refused { sequence, refusal: Refusal::Overloaded, .. } => sequence,
        message => panic!("expected Overloaded, got {message:?}"),
    };
    // 4 MiB, half of the validator's bound, in submissions of 141 kB.
    assert_eq!(admitted_count, 30);
    other.send_message(ClientMessage::Submit(center.sign_submission(LOG, CLIENTS[1], 0, 1, 0))).await;

    (5..=7).for_each(|number| center.supervisor.resume_process(get_process_id(number)).unwrap());
    other.receive_commit().await.unwrap();
    let mut retrying = center.connect_client(CLIENTS[0], 1).await;
    let last_admitted = center.sign_submission(LOG, CLIENTS[0], admitted_count - 1, 4_000, 0);
    super::center::wait_until("the queue has drained", async || retrying.submit_signed(&last_admitted).await.is_ok())
        .await;
    retrying.submit_signed(&center.sign_submission(LOG, CLIENTS[0], admitted_count, 4_000, 0)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn log_equal_entries_of_two_submitters_with_one_key_separately() {
    let center = TestCenter::start_processes().await;
    let submitters = [(); 2].map(|()| center.create_client(CLIENTS[0], NUMBERS).open_submitter(CENTER));
    for submitter in &submitters {
        submitter.wait_until_connected().await;
    }
    let mut indexes = Vec::new();
    for _ in 0..3 {
        let [first, second] =
            submitters.each_ref().map(|submitter| submitter.submit_entries(super::load::create_digests(0)));
        indexes.extend([first.await.unwrap().first_index, second.await.unwrap().first_index]);
    }
    indexes.sort();
    assert_eq!(indexes, [0, 1, 2, 3, 4, 5]);
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_order_of_each_pipeline_when_submitters_share_a_key() {
    let center = TestCenter::start_processes().await;
    let submitters = [(); 3].map(|()| center.create_client(CLIENTS[0], NUMBERS).open_submitter(CENTER));
    for submitter in &submitters {
        submitter.wait_until_connected().await;
    }
    let mut all_indexes = Vec::new();
    for round in 0..10 {
        // Pipelines of different lengths leave sequence numbers that only a later submission competes for.
        let pipelines = submitters.iter().enumerate().map(|(number, submitter)| {
            let submission_count = [1, 4, 12][(number + round) % 3];
            try_join_all((0..submission_count).map(|_| submitter.submit_entries(super::load::create_digests(0))))
        });
        for acknowledgements in try_join_all(pipelines).await.unwrap() {
            let indexes: Vec<_> = acknowledgements.iter().map(|acknowledgement| acknowledgement.first_index).collect();
            assert!(indexes.is_sorted(), "indexes are {indexes:?}");
            all_indexes.extend(indexes);
        }
    }
    all_indexes.sort();
    assert_eq!(all_indexes, (0..170).collect::<Vec<_>>());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn close_excess_connections_of_one_key_and_serve_other_keys() {
    const KEY_CONNECTION_COUNT: usize = 4096;
    assert!(orbital_net::raise_connection_limit(usize::MAX) >= 2 * KEY_CONNECTION_COUNT, "the file limit is too low");
    let mut center = TestCenter::create();
    center.start_process(1);
    let open_connection = async |client| {
        let mut connection = center.connect_client(client, 1).await;
        let request = ClientMessage::Request { id: 1, request: Request::GetStatus };
        connection.0.writer.write_message(&request).await.ok()?;
        connection.0.reader.read_frame().await.ok()?;
        Some(connection)
    };
    let mut connections = Vec::new();
    for _ in 0..KEY_CONNECTION_COUNT / 64 {
        let batch = futures::future::join_all((0..64).map(|_| open_connection(CLIENTS[0]))).await;
        connections.extend(batch.into_iter().map(Option::unwrap));
    }
    assert!(open_connection(CLIENTS[0]).await.is_none());
    assert!(open_connection(CLIENTS[1]).await.is_some());
    connections.pop();
    wait_until("the key may connect again", async || open_connection(CLIENTS[0]).await.is_some()).await;
}
