//! Reports and lists of commands across centers.

use crate::mock::*;
use orbital_client::{
    AwaitedEvent, Client, ClientError, CommandProgress, CommandRefusal, CommandStage, Estimate, Forecast, Refusal,
    Timeouts,
};
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_net::ledger::{ClientMessage, Request, Response, ServerMessage};
use orbital_protocol::{codec::Statement, *};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

const OTHER_LOG: LogId = LogId { center: OTHER_CENTER, epoch: 0 };
const APPROVER: PrincipalId = FleetSpec::SECOND_OPERATOR;
/// That of `TestFleet::create_order`.
const WINDOW_END: MissionTime = MissionTime(86_400_000);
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
async fn keep_unapproved_burn_open_while_hazard_table_is_pending_at_another_center() {
    let fleet = MockFleet::start_fleet();
    let burn = log_burn(&fleet, LOG, 0, &[OPERATOR]);
    let table = HazardTable { routine: vec![RoutineRule { apid: BURN_APID, offset: 0, pattern: Vec::new() }] };
    let governance = FLEET.sign_governance(0, vec![GovernanceAction::SetHazardTable { table }]);
    fleet.append_entries(OTHER_LOG, 0, vec![Entry::Governance(Box::new(governance))]);
    let (mut reports, _) = fleet.create_client(OPERATOR).list_command_reports(CENTER).await.unwrap();
    reports.push(fleet.create_client(OPERATOR).get_command_report(CENTER, burn).await.unwrap());
    let stages = Vec::from_iter(reports.iter().map(|report| report.get_stage_at(MissionTime::MAX)));
    assert_eq!(stages, [(CommandStage::WindowEnded, false); 2]);
}

fn report_watermark(watermark: MissionTime) -> Behavior {
    change_results(move |result| {
        if let Ok(Response::Watermark(time)) = result {
            *time = watermark;
        }
    })
}

/// Returns the stage of `burn` just after its window, from a list and from a lookup.
async fn read_late_stages(fleet: &MockFleet, burn: CommandId) -> Vec<(CommandStage, bool)> {
    let (mut reports, _) = fleet.create_client(OPERATOR).list_command_reports(OTHER_CENTER).await.unwrap();
    reports.push(fleet.create_client(OPERATOR).get_command_report(OTHER_CENTER, burn).await.unwrap());
    reports.iter().map(|report| report.get_stage_at(WINDOW_END.add_ms(1))).collect()
}

#[tokio::test]
async fn end_unapproved_burn_only_once_no_quorum_can_commit_an_earlier_approval() {
    let fleet = MockFleet::start_fleet();
    let burn = log_burn(&fleet, OTHER_LOG, 0, &[OPERATOR]);
    for (numbers, is_terminal) in [(2..=3, true), (2..=4, false)] {
        fleet.set_behavior(numbers, report_watermark(WINDOW_END));
        assert_eq!(read_late_stages(&fleet, burn).await, [(CommandStage::WindowEnded, is_terminal); 2]);
    }
}

#[tokio::test]
async fn find_approval_that_commits_between_a_read_and_the_watermark() {
    for uses_list in [false, true] {
        let fleet = MockFleet::start_fleet();
        let burn = log_burn(&fleet, OTHER_LOG, 0, &[OPERATOR]);
        log_burn(&fleet, LOG, 0, &[OPERATOR, APPROVER]);
        let is_committed = AtomicBool::new(false);
        let commit_at_watermark = move |result: &mut Result<Response, Refusal>| match result {
            Ok(Response::Watermark(_)) => is_committed.store(true, Ordering::SeqCst),
            Ok(Response::Locations(locations)) if !is_committed.load(Ordering::SeqCst) => locations.clear(),
            _ => {}
        };
        fleet.set_behavior(1..=7, change_results(commit_at_watermark));
        let client = fleet.create_client(OPERATOR);
        let report = match uses_list {
            true => client.list_command_reports(OTHER_CENTER).await.unwrap().0.remove(0),
            false => client.get_command_report(OTHER_CENTER, burn).await.unwrap(),
        };
        assert_eq!(report.stage, CommandStage::AwaitingRoot);
    }
}

