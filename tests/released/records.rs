//! Known-answer bytes for each stored, hashed or signed record. The samples differ in every field, so two fields or
//! variants that swap their order change the bytes.

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_bft as bft;
use orbital_finality::{Prover, RootKnowledge};
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_ledger::{Batch, SharedSubmission, ValidatorMask, WalRecord};
use orbital_protocol::*;
use orbital_search::{Filter, Order, SearchIndex};
use std::sync::Arc;

const LOG: LogId = TestFleet::LOG;

fn read_known_answer(name: &str) -> Vec<u8> {
    let mut lines = include_str!("version-1-records.txt").lines().filter_map(|line| line.split_once(' '));
    hex::decode(lines.find(|line| line.0 == name).unwrap_or_else(|| panic!("no known answer for {name}")).1).unwrap()
}

fn assert_known_answer<T: BorshSerialize + BorshDeserialize>(name: &str, value: &T) {
    let expected = read_known_answer(name);
    assert_eq!(hex::encode(codec::encode(value)), hex::encode(&expected), "{name}");
    assert!(codec::encode(&codec::decode::<T>(&expected).unwrap()) == expected, "{name}");
}

fn create_fleet() -> TestFleet {
    let genesis = codec::decode(&read_known_answer("genesis")).unwrap();
    TestFleet::from_genesis(Fleet::new([7; 32], create_standard_signer), genesis)
}

fn assert_leaf(name: &str, entry: Entry) {
    let leaf = Leaf {
        time: MissionTime(11),
        client: PrincipalId(12),
        sequence: 13,
        stream_tag: 0,
        stream_id: None,
        position: 14,
        entry,
    };
    assert_known_answer(&format!("leaf/{name}"), &(leaf.compute_hash(), leaf));
}

fn sign_submission(fleet: &TestFleet) -> SignedSubmission {
    let client = FleetSpec::FIRST_OPERATOR;
    let entries = vec![Entry::OperatorAction { bytes: vec![1, 2] }];
    Submission { log: LOG, client, sequence: 9, stream: Default::default(), entries }
        .sign(&fleet.context, &*fleet.create_signer(KeyOwner::Principal(client)))
}

#[test]
fn encode_plain_entries_as_released() {
    assert_leaf("telemetry", Entry::Telemetry { satellite: NodeId(1), digest: Hash([2; 32]) });
    assert_leaf("command-record", Entry::CommandRecord { satellite: NodeId(1), bytes: vec![2, 3] });
    assert_leaf("operator-action", Entry::OperatorAction { bytes: vec![2, 3] });
    assert_leaf("closing", Entry::Closing);
    assert_known_answer("submission", &sign_submission(&create_fleet()));
}

#[test]
fn encode_commands_and_their_identifiers_as_released() {
    let fleet = create_fleet();
    let mut order = TestFleet::create_order(NodeId(1), BURN_APID, 2);
    order.incarnation = 3;
    order.not_before = MissionTime(4);
    order.execute_at = Some(MissionTime(5));
    order.predecessor = Some(Hash([6; 32]));
    let mut load = order.clone();
    load.action = CommandAction::SoftwareLoad { image: BlobId { digest: Hash([7; 32]), size: 8 } };
    for (name, order) in [("cancel", order.create_cancellation([9; 16])), ("packet", order), ("software-load", load)] {
        assert_known_answer(&format!("command-id/{name}"), &order.compute_id());
        let command = fleet.sign_command(order, &[FleetSpec::FIRST_OPERATOR, FleetSpec::SECOND_OPERATOR]);
        assert_leaf(name, Entry::Command(Box::new(command)));
    }
}

#[test]
fn encode_deliveries_and_outcomes_as_released() {
    use OutcomeKind::*;
    let fleet = create_fleet();
    let command = Hash([1; 32]);
    let time = MissionTime(2);
    for (name, event) in
        [("uplinked", DeliveryEvent::Uplinked { satellite: NodeId(3) }), ("window-ended", DeliveryEvent::Expired)]
    {
        assert_leaf(name, Entry::Delivery(Box::new(Delivery { command, event, time })));
    }
    let kinds = [
        Accepted,
        Executed,
        Failed,
        Expired,
        Cancelled,
        CancelledTooLate,
        WrongIncarnation,
        PredecessorFailed,
        Unauthorized,
    ];
    assert_known_answer("outcome-kinds", &kinds);
    let outcome = Outcome { command, center: LOG.center, satellite: NodeId(3), kind: Executed, time };
    let signer = fleet.create_signer(KeyOwner::Satellite(NodeId(3)));
    assert_leaf("outcome", Entry::Outcome(Box::new(outcome.sign(&fleet.context, &*signer))));
}

