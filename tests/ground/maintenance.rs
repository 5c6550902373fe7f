//! Scrubbing, repair and fork resolution in running validator processes.

use super::{center::*, gateway::TestGateway, load::*, mirrors::*};
use orbital_client::EntryLocation;
use orbital_net::ledger::{Refusal, Request, Response};
use orbital_net::{Endpoint, Service};
use orbital_protocol::*;
use orbital_storage::{Directory, EntryLog, LogOptions, LogReader, LogRecord};
use orbital_transfer::{ChunkRequest, LogRequest, LogResponse};
use std::{
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

pub fn get_log_path(center: &TestCenter, number: u8) -> PathBuf {
    orbital_validator::get_log_directory(&center.cluster.get_data_directory(get_process_id(number)), LOG)
}

/// Returns the synced records of a validator, or `None` if it has none or any is corrupt.
pub fn read_stored_records(center: &TestCenter, number: u8) -> Option<Vec<LogRecord>> {
    read_log_records(&get_log_path(center, number))
}

pub fn read_log_records(log_path: &Path) -> Option<Vec<LogRecord>> {
    let reader = LogReader::open_read_only(&Directory::open(log_path).ok()?).ok()??;
    let records = reader.read_records(0, usize::MAX).ok()?;
    (records.last()?.get_indexes().end == reader.get_size()).then_some(records)
}

/// Returns the verified status of an entry at one validator.
async fn get_entry_status(
    center: &TestCenter,
    number: u8,
    index: u64,
    leaf: Option<Leaf>,
) -> Result<EntryStatus, Refusal> {
    let request = Request::GetEntry { log: LOG, index, leaf_hash: leaf.map(|leaf| leaf.compute_hash()) };
    match center.connect_client(FleetSpec::AUDITOR, number).await.send_request(request).await? {
        Response::Entry(proof) => Ok(proof.verify(&center.fleet.create_verifier()).unwrap().status),
        response => panic!("expected an entry, got {response:?}"),
    }
}

pub async fn wait_for_status(
    center: &TestCenter,
    number: u8,
    index: u64,
    leaf: Option<Leaf>,
    expected: Result<EntryStatus, Refusal>,
) {
    let description = format!("entry {index} is {expected:?} at validator {number}");
    wait_until(&description, async || get_entry_status(center, number, index, leaf.clone()).await == expected).await;
}

/// Commits `submission_count` submissions of `entry_count` entries, and returns them once every validator has synced them.
pub async fn commit_records(center: &TestCenter, submission_count: u64, entry_count: u32) -> Vec<LogRecord> {
    let mut connection = center.connect_client(CLIENTS[0], 1).await;
    for sequence in 0..submission_count {
        connection.submit_signed(&center.sign_submission(LOG, CLIENTS[0], sequence, entry_count, 0)).await.unwrap();
    }
    for number in NUMBERS {
        let is_synced = async || {
            read_stored_records(center, number).is_some_and(|records| records.len() as u64 == submission_count)
        };
        wait_until("the log is synced", is_synced).await;
    }
    read_stored_records(center, 1).unwrap()
}

/// Replaces the data of a validator with `records`, and returns a reader of them.
pub fn replace_log(center: &mut TestCenter, number: u8, records: &[LogRecord]) -> LogReader {
    center.kill_process(number);
    center.cluster.wipe_data(get_process_id(number)).unwrap();
    let directory = Directory::open(get_log_path(center, number)).unwrap();
    let mut log = EntryLog::open(&directory, LOG, LogOptions::default()).unwrap();
    log.append_records(records, &[], |_| true).unwrap();
    log.get_syncer().sync_log().unwrap();
    log.get_reader()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repair_flipped_bits_in_every_file_under_load() {
    let center = TestCenter::start_processes().await;
    let load = Load::start(
        &center,
        |number| if number % 50 == 0 { create_large_entry(number) } else { create_digests(number) },
    );
    let expected_records = wait_for_value("three spans are synced", async || {
        read_stored_records(&center, 4).filter(|records| codec::get_encoded_size(records) > 3 << 20)
    })
    .await;
    let mut flips = Vec::new();
    for (name, offset) in
        [("records", 100), ("records", 2_500_000), ("tree", 20), ("marks", 9), ("snapshots", 50), ("spans", 17)]
    {
        let path = get_log_path(&center, 4).join(format!("{name}-0-000000"));
        let file = fs::OpenOptions::new().read(true).write(true).open(&path).unwrap();
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[byte[0] ^ 4], offset).unwrap();
        flips.push((path, offset as usize, byte[0]));
    }
    for (path, offset, expected) in flips {
        wait_until(&format!("{path:?} is repaired"), async || fs::read(&path).unwrap()[offset] == expected).await;
    }
    assert!(read_stored_records(&center, 4).unwrap().starts_with(&expected_records));
    assert!(center.get_status(4).await.scrub_error_count > 0);
    assert_eq!(center.get_status(3).await.scrub_error_count, 0);
    check_all_validators(&center, load).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuse_corrupt_entry_until_a_peer_repairs_it_with_valid_signatures() {
    let mut center = TestCenter::start_processes().await;
    let mut gateway = TestGateway::start(&center);
    let records = commit_records(&center, 10, 1000).await;
    gateway.finalize_anchors(&mut center, LOG, |state| state.get_size() == 10_000).await;
    wait_for_status(&center, 4, 5, None, Ok(EntryStatus::RootFinal)).await;
    center.supervisor.stop_process(get_process_id(4), TIMEOUT);
    NUMBERS.for_each(|number| center.kill_process(number));
    let path = get_log_path(&center, 4).join("records-0-000000");
    fs::OpenOptions::new().write(true).open(path).unwrap().write_all_at(b"corrupt", 200).unwrap();

    // Every peer but one holds the right entries under false signatures.
    let mut forged = records.clone();
    forged[0].signed.signature.0[0] ^= 1;
    [1, 2, 3, 5, 6].into_iter().for_each(|number| drop(replace_log(&mut center, number, &forged)));
    center.start_process(4);
    assert!(matches!(get_entry_status(&center, 4, 5, None).await, Err(Refusal::StorageFailure(_))));
    center.kill_process(4);
    for number in [1, 2, 3, 5, 6, 7, 4] {
        center.start_process(number);
        center.get_status(number).await;
    }
    wait_for_status(&center, 4, 5, None, Ok(EntryStatus::RootFinal)).await;
    assert!(read_stored_records(&center, 4) == Some(records));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn set_losing_branch_aside_only_after_ruling_and_once_winner_is_available() {
    let mut center = TestCenter::start_with_mirror_center().await;
    start_mirror(&mut center, |_| {});
    let gateway = TestGateway::start(&center);
    let loser = commit_records(&center, 10, 1000).await;
    wait_for_status(&center, 7, 9_999, None, Ok(EntryStatus::GroundFinal)).await;
    wait_for_mirrored_records(&center, LOG, &loser).await;

    // The winner differs from index 3000 on, has 6000 entries, and exists only on validator 1, which is down.
    let mut winner = loser[..6].to_vec();
    for (record, sequence) in winner[3..].iter_mut().zip(3..) {
        record.signed = center.sign_submission(LOG, CLIENTS[0], sequence, 1000, 1);
    }
    let winning_log = replace_log(&mut center, 1, &winner);
    let [losing_leaf, winning_leaf] = [&loser, &winner].map(|records| records[4].create_leaf(4500));
    center.head = center.fleet.finalize_log(&center.head, &winning_log, LOG);
    gateway.heads.send_replace(center.head.clone());
    wait_for_status(&center, 7, 4500, None, Ok(EntryStatus::Contested)).await;

    // The winner is available but the epoch is still open: no validator may change branches. The mirror signs
    // nothing and does change, which shows that the winner could be fetched.
    center.start_process(1);
    wait_for_mirrored_records(&center, LOG, &winner).await;
    center.supervisor.kill_process(MIRROR);
    for number in 2..=7 {
        assert_eq!(center.get_status(number).await.size, 10_000);
        assert!(read_stored_records(&center, number).as_ref() == Some(&loser));
    }
    let client = center.create_client(FleetSpec::AUDITOR, NUMBERS);
    let location = EntryLocation { log: LOG, index: 4500 };
    let losing_hash = losing_leaf.as_ref().map(Leaf::compute_hash);
    let ruled = tokio::time::timeout(TIMEOUT, client.wait_until_ruled(location, losing_hash)).await.unwrap();
    assert_eq!(ruled.unwrap().entry.status, EntryStatus::Orphaned);
    center.kill_process(1);

    let losing_checkpoint = Checkpoint::read(&replace_log(&mut center, 2, &loser), LOG, 6000).unwrap();
    let [smaller, larger] = [losing_checkpoint, winning_log.compute_checkpoint()]
        .map(|checkpoint| CheckpointCertificate::Receipt(center.fleet.sign_receipt(checkpoint, 1..=5)));
    let evidence = ForkEvidence { smaller, larger, prefix: None };
    let context = &center.fleet.context;
    center.head = center.fleet.finalize_block(&center.head, |state| state.apply_evidence(context, &evidence).unwrap());
    gateway.heads.send_replace(center.head.clone());
    wait_for_status(&center, 7, 9_999, None, Ok(EntryStatus::Orphaned)).await;
    // The validator is not ready until it has asked every peer for the winner. It never serves the losing entry.
    let is_unavailable = async || match get_entry_status(&center, 7, 4500, None).await {
        Err(Refusal::NotReady) => false,
        Err(Refusal::Unavailable) => true,
        status => panic!("entry 4500 is {status:?}"),
    };
    wait_until("entry 4500 is unavailable", is_unavailable).await;
    let has_alert =
        async || center.supervisor.read_log_tail(get_process_id(7)).contains("anchored entries are unavailable");
    wait_until("validator 7 raises an alert", has_alert).await;

    // With the ruling, validator 1 runs no consensus.
    replace_log(&mut center, 1, &winner);
    orbital_validator::write_stored_head(
        &center.cluster.get_data_directory(get_process_id(1)),
        LOG,
        center.head.clone(),
    )
    .unwrap();
    center.start_process(1);
    center.cluster.wipe_data(get_process_id(2)).unwrap();
    center.start_process(2);
    for number in NUMBERS {
        wait_until("the winner is stored", async || read_stored_records(&center, number).as_ref() == Some(&winner))
            .await;
    }
    // The last checks run on a restarted validator without peers.
    NUMBERS.for_each(|number| center.kill_process(number));
    center.start_process(7);
    assert_eq!(get_entry_status(&center, 7, 10, None).await, Ok(EntryStatus::RootFinal));
    assert_eq!(get_entry_status(&center, 7, 4500, winning_leaf).await, Ok(EntryStatus::RootFinal));
    assert_eq!(get_entry_status(&center, 7, 4500, losing_leaf).await, Ok(EntryStatus::Orphaned));
    let client = center.create_client(FleetSpec::AUDITOR, [7]);
    let proven = client.wait_until_ruled(EntryLocation { log: LOG, index: 9_999 }, None).await.unwrap();
    assert_eq!(proven.entry.status, EntryStatus::Orphaned);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn serve_log_data_to_validators_only() {
    let center = TestCenter::start_processes().await;
    commit_records(&center, 1, 1).await;
    let connect_peer = async |owner| {
        let endpoint = Endpoint::new(&center.get_secret_keys(owner), center.fleet.context.genesis_hash);
        endpoint.connect_address(center.read_config(1).listen, None, Service::CatchUp).await
    };
    assert!(connect_peer(KeyOwner::Principal(CLIENTS[0])).await.is_err());
    let mut connection = connect_peer(KeyOwner::Validator(LOG, ValidatorId(2))).await.unwrap();
    for (epoch, is_available) in [(0, true), (1, false)] {
        let request = (LogId { epoch, ..LOG }, LogRequest::Records(ChunkRequest { from_index: 0, tree_size: 1 }));
        connection.writer.write_message(&request).await.unwrap();
        let response: LogResponse = connection.reader.read_message().await.unwrap();
        assert_eq!(response != LogResponse::Unavailable, is_available);
    }
}
