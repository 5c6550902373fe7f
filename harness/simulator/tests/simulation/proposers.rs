//! No center and no proposer can starve the other centers.

use super::*;
use orbital_simulator::ByzantineBehavior;
use std::sync::Arc;

/// Returns the first day and a half of a bundled scenario, with the commands of the first 20 hours.
fn read_shortened_scenario(name: &str) -> Scenario {
    let mut scenario = read_bundled_scenario(name);
    let faulty_center = scenario.faults[0].kind.get_nodes()[0];
    scenario.commands.retain(|command| command.center != faulty_center && command.submit_time < convert_hours(20.0));
    scenario.duration = convert_hours(36.0);
    scenario
}

/// Returns infinity if a command did not become root-final.
fn compute_max_wait_hours(report: &Report) -> f64 {
    let waits_s =
        report.commands.iter().map(|command| command.root_final_s.unwrap_or(f64::INFINITY) - command.submit_s);
    waits_s.fold(0.0, f64::max) / 3600.0
}

/// Compares a scenario with the same one in which the faulty center is off. Returns both reports, the attack's first.
fn assert_no_slower_than_outage(name: &str) -> [Report; 2] {
    let attack = read_shortened_scenario(name);
    let mut outage = attack.clone();
    outage.faults[0].kind = FaultKind::CenterDown { nodes: attack.faults[0].kind.get_nodes().to_vec() };
    let reports = [attack, outage].map(|scenario| run_without_violation(&scenario));
    let [attack_hours, outage_hours] = reports.each_ref().map(compute_max_wait_hours);
    assert!(
        outage_hours.is_finite() && attack_hours <= 1.1 * outage_hours,
        "attack_hours {attack_hours}, outage_hours {outage_hours}"
    );
    assert_eq!(reports[0].view_change_count, 0);
    reports
}

#[test]
fn keep_waits_and_pass_sizes_beside_flooding_center() {
    let [attack_bytes, outage_bytes] = assert_no_slower_than_outage("center-flood").map(|report| report.pass_bytes.p99);
    assert!(attack_bytes < 2.0 * outage_bytes, "attack_bytes {attack_bytes}, outage_bytes {outage_bytes}");
}

#[test]
fn keep_waits_beside_delaying_center() {
    assert_no_slower_than_outage("center-delay");
}

#[test]
fn keep_waits_beside_hiding_center() {
    assert_no_slower_than_outage("center-hide");
}

#[test]
fn replace_satellite_that_censors_center_and_merges_anchors() {
    let fault = create_fault(FaultKind::SatelliteByzantine { nodes: vec![NodeId(4)] }, 0.0, None);
    let options = SimulationOptions {
        byzantine_behavior: ByzantineBehavior::Censoring,
        configure_fleet: Arc::new(|spec| {
            (spec.parameters.has_sequencer, spec.proposers) = (false, vec![NodeId(4), CENTERS[1]])
        }),
        ..SimulationOptions::default()
    };
    let scenario = create_scenario(&[(1.0, CENTERS[0], 1), (1.0, CENTERS[1], 2)], vec![fault]);
    let report = Simulation::new(&scenario, &options).finish_without_violation();
    let [censored_s, other_s] = [0, 1].map(|index| report.commands[index].root_final_s.unwrap());
    assert_eq!(report.view_change_count, 1);
    assert!(other_s < censored_s && censored_s < 12.0 * 3600.0, "other_s {other_s}, censored_s {censored_s}");
}

#[test]
fn anchor_command_after_center_clock_was_one_day_ahead_for_ten_minutes() {
    let kind = FaultKind::ClockSkew { nodes: vec![CENTERS[1]], offset_s: 86_400.0 };
    let [skewed_hours, control_hours] =
        [vec![create_fault(kind, 1.0, Some(1.0 + 1.0 / 6.0))], Vec::new()].map(|faults| {
            compute_max_wait_hours(&run_without_violation(&create_scenario(&[(5.0, CENTERS[1], 3)], faults)))
        });
    println!("skewed_hours {skewed_hours}, control_hours {control_hours}");
    assert!(skewed_hours < control_hours + 0.1);
}
