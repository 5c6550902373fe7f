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

/// A fleet in which [`OPERATOR`] gets the keys of other owners.
struct Rotations {
    fleet: TestFleet,
    state: RootState,
    operations: Vec<SignedGovernance>,
    is_queued: bool,
}

impl Rotations {
    fn new(is_queued: bool) -> Self {
        let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 2));
        Self { state: fleet.genesis.create_snapshot().state, fleet, operations: Vec::new(), is_queued }
    }

    fn create_rotation(&self, key_owner: u32) -> GovernanceAction {
        let key = self.fleet.create_signer(KeyOwner::Principal(PrincipalId(key_owner))).get_ed25519_key();
        SetPrincipal { id: OPERATOR, principal: Principal { name: "name".into(), key, roles: vec![Role::Operator] } }
    }

    fn apply_actions(&mut self, actions: Vec<GovernanceAction>) {
        let sequence = self.state.registry.governance_sequence;
        let governance = match self.is_queued {
            true => self.fleet.sign_queued_governance(sequence, sequence, actions),
            false => self.fleet.sign_governance(sequence, actions),
        };
        self.state.apply_governance(&self.fleet.context, &governance).unwrap();
        self.operations.push(governance);
    }

    /// Lists the owners of the keys that count on a node that has skipped every registry, and then received `operations`.
    fn list_counted_keys<'a>(&self, operations: impl IntoIterator<Item = &'a SignedGovernance>) -> Vec<u32> {
        let context = &self.fleet.context;
        let registry = &self.state.registry;
        let mut key_history =
            PrincipalKeyHistory::from_registries([&self.fleet.genesis.create_snapshot().state.registry, registry]);
        operations.into_iter().for_each(|signed| drop(key_history.add_operation(context, registry, signed)));
        let is_counted = |key_owner: &u32| {
            let order = TestFleet::create_order(NodeId(1), HOUSEKEEPING_APID, 0).create_cancellation([0; 16]);
            let mut signed = self.fleet.sign_command(order, &[PrincipalId(*key_owner)]);
            signed.signatures[0].0 = OPERATOR;
            signed.authorize(context, &key_history.resolve_registry(context, registry, &signed)).is_ok()
        };
        [OPERATOR.0, 501, 502, 503].into_iter().filter(is_counted).collect()
    }
}

#[test]
fn end_replaced_keys_at_skipped_revocation_in_any_order_of_operations() {
    for is_queued in [false, true] {
        let mut rotations = Rotations::new(is_queued);
        rotations.apply_actions(vec![rotations.create_rotation(501)]);
        rotations.apply_actions(vec![RevokePrincipal { id: OPERATOR }, rotations.create_rotation(502)]);
        rotations.apply_actions(vec![rotations.create_rotation(503)]);
        assert_eq!(rotations.list_counted_keys(&rotations.operations), [502, 503], "is_queued {is_queued}");
        assert_eq!(rotations.list_counted_keys(rotations.operations.iter().rev()), [502, 503], "is_queued {is_queued}");
    }
}

#[test]
fn end_key_that_one_unrecorded_operation_revokes_and_replaces() {
    let mut rotations = Rotations::new(false);
    rotations.apply_actions(vec![RevokePrincipal { id: OPERATOR }, rotations.create_rotation(501)]);
    assert_eq!(rotations.list_counted_keys(&rotations.operations), [501]);
}

#[test]
fn count_no_key_of_forged_or_untaken_operation() {
    for is_queued in [false, true] {
        let mut rotations = Rotations::new(is_queued);
        rotations.apply_actions(vec![rotations.create_rotation(501)]);
        let mut forged = rotations.operations[0].clone();
        forged.operation.actions[0] = rotations.create_rotation(502);
        let untaken = rotations.fleet.sign_queued_governance(0, 0, vec![rotations.create_rotation(503)]);
        assert_eq!(rotations.list_counted_keys([&forged, &untaken]), [OPERATOR.0, 501], "is_queued {is_queued}");
    }
}
