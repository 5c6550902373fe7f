//! One validator of a second center as the mirror of the test's center, and logs whose end is lost.

use super::{audit::*, center::*, epochs::*, gateway::TestGateway, load::*, maintenance::*};
use orbital_client::{ClientError, EntryLocation, Refusal, Session, SessionOptions};
use orbital_cluster::ProcessId;
use orbital_config::{ArchiveConfig, ConfigFile, ValidatorAddress, ValidatorConfig};
use orbital_net::{Endpoint, Service};
use orbital_protocol::*;
use orbital_storage::{Directory, EntryLog, LogOptions, LogRecord};
use orbital_transfer::{LogRequest, LogResponse, LogSummary};
use orbital_validator::{get_log_directory, get_mirror_directory};
use std::{fs, path::PathBuf};

pub const MIRROR_CENTER: NodeId = NodeId(1002);
pub const MIRROR: ProcessId = ProcessId::Validator { center: MIRROR_CENTER, number: ValidatorId(1) };

pub fn start_mirror(center: &mut TestCenter, configure: impl FnOnce(&mut ValidatorConfig)) {
    ValidatorConfig::update_file(&center.cluster.get_config_path(MIRROR), |config| {
        config.mirror.min_free_bytes = 0;
        configure(config);
    })
    .unwrap();
    center.supervisor.start_process(MIRROR).unwrap();
}

fn get_mirror_log_path(center: &TestCenter, log: LogId) -> PathBuf {
    get_log_directory(&get_mirror_directory(&center.cluster.get_data_directory(MIRROR), CENTER), log)
}

pub async fn wait_for_mirrored_records(center: &TestCenter, log: LogId, expected: &[LogRecord]) {
    let path = get_mirror_log_path(center, log);
    wait_until("the mirror has stored the records", async || read_log_records(&path).as_deref() == Some(expected))
        .await;
}

