//! P3: the client shows nothing as final that contradicts the newest root head it can reach, and exposes forks.

use crate::mock::*;
use orbital_client::{Client, ClientError, Refusal, Timeouts};
use orbital_net::ledger::{ClientMessage, Request, Response};
use orbital_protocol::*;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// Returns the entry's status, after checking that its proof verifies offline with that status.
async fn read_status(client: &Client, index: u64) -> EntryStatus {
    let proven = client.get_entry(create_location(index), None).await.unwrap();
    assert_eq!(
        EntryProof::from_json(&proven.proof.to_json()).unwrap().verify(&FLEET.create_verifier()).unwrap(),
        proven.entry
    );
    proven.entry.status
}

async fn read_statuses(client: &Client, indexes: std::ops::Range<u64>) -> Vec<EntryStatus> {
    futures::future::join_all(indexes.map(|index| read_status(client, index))).await
}

/// Returns a client that has learned `head` from the other center only.
async fn create_informed_client(fleet: &MockFleet, head: &RootSnapshot) -> Client {
    fleet.set_head(OTHER_CENTER, head);
    let client = fleet.create_client(OPERATOR);
    client.refresh_head(CENTER).await.unwrap();
    assert_eq!(*client.get_session().get_head(), *head);
    client
}

/// Checks that both centers have received evidence that convicts exactly the validators that signed both branches.
fn assert_evidence_reported(fleet: &MockFleet) {
    let evidence = fleet.lock_world().evidence.clone();
    for center in [CENTER, OTHER_CENTER] {
        let (_, evidence) = evidence.iter().find(|(recipient, _)| *recipient == center).expect("evidence was reported");
        let culprits = evidence.verify(&FLEET.context, FLEET.genesis.registry.get_validators(LOG).unwrap()).unwrap();
        assert_eq!(culprits, [3, 4, 5].map(ValidatorId));
    }
}

#[tokio::test]
async fn upgrade_stale_status_from_validators_with_an_old_head() {
    for anchor_size in [1, 4, 7, 11] {
        let fleet = MockFleet::start_fleet();
        fleet.append_entries(LOG, 0, create_entries(0..anchor_size));
        let head = fleet.finalize_branch(0);
        fleet.append_entries(LOG, 0, create_entries(anchor_size..11));
        let client = create_informed_client(&fleet, &head).await;
        let expected =
            (0..11).map(|index| if index < anchor_size { EntryStatus::RootFinal } else { EntryStatus::GroundFinal });
        assert_eq!(read_statuses(&client, 0..11).await, Vec::from_iter(expected));
        assert_eq!(client.open_submitter(CENTER).submit_entries(create_entries([11])).await.unwrap().first_index, 11);
        assert!(client.get_session().get_statistics().invalid_answers.is_empty());
    }
}

#[tokio::test]
async fn prove_unchanged_status_under_the_newest_head() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries([0]));
    let head = FLEET.finalize_block(&FLEET.genesis.create_snapshot(), |_| {});
    let proven = create_informed_client(&fleet, &head).await.get_entry(create_location(0), None).await.unwrap();
    assert_eq!(proven.entry.status, EntryStatus::GroundFinal);
    assert_eq!(proven.proof.root_record.head.header, head.head.header);
}

#[tokio::test]
async fn show_entries_beyond_a_closed_epoch_as_orphaned() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries([0]));
    let head = finalize_governance(&fleet.finalize_branch(0), vec![GovernanceAction::CloseEpoch { log: LOG }]);
    fleet.append_entries(LOG, 0, create_entries([1]));
    let client = create_informed_client(&fleet, &head).await;
    assert_eq!(read_statuses(&client, 0..2).await, [EntryStatus::RootFinal, EntryStatus::Orphaned]);
    assert_eq!(client.read_entries(create_location(0), 10).await.unwrap().leaves.len(), 1);
    assert!(matches!(client.read_entries(create_location(1), 10).await, Err(ClientError::Orphaned(_))));
}

/// Returns a fleet whose epoch has closed below index 1, that entry's leaf hash, and the closing head.
fn create_cut_off_entry() -> (MockFleet, Option<Hash>, RootSnapshot) {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries([0]));
    let head = finalize_governance(&fleet.finalize_branch(0), vec![GovernanceAction::CloseEpoch { log: LOG }]);
    fleet.append_entries(LOG, 0, create_entries([1]));
    fleet.set_head(CENTER, &head);
    let leaf_hash = fleet.lock_world().logs[&(LOG, 0)].read_leaf(1).unwrap().compute_hash();
    (fleet, Some(leaf_hash), head)
}

