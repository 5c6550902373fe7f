//! Each fault kind of a scenario file, determinism, and the quick set of random seeds.

use super::*;
use CommandStatus::Executed;
use orbital_simulator::{ByzantineBehavior, DiskState, SeedVerdict, check_seed, check_seeds};

const COMMANDS: [(f64, NodeId, u16); 3] = [(1.0, CENTERS[0], 1), (3.0, CENTERS[1], 2), (9.0, CENTERS[2], 3)];

fn run_with_fault(kind: FaultKind, start_hours: f64, end_hours: Option<f64>) -> Report {
    run_without_violation(&create_scenario(&COMMANDS, vec![create_fault(kind, start_hours, end_hours)]))
}

fn get_final_hours(report: &Report, index: usize) -> f64 {
    report.commands[index].root_final_s.expect("the command is root-final") / 3600.0
}

#[test]
fn execute_and_log_every_command_without_view_change() {
    let report = run_without_violation(&create_scenario(&COMMANDS, Vec::new()));
    assert_eq!(list_statuses(&report), [Executed; 3]);
    assert!(report.commands.iter().all(|command| command.outcome_logged_s >= command.executed_s));
    assert_eq!((report.view_change_count, report.telemetry_never_final_count), (0, 0));
}

#[test]
fn give_equal_reports_for_equal_seeds_only() {
    let faults = vec![
        create_fault(FaultKind::SatelliteByzantine { nodes: vec![NodeId(4)] }, 0.0, None),
        create_fault(
            FaultKind::CenterFork { nodes: vec![CENTERS[1]], validators: list_validators(1..=3) },
            2.0,
            Some(5.0),
        ),
        create_fault(FaultKind::CenterDown { nodes: vec![CENTERS[2]] }, 4.0, Some(6.0)),
    ];
    let scenario = create_scenario(&COMMANDS, faults);
    let report = run_without_violation(&scenario);
    assert_eq!(run_without_violation(&scenario), report);
    assert_ne!(run_without_violation(&Scenario { seed: 2, ..scenario }), report);
}

#[test]
fn accept_entries_and_queue_commands_without_root_quorum() {
    let fault = create_fault(FaultKind::SatelliteDown { nodes: vec![NodeId(3), NodeId(4)] }, 2.5, Some(12.0));
    let mut simulation = Simulation::new(&create_scenario(&COMMANDS, vec![fault]), &SimulationOptions::default());
    simulation.run_to_hour(8.0);
    let entry = simulation.log_note(CENTERS[0], Branch::First, "during the outage");
    simulation.run_to_hour(11.9);
    assert_eq!(simulation.read_status(entry), Some(EntryStatus::GroundFinal));
    assert_eq!(list_statuses(&simulation.create_report())[1..], [CommandStatus::GroundFinal; 2]);
    assert_eq!(list_statuses(&simulation.finish_without_violation()), [Executed; 3]);
    assert_eq!(simulation.read_status(entry), Some(EntryStatus::RootFinal));
}

#[test]
fn rejoin_wiped_satellite_with_new_incarnation() {
    let fault = create_fault(FaultKind::SatelliteWipe { nodes: vec![NodeId(3)] }, 2.0, Some(2.5));
    let mut simulation =
        Simulation::new(&create_scenario(&[(20.0, CENTERS[0], 3)], vec![fault]), &SimulationOptions::default());
    assert_eq!(list_statuses(&simulation.finish_without_violation()), [Executed]);
    assert_eq!(simulation.get_client_head(CENTERS[0]).state.get_incarnation(NodeId(3)), 1);
}

#[test]
fn repair_flipped_bits_without_rejoin() {
    let fault =
        create_fault(FaultKind::SatelliteBitFlip { nodes: (1..=4).map(NodeId).collect(), count: 30 }, 0.0, Some(12.0));
    let mut simulation = Simulation::new(&create_scenario(&COMMANDS, vec![fault]), &SimulationOptions::default());
    assert_eq!(list_statuses(&simulation.finish_without_violation()), [Executed; 3]);
    assert!(simulation.get_client_head(CENTERS[0]).state.chain.rejoins.keys().all(|node| node.is_center()));
}

