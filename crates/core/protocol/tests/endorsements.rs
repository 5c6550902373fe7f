//! Endorsements, the proofs that need them, and how the endorsers follow governance.

use GovernanceAction::*;
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_protocol::*;

const LOG: LogId = TestFleet::LOG;

fn create_spec(center_count: u16) -> FleetSpec {
    FleetSpec { finality: FinalityMode::Endorsed, ..FleetSpec::new(4, center_count) }
}

fn create_fleet(center_count: u16) -> (TestFleet, RootSnapshot) {
    let fleet = TestFleet::create_stand_in(&create_spec(center_count));
    let head = fleet.genesis.create_snapshot();
    (fleet, head)
}

fn get_log(index: u16, epoch: u32) -> LogId {
    LogId { center: NodeId(LOG.center.0 + index), epoch }
}

fn create_view(size: u64) -> FillerLog {
    let mut view = FillerLog::default();
    view.fill_to_size(size);
    view
}

fn get_endorsers(head: &RootSnapshot) -> &Endorsers {
    head.state.registry.get_endorsers()
}

fn list_logs(head: &RootSnapshot) -> Vec<LogId> {
    get_endorsers(head).members.iter().map(|member| member.log).collect()
}

fn create_selection(indexes: &[u16], threshold: u8) -> GovernanceAction {
    SetEndorsers { centers: indexes.iter().map(|index| get_log(*index, 0).center).collect(), threshold }
}

fn create_replacement(fleet: &TestFleet, log: LogId) -> GovernanceAction {
    ReplaceValidators { center: log.center, validators: fleet.fleet.create_validator_set(log, 7) }
}

fn finalize_actions(fleet: &TestFleet, head: &RootSnapshot, actions: Vec<GovernanceAction>) -> RootSnapshot {
    let signed = fleet.sign_governance(head.state.registry.governance_sequence, actions);
    let next = fleet.finalize_block(head, |state| state.apply_governance(&fleet.context, &signed).unwrap());
    fleet.create_verifier().verify_snapshot(&next).unwrap();
    next
}

#[test]
fn verify_only_a_quorum_of_each_of_threshold_centers() {
    let fleet = TestFleet::create_standard(&create_spec(3));
    let all = fleet.genesis.registry.get_endorsers();
    let majority = Endorsers { threshold: 2, ..all.clone() };
    let checkpoint = Checkpoint::read(&create_view(5), LOG, 5).unwrap();
    let mut shares =
        Vec::from_iter(all.members.iter().flat_map(|member| fleet.sign_endorsement_shares(all, member, checkpoint)));
    assert!(shares.iter().all(|share| all.verify_share(&fleet.context, checkpoint, share)));
    assert!(!all.verify_share(&fleet.context, checkpoint, &EndorsementShare { endorser: get_log(1, 0), ..shares[0] }));
    let endorsement = all.aggregate_shares(&fleet.context, checkpoint, &shares).unwrap();
    assert_eq!(all.verify_endorsement(&fleet.context, &endorsement), Ok(()));

    shares[0] = shares[1];
    assert_eq!(all.list_incomplete(&shares), [LOG]);
    assert_eq!(all.aggregate_shares(&fleet.context, checkpoint, &shares), None);
    let partial = majority.aggregate_shares(&fleet.context, checkpoint, &shares).unwrap();
    assert_eq!(majority.verify_endorsement(&fleet.context, &partial), Ok(()));
    let expected = EndorsementError::TooFewCenters { center_count: 2, threshold: 3 };
    assert_eq!(all.verify_endorsement(&fleet.context, &partial), Err(expected));

    let later = Endorsers { epoch: 1, ..all.clone() };
    let expected = EndorsementError::WrongEpoch { epoch: 0, expected_epoch: 1 };
    assert_eq!(later.verify_endorsement(&fleet.context, &endorsement), Err(expected));
    let relabeled = Endorsement { statement: later.create_statement(checkpoint), ..endorsement };
    assert_eq!(later.verify_endorsement(&fleet.context, &relabeled), Err(CertificateError::InvalidSignature.into()));
}

#[test]
fn set_the_flag_only_for_the_last_anchor_of_an_undisputed_log() {
    let (fleet, head) = create_fleet(2);
    let context = &fleet.context;
    let anchors = [1, 2, 3].map(|size| fleet.sign_anchor(&create_view(size), LOG, size - 1, 1..=5));
    let endorse = |state: &mut RootState, index: usize| {
        state
            .apply_endorsement(context, &fleet.sign_endorsement(get_endorsers(&head), *anchors[index].get_checkpoint()))
    };
    let is_endorsed = |state: &RootState| {
        assert_eq!(codec::decode::<RootState>(&codec::encode(state)).as_ref(), Ok(state));
        state.get_record(LOG).unwrap().is_endorsed
    };
    let refusal = Err(EndorsementError::WrongCheckpoint(LOG).into());
    let state = &mut head.state.clone();
    assert_eq!(endorse(state, 0), refusal);
    state.apply_anchor(context, &anchors[0]).unwrap();
    assert_eq!([endorse(state, 0), endorse(state, 0)], [Ok(()), refusal.clone()]);
    assert!(is_endorsed(state));
    state.apply_anchor(context, &anchors[1]).unwrap();
    assert!(!is_endorsed(state));
    assert_eq!([endorse(state, 0), endorse(state, 1)], [refusal.clone(), Ok(())]);
    state.apply_claims(context, &Claims::new(LOG, [anchors[2].certificate.clone()])).unwrap();
    assert_eq!(endorse(state, 1), refusal);
    state.apply_resolution(&Resolution { log: LOG, anchors: anchors[2..].to_vec() }).unwrap();
    assert!(!is_endorsed(state));
}