fn refuse_entry_reads(refusal: Refusal) -> Behavior {
    change_results(move |result| {
        if matches!(result, Ok(Response::Entry(_))) {
            *result = Err(refusal.clone());
        }
    })
}

#[tokio::test]
async fn prove_orphan_that_only_one_slow_validator_holds() {
    let (fleet, leaf_hash, _) = create_cut_off_entry();
    fleet.set_behavior(1..=7, refuse_entry_reads(Refusal::NotFound));
    let has_stalled = AtomicBool::new(false);
    let stall_first_read: Behavior = Arc::new(move |message, answer_honestly| match message {
        ClientMessage::Request { request: Request::GetEntry { .. }, .. } if !has_stalled.swap(true, Relaxed) => vec![],
        _ => answer_honestly(),
    });
    fleet.set_behavior([4], stall_first_read);
    let proven = fleet.create_client(OPERATOR).get_entry(create_location(1), leaf_hash).await.unwrap();
    assert_eq!(proven.entry.status, EntryStatus::Orphaned);
}

#[tokio::test]
async fn flag_orphan_that_no_validator_can_prove() {
    for refusal in [Refusal::NotFound, Refusal::Pending] {
        let (fleet, leaf_hash, head) = create_cut_off_entry();
        fleet.set_behavior(1..=7, refuse_entry_reads(refusal));
        let client = fleet
            .create_client_with(OPERATOR, Timeouts { request: Duration::from_secs(5), ..MockFleet::get_timeouts() });
        client.get_session().accept_head(head).unwrap();
        let result = client.get_entry(create_location(1), leaf_hash).await;
        assert!(matches!(result, Err(ClientError::Orphaned(location)) if location.index == 1), "{result:?}");
    }
}

#[tokio::test]
async fn reject_receipt_in_a_closed_epoch() {
    let fleet = MockFleet::start_fleet();
    let client = fleet.create_client(OPERATOR);
    let submitter = client.open_submitter(CENTER);
    submitter.submit_entries(create_entries([0])).await.unwrap();
    let head = finalize_governance(&fleet.finalize_branch(0), vec![GovernanceAction::CloseEpoch { log: LOG }]);
    client.get_session().accept_head(head).unwrap();
    assert!(matches!(submitter.submit_entries(create_entries([1])).await, Err(ClientError::UnknownResult { .. })));
    assert_eq!(fleet.list_entries(LOG), create_entries([0, 1]), "the validators did certify the entry");
    assert!(matches!(
        submitter.submit_entries(create_entries([2])).await,
        Err(ClientError::LogClosed { log: LOG, is_retired: false })
    ));
}

#[tokio::test]
async fn reject_receipt_that_does_not_extend_the_anchor() {
    for winning_size in [1, 2] {
        // All 7 validators serve branch 1, and hide the head in which branch 0 has won.
        let fleet = MockFleet::start_fleet();
        fleet.append_entries(LOG, 0, create_entries(0..winning_size));
        fleet.append_entries(LOG, 1, create_entries([9]));
        fleet.update_validators(CENTER, 1..=7, |validator| validator.branch = 1);
        let client = create_informed_client(&fleet, &fleet.finalize_branch(0)).await;
        let result = client.open_submitter(CENTER).submit_entries(create_entries([5])).await;
        assert!(matches!(result, Err(ClientError::UnknownResult { .. })), "{result:?}");
        assert_eq!(client.audit_certificates().await, [LOG]);
        assert_evidence_reported(&fleet);
    }
}

#[tokio::test]
async fn never_read_a_losing_branch_as_final() {
    // The first validators that the client asks serve the losing branch under an old head.
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries([0, 1]));
    fleet.append_entries(LOG, 1, create_entries([0, 8, 9]));
    fleet.update_validators(CENTER, HOME..=6, |validator| validator.branch = 1);
    let head = fleet.finalize_branch(0);
    let entry = create_informed_client(&fleet, &head).await.get_entry(create_location(1), None).await.unwrap().entry;
    assert_eq!((entry.status, vec![entry.leaf.entry]), (EntryStatus::RootFinal, create_entries([1])));
    let batch = create_informed_client(&fleet, &head).await.read_entries(create_location(0), 10).await.unwrap();
    assert_eq!(batch.leaves.into_iter().map(|leaf| leaf.entry).collect::<Vec<_>>(), create_entries([0, 1]));
    assert_eq!(read_status(&create_informed_client(&fleet, &head).await, 2).await, EntryStatus::Contested);
}

