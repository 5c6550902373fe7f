//! The losing branches of a forked log are copied.

use crate::network::{Role, *};
use orbital_fixtures::MemoryLog;
use orbital_protocol::{ledger::MAX_BRANCH_COUNT, *};
use orbital_transfer::*;
use std::time::Duration;

const SETTLING_TIME: Duration = Duration::from_secs(120);

/// Returns a new disk in a center whose peers hold `winner`, which the root has anchored before it recorded a fork.
fn create_forked_network(winner_count: u64) -> (Network, MemoryLog) {
    let mut network = Network::new(Role::Successor);
    let prefix = network.extend_log(&MemoryLog::default(), winner_count.min(10), 0);
    let winner = network.extend_log(&prefix, winner_count.saturating_sub(10), 1);
    network.set_logs(1..=6, &winner);
    if winner_count > 0 {
        network.finalize_log(&winner);
    }
    finalize_fork_evidence(&mut network, &prefix);
    (network, prefix)
}

fn finalize_fork_evidence(network: &mut Network, prefix: &MemoryLog) {
    let [smaller, larger] = [2, 3].map(|tag| {
        let checkpoint = compute_checkpoint(&network.extend_log(prefix, 1, tag));
        CheckpointCertificate::Receipt(network.fleet.sign_receipt(checkpoint, 1..=5))
    });
    let evidence = ForkEvidence { smaller, larger, prefix: None };
    let fleet = &network.fleet;
    network.set_head(
        fleet.finalize_block(&network.head, |state| state.apply_evidence(&fleet.context, &evidence).unwrap()),
    );
}

#[test]
fn abandon_fetch_of_receipt_once_the_root_has_recorded_a_fork() {
    let mut network = Network::new(Role::Successor);
    let prefix = network.extend_log(&MemoryLog::default(), 10, 0);
    let [winner, loser] = [(5, 1), (20, 2)].map(|(count, tag)| network.extend_log(&prefix, count, tag));
    network.set_logs(1..=6, &loser);
    network.run_for(ROUND_TRIP * 3 / 2);
    assert!(network.chunk_request_count > 0 && network.local.log.get_size() == 0);
    network.set_logs(1..=6, &winner);
    network.finalize_log(&winner);
    finalize_fork_evidence(&mut network, &prefix);
    network.run_for(SETTLING_TIME);
    assert_eq!(network.fork_indexes, [0u64; 0], "the losing branch was appended after the ruling");
    assert_eq!(compute_checkpoint(&network.local.log), compute_checkpoint(&winner));
}

fn list_copied_trees(network: &Network) -> Vec<Checkpoint> {
    network.copied_branches.iter().map(compute_checkpoint).collect()
}

#[test]
fn copy_each_losing_branch_once_with_its_largest_receipt() {
    // The winner is empty, a prefix of both losers, or a third branch.
    for winner_count in [0, 10, 30] {
        let (mut network, prefix) = create_forked_network(winner_count);
        let losers = [network.extend_log(&prefix, LONG_SUBMISSION_COUNT, 2), network.extend_log(&prefix, 5, 3)];
        network.set_logs([1], &losers[0].copy_prefix(400));
        network.set_logs([2], &losers[0]);
        network.set_logs([3], &losers[1]);
        network.run_for(SETTLING_TIME);
        assert_eq!(list_copied_trees(&network), losers.each_ref().map(compute_checkpoint), "{winner_count}");
        assert!(list_records(&network.copied_branches[0]) == list_records(&losers[0]));
        for loser in &losers {
            assert!(network.orphaned_receipts.iter().any(|receipt| receipt.checkpoint == compute_checkpoint(loser)));
        }
        assert_eq!(network.local.log.get_size(), 4 * winner_count);
        // The fetch of the anchor may meet a source on another branch.
        let is_of_anchor = |fault: &SourceFault| matches!(fault, SourceFault::TreeMismatch { tree_size } if *tree_size == 4 * winner_count);
        assert!(network.faults.iter().all(|(_, fault)| is_of_anchor(fault)), "{:?}", network.faults);
    }
}

