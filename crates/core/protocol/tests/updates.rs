//! Heads on the wire: their size, and that every recipient rebuilds the sender's snapshot.

use orbital_fixtures::{FillerLog, TestFleet, add_test_principals};
use orbital_protocol::{codec::get_encoded_size, *};
use rand::prelude::*;
use std::sync::Arc;

fn create_fleet(satellite_count: u16, center_count: u16, format: FleetFormat) -> (TestFleet, RootSnapshot) {
    let spec = FleetSpec { format, proposers: vec![NodeId(1)], ..FleetSpec::new(satellite_count, center_count) };
    let fleet = TestFleet::create_stand_in(&spec);
    let genesis = fleet.genesis.create_snapshot();
    (fleet, genesis)
}

fn finalize_action(fleet: &TestFleet, parent: &RootSnapshot, action: GovernanceAction) -> RootSnapshot {
    let signed = fleet.sign_queued_governance(parent.state.registry.governance_sequence, 1, vec![action]);
    fleet.finalize_block(parent, |state| state.apply_governance(&fleet.context, &signed).unwrap())
}

/// Removes the last satellite, or restores those of genesis if it is missing.
fn change_committee(fleet: &TestFleet, parent: &RootSnapshot) -> RootSnapshot {
    let mut committee = Committee::clone(&fleet.genesis.registry.committee);
    committee.epoch = parent.state.registry.committee.epoch + 1;
    committee.members.truncate(committee.members.len() - committee.epoch as usize % 2);
    let registry = Registry { committee: Hashed::new(committee), ..Registry::clone(&parent.state.registry) };
    fleet.finalize_block(parent, |state| state.registry = Hashed::new(registry))
}

/// Anchors and closes the newest log of `center`, and opens the next.
fn replace_epoch(fleet: &TestFleet, state: &mut RootState, center: NodeId) {
    let log = state.registry.get_current_log(center).unwrap();
    grow_log(fleet, state, log);
    state.chain.logs.get_mut(&log).unwrap().status = EpochStatus::Closed;
    let next_log = LogId { epoch: log.epoch + 1, ..log };
    let mut registry = Registry::clone(&state.registry);
    registry.centers.get_mut(&center).unwrap().epochs.push(Hashed::new(fleet.fleet.create_validator_set(next_log, 7)));
    state.registry = Hashed::new(registry);
    state.chain.logs.insert(next_log, LogState::default());
}

fn grow_log(fleet: &TestFleet, state: &mut RootState, log: LogId) {
    let mut view = FillerLog::default();
    view.fill_to_size(state.get_log_size(log) + 1_000_001);
    fleet.anchor_log(state, &view, log);
}

fn send_update(sender: &RootSnapshot, recipient: &RootSnapshot, max_bytes: usize) -> RootSnapshot {
    let (update, chunks) = sender.split_update(sender.create_update(Some(recipient.get_update_base())), max_bytes);
    let update: RootUpdate = codec::decode(&codec::encode(&update)).unwrap();
    assert!(!update.needs_later_base(recipient));
    let mut store = ChunkStore::default();
    chunks.iter().for_each(|chunk| _ = store.insert_chunk((), chunk).unwrap());
    store.assemble_update(&update, recipient).unwrap().into_snapshot(recipient)
}

#[test]
fn send_registry_change_of_old_and_large_fleet_in_under_one_kilobyte() {
    let (fleet, genesis) = create_fleet(648, 42, FleetFormat::V4);
    let old = fleet.finalize_block(&genesis, |state| {
        add_test_principals(state, 20_000);
        let centers = Vec::from_iter(state.registry.centers.keys().copied());
        centers.iter().cycle().take(420).for_each(|&center| replace_epoch(&fleet, state, center));
    });
    assert!(get_encoded_size(&old) > 2 << 20);
    let key = fleet.create_signer(KeyOwner::Principal(PrincipalId(70_000))).get_node_keys().ed25519;
    let principal = Principal { name: "new operator".into(), key, roles: vec![Role::Operator] };
    let mut changed = Registry::clone(&old.state.registry);
    changed.principals.insert(PrincipalId(10), principal);
    for next in [
        finalize_action(&fleet, &old, GovernanceAction::RevokePrincipal { id: PrincipalId(1) }),
        fleet.finalize_block(&old, |state| state.registry = Hashed::new(changed)),
    ] {
        let update_bytes = get_encoded_size(&next.create_update(Some(old.get_update_base())));
        println!("state_bytes {}, update_bytes {update_bytes}", get_encoded_size(&old));
        assert!(update_bytes < 1_000, "the update with its header has {update_bytes} bytes");
        assert_eq!(send_update(&next, &old, usize::MAX), next);
    }
}

