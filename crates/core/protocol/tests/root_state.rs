//! Anchors, evidence, governance and rejoins as they change the root state.

use orbital_fixtures::{FillerLog, TestFleet};
use orbital_merkle::PrefixProof;
use orbital_protocol::*;

const LOG: LogId = TestFleet::LOG;

fn create_fleet() -> (TestFleet, RootState) {
    let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 2).with_witness_votes());
    let state = fleet.genesis.create_snapshot().state;
    (fleet, state)
}

/// Returns a log whose entry 1000 depends on `branch`.
fn create_branch(branch: u8, size: u64) -> FillerLog {
    let mut log = FillerLog::default();
    log.fill_to_size(1000);
    log.append_leaf(TestFleet::create_leaf(MissionTime::ZERO, Entry::OperatorAction { bytes: vec![branch] }));
    log.fill_to_size(size);
    log
}

fn create_evidence(fleet: &TestFleet, smaller: &FillerLog, larger: &FillerLog) -> ForkEvidence {
    let receipt = fleet.sign_receipt(Checkpoint::read(smaller, LOG, smaller.get_size()).unwrap(), [1, 2, 3, 4, 5]);
    ForkEvidence {
        smaller: CheckpointCertificate::Receipt(receipt),
        larger: CheckpointCertificate::Anchor(fleet.sign_anchor(larger, LOG, 0, [1, 2, 3, 6, 7]).certificate),
        prefix: Some(PrefixProof::read(larger, smaller.get_size(), larger.get_size()).unwrap()),
    }
}

fn replace_validators(fleet: &TestFleet) -> SignedGovernance {
    let validators = fleet.fleet.create_validator_set(LogId { epoch: 1, ..LOG }, 7);
    fleet.sign_governance(0, vec![GovernanceAction::ReplaceValidators { center: LOG.center, validators }])
}

#[test]
fn accept_only_anchors_that_extend_the_last() {
    let (fleet, mut state) = create_fleet();
    let sign = |branch, previous_size, size| fleet.sign_anchor(&create_branch(branch, size), LOG, previous_size, 1..=5);
    state.apply_anchor(&fleet.context, &sign(0, 0, 2000)).unwrap();
    let before = state.clone();
    let minority = fleet.sign_anchor(&create_branch(0, 3000), LOG, 2000, 1..=4);
    for anchor in [sign(1, 2000, 3000), sign(0, 0, 3000), sign(0, 2000, 2000), minority] {
        assert!(state.apply_anchor(&fleet.context, &anchor).is_err());
        assert_eq!(state, before);
    }
    state.apply_anchor(&fleet.context, &sign(0, 2000, 3000).merge(&sign(0, 3000, 1 << 40)).unwrap()).unwrap();
    assert_eq!(state.chain.logs[&LOG].get_size(), 1 << 40);
}

#[test]
fn convict_only_validators_that_signed_both_branches() {
    let (fleet, mut state) = create_fleet();
    let honest = create_evidence(&fleet, &create_branch(0, 1500), &create_branch(0, 2000));
    assert_eq!(state.apply_evidence(&fleet.context, &honest), Err(EvidenceError::Consistent(1500).into()));
    let mut spliced = honest.clone();
    spliced.prefix = Some(PrefixProof::read(&create_branch(1, 2000), 1500, 2000).unwrap());
    assert!(state.apply_evidence(&fleet.context, &spliced).is_err());

    let mut evidence = create_evidence(&fleet, &create_branch(1, 1500), &create_branch(0, 2000));
    state.apply_evidence(&fleet.context, &evidence).unwrap();
    assert_eq!(state.chain.logs[&LOG].status, EpochStatus::Forked { culprits: [1, 2, 3].map(ValidatorId).to_vec() });
    let anchor = fleet.sign_anchor(&create_branch(0, 2000), LOG, 0, 1..=5);
    assert_eq!(state.apply_anchor(&fleet.context, &anchor), Err(StateError::EpochClosed(LOG)));

    let CheckpointCertificate::Receipt(receipt) = &mut evidence.smaller else { unreachable!() };
    receipt.signatures[0].1.0[0] ^= 1;
    assert!(create_fleet().1.apply_evidence(&fleet.context, &evidence).is_err());
}

#[test]
fn close_epoch_only_after_governance_replaces_its_validators() {
    let (fleet, mut state) = create_fleet();
    let mut log = create_branch(0, 2000);
    log.append_submission(MissionTime::ZERO, &SignedSubmission::create_closing(LOG).submission);
    let closing = fleet.sign_anchor(&log, LOG, 0, 1..=5);
    assert_eq!(state.apply_anchor(&fleet.context, &closing), Err(StateError::UnexpectedClosing(LOG)));
    state.apply_governance(&fleet.context, &replace_validators(&fleet)).unwrap();
    assert_eq!(state.chain.logs[&LOG].status, EpochStatus::Closing);
    assert!(state.get_active_validators(LogId { epoch: 1, ..LOG }).is_some());
    state.apply_anchor(&fleet.context, &closing).unwrap();
    assert_eq!(state.chain.logs[&LOG].status, EpochStatus::Closed);
}

