//! Everything that a satellite does reaches root-final logs, or shows as a defect of its outcome chain.

use crate::fleet::*;
use orbital_command::courier::OutcomeChainState;
use orbital_contact_plan::Contact;
use orbital_fixtures::TestFleet;
use orbital_protocol::{OutcomeKind::*, *};
use orbital_relay::Records;
use orbital_satellite::take_vote_record;
use std::collections::BTreeSet;
use std::sync::Arc;

const TARGET: NodeId = NodeId(3);
const MINUTE_MS: u64 = 60_000;

fn has_node(contact: &Contact, node: NodeId) -> bool {
    contact.sender == node || contact.receiver == node
}

fn is_ground_pass_of_target(contact: &Contact) -> bool {
    has_node(contact, TARGET) && CENTERS.iter().any(|center| has_node(contact, *center))
}

fn submit_routine(fleet: &mut VirtualFleet) -> CommandId {
    let order = fleet.create_order(TARGET, HOUSEKEEPING_APID);
    fleet.submit_order(&order)
}

/// Returns a bundle whose receipt, from five validators of the first center, is for a branch that no node stores.
pub fn create_private_bundle(fleet: &mut VirtualFleet, filler_count: u64) -> CommandBundle {
    let mut branch = fleet.ground.logs[&CENTERS[0]].clone();
    let order = fleet.create_order(TARGET, HOUSEKEEPING_APID);
    let command = fleet.keys.sign_command(order, &BOTH_OPERATORS[..1]);
    branch.fill_to_size(branch.get_size() + filler_count);
    let index = branch.append_leaf(TestFleet::create_leaf(fleet.now, Entry::Command(Box::new(command))));
    let receipt = fleet.keys.sign_receipt(Checkpoint::read(&branch, TestFleet::LOG, index + 1).unwrap(), 1..=5);
    TestFleet::create_bundle(&branch, index, CommandFinality::GroundFinal(receipt))
}

pub fn send_to_gateway(fleet: &mut VirtualFleet, center: NodeId, message: ToGateway) {
    let now = fleet.now;
    fleet.get_gateway(center).handle_validator_message(now, TestFleet::LOG, ValidatorId(1), message);
}

/// Lists the centers at which the execution of `command` is root-final.
fn list_final_centers(fleet: &VirtualFleet, command: CommandId) -> BTreeSet<NodeId> {
    let is_execution = |outcome: &Outcome| (outcome.command, outcome.kind) == (command, Executed);
    let entries = fleet.ground.final_entries.iter();
    entries.filter(|(_, leaf)| leaf.entry.list_outcomes().iter().any(is_execution)).map(|(center, _)| *center).collect()
}

fn read_chain(fleet: &VirtualFleet) -> Arc<OutcomeChainState> {
    take_vote_record(fleet.now, &mut Records::from(&fleet.disks[&TARGET])).unwrap().2
}

/// Counts the outcomes that the target keeps on its disk.
fn count_kept_outcomes(fleet: &VirtualFleet) -> usize {
    read_chain(fleet).list_unproven_links().filter(|link| !link.list_outcomes().is_empty()).count()
}

fn get_chain_status(fleet: &mut VirtualFleet, center: NodeId) -> ChainStatus {
    let now = fleet.now;
    let statuses = fleet.get_gateway(center).get_status(now).outcome_chains;
    statuses.into_iter().find(|status| status.satellite == TARGET).unwrap()
}

/// Checks the target's logged links and heads, from the first hour until two hours ago.
fn check_logged_chain(fleet: &VirtualFleet) -> ChainReport {
    let leaves = fleet.ground.gateway_entries.iter().map(|(_, entry)| TestFleet::create_leaf(fleet.now, entry.clone()));
    let points = leaves.filter_map(|leaf| ChainPoint::from_leaf(&leaf)).filter(|(satellite, _)| *satellite == TARGET);
    check_chain(points.map(|(_, point)| point), MissionTime(HOUR_MS)..=MissionTime(fleet.now.0 - 2 * HOUR_MS))
}

