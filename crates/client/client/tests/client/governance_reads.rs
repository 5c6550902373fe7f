//! Reads of governance and control entries that must end, and must not take an unread entry as absent.

use crate::mock::*;
use orbital_client::Refusal;
use orbital_fixtures::TestFleet;
use orbital_net::ledger::{ClientMessage, MAX_LOCATION_COUNT, Request, Response, ServerMessage};
use orbital_protocol::*;
use std::sync::Arc;
use std::time::Duration;

const OTHER_LOG: LogId = LogId { center: OTHER_CENTER, epoch: 0 };

/// Logs an executed command at `CENTER`, and `operation_count` operations at the other center.
fn log_command_and_operations(fleet: &MockFleet, operation_count: u64) -> CommandId {
    let satellite = NodeId(3);
    let command = FLEET.sign_command(TestFleet::create_order(satellite, HOUSEKEEPING_APID, 0), &[OPERATOR]);
    let id = command.order.compute_id();
    let outcome = Outcome { command: id, center: CENTER, satellite, kind: OutcomeKind::Executed, time: MissionTime(5) };
    let outcome = outcome.sign(&FLEET.context, &create_keys(KeyOwner::Satellite(satellite)));
    fleet.append_entries(LOG, 0, vec![Entry::Command(Box::new(command)), Entry::Outcome(Box::new(outcome))]);
    for sequence in 0..operation_count {
        let governance = SignedGovernance::create_unsigned(GovernanceOperation { sequence, actions: Vec::new() });
        fleet.append_entries(OTHER_LOG, 0, vec![Entry::Governance(Box::new(governance))]);
    }
    id
}

/// Lets `change_result` change the answers of the other center, whose validators list no entry for any command.
fn change_other_center(
    fleet: &MockFleet,
    change_result: impl Fn(&Request, &mut Result<Response, Refusal>) + Send + Sync + 'static,
) {
    let behavior: Behavior = Arc::new(move |message, answer_honestly| {
        let mut answers = answer_honestly();
        if let (ClientMessage::Request { request, .. }, [ServerMessage::Response { result, .. }]) =
            (message, &mut answers[..])
        {
            match request {
                Request::FindCommand { .. } => *result = Ok(Response::Locations(Vec::new())),
                request => change_result(request, result),
            }
        }
        answers
    });
    fleet.update_validators(OTHER_CENTER, 1..=7, |validator| validator.behavior = Some(behavior.clone()));
}

#[tokio::test]
async fn name_center_with_an_unproven_operation_as_unread() {
    let fleet = MockFleet::start_fleet();
    let id = log_command_and_operations(&fleet, 2);
    change_other_center(&fleet, |request, result| {
        if matches!(request, Request::GetEntry { index: 1, .. }) {
            *result = Err(Refusal::Unavailable);
        }
    });
    let client = fleet.create_client(OPERATOR);
    assert_eq!(client.get_command_report(CENTER, id).await.unwrap().unread_centers, [OTHER_CENTER]);
    assert_eq!(client.collect_pending_state(None).await.unread_logs, [OTHER_LOG]);
}

/// The mock ignores `skip_count`.
#[tokio::test(flavor = "multi_thread")]
async fn end_lookup_although_validators_repeat_a_full_page_of_operations() {
    let fleet = MockFleet::start_fleet();
    let id = log_command_and_operations(&fleet, MAX_LOCATION_COUNT.into());
    let has_third_page = Arc::new(std::sync::atomic::AtomicBool::new(false));
    let flag = has_third_page.clone();
    change_other_center(&fleet, move |request, result| {
        if matches!(request, Request::FindGovernance { skip_count, .. } if *skip_count >= 2 * MAX_LOCATION_COUNT) {
            flag.store(true, std::sync::atomic::Ordering::SeqCst);
            *result = Ok(Response::Locations(Vec::new()));
        }
    });
    fleet.create_client(OPERATOR).get_command_report(CENTER, id).await.unwrap();
    assert!(!has_third_page.load(std::sync::atomic::Ordering::SeqCst));
}

#[tokio::test]
async fn end_read_of_a_log_that_grows_during_each_page() {
    let fleet = MockFleet::start_fleet();
    log_command_and_operations(&fleet, 20);
    change_other_center(&fleet, |request, result| {
        if let (Request::ListControlEntries { .. }, Ok(Response::Locations(locations))) = (request, result) {
            locations.truncate(2);
        }
    });
    let follower = fleet.create_client(OPERATOR).follow_commands();
    for expected_index in [2, 4] {
        assert_eq!(follower.read_logs(Duration::MAX).await, []);
        assert_eq!(follower.get_next_index(OTHER_LOG), expected_index);
    }
}
