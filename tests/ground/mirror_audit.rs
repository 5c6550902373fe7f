//! The audit, backups and archives of a validator that mirrors another center.

use super::{audit::*, center::*, gateway::TestGateway, mirrors::*};
use orbital_config::ArchiveConfig;
use orbital_protocol::*;
use orbital_storage::{Directory, EntryLog, LogOptions, LogRecord, archive::LogArchive};
use orbital_validator::{get_log_directory, get_mirror_directory, write_stored_state};
use serde_json::json;
use std::{fs, os::unix::fs::FileExt, path::Path};

const OTHER_LOG: LogId = LogId { center: NodeId(1002), epoch: 0 };
const TEMPORARY_CLIENT: PrincipalId = PrincipalId(50);

/// Returns operations that add and revoke [`TEMPORARY_CLIENT`], so that neither genesis nor the head has its key.
fn sign_operations(center: &TestCenter) -> [SignedGovernance; 2] {
    let fleet = &center.fleet;
    let id = TEMPORARY_CLIENT;
    let key = fleet.create_signer(KeyOwner::Principal(id)).get_ed25519_key();
    let principal = Principal { name: "temporary".into(), key, roles: vec![Role::Submitter] };
    [
        fleet.sign_governance(0, vec![GovernanceAction::SetPrincipal { id, principal }]),
        fleet.sign_governance(1, vec![GovernanceAction::RevokePrincipal { id }]),
    ]
}

fn sign_governance_submission(center: &TestCenter, log: LogId) -> SignedSubmission {
    let entries = sign_operations(center).map(|operation| Entry::Governance(Box::new(operation))).into();
    let client = FleetSpec::FIRST_OPERATOR;
    let signer = center.fleet.create_signer(KeyOwner::Principal(client));
    Submission { log, client, sequence: 0, stream: Default::default(), entries }.sign(&center.fleet.context, &*signer)
}

/// Writes a log of one ground-final submission, under a head at which both operations have taken effect.
fn write_log(center: &TestCenter, data_directory: &Path, signed: SignedSubmission) {
    let fleet = &center.fleet;
    let log_id = signed.submission.log;
    let directory = Directory::open(get_log_directory(data_directory, log_id)).unwrap();
    let mut log = EntryLog::open(&directory, log_id, LogOptions::default()).unwrap();
    log.append_records(&[LogRecord { first_index: 0, time: MissionTime::ZERO, signed }], &[], |_| true).unwrap();
    log.get_syncer().sync_log().unwrap();
    let head = fleet.finalize_block(&center.head, |state| {
        sign_operations(center).iter().for_each(|operation| state.apply_governance(&fleet.context, operation).unwrap());
    });
    let receipt = fleet.sign_receipt(log.get_reader().compute_checkpoint(), 1..=5);
    write_stored_state(data_directory, log_id, head, Some(&receipt)).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn audit_full_mirrors_and_name_unaudited_directories() {
    let center = TestCenter::create_in_fleet(2);
    let source = get_data_path(&center, 1);
    let mirror = get_mirror_directory(&source, OTHER_LOG.center);
    write_log(&center, &source, center.sign_submission(LOG, CLIENTS[0], 0, 1, 0));
    write_log(&center, &mirror, center.sign_submission(OTHER_LOG, CLIENTS[0], 0, 1, 0));
    fs::create_dir(source.join("control")).unwrap();
    assert_eq!(run_audit(&center, &[&source]).unwrap()["is_intact"], true);

    let path = get_log_directory(&mirror, OTHER_LOG).join("records-0-000000");
    fs::OpenOptions::new().write(true).open(path).unwrap().write_all_at(b"edit", 50).unwrap();
    let report = run_audit(&center, &[&source]).unwrap();
    assert_eq!(report["is_intact"], false);
    assert_eq!(report["mirrored_logs"][0]["finding"]["cause"]["kind"], "checksum");
    assert_eq!(report["unaudited_directories"], json!([source.join("control")]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn audit_and_restore_with_keys_from_the_mirrored_center() {
    let center = TestCenter::create_in_fleet(2);
    let [first, second] = [1, 2].map(|number| get_data_path(&center, number));
    write_log(&center, &first, center.sign_submission(LOG, TEMPORARY_CLIENT, 0, 1, 0));
    write_log(&center, &get_mirror_directory(&first, OTHER_LOG.center), sign_governance_submission(&center, OTHER_LOG));
    let second_mirror = get_mirror_directory(&second, OTHER_LOG.center);
    write_log(&center, &second, sign_governance_submission(&center, LOG));
    write_log(&center, &second_mirror, center.sign_submission(OTHER_LOG, TEMPORARY_CLIENT, 0, 1, 0));
    for source in [&first, &second, &second_mirror] {
        let report = run_audit(&center, &[source]).unwrap();
        assert_eq!(report["is_intact"], true, "{report}");
    }
    let location = center.cluster.get_directory().join("backup");
    for (number, action, flag) in [(1, "backup", "--to"), (3, "restore", "--from")] {
        let config_path = center.cluster.get_config_path(get_process_id(number));
        let output = run_orbital(&[&"store", &action, &"--config", &config_path, &flag, &location]);
        assert!(output.status.success(), "{output:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn archive_governance_operations_of_the_mirrored_center() {
    let mut center = TestCenter::start_with_mirror_center().await;
    let _gateway = TestGateway::start(&center);
    let location = center.cluster.get_directory().join("archive");
    super::archives::initialize_archive(&location);
    let archive =
        LogArchive::new(orbital_storage::object_stores::open_object_store(location.to_str().unwrap()).unwrap(), 0);
    start_mirror(&mut center, |config| config.archive = Some(ArchiveConfig { location, retained_bytes: 1 << 20 }));
    let mut connection = center.connect_client(FleetSpec::FIRST_OPERATOR, 1).await;
    connection.submit_signed(&sign_governance_submission(&center, LOG)).await.unwrap();
    let read_operations = || archive.read_operations().unwrap().into_iter().map(|operation| operation.governance);
    wait_until("the archive has both operations", async || read_operations().eq(sign_operations(&center))).await;
}
