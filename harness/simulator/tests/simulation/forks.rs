//! A center whose validators certify two branches.

use super::*;
use EntryStatus::{Contested, GroundFinal, Orphaned, RootFinal};
use orbital_simulator::ForkOptions;

const CENTER: NodeId = CENTERS[2];
const LOG: LogId = LogId { center: CENTER, epoch: 0 };
/// Shortly after an anchor.
const FORK_HOURS: f64 = 4.02;
const OTHER_COMMANDS: [(f64, NodeId, u16); 2] = [(4.1, CENTERS[0], 1), (6.0, CENTERS[1], 2)];

fn create_fork_scenario(faulty_count: u8, end_hours: Option<f64>, commands: &[(f64, NodeId, u16)]) -> Scenario {
    let kind = FaultKind::CenterFork { nodes: vec![CENTER], validators: list_validators(1..=faulty_count) };
    create_scenario(commands, vec![create_fault(kind, FORK_HOURS, end_hours)])
}

fn start_simulation(scenario: &Scenario, fork: ForkOptions) -> Simulation {
    Simulation::new(scenario, &SimulationOptions { fork, ..SimulationOptions::default() })
}

/// For 5 hours the honest validators stay apart, and only `branch` reaches a gateway.
fn hide_other_branch(branch: Branch) -> ForkOptions {
    let gateways = [Branch::First, Branch::Second].map(|other| (other != branch).then(Vec::new));
    ForkOptions { partition_ms: Some(5 * 3_600_000), gateways, ..ForkOptions::default() }
}

fn log_on_both_branches(simulation: &mut Simulation) -> [EntryKey; 2] {
    simulation.run_to_hour(FORK_HOURS + 0.01);
    [(Branch::First, "first"), (Branch::Second, "second")]
        .map(|(branch, text)| simulation.log_note(CENTER, branch, text))
}

#[test]
fn convict_only_faulty_validators_and_resume_under_new_set() {
    for faulty_count in 3..=7 {
        let scenario = create_fork_scenario(faulty_count, Some(12.0), &[(20.0, CENTER, 1)]);
        let mut simulation = start_simulation(&scenario, ForkOptions::default());
        let branches = log_on_both_branches(&mut simulation);
        let report = simulation.finish_without_violation();

        let [fork] = &report.forks[..] else { panic!("{faulty_count} faulty validators gave {:?}", report.forks) };
        assert!(fork.culprits.len() >= 3 && fork.culprits.iter().all(|culprit| culprit.0 <= faulty_count), "{fork:?}");
        assert!(fork.detected_s < fork.resolved_s && fork.orphaned_count > 0, "{fork:?}");
        let statuses = branches.map(|key| simulation.read_status(key).unwrap());
        assert!(
            statuses.contains(&Orphaned) && statuses.iter().all(|status| [Orphaned, RootFinal].contains(status)),
            "{statuses:?}"
        );
        assert_eq!(simulation.get_client_head(CENTER).state.registry.get_current_log(CENTER).unwrap().epoch, 1);
        assert_eq!(list_statuses(&report), [CommandStatus::Executed]);
    }
}

#[test]
fn orphan_both_branches_if_evidence_precedes_next_anchor() {
    let options = ForkOptions { partition_ms: Some(120_000), ..ForkOptions::default() };
    let mut simulation = start_simulation(&create_fork_scenario(3, None, &[(5.0, CENTER, 1)]), options);
    simulation.run_to_hour(3.0);
    let earlier = simulation.log_note(CENTER, Branch::First, "before the fork");
    let branches = log_on_both_branches(&mut simulation);
    assert_eq!(branches.map(|key| simulation.read_status(key)), [Some(GroundFinal); 2]);

    simulation.run_to_hour(FORK_HOURS + 0.1);
    for key in branches {
        let statuses: Vec<_> =
            simulation.read_entry(key).into_iter().flatten().map(|proof| proof.verdict.get_status()).collect();
        assert_eq!(
            statuses.iter().filter(|&&status| status == Contested).count(),
            2,
            "both honest validators of the branch"
        );
    }
    let report = simulation.finish_without_violation();
    assert_eq!(branches.map(|key| simulation.read_status(key)), [Some(Orphaned); 2]);
    assert_eq!(simulation.read_status(earlier), Some(RootFinal));
    assert_eq!(list_statuses(&report), [CommandStatus::Refused]);
}

