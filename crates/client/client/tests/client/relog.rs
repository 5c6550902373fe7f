//! Every signed, orphaned entry gets a copy, or the report says why it may have none.

use crate::mock::*;
use orbital_client::*;
use orbital_net::ledger::Response;
use orbital_protocol::*;
use std::ops::Range;
use std::time::Duration;

const NEW_CENTER: NodeId = NodeId(1003);
const COPY_LOG: LogId = LogId { center: OTHER_CENTER, epoch: 0 };

struct Fixture {
    fleet: MockFleet,
    head: RootSnapshot,
    directory: tempfile::TempDir,
}

impl Fixture {
    /// Applies `actions`, and closes `LOG` at size 0.
    fn close_log(fleet: MockFleet, mut actions: Vec<GovernanceAction>) -> Self {
        actions.push(GovernanceAction::CloseEpoch { log: LOG });
        let head = finalize_governance(&FLEET.genesis.create_snapshot(), actions);
        Self { fleet, head, directory: tempfile::tempdir().unwrap() }
    }

    /// Appends a submission of `OPERATOR` that `signer` has signed.
    fn append_submission(&self, branch: u8, tags: Range<u8>, signer: PrincipalId) {
        let sequence = tags.start.into();
        let submission = Submission {
            log: LOG,
            client: OPERATOR,
            sequence,
            stream: Default::default(),
            entries: create_entries(tags),
        };
        let mut world = self.fleet.lock_world();
        let index = world.logs.entry((LOG, branch)).or_default().append_submission(MissionTime::ZERO, &submission);
        let signed = submission.sign(&FLEET.context, &*FLEET.create_signer(KeyOwner::Principal(signer)));
        world.submissions.insert((create_location(index), branch), signed);
    }

    fn refuse_requests(&self, center: NodeId, numbers: impl IntoIterator<Item = u8>) {
        let behavior = change_results(|result| *result = Err(Refusal::NotReady));
        self.fleet.update_validators(center, numbers, |validator| validator.behavior = Some(behavior.clone()));
    }

    fn restore_center(&self, center: NodeId) {
        self.fleet.update_validators(center, 1..=7, |validator| validator.behavior = None);
    }

    /// Runs in a new session, as a repeated command does.
    async fn relog_entries(&self) -> Vec<RelogOmission> {
        let timeouts = Timeouts { request: Duration::from_secs(4), ..MockFleet::get_timeouts() };
        let client = self.fleet.create_client_with(OPERATOR, timeouts);
        client.get_session().accept_head(self.head.clone()).unwrap();
        let outbox = Outbox::open_directory(self.directory.path(), OutboxLimits::UNLIMITED).unwrap();
        let submitter = client.open_durable_submitter(OTHER_CENTER, outbox, DurableOptions::default());
        let report = client.relog_entries(LOG, submitter.get_outbox()).await.unwrap();
        submitter.close_submitter().await;
        report.omissions
    }

    fn list_copies(&self) -> Vec<Entry> {
        self.fleet.list_entries(COPY_LOG).into_iter().filter(|entry| matches!(entry, Entry::Telemetry { .. })).collect()
    }
}

#[tokio::test]
async fn copy_each_entry_once_when_a_larger_branch_appears_between_two_calls() {
    let fixture = Fixture::close_log(MockFleet::start_fleet(), Vec::new());
    for (branch, tags) in [(0, 0..3), (0, 3..6), (1, 0..3), (1, 6..16)] {
        fixture.append_submission(branch, tags, OPERATOR);
    }
    fixture.fleet.update_validators(CENTER, 1..=2, |validator| validator.branch = 1);
    fixture.refuse_requests(CENTER, 1..=2);
    fixture.relog_entries().await;
    assert_eq!(fixture.list_copies(), create_entries(0..6));
    fixture.restore_center(CENTER);
    for _ in 0..2 {
        assert!(fixture.relog_entries().await.is_empty());
        assert_eq!(fixture.list_copies(), create_entries(0..16));
    }
}

