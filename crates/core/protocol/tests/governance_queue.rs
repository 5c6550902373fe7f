//! Queued governance operations, in every order in which the root may take them.

use GovernanceAction::*;
use orbital_fixtures::{TestFleet, create_stand_in_signer};
use orbital_protocol::*;

const OPERATOR: PrincipalId = FleetSpec::FIRST_OPERATOR;

fn create_fleet() -> TestFleet {
    TestFleet::create_stand_in(&FleetSpec::new(5, 2).with_witness_votes())
}

fn create_key(seed: u8) -> Ed25519PublicKey {
    create_stand_in_signer([seed; 32]).get_ed25519_key()
}

fn set_principal(id: PrincipalId, key: Ed25519PublicKey) -> GovernanceAction {
    SetPrincipal { id, principal: Principal { name: "name".into(), key, roles: vec![Role::Operator] } }
}

fn set_block_window(block_window: u16) -> GovernanceAction {
    SetParameters { parameters: Parameters { block_window, ..Parameters::default() } }
}

fn get_operator_key(fleet: &TestFleet) -> Ed25519PublicKey {
    fleet.genesis.registry.principals[&OPERATOR].key
}

fn revoke_operator(fleet: &TestFleet) -> Vec<GovernanceAction> {
    vec![RevokePrincipal { id: OPERATOR }, RevokeKey { key: get_operator_key(fleet) }]
}

fn create_new_governance_keys() -> GovernanceKeys {
    GovernanceKeys { threshold: 1, keys: vec![create_key(99)] }
}

fn replace_governance_keys() -> GovernanceAction {
    SetGovernanceKeys { keys: create_new_governance_keys() }
}

fn sign_joint_revocation(fleet: &TestFleet) -> SignedGovernance {
    let key_sets = vec![fleet.genesis.registry.governance_keys.clone(), create_new_governance_keys()];
    let actions = [vec![RequireSigners { key_sets }], revoke_operator(fleet)].concat();
    let mut signed = fleet.sign_queued_governance(0, 9, actions);
    signed.add_signature(&fleet.context, &*create_stand_in_signer([99; 32]));
    signed
}

/// Drafts all operations against genesis, one after another.
fn sign_drafts(fleet: &TestFleet, drafts: Vec<Vec<GovernanceAction>>) -> Vec<SignedGovernance> {
    (0..).zip(drafts).map(|(time, actions)| fleet.sign_queued_governance(0, time, actions)).collect()
}

fn apply_operations(fleet: &TestFleet, operations: &[SignedGovernance]) -> RootState {
    let mut state = fleet.genesis.create_snapshot().state;
    for signed in operations {
        state.begin_block(Hash::default());
        state.apply_governance(&fleet.context, signed).unwrap();
    }
    state
}

fn list_permutations(operations: &[SignedGovernance]) -> Vec<Vec<SignedGovernance>> {
    let Some((last, others)) = operations.split_last() else { return vec![Vec::new()] };
    let insert_last = |shorter: Vec<_>| {
        (0..operations.len())
            .map(move |index| [&shorter[..index], std::slice::from_ref(last), &shorter[index..]].concat())
    };
    list_permutations(others).into_iter().flat_map(insert_last).collect()
}

fn get_last_result(state: &RootState) -> OperationResult {
    state.registry.extensions.governance.operations.last().unwrap().result
}

#[test]
fn apply_each_operation_once_and_keep_the_last_draft() {
    let fleet = create_fleet();
    let registry = &fleet.genesis.registry;
    let plan = BlobId::from_bytes(b"plan").unwrap();
    let drafts = vec![
        vec![set_block_window(10), set_principal(PrincipalId(20), create_key(1))],
        vec![set_block_window(20)],
        vec![RetireSatellite { id: NodeId(5) }],
        vec![SetContactPlan { plan, proposers: registry.proposers.clone() }],
    ];
    for operations in list_permutations(&sign_drafts(&fleet, drafts)) {
        let state = apply_operations(&fleet, &operations);
        let Registry { parameters, committee, contact_plan, principals, .. } = &*state.registry;
        assert_eq!((parameters.block_window, committee.members.len(), *contact_plan), (20, 4, plan));
        assert!(principals.contains_key(&PrincipalId(20)));
        for (height, signed) in (1..).zip(&operations) {
            let expected = GovernanceError::Repeated { height };
            assert_eq!(state.clone().apply_governance(&fleet.context, signed), Err(expected.into()));
        }
    }
}