#[test]
fn verify_hundreds_of_committee_changes_from_genesis_and_send_only_the_new_one() {
    let (fleet, genesis) = create_fleet(301, 1, FleetFormat::V4);
    let previous = (0..200).fold(genesis, |parent, _| change_committee(&fleet, &parent));
    let head = change_committee(&fleet, &previous);
    let handover_bytes = get_encoded_size(&head.handovers) / head.handovers.len();
    let update_bytes = get_encoded_size(&head.create_update(Some(previous.get_update_base())));
    assert!(
        handover_bytes < 700 && update_bytes < 1_500,
        "a handover has {handover_bytes} bytes, the update {update_bytes}"
    );
    println!("handover_bytes {handover_bytes}, update_bytes {update_bytes}");
    let handovers: Vec<Handover> = serde_json::from_str(&codec::format_json(&head.handovers)).unwrap();
    let verifier = fleet.create_verifier();
    assert_eq!(verifier.verify_handovers(&handovers), Ok(()));
    assert_eq!(verifier.get_committee(201).as_ref(), Ok(&head.state.registry.committee));
    assert_eq!(head.list_committees(&fleet.genesis).last().as_ref(), Some(&head.state.registry.committee));
}

#[test]
fn reject_difference_to_another_committee_than_the_header_names() {
    let (fleet, genesis) = create_fleet(7, 1, FleetFormat::V4);
    let mut head = change_committee(&fleet, &genesis);
    let mut forged = Committee::clone(&head.state.registry.committee);
    forged.members.truncate(1);
    let first = &genesis.state.registry.committee;
    head.handovers[0] = Handover::new(head.head.clone(), first, &Hashed::new(forged), FleetFormat::V4);
    assert!(fleet.create_verifier().verify_handovers(&head.handovers).is_err());
}

#[test]
fn store_no_padding_of_a_handover() {
    let (fleet, genesis) = create_fleet(31, 1, FleetFormat::V4);
    let head = change_committee(&fleet, &genesis);
    let mut update = head.create_update(None);
    update.get_handovers_mut().unwrap()[0].committee = NextCommittee::Whole(head.state.registry.committee.clone());
    assert_eq!(update.into_snapshot(&genesis), head);
}

#[test]
fn pass_on_no_step_with_a_false_source() {
    let (fleet, genesis) = create_fleet(4, 1, FleetFormat::V4);
    let revoke =
        |parent, id| finalize_action(&fleet, parent, GovernanceAction::RevokePrincipal { id: PrincipalId(id) });
    let first = revoke(&genesis, 3);
    let mut update = revoke(&first, 4).create_update(Some(genesis.get_update_base()));
    let RegistryUpdate::Difference { steps, .. } = &mut update.registry else { panic!("the base is known") };
    Arc::make_mut(&mut steps[1]).source_hash = Hash::default();
    assert!(fleet.create_verifier().verify_snapshot(&update.into_snapshot(&genesis)).is_err());
}