#[test]
fn copy_a_losing_branch_although_two_sources_withhold_longer_ones() {
    let (mut network, prefix) = create_forked_network(30);
    let loser = network.extend_log(&prefix, 5, 2);
    network.set_logs([3], &loser);
    for number in [1, 2] {
        network.set_logs([number], &network.extend_log(&prefix, 50, 10 + number));
    }
    network.filter = Box::new(|number, response| {
        (number > 2 || !matches!(response, LogResponse::Records(_))).then_some((Duration::ZERO, response))
    });
    network.run_for(SETTLING_TIME);
    assert_eq!(list_copied_trees(&network), [compute_checkpoint(&loser)]);
}

#[test]
fn catch_up_with_peers_only_with_their_losing_branch() {
    let (mut network, prefix) = create_forked_network(10);
    network.set_logs(1..=6, &network.extend_log(&prefix, LONG_SUBMISSION_COUNT, 2));
    let head = std::sync::Arc::new(network.head.clone());
    network.sources.values_mut().for_each(|source| source.matching_head = Some(head.clone()));
    while !network.replicator.has_caught_up_with_peers(&network.local.log) {
        network.run_for(ROUND_TRIP);
        assert!(network.now < SETTLING_TIME);
    }
    assert_eq!(network.copied_branches.len(), 1);
}

#[test]
fn copy_no_more_branches_than_are_served() {
    let (mut network, prefix) = create_forked_network(30);
    for tag in 2..22 {
        network.set_logs([1], &network.extend_log(&prefix, 1, tag));
        network.run_for(SETTLING_TIME);
    }
    assert_eq!(network.copied_branches.len(), MAX_BRANCH_COUNT - 1);
    assert!(network.replicator.has_uncopied_source(), "a branch beyond the limit is not reported");
}

#[test]
fn catch_up_with_peers_without_room_for_their_losing_branch_and_copy_it_later() {
    let (mut network, prefix) = create_forked_network(10);
    network.set_logs(1..=6, &network.extend_log(&prefix, 5, 2));
    network.has_room_for_branches = false;
    network.run_for(SETTLING_TIME);
    assert!(network.replicator.has_caught_up_with_peers(&network.local.log) && network.copied_branches.is_empty());
    assert!(network.replicator.may_lack_branch());
    network.has_room_for_branches = true;
    network.run_for(SETTLING_TIME);
    assert!(!network.replicator.may_lack_branch());
    assert_eq!(network.copied_branches.len(), 1);
}

/// Starts a mirror that was killed before it stored the receipt of its last 3 submissions. The sources have
/// `submission_count` others instead. Returns the mirror's branch and theirs.
fn start_mirror_without_receipt(submission_count: u64) -> (Network, [MemoryLog; 2]) {
    let mut network = Network::new(Role::Mirror);
    let prefix = network.extend_log(&MemoryLog::default(), 10, 0);
    let branches = [network.extend_log(&prefix, 3, 1), network.extend_log(&prefix, submission_count, 2)];
    network.replicator.set_stored_certificate_size(prefix.get_size());
    network.local.log = branches[0].clone();
    network.set_logs(1..=7, &branches[1]);
    (network, branches)
}

#[test]
fn follow_certified_branch_after_restart_with_other_branch_without_receipt() {
    for submission_count in [1, 3, 5] {
        let (mut network, [_, certified]) = start_mirror_without_receipt(submission_count);
        network.run_for(Duration::from_secs(2));
        assert_eq!(network.receipt.map(|receipt| receipt.checkpoint), Some(compute_checkpoint(&certified)));
        assert_eq!((network.fork_indexes, network.faults), (vec![40], vec![]));
    }
}

#[test]
fn keep_branch_whose_stored_receipt_covers_the_fork() {
    for submission_count in [1, 2, 5] {
        let (mut network, [_, other]) = start_mirror_without_receipt(submission_count);
        network.replicator.set_stored_certificate_size(44);
        network.run_for(SETTLING_TIME);
        assert!(network.fork_indexes.is_empty());
        assert_eq!(network.conflicting_receipts[0].checkpoint, compute_checkpoint(&other));
    }
}

#[test]
fn keep_records_without_receipt_below_an_anchor_that_no_source_offers() {
    let (mut network, [own, _]) = start_mirror_without_receipt(5);
    network.finalize_log(&network.extend_log(&own, 10, 1));
    network.run_for(SETTLING_TIME);
    assert!(network.fork_indexes.is_empty());
}

