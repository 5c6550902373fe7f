//! Committee changes, governance and fork evidence in blocks.

use crate::{forge::*, network::*};
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_protocol::*;
use orbital_root::*;

fn submit_operation(network: &mut Network, sequence: u64, actions: Vec<GovernanceAction>) {
    let operation = network.forge.fleet.sign_governance(sequence, actions);
    network.submit_item(PEER, &Item::Governance(operation.into()));
}

#[test]
fn launch_retire_and_rekey_satellites() {
    for lock_rule in [LockRule::Reports, LockRule::Unlock] {
        let spec = create_spec(4, 2, lock_rule);
        let grown_spec = create_spec(5, 2, lock_rule);
        let mut network = Network::new(Forge::new(&spec), &generate_plan(&grown_spec, 240, 1), 1);
        let next_signer = network.forge.create_signer(NodeId(99));
        network.extra_signers.insert(NodeId(2), next_signer.clone());
        network.start_nodes(&list_nodes(&spec));
        network.run_for_hours(6);
        let keys = network.forge.create_signer(NodeId(5)).get_node_keys();
        submit_operation(
            &mut network,
            0,
            vec![GovernanceAction::SetSatellite { id: NodeId(2), keys: next_signer.get_node_keys() }],
        );
        let actions = vec![
            GovernanceAction::SetSatellite { id: NodeId(5), keys },
            GovernanceAction::RetireSatellite { id: NodeId(1) },
        ];
        submit_operation(&mut network, 1, actions);
        network.wait_until(96, |network| {
            network.replicas.values().all(|replica| replica.get_final_state().registry.governance_sequence == 2)
        });
        assert_eq!(network.get_replica(1).get_status().voting_status, VotingStatus::Relaying);

        // The quorum now needs the rekeyed satellite, and the new one, which jumps over both changes.
        network.start_nodes(&[NodeId(5)]);
        network.wait_until(96, |network| {
            network.replicas.values().all(|replica| replica.get_final_state().registry.committee.candidates.is_empty())
        });
        network.stop_nodes(&[NodeId(4)]);
        network.run_for_hours(1);
        network.wait_for_finality(96);
        assert_eq!(
            network.forge.fleet.create_verifier().verify_snapshot(network.get_replica(5).get_snapshot()),
            Ok(())
        );
    }
}

#[test]
fn finalize_a_committee_change_across_a_view_change() {
    for lock_rule in [LockRule::Reports, LockRule::Unlock] {
        let mut network = Network::start(&create_spec(7, 2, lock_rule), 200, 2);
        submit_operation(&mut network, 0, vec![GovernanceAction::RetireSatellite { id: NodeId(7) }]);
        // No block of the first view of the first committee gets a commit certificate.
        network.filter = Box::new(|_, _, _, message| {
            let is_blocked = |vote: &Vote| {
                let VoteStatement { phase, block } = vote.statement;
                (phase, block.committee_epoch, block.view) == (Phase::Commit, 0, create_view(1))
            };
            !matches!(message, Message::Votes(votes) if votes.iter().any(is_blocked))
        });
        network.run_for_hours(1);
        network.wait_until(150, |network| network.get_replica(1001).get_status().committee_epoch == 1);
        assert_eq!(network.get_replica(1001).get_snapshot().handovers[0].head.header.view, create_view(2));
        network.wait_for_finality(36);
    }
}

#[test]
fn change_the_proposer_within_a_view() {
    let mut network = Network::start(&create_spec(7, 2, LockRule::Unlock), 96, 3);
    let plan = network.forge.genesis.registry.contact_plan;
    submit_operation(
        &mut network,
        0,
        vec![GovernanceAction::SetContactPlan { plan, proposers: vec![NodeId(1002), NodeId(3)] }],
    );
    network.run_for_hours(36);
    network.wait_for_finality(24);
    let status = network.get_replica(5).get_status();
    assert_eq!((status.view, status.proposer), (create_view(1), Proposer::Node(NodeId(1002))));
}

#[test]
fn leave_out_an_operation_that_does_not_apply() {
    let mut network = Network::start(&create_spec(4, 2, LockRule::Unlock), 96, 4);
    submit_operation(&mut network, 1, vec![GovernanceAction::RetireSatellite { id: NodeId(77) }]);
    submit_operation(&mut network, 0, vec![GovernanceAction::RevokePrincipal { id: FleetSpec::AUDITOR }]);
    network.run_for_hours(60);
    network.wait_for_finality(24);
    assert_eq!(network.get_replica(2).get_final_state().registry.governance_sequence, 1);
    assert_eq!(network.get_highest_view(), create_view(1));
}

