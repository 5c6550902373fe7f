use crate::branch::*;
use orbital_fixtures::TestFleet;
use orbital_merkle::{NodeSource, SourceError};
use orbital_protocol::*;

fn list_classes(branch: &Branch, messages: &[ToGateway], snapshot: &RootSnapshot) -> Vec<CommandClass> {
    let verify = |message: &ToGateway| match message {
        ToGateway::Command(bundle) => Some(bundle.verify(&branch.fleet.create_verifier(), &snapshot.state).unwrap()),
        _ => None,
    };
    messages.iter().filter_map(verify).collect()
}

/// A validator that starts reads the log first, and then its receipt.
fn restart_validator(branch: &Branch, snapshot: &RootSnapshot) -> Branch {
    let mut restarted = Branch { log: branch.log.clone(), now: branch.now, ..Branch::new(&branch.fleet, &[1]) };
    let mut leaves = Vec::from_iter(branch.log.list_leaves(0).map(|(index, leaf)| (index, leaf.clone())));
    leaves.retain(|(_, leaf)| leaf.entry.is_control());
    restarted.apply_input(|machine, log, now| {
        machine.handle_snapshot(log, now, snapshot.clone().into())?;
        machine.handle_commit(log, now, log.get_size(), now, &leaves)?;
        machine.handle_receipt(log, now, branch.receipt.clone().unwrap())
    });
    restarted
}

#[test]
fn release_hazardous_command_only_when_root_final() {
    let fleet = create_fleet();
    let genesis = fleet.genesis.create_snapshot();
    let mut branch = Branch::new(&fleet, &ALL);
    branch.commit_entry(50, create_command(&fleet, BURN_APID, 1));
    branch.commit_action(100, "load");
    assert_eq!(branch.gateway_messages, []);
    let index = branch.commit_entry(103, create_command(&fleet, BURN_APID, 2));
    branch.commit_action(120, "load");
    assert!(branch.list_anchors()[0].get_checkpoint().size > index);
    assert_eq!(list_classes(&branch, &branch.gateway_messages, &genesis), []);

    let snapshot = branch.finalize_anchors(&genesis);
    branch.receive_snapshot(&snapshot);
    branch.receive_snapshot(&fleet.finalize_block(&snapshot, |_| {}));
    assert_eq!(list_classes(&branch, &branch.gateway_messages, &snapshot), [CommandClass::Hazardous]);
    let repeated = branch.nodes[0].machine.list_gateway_messages(&branch.log).unwrap();
    assert_eq!(list_classes(&branch, &repeated, &snapshot), [CommandClass::Hazardous]);
}

#[test]
fn release_routine_command_with_receipt_until_it_expires() {
    let fleet = create_fleet();
    let genesis = fleet.genesis.create_snapshot();
    let mut branch = Branch::new(&fleet, &ALL);
    branch.commit_entry(50, create_command(&fleet, HOUSEKEEPING_APID, 1));
    assert_eq!(list_classes(&branch, &branch.gateway_messages, &genesis), [CommandClass::Routine]);
    branch.commit_action(300_000, "load");
    branch.receive_snapshot(&branch.finalize_anchors(&genesis));
    let repeated = branch.nodes[0].machine.list_gateway_messages(&branch.log).unwrap();
    assert_eq!(list_classes(&branch, &repeated, &genesis), []);
}

#[test]
fn resume_delivery_once_clock_that_was_ahead_is_corrected() {
    let fleet = create_fleet();
    let genesis = fleet.genesis.create_snapshot();
    let mut branch = Branch::new(&fleet, &ALL);
    branch.commit_entry(50, create_command(&fleet, HOUSEKEEPING_APID, 1));
    branch.commit_action(300_000, "clock ahead");
    branch.receive_snapshot(&branch.finalize_anchors(&genesis));
    branch.gateway_messages.clear();
    branch.apply_input(|machine, log, _| machine.handle_timeout(log, MissionTime::from_seconds(60)));
    assert_eq!(list_classes(&branch, &branch.gateway_messages, &genesis), [CommandClass::Routine]);
}

