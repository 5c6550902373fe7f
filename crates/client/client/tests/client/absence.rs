//! "Absent", "lost" and "this is the end" need an answer from every current holder.

use crate::mock::*;
use orbital_client::{Client, ClientError, Refusal, Timeouts};
use orbital_fixtures::TestFleet;
use orbital_net::ledger::{ClientMessage, Request, Response, ServerMessage};
use orbital_protocol::*;
use std::sync::Arc;
use std::time::Duration;

/// For tests in which a center never answers.
pub fn create_client_with_short_timeout(fleet: &MockFleet) -> Client {
    fleet.create_client_with(OPERATOR, Timeouts { request: Duration::from_secs(4), ..MockFleet::get_timeouts() })
}

pub fn stop_center(fleet: &MockFleet, center: NodeId) {
    let behavior = change_results(|result| *result = Err(Refusal::NotReady));
    fleet.update_validators(center, 1..=7, |validator| validator.behavior = Some(behavior.clone()));
}

fn append_commands(fleet: &MockFleet, command_count: u128) {
    let create_entry = |nonce| {
        Entry::Command(Box::new(FLEET.sign_command(TestFleet::create_order(NodeId(1), 16, nonce), &[OPERATOR])))
    };
    fleet.append_entries(LOG, 0, (0..command_count).map(create_entry).collect());
}

fn refuse_entry(refused_index: u64, refusal: Refusal) -> Behavior {
    change_results(move |result| {
        if matches!(result, Ok(Response::Entry(proof)) if proof.index == refused_index) {
            *result = Err(refusal.clone());
        }
    })
}

fn filter_lists(is_listed: fn(u64) -> bool) -> Behavior {
    change_results(move |result| {
        if let Ok(Response::Locations(locations)) = result {
            locations.retain(|location| is_listed(location.index));
        }
    })
}

async fn list_indexes(client: &Client, start_index: u64) -> Result<Vec<u64>, ClientError> {
    let entries = client.list_control_entries(create_location(start_index)).await?;
    Ok(entries.into_iter().map(|(location, _)| location.index).collect())
}

#[tokio::test]
async fn end_page_where_an_honest_validator_has_listed_every_entry() {
    let fleet = MockFleet::start_fleet();
    append_commands(&fleet, 4);
    // Two faulty validators omit index 2, which the others do not list yet.
    fleet.set_behavior(1..=7, filter_lists(|index| index < 2));
    fleet.set_behavior([HOME, 3], filter_lists(|index| index != 2));
    assert_eq!(list_indexes(&fleet.create_client(OPERATOR), 0).await.unwrap(), [0, 1]);
}

#[tokio::test]
async fn list_orphaned_entries_that_only_a_minority_of_a_mirror_holds() {
    let fleet = MockFleet::start_fleet();
    append_commands(&fleet, 40);
    let head = finalize_governance(&FLEET.genesis.create_snapshot(), vec![GovernanceAction::CloseEpoch { log: LOG }]);
    for center in [CENTER, OTHER_CENTER] {
        fleet.update_validators(center, 1..=7, |validator| {
            validator.head = head.clone().into();
            validator.branch = 1;
            validator.mirrored_branch = Some(1);
        });
    }
    fleet.update_validators(OTHER_CENTER, 6..=7, |validator| validator.mirrored_branch = Some(0));
    let client = fleet.create_client(OPERATOR);
    client.get_session().accept_head(head).unwrap();
    assert_eq!(list_indexes(&client, 0).await.unwrap(), Vec::from_iter(0..40));
}

#[tokio::test]
async fn list_entry_that_one_validator_of_the_quorum_names() {
    let fleet = MockFleet::start_fleet();
    append_commands(&fleet, 3);
    // Two are faulty and two lag. They are the first that the client asks.
    fleet.set_behavior(3..=6, filter_lists(|_| false));
    assert_eq!(list_indexes(&fleet.create_client(OPERATOR), 0).await.unwrap(), [0, 1, 2]);
}

