//! Plain witness votes, which a fleet in format 3 may have, through sequencer, links, validators, proofs and gate.

use crate::*;
use std::sync::Arc;

fn start_simulation(finality: FinalityMode) -> Simulation {
    let configure_fleet = Arc::new(move |spec: &mut FleetSpec| spec.finality = finality);
    let options = SimulationOptions { configure_fleet, ..SimulationOptions::default() };
    Simulation::new(&create_scenario(&[(3.0, CENTERS[0], 1)], Vec::new()), &options)
}

#[test]
fn execute_burn_after_one_sweep() {
    let reports = [FinalityMode::TwoPhase, FinalityMode::Witness]
        .map(|finality| start_simulation(finality).finish_without_violation());
    assert!(reports.iter().all(|report| report.commands[0].status == CommandStatus::Executed));
    assert_eq!(reports.each_ref().map(|report| report.witnessed_header_count > 0), [false, true]);
    // Satellite `s` has passes 5 `s` minutes after the submission, and 30 minutes later.
    let get_pass_minute = |report: &Report| (report.commands[0].root_final_s.unwrap() as u64 - 3 * 3600) / 300 * 5;
    assert_eq!(reports.each_ref().map(get_pass_minute), [35, 15]);
}

#[test]
fn execute_burn_after_all_gateways_equivocate() {
    let mut simulation = start_simulation(FinalityMode::Witness);
    simulation.run_to_hour(3.1);
    simulation.equivocate_as_sequencer(3);
    let report = simulation.finish_without_violation();
    assert_eq!(report.commands[0].status, CommandStatus::Executed);
    assert!(report.view_change_count > 0);
}
