//! The summary of the validators' reports about their mirrors.

use crate::mock::*;
use orbital_client::{MirrorReport, MirrorStatus, ValidatorStatus};
use orbital_protocol::NodeId;

#[test]
fn count_only_full_copies_that_three_validators_report() {
    let summarize_copies = |copies: &[(u64, Option<u64>)]| {
        let create_copy_status = |&(size, lag_ms)| {
            let mirrors = vec![MirrorStatus { log: LOG, size, lag_ms }];
            ValidatorStatus { mirrors, ..create_status(NodeId(1002)) }
        };
        let own_statuses =
            [500, 500, 500, u64::MAX].map(|anchored_size| ValidatorStatus { anchored_size, ..create_status(CENTER) });
        let statuses: Vec<_> = copies.iter().map(create_copy_status).chain(own_statuses).collect();
        let statuses: Vec<_> = statuses.iter().map(|status| (status.log.center, status)).collect();
        MirrorReport::summarize_statuses(&FLEET.genesis.create_snapshot(), CENTER, &statuses).unwrap()
    };
    let (overstated, control_only) = ((900, Some(0)), (900, None));
    let expected = MirrorReport { mirrored_size: 0, lag_ms: None, unmirrored_anchored_count: 500 };
    assert_eq!(summarize_copies(&[overstated, overstated, control_only]), expected);
    let expected = MirrorReport { mirrored_size: 400, lag_ms: Some(7_000), unmirrored_anchored_count: 100 };
    assert_eq!(summarize_copies(&[overstated, overstated, (400, Some(7_000)), (100, Some(9_000))]), expected);
}