#[tokio::test]
async fn pass_no_listed_entry_that_nobody_proves() {
    for refusal in [Refusal::Unavailable, Refusal::NotFound] {
        let fleet = MockFleet::start_fleet();
        append_commands(&fleet, 3);
        fleet.set_behavior(1..=7, refuse_entry(1, refusal));
        let client = fleet.create_client(OPERATOR);
        assert_eq!(list_indexes(&client, 0).await.unwrap(), [0]);
        assert!(matches!(list_indexes(&client, 1).await, Err(ClientError::Refused(Refusal::Unavailable))));
        let report = client.get_command_report(CENTER, TestFleet::create_order(NodeId(1), 16, 0).compute_id()).await;
        assert_eq!(report.unwrap().unread_centers, [CENTER]);
    }
}

#[tokio::test]
async fn name_unread_center_that_may_have_a_command() {
    let fleet = MockFleet::start_fleet();
    let client = create_client_with_short_timeout(&fleet);
    assert!(!client.get_command_report(OTHER_CENTER, Hash::default()).await.unwrap_err().is_retryable());
    stop_center(&fleet, CENTER);
    let error = client.get_command_report(OTHER_CENTER, Hash::default()).await.unwrap_err();
    assert!(error.is_retryable() && error.to_string().contains("center 1001 could not be read"), "{error}");
}

#[tokio::test]
async fn take_no_size_from_a_validator_without_a_lease() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries(0..3));
    fleet.append_entries(LOG, 1, create_entries(0..2));
    // After a crash, the log lacks its end until the write-ahead log is applied.
    let answer_only_status = change_results(|result| {
        if !matches!(result, Ok(Response::Status(_))) {
            *result = Err(Refusal::NotReady);
        }
    });
    fleet.set_behavior(1..=7, answer_only_status);
    fleet.update_validators(CENTER, 1..=7, |validator| validator.branch = 1);
    let client = fleet.create_client(OPERATOR);
    let finish_recovery = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        fleet.update_validators(CENTER, 1..=7, |validator| {
            validator.branch = 0;
            validator.behavior = None;
        });
    };
    let (last_entry, ()) = tokio::join!(client.find_last_entry(LOG, 2), finish_recovery);
    assert_eq!(last_entry.unwrap().map(|proven| proven.entry.index), Some(2));
}

#[tokio::test]
async fn sign_no_checkpoint_below_an_acknowledged_entry() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries(0..2));
    let older_log = fleet.lock_world().logs[&(LOG, 0)].clone();
    fleet.lock_world().logs.insert((LOG, 1), older_log);
    fleet.append_entries(LOG, 0, create_entries(2..5));
    fleet.update_validators(CENTER, [HOME], |validator| validator.branch = 1);
    assert_eq!(fleet.create_client(OPERATOR).get_signed_note(CENTER).await.unwrap().checkpoint.size, 5);
}

#[tokio::test]
async fn read_anchored_entry_from_the_mirror_if_its_center_lacks_it() {
    for refusal in [Refusal::Unavailable, Refusal::NotFound] {
        let fleet = MockFleet::start_fleet();
        fleet.append_entries(LOG, 1, create_entries(0..3));
        let leaf_hash = fleet.lock_world().logs[&(LOG, 1)].read_leaf(2).unwrap().compute_hash();
        let head = fleet.finalize_branch(1);
        [CENTER, OTHER_CENTER].into_iter().for_each(|center| fleet.set_head(center, &head));
        let refuse_entries: Behavior = Arc::new(move |message, answer_honestly| match message {
            &ClientMessage::Request { id, request: Request::GetEntry { .. } | Request::ReadEntries { .. } } => {
                vec![ServerMessage::Response { id, result: Err(refusal.clone()) }]
            }
            _ => answer_honestly(),
        });
        fleet.set_behavior(1..=7, refuse_entries);
        let client = fleet.create_client(OPERATOR);
        client.refresh_head(CENTER).await.unwrap();
        let result = client.get_entry(create_location(2), Some(leaf_hash)).await;
        assert!(matches!(result, Err(ClientError::Refused(Refusal::Unavailable))), "{result:?}");
        fleet.update_validators(OTHER_CENTER, 1..=7, |validator| validator.mirrored_branch = Some(1));
        for leaf_hash in [None, Some(leaf_hash)] {
            let proven = client.get_entry(create_location(2), leaf_hash).await.unwrap();
            assert_eq!(proven.entry.status, EntryStatus::RootFinal);
        }
        assert_eq!(client.read_entries(create_location(0), 3).await.unwrap().leaves.len(), 3);
    }
}

