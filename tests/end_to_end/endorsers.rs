//! A fork on real processes, with every endorser but one hacked, `f` Byzantine satellites and an equivocating sequencer.

use super::{CENTERS, create_fleet_scenario, create_run_options, lock_machine, start_testbed_with_options};
use orbital_protocol::{GovernanceAction, LogId, LogState, compute_quorum_size};
use orbital_scenario::{CommandStatus, FleetSize};
use orbital_testbed::{RunOptions, Testbed};

const FORKED_LOG: LogId = LogId { center: CENTERS[1], epoch: 0 };
/// The attacker's largest checkpoint of the endorsed branch, and that of the other.
const ENDORSED_SIZE: u64 = 2000;
const RIVAL_SIZE: u64 = 1500;

fn get_forked_state(testbed: &Testbed) -> LogState {
    testbed.get_client(CENTERS[0]).get_session().get_head().state.chain.logs[&FORKED_LOG].clone()
}

/// Only the attacker's gateway runs at first, so that its blocks reach the satellites before any other. One Byzantine
/// satellite is silent, so that the votes of the others certify no branch.
fn run_attack(fleet: FleetSize, speed: f64) {
    let _lock = lock_machine();
    let last_satellite = fleet.satellite_count;
    let hostile_satellites = Vec::from_iter(compute_quorum_size(last_satellite.into()) as u16 + 1..last_satellite);
    let other_centers =
        Vec::from_iter(fleet.get_centers().filter(|center| *center != CENTERS[1]).map(|center| center.0));
    let attack_end_s = 250 * u64::from(fleet.center_count) * u64::from(last_satellite) / 2;
    let faults = format!(
        r#"
        {{ kind = "center-byzantine", nodes = [1002], strategy = "equivocate", start_s = 0 }},
        {{ kind = "gateway-down", nodes = {other_centers:?}, start_s = 0, end_s = {attack_end_s} }},
        {{ kind = "satellite-byzantine", nodes = {hostile_satellites:?}, start_s = 0 }},
        {{ kind = "satellite-down", nodes = [{last_satellite}], start_s = 0 }},
        "#
    );
    let options = RunOptions { speed, workload: None, ..create_run_options() };
    let mut testbed = start_testbed_with_options(&create_fleet_scenario(fleet, &[(100, 1001, 1)], &faults), &options);
    assert!(testbed.run_until(|testbed| get_forked_state(testbed) != LogState::default()).unwrap());
    let first_state = get_forked_state(&testbed);
    if first_state.status.is_active() {
        testbed.submit_governance(CENTERS[0], vec![GovernanceAction::CloseEpoch { log: FORKED_LOG }]);
    }
    let is_done = |testbed: &Testbed| get_forked_state(testbed).is_tail_orphaned() && testbed.is_command_finished(0);
    let has_ended = testbed.run_until(is_done).unwrap();
    let (state, report) = (get_forked_state(&testbed), testbed.create_report().unwrap());
    println!("{report}\nfirst {:?}\nlast {:?} at size {}", first_state.dispute, state.dispute, state.get_size());
    assert!(has_ended, "the tail stays contested, or the burn of the honest center has not run");
    assert_eq!((&report.violations[..], report.commands[0].status), (&[][..], CommandStatus::Executed));
    assert_ne!(state.get_size(), RIVAL_SIZE, "the root has kept the branch that the honest endorser refuses");
    // On a slow machine the attack can miss its passes, and leave nothing to rule on.
    let claims = first_state.dispute.get_claims();
    if claims.iter().any(|claim| claim.statement.checkpoint.size == ENDORSED_SIZE) {
        assert_eq!(state.get_size(), ENDORSED_SIZE, "the ruling has orphaned a checkpoint that can be root-final");
    }
}

#[test]
fn rule_on_fork_with_one_honest_endorser() {
    run_attack(FleetSize { satellite_count: 7, center_count: 2 }, super::SPEED);
}

#[test]
#[ignore = "runs 80 processes for some minutes"]
fn rule_on_fork_with_one_honest_endorser_of_six_and_ten_byzantine_satellites() {
    run_attack(FleetSize { satellite_count: 31, center_count: 6 }, 40.0);
}