#[test]
fn close_a_forked_epoch_and_finalize_the_other_centers() {
    let mut network = Network::start(&create_spec(7, 2, LockRule::Unlock), 96, 5);
    network.run_for_hours(1);
    let mut branch = FillerLog::default();
    branch.append_leaf(TestFleet::create_leaf(
        MissionTime(1),
        Entry::Telemetry { satellite: NodeId(2), digest: Hash::default() },
    ));
    branch.fill_to_size(network.log_sizes[&TestFleet::LOG]);
    let conflict_size = branch.get_size();
    let anchor = network.forge.fleet.sign_anchor(&branch, TestFleet::LOG, 0, 3..=7);
    network.submit_item(PEER, &Item::Anchor(anchor.into()));
    assert_eq!(network.get_replica(1001).list_pending_evidence().count(), 1);
    network.run_for_hours(36);
    network.wait_for_finality(24);
    let replica = network.get_replica(1002);
    let expected = EpochStatus::Forked { culprits: [3, 4, 5].map(ValidatorId).into() };
    let log = &replica.get_final_state().chain.logs[&TestFleet::LOG];
    // Two of the three anchors precede the conflict.
    assert_eq!((&log.status, log.get_size()), (&expected, conflict_size / 3 * 2));
    assert_eq!((replica.list_pending_evidence().count(), network.get_highest_view()), (0, create_view(1)));
}

#[test]
fn keep_a_revocation_pending_beside_any_number_of_other_operations() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut gateway = Replica::new(forge.create_config(PEER), StoredState::Lost, MissionTime::ZERO);
    let revocation = forge.fleet.sign_queued_governance(
        0,
        99,
        vec![GovernanceAction::RevokePrincipal { id: FleetSpec::FIRST_OPERATOR }],
    );
    let others = (0..40).map(|time| forge.fleet.sign_queued_governance(0, time, Vec::new()));
    for signed in others.chain([revocation.clone()]) {
        gateway.submit_item(MissionTime::ZERO, Item::Governance(signed.into()));
    }
    assert_eq!(gateway.list_pending_operations().count(), 17);
    assert!(gateway.list_pending_operations().any(|(_, signed)| **signed == revocation));
}

#[test]
fn keep_committee_changes_across_passes_that_are_too_short_for_all() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut head = forge.genesis.create_snapshot();
    for (sequence, id) in (0..).zip((5..25).map(NodeId)) {
        let action = GovernanceAction::SetSatellite { id, keys: forge.create_signer(id).get_node_keys() };
        let signed = forge.fleet.sign_governance(sequence, vec![action]);
        head =
            forge.fleet.finalize_block(&head, |state| state.apply_governance(&forge.fleet.context, &signed).unwrap());
    }
    let mut gateway = Replica::new(forge.create_config(PEER), StoredState::Lost, MissionTime::ZERO);
    gateway.handle_unauthenticated_message(MissionTime::ZERO, &Message::Jump(head.create_update(None).into()));

    let mut satellite = forge.start_voter(StoredState::Lost);
    let now = MissionTime::ZERO;
    // Each pass has room for a summary and three more messages.
    for _ in 0..7 {
        assert_eq!(satellite.get_final_height(), 0);
        gateway.open_session(now, NodeId(1), SessionKind::Pass);
        gateway.handle_message(now, NodeId(1), satellite.create_head_request());
        for message in std::iter::from_fn(|| gateway.poll_message(now, NodeId(1))).take(4) {
            satellite.handle_unauthenticated_message(now, &message);
        }
    }
    assert_eq!(**satellite.get_snapshot(), head);
}

#[test]
fn take_only_verified_heads_from_an_unauthenticated_peer() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut satellite = Replica::new(forge.create_config(NodeId(1)), StoredState::Provisioned, MissionTime::ZERO);
    let block = forge.build_child(&forge.get_genesis_block(), 1, 0);
    let initial_status = satellite.get_status();
    for message in
        [Message::Summary(Default::default()), forge.sign_block(&block, None), forge.create_jump(&block, &[3, 4])]
    {
        satellite.handle_unauthenticated_message(MissionTime::ZERO, &message);
        assert_eq!(satellite.get_status(), initial_status);
    }
}

