//! Fleets that are too large for every satellite to carry all data.

use super::*;
use CommandStatus::Executed;

const SATELLITE_COUNT: u16 = 66;
const TARGET: u16 = 9;

fn create_contacts(start: MissionTime, nodes: [NodeId; 2]) -> [Contact; 2] {
    let contact =
        Contact { start, end: start.add_ms(240_000), sender: nodes[0], receiver: nodes[1], bytes_per_s: 2000 };
    [contact, contact.reverse_direction()]
}

/// Each satellite has one pass an hour, over the center that `select_center` returns for it and the hour.
pub(super) fn create_large_scenario(
    satellite_count: u16,
    hours: u64,
    commands: &[(f64, NodeId, u16)],
    select_center: impl Fn(u16, usize) -> NodeId,
) -> Scenario {
    let passes = (0..hours).flat_map(|hour| (1..=satellite_count).map(move |satellite| (hour, satellite)));
    let plan = ContactPlan::new(passes.flat_map(|(hour, satellite)| {
        let start = MissionTime::from_seconds(hour * 3600 + u64::from(satellite) * 3300 / u64::from(satellite_count));
        create_contacts(start, [NodeId(satellite), select_center(satellite, hour as usize)])
    }));
    Scenario {
        fleet: FleetSize { satellite_count, center_count: 3 },
        duration: convert_hours(hours as f64),
        finality: FinalityMode::TwoPhase,
        actual: plan.clone(),
        plan,
        ..create_scenario(commands, Vec::new())
    }
}

#[test]
fn keep_pass_bytes_independent_of_the_fleet_size() {
    let [small_bytes, large_bytes] = [SATELLITE_COUNT, 2 * SATELLITE_COUNT].map(|satellite_count| {
        let create_burn = |index: u16| (2.0 + f64::from(index) / 120.0, CENTERS[usize::from(index) % 3], index);
        let commands = Vec::from_iter((1..=SATELLITE_COUNT).map(create_burn));
        let rotate_centers = |satellite, hour| CENTERS[(usize::from(satellite) + hour) % 3];
        let report = run_without_violation(&create_large_scenario(satellite_count, 6, &commands, rotate_centers));
        assert_eq!(list_statuses(&report), vec![Executed; commands.len()]);
        assert!(report.root_height < commands.len() as u64, "{} blocks: burns share none", report.root_height);
        report.pass_bytes.p99
    });
    assert!(large_bytes < small_bytes * 1.25, "p99 grows from {small_bytes} to {large_bytes} bytes");
}

/// The target has no ground pass after hour 2, and each satellite has an hourly crosslink with one neighbor.
#[test]
fn route_commands_over_crosslinks_without_flooding_votes_and_outcomes() {
    let create_burn = |index: u16| (2.0 + f64::from(index) / 120.0, CENTERS[usize::from(index) % 3], index);
    let commands = Vec::from_iter((1..=SATELLITE_COUNT).map(create_burn));
    let rotate_centers = |satellite, hour| CENTERS[(usize::from(satellite) + hour) % 3];
    let mut scenario = create_large_scenario(SATELLITE_COUNT, 8, &commands, rotate_centers);
    let direct_bytes = run_without_violation(&scenario).total_pass_bytes.gateways;
    let is_kept = |contact: &Contact| {
        contact.start < convert_hours(2.0) || ![contact.sender, contact.receiver].contains(&NodeId(TARGET))
    };
    let pairs = (0..8).flat_map(|hour| (1..SATELLITE_COUNT).step_by(2).map(move |first| (hour, [first, first + 1])));
    let crosslinks =
        pairs.flat_map(|(hour, pair)| create_contacts(convert_hours(f64::from(hour) + 0.5), pair.map(NodeId)));
    scenario.plan = scenario.plan.filter_contacts(is_kept).merge_plan(&ContactPlan::new(crosslinks));
    scenario.actual = scenario.plan.clone();
    let report = run_without_violation(&scenario);
    assert_eq!(list_statuses(&report), vec![Executed; commands.len()]);
    let routed_bytes = report.total_pass_bytes.gateways;
    assert!(
        routed_bytes < direct_bytes * 3 / 2,
        "crosslinks raise the uplinks from {direct_bytes} to {routed_bytes} bytes"
    );
}