#[tokio::test]
async fn count_lost_epoch_as_unread_only_for_orders_that_precede_the_next_epoch() {
    let fleet = MockFleet::start_fleet();
    let log_entry = |time_ms, entry| {
        let leaf = TestFleet::create_leaf(MissionTime(time_ms), entry);
        fleet.lock_world().logs.entry((OTHER_LOG, 0)).or_default().append_leaf(leaf);
    };
    let burns =
        [0, 1, 2].map(|nonce| FLEET.sign_command(TestFleet::create_order(NodeId(3), BURN_APID, nonce), &[OPERATOR]));
    let actions = vec![GovernanceAction::CloseEpoch { log: LOG }, create_replacement()];
    log_entry(1, Entry::Command(Box::new(burns[0].clone())));
    log_entry(2, Entry::Governance(Box::new(FLEET.sign_governance(0, actions.clone()))));
    // The operation is pending until the next epoch starts.
    log_entry(3, Entry::Command(Box::new(burns[1].clone())));
    let first_leaf = TestFleet::create_leaf(MissionTime(4), create_entries([9]).remove(0));
    fleet.lock_world().logs.entry((LogId { epoch: 1, ..LOG }, 0)).or_default().append_leaf(first_leaf);
    log_entry(5, Entry::Command(Box::new(burns[2].clone())));
    fleet.append_entries(LOG, 1, create_entries(0..3));
    let head = finalize_governance(&fleet.finalize_branch(1), actions);
    for center in [CENTER, OTHER_CENTER] {
        fleet.set_head(center, &head);
    }
    fleet.update_validators(CENTER, 1..=7, |validator| validator.epoch = 1);
    fleet.set_behavior(
        1..=7,
        std::sync::Arc::new(|message, answer_honestly| match message {
            ClientMessage::Request { id, request: Request::ListControlEntries { log: LOG, .. } } => {
                vec![ServerMessage::Response { id: *id, result: Err(Refusal::Unavailable) }]
            }
            _ => answer_honestly(),
        }),
    );
    let client = fleet.create_client(OPERATOR);
    let (mut reports, _) = client.list_command_reports(OTHER_CENTER).await.unwrap();
    for burn in &burns {
        reports.push(client.get_command_report(OTHER_CENTER, burn.order.compute_id()).await.unwrap());
    }
    let unread_centers = Vec::from_iter(reports.into_iter().map(|report| report.unread_centers));
    assert_eq!(unread_centers, [vec![CENTER], vec![CENTER], vec![], vec![CENTER], vec![CENTER], vec![]]);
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

    let refuse_request = change_results(|result| *result = Err(Refusal::Unavailable));
    let refuse_lists: Behavior = std::sync::Arc::new(move |message, handle_message| match message {
        ClientMessage::Request { request: Request::ListControlEntries { .. }, .. } => {
            refuse_request(message, handle_message)
        }
        _ => handle_message(),
    });
    fleet.update_validators(OTHER_CENTER, 1..=7, |validator| validator.behavior = Some(refuse_lists.clone()));
    assert_eq!(client.get_command_report(CENTER, command).await.unwrap().unread_centers, [OTHER_CENTER]);
}

