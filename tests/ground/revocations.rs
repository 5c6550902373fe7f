//! What a key can still do while its revocation is pending.

use super::{archives::*, audit::get_data_path, center::*, gateway::TestGateway, maintenance::replace_log, mirrors::*};
use orbital_client::{ClientError, Refusal, Session, SessionOptions};
use orbital_config::{ArchiveConfig, ConfigFile, ValidatorAddress, ValidatorConfig};
use orbital_net::ledger::{ClientMessage, Request};
use orbital_net::{Service, bind_listener};
use orbital_protocol::*;
use std::net::SocketAddr;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::timeout;

fn create_revocation(center: &TestCenter, id: PrincipalId) -> Vec<Entry> {
    vec![Entry::Governance(Box::new(center.fleet.sign_governance(0, vec![GovernanceAction::RevokePrincipal { id }])))]
}

async fn wait_until_refused(center: &TestCenter, client: PrincipalId) {
    for number in NUMBERS {
        wait_until("the validator refuses the key", async || center.try_connect(client, number).await.is_none()).await;
    }
}

/// While `is_blocking` is set, the proxy accepts no connection, and those that are open lose all further answers.
async fn run_proxy(listener: TcpListener, validator: SocketAddr, mut is_blocking: watch::Receiver<bool>) {
    while let Ok((mut client, _)) = listener.accept().await {
        if is_blocking.wait_for(|value| !value).await.is_err() {
            return;
        }
        let mut is_blocking = is_blocking.clone();
        tokio::spawn(async move {
            let mut server = TcpStream::connect(validator).await?;
            tokio::select! {
                biased;
                _ = is_blocking.wait_for(|value| *value) => {}
                result = tokio::io::copy_bidirectional(&mut client, &mut server) => return result.map(drop),
            }
            tokio::io::copy(&mut client, &mut server).await.map(drop)
        });
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn return_lost_receipt_to_key_that_has_revoked_itself() {
    let center = TestCenter::start_processes().await;
    let is_blocking = watch::Sender::new(false);
    let mut addresses = Vec::new();
    for number in NUMBERS {
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        addresses.push(ValidatorAddress { center: CENTER, number: ValidatorId(number), address });
        tokio::spawn(run_proxy(listener, center.read_config(number).listen, is_blocking.subscribe()));
    }
    let session = Session::new(&center.fleet.genesis, SessionOptions::new(addresses, Vec::new()));
    let client = session.create_client(center.get_secret_keys(KeyOwner::Principal(FleetSpec::FIRST_OPERATOR)));
    let submitter = client.open_submitter(CENTER);
    timeout(TIMEOUT, submitter.wait_until_connected()).await.unwrap();

    is_blocking.send_replace(true);
    let revocation = submitter.submit_entries(create_revocation(&center, FleetSpec::FIRST_OPERATOR));
    wait_until_refused(&center, FleetSpec::FIRST_OPERATOR).await;
    is_blocking.send_replace(false);
    assert_eq!(timeout(TIMEOUT, revocation).await.unwrap().unwrap().first_index, 0);
    let action = vec![Entry::OperatorAction { bytes: vec![1] }];
    let error = timeout(TIMEOUT, submitter.submit_entries(action)).await.unwrap().unwrap_err();
    assert!(matches!(error, ClientError::UnknownResult { .. } | ClientError::Refused(_)), "{error}");
    assert!(error.to_string().contains("revoked"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn let_revoked_key_neither_read_nor_log() {
    let center = TestCenter::start_processes().await;
    let logged = center.sign_submission(LOG, CLIENTS[0], 0, 1, 0);
    assert_eq!(center.connect_client(CLIENTS[0], 1).await.submit_signed(&logged).await, Ok(0));
    let submitter = center.create_client(FleetSpec::FIRST_OPERATOR, NUMBERS).open_submitter(CENTER);
    submitter.submit_entries(create_revocation(&center, CLIENTS[0])).await.unwrap();
    wait_until_refused(&center, CLIENTS[0]).await;

    let mut connection = center.try_connect_service(CLIENTS[0], 2, Service::Receipts).await.unwrap();
    assert_eq!(connection.submit_signed(&logged).await, Ok(0));
    let result = connection.submit_signed(&center.sign_submission(LOG, CLIENTS[0], 1, 1, 0)).await;
    assert!(matches!(result, Err(Refusal::Invalid(_))), "{result:?}");
    let request = Request::GetEntry { log: LOG, index: 0, leaf_hash: None };
    connection.send_message(ClientMessage::Request { id: 1, request }).await;
    assert!(timeout(TIMEOUT, connection.0.reader.read_frame()).await.unwrap().is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keep_revocation_of_another_center_through_restart() {
    let mut center = TestCenter::start_processes().await;
    let mut gateway = TestGateway::start(&center);
    let revocation = center.fleet.sign_governance(0, vec![GovernanceAction::RevokePrincipal { id: CLIENTS[0] }]);
    gateway.revocations.send_replace(vec![revocation.clone()]);
    wait_until_refused(&center, CLIENTS[0]).await;

    NUMBERS.for_each(|number| center.supervisor.stop_process(get_process_id(number), TIMEOUT));
    gateway.revocations.send_replace(Vec::new());
    while gateway.operations.try_recv().is_ok() {}
    center.start_process(1);
    center.connect_client(CLIENTS[1], 1).await;
    assert!(center.try_connect(CLIENTS[0], 1).await.is_none(), "validator 1 accepts the revoked key");
    assert_eq!(timeout(TIMEOUT, gateway.operations.recv()).await.unwrap(), Some(revocation));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keep_revocation_of_another_center_through_a_restore() {
    let mut center = TestCenter::create();
    let [archive_path, backup_path] = ["archive", "backup"].map(|name| center.cluster.get_directory().join(name));
    initialize_archive(&archive_path);
    let archive = ArchiveConfig { location: archive_path.clone(), retained_bytes: 0 };
    let config_path = center.cluster.get_config_path(get_process_id(1));
    ValidatorConfig::update_file(&config_path, |config| config.archive = Some(archive)).unwrap();
    let data_path = get_data_path(&center, 1);
    let signed = center.sign_submission(LOG, CLIENTS[1], 0, 1, 0);
    let record = orbital_storage::LogRecord { first_index: 0, time: MissionTime::ZERO, signed };
    let head = center.fleet.clone().finalize_log(&center.head.clone(), &replace_log(&mut center, 1, &[record]), LOG);
    orbital_validator::write_stored_head(&data_path, LOG, head.clone()).unwrap();
    let revocation = center.fleet.sign_governance(0, vec![GovernanceAction::RevokePrincipal { id: CLIENTS[0] }]);
    let store = orbital_validator::open_revocation_store(&orbital_storage::Directory::open(&data_path).unwrap());
    store.unwrap().update_store(&[revocation], &head.state.registry).unwrap();
    center.start_process(1);
    wait_until("the revocation is archived", async || archive_path.join("epoch-0/revocations").exists()).await;
    run_store(&center, 1, "backup", backup_path.to_str().unwrap()).unwrap();
    center.kill_process(1);

    for (number, source) in [(2, archive_path), (3, backup_path)] {
        run_store(&center, number, "restore", source.to_str().unwrap()).unwrap();
        center.start_process(number);
        center.connect_client(CLIENTS[1], number).await;
        assert!(center.try_connect(CLIENTS[0], number).await.is_none(), "validator {number} accepts the revoked key");
        center.kill_process(number);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn report_no_revocation_that_a_power_loss_would_undo() {
    let mut center = TestCenter::create();
    let gateway = TestGateway::start(&center);
    let disk = orbital_faulty_disk::FaultyDisk::new(0);
    center.start_thread(1, &disk);
    (2..=7).for_each(|number| center.start_process(number));
    center.wait_until_ready(NUMBERS).await;
    let mut connection = center.connect_client(CLIENTS[0], 1).await;

    disk.set_free_bytes(Some(0));
    let revocation = center.fleet.sign_governance(0, vec![GovernanceAction::RevokePrincipal { id: CLIENTS[0] }]);
    gateway.revocations.send_replace(vec![revocation]);
    assert!(timeout(TIMEOUT, connection.0.reader.read_frame()).await.unwrap().is_err());
    let mut connection = center.try_connect(CLIENTS[0], 1).await.expect("the handshake reports the revocation");
    assert!(timeout(TIMEOUT, connection.0.reader.read_frame()).await.unwrap().is_err());
    let mut connection = center.try_connect_service(CLIENTS[0], 1, Service::Receipts).await.unwrap();
    let submission = center.sign_submission(LOG, CLIENTS[0], 0, 1, 0);
    let mut answer = std::pin::pin!(connection.submit_signed(&submission));
    let early_answer = timeout(std::time::Duration::from_millis(500), &mut answer).await;
    assert!(early_answer.is_err(), "{early_answer:?} precedes the write");

    disk.set_free_bytes(None);
    answer.await.unwrap_err();
    assert!(center.try_connect(CLIENTS[0], 1).await.is_none(), "validator 1 accepts the revoked key");
    disk.schedule_power_loss(0);
    let _power_loss = center.stop_thread(1);
    (2..=7).for_each(|number| center.kill_process(number));
    gateway.revocations.send_replace(Vec::new());
    disk.cycle_power();
    center.start_thread(1, &disk);
    center.connect_client(CLIENTS[1], 1).await;
    assert!(center.try_connect(CLIENTS[0], 1).await.is_none(), "validator 1 accepts the revoked key again");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn send_pending_operation_of_dead_center_from_its_mirror() {
    let mut center = TestCenter::start_with_mirror_center().await;
    start_mirror(&mut center, |_| {});
    let entries = create_revocation(&center, CLIENTS[0]);
    let submitter = center.create_client(FleetSpec::FIRST_OPERATOR, NUMBERS).open_submitter(CENTER);
    submitter.submit_entries(entries.clone()).await.unwrap();
    wait_for_mirrored_receipt(&center, 1).await;
    NUMBERS.for_each(|number| center.kill_process(number));

    let mut gateway = TestGateway::start_at(&center, MIRROR_CENTER);
    let operation = timeout(TIMEOUT, gateway.operations.recv()).await.expect("the mirror sends no operation").unwrap();
    assert_eq!(entries, [Entry::Governance(Box::new(operation))]);
}
