//! Scenario files: parsing, errors, overlapping faults and generated plans.

use clap::ValueEnum;
use orbital_protocol::{MissionTime, NodeId, ValidatorId};
use orbital_scenario::generator::{GeneratorOptions, PlanShape, generate_scenario};
use orbital_scenario::{FleetSize, Scenario};
use std::fs;
use std::path::Path;

const HEADER: &str = "satellite_count = 4\ncenter_count = 3\nduration_s = 1000\nplan = 'plans\\plan.ionrc'\n";

/// Saves the files as Windows does: with a byte order mark and CRLF.
fn read_scenario(text: &str) -> Result<Scenario, String> {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("plans")).unwrap();
    for (name, text) in [("scenario.toml", text), ("plans/plan.ionrc", "a contact +10 +490 1001 4 2000\n")] {
        fs::write(directory.path().join(name), format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
    }
    Scenario::read_file(&directory.path().join("scenario.toml")).map_err(|error| error.to_string())
}

#[test]
fn read_and_write_back_every_bundled_scenario() {
    let mut directories: Vec<_> =
        fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")).unwrap().collect();
    // This one holds options of the generator.
    directories.retain(|directory| directory.as_ref().unwrap().file_name() != "constellation");
    assert!(directories.len() >= 11);
    for directory in directories {
        let scenario = Scenario::read_file(&directory.unwrap().path().join("scenario.toml")).unwrap();
        let output_directory = tempfile::tempdir().unwrap();
        let path = scenario.write_directory(output_directory.path()).unwrap();
        assert!(Scenario::read_file(&path).unwrap() == scenario);
    }
}

#[test]
fn default_to_plan_and_wan() {
    let scenario = read_scenario(HEADER).unwrap();
    assert_eq!(scenario.plan.get_contacts().len(), 1);
    assert!(scenario.actual == scenario.plan && scenario.ground.wan && scenario.commands.is_empty());
}

#[test]
fn name_cause_of_invalid_scenario() {
    let format_fault = |fields: &str| format!("{HEADER}[[fault]]\nstart_s = 5\n{}\n", fields.replace("; ", "\n"));
    for (text, expected) in [
        (format!("{HEADER}colour = 1"), "colour"),
        (format!("{HEADER}[link]\njitter_ms = 1"), "jitter_ms"),
        (format!("{HEADER}[link]\nloss = 1.5"), "link.loss = 1.5"),
        (format!("{HEADER}commands = 'absent.csv'"), "absent.csv"),
        (HEADER.replace("count = 4", "count = 3"), "satellite 4 is outside the range 1 to 3"),
        (HEADER.replace("count = 3", "count = 0"), "center_count 0"),
        (format_fault("kind = 'meteor'; nodes = [1]"), "meteor"),
        (format_fault("kind = 'satellite-down'; nodes = [1]; count = 2"), "count"),
        (format_fault("kind = 'satellite-down'"), "nodes"),
        (format_fault("kind = 'satellite-down'; nodes = [1001]"), "satellite 1001 is outside"),
        (format_fault("kind = 'satellite-down'; nodes = [1]; end_s = 4"), "end_s 4 is not after start_s 5"),
        (format_fault("kind = 'center-fork'; nodes = [1001]; validators = [1, 2, 2]"), "at least 3"),
        (format_fault("kind = 'validator-down'; nodes = [1001]; validators = [8]"), "validator 8"),
        (format_fault("kind = 'wan-partition'; sides = [[1001], [1004]]"), "center 1004"),
        (format_fault("kind = 'satellite-launch'; nodes = [3]"), "the highest numbers"),
        (format_fault("kind = 'satellite-launch'; nodes = [1, 2, 3, 4]"), "not satellite 1"),
        (format_fault("kind = 'satellite-launch'; nodes = [4]; end_s = 6"), "has no end_s"),
        (format_fault("kind = 'satellite-retirement'; nodes = [2, 2]"), "satellite 2 is retired twice"),
    ] {
        let message = read_scenario(&text).unwrap_err();
        assert!(message.contains(expected), "`{expected}` is missing from: {message}");
    }
}

#[test]
fn combine_overlapping_faults() {
    let faults = "fault = [
        { kind = 'satellite-down', nodes = [1], start_s = 10, end_s = 30 },
        { kind = 'satellite-wipe', nodes = [1], start_s = 20, end_s = 40 },
        { kind = 'clock-skew', nodes = [2], offset_s = 5, start_s = 0 },
        { kind = 'clock-skew', nodes = [2], offset_s = -7.5, start_s = 0 },
        { kind = 'center-down', nodes = [1003], start_s = 0, end_s = 40 },
        { kind = 'wan-partition', sides = [[1001], [1002]], start_s = 0, end_s = 40 },
    ]";
    let scenario = read_scenario(&format!("{HEADER}{faults}")).unwrap();
    let [during, after] = [30, 40].map(|seconds| scenario.compute_conditions(MissionTime::from_seconds(seconds)));
    assert!(!during.is_node_online(NodeId(1)) && after.is_node_online(NodeId(1)));
    assert!(!during.is_validator_online(NodeId(1003), ValidatorId(7)));
    assert_eq!(after.get_clock_offset_ms(NodeId(2)), -2_500);
    assert!(!during.are_centers_connected(NodeId(1001), NodeId(1002)));
    assert!(during.are_centers_connected(NodeId(1001), NodeId(1003)));
    assert!(after.are_centers_connected(NodeId(1001), NodeId(1002)));
}

#[test]
fn generate_readable_and_distinct_scenario_for_every_shape() {
    let mut scenarios: Vec<Scenario> = Vec::new();
    for &shape in PlanShape::value_variants() {
        let fleet = FleetSize { satellite_count: 10, center_count: 3 };
        let options =
            GeneratorOptions { shape, fleet, duration_s: 432_000.0, command_count: 5, has_wan: true, seed: 3 };
        let scenario = generate_scenario(&options).unwrap();
        assert!(scenario == generate_scenario(&options).unwrap(), "{shape:?} depends only on the seed");
        assert!(
            fleet.get_satellites().all(|satellite| scenario.actual.collect_nodes().contains(&satellite)),
            "{shape:?}"
        );
        assert!(scenarios.iter().all(|other| other.actual != scenario.actual), "{shape:?} repeats another shape");
        let directory = tempfile::tempdir().unwrap();
        assert!(Scenario::read_file(&scenario.write_directory(directory.path()).unwrap()).unwrap() == scenario);
        scenarios.push(scenario);
    }
}
