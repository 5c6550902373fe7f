//! The plan changes that a validator takes from its log at a start.

use crate::branch::*;
use orbital_protocol::*;

const PLANNER: PrincipalId = PrincipalId(50);

/// Replays a change, the result of `create_action`, its reversal and a second change under the last head. Returns the sequence numbers
/// that the gateways get.
fn replay_log(create_action: impl Fn(Principal, &Registry) -> GovernanceAction, has_operations: bool) -> Vec<u64> {
    let fleet = create_fleet();
    let registry = &fleet.genesis.registry;
    let signer = fleet.create_signer(KeyOwner::Principal(PLANNER));
    let principal = Principal { name: "scheduler".into(), key: signer.get_ed25519_key(), roles: vec![Role::Planner] };
    let grant = vec![
        GovernanceAction::SetPrincipal { id: PLANNER, principal: principal.clone() },
        GovernanceAction::SetContactPlan { plan: registry.contact_plan, proposers: registry.proposers.clone() },
    ];
    let actions = [grant.clone(), vec![create_action(principal, registry)], grant];
    let operations = Vec::from_iter(
        (0..).zip(actions).map(|(sequence, actions)| fleet.sign_queued_governance(sequence, 0, actions)),
    );
    let mut branch = Branch::new(&fleet, &ALL);
    branch.receive_snapshot(&fleet.finalize_block(&fleet.genesis.create_snapshot(), |state| {
        for signed in &operations {
            state.apply_governance(&fleet.context, signed).unwrap();
        }
    }));
    let create_change = |sequence| {
        let base_plan = registry.contact_plan.digest;
        let change =
            PlanChange { planner: PLANNER, base_plan, sequence, expires_at: MissionTime::MAX, difference: Vec::new() };
        Entry::PlanChange(Box::new(change.sign_change(&fleet.context, &*signer)))
    };
    let get_operation = |index: usize| Entry::Governance(Box::new(operations[index].clone()));
    let mut leaves = Vec::new();
    // Anyone can log an operation a second time.
    for entry in
        [get_operation(0), create_change(1), get_operation(1), get_operation(2), create_change(2), get_operation(1)]
    {
        if has_operations || matches!(entry, Entry::PlanChange(_)) {
            let leaf = orbital_fixtures::TestFleet::create_leaf(MissionTime::ZERO, entry);
            leaves.push((branch.log.append_leaf(leaf.clone()), leaf));
        }
    }
    let machine = &mut branch.nodes[0].machine;
    machine.handle_commit(&branch.log, MissionTime::ZERO, leaves.len() as u64, MissionTime::ZERO, &leaves).unwrap();
    let [sent, repeated] =
        [machine.poll_effects().gateway_messages, machine.list_gateway_messages(&branch.log).unwrap()]
            .map(list_sequences);
    assert_eq!(sent, repeated);
    sent
}

fn list_sequences(messages: Vec<ToGateway>) -> Vec<u64> {
    let get_sequence = |message| match message {
        ToGateway::PlanChange(signed) => Some(signed.change.sequence),
        _ => None,
    };
    messages.into_iter().filter_map(get_sequence).collect()
}

fn remove_role(principal: Principal, _: &Registry) -> GovernanceAction {
    GovernanceAction::SetPrincipal { id: PLANNER, principal: Principal { roles: vec![Role::Auditor], ..principal } }
}

#[test]
fn replay_no_voided_plan_change_of_key_that_has_regained_its_role() {
    assert_eq!(replay_log(remove_role, true), [2]);
    assert_eq!(replay_log(|_, _| GovernanceAction::RevokePrincipal { id: PLANNER }, true), [2]);
    assert_eq!(replay_log(|principal, _| GovernanceAction::RevokeKey { key: principal.key }, true), [2]);
    let set_plan = |_, registry: &Registry| GovernanceAction::SetContactPlan {
        plan: BlobId::from_bytes(b"other").unwrap(),
        proposers: registry.proposers.clone(),
    };
    assert_eq!(replay_log(set_plan, true), [2]);
}

#[test]
fn replay_plan_changes_of_renamed_planner() {
    let rename_planner = |principal, _: &Registry| GovernanceAction::SetPrincipal {
        id: PLANNER,
        principal: Principal { name: "renamed".into(), ..principal },
    };
    assert_eq!(replay_log(rename_planner, true), [1, 2]);
    assert_eq!(replay_log(rename_planner, false), [1, 2]);
}

/// See `journal/bug-replay-revives-plan-change-of-earlier-release.md`.
#[test]
#[should_panic(expected = "the replay has revived a voided plan change")]
fn replay_no_plan_change_that_an_operation_in_another_log_has_voided() {
    assert_eq!(replay_log(remove_role, false), [2], "the replay has revived a voided plan change");
}

/// The planner has its head from another center. Each change is for the plan of the next head, or for an unknown one.
#[test]
fn send_plan_change_once_the_head_has_its_base_plan() {
    let fleet = create_fleet();
    let signer = fleet.create_signer(KeyOwner::Principal(PLANNER));
    let principal = Principal { name: "scheduler".into(), key: signer.get_ed25519_key(), roles: vec![Role::Planner] };
    let [next_plan, unknown_plan] = [b"a", b"b"].map(|bytes| BlobId::from_bytes(bytes).unwrap());
    let apply_action = |snapshot: &RootSnapshot, sequence, action| {
        let signed = fleet.sign_queued_governance(sequence, 0, vec![action]);
        fleet.finalize_block(snapshot, |state| {
            state.apply_governance(&fleet.context, &signed).unwrap();
        })
    };
    let old_head =
        apply_action(&fleet.genesis.create_snapshot(), 0, GovernanceAction::SetPrincipal { id: PLANNER, principal });
    let proposers = fleet.genesis.registry.proposers.clone();
    let new_head = apply_action(&old_head, 1, GovernanceAction::SetContactPlan { plan: next_plan, proposers });
    let mut branch = Branch::new(&fleet, &ALL);
    branch.receive_snapshot(&old_head);
    let leaves = [(1, next_plan.digest), (2, unknown_plan.digest)].map(|(sequence, base_plan)| {
        let change =
            PlanChange { planner: PLANNER, base_plan, sequence, expires_at: MissionTime::MAX, difference: Vec::new() };
        let entry = Entry::PlanChange(Box::new(change.sign_change(&fleet.context, &*signer)));
        let leaf = orbital_fixtures::TestFleet::create_leaf(MissionTime::ZERO, entry);
        (branch.log.append_leaf(leaf.clone()), leaf)
    });
    let machine = &mut branch.nodes[0].machine;
    machine.handle_commit(&branch.log, MissionTime::ZERO, 2, MissionTime::ZERO, &leaves).unwrap();
    assert_eq!(list_sequences(machine.poll_effects().gateway_messages), [0; 0]);
    machine.handle_snapshot(&branch.log, MissionTime::ZERO, new_head.into()).unwrap();
    assert_eq!(list_sequences(machine.poll_effects().gateway_messages), [1]);
    assert_eq!(list_sequences(machine.list_gateway_messages(&branch.log).unwrap()), [1]);
}
