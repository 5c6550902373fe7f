//! The whole system on real processes, with a fleet that is small enough for 2 cores.
//!
//! Each test runs until its condition holds, within a plan that is many times longer than necessary. A slow machine
//! misses passes and takes longer, but gets the same result.

mod arm_satellite;
mod endorsers;
mod external_ground;
mod frames;
mod mission_gate;
mod planner;
mod scenarios;

use orbital_contact_plan::{Contact, ContactPlan};
use orbital_protocol::{FinalityMode, MissionTime, NodeId};
use orbital_scenario::{CommandKind, FleetSize, GroundNetwork, Scenario, ScenarioCommand};
use orbital_testbed::{RunOptions, Testbed};
use orbital_workload::Workload;
use std::sync::{Mutex, MutexGuard};

const SPEED: f64 = 200.0;
const PLAN_DURATION_S: u64 = 60_000;
const CENTERS: [NodeId; 2] = [NodeId(1001), NodeId(1002)];
const WORKLOAD: &str = r#"
    duration_s = 10
    center_count = 2
    rate = 100
    client_count = 2
    read_rate = 5
    entry = [{ kind = "telemetry", weight = 1.0, payload_bytes = [32, 32], batch_size = [1, 32] }]
"#;

/// Runs one cluster at a time.
fn lock_machine() -> MutexGuard<'static, ()> {
    static MACHINE: Mutex<()> = Mutex::new(());
    MACHINE.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
}

/// Every 200 s, each of 4 satellites has a pass of 150 s, over the two centers in turn. `commands` are (time in
/// seconds, center, satellite), and `faults` is TOML.
fn create_scenario(commands: &[(u64, u16, u16)], faults: &str) -> Scenario {
    create_fleet_scenario(FleetSize { satellite_count: 4, center_count: 2 }, commands, faults)
}

/// A pass starts every 50 s, so a round of a larger fleet takes longer.
fn create_fleet_scenario(fleet: FleetSize, commands: &[(u64, u16, u16)], faults: &str) -> Scenario {
    let (round_s, centers) = (50 * u64::from(fleet.satellite_count), Vec::from_iter(fleet.get_centers()));
    let passes = (0..PLAN_DURATION_S / round_s)
        .flat_map(|round| (1..=fleet.satellite_count).map(move |satellite| (round, satellite)));
    let plan = ContactPlan::new(passes.flat_map(|(round, satellite): (u64, u16)| {
        let start = MissionTime::from_seconds(round * round_s + u64::from(satellite) * 50);
        let nodes = [NodeId(satellite), centers[(round as usize + usize::from(satellite)) % centers.len()]];
        [(nodes[0], nodes[1]), (nodes[1], nodes[0])].map(|(sender, receiver)| Contact {
            start,
            end: start.add_ms(150_000),
            sender,
            receiver,
            bytes_per_s: 2_000,
        })
    }));
    let commands =
        commands.iter().zip(CommandKind::HAZARDOUS.into_iter().cycle()).map(|(&(time_s, center, satellite), kind)| {
            let submit_time = MissionTime::from_seconds(time_s);
            ScenarioCommand::new(submit_time, NodeId(center), NodeId(satellite), kind)
        });
    Scenario {
        fleet,
        duration: MissionTime::from_seconds(PLAN_DURATION_S),
        seed: 1,
        finality: FinalityMode::Endorsed,
        actual: plan.clone(),
        plan,
        commands: commands.collect(),
        link: orbital_config::LinkConditions { delay_ms: 20, loss: 0.05, bit_error_rate: 1e-6 },
        ground: GroundNetwork::default(),
        planner: None,
        faults: toml::from_str::<toml::Table>(&format!("faults = [{faults}]")).unwrap()["faults"]
            .clone()
            .try_into()
            .unwrap(),
    }
}

fn start_testbed(scenario: &Scenario) -> Testbed {
    start_testbed_with_options(scenario, &create_run_options())
}

fn create_run_options() -> RunOptions {
    RunOptions {
        executable: env!("CARGO_BIN_EXE_orbital").into(),
        speed: SPEED,
        has_frames: false,
        workload: Some(Workload::parse_text(WORKLOAD).unwrap()),
        directory: std::env::var_os("ORBITAL_KEEP_DIRECTORY").map(Into::into),
    }
}

fn start_testbed_with_options(scenario: &Scenario, options: &RunOptions) -> Testbed {
    orbital_config::initialize_logging();
    let mut testbed = Testbed::start_cluster(scenario, options).unwrap();
    testbed.schedule_submissions();
    testbed
}