#[test]
fn stop_delivery_only_on_terminal_outcome_of_target() {
    let fleet = create_fleet();
    let mut branch = Branch::new(&fleet, &ALL);
    branch.commit_entry(50, create_command(&fleet, HOUSEKEEPING_APID, 1));
    let command = TestFleet::create_order(NodeId(1), HOUSEKEEPING_APID, 0).compute_id();
    for (signer, satellite, kind, expected_count) in [
        (2, 1, OutcomeKind::Executed, 1),
        (2, 2, OutcomeKind::Executed, 1),
        (1, 1, OutcomeKind::Accepted, 1),
        (1, 1, OutcomeKind::Executed, 0),
    ] {
        let outcome = Outcome { command, center: LOG.center, satellite: NodeId(satellite), kind, time: branch.now };
        let signed = outcome.sign(&fleet.context, &*fleet.create_signer(KeyOwner::Satellite(NodeId(signer))));
        branch.commit_entry(60, Entry::Outcome(Box::new(signed)));
        assert_eq!(branch.nodes[0].machine.list_gateway_messages(&branch.log).unwrap().len(), expected_count);
    }
}

#[test]
fn prove_entry_of_gateway_once_it_is_root_final() {
    let fleet = create_fleet();
    let mut branch = Branch::new(&fleet, &ALL);
    let delivery = Delivery { command: Hash::default(), event: DeliveryEvent::Expired, time: MissionTime::ZERO };
    let index = branch.commit_entry(50, Entry::Delivery(Box::new(delivery)));
    branch.commit_action(1300, "load");
    let snapshot = branch.finalize_anchors(&fleet.genesis.create_snapshot());
    assert!(branch.gateway_messages.drain(..).all(|message| matches!(message, ToGateway::Anchor(_))));
    branch.receive_snapshot(&snapshot);
    let [ToGateway::FinalEntries { record, leaves }] = &branch.gateway_messages[..] else {
        panic!("expected one proof, got {:?}", branch.gateway_messages);
    };
    assert_eq!((leaves[0].index, leaves[0].verify_root_final(&fleet.create_verifier(), record)), (index, Ok(())));
}

#[test]
fn repeat_open_commands_on_request_of_a_gateway() {
    let fleet = create_fleet();
    let mut branch = Branch::new(&fleet, &ALL);
    branch.commit_entry(50, create_command(&fleet, HOUSEKEEPING_APID, 1));
    let expected = std::mem::take(&mut branch.gateway_messages);
    let messages = branch.nodes[0].machine.list_gateway_messages(&branch.log).unwrap();
    assert_eq!((messages.len(), messages), (1, expected));
}

#[test]
fn release_unanchored_cancellation_of_closed_epoch_before_its_command() {
    let fleet = create_fleet();
    let mut branch = Branch::new(&fleet, &ALL);
    let burn_index = branch.commit_entry(103, create_command(&fleet, BURN_APID, 2));
    branch.commit_action(120, "load");
    let snapshot = branch.finalize_anchors(&fleet.genesis.create_snapshot());
    let cancellation_index = branch.commit_entry(130, create_cancellation(&fleet, BURN_APID));
    branch.commit_entry(131, create_command(&fleet, HOUSEKEEPING_APID, 1));
    let closing = fleet.sign_governance(0, vec![GovernanceAction::CloseEpoch { log: LOG }]);
    let snapshot = fleet.finalize_block(&snapshot, |state| state.apply_governance(&fleet.context, &closing).unwrap());

    let restarted = restart_validator(&branch, &snapshot);
    let repeated = restarted.nodes[0].machine.list_gateway_messages(&branch.log).unwrap();
    for messages in [restarted.gateway_messages, repeated] {
        let get_index = |message| if let ToGateway::Command(bundle) = message { Some(bundle.index) } else { None };
        assert_eq!(Vec::from_iter(messages.into_iter().filter_map(get_index)), [cancellation_index, burn_index]);
    }
}

