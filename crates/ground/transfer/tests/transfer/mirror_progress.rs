//! What a validator learns about the mirror of its own log.

use crate::network::{Role, *};
use orbital_fixtures::MemoryLog;
use orbital_protocol::*;
use orbital_transfer::*;
use std::{sync::Arc, time::Duration};

const MAX: Option<u64> = Some(u64::MAX);

fn create_network() -> Network {
    let mut network = Network::new(Role::Member);
    network.is_other_center_reachable = true;
    network
        .replicator
        .handle_sources((1..=7).map(|number| SourceId { center: NodeId(1002), number: ValidatorId(number) }));
    network.replicator.start_mirror_survey(network.now);
    network
}

/// A validator without a size is silent.
fn report_sizes(network: &mut Network, sizes: [Option<u64>; 7], duration: Duration) -> MirrorProgress {
    network.filter = Box::new(move |number, _| {
        let summary = sizes[usize::from(number) - 1].map(|size| LogSummary { size, ..LogSummary::default() });
        Some((Duration::ZERO, LogResponse::Summary(summary?)))
    });
    network.run_for(duration);
    network.replicator.compute_mirror_progress(network.now).unwrap()
}

#[test]
fn limit_anchors_to_honest_copies_for_as_long_as_they_grow() {
    for [first, second] in [[MAX; 2], [None; 2], [Some(0); 2], [Some(500), Some(250)]] {
        let mut network = create_network();
        network.replicator.handle_due_anchor(network.now, 1_000);
        for step in 1..=20 {
            let sizes = [first, second, Some(700 + step), Some(600 + step), Some(300 + step), Some(step), Some(step)];
            let progress = report_sizes(&mut network, sizes, STALL_TIMEOUT / 2);
            assert!((step..=300 + step).contains(&progress.anchor_limit.unwrap()), "{progress:?}");
            assert!(progress.confirmed_size <= 700 + step && progress.unconfirmed_since == Some(Duration::ZERO));
        }
        let full = Some(1_000);
        let progress = report_sizes(&mut network, [first, second, full, full, full, full, full], 2 * STALL_TIMEOUT);
        assert_eq!(progress, MirrorProgress { confirmed_size: 1_000, anchor_limit: full, unconfirmed_since: None });
    }
}

#[test]
fn wait_once_for_a_dead_mirror_and_again_after_it_returns() {
    let mut network = create_network();
    network.replicator.handle_due_anchor(network.now, 1_000);
    for step in 1..=16 {
        let progress =
            report_sizes(&mut network, [Some(step), Some(step), None, None, None, None, None], Duration::from_secs(1));
        assert_eq!(progress.anchor_limit, (network.now < STALL_TIMEOUT).then_some(0));
    }
    network.replicator.handle_due_anchor(network.now, 2_000);
    let expected = MirrorProgress { confirmed_size: 0, anchor_limit: None, unconfirmed_since: Some(Duration::ZERO) };
    assert_eq!(report_sizes(&mut network, [None; 7], Duration::ZERO), expected);
    assert_eq!(report_sizes(&mut network, [Some(100); 7], STALL_TIMEOUT).anchor_limit, Some(100));
}

#[test]
fn confirm_a_mirrored_anchor_in_one_round_trip_and_then_stop_polling() {
    let mut network = create_network();
    report_sizes(&mut network, [Some(0); 7], Duration::from_secs(60));
    network.replicator.handle_due_anchor(network.now, 1_000);
    assert_eq!(report_sizes(&mut network, [Some(1_500); 7], ROUND_TRIP).anchor_limit, Some(1_500));
    assert_eq!((network.request_count, network.replicator.get_deadline()), (14, None));
}

#[test]
fn finish_the_survey_despite_silent_mirrors_and_report_only_valid_receipts() {
    let mut network = create_network();
    let checkpoint = compute_checkpoint(&network.extend_log(&MemoryLog::default(), 3, 0));
    let fleet = network.fleet.clone();
    network.filter = Box::new(move |number, _| {
        let receipt = Some(Arc::new(fleet.sign_receipt(checkpoint, 1..=number)));
        let summary = LogSummary { size: checkpoint.size, matching_size: 0, receipt };
        (number <= 5).then_some((Duration::ZERO, LogResponse::Summary(summary)))
    });
    network.run_for(SURVEY_TIMEOUT / 2);
    assert!(!network.replicator.is_mirror_survey_finished(network.now));
    network.run_for(SURVEY_TIMEOUT / 2);
    assert!(network.replicator.is_mirror_survey_finished(network.now));
    assert_eq!(network.conflicting_receipts, [Arc::new(network.fleet.sign_receipt(checkpoint, 1..=5))]);
}

#[test]
fn report_a_mirror_on_a_shorter_branch_and_count_none_of_its_entries() {
    let mut network = create_network();
    let common = network.extend_log(&MemoryLog::default(), 2, 0);
    let first_branch = network.extend_log(&common, 3, 1);
    network.local.log = network.extend_log(&common, 4, 2);
    network.add_remote_center(NodeId(1002), &first_branch);
    network.replicator.handle_due_anchor(network.now, first_branch.get_size());
    network.run_for(STALL_TIMEOUT / 2);
    let checkpoint = network.conflicting_receipts.first().map(|receipt| receipt.checkpoint);
    assert_eq!(checkpoint, Some(compute_checkpoint(&first_branch)));
    assert_eq!(network.replicator.compute_mirror_progress(network.now).unwrap().anchor_limit, Some(0));
}
