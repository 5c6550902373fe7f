//! Validators that recover, without an operator, from faults of their own machines.

use super::{center::*, gateway::TestGateway, load::create_digests, maintenance::*};
use orbital_client::EntryLocation;
use orbital_config::{ConfigFile, ValidatorConfig};
use orbital_faulty_disk::FaultyDisk;
use orbital_net::{Endpoint, RemotePeer, Service};
use orbital_protocol::*;
use orbital_transfer::LogRequest;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn prove_acknowledged_entry_of_epoch_that_closed_during_power_loss() {
    let mut center = TestCenter::create();
    let disks = Vec::from_iter(NUMBERS.map(|number| FaultyDisk::new(number.into())));
    NUMBERS.zip(&disks).for_each(|(number, disk)| center.start_thread(number, disk));
    center.wait_until_ready(NUMBERS).await;
    let mut connection = center.connect_client(CLIENTS[0], 7).await;
    for sequence in 0..3 {
        let signed = center.sign_submission(LOG, CLIENTS[0], sequence, 1, 0);
        assert_eq!(connection.submit_signed(&signed).await, Ok(sequence));
    }
    disks.iter().for_each(|disk| disk.schedule_power_loss(0));
    NUMBERS.for_each(|number| drop(center.stop_thread(number)));

    let gateway = TestGateway::start(&center);
    gateway.finalize_governance(&mut center, GovernanceAction::CloseEpoch { log: LOG });
    let validators = center.fleet.fleet.create_validator_set(LOG, 7);
    gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: CENTER, validators });
    for (number, disk) in NUMBERS.zip(&disks) {
        disk.cycle_power_with(0.0);
        center.start_thread(number, disk);
    }
    for number in NUMBERS {
        wait_until("the next epoch runs", async || center.get_status(number).await.log.epoch == 1).await;
        let client = center.create_client(FleetSpec::AUDITOR, [number]);
        let read_entry = async || client.get_entry(EntryLocation { log: LOG, index: 2 }, None).await.ok();
        assert_eq!(wait_for_value("a proof", read_entry).await.entry.status, EntryStatus::Orphaned);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn open_next_epoch_once_full_disks_have_space() {
    let mut center = TestCenter::create();
    let disks = Vec::from_iter(NUMBERS.map(|number| FaultyDisk::new(number.into())));
    NUMBERS.zip(&disks).for_each(|(number, disk)| center.start_thread(number, disk));
    let gateway = TestGateway::start(&center);
    center.wait_until_ready(NUMBERS).await;
    disks[4..].iter().for_each(|disk| disk.set_free_bytes(Some(0)));
    let validators = center.fleet.fleet.create_validator_set(LOG, 7);
    gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: CENTER, validators });
    for number in NUMBERS {
        wait_until("the validator knows the next epoch", async || center.get_status(number).await.root_height == 1)
            .await;
    }
    // The last sync fails, and the exit status says so.
    assert!(center.stop_thread(7).unwrap_err().to_string().contains("no space left"));

    disks.iter().for_each(|disk| disk.set_free_bytes(None));
    let has_ready_epoch = async || {
        let status = center.get_status(6).await;
        status.log.epoch == 1 && status.is_ready
    };
    wait_until("validator 6 runs the next epoch", has_ready_epoch).await;
    let signed = center.sign_submission(LogId { epoch: 1, ..LOG }, CLIENTS[0], 0, 1, 0);
    assert_eq!(center.connect_client(CLIENTS[0], 6).await.submit_signed(&signed).await, Ok(0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn accept_original_process_after_its_copy_has_stopped() {
    let mut center = TestCenter::start_processes().await;
    let config_path = center.cluster.get_config_path(get_process_id(5));
    let set_address = |listen| ValidatorConfig::update_file(&config_path, |config| config.listen = listen).unwrap();
    let original_address = center.read_config(5).listen;
    set_address(center.cluster.get_address(orbital_cluster::ProcessId::Gateway(CENTER)).unwrap());
    center.start_thread(5, &FaultyDisk::new(5));
    set_address(original_address);
    let log_path = center.cluster.get_log_path(get_process_id(5));
    let count_notices = || std::fs::read_to_string(&log_path).unwrap().matches("newer process").count();
    wait_until("validators 6 and 7 prefer the copy", async || count_notices() >= 2).await;
    center.stop_thread(5).unwrap();

    (1..=2).for_each(|number| center.kill_process(number));
    let submitter = center.create_client(CLIENTS[0], 3..=7).open_submitter(CENTER);
    tokio::time::timeout(TIMEOUT, submitter.submit_entries(create_digests(0))).await.expect("a receipt").unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fetch_log_again_whose_manifest_is_beyond_repair() {
    let mut center = TestCenter::start_processes().await;
    let records = commit_records(&center, 3, 10).await;
    center.kill_process(4);
    let log_path = get_log_path(&center, 4);
    (0..3).for_each(|number| std::fs::write(log_path.join(format!("manifest.{number}")), "damaged").unwrap());
    center.start_process(4);
    center.wait_until_ready([4]).await;
    wait_until("the log is complete", async || read_stored_records(&center, 4).as_ref() == Some(&records)).await;
    assert!(log_path.with_file_name("damaged-log-1").join("records-0-000000").exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bound_transfer_connections_of_one_validator_key() {
    let mut center = TestCenter::create();
    center.start_process(1);
    center.get_status(1).await;
    let get_keys = |number| center.get_secret_keys(KeyOwner::Validator(LOG, ValidatorId(number)));
    let peer = RemotePeer { address: center.read_config(1).listen, key: get_keys(1).get_ed25519_key() };
    let request_summary = async |number| {
        let endpoint = Endpoint::new(&get_keys(number), center.fleet.context.genesis_hash);
        let mut connection = endpoint.connect_peer(&peer, Service::CatchUp).await.ok()?;
        connection.writer.write_message(&(LOG, LogRequest::Summary)).await.ok()?;
        connection.reader.read_frame().await.ok().map(|_| connection)
    };
    let mut connections = Vec::new();
    for _ in 0..200 {
        connections.extend(request_summary(2).await);
    }
    assert_eq!(connections.len(), 128);
    assert!(request_summary(3).await.is_some());
}