#[test]
fn never_undo_a_revocation_by_a_pending_operation() {
    let fleet = create_fleet();
    let key = get_operator_key(&fleet);
    let drafts = vec![
        vec![set_principal(OPERATOR, create_key(1))],
        vec![set_principal(PrincipalId(20), key)],
        revoke_operator(&fleet),
        vec![set_principal(OPERATOR, key)],
    ];
    for operations in list_permutations(&sign_drafts(&fleet, drafts)) {
        let mut state = apply_operations(&fleet, &operations);
        assert!(state.registry.principals.iter().all(|(id, principal)| *id != OPERATOR && principal.key != key));

        // A draft that knows of the revocation can reverse it, whatever the drafter's clock reads.
        let reversal = fleet.sign_queued_governance(4, 0, vec![set_principal(OPERATOR, key)]);
        state.apply_governance(&fleet.context, &reversal).unwrap();
        assert_eq!(state.registry.principals[&OPERATOR].key, key);
    }
}

#[test]
fn keep_a_new_key_that_is_drafted_after_the_revocation() {
    let fleet = create_fleet();
    let drafts = vec![revoke_operator(&fleet), vec![set_principal(OPERATOR, create_key(1))]];
    for operations in list_permutations(&sign_drafts(&fleet, drafts)) {
        assert_eq!(apply_operations(&fleet, &operations).registry.principals[&OPERATOR].key, create_key(1));
    }
}

#[test]
fn apply_only_the_revocations_of_a_refused_operation() {
    let fleet = create_fleet();
    let retirement = RetireSatellite { id: NodeId(5) };
    let mixed_actions = [vec![set_block_window(10), retirement.clone()], revoke_operator(&fleet)].concat();
    let state = apply_operations(&fleet, &sign_drafts(&fleet, vec![vec![retirement], mixed_actions]));
    assert_eq!((get_last_result(&state), state.registry.get_client(OPERATOR)), (OperationResult::Refused, None));
    assert_eq!(state.registry.parameters, fleet.genesis.registry.parameters);
}

#[test]
fn refuse_revocation_by_replaced_governance_keys() {
    let fleet = create_fleet();
    let operations = sign_drafts(&fleet, vec![vec![replace_governance_keys()], revoke_operator(&fleet)]);
    let mut state = apply_operations(&fleet, &operations[..1]);
    let expected = Err(GovernanceError::from(CertificateError::InvalidSigner).into());
    assert_eq!(state.apply_governance(&fleet.context, &operations[1]), expected);
}

#[test]
fn apply_jointly_signed_revocation_before_or_after_the_replacement() {
    let fleet = create_fleet();
    let replacement = fleet.sign_queued_governance(0, 0, vec![replace_governance_keys()]);
    for operations in list_permutations(&[replacement, sign_joint_revocation(&fleet)]) {
        assert_eq!(apply_operations(&fleet, &operations).registry.get_client(OPERATOR), None);
    }
}

#[test]
fn require_the_threshold_of_every_key_set() {
    let fleet = create_fleet();
    let signed = sign_joint_revocation(&fleet);
    let old_keys = &fleet.genesis.registry.governance_keys;
    for keys in [old_keys, &create_new_governance_keys()] {
        for index in 0..signed.signatures.len() {
            let mut altered = signed.clone();
            altered.signatures[index].1.0[0] ^= 1;
            assert_eq!(altered.verify(&fleet.context, keys), Err(CertificateError::InvalidSignature.into()));
            altered.signatures.remove(index);
            assert!(altered.verify(&fleet.context, keys).is_err(), "signature {index} is not required");
        }
    }
    let old_only = fleet.sign_queued_governance(0, 0, vec![RequireSigners { key_sets: vec![old_keys.clone()] }]);
    let result = old_only.verify(&fleet.context, &create_new_governance_keys());
    assert_eq!(result, Err(CertificateError::InvalidSigner.into()));
}

