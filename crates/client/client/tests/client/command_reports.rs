//! Reports and lists of commands across centers.

use crate::mock::*;
use orbital_client::{ClientError, CommandRefusal, CommandStage, Refusal, Timeouts};
use orbital_fixtures::TestFleet;
use orbital_protocol::{codec::Statement, *};
use std::time::Duration;

const OTHER_LOG: LogId = LogId { center: OTHER_CENTER, epoch: 0 };
const APPROVER: PrincipalId = FleetSpec::SECOND_OPERATOR;
const EXECUTED: CommandStage = CommandStage::Reported(OutcomeKind::Executed);

fn log_burn(fleet: &MockFleet, log: LogId, nonce: u128, signers: &[PrincipalId]) -> CommandId {
    let command = FLEET.sign_command(TestFleet::create_order(NodeId(3), BURN_APID, nonce), signers);
    let id = command.order.compute_id();
    fleet.append_entries(log, 0, vec![Entry::Command(Box::new(command))]);
    id
}

fn log_execution(fleet: &MockFleet, log: LogId, command: CommandId) {
    let outcome =
        Outcome { command, center: CENTER, satellite: NodeId(3), kind: OutcomeKind::Executed, time: MissionTime(5) };
    let signed = outcome.sign(&FLEET.context, &create_keys(KeyOwner::Satellite(NodeId(3))));
    fleet.append_entries(log, 0, vec![Entry::Outcome(Box::new(signed))]);
}

#[tokio::test]
async fn find_outcome_and_former_approver_at_another_center() {
    let fleet = MockFleet::start_fleet();
    let id = PrincipalId(50);
    let mut head = FLEET.genesis.create_snapshot();
    let key = create_keys(KeyOwner::Principal(id)).get_ed25519_key();
    let principal = Principal { name: "deputy".into(), key, roles: vec![Role::Approver] };
    for action in [GovernanceAction::SetPrincipal { id, principal }, GovernanceAction::RevokePrincipal { id }] {
        let governance = FLEET.sign_governance(head.state.registry.governance_sequence, vec![action.clone()]);
        fleet.append_entries(OTHER_LOG, 0, vec![Entry::Governance(Box::new(governance))]);
        head = finalize_governance(&head, vec![action]);
    }
    let burn = log_burn(&fleet, LOG, 0, &[OPERATOR, id]);
    log_execution(&fleet, OTHER_LOG, burn);
    for center in [CENTER, OTHER_CENTER] {
        fleet.set_head(center, &head);
    }
    let (mut reports, _) = fleet.create_client(OPERATOR).list_command_reports(CENTER).await.unwrap();
    for center in [CENTER, OTHER_CENTER] {
        reports.push(fleet.create_client(OPERATOR).get_command_report(center, burn).await.unwrap());
    }
    assert_eq!(reports.len(), 3);
    for report in reports {
        assert_eq!((report.stage, report.is_authorized, report.signers[1].name.as_str()), (EXECUTED, true, "deputy"));
        assert!(report.is_registry_history_complete && report.unread_centers.is_empty());
    }
}

#[tokio::test]
async fn read_chain_that_confirms_outcome_under_replaced_key() {
    let fleet = MockFleet::start_fleet();
    let satellite = NodeId(3);
    let [old_keys, new_keys] = [satellite, NodeId(99)].map(KeyOwner::Satellite).map(create_keys);
    let action = GovernanceAction::SetSatellite { id: satellite, keys: new_keys.get_node_keys() };
    fleet.append_entries(LOG, 0, vec![Entry::Governance(Box::new(FLEET.sign_governance(0, vec![action.clone()])))]);
    let command = log_burn(&fleet, LOG, 0, &[OPERATOR, APPROVER]);
    let time = MissionTime::ZERO;
    let outcome = Outcome { command, center: CENTER, satellite, kind: OutcomeKind::Executed, time };
    let event = ChainEvent::Outcome { outcome, copy: None };
    let boot = BootId([0; 16]);
    let previous = Hash::default();
    let link = ChainLink { satellite, incarnation: 0, boot, sequence: 0, previous, final_count: 0, time, event };
    let event = ChainEvent::Heartbeat { oldest_incarnation: 0, oldest_sequence: 0 };
    let next_link = ChainLink { sequence: 1, previous: link.compute_hash(), event, ..link.clone() };
    fleet.append_entries(LOG, 0, vec![link.sign(&FLEET.context, &old_keys).into()]);
    let head = finalize_governance(&FLEET.genesis.create_snapshot(), vec![action]);
    for center in [CENTER, OTHER_CENTER] {
        fleet.set_head(center, &head);
    }
    let client = fleet.create_client(OPERATOR);
    client.refresh_head(CENTER).await.unwrap();
    assert_eq!(client.get_command_report(CENTER, command).await.unwrap().replaced_key_outcomes.len(), 1);

    fleet.append_entries(OTHER_LOG, 0, vec![next_link.sign(&FLEET.context, &new_keys).into()]);
    assert_eq!(client.get_command_report(CENTER, command).await.unwrap().stage, EXECUTED);
    assert_eq!(client.list_command_reports(CENTER).await.unwrap().0[0].stage, EXECUTED);
}