#[test]
fn keep_anchored_branch_and_never_execute_burn_of_other() {
    for winner in [Branch::First, Branch::Second] {
        // Commands with an even index go to the first branch.
        let scenario = create_fork_scenario(3, None, &[(4.1, CENTER, 1), (4.1, CENTER, 2)]);
        let mut simulation = start_simulation(&scenario, hide_other_branch(winner));
        let mut branches = log_on_both_branches(&mut simulation);
        let report = simulation.finish_without_violation();
        let mut statuses = list_statuses(&report);
        if winner == Branch::Second {
            branches.reverse();
            statuses.reverse();
        }
        assert_eq!(branches.map(|key| simulation.read_status(key)), [Some(RootFinal), Some(Orphaned)]);
        assert_eq!(statuses, [CommandStatus::Executed, CommandStatus::Orphaned]);
        assert_eq!(report.forks[0].culprits, list_validators(1..=3));
    }
}

#[test]
fn rule_once_if_branches_reach_different_satellites() {
    // The two gateways have no WAN between them, so only satellites can compare what they hear.
    let mut scenario = create_fork_scenario(3, None, &[(4.1, CENTER, 1), (4.1, CENTER, 2)]);
    scenario.faults.push(create_fault(
        FaultKind::WanPartition { sides: vec![vec![CENTERS[0]], vec![CENTERS[1]]] },
        0.0,
        None,
    ));
    scenario.faults.push(create_fault(FaultKind::StationByzantine { nodes: vec![CENTER] }, 0.0, None));
    let gateways = [Some(vec![CENTERS[0]]), Some(vec![CENTERS[1]])];
    let mut simulation =
        start_simulation(&scenario, ForkOptions { partition_ms: None, gateways, ..ForkOptions::default() });
    let branches = log_on_both_branches(&mut simulation);
    let report = simulation.finish_without_violation();
    assert!(report.forks[0].resolved_s.is_some());
    assert!(branches.iter().any(|&key| simulation.read_status(key) == Some(Orphaned)));
    assert!(report.count_commands(CommandStatus::Orphaned) >= 1);
}

#[test]
fn detect_branch_that_only_client_has_seen() {
    let mut simulation = start_simulation(&create_fork_scenario(5, None, &[]), hide_other_branch(Branch::First));
    let [_, hidden] = log_on_both_branches(&mut simulation);
    simulation.run_to_hour(6.0);
    simulation.log_note(CENTER, Branch::First, "makes the first branch the longer one");
    assert!(simulation.create_report().forks.is_empty());

    simulation.show_receipt(LOG, Branch::Second).unwrap();
    let report = simulation.finish_without_violation();
    assert_eq!(report.forks[0].culprits, list_validators(1..=report.forks[0].culprits.len() as u8));
    assert!(report.forks[0].detected_s.unwrap() < 6.1 * 3600.0 && report.forks[0].resolved_s.is_some());
    assert_eq!(simulation.read_status(hidden), Some(Orphaned));
}

#[test]
fn read_withheld_winner_as_unavailable_and_start_new_epoch_without_it() {
    // With 6 faulty validators the only honest one is on the first branch.
    let options = ForkOptions { is_data_withheld: true, ..hide_other_branch(Branch::Second) };
    let mut simulation = start_simulation(&create_fork_scenario(6, Some(12.0), &[(20.0, CENTER, 1)]), options);
    let [loser, _] = log_on_both_branches(&mut simulation);
    let report = simulation.finish_without_violation();
    assert_eq!(simulation.read_entry(loser).pop(), Some(Err(ledger::Refusal::Unavailable)));
    assert_eq!(list_statuses(&report), [CommandStatus::Executed]);
}

#[test]
fn leave_other_centers_undisturbed() {
    let with_fork = run_without_violation(&create_fork_scenario(3, None, &OTHER_COMMANDS));
    let without_fork = run_without_violation(&create_scenario(&OTHER_COMMANDS, Vec::new()));
    assert_eq!((with_fork.forks.len(), with_fork.view_change_count), (1, 0));
    for (disturbed, undisturbed) in with_fork.commands.iter().zip(&without_fork.commands) {
        let delay_s = disturbed.root_final_s.unwrap() - undisturbed.root_final_s.unwrap();
        assert!(delay_s < 60.0, "command {} is delayed by {delay_s} s", disturbed.index);
    }
}

#[test]
fn never_fork_with_two_faulty_validators() {
    let mut simulation = start_simulation(&create_scenario(&[(2.0, CENTER, 1)], Vec::new()), ForkOptions::default());
    simulation.run_to_hour(1.0);
    simulation.add_validator_twins(CENTER, &list_validators([1, 2])).unwrap();
    for branch in [Branch::First, Branch::Second] {
        simulation.submit_entry(CENTER, branch, Entry::OperatorAction { bytes: vec![branch as u8] }).unwrap();
    }
    let report = simulation.finish_without_violation();
    assert_eq!((list_statuses(&report), report.forks.len()), (vec![CommandStatus::Executed], 0));
}