#[test]
fn prove_only_endorsed_anchors_under_a_witnessed_header() {
    let (fleet, head) = create_fleet(2);
    let verifier = fleet.create_verifier();
    let view = create_view(5);
    let endorsed = fleet.witness_log(&head, &view, LOG).get_anchor(LOG).unwrap();
    assert_eq!(endorsed.verify(&verifier, &head.state.registry), Ok(()));

    let anchor = fleet.sign_anchor(&view, LOG, 0, 1..=5);
    let unendorsed = fleet.witness_block(&head, |state| state.apply_anchor(&fleet.context, &anchor).unwrap());
    assert_eq!((unendorsed.get_anchor(LOG), unendorsed.get_anchored_size(LOG)), (None, 0));
    let mut proof = RootSnapshot::new(Vec::new(), unendorsed.head, unendorsed.state).prove_record(LOG).unwrap();
    assert!(proof.verify_anchor(&verifier).unwrap_err().to_string().contains("only endorsed anchors"));
    proof.record.is_endorsed = true;
    assert!(matches!(proof.verify_anchor(&verifier), Err(ProofError::Merkle(_))));
}

#[test]
fn switch_between_all_modes_and_keep_earlier_proofs() {
    let fleet = TestFleet::create_stand_in(&FleetSpec { finality: FinalityMode::Witness, ..create_spec(2) });
    let mut head = fleet.genesis.create_snapshot();
    let plain_anchor = fleet.witness_log(&head, &create_view(5), LOG).get_anchor(LOG).unwrap();
    let selection = (create_selection(&[0, 1], 2), FinalityMode::Endorsed);
    let steps = [selection.clone(), (DisableWitnessVotes {}, FinalityMode::TwoPhase), selection];
    for ((action, finality), epoch) in steps.into_iter().zip(1..) {
        head = finalize_actions(&fleet, &head, vec![action]);
        let committee = &head.state.registry.committee;
        assert_eq!((committee.epoch, committee.finality), (epoch, finality));
        assert_eq!(serde_json::from_str::<Committee>(&codec::format_json(committee)).unwrap(), **committee);
        let verifier = fleet.create_verifier();
        verifier.verify_snapshot(&head).unwrap();
        assert_eq!(plain_anchor.verify(&verifier, &head.state.registry), Ok(()));
    }
    assert_eq!(get_endorsers(&head).epoch, 1);
}

#[test]
fn refuse_invalid_endorsers() {
    let (fleet, head) = create_fleet(7);
    let scheme = &*fleet.context.scheme;
    let cases = [
        (create_selection(&[0], 1), EndorsersError::InvalidCount(1)),
        (create_selection(&[0, 1, 2, 3, 4, 5, 6], 7), EndorsersError::InvalidCount(7)),
        (create_selection(&[0, 1, 2, 3], 2), EndorsersError::InvalidThreshold { threshold: 2, endorser_count: 4 }),
        (create_selection(&[0, 1], 3), EndorsersError::InvalidThreshold { threshold: 3, endorser_count: 2 }),
        (create_selection(&[0, 0], 2), EndorsersError::InvalidCenter(LOG.center)),
        (create_selection(&[0, 7], 2), EndorsersError::InvalidCenter(get_log(7, 0).center)),
    ];
    for (action, expected) in cases {
        let operation = GovernanceOperation { sequence: 0, actions: vec![action] };
        assert_eq!(operation.compute_next_state(scheme, &head.state), Err(expected.into()));
    }
    assert_eq!(Genesis::from_json(&fleet.genesis.to_json(), scheme), Ok(fleet.genesis.clone()));
    let with_endorsers = |spec: &FleetSpec| {
        let genesis = fleet.fleet.create_genesis(spec);
        let committee = fleet.genesis.registry.committee.clone();
        let mut registry = Registry { committee, ..Registry::clone(&genesis.registry) };
        registry.extensions.endorser_sets = fleet.genesis.registry.extensions.endorser_sets.clone();
        Genesis { registry: Hashed::new(registry), ..genesis }
    };
    let previous_format = with_endorsers(&FleetSpec { format: FleetFormat::V3, ..create_spec(7) });
    assert!(matches!(previous_format.validate(scheme), Err(GenesisError::Endorsers(EndorsersError::Format(_)))));
    let expected = EndorsersError::InvalidCenter(get_log(1, 0).center);
    assert_eq!(with_endorsers(&create_spec(1)).validate(scheme), Err(expected.into()));
    let other_validators = with_endorsers(&FleetSpec { validator_count: 4, ..create_spec(7) });
    assert_eq!(other_validators.validate(scheme), Err(EndorsersError::InvalidGenesis.into()));
}

