//! The receipt of a private branch goes through a gateway to an honest validator, which turns it into fork evidence.

use crate::accounting::{create_private_bundle, send_to_gateway};
use crate::fleet::*;
use orbital_command::courier::{CourierMessage, ForwardedReport, Report};
use orbital_finality::{Finality, RootKnowledge};
use orbital_fixtures::{FillerLog, TestFleet};
use orbital_gateway::WanMessage;
use orbital_protocol::*;
use std::sync::Arc;

const LOG: LogId = TestFleet::LOG;
const TARGET: NodeId = NodeId(3);

/// An honest validator of the public branch.
struct Validator {
    machine: Finality,
    log: FillerLog,
}

impl Validator {
    fn new(fleet: &VirtualFleet) -> Self {
        let knowledge = RootKnowledge::from_snapshot(Arc::new(fleet.keys.genesis.create_snapshot()));
        let signer = fleet.keys.create_signer(KeyOwner::Validator(LOG, ValidatorId(7)));
        let machine = Finality::new(fleet.keys.create_verifier(), signer, LOG, knowledge).unwrap();
        Self { machine, log: FillerLog::default() }
    }

    fn commit_to_size(&mut self, fleet: &VirtualFleet, size: u64) {
        self.log.fill_to_size(size);
        let receipt = fleet.keys.sign_receipt(Checkpoint::read(&self.log, LOG, size).unwrap(), 3..=7);
        self.machine.handle_commit(&self.log, fleet.now, size, MissionTime::ZERO, &[]).unwrap();
        self.machine.handle_receipt(&self.log, fleet.now, receipt).unwrap();
    }

    /// Returns the number of receipts in `messages` that the validator rejects.
    fn receive_receipts(&mut self, messages: impl IntoIterator<Item = FromGateway>) -> usize {
        let mut rejected_count = 0;
        for message in messages {
            if let FromGateway::Certificate(receipt @ CheckpointCertificate::Receipt(_)) = message {
                rejected_count += usize::from(self.machine.handle_certificate(&self.log, receipt).is_err());
            }
        }
        rejected_count
    }

    fn take_evidence(&mut self) -> Option<ToGateway> {
        self.machine
            .poll_effects()
            .gateway_messages
            .into_iter()
            .find(|message| matches!(message, ToGateway::Evidence(_)))
    }
}

#[test]
fn close_epoch_on_receipt_that_is_shorter_or_longer_than_the_public_log() {
    for size_difference in [-700, -1, 1, 700] {
        let mut fleet = VirtualFleet::start();
        fleet.run_for(HOUR_MS);
        let bundle = create_private_bundle(&mut fleet, 1000);
        let mut validator = Validator::new(&fleet);
        let receipt_size = bundle.get_checkpoint().size;
        let now = fleet.now;
        validator.commit_to_size(&fleet, receipt_size.saturating_add_signed(size_difference));
        send_to_gateway(&mut fleet, CENTERS[1], ToGateway::Command(Box::new(bundle)));
        let sent = fleet.get_gateway(CENTERS[1]).poll_effects(now).validator_messages;
        let messages = sent.into_iter().filter(|sent| sent.center == Some(LOG.center)).map(|sent| sent.message);
        assert_eq!(validator.receive_receipts(messages), 0);
        if size_difference < 0 {
            assert_eq!(validator.take_evidence(), None);
            validator.commit_to_size(&fleet, receipt_size + 5);
        }
        send_to_gateway(&mut fleet, CENTERS[1], validator.take_evidence().unwrap());
        let expected = EpochStatus::Forked { culprits: (3..=5).map(ValidatorId).collect() };
        fleet.run_until(12, |fleet| fleet.ground.head.state.chain.logs[&LOG].status == expected);
    }
}

#[test]
fn send_receipt_to_connecting_validator_although_a_satellite_forges_receipts() {
    // The first forgery has the genuine checkpoint, and the others have greater sizes.
    for forgery_count in [1, 4200] {
        let mut fleet = VirtualFleet::start();
        fleet.run_for(HOUR_MS);
        let bundle = create_private_bundle(&mut fleet, 1000);
        let command = bundle.get_command().unwrap().order.compute_id();
        let receipt_size = bundle.get_checkpoint().size;
        send_to_gateway(&mut fleet, CENTERS[1], ToGateway::Command(Box::new(bundle)));
        fleet.wait_for_outcome(TARGET, command, OutcomeKind::Executed);
        fleet.run_for(HOUR_MS);
        let mut links = fleet.ground.gateway_entries.iter().filter_map(|(_, entry)| entry.get_link());
        let genuine = links.find(|signed| !signed.link.list_copies().is_empty()).unwrap().link.clone();
        let satellite = NodeId(4);
        let now = fleet.now;
        let signer = fleet.keys.create_signer(KeyOwner::Satellite(satellite));
        let create_forgery = |index| {
            let mut link = ChainLink { satellite, sequence: 1000 + index, ..genuine.clone() };
            let ChainEvent::Outcome { outcome, copy: Some(copy) } = &mut link.event else { unreachable!() };
            outcome.satellite = satellite;
            copy.command.order.satellite = satellite;
            outcome.command = copy.command.order.compute_id();
            let receipt = &mut copy.ground_proof.as_mut().unwrap().receipt;
            receipt.checkpoint.size += index;
            receipt.signatures.truncate(1);
            ForwardedReport { report: Report::Link(link.sign(&fleet.keys.context, &*signer)), lifetime_minutes: 60 }
        };
        let message = CourierMessage::Reports((0..forgery_count).map(create_forgery).collect());
        let gateway = fleet.get_gateway(CENTERS[1]);
        gateway.handle_wan_message(now, CENTERS[0], WanMessage::Relay(orbital_relay::PassMessage::Courier(message)));
        let messages = gateway.list_validator_messages(LOG.center);
        let mut validator = Validator::new(&fleet);
        validator.commit_to_size(&fleet, receipt_size + 1);
        assert_ne!(validator.receive_receipts(messages), 0);
        assert!(validator.take_evidence().is_some(), "forgery_count {forgery_count}");
    }
}

