//! On which orders, and for how long, a replaced key counts.

use orbital_fixtures::TestFleet;
use orbital_protocol::{GovernanceAction::*, *};

const OPERATOR: PrincipalId = FleetSpec::FIRST_OPERATOR;

#[test]
fn count_replaced_key_only_on_cancellations_of_unrevoked_principal() {
    let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 2));
    let genesis = fleet.genesis.create_snapshot().state;
    let set_principal = |id, key_owner, role| {
        let key = fleet.create_signer(KeyOwner::Principal(key_owner)).get_ed25519_key();
        SetPrincipal { id, principal: Principal { name: "name".into(), key, roles: vec![role] } }
    };
    let rotation = set_principal(OPERATOR, PrincipalId(500), Role::Operator);
    let command = TestFleet::create_order(NodeId(1), HOUSEKEEPING_APID, 0);
    let confirmation = command.create_confirmation([0; 16], BootId([0; 16]), CommandClass::Routine);
    let orders = [command.create_cancellation([0; 16]), confirmation, command];
    for (actions, is_valid) in [
        (vec![rotation.clone()], true),
        (vec![RevokePrincipal { id: OPERATOR }, rotation.clone()], false),
        (vec![rotation.clone(), RevokeKey { key: genesis.registry.principals[&OPERATOR].key }], false),
        (vec![set_principal(OPERATOR, PrincipalId(500), Role::Approver)], false),
        (vec![rotation.clone(), set_principal(PrincipalId(600), OPERATOR, Role::Approver)], false),
    ] {
        for is_queued in [false, true] {
            let mut state = genesis.clone();
            for (action, sequence) in actions.iter().zip(0..) {
                let governance = match is_queued {
                    true => fleet.sign_queued_governance(sequence, sequence, vec![action.clone()]),
                    false => fleet.sign_governance(sequence, vec![action.clone()]),
                };
                state.apply_governance(&fleet.context, &governance).unwrap();
            }
            let key_history = PrincipalKeyHistory::from_registries([&genesis.registry, &state.registry]);
            let results = orders.clone().map(|order| {
                let signed = fleet.sign_command(order, &[OPERATOR]);
                let registry = key_history.resolve_registry(&fleet.context, &state.registry, &signed);
                signed.authorize(&fleet.context, &registry).is_ok()
            });
            assert_eq!(results, [is_valid, false, false], "is_queued {is_queued}, {actions:?}");
        }
    }
}