#[test]
fn keep_a_command_closed_whose_outcome_precedes_the_replacement_of_its_key() {
    let fleet = create_fleet();
    let satellite = NodeId(1);
    let old_signer = fleet.create_signer(KeyOwner::Satellite(satellite));
    let new_signer = orbital_fixtures::create_stand_in_signer([7; 32]);
    let action = GovernanceAction::SetSatellite { id: satellite, keys: new_signer.get_node_keys() };
    let operation = fleet.sign_governance(0, vec![action]);
    let genesis = fleet.genesis.create_snapshot();
    let snapshot = fleet.finalize_block(&genesis, |state| state.apply_governance(&fleet.context, &operation).unwrap());
    let create_order = |nonce| TestFleet::create_order(satellite, HOUSEKEEPING_APID, nonce);
    let create_outcome = |nonce, signer: &dyn Signer| {
        let command = create_order(nonce).compute_id();
        let outcome =
            Outcome { command, center: LOG.center, satellite, kind: OutcomeKind::Executed, time: MissionTime::ZERO };
        Entry::Outcome(Box::new(outcome.sign(&fleet.context, signer)))
    };
    let list_open_indexes = |branch: &Branch| {
        let messages = branch.nodes[0].machine.list_gateway_messages(&branch.log).unwrap().into_iter();
        Vec::from_iter(
            messages
                .filter_map(|message| if let ToGateway::Command(bundle) = message { Some(bundle.index) } else { None }),
        )
    };
    let mut branch = Branch::new(&fleet, &ALL);
    let indexes = [0, 1, 2].map(|nonce| {
        branch.commit_entry(50, Entry::Command(Box::new(fleet.sign_command(create_order(nonce), &[PrincipalId(1)]))))
    });
    branch.commit_entry(60, create_outcome(0, &*old_signer));
    branch.receive_snapshot(&snapshot);
    branch.commit_entry(70, create_outcome(2, &*old_signer));
    assert_eq!(list_open_indexes(&branch), indexes[1..]);
    branch.commit_entry(80, create_outcome(2, &*new_signer));
    branch.commit_entry(90, create_outcome(1, &*old_signer));
    assert_eq!(list_open_indexes(&branch), [indexes[1]]);

    branch.now = MissionTime::from_seconds(100);
    assert_eq!(list_open_indexes(&restart_validator(&branch, &snapshot)), [indexes[1]]);
}

#[test]
fn release_a_command_again_once_its_target_has_returned() {
    let spec = FleetSpec::new(5, 2);
    let fleet = TestFleet::create_stand_in(&spec);
    let mut snapshot = fleet.genesis.create_snapshot();
    let mut branch = Branch::new(&fleet, &ALL);
    branch.commit_entry(50, create_command(&fleet, HOUSEKEEPING_APID, 1));
    let id = NodeId(1);
    let keys = snapshot.state.registry.committee.get_keys(id).unwrap().clone();
    let steps = [(GovernanceAction::RetireSatellite { id }, 0), (GovernanceAction::SetSatellite { id, keys }, 1)];
    for (sequence, (action, expected_count)) in (0..).zip(steps) {
        let operation = fleet.sign_governance(sequence, vec![action]);
        snapshot = fleet.finalize_block(&snapshot, |state| state.apply_governance(&fleet.context, &operation).unwrap());
        branch.gateway_messages.clear();
        branch.receive_snapshot(&snapshot);
        assert_eq!(list_classes(&branch, &branch.gateway_messages, &snapshot).len(), expected_count);
    }
}

