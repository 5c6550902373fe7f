//! The root's rules for launches, retirements and new keys of satellites.

use orbital_fixtures::{FillerLog, TestFleet, create_stand_in_signer};
use orbital_protocol::*;
use std::ops::RangeInclusive;

/// A chain of final heads, and the operations that it has taken.
struct Chain {
    fleet: TestFleet,
    head: RootSnapshot,
    operations: Vec<LoggedOperation>,
}

impl Chain {
    fn new(spec: &FleetSpec) -> Self {
        let fleet = TestFleet::create_stand_in(spec);
        Self { head: fleet.genesis.create_snapshot(), fleet, operations: Vec::new() }
    }

    fn get_committee(&self) -> &Committee {
        &self.head.state.registry.committee
    }

    fn sign_operation(&self, actions: Vec<GovernanceAction>) -> SignedGovernance {
        self.fleet.sign_queued_governance(self.head.state.registry.governance_sequence, 0, actions)
    }

    fn apply_operation(&mut self, signed: SignedGovernance, readiness: &OperationReadiness) -> Result<(), StateError> {
        let apply = |state: &mut RootState| state.apply_confirmed_governance(&self.fleet.context, &signed, readiness);
        apply(&mut self.head.state.clone())?;
        self.head = self.fleet.finalize_block(&self.head, |state| apply(state).unwrap());
        self.operations.push(LoggedOperation { logged_at: MissionTime::ZERO, governance: signed });
        Ok(())
    }

    fn launch_satellites(&mut self, numbers: RangeInclusive<u16>) {
        let actions = numbers.map(|number| self.fleet.create_launch_action(NodeId(number))).collect();
        self.apply_operation(self.sign_operation(actions), &OperationReadiness::default()).unwrap();
    }

    fn admit_satellites(&mut self, numbers: RangeInclusive<u16>) {
        let certificate = self.fleet.certify_admission(self.get_committee(), numbers);
        let admit = |state: &mut RootState| state.apply_admission(&self.fleet.context, &certificate).unwrap();
        self.head = self.fleet.finalize_block(&self.head, admit);
    }

    fn retire_satellites(&mut self, numbers: RangeInclusive<u16>, signers: &[u16]) -> Result<(), StateError> {
        let signed =
            self.sign_operation(numbers.map(|id| GovernanceAction::RetireSatellite { id: NodeId(id) }).collect());
        let readiness = self.fleet.confirm_operation(self.get_committee(), &signed.operation, signers.to_vec(), &[]);
        self.apply_operation(signed, &readiness)
    }
}

#[test]
fn count_only_admitted_satellites_toward_quorum() {
    let mut chain = Chain::new(&FleetSpec::new(6, 1));
    chain.launch_satellites(7..=9);
    assert_eq!((chain.get_committee().members.len(), chain.get_committee().get_quorum_size()), (6, 5));
    assert_eq!(chain.head.state.registry.list_satellites(), Vec::from_iter((1..=9).map(NodeId)));
    chain.admit_satellites(7..=8);
    let memberships = [8, 9, 10].map(|number| chain.get_committee().get_membership(NodeId(number)));
    assert_eq!(memberships, [Membership::Voter, Membership::Candidate, Membership::Retired]);
    assert_eq!(chain.get_committee().get_quorum_size(), 6);
    assert_eq!(chain.fleet.create_verifier().verify_snapshot(&chain.head), Ok(()));
}

#[test]
fn count_added_satellite_at_once_in_format_3() {
    let fleet = TestFleet::create_stand_in(&FleetSpec { format: FleetFormat::V3, ..FleetSpec::new(6, 1) });
    let mut state = fleet.genesis.create_snapshot().state;
    let actions = vec![fleet.create_launch_action(NodeId(7)), GovernanceAction::RetireSatellite { id: NodeId(1) }];
    let signed = fleet.sign_governance(0, actions);
    let readiness = fleet.confirm_operation(&state.registry.committee, &signed.operation, 2..=6, &[]);
    assert!(state.apply_confirmed_governance(&fleet.context, &signed, &readiness).is_err());
    state.apply_governance_if_ready(&fleet.context, &signed, |_, _| false).unwrap();
    assert_eq!(state.registry.committee.get_membership(NodeId(7)), Membership::Voter);
}