#[test]
fn release_outcome_once_it_is_root_final_at_two_centers() {
    for has_wan in [true, false] {
        let mut fleet = VirtualFleet::start_with(create_plan(48, |_| true), |spec| spec.parameters.has_wan = has_wan);
        let command = submit_routine(&mut fleet);
        fleet.wait_for_outcome(TARGET, command, Executed);
        assert_eq!(count_kept_outcomes(&fleet), 1);
        fleet.run_until(12, |fleet| count_kept_outcomes(fleet) == 0);
        assert_eq!(list_final_centers(&fleet, command), CENTERS.into());
        fleet.run_for(12 * HOUR_MS);
        assert_eq!(check_logged_chain(&fleet), ChainReport::default());
        for center in CENTERS {
            let status = get_chain_status(&mut fleet, center);
            let now = fleet.now;
            assert_eq!((status.missing_link_count, status.branch_count, status.unproven_link_count), (0, 0, 0));
            assert_eq!(fleet.get_gateway(center).get_status(now).unproven_entry_count, 0);
        }
    }
}

#[test]
fn log_command_of_private_branch_at_another_center() {
    for has_wan in [true, false] {
        let mut fleet = VirtualFleet::start_with(create_plan(48, |_| true), |spec| spec.parameters.has_wan = has_wan);
        fleet.ground.discarding_gateways.insert(CENTERS[0]);
        // The honest gateway is off until the command has run, so that only the target can show it the bundle.
        fleet.stop_node(CENTERS[1]);
        fleet.run_for(HOUR_MS);
        let bundle = create_private_bundle(&mut fleet, 0);
        send_to_gateway(&mut fleet, CENTERS[0], ToGateway::Command(Box::new(bundle.clone())));
        fleet.run_for(4 * HOUR_MS);
        assert_eq!(fleet.flight.executions.len(), 1);
        fleet.stop_node(CENTERS[0]);
        fleet.start_node(CENTERS[1]);
        let expected = CommandCopy::from_bundle(&bundle).unwrap();
        fleet.run_until(40, |fleet| {
            let links = fleet.ground.final_entries.iter().filter(|(center, _)| *center == CENTERS[1]);
            links
                .filter_map(|(_, leaf)| leaf.entry.get_link()?.link.list_copies().first())
                .any(|copy| *copy == expected)
        });
        let receipt = FromGateway::Certificate(CheckpointCertificate::Receipt(expected.ground_proof.unwrap().receipt));
        assert!(fleet.get_gateway(CENTERS[1]).list_validator_messages(CENTERS[0]).contains(&receipt));
    }
}

#[test]
fn close_epoch_whose_anchor_contradicts_the_receipt_of_a_command() {
    let mut fleet = VirtualFleet::start();
    fleet.run_for(12 * HOUR_MS);
    let bundle = create_private_bundle(&mut fleet, 1_000_003);
    let public = fleet.ground.log_entry(fleet.now, CENTERS[0], Entry::OperatorAction { bytes: vec![1] });
    assert_eq!(public.index, bundle.index);
    fleet.run_for(MINUTE_MS);
    send_to_gateway(&mut fleet, CENTERS[1], ToGateway::Command(Box::new(bundle)));
    let expected = EpochStatus::Forked { culprits: (1..=5).map(ValidatorId).collect() };
    fleet.run_until(12, |fleet| fleet.ground.head.state.chain.logs[&TestFleet::LOG].status == expected);
}

#[test]
fn keep_outcome_while_it_is_root_final_at_one_center_only() {
    let mut fleet = VirtualFleet::start();
    fleet.ground.unanchored_centers.insert(CENTERS[1]);
    let command = submit_routine(&mut fleet);
    fleet.run_for(20 * HOUR_MS);
    assert_eq!((list_final_centers(&fleet, command), count_kept_outcomes(&fleet)), ([CENTERS[0]].into(), 1));
    // Only the target still has the outcome after this.
    fleet.ground.unanchored_centers.clear();
    fleet.ground.messages.retain(|(_, message)| !matches!(message, ToGateway::FinalEntries { .. }));
    for node in [1, 2, 4].map(NodeId).into_iter().chain(CENTERS) {
        fleet.stop_node(node);
        fleet.disks.get_mut(&node).unwrap().retain(|name, _| *name == orbital_relay::RecordName::Votes);
    }
    [1, 2, 4].map(NodeId).into_iter().chain(CENTERS).for_each(|node| fleet.start_node(node));
    fleet.run_until(20, |fleet| count_kept_outcomes(fleet) == 0);
    assert_eq!(list_final_centers(&fleet, command), CENTERS.into());
}

