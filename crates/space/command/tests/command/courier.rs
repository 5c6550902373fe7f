//! What a courier stores, and what it sends to whom.

use crate::ledger::*;
use orbital_command::courier::*;
use orbital_command::{BlobRecord, StoredBlobs};
use orbital_contact_plan::{Contact, ContactPlan};
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use std::collections::BTreeMap;
use std::sync::Arc;

const GATEWAY: NodeId = NodeId::FIRST_CENTER;
const START: MissionTime = MissionTime::ZERO;

pub fn create_courier(ledger: &Ledger, node: NodeId, plan: ContactPlan) -> Courier {
    let config = create_config(ledger, node, plan);
    Courier::new(
        START,
        config,
        Arc::new(ledger.head.state.clone()),
        CourierState::default(),
        Vec::new(),
        Default::default(),
    )
}

/// The records of a courier.
pub type Disk = (CourierState, Vec<Arc<CommandBundle>>);

pub fn restore_courier(ledger: &Ledger, now: MissionTime, node: NodeId, (state, cancellations): Disk) -> Courier {
    let config = create_config(ledger, node, ContactPlan::default());
    Courier::new(now, config, Arc::new(ledger.head.state.clone()), state, cancellations, Default::default())
}

fn create_config(ledger: &Ledger, node: NodeId, plan: ContactPlan) -> CourierConfig {
    let verifier = ledger.keys.create_verifier();
    verifier.verify_snapshot(&ledger.head).unwrap();
    CourierConfig {
        gateway_bundle_bytes: 8 << 20,
        node,
        verifier,
        plan: Arc::new(plan),
        plan_id: ledger.keys.genesis.registry.contact_plan,
        stored_key_history: ledger.key_history.clone(),
    }
}

/// Returns what `courier` sends in a pass with a peer that holds nothing.
pub fn run_pass(courier: &mut Courier, now: MissionTime, peer: NodeId) -> Vec<CourierMessage> {
    courier.handle_timeout(now);
    courier.open_session(now, peer, SessionKind::TwoWayPass);
    courier.handle_message(now, peer, CourierMessage::Inventory { tags: Vec::new(), is_starting: false }, true);
    let messages = std::iter::from_fn(|| courier.poll_message(now, peer, Urgency::Normal)).collect();
    courier.close_session(peer);
    messages
}

/// Lists the log indexes in each message that carries bundles or a cancellation.
pub fn list_sent_indexes(messages: &[CourierMessage]) -> Vec<Vec<u64>> {
    let batches = messages.iter().filter_map(|message| match message {
        CourierMessage::Bundles { leaves, .. }
        | CourierMessage::Guarded { payload: Payload::Bundles { leaves, .. }, .. } => {
            Some(leaves.iter().map(|leaf| leaf.index).collect())
        }
        _ => None,
    });
    batches.collect()
}

pub fn send_bundle(courier: &mut Courier, peer: NodeId, bundle: &CommandBundle) {
    courier.handle_message(START, peer, CourierMessage::from_bundles([bundle]).unwrap(), true);
}

pub fn sign_outcome(ledger: &Ledger, signer: NodeId, satellite: NodeId, command: CommandId) -> Report {
    let outcome = Outcome { command, center: GATEWAY, satellite, kind: OutcomeKind::Executed, time: START };
    Report::Unchained(outcome.sign(&ledger.keys.context, &*ledger.keys.create_signer(KeyOwner::Satellite(signer))))
}

#[test]
fn send_cancellations_then_hazardous_then_routine_and_share_proofs() {
    let mut ledger = Ledger::new();
    let orders = [create_routine(0), create_burn(1), create_burn(2), create_burn(9).create_cancellation([0; 16])];
    let mut bundles = orders.map(|order| ledger.log_order(&order, &BOTH_OPERATORS));
    bundles[1..3].iter_mut().for_each(|bundle| *bundle = ledger.finalize_bundle(bundle));
    let mut gateway = create_courier(&ledger, GATEWAY, ContactPlan::default());
    bundles.into_iter().for_each(|bundle| gateway.insert_bundle(START, Source::Local, bundle).unwrap());
    assert_eq!(list_sent_indexes(&run_pass(&mut gateway, START, TARGET)), [vec![3], vec![1, 2], vec![0]]);
    let deliveries =
        std::iter::from_fn(|| gateway.poll_event()).filter(|event| matches!(event, Event::Delivery { .. }));
    assert_eq!(deliveries.count(), 4, "each uplink is reported for logging");
}

