//! Validator processes that are killed, paused, wiped, rolled back or started twice.

use super::{center::*, load::*};
use orbital_client::EntryLocation;
use orbital_config::{ConfigFile, ValidatorConfig};
use orbital_net::ledger::{ClientMessage, Refusal, Request, Response};
use orbital_protocol::{Checkpoint, CheckpointCertificate, FleetSpec, ForkEvidence, Hash};
use orbital_workload::copy_directory;
use std::{process::Command, time::Duration};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keep_order_through_kill_and_pause_of_leader() {
    let mut center = TestCenter::start_processes().await;
    let load = Load::start(&center, create_digests);
    load.wait_for_receipts(100).await;
    let killed = center.get_status(7).await.leader.0;
    center.kill_process(killed);
    load.wait_for_receipts(100).await;
    let paused = center.get_status(killed % 7 + 1).await.leader.0;
    center.supervisor.pause_process(get_process_id(paused)).unwrap();
    load.wait_for_receipts(100).await;
    center.start_process(killed);
    center.supervisor.resume_process(get_process_id(paused)).unwrap();
    load.wait_for_receipts(100).await;
    check_all_validators(&center, load).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restart_all_validators_at_once_without_deadlock() {
    let mut center = TestCenter::start_processes().await;
    let load = Load::start(&center, create_digests);
    for _ in 0..3 {
        load.wait_for_receipts(100).await;
        NUMBERS.for_each(|number| center.kill_process(number));
        NUMBERS.for_each(|number| center.start_process(number));
    }
    load.wait_for_receipts(100).await;
    check_all_validators(&center, load).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn catch_up_from_empty_and_old_disk_and_then_vote() {
    let mut center = TestCenter::start_processes().await;
    let load = Load::start(&center, create_large_entry);
    load.wait_for_receipts(50).await;
    let data_directory = center.cluster.get_data_directory(get_process_id(3));
    let backup_directory = data_directory.with_extension("backup");
    center.kill_process(3);
    copy_directory(&data_directory, &backup_directory).unwrap();
    center.start_process(3);
    // More than the peers retain as blocks, so the rest must come from their logs.
    load.wait_for_receipts(700).await;

    [2, 3].into_iter().for_each(|number| center.kill_process(number));
    center.cluster.wipe_data(get_process_id(2)).unwrap();
    std::fs::remove_dir_all(&data_directory).unwrap();
    std::fs::rename(&backup_directory, &data_directory).unwrap();
    let acknowledged_count = load.get_acknowledged_count();
    for number in [2, 3] {
        center.start_process(number);
        let mut connection = center.connect_client(FleetSpec::AUDITOR, number).await;
        wait_until("the validator answers", async || {
            let request = Request::GetEntry { log: LOG, index: acknowledged_count - 1, leaf_hash: None };
            match connection.send_request(request).await {
                Ok(_) => true,
                Err(Refusal::NotReady | Refusal::Pending) => false,
                Err(refusal) => panic!("validator {number} answered before it had caught up: {refusal}"),
            }
        })
        .await;
    }

    // Now the quorum needs both.
    [6, 7].into_iter().for_each(|number| center.kill_process(number));
    load.wait_for_receipts(20).await;
    [6, 7].into_iter().for_each(|number| center.start_process(number));
    check_all_validators(&center, load).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn serve_no_stale_status_after_pause() {
    let center = TestCenter::start_processes().await;
    let mut reader = center.connect_client(FleetSpec::AUDITOR, 7).await;
    let mut writer = center.connect_client(CLIENTS[0], 2).await;
    center.supervisor.pause_process(get_process_id(7)).unwrap();
    tokio::time::sleep(Duration::from_millis(600)).await;
    assert_eq!(writer.submit_signed(&center.sign_submission(LOG, CLIENTS[0], 0, 1, 0)).await, Ok(0));

    // The requests wait in the socket, and so do the peers' old heartbeats. The peers cannot send new ones.
    (1..=6).for_each(|number| center.supervisor.pause_process(get_process_id(number)).unwrap());
    let request = Request::FindSubmission { log: LOG, client: CLIENTS[0], sequence: None };
    reader.send_message(ClientMessage::Request { id: 0, request: request.clone() }).await;
    center.supervisor.resume_process(get_process_id(7)).unwrap();
    assert_eq!(reader.receive_response().await, Err(Refusal::NotReady));
    assert!(!reader.get_status().await.is_ready);

    (1..=6).for_each(|number| center.supervisor.resume_process(get_process_id(number)).unwrap());
    let response = wait_for_value("an answer", async || reader.send_request(request.clone()).await.ok()).await;
    assert_eq!(response, Response::Location(Some(EntryLocation { log: LOG, index: 0 })));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn deny_no_submission_of_a_forked_log_before_its_ruling() {
    let mut center = TestCenter::start_processes().await;
    center.kill_process(7);
    let mut writer = center.connect_client(CLIENTS[0], 2).await;
    assert_eq!(writer.submit_signed(&center.sign_submission(LOG, CLIENTS[0], 0, 1, 0)).await, Ok(0));
    (1..=6).for_each(|number| center.kill_process(number));
    center.start_process(7);

    let [smaller, larger] = [1, 2].map(|byte| {
        let checkpoint = Checkpoint { log: LOG, size: 2, root: Hash([byte; 32]) };
        CheckpointCertificate::Receipt(center.fleet.sign_receipt(checkpoint, 1..=5))
    });
    let mut reader = center.connect_client(FleetSpec::AUDITOR, 7).await;
    reader
        .send_request(Request::ReportEvidence(Box::new(ForkEvidence { smaller, larger, prefix: None })))
        .await
        .unwrap();
    let request = Request::FindSubmission { log: LOG, client: CLIENTS[0], sequence: Some(0) };
    let find_answer =
        async || Some(reader.send_request(request.clone()).await).filter(|answer| *answer != Err(Refusal::NotReady));
    assert_eq!(wait_for_value("an answer without a lease", find_answer).await, Err(Refusal::Forked));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn acknowledge_nothing_without_quorum_and_resume_with_it() {
    let mut center = TestCenter::start_processes().await;
    let mut connection = center.connect_client(CLIENTS[0], 1).await;
    (5..=7).for_each(|number| center.kill_process(number));
    connection.send_message(ClientMessage::Submit(center.sign_submission(LOG, CLIENTS[0], 0, 3, 0))).await;
    assert!(tokio::time::timeout(Duration::from_secs(1), connection.receive_commit()).await.is_err());
    center.start_process(5);
    assert_eq!(connection.receive_commit().await.unwrap().proof.get_first_index(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuse_second_process_on_one_data_directory() {
    let center = TestCenter::start_processes().await;
    let mut command = Command::new(env!("CARGO_BIN_EXE_orbital"));
    let output =
        command.args(["validator", "--config"]).arg(center.cluster.get_config_path(get_process_id(1))).output();
    let output = output.unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("locked by another process"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stop_older_of_two_processes_with_one_key() {
    let mut center = TestCenter::start_processes().await;
    let load = Load::start(&center, create_digests);
    load.wait_for_receipts(100).await;
    // The copy listens on a port of its own, and has an empty disk.
    let id = get_process_id(1);
    let listen = center.cluster.get_address(orbital_cluster::ProcessId::Gateway(CENTER)).unwrap();
    ValidatorConfig::update_file(&center.cluster.get_config_path(id), |config| config.listen = listen).unwrap();
    center.start_thread(1, &orbital_faulty_disk::FaultyDisk::new(1));

    wait_until("the older process has stopped", async || !center.supervisor.is_running(id)).await;
    assert!(center.supervisor.read_log_tail(id).contains("a newer process uses this validator's key"));
    load.wait_for_receipts(100).await;
    check_all_validators(&center, load).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn store_receipt_while_consensus_runs() {
    let center = TestCenter::start_processes().await;
    let signed = center.sign_submission(LOG, CLIENTS[0], 0, 3, 0);
    let mut connection = center.connect_client(CLIENTS[0], 2).await;
    assert_eq!(connection.submit_signed(&signed).await, Ok(0));
    let proven =
        center.create_client(FleetSpec::AUDITOR, [2]).get_entry(EntryLocation { log: LOG, index: 0 }, None).await;
    let root = proven.unwrap().proof.root;
    // The last of the three copies is renamed last.
    let state_path = center.cluster.get_data_directory(get_process_id(2)).join("epoch-0/root.2");
    let has_receipt =
        async || std::fs::read(&state_path).is_ok_and(|bytes| bytes.windows(32).any(|window| window == root.0));
    wait_until("the running validator has stored the receipt", has_receipt).await;
}
