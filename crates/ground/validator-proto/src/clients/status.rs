//! A validator's own account of its state.

use crate::{BranchReader, Clocks, EpochView, NodeView, view::CopyLag};
use orbital_protocol::{
    EpochStatus, ValidatorId,
    ledger::{MirrorStatus, ValidatorStatus},
};
use std::time::Duration;

/// Describes the newest epoch that this validator is a member of, or else the newest one.
pub(super) fn get_status<Reader: BranchReader>(view: &NodeView<Reader>, clocks: Clocks) -> ValidatorStatus {
    let epoch = view.get_own_epoch();
    let prover = &epoch.prover;
    let root_log = epoch.get_root_log();
    let full_copies = view.copies.values().filter(|copy| copy.log.center != view.config.center);
    let control_copies = view
        .control_stores
        .iter()
        .filter(|(log, _)| !view.copies.contains_key(log))
        .map(|(&log, store)| MirrorStatus { log, size: store.get_complete_size(), lag_ms: None });
    let own_mirror = epoch.mirror_progress.map(|progress| MirrorStatus {
        log: epoch.log,
        size: progress.confirmed_size,
        lag_ms: Some(progress.unconfirmed_since.map_or(0, |since| measure_elapsed_ms(since, clocks))),
    });
    let has_ended = |other: &EpochView<Reader>| match other.log.center == view.config.center {
        true => other.log < epoch.log,
        false => !other.get_root_log().status.is_active(),
    };
    let incomplete_epochs = (view.copies.values())
        .filter(|other| match has_ended(other) {
            true => other.is_incomplete() || other.has_uncopied_source,
            // The log of a destroyed center stays open until governance closes it.
            false => other.is_incomplete() && other.log.center != view.config.center,
        })
        .map(|other| MirrorStatus { log: other.log, size: other.get_matching_size(), lag_ms: None });
    ValidatorStatus {
        log: epoch.log,
        validator: epoch.own_id.unwrap_or(view.config.number),
        is_ready: epoch.has_lease(clocks.lease_time) && prover.is_acknowledging() && !epoch.is_disk_full,
        view: epoch.consensus.map_or(0, |status| status.view),
        leader: epoch.consensus.and_then(|status| status.leader).unwrap_or(ValidatorId(0)),
        size: epoch.active_branch.reader.get_size(),
        root_final_size: prover.get_root_final_size(),
        root_height: epoch.get_head().head.header.height,
        scrub_error_count: 0,
        anchored_size: epoch.anchored_size,
        is_forked: prover.get_knowledge().evidence.is_some() || matches!(root_log.status, EpochStatus::Forked { .. }),
        available_disk_bytes: None,
        mirrors: full_copies
            .map(|copy| describe_mirror(copy, clocks))
            .chain(control_copies)
            .chain(own_mirror)
            .chain(incomplete_epochs)
            .collect(),
    }
}

fn describe_mirror<Reader: BranchReader>(copy: &EpochView<Reader>, clocks: Clocks) -> MirrorStatus {
    let matching_size = copy.get_matching_size();
    let anchor_size = copy.get_root_log().get_size();
    let certified_size = copy.active_branch.get_certified_size();
    // A copy that reaches the anchor's size without holding the anchor is on a branch that has lost.
    let has_lost = matching_size < anchor_size && anchor_size <= certified_size;
    MirrorStatus {
        log: copy.log,
        size: if has_lost { matching_size } else { matching_size.max(certified_size) },
        lag_ms: Some(match copy.lag {
            CopyLag::Unknown => MirrorStatus::UNKNOWN_LAG_MS,
            CopyLag::Since(since) => measure_elapsed_ms(since, clocks),
            CopyLag::Complete => 0,
        }),
    }
}

fn measure_elapsed_ms(since: Duration, clocks: Clocks) -> u64 {
    clocks.monotonic_time.saturating_sub(since).as_millis() as u64
}