#[test]
fn keep_entries_despite_false_proofs_of_their_finality() {
    let mut fleet = VirtualFleet::start();
    fleet.ground.unanchored_centers.extend(CENTERS);
    let burn = fleet.submit_burn(TARGET);
    fleet.wait_for_outcome(TARGET, burn, Executed);
    let now = fleet.now;
    let honest_record = fleet.ground.head.prove_record(LogId { center: CENTERS[1], epoch: 0 }).unwrap();
    let expected_count = fleet.get_gateway(CENTERS[1]).get_status(now).unproven_entry_count;
    assert!(expected_count > 0);
    for (_, entry) in fleet.ground.gateway_entries.clone() {
        let included = IncludedLeaf { leaf: TestFleet::create_leaf(now, entry), index: 0, inclusion: Vec::new() };
        let mut forged_record = honest_record.clone();
        forged_record.record.checkpoint.size = 1;
        forged_record.record.checkpoint.root = included.leaf.compute_hash();
        for record in [honest_record.clone(), forged_record].map(Arc::new) {
            send_to_gateway(&mut fleet, CENTERS[1], ToGateway::FinalEntries { record, leaves: vec![included.clone()] });
        }
    }
    assert_eq!(fleet.get_gateway(CENTERS[1]).get_status(now).unproven_entry_count, expected_count);
}

#[test]
fn log_outcome_and_uplink_again_after_close_epoch_orphans_them() {
    let mut fleet = VirtualFleet::start();
    fleet.ground.unanchored_centers.insert(CENTERS[0]);
    fleet.ground.discarding_gateways.insert(CENTERS[1]);
    let command = submit_routine(&mut fleet);
    fleet.run_for(6 * HOUR_MS);
    assert_eq!((fleet.ground.list_outcomes(TARGET, command), fleet.ground.final_entries.len()), (vec![Executed], 0));
    fleet.apply_governance(vec![GovernanceAction::CloseEpoch { log: TestFleet::LOG }]);
    fleet.run_for(8 * HOUR_MS);
    assert_eq!(list_final_centers(&fleet, command), [CENTERS[1]].into());
    let is_uplink = |leaf: &Leaf| matches!(&leaf.entry, Entry::Delivery(delivery) if delivery.command == command);
    assert!(fleet.ground.final_entries.iter().any(|(_, leaf)| is_uplink(leaf)));
}

#[test]
fn move_uplink_to_another_center_if_its_own_never_anchors_it() {
    let mut fleet = VirtualFleet::start();
    fleet.ground.unanchored_centers.insert(CENTERS[0]);
    let command = submit_routine(&mut fleet);
    for _ in 0..10 {
        fleet.ground.log_entry(fleet.now, CENTERS[1], Entry::OperatorAction { bytes: vec![1] });
        fleet.run_for(4 * HOUR_MS);
    }
    let is_uplink = |leaf: &Leaf| matches!(&leaf.entry, Entry::Delivery(delivery) if delivery.command == command);
    assert!(fleet.ground.final_entries.iter().any(|(center, leaf)| *center == CENTERS[1] && is_uplink(leaf)));
}

fn list_uplink_centers(fleet: &VirtualFleet) -> Vec<NodeId> {
    let uplinks = fleet.ground.gateway_entries.iter().filter(|(_, entry)| matches!(entry, Entry::Delivery(_)));
    uplinks.map(|(center, _)| *center).collect()
}