#[test]
fn never_store_or_uplink_command_that_is_not_final() {
    let mut ledger = Ledger::new();
    let bundle = ledger.log_order(&create_burn(1), &BOTH_OPERATORS);
    let mut gateway = create_courier(&ledger, GATEWAY, ContactPlan::default());
    assert_eq!(gateway.insert_bundle(START, Source::Local, bundle), Err(CommandError::NotRootFinal.into()));
    assert!(list_sent_indexes(&run_pass(&mut gateway, START, TARGET)).is_empty());
}

#[test]
fn accept_bundle_once_its_key_is_known_despite_forged_copies() {
    let mut ledger = Ledger::new();
    let mut target = create_courier(&ledger, TARGET, ContactPlan::default());
    let id = PrincipalId(9);
    let key = ledger.keys.create_signer(KeyOwner::Principal(id)).get_ed25519_key();
    let principal = Principal { name: "new".into(), key, roles: vec![Role::Approver] };
    ledger.apply_governance(GovernanceAction::SetPrincipal { id, principal });
    let bundle = ledger.log_order(&create_burn(1), &[BOTH_OPERATORS[0], id]);
    let bundle = ledger.finalize_bundle(&bundle);
    send_bundle(&mut target, GATEWAY, &bundle);
    for index in 1..2000 {
        let _ = target.insert_bundle(
            START,
            Source::Peer(NodeId(1002)),
            Arc::new(CommandBundle { index, ..(*bundle).clone() }),
        );
    }
    assert_eq!(target.get_status().bundle_count, 0);
    target.set_root_state(START, Arc::new(ledger.head.state.clone()));
    assert_eq!(target.list_bundles(TARGET).map(|(_, held)| held).collect::<Vec<_>>(), [&bundle]);
}

#[test]
fn stop_verifying_for_peer_that_sends_forgeries() {
    let mut ledger = Ledger::new();
    let bundle = ledger.finalize_order(&create_burn(1));
    let mut target = create_courier(&ledger, TARGET, ContactPlan::default());
    (1..500).for_each(|index| send_bundle(&mut target, NodeId(2), &CommandBundle { index, ..(*bundle).clone() }));
    send_bundle(&mut target, GATEWAY, &bundle);
    let status = target.get_status();
    assert_eq!((status.invalid_count, status.bundle_count), (32, 1));
}

#[test]
fn retire_bundle_only_on_outcome_of_its_target() {
    let mut ledger = Ledger::new();
    let command = create_burn(1).compute_id();
    let bundle = ledger.finalize_order(&create_burn(1));
    let mut gateway = create_courier(&ledger, GATEWAY, ContactPlan::default());
    gateway.insert_bundle(START, Source::Local, bundle.clone()).unwrap();
    assert!(gateway.insert_report(START, sign_outcome(&ledger, NodeId(2), TARGET, command)).is_err());
    gateway.insert_report(START, sign_outcome(&ledger, NodeId(2), NodeId(2), command)).unwrap();
    assert_eq!(gateway.get_status().bundle_count, 1);
    gateway.insert_report(START, sign_outcome(&ledger, TARGET, TARGET, command)).unwrap();
    gateway.insert_bundle(START, Source::Local, bundle).unwrap();
    assert_eq!(gateway.get_status().bundle_count, 0);
}

#[test]
fn deliver_command_although_other_satellite_claims_its_outcome() {
    let mut ledger = Ledger::new();
    let [mut gateway, mut target] = [GATEWAY, TARGET].map(|node| create_courier(&ledger, node, ContactPlan::default()));
    gateway.insert_bundle(START, Source::Local, ledger.finalize_order(&create_burn(1))).unwrap();
    target.insert_report(START, sign_outcome(&ledger, NodeId(2), NodeId(2), create_burn(1).compute_id())).unwrap();
    gateway.open_session(START, TARGET, SessionKind::TwoWayPass);
    run_pass(&mut target, START, GATEWAY)
        .into_iter()
        .for_each(|message| gateway.handle_message(START, TARGET, message, true));
    let messages: Vec<_> = std::iter::from_fn(|| gateway.poll_message(START, TARGET, Urgency::Normal)).collect();
    assert_eq!(list_sent_indexes(&messages), [[0]]);
}