/// Each side has half of the satellites, so a quorum needs the votes that the first two satellites carry.
#[test]
fn carry_votes_commands_and_outcomes_across_a_wan_partition() {
    let select_side =
        |satellite: u16, hour| CENTERS[2 * ((usize::from(satellite) + hour * usize::from(satellite <= 2)) % 2)];
    let mut scenario = create_large_scenario(SATELLITE_COUNT, 12, &[(2.0, CENTERS[0], TARGET)], select_side);
    let sides = vec![CENTERS[..2].to_vec(), CENTERS[2..].to_vec()];
    scenario.faults.push(create_fault(FaultKind::WanPartition { sides }, 1.0, None));
    let report = run_without_violation(&scenario);
    assert_eq!(list_statuses(&report), [Executed]);
    // Neither the 6 hours of a stalled root nor the 12 of an overdue command have passed.
    assert!(report.commands[0].root_final_s < Some(8.0 * 3600.0), "{:?}", report.commands[0]);
}

/// The target meets only a gateway that drops everything, and has crosslinks that the plan lacks.
#[test]
fn carry_overdue_command_past_a_censoring_gateway() {
    let select_center = |satellite, _| CENTERS[usize::from(satellite == TARGET)];
    let mut scenario = create_large_scenario(SATELLITE_COUNT, 22, &[(1.0, CENTERS[0], TARGET)], select_center);
    let crosslinks =
        (0..22).flat_map(|hour| create_contacts(convert_hours(f64::from(hour) + 0.5), [1, TARGET].map(NodeId)));
    scenario.actual = ContactPlan::new(scenario.plan.get_contacts().iter().copied().chain(crosslinks));
    let strategy = CenterStrategy::Delay;
    scenario.faults.push(create_fault(FaultKind::CenterByzantine { nodes: vec![CENTERS[1]], strategy }, 0.0, None));
    let report = run_without_violation(&scenario);
    assert_eq!(list_statuses(&report), [Executed]);
    assert!(report.commands[0].outcome_logged_s.is_some(), "{:?}", report.commands[0]);
}

#[test]
fn command_a_satellite_without_a_transmitter_and_send_no_blocks_to_a_dead_one() {
    let mut scenario = create_large_scenario(SATELLITE_COUNT, 6, &[(1.0, CENTERS[0], TARGET)], |_, _| CENTERS[0]);
    let contacts = scenario.plan.get_contacts().iter().copied();
    scenario.actual = ContactPlan::new(contacts.filter(|contact| contact.sender != NodeId(TARGET)));
    scenario.faults.push(create_fault(FaultKind::SatelliteDown { nodes: (20..30).map(NodeId).collect() }, 0.0, None));
    let report = run_without_violation(&scenario);
    assert_eq!(list_statuses(&report), [Executed]);
    assert!(report.pass_bytes.p99 < 25_000.0, "{:?}", report.pass_bytes);
}

/// The target has no pass from before the burn's issue until long after its root proof.
#[test]
fn prove_a_burn_against_the_head_that_its_direct_pass_delivers() {
    for (finality, pass_hour) in [(FinalityMode::TwoPhase, 5.0), (FinalityMode::Endorsed, 3.0)] {
        let mut scenario = create_large_scenario(SATELLITE_COUNT, 6, &[(1.2, CENTERS[0], TARGET)], |_, _| CENTERS[0]);
        scenario.finality = finality;
        scenario.commands[0].execute_time = Some(convert_hours(5.9));
        let gap = convert_hours(1.0)..convert_hours(pass_hour);
        scenario.actual = scenario.plan.filter_contacts(|contact| {
            ![contact.sender, contact.receiver].contains(&NodeId(TARGET)) || !gap.contains(&contact.start)
        });
        let mut simulation = Simulation::new(&scenario, &SimulationOptions::default());
        simulation.run_to_hour(pass_hour + 0.3);
        let [original, rebased] = [CENTERS[0], NodeId(TARGET)].map(|node| {
            let mut bundles = simulation.get_relay(node).unwrap().get_courier().list_bundles(NodeId(TARGET));
            bundles.next().expect("the node holds the burn").1.get_checkpoint().size
        });
        assert!(original < rebased, "{finality:?}: the target has the proof of the validators, at size {original}");
        assert_eq!(list_statuses(&simulation.finish_without_violation()), [Executed]);
    }
}
