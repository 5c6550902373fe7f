//! The fast path through sequencer, links, validators, proofs and gate.

use crate::*;
use std::sync::Arc;

fn start_simulation(fast_quorum: FastQuorum) -> Simulation {
    let configure_fleet = Arc::new(move |spec: &mut FleetSpec| spec.finality = fast_quorum.into());
    let options = SimulationOptions { configure_fleet, ..SimulationOptions::default() };
    Simulation::new(&create_scenario(&[(3.0, CENTERS[0], 1)], Vec::new()), &options)
}

#[test]
fn execute_burn_after_one_sweep() {
    let reports = [FastQuorum::Off, FastQuorum::High, FastQuorum::Low]
        .map(|quorum| start_simulation(quorum).finish_without_violation());
    assert!(reports.iter().all(|report| report.commands[0].status == CommandStatus::Executed));
    assert_eq!(reports.each_ref().map(|report| report.fast_head_count > 0), [false, true, true]);
    // Satellite `s` has passes 5 `s` minutes after the submission, and 30 minutes later.
    let get_pass_minute = |report: &Report| (report.commands[0].root_final_s.unwrap() as u64 - 3 * 3600) / 300 * 5;
    assert_eq!(reports.each_ref().map(get_pass_minute), [35, 20, 15]);
}

#[test]
fn execute_burn_beside_withheld_endorsements() {
    let mut simulation = start_simulation(FastQuorum::Low);
    simulation.withhold_endorsements(CENTERS[1]);
    simulation.run_to_hour(3.4);
    let has_fast_lock = |satellite: &u16| {
        let status = simulation.get_relay(NodeId(*satellite)).unwrap().get_replica().get_status();
        status.fast_lock_height == status.tip_height
    };
    assert_eq!(Vec::from_iter((1..=4).filter(has_fast_lock)), [1, 4]);
    let report = simulation.finish_without_violation();
    assert_eq!((report.commands[0].status, report.view_change_count), (CommandStatus::Executed, 0));
}

#[test]
fn execute_burn_after_all_gateways_equivocate() {
    let mut simulation = start_simulation(FastQuorum::High);
    simulation.run_to_hour(2.0);
    simulation.equivocate_endorsements(3);
    let report = simulation.finish_without_violation();
    assert_eq!(report.commands[0].status, CommandStatus::Executed);
    assert!(report.view_change_count > 0);
}