#[test]
fn bound_bundles_per_operator_and_outcomes_per_satellite() {
    let mut ledger = Ledger::new();
    let mut carrier = create_courier(&ledger, NodeId(1), ContactPlan::default());
    let bytes = create_telecommand_packet(HOUSEKEEPING_APID, &[0; 4000]).unwrap();
    for nonce in 0..1000 {
        let order = CommandOrder { action: CommandAction::Packet { bytes: bytes.clone() }, ..create_routine(nonce) };
        let _ = carrier.insert_bundle(
            START,
            Source::Local,
            ledger.log_order(&order, &[BOTH_OPERATORS[nonce as usize % 2]]),
        );
        carrier.insert_report(START, sign_outcome(&ledger, NodeId(2), NodeId(2), order.compute_id())).unwrap();
    }
    carrier.insert_bundle(START, Source::Local, ledger.finalize_order(&create_burn(1))).unwrap();
    carrier.insert_report(START, sign_outcome(&ledger, TARGET, TARGET, Hash::default())).unwrap();
    assert_eq!(carrier.get_status().outcome_count, 64 + 1);
    assert!(codec::get_encoded_size(&carrier.take_state().unwrap()) < 2_200_000);
    let pass_bytes: usize = run_pass(&mut carrier, START, NodeId(4)).iter().map(codec::get_encoded_size).sum();
    assert!(pass_bytes < 150_000, "carried {pass_bytes} bytes for others");

    carrier.handle_timeout(from_hours(73));
    assert_eq!(carrier.take_state(), Some(CourierState::default()));
}

#[test]
fn forward_only_to_planned_carriers_until_overdue() {
    let create_contact = |(hour, sender, receiver): (u64, NodeId, NodeId)| {
        let start = from_hours(hour);
        Contact { start, end: start.add_ms(480_000), sender, receiver, bytes_per_s: 2000 }
    };
    let ground_passes = (1..10).map(|index| (index * 4, GATEWAY, TARGET));
    let crosslinks = [(2, NodeId(1), TARGET), (9, NodeId(2), TARGET)];
    let mut ledger = Ledger::new();
    let bundle = ledger.finalize_order(&TestFleet::create_order(TARGET, BURN_APID, 1));
    let mut gateway =
        create_courier(&ledger, GATEWAY, ContactPlan::new(ground_passes.chain(crosslinks).map(create_contact)));
    gateway.insert_bundle(START, Source::Local, bundle).unwrap();
    for (hour, peer, expected_count) in [(1, 1, 1), (1, 2, 0), (1, 4, 0), (11, 4, 0), (12, 4, 1)] {
        let messages = run_pass(&mut gateway, from_hours(hour), NodeId(peer));
        assert_eq!(list_sent_indexes(&messages).len(), expected_count, "hour {hour}, satellite {peer}");
    }
}

#[test]
fn repeat_command_to_silent_target_with_backoff() {
    let mut ledger = Ledger::new();
    let bundle = ledger.finalize_order(&create_burn(1));
    let mut gateway = create_courier(&ledger, GATEWAY, ContactPlan::default());
    gateway.insert_bundle(START, Source::Local, bundle).unwrap();
    let is_sent = |pass_number: &u64| {
        let now = MissionTime(*pass_number);
        gateway.open_session(now, TARGET, SessionKind::OneWayPass);
        gateway.poll_message(now, TARGET, Urgency::Normal).is_some()
    };
    assert_eq!((1..=50).filter(is_sent).collect::<Vec<_>>(), [1, 2, 4, 8, 16, 32, 48]);
}

#[test]
fn uplink_nothing_while_unable_to_log() {
    let mut ledger = Ledger::new();
    let bundle = ledger.finalize_order(&create_burn(1));
    let mut gateway = create_courier(&ledger, GATEWAY, ContactPlan::default());
    gateway.insert_bundle(START, Source::Local, bundle).unwrap();
    for is_paused in [true, false] {
        let share = Share::Operator(BOTH_OPERATORS[0], if is_paused { Priority::Hazardous } else { Priority::Routine });
        gateway.set_exhausted_shares(&[share].into());
        assert_eq!(list_sent_indexes(&run_pass(&mut gateway, START, TARGET)).is_empty(), is_paused);
    }
}

#[test]
fn delete_old_upload_only_to_make_space() {
    let mut gateway = create_courier(&Ledger::new(), GATEWAY, ContactPlan::default());
    let image = gateway.upload_blob(START, BOTH_OPERATORS[0], b"image").unwrap();
    let later = from_hours(365 * 24);
    gateway.handle_timeout(later);
    for number in 0..512_u32 {
        assert!(gateway.read_blob(image).is_some());
        gateway.upload_blob(later, BOTH_OPERATORS[0], &number.to_le_bytes()).unwrap();
    }
    assert_eq!(gateway.read_blob(image), None);
}