#[test]
fn finalize_despite_byzantine_satellite_and_station() {
    for byzantine_behavior in [ByzantineBehavior::Hostile, ByzantineBehavior::Twins] {
        let faults = vec![
            create_fault(FaultKind::SatelliteByzantine { nodes: vec![NodeId(4)] }, 0.0, None),
            create_fault(FaultKind::StationByzantine { nodes: vec![CENTERS[1]] }, 0.0, None),
        ];
        let options = SimulationOptions { byzantine_behavior, ..SimulationOptions::default() };
        let report = Simulation::new(&create_scenario(&COMMANDS, faults), &options).finish_without_violation();
        assert_eq!(list_statuses(&report), [Executed; 3], "{byzantine_behavior:?}");
    }
}

#[test]
fn finalize_with_skewed_clocks_without_view_change() {
    let faults = [(NodeId(1), 1800.0), (NodeId(2), -1800.0), (CENTERS[1], 600.0), (CENTERS[2], -600.0)]
        .map(|(node, offset_s)| create_fault(FaultKind::ClockSkew { nodes: vec![node], offset_s }, 0.9, Some(9.1)));
    let report = run_without_violation(&create_scenario(&COMMANDS, faults.into()));
    assert_eq!((list_statuses(&report), report.view_change_count), (vec![Executed; 3], 0));
}

#[test]
fn execute_and_report_while_satellite_clock_is_before_mission_start() {
    let report = run_with_fault(FaultKind::ClockSkew { nodes: vec![NodeId(2)], offset_s: -1e7 }, 2.0, None);
    assert_eq!(report.commands[1].outcome, Some(OutcomeKind::Executed));
}

#[test]
fn uplink_while_gateway_clocks_are_before_mission_start() {
    let fault = create_fault(FaultKind::ClockSkew { nodes: CENTERS.into(), offset_s: -1e7 }, 0.1, None);
    let mut scenario = create_scenario(&[(2.0, CENTERS[0], 1)], vec![fault]);
    scenario.commands[0].kind = CommandKind::Routine;
    scenario.duration = convert_hours(3.0);
    // The gate waits, because all its peers contradict its clock.
    assert_eq!(list_statuses(&run_without_violation(&scenario)), [CommandStatus::Accepted]);
}

/// Such a clock stands at zero.
#[test]
fn uplink_from_gateway_that_starts_with_an_empty_disk_and_a_clock_before_mission_start() {
    let fault = create_fault(FaultKind::ClockSkew { nodes: CENTERS.into(), offset_s: -1e7 }, 0.1, None);
    let mut scenario = create_scenario(&[(2.0, CENTERS[0], 1)], vec![fault]);
    scenario.commands[0].kind = CommandKind::Routine;
    scenario.duration = convert_hours(3.0);
    let mut simulation = Simulation::new(&scenario, &SimulationOptions::default());
    simulation.run_to_hour(2.01);
    CENTERS.into_iter().for_each(|gateway| simulation.restart_node(gateway, orbital_simulator::DiskState::Empty));
    assert_eq!(list_statuses(&simulation.finish_without_violation()), [CommandStatus::Accepted]);
}

#[test]
fn log_commands_of_center_once_it_is_back() {
    let report = run_with_fault(FaultKind::CenterDown { nodes: vec![CENTERS[1]] }, 2.0, Some(15.0));
    assert_eq!(list_statuses(&report), [Executed; 3]);
    assert!(get_final_hours(&report, 2) < 15.0 && get_final_hours(&report, 1) > 15.0);
}

#[test]
fn acknowledge_with_five_validators_and_not_with_four() {
    for (down_count, is_delayed) in [(2, false), (3, true)] {
        let kind = FaultKind::ValidatorDown { nodes: vec![CENTERS[1]], validators: list_validators(1..=down_count) };
        let report = run_with_fault(kind, 2.0, Some(15.0));
        assert_eq!((list_statuses(&report), get_final_hours(&report, 1) > 15.0), (vec![Executed; 3], is_delayed));
    }
}