#[test]
fn never_revive_an_unqueued_operation_that_has_lost() {
    let fleet = create_fleet();
    let mut state = apply_operations(&fleet, &sign_drafts(&fleet, vec![vec![set_block_window(10)]]));
    let expected = GovernanceError::WrongSequence { sequence: 0, expected_sequence: 1 };
    let result = state.apply_governance(&fleet.context, &fleet.sign_governance(0, vec![set_block_window(20)]));
    assert_eq!(result, Err(expected.into()));
}

#[test]
fn reconstruct_the_registry_history_in_the_order_of_the_root() {
    let fleet = create_fleet();
    let drafts = vec![vec![set_block_window(10)], vec![set_block_window(20)], vec![set_block_window(0)]];
    for mut operations in list_permutations(&sign_drafts(&fleet, drafts)) {
        operations.insert(0, fleet.sign_governance(0, vec![set_principal(PrincipalId(20), create_key(1))]));
        operations.push(fleet.sign_governance(4, vec![replace_governance_keys()]));
        operations.push(sign_joint_revocation(&fleet));
        let registry = apply_operations(&fleet, &operations).registry;
        let logged =
            operations.into_iter().map(|governance| LoggedOperation { logged_at: MissionTime::ZERO, governance });
        let history = RegistryHistory::reconstruct(&fleet.context, &fleet.genesis, &registry, logged);
        assert_eq!((history.is_complete(), history.get_versions().len()), (true, 7));
    }
}

#[test]
fn match_known_encoding() {
    let fleet =
        TestFleet::create_stand_in(&FleetSpec { format: FleetFormat::V3, ..FleetSpec::new(5, 2).with_witness_votes() });
    let key = Ed25519PublicKey([0xaa; 32]);
    let base = BlockId { committee_epoch: 1, view: View { term: 2, rank: 3 }, height: 4, hash: Hash([0xbb; 32]) };
    let requests = vec![ReadmittedRequest { satellite: NodeId(5), nonce: [0xcc; 16] }];
    let readmission =
        ReadmitSatellites(Readmission { base, view: View { term: 6, rank: 7 }, requests, endorsement: None });
    let signed = fleet.sign_queued_governance(
        0,
        9,
        vec![RevokePrincipal { id: PrincipalId(80) }, RevokeKey { key }, readmission],
    );
    let key_hex = "aa".repeat(32);
    let hash_hex = "bb".repeat(32);
    let nonce_hex = "cc".repeat(16);
    let expected = format!(
        "0000000000000000 04000000 01 50000000 0e {key_hex} 0f 01000000 020000000300 0400000000000000 {hash_hex} \
         060000000700 01000000 0500 {nonce_hex} 00 0d 0900000000000000"
    );
    assert_eq!(hex::encode(codec::encode(&signed.operation)), expected.replace(' ', ""));

    let requirement = RequireSigners { key_sets: vec![GovernanceKeys { threshold: 1, keys: vec![key] }] };
    assert_eq!(hex::encode(codec::encode(&requirement)), format!("10010000000101000000{key_hex}"));

    let operation_hash = signed.operation.compute_id().hash;
    let registry = apply_operations(&fleet, &[signed]).registry;
    let expected = format!(
        "01000000 01 01000000 {operation_hash} 0100000000000000 00 00000000 01000000 00 50000000 0000000000000000 \
         01 0900000000000000 01000000 {key_hex} 0100000000000000"
    );
    assert_eq!(hex::encode(codec::encode(&registry.extensions)), expected.replace(' ', ""));
    assert_eq!(serde_json::from_str::<Hashed<Registry>>(&serde_json::to_string(&registry).unwrap()).unwrap(), registry);
}

