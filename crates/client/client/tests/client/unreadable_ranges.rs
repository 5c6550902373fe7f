//! A subscription names the lost or withheld end of a closed epoch, and passes it only when it is told to.

use crate::absence::{create_client_with_short_timeout, stop_center};
use crate::mock::*;
use orbital_client::{ClientError, Refusal, Subscription, SubscriptionCursor, UnreadableRange};
use orbital_protocol::*;

/// Closes `LOG` at an anchor of 5 entries that no validator serves, and starts the next epoch with one entry.
fn close_at_withheld_anchor(fleet: &MockFleet, parent: &RootSnapshot) -> RootSnapshot {
    fleet.append_entries(LOG, 1, create_entries([0]));
    fleet.append_entries(LOG, 1, create_entries(11..15));
    fleet.append_entries(NEXT_LOG, 0, create_entries([20]));
    let head = FLEET.finalize_log(parent, &fleet.lock_world().logs[&(LOG, 1)], LOG);
    let head = finalize_governance(&head, vec![GovernanceAction::CloseEpoch { log: LOG }, create_replacement()]);
    fleet.lock_world().logs.remove(&(LOG, 0));
    let report_unavailable = change_results(|result| {
        if matches!(result, Err(Refusal::NotFound)) {
            *result = Err(Refusal::Unavailable);
        }
    });
    fleet.set_behavior(1..=7, report_unavailable);
    fleet.update_validators(CENTER, 1..=7, |validator| validator.epoch = 1);
    [CENTER, OTHER_CENTER].into_iter().for_each(|center| fleet.set_head(center, &head));
    head
}

async fn receive_range(subscription: &mut Subscription) -> UnreadableRange {
    match subscription.receive_batch().await {
        Err(ClientError::EntriesUnreadable(range)) => *range,
        result => panic!("expected an unreadable range, got {result:?}"),
    }
}

#[tokio::test]
async fn rewind_unproven_entries_and_resume_after_unreadable_range() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries([0]));
    let head = fleet.finalize_branch(0);
    fleet.set_head(CENTER, &head);
    fleet.append_entries(LOG, 0, create_entries([1, 2]));
    let mut subscription = fleet.create_client(OPERATOR).subscribe_entries(create_location(0));
    assert_eq!(receive_entries(&mut subscription).await, Ok(create_entries(0..3)));

    close_at_withheld_anchor(&fleet, &head);
    let mut subscription = fleet.resume_subscription(subscription.get_cursor()).await;
    assert_eq!(receive_entries(&mut subscription).await, Err(create_location(1)));
    let range = receive_range(&mut subscription).await;
    assert_eq!((range.start, range.end_index), (create_location(1), 5));
    // A caller that ignores errors skips nothing.
    assert_eq!(receive_range(&mut subscription).await, range);
    let mut subscription = fleet.resume_subscription(&range.next_cursor).await;
    assert_eq!(receive_entries(&mut subscription).await, Ok(create_entries([20])));
}

#[tokio::test]
async fn report_no_unreadable_range_during_outage_of_mirror() {
    let fleet = MockFleet::start_fleet();
    let client = create_client_with_short_timeout(&fleet);
    client.get_session().accept_head(close_at_withheld_anchor(&fleet, &FLEET.genesis.create_snapshot())).unwrap();
    stop_center(&fleet, OTHER_CENTER);
    let mut subscription = client.subscribe_entries(create_location(0));
    let error = subscription.receive_batch().await.unwrap_err();
    assert!(error.is_retryable(), "{error}");
    fleet.update_validators(OTHER_CENTER, 1..=7, |validator| {
        validator.behavior = None;
        validator.mirrored_branch = Some(1);
    });
    let mut subscription = fleet.resume_subscription(subscription.get_cursor()).await;
    assert_eq!(receive_entries(&mut subscription).await, Ok(create_entries([0, 11, 12])));
}

#[tokio::test]
async fn report_unreadable_range_of_removed_center() {
    let mut fleet = MockFleet::start_fleet();
    let head = close_at_withheld_anchor(&fleet, &FLEET.genesis.create_snapshot());
    // Only the draft of a retirement needs a third center.
    let mut registry = Registry::clone(&head.state.registry);
    registry.centers.insert(NodeId(1003), registry.centers[&OTHER_CENTER].clone());
    let actions = registry.create_retirement_actions(&*FLEET.context.scheme, CENTER).unwrap();
    fleet.set_head(OTHER_CENTER, &finalize_governance(&head, actions));
    fleet.addresses.retain(|address| address.center == OTHER_CENTER);
    let mut subscription = fleet.resume_subscription(&SubscriptionCursor::from_location(create_location(0))).await;
    let range = receive_range(&mut subscription).await;
    assert_eq!((range.start, range.end_index), (create_location(0), 5));
}