#[test]
fn leave_upload_capacity_to_other_principals() {
    let mut gateway = create_courier(&Ledger::new(), GATEWAY, ContactPlan::default());
    let mut upload_blob = |principal, number: u32| gateway.upload_blob(START, principal, &number.to_le_bytes());
    let results: Vec<_> = (0..600).map(|number| upload_blob(BOTH_OPERATORS[0], number)).collect();
    assert_eq!(results.iter().position(|result| *result == Err(UploadError::StoreFull)), Some(512));
    assert!(upload_blob(BOTH_OPERATORS[1], 600).is_ok());
}

#[test]
fn request_refused_commands_once_the_store_has_space() {
    let mut ledger = Ledger::new();
    let mut gateway = create_courier(&ledger, GATEWAY, ContactPlan::default());
    let bytes = create_telecommand_packet(HOUSEKEEPING_APID, &[0; 4000]).unwrap();
    let create_order =
        |nonce| CommandOrder { action: CommandAction::Packet { bytes: bytes.clone() }, ..create_routine(nonce) };
    let mut result = Ok(());
    for nonce in 0..1000 {
        result = gateway.insert_bundle(START, Source::Local, ledger.log_order(&create_order(nonce), &BOTH_OPERATORS));
    }
    assert_eq!(result, Err(BundleError::QuotaExceeded));
    let count_requests = |gateway: &mut Courier, hour: u64| {
        gateway.handle_timeout(from_hours(hour));
        std::iter::from_fn(|| gateway.poll_event()).filter(|event| *event == Event::BundlesDropped).count()
    };
    assert_eq!(count_requests(&mut gateway, 1), 0);
    gateway.insert_report(from_hours(1), sign_outcome(&ledger, TARGET, TARGET, create_order(0).compute_id())).unwrap();
    assert_eq!([2, 3].map(|hour| count_requests(&mut gateway, hour)), [1, 0]);
    assert_eq!([9000, 4].map(|hour| count_requests(&mut gateway, hour)), [0, 1], "the clock was a year ahead");
}

#[test]
fn log_outcome_under_replaced_key_without_retiring_its_command() {
    let mut ledger = Ledger::new();
    let command = create_burn(1).compute_id();
    let bundle = ledger.finalize_order(&create_burn(1));
    let keys = orbital_fixtures::create_stand_in_signer([3; 32]).get_node_keys();
    ledger.apply_governance(GovernanceAction::SetSatellite { id: TARGET, keys });
    let mut gateway = create_courier(&ledger, GATEWAY, ContactPlan::default());
    gateway.insert_bundle(START, Source::Local, bundle).unwrap();
    gateway.insert_report(START, sign_outcome(&ledger, TARGET, TARGET, command)).unwrap();
    assert!(matches!(gateway.poll_event(), Some(Event::Report { share: Share::Superseded, .. })));
    assert_eq!(gateway.get_status().bundle_count, 1);
}

#[test]
fn send_a_retired_satellite_no_data_of_others() {
    let mut ledger = Ledger::new();
    let bundle = ledger.finalize_order(&create_burn(1));
    ledger.apply_governance(GovernanceAction::RetireSatellite { id: NodeId(4) });
    let mut gateway = create_courier(&ledger, GATEWAY, ContactPlan::default());
    gateway.insert_bundle(START, Source::Local, bundle).unwrap();
    gateway.insert_report(START, sign_outcome(&ledger, TARGET, TARGET, Hash::default())).unwrap();
    assert_eq!([4, 2].map(|peer| run_pass(&mut gateway, START, NodeId(peer)).len()), [1, 3]);
}

#[test]
fn forward_outcome_from_a_record_of_version_1() {
    let ledger = Ledger::new();
    let report = sign_outcome(&ledger, TARGET, TARGET, Hash::default());
    let Report::Unchained(signed) = &report else { unreachable!() };
    let bytes = codec::encode(&(0u32, vec![(signed, 7u64, START, vec![GATEWAY])], 0u32));
    let now = from_hours(500);
    let state = codec::decode::<CourierStateV1>(&bytes).unwrap().migrate_state(now);
    for node in [TARGET, NodeId(1)] {
        let mut courier = restore_courier(&ledger, now, node, (state.clone(), Vec::new()));
        let expected =
            CourierMessage::Reports(vec![ForwardedReport { report: report.clone(), lifetime_minutes: 48 * 60 }]);
        assert!(run_pass(&mut courier, now, GATEWAY).contains(&expected));
    }
}

