//! Proofs against a head that the satellite has.

use crate::cancellation_delivery::*;
use crate::ledger::*;
use crate::satellite::GATEWAY;
use orbital_command::courier::*;
use orbital_fixtures::TestFleet;
use orbital_protocol::*;
use std::sync::Arc;

const START: MissionTime = MissionTime::ZERO;
const LOG: LogId = TestFleet::LOG;

/// Appends `entry_count` entries, and gives `gateway` the anchor of the log's new entries.
fn record_anchor(ledger: &mut Ledger, gateway: &mut Courier, entry_count: u64) {
    ledger.log.fill_to_size(ledger.log.get_size() + entry_count - 1);
    ledger.log.append_leaf(TestFleet::create_leaf(START, Entry::OperatorAction { bytes: codec::encode(&entry_count) }));
    let frontier = &ledger.head.state.chain.logs[&LOG].frontier;
    gateway.record_anchor(frontier, &ledger.keys.sign_anchor(&ledger.log, LOG, frontier.get_end(), 1..=5));
}

fn finalize_entries(ledger: &mut Ledger, gateway: &mut Courier, entry_count: u64) {
    record_anchor(ledger, gateway, entry_count);
    ledger.head = ledger.keys.finalize_log(&ledger.head, &ledger.log, LOG);
}

/// Opens a pass in which `gateway` takes the target to have the ledger's head and `witnessed`, and returns what it sends.
fn start_pass(
    ledger: &Ledger,
    gateway: &mut Courier,
    witnessed: Option<Arc<WitnessedBlock>>,
    tags: Vec<Tag>,
) -> Vec<CourierMessage> {
    let witnessed_height = witnessed.as_ref().map(|block| block.head.header.height);
    gateway.set_heads(Arc::new(ledger.head.clone()), witnessed);
    open_session(gateway, TARGET, SessionKind::TwoWayPass, tags);
    gateway
        .set_shared_heads(TARGET, SharedHeads { final_height: Some(ledger.head.head.header.height), witnessed_height });
    poll_messages(gateway, TARGET)
}

fn create_target(ledger: &Ledger, witnessed: Option<Arc<WitnessedBlock>>) -> Courier {
    let mut target = create_filled_courier(ledger, TARGET, &[]);
    target.set_heads(Arc::new(ledger.head.clone()), witnessed);
    target.open_session(START, GATEWAY, SessionKind::TwoWayPass);
    target
}

fn count_rebased_messages(messages: &[CourierMessage]) -> usize {
    let is_rebased = |message: &&CourierMessage| {
        matches!(
            message,
            CourierMessage::RebasedBundles { .. }
                | CourierMessage::RebasedProofs { .. }
                | CourierMessage::Guarded { payload: Payload::RebasedBundles { .. }, .. }
        )
    };
    messages.iter().filter(is_rebased).count()
}

fn list_proof_sizes(target: &Courier) -> Vec<u64> {
    target.list_bundles(TARGET).map(|(_, bundle)| bundle.get_checkpoint().size).collect()
}

#[test]
fn prove_each_burn_against_the_newest_head_across_anchors_of_any_size() {
    for seed in 0..20u8 {
        let mut ledger = Ledger::new();
        let mut gateway = create_filled_courier(&ledger, GATEWAY, &[]);
        for nonce in 0..12u8 {
            let bundle = ledger.log_order(&create_burn(nonce.into()), &BOTH_OPERATORS);
            let draw = Hash::compute(&[seed, nonce]).0;
            let entry_count = 1 + (u64::from(u32::from_le_bytes(*draw.first_chunk().unwrap())) >> (draw[4] % 33));
            finalize_entries(&mut ledger, &mut gateway, entry_count);
            gateway.insert_bundle(START, Source::Local, ledger.finalize_bundle(&bundle)).unwrap();
        }
        let messages = start_pass(&ledger, &mut gateway, None, Vec::new());
        assert_eq!(count_rebased_messages(&messages), 12, "seed {seed}");
        let mut target = create_target(&ledger, None);
        deliver_messages(&mut target, GATEWAY, &messages);
        assert_eq!(list_proof_sizes(&target), [ledger.log.get_size(); 12], "seed {seed}");
    }
}