#[test]
fn keep_one_byte_per_old_operation_and_still_refuse_and_replay_it() {
    let fleet = create_fleet();
    let mut operations = Vec::new();
    // The root takes each pair in reverse order of drafting, and refuses one operation in ten.
    for sequence in (0..MAX_OPERATION_RECORD_COUNT as u64 + 400).step_by(2) {
        let block_window = if sequence % 10 == 0 { 0 } else { 1 + sequence as u16 % 7 };
        let principal = set_principal(OPERATOR, create_key(100 + (sequence % 100) as u8));
        operations.push(fleet.sign_queued_governance(sequence, 1, vec![set_block_window(block_window)]));
        operations.push(fleet.sign_queued_governance(sequence, 0, vec![principal]));
    }
    let mut state = apply_operations(&fleet, &operations);
    let history_bytes = codec::get_encoded_size(&state.registry.extensions.governance);
    assert!(history_bytes < 41 * MAX_OPERATION_RECORD_COUNT + 500, "history_bytes is {history_bytes}");
    for signed in &operations {
        assert!(signed.operation.compute_id().is_superseded(&state.registry));
        assert!(state.apply_governance(&fleet.context, signed).is_err());
    }
    let reconstruct_history = |operations: &[SignedGovernance]| {
        let log_operation = |governance| LoggedOperation { logged_at: MissionTime::ZERO, governance };
        let logged = operations.iter().cloned().map(log_operation);
        RegistryHistory::reconstruct(&fleet.context, &fleet.genesis, &state.registry, logged)
    };
    let history = reconstruct_history(&operations);
    assert!(history.is_complete());
    assert_eq!(history.list_client_keys(OPERATOR, MissionTime::ZERO).len(), 51);
    assert!(!reconstruct_history(&operations[1..]).is_complete());
}

#[test]
fn keep_an_open_epoch_after_concurrent_closings() {
    let fleet = create_fleet();
    let drafts = [1001, 1002].map(|number| vec![CloseEpoch { log: LogId { center: NodeId(number), epoch: 0 } }]);
    for operations in list_permutations(&sign_drafts(&fleet, drafts.into())) {
        let state = apply_operations(&fleet, &operations);
        let results = state.registry.extensions.governance.operations.iter().map(|record| record.result);
        assert_eq!(Vec::from_iter(results), [OperationResult::Applied, OperationResult::Refused]);
        assert_eq!(state.count_open_centers(), 1);
    }
}

#[test]
fn keep_a_submitter_of_operations_after_concurrent_revocations() {
    let fleet = create_fleet();
    let drafts = [[1, 3], [2, 4]].map(|ids| Vec::from(ids.map(|id| RevokePrincipal { id: PrincipalId(id) })));
    let registration = fleet.sign_queued_governance(2, 9, vec![set_principal(PrincipalId(9), create_key(9))]);
    for operations in list_permutations(&sign_drafts(&fleet, drafts.into())) {
        let mut pending_registry = Registry::clone(&fleet.genesis.registry);
        operations.iter().for_each(|signed| pending_registry.remove_revoked_principals(&signed.operation));
        for registry in [&*apply_operations(&fleet, &operations).registry, &pending_registry] {
            assert!(registry.principals.values().all(|principal| principal.roles.is_empty()));
            let client = *registry.principals.keys().next().expect("a principal remains");
            let check_entry = |entry| {
                let log = LogId { center: NodeId::FIRST_CENTER, epoch: 0 };
                let submission =
                    Submission { log, client, sequence: 0, stream: Default::default(), entries: vec![entry] };
                SignedSubmission { submission, signature: Ed25519Signature([0; 64]) }
                    .check_permissions(registry)
                    .is_ok()
            };
            assert!(check_entry(Entry::Governance(Box::new(registration.clone()))));
            assert!(!check_entry(Entry::OperatorAction { bytes: Vec::new() }));
        }
    }
}

/// Satellites of software version 4 must compute the same registry.
#[test]
fn apply_concurrent_lockout_in_format_3() {
    let fleet = TestFleet::create_stand_in(&FleetSpec { format: FleetFormat::V3, ..FleetSpec::new(5, 1) });
    let revocations = Vec::from_iter((1..=4).map(|id| RevokePrincipal { id: PrincipalId(id) }));
    let closing = vec![CloseEpoch { log: LogId { center: NodeId::FIRST_CENTER, epoch: 0 } }];
    let state = apply_operations(&fleet, &sign_drafts(&fleet, vec![revocations, closing]));
    assert_eq!((state.registry.principals.len(), state.count_open_centers()), (0, 0));
}

#[test]
fn raise_format_once() {
    let fleet = TestFleet::create_stand_in(&FleetSpec { format: FleetFormat::V3, ..FleetSpec::new(5, 1) });
    let drafts = [FleetFormat::V4, FleetFormat::V4, FleetFormat::V3].map(|format| vec![EnableFormat { format }]);
    let registry = apply_operations(&fleet, &sign_drafts(&fleet, drafts.into())).registry;
    let results = Vec::from_iter(registry.extensions.governance.operations.iter().map(|record| record.result));
    assert_eq!(results, [OperationResult::Applied, OperationResult::Refused, OperationResult::Refused]);
    assert_eq!(serde_json::to_value(&registry).unwrap()["extensions"]["format"], 4);
}