#[test]
fn propose_a_revocation_before_an_earlier_draft_that_replaces_its_signers() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut gateway = Replica::new(forge.create_config(PEER), StoredState::Lost, MissionTime::ZERO);
    let keys = GovernanceKeys { threshold: 1, keys: vec![forge.create_signer(NodeId(99)).get_ed25519_key()] };
    let actions = [
        (1, GovernanceAction::RevokePrincipal { id: FleetSpec::FIRST_OPERATOR }),
        (0, GovernanceAction::SetGovernanceKeys { keys }),
    ];
    let expected = actions
        .map(|(time, action)| Item::Governance(forge.fleet.sign_queued_governance(0, time, vec![action]).into()));
    for item in &expected {
        assert!(gateway.submit_item(MissionTime::ZERO, item.clone()));
    }
    assert_eq!(gateway.list_pending_items(), expected);
}

#[test]
fn start_voting_only_after_a_summary_from_a_registered_node() {
    let forge = Forge::create_small(LockRule::Unlock);
    let mut satellite = Replica::new(forge.create_config(NodeId(1)), StoredState::Provisioned, MissionTime::ZERO);
    for (peer, expected) in [(NodeId(99), VotingStatus::Starting), (PEER, VotingStatus::Voting)] {
        satellite.handle_message(MissionTime::ZERO, peer, Message::Summary(Default::default()));
        assert_eq!(satellite.get_voting_status(), expected);
    }
}

#[test]
fn count_no_retired_gateway_toward_the_quorum_of_the_active_ones() {
    let forge = Forge::new(&FleetSpec::new(4, 6).with_witness_votes());
    let context = &forge.fleet.context;
    let mut state = forge.genesis.create_snapshot().state;
    for (sequence, center) in (0..).zip([1005, 1006].map(NodeId)) {
        let actions = state.registry.create_retirement_actions(&*context.scheme, center).unwrap();
        state.apply_governance(context, &forge.fleet.sign_governance(sequence, actions)).unwrap();
    }
    let message = Hash::default();
    let retired_shares = state.registry.sign_for_retired_gateways(&*context.scheme, &message);
    let verdicts = [2, 3].map(|active_count| {
        let shares = [&forge.sign_as_gateways(message)[..active_count], &retired_shares].concat();
        let authorization = Authorization::aggregate(context, &state.registry, &shares).unwrap();
        authorization.verify(context, &state.registry, Proposer::Sequencer, message)
    });
    assert_eq!(verdicts, [Err(CertificateError::InsufficientSigners { signer_count: 2, quorum_size: 3 }), Ok(())]);
}

/// Each change of the mode also changes the lock rule, if genesis has `reports`.
#[test]
fn migrate_to_endorsers_and_switch_to_two_phases_and_back() {
    let selection = GovernanceAction::SetEndorsers { centers: vec![PEER, get_log(1).center], threshold: 2 };
    let steps = [
        (GovernanceAction::EnableFormat { format: FleetFormat::V4 }, FinalityMode::Witness),
        (selection.clone(), FinalityMode::Endorsed),
        (GovernanceAction::DisableWitnessVotes {}, FinalityMode::TwoPhase),
        (selection, FinalityMode::Endorsed),
    ];
    for lock_rule in [LockRule::Reports, LockRule::Unlock] {
        let spec =
            FleetSpec { finality: FinalityMode::Witness, format: FleetFormat::V3, ..create_spec(4, 2, lock_rule) };
        let mut network = Network::start(&spec, 800, 3);
        for ((action, finality), sequence) in steps.clone().into_iter().zip(0..) {
            submit_operation(&mut network, sequence, vec![action]);
            network.wait_until(96, |network| {
                network
                    .replicas
                    .values()
                    .all(|replica| replica.get_final_state().registry.governance_sequence > sequence)
            });
            assert_eq!(network.get_replica(1).get_final_state().registry.committee.finality, finality);

            let Proposer::Node(proposer) = network.get_replica(1).get_status().proposer else { unreachable!() };
            network.start_nodes(&list_nodes(&spec));
            network.stop_nodes(&[proposer]);
            network.run_for_hours(1);
            network.wait_for_finality(150);
            network.start_nodes(&[proposer]);
        }
    }
}
