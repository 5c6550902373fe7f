//! Reads under witnessed anchors, and of undecided tails.

use crate::mock::*;
use orbital_client::{Client, ClientError, EntryLocation};
use orbital_protocol::{ledger::Response, *};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Tells the validators of `center` that the whole of branch 0 is witnessed.
fn witness_branch(fleet: &MockFleet, center: NodeId) {
    let block = FLEET.witness_log(&FLEET.genesis.create_snapshot(), &fleet.lock_world().logs[&(LOG, 0)], LOG);
    fleet.update_validators(center, 1..=7, |validator| validator.witnessed_anchor = block.get_anchor(LOG));
}

/// Returns the status that the proof shows offline, and whether it is against a witnessed header.
async fn read_status(client: &Client, index: u64, leaf_hash: Option<Hash>) -> (EntryStatus, bool) {
    let proven = client.get_entry(create_location(index), leaf_hash).await.unwrap();
    assert_eq!(proven.proof.verify(&FLEET.create_verifier()).unwrap(), proven.entry);
    (proven.entry.status, proven.entry.is_witnessed)
}

/// Returns a fleet whose log has closed at index 1 during a dispute about index 1.
fn create_undecided_tail() -> (MockFleet, RootSnapshot) {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries([0]));
    let parent = fleet.finalize_branch(0);
    fleet.append_entries(LOG, 0, create_entries([1]));
    let head = FLEET.close_disputed_log(&parent, &fleet.lock_world().logs[&(LOG, 0)], LOG);
    fleet.set_head(CENTER, &head);
    (fleet, head)
}

#[tokio::test]
async fn end_wait_with_witnessed_header_and_then_prove_against_head() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries(0..3));
    let client = fleet.create_client(OPERATOR);
    let witness_after_read = async {
        assert_eq!(read_status(&client, 1, None).await, (EntryStatus::GroundFinal, false));
        witness_branch(&fleet, CENTER);
    };
    let (proven, ()) = tokio::join!(client.wait_until_ruled(create_location(1), None), witness_after_read);
    assert!(proven.unwrap().entry.is_witnessed);
    assert_eq!(client.get_session().get_head().head.header.height, 0);
    assert_eq!(client.read_entries(create_location(0), 10).await.unwrap().root_final_size, 3);
    client.get_session().accept_head(fleet.finalize_branch(0)).unwrap();
    assert_eq!(read_status(&client, 1, None).await, (EntryStatus::RootFinal, false));
}

#[tokio::test]
async fn split_batch_proofs_at_witnessed_anchor() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries(0..2));
    witness_branch(&fleet, CENTER);
    fleet.append_entries(LOG, 0, create_entries([2]));
    let client = fleet.create_client(OPERATOR);
    client.refresh_head(CENTER).await.unwrap();
    let batch = client.read_entries(create_location(0), 10).await.unwrap();
    let proofs = client.prove_batch(&batch, |_, _| true).await.unwrap();
    let entries = proofs.iter().flat_map(|proof| proof.verify(&FLEET.create_verifier()).unwrap());
    let is_root_final = Vec::from_iter(entries.map(|entry| entry.status == EntryStatus::RootFinal));
    assert_eq!(is_root_final, [true, true, false]);
}

#[tokio::test]
async fn hold_stale_validators_to_saved_witnessed_anchor() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries(0..2));
    fleet.append_entries(LOG, 1, create_entries(7..10));
    witness_branch(&fleet, OTHER_CENTER);
    let directory = tempfile::tempdir().unwrap();
    let first_client = fleet.create_client(OPERATOR);
    first_client.refresh_head(CENTER).await.unwrap();
    first_client.get_session().save_state(directory.path()).unwrap();
    let client = fleet.create_client(OPERATOR);
    client.get_session().load_state(directory.path()).unwrap();
    assert_eq!(read_status(&client, 1, None).await, (EntryStatus::RootFinal, true));
    fleet.update_validators(CENTER, 1..=7, |validator| validator.branch = 1);
    let result = client.open_submitter(CENTER).submit_entries(create_entries([5])).await;
    assert!(result.is_err() && client.get_session().get_evidence(LOG).is_some(), "{result:?}");
}