#[test]
fn repeat_the_chunks_that_the_end_of_a_one_way_pass_may_have_cut_off() {
    let mut ledger = Ledger::new();
    let bytes = vec![5; 20 * orbital_command::CHUNK_BYTES];
    let [mut gateway, mut target] = [GATEWAY, TARGET].map(|node| create_courier(&ledger, node, ContactPlan::default()));
    let image = gateway.upload_blob(START, BOTH_OPERATORS[0], &bytes).unwrap();
    let order = CommandOrder { action: CommandAction::SoftwareLoad { image }, ..create_burn(1) };
    gateway.insert_bundle(START, Source::Local, ledger.finalize_order(&order)).unwrap();
    for now in (1..=8).map(MissionTime) {
        gateway.open_session(now, TARGET, SessionKind::OneWayPass);
        let messages: Vec<_> =
            std::iter::from_fn(|| gateway.poll_message(now, TARGET, Urgency::Normal)).take(8).collect();
        gateway.close_session(TARGET);
        messages.into_iter().take(7).for_each(|message| target.handle_message(now, GATEWAY, message, false));
    }
    assert!(target.read_blob(image) == Some(bytes));
}

#[test]
fn leave_minimum_share_after_ten_satellites_fill_theirs_in_turn() {
    let capacity = 16 << 20;
    let honest = Share::Satellite(NodeId(31));
    let floods = (1..=10).map(|number| (Share::Satellite(NodeId(number)), capacity >> number));
    for (size, is_exhausted) in [(65_535, false), (65_536, true)] {
        let usage = ShareUsage::new(capacity, floods.clone().chain([(honest, size)]));
        assert_eq!(usage.list_exhausted_shares().any(|share| share == honest), is_exhausted, "size {size}");
    }
}

#[test]
fn send_each_copy_of_command_until_target_lists_it() {
    let mut ledger = Ledger::new();
    let [mut gateway, mut target] = [GATEWAY, TARGET].map(|node| create_courier(&ledger, node, ContactPlan::default()));
    for (signer, expected) in [(BOTH_OPERATORS[0], vec![0]), (BOTH_OPERATORS[1], vec![0, 1])] {
        gateway.insert_bundle(START, Source::Local, ledger.log_order(&create_routine(1), &[signer])).unwrap();
        for expected in [expected, Vec::new()] {
            gateway.open_session(START, TARGET, SessionKind::TwoWayPass);
            gateway.handle_message(START, TARGET, run_pass(&mut target, START, GATEWAY).remove(0), true);
            let messages = Vec::from_iter(std::iter::from_fn(|| gateway.poll_message(START, TARGET, Urgency::Normal)));
            assert_eq!(list_sent_indexes(&messages).concat(), expected);
            messages.into_iter().for_each(|message| target.handle_message(START, GATEWAY, message, true));
        }
    }
}

#[test]
fn restore_image_and_its_records_after_flip_of_any_stored_bit() {
    let mut ledger = Ledger::new();
    let [mut gateway, mut target] = [GATEWAY, TARGET].map(|node| create_courier(&ledger, node, ContactPlan::default()));
    let image = gateway.upload_blob(START, BOTH_OPERATORS[0], b"image").unwrap();
    let order = CommandOrder { action: CommandAction::SoftwareLoad { image }, ..create_burn(1) };
    gateway.insert_bundle(START, Source::Local, ledger.finalize_order(&order)).unwrap();
    gateway.open_session(START, TARGET, SessionKind::OneWayPass);
    while let Some(message) = gateway.poll_message(START, TARGET, Urgency::Normal) {
        target.handle_message(START, GATEWAY, message, false);
    }
    let state = target.take_state().unwrap();
    let expected = BTreeMap::from_iter(
        target
            .take_blob_changes()
            .into_iter()
            .map(|(name, blob)| (name, codec::encode_versioned(BlobRecord::VERSION, &blob.unwrap()))),
    );
    for (name, bytes) in &expected {
        for bit_index in 0..bytes.len() * 8 {
            let mut disk = expected.clone();
            disk.get_mut(name).unwrap()[bit_index / 8] ^= 1 << (bit_index % 8);
            let blobs = StoredBlobs::from_records(&disk);
            let config = create_config(&ledger, TARGET, ContactPlan::default());
            let mut target =
                Courier::new(START, config, Arc::new(ledger.head.state.clone()), state.clone(), Vec::new(), blobs);
            assert_eq!(target.read_blob(image).as_deref(), Some(&b"image"[..]), "bit_index {bit_index}");
            for (name, blob) in target.take_blob_changes() {
                disk.remove(&name);
                disk.extend(blob.map(|blob| (name, codec::encode_versioned(BlobRecord::VERSION, &blob))));
            }
            assert_eq!(disk, expected, "bit_index {bit_index}");
        }
    }
}