#[tokio::test]
async fn refuse_approval_after_cancellation_at_another_center() {
    let fleet = MockFleet::start_fleet();
    let operator = fleet.create_client(OPERATOR);
    let approver = fleet.create_client(APPROVER);
    let report = operator.get_command_report(CENTER, log_burn(&fleet, LOG, 0, &[OPERATOR])).await.unwrap();
    let (expected, _) = operator.open_submitter(OTHER_CENTER).cancel_command(&report, MissionTime(1)).await.unwrap();
    let result = approver.open_submitter(CENTER).approve_command(report.command).await;
    assert!(
        matches!(result, Err(ClientError::CommandRefused(CommandRefusal::CancellationRequested { cancellation, .. })) if cancellation == expected)
    );
    assert_eq!(fleet.list_entries(LOG).len(), 1);

    log_execution(&fleet, OTHER_LOG, expected);
    let report = approver.get_command_report(CENTER, report.id).await.unwrap();
    assert_eq!((report.stage, report.cancellations[0].stage), (CommandStage::Withdrawn, EXECUTED));
}

#[tokio::test]
async fn name_center_that_does_not_answer_and_keep_its_commands() {
    let fleet = MockFleet::start_fleet();
    let burn = log_burn(&fleet, LOG, 0, &[OPERATOR]);
    log_burn(&fleet, OTHER_LOG, 1, &[OPERATOR]);
    let client =
        fleet.create_client_with(OPERATOR, Timeouts { request: Duration::from_secs(5), ..Timeouts::default() });
    let follower = client.follow_commands();
    assert_eq!(follower.read_logs(Duration::MAX).await, []);

    let refuse_requests = change_results(|result| *result = Err(Refusal::NotReady));
    fleet.update_validators(OTHER_CENTER, 1..=7, |validator| validator.behavior = Some(refuse_requests.clone()));
    let (report, unread_logs) =
        tokio::join!(client.get_command_report(CENTER, burn), follower.read_logs(Duration::MAX));
    let reports = [follower.list_reports(None, &unread_logs).await, vec![report.unwrap()]].concat();
    assert_eq!(Vec::from_iter(reports.into_iter().map(|report| report.unread_centers)), [[OTHER_CENTER]; 3]);
}

#[tokio::test]
async fn follow_new_entries_anchors_and_closed_epochs() {
    let fleet = MockFleet::start_fleet();
    let client = fleet.create_client(OPERATOR);
    let follower = client.follow_commands();
    let list_stages = async |head: &RootSnapshot| {
        fleet.set_head(CENTER, head);
        client.refresh_head(CENTER).await.unwrap();
        assert_eq!(follower.read_logs(Duration::MAX).await, []);
        Vec::from_iter(follower.list_reports(Some(CENTER), &[]).await.iter().map(|report| report.stage))
    };
    let burn = log_burn(&fleet, LOG, 0, &[OPERATOR, APPROVER]);
    assert_eq!(list_stages(&FLEET.genesis.create_snapshot()).await, [CommandStage::AwaitingRoot]);
    let head = fleet.finalize_branch(0);
    log_burn(&fleet, LOG, 1, &[OPERATOR, APPROVER]);
    assert_eq!(list_stages(&head).await, [CommandStage::AwaitingUplink, CommandStage::AwaitingRoot]);
    log_execution(&fleet, OTHER_LOG, burn);
    let head = finalize_governance(&head, vec![GovernanceAction::CloseEpoch { log: LOG }]);
    assert_eq!(list_stages(&head).await, [EXECUTED, CommandStage::Orphaned]);
}

#[tokio::test]
async fn report_orphaned_command_of_log_that_cannot_be_read_again() {
    let fleet = MockFleet::start_fleet();
    log_burn(&fleet, LOG, 0, &[OPERATOR]);
    let client = fleet.create_client(OPERATOR);
    let follower = client.follow_commands();
    assert_eq!(follower.read_logs(Duration::MAX).await, []);
    fleet.set_behavior(1..=7, change_results(|result| *result = Err(Refusal::Unavailable)));
    let head = finalize_governance(&FLEET.genesis.create_snapshot(), vec![GovernanceAction::CloseEpoch { log: LOG }]);
    client.get_session().accept_head(head).unwrap();
    let unread_logs = follower.read_logs(Duration::MAX).await;
    assert_eq!(follower.list_reports(None, &unread_logs).await[0].stage, CommandStage::Orphaned);
}

#[tokio::test]
async fn report_list_as_incomplete_while_tail_is_undecided() {
    let fleet = MockFleet::start_fleet();
    log_burn(&fleet, LOG, 0, &[OPERATOR, APPROVER]);
    let tail = fleet.lock_world().logs.remove(&(LOG, 0)).unwrap();
    fleet.set_head(CENTER, &FLEET.close_disputed_log(&FLEET.genesis.create_snapshot(), &tail, LOG));
    let (reports, unread_logs) = fleet.create_client(OPERATOR).list_command_reports(CENTER).await.unwrap();
    assert_eq!((reports.len(), unread_logs), (0, vec![LOG]));
}
