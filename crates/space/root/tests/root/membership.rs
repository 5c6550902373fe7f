//! Launches, retirements and new keys of satellites, of which some are silent.

use crate::{forge::*, network::*};
use orbital_protocol::*;
use orbital_root::*;
use std::{cell::RefCell, collections::BTreeSet, ops::RangeInclusive, rc::Rc, sync::Arc};

/// Starts the fleet of genesis on a plan for `satellite_count` satellites.
fn start_network(spec: &FleetSpec, satellite_count: u16) -> Network {
    let grown_spec = FleetSpec { satellite_count, ..spec.clone() };
    let mut network = Network::new(Forge::new(spec), &generate_plan(&grown_spec, 400, 1), 1);
    network.start_nodes(&list_nodes(spec));
    network
}

fn list_satellites(numbers: RangeInclusive<u16>) -> Vec<NodeId> {
    numbers.map(NodeId).collect()
}

fn submit_operation(network: &mut Network, actions: Vec<GovernanceAction>) {
    network.run_until(network.now.add_ms(1));
    let operation = network.forge.fleet.sign_queued_governance(0, network.now.0, actions);
    network.submit_item(PEER, &Item::Governance(operation.into()));
}

fn submit_launch(network: &mut Network, numbers: RangeInclusive<u16>) {
    let actions = numbers.map(|number| network.forge.fleet.create_launch_action(NodeId(number))).collect();
    submit_operation(network, actions);
}

fn submit_retirement(network: &mut Network, numbers: RangeInclusive<u16>) {
    submit_operation(network, numbers.map(|id| GovernanceAction::RetireSatellite { id: NodeId(id) }).collect());
}

fn get_committee(network: &Network) -> &Committee {
    &network.get_replica(PEER.0).get_final_state().registry.committee
}

#[track_caller]
fn assert_progress(network: &mut Network) {
    network.run_for_hours(2);
    network.wait_for_finality(48);
}

#[test]
fn keep_finalizing_after_launch_of_silent_satellites() {
    for spec in [LockRule::Reports, LockRule::Unlock].map(|rule| create_spec(6, 2, rule)) {
        let mut network = start_network(&spec, 9);
        submit_launch(&mut network, 7..=9);
        network.wait_until(48, |network| get_committee(network).epoch == 1);
        assert_progress(&mut network);
        assert_eq!(Vec::from_iter(get_committee(&network).list_non_voters()), list_satellites(7..=9));

        network.start_nodes(&[NodeId(7)]);
        network.wait_until(48, |network| network.get_replica(7).is_voting());
        // The quorum of 5 now needs the new voter.
        network.stop_nodes(&list_satellites(1..=2));
        assert_progress(&mut network);
        assert_eq!(
            network.forge.fleet.create_verifier().verify_snapshot(network.get_replica(7).get_snapshot()),
            Ok(())
        );
    }
}

#[test]
fn keep_finalizing_after_candidates_fail_before_their_admission() {
    let mut network = start_network(&create_spec(4, 2, LockRule::Unlock), 8);
    let delivered_signers = Rc::new(RefCell::new(BTreeSet::new()));
    let signers = Rc::clone(&delivered_signers);
    network.filter = Box::new(move |_, _, receiver, message| {
        if let (Message::Readiness(batch), true) = (message, receiver.is_center()) {
            signers.borrow_mut().extend(batch.signatures.iter().map(|(signer, _)| *signer));
        }
        true
    });
    // Satellite 8 never signs, so the admission waits for the batch timeout.
    network.start_nodes(&list_satellites(5..=7));
    submit_launch(&mut network, 5..=8);
    network.wait_until(48, |_| delivered_signers.borrow().len() == 3);
    network.stop_nodes(&list_satellites(5..=7));
    network.run_for_hours(3);
    assert_eq!(get_committee(&network).members.len(), 4, "the admission must follow the failures by hours");

    network.run_for_hours(48);
    let block_count = network.final_hashes.len();
    network.run_for_hours(48);
    let member_count = get_committee(&network).members.len();
    assert!(network.final_hashes.len() > block_count, "the root has halted with member_count {member_count}");

    network.start_nodes(&[NodeId(6)]);
    network.wait_until(96, |network| network.get_replica(6).is_voting());
    assert_eq!(Vec::from_iter(get_committee(&network).list_non_voters()), [5, 7, 8].map(NodeId));
}