#[tokio::test]
async fn show_undecided_tail_as_contested() {
    let (fleet, _) = create_undecided_tail();
    let client = fleet.create_client(OPERATOR);
    assert_eq!(read_status(&client, 1, None).await, (EntryStatus::Contested, false));
    assert!(matches!(client.read_entries(create_location(1), 10).await, Err(ClientError::Forked(LOG))));
    let result = client.get_entry(create_location(2), Some(Hash::default())).await;
    assert!(matches!(result, Err(ClientError::EntryNotFound(_))), "{result:?}");
    fleet.set_head(CENTER, &FLEET.genesis.create_snapshot());
    assert_eq!(read_status(&client, 1, None).await, (EntryStatus::Contested, false));
    witness_branch(&fleet, OTHER_CENTER);
    client.refresh_head(CENTER).await.unwrap();
    assert_eq!(read_status(&client, 1, None).await, (EntryStatus::RootFinal, true));
}

#[tokio::test]
async fn rewind_subscription_into_skipped_tail_that_is_root_final() {
    let (fleet, head) = create_undecided_tail();
    let head = finalize_governance(&head, vec![create_replacement()]);
    fleet.set_head(CENTER, &head);
    fleet.update_validators(CENTER, 1..=7, |validator| validator.epoch = 1);
    fleet.append_entries(NEXT_LOG, 0, create_entries([2]));
    let client = fleet.create_client(OPERATOR);
    let mut subscription = client.subscribe_entries(create_location(0));
    let next_start = EntryLocation { log: NEXT_LOG, index: 0 };
    assert_eq!(subscription.receive_batch().await.unwrap().leaves.len(), 1);
    assert_eq!(subscription.receive_batch().await.unwrap().start, next_start);
    witness_branch(&fleet, CENTER);
    let result = subscription.receive_batch().await;
    assert!(matches!(result, Err(ClientError::SubscriptionRewound(location)) if location == create_location(1)));
    assert_eq!(subscription.receive_batch().await.unwrap().start, create_location(1));
    assert_eq!(subscription.receive_batch().await.unwrap().start, next_start);
}

#[tokio::test]
async fn rewind_subscription_that_resumes_after_its_skipped_tail_became_root_final() {
    let (fleet, head) = create_undecided_tail();
    fleet.set_head(CENTER, &finalize_governance(&head, vec![create_replacement()]));
    fleet.update_validators(CENTER, 1..=7, |validator| validator.epoch = 1);
    fleet.append_entries(NEXT_LOG, 0, create_entries([2]));
    let mut subscription = fleet.create_client(OPERATOR).subscribe_entries(create_location(0));
    assert_eq!(receive_entries(&mut subscription).await, Ok(create_entries([0])));
    assert_eq!(receive_entries(&mut subscription).await, Ok(create_entries([2])));

    witness_branch(&fleet, CENTER);
    fleet.append_entries(NEXT_LOG, 0, create_entries([3]));
    let mut subscription = fleet.resume_subscription(subscription.get_cursor()).await;
    assert_eq!(receive_entries(&mut subscription).await, Err(create_location(1)));
    assert_eq!(receive_entries(&mut subscription).await, Ok(create_entries([1])));
    assert_eq!(receive_entries(&mut subscription).await, Ok(create_entries([2, 3])));

    fleet.append_entries(NEXT_LOG, 0, create_entries([4]));
    let mut subscription = fleet.resume_subscription(subscription.get_cursor()).await;
    assert_eq!(receive_entries(&mut subscription).await, Ok(create_entries([4])));
}

#[tokio::test]
async fn fetch_head_that_replaces_witnessed_anchor_between_two_requests() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries(0..3));
    fleet.set_head(CENTER, &fleet.finalize_branch(0));
    for number in 1..=7 {
        // The head arrives just before the request for witnessed anchors, and the validator drops the anchor that it covers.
        let has_head = AtomicBool::new(false);
        let delay_head = change_results(move |result| match result {
            Ok(Response::Head(update)) if !has_head.load(Relaxed) => *update = None,
            Ok(Response::WitnessedAnchors(_)) => has_head.store(true, Relaxed),
            _ => {}
        });
        fleet.set_behavior([number], delay_head);
    }
    let client = fleet.create_client(OPERATOR);
    client.refresh_head(CENTER).await.unwrap();
    assert_eq!(client.get_session().get_root_final_size(LOG), 3);
}
