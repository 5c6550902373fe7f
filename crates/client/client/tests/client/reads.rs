//! Lying validators, subscriptions, genesis and the saved state.

use crate::mock::*;
use orbital_client::{ClientError, EntryLocation, Refusal, Session, SessionOptions, Timeouts};
use orbital_fixtures::TestFleet;
use orbital_net::ledger::{ClientMessage, Request, Response};
use orbital_protocol::*;
use std::sync::Arc;
use std::time::Duration;

#[tokio::test]
async fn read_the_true_entry_despite_two_lying_validators() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries(0..5));
    let other_proof = fleet.create_client(OPERATOR).get_entry(create_location(1), None).await.unwrap().proof;
    let change_proof = |change: fn(&mut EntryProof)| {
        change_results(move |result| {
            if let Ok(Response::Entry(proof)) = result {
                change(proof);
            }
        })
    };
    for behavior in [
        change_results(move |result| *result = Ok(Response::Entry(Box::new(other_proof.clone())))),
        change_proof(|proof| *proof.leaf_bytes.last_mut().unwrap() ^= 1),
        change_proof(|proof| proof.verdict = Verdict::RootFinal {}),
        change_proof(|proof| proof.genesis_hash.0[0] ^= 1),
        change_results(|result| *result = Ok(Response::Done)),
        change_results(|result| *result = Err(Refusal::NotFound)),
        change_results(|result| *result = Err(Refusal::Unavailable)),
        change_results(|result| *result = Err(Refusal::Invalid("lie".into()))),
        Arc::new(|_, _| Vec::new()),
    ] {
        fleet.set_behavior([HOME, 3], behavior);
        let entry = fleet.create_client(OPERATOR).get_entry(create_location(3), None).await.unwrap().entry;
        assert_eq!((entry.status, vec![entry.leaf.entry]), (EntryStatus::GroundFinal, create_entries([3])));
    }
}

#[tokio::test]
async fn report_absence_only_from_a_quorum() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries(0..5));
    fleet.set_behavior(HOME..=5, change_results(|result| *result = Err(Refusal::NotFound)));
    let client = fleet.create_client(OPERATOR);
    assert_eq!(client.get_entry(create_location(4), None).await.unwrap().entry.index, 4);
    assert!(matches!(client.get_entry(create_location(5), None).await, Err(ClientError::EntryNotFound(_))));
}

#[tokio::test]
async fn report_anchored_entry_without_data_as_unavailable() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 1, create_entries(0..5));
    fleet.set_head(CENTER, &fleet.finalize_branch(1));
    let result = fleet.create_client(OPERATOR).get_entry(create_location(2), None).await;
    assert!(matches!(result, Err(ClientError::Refused(Refusal::Unavailable))), "{result:?}");
}

#[tokio::test]
async fn resume_slow_subscription_without_gap_across_faulty_validators_and_epochs() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries(0..10));
    let mut subscription = fleet.create_client(OPERATOR).subscribe_entries(create_location(0));
    let mut leaves = subscription.receive_batch().await.unwrap().leaves;

    // While the subscriber is away, the log grows and its epoch ends.
    fleet.append_entries(LOG, 0, [create_entries(10..20), vec![Entry::Closing]].concat());
    fleet.append_entries(NEXT_LOG, 0, create_entries(20..25));
    fleet.set_head(CENTER, &finalize_governance(&FLEET.genesis.create_snapshot(), vec![create_replacement()]));
    fleet.set_behavior(
        [HOME],
        change_results(|result| {
            if let Ok(Response::Entries(batch)) = result {
                batch.leaves.remove(0);
            }
        }),
    );
    fleet.set_behavior(
        [3],
        Arc::new(|message, answer_honestly| match message {
            ClientMessage::Request { request: Request::ReadEntries { .. }, .. } => Vec::new(),
            _ => answer_honestly(),
        }),
    );
    let mut subscription = fleet.create_client(OPERATOR).subscribe_entries(subscription.get_position());
    while subscription.get_position() != (EntryLocation { log: NEXT_LOG, index: 5 }) {
        leaves.extend(subscription.receive_batch().await.unwrap().leaves);
    }
    let entries: Vec<_> = leaves.into_iter().map(|leaf| leaf.entry).collect();
    assert_eq!(entries, [fleet.list_entries(LOG), fleet.list_entries(NEXT_LOG)].concat());
}