#[test]
fn accept_the_readiness_of_a_candidate_whose_clock_is_up_to_four_hours_ahead() {
    let mut network = start_network(&create_spec(4, 2, LockRule::Unlock), 5);
    submit_launch(&mut network, 5..=5);
    network.wait_until(48, |network| get_committee(network).epoch == 1);
    for (lead_hours, expected) in [(4, true), (6, false)] {
        let mut gateway = network.get_replica(PEER.0).clone();
        let hour = (network.now.0 / crate::HOUR_MS) as u32 + lead_hours;
        let readiness = Readiness { committee_epoch: 1, subject: ReadinessSubject::Admission { hour } };
        let signatures = network.forge.sign_as_satellites(&readiness, &[5]).into_iter().collect();
        let message = Message::Readiness(ReadinessBatch { readiness, signatures });
        gateway.handle_message(network.now, NodeId(5), message.clone());
        gateway.open_session(network.now, NodeId(9), SessionKind::Pass);
        gateway.handle_message(network.now, NodeId(9), Message::Summary(Arc::default()));
        let mut messages = std::iter::from_fn(|| gateway.poll_message(network.now, NodeId(9)));
        assert_eq!(messages.any(|sent| sent == message), expected, "lead_hours {lead_hours}");
    }
}

/// See `journal/bug-admission-of-dead-candidates.md`.
#[test]
#[should_panic(expected = "the root has halted")]
fn keep_finalizing_after_candidates_fail_during_their_admission() {
    let mut network = start_network(&create_spec(4, 2, LockRule::Unlock), 7);
    network.start_nodes(&list_satellites(5..=7));
    submit_launch(&mut network, 5..=7);
    network.wait_until(96, |network| network.get_replica(PEER.0).get_tip().state.registry.committee.members.len() == 7);
    network.stop_nodes(&list_satellites(5..=7));
    network.run_for_hours(48);
    let block_count = network.final_hashes.len();
    network.run_for_hours(48);
    assert!(network.final_hashes.len() > block_count, "the root has halted");
}

#[test]
fn admit_launch_of_36_in_at_most_two_committee_changes() {
    let mut network = start_network(&create_spec(7, 4, LockRule::Unlock).with_witness_votes(), 43);
    network.start_nodes(&list_satellites(8..=41));
    submit_launch(&mut network, 8..=43);
    network.wait_until(96, |network| get_committee(network).members.len() == 41);
    let admission_count = get_committee(&network).epoch - 1;
    assert!(admission_count <= 2, "admission_count is {admission_count}");
    assert_progress(&mut network);
}

#[test]
fn admit_wiped_candidate_only_after_its_rejoin() {
    let mut network = start_network(&create_spec(4, 2, LockRule::Unlock), 5);
    network.start_node(NodeId(5), StoredState::Lost);
    submit_launch(&mut network, 5..=5);
    network.wait_until(96, |network| get_committee(network).members.len() == 5);
    let handovers = &network.get_replica(PEER.0).get_snapshot().handovers;
    assert!(handovers[1].head.header.height > handovers[0].head.header.height + 1);
    assert_eq!(network.get_replica(PEER.0).get_final_state().get_incarnation(NodeId(5)), 1);
    network.wait_until(24, |network| network.get_replica(5).is_voting());
}

#[test]
fn postpone_retirement_of_working_voter_until_dead_ones_are_retired() {
    let mut network = start_network(&create_spec(7, 2, LockRule::Unlock), 7);
    network.stop_nodes(&list_satellites(6..=7));
    submit_retirement(&mut network, 1..=1);
    network.run_for_hours(72);
    assert_progress(&mut network);
    assert_eq!((get_committee(&network).members.len(), network.get_highest_view()), (7, create_view(1)));
    submit_retirement(&mut network, 6..=7);
    network.wait_until(96, |network| get_committee(network).members.len() == 4);
    assert_progress(&mut network);
}