#[test]
fn repeat_cancellation_after_key_rotation_but_not_after_revocation() {
    let fleet = create_fleet();
    let genesis = fleet.genesis.create_snapshot();
    let id = FleetSpec::FIRST_OPERATOR;
    let key = fleet.create_signer(KeyOwner::Principal(PrincipalId(500))).get_ed25519_key();
    let principal = Principal { key, ..genesis.state.registry.principals[&id].clone() };
    for (action, expected_count) in
        [(GovernanceAction::SetPrincipal { id, principal }, 1), (GovernanceAction::RevokePrincipal { id }, 0)]
    {
        let mut branch = Branch::new(&fleet, &ALL);
        branch.commit_entry(50, create_command(&fleet, HOUSEKEEPING_APID, 1));
        branch.commit_entry(51, create_cancellation(&fleet, HOUSEKEEPING_APID));
        let governance = fleet.sign_governance(0, vec![action]);
        let snapshot =
            fleet.finalize_block(&genesis, |state| state.apply_governance(&fleet.context, &governance).unwrap());
        branch.receive_snapshot(&snapshot);
        for branch in [&restart_validator(&branch, &snapshot), &branch] {
            let messages = branch.nodes[0].machine.list_gateway_messages(&branch.log).unwrap();
            assert_eq!(
                messages.iter().filter(|message| matches!(message, ToGateway::Command(_))).count(),
                expected_count
            );
        }
    }
}

#[test]
fn prove_requested_success_that_only_its_target_has_signed() {
    let fleet = create_fleet();
    let mut branch = Branch::new(&fleet, &ALL);
    let command = Hash::default();
    let outcomes = [
        (1, OutcomeKind::Accepted),
        (1, OutcomeKind::Executed),
        (1, OutcomeKind::EffectUnknown),
        (2, OutcomeKind::Executed),
    ];
    let indexes = outcomes.map(|(signer, kind)| {
        let outcome = Outcome { command, center: LOG.center, satellite: NodeId(1), kind, time: branch.now };
        let signed = outcome.sign(&fleet.context, &*fleet.create_signer(KeyOwner::Satellite(NodeId(signer))));
        branch.commit_entry(60, Entry::Outcome(Box::new(signed)))
    });
    branch.commit_action(1300, "load");
    let restarted = restart_validator(&branch, &branch.finalize_anchors(&fleet.genesis.create_snapshot()));
    let prove_outcome =
        |satellite| restarted.nodes[0].machine.prove_terminal_outcome(&restarted.log, satellite, command).unwrap();
    let Some(ToGateway::FinalEntries { record, leaves }) = prove_outcome(NodeId(1)) else { panic!("expected a proof") };
    assert_eq!((leaves[0].index, leaves[0].verify_root_final(&fleet.create_verifier(), &record)), (indexes[1], Ok(())));
    assert_eq!(prove_outcome(NodeId(2)), None);
}

#[test]
fn repeat_cancellation_after_restart_although_its_replaced_key_is_not_in_genesis() {
    let fleet = create_fleet();
    let id = PrincipalId(500);
    let mut branch = Branch::new(&fleet, &ALL);
    let order = TestFleet::create_order(NodeId(1), HOUSEKEEPING_APID, 0).create_cancellation([0; 16]);
    branch.commit_entry(50, Entry::Command(Box::new(fleet.sign_command(order, &[id]))));
    let mut snapshot = fleet.genesis.create_snapshot();
    for (sequence, key_owner) in [(0, id), (1, PrincipalId(501))] {
        let key = fleet.create_signer(KeyOwner::Principal(key_owner)).get_ed25519_key();
        let principal = Principal { name: "new".into(), key, roles: vec![Role::Operator] };
        let actions = vec![GovernanceAction::SetPrincipal { id, principal }];
        let governance = fleet.sign_queued_governance(sequence, sequence, actions);
        snapshot =
            fleet.finalize_block(&snapshot, |state| state.apply_governance(&fleet.context, &governance).unwrap());
        branch.receive_snapshot(&snapshot);
    }
    let repeats_cancellation = |branch: &Branch| {
        let messages = branch.nodes[0].machine.list_gateway_messages(&branch.log).unwrap();
        messages.iter().any(|message| matches!(message, ToGateway::Command(_)))
    };
    assert!(repeats_cancellation(&branch));
    let restarted = restart_validator(&branch, &snapshot);
    assert!(repeats_cancellation(&restarted), "the restarted validator does not repeat the cancellation");
}