#[test]
fn finalize_through_satellites_while_wan_is_partitioned() {
    let report =
        run_with_fault(FaultKind::WanPartition { sides: CENTERS.map(|center| vec![center]).into() }, 0.5, None);
    assert_eq!(list_statuses(&report), [Executed; 3]);
}

#[test]
fn resume_after_every_node_restarts_at_once() {
    let mut simulation = Simulation::new(&create_scenario(&COMMANDS, Vec::new()), &SimulationOptions::default());
    simulation.run_until(convert_hours(3.0).add_ms(4)).unwrap();
    for node in (1..=4).map(NodeId).chain(CENTERS) {
        simulation.restart_node(node, DiskState::Intact);
    }
    for center in CENTERS {
        simulation.restart_validators(center, &list_validators(1..=7), DiskState::Intact).unwrap();
    }
    assert_eq!(list_statuses(&simulation.finish_without_violation()), [Executed; 3]);
}

#[test]
fn report_lost_entries_if_every_validator_loses_its_disk() {
    let mut simulation = Simulation::new(&create_scenario(&COMMANDS, Vec::new()), &SimulationOptions::default());
    simulation.run_to_hour(0.1);
    simulation.restart_validators(CENTERS[0], &list_validators(1..=7), DiskState::Empty).unwrap();
    simulation.run_to_hour(0.2);
    assert!(simulation.create_report().violations.iter().any(|violation| violation.promise == Promise::P1));
}

#[test]
fn apply_known_settings_and_name_invalid_ones() {
    let mut options = SimulationOptions::default();
    for setting in ["block_window=7", "lock_rule=unlock", "fixed_timeout_ms=5000", "finality=two-phase"] {
        options.apply_setting(setting).unwrap();
    }
    let mut spec = FleetSpec::new(4, 1).with_witness_votes();
    (options.configure_fleet)(&mut spec);
    assert_eq!((spec.parameters.block_window, spec.parameters.lock_rule), (7, LockRule::Unlock));
    assert_eq!(spec.finality, FinalityMode::TwoPhase);
    assert_eq!(options.tuning.fixed_timeout_ms, Some(5000));
    for (setting, expected) in [
        ("block_window=many", "not a value of block_window"),
        ("colour=1", "colour"),
        ("x", "KEY=VALUE"),
        ("finality=fast", "`witness` or `two-phase`"),
    ] {
        assert!(options.apply_setting(setting).unwrap_err().to_string().contains(expected));
    }
}

fn assert_seeds_pass(seeds: std::ops::Range<u64>) {
    assert_seeds_pass_in_mode(seeds, FinalityMode::Witness);
}

