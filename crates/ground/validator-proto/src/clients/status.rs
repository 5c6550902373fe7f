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
    let incomplete_epochs = (view.copies.values()).filter(|other| may_lack_entries(view, other)).map(|other| {
        MirrorStatus { log: other.log, size: limit_to_held_prefix(other, other.get_matching_size()), lag_ms: None }
    });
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

/// Returns whether another validator may hold acknowledged entries that `copy` lacks. The own epoch stands for the logs
/// that have no copy: those that are not open, and those of a head that the validator lacks.
fn may_lack_entries<Reader: BranchReader>(view: &NodeView<Reader>, copy: &EpochView<Reader>) -> bool {
    let own_log = view.get_own_epoch().log;
    let is_own_center = copy.log.center == own_log.center;
    if copy.log == own_log && (copy.own_id.is_none() || !view.has_opened_every_log()) {
        return true;
    }
    if is_own_center && copy.log > own_log {
        return false;
    }
    let is_active = copy.get_root_log().status.is_active();
    if copy.log == own_log && is_active {
        return !has_caught_up_in_consensus(copy);
    }
    let is_written_by_predecessors = is_active && is_own_center && copy.own_id.is_none();
    let has_stale_head = !copy.get_head().state.chain.logs.contains_key(&own_log);
    is_written_by_predecessors || has_stale_head || copy.is_incomplete() || copy.has_uncopied_source
}

/// Returns whether this process has once held all that a quorum of the log's validators reported, and holds every root-final entry.
fn has_caught_up_in_consensus<Reader: BranchReader>(copy: &EpochView<Reader>) -> bool {
    let reader = &copy.active_branch.reader;
    let is_confirmed = copy.consensus.is_some_and(|status| status.confirmed_at.is_some());
    is_confirmed && !reader.lacks_prefix() && reader.get_size() >= copy.prover.get_root_final_size()
}

fn describe_mirror<Reader: BranchReader>(copy: &EpochView<Reader>, clocks: Clocks) -> MirrorStatus {
    let matching_size = copy.get_matching_size();
    let anchor_size = copy.get_root_log().get_size();
    let certified_size = copy.active_branch.get_certified_size();
    // A copy that reaches the anchor's size without holding the anchor is on a branch that has lost.
    let has_lost = matching_size < anchor_size && anchor_size <= certified_size;
    MirrorStatus {
        log: copy.log,
        size: limit_to_held_prefix(copy, if has_lost { matching_size } else { matching_size.max(certified_size) }),
        lag_ms: Some(match copy.lag {
            CopyLag::Unknown => MirrorStatus::UNKNOWN_LAG_MS,
            CopyLag::Since(since) => measure_elapsed_ms(since, clocks),
            CopyLag::Complete => 0,
        }),
    }
}

/// A size in a status states that the copy has every entry below it.
fn limit_to_held_prefix<Reader: BranchReader>(copy: &EpochView<Reader>, size: u64) -> u64 {
    if copy.active_branch.reader.lacks_prefix() { 0 } else { size }
}

fn measure_elapsed_ms(since: Duration, clocks: Clocks) -> u64 {
    clocks.monotonic_time.saturating_sub(since).as_millis() as u64
}