#[test]
fn return_to_anchored_branch_that_every_holder_has_detached() {
    for submission_count in [1, 5] {
        let (mut network, [anchored, _]) = start_mirror_without_receipt(submission_count);
        network.run_for(SETTLING_TIME);
        network.replicator.handle_orphaned_branches(vec![Box::new(anchored.clone())]);
        network.detached_log = anchored.clone();
        network.finalize_log(&anchored);
        network.run_for(SETTLING_TIME);
        assert_eq!(network.fork_indexes, [40, 40]);
        assert!(list_records(&network.local.log) == list_records(&anchored));
    }
}

#[test]
fn follow_a_witnessed_anchor_unless_it_contradicts_a_final_one() {
    for (submission_count, is_loser_final) in [(1, false), (5, false), (5, true)] {
        let (mut network, [own, witnessed]) = start_mirror_without_receipt(submission_count);
        network.replicator.set_stored_certificate_size(own.get_size());
        let anchor = network.fleet.sign_anchor(&witnessed, LOG, 0, 1..=5);
        if is_loser_final {
            network.finalize_log(&own);
        }
        network.replicator.handle_witnessed_anchor(network.now, &own, Some(&anchor.certificate));
        network.run_for(SETTLING_TIME);
        let expected = if is_loser_final { own } else { witnessed };
        assert_eq!(compute_checkpoint(&network.local.log), compute_checkpoint(&expected));
    }
}

#[test]
fn report_a_missing_side_of_a_fork_while_a_source_is_unreachable() {
    // The winner is the common prefix, or one side of the fork.
    for winner_count in [10, 30] {
        let (mut network, prefix) = create_forked_network(winner_count);
        if winner_count == 10 {
            network.set_logs([3], &network.extend_log(&prefix, 5, 3));
        }
        network.sources.retain(|number, _| *number > 2);
        network.run_for(SETTLING_TIME);
        assert!(network.replicator.may_lack_branch(), "{winner_count}");
        network.set_logs([1], &network.extend_log(&prefix, 5, 2));
        network.run_for(SETTLING_TIME);
        assert!(!network.replicator.may_lack_branch(), "{winner_count}");
    }
}

#[test]
fn report_a_source_that_may_hold_a_third_branch_until_it_is_copied() {
    let (mut network, prefix) = create_forked_network(30);
    network.set_logs([2], &network.extend_log(&prefix, 5, 2));
    let stop_holder = |network: &mut Network| {
        network.sources.remove(&1);
        network.run_for(SETTLING_TIME);
        network.replicator.has_uncopied_source()
    };
    assert!(stop_holder(&mut network));
    for has_room in [false, true] {
        network.has_room_for_branches = has_room;
        network.set_logs([1], &network.extend_log(&prefix, 5, 3));
        network.run_for(SETTLING_TIME);
        assert_eq!(stop_holder(&mut network), !has_room);
    }
    assert_eq!(network.copied_branches.len(), 2);
}

#[test]
fn copy_a_conflicting_branch_before_the_root_has_recorded_the_fork() {
    // The other branch is shorter or longer than the mirrored one, and then wins or loses.
    for (other_count, does_other_win) in [(5, false), (5, true), (LONG_SUBMISSION_COUNT, false), (50, true)] {
        let mut network = Network::new(Role::Mirror);
        let prefix = network.extend_log(&MemoryLog::default(), 10, 0);
        let [mirrored, other] = [(20, 1), (other_count, 2)].map(|(count, tag)| network.extend_log(&prefix, count, tag));
        network.set_logs(1..=7, &mirrored);
        network.run_for(Duration::from_secs(5));
        network.set_logs(6..=7, &other);
        network.run_for(Duration::from_secs(10));
        assert_eq!(list_copied_trees(&network), [compute_checkpoint(&other)], "{other_count}");
        assert!(network.orphaned_receipts.iter().any(|receipt| receipt.checkpoint == compute_checkpoint(&other)));

        let winner = network.extend_log(if does_other_win { &other } else { &mirrored }, 3, 3);
        network.set_logs(1..=7, &winner);
        network.finalize_log(&winner);
        network.run_for(SETTLING_TIME);
        assert_eq!(compute_checkpoint(&network.local.log), compute_checkpoint(&winner));
        assert_eq!(network.copied_branches.len(), 1);
    }
}