fn assert_seeds_pass_in_mode(seeds: impl IntoIterator<Item = u64>, finality: FinalityMode) {
    let seeds = Vec::from_iter(seeds);
    let job_count = std::thread::available_parallelism().unwrap();
    let results = check_seeds(0..seeds.len() as u64, job_count, |index| check_seed(seeds[index as usize], finality));
    let mut failures = Vec::from_iter(seeds.iter().zip(results.values()));
    failures.retain(|(_, result)| result.verdict != SeedVerdict::Passed);
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn keep_promises_on_random_seeds() {
    assert_seeds_pass(0..24);
}

#[test]
fn keep_promises_with_faulty_endorsers_on_random_seeds() {
    assert_seeds_pass_in_mode((10_000..10_004).chain(100_000_000..100_000_016), FinalityMode::Endorsed);
}

/// Every third seed has all centers hacked, and makes one branch of a fork root-final before a dispute.
#[test]
fn keep_root_final_entries_of_a_disputed_tail_with_every_center_hacked() {
    // About a quarter of them reach a ruling on such a tail, and each change of the simulated traffic selects others.
    let reaches_ruling = |seed| {
        let result = check_seed(seed, FinalityMode::Endorsed);
        assert_eq!(result.verdict, SeedVerdict::Passed, "seed {seed}");
        ["observed: dispute RootFinalTail", "observed: dispute Ruling"]
            .iter()
            .all(|step| result.features.contains(*step))
    };
    assert!((101_000_001..101_000_100).step_by(3).any(reaches_ruling));
}

#[test]
fn keep_promises_with_two_phases_on_random_seeds() {
    assert_seeds_pass_in_mode(24..40, FinalityMode::TwoPhase);
}

#[test]
fn keep_promises_on_random_seeds_with_uploads() {
    for first_seed in [8_000_000, 9_000_000, 10_000_000] {
        assert_seeds_pass(first_seed..first_seed + 2);
    }
}

#[test]
fn run_at_most_one_member_of_each_group_on_random_seeds() {
    assert_seeds_pass(16_000_000..16_000_004);
}

#[test]
fn keep_promises_when_only_gateway_forges_time() {
    assert_seeds_pass(5352..5353);
}

#[test]
fn start_no_command_early_after_a_correction_that_only_uplinks_confirm() {
    assert_seeds_pass_in_mode([930_115], FinalityMode::Endorsed);
}

/// Over a third of the satellites are wiped while governance disables witness votes.
#[test]
fn resume_the_root_from_an_uncertified_committee_change() {
    assert_seeds_pass_in_mode([101_517_124, 55_632], FinalityMode::Endorsed);
}

#[test]
fn keep_promises_when_first_final_block_changes_committee() {
    assert_seeds_pass(701_482..701_483);
}

/// The clocks of the target and both neighbors jump by 274 days, while that of the only gateway is 69 minutes behind.
#[test]
fn keep_commands_when_every_time_source_is_wrong() {
    assert_seeds_pass(11_709..11_710);
}

#[test]
fn answer_reads_during_random_faults() {
    assert_seeds_pass_in_mode(1_000_009..1_000_011, FinalityMode::TwoPhase);
}

#[test]
fn apply_cancellations_despite_random_quotas_and_cut_passes() {
    assert_seeds_pass_in_mode(2_000_010..2_000_012, FinalityMode::TwoPhase);
}

#[test]
fn apply_cancellations_in_random_closings_over_crosslinks() {
    assert_seeds_pass_in_mode([2_000_008, 2_000_017], FinalityMode::TwoPhase);
}

#[test]
fn apply_cancellations_in_random_fading_passes() {
    assert_seeds_pass_in_mode([2_000_030, 2_000_047, 2_000_050], FinalityMode::TwoPhase);
}

#[test]
fn apply_cancellations_beyond_random_quotas() {
    assert_seeds_pass_in_mode([2_000_027, 2_000_049], FinalityMode::TwoPhase);
}

#[test]
fn apply_cancellations_of_randomly_destroyed_centers() {
    assert_seeds_pass_in_mode([2_000_009, 2_000_021], FinalityMode::TwoPhase);
}

#[test]
fn answer_random_reads_while_center_runs_from_old_disks() {
    assert_seeds_pass_in_mode([1_000_008, 1_000_016], FinalityMode::TwoPhase);
}

/// A gateway or the target knows of the root's ruling before the first pass that could deliver the routine command.
#[test]
fn start_no_routine_command_whose_receipt_a_fork_has_voided() {
    assert_seeds_pass_in_mode([578, 590], FinalityMode::Witness);
}

#[test]
fn keep_promises_to_clients_at_randomly_retired_centers() {
    assert_seeds_pass_in_mode([3_000_007, 3_000_025, 3_000_030], FinalityMode::TwoPhase);
}

#[test]
fn list_entries_of_retired_center_while_its_mirror_is_rebuilt() {
    assert_seeds_pass_in_mode([3_000_038], FinalityMode::TwoPhase);
}

#[test]
fn keep_log_of_retired_center_after_two_other_centers_are_destroyed() {
    assert_seeds_pass_in_mode([7_000_346, 7_000_359], FinalityMode::TwoPhase);
}

#[test]
fn fetch_log_of_destroyed_center_from_its_replaced_mirror() {
    assert_seeds_pass_in_mode([7_000_517], FinalityMode::TwoPhase);
}

#[test]
fn keep_two_copies_on_random_center_changes() {
    assert_seeds_pass_in_mode(3_000_003..3_000_004, FinalityMode::TwoPhase);
}

/// An operation lowers `block_window` during a backlog.
#[test]
fn resume_finality_after_outage_on_slow_uplinks() {
    assert_seeds_pass_in_mode(800_189..800_190, FinalityMode::TwoPhase);
}

/// To a validator whose host has stopped its clocks, the peers have logged an entry in no time. Here they do so within its
/// lease, and the simulator asks it for that submission.
#[test]
fn end_lease_during_pause_that_stops_the_clocks() {
    let options = SimulationOptions { heartbeat_interval_ms: Some(100), ..SimulationOptions::default() };
    let mut simulation = Simulation::new(&create_scenario(&[], Vec::new()), &options);
    simulation.log_note(CENTERS[0], Branch::First, "before the pause");
    // The simulator postpones the heartbeats of idle validators.
    for tag in 0..5 {
        simulation.submit_entry(CENTERS[0], Branch::First, Entry::OperatorAction { bytes: vec![tag] }).unwrap();
        simulation.run_until(simulation.get_time().add_ms(100)).unwrap();
    }
    simulation.isolate_validator(CENTERS[0], ValidatorId(7), 10_000).unwrap();
    simulation.log_note(CENTERS[0], Branch::First, "during the pause");
    assert_eq!(simulation.create_report().violations, []);
}

/// The satellite restarts during a rejoin that a lost vote began. The command is issued and cancelled while it is off.
/// See `journal/bug-restart-in-rejoin-makes-disk-old.md`.
#[test]
fn cancel_command_issued_after_the_start_that_found_a_lost_vote() {
    assert_seeds_pass_in_mode([4001340], FinalityMode::TwoPhase);
}

/// The log's center is destroyed, and one of its mirrors has just been rebuilt.
#[test]
fn list_every_control_entry_of_a_destroyed_center_while_its_mirror_is_rebuilt() {
    assert_seeds_pass_in_mode([7001372], FinalityMode::TwoPhase);
}

/// In the first two, over a third of the satellites are wiped while the committee changes. In the third, a witnessed proof
/// precedes the first final head, and in the fourth a fork once orphaned only an approval.
#[test]
fn keep_promises_on_fork_seeds_that_have_failed() {
    assert_seeds_pass_in_mode([100_001_947, 100_005_182, 100_002_550, 100_002_564], FinalityMode::Endorsed);
}

/// A final head abandons the block of the burn's proof (`journal/bug-abandoned-block-withholds-burn.md`).
#[test]
fn deliver_root_final_burn_whose_witnessed_block_is_abandoned() {
    assert_seeds_pass_in_mode([100_011_022], FinalityMode::Endorsed);
}

/// The closing of the command's epoch becomes final while the auditor reads its status.
#[test]
fn forecast_no_command_whose_epoch_closes_during_the_lookup() {
    assert_seeds_pass_in_mode([101_412_424], FinalityMode::Endorsed);
}

/// Every satellite is wiped, so only adopted locks refuse the base. See `journal/bug-readmission-halts-root.md`.
#[test]
fn resume_root_after_overriding_adopted_locks_at_a_committee_change() {
    assert_seeds_pass_in_mode([101_412_278], FinalityMode::Endorsed);
}

/// See `journal/bug-hidden-branch-command-is-not-sent.md`.
#[test]
#[ignore = "takes minutes"]
fn withhold_routine_command_of_hidden_branch_whose_validators_know_of_the_fork() {
    let run = orbital_simulator::RandomRun::generate(24_412_045, FinalityMode::Endorsed).simulate_run().unwrap();
    assert_eq!(run.result.verdict, SeedVerdict::Passed);
    let command = &run.report.commands[7];
    assert_eq!((command.status, command.accepted_s, command.outcome), (CommandStatus::Orphaned, None, None));
}