#[test]
fn follow_replaced_closed_and_retired_centers_with_six_endorsers() {
    let (fleet, head) = create_fleet(7);
    assert_eq!(list_logs(&head), [0, 1, 2, 3, 4, 5].map(|index| get_log(index, 0)));
    let head = finalize_actions(&fleet, &head, vec![create_replacement(&fleet, get_log(6, 1))]);
    assert_eq!(get_endorsers(&head).epoch, 0, "the center is no endorser");
    let head = finalize_actions(&fleet, &head, vec![create_replacement(&fleet, get_log(0, 1))]);
    assert_eq!((list_logs(&head)[0], get_endorsers(&head).epoch), (get_log(0, 1), 1));
    let head = finalize_actions(&fleet, &head, vec![CloseEpoch { log: get_log(1, 0) }]);
    assert_eq!(list_logs(&head)[1..], [get_log(2, 0), get_log(3, 0), get_log(4, 0), get_log(5, 0), get_log(6, 1)]);
    let retirement = head.state.registry.create_retirement_actions(&*fleet.context.scheme, LOG.center).unwrap();
    let head = finalize_actions(&fleet, &head, retirement);
    assert_eq!((list_logs(&head).len(), get_endorsers(&head).threshold), (5, 5));
    assert_eq!(head.state.registry.committee.epoch, 0, "a change of the endorsers has paused the root");
}

#[test]
fn add_a_center_and_keep_an_excluded_one_out_until_it_is_rebuilt() {
    let (fleet, head) = create_fleet(4);
    let head = finalize_actions(&fleet, &head, vec![create_selection(&[3, 1, 2], 2)]);
    let log = get_log(4, 0);
    let gateway = fleet.create_signer(KeyOwner::Gateway(log.center)).get_node_keys();
    let addition = AddCenter { center: log.center, gateway, validators: fleet.fleet.create_validator_set(log, 4) };
    let head = finalize_actions(&fleet, &head, vec![addition]);
    assert_eq!(list_logs(&head), [1, 2, 3, 4].map(|index| get_log(index, 0)));
    assert_eq!(get_endorsers(&head).threshold, 3);
    let head = finalize_actions(&fleet, &head, vec![create_replacement(&fleet, get_log(0, 1))]);
    assert_eq!((list_logs(&head)[0], get_endorsers(&head).threshold), (get_log(0, 1), 4));
}

#[test]
fn keep_former_endorsers_for_the_ruling_of_a_dispute() {
    let (fleet, mut head) = create_fleet(4);
    let list_epochs = |head: &RootSnapshot| {
        Vec::from_iter(head.state.registry.extensions.endorser_sets.iter().map(|endorsers| endorsers.epoch))
    };
    let change_endorsers = |head: &mut RootSnapshot, change_count| {
        (0..change_count).for_each(|_| *head = finalize_actions(&fleet, head, vec![create_selection(&[1, 2], 2)]));
    };
    let anchor = fleet.sign_anchor(&create_view(1), LOG, 0, 1..=5);
    let endorse_anchor = |head: &RootSnapshot| EndorsedAnchor {
        endorsement: fleet.sign_endorsement(get_endorsers(head), *anchor.get_checkpoint()),
        anchor: anchor.clone(),
    };
    let dropped = endorse_anchor(&head);
    change_endorsers(&mut head, 4);
    assert_eq!(list_epochs(&head), [1, 2, 3, 4]);
    let former = endorse_anchor(&head);
    head = fleet.close_disputed_log(&head, &create_view(1), LOG);
    change_endorsers(&mut head, 4);
    assert_eq!(list_epochs(&head), Vec::from_iter(1..=8));
    assert!(former.verify(&fleet.context, &head.state, LOG).is_ok());
    let expected = EndorsementError::WrongEpoch { epoch: 0, expected_epoch: 8 };
    assert_eq!(dropped.verify(&fleet.context, &head.state, LOG), Err(expected.into()));
}

#[test]
fn replace_a_closed_endorser_with_an_excluded_center_only_from_format_5() {
    for (format, expected_indexes) in [(FleetFormat::V4, [0, 1]), (FleetFormat::V5, [1, 2])] {
        let fleet = TestFleet::create_stand_in(&FleetSpec { format, ..create_spec(4) });
        let head = finalize_actions(&fleet, &fleet.genesis.create_snapshot(), vec![create_selection(&[0, 1], 2)]);
        let head = finalize_actions(&fleet, &head, head.state.registry.create_closing_actions(LOG.center).unwrap());
        assert_eq!(list_logs(&head), expected_indexes.map(|index| get_log(index, 0)));
        assert!(list_logs(&head).iter().all(|log| !get_endorsers(&head).excluded_logs.contains(log)));
    }
}
