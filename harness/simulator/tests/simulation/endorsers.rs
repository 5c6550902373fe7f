//! Endorsed checkpoints: one sweep while all endorsers sign, and never more than two.

use crate::*;
use orbital_simulator::{ByzantineBehavior, DiskState, EndorserBehavior};

/// One burn at hour 3 needs the passes until this minute with one sweep, and with two.
const PASS_MINUTES: [u64; 2] = [15, 35];

fn start_simulation(finality: FinalityMode, burn_hours: &[f64], faults: Vec<Fault>) -> Simulation {
    let commands = Vec::from_iter(burn_hours.iter().map(|hours| (*hours, CENTERS[0], 1)));
    let scenario = Scenario { finality, duration: convert_hours(12.0), ..create_scenario(&commands, faults) };
    Simulation::new(&scenario, &SimulationOptions::default())
}

/// Returns for each burn the minute of the pass that proves it, from the start of the hour of its submission.
fn list_pass_minutes(simulation: &mut Simulation, burn_hours: &[f64]) -> Vec<u64> {
    let report = simulation.finish_without_violation();
    assert!(report.commands.iter().all(|command| command.status == CommandStatus::Executed));
    let get_minute = |(command, hours): (&CommandReport, &f64)| {
        (command.root_final_s.unwrap() as u64 - *hours as u64 * 3600) / 300 * 5
    };
    report.commands.iter().zip(burn_hours).map(get_minute).collect()
}

#[test]
fn prove_burn_after_one_sweep_while_all_endorsers_sign() {
    let mut simulation = start_simulation(FinalityMode::Endorsed, &[3.0], Vec::new());
    assert_eq!(list_pass_minutes(&mut simulation, &[3.0]), [PASS_MINUTES[0]]);
    assert!(CENTERS.iter().all(|center| simulation.list_absent_endorsers(*center).is_empty()));
}

#[test]
fn wait_for_two_phases_and_name_an_endorser_that_is_absent_slow_or_lying() {
    let burn_hours = [3.0, 4.1, 5.2];
    let two_phase_minutes =
        list_pass_minutes(&mut start_simulation(FinalityMode::TwoPhase, &burn_hours, Vec::new()), &burn_hours);
    let slow = EndorserBehavior::Slow { delay_ms: 7_200_000 };
    for behavior in [EndorserBehavior::Absent, slow, EndorserBehavior::Lying] {
        let mut simulation = start_simulation(FinalityMode::Endorsed, &burn_hours, Vec::new());
        simulation.run_to_hour(2.9);
        simulation.set_endorser_behavior(CENTERS[2], behavior);
        simulation.run_to_hour(3.02);
        assert_eq!(simulation.list_absent_endorsers(CENTERS[0]), [CENTERS[2]], "{behavior:?}");
        assert_eq!(list_pass_minutes(&mut simulation, &burn_hours), two_phase_minutes, "{behavior:?}");
    }
}

#[test]
fn prove_burn_after_one_sweep_with_an_endorsement_that_misses_its_block() {
    let mut simulation = start_simulation(FinalityMode::Endorsed, &[3.0], Vec::new());
    simulation.set_endorser_behavior(CENTERS[2], EndorserBehavior::Slow { delay_ms: 60_000 });
    assert_eq!(list_pass_minutes(&mut simulation, &[3.0]), [PASS_MINUTES[0]]);
}

#[test]
fn endorse_waiting_burn_as_soon_as_an_endorser_returns() {
    let outage = create_fault(FaultKind::CenterDown { nodes: vec![CENTERS[2]] }, 2.45, Some(3.07));
    let mut simulation = start_simulation(FinalityMode::Endorsed, &[3.0], vec![outage]);
    simulation.run_to_hour(3.069);
    assert_eq!(simulation.list_absent_endorsers(CENTERS[0]), [CENTERS[2]]);
    simulation.run_to_hour(3.071);
    assert_eq!(simulation.list_absent_endorsers(CENTERS[0]), []);
    assert_eq!(list_pass_minutes(&mut simulation, &[3.0]), [PASS_MINUTES[0]]);
}

#[test]
fn collect_shares_at_another_gateway_while_the_own_one_is_down() {
    let outage = create_fault(FaultKind::GatewayDown { nodes: vec![CENTERS[0]] }, 2.99, Some(3.07));
    let mut simulation = start_simulation(FinalityMode::Endorsed, &[3.0], vec![outage]);
    simulation.run_to_hour(3.03);
    let entry = simulation.get_observer().get_command_entry(0).unwrap();
    let state = &simulation.get_relay(CENTERS[1]).unwrap().get_replica().get_tip().state.chain.logs[&entry.log];
    assert!(state.is_endorsed && state.get_size() > entry.index);
}

#[test]
fn resume_endorsing_after_lost_disks_once_the_root_has_passed_the_lost_chains() {
    let mut simulation = start_simulation(FinalityMode::Endorsed, &[3.0, 8.0], Vec::new());
    simulation.run_to_hour(2.99);
    for number in 1..=3 {
        simulation.restart_validators(CENTERS[2], &list_validators([number]), DiskState::Empty).unwrap();
        simulation.run_until(simulation.get_time().add_ms(10_000)).unwrap();
    }
    simulation.run_to_hour(3.02);
    assert_eq!(simulation.list_absent_endorsers(CENTERS[0]), [CENTERS[2]]);
    assert_eq!(list_pass_minutes(&mut simulation, &[3.0, 8.0])[1], PASS_MINUTES[0]);
}

