//! Slow sources of a mirror, and the anchors of a center whose mirror is slow, dead or on another branch.

use super::{
    audit::run_orbital, center::*, connection::RawConnection, gateway::TestGateway, maintenance::*, mirrors::*,
};
use orbital_cluster::ProcessId;
use orbital_config::{ConfigFile, ValidatorConfig};
use orbital_net::ledger::{ClientMessage, Request, Response};
use orbital_net::{Connection, Endpoint, Service, bind_listener};
use orbital_protocol::*;
use orbital_storage::{Directory, LogReader, LogRecord};
use orbital_transfer::{LogRequest, LogResponse, LogSummary, serve_tree_request};
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

/// Replaces a validator with a server that answers each request for records with one record.
fn serve_short_chunks(center: &mut TestCenter, number: u8, chunk_count: Arc<AtomicU64>) {
    center.kill_process(number);
    let log = LogReader::open_read_only(&Directory::open(get_log_path(center, number)).unwrap()).unwrap().unwrap();
    let answer_request = move |request: LogRequest| match request {
        LogRequest::Summary => LogResponse::Summary(LogSummary { size: log.get_size(), ..LogSummary::default() }),
        LogRequest::Records(request) => {
            chunk_count.fetch_add(1, Ordering::Relaxed);
            LogResponse::Records(Box::new(request.read_limited_chunk(&log, 1).unwrap()))
        }
        request => serve_tree_request(&log, &request),
    };
    let serve_peer = move |Connection { mut reader, mut writer, .. }, ()| {
        let answer_request = answer_request.clone();
        async move {
            while let Ok((LOG, request)) = reader.read_message().await {
                let _closed = writer.write_message(&answer_request(request)).await;
            }
        }
    };
    let keys = center.get_secret_keys(KeyOwner::Validator(LOG, ValidatorId(number)));
    let listener = bind_listener(center.read_config(number).listen).unwrap();
    let authorize_peer = |_: &_, service| (service == Service::CatchUp).then_some(()).ok_or(String::new());
    let endpoint = Endpoint::new(&keys, center.fleet.context.genesis_hash);
    tokio::spawn(endpoint.serve_connections(listener, authorize_peer, serve_peer));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fetch_most_records_from_sources_that_send_whole_chunks() {
    let mut center = TestCenter::start_with_mirror_center().await;
    let records = commit_records(&center, 400, 1_000).await;
    let short_chunk_count = Arc::new(AtomicU64::new(0));
    (1..=2).for_each(|number| serve_short_chunks(&mut center, number, short_chunk_count.clone()));
    start_mirror(&mut center, |_| {});
    wait_for_mirrored_records(&center, LOG, &records).await;
    let short_chunk_count = short_chunk_count.load(Ordering::Relaxed);
    println!("{short_chunk_count} of 400 records came in short chunks");
    assert!((1..200).contains(&short_chunk_count));
}

/// Returns for how long the mirror has lacked a due anchor, and the anchored size.
async fn read_anchor_status(center: &TestCenter) -> (u64, u64) {
    let status = center.get_status(1).await;
    let mirror = status.mirrors.iter().find(|mirror| mirror.log == LOG).unwrap();
    (mirror.lag_ms.unwrap(), status.anchored_size)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn anchor_only_mirrored_entries_until_the_mirror_is_dead() {
    let mut center = TestCenter::start_with_mirror_center().await;
    let get_mirror_id = |number| ProcessId::Validator { center: MIRROR_CENTER, number: ValidatorId(number) };
    let mut connection = center.connect_client(CLIENTS[0], 1).await;
    (1..=2).for_each(|number| center.supervisor.start_process(get_mirror_id(number)).unwrap());
    connection.submit_signed(&center.sign_submission(LOG, CLIENTS[0], 0, 100, 0)).await.unwrap();
    wait_until("an anchor has waited for 1 s", async || read_anchor_status(&center).await.0 > 1_000).await;
    assert_eq!(read_anchor_status(&center).await.1, 0);
    (3..=5).for_each(|number| center.supervisor.start_process(get_mirror_id(number)).unwrap());
    wait_until("the mirrored entries are anchored", async || read_anchor_status(&center).await == (0, 100)).await;

    (1..=5).for_each(|number| center.supervisor.pause_process(get_mirror_id(number)).unwrap());
    connection.submit_signed(&center.sign_submission(LOG, CLIENTS[0], 1, 100, 0)).await.unwrap();
    wait_until("the center anchors without its mirror", async || read_anchor_status(&center).await.1 == 200).await;
    assert!(read_anchor_status(&center).await.0 > 10_000);
}

/// Stops the center, and leaves a longer branch without a receipt on validator 1. Returns the records of the mirror's
/// branch and of that one, and the reader of the latter.
async fn start_mirror_on_losing_branch() -> (TestCenter, [Vec<LogRecord>; 2], LogReader) {
    let mut center = TestCenter::start_with_mirror_center().await;
    start_mirror(&mut center, |_| {});
    let loser = commit_records(&center, 3, 100).await;
    wait_for_mirrored_receipt(&center, 300).await;

    NUMBERS.for_each(|number| center.kill_process(number));
    let mut winner = loser.clone();
    winner[2].signed = center.sign_submission(LOG, CLIENTS[0], 2, 200, 1);
    let winning_log = replace_log(&mut center, 1, &winner);
    (center, [loser, winner], winning_log)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn send_evidence_after_a_mirror_has_left_a_shorter_branch() {
    let (mut center, _, winning_log) = start_mirror_on_losing_branch().await;
    center.head = center.fleet.finalize_log(&center.head, &winning_log, LOG);
    let mut gateway = TestGateway::start(&center);
    gateway.finalize_governance(&mut center, GovernanceAction::CloseEpoch { log: LOG });
    orbital_validator::write_stored_head(
        &center.cluster.get_data_directory(get_process_id(1)),
        LOG,
        center.head.clone(),
    )
    .unwrap();
    // The only holder of the winner does not ask the mirror.
    let path = center.cluster.get_config_path(get_process_id(1));
    ValidatorConfig::update_file(&path, |config| config.mirror.validators.clear()).unwrap();
    center.start_process(1);
    let evidence = tokio::time::timeout(TIMEOUT, gateway.evidence.recv()).await.unwrap().unwrap();
    assert_eq!([&evidence.smaller, &evidence.larger].map(|certificate| certificate.get_checkpoint().size), [300, 400]);
}

/// Returns the verified status that the mirror proves for the first entry of `record`.
async fn read_mirrored_status(center: &TestCenter, record: &LogRecord) -> Option<EntryStatus> {
    let keys = center.get_secret_keys(KeyOwner::Principal(FleetSpec::AUDITOR));
    let endpoint = Endpoint::new(&keys, center.fleet.context.genesis_hash);
    let address = center.cluster.get_address(MIRROR).unwrap();
    let mut connection = RawConnection(endpoint.connect_address(address, None, Service::Ledger).await.ok()?);
    let index = record.first_index;
    let leaf_hash = record.create_leaf(index).map(|leaf| leaf.compute_hash());
    let request = Request::GetEntry { log: LOG, index, leaf_hash };
    connection.send_message(ClientMessage::MirrorRequest { id: 0, log: LOG, request }).await;
    let Response::Entry(proof) = connection.receive_response().await.ok()? else { return None };
    Some(proof.verify(&center.fleet.create_verifier()).unwrap().status)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn prove_losing_entry_at_a_mirror_while_the_winner_is_only_witnessed() {
    let (mut center, [loser, winner], winning_log) = start_mirror_on_losing_branch().await;
    let gateway = TestGateway::start(&center);
    let block = center.fleet.witness_log(&center.head, &winning_log, LOG);
    gateway.witnessed_anchors.send_replace(Vec::from_iter(block.get_anchor(LOG)));
    center.start_process(1);
    for (record, expected) in [(&loser[2], EntryStatus::Orphaned), (&winner[2], EntryStatus::RootFinal)] {
        let description = format!("the mirror proves an entry as {expected:?}");
        wait_until(&description, async || read_mirrored_status(&center, record).await == Some(expected)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn list_contested_entries_from_a_mirror_while_their_center_is_down() {
    let mut center = TestCenter::start_with_mirror_center().await;
    let get_mirror_id = |number| ProcessId::Validator { center: MIRROR_CENTER, number: ValidatorId(number) };
    let records = commit_records(&center, 2, 5).await;
    NUMBERS.for_each(|number| center.kill_process(number));
    let mut other_records = records.clone();
    other_records[1].signed = center.sign_submission(LOG, CLIENTS[0], 1, 5, 1);
    for (number, records) in [(1, records), (2, other_records)] {
        let checkpoint = replace_log(&mut center, number, &records).compute_checkpoint();
        let receipt = center.fleet.sign_receipt(checkpoint, 1..=5);
        let data_directory = center.cluster.get_data_directory(get_process_id(number));
        orbital_validator::write_stored_state(&data_directory, LOG, center.head.clone(), Some(&receipt)).unwrap();
        center.start_process(number);
    }
    for id in NUMBERS.map(get_mirror_id) {
        ValidatorConfig::update_file(&center.cluster.get_config_path(id), |config| config.mirror.min_free_bytes = 0)
            .unwrap();
        center.supervisor.start_process(id).unwrap();
        let has_evidence = async || center.supervisor.read_log_tail(id).contains("certified two branches");
        wait_until("the mirror has the evidence", has_evidence).await;
    }
    (1..=2).for_each(|number| center.kill_process(number));
    let profile = center.cluster.get_profile_path("auditor");
    let lists_contested_entry = async || {
        let output = run_orbital(&[&"log", &"--profile", &profile, &"--center", &"1001", &"--timeout", &"5s"]);
        String::from_utf8_lossy(&output.stdout).contains("contested")
    };
    wait_until("`log` lists a contested entry", lists_contested_entry).await;
}
