//! Limits on principals, and countersignatures.

use super::*;
use CommandStatus::{Executed, Refused};
use orbital_simulator::{SeedVerdict, check_seed};

/// Starts with burns that are on board of satellites 1 and 2 by hour 8, and due at hour 26.
fn start_with_accepted_burns(options: &SimulationOptions) -> Simulation {
    let mut scenario = create_scenario(&[(0.5, CENTERS[0], 1), (0.5, CENTERS[0], 2)], Vec::new());
    scenario.commands.iter_mut().for_each(|command| command.execute_time = Some(convert_hours(26.0)));
    let mut simulation = Simulation::new(&scenario, options);
    simulation.run_to_hour(8.0);
    assert!(simulation.create_report().commands.iter().all(|command| command.accepted_s.is_some()));
    simulation
}

#[test]
fn refuse_burn_on_board_once_its_approver_loses_that_satellite() {
    let mut simulation = start_with_accepted_burns(&SimulationOptions::default());
    let limits = PrincipalLimits { satellites: Some([NodeId(1)].into()), ..Default::default() };
    let action = GovernanceAction::SetPrincipalLimits { id: FleetSpec::SECOND_OPERATOR, limits };
    simulation.submit_governance(CENTERS[0], vec![action]).unwrap();
    assert_eq!(list_statuses(&simulation.finish_without_violation()), [Executed, Refused]);
    assert!(simulation.get_operators().list_outcomes(1).contains(&OutcomeKind::Unauthorized));
}

#[test]
fn pass_random_seeds_with_limited_principals() {
    for seed in 24_000_000..24_000_003 {
        let result = check_seed(seed, FinalityMode::TwoPhase);
        assert_eq!(result.verdict, SeedVerdict::Passed, "seed {seed}");
        assert!(result.features.contains("drawn: ExcessOrder"));
    }
}

#[test]
fn run_countersigned_burn_after_revocation_of_its_approver() {
    let add_deputy = |spec: &mut FleetSpec| _ = spec.add_principal("deputy".into(), vec![Role::Approver]);
    let configure_fleet = std::sync::Arc::new(add_deputy);
    let options = SimulationOptions { configure_fleet, has_command_reviews: true, ..SimulationOptions::default() };
    let mut simulation = start_with_accepted_burns(&options);
    let keys = simulation.get_keys();
    let (&deputy, _) = keys.genesis.registry.principals.iter().find(|(_, known)| known.name == "deputy").unwrap();
    let order = simulation.get_operators().get_order(0).unwrap().clone();
    let copy = keys.sign_command(order, &[FleetSpec::FIRST_OPERATOR, FleetSpec::SECOND_OPERATOR, deputy]);
    simulation.submit_entry(CENTERS[1], Branch::First, Entry::Command(Box::new(copy))).unwrap();
    simulation.run_to_hour(14.0);
    simulation.restart_node(NodeId(1), orbital_simulator::DiskState::Intact);
    let action = GovernanceAction::RevokePrincipal { id: FleetSpec::SECOND_OPERATOR };
    simulation.submit_governance(CENTERS[0], vec![action]).unwrap();
    assert_eq!(list_statuses(&simulation.finish_without_violation()), [Executed, Refused]);
}
