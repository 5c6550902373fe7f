//! What a satellite's outcome chain keeps, and what makes it release a link.

use crate::courier::{create_courier, run_pass};
use crate::ledger::*;
use orbital_command::courier::*;
use orbital_contact_plan::ContactPlan;
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_protocol::{codec::Statement, *};
use std::sync::Arc;

const CENTERS: [NodeId; 2] = [NodeId(1001), NodeId(1002)];
const START: MissionTime = MissionTime::ZERO;

struct Satellite {
    courier: Courier,
    signer: Arc<dyn Signer>,
}

impl Satellite {
    fn start_boot(ledger: &Ledger, boot_number: u128, state: Arc<OutcomeChainState>) -> Self {
        let mut courier = create_courier(ledger, TARGET, ContactPlan::default());
        courier.start_chain(
            START,
            ChainConfig {
                boot: BootId(boot_number.to_le_bytes()),
                is_disk_current: false,
                disk_time: MissionTime::ZERO,
            },
            state,
        );
        let signer = ledger.keys.create_signer(KeyOwner::Satellite(TARGET));
        courier.sign_links(START, &signer, Some(0));
        Self { courier, signer }
    }

    /// Returns `false` if the chain has no capacity for the command.
    fn execute_bundle(&mut self, bundle: Arc<CommandBundle>) -> bool {
        let command = bundle.get_command().unwrap().order.compute_id();
        self.courier.insert_bundle(START, Source::Local, bundle.clone()).unwrap();
        if !self.courier.has_chain_capacity(&command) {
            return false;
        }
        self.courier.record_admission(&bundle);
        let kind = OutcomeKind::Executed;
        self.courier
            .record_outcome(START, Outcome { command, center: CENTERS[0], satellite: TARGET, kind, time: START });
        self.courier.sign_links(START, &self.signer, Some(0));
        true
    }

    fn list_kept_links(&mut self) -> Vec<ChainLink> {
        self.courier.take_chain_state().list_unproven_links().cloned().collect()
    }

    fn list_sent_reports(&mut self, now: MissionTime) -> Vec<Report> {
        let batches = run_pass(&mut self.courier, now, CENTERS[0]).into_iter().filter_map(|message| match message {
            CourierMessage::Reports(reports) => Some(reports),
            _ => None,
        });
        batches.flatten().map(|forwarded| forwarded.report).collect()
    }
}

/// Makes `entry` root-final as the only entry of `center`, and returns that proof in the name of `report`.
fn prove_entry(ledger: &Ledger, center: NodeId, entry: Entry, report: &Report) -> CourierMessage {
    let log = LogId { center, epoch: 0 };
    let mut view = FillerLog::default();
    let leaf = TestFleet::create_leaf(START, entry);
    let leaf_header = leaf.get_header();
    let index = view.append_leaf(leaf);
    let record = Arc::new(ledger.keys.finalize_log(&ledger.head, &view, log).prove_record(log).unwrap());
    let inclusion =
        ReportInclusion { satellite: TARGET, key: report.compute_key(), leaf_header, index, path: Vec::new() };
    CourierMessage::Proofs { record, inclusions: vec![inclusion] }
}

#[test]
fn release_link_only_on_valid_proofs_of_two_centers() {
    let ledger = Ledger::new();
    let mut satellite = Satellite::start_boot(&ledger, 0, Arc::default());
    let report = satellite.list_sent_reports(START).remove(0);
    for (center, entry, expected_count) in [
        (CENTERS[0], report.to_entry(), 1),
        (CENTERS[0], report.to_entry(), 1),
        (CENTERS[1], Entry::OperatorAction { bytes: vec![1] }, 1),
        (CENTERS[1], report.to_entry(), 0),
    ] {
        satellite.courier.handle_message(START, CENTERS[0], prove_entry(&ledger, center, entry, &report), true);
        assert_eq!(satellite.list_kept_links().len(), expected_count);
    }
}