#[test]
fn encode_governance_as_released() {
    use GovernanceAction::*;
    let fleet = create_fleet();
    let registry = &fleet.genesis.registry;
    let keys = &registry.committee.members[0].keys;
    let validators = fleet.fleet.create_validator_set(LOG, 1);
    let roles = vec![Role::Submitter, Role::Operator, Role::Approver, Role::Auditor, Role::Gateway, Role::Relay];
    let actions = vec![
        SetPrincipal { id: PrincipalId(1), principal: Principal { name: "name".into(), key: keys.ed25519, roles } },
        RevokePrincipal { id: PrincipalId(2) },
        SetSatellite { id: NodeId(3), keys: keys.clone() },
        RetireSatellite { id: NodeId(4) },
        SetGateway { center: NodeId(1005), keys: keys.clone() },
        AddCenter { center: NodeId(1006), gateway: keys.clone(), validators: validators.clone() },
        ReplaceValidators { center: NodeId(1007), validators },
        CloseEpoch { log: LogId { center: NodeId(1008), epoch: 9 } },
        SetHazardTable { table: registry.hazard_table.clone() },
        SetContactPlan { plan: BlobId { digest: Hash([10; 32]), size: 11 }, proposers: vec![NodeId(12)] },
        SetGovernanceKeys { keys: registry.governance_keys.clone() },
        SetParameters { parameters: registry.parameters.clone() },
    ];
    assert_leaf("governance", Entry::Governance(Box::new(fleet.sign_governance(13, actions))));
    assert_known_answer("lock-rules", &[LockRule::Reports, LockRule::Unlock]);
    assert_known_answer("genesis-head", &(fleet.context.genesis_hash, fleet.genesis.create_snapshot().head));
    let forked = EpochStatus::Forked { culprits: vec![ValidatorId(1)] };
    assert_known_answer("epoch-statuses", &[EpochStatus::Open, EpochStatus::Closing, EpochStatus::Closed, forked]);
}

#[test]
fn encode_write_ahead_log_records_as_released() {
    let parent = bft::BlockId { height: 1, position: 2, hash: [3; 32] };
    let create_certificate =
        |phase| bft::Certificate { vote: bft::Vote { phase, view: 4, block: parent }, signatures: vec![(5, [6; 64])] };
    let submissions = vec![SharedSubmission::new(sign_submission(&create_fleet()))];
    let payload = Batch { time: MissionTime(7), submissions, waiting_validators: ValidatorMask::ALL };
    let block = bft::Block { parent, position: 8, payload };
    assert_known_answer("ground-block-id", &block.compute_id());
    assert_known_answer("wal/block", &WalRecord::Block(Arc::new(block)));
    assert_known_answer("wal/view", &WalRecord::View(bft::ViewCertificate { view: 9, signatures: vec![(1, [2; 64])] }));
    assert_known_answer("wal/lock", &WalRecord::Lock(create_certificate(bft::Phase::Prepare)));
    assert_known_answer("wal/commit", &WalRecord::Commit(create_certificate(bft::Phase::Commit)));
}

/// The checked-in cluster never forked, so these two verdicts are not among its proof files.
#[test]
fn verify_released_proofs_of_forked_log() {
    let fleet = create_fleet();
    let mut log = FillerLog::default();
    log.append_leaf(TestFleet::create_leaf(MissionTime(1), Entry::OperatorAction { bytes: vec![2] }));
    let checkpoint = Checkpoint::read(&log, LOG, 1).unwrap();
    let sign_receipt = |checkpoint| CheckpointCertificate::Receipt(fleet.sign_receipt(checkpoint, 1..=5));
    let receipt = sign_receipt(checkpoint);
    let rival = sign_receipt(Checkpoint { root: Hash([3; 32]), ..checkpoint });
    let evidence = Arc::new(ForkEvidence { smaller: receipt.clone(), larger: rival, prefix: None });
    let active = fleet.genesis.create_snapshot();
    let closed = fleet.finalize_block(&active, |state| drop(state.apply_evidence(&fleet.context, &evidence)));
    for (name, head, status) in
        [("proof/contested", active, EntryStatus::Contested), ("proof/orphaned", closed, EntryStatus::Orphaned)]
    {
        let mut knowledge = RootKnowledge::from_snapshot(Arc::new(head));
        knowledge.evidence = Some(evidence.clone());
        let prover = Prover::new(fleet.context.genesis_hash, LOG, knowledge).unwrap();
        let proof = prover.prove_entry(&log, Some(&receipt), None, 0).unwrap();
        assert_known_answer(name, &proof);
        assert!(proof.verify(&fleet.create_verifier()).is_ok() && proof.verdict.get_status() == status, "{name}");
    }
}

#[test]
fn query_released_search_block() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("0000000000.block"), read_known_answer("search/0000000000.block")).unwrap();
    let index = SearchIndex::open(directory.path(), 4, Hash::default()).unwrap();
    let filter = Filter { satellite: Some(NodeId(1)), ..Filter::default() };
    assert_eq!(index.find_entries(&filter, 0..4, Order::Ascending, 4).unwrap(), [0, 2]);
}
