//! Generated fleets in operation.

use orbital_contact_plan::Antennas;
use orbital_scenario::generator::{GeneratorOptions, MissionOptions, PlanShape, generate_mission};
use orbital_scenario::{CommandKind, FaultKind, FleetSize, Scenario, ScenarioCommand};
use std::collections::BTreeMap;

const HOUR_MS: u64 = 3_600_000;
const OPTIONS: GeneratorOptions = GeneratorOptions {
    shape: PlanShape::Constellation,
    fleet: FleetSize { satellite_count: 72, center_count: 2 },
    duration_s: 32.0 * 3600.0,
    command_count: 0,
    has_wan: true,
    seed: 5,
};
const MISSION: MissionOptions = MissionOptions { site_count: 4, ..MissionOptions::DEFAULT };

fn count_by_satellite(commands: &[ScenarioCommand]) -> Vec<usize> {
    let mut counts = BTreeMap::<_, usize>::new();
    commands.iter().for_each(|command| *counts.entry(command.satellite).or_default() += 1);
    let mut counts = Vec::from_iter(counts.into_values());
    counts.sort_unstable();
    counts
}

#[test]
fn book_constellation_within_the_antennas_of_each_site() {
    let generated = generate_mission(&OPTIONS, &MissionOptions { planner: true, ..MISSION }).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let scenario = Scenario::read_file(&generated.write_directory(directory.path()).unwrap()).unwrap();
    let setup = scenario.planner.unwrap();
    assert_eq!(setup.opportunities.get_sites().list_sites().len(), 4);
    assert_eq!(setup.opportunities.merge_plan(&scenario.plan), setup.opportunities);
    assert_eq!(scenario.plan.subtract_plan(&setup.actual), scenario.plan.subtract_plan(&scenario.actual));
    let antennas = Antennas::new(&setup.opportunities, &scenario.plan);
    let passes = scenario.plan.list_passes();
    let mut shared_count = 0;
    for (index, pass) in passes.iter().enumerate() {
        assert!(!pass.is_crosslink());
        assert_eq!(antennas.find_conflict(pass, passes[..index].iter().copied(), 60_000), None, "{pass}");
        shared_count += passes[..index].iter().filter(|other| antennas.has_shared_radio(pass, other, 0)).count();
    }
    assert!(shared_count > 50, "{shared_count} pairs of passes use both antennas of a site");
}

#[test]
fn generate_storm_on_skewed_targets() {
    let commands = generate_mission(&OPTIONS, &MissionOptions { storm_count: 1, ..MISSION }).unwrap().commands;
    assert_eq!(commands.len(), 750);
    for command in &commands {
        assert_eq!((command.kind, command.submit_time.0 / HOUR_MS), (CommandKind::Burn, 8));
        assert_eq!(command.execute_time, Some(command.submit_time.add_ms(6 * HOUR_MS)));
        assert!(command.cancel_time.is_none_or(|time| command.submit_time < time && Some(time) < command.execute_time));
    }
    assert!((150..225).contains(&commands.iter().filter(|command| command.cancel_time.is_some()).count()));
    assert!(count_by_satellite(&commands).last() > Some(&100));
}

#[test]
fn generate_uploads_for_each_satellite_in_turn() {
    let mission = MissionOptions { routine_per_day: 7_200, single_satellite_routine_per_day: 2_000, ..MISSION };
    let commands = generate_mission(&OPTIONS, &mission).unwrap().commands;
    assert_eq!(count_by_satellite(&commands), [vec![100; 71], vec![2_100]].concat());
    for upload in commands.chunks(50) {
        assert!(
            upload
                .iter()
                .all(|command| ScenarioCommand { execute_time: upload[0].execute_time, ..*command } == upload[0])
        );
        assert!(upload.is_sorted_by_key(|command| command.execute_time.unwrap()));
    }
}

#[test]
fn give_passes_and_commands_only_to_satellites_in_service() {
    let mission =
        MissionOptions { launch_count: 2, retirements: true, everyday_faults: true, hazardous_per_day: 100, ..MISSION };
    let generated = generate_mission(&GeneratorOptions { duration_s: 8.0 * 86_400.0, ..OPTIONS }, &mission).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let scenario = Scenario::read_file(&generated.write_directory(directory.path()).unwrap()).unwrap();
    assert_eq!((scenario.get_initial_fleet().satellite_count, scenario.fleet.satellite_count), (72, 144));
    assert_eq!(scenario.plan.collect_nodes().len(), 146);
    for command in &scenario.commands {
        let due_time = command.execute_time.unwrap_or(command.submit_time);
        assert!(scenario.compute_conditions(command.submit_time).is_node_online(command.satellite));
        let mut retirements =
            scenario.faults.iter().filter(|fault| matches!(fault.kind, FaultKind::SatelliteRetirement { .. }));
        assert!(
            !retirements.any(|fault| fault.is_active(due_time) && fault.kind.get_nodes().contains(&command.satellite))
        );
    }
}