#[test]
fn offer_link_whatever_the_clock_and_the_gateways_claim() {
    let ledger = Ledger::new();
    let mut satellite = Satellite::start_boot(&ledger, 0, Arc::default());
    let report = satellite.list_sent_reports(START).remove(0);
    for center in CENTERS {
        satellite.courier.open_session(START, center, SessionKind::TwoWayPass);
        let inventory = CourierMessage::Inventory { tags: vec![Tag::from_report(&report)], is_starting: false };
        satellite.courier.handle_message(START, center, inventory, true);
    }
    for hour in [1, 9000, 2, 100, 1000] {
        assert!(satellite.list_sent_reports(from_hours(hour)).contains(&report), "hour {hour}");
    }
}

#[test]
fn bound_the_chain_by_postponing_commands_of_one_operator_and_class() {
    let mut ledger = Ledger::new();
    let mut satellite = Satellite::start_boot(&ledger, 0, Arc::default());
    let mut execution_count = 0;
    while satellite.execute_bundle(ledger.log_order(&create_routine(execution_count), &BOTH_OPERATORS[..1])) {
        execution_count += 1;
        assert!(execution_count <= 2048);
    }
    assert!(satellite.execute_bundle(ledger.log_order(&create_routine(9000), &BOTH_OPERATORS[1..])));
    assert!(satellite.execute_bundle(ledger.finalize_order(&create_burn(9001))));
    let reports = satellite.list_sent_reports(from_hours(1));
    assert!(reports.iter().map(|report| report.get_link().unwrap().sequence).eq(0..=2048 + 2));
}

#[test]
fn bound_the_chain_in_a_restart_loop_and_still_report_commands() {
    let mut ledger = Ledger::new();
    let mut satellite = Satellite::start_boot(&ledger, 0, Arc::default());
    let mut state_sizes = Vec::new();
    for boot_number in 1..=60 {
        satellite = Satellite::start_boot(&ledger, boot_number, satellite.courier.take_chain_state());
        for nonce in 0..100 {
            let command = create_burn(nonce).compute_id();
            let kind = OutcomeKind::Held;
            let outcome = Outcome { command, center: CENTERS[0], satellite: TARGET, kind, time: START };
            satellite.courier.record_outcome(START, outcome);
        }
        satellite.courier.sign_links(START, &satellite.signer, Some(0));
        state_sizes.push(codec::get_encoded_size(&satellite.courier.take_chain_state()));
    }
    assert_eq!(state_sizes[50], state_sizes[59]);
    assert!(satellite.execute_bundle(ledger.log_order(&create_routine(0), &BOTH_OPERATORS)));
    assert_eq!(satellite.list_kept_links().pop().unwrap().list_outcomes()[0].kind, OutcomeKind::Executed);
}

#[test]
fn sign_kept_links_again_with_a_new_key() {
    let mut ledger = Ledger::new();
    let mut satellite = Satellite::start_boot(&ledger, 0, Arc::default());
    assert!(satellite.execute_bundle(ledger.log_order(&create_routine(0), &BOTH_OPERATORS)));
    let links = satellite.list_kept_links();
    let signer = orbital_fixtures::create_stand_in_signer([3; 32]);
    satellite.courier.sign_links(START, &signer, Some(0));
    let expected = links.into_iter().map(|link| Report::Link(link.sign(&ledger.keys.context, &*signer)));
    assert_eq!(satellite.list_sent_reports(START), Vec::from_iter(expected));
}