#[test]
fn prove_a_burn_against_the_witnessed_block_and_behind_its_barrier() {
    let mut ledger = Ledger::new();
    let cancellation = ledger.log_cancellation(&[create_burn(2)], &BOTH_OPERATORS);
    let index = ledger.log_order(&create_burn(1), &BOTH_OPERATORS).index;
    let proof = ledger.keys.witness_log(&ledger.head, &ledger.log, LOG).get_anchor(LOG).unwrap().proof;
    let burn = Arc::new(TestFleet::create_bundle(&ledger.log, index, CommandFinality::RootFinal(proof)));
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&cancellation, &burn]);
    let frontier = orbital_merkle::CompactRange::read(&ledger.log, 0, index + 1).unwrap();
    ledger.log.fill_to_size(1000);
    gateway.record_anchor(&frontier, &ledger.keys.sign_anchor(&ledger.log, LOG, index + 1, 1..=5));
    let witnessed = Some(Arc::new(ledger.keys.witness_log(&ledger.head, &ledger.log, LOG)));
    let messages = start_pass(&ledger, &mut gateway, witnessed.clone(), Vec::new());
    assert_eq!(count_rebased_messages(&messages), 1);

    let mut target = create_target(&ledger, witnessed);
    deliver_messages(&mut target, GATEWAY, &messages[2..]);
    assert_eq!(list_proof_sizes(&target), [0; 0], "the burn has overtaken the cancellation");
    deliver_messages(&mut target, GATEWAY, &messages);
    assert_eq!(list_proof_sizes(&target), [1000, cancellation.index + 1]);
}

#[test]
fn send_the_original_proof_if_an_anchor_is_missing_or_of_another_branch() {
    for has_other_branch in [false, true] {
        let mut ledger = Ledger::new();
        let burn = ledger.finalize_order(&create_burn(1));
        let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&burn]);
        if has_other_branch {
            let prefix = ledger.log.clone();
            record_anchor(&mut ledger, &mut gateway, 1023);
            ledger.log = prefix;
        }
        ledger.log.fill_to_size(1024);
        ledger.head = ledger.keys.finalize_log(&ledger.head, &ledger.log, LOG);
        let messages = start_pass(&ledger, &mut gateway, None, Vec::new());
        assert_eq!(messages.last(), CourierMessage::from_bundles([&*burn]).as_ref());
    }
}

#[test]
fn repeat_a_burn_with_its_own_head_in_the_same_pass_if_the_target_lacks_the_anchor() {
    let mut ledger = Ledger::new();
    let burn = ledger.finalize_order(&create_burn(1));
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[&burn]);
    let mut target = create_target(&ledger, None);
    finalize_entries(&mut ledger, &mut gateway, 100);
    deliver_messages(&mut target, GATEWAY, &start_pass(&ledger, &mut gateway, None, Vec::new()));
    assert_eq!(list_proof_sizes(&target), [0; 0]);
    let answer = target.poll_message(START, GATEWAY, Urgency::Immediate);
    assert_eq!(answer, Some(CourierMessage::AnchorUnknown));
    // A second answer repeats nothing.
    for expected_count in [1, 0] {
        deliver_messages(&mut gateway, TARGET, answer.as_slice());
        let messages = poll_messages(&mut gateway, TARGET);
        assert_eq!(messages.len(), expected_count);
        deliver_messages(&mut target, GATEWAY, &messages);
    }
    assert_eq!(list_proof_sizes(&target), [burn.index + 1]);
}

#[test]
fn release_a_link_on_a_proof_against_the_final_head() {
    let mut ledger = Ledger::from_spec(&FleetSpec::new(4, 1));
    let mut gateway = create_filled_courier(&ledger, GATEWAY, &[]);
    let mut target = create_filled_courier(&ledger, TARGET, &[]);
    let config = ChainConfig { boot: create_current_boot(), is_disk_current: true, disk_time: START };
    target.start_chain(START, config, Arc::default());
    target.sign_links(START, &ledger.keys.create_signer(KeyOwner::Satellite(TARGET)), Some(0));
    let report = (**target.list_unsettled_reports().next().unwrap().0).clone();
    let leaf = TestFleet::create_leaf(START, report.to_entry());
    let index = ledger.log.append_leaf(leaf.clone());
    finalize_entries(&mut ledger, &mut gateway, 10);
    let inclusion = orbital_merkle::prove_inclusion(&ledger.log, index, ledger.log.get_size()).unwrap();
    let record = Arc::new(ledger.head.prove_record(LOG).unwrap());
    gateway.insert_final_report(START, report.clone(), record, &IncludedLeaf { leaf, index, inclusion }).unwrap();
    finalize_entries(&mut ledger, &mut gateway, 1000);

    let tag = Tag::from_report(&report);
    let messages = start_pass(&ledger, &mut gateway, None, vec![tag, tag.to_request_tag()]);
    assert_eq!(count_rebased_messages(&messages), 1);
    target.set_heads(Arc::new(ledger.head.clone()), None);
    deliver_messages(&mut target, GATEWAY, &messages);
    assert_eq!(target.take_chain_state().list_unproven_links().count(), 0);
}
