//! How much of a center's logs the other centers hold, from their validators' own reports.

use orbital_protocol::ledger::{MirrorStatus, ValidatorStatus, list_mirror_centers};
use orbital_protocol::{LogId, LogState, NodeId, Registry, RootSnapshot};
use serde::Serialize;

/// Each figure is one that more validators of one center than can be faulty have reached.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct MirrorReport {
    /// The entries of the current epoch that the best mirror holds. `None` if no mirror reports.
    pub mirrored_size: Option<u64>,
    /// How far the best mirror of the current epoch is behind, in wall time. `None` also if it has not caught up since
    /// its start.
    pub lag_ms: Option<u64>,
    /// In all epochs, the entries under a certified anchor that no other center is known to hold. If no mirror reports,
    /// it uses the size that one has confirmed to the center since its validators started.
    pub unmirrored_anchored_count: u64,
    /// For how long the mirrors have lacked an anchor that is due, in wall time, by the center's own validators.
    pub anchor_wait_ms: Option<u64>,
}

impl MirrorReport {
    /// `statuses` has the validators' answers with the center that was asked. Returns `None` for a fleet that has no
    /// mirrors, because it has no WAN or one center.
    pub fn summarize_statuses(
        head: &RootSnapshot,
        center: NodeId,
        statuses: &[(NodeId, &ValidatorStatus)],
    ) -> Option<Self> {
        let registry = &head.state.registry;
        let current_log = registry.get_current_log(center)?;
        let mirror_centers = list_mirror_centers(registry, center);
        if !registry.parameters.has_wan || mirror_centers.is_empty() {
            return None;
        }
        let find_copy_value = |reporter: NodeId, log: LogId, get_value: fn(&MirrorStatus) -> Option<u64>| {
            find_vouched_value(registry, statuses, reporter, |status| {
                get_value(status.mirrors.iter().find(|mirror| mirror.log == log && mirror.is_full_copy())?)
            })
        };
        let find_best_value = |log, get_value| {
            mirror_centers.iter().filter_map(|reporter| find_copy_value(*reporter, log, get_value)).max()
        };
        let find_mirrored_size = |log| find_best_value(log, |mirror| Some(mirror.size));
        let count_unmirrored_entries = |(&log, state): (&LogId, &LogState)| {
            let is_pending = |status: &ValidatorStatus| status.log == log && state.status.is_active();
            let pending_size = find_vouched_value(registry, statuses, center, |status| {
                is_pending(status).then_some(status.anchored_size)
            });
            let confirmed_size = find_copy_value(center, log, |mirror| (mirror.size > 0).then_some(mirror.size));
            let anchored_size = state.get_size().max(pending_size.unwrap_or(0));
            anchored_size.saturating_sub(find_mirrored_size(log).or(confirmed_size).unwrap_or(0))
        };
        let logs = head.state.chain.logs.iter().filter(|(log, _)| log.center == center);
        // The complement makes the smallest lag the largest value.
        let lag_ms = find_best_value(current_log, |mirror| Some(!mirror.lag_ms?)).map(|complement| !complement);
        Some(Self {
            mirrored_size: find_mirrored_size(current_log),
            lag_ms: lag_ms.filter(|lag_ms| *lag_ms != MirrorStatus::UNKNOWN_LAG_MS),
            unmirrored_anchored_count: logs.map(count_unmirrored_entries).fold(0, u64::saturating_add),
            anchor_wait_ms: find_copy_value(center, current_log, |mirror| mirror.lag_ms),
        })
    }
}

/// Returns the largest value that an honest validator of `reporter` has reached.
pub(crate) fn find_vouched_value(
    registry: &Registry,
    statuses: &[(NodeId, &ValidatorStatus)],
    reporter: NodeId,
    get_value: impl Fn(&ValidatorStatus) -> Option<u64>,
) -> Option<u64> {
    let validators = registry.centers.get(&reporter)?.epochs.last()?;
    let own_statuses = statuses.iter().filter(|(center, _)| *center == reporter);
    let mut values: Vec<_> = own_statuses.filter_map(|(_, status)| get_value(status)).collect();
    values.sort_unstable();
    values.into_iter().nth_back(validators.members.len() - validators.get_quorum_size())
}