#[tokio::test]
async fn copy_each_entry_once_from_two_profiles() {
    let mut fixture = Fixture::close_log(MockFleet::start_fleet(), Vec::new());
    for tags in [0..3, 3..8] {
        let expected = create_entries(0..tags.end);
        fixture.append_submission(0, tags, OPERATOR);
        for _profile in 0..2 {
            fixture.directory = tempfile::tempdir().unwrap();
            assert!(fixture.relog_entries().await.is_empty());
            assert_eq!(fixture.list_copies(), expected);
        }
    }
}

#[tokio::test]
async fn copy_the_entries_that_a_marker_claims_and_its_run_lacks() {
    let fixture = Fixture::close_log(MockFleet::start_fleet(), Vec::new());
    fixture.append_submission(0, 0..4, OPERATOR);
    let tree = Checkpoint::read(&fixture.fleet.lock_world().logs[&(LOG, 0)], LOG, 4).unwrap();
    let marker = serde_json::json!({"event": "entries-relogged", "tree": tree, "first_index": 0, "end_index": 4, "entry_count": 4});
    let submitter = fixture.fleet.create_client(OPERATOR).open_submitter(OTHER_CENTER);
    let marker = vec![Entry::OperatorAction { bytes: marker.to_string().into_bytes() }];
    for entries in [[marker, create_entries([0])].concat(), create_entries([1, 9])] {
        submitter.submit_entries(entries).await.unwrap();
    }
    assert!(fixture.relog_entries().await.is_empty());
    assert_eq!(fixture.list_copies(), create_entries([0, 1, 9, 2, 3]));
}

#[tokio::test]
async fn copy_from_any_center_and_name_one_that_does_not_answer() {
    let gateway = create_keys(KeyOwner::Gateway(NEW_CENTER)).get_node_keys();
    let validators = FLEET.fleet.create_validator_set(LogId { center: NEW_CENTER, epoch: 0 }, 7);
    let addition = GovernanceAction::AddCenter { center: NEW_CENTER, gateway, validators };
    let fixture = Fixture::close_log(MockFleet::start_centers(&[CENTER, OTHER_CENTER, NEW_CENTER]), vec![addition]);
    // The log's center and its first mirror have empty copies.
    fixture.append_submission(1, 0..3, OPERATOR);
    fixture.fleet.update_validators(OTHER_CENTER, 1..=7, |validator| validator.mirrored_branch = Some(0));
    fixture.fleet.update_validators(NEW_CENTER, 1..=7, |validator| validator.mirrored_branch = Some(1));
    fixture.refuse_requests(NEW_CENTER, 1..=7);
    let omissions = fixture.relog_entries().await;
    let [RelogOmission::IncompleteList(ClientError::HoldersUnread { centers, .. })] = &omissions[..] else {
        panic!("omissions are {omissions:?}");
    };
    assert_eq!(*centers, [NEW_CENTER]);
    fixture.restore_center(NEW_CENTER);
    assert!(fixture.relog_entries().await.is_empty());
    assert_eq!(fixture.list_copies(), create_entries(0..3));
}

#[tokio::test]
async fn copy_only_entries_that_their_author_has_signed() {
    let fixture = Fixture::close_log(MockFleet::start_fleet(), Vec::new());
    fixture.append_submission(0, 0..2, OPERATOR);
    fixture.append_submission(0, 2..5, PrincipalId(OPERATOR.0 + 1));
    fixture.append_submission(0, 5..7, OPERATOR);
    for _ in 0..2 {
        let omissions = fixture.relog_entries().await;
        assert!(matches!(&omissions[..], [RelogOmission::InvalidSignature { indexes, .. }] if *indexes == (2..5)));
        assert_eq!(fixture.list_copies(), create_entries([0, 1, 5, 6]));
    }
}

