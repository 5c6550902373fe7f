//! The forecast, from what a running gateway knows.

use super::*;
use orbital_forecast::{Forecast, ForecastInput, WindowWarning, compute_forecast};

const CENTER: NodeId = CENTERS[0];

fn forecast_at_hour(simulation: &mut Simulation, scenario: &Scenario, hours: f64) -> (VoteProgress, Forecast) {
    simulation.run_to_hour(hours);
    let (now, entry) = (simulation.get_time(), simulation.get_observer().get_command_entry(0).unwrap());
    let progress =
        orbital_gateway::read_vote_progress(simulation.get_relay(CENTER).unwrap(), now, entry.log, entry.index);
    let forecast = compute_forecast(&ForecastInput {
        now,
        plan: &scenario.plan,
        registry: &simulation.get_client_head(CENTER).state.registry,
        center: CENTER,
        target: scenario.commands[0].satellite,
        logged_at: scenario.commands[0].submit_time,
        not_after: scenario.duration,
        progress: &progress,
        miss_probability: 0.0,
    });
    (progress, forecast)
}

#[test]
fn predict_passes_of_root_proof_and_uplink() {
    let scenario = create_scenario(&[(2.0, CENTER, 4)], Vec::new());
    let mut simulation = Simulation::new(&scenario, &SimulationOptions::default());
    let (_, at_submission) = forecast_at_hour(&mut simulation, &scenario, 2.001);
    let (progress, under_way) = forecast_at_hour(&mut simulation, &scenario, 2.24);
    assert!(progress.height.is_some() && !progress.is_prepared && progress.prepare_voters.len() == 2, "{progress:?}");
    assert!(forecast_at_hour(&mut simulation, &scenario, 4.0).0.is_final);

    let command = simulation.finish_without_violation().commands.remove(0);
    for Forecast { root_final, uplinked, warning, .. } in [at_submission, under_way] {
        for (estimate, actual_s) in [(root_final, command.root_final_s), (uplinked, command.accepted_s)] {
            let actual = MissionTime::from_fractional_seconds(actual_s.unwrap());
            assert!(
                (estimate.expected.unwrap()..=estimate.late.unwrap()).contains(&actual),
                "{estimate:?} against {actual}"
            );
        }
        assert_eq!(warning, None);
    }
}

#[test]
fn warn_once_silent_satellites_leave_no_quorum() {
    let fault = create_fault(FaultKind::SatelliteDown { nodes: vec![NodeId(3), NodeId(4)] }, 1.0, None);
    let scenario = create_scenario(&[(2.0, CENTER, 1)], vec![fault]);
    let (progress, forecast) =
        forecast_at_hour(&mut Simulation::new(&scenario, &SimulationOptions::default()), &scenario, 22.0);
    assert_eq!(progress.silent_nodes, [NodeId(3), NodeId(4)]);
    assert_eq!((forecast.root_final.expected, forecast.warning), (None, Some(WindowWarning::ExpectedToMissWindow)));
}
