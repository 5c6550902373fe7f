//! All seven validators restart at once.

use super::{center::*, epochs::*, gateway::TestGateway, load::*, maintenance::*, mirrors::*};
use orbital_cluster::ProcessId;
use orbital_net::ledger::{ClientMessage, Refusal, Request};
use orbital_protocol::*;
use std::{fs, path::PathBuf, process::Command};

fn get_snapshot_path(center: &TestCenter, number: u8) -> PathBuf {
    center.cluster.get_directory().join(format!("snapshot-{number}"))
}

async fn assert_center_is_stopped(center: &TestCenter) {
    for number in NUMBERS {
        let read_log = || center.supervisor.read_log_tail(get_process_id(number));
        wait_until("the old disk is reported", async || read_log().contains("the disk lacks certified entries")).await;
    }
    // A validator without proof would have started by then.
    tokio::time::sleep(orbital_transfer::SURVEY_TIMEOUT).await;
    for number in NUMBERS {
        let mut connection = center.connect_client(CLIENTS[1], number).await;
        connection.send_message(ClientMessage::Submit(center.sign_submission(LOG, CLIENTS[1], 0, 1, 1))).await;
        assert_eq!(connection.receive_commit().await, Err(Refusal::NotReady));
        assert!(!connection.get_status().await.is_ready);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sign_nothing_on_snapshots_that_a_mirror_proves_old_and_recover_in_a_new_epoch() {
    let mut center = TestCenter::start_with_mirror_center().await;
    start_mirror(&mut center, |_| {});
    commit_records(&center, 3, 100).await;
    for number in NUMBERS {
        center.kill_process(number);
        let paths = [center.cluster.get_data_directory(get_process_id(number)), get_snapshot_path(&center, number)];
        assert!(Command::new("cp").arg("-R").args(paths).status().unwrap().success());
        center.start_process(number);
    }
    let records = commit_records(&center, 5, 100).await;
    wait_for_mirrored_records(&center, LOG, &records).await;
    for number in NUMBERS {
        center.kill_process(number);
        let data_directory = center.cluster.get_data_directory(get_process_id(number));
        fs::remove_dir_all(&data_directory).unwrap();
        fs::rename(get_snapshot_path(&center, number), data_directory).unwrap();
    }
    NUMBERS.for_each(|number| center.start_process(number));
    assert_center_is_stopped(&center).await;

    let gateway = TestGateway::start(&center);
    let validators = center.fleet.fleet.create_validator_set(LOG, 7);
    gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: CENTER, validators });
    gateway.finalize_governance(&mut center, GovernanceAction::CloseEpoch { log: LOG });
    wait_until("the lost entries are fetched", async || read_stored_records(&center, 1).as_ref() == Some(&records))
        .await;
    let signed = center.sign_submission(LogId { epoch: 1, ..LOG }, CLIENTS[1], 0, 1, 0);
    assert_eq!(center.connect_client(CLIENTS[1], 1).await.submit_signed(&signed).await, Ok(0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sign_nothing_on_empty_disks_that_a_gateway_proves_old() {
    let mut center = TestCenter::start_processes().await;
    let mut gateway = TestGateway::start(&center);
    commit_records(&center, 1, 100).await;
    gateway.finalize_anchors(&mut center, LOG, |state| state.get_size() == 100).await;
    for number in NUMBERS {
        center.kill_process(number);
        center.cluster.wipe_data(get_process_id(number)).unwrap();
    }
    NUMBERS.for_each(|number| center.start_process(number));
    assert_center_is_stopped(&center).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resume_on_current_disks_whether_or_not_the_mirror_answers() {
    let mut center = TestCenter::start_with_mirror_center().await;
    start_mirror(&mut center, |_| {});
    let load = Load::start(&center, create_digests);
    for running_count in [5, 7] {
        load.wait_for_receipts(300).await;
        NUMBERS.for_each(|number| center.kill_process(number));
        (1..=running_count).for_each(|number| center.start_process(number));
        center.wait_until_ready(1..=running_count).await;
        center.supervisor.pause_process(MIRROR).unwrap();
    }
    load.wait_for_receipts(100).await;
    check_history(&center, &load.finish_submissions().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn deny_no_entry_of_a_closed_epoch_before_its_mirror_has_answered() {
    let mut center = TestCenter::start_with_mirror_center().await;
    start_mirror(&mut center, |_| {});
    let records = commit_records(&center, 1, 100).await;
    wait_for_mirrored_records(&center, LOG, &records).await;
    wait_for_mirrored_receipt(&center, 100).await;
    center.supervisor.stop_process(MIRROR, TIMEOUT);
    NUMBERS.for_each(|number| drop(replace_log(&mut center, number, &[])));
    let gateway = TestGateway::start(&center);
    let next_log = LogId { epoch: 1, ..LOG };
    let validators = center.fleet.fleet.create_validator_set(next_log, 7);
    gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: CENTER, validators });
    gateway.finalize_governance(&mut center, GovernanceAction::CloseEpoch { log: LOG });
    NUMBERS.for_each(|number| restart_with_key_of(&mut center, next_log, number));
    center.wait_until_ready([1]).await;

    // The root-final part, which is empty, is known to be complete once the first fetch has ended.
    let mut connection = center.connect_client(FleetSpec::AUDITOR, 1).await;
    let request = Request::ReadEntries { log: LOG, start_index: 0, max_count: 1, wait_ms: 0 };
    wait_until("the fetch has ended", async || {
        connection.send_request(request.clone()).await == Err(Refusal::NotFound)
    })
    .await;
    for request in [
        Request::GetEntry { log: LOG, index: 99, leaf_hash: None },
        Request::ReadNonFinalEntries { log: LOG, start_index: 0, max_count: 1 },
    ] {
        assert_eq!(connection.send_request(request).await, Err(Refusal::NotReady));
    }
    for number in 1..=5 {
        center
            .supervisor
            .start_process(ProcessId::Validator { center: MIRROR_CENTER, number: ValidatorId(number) })
            .unwrap();
    }
    wait_for_status(&center, 1, 99, None, Ok(EntryStatus::Orphaned)).await;
    wait_for_status(&center, 1, 100, None, Err(Refusal::NotFound)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stop_signing_at_an_anchor_that_arrives_after_the_center_has_resumed() {
    let mut center = TestCenter::start_processes().await;
    let records = commit_records(&center, 3, 100).await;
    let anchored = replace_log(&mut center, 1, &records);
    center.head = center.fleet.finalize_log(&center.head, &anchored, LOG);
    NUMBERS.for_each(|number| drop(replace_log(&mut center, number, &[])));
    NUMBERS.for_each(|number| center.start_process(number));
    commit_records(&center, 1, 1).await;

    let _gateway = TestGateway::start(&center);
    let has_stopped = |number: &u8| {
        let log = fs::read_to_string(center.cluster.get_log_path(get_process_id(*number))).unwrap();
        log.contains("the disk lacks certified entries")
    };
    wait_until("no quorum signs", async || NUMBERS.filter(has_stopped).count() >= 3).await;
    for number in NUMBERS {
        wait_until("the lease has ended", async || !center.get_status(number).await.is_ready).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn report_no_old_disk_while_a_lagging_validator_waits_for_its_peers() {
    let mut center = TestCenter::start_processes().await;
    let mut gateway = TestGateway::start(&center);
    center.kill_process(7);
    let signed = center.sign_submission(LOG, CLIENTS[0], 0, 100, 0);
    center.connect_client(CLIENTS[0], 1).await.submit_signed(&signed).await.unwrap();
    gateway.finalize_anchors(&mut center, LOG, |state| state.get_size() == 100).await;
    (1..=6).for_each(|number| center.kill_process(number));
    let start_time = std::time::Instant::now();
    center.start_process(7);
    let log_path = center.cluster.get_log_path(get_process_id(7));
    let has_logged = |text| fs::read_to_string(&log_path).unwrap().contains(text);
    wait_until("validator 7 knows the anchor", async || has_logged("signing nothing")).await;
    (1..=6).for_each(|number| center.start_process(number));
    center.wait_until_ready([7]).await;
    // The validator waits for its peers for 10 s.
    assert!(!has_logged("the disk lacks certified entries") || start_time.elapsed().as_secs() >= 10);
}
