//! How much of a center's logs the other centers hold, from their validators' own reports.

use orbital_protocol::ledger::{MirrorStatus, ValidatorStatus, list_mirror_centers};
use orbital_protocol::{LogId, NodeId, RootSnapshot};
use serde::Serialize;

/// Each figure is one that more validators of one center than can be faulty have reached.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct MirrorReport {
    /// The entries of the current epoch that the best mirror holds.
    pub mirrored_size: u64,
    /// How far the best mirror of the current epoch is behind, in wall time. `None` if no mirror reports.
    pub lag_ms: Option<u64>,
    /// In all epochs, the entries under a certified anchor that no other center holds.
    pub unmirrored_anchored_count: u64,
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
        let (current_log, mirror_centers) = (registry.get_current_log(center)?, list_mirror_centers(registry, center));
        if !registry.parameters.has_wan || mirror_centers.is_empty() {
            return None;
        }
        // Returns the largest value that an honest validator of `reporter` has reached.
        let find_vouched_value = |reporter: NodeId, get_value: &dyn Fn(&ValidatorStatus) -> Option<u64>| {
            let validators = registry.centers.get(&reporter)?.epochs.last()?;
            let own_statuses = statuses.iter().filter(|(center, _)| *center == reporter);
            let mut values: Vec<_> = own_statuses.filter_map(|(_, status)| get_value(status)).collect();
            values.sort_unstable();
            values.into_iter().nth_back(validators.members.len() - validators.get_quorum_size())
        };
        let find_best_value = |log: LogId, get_value: fn(&MirrorStatus) -> Option<u64>| {
            let get_value = |status: &ValidatorStatus| {
                get_value(status.mirrors.iter().find(|mirror| mirror.log == log && mirror.is_full_copy())?)
            };
            mirror_centers.iter().filter_map(|reporter| find_vouched_value(*reporter, &get_value)).max()
        };
        let get_mirrored_size = |log| find_best_value(log, |mirror| Some(mirror.size)).unwrap_or(0);
        let logs = head.state.chain.logs.iter().filter(|(log, _)| log.center == center);
        let unmirrored_counts = logs.map(|(log, state)| {
            let is_pending = |status: &ValidatorStatus| status.log == *log && state.status.is_active();
            let pending_size = find_vouched_value(center, &|status| is_pending(status).then_some(status.anchored_size));
            state.get_size().max(pending_size.unwrap_or(0)).saturating_sub(get_mirrored_size(*log))
        });
        Some(Self {
            mirrored_size: get_mirrored_size(current_log),
            lag_ms: find_best_value(current_log, |mirror| Some(u64::MAX - mirror.lag_ms?))
                .map(|value| u64::MAX - value),
            unmirrored_anchored_count: unmirrored_counts.fold(0, u64::saturating_add),
        })
    }
}