#[tokio::test]
async fn report_no_entry_as_lost_while_a_mirror_does_not_answer() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 1, create_entries(0..3));
    fleet.set_head(CENTER, &fleet.finalize_branch(1));
    stop_center(&fleet, OTHER_CENTER);
    let result = create_client_with_short_timeout(&fleet).get_entry(create_location(2), None).await;
    assert!(
        matches!(&result, Err(ClientError::HoldersUnread { centers, .. }) if *centers == [OTHER_CENTER]),
        "{result:?}"
    );
}

#[tokio::test]
async fn reach_the_end_of_the_mirror_of_an_earlier_epoch_during_an_outage() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries(0..3));
    let actions = vec![GovernanceAction::CloseEpoch { log: LOG }, create_replacement()];
    let head = finalize_governance(&fleet.finalize_branch(0), actions);
    fleet.set_head(OTHER_CENTER, &head);
    fleet.update_validators(OTHER_CENTER, 1..=7, |validator| validator.mirrored_branch = Some(0));
    stop_center(&fleet, CENTER);
    let client =
        fleet.create_client_with(OPERATOR, Timeouts { request: Duration::from_secs(8), ..Timeouts::default() });
    client.get_session().accept_head(head).unwrap();
    assert_eq!(client.read_entries(create_location(0), 3).await.unwrap().leaves.len(), 3);
    let result = client.read_entries(create_location(3), 1).await;
    assert!(matches!(result, Err(ClientError::MirrorEnded(LOG))), "{result:?}");
}

#[tokio::test]
async fn prove_relayed_entry_and_not_that_of_another_branch() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 1, create_entries(8..10));
    fleet.update_validators(CENTER, [HOME], |validator| validator.branch = 1);
    fleet.set_behavior([HOME], refuse_submissions(Refusal::NotReady));
    let entries = create_entries([1]);
    let submission = Submission { log: LOG, client: OPERATOR, sequence: 0, stream: Default::default(), entries };
    let signed = submission.sign(&FLEET.context, &create_keys(KeyOwner::Principal(OPERATOR)));
    let proven = fleet.create_client(OPERATOR).relay_and_prove_submission(&signed).await.unwrap();
    assert_eq!(vec![proven.entry.leaf.entry], create_entries([1]));
}

#[tokio::test]
async fn refresh_head_for_removed_center_whose_retirement_is_not_known_yet() {
    let mut fleet = MockFleet::start_fleet();
    let genesis = FLEET.genesis.create_snapshot();
    // Only the draft of a retirement needs a third center.
    let mut registry = Registry::clone(&genesis.state.registry);
    registry.centers.insert(NodeId(1003), registry.centers[&CENTER].clone());
    let actions = registry.create_retirement_actions(&*FLEET.context.scheme, OTHER_CENTER).unwrap();
    fleet.set_head(CENTER, &finalize_governance(&genesis, actions));
    fleet.addresses.retain(|address| address.center == CENTER);
    let client = fleet.create_client(OPERATOR);
    client.refresh_head(OTHER_CENTER).await.unwrap();
    assert!(matches!(client.refresh_head(NodeId(1009)).await, Err(ClientError::UnknownCenter(_))));
}

#[tokio::test]
async fn find_command_at_the_mirror_while_its_rebuilt_center_fetches_the_earlier_epoch() {
    for is_closed in [false, true] {
        let fleet = MockFleet::start_fleet();
        append_commands(&fleet, 1);
        let mut actions = vec![create_replacement()];
        actions.extend(is_closed.then_some(GovernanceAction::CloseEpoch { log: LOG }));
        let head = finalize_governance(&fleet.finalize_branch(0), actions);
        [CENTER, OTHER_CENTER].into_iter().for_each(|center| fleet.set_head(center, &head));
        fleet.update_validators(OTHER_CENTER, 1..=7, |validator| validator.mirrored_branch = Some(0));
        fleet.update_validators(CENTER, 1..=7, |validator| validator.epoch = 1);
        let refuse_lists = change_results(|result| {
            if matches!(result, Ok(Response::Locations(_))) {
                *result = Err(Refusal::NotReady);
            }
        });
        fleet.set_behavior(1..=7, refuse_lists);
        let client = fleet.create_client(OPERATOR);
        client.get_session().accept_head(head).unwrap();
        let id = TestFleet::create_order(NodeId(1), 16, 0).compute_id();
        let report = client.get_command_report(CENTER, id).await.unwrap();
        assert_eq!((report.location, report.unread_centers), (create_location(0), vec![CENTER]));
    }
}

