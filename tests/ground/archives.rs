//! Retention, backup and restore. The archives are directories, or prefixes of `ORBITAL_TEST_S3_BUCKET` if it is set;
//! `tools/with_s3_server.sh` provides such a bucket.

use super::{audit::*, center::*, gateway::TestGateway, maintenance::*};
use orbital_config::{ArchiveConfig, ConfigFile, ValidatorConfig};
use orbital_protocol::*;
use orbital_storage::{Directory, EntryLog, LogOptions, LogRecord};
use serde_json::Value;
use std::fs;
use std::path::{Path, PathBuf};

fn create_location(center: &TestCenter) -> String {
    create_named_location(center, "archive")
}

pub fn create_named_location(center: &TestCenter, name: &str) -> String {
    if let Ok(bucket) = std::env::var("ORBITAL_TEST_S3_BUCKET") {
        return format!("s3://{bucket}/{}/{name}", center.fleet.context.genesis_hash);
    }
    let path = center.cluster.get_directory().join(name);
    initialize_archive(&path);
    path.to_str().unwrap().into()
}

pub fn initialize_archive(path: &Path) {
    let output = run_orbital(&[&"store", &"init", &path]);
    assert!(output.status.success(), "{output:?}");
}

fn get_config_path(center: &TestCenter, number: u8) -> PathBuf {
    center.cluster.get_config_path(get_process_id(number))
}