/// Returns a fleet in which the first gateway has just uplinked a command, in the only possible way.
fn uplink_command(stopped_ledgers: &[NodeId]) -> VirtualFleet {
    let plan = create_plan(9, |contact| !has_node(contact, TARGET) || has_node(contact, CENTERS[0]));
    let mut fleet = VirtualFleet::start_with(plan, |_| {});
    fleet.stopped_ledgers = stopped_ledgers.into();
    let command = submit_routine(&mut fleet);
    fleet.run_until(2, |fleet| fleet.count_executions(command) == 1);
    fleet
}

#[test]
fn log_uplink_once_at_the_first_center_that_answers() {
    for index in 0..CENTERS.len() {
        let mut fleet = uplink_command(&CENTERS[..index]);
        fleet.run_for(MINUTE_MS);
        assert_eq!(list_uplink_centers(&fleet), [CENTERS[index]]);
    }
}

#[test]
fn log_uplink_of_gateway_that_is_wiped_while_every_ledger_is_down() {
    let mut fleet = uplink_command(&CENTERS);
    fleet.stop_node(CENTERS[0]);
    fleet.start_node(CENTERS[1]);
    fleet.stopped_ledgers.clear();
    fleet.run_for(MINUTE_MS);
    assert_eq!(list_uplink_centers(&fleet), [CENTERS[0]]);
}

#[test]
fn log_outcome_after_forty_days_without_a_transmitter() {
    let is_silent = |contact: &Contact| contact.sender == TARGET && (1..40 * 24).contains(&(contact.start.0 / HOUR_MS));
    let plan = create_plan(44 * 24, |contact| (contact.start.0 / HOUR_MS).is_multiple_of(8) && !is_silent(contact));
    let mut fleet = VirtualFleet::start_with(plan, |_| {});
    fleet.run_for(2 * HOUR_MS);
    let command = submit_routine(&mut fleet);
    fleet.run_for(39 * 24 * HOUR_MS);
    assert_eq!((fleet.count_executions(command), fleet.ground.list_outcomes(TARGET, command)), (1, vec![]));
    fleet.start_node(TARGET);
    fleet.wait_for_outcome(TARGET, command, Executed);
}

#[test]
fn log_and_release_a_backlog_through_crosslinks_only() {
    let mut fleet = VirtualFleet::start_with(create_plan(200, |contact| !is_ground_pass_of_target(contact)), |_| {});
    fleet.run_for(HOUR_MS);
    let commands: Vec<_> = (0..100).map(|_| submit_routine(&mut fleet)).collect();
    fleet.run_until(24, |fleet| fleet.flight.executions.len() == commands.len());
    while count_kept_outcomes(&fleet) > 0 {
        assert!(fleet.now.0 < 120 * HOUR_MS, "{} outcomes are still kept", count_kept_outcomes(&fleet));
        fleet.run_for(HOUR_MS);
    }
    println!("the backlog was released at {}", fleet.now);
    assert!(commands.iter().all(|command| list_final_centers(&fleet, *command) == CENTERS.into()));
}

#[test]
fn log_outcome_that_a_carrier_delivers_after_its_signer_was_rekeyed_or_retired() {
    let keys = orbital_fixtures::create_stand_in_signer([3; 32]).get_node_keys();
    let launch = GovernanceAction::SetSatellite { id: NodeId(5), keys: keys.clone() };
    let rekey = vec![GovernanceAction::SetSatellite { id: TARGET, keys }];
    for actions in [rekey, vec![launch, GovernanceAction::RetireSatellite { id: TARGET }]] {
        let mut fleet = VirtualFleet::start();
        fleet.ground.discarding_gateways.extend(CENTERS);
        let command = submit_routine(&mut fleet);
        fleet.run_for(3 * HOUR_MS);
        fleet.stop_node(TARGET);
        fleet.apply_governance(actions);
        fleet.run_for(2 * HOUR_MS);
        fleet.ground.discarding_gateways.clear();
        fleet.ground.messages.retain(|(_, message)| !matches!(message, ToGateway::Command(_)));
        for center in CENTERS {
            fleet.stop_node(center);
            fleet.disks.get_mut(&center).unwrap().retain(|name, _| *name == orbital_relay::RecordName::Votes);
        }
        CENTERS.into_iter().for_each(|center| fleet.start_node(center));
        fleet.wait_for_outcome(TARGET, command, Executed);
    }
}