pub async fn wait_for_mirrored_receipt(center: &TestCenter, size: u64) {
    let address = center.cluster.get_address(MIRROR).unwrap();
    let validators = vec![ValidatorAddress { center: MIRROR_CENTER, number: ValidatorId(1), address }];
    let session = Session::new(&center.fleet.genesis, SessionOptions::new(validators, Vec::new()));
    let client = session.create_client(center.get_secret_keys(KeyOwner::Principal(FleetSpec::AUDITOR)));
    wait_until("the mirror holds the receipt", async || {
        let statuses = client.get_validator_statuses(MIRROR_CENTER, TIMEOUT).await.unwrap();
        let mut copies = statuses.into_iter().flat_map(|(_, status)| status).flat_map(|status| status.mirrors);
        copies.any(|copy| copy.log == LOG && copy.size == size)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn mirror_both_epochs_through_kills_and_a_change_of_validators() {
    let mut center = TestCenter::start_with_mirror_center().await;
    let mut gateway = TestGateway::start(&center);
    let load = Load::start(&center, create_digests);
    for _ in 0..2 {
        start_mirror(&mut center, |_| {});
        let path = get_mirror_log_path(&center, LOG);
        let record_count = read_log_records(&path).map(|records| records.len());
        wait_until("the mirror grows", async || read_log_records(&path).map(|records| records.len()) > record_count)
            .await;
        center.supervisor.kill_process(MIRROR);
    }
    start_mirror(&mut center, |_| {});
    let validators = center.fleet.fleet.create_validator_set(LOG, 7);
    gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: CENTER, validators });
    gateway.finalize_anchors(&mut center, LOG, |state| state.status == EpochStatus::Closed).await;
    load.wait_for_receipts(100).await;
    let end = check_history(&center, &load.finish_submissions().await).await;
    wait_until("validator 1 has every entry", async || center.get_status(1).await.size == end.index).await;
    center.supervisor.stop_process(get_process_id(1), TIMEOUT);
    for log in [LOG, LogId { epoch: 1, ..LOG }] {
        let records = read_log_records(&get_log_directory(&get_data_path(&center, 1), log)).unwrap();
        wait_for_mirrored_records(&center, log, &records).await;
    }
}

/// Logs 300 entries, and kills the mirror at its first summary for which `is_reported` holds.
async fn kill_mirror_after_summary(is_reported: impl Fn(&LogSummary) -> bool) -> TestCenter {
    let mut center = TestCenter::start_with_mirror_center().await;
    let _gateway = TestGateway::start(&center);
    start_mirror(&mut center, |_| {});
    let address = center.cluster.get_address(MIRROR).unwrap();
    let keys = center.get_secret_keys(KeyOwner::Validator(LOG, ValidatorId(2)));
    let endpoint = Endpoint::new(&keys, center.fleet.context.genesis_hash);
    let request_summary = async || {
        let mut connection = endpoint.connect_address(address, None, Service::CatchUp).await.ok()?;
        connection.writer.write_message(&(LOG, LogRequest::Summary)).await.ok()?;
        let LogResponse::Summary(summary) = connection.reader.read_message().await.ok()? else { return None };
        Some(summary)
    };
    let records = commit_records(&center, 3, 100).await;
    let reports_entries = async || request_summary().await.is_some_and(|summary| is_reported(&summary));
    wait_until("the mirror reports the entries", reports_entries).await;
    center.supervisor.kill_process(MIRROR);
    assert!(read_log_records(&get_mirror_log_path(&center, LOG)) == Some(records));
    center
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sync_a_mirror_before_it_reports_its_size_to_the_center() {
    kill_mirror_after_summary(|summary| summary.size == 300).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn store_a_receipt_before_a_mirror_reports_it_to_the_center() {
    let is_last_receipt = |receipt: &Receipt| receipt.checkpoint.size == 300;
    let center = kill_mirror_after_summary(|summary| summary.receipt.as_deref().is_some_and(is_last_receipt)).await;
    let directory = get_mirror_directory(&center.cluster.get_data_directory(MIRROR), CENTER);
    let state = orbital_validator::read_stored_state(&directory, LOG).unwrap();
    assert!(state.is_some_and(|(_, receipts)| receipts.iter().any(is_last_receipt)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn mirror_the_certified_branch_in_place_of_records_without_a_receipt() {
    let mut center = TestCenter::start_with_mirror_center().await;
    let records = commit_records(&center, 3, 100).await;
    let mut other_records = records[..2].to_vec();
    other_records[1].signed = center.sign_submission(LOG, CLIENTS[0], 1, 150, 1);
    let path = get_mirror_log_path(&center, LOG);
    let mut log = EntryLog::open(&Directory::open(&path).unwrap(), LOG, LogOptions::default()).unwrap();
    log.append_records(&other_records, &[], |_| true).unwrap();
    log.get_syncer().sync_log().unwrap();
    drop(log);
    start_mirror(&mut center, |_| {});
    wait_for_mirrored_receipt(&center, 300).await;
    wait_for_mirrored_records(&center, LOG, &records).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pause_on_low_disk_and_then_archive_release_and_repair_the_mirror() {
    let mut center = TestCenter::start_with_mirror_center().await;
    let mut gateway = TestGateway::start(&center);
    let records = commit_records(&center, 40, 4000).await;
    finalize_entries(&mut center, &mut gateway, 160_000).await;
    let path = get_mirror_log_path(&center, LOG);
    let options = LogOptions { segment_bytes: 1 << 20, ..LogOptions::default() };
    let mut log = EntryLog::open(&Directory::open(&path).unwrap(), LOG, options).unwrap();
    log.append_records(&records[..1], &[], |_| true).unwrap();
    log.get_syncer().sync_log().unwrap();

    start_mirror(&mut center, |config| config.mirror.min_free_bytes = 1 << 60);
    wait_until("the mirror pauses", async || center.supervisor.read_log_tail(MIRROR).contains("mirror.min_free_bytes"))
        .await;
    center.supervisor.stop_process(MIRROR, TIMEOUT);
    assert_eq!(read_log_records(&path).unwrap().len(), 1);

    let location = center.cluster.get_directory().join("archive");
    super::archives::initialize_archive(&location);
    let archive = ArchiveConfig { location: location.clone(), retained_bytes: 1 << 20 };
    start_mirror(&mut center, |config| config.archive = Some(archive));
    let get_segment_path = |number: u32| path.join(format!("records-0-{number:06}"));
    let is_released = async || get_segment_path(4).exists() && !(0..4).any(|number| get_segment_path(number).exists());
    wait_until("four segments are released", is_released).await;
    let report = audit_source(&center, &[&get_mirror_directory(&location, CENTER)]).unwrap();
    assert_eq!(report["root_final_count"], 160_000);

    let intact = fs::read(get_segment_path(4)).unwrap();
    let segment = fs::OpenOptions::new().write(true).open(get_segment_path(4)).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&segment, b"corrupt", 500_000).unwrap();
    wait_until("the segment is repaired", async || fs::read(get_segment_path(4)).unwrap() == intact).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fetch_and_serve_the_surviving_part_of_an_epoch_whose_author_is_revoked() {
    let mut center = TestCenter::start_processes().await;
    let mut gateway = TestGateway::start(&center);
    let surviving = commit_records(&center, 3, 100).await;
    finalize_entries(&mut center, &mut gateway, 300).await;
    let older_head = center.head.clone();
    commit_records(&center, 5, 100).await;
    finalize_entries(&mut center, &mut gateway, 500).await;

    NUMBERS.for_each(|number| drop(replace_log(&mut center, number, if number == 3 { &surviving } else { &[] })));
    orbital_validator::write_matching_head(&get_data_path(&center, 3), LOG, &older_head).unwrap();
    let next_log = LogId { epoch: 1, ..LOG };
    let validators = center.fleet.fleet.create_validator_set(next_log, 7);
    gateway.finalize_governance(&mut center, GovernanceAction::RevokePrincipal { id: CLIENTS[0] });
    gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: CENTER, validators });
    gateway.finalize_governance(&mut center, GovernanceAction::CloseEpoch { log: LOG });
    NUMBERS.for_each(|number| restart_with_key_of(&mut center, next_log, number));
    for number in NUMBERS {
        wait_for_status(&center, number, 299, None, Ok(EntryStatus::RootFinal)).await;
    }
    let client = center.create_client(FleetSpec::AUDITOR, NUMBERS);
    let start = EntryLocation { log: LOG, index: 0 };
    let lost = EntryLocation { index: 300, ..start };
    assert!(matches!(client.read_entries(lost, 1).await, Err(ClientError::Refused(Refusal::Unavailable))));
    assert!(matches!(client.list_control_entries(start).await, Err(ClientError::Refused(Refusal::Unavailable))));

    // A peer of the restored validator serves the entries after a restart, alone.
    center.supervisor.stop_process(get_process_id(6), TIMEOUT);
    NUMBERS.for_each(|number| center.kill_process(number));
    center.start_process(6);
    center.get_status(6).await;
    let batch = client.read_entries(start, 1000).await.unwrap();
    assert_eq!((batch.leaves.len(), batch.root_final_size), (300, 300));
    assert!(read_stored_records(&center, 6) == Some(surviving));
}
