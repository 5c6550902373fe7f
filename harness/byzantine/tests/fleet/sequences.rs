//! Timed sequences: a gate with hundreds of their commands, its records on disk, and the proofs of their outcomes.

use crate::fleet::*;
use orbital_protocol::{OutcomeKind::*, *};
use orbital_relay::{RecordName, Records};
use orbital_satellite::take_vote_record;

const TARGET: NodeId = NodeId(3);

/// Issues commands that are due from 2 hours on, one in each `interval_ms`. Each follows the one before it.
fn issue_upload(fleet: &mut VirtualFleet, command_count: u64, interval_ms: u64) -> Vec<CommandOrder> {
    let mut orders = Vec::<CommandOrder>::new();
    for index in 0..command_count {
        let execute_at = Some(fleet.now.add_ms(2 * HOUR_MS + index * interval_ms));
        let predecessor = orders.last().map(CommandOrder::compute_id);
        orders.push(CommandOrder { execute_at, predecessor, ..fleet.create_order(TARGET, HOUSEKEEPING_APID) });
    }
    let (operator, registry) = (BOTH_OPERATORS[0], &fleet.ground.head.state.registry);
    let signer = fleet.keys.create_signer(KeyOwner::Principal(operator));
    let commands = SignedCommand::sign_orders(&fleet.keys.context, registry, operator, &*signer, &orders);
    fleet.ground.release_commands(fleet.now, commands);
    orders
}

fn list_executed_ids(fleet: &VirtualFleet) -> Vec<CommandId> {
    fleet.flight.executions.iter().map(|execution| execution.command).collect()
}

fn list_ids(orders: &[CommandOrder]) -> Vec<CommandId> {
    orders.iter().map(CommandOrder::compute_id).collect()
}

#[test]
fn execute_1000_commands_of_one_pass_once_across_a_restart_and_keep_the_vote_record_small() {
    let mut fleet = VirtualFleet::start();
    let orders = issue_upload(&mut fleet, 1000, 5_000);
    fleet.run_for(HOUR_MS + HOUR_MS / 2);
    assert_eq!(fleet.ground.list_outcomes(TARGET, orders[999].compute_id()), [Accepted]);
    CENTERS.into_iter().chain([1, 2, 4].map(NodeId)).for_each(|node| fleet.stop_node(node));
    fleet.run_for(HOUR_MS + 1000);
    fleet.start_node(TARGET);
    assert!(fleet.disks[&TARGET][&RecordName::Votes].encode_value().len() < 200_000);
    fleet.run_for(HOUR_MS);
    assert_eq!(list_executed_ids(&fleet), list_ids(&orders));
    CENTERS.into_iter().for_each(|node| fleet.start_node(node));
    fleet.wait_for_outcome(TARGET, orders[999].compute_id(), Executed);
}

#[test]
fn end_the_successors_of_a_cancelled_command_and_execute_the_others() {
    let mut fleet = VirtualFleet::start();
    let orders = issue_upload(&mut fleet, 20, 600_000);
    fleet.wait_for_outcome(TARGET, orders[19].compute_id(), Accepted);
    fleet.submit_order(&orders[10].create_cancellation([0; 16]));
    fleet.wait_for_outcome(TARGET, orders[19].compute_id(), PredecessorFailed);
    let outcomes = [9, 10, 19].map(|index| fleet.ground.list_outcomes(TARGET, orders[index].compute_id()));
    assert_eq!(outcomes, [[Accepted, Executed], [Accepted, Cancelled], [Accepted, PredecessorFailed]]);
}

#[test]
fn hold_commands_and_repeat_none_after_the_loss_of_the_base_records() {
    let mut fleet = VirtualFleet::start();
    let orders = issue_upload(&mut fleet, 200, 60_000);
    fleet.run_for(3 * HOUR_MS + 1000);
    fleet.stop_node(TARGET);
    let disk = fleet.disks.get_mut(&TARGET).unwrap();
    let bases = [RecordName::EvenGateBase, RecordName::OddGateBase].map(|name| disk.remove(&name));
    assert!(bases[0].is_some());
    fleet.start_node(TARGET);
    fleet.wait_for_outcome(TARGET, orders[199].compute_id(), Held);
    assert_eq!(list_executed_ids(&fleet), list_ids(&orders[..61]));
}

#[test]
fn release_batches_on_proofs_after_their_period() {
    let mut fleet = VirtualFleet::start();
    let orders = issue_upload(&mut fleet, 20, 600_000);
    let count_kept_outcomes = |fleet: &VirtualFleet| {
        let (.., chain) = take_vote_record(fleet.now, &mut Records::from(&fleet.disks[&TARGET])).unwrap();
        chain.list_unproven_links().map(|link| link.list_outcomes().len()).sum::<usize>()
    };
    fleet.run_for(12 * HOUR_MS);
    assert_eq!(count_kept_outcomes(&fleet), 2 * orders.len());
    fleet.run_until(24, |fleet| count_kept_outcomes(fleet) == 0);
}