#[tokio::test]
async fn expose_a_branch_that_only_this_client_has_seen() {
    for later_count in [0, 3] {
        let fleet = MockFleet::start_fleet();
        let directory = tempfile::tempdir().unwrap();
        fleet.update_validators(CENTER, 1..=7, |validator| validator.branch = 1);
        let deceived = fleet.create_client(OPERATOR);
        deceived.open_submitter(CENTER).submit_entries(create_entries([9])).await.unwrap();
        assert_eq!(deceived.audit_certificates().await, []);
        deceived.get_session().save_state(directory.path()).unwrap();

        // The validators discard that branch, and the client returns in a new process.
        fleet.update_validators(CENTER, 1..=7, |validator| validator.branch = 0);
        fleet.append_entries(LOG, 0, create_entries(0..=later_count));
        let client = fleet.create_client(OPERATOR);
        client.get_session().load_state(directory.path()).unwrap();
        read_status(&client, 0).await;
        assert_eq!(client.audit_certificates().await, [LOG]);
        assert_evidence_reported(&fleet);
        assert_eq!(read_status(&client, 0).await, EntryStatus::Contested);
    }
}

#[tokio::test]
async fn never_return_the_winner_to_a_client_that_awaits_the_loser() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries([0]));
    fleet.update_validators(CENTER, 1..=7, |validator| validator.branch = 1);
    let client =
        fleet.create_client_with(OPERATOR, Timeouts { request: Duration::from_secs(5), ..MockFleet::get_timeouts() });
    let leaf_hash = client.open_submitter(CENTER).submit_entries(create_entries([9])).await.unwrap().first_leaf_hash;
    assert_eq!(
        client.get_entry(create_location(0), Some(leaf_hash)).await.unwrap().entry.status,
        EntryStatus::GroundFinal
    );

    // The validators now answer with the winner, whichever leaf is asked for.
    fleet.update_validators(CENTER, 1..=7, |validator| validator.branch = 0);
    fleet.set_head(CENTER, &fleet.finalize_branch(0));
    let error = client.get_entry(create_location(0), Some(leaf_hash)).await.unwrap_err();
    assert!(error.to_string().contains("another entry"), "{error}");
}

#[tokio::test]
async fn complete_ruling_on_losing_branch_from_winner_before_epoch_closes() {
    let fleet = MockFleet::start_fleet();
    let order = orbital_fixtures::TestFleet::create_order(NodeId(1), BURN_APID, 0);
    let burn = Entry::Command(Box::new(SignedCommand::create_unsigned(order.clone())));
    fleet.append_entries(LOG, 0, create_entries([0, 1]));
    fleet.append_entries(LOG, 1, [create_entries([0]), vec![burn]].concat());
    let [smaller, larger] = [(0, 1..=5), (1, 3..=7)].map(|(branch, signers)| {
        let checkpoint = Checkpoint::read(&fleet.lock_world().logs[&(LOG, branch)], LOG, 2).unwrap();
        CheckpointCertificate::Receipt(FLEET.sign_receipt(checkpoint, signers))
    });
    let record = Arc::new(FLEET.genesis.create_snapshot().prove_record(LOG).unwrap());
    let fork = Some((Arc::new(ForkEvidence { smaller, larger, prefix: None }), record));
    fleet.set_head(CENTER, &fleet.finalize_branch(0));
    fleet.update_validators(CENTER, 2..=7, |validator| (validator.branch, validator.fork) = (1, fork.clone()));
    let losing_hash = fleet.lock_world().logs[&(LOG, 1)].read_leaf(1).unwrap().compute_hash();

    let client = fleet.create_client(OPERATOR);
    let proof = client.get_entry(create_location(1), Some(losing_hash)).await.unwrap().proof;
    assert_eq!(proof.verify(&FLEET.create_verifier()).unwrap().status, EntryStatus::Orphaned);
    assert_eq!(read_status(&client, 0).await, EntryStatus::RootFinal);
    let report = client.get_command_report(CENTER, order.compute_id()).await.unwrap();
    assert_eq!(report.status, EntryStatus::Orphaned);
    let unselected = client.get_entry(create_location(1), None).await.map(|proven| proven.entry.status);
    assert!(matches!(unselected, Ok(EntryStatus::RootFinal) | Err(ClientError::Refused(Refusal::Unavailable))));

    // The root has ruled on the index, so a status from before that is not shown in place of the ruling.
    fleet.update_validators(CENTER, [1], |validator| validator.branch = 1);
    let result = client.get_entry(create_location(1), Some(losing_hash)).await;
    assert!(matches!(result, Err(ClientError::Refused(Refusal::Unavailable))), "{result:?}");
    assert_eq!(client.get_session().get_statistics().invalid_answers, Default::default());
}