#[test]
fn apply_governance_once_with_threshold_and_atomically() {
    let (fleet, mut state) = create_fleet();
    let before = state.clone();
    let revoke = |id| GovernanceAction::RevokePrincipal { id: PrincipalId(id) };
    let valid = fleet.sign_governance(0, vec![revoke(1)]);
    let mut single = valid.clone();
    single.signatures.pop();
    let mut repeated = single.clone();
    repeated.signatures.push(repeated.signatures[0]);
    let mut outsider = single.clone();
    outsider.add_signature(&fleet.context, &*fleet.create_signer(KeyOwner::Governance(9)));
    let mut altered = valid.clone();
    altered.operation.actions[0] = revoke(2);
    let principal = state.registry.principals[&PrincipalId(1)].clone();
    let shared_key = fleet.sign_governance(0, vec![GovernanceAction::SetPrincipal { id: PrincipalId(9), principal }]);
    let partly_valid = fleet.sign_governance(0, vec![revoke(1), revoke(99)]);
    for governance in [single, repeated, outsider, altered, shared_key, partly_valid] {
        assert!(state.apply_governance(&fleet.context, &governance).is_err());
        assert_eq!(state, before);
    }
    state.apply_governance(&fleet.context, &valid).unwrap();
    assert_eq!(state.registry.get_client(PrincipalId(1)), None);
    let expected = GovernanceError::WrongSequence { sequence: 0, expected_sequence: 1 };
    assert_eq!(state.apply_governance(&fleet.context, &valid), Err(expected.into()));
}

#[test]
fn follow_committee_change_only_through_its_handover() {
    let (fleet, _) = create_fleet();
    let keys = fleet.create_signer(KeyOwner::Satellite(NodeId(5))).get_node_keys();
    let actions = vec![
        GovernanceAction::SetSatellite { id: NodeId(5), keys },
        GovernanceAction::RetireSatellite { id: NodeId(1) },
    ];
    let governance = fleet.sign_governance(0, actions);
    let genesis = fleet.genesis.create_snapshot();
    let change = fleet.finalize_block(&genesis, |state| state.apply_governance(&fleet.context, &governance).unwrap());
    let next = fleet.finalize_block(&change, |_| {});
    let verifier = fleet.create_verifier();
    assert_eq!(verifier.verify_head(&next.head), Err(CertificateError::UnknownCommittee { epoch: 1, newest_epoch: 0 }));
    let mut forged = next.clone();
    forged.handovers[0].head = fleet.finalize_block(&genesis, |_| {}).head;
    assert!(verifier.verify_snapshot(&forged).is_err());
    assert_eq!(verifier.verify_snapshot(&next), Ok(()));
    assert_eq!(verifier.verify_snapshot(&change), Ok(()));
}

#[test]
fn reject_replayed_rejoin() {
    let (fleet, mut state) = create_fleet();
    let request = RejoinRequest { satellite: NodeId(2), previous_incarnation: 0, nonce: [1; 16] };
    let sign = |signer| {
        let signature =
            fleet.context.sign_ed25519(&*fleet.create_signer(KeyOwner::Satellite(NodeId(signer))), &request);
        SignedRejoin { request: request.clone(), signature }
    };
    assert!(state.apply_rejoin(&fleet.context, &sign(3)).is_err());
    state.apply_rejoin(&fleet.context, &sign(2)).unwrap();
    assert_eq!(state.get_incarnation(NodeId(2)), 1);
    assert!(state.apply_rejoin(&fleet.context, &sign(2)).is_err());
}

#[test]
fn round_trip_genesis_and_reject_other_versions_and_trailing_bytes() {
    let (fleet, state) = create_fleet();
    let text = fleet.genesis.to_json();
    assert_eq!(Genesis::from_json(&text, &*fleet.context.scheme).as_ref(), Ok(&fleet.genesis));
    let newer = text.replace("\"format_version\": 1", "\"format_version\": 2, \"extra\": 0");
    let error = Genesis::from_json(&newer, &*fleet.context.scheme).unwrap_err();
    assert_eq!(error.to_string(), "format_version 2 is not supported, expected 1");
    let mut bytes = codec::encode(&state);
    assert_eq!(codec::decode(&bytes), Ok(state));
    bytes.push(0);
    assert!(codec::decode::<RootState>(&bytes).is_err());
}

/// Only a center's newest validator set is validated, but the one before it can still anchor.
#[test]
fn reject_operation_that_opens_two_epochs_of_one_center() {
    let (fleet, mut state) = create_fleet();
    let create_action = |epoch, validator_count| GovernanceAction::ReplaceValidators {
        center: LOG.center,
        validators: fleet.fleet.create_validator_set(LogId { epoch, ..LOG }, validator_count),
    };
    let governance = fleet.sign_governance(0, vec![create_action(1, 1), create_action(2, 7)]);
    let error = state.apply_governance(&fleet.context, &governance).unwrap_err();
    assert!(error.to_string().contains("more than one epoch"), "{error}");
}