#[test]
fn refuse_forbidden_approvals_and_report_what_ran() {
    // The forbidden burn beside command 0 is overdue, that beside 2 is a campaign's step, and that beside 4 is orphaned.
    let commands = [OTHER_COMMANDS.repeat(2), vec![(FORK_HOURS + 0.01, CENTER, 3)]].concat();
    let mut scenario = create_fork_scenario(3, Some(12.0), &commands);
    scenario.commands[0].execute_time = Some(convert_hours(10.0));
    // An approved burn would be anchored at once, and the forbidden one with it.
    scenario.commands[4].kind = CommandKind::Routine;
    let mut options = SimulationOptions { has_command_reviews: true, ..SimulationOptions::default() };
    options.fork.partition_ms = Some(120_000);
    let report = Simulation::new(&scenario, &options).finish_without_violation();
    assert_eq!(list_statuses(&report)[..4], [CommandStatus::Executed; 4]);
    assert_eq!(report.commands[4].root_final_s, None);
}

#[test]
fn log_entry_of_client_that_twins_of_the_leader_have_cut_off() {
    let mut simulation = start_simulation(&create_scenario(&[], Vec::new()), ForkOptions::default());
    simulation.run_to_hour(1.0);
    simulation.add_validator_twins(CENTER, &list_validators(1..=2)).unwrap();
    let entry = Entry::OperatorAction { bytes: b"rival".into() };
    simulation.submit_entry(CENTER, Branch::Second, entry.clone()).unwrap();
    simulation.log_note(CENTER, Branch::First, "the same key and sequence number");
    simulation.run_to_hour(4.0);
    let verifier = simulation.get_keys().create_verifier();
    let keys = simulation.get_observer().list_entries();
    let proofs = keys.into_iter().filter_map(|key| simulation.read_entry(key).into_iter().flatten().next());
    assert_eq!(proofs.filter(|proof| proof.verify(&verifier).unwrap().leaf.entry == entry).count(), 1);
}

/// The first center is down when the outcome is logged, and the observer disregards the log of a Byzantine one.
#[test]
fn find_root_final_outcome_in_log_whose_validators_all_fork_later() {
    let faults = vec![
        create_fault(
            FaultKind::ValidatorDown { nodes: vec![CENTERS[0]], validators: list_validators(1..=6) },
            0.5,
            Some(10.0),
        ),
        create_fault(
            FaultKind::CenterFork { nodes: vec![CENTER], validators: list_validators(1..=7) },
            20.0,
            Some(21.0),
        ),
        create_fault(
            FaultKind::CenterByzantine { nodes: vec![CENTERS[1]], strategy: CenterStrategy::Hide },
            25.0,
            Some(25.5),
        ),
    ];
    let mut simulation =
        Simulation::new(&create_scenario(&[(1.0, CENTERS[1], 1)], faults), &SimulationOptions::default());
    assert!(simulation.finish_without_violation().commands[0].outcome_logged_s.is_some());
}

#[test]
fn expect_routine_command_of_hidden_branch_to_start_only_after_the_partition() {
    // The command with index 1 is logged on the second branch.
    let mut scenario = create_fork_scenario(3, None, &[(4.1, CENTER, 1), (4.1, CENTER, 2)]);
    scenario.commands.iter_mut().for_each(|command| command.kind = CommandKind::Routine);
    let mut simulation = start_simulation(&scenario, hide_other_branch(Branch::First));
    let report = simulation.finish_without_violation();
    let partition_end_s = Some((FORK_HOURS + 5.0) * 3600.0);
    assert!(report.commands[0].executed_s < partition_end_s && partition_end_s < report.commands[1].executed_s);
    let missed_starts = [0, 1].map(|index| simulation.get_observer().find_missed_start(index, simulation.get_time()));
    assert_eq!(missed_starts, [None; 2]);
}

#[test]
fn repeat_command_whose_epoch_is_replaced_while_twins_and_an_isolation_leave_no_quorum() {
    let scenario = create_scenario(&[(4.5, CENTER, 1)], Vec::new());
    let mut simulation =
        start_simulation(&scenario, ForkOptions { partition_ms: Some(60_000), ..ForkOptions::default() });
    simulation.run_to_hour(FORK_HOURS);
    simulation.isolate_validator(CENTER, ValidatorId(4), 20 * 3_600_000).unwrap();
    simulation.add_validator_twins(CENTER, &list_validators([3, 6])).unwrap();
    simulation.run_to_hour(4.6);
    let validators = simulation.get_keys().fleet.create_validator_set(LogId { epoch: 1, ..LOG }, VALIDATOR_COUNT);
    let actions = vec![GovernanceAction::ReplaceValidators { center: CENTER, validators }];
    simulation.submit_governance(CENTERS[0], actions).unwrap();
    assert_eq!(list_statuses(&simulation.finish_without_violation()), [CommandStatus::Executed]);
}