#[test]
fn fit_the_largest_bundle_in_one_link() {
    let mut ledger = Ledger::new();
    let action = CommandAction::Packet { bytes: vec![0; MAX_COMMAND_PACKET_BYTES] };
    let mut order = CommandOrder { action, predecessor: Some(Hash::default()), ..create_routine(0) };
    let link =
        CampaignLink { name: "n".repeat(MAX_NAME_BYTES), index: 1, command_count: 2, previous: order.predecessor };
    order.extensions.campaign = Some(Box::new(link));
    order.extensions.reason = Some("r".repeat(MAX_REASON_BYTES));
    order.extensions.dictionary = Some(Hash::default());
    let mut copy = CommandCopy::from_bundle(&ledger.log_order(&order, &BOTH_OPERATORS)).unwrap();
    copy.command.signatures.resize(MAX_COMMAND_SIGNATURE_COUNT, copy.command.signatures[0]);
    let mut target = CancellationTarget::for_signer(&copy.command, PrincipalId(9));
    let spare_bytes = MAX_CANCELLATION_BYTES.checked_sub(codec::get_encoded_size(&target)).expect("the evidence fits");
    target.evidence.extend(vec![0; spare_bytes]);
    let proof = copy.ground_proof.as_mut().unwrap();
    proof.inclusion.resize(64, Hash::default());
    proof.receipt.signatures.resize(MAX_VALIDATOR_COUNT, proof.receipt.signatures[0]);
    assert!(codec::get_encoded_size(&copy) + 1024 <= MAX_LINK_BYTES);
    copy.command.order.action = CommandAction::CancelCommands { targets: vec![target] };
    assert!(codec::get_encoded_size(&copy) + 1024 <= MAX_LINK_BYTES, "the largest cancellation does not fit");
}

/// A changed digest means that stored records or logged links no longer open.
#[test]
fn encode_chain_and_courier_records_as_known() {
    let mut ledger = Ledger::from_spec(&FleetSpec {
        finality: FinalityMode::Fast(FastQuorum::High),
        format: FleetFormat::V3,
        ..FleetSpec::new(4, 2)
    });
    let mut satellite = Satellite::start_boot(&ledger, 7, Arc::default());
    assert!(satellite.execute_bundle(ledger.log_order(&create_routine(1), &BOTH_OPERATORS)));
    assert!(satellite.execute_bundle(ledger.finalize_order(&create_burn(2))));
    satellite.courier.record_admission(&ledger.log_order(&create_routine(3), &BOTH_OPERATORS));
    satellite.courier.handle_timeout(from_hours(25));
    satellite.courier.sign_links(from_hours(25), &satellite.signer, Some(0));
    let mut gateway = create_courier(&ledger, CENTERS[0], ContactPlan::default());
    for message in run_pass(&mut satellite.courier, from_hours(26), CENTERS[0]) {
        gateway.handle_message(from_hours(27), TARGET, message, true);
    }
    gateway.upload_blob(from_hours(28), BOTH_OPERATORS[1], &[4]).unwrap();
    satellite.courier.handle_timeout(from_hours(51));
    let entries = std::iter::from_fn(|| gateway.poll_event()).filter_map(|event| match event {
        Event::Report { report, .. } => Some(report.to_entry()),
        Event::ChainHead(received) => Some(Entry::ChainHead(Box::new(received))),
        _ => None,
    });
    let entries = codec::encode(&Vec::from_iter(entries));
    let chain = satellite.courier.take_chain_state();
    let courier = gateway.take_state().unwrap();
    assert_eq!(codec::decode(&codec::encode(&(&chain, &courier))), Ok((chain.clone(), courier.clone())));
    let [entries, chain, courier] =
        [entries, codec::encode(&chain), codec::encode(&courier)].map(|bytes| Hash::compute(&bytes));
    let digests = [satellite.list_kept_links()[3].compute_hash(), entries, chain, courier];
    assert_eq!(
        digests.map(|digest| digest.to_string()),
        [
            "10b91acc41a4070de2907afe446a09d14e91d003438c3c85e34b56d9cd9b5dc8",
            "781a3e05e34f873f8671e7d863139f41303e66526f99feee859b6172d45c6e54",
            "68691bd4676681203e9f1f2f993b9fce565a0dd4d646f37dd19b2ad98b35fd94",
            "0d6d1538519cfd5953cabe2abccd02108ac069aebb9330c3a162026d2522eb0c"
        ]
    );
}