#[tokio::test]
async fn keep_waiting_while_validators_fetch_the_winner() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries([0]));
    fleet.set_head(CENTER, &fleet.finalize_branch(0));
    fleet.update_validators(CENTER, 1..=7, |validator| validator.branch = 1);
    let client = fleet.create_client(OPERATOR);
    let result = client.get_entry(create_location(0), Some(Hash::default())).await;
    assert!(matches!(result, Err(ClientError::Refused(Refusal::Unavailable))), "{result:?}");
    let fetch_winner = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        fleet.update_validators(CENTER, 1..=7, |validator| validator.branch = 0);
    };
    let (ruling, ()) = tokio::join!(client.wait_until_ruled(create_location(0), None), fetch_winner);
    assert_eq!(ruling.unwrap().entry.status, EntryStatus::RootFinal);
}

#[tokio::test]
async fn ignore_a_forged_head() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries([0]));
    let head = fleet.finalize_branch(0);
    let mut changed_state = head.create_update(None);
    changed_state.chain.logs.get_mut(&LOG).unwrap().status = EpochStatus::Closed;
    let mut changed_header = head.create_update(None);
    changed_header.head.header.height += 1;
    for update in [changed_state, changed_header] {
        fleet.set_behavior(
            [HOME],
            change_results(move |result| *result = Ok(Response::Head(Some(Box::new(update.clone()))))),
        );
        let client = fleet.create_client(OPERATOR);
        client.refresh_head(CENTER).await.unwrap();
        assert_eq!(client.get_session().get_head().head.header.height, 0);
    }
}

#[tokio::test]
async fn stop_at_two_final_heads_of_one_height() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries([0]));
    fleet.append_entries(LOG, 1, create_entries([1]));
    fleet.set_head(CENTER, &fleet.finalize_branch(0));
    let client = fleet.create_client(OPERATOR);
    client.get_session().accept_head(fleet.finalize_branch(1)).unwrap();
    assert!(matches!(
        client.get_entry(create_location(0), None).await,
        Err(ClientError::ConflictingHeads { height: 1, .. })
    ));
}

#[tokio::test]
async fn refresh_the_head_from_another_center_in_the_background() {
    let fleet = MockFleet::start_fleet();
    fleet.append_entries(LOG, 0, create_entries([0]));
    let client = fleet.create_client_with(
        OPERATOR,
        Timeouts { monitor_interval: Duration::from_millis(10), ..MockFleet::get_timeouts() },
    );
    assert_eq!(read_status(&client, 0).await, EntryStatus::GroundFinal);
    fleet.set_head(OTHER_CENTER, &fleet.finalize_branch(0));
    let ruling = tokio::time::timeout(Duration::from_secs(60), client.wait_until_ruled(create_location(0), None)).await;
    assert_eq!(ruling.unwrap().unwrap().entry.status, EntryStatus::RootFinal);
}

#[tokio::test]
async fn blame_no_validator_for_prefix_proof_of_its_own_branch() {
    let fleet = MockFleet::start_fleet();
    let client = fleet.create_client(OPERATOR);
    fleet.append_entries(LOG, 0, create_entries(0..8));
    let [prefix, tree] = [10..12, 12..16].map(|tags| {
        fleet.append_entries(LOG, 1, create_entries(tags));
        fleet.finalize_branch(1).state.chain.logs[&LOG].get_checkpoint(LOG)
    });
    let result = client.is_tree_prefix(prefix, tree).await;
    assert_eq!(client.get_session().get_statistics().invalid_answers, Default::default());
    assert!(result.is_err(), "{result:?}");
}