#[test]
fn reject_admission_without_current_signature_of_each_candidate() {
    let mut chain = Chain::new(&FleetSpec::new(4, 1));
    chain.launch_satellites(5..=7);
    let genuine = chain.fleet.certify_admission(chain.get_committee(), [5]);
    let apply =
        |chain: &Chain, certificate| chain.head.state.clone().apply_admission(&chain.fleet.context, certificate);
    let forged = [(0, ReadinessCertificate { signers: Bitmap::from_indexes(3, [0, 1]), ..genuine[&0].clone() })].into();
    assert_eq!(apply(&chain, &forged), Err(CertificateError::InvalidSignature.into()));
    let empty = [(0, ReadinessCertificate { signers: Bitmap::create_empty(3), ..genuine[&0].clone() })].into();
    assert!(apply(&chain, &empty).is_err());
    let (no_hours, other_hour) = (AdmissionCertificate::new(), [(1, genuine[&0].clone())].into());
    assert!(apply(&chain, &no_hours).is_err());
    assert_eq!(apply(&chain, &other_hour), Err(CertificateError::InvalidSignature.into()));
    assert_eq!(apply(&chain, &genuine), Ok(()));
    // The satellite may have died since an earlier committee epoch.
    chain.launch_satellites(8..=8);
    assert_eq!(apply(&chain, &genuine), Err(CertificateError::InvalidSignature.into()));
}

#[test]
fn admit_nobody_during_dispute() {
    let mut chain = Chain::new(&FleetSpec::new(4, 1).with_witness_votes());
    chain.launch_satellites(5..=5);
    let mut log = FillerLog::default();
    log.fill_to_size(3);
    let claims = Claims::new(TestFleet::LOG, [chain.fleet.sign_anchor(&log, TestFleet::LOG, 0, 1..=5).certificate]);
    let certificate = chain.fleet.certify_admission(chain.get_committee(), [5]);
    chain.head.state.apply_claims(&chain.fleet.context, &claims).unwrap();
    let result = chain.head.state.apply_admission(&chain.fleet.context, &certificate);
    assert_eq!(result, Err(DisputeError::CommitteeChange(TestFleet::LOG).into()));
}

/// Hacked gateways can let only the Byzantine candidates through.
#[test]
fn keep_honest_voter_in_any_two_quorums_after_any_partial_admission() {
    for (voter_count, satellite_count) in [(4, 40), (6, 9), (21, 31), (22, 31), (31, 67)] {
        for batch_size in [1, 4, 7] {
            let mut chain = Chain::new(&FleetSpec::new(voter_count, 1));
            chain.launch_satellites(voter_count + 1..=satellite_count);
            for first in (voter_count + 1..=satellite_count).step_by(batch_size.into()) {
                let last = satellite_count.min(first + batch_size - 1);
                chain.admit_satellites(first..=last);
                let byzantine_count = ((voter_count - 1) / 3 + last - voter_count).min((satellite_count - 1) / 3);
                let shared_count = 2 * chain.get_committee().get_quorum_size() - usize::from(last);
                assert!(shared_count > byzantine_count.into(), "{voter_count} and then {last} of {satellite_count}");
                let committee = chain.get_committee();
                assert_eq!(&codec::decode::<Committee>(&codec::encode(committee)).unwrap(), committee);
                assert_eq!(&serde_json::from_str::<Committee>(&codec::format_json(committee)).unwrap(), committee);
            }
            assert_eq!(chain.get_committee().get_quorum_size(), compute_quorum_size(satellite_count.into()));
        }
    }
}

#[test]
fn return_to_two_thirds_once_silent_candidates_are_retired() {
    let mut chain = Chain::new(&FleetSpec::new(21, 1));
    chain.launch_satellites(22..=31);
    chain.admit_satellites(22..=25);
    assert_eq!(chain.get_committee().get_quorum_size(), 18);
    chain.retire_satellites(26..=31, &[]).unwrap();
    assert_eq!(chain.get_committee().get_quorum_size(), 17);
}

#[test]
fn keep_honest_voter_in_any_two_quorums_while_candidates_replace_retired_ones() {
    let mut chain = Chain::new(&FleetSpec::new(31, 1));
    chain.launch_satellites(32..=67);
    let retirements = (1..=21).map(|id| GovernanceAction::RetireSatellite { id: NodeId(id) });
    let operation = chain.sign_operation(retirements.collect()).operation;
    let result = operation.compute_next_state(&*chain.fleet.context.scheme, &chain.head.state);
    assert_eq!(result, Err(GovernanceError::TooFewVoters { voter_count: 10, byzantine_count: 10 }));
    chain.retire_satellites(1..=10, &Vec::from_iter(11..=31)).unwrap();
    assert_eq!(chain.get_committee().get_quorum_size(), 16);
}