#[test]
fn report_anchor_of_other_branch_that_only_a_satellite_without_contact_has_held() {
    assert_anchor_is_reported(|_| {});
}

#[test]
fn report_anchor_of_other_branch_after_restarts_of_its_only_holder() {
    assert_anchor_is_reported(|fleet| {
        fleet.stop_node(TARGET);
        fleet.start_node(TARGET);
    });
}

#[test]
fn report_anchor_of_other_branch_although_the_first_gateways_reach_no_validator() {
    let (mut fleet, expected) = overtake_anchor(|_| {});
    fleet.run_for(OUTAGE.end.get_ms_since(fleet.now) + 3 * HOUR_MS);
    fleet.ground.certificates.clear();
    fleet.run_for(2 * HOUR_MS);
    assert!(fleet.ground.certificates.contains(&expected), "the satellite has not repeated the certificate");
}

#[test]
fn stop_repeating_an_overtaken_anchor_of_the_final_branch() {
    let mut fleet = start_fleet_with_outage();
    fleet.ground.log_entry(fleet.now, LOG.center, Entry::OperatorAction { bytes: "first".into() });
    fleet.run_for(OUTAGE.start.0);
    fleet.ground.log_entry(fleet.now, LOG.center, Entry::OperatorAction { bytes: "second".into() });
    fleet.run_for(OUTAGE.end.get_ms_since(fleet.now));
    for is_sent in [true, false] {
        fleet.ground.certificates.clear();
        fleet.run_for(3 * HOUR_MS);
        assert_eq!(!fleet.ground.certificates.is_empty(), is_sent);
    }
}

#[test]
fn report_anchor_after_its_only_holder_has_lost_power_in_the_pass_that_brought_it() {
    let mut fleet = VirtualFleet::start();
    fleet.run_for(1000);
    let anchor = sign_first_branch(&fleet);
    let message = orbital_root::Message::Item(orbital_root::Item::Anchor(Arc::new(anchor.clone())));
    // Only the satellite's own record can bring the anchor to the ground.
    CENTERS.into_iter().for_each(|center| fleet.stop_node(center));
    fleet.send_message(CENTERS[0], TARGET, orbital_relay::PassMessage::Root(message));
    fleet.run_for(1000);
    fleet.stop_node(TARGET);
    CENTERS.into_iter().chain([TARGET]).for_each(|node| fleet.start_node(node));
    fleet.run_for(2 * HOUR_MS);
    assert!(fleet.ground.certificates.contains(&CheckpointCertificate::Anchor(anchor.certificate)));
}

/// [`TARGET`] has no contact in this period, and the other satellites have none before it.
const OUTAGE: std::ops::Range<MissionTime> = MissionTime(12 * 60_000)..MissionTime(20 * HOUR_MS);

fn start_fleet_with_outage() -> VirtualFleet {
    let is_kept = |contact: &orbital_contact_plan::Contact| match [contact.sender, contact.receiver].contains(&TARGET) {
        true => !OUTAGE.contains(&contact.start),
        false => contact.start >= OUTAGE.start,
    };
    VirtualFleet::start_with(create_plan(120, is_kept), |_| {})
}

fn sign_first_branch(fleet: &VirtualFleet) -> Anchor {
    let mut branch = FillerLog::default();
    branch.append_leaf(TestFleet::create_leaf(fleet.now, Entry::OperatorAction { bytes: "first".into() }));
    fleet.keys.sign_anchor(&branch, LOG, 0, 1..=5)
}

fn assert_anchor_is_reported(disturb_satellite: impl Fn(&mut VirtualFleet)) {
    let (mut fleet, expected) = overtake_anchor(disturb_satellite);
    fleet.run_for(OUTAGE.end.get_ms_since(fleet.now) + 3 * HOUR_MS);
    assert!(fleet.ground.certificates.contains(&expected), "no validator got the certificate");
}

/// Finalizes another branch than that of the returned anchor, which only [`TARGET`] holds. `disturb_satellite` runs while
/// the anchor is pending there.
fn overtake_anchor(disturb_satellite: impl Fn(&mut VirtualFleet)) -> (VirtualFleet, CheckpointCertificate) {
    let mut fleet = start_fleet_with_outage();
    let anchor = sign_first_branch(&fleet);
    fleet.ground.messages.push((LOG, ToGateway::Anchor(anchor.clone())));
    fleet.ground.discarding_gateways.extend(CENTERS);
    fleet.run_for(OUTAGE.start.0 - 1000);
    fleet.ground = crate::ground::Ground::new(&fleet.keys);
    for center in CENTERS {
        fleet.stop_node(center);
        fleet.disks.remove(&center);
    }
    CENTERS.into_iter().for_each(|center| fleet.start_node(center));
    fleet.ground.log_entry(fleet.now, LOG.center, Entry::OperatorAction { bytes: "second".into() });
    let expected = CheckpointCertificate::Anchor(anchor.certificate);
    fleet.run_until(19, |fleet| fleet.ground.head.state.get_log_size(LOG) > 1);
    assert!(!fleet.ground.certificates.contains(&expected));
    for _ in 0..2 {
        disturb_satellite(&mut fleet);
        fleet.run_for(1000);
    }
    (fleet, expected)
}