#[test]
fn share_no_proof_across_an_earlier_command_for_the_same_target() {
    let other_target = NodeId(TARGET.0 % 4 + 1);
    for (middle_target, expected) in
        [(TARGET, vec![vec![0], vec![1], vec![2]]), (other_target, vec![vec![0, 2], vec![1]])]
    {
        let mut ledger = Ledger::new();
        let orders = [create_burn(0), CommandOrder { satellite: middle_target, ..create_burn(1) }, create_burn(2)];
        let [first, middle, last] = orders.map(|order| ledger.log_order(&order, &BOTH_OPERATORS));
        let [first, last] = [first, last].map(|bundle| ledger.finalize_bundle(&bundle));
        ledger.change_state(|_| {});
        let middle = ledger.finalize_bundle(&middle);
        let mut gateway = create_courier(&ledger, GATEWAY, ContactPlan::default());
        [first, middle, last]
            .into_iter()
            .for_each(|bundle| gateway.insert_bundle(START, Source::Local, bundle).unwrap());
        let messages = run_pass(&mut gateway, START, if middle_target == TARGET { TARGET } else { NodeId(1002) });
        assert_eq!(list_sent_indexes(&messages), expected);
    }
}

#[test]
fn count_chunks_of_one_way_pass_as_sent() {
    let mut ledger = Ledger::new();
    let mut gateway = create_courier(&ledger, GATEWAY, ContactPlan::default());
    let image = gateway.upload_blob(START, BOTH_OPERATORS[0], &[7; 10_000]).unwrap();
    let order = CommandOrder { action: CommandAction::SoftwareLoad { image }, ..create_burn(1) };
    gateway.insert_bundle(START, Source::Local, ledger.finalize_order(&order)).unwrap();
    gateway.open_session(START, TARGET, SessionKind::TwoWayPass);
    gateway.handle_message(START, TARGET, CourierMessage::BlobRequests(vec![(image, 2)]), true);
    gateway.close_session(TARGET);
    assert_ne!(gateway.list_unsent_image_bytes(), [(TARGET, image, 0)]);

    gateway.open_session(START, TARGET, SessionKind::OneWayPass);
    while gateway.poll_message(START, TARGET, Urgency::Normal).is_some() {}
    assert_eq!(gateway.list_unsent_image_bytes(), [(TARGET, image, 0)]);
    gateway.close_session(TARGET);
    assert_eq!(gateway.list_unsent_image_bytes(), [(TARGET, image, 0)]);
}

#[test]
fn report_no_unsent_bytes_of_image_that_its_target_no_longer_requests() {
    // Each pass lists the chunk counts that the target requests in turn. `None` is an empty list.
    let cases: [&[&[Option<u32>]]; 3] = [&[&[Some(2), None]], &[&[Some(2)], &[Some(1), None]], &[&[Some(2)], &[]]];
    for passes in cases {
        let mut ledger = Ledger::new();
        let mut gateway = create_courier(&ledger, GATEWAY, ContactPlan::default());
        let image = gateway.upload_blob(START, BOTH_OPERATORS[0], &[7; 10_000]).unwrap();
        let order = CommandOrder { action: CommandAction::SoftwareLoad { image }, ..create_burn(1) };
        gateway.insert_bundle(START, Source::Local, ledger.finalize_order(&order)).unwrap();
        for requests in passes {
            gateway.open_session(START, TARGET, SessionKind::TwoWayPass);
            let inventory = CourierMessage::Inventory { tags: Vec::new(), is_starting: false };
            gateway.handle_message(START, TARGET, inventory, true);
            for missing_count in *requests {
                let requests = Vec::from_iter(missing_count.map(|missing_count| (image, missing_count)));
                gateway.handle_message(START, TARGET, CourierMessage::BlobRequests(requests), true);
            }
            gateway.close_session(TARGET);
        }
        assert_eq!(gateway.list_unsent_image_bytes(), [(TARGET, image, 0)], "{passes:?}");
    }
}