#[test]
fn raise_each_earlier_format_to_newest() {
    for format in [FleetFormat::V3, FleetFormat::V4] {
        let fleet = TestFleet::create_stand_in(&FleetSpec { format, ..FleetSpec::new(5, 1) });
        let drafts = vec![vec![EnableFormat { format: FleetFormat::NEWEST }]];
        let registry = apply_operations(&fleet, &sign_drafts(&fleet, drafts)).registry;
        assert_eq!(serde_json::to_value(&registry).unwrap()["extensions"]["format"], 5);
    }
    assert_eq!(FleetFormat::NEWEST.get_min_software_version(), SOFTWARE_VERSION);
}

fn create_node_keys(seed: u8) -> NodeKeys {
    create_stand_in_signer([seed; 32]).get_node_keys()
}

#[test]
fn return_a_retired_satellite_only_with_its_last_key() {
    let fleet = create_fleet();
    let id = NodeId(5);
    let last_keys = fleet.genesis.registry.get_satellite_keys(id).unwrap().clone();
    for (actions, expected_result) in [
        (vec![SetSatellite { id, keys: create_node_keys(90) }, RequireProvenKey { id }], OperationResult::Refused),
        (vec![SetSatellite { id, keys: create_node_keys(90) }], OperationResult::Refused),
        (vec![SetSatellite { id, keys: last_keys }], OperationResult::Applied),
    ] {
        let operations = sign_drafts(&fleet, vec![vec![RetireSatellite { id }], actions]);
        let state = apply_operations(&fleet, &operations);
        assert_eq!(get_last_result(&state), expected_result);
        assert_eq!(state.registry.has_satellite(id), expected_result == OperationResult::Applied);
        let logged =
            operations.into_iter().map(|governance| LoggedOperation { logged_at: MissionTime::ZERO, governance });
        assert!(RegistryHistory::reconstruct(&fleet.context, &fleet.genesis, &state.registry, logged).is_complete());
    }
}

#[test]
fn keep_a_center_retired_after_drafts_that_missed_its_retirement() {
    let center = NodeId(1003);
    for (format, is_enforced) in [(FleetFormat::V4, false), (FleetFormat::V5, true)] {
        let fleet = TestFleet::create_stand_in(&FleetSpec { format, ..FleetSpec::new(5, 3) });
        let registry = &fleet.genesis.registry;
        let mut retirement = registry.create_closing_actions(center).unwrap();
        retirement.extend(registry.create_retirement_actions(&*fleet.context.scheme, center).unwrap());
        let retirement = fleet.sign_governance(0, retirement);
        let validators = fleet.fleet.create_validator_set(LogId { center, epoch: 2 }, 7);
        for action in [
            ReplaceValidators { center, validators },
            SetGateway { center, keys: create_node_keys(90) },
            SetContactPlan { plan: registry.contact_plan, proposers: vec![NodeId(1), center] },
        ] {
            let state =
                apply_operations(&fleet, &[retirement.clone(), fleet.sign_queued_governance(0, 1, vec![action])]);
            let is_retired = state.registry.is_center_retired(center)
                && !state.has_open_epoch(center)
                && !state.registry.proposers.contains(&center);
            assert_eq!(is_retired, is_enforced, "format {format}");
        }
    }
}

#[test]
fn refuse_a_rekeying_whose_proof_would_be_skipped() {
    let fleet = TestFleet::create_stand_in(&FleetSpec { format: FleetFormat::V3, ..FleetSpec::new(5, 1) });
    let id = NodeId(1);
    let rekeying = [SetSatellite { id, keys: create_node_keys(90) }, RequireProvenKey { id }];
    let actions = [&[EnableFormat { format: FleetFormat::V5 }], &rekeying[..]].concat();
    let state = apply_operations(&fleet, &sign_drafts(&fleet, vec![actions]));
    assert_eq!(get_last_result(&state), OperationResult::Refused);
}
