//! An operator who floods commands fills only its own share of the open commands.

use crate::branch::*;
use orbital_finality::MAX_OPEN_COMMANDS_PER_AUTHOR;
use orbital_fixtures::TestFleet;
use orbital_index::Index;
use orbital_protocol::{ledger::Refusal, *};

const SHARE_SIZE: u64 = MAX_OPEN_COMMANDS_PER_AUTHOR as u64;
const FLOODER: PrincipalId = FleetSpec::FIRST_OPERATOR;
const OTHER_OPERATOR: PrincipalId = FleetSpec::SECOND_OPERATOR;

fn create_order_leaf(fleet: &TestFleet, client: PrincipalId, signer: PrincipalId, nonce: u64) -> Leaf {
    let command = fleet.sign_command(TestFleet::create_order(NodeId(1), HOUSEKEEPING_APID, nonce.into()), &[signer]);
    Leaf { client, ..TestFleet::create_leaf(MissionTime::ZERO, Entry::Command(Box::new(command))) }
}

fn create_outcome_leaf(fleet: &TestFleet, nonce: u64) -> Leaf {
    let satellite = NodeId(1);
    let time = MissionTime::ZERO;
    let command = TestFleet::create_order(satellite, HOUSEKEEPING_APID, nonce.into()).compute_id();
    let outcome = Outcome { command, center: LOG.center, satellite, kind: OutcomeKind::Executed, time };
    let signed = outcome.sign(&fleet.context, &*fleet.create_signer(KeyOwner::Satellite(satellite)));
    TestFleet::create_leaf(time, Entry::Outcome(Box::new(signed)))
}

/// Commits `leaves` with a receipt, and returns the indexes of the commands that this releases.
fn commit_leaves(branch: &mut Branch, leaves: impl IntoIterator<Item = Leaf>) -> Vec<u64> {
    let leaves = Vec::from_iter(leaves.into_iter().map(|leaf| (branch.log.append_leaf(leaf.clone()), leaf)));
    let log = &branch.log;
    let machine = &mut branch.nodes[0].machine;
    let receipt = branch.fleet.sign_receipt(Checkpoint::read(log, LOG, log.get_size()).unwrap(), ALL);
    machine.handle_commit(log, branch.now, log.get_size(), branch.now, &leaves).unwrap();
    machine.handle_receipt(log, branch.now, receipt).unwrap();
    list_command_indexes(machine.poll_effects().gateway_messages)
}

fn list_command_indexes(messages: Vec<ToGateway>) -> Vec<u64> {
    let get_index = |message| match message {
        ToGateway::Command(bundle) => Some(bundle.index),
        _ => None,
    };
    messages.into_iter().filter_map(get_index).collect()
}

#[test]
fn defer_only_commands_of_flooder_until_earlier_ones_end() {
    let fleet = create_fleet();
    let mut branch = Branch::new(&fleet, &[1]);
    let flood = (0..SHARE_SIZE + 20_000).map(|nonce| create_order_leaf(&fleet, FLOODER, FLOODER, nonce));
    assert!(commit_leaves(&mut branch, flood).into_iter().eq(0..SHARE_SIZE));
    let other_leaf = create_order_leaf(&fleet, OTHER_OPERATOR, OTHER_OPERATOR, 1_000_000);
    assert_eq!(commit_leaves(&mut branch, [other_leaf]), [SHARE_SIZE + 20_000]);
    // The first deferred command has ended too, so it is skipped.
    let outcomes = [SHARE_SIZE, 0, 1].map(|nonce| create_outcome_leaf(&fleet, nonce));
    assert_eq!(commit_leaves(&mut branch, outcomes), [SHARE_SIZE + 1, SHARE_SIZE + 2]);
}

#[test]
fn release_valid_commands_despite_full_share_of_unauthorized_ones() {
    let fleet = create_fleet();
    let mut branch = Branch::new(&fleet, &[1]);
    let valid_indexes = [0, SHARE_SIZE + 10];
    let select_signer = |nonce| if valid_indexes.contains(&nonce) { FLOODER } else { PrincipalId(99) };
    let flood = (0..SHARE_SIZE + 20).map(|nonce| create_order_leaf(&fleet, FLOODER, select_signer(nonce), nonce));
    assert_eq!(commit_leaves(&mut branch, flood), valid_indexes);
}

#[test]
fn release_cancellation_despite_full_share_of_commands() {
    let fleet = create_fleet();
    let mut branch = Branch::new(&fleet, &[1]);
    commit_leaves(&mut branch, (0..SHARE_SIZE + 10).map(|nonce| create_order_leaf(&fleet, FLOODER, FLOODER, nonce)));
    let entry = create_cancellation(&fleet, HOUSEKEEPING_APID);
    let leaf = Leaf { client: FLOODER, ..TestFleet::create_leaf(MissionTime::ZERO, entry) };
    assert_eq!(commit_leaves(&mut branch, [leaf]), [SHARE_SIZE + 10]);
}

fn create_cancellation_leaf(fleet: &TestFleet, nonce: u64) -> Leaf {
    let order = TestFleet::create_order(NodeId(1), HOUSEKEEPING_APID, nonce.into()).create_cancellation([1; 16]);
    let entry = Entry::Command(Box::new(fleet.sign_command(order, &[FLOODER])));
    Leaf { client: FLOODER, ..TestFleet::create_leaf(MissionTime::ZERO, entry) }
}