#[test]
fn withhold_only_the_outcomes_of_timed_sequences_from_a_crosslink() {
    for (execute_at, expected) in [(Some(from_hours(1)), true), (None, false)] {
        let mut ledger = Ledger::new();
        let orders = [0, 1].map(|nonce| CommandOrder { execute_at, ..create_routine(nonce) });
        let signer = ledger.keys.create_signer(KeyOwner::Principal(BOTH_OPERATORS[0]));
        let registry = &ledger.head.state.registry;
        let signed = SignedCommand::sign_orders(&ledger.keys.context, registry, BOTH_OPERATORS[0], &*signer, &orders);
        let bundle = ledger.log_command(signed[0].clone());
        let Satellite { mut courier, .. } = Satellite::start_boot(&ledger, 0, Arc::default());
        courier.insert_bundle(START, Source::Local, bundle).unwrap();
        let (command, kind) = (orders[0].compute_id(), OutcomeKind::Executed);
        courier.record_outcome(START, Outcome { command, center: CENTERS[0], satellite: TARGET, kind, time: START });
        assert!(courier.has_open_batch(START, false), "no link can take the outcome");
        courier.open_session(START, NodeId(1), SessionKind::TwoWayPass);
        assert_eq!(courier.has_open_batch(START, false), expected, "execute_at {execute_at:?}");
    }
}

fn count_heartbeats(satellite: &mut Satellite, now: MissionTime) -> usize {
    satellite.courier.handle_timeout(now);
    satellite.courier.sign_links(now, &satellite.signer, Some(0));
    satellite.list_kept_links().iter().filter(|link| matches!(link.event, ChainEvent::Heartbeat { .. })).count()
}

#[test]
fn request_no_proof_through_a_large_fleet_while_one_gateway_is_the_only_peer() {
    for (satellite_count, has_crosslink, expected_count) in [(65, false, 0), (65, true, 1), (64, false, 1)] {
        let mut satellite =
            Satellite::start_boot(&Ledger::from_spec(&FleetSpec::new(satellite_count, 2)), 0, Arc::default());
        satellite.list_sent_reports(from_hours(10));
        if has_crosslink {
            run_pass(&mut satellite.courier, from_hours(11), NodeId(1));
        }
        assert_eq!(
            count_heartbeats(&mut satellite, from_hours(25)),
            expected_count,
            "{satellite_count}, {has_crosslink}"
        );
    }
}

#[test]
fn carry_requested_links_in_a_direct_pass_only_once_the_request_is_overdue() {
    let ledger = Ledger::from_spec(&FleetSpec::new(65, 2));
    let mut satellite = Satellite::start_boot(&ledger, 0, Arc::default());
    assert_eq!(count_heartbeats(&mut satellite, from_hours(25)), 1);
    let mut gateway = create_courier(&ledger, CENTERS[0], ContactPlan::default());
    for report in satellite.list_sent_reports(from_hours(25)) {
        gateway.insert_report(from_hours(25), report).unwrap();
    }
    for (hour, expected) in [(36, false), (37, true)] {
        let (now, peer) = (from_hours(hour), NodeId(1));
        gateway.handle_timeout(now);
        gateway.open_session(now, peer, SessionKind::TwoWayPass);
        gateway.set_pass_direct(peer, true);
        gateway.handle_message(now, peer, CourierMessage::Scope(Vec::new()), true);
        gateway.handle_message(now, peer, CourierMessage::Inventory { tags: Vec::new(), is_starting: false }, true);
        let mut messages = std::iter::from_fn(|| gateway.poll_message(now, peer, Urgency::Normal));
        assert_eq!(messages.any(|message| matches!(message, CourierMessage::Reports(_))), expected, "hour {hour}");
    }
}