#[test]
fn refuse_threshold_that_is_no_majority_of_the_endorsers() {
    let mut options = SimulationOptions::default();
    options.apply_setting("endorsement_threshold=1").unwrap();
    let error = orbital_simulator::run_scenario(&create_scenario(&[], Vec::new()), &options).unwrap_err();
    assert!(error.to_string().starts_with("threshold is 1, expected more than half of endorser_count 3"), "{error}");
}

#[test]
fn switch_to_endorsers_and_back() {
    let burn_hours = [1.0, 4.0, 7.0, 10.0];
    let mut simulation = start_simulation(FinalityMode::TwoPhase, &burn_hours, Vec::new());
    let set_endorsers = |threshold| GovernanceAction::SetEndorsers { centers: CENTERS.to_vec(), threshold };
    for (hours, action) in
        [(2.0, set_endorsers(3)), (5.0, set_endorsers(2)), (8.0, GovernanceAction::DisableWitnessVotes {})]
    {
        simulation.run_to_hour(hours);
        simulation.submit_governance(CENTERS[0], vec![action]).unwrap();
        if hours == 5.0 {
            simulation.set_endorser_behavior(CENTERS[1], EndorserBehavior::Absent);
        }
    }
    let [one_sweep, two_sweeps] = PASS_MINUTES;
    assert_eq!(list_pass_minutes(&mut simulation, &burn_hours), [two_sweeps, one_sweep, one_sweep, two_sweeps]);
    assert_eq!(simulation.list_absent_endorsers(CENTERS[0]), []);
}

#[test]
fn name_single_proposer_that_omits_endorsements() {
    const PROPOSER: NodeId = NodeId(4);
    let list_named_proposers = |faults| {
        let mut options = SimulationOptions { byzantine_behavior: ByzantineBehavior::Censoring, ..Default::default() };
        options.configure_fleet = std::sync::Arc::new(|spec| {
            spec.parameters.has_sequencer = false;
            spec.proposers = vec![PROPOSER, NodeId(1)];
        });
        let mut simulation = Simulation::new(&create_scenario(&[], faults), &options);
        let proposers = (1..=40).filter_map(|step| {
            simulation.run_to_hour(f64::from(step) * 0.05);
            simulation.get_gateway_warnings(CENTERS[1]).omitting_proposer
        });
        std::collections::BTreeSet::from_iter(proposers)
    };
    assert_eq!(list_named_proposers(Vec::new()), [].into());
    let fault = create_fault(FaultKind::SatelliteByzantine { nodes: vec![PROPOSER] }, 0.0, None);
    assert_eq!(list_named_proposers(vec![fault]), [PROPOSER].into());
}

#[test]
fn keep_one_sweep_although_each_validator_of_an_endorser_misses_an_anchor_and_restarts() {
    let burn_hours = [2.61, 2.71, 2.81, 3.0];
    let create_outage = |(number, hours): (u8, f64)| {
        let kind = FaultKind::ValidatorDown { nodes: vec![CENTERS[2]], validators: list_validators([number]) };
        create_fault(kind, hours - 0.01, Some(hours + 0.01))
    };
    let outages = (1..=3).zip(burn_hours).map(create_outage).collect();
    let mut simulation = start_simulation(FinalityMode::Endorsed, &burn_hours, outages);
    assert_eq!(list_pass_minutes(&mut simulation, &burn_hours)[3], PASS_MINUTES[0]);
}

#[test]
fn name_endorser_without_gaps_while_it_is_slower_than_the_next_anchor() {
    let burn_hours = Vec::from_iter((0..12).map(|index| 1.0 + f64::from(index) / 60.0));
    let mut simulation = start_simulation(FinalityMode::Endorsed, &burn_hours, Vec::new());
    simulation.set_endorser_behavior(CENTERS[2], EndorserBehavior::Slow { delay_ms: 90_000 });
    for step in 0..60 {
        simulation.run_to_hour(1.01 + f64::from(step) / 360.0);
        assert_eq!(simulation.list_absent_endorsers(CENTERS[0]), [CENTERS[2]], "step {step}");
    }
}

/// With the long interval both burns wait for one block. With the short one, one witness certificate covers both blocks.
#[test]
fn prove_burn_after_one_sweep_if_it_was_endorsed_before_an_outage() {
    for block_interval_ms in [20_000, 600_000] {
        let burn_hours = [2.9, 2.92, 2.97];
        let kind = FaultKind::ValidatorDown { nodes: vec![CENTERS[2]], validators: list_validators(1..=7) };
        let outage = create_fault(kind, 2.95, Some(4.0));
        let commands = burn_hours.map(|hours| (hours, CENTERS[0], 1));
        let scenario = Scenario { duration: convert_hours(12.0), ..create_scenario(&commands, vec![outage]) };
        let mut options = SimulationOptions::default();
        options.tuning.block_interval_ms = block_interval_ms;
        let minutes = list_pass_minutes(&mut Simulation::new(&scenario, &options), &burn_hours);
        let [one_sweep, two_sweeps] = PASS_MINUTES.map(|minute| minute + 60);
        assert_eq!(minutes, [one_sweep, one_sweep, two_sweeps], "block_interval_ms is {block_interval_ms}");
    }
}