#[tokio::test]
async fn rewind_subscription_after_its_entries_have_lost() {
    // The winning branch is shorter than, as long as, and longer than what the subscriber has received.
    for winning_tags in [&[0][..], &[0, 7, 8], &[0, 7, 8, 9]] {
        let fleet = MockFleet::start_fleet();
        fleet.append_entries(LOG, 0, create_entries([0]));
        fleet.set_head(CENTER, &fleet.finalize_branch(0));
        fleet.append_entries(LOG, 0, create_entries([1, 2]));
        let mut subscription = fleet.create_client(OPERATOR).subscribe_entries(create_location(0));
        assert_eq!(subscription.receive_batch().await.unwrap().leaves.len(), 3);

        fleet.append_entries(LOG, 1, create_entries(winning_tags.iter().copied()));
        fleet.append_entries(NEXT_LOG, 1, create_entries([20]));
        let actions = vec![GovernanceAction::CloseEpoch { log: LOG }, create_replacement()];
        fleet.set_head(CENTER, &finalize_governance(&fleet.finalize_branch(1), actions));
        fleet.update_validators(CENTER, 1..=7, |validator| validator.branch = 1);
        let result = subscription.receive_batch().await;
        assert!(
            matches!(result, Err(ClientError::SubscriptionRewound(location)) if location == create_location(1)),
            "{result:?}"
        );
        let mut entries = Vec::new();
        while subscription.get_position().log == LOG {
            entries.extend(subscription.receive_batch().await.unwrap().leaves.into_iter().map(|leaf| leaf.entry));
        }
        assert_eq!(entries, create_entries(winning_tags[1..].iter().copied().chain([20])));
    }
}

#[tokio::test]
async fn rewind_subscription_in_open_epoch_only_if_anchor_contradicts_it() {
    // The anchor is shorter than, as long as, and longer than what the subscriber has received.
    for (anchored_tags, has_lost) in
        [(&[0, 7][..], true), (&[0, 7, 8], true), (&[0, 7, 8, 9], true), (&[0, 1], false), (&[0, 1, 2], false)]
    {
        let fleet = MockFleet::start_fleet();
        fleet.append_entries(LOG, 0, create_entries([0, 1, 2]));
        fleet.append_entries(LOG, 1, create_entries(anchored_tags.iter().copied()));
        fleet.append_entries(LOG, 2, create_entries([0, 5, 5, 5, 5]));
        let client = fleet.create_client(OPERATOR);
        let mut subscription = client.subscribe_entries(create_location(0));
        assert_eq!(subscription.receive_batch().await.unwrap().leaves.len(), 3);

        fleet.update_validators(CENTER, 6..=6, |validator| validator.branch = 1);
        fleet.update_validators(CENTER, 7..=7, |validator| validator.branch = 2);
        client.get_session().accept_head(fleet.finalize_branch(1)).unwrap();
        assert!(client.read_entries_from(ValidatorId(7), create_location(0), 1).await.is_err());
        assert!(client.get_session().get_evidence(LOG).is_some());
        let result = tokio::time::timeout(Duration::from_secs(3), subscription.receive_batch()).await;
        let is_rewound =
            matches!(result, Ok(Err(ClientError::SubscriptionRewound(location))) if location == create_location(0));
        assert_eq!(is_rewound, has_lost, "{anchored_tags:?}: {result:?}");
        assert_eq!(subscription.get_position().index, if has_lost { 0 } else { 3 });
    }
}

#[tokio::test]
async fn read_anchored_entry_from_the_last_validator_that_holds_it() {
    for (holder, refusal) in (1..=7).flat_map(|holder| [(holder, Refusal::Unavailable), (holder, Refusal::NotFound)]) {
        let fleet = MockFleet::start_fleet();
        fleet.append_entries(LOG, 0, create_entries([0, 1]));
        let head = fleet.finalize_branch(0);
        fleet.set_head(CENTER, &head);
        let refuse_entries = change_results(move |result| {
            if matches!(result, Ok(Response::Entries(_) | Response::Entry(_))) {
                *result = Err(refusal.clone());
            }
        });
        fleet.set_behavior((1..=7).filter(|number| *number != holder), refuse_entries);
        let [range_reader, entry_reader] = [(); 2].map(|()| fleet.create_client(OPERATOR));
        for client in [&range_reader, &entry_reader] {
            client.get_session().accept_head(head.clone()).unwrap();
        }
        assert_eq!(range_reader.read_entries(create_location(0), 10).await.unwrap().leaves.len(), 2);
        let proven = entry_reader.get_entry(create_location(1), None).await.unwrap();
        assert_eq!(proven.entry.status, EntryStatus::RootFinal);
    }
}