#[tokio::test]
async fn prove_an_old_period_without_the_entries_long_after_its_next_statement() {
    let fleet = MockFleet::start_fleet();
    let satellite = NodeId(3);
    let convert_days = |day_count: u64| MissionTime(day_count * 86_400_000);
    let log_head = |time| {
        let (boot, hash) = (BootId([0; 16]), Hash([1; 32]));
        let head = ChainHead { satellite, incarnation: 0, boot, link_count: 1, hash, final_count: 0, time };
        let signed = head.sign(&FLEET.context, &create_keys(KeyOwner::Satellite(satellite)));
        fleet.append_entries_at(
            LOG,
            0,
            time,
            vec![Entry::ChainHead(Box::new(ReceivedChainHead { signed, received_at: time }))],
        );
    };
    let log_deliveries = |time| {
        let delivery = Delivery { command: Hash([0; 32]), event: DeliveryEvent::Expired, time };
        fleet.append_entries_at(LOG, 0, time, vec![Entry::Delivery(Box::new(delivery)); 1_100]);
    };
    log_head(convert_days(0));
    log_deliveries(convert_days(10));
    log_head(convert_days(20));
    log_deliveries(convert_days(400));
    let head = fleet.finalize_branch(0);
    fleet.set_head(CENTER, &head);
    let refuse_request = change_results(|result| *result = Err(Refusal::Unavailable));
    let refuse_third_page: Behavior = std::sync::Arc::new(move |message, handle_message| match message {
        ClientMessage::Request { request: Request::ListControlEntries { start_index: 2_048.., .. }, .. } => {
            refuse_request(message, handle_message)
        }
        _ => handle_message(),
    });
    fleet.set_behavior(1..=7, refuse_third_page);
    let client = fleet.create_client(OPERATOR);
    client.refresh_head(CENTER).await.unwrap();
    let query = orbital_history::HistoryQuery { satellite, from: Some(convert_days(1)), to: Some(convert_days(2)) };
    let (proof, unread_logs) = client.prove_history(query).await.unwrap();
    assert_eq!((proof.summary.gaps, unread_logs), (Vec::new(), Vec::new()));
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
    assert_eq!(fleet.list_entries(LOG)[1..], fleet.list_entries(OTHER_LOG), "only the cancellation follows the order");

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

#[tokio::test]
async fn await_outcome_of_stalled_command_that_may_have_run() {
    let fleet = MockFleet::start_fleet();
    let command = log_burn(&fleet, LOG, 0, &[OPERATOR, APPROVER]);
    let event = DeliveryEvent::Uplinked { satellite: NodeId(3) };
    fleet.append_entries(LOG, 0, vec![Entry::Delivery(Box::new(Delivery { command, event, time: MissionTime(1) }))]);
    fleet.set_head(CENTER, &fleet.finalize_branch(0));
    let client = fleet.create_client(OPERATOR);
    let report = client.get_command_report(CENTER, command).await.unwrap();
    let mut progress = CommandProgress::default();
    progress.evidence.stall_cause = Some(StallCause::NotAdmitted);
    let explanation = client.explain_command(&report, progress, MissionTime(2));
    assert_eq!((explanation.awaited, explanation.is_run_unknown), (Some(AwaitedEvent::Outcome), true));
    assert!(explanation.text.contains("too many waiting") && explanation.text.contains("may have run"));
}

/// Logs a burn at `OTHER_CENTER`, and its cancellation on the losing branch of `LOG`, which only the mirror holds.
fn log_cancellation_on_losing_branch(fleet: &MockFleet, actions: Vec<GovernanceAction>) -> (Client, CommandId) {
    let mut head = FLEET.genesis.create_snapshot();
    let burn = TestFleet::create_order(NodeId(3), BURN_APID, 0);
    let cancellation = FLEET.sign_command(burn.create_cancellation([0; 16]), &[OPERATOR]);
    fleet.append_entries(LOG, 0, create_entries([1]));
    fleet.append_entries(LOG, 1, vec![Entry::Command(Box::new(cancellation))]);
    let status = EpochStatus::Forked { culprits: Vec::from([3, 4, 5].map(ValidatorId)) };
    head = FLEET.finalize_block(&head, |state| state.chain.logs.get_mut(&LOG).unwrap().status = status);
    if !actions.is_empty() {
        let governance = FLEET.sign_governance(0, actions.clone());
        fleet.append_entries(OTHER_LOG, 0, vec![Entry::Governance(Box::new(governance))]);
        head = finalize_governance(&head, actions);
    }
    let id = log_burn(fleet, OTHER_LOG, 0, &[OPERATOR, APPROVER]);
    [CENTER, OTHER_CENTER].into_iter().for_each(|center| fleet.set_head(center, &head));
    fleet.update_validators(OTHER_CENTER, 1..=7, |validator| validator.mirrored_branch = Some(1));
    let client = fleet.create_client(OPERATOR);
    client.get_session().accept_head(head).unwrap();
    (client, id)
}

#[tokio::test]
async fn show_cancellation_on_losing_branch_despite_forged_outcome_or_logged_replacement() {
    for (has_forged_outcome, actions) in [(false, vec![]), (true, vec![]), (false, vec![create_replacement()])] {
        let fleet = MockFleet::start_fleet();
        let case = format!("has_forged_outcome {has_forged_outcome}, action count {}", actions.len());
        let epoch = actions.len() as u32;
        fleet.update_validators(CENTER, 1..=7, |validator| validator.epoch = epoch);
        let (client, command) = log_cancellation_on_losing_branch(&fleet, actions);
        if has_forged_outcome {
            let kind = OutcomeKind::Executed;
            let outcome = Outcome { command, center: CENTER, satellite: NodeId(3), kind, time: MissionTime(5) };
            let signed = outcome.sign(&FLEET.context, &create_keys(KeyOwner::Principal(OPERATOR)));
            fleet.append_entries(OTHER_LOG, 0, vec![Entry::Outcome(Box::new(signed))]);
        }
        let report = client.get_command_report(OTHER_CENTER, command).await.unwrap();
        let stages = Vec::from_iter(report.cancellations.iter().map(|request| request.stage));
        assert_eq!((stages, &report.unread_centers), (vec![CommandStage::Orphaned], &vec![]), "{case}");
        let explanation = client.explain_command(&report, CommandProgress::default(), MissionTime(1));
        assert!(explanation.text.contains("Cancel it again"), "{case}: {explanation:?}");
    }
}

#[tokio::test]
async fn name_forked_center_as_unread_while_holder_of_its_branches_does_not_list_them() {
    let fleet = MockFleet::start_fleet();
    let (client, command) = log_cancellation_on_losing_branch(&fleet, Vec::new());
    let refuse_branches = change_results(|result| {
        if matches!(result, Ok(Response::Branches(_))) {
            *result = Err(Refusal::NotReady);
        }
    });
    fleet.update_validators(OTHER_CENTER, 1..=7, |validator| validator.behavior = Some(refuse_branches.clone()));
    assert_eq!(client.get_command_report(OTHER_CENTER, command).await.unwrap().unread_centers, [CENTER]);
    let error = client.get_command_report(CENTER, Hash::default()).await.unwrap_err();
    assert!(error.is_retryable() && !error.to_string().contains("has not logged"), "{error}");
    let follower = client.follow_commands();
    assert_eq!(Vec::from_iter(follower.read_logs(Duration::MAX).await.iter().map(|unread| unread.log)), [LOG]);

    fleet.update_validators(OTHER_CENTER, 1..=7, |validator| validator.behavior = None);
    assert_eq!(follower.read_logs(Duration::MAX).await, []);
    assert_eq!(follower.lock_catalog().await.get_report(command).unwrap().cancellations.len(), 1);
}

#[tokio::test]
async fn read_commands_of_closed_log_whose_last_entry_has_no_receipt() {
    let fleet = MockFleet::start_fleet();
    let anchored = log_burn(&fleet, LOG, 0, &[OPERATOR, APPROVER]);
    let head = finalize_governance(&fleet.finalize_branch(0), vec![GovernanceAction::CloseEpoch { log: LOG }]);
    log_burn(&fleet, LOG, 1, &[OPERATOR]);
    fleet.set_head(CENTER, &head);
    let refuse_last_entry = change_results(|result| {
        if matches!(result, Ok(Response::Entry(proof)) if proof.index == 1) {
            *result = Err(Refusal::Pending);
        }
    });
    fleet.set_behavior(1..=7, refuse_last_entry);
    let client =
        fleet.create_client_with(OPERATOR, Timeouts { request: Duration::from_secs(8), ..MockFleet::get_timeouts() });
    let (reports, unread_logs) = client.list_command_reports(CENTER).await.unwrap();
    assert_eq!((Vec::from_iter(reports.iter().map(|report| report.id)), unread_logs), (vec![anchored], vec![]));
    assert_eq!(client.get_command_report(CENTER, anchored).await.unwrap().unread_centers, []);
}

#[tokio::test]
async fn deny_no_uplink_of_ready_command_without_answers_of_gateways() {
    let fleet = MockFleet::start_fleet();
    let command = FLEET.sign_command(TestFleet::create_order(NodeId(3), 16, 0), &[OPERATOR]);
    let id = command.order.compute_id();
    fleet.append_entries(LOG, 0, vec![Entry::Command(Box::new(command))]);
    let client = fleet.create_client(OPERATOR);
    let report = client.get_command_report(CENTER, id).await.unwrap();
    let explanation = client.explain_command(&report, CommandProgress::default(), MissionTime(2));
    assert_eq!(report.stage, CommandStage::AwaitingUplink);
    assert_eq!((explanation.awaited, explanation.is_run_unknown), (Some(AwaitedEvent::Outcome), true));
}

#[tokio::test]
async fn keep_verdict_on_late_cancellation_after_its_uplink_to_a_carrier() {
    let fleet = MockFleet::start_fleet();
    let burn =
        CommandOrder { execute_at: Some(MissionTime(600_000)), ..TestFleet::create_order(NodeId(3), BURN_APID, 0) };
    let cancellation = burn.create_cancellation([0; 16]);
    for (order, signers) in [(&burn, &[OPERATOR, APPROVER][..]), (&cancellation, &[OPERATOR])] {
        fleet.append_entries(LOG, 0, vec![Entry::Command(Box::new(FLEET.sign_command(order.clone(), signers)))]);
    }
    let estimate = Estimate { expected: burn.execute_at, late: None };
    let [root_final, uplinked, executed] = [estimate; 3];
    let forecast = Forecast { root_final, uplinked, executed, on_time_probability: 1.0, warning: None, awaited: None };
    let cancellation_arrival = Some(MissionTime(900_000));
    let progress =
        CommandProgress { hypothetical_forecast: Some(forecast), cancellation_arrival, ..Default::default() };
    let client = fleet.create_client(OPERATOR);
    for (receiver, expected) in [(NodeId(2), "TOO LATE"), (burn.satellite, "was sent")] {
        let event = DeliveryEvent::Uplinked { satellite: receiver };
        let delivery = Delivery { command: cancellation.compute_id(), event, time: MissionTime(1) };
        fleet.append_entries(LOG, 0, vec![Entry::Delivery(Box::new(delivery))]);
        let report = client.get_command_report(CENTER, burn.compute_id()).await.unwrap();
        let text = client.explain_command(&report, progress, MissionTime(2)).text;
        assert!(text.contains(expected), "{text}");
    }
}

#[tokio::test]
async fn say_what_only_the_new_image_adds_to_a_cancellation() {
    for (version, expected_count) in [(4, 1), (5, 0), (SOFTWARE_VERSION, 0)] {
        let fleet = MockFleet::start_fleet();
        let satellite = NodeId(3);
        let command = log_burn(&fleet, LOG, 0, &[OPERATOR, APPROVER]);
        let cancellation = TestFleet::create_order(satellite, BURN_APID, 0).create_cancellation([0; 16]);
        let time = MissionTime::ZERO;
        let outcome = Outcome { command, center: CENTER, satellite, kind: OutcomeKind::Accepted, time };
        let event = ChainEvent::Outcome { outcome, copy: None };
        let mut boot = BootId::derive(&[0; 32]);
        boot.0[15] = version;
        let previous = Hash::default();
        let link = ChainLink { satellite, incarnation: 0, boot, sequence: 0, previous, final_count: 0, time, event };
        let acceptance = link.sign(&FLEET.context, &create_keys(KeyOwner::Satellite(satellite))).into();
        fleet.append_entries(
            LOG,
            0,
            vec![acceptance, Entry::Command(Box::new(FLEET.sign_command(cancellation, &[OPERATOR])))],
        );
        let client = fleet.create_client(OPERATOR);
        let report = client.get_command_report(CENTER, command).await.unwrap();
        let warnings = client.explain_command(&report, CommandProgress::default(), time).warnings;
        assert_eq!(warnings.iter().filter(|warning| warning.contains("software version 4")).count(), expected_count);
    }
}

#[tokio::test]
async fn expect_no_timely_cancellation_of_sent_burn_that_is_due_before_the_next_pass() {
    let fleet = MockFleet::start_fleet();
    let burn =
        CommandOrder { execute_at: Some(MissionTime(600_000)), ..TestFleet::create_order(NodeId(3), BURN_APID, 0) };
    let command = burn.compute_id();
    for (order, signers) in
        [(burn.clone(), &[OPERATOR, APPROVER][..]), (burn.create_cancellation([0; 16]), &[OPERATOR])]
    {
        fleet.append_entries(LOG, 0, vec![Entry::Command(Box::new(FLEET.sign_command(order, signers)))]);
    }
    let cancellation_arrival = Some(MissionTime(900_000));
    let [root_final, uplinked, executed] = [Estimate { expected: cancellation_arrival, late: None }; 3];
    let forecast = Forecast { root_final, uplinked, executed, on_time_probability: 0.0, warning: None, awaited: None };
    let progress =
        CommandProgress { hypothetical_forecast: Some(forecast), cancellation_arrival, ..Default::default() };
    let client = fleet.create_client(OPERATOR);
    for expected in ["in time", "TOO LATE if the command is on board"] {
        let report = client.get_command_report(CENTER, command).await.unwrap();
        let text = client.explain_command(&report, progress, MissionTime(2)).text;
        assert!(text.contains(expected), "{text}");
        let delivery =
            Delivery { command, event: DeliveryEvent::Uplinked { satellite: burn.satellite }, time: MissionTime(1) };
        fleet.append_entries(LOG, 0, vec![Entry::Delivery(Box::new(delivery))]);
    }
}

/// The target's acceptance holds the orders of all three commands, and other entries lie between them in the log.
#[tokio::test]
async fn read_outcomes_of_campaign_commands_whose_orders_a_link_has_shown() {
    let fleet = MockFleet::start_fleet();
    let mut orders = Vec::<CommandOrder>::new();
    for index in 0..3 {
        let mut order = TestFleet::create_order(NodeId(3), HOUSEKEEPING_APID, index.into());
        let previous = orders.last().map(CommandOrder::compute_id);
        order.extensions.campaign =
            Some(Box::new(CampaignLink { name: "upload".into(), index, command_count: 3, previous }));
        orders.push(order);
    }
    let signer = create_keys(KeyOwner::Principal(OPERATOR));
    let commands = SignedCommand::sign_orders(&FLEET.context, &FLEET.genesis.registry, OPERATOR, &signer, &orders);
    let mut log = FillerLog::default();
    for (command, position) in commands.into_iter().zip(0..) {
        let entry = Entry::Command(Box::new(command));
        log.append_leaf(Leaf { position, ..TestFleet::create_leaf(MissionTime(1), entry.clone()) });
        let notes = vec![Entry::OperatorAction { bytes: Vec::new() }; 3];
        fleet.append_entries(OTHER_LOG, 0, [notes, vec![entry]].concat());
    }
    let receipt = FLEET.sign_receipt(Checkpoint::read(&log, OTHER_LOG, 3).unwrap(), 1..=5);
    let create_bundle = |index| TestFleet::create_bundle(&log, index, CommandFinality::GroundFinal(receipt.clone()));
    let copies = [0, 1, 2].map(|index| CommandCopy::from_bundle(&create_bundle(index)).unwrap());
    let (satellite, time) = (NodeId(3), MissionTime(2));
    let outcomes = Vec::from_iter(orders.iter().map(|order| Outcome {
        command: order.compute_id(),
        center: OTHER_CENTER,
        satellite,
        kind: OutcomeKind::Accepted,
        time,
    }));
    let event = ChainEvent::Outcomes(OutcomeBatch::new(&outcomes, &copies.each_ref()).unwrap());
    let (boot, previous) = (BootId([0; 16]), Hash::default());
    let link = ChainLink { satellite, incarnation: 0, boot, sequence: 0, previous, final_count: 0, time, event };
    let link = link.sign(&FLEET.context, &create_keys(KeyOwner::Satellite(satellite)));
    fleet.append_entries(LOG, 0, vec![link.into()]);
    orders.iter().for_each(|order| log_execution(&fleet, LOG, order.compute_id()));
    let reports = fleet.create_client(OPERATOR).get_campaign_reports(CENTER, orders[2].compute_id()).await.unwrap();
    assert_eq!(Vec::from_iter(reports.iter().map(|report| report.stage)), [EXECUTED; 3]);
}