#[tokio::test]
async fn copy_rejected_entries_once_any_holder_shows_their_signature() {
    let fixture = Fixture::close_log(MockFleet::start_fleet(), Vec::new());
    fixture.append_submission(0, 0..2, OPERATOR);
    fixture.append_submission(0, 2..4, OPERATOR);
    let damage_signatures = change_results(|result| {
        if let Ok(Response::BranchSubmissions(range)) = result {
            range.submissions[0].1.signature.0[0] ^= 1;
        }
    });
    fixture.fleet.set_behavior(1..=7, damage_signatures);
    assert_eq!(fixture.relog_entries().await.len(), 2);
    assert_eq!(fixture.list_copies(), []);
    fixture.fleet.update_validators(CENTER, [7], |validator| validator.behavior = None);
    assert!(fixture.relog_entries().await.is_empty());
    assert_eq!(fixture.list_copies(), create_entries(0..4));
}

/// Release 59c83e23 stored the next index under the start of the first leaf's hash.
#[tokio::test]
async fn log_stored_copies_and_distrust_cursor_without_a_tree() {
    let fixture = Fixture::close_log(MockFleet::start_fleet(), Vec::new());
    fixture.append_submission(0, 0..4, OPERATOR);
    let first_hash = fixture.fleet.lock_world().logs[&(LOG, 0)].read_leaf(0).unwrap().compute_hash();
    let outbox = Outbox::open_directory(fixture.directory.path(), OutboxLimits::UNLIMITED).unwrap();
    outbox.update_contents(|contents| {
        contents.append_entries(create_entries([9])).unwrap();
        contents.set_metadata(codec::decode(&first_hash.0[..8]).unwrap(), Some(codec::encode(&3u64)));
    });
    drop(outbox);
    assert!(fixture.relog_entries().await.is_empty());
    assert_eq!(fixture.list_copies(), create_entries([9, 0, 1, 2, 3]));
}

#[tokio::test]
async fn report_a_fork_whose_second_branch_no_holder_lists() {
    let mut fixture = Fixture::close_log(MockFleet::start_fleet(), Vec::new());
    let [smaller, larger] = [(0, 0..3), (1, 3..6)].map(|(branch, tags)| {
        fixture.append_submission(branch, tags, OPERATOR);
        let tree = Checkpoint::read(&fixture.fleet.lock_world().logs[&(LOG, branch)], LOG, 3).unwrap();
        CheckpointCertificate::Receipt(FLEET.sign_receipt(tree, 1..=5))
    });
    let evidence = ForkEvidence { smaller, larger, prefix: None };
    let genesis = FLEET.genesis.create_snapshot();
    fixture.head = FLEET.finalize_block(&genesis, |state| state.apply_evidence(&FLEET.context, &evidence).unwrap());
    assert!(matches!(fixture.relog_entries().await[..], [RelogOmission::MissingBranch]));
    fixture.fleet.update_validators(CENTER, 1..=2, |validator| validator.branch = 1);
    assert!(fixture.relog_entries().await.is_empty());
    assert_eq!(fixture.list_copies(), create_entries(0..6));
}

/// Open bug: `journal/bug-relog-repeats-copies.md`.
#[tokio::test]
#[should_panic(expected = "the entries have a second copy")]
async fn copy_each_entry_once_although_the_first_key_has_logged_much_since() {
    let mut fixture = Fixture::close_log(MockFleet::start_fleet(), Vec::new());
    fixture.append_submission(0, 0..3, OPERATOR);
    assert!(fixture.relog_entries().await.is_empty());
    let submitter = fixture.fleet.create_client(OPERATOR).open_submitter(OTHER_CENTER);
    let submit_action = |_| submitter.submit_entries(vec![Entry::OperatorAction { bytes: b"note".to_vec() }]);
    for _ in 0..41 {
        for receipt in Vec::from_iter((0..100).map(submit_action)) {
            receipt.await.unwrap();
        }
    }
    fixture.directory = tempfile::tempdir().unwrap();
    fixture.relog_entries().await;
    assert_eq!(fixture.list_copies(), create_entries(0..3), "the entries have a second copy");
}