#[tokio::test]
async fn never_accept_another_genesis() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries([0]));
    let directory = tempfile::tempdir().unwrap();
    fleet.create_client(OPERATOR).get_session().save_state(directory.path()).unwrap();

    // The same keys under another genesis.
    let other_fleet = TestFleet::create_standard(&FleetSpec {
        mission_start_unix_ms: 1,
        ..FleetSpec::new(4, 2).with_witness_votes()
    });
    let timeouts = Timeouts { request: Duration::from_secs(3), ..Timeouts::default() };
    let session = Session::new(
        &other_fleet.genesis,
        SessionOptions { timeouts, ..SessionOptions::new(fleet.addresses.clone(), Vec::new()) },
    );
    assert!(matches!(session.load_state(directory.path()), Err(ClientError::GenesisChanged { .. })));
    assert!(matches!(session.accept_head(fleet.finalize_branch(0)), Err(ClientError::InvalidAnswer(_))));
    let error = session
        .create_client(create_keys(KeyOwner::Principal(OPERATOR)))
        .get_entry(create_location(0), None)
        .await
        .unwrap_err();
    assert!(error.to_string().contains("genesis hash"), "{error}");
}

#[tokio::test]
async fn keep_the_newest_head_across_runs() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries([0]));
    let directory = tempfile::tempdir().unwrap();
    let [informed, stale, restarted] = [(); 3].map(|()| fleet.create_client(OPERATOR));
    informed.get_session().accept_head(fleet.finalize_branch(0)).unwrap();
    informed.get_session().save_state(directory.path()).unwrap();
    stale.get_session().save_state(directory.path()).unwrap();
    restarted.get_session().load_state(directory.path()).unwrap();
    assert_eq!(restarted.get_entry(create_location(0), None).await.unwrap().entry.status, EntryStatus::RootFinal);
}

#[tokio::test]
async fn repair_saved_state_after_a_bit_flip_without_forgetting_the_head() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries([0]));
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("client-state");
    let informed = fleet.create_client(OPERATOR);
    informed.get_session().accept_head(fleet.finalize_branch(0)).unwrap();
    informed.get_session().save_state(directory.path()).unwrap();
    let intact = std::fs::read(&path).unwrap();
    let load_height = |bytes: &[u8], flipped_offset: Option<usize>| {
        let mut bytes = bytes.to_vec();
        flipped_offset.inspect(|offset| bytes[*offset] ^= 1);
        std::fs::write(&path, bytes).unwrap();
        let session = Session::new(&FLEET.genesis, SessionOptions::new(Vec::new(), Vec::new()));
        session.load_state(directory.path()).unwrap();
        session.get_head().head.header.height
    };
    for offset in (0..intact.len()).step_by(intact.len() / 20) {
        assert_eq!(load_height(&intact, Some(offset)), 1);
        assert_eq!(std::fs::read(&path).unwrap(), intact);
    }

    let state = informed.get_session().collect_state();
    let unprotected = codec::encode_versioned(1, &(state.genesis_hash, state.head, state.certificates, state.evidence));
    assert_eq!(load_height(&unprotected, None), 1);
    assert_eq!(std::fs::read(&path).unwrap(), intact);
    assert_eq!(load_height(&unprotected, Some(5)), 1);
    assert_eq!(load_height(&unprotected, Some(100)), 0);
}

