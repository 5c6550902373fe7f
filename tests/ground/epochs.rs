//! Validators that follow root heads. The test plays the gateway and the satellites.

use super::{
    archives::run_store,
    audit::{audit_source, get_data_path},
    center::*,
    gateway::TestGateway,
    load::*,
    maintenance::{commit_records, read_stored_records, replace_log, wait_for_status},
};
use orbital_client::{ClientError, EntryLocation, Refusal};
use orbital_config::{ConfigFile, ValidatorConfig};
use orbital_protocol::*;

pub fn restart_with_key_of(center: &mut TestCenter, log: LogId, number: u8) {
    center.kill_process(number);
    let key_path = center.read_config(number).node.key;
    std::fs::remove_file(&key_path).unwrap();
    let seed = center.fleet.fleet.derive_seed(KeyOwner::Validator(log, ValidatorId(number)));
    orbital_config::write_key_file(&key_path, &seed).unwrap();
    center.start_process(number);
}

async fn wait_until_root_final(center: &TestCenter, number: u8, location: EntryLocation) {
    let client = center.create_client(FleetSpec::AUDITOR, [number]);
    let proven = tokio::time::timeout(TIMEOUT, client.wait_until_ruled(location, None)).await.unwrap().unwrap();
    assert_eq!(proven.entry.status, EntryStatus::RootFinal);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn send_proof_without_handovers_and_complete_it_in_the_client() {
    let mut center = TestCenter::start_processes().await;
    let signed = center.sign_submission(LOG, CLIENTS[0], 0, 1, 0);
    assert_eq!(center.connect_client(CLIENTS[0], 1).await.submit_signed(&signed).await, Ok(0));
    for epoch in 1..=3 {
        let mut registry = Registry::clone(&center.head.state.registry);
        registry.committee = Hashed::new(Committee { epoch, ..Committee::clone(&registry.committee) });
        center.head = center.fleet.finalize_block(&center.head, |state| state.registry = Hashed::new(registry));
    }
    let mut gateway = TestGateway::start(&center);
    gateway.finalize_anchors(&mut center, LOG, |state| state.get_size() == 1).await;
    let location = EntryLocation { log: LOG, index: 0 };
    wait_until_root_final(&center, 1, location).await;

    let request = ledger::Request::GetEntry { log: LOG, index: 0, leaf_hash: None };
    let response = center.connect_client(FleetSpec::AUDITOR, 1).await.send_request(request).await;
    assert!(matches!(response, Ok(ledger::Response::Entry(proof)) if proof.handovers.is_empty()));
    let file = center.create_client(FleetSpec::AUDITOR, [1]).get_entry(location, None).await.unwrap().proof.to_json();
    let entry = EntryProof::from_json(&file).unwrap().verify(&center.fleet.create_verifier()).unwrap();
    assert_eq!((entry.status, file.matches("committee_difference").count()), (EntryStatus::RootFinal, 3));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn learn_root_head_from_peers_and_keep_it_through_restart() {
    let mut center = TestCenter::create();
    let config_path = center.cluster.get_config_path(get_process_id(7));
    ValidatorConfig::update_file(&config_path, |config| config.gateways.clear()).unwrap();
    let mut gateway = TestGateway::start(&center);
    NUMBERS.for_each(|number| center.start_process(number));
    let signed = center.sign_submission(LOG, CLIENTS[0], 0, 5, 0);
    assert_eq!(center.connect_client(CLIENTS[0], 1).await.submit_signed(&signed).await, Ok(0));
    gateway.finalize_anchors(&mut center, LOG, |state| state.get_size() == 5).await;
    let location = EntryLocation { log: LOG, index: 4 };
    wait_until_root_final(&center, 7, location).await;

    center.supervisor.stop_process(get_process_id(7), TIMEOUT);
    (1..=6).for_each(|number| center.kill_process(number));
    center.start_process(7);
    wait_until_root_final(&center, 7, location).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keep_witnessed_anchor_through_undecided_closing_and_restart() {
    let mut center = TestCenter::create();
    let config_path = center.cluster.get_config_path(get_process_id(7));
    ValidatorConfig::update_file(&config_path, |config| config.gateways.clear()).unwrap();
    let mut gateway = TestGateway::start(&center);
    NUMBERS.for_each(|number| center.start_process(number));
    let mut connection = center.connect_client(CLIENTS[0], 1).await;
    let [witnessed, undecided] = [0, 1].map(|sequence| center.sign_submission(LOG, CLIENTS[0], sequence, 1, 0));
    assert_eq!(connection.submit_signed(&witnessed).await, Ok(0));
    let anchor = tokio::time::timeout(TIMEOUT, gateway.anchors.recv()).await.unwrap().unwrap();
    let context = center.fleet.context.clone();
    let block = center.fleet.witness_block(&center.head, |state| state.apply_anchor(&context, &anchor).unwrap());
    gateway.witnessed_anchors.send_replace(Vec::from_iter(block.get_anchor(LOG)));
    let location = EntryLocation { log: LOG, index: 0 };
    wait_until_root_final(&center, 7, location).await;

    assert_eq!(connection.submit_signed(&undecided).await, Ok(1));
    let claims = Claims::new(LOG, [anchor.certificate]);
    center.head = center.fleet.finalize_block(&center.head, |state| state.apply_claims(&context, &claims).unwrap());
    gateway.finalize_governance(&mut center, GovernanceAction::CloseEpoch { log: LOG });
    let validators = center.fleet.fleet.create_validator_set(LOG, 7);
    gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: CENTER, validators });
    let has_ready_epoch = async || {
        let status = center.get_status(1).await;
        status.log.epoch == 1 && status.is_ready
    };
    wait_until("validator 1 runs the next epoch", has_ready_epoch).await;
    assert_eq!(connection.submit_signed(&witnessed).await, Ok(0));
    assert_eq!(connection.submit_signed(&undecided).await, Err(Refusal::Forked));

    drop(gateway);
    center.supervisor.stop_process(get_process_id(1), TIMEOUT);
    (2..=7).for_each(|number| center.kill_process(number));
    let report = audit_source(&center, &[&get_data_path(&center, 1)]).unwrap();
    assert_eq!([&report["root_final_count"], &report["witnessed_count"]], [0, 1]);
    center.start_process(1);
    wait_until_root_final(&center, 1, location).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lose_no_entry_in_planned_change_of_validators() {
    let mut center = TestCenter::start_processes().await;
    let mut gateway = TestGateway::start(&center);
    let load = Load::start(&center, create_digests);
    load.wait_for_receipts(100).await;

    // Five validators keep their keys, and so run both epochs at once.
    let next_log = LogId { epoch: 1, ..LOG };
    let mut validators = center.fleet.fleet.create_validator_set(LOG, 7);
    validators.members[5..].clone_from_slice(&center.fleet.fleet.create_validator_set(next_log, 7).members[5..]);
    gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: CENTER, validators });
    gateway.finalize_anchors(&mut center, LOG, |state| state.status == EpochStatus::Closed).await;
    load.wait_for_receipts(100).await;

    // A replaced validator only serves reads.
    let first_location = EntryLocation { log: LOG, index: 0 };
    wait_until("validator 7 has left", async || !center.get_status(7).await.is_ready).await;
    let mut connection = center.connect_client(FleetSpec::AUDITOR, 7).await;
    let request = orbital_net::ledger::Request::GetEntry { log: LOG, index: 0, leaf_hash: None };
    connection.send_request(request).await.unwrap();

    for number in [6, 7] {
        restart_with_key_of(&mut center, next_log, number);
    }
    load.wait_for_receipts(100).await;
    wait_until_root_final(&center, 1, first_location).await;
    let history = load.finish_submissions().await;
    let end = check_history(&center, &history).await;
    assert_eq!(end.log, next_log);
    for number in NUMBERS {
        wait_until("the new log is complete", async || center.get_status(number).await.size == end.index).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leave_epoch_without_quorum_and_replay_nothing() {
    for closes_epoch in [false, true] {
        replace_dead_validators(closes_epoch).await;
    }
}

async fn replace_dead_validators(closes_epoch: bool) {
    let mut center = TestCenter::start_processes().await;
    let gateway = TestGateway::start(&center);
    let submitter = center.create_client(CLIENTS[0], NUMBERS).open_submitter(CENTER);
    submitter.submit_entries(create_digests(0)).await.unwrap();
    (5..=7).for_each(|number| center.kill_process(number));
    let stalled = submitter.submit_entries(create_digests(1));
    let request_timeout = orbital_client::Timeouts::default().request;
    tokio::time::sleep(request_timeout).await;

    let next_log = LogId { epoch: 1, ..LOG };
    let mut validators = center.fleet.fleet.create_validator_set(LOG, 7);
    validators.members[4..].clone_from_slice(&center.fleet.fleet.create_validator_set(next_log, 7).members[4..]);
    if closes_epoch {
        gateway.finalize_governance(&mut center, GovernanceAction::CloseEpoch { log: LOG });
    }
    gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: CENTER, validators });
    (5..=7).for_each(|number| restart_with_key_of(&mut center, next_log, number));
    let start_time = std::time::Instant::now();
    let result = tokio::time::timeout(TIMEOUT, stalled).await.unwrap();
    assert!(matches!(result, Err(ClientError::UnknownResult { log: LOG, sequence: 1, .. })), "{result:?}");
    let receipt = tokio::time::timeout(TIMEOUT, submitter.submit_entries(create_digests(2))).await.unwrap().unwrap();
    assert_eq!((receipt.log, receipt.first_index), (next_log, 0));
    println!("closes_epoch {closes_epoch}: first receipt of the new epoch after {:?}", start_time.elapsed());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn end_submissions_of_revoked_key_that_shares_its_session() {
    let mut center = TestCenter::start_processes().await;
    let gateway = TestGateway::start(&center);
    // The session's read connections are authenticated with the key that stays valid.
    let reader = center.create_client(CLIENTS[1], NUMBERS);
    reader.get_validator_statuses(CENTER, TIMEOUT).await.unwrap();
    let client = reader.get_session().create_client(center.get_secret_keys(KeyOwner::Principal(CLIENTS[0])));
    let submitter = client.open_submitter(CENTER);
    submitter.submit_entries(create_digests(0)).await.unwrap();
    gateway.finalize_governance(&mut center, GovernanceAction::RevokePrincipal { id: CLIENTS[0] });
    let is_revocation = |error: &ClientError| {
        matches!(error, ClientError::Refused(_)) && error.to_string().contains("not registered or was revoked")
    };
    let mut last_error = None;
    let submit_until_refused = async {
        while !last_error.as_ref().is_some_and(is_revocation) {
            last_error = submitter.submit_entries(create_digests(1)).await.err();
        }
    };
    let result = tokio::time::timeout(TIMEOUT, submit_until_refused).await;
    assert!(result.is_ok(), "no refusal: last_error {last_error:?}, last failure {:?}", submitter.get_last_failure());
    // The error is the same once the session's head no longer has the key.
    let refresh_until_revoked = async {
        while client.get_principal().is_ok() {
            reader.refresh_head_from(CENTER).await.unwrap();
        }
    };
    tokio::time::timeout(TIMEOUT, refresh_until_revoked).await.unwrap();
    let error = tokio::time::timeout(TIMEOUT, submitter.submit_entries(create_digests(2))).await.unwrap().unwrap_err();
    assert!(is_revocation(&error), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn disconnect_and_refuse_revoked_client() {
    let mut center = TestCenter::start_processes().await;
    let gateway = TestGateway::start(&center);
    let mut connection = center.connect_client(CLIENTS[0], 2).await;
    assert_eq!(connection.submit_signed(&center.sign_submission(LOG, CLIENTS[0], 0, 1, 0)).await, Ok(0));
    gateway.finalize_governance(&mut center, GovernanceAction::RevokePrincipal { id: CLIENTS[0] });
    assert!(tokio::time::timeout(TIMEOUT, connection.0.reader.read_frame()).await.unwrap().is_err());
    assert!(center.try_connect(CLIENTS[0], 2).await.is_none());
    let signed = center.sign_submission(LOG, CLIENTS[1], 0, 1, 0);
    assert_eq!(center.connect_client(CLIENTS[1], 2).await.submit_signed(&signed).await, Ok(1));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn vote_on_an_empty_disk_only_with_the_closed_epoch_or_without_a_quorum() {
    let mut center = TestCenter::start_processes().await;
    let mut gateway = TestGateway::start(&center);
    commit_records(&center, 3, 100).await;
    let validators = center.fleet.fleet.create_validator_set(LOG, 7);
    gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: CENTER, validators });
    gateway.finalize_anchors(&mut center, LOG, |state| state.status == EpochStatus::Closed).await;
    let next_log = LogId { epoch: 1, ..LOG };
    let is_ready = async |center: &TestCenter| {
        let status = center.get_status(7).await;
        status.log == next_log && status.is_ready
    };

    // The lower numbers dial the consensus connections, so wrong addresses block only the fetches of validator 7.
    let path = center.cluster.get_config_path(get_process_id(7));
    let addresses = center.read_config(7).validators;
    let mut ports = orbital_cluster::PortReservation::default();
    let closed_port = ports.allocate_port().unwrap();
    let restart_empty = |center: &mut TestCenter, can_fetch: bool| {
        center.kill_process(7);
        center.cluster.wipe_data(get_process_id(7)).unwrap();
        ValidatorConfig::update_file(&path, |config| {
            config.validators = addresses.clone();
            if !can_fetch {
                config.validators.iter_mut().for_each(|peer| peer.address.set_port(closed_port));
            }
        })
        .unwrap();
        center.start_process(7);
    };
    restart_empty(&mut center, false);
    wait_until("validator 7 knows the new epoch", async || center.get_status(7).await.log == next_log).await;
    tokio::time::sleep(orbital_transfer::SURVEY_TIMEOUT).await;
    assert!(!is_ready(&center).await);

    (1..=2).for_each(|number| center.kill_process(number));
    wait_until("validator 7 completes the quorum", async || is_ready(&center).await).await;
    assert!(center.get_status(7).await.has_incomplete_epoch());

    (1..=2).for_each(|number| center.start_process(number));
    restart_empty(&mut center, true);
    wait_until("validator 7 is ready", async || is_ready(&center).await).await;
    assert!(!center.get_status(7).await.has_incomplete_epoch());
    let request = orbital_net::ledger::Request::ReadEntries { log: LOG, start_index: 300, max_count: 1, wait_ms: 0 };
    center.connect_client(FleetSpec::AUDITOR, 7).await.send_request(request).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn run_epoch_that_lists_the_keys_in_another_order() {
    let mut center = TestCenter::start_processes().await;
    let gateway = TestGateway::start(&center);
    let mut validators = center.fleet.fleet.create_validator_set(LOG, 7);
    validators.members.reverse();
    gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: CENTER, validators });
    wait_until("validator 1 is in the next epoch", async || center.get_status(1).await.log.epoch == 1).await;
    center.kill_process(2);
    let submitter = center.create_client(CLIENTS[0], NUMBERS).open_submitter(CENTER);
    let submit_entries = async || submitter.submit_entries(create_digests(0)).await.ok();
    wait_until("the next epoch gives a receipt", async || {
        submit_entries().await.is_some_and(|receipt| receipt.log.epoch == 1)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn vote_on_an_empty_disk_only_with_the_closing_epoch() {
    let mut center = TestCenter::start_processes().await;
    let gateway = TestGateway::start(&center);
    let records = commit_records(&center, 3, 100).await;
    let has_records = |center: &TestCenter, number| read_stored_records(center, number).as_ref() == Some(&records);
    wait_until("all have stored the log", async || NUMBERS.into_iter().all(|number| has_records(&center, number)))
        .await;

    // Two keys remain, so the closing epoch has no quorum.
    let next_log = LogId { epoch: 1, ..LOG };
    let mut validators = center.fleet.fleet.create_validator_set(LOG, 7);
    validators.members[..5].clone_from_slice(&center.fleet.fleet.create_validator_set(next_log, 7).members[..5]);
    (1..=5).for_each(|number| center.kill_process(number));
    gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: CENTER, validators });
    (1..=5).for_each(|number| restart_with_key_of(&mut center, next_log, number));
    let is_ready = async |center: &TestCenter, number| {
        let status = center.get_status(number).await;
        status.log == next_log && status.is_ready
    };
    center.kill_process(6);
    center.start_process(6);
    for number in NUMBERS {
        wait_until("a validator with an intact disk is ready", async || is_ready(&center, number).await).await;
    }

    // Without validator 6, no peer supplies the closing epoch's blocks.
    (6..=7).for_each(|number| center.kill_process(number));
    center.cluster.wipe_data(get_process_id(7)).unwrap();
    center.start_process(7);
    wait_until("validator 7 knows the new epoch", async || center.get_status(7).await.log == next_log).await;
    tokio::time::sleep(orbital_transfer::SURVEY_TIMEOUT).await;
    assert!(!is_ready(&center, 7).await);
    gateway.finalize_governance(&mut center, GovernanceAction::CloseEpoch { log: LOG });
    wait_until("validator 7 is ready", async || is_ready(&center, 7).await && has_records(&center, 7)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn prove_witnessed_entries_of_a_backup_whose_later_entries_are_lost() {
    let mut center = TestCenter::start_processes().await;
    let records = commit_records(&center, 2, 10).await;
    NUMBERS.for_each(|number| center.kill_process(number));
    let lost_log = replace_log(&mut center, 2, &records);
    let lost_head = center.fleet.finalize_log(&center.head, &lost_log, LOG);
    let log = replace_log(&mut center, 1, &records[..1]);
    let receipt = center.fleet.sign_receipt(log.compute_checkpoint(), 1..=5);
    let anchor = center.fleet.witness_log(&center.head, &log, LOG).get_anchor(LOG).unwrap();
    let data_path = get_data_path(&center, 1);
    orbital_validator::write_stored_state(&data_path, LOG, center.head.clone(), Some(&receipt)).unwrap();
    orbital_validator::write_witnessed_anchor(&data_path, &anchor).unwrap();
    let backup = center.cluster.get_directory().join("backup");
    run_store(&center, 1, "backup", backup.to_str().unwrap()).unwrap();

    NUMBERS.for_each(|number| center.cluster.wipe_data(get_process_id(number)).unwrap());
    run_store(&center, 1, "restore", backup.to_str().unwrap()).unwrap();
    center.head = lost_head;
    let gateway = TestGateway::start(&center);
    gateway.finalize_governance(&mut center, GovernanceAction::CloseEpoch { log: LOG });
    for number in 1..=2 {
        center.start_process(number);
        wait_for_status(&center, number, 9, None, Ok(EntryStatus::RootFinal)).await;
    }
}