#[test]
fn apply_revocation_while_retirement_in_same_operation_is_postponed() {
    let mut network = start_network(&create_spec(7, 2, LockRule::Unlock), 7);
    network.stop_nodes(&list_satellites(6..=7));
    let retirement = GovernanceAction::RetireSatellite { id: NodeId(1) };
    submit_operation(
        &mut network,
        vec![retirement, GovernanceAction::RevokePrincipal { id: FleetSpec::FIRST_OPERATOR }],
    );
    submit_operation(&mut network, vec![GovernanceAction::RevokePrincipal { id: FleetSpec::AUDITOR }]);
    network.run_for_hours(72);
    assert_progress(&mut network);
    let principals = &network.get_replica(2).get_final_state().registry.principals;
    assert!(!principals.contains_key(&FleetSpec::AUDITOR), "a revocation in its own operation must apply");
    assert!(!principals.contains_key(&FleetSpec::FIRST_OPERATOR), "the revocation waits for the retirement");
    let operations = &network.get_replica(2).get_final_state().registry.extensions.governance.operations;
    assert_eq!(operations.iter().filter(|record| record.result == OperationResult::Refused).count(), 1);
}

#[test]
fn reject_block_that_retires_voter_without_signatures() {
    let forge = Forge::create_small(LockRule::Unlock);
    let genesis = forge.get_genesis_block();
    let signed = forge.fleet.sign_queued_governance(0, 0, vec![GovernanceAction::RetireSatellite { id: NodeId(2) }]);
    let readiness = forge.fleet.confirm_operation(&genesis.state.registry.committee, &signed.operation, [1, 3, 4], &[]);
    let item = Item::ConfirmedGovernance(signed.clone().into(), readiness.into());
    let mut block = forge.build_block(&genesis, 1, vec![item]).block.unwrap();
    let replica = forge.start_voter(StoredState::Provisioned);
    assert_eq!((block.items.len(), replica.check_block(&block)), (1, Ok(())));
    block.items = vec![Item::Governance(signed.into())];
    let expected = StateError::from(UnconfirmedOperation { ready_count: 0, quorum_size: 3 });
    assert_eq!(replica.check_block(&block), Err(BlockError::State(expected).into()));
}

#[test]
fn keep_quorum_while_no_new_key_is_on_board() {
    let mut network = start_network(&create_spec(4, 2, LockRule::Unlock), 4);
    let next_signers =
        Vec::from_iter((1..=4).map(|number| (NodeId(number), network.forge.create_signer(NodeId(90 + number)))));
    let actions = next_signers
        .iter()
        .map(|(id, signer)| GovernanceAction::SetSatellite { id: *id, keys: signer.get_node_keys() });
    submit_operation(&mut network, actions.collect());
    network.wait_until(48, |network| get_committee(network).candidates.len() == 4);
    assert_progress(&mut network);

    network.extra_signers.extend(next_signers);
    network.start_nodes(&list_satellites(1..=4));
    network.wait_until(96, |network| get_committee(network).candidates.is_empty());
    assert_progress(&mut network);
}

fn submit_proven_rekeying(network: &mut Network, id: NodeId, keys: NodeKeys) {
    submit_operation(
        network,
        vec![GovernanceAction::SetSatellite { id, keys }, GovernanceAction::RequireProvenKey { id }],
    );
}