#[tokio::test]
async fn rewind_resumed_subscription_only_if_its_branch_has_lost() {
    for (last_index, winning_branch) in [(1, 0), (1, 1), (2, 0), (2, 1)] {
        let fleet = MockFleet::start_fleet();
        fleet.append_entries(LOG, 0, create_entries([0, 1, 2]));
        fleet.append_entries(LOG, 1, create_entries([7, 1, 2, 3]));
        let mut subscription = fleet.create_client(OPERATOR).subscribe_entries(create_location(0));
        assert_eq!(receive_entries(&mut subscription).await, Ok(create_entries(0..3)));
        let cursor = subscription.get_cursor().rewind_to_entry(create_location(last_index.into()));

        fleet.append_entries(LOG, 0, create_entries([3]));
        fleet.set_head(CENTER, &fleet.finalize_branch(winning_branch));
        fleet.update_validators(CENTER, 1..=7, |validator| validator.branch = winning_branch);
        let expected =
            if winning_branch == 0 { Ok(create_entries(last_index + 1..4)) } else { Err(create_location(0)) };
        assert_eq!(receive_entries(&mut fleet.resume_subscription(&cursor).await).await, expected);
    }
}

#[tokio::test]
async fn rewind_subscription_into_epoch_whose_closing_entry_is_orphaned() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries([0]));
    let head = finalize_governance(&fleet.finalize_branch(0), vec![create_replacement()]);
    fleet.set_head(CENTER, &head);
    fleet.append_entries(LOG, 0, [create_entries([1]), vec![Entry::Closing]].concat());
    fleet.append_entries(NEXT_LOG, 0, create_entries([2]));
    let client = fleet.create_client(OPERATOR);
    let mut subscription = client.subscribe_entries(create_location(0));
    assert_eq!(receive_entries(&mut subscription).await, Ok(fleet.list_entries(LOG)));
    let mut subscription = client.resume_subscription(subscription.get_cursor().rewind_to_entry(create_location(2)));
    assert_eq!(receive_entries(&mut subscription).await, Ok(create_entries([2])));
    let head = finalize_governance(&head, vec![GovernanceAction::CloseEpoch { log: LOG }]);
    client.get_session().accept_head(head).unwrap();
    assert_eq!(receive_entries(&mut subscription).await, Err(create_location(1)));
    assert_eq!(receive_entries(&mut subscription).await, Ok(create_entries([2])));
}

#[tokio::test]
async fn ask_the_mirror_while_new_validators_fetch_a_closed_epoch() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries(0..5));
    let actions = vec![GovernanceAction::CloseEpoch { log: LOG }, create_replacement()];
    let head = finalize_governance(&fleet.finalize_branch(0), actions);
    fleet.set_head(CENTER, &head);
    fleet.update_validators(CENTER, 1..=7, |validator| validator.epoch = 1);
    let refuse_reads = change_results(|result| {
        if !matches!(result, Ok(Response::Status(_) | Response::Head(_))) {
            *result = Err(Refusal::NotReady);
        }
    });
    fleet.set_behavior(1..=7, refuse_reads);
    let mirror_request = Arc::new(tokio::sync::Notify::new());
    let notifier = mirror_request.clone();
    let report_request: Behavior = Arc::new(move |message, answer_honestly| {
        if matches!(message, ClientMessage::MirrorRequest { request: Request::GetEntry { .. }, .. }) {
            notifier.notify_one();
        }
        answer_honestly()
    });
    fleet.update_validators(OTHER_CENTER, 1..=7, |validator| validator.behavior = Some(report_request.clone()));
    let client = fleet.create_client_with(OPERATOR, Timeouts::default());
    client.get_session().accept_head(head).unwrap();
    tokio::select! {
        () = mirror_request.notified() => {}
        result = client.get_entry(create_location(2), None) => panic!("the mirror was not asked: {result:?}"),
    }
}

#[tokio::test]
async fn read_from_the_mirror_while_the_archives_of_a_ready_center_are_down() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries(0..5));
    fleet.update_validators(OTHER_CENTER, 1..=7, |validator| validator.mirrored_branch = Some(0));
    let refuse_entries = change_results(|result| {
        if matches!(result, Ok(Response::Entry(_))) {
            *result = Err(Refusal::StorageFailure("the archive does not answer".into()));
        }
    });
    fleet.set_behavior(1..=7, refuse_entries);
    assert_eq!(fleet.create_client(OPERATOR).get_entry(create_location(3), None).await.unwrap().entry.index, 3);
}