/// Nodes skip heads, restart, and learn from each other.
#[test]
fn rebuild_the_snapshot_of_any_sender_from_any_base() {
    for seed in 0..40 {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (fleet, genesis) = create_fleet(5, 2, [FleetFormat::V3, FleetFormat::V4][seed as usize % 2]);
        let mut nodes = vec![genesis; 5];
        for _ in 0..120 {
            let head = &nodes[0];
            let center = NodeId(NodeId::FIRST_CENTER.0 + random.random_range(0..2));
            let (sender, recipient) = (random.random_range(0..5), random.random_range(1..5));
            match random.random_range(0..16) {
                0 => nodes[0] = change_committee(&fleet, head),
                1 => nodes[0] = fleet.finalize_block(head, |state| replace_epoch(&fleet, state, center)),
                2 => nodes[0] = fleet.finalize_block(head, |state| add_test_principals(state, 20)),
                3 | 4 => {
                    let log = head.state.registry.get_current_log(center).unwrap();
                    nodes[0] = fleet.finalize_block(head, |state| grow_log(&fleet, state, log));
                }
                5 => {
                    let satellite = NodeId(random.random_range(1..5));
                    let previous_incarnation = head.state.get_incarnation(satellite);
                    let request = RejoinRequest { satellite, previous_incarnation, nonce: [0; 16] };
                    nodes[0] = fleet.finalize_block(head, |state| _ = state.chain.rejoins.insert(satellite, request));
                }
                6 if head.state.registry.get_format() == FleetFormat::V3 && random.random_bool(0.3) => {
                    nodes[0] =
                        finalize_action(&fleet, head, GovernanceAction::EnableFormat { format: FleetFormat::V4 });
                }
                7 => nodes[sender] = codec::decode(&codec::encode(&nodes[sender])).unwrap(),
                _ if nodes[sender].is_newer_than(&nodes[recipient]) => {
                    let max_bytes = if random.random() { 0 } else { usize::MAX };
                    let received = send_update(&nodes[sender], &nodes[recipient], max_bytes);
                    assert_eq!(fleet.create_verifier().verify_snapshot(&received), Ok(()), "seed {seed}");
                    assert_eq!(received.head, nodes[sender].head, "seed {seed}");
                    nodes[recipient] = received;
                }
                _ => {}
            }
        }
    }
}

#[test]
fn keep_the_encoding_of_format_3() {
    let (fleet, genesis) = create_fleet(4, 1, FleetFormat::V3);
    let head = change_committee(&fleet, &genesis);
    let RootState { registry, chain } = &head.state;
    let handovers = vec![(&head.head, &registry.committee)];
    assert_eq!(codec::encode(&head), codec::encode(&(&handovers, &head.head, &head.state)));
    for (base, expected) in [(&genesis, Some((registry, handovers))), (&head, None)] {
        let (update, chunks) = head.split_update(head.create_update(Some(base.get_update_base())), 0);
        assert_eq!((codec::encode(&update), chunks), (codec::encode(&(&head.head, chain, expected)), Vec::new()));
    }
}

#[test]
fn refuse_only_growth_beyond_what_the_format_carries() {
    for (format, is_accepted) in [(FleetFormat::V3, false), (FleetFormat::V4, true)] {
        let (fleet, genesis) = create_fleet(4, 1, format);
        let large = fleet.finalize_block(&genesis, |state| add_test_principals(state, 20_000));
        assert_eq!(genesis.check_growth(&genesis.state, &large.state).is_ok(), is_accepted);
        let revoked = finalize_action(&fleet, &large, GovernanceAction::RevokePrincipal { id: PrincipalId(1) });
        assert_eq!(large.check_growth(&large.state, &revoked.state), Ok(()));
        let mut huge = large.state.clone();
        add_test_principals(&mut huge, 500_000);
        assert!(large.check_growth(&large.state, &huge).is_err());
    }
}

#[test]
fn keep_the_chunks_of_one_supplier_while_another_floods_the_store() {
    let (fleet, genesis) = create_fleet(4, 1, FleetFormat::V4);
    let head = fleet.finalize_block(&genesis, |state| add_test_principals(state, 20_000));
    let (update, chunks) = head.split_update(head.create_update(None), 0);
    let mut store = ChunkStore::default();
    chunks.iter().for_each(|chunk| _ = store.insert_chunk("honest", chunk));
    for index in 0..70_000u32 {
        store.insert_chunk("faulty", &StateChunk(index.to_le_bytes().into()));
    }
    assert_eq!(store.assemble_update(&update, &genesis).unwrap().into_snapshot(&genesis), head);
}
