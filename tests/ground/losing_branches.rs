//! What remains of a branch that has lost a fork.

use super::{center::*, epochs::*, maintenance::*};
use orbital_client::CommandStage;
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use orbital_storage::LogRecord;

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