#[test]
fn release_each_cancellation_before_its_command_up_to_the_limit_of_format_3() {
    let fleet = create_fleet();
    let mut branch = Branch::new(&fleet, &[1]);
    let create_command_leaf = |nonce| create_order_leaf(&fleet, OTHER_OPERATOR, OTHER_OPERATOR, nonce);
    commit_leaves(&mut branch, [create_command_leaf(1)]);
    // The index of each cancellation is the nonce of its command.
    let mut commit_cancellations = |nonces: std::ops::Range<u64>| {
        let leaves = nonces.clone().map(|nonce| create_cancellation_leaf(&fleet, nonce));
        assert!(commit_leaves(&mut branch, leaves).into_iter().eq(nonces));
        branch.nodes[0].machine.poll_cancellation_usage().unwrap()
    };
    let entries = vec![create_cancellation_leaf(&fleet, 0).entry];
    let submission = Submission { log: LOG, client: FLOODER, sequence: 0, stream: Default::default(), entries };
    let refusal = Refusal::CancellationLimit { satellite: NodeId(1) };

    let usage = commit_cancellations(1..SHARE_SIZE + 10);
    assert_eq!(usage.check_submission(&submission, FleetFormat::V3), Ok(()));
    assert_eq!(usage.check_submission(&submission, FleetFormat::V4), Err(refusal.clone()));
    let end_index = SHARE_SIZE + 16_000;
    let usage = commit_cancellations(SHARE_SIZE + 10..end_index);
    assert_eq!(usage.check_submission(&submission, FleetFormat::V3), Err(Refusal::Invalid(refusal.to_string())));
    assert_eq!(usage.check_submission(&Submission { client: OTHER_OPERATOR, ..submission }, FleetFormat::V3), Ok(()));

    assert_eq!(commit_leaves(&mut branch, [create_command_leaf(2)]), [end_index]);
    let repeated_indexes = list_command_indexes(branch.nodes[0].machine.list_gateway_messages(&branch.log).unwrap());
    assert!(repeated_indexes.into_iter().eq((1..end_index).chain([0, end_index])));
}

#[test]
fn rebuild_damaged_indexes_and_resume_deferred_commands() {
    let fleet = create_fleet();
    let mut branch = Branch::new(&fleet, &[1]);
    let index = Index::default();
    branch.nodes[0].machine.restore_checkpoint(&branch.log, branch.now, 0, index.clone());
    commit_leaves(
        &mut branch,
        (0..SHARE_SIZE + 20_000).map(|nonce| create_order_leaf(&fleet, FLOODER, FLOODER, nonce)),
    );
    assert!(!index.is_damaged());

    index.mark_damaged();
    assert!(commit_leaves(&mut branch, [create_outcome_leaf(&fleet, 0)]).is_empty());
    let command = TestFleet::create_order(NodeId(1), HOUSEKEEPING_APID, 5u64.into()).compute_id();
    let machine = &mut branch.nodes[0].machine;
    assert!(machine.get_command_history(&command).is_err());

    let log = &branch.log;
    let read_leaves =
        |from_index| Ok(log.list_leaves(from_index).take(1000).map(|(index, leaf)| (index, leaf.clone())).collect());
    machine.rebuild_indexes(log, branch.now, read_leaves).unwrap();
    assert!(!index.is_damaged());
    assert_eq!(machine.get_command_history(&command).unwrap().unwrap().command_indexes, [5]);
    assert!(list_command_indexes(machine.poll_effects().gateway_messages).into_iter().eq(1..=SHARE_SIZE));
}

#[test]
fn keep_oldest_cancellation_whose_key_the_validator_has_never_seen() {
    let fleet = create_fleet();
    let mut branch = Branch::new(&fleet, &[1]);
    let id = PrincipalId(500);
    branch.receive_snapshot(&fleet.finalize_block(&fleet.genesis.create_snapshot(), |state| {
        for (sequence, key_owner) in [(0, id), (1, PrincipalId(501))] {
            let key = fleet.create_signer(KeyOwner::Principal(key_owner)).get_ed25519_key();
            let principal = Principal { name: "new".into(), key, roles: vec![Role::Operator] };
            let actions = vec![GovernanceAction::SetPrincipal { id, principal }];
            state.apply_governance(&fleet.context, &fleet.sign_queued_governance(sequence, sequence, actions)).unwrap();
        }
    }));
    let order = TestFleet::create_order(NodeId(1), HOUSEKEEPING_APID, 0).create_cancellation([1; 16]);
    let entry = Entry::Command(Box::new(fleet.sign_command(order, &[id])));
    commit_leaves(&mut branch, [Leaf { client: FLOODER, ..TestFleet::create_leaf(MissionTime::ZERO, entry) }]);
    commit_leaves(&mut branch, (1..=SHARE_SIZE).map(|nonce| create_cancellation_leaf(&fleet, nonce)));
    let command_leaf = create_order_leaf(&fleet, OTHER_OPERATOR, OTHER_OPERATOR, 0);
    assert_eq!(commit_leaves(&mut branch, [command_leaf]), [SHARE_SIZE + 1]);
    let repeated_indexes = list_command_indexes(branch.nodes[0].machine.list_gateway_messages(&branch.log).unwrap());
    assert!(repeated_indexes.into_iter().eq(0..=SHARE_SIZE + 1));
}
