//! The reconstruction of earlier registries from logged governance operations.

use orbital_fixtures::TestFleet;
use orbital_protocol::*;

const OPERATOR: PrincipalId = FleetSpec::FIRST_OPERATOR;

fn create_fleet() -> TestFleet {
    TestFleet::create_stand_in(&FleetSpec::new(4, 1).with_witness_votes())
}

fn create_key(fleet: &TestFleet, number: u32) -> Ed25519PublicKey {
    fleet.create_signer(KeyOwner::Principal(PrincipalId(number))).get_ed25519_key()
}

/// Gives `OPERATOR` the key `key_number`, and is logged at that many milliseconds.
fn create_rekey(fleet: &TestFleet, sequence: u64, key_number: u32) -> LoggedOperation {
    let principal = Principal { name: "rekeyed".into(), key: create_key(fleet, key_number), roles: Vec::new() };
    let governance = fleet.sign_governance(sequence, vec![GovernanceAction::SetPrincipal { id: OPERATOR, principal }]);
    LoggedOperation { logged_at: MissionTime(key_number.into()), governance }
}

fn reconstruct_history(
    fleet: &TestFleet,
    applied: &[&LoggedOperation],
    logged: &[&LoggedOperation],
) -> RegistryHistory {
    let mut state = fleet.genesis.create_snapshot().state;
    for operation in applied {
        state.apply_governance(&fleet.context, &operation.governance).unwrap();
    }
    let history =
        RegistryHistory::reconstruct(&fleet.context, &fleet.genesis, &state.registry, logged.iter().copied().cloned());
    assert_eq!(*history.get_head_registry(), state.registry);
    history
}

#[track_caller]
fn assert_keys(fleet: &TestFleet, history: &RegistryHistory, time_ms: u64, key_numbers: &[u32]) {
    let expected: Vec<_> = key_numbers.iter().map(|number| create_key(fleet, *number)).collect();
    assert_eq!(history.list_client_keys(OPERATOR, MissionTime(time_ms)), expected);
}

#[test]
fn list_only_keys_that_were_logged_by_a_time() {
    let fleet = create_fleet();
    let first = create_rekey(&fleet, 0, 100);
    let second = create_rekey(&fleet, 1, 200);
    let repeated = LoggedOperation { logged_at: MissionTime(900), ..first.clone() };
    let pending = create_rekey(&fleet, 2, 300);
    let history = reconstruct_history(&fleet, &[&first, &second], &[&repeated, &pending, &second, &first]);
    assert!(history.is_complete());
    assert_keys(&fleet, &history, 99, &[1]);
    assert_keys(&fleet, &history, 100, &[100, 1]);
    assert_keys(&fleet, &history, 999, &[200, 100, 1]);
}

#[test]
fn exclude_competing_operation_that_lost() {
    let fleet = create_fleet();
    let operations: Vec<_> = (100..110).map(|key_number| create_rekey(&fleet, 0, key_number)).collect();
    let history = reconstruct_history(&fleet, &[&operations[9]], &Vec::from_iter(&operations));
    assert!(history.is_complete());
    assert_keys(&fleet, &history, 999, &[109, 1]);
}

#[test]
fn exclude_operation_without_governance_signatures() {
    let fleet = create_fleet();
    let first = create_rekey(&fleet, 0, 100);
    let second = create_rekey(&fleet, 1, 200);
    let mut forged = create_rekey(&fleet, 0, 50);
    forged.governance.signatures.clone_from(&first.governance.signatures);
    let history = reconstruct_history(&fleet, &[&first, &second], &[&forged, &first, &second]);
    assert_keys(&fleet, &history, 999, &[200, 100, 1]);
}

#[test]
fn report_each_missing_operation_and_keep_other_keys() {
    let fleet = create_fleet();
    let operations = [0, 1, 2].map(|sequence| create_rekey(&fleet, sequence, 100 + sequence as u32));
    for (missing_index, expected) in [(0, &[102, 101, 1][..]), (1, &[102, 100, 1]), (2, &[102, 101, 100, 1])] {
        let mut logged = Vec::from_iter(&operations);
        logged.remove(missing_index);
        let history = reconstruct_history(&fleet, &operations.each_ref(), &logged);
        assert!(!history.is_complete(), "missing_index {missing_index}");
        assert_keys(&fleet, &history, 999, expected);
    }
}

#[test]
fn restore_every_version_from_a_summary_and_replay_only_for_an_old_one() {
    let fleet = create_fleet();
    let operations = Vec::from_iter((0..9).map(|sequence| create_rekey(&fleet, sequence, 100 + sequence as u32)));
    let operations = Vec::from_iter(&operations);
    let history = reconstruct_history(&fleet, &operations, &operations);
    let bytes = codec::encode(&history.create_summary(fleet.context.genesis_hash).unwrap());
    let restore_history =
        |context: &_| RegistryHistory::from_summary(context, &fleet.genesis, codec::decode(&bytes).unwrap());
    let restored = restore_history(&fleet.context).unwrap();
    assert_eq!(restored, history);
    for (restored_version, version) in restored.get_versions().iter().zip(history.get_versions()) {
        assert_eq!(*restored_version.registry, *version.registry);
    }

    // No signature of the stand-in scheme verifies under the standard one, so a replay would find no old key.
    let scheme = std::sync::Arc::new(StandardScheme::default());
    let restored = restore_history(&CryptoContext { scheme, ..fleet.context.clone() }).unwrap();
    assert_eq!(restored.get_registry_at(MissionTime(106)), history.get_registry_at(MissionTime(106)));
    assert!(restore_history(&CryptoContext { genesis_hash: Hash::default(), ..fleet.context.clone() }).is_none());
    let incomplete = reconstruct_history(&fleet, &operations, &operations[1..]);
    assert!(incomplete.create_summary(fleet.context.genesis_hash).is_none());
}

#[test]
fn extend_a_history_without_its_earlier_operations_and_keep_their_records_once() {
    let fleet = create_fleet();
    let mut state = fleet.genesis.create_snapshot().state;
    let mut history = reconstruct_history(&fleet, &[], &[]);
    let mut operations = Vec::new();
    for sequence in 0..50 {
        let principal = Principal {
            name: "rekeyed".into(),
            key: create_key(&fleet, 100 + sequence as u32),
            roles: vec![Role::Operator],
        };
        let log = state.registry.get_current_log(TestFleet::LOG.center).unwrap();
        let validators = ValidatorSet::clone(state.registry.get_validators(log).unwrap());
        let action = match sequence % 10 {
            3 => GovernanceAction::ReplaceValidators { center: log.center, validators },
            6 => GovernanceAction::CloseEpoch { log: LogId { epoch: log.epoch - 1, ..log } },
            _ => GovernanceAction::SetPrincipal { id: OPERATOR, principal },
        };
        let governance = fleet.sign_queued_governance(sequence, sequence, vec![action]);
        state.apply_governance(&fleet.context, &governance).unwrap();
        assert_eq!(history.extend_history(&fleet.context, &state.registry, []), None);
        operations.push(LoggedOperation { logged_at: MissionTime(sequence), governance });
        history = history.extend_history(&fleet.context, &state.registry, operations.last().cloned()).unwrap();
    }
    assert_eq!(history, RegistryHistory::reconstruct(&fleet.context, &fleet.genesis, &state.registry, operations));
    let count_records = |index: usize| history.get_versions()[index].registry.extensions.governance.operations.len();
    assert_eq!([count_records(49), count_records(50)], [0, 50]);
}
