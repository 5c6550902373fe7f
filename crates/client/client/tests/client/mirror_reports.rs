//! The summary of the validators' reports about their mirrors.

use crate::mock::*;
use orbital_client::{MirrorReport, MirrorStatus, ValidatorStatus};
use orbital_protocol::NodeId;

/// Each pair is a size and a lag. `own_report` is what the center's validators know of their mirror.
fn summarize_copies(copies: &[(u64, Option<u64>)], own_report: (u64, Option<u64>)) -> MirrorReport {
    let create_copy_status = |center, (size, lag_ms)| ValidatorStatus {
        mirrors: vec![MirrorStatus { log: LOG, size, lag_ms }],
        ..create_status(center)
    };
    let own_statuses = [500, 500, 500, u64::MAX]
        .map(|anchored_size| ValidatorStatus { anchored_size, ..create_copy_status(CENTER, own_report) });
    let statuses: Vec<_> =
        copies.iter().map(|copy| create_copy_status(NodeId(1002), *copy)).chain(own_statuses).collect();
    let statuses: Vec<_> = statuses.iter().map(|status| (status.log.center, status)).collect();
    MirrorReport::summarize_statuses(&FLEET.genesis.create_snapshot(), CENTER, &statuses).unwrap()
}

#[test]
fn count_only_full_copies_that_three_validators_report() {
    let overstated = (900, Some(0));
    let control_only = (900, None);
    let unknown =
        MirrorReport { mirrored_size: None, lag_ms: None, unmirrored_anchored_count: 500, anchor_wait_ms: Some(0) };
    assert_eq!(summarize_copies(&[overstated, overstated, control_only], (0, Some(0))), unknown);
    let expected =
        MirrorReport { mirrored_size: Some(400), lag_ms: Some(7_000), unmirrored_anchored_count: 100, ..unknown };
    let copies = [overstated, overstated, (400, Some(7_000)), (100, Some(9_000))];
    assert_eq!(summarize_copies(&copies, (0, Some(0))), expected);
}

#[test]
fn report_no_lag_for_a_mirror_that_has_not_caught_up_since_its_start() {
    let report = summarize_copies(&[(100, Some(MirrorStatus::UNKNOWN_LAG_MS)); 7], (100, Some(0)));
    assert_eq!((report.mirrored_size, report.lag_ms), (Some(100), None));
}

#[test]
fn count_as_mirrored_what_a_stopped_mirror_has_confirmed() {
    assert_eq!(summarize_copies(&[], (500, Some(0))).unmirrored_anchored_count, 0);
    let report = summarize_copies(&[], (300, Some(20_000)));
    assert_eq!((report.unmirrored_anchored_count, report.anchor_wait_ms), (200, Some(20_000)));
}
