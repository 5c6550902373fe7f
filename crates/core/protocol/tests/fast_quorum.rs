//! The fast quorums in stored data of release 10e8ad4: their sizes, their encoding, their certificates and the governance of them.

use orbital_fixtures::TestFleet;
use orbital_protocol::*;

const FAST_QUORUMS: [FastQuorum; 4] = [FastQuorum::Off, FastQuorum::High, FastQuorum::Medium, FastQuorum::Low];

fn create_fleet(fast_quorum: FastQuorum) -> TestFleet {
    TestFleet::create_stand_in(&FleetSpec { finality: fast_quorum.into(), ..FleetSpec::new(31, 1) })
}

#[test]
fn compute_sizes_that_keep_fast_locks_safe() {
    assert_eq!(FAST_QUORUMS.map(|quorum| quorum.compute_size(31)), [None, Some(28), Some(26), Some(21)]);
    assert_eq!(FastQuorum::High.compute_size(301), Some(268));
    for member_count in 1..=1000 {
        let [high, medium, low] = [FastQuorum::High, FastQuorum::Medium, FastQuorum::Low]
            .map(|quorum| quorum.compute_size(member_count).unwrap());
        let quorum_size = compute_quorum_size(member_count);
        assert!([quorum_size, low, medium, high, member_count].is_sorted(), "member_count {member_count}");
        // The satellites that are Byzantine or hold no fast lock cannot form a prepare certificate.
        assert!(2 * member_count - quorum_size - low < quorum_size, "member_count {member_count}");
    }
}

#[test]
fn encode_committee_canonically() {
    for fast_quorum in FAST_QUORUMS {
        let committee = Committee::clone(&create_fleet(fast_quorum).genesis.registry.committee);
        assert_eq!(codec::decode(&codec::encode(&committee)), Ok(committee.clone()));
        let is_first_format = codec::encode(&committee) == codec::encode(&(committee.epoch, &committee.members));
        assert_eq!(is_first_format, fast_quorum == FastQuorum::Off);
    }
    assert!(codec::decode::<Committee>(&codec::encode(&(0u32, u32::MAX, FastQuorum::Off, 0u32))).is_err());
}

#[test]
fn verify_head_only_with_fast_quorum_of_committee() {
    let verify_head = |fast_quorum, phase, signer_count: u16| {
        let fleet = create_fleet(fast_quorum);
        let header = BlockHeader { height: 1, ..fleet.genesis.create_snapshot().head.header };
        let votes: Vec<_> = (1..=signer_count).map(|voter| fleet.sign_vote(NodeId(voter), phase, &header)).collect();
        let certificate =
            QuorumCertificate::aggregate(&fleet.context, &fleet.genesis.registry.committee, [&header], &votes);
        let relabeled = certificate.clone().map(|certificate| QuorumCertificate { phase: Phase::Fast, ..certificate });
        [certificate, relabeled].map(|certificate| {
            fleet.create_verifier().verify_head(&CertifiedHeader { header: header.clone(), certificate }).is_ok()
        })
    };
    for (fast_quorum, size) in [(FastQuorum::High, 28), (FastQuorum::Medium, 26), (FastQuorum::Low, 21)] {
        assert_eq!(verify_head(fast_quorum, Phase::Fast, size), [true; 2]);
        assert_eq!(verify_head(fast_quorum, Phase::Fast, size - 1), [false; 2]);
        assert_eq!(verify_head(fast_quorum, Phase::Prepare, 31), [false; 2]);
    }
    assert_eq!(verify_head(FastQuorum::Off, Phase::Fast, 31), [false; 2]);
}

#[test]
fn enable_fast_path_once() {
    let apply_action = |fleet: &TestFleet, action| {
        let operation = GovernanceOperation { sequence: 0, actions: vec![action] };
        let state = operation.compute_next_state(&*fleet.context.scheme, &fleet.genesis.create_snapshot().state);
        state.map(|state| (state.registry.committee.epoch, state.registry.committee.get_certificate_size(Phase::Fast)))
    };
    let enable_path = |fleet: &TestFleet, quorum| apply_action(fleet, GovernanceAction::EnableFastPath { quorum });
    assert_eq!(enable_path(&create_fleet(FastQuorum::Off), FastQuorum::High), Ok((1, Some(28))));
    let fleet = create_fleet(FastQuorum::High);
    for quorum in FAST_QUORUMS {
        assert_eq!(enable_path(&fleet, quorum), Err(GovernanceError::FastQuorumFixed(FastQuorum::High)));
    }
    let block = fleet.genesis.create_snapshot().head.header.compute_id();
    let expected = GovernanceError::EmergencyReleaseUnsupported(FastQuorum::High);
    assert_eq!(apply_action(&fleet, GovernanceAction::ReleaseFastLock { block }), Err(expected));
    let parameters = Parameters { has_wan: false, ..Parameters::default() };
    let fleet = TestFleet::create_stand_in(&FleetSpec { parameters, ..FleetSpec::new(4, 1).with_witness_votes() });
    assert_eq!(enable_path(&fleet, FastQuorum::High), Err(GovernanceError::FastPathUnsupported));
}

#[test]
fn replace_fast_quorum_with_witness_votes_for_good() {
    let fleet = create_fleet(FastQuorum::High);
    let apply_action = |state: &RootState, action| {
        let operation = GovernanceOperation { sequence: state.registry.governance_sequence, actions: vec![action] };
        operation.compute_next_state(&*fleet.context.scheme, state)
    };
    let state = apply_action(&fleet.genesis.create_snapshot().state, GovernanceAction::EnableWitnessVotes {}).unwrap();
    let committee = &state.registry.committee;
    assert_eq!(committee.epoch, 1);
    assert_eq!([Phase::Fast, Phase::Witness].map(|phase| committee.get_certificate_size(phase)), [None, Some(21)]);
    assert_eq!(codec::decode(&codec::encode(committee)).as_ref(), Ok(committee));
    assert_eq!(serde_json::from_str(&codec::format_json(committee)).ok().as_ref(), Some(committee));
    let action = GovernanceAction::EnableFastPath { quorum: FastQuorum::High };
    assert_eq!(apply_action(&state, action), Err(GovernanceError::WitnessVotesEnabled));
}