fn log_governance(fleet: &MockFleet, parent: &RootSnapshot, actions: Vec<GovernanceAction>) -> RootSnapshot {
    let governance = FLEET.sign_governance(parent.state.registry.governance_sequence, actions.clone());
    fleet.append_entries(LogId { center: OTHER_CENTER, epoch: 0 }, 0, vec![Entry::Governance(Box::new(governance))]);
    finalize_governance(parent, actions)
}

fn create_replacement_with_same_keys() -> GovernanceAction {
    let validators = ValidatorSet::clone(FLEET.genesis.registry.get_validators(LOG).unwrap());
    GovernanceAction::ReplaceValidators { center: CENTER, validators }
}

/// Returns a client without the addresses of `CENTER`, which `actions` close before its retirement.
fn remove_center(fleet: &mut MockFleet, parent: &RootSnapshot, mut actions: Vec<GovernanceAction>) -> Client {
    let mut registry = Registry::clone(&parent.state.registry);
    registry.centers.insert(NodeId(1003), registry.centers[&CENTER].clone());
    actions.extend(registry.create_retirement_actions(&*FLEET.context.scheme, CENTER).unwrap());
    let head = log_governance(fleet, parent, actions);
    fleet.set_head(OTHER_CENTER, &head);
    fleet.update_validators(OTHER_CENTER, 1..=7, |validator| validator.mirrored_branch = Some(0));
    fleet.addresses.retain(|address| address.center == OTHER_CENTER);
    let client = fleet.create_client(OPERATOR);
    client.get_session().accept_head(head).unwrap();
    client
}

#[tokio::test]
async fn look_for_orphaned_entries_in_the_unanchored_last_epoch_of_a_retired_center() {
    let mut fleet = MockFleet::start_fleet();
    let client =
        remove_center(&mut fleet, &FLEET.genesis.create_snapshot(), vec![GovernanceAction::CloseEpoch { log: LOG }]);
    assert!(client.get_session().may_have_branches(LOG));
}

#[tokio::test]
async fn report_no_end_of_a_last_epoch_that_a_later_operation_has_closed() {
    let mut fleet = MockFleet::start_fleet();
    let head = log_governance(&fleet, &FLEET.genesis.create_snapshot(), vec![create_replacement_with_same_keys()]);
    let client = remove_center(&mut fleet, &head, vec![GovernanceAction::CloseEpoch { log: NEXT_LOG }]);
    let result = client.read_entries(EntryLocation { log: NEXT_LOG, index: 0 }, 1).await;
    assert!(matches!(result, Err(ClientError::MirrorEnded(_))), "{result:?}");
    assert!(client.get_session().may_have_branches(NEXT_LOG));
}

#[tokio::test]
async fn report_no_entry_in_the_epoch_that_a_retirement_opens_and_closes() {
    let mut fleet = MockFleet::start_fleet();
    let log = LogId { epoch: 1, ..LOG };
    let actions = vec![create_replacement_with_same_keys(), GovernanceAction::CloseEpoch { log }];
    let client = remove_center(&mut fleet, &FLEET.genesis.create_snapshot(), actions);
    let result = client.get_entry(EntryLocation { log, index: 0 }, None).await;
    assert!(matches!(result, Err(ClientError::EntryNotFound(_))), "{result:?}");
    assert!(!client.get_session().may_have_branches(log));
    let new_client = fleet.create_client(OPERATOR);
    new_client.get_session().accept_head((*client.get_session().get_head()).clone()).unwrap();
    let result = new_client.read_entries(EntryLocation { log, index: 0 }, 1).await;
    assert!(matches!(result, Err(ClientError::EntryNotFound(_))), "{result:?}");
}
