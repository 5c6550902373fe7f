//! The wait from a command's proof until it is on board.

use super::ideal_fleet::IdealFleet;
use super::*;
use orbital_contact_plan::Pass;
use orbital_planner::{OpenCommand, PlannerOptions};

fn create_fleet(seed: u16, phase_count: usize) -> IdealFleet {
    let (opportunities, baseline) = create_problem(seed);
    let options = PlannerOptions { moves_per_pass: 60, ..Default::default() };
    IdealFleet { phase_count, ..IdealFleet::new(&baseline, &opportunities, options) }
}

fn create_command(target: u16, logged_ms: u64) -> OpenCommand {
    let logged_at = MissionTime(logged_ms);
    let deadline = logged_at.add_ms(96 * HOUR_MS);
    OpenCommand { center: CENTER, target: NodeId(target), logged_at, deadline, progress: Default::default() }
}

/// Flies `fleet` until all `commands` are on board, and returns the times of their proofs and uplinks.
fn deliver_commands(fleet: &mut IdealFleet, commands: &[OpenCommand]) -> Vec<[MissionTime; 2]> {
    fleet.commands = commands.to_vec();
    while !fleet.commands.is_empty() && fleet.now.0 < DURATION_MS {
        fleet.run_until(fleet.now.add_ms(HOUR_MS));
    }
    let topology = fleet.create_topology();
    commands.iter().map(|command| fleet.compute_arrivals(&topology, command)).collect()
}

#[test]
fn shorten_second_legs_for_the_phases_that_commands_have() {
    let commands = Vec::from_iter((1..=8).map(|target| create_command(target, u64::from(target) * 2 * HOUR_MS)));
    let sum_legs_ms = |arrivals: &[[MissionTime; 2]]| -> u64 {
        arrivals.iter().map(|[proof, on_board]| on_board.get_ms_since(*proof)).sum()
    };
    for phase_count in [1, 2] {
        let mut totals_ms = [0; 2];
        for seed in [1, 2] {
            let mut fleet = create_fleet(seed, phase_count);
            let topology = fleet.create_topology();
            let planned = Vec::from_iter(commands.iter().map(|command| fleet.compute_arrivals(&topology, command)));
            totals_ms[0] += sum_legs_ms(&planned);
            totals_ms[1] += sum_legs_ms(&deliver_commands(&mut fleet, &commands));
        }
        assert!(3 * totals_ms[1] < 2 * totals_ms[0], "phase_count {phase_count}: {totals_ms:?}");
    }
}

#[test]
fn book_uplink_again_after_proof_has_missed_the_first() {
    let command = [create_command(3, HOUR_MS)];
    let [_, first_uplink] = deliver_commands(&mut create_fleet(1, 1), &command)[0];
    let mut fleet = create_fleet(1, 1);
    // No other satellite votes from the submission until after that uplink.
    let silence = command[0].logged_at.add_ms(HOUR_MS)..first_uplink;
    fleet.is_failing = Box::new(move |pass| silence.contains(&pass.start) && !pass.has_node(NodeId(3)));
    let [proof, on_board] = deliver_commands(&mut fleet, &command)[0];
    let later =
        fleet.opportunities.list_passes().into_iter().filter(|pass| pass.has_node(NodeId(3)) && pass.start > proof);
    assert!(proof > first_uplink, "{proof} and {first_uplink}");
    assert!(later.take(4).any(|pass| on_board <= pass.start), "{proof} and {on_board}");
}

#[test]
fn deliver_new_command_by_its_offered_uplinks() {
    for (target, phase_count) in [(1, 1), (4, 1), (7, 1), (10, 1), (2, 2), (5, 2)] {
        let mut fleet = create_fleet(1, phase_count);
        fleet.run_until(MissionTime(2 * HOUR_MS));
        let offered = fleet.offers.iter().filter(|offer| offer.booking.pass.satellite.0 == target && !offer.is_urgent);
        let offered: Vec<Pass> = offered.map(|offer| offer.booking.pass).collect();
        let [proof, on_board] = deliver_commands(&mut fleet, &[create_command(target, 2 * HOUR_MS)])[0];
        let uplink = offered.iter().find(|pass| pass.start > proof).expect("an offer follows the proof");
        assert!(on_board <= uplink.start, "target {target} has it at {on_board}, and was offered {uplink}");
    }
}

#[test]
fn meet_deadlines_of_storm_on_skewed_targets() {
    let mut fleet = create_fleet(5, 1);
    let create_burn = |index: u64| {
        // A hundred burns for one satellite are due first, and the others are for every satellite in turn.
        let target = if index < 100 { 1 } else { 1 + (index % 16) as u16 };
        let command = create_command(target, HOUR_MS + index * 10_000);
        OpenCommand { deadline: command.logged_at.add_ms(6 * HOUR_MS), ..command }
    };
    let commands = Vec::from_iter((0..200).map(create_burn));
    let count_late = |arrivals: Vec<[MissionTime; 2]>| {
        arrivals.iter().zip(&commands).filter(|([_, on_board], command)| *on_board > command.deadline).count()
    };
    let topology = fleet.create_topology();
    assert!(count_late(commands.iter().map(|command| fleet.compute_arrivals(&topology, command)).collect()) > 0);
    assert_eq!(count_late(deliver_commands(&mut fleet, &commands)), 0);
}

#[test]
fn prove_commands_of_a_target_that_is_down_as_soon_as_those_of_others() {
    let sum_waits_ms = |is_known: bool| -> u64 {
        let sum_seed = |seed| {
            let mut fleet = create_fleet(seed, 1);
            fleet.is_failing = Box::new(|pass| pass.has_node(NodeId(3)));
            let other_commands = (0..12).map(|index| create_command(4 + index % 8, (12 + u64::from(index)) * HOUR_MS));
            let commands = Vec::from_iter((12..24).map(|hour| create_command(3, hour * HOUR_MS + HOUR_MS / 2)));
            fleet.commands = other_commands.chain(commands.iter().filter(|_| is_known).cloned()).collect();
            fleet.run_until(MissionTime(30 * HOUR_MS));
            let topology = fleet.create_topology();
            let waits_ms = commands
                .iter()
                .map(|command| fleet.compute_arrivals(&topology, command)[0].get_ms_since(command.logged_at));
            waits_ms.sum::<u64>()
        };
        sum_seed(1) + sum_seed(2)
    };
    let [known_ms, unknown_ms] = [true, false].map(sum_waits_ms);
    assert!(100 * known_ms < 97 * unknown_ms, "{known_ms} ms, and {unknown_ms} ms if the planner does not know them");
}
