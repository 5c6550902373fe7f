//! What remains of a branch that has lost a fork.

use super::{archives::run_store, audit::*, center::*, gateway::TestGateway, maintenance::*};
use orbital_client::{ClientError, CommandStage};
use orbital_config::{ArchiveConfig, ConfigFile, ValidatorConfig};
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use orbital_storage::{LogRecord, archive::LogArchive, object_stores::open_object_store};
use std::{fs, os::unix::fs::FileExt};

fn sign_command_submission(center: &TestCenter, sequence: u64, nonce: u64) -> (CommandId, SignedSubmission) {
    let client = FleetSpec::FIRST_OPERATOR;
    let command =
        center.fleet.sign_command(TestFleet::create_order(NodeId(1), HOUSEKEEPING_APID, nonce.into()), &[client]);
    let id = command.order.compute_id();
    let entries = vec![Entry::Command(Box::new(command))];
    let submission = Submission { log: LOG, client, sequence, stream: Default::default(), entries };
    (id, submission.sign(&center.fleet.context, &*center.fleet.create_signer(KeyOwner::Principal(client))))
}

/// Commits two commands, and makes a branch with another one root-final. Returns that command, and then the two.
async fn roll_back_commands(center: &mut TestCenter, gateway: &TestGateway) -> [CommandId; 3] {
    let mut connection = center.connect_client(FleetSpec::FIRST_OPERATOR, 1).await;
    let [winner, first, second] =
        [(0, 0), (0, 1), (1, 2)].map(|(sequence, nonce)| sign_command_submission(center, sequence, nonce));
    for (_, signed) in [&first, &second] {
        connection.submit_signed(signed).await.unwrap();
    }
    for number in NUMBERS {
        wait_for_status(center, number, 1, None, Ok(EntryStatus::GroundFinal)).await;
    }
    let records = [LogRecord { first_index: 0, time: MissionTime::ZERO, signed: winner.1 }];
    let winning_log = replace_log(center, 1, &records);
    center.head = center.fleet.finalize_log(&center.head, &winning_log, LOG);
    let losing_checkpoint = Checkpoint { root: Hash::default(), ..winning_log.compute_checkpoint() };
    let [smaller, larger] = [losing_checkpoint, winning_log.compute_checkpoint()]
        .map(|checkpoint| CheckpointCertificate::Receipt(center.fleet.sign_receipt(checkpoint, 1..=5)));
    let evidence = ForkEvidence { smaller, larger, prefix: None };
    let context = &center.fleet.context;
    center.head = center.fleet.finalize_block(&center.head, |state| state.apply_evidence(context, &evidence).unwrap());
    let validators = center.fleet.fleet.create_validator_set(LOG, 7);
    gateway.finalize_governance(center, GovernanceAction::ReplaceValidators { center: CENTER, validators });
    let data_directory = center.cluster.get_data_directory(get_process_id(1));
    orbital_validator::write_stored_head(&data_directory, LOG, center.head.clone()).unwrap();
    center.start_process(1);
    for number in NUMBERS {
        wait_for_status(center, number, 0, None, Ok(EntryStatus::RootFinal)).await;
    }
    [winner.0, first.0, second.0]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn report_the_commands_of_a_losing_branch_as_orphaned() {
    let mut center = TestCenter::start_processes().await;
    let gateway = TestGateway::start(&center);
    let ids = roll_back_commands(&mut center, &gateway).await;
    let client = center.create_client(FleetSpec::AUDITOR, NUMBERS);
    let (reports, unread_logs) = client.list_command_reports(CENTER).await.unwrap();
    assert_eq!((reports.len(), unread_logs), (3, vec![]));
    for (id, is_orphaned) in ids.into_iter().zip([false, true, true]) {
        let report = client.get_command_report(CENTER, id).await.unwrap();
        let listed = reports.iter().find(|listed| listed.id == id).unwrap();
        assert_eq!([&report, listed].map(|report| report.stage == CommandStage::Orphaned), [is_orphaned; 2]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn find_a_command_of_a_losing_branch_through_another_center() {
    let mut center = TestCenter::start_with_mirror_center().await;
    let gateway = TestGateway::start(&center);
    let [_, id, _] = roll_back_commands(&mut center, &gateway).await;
    let client = center.create_client(FleetSpec::AUDITOR, NUMBERS);
    client.get_session().accept_head(center.head.clone()).unwrap();
    let report = client.get_command_report(NodeId(CENTER.0 + 1), id).await.unwrap();
    assert_eq!(report.stage, CommandStage::Orphaned);
}

/// The losing branch is the longer one, so only it has an entry 1.
async fn wait_for_losing_branch(center: &TestCenter, number: u8) {
    wait_for_status(center, number, 1, None, Ok(EntryStatus::Orphaned)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keep_a_losing_branch_through_new_disks_and_damage() {
    let mut center = TestCenter::start_processes().await;
    let gateway = TestGateway::start(&center);
    roll_back_commands(&mut center, &gateway).await;
    for number in NUMBERS {
        center.kill_process(number);
        center.cluster.wipe_data(get_process_id(number)).unwrap();
        let config_path = center.cluster.get_config_path(get_process_id(number));
        ValidatorConfig::update_file(&config_path, |config| config.mirror.min_free_bytes = 0).unwrap();
        center.start_process(number);
        wait_for_losing_branch(&center, number).await;
    }
    let path = get_log_path(&center, 4).join("records-1000-000000");
    let expected = fs::read(&path).unwrap()[50];
    fs::OpenOptions::new().write(true).open(&path).unwrap().write_all_at(&[!expected], 50).unwrap();
    wait_until("the byte is repaired", async || fs::read(&path).unwrap()[50] == expected).await;
    run_audit(&center, &[&get_data_path(&center, 4)]).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restore_a_losing_branch_from_an_archive_and_from_a_backup() {
    let mut center = TestCenter::create();
    let [archive_path, backup_path] = ["archive", "backup"].map(|name| center.cluster.get_directory().join(name));
    super::archives::initialize_archive(&archive_path);
    let archive = ArchiveConfig { location: archive_path.clone(), retained_bytes: 0 };
    let config_path = center.cluster.get_config_path(get_process_id(2));
    ValidatorConfig::update_file(&config_path, |config| config.archive = Some(archive)).unwrap();
    NUMBERS.for_each(|number| center.start_process(number));
    center.wait_until_ready(NUMBERS).await;
    let gateway = TestGateway::start(&center);
    roll_back_commands(&mut center, &gateway).await;
    let has_branch = |path: &std::path::Path| {
        let archive = LogArchive::new(open_object_store(path.to_str().unwrap()).unwrap(), 0);
        let has_anchor = archive.read_head().unwrap().is_some_and(|head| head.get_anchor().unwrap().size == 1);
        has_anchor && archive.read_branches().unwrap().iter().any(|branch| branch.receipt.checkpoint.size == 2)
    };
    wait_until("the branch is archived", async || has_branch(&archive_path)).await;
    let back_up_logs = || run_store(&center, 3, "backup", backup_path.to_str().unwrap()).is_ok();
    wait_until("the branch is backed up", async || back_up_logs() && has_branch(&backup_path)).await;

    NUMBERS.for_each(|number| center.kill_process(number));
    for (number, path) in [(2, archive_path), (3, backup_path)] {
        center.cluster.wipe_data(get_process_id(number)).unwrap();
        run_store(&center, number, "restore", path.to_str().unwrap()).unwrap();
        center.start_process(number);
        wait_for_losing_branch(&center, number).await;
        center.kill_process(number);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn report_an_epoch_as_incomplete_until_its_losing_branch_is_copied() {
    let mut center = TestCenter::start_processes().await;
    let gateway = TestGateway::start(&center);
    roll_back_commands(&mut center, &gateway).await;
    center.kill_process(4);
    center.cluster.wipe_data(get_process_id(4)).unwrap();
    for (min_free_bytes, is_incomplete) in [(1 << 60, true), (0, false)] {
        let config_path = center.cluster.get_config_path(get_process_id(4));
        ValidatorConfig::update_file(&config_path, |config| config.mirror.min_free_bytes = min_free_bytes).unwrap();
        center.start_process(4);
        wait_for_status(&center, 4, 0, None, Ok(EntryStatus::RootFinal)).await;
        center.wait_until_ready([4]).await;
        let has_expected_status = async || center.get_status(4).await.has_incomplete_epoch() == is_incomplete;
        wait_until("the status tells whether a branch is missing", has_expected_status).await;
        center.kill_process(4);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn report_a_forked_epoch_as_incomplete_until_every_source_has_listed_its_branches() {
    let mut center = TestCenter::start_processes().await;
    let gateway = TestGateway::start(&center);
    roll_back_commands(&mut center, &gateway).await;
    center.wait_until_ready(NUMBERS).await;
    // Validator 4 holds both sides of the fork. A third branch could be on validator 7 alone.
    center.kill_process(7);
    center.supervisor.stop_process(get_process_id(4), TIMEOUT);
    center.start_process(4);
    wait_for_losing_branch(&center, 4).await;
    center.wait_until_ready([4]).await;
    tokio::time::sleep(orbital_transfer::SURVEY_TIMEOUT).await;
    assert!(center.get_status(4).await.has_incomplete_epoch());
    center.start_process(7);
    wait_until("every source has answered", async || !center.get_status(4).await.has_incomplete_epoch()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn deny_nothing_that_an_unreachable_holder_of_a_branch_may_have() {
    let mut center = TestCenter::start_processes().await;
    let gateway = TestGateway::start(&center);
    roll_back_commands(&mut center, &gateway).await;
    center.wait_until_ready(NUMBERS).await;
    center.kill_process(7);
    let client = center.create_client(FleetSpec::AUDITOR, NUMBERS);
    client.get_session().accept_head(center.head.clone()).unwrap();
    let entry_error = client.get_entry(EntryLocation { log: LOG, index: 0 }, Some(Hash::default())).await.unwrap_err();
    let command_error = client.get_command_report(CENTER, Hash::default()).await.unwrap_err();
    assert!(
        matches!(entry_error, ClientError::Orphaned(_)) && command_error.is_retryable(),
        "{entry_error}; {command_error}"
    );
}