#[test]
fn report_a_branch_after_a_start_from_an_old_disk() {
    let mut fleet = VirtualFleet::start();
    // The root stays idle, so no vote reveals the old disk and the incarnation does not change.
    fleet.ground.unanchored_centers.extend(CENTERS);
    fleet.run_for(2 * HOUR_MS);
    let old_disk = fleet.disks[&TARGET].clone();
    let bundle = create_private_bundle(&mut fleet, 0);
    send_to_gateway(&mut fleet, CENTERS[0], ToGateway::Command(Box::new(bundle)));
    fleet.run_for(2 * HOUR_MS);
    fleet.disks.insert(TARGET, old_disk);
    fleet.start_node(TARGET);
    fleet.run_for(4 * HOUR_MS);
    let branches = check_logged_chain(&fleet).branches;
    assert_eq!(Vec::from_iter(branches.iter().map(|branch| (branch.incarnation, branch.sequence))), [(0, 1)]);
    assert_eq!((get_chain_status(&mut fleet, CENTERS[1]).branch_count, fleet.flight.executions.len()), (1, 1));
}

#[test]
fn report_a_gap_if_every_copy_of_an_outcome_is_lost() {
    // The target's second ground pass is so short that it delivers the head and only some of the links.
    let plan = create_plan(48, |contact| !has_node(contact, TARGET) || is_ground_pass_of_target(contact));
    let shorten_pass = |contact: &Contact| match has_node(contact, TARGET) && has_node(contact, CENTERS[1]) {
        true if contact.start.0 < 2 * HOUR_MS => Contact { end: contact.start.add_ms(6000), ..*contact },
        _ => *contact,
    };
    let plan = orbital_contact_plan::ContactPlan::new(plan.get_contacts().iter().map(shorten_pass));
    let mut fleet = VirtualFleet::start_with(plan, |spec| spec.parameters.has_wan = false);
    fleet.run_for(HOUR_MS);
    [1, 2, 4].into_iter().for_each(|number| fleet.stop_node(NodeId(number)));
    fleet.ground.discarding_gateways.insert(CENTERS[0]);
    let commands: Vec<_> = (0..20).map(|_| submit_routine(&mut fleet)).collect();
    fleet.run_for(HOUR_MS);
    [TARGET, CENTERS[0]].into_iter().for_each(|node| fleet.stop_node(node));
    fleet.run_for(4 * HOUR_MS);
    let lost_count = commands.iter().filter(|id| fleet.ground.list_outcomes(TARGET, **id).is_empty()).count() as u64;
    assert!(fleet.flight.executions.len() == 20 && lost_count > 0, "lost_count is {lost_count}");
    assert_eq!(get_chain_status(&mut fleet, CENTERS[1]).missing_link_count, lost_count);
    let expected = ChainGap { incarnation: 0, first_sequence: 21 - lost_count, last_sequence: 20 };
    assert_eq!(check_logged_chain(&fleet).gaps, [expected]);
}

#[test]
fn name_the_period_of_an_execution_that_a_wipe_has_erased() {
    let mut fleet = VirtualFleet::start();
    let execute_at = MissionTime(8 * HOUR_MS + 55 * MINUTE_MS);
    let order = CommandOrder { execute_at: Some(execute_at), ..fleet.create_order(TARGET, BURN_APID) };
    let burn = fleet.submit_order(&order);
    fleet.run_for(9 * HOUR_MS);
    fleet.disks.remove(&TARGET);
    fleet.start_node(TARGET);
    fleet.run_for(24 * HOUR_MS);
    let outcomes = fleet.ground.list_outcomes(TARGET, burn);
    assert_eq!((fleet.count_executions(burn), outcomes), (1, vec![Accepted, EffectUnknown]));
    let [period] = check_logged_chain(&fleet).unproven_periods[..] else { panic!("expected one unproven period") };
    assert!(period.cause == UnprovenCause::NewIncarnation && (period.from..period.until).contains(&execute_at));
    assert_eq!(get_chain_status(&mut fleet, CENTERS[0]).lost_disk_count, 1);
}