#[test]
fn repeat_taken_registration_of_an_operator_to_a_gateway() {
    let fleet = create_fleet();
    let id = PrincipalId(500);
    let key = fleet.create_signer(KeyOwner::Principal(id)).get_ed25519_key();
    let principal = Principal { name: "new".into(), key, roles: vec![Role::Operator] };
    let governance = fleet.sign_queued_governance(0, 0, vec![GovernanceAction::SetPrincipal { id, principal }]);
    let mut branch = Branch::new(&fleet, &ALL);
    branch.commit_entry(50, Entry::Governance(Box::new(governance.clone())));
    let snapshot = fleet.finalize_block(&fleet.genesis.create_snapshot(), |state| {
        state.apply_governance(&fleet.context, &governance).unwrap()
    });
    branch.receive_snapshot(&snapshot);
    let expected = ToGateway::Governance(SignedGovernance::create_unsigned(governance.operation));
    for branch in [&restart_validator(&branch, &snapshot), &branch] {
        assert!(branch.nodes[0].machine.list_gateway_messages(&branch.log).unwrap().contains(&expected));
    }
}

/// A log whose leaf at `damaged_index` cannot be read.
struct DamagedLog<'a> {
    log: &'a dyn LogView,
    damaged_index: u64,
}

impl NodeSource for DamagedLog<'_> {
    fn get_subtree_hash(&self, level: u32, index: u64) -> Result<Hash, SourceError> {
        self.log.get_subtree_hash(level, index)
    }
}

impl LogView for DamagedLog<'_> {
    fn get_size(&self) -> u64 {
        self.log.get_size()
    }

    fn read_leaf(&self, index: u64) -> Result<Leaf, SourceError> {
        if index == self.damaged_index { Err(SourceError("damaged".into())) } else { self.log.read_leaf(index) }
    }
}

#[test]
fn prove_requested_outcome_that_follows_an_unreadable_one() {
    let fleet = create_fleet();
    let mut branch = Branch::new(&fleet, &ALL);
    let commands = [0, 1].map(|number| (NodeId(1), Hash::compute(&[number])));
    let indexes = commands.map(|(satellite, command)| {
        let outcome = Outcome { command, center: LOG.center, satellite, kind: OutcomeKind::Executed, time: branch.now };
        let signed = outcome.sign(&fleet.context, &*fleet.create_signer(KeyOwner::Satellite(satellite)));
        branch.commit_entry(60, Entry::Outcome(Box::new(signed)))
    });
    branch.commit_action(1300, "load");
    branch.receive_snapshot(&branch.finalize_anchors(&fleet.genesis.create_snapshot()));
    let view = DamagedLog { log: &branch.log, damaged_index: indexes[0] };
    let messages = branch.nodes[0].machine.prove_terminal_outcomes(&view, &commands);
    assert!(matches!(&messages[..], [ToGateway::FinalEntries { leaves, .. }] if leaves[0].index == indexes[1]));
}

#[test]
fn report_cancellation_that_lacks_its_receipt_after_a_restart() {
    let fleet = create_fleet();
    let mut branch = Branch::new(&fleet, &ALL);
    let order = TestFleet::create_order(NodeId(1), BURN_APID, 0).create_cancellation([0; 16]);
    let entry = Entry::Command(Box::new(fleet.sign_command(order, &[FleetSpec::FIRST_OPERATOR])));
    let index = branch.commit_entry(50, entry);
    let mut restarted = Branch { log: branch.log.clone(), now: branch.now, ..Branch::new(&fleet, &[1]) };
    let leaves = Vec::from_iter(branch.log.list_leaves(0).map(|(index, leaf)| (index, leaf.clone())));
    restarted.apply_input(|machine, log, now| machine.handle_commit(log, now, log.get_size(), now, &leaves));
    assert_eq!(restarted.nodes[0].machine.find_awaiting_cancellation(&restarted.log), Some(index));
    restarted.apply_input(|machine, log, now| machine.handle_receipt(log, now, branch.receipt.clone().unwrap()));
    assert_eq!(restarted.nodes[0].machine.find_awaiting_cancellation(&restarted.log), None);
}
