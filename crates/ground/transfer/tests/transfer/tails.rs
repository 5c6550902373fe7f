//! Whether a copy reports the acknowledged entries above the anchor that it lacks.

use crate::network::{Role, *};
use orbital_fixtures::MemoryLog;
use orbital_protocol::*;
use orbital_transfer::*;
use std::time::Duration;

const SETTLING_TIME: Duration = Duration::from_secs(60);

fn close_epoch(network: &mut Network) {
    let validators = network.fleet.fleet.create_validator_set(LogId { epoch: 1, ..LOG }, 7);
    network.finalize_action(GovernanceAction::ReplaceValidators { center: LOG.center, validators });
    network.finalize_action(GovernanceAction::CloseEpoch { log: LOG });
}

fn check_report_until_copied(network: &mut Network, log: &MemoryLog) {
    let deadline = network.now + SETTLING_TIME;
    while network.replicator.may_lack_tail() {
        assert!(network.now < deadline, "may_lack_tail is still true at size {}", network.local.log.get_size());
        network.run_for(ROUND_TRIP / 2);
    }
    assert_eq!(network.local.log.get_size(), log.get_size());
}

#[test]
fn report_tail_of_closed_log_until_it_is_copied() {
    let mut network = Network::new(Role::Successor);
    network.run_for(SETTLING_TIME);
    let log = network.extend_log(&MemoryLog::default(), LONG_SUBMISSION_COUNT, 0);
    network.set_logs([6], &log);
    close_epoch(&mut network);
    check_report_until_copied(&mut network, &log);
}

#[test]
fn report_offered_tail_after_its_source_has_failed() {
    let mut network = Network::new(Role::Successor);
    let log = network.extend_log(&MemoryLog::default(), LONG_SUBMISSION_COUNT, 0);
    network.set_logs([6], &log);
    close_epoch(&mut network);
    network.run_for(ROUND_TRIP);
    network.sources.remove(&6);
    network.run_for(SETTLING_TIME);
    network.set_logs([6], &log);
    assert!(network.replicator.may_lack_tail());
    check_report_until_copied(&mut network, &log);
}

#[test]
fn report_tail_until_connected_source_has_answered() {
    let mut network = Network::new(Role::Successor);
    close_epoch(&mut network);
    network.sources.remove(&6);
    network.run_for(SETTLING_TIME);
    assert!(!network.replicator.may_lack_tail());
    network.replicator.handle_source_connected(SourceId { center: LOG.center, number: ValidatorId(6) });
    network.run_for(SETTLING_TIME);
    let log = network.extend_log(&MemoryLog::default(), 3, 0);
    network.set_logs([6], &log);
    check_report_until_copied(&mut network, &log);
    network.sources.remove(&6);
    network.run_for(SETTLING_TIME);
    assert!(!network.replicator.may_lack_tail());
}

#[test]
fn report_backlog_of_new_mirror_but_not_its_later_lag() {
    let mut network = Network::new(Role::Mirror);
    let mut log = network.extend_log(&MemoryLog::default(), LONG_SUBMISSION_COUNT, 0);
    network.set_logs(1..=7, &log);
    check_report_until_copied(&mut network, &log);
    for _ in 0..20 {
        log = network.extend_log(&log, 1, 0);
        network.set_logs(1..=7, &log);
        network.run_for(ROUND_TRIP / 2);
        assert!(!network.replicator.may_lack_tail());
    }
}