#[test]
fn postpone_rekeying_until_its_satellite_has_proven_the_key() {
    let mut network = start_network(&create_spec(4, 2, LockRule::Unlock), 4);
    let (id, signer) = (NodeId(2), network.forge.create_signer(NodeId(92)));
    let keys = signer.get_node_keys();
    submit_proven_rekeying(&mut network, id, keys.clone());
    network.run_for_hours(48);
    assert_progress(&mut network);
    assert_eq!((get_committee(&network).epoch, network.get_highest_view()), (0, create_view(1)));

    network.extra_signers.extend([(id, signer)]);
    network.start_nodes(&[id]);
    network.wait_until(48, |network| get_committee(network).epoch == 1);
    assert_eq!((get_committee(&network).get_keys(id), get_committee(&network).candidates.len()), (Some(&keys), 0));
}

#[test]
fn withdraw_unproven_key_by_setting_the_present_one() {
    let mut network = start_network(&create_spec(4, 2, LockRule::Unlock), 4);
    let id = NodeId(2);
    let keys = [
        network.forge.create_signer(NodeId(92)).get_node_keys(),
        get_committee(&network).get_keys(id).unwrap().clone(),
    ];
    for keys in keys {
        submit_proven_rekeying(&mut network, id, keys);
        network.run_for_hours(24);
    }
    network.run_for_hours(24);
    let operations = &network.get_replica(PEER.0).get_final_state().registry.extensions.governance.operations;
    let results = Vec::from_iter(operations.iter().map(|record| record.result));
    assert_eq!(
        (results, get_committee(&network).epoch),
        (vec![OperationResult::Applied, OperationResult::Overridden], 0)
    );
}

#[test]
fn give_no_rank_to_candidate() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut state = forge.genesis.create_snapshot().state;
    let plan = GovernanceAction::SetContactPlan { plan: state.registry.contact_plan, proposers: vec![NodeId(5), PEER] };
    let signed = forge.fleet.sign_governance(0, vec![forge.fleet.create_launch_action(NodeId(5)), plan]);
    state.apply_governance(&forge.fleet.context, &signed).unwrap();
    assert_eq!(Proposer::select(&state.registry, create_view(1)), Proposer::Node(PEER));
    let certificate = forge.fleet.certify_admission(&state.registry.committee, [5]);
    state.apply_admission(&forge.fleet.context, &certificate).unwrap();
    assert_eq!(Proposer::select(&state.registry, create_view(1)), Proposer::Node(NodeId(5)));
}

#[test]
fn take_other_operations_beside_any_number_that_wait_for_keys() {
    let mut network = start_network(&create_spec(5, 2, LockRule::Unlock), 5);
    for index in 0..=MAX_GOVERNANCE_COUNT as u16 {
        let keys = network.forge.create_signer(NodeId(100 + index)).get_node_keys();
        submit_proven_rekeying(&mut network, NodeId(1), keys);
    }
    submit_launch(&mut network, 6..=6);
    submit_retirement(&mut network, 5..=5);
    network.wait_until(48, |network| {
        get_committee(network).get_satellite_keys(NodeId(6)).is_some() && get_committee(network).members.len() == 4
    });

    let present_keys = get_committee(&network).get_keys(NodeId(1)).unwrap().clone();
    submit_proven_rekeying(&mut network, NodeId(1), present_keys);
    network.wait_until(48, |network| network.get_replica(PEER.0).list_pending_operations().count() == 0);
}

#[test]
fn prove_no_key_that_a_generated_one_replaces() {
    for allows_unproven_key in [false, true] {
        let mut network = start_network(&create_spec(4, 2, LockRule::Unlock), 4);
        let id = NodeId(2);
        let (previous, next) = (network.forge.create_signer(NodeId(92)), network.forge.create_signer(id));
        let keys = previous.get_node_keys();
        network.extra_signers.extend([(id, std::sync::Arc::new(ExpiringSigner(previous)) as _)]);
        network.start_nodes(&[id]);
        match allows_unproven_key {
            true => submit_operation(&mut network, vec![GovernanceAction::SetSatellite { id, keys }]),
            false => submit_proven_rekeying(&mut network, id, keys),
        }
        network.run_for_hours(48);
        assert_eq!(get_committee(&network).get_keys(id), Some(&next.get_node_keys()));
        assert_eq!(get_committee(&network).candidates.len(), usize::from(allows_unproven_key));
    }
}
