//! The rule for what no tree covers.

use crate::network::{Role, *};
use orbital_fixtures::{FillerLog, MemoryLog};
use orbital_merkle::CompactRange;
use orbital_protocol::*;
use orbital_transfer::*;
use std::time::Duration;

const SETTLING_TIME: Duration = Duration::from_secs(60);

/// Returns a log whose client is revoked. Validators 1 and 2 replace one signature in each chunk.
fn create_revoked_log(network: &mut Network) -> MemoryLog {
    network.filter = alter_chunks(|chunk| chunk.records[0].signed.signature.0[0] ^= 1);
    let log = network.extend_log(&MemoryLog::default(), LONG_SUBMISSION_COUNT, 0);
    network.finalize_action(GovernanceAction::RevokePrincipal { id: CLIENT });
    log
}

#[test]
fn repair_records_of_a_revoked_key_only_from_three_identical_copies() {
    let mut network = Network::new(Role::Member);
    let log = create_revoked_log(&mut network);
    network.local.log = log.clone();
    network.sources.clear();
    network.set_logs(1..=4, &log);
    network.replicator.handle_damage(network.now, CompactRange::default(), compute_checkpoint(&log));
    network.run_for(SETTLING_TIME);
    assert!(network.repairs.is_empty());
    network.set_logs([5], &log);
    network.run_for(SETTLING_TIME);
    assert!(network.repairs == [list_records(&log)]);
}

fn assert_catch_up(network: &mut Network, log: &MemoryLog) {
    network.set_logs(1..=2, log);
    network.replicator.handle_catch_up_target(network.now, 0, Some(compute_checkpoint(log)));
    network.run_for(SETTLING_TIME);
    assert_eq!(network.local.log.get_size(), 0);
    network.set_logs(3..=6, log);
    network.run_for(SETTLING_TIME);
    assert!(list_records(&network.local.log) == list_records(log));
}

#[test]
fn catch_up_with_the_original_signatures_of_a_revoked_key() {
    let mut network = Network::new(Role::Member);
    let log = create_revoked_log(&mut network);
    assert_catch_up(&mut network, &log);
}

#[test]
fn catch_up_despite_altered_and_truncated_chunks() {
    for is_truncated in [false, true] {
        let mut network = Network::new(Role::Member);
        let log = network.extend_log(&MemoryLog::default(), LONG_SUBMISSION_COUNT, 0);
        let fleet = network.fleet.clone();
        let source_log = log.clone();
        network.filter = alter_chunks(move |chunk| {
            chunk.records.truncate(1);
            let mut submission = chunk.records[0].signed.submission.clone();
            match is_truncated {
                // These three leaves are a true prefix of the log.
                true => submission.entries.truncate(3),
                false => submission.entries[0] = Entry::OperatorAction { bytes: Vec::new() },
            }
            // The client's key signs the altered record, so that only the tree can expose it.
            chunk.records[0].signed =
                submission.sign(&fleet.context, &*fleet.create_signer(KeyOwner::Principal(CLIENT)));
            chunk.successor = source_log.read_leaf(chunk.get_end_index()).ok();
            chunk.suffix = CompactRange::read(&source_log, chunk.get_end_index() + 1, chunk.request.tree_size).unwrap();
        });
        assert_catch_up(&mut network, &log);
    }
}

#[test]
fn mirror_the_original_signatures_of_a_revoked_key() {
    let mut network = Network::new(Role::Mirror);
    let log = create_revoked_log(&mut network);
    network.set_logs(1..=2, &log);
    network.run_for(SETTLING_TIME);
    assert_eq!(network.local.log.get_size(), 0);
    network.set_logs(3..=7, &log);
    network.run_for(SETTLING_TIME);
    assert!(list_records(&network.local.log) == list_records(&log));
}

#[test]
fn accept_the_last_copy_of_a_closed_epoch_only_once_a_quorum_lacks_it() {
    let mut network = Network::new(Role::Successor);
    let log = create_revoked_log(&mut network);
    network.finalize_log(&log);
    network.finalize_action(GovernanceAction::CloseEpoch { log: LOG });
    network.sources.retain(|number, _| *number <= 3);
    network.set_logs([6], &log);
    network.run_for(SETTLING_TIME);
    assert_eq!(network.local.log.get_size(), 0);
    network.set_logs([4], &MemoryLog::default());
    network.run_for(SETTLING_TIME);
    assert!(list_records(&network.local.log) == list_records(&log));
}

#[test]
fn accept_no_last_copy_while_another_center_is_unreachable() {
    let mut network = Network::new(Role::Successor);
    let other_sources = (1..=7).map(|number| SourceId { center: NodeId(1002), number: ValidatorId(number) });
    network.replicator.handle_sources(other_sources);
    let log = create_revoked_log(&mut network);
    network.finalize_log(&log);
    network.finalize_action(GovernanceAction::CloseEpoch { log: LOG });
    network.set_logs([1], &log);
    network.run_for(SETTLING_TIME);
    assert_eq!(network.local.log.get_size(), 0);
    network.set_logs([1], &MemoryLog::default());
    network.set_logs([6], &log);
    network.is_other_center_reachable = true;
    network.run_for(SETTLING_TIME);
    assert!(list_records(&network.local.log) == list_records(&log));
}

#[test]
fn refuse_an_invalid_signature_from_every_source_while_no_key_has_changed() {
    let mut network = Network::new(Role::Mirror);
    network.set_logs(1..=7, &network.extend_log(&MemoryLog::default(), 3, 0));
    let mut alter_response = alter_chunks(|chunk| chunk.records[0].signed.signature.0[0] ^= 1);
    network.filter = Box::new(move |_, response| alter_response(1, response));
    network.run_for(SETTLING_TIME);
    assert_eq!(network.local.log.get_size(), 0);
    assert!(network.faults.contains(&(7, SourceFault::ForgedSignature)));
}

#[test]
fn keep_the_whole_submission_in_which_an_anchor_ends() {
    let mut network = Network::new(Role::Mirror);
    let log = network.extend_log(&MemoryLog::default(), 2, 0);
    let mut anchored = FillerLog::default();
    (0..2).for_each(|index| _ = anchored.append_leaf(log.read_leaf(index).unwrap()));
    network.set_logs(1..=7, &log);
    network.finalize_log(&anchored);
    // The client signs a version that ends with the anchor, to which the later entries could never be appended.
    let context = network.fleet.context.clone();
    let signer = network.fleet.create_signer(KeyOwner::Principal(CLIENT));
    network.filter = alter_chunks(move |chunk| {
        let mut submission = chunk.records[0].signed.submission.clone();
        submission.entries.truncate(2);
        chunk.records[0].signed = submission.sign(&context, &*signer);
    });
    network.run_for(SETTLING_TIME);
    assert!(list_records(&network.local.log) == list_records(&log));
}