#[test]
fn finish_accepted_command_of_a_wiped_satellite_without_ground_passes() {
    let mut fleet = VirtualFleet::start_with(create_plan(120, |contact| !is_ground_pass_of_target(contact)), |_| {});
    let order = CommandOrder { execute_at: Some(MissionTime(40 * HOUR_MS)), ..fleet.create_order(TARGET, BURN_APID) };
    let burn = fleet.submit_order(&order);
    fleet.wait_for_outcome(TARGET, burn, Accepted);
    fleet.run_for(3 * HOUR_MS);
    fleet.disks.remove(&TARGET);
    fleet.start_node(TARGET);
    fleet.run_until(20, |fleet| fleet.ground.list_outcomes(TARGET, burn) == [Accepted, WrongIncarnation]);
}

#[test]
fn log_the_offset_of_a_clock_in_a_signed_head() {
    let mut fleet = VirtualFleet::start();
    fleet.set_clock_offset(TARGET, 90_000);
    fleet.run_for(2 * HOUR_MS);
    let offset_ms = get_chain_status(&mut fleet, CENTERS[0]).clock_offset_ms.unwrap();
    assert!(offset_ms.abs_diff(90_000) < 5000, "offset_ms is {offset_ms}");
    let is_logged = |entry: &Entry| matches!(entry, Entry::ChainHead(head) if head.get_clock_offset_ms() == offset_ms);
    assert!(fleet.ground.gateway_entries.iter().any(|(_, entry)| is_logged(entry)));
}

#[test]
fn release_outcomes_and_log_heads_during_a_permanent_contact() {
    let pairs = (1..=SATELLITE_COUNT).flat_map(|number| CENTERS.map(|center| (NodeId(number), center)));
    let start = MissionTime::ZERO;
    let end = MissionTime(24 * HOUR_MS);
    let contacts = (pairs.flat_map(|(satellite, center)| [(satellite, center), (center, satellite)]))
        .map(|(sender, receiver)| Contact { start, end, sender, receiver, bytes_per_s: 2000 });
    let mut fleet = VirtualFleet::start_with(orbital_contact_plan::ContactPlan::new(contacts), |_| {});
    fleet.run_for(2 * HOUR_MS);
    let command = submit_routine(&mut fleet);
    fleet.run_for(4 * HOUR_MS);
    assert_eq!((fleet.count_executions(command), count_kept_outcomes(&fleet)), (1, 0));
    assert_eq!(check_logged_chain(&fleet), ChainReport::default());
}

#[test]
fn log_outcome_at_the_issuing_center_although_another_delivered_a_copy_first() {
    let mut fleet = VirtualFleet::start();
    let order = fleet.create_order(TARGET, HOUSEKEEPING_APID);
    let original = fleet.log_order(&order, &BOTH_OPERATORS);
    let copy = fleet.ground.log_entry(fleet.now, CENTERS[1], original.leaf.entry);
    fleet.ground.discarding_gateways.insert(CENTERS[1]);
    fleet.ground.release_bundle(copy);
    fleet.run_until(12, |fleet| list_final_centers(fleet, order.compute_id()) == CENTERS.into());
}

#[test]
fn report_unproven_period_only_for_restart_that_interrupts_a_command() {
    let mut fleet = VirtualFleet::start();
    fleet.run_for(2 * HOUR_MS);
    fleet.start_node(TARGET);
    fleet.run_for(2 * HOUR_MS);
    fleet.crash_after_execution = Some(TARGET);
    let command = submit_routine(&mut fleet);
    fleet.wait_for_outcome(TARGET, command, Failed);
    fleet.run_for(4 * HOUR_MS);
    let periods = check_logged_chain(&fleet).unproven_periods;
    let [UnprovenPeriod { from, until, cause: UnprovenCause::Restart }] = periods[..] else { panic!("{periods:?}") };
    assert!((from..=until).contains(&fleet.flight.executions[0].time));
}
