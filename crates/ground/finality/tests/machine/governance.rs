//! Pending governance operations and the revocations among them.

use crate::branch::*;
use orbital_finality::FinalityError;
use orbital_fixtures::TestFleet;
use orbital_protocol::*;

const OPERATOR: PrincipalId = FleetSpec::FIRST_OPERATOR;

fn sign_revocation(fleet: &TestFleet) -> SignedGovernance {
    fleet.sign_queued_governance(0, 1000, vec![GovernanceAction::RevokePrincipal { id: OPERATOR }])
}

fn count_refusing_validators(branch: &Branch) -> usize {
    let registries = branch.nodes.iter().map(|node| node.machine.get_pending_operations().get_client_registry());
    registries.filter(|registry| registry.get_client(OPERATOR).is_none()).count()
}

#[test]
fn refuse_key_once_its_revocation_is_logged_behind_other_operations() {
    let fleet = create_fleet();
    let mut branch = Branch::new(&fleet, &ALL);
    for time in 0..40 {
        branch.commit_entry(time, Entry::Governance(Box::new(fleet.sign_queued_governance(0, time, Vec::new()))));
    }
    assert_eq!(count_refusing_validators(&branch), 0);
    branch.commit_entry(40, Entry::Governance(Box::new(sign_revocation(&fleet))));
    assert_eq!(count_refusing_validators(&branch), 7);
    let messages = branch.nodes[0].machine.list_gateway_messages(&branch.log).unwrap();
    assert_eq!(messages.iter().filter(|message| matches!(message, ToGateway::Governance(_))).count(), 41);
}

#[test]
fn spread_a_signed_revocation_that_a_gateway_shows_to_one_validator() {
    let fleet = create_fleet();
    let mut branch = Branch::new(&fleet, &ALL);
    let mut deliver_revocation = |signed| {
        let result = branch.nodes[0].machine.handle_revocation(&signed).map_err(FinalityError::from);
        branch.apply_input(|_, _, _| Ok(()));
        (result, count_refusing_validators(&branch))
    };
    let mut forged = sign_revocation(&fleet);
    forged.signatures.pop();
    assert!(matches!(deliver_revocation(forged), (Err(FinalityError::Governance(_)), 0)));
    assert_eq!(deliver_revocation(sign_revocation(&fleet)), (Ok(()), 7));
}

#[test]
fn ignore_replayed_revocation_after_the_principal_is_restored() {
    let fleet = create_fleet();
    let mut branch = Branch::new(&fleet, &ALL);
    let revocation = sign_revocation(&fleet);
    branch.commit_entry(1, Entry::Governance(Box::new(revocation.clone())));
    let principal = fleet.genesis.registry.principals[&OPERATOR].clone();
    let restoration =
        fleet.sign_queued_governance(1, 0, vec![GovernanceAction::SetPrincipal { id: OPERATOR, principal }]);
    branch.receive_snapshot(&fleet.finalize_block(&fleet.genesis.create_snapshot(), |state| {
        state.apply_governance(&fleet.context, &revocation).unwrap();
        state.apply_governance(&fleet.context, &restoration).unwrap();
    }));
    branch.commit_entry(2, Entry::Governance(Box::new(revocation)));
    assert_eq!(count_refusing_validators(&branch), 0);
    assert_eq!(branch.nodes[0].machine.get_pending_operations().list_operations().count(), 0);
}

#[test]
fn take_an_operation_that_is_logged_before_the_head_with_its_governance_keys() {
    let fleet = create_fleet();
    let mut branch = Branch::new(&fleet, &ALL);
    let signer = orbital_fixtures::create_stand_in_signer([99; 32]);
    let keys = GovernanceKeys { threshold: 1, keys: vec![signer.get_ed25519_key()] };
    let replacement = fleet.sign_queued_governance(0, 0, vec![GovernanceAction::SetGovernanceKeys { keys }]);
    let operation = GovernanceOperation { sequence: 1, ..sign_revocation(&fleet).operation };
    let mut revocation = SignedGovernance::create_unsigned(operation);
    revocation.add_signature(&fleet.context, &*signer);
    branch.commit_entry(1, Entry::Governance(Box::new(revocation.clone())));
    assert_eq!(count_refusing_validators(&branch), 0);
    branch.receive_snapshot(&fleet.finalize_block(&fleet.genesis.create_snapshot(), |state| {
        state.apply_governance(&fleet.context, &replacement).unwrap();
    }));
    assert_eq!(count_refusing_validators(&branch), 7);
    let messages = branch.nodes[0].machine.list_gateway_messages(&branch.log).unwrap();
    assert!(messages.contains(&ToGateway::Governance(revocation)));
}

#[test]
fn keep_an_operation_that_only_the_keys_between_two_replacements_have_not_signed() {
    let fleet = create_fleet();
    let mut branch = Branch::new(&fleet, &ALL);
    let signers = [98, 99].map(|seed| orbital_fixtures::create_stand_in_signer([seed; 32]));
    let [middle_keys, last_keys] =
        signers.each_ref().map(|signer| GovernanceKeys { threshold: 1, keys: vec![signer.get_ed25519_key()] });
    let key_sets = vec![fleet.genesis.registry.governance_keys.clone(), last_keys.clone()];
    let actions =
        vec![GovernanceAction::RequireSigners { key_sets }, GovernanceAction::RevokePrincipal { id: OPERATOR }];
    let mut revocation = fleet.sign_queued_governance(0, 2, actions);
    revocation.add_signature(&fleet.context, &*signers[1]);
    branch.commit_entry(1, Entry::Governance(Box::new(revocation)));

    let first = fleet.sign_queued_governance(0, 0, vec![GovernanceAction::SetGovernanceKeys { keys: middle_keys }]);
    let actions = vec![GovernanceAction::SetGovernanceKeys { keys: last_keys }];
    let mut second = SignedGovernance::create_unsigned(GovernanceOperation::create_queued(0, 1, actions));
    second.add_signature(&fleet.context, &*signers[0]);
    let mut head = fleet.genesis.create_snapshot();
    for replacement in [first, second] {
        head = fleet.finalize_block(&head, |state| state.apply_governance(&fleet.context, &replacement).unwrap());
        branch.receive_snapshot(&head);
    }
    assert_eq!(count_refusing_validators(&branch), 7);
}
