//! The reasons for `orbital_validator_incomplete` that only the driver knows.

use crate::{disk_origin::DiskOrigin, node::Node};
use orbital_protocol::LogId;
use orbital_protocol::ledger::{MirrorStatus, ValidatorStatus};
use orbital_storage::LogReader;
use orbital_validator_proto::NodeView;
use std::sync::atomic::Ordering;

/// Lists each log as incomplete of which replaced validators may hold more, or whose archive may lack released records.
pub(crate) fn add_incomplete_logs(node: &Node, status: &mut ValidatorStatus) {
    let view = node.get_view();
    for (&log, copy) in &view.copies {
        let may_lack_released_records = copy.active_branch.reader.get_released_offset() > 0
            && !node.get_epoch(log).is_archive_complete.load(Ordering::Relaxed);
        if (may_lack_released_records || awaits_predecessors(node, &view, log))
            && status.mirrors.iter().all(|listed| listed.log != log || listed.is_full_copy())
        {
            status.mirrors.push(MirrorStatus { log, size: copy.get_matching_size(), lag_ms: None });
        }
    }
}

/// A disk that has once had all that the replaced validators hold awaits none of them.
fn awaits_predecessors(node: &Node, view: &NodeView<LogReader>, log: LogId) -> bool {
    let registry = &view.snapshot.state.registry;
    // The same validators can have run several epochs.
    let is_destroyed = |log: LogId| {
        let has_same_validators =
            |&epoch| registry.get_validators(LogId { epoch, ..log }) == registry.get_validators(log);
        node.config.destroyed_epochs.iter().any(has_same_validators)
    };
    node.disk_origin.get_origin() == (DiskOrigin::First { awaits_predecessors: true })
        && view.find_awaited_predecessors(log).is_some_and(|predecessor_log| !is_destroyed(predecessor_log))
}