/// Returns the error message on a failure.
pub fn run_store(center: &TestCenter, number: u8, action: &str, location: &str) -> Result<(), String> {
    let flag = if action == "backup" { "--to" } else { "--from" };
    let output = run_orbital(&[&"store", &action, &"--config", &get_config_path(center, number), &flag, &location]);
    output.status.success().then_some(()).ok_or_else(|| String::from_utf8_lossy(&output.stderr).into_owned())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn serve_released_entries_and_restore_destroyed_center() {
    let mut center = TestCenter::start_processes().await;
    let mut gateway = TestGateway::start(&center);
    let records = commit_records(&center, 40, 4000).await;
    finalize_entries(&mut center, &mut gateway, 160_000).await;

    // Validator 1 gets an archive, and the same log in segments of 1 MiB.
    let location = create_location(&center);
    let data_path = get_data_path(&center, 1);
    center.kill_process(1);
    center.cluster.wipe_data(get_process_id(1)).unwrap();
    let options = LogOptions { segment_bytes: 1 << 20, ..LogOptions::default() };
    let mut log = EntryLog::open(&Directory::open(get_log_path(&center, 1)).unwrap(), LOG, options).unwrap();
    log.append_records(&records, &[], |_| true).unwrap();
    log.get_syncer().sync_log().unwrap();
    let archive = ArchiveConfig { location: location.clone().into(), retained_bytes: 1 << 20 };
    ValidatorConfig::update_file(&get_config_path(&center, 1), |config| config.archive = Some(archive)).unwrap();
    center.start_process(1);
    let has_segment = |number: u32| get_log_path(&center, 1).join(format!("records-0-{number:06}")).exists();
    wait_until("four segments are released", async || !(0..4).any(has_segment)).await;
    assert!(has_segment(4));
    for index in [0, 70_000, 159_999] {
        wait_for_status(&center, 1, index, None, Ok(EntryStatus::RootFinal)).await;
    }
    finalize_entries(&mut center, &mut gateway, 160_000).await;
    assert!(audit_source(&center, &[&data_path]).unwrap_err().contains("no archive is configured"));
    assert_eq!(audit_source(&center, &[&data_path, &"--archive", &location]).unwrap()["root_final_count"], 160_000);
    assert_eq!(audit_source(&center, &[&location]).unwrap()["finding"], Value::Null);
    assert_eq!(audit_source(&center, &[&location, &"--keys-from", &data_path]).unwrap()["finding"], Value::Null);
    let mut altered_records = records[..1].to_vec();
    altered_records[0].signed.submission.entries[37] = Entry::Telemetry { satellite: NodeId(1), digest: Hash([0; 32]) };
    replace_log(&mut center, 7, &altered_records);
    let altered_path = get_data_path(&center, 7);
    let report = audit_source(&center, &[&altered_path, &"--reference", &data_path, &"--reference-archive", &location]);
    assert_eq!(report.unwrap()["finding"]["indexes"]["start"], 37);

    // The archive loses a part whose records are released.
    center.kill_process(1);
    let objects = orbital_storage::object_stores::open_object_store(&location).unwrap();
    let read_part = || objects.read_object("epoch-0/records-00000000", None).unwrap();
    let expected_part = read_part();
    objects.write_object("epoch-0/records-00000000", Vec::new()).unwrap();
    center.start_process(1);
    wait_until("the part is repaired from the peers", async || read_part() == expected_part).await;
    assert!(center.get_status(1).await.scrub_error_count > 0);

    // Every disk and key of the center is lost. One new validator is restored, and the others fetch from it.
    let next_log = LogId { epoch: 1, ..LOG };
    for number in NUMBERS {
        center.kill_process(number);
        center.cluster.wipe_data(get_process_id(number)).unwrap();
        let key_path = center.read_config(number).node.key;
        fs::remove_file(&key_path).unwrap();
        let seed = center.fleet.fleet.derive_seed(KeyOwner::Validator(next_log, ValidatorId(number)));
        orbital_config::write_key_file(&key_path, &seed).unwrap();
    }
    let validators = center.fleet.fleet.create_validator_set(next_log, 7);
    gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: CENTER, validators });
    gateway.finalize_governance(&mut center, GovernanceAction::CloseEpoch { log: LOG });
    run_store(&center, 3, "restore", &location).unwrap();
    NUMBERS.for_each(|number| center.start_process(number));
    wait_for_status(&center, 6, 159_999, None, Ok(EntryStatus::RootFinal)).await;
    wait_until("the old log is complete", async || read_stored_records(&center, 6).as_ref() == Some(&records)).await;
    center.wait_until_ready(NUMBERS).await;
    let signed = center.sign_submission(next_log, CLIENTS[0], 0, 1, 0);
    assert_eq!(center.connect_client(CLIENTS[0], 6).await.submit_signed(&signed).await, Ok(0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn back_up_running_validator_and_restore_it() {
    let mut center = TestCenter::start_processes().await;
    let mut gateway = TestGateway::start(&center);
    let location = create_location(&center);
    commit_records(&center, 3, 100).await;
    finalize_entries(&mut center, &mut gateway, 300).await;
    run_store(&center, 2, "backup", &location).unwrap();
    commit_records(&center, 5, 100).await;
    finalize_entries(&mut center, &mut gateway, 500).await;
    run_store(&center, 2, "backup", &location).unwrap();
    let records = commit_records(&center, 8, 100).await;

    assert!(run_store(&center, 2, "restore", &location).unwrap_err().contains("locked by another process"));
    center.kill_process(2);
    assert!(run_store(&center, 2, "restore", &location).unwrap_err().contains("is not empty"));
    center.cluster.wipe_data(get_process_id(2)).unwrap();
    let objects = orbital_storage::object_stores::open_object_store(&location).unwrap();
    let name = "epoch-0/records-00000000";
    let part = objects.read_object(name, None).unwrap().unwrap();
    assert_eq!(objects.read_object(name, Some(1 << 20..2 << 20)).unwrap(), Some(Vec::new()));
    objects.write_object(name, part[..part.len() - 9].to_vec()).unwrap();
    assert!(run_store(&center, 2, "restore", &location).unwrap_err().contains("nothing was restored"));
    objects.write_object(name, part).unwrap();
    run_store(&center, 2, "restore", &location).unwrap();
    assert!(read_stored_records(&center, 2).unwrap() == records[..5]);

    center.start_process(2);
    wait_until("validator 2 has caught up", async || read_stored_records(&center, 2).as_ref() == Some(&records)).await;
    center.wait_until_ready([2]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refuse_unusable_archive_location() {
    let center = TestCenter::create();
    let archive = ArchiveConfig { location: "ftp://archive".into(), retained_bytes: 0 };
    ValidatorConfig::update_file(&get_config_path(&center, 1), |config| config.archive = Some(archive)).unwrap();
    let output = run_orbital(&[&"validator", &"--config", &get_config_path(&center, 1)]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("neither a directory"), "{output:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn back_up_ground_final_entries_and_write_damaged_objects_again() {
    let mut center = TestCenter::start_processes().await;
    let mut gateway = TestGateway::start(&center);
    let location = create_location(&center);
    commit_records(&center, 3, 100).await;
    finalize_entries(&mut center, &mut gateway, 300).await;
    let records = commit_records(&center, 5, 100).await;
    let back_up_entries = || {
        run_store(&center, 2, "backup", &location).unwrap();
        let report = audit_source(&center, &[&location]).unwrap();
        assert_eq!((&report["finding"], &report["root_final_count"]), (&Value::Null, &300.into()));
        report["entry_count"].clone()
    };
    wait_until("the validator has synced its log", async || back_up_entries() == 500).await;
    let objects = orbital_storage::object_stores::open_object_store(&location).unwrap();
    for name in ["records-00000000", "head", "tail", "owner", "governance"].map(|name| format!("epoch-0/{name}")) {
        objects.write_object(&name, vec![7; 20]).unwrap();
        assert_eq!(back_up_entries(), 500, "{name}");
        assert_ne!(objects.read_object(&name, None).unwrap(), Some(vec![7; 20]), "{name}");
    }

    center.kill_process(2);
    center.cluster.wipe_data(get_process_id(2)).unwrap();
    run_store(&center, 2, "restore", &location).unwrap();
    assert!(read_stored_records(&center, 2).unwrap() == records);
    let (_, receipts) = orbital_validator::read_stored_state(&get_data_path(&center, 2), LOG).unwrap().unwrap();
    assert_eq!(receipts[0].checkpoint.size, 500);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leave_old_segments_in_own_archive_during_restore() {
    let mut center = TestCenter::create();
    let signer = center.fleet.create_signer(KeyOwner::Principal(CLIENTS[0]));
    let entries = vec![Entry::OperatorAction { bytes: vec![7; 64_000] }; 4];
    let record_count = LogOptions::default().segment_bytes / 250_000;
    let records = Vec::from_iter((0..record_count).map(|sequence| {
        let submission =
            Submission { log: LOG, client: CLIENTS[0], sequence, stream: Default::default(), entries: entries.clone() };
        let signed = submission.sign(&center.fleet.context, &*signer);
        LogRecord { first_index: 4 * sequence, time: MissionTime::ZERO, signed }
    }));
    let reader = replace_log(&mut center, 1, &records);
    let data_path = get_data_path(&center, 1);
    orbital_validator::write_stored_head(&data_path, LOG, center.fleet.finalize_log(&center.head, &reader, LOG))
        .unwrap();
    let location = create_location(&center);
    run_store(&center, 1, "backup", &location).unwrap();

    center.cluster.wipe_data(get_process_id(1)).unwrap();
    let archive = ArchiveConfig { location: location.clone().into(), retained_bytes: 0 };
    ValidatorConfig::update_file(&get_config_path(&center, 1), |config| config.archive = Some(archive)).unwrap();
    let other_spelling = if location.contains("://") { location.clone() } else { format!("{location}/../archive") };
    run_store(&center, 1, "restore", &other_spelling).unwrap();
    assert!(!get_log_path(&center, 1).join("records-0-000000").exists());
    let report = audit_source(&center, &[&data_path, &"--archive", &location]).unwrap();
    assert_eq!(report["root_final_count"], 4 * record_count);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fetch_log_that_exceeds_the_disk_into_new_archive() {
    fetch_log_that_exceeds_the_disk(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn fetch_partly_lost_log_that_exceeds_the_disk_into_new_archive() {
    fetch_log_that_exceeds_the_disk(true).await;
}

async fn fetch_log_that_exceeds_the_disk(is_end_lost: bool) {
    let mut center = TestCenter::start_processes().await;
    let mut gateway = TestGateway::start(&center);
    center.kill_process(7);
    let submitter = center.create_client(CLIENTS[0], 1..=6).open_submitter(CENTER);
    for _ in 0..320 {
        submitter.submit_entries(vec![Entry::OperatorAction { bytes: vec![7; 64_000] }; 4]).await.unwrap();
    }
    gateway.finalize_anchors(&mut center, LOG, |state| state.get_size() == 1280).await;
    if is_end_lost {
        for number in 1..=6 {
            wait_for_status(&center, number, 1279, None, Ok(EntryStatus::RootFinal)).await;
        }
        let mut records = wait_for_value("the log is synced", async || {
            read_stored_records(&center, 1).filter(|records| records.len() == 320)
        })
        .await;
        let signed = center.sign_submission(LOG, CLIENTS[1], 0, 1, 0);
        records.push(LogRecord { first_index: 1280, time: records[319].time, signed });
        let lost_log = replace_log(&mut center, 7, &records);
        center.head = center.fleet.finalize_log(&center.head, &lost_log, LOG);
        let validators = center.fleet.fleet.create_validator_set(LOG, 7);
        let actions = vec![
            GovernanceAction::ReplaceValidators { center: CENTER, validators },
            GovernanceAction::CloseEpoch { log: LOG },
        ];
        let governance = center.fleet.sign_governance(0, actions);
        let context = &center.fleet.context;
        center.head =
            center.fleet.finalize_block(&center.head, |state| state.apply_governance(context, &governance).unwrap());
        gateway.heads.send_replace(center.head.clone());
    }

    // The log has 82 MB, and each write-ahead log takes 20 MiB of the disk.
    let disk = orbital_faulty_disk::FaultyDisk::new(0);
    let options = LogOptions { segment_bytes: 1 << 20, ..LogOptions::default() };
    let mut log = EntryLog::open(&disk.open_directory("/data/epoch-0/log"), LOG, options).unwrap();
    log.append_records(&[], b"segment_bytes is stored", |_| true).unwrap();
    log.get_syncer().sync_log().unwrap();
    disk.set_free_bytes(Some(if is_end_lost { 90 << 20 } else { 70 << 20 }));
    let archive = ArchiveConfig { location: create_location(&center).into(), retained_bytes: 0 };
    ValidatorConfig::update_file(&get_config_path(&center, 7), |config| config.archive = Some(archive)).unwrap();
    center.start_thread(7, &disk);
    center.wait_until_ready([7]).await;
    wait_for_status(&center, 7, 0, None, Ok(EntryStatus::RootFinal)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn archive_all_past_epochs_on_one_thread() {
    let mut center = TestCenter::start_processes().await;
    let mut gateway = TestGateway::start(&center);
    for epoch in 0..4 {
        let validators = center.fleet.fleet.create_validator_set(LOG, 7);
        gateway.finalize_governance(&mut center, GovernanceAction::ReplaceValidators { center: CENTER, validators });
        gateway
            .finalize_anchors(&mut center, LogId { epoch, ..LOG }, |state| state.status == EpochStatus::Closed)
            .await;
    }
    center.kill_process(1);
    let location = create_location(&center);
    let archive = ArchiveConfig { location: location.clone().into(), retained_bytes: 0 };
    ValidatorConfig::update_file(&get_config_path(&center, 1), |config| config.archive = Some(archive)).unwrap();
    center.start_process(1);
    let objects = orbital_storage::object_stores::open_object_store(&location).unwrap();
    let has_records = |epoch| objects.read_object(&format!("epoch-{epoch}/records-00000000"), None).unwrap().is_some();
    wait_until("each closed epoch is archived", async || (0..4).all(has_records)).await;
    let task_path = format!("/proc/{}/task", center.supervisor.get_pid(get_process_id(1)).unwrap());
    let count_archivers = || {
        let names =
            fs::read_dir(&task_path).unwrap().flatten().map(|task| fs::read_to_string(task.path().join("comm")));
        names.flatten().filter(|name| name == "archiver\n").count()
    };
    wait_until("the first three epochs share a thread", async || count_archivers() == 3).await;
}