#[test]
fn retire_voters_only_with_signatures_of_quorum_that_remains() {
    let mut chain = Chain::new(&FleetSpec::new(7, 1));
    let expected = UnconfirmedOperation { ready_count: 4, quorum_size: 5 };
    assert_eq!(chain.retire_satellites(1..=1, &[1, 2, 3, 4, 5]), Err(expected.into()));
    let signed = chain.sign_operation(vec![GovernanceAction::RetireSatellite { id: NodeId(1) }]);
    let other = chain.sign_operation(vec![GovernanceAction::RetireSatellite { id: NodeId(7) }]);
    let readiness = chain.fleet.confirm_operation(chain.get_committee(), &other.operation, 1..=7, &[]);
    assert_eq!(chain.apply_operation(signed, &readiness), Err(CertificateError::InvalidSignature.into()));
    assert_eq!(chain.retire_satellites(6..=7, &[1, 2, 3, 4]), Ok(()));
    assert_eq!(chain.get_committee().members.len(), 5);
}

#[test]
fn switch_only_the_voting_keys_that_have_signed() {
    let mut chain = Chain::new(&FleetSpec::new(4, 1));
    let signers = [3, 4].map(|number| (NodeId(number.into()), create_stand_in_signer([number; 32])));
    let create_action = |(id, signer): (NodeId, std::sync::Arc<dyn Signer>)| GovernanceAction::SetSatellite {
        id,
        keys: signer.get_node_keys(),
    };
    let signed = chain.sign_operation(signers.clone().map(create_action).into());
    let readiness = chain.fleet.confirm_operation(chain.get_committee(), &signed.operation, [1, 2], &[]);
    assert!(matches!(chain.apply_operation(signed.clone(), &readiness), Err(StateError::Unconfirmed(_))));
    let readiness = chain.fleet.confirm_operation(chain.get_committee(), &signed.operation, [1, 2], &signers[..1]);
    chain.apply_operation(signed, &readiness).unwrap();
    let committee = chain.get_committee();
    assert_eq!(committee.get_keys(NodeId(3)), Some(&signers[0].1.get_node_keys()));
    assert_eq!(committee.get_keys(NodeId(4)), chain.fleet.genesis.registry.committee.get_keys(NodeId(4)));
    assert_eq!(committee.get_satellite_keys(NodeId(4)), Some(&signers[1].1.get_node_keys()));
    assert_eq!((committee.epoch, committee.get_membership(NodeId(4))), (1, Membership::Rekeying));
}

#[test]
fn verify_statement_of_satellite_that_never_voted() {
    let mut chain = Chain::new(&FleetSpec::new(4, 1));
    let satellite = NodeId(5);
    let statement = Readiness { committee_epoch: 0, subject: ReadinessSubject::Admission { hour: 0 } };
    let signer = chain.fleet.create_signer(KeyOwner::Satellite(satellite));
    let signature = chain.fleet.context.sign_ed25519(&*signer, &statement);
    let verify_statement = |chain: &Chain| {
        let verifier = chain.fleet.create_verifier();
        verifier.verify_snapshot(&chain.head).unwrap();
        verify_satellite_statement(&verifier, satellite, &statement, &signature)
    };
    chain.launch_satellites(5..=5);
    assert_eq!(verify_statement(&chain), Ok(KeyStatus::Current));
    chain.retire_satellites(5..=5, &[]).unwrap();
    assert_eq!(verify_statement(&chain), Ok(KeyStatus::Retired));
}

#[test]
fn reconstruct_registries_across_admissions_and_replacement_of_every_voter() {
    let mut chain = Chain::new(&FleetSpec::new(4, 1));
    chain.launch_satellites(5..=10);
    chain.admit_satellites(5..=8);
    chain.retire_satellites(1..=4, &[5, 6, 7, 8]).unwrap();
    chain.admit_satellites(9..=9);
    let registry = &chain.head.state.registry;
    let history = RegistryHistory::reconstruct(&chain.fleet.context, &chain.fleet.genesis, registry, chain.operations);
    assert!(history.is_complete());
    assert_eq!(history.get_head_registry(), registry);
    let satellite_counts = history.get_versions().iter().map(|version| version.registry.list_satellites().len());
    assert_eq!(Vec::from_iter(satellite_counts), [4, 10, 6]);
}

#[test]
fn rebuild_any_past_committee_in_any_order() {
    let mut chain = Chain::new(&FleetSpec::new(4, 1));
    (5..45).for_each(|number| chain.launch_satellites(number..=number));
    let verifier = chain.fleet.create_verifier();
    verifier.verify_snapshot(&chain.head).unwrap();
    let expected = Vec::from_iter(chain.head.list_committees(&chain.fleet.genesis));
    assert_eq!(expected.len(), 41);
    for epoch in (0..41).map(|step| step * 17 % 41) {
        assert_eq!(verifier.get_committee(epoch).as_ref(), Ok(&expected[epoch as usize]));
    }
    assert_eq!(verifier.get_committee(41), Err(CertificateError::UnknownCommittee { epoch: 41, newest_epoch: 40 }));
}
