//! Copies from centers other than the log's own.

use crate::network::{Role, *};
use orbital_fixtures::MemoryLog;
use orbital_protocol::*;
use orbital_transfer::*;
use std::time::Duration;

const SETTLING_TIME: Duration = Duration::from_secs(60);
const THIRD_CENTER: NodeId = NodeId(1003);

/// Returns a root-final log of a closed epoch whose client is revoked, so that each chunk needs three equal copies.
fn create_closed_log(network: &mut Network) -> MemoryLog {
    let log = network.extend_log(&MemoryLog::default(), LONG_SUBMISSION_COUNT, 0);
    network.finalize_log(&log);
    network.finalize_action(GovernanceAction::RevokePrincipal { id: CLIENT });
    let validators = network.fleet.fleet.create_validator_set(LogId { epoch: 1, ..LOG }, 7);
    network.finalize_action(GovernanceAction::ReplaceValidators { center: LOG.center, validators });
    network.finalize_action(GovernanceAction::CloseEpoch { log: LOG });
    log
}

fn retire_third_center(network: &mut Network) {
    let actions = network.head.state.registry.create_retirement_actions(&*network.fleet.context.scheme, THIRD_CENTER);
    actions.unwrap().into_iter().for_each(|action| network.finalize_action(action));
}

#[test]
fn mirror_from_a_third_center_only_while_the_origin_is_down() {
    let mut network = Network::new(Role::Mirror);
    let log = network.extend_log(&MemoryLog::default(), 3, 0);
    let longer_log = network.extend_log(&log, 3, 0);
    network.set_logs(1..=7, &log);
    network.add_remote_center(THIRD_CENTER, &longer_log);
    network.sources.retain(|number, _| *number <= 3);
    network.run_for(SETTLING_TIME);
    assert!(list_records(&network.local.log) == list_records(&log));
    network.sources.retain(|number, _| *number <= 2);
    network.run_for(SETTLING_TIME);
    assert!(list_records(&network.local.log) == list_records(&longer_log));
}

#[test]
fn mirror_a_closed_log_that_only_a_retired_center_holds() {
    let mut network = Network::new(Role::Mirror);
    let log = create_closed_log(&mut network);
    retire_third_center(&mut network);
    network.sources.clear();
    network.add_remote_center(THIRD_CENTER, &log);
    network.run_for(SETTLING_TIME);
    assert!(list_records(&network.local.log) == list_records(&log));
}

#[test]
fn accept_the_last_copy_of_a_closed_log_without_an_answer_from_a_retired_center() {
    let mut network = Network::new(Role::Successor);
    let log = create_closed_log(&mut network);
    retire_third_center(&mut network);
    let removed_sources = (1..=7).map(|number| SourceId { center: THIRD_CENTER, number: ValidatorId(number) });
    network.replicator.handle_sources(removed_sources);
    network.set_logs([6], &log);
    network.run_for(SETTLING_TIME);
    assert!(list_records(&network.local.log) == list_records(&log));
}

#[test]
fn limit_anchors_to_the_second_mirror_while_the_first_is_down() {
    let mut network = Network::new(Role::Member);
    let log = network.extend_log(&MemoryLog::default(), 6, 0);
    network.local.log = log.clone();
    network
        .replicator
        .handle_sources((1..=7).map(|number| SourceId { center: NodeId(1002), number: ValidatorId(number) }));
    network.add_remote_center(THIRD_CENTER, &MemoryLog::default());
    network.replicator.start_mirror_survey(network.now);
    network.replicator.handle_due_anchor(network.now, log.get_size());
    for submission_count in 1..=6 {
        let copy = log.copy_prefix(4 * submission_count);
        network.add_remote_center(THIRD_CENTER, &copy);
        network.run_for(STALL_TIMEOUT / 2);
        assert_eq!(
            network.replicator.compute_mirror_progress(network.now).unwrap().anchor_limit,
            Some(copy.get_size())
        );
    }
}
