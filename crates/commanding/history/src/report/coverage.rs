//! Which logs can have entries about a command that its report lacks.

use crate::CommandReport;
use orbital_protocol::*;
use std::collections::BTreeMap;

/// No root block has a time. If no later epoch dates the end of a log, the operation that ended it counts as final this
/// long after it was logged.
pub(crate) const MAX_PENDING_PERIOD_MS: u64 = 2 * 86_400_000;

#[derive(Clone, Debug, Default)]
pub(crate) struct LogCoverage {
    /// The logs that had ended before the order was created.
    pub earlier_logs: Vec<LogId>,
    /// The centers of which only `earlier_logs` cannot be read.
    pub closed_centers: Vec<NodeId>,
    /// The centers of which the catalog has evicted an entry that is not older than the order.
    pub evicted_centers: Vec<NodeId>,
    /// Whether it would end at its last start time, and a center may yet commit an entry that is dated by then.
    pub awaits_watermark: bool,
}

impl LogCoverage {
    /// `start_times` has, for some logs, a time at which that log was open. `lost_logs` are in order.
    pub fn new(
        registries: &RegistryHistory,
        start_times: &BTreeMap<LogId, MissionTime>,
        lost_logs: &[LogId],
        created_at: MissionTime,
    ) -> Self {
        let centers = registries.get_head_registry().centers.iter();
        let logs = centers
            .flat_map(|(&center, record)| (0..record.epochs.len() as u32).map(move |epoch| LogId { center, epoch }));
        let has_ended =
            |log: &LogId| find_end_bound(registries, start_times, *log).is_some_and(|end| end <= created_at);
        let earlier_logs = Vec::from_iter(logs.filter(has_ended));
        let mut closed_centers = list_closed_centers(registries, created_at);
        for logs in lost_logs.chunk_by(|left, right| left.center == right.center) {
            if logs.iter().all(|log| earlier_logs.contains(log)) {
                closed_centers.push(logs[0].center);
            }
        }
        Self { earlier_logs, closed_centers, ..Self::default() }
    }

    /// Returns whether a log has ended without its closing entry since the order was created. Its entries above the
    /// anchor may be lost, and nothing shows whether there were any.
    pub fn has_lost_tail(&self, state: &RootState) -> bool {
        state
            .chain
            .logs
            .iter()
            .any(|(log, log_state)| may_have_lost_tail(log_state) && !self.earlier_logs.contains(log))
    }
}

/// Returns whether the root has closed a log without its closing entry.
pub fn may_have_lost_tail(state: &LogState) -> bool {
    !state.status.is_active() && !state.certificate.as_ref().is_some_and(|anchor| anchor.statement.is_closing)
}

impl CommandReport {
    /// Sets [`Self::unread_centers`] to those of `centers` that can have logged something about the command.
    pub fn set_unread_centers(&mut self, centers: &[NodeId]) {
        self.unread_centers = self.select_unread_centers(centers);
    }

    /// Returns whether `log` is known to have ended before the order was created.
    pub fn is_newer_than_log(&self, log: LogId) -> bool {
        self.coverage.earlier_logs.contains(&log)
    }

    /// Returns when the order was created. No entry about the command is older.
    pub fn get_creation_time(&self) -> MissionTime {
        self.command.order.extensions.issued_at.map_or(self.issued_at, |time| time.min(self.issued_at))
    }

    pub(crate) fn select_unread_centers(&self, centers: &[NodeId]) -> Vec<NodeId> {
        let open_centers = centers.iter().filter(|center| !self.coverage.closed_centers.contains(center));
        let mut centers = Vec::from_iter(open_centers.chain(&self.coverage.evicted_centers).copied());
        centers.sort_unstable();
        centers.dedup();
        centers
    }

    /// Returns whether `centers` has any but that of `location`.
    pub(crate) fn has_other_center(&self, centers: &[NodeId]) -> bool {
        centers.iter().any(|center| *center != self.location.log.center)
    }
}

/// Returns a time by which `log` had ended. The entry of the operation that ends it is no such time, since that operation
/// is pending for hours. Any entry of a later epoch is.
fn find_end_bound(
    registries: &RegistryHistory,
    start_times: &BTreeMap<LogId, MissionTime>,
    log: LogId,
) -> Option<MissionTime> {
    let later_logs = LogId { epoch: log.epoch + 1, ..log }..=LogId { epoch: u32::MAX, ..log };
    if let Some(time) = start_times.range(later_logs).map(|(_, time)| *time).min() {
        return Some(time);
    }
    let has_successor = |registry: &Registry| registry.get_current_log(log.center) > Some(log);
    let is_replaced = |version: &&RegistryVersion| has_successor(&version.registry);
    let closes_log = |version: &&RegistryVersion| {
        let operation = version.operation.as_ref().map(|logged| &logged.governance.operation);
        operation.is_some_and(|operation| operation.actions.contains(&GovernanceAction::CloseEpoch { log }))
    };
    let versions = registries.get_versions();
    let replacement = has_successor(registries.get_head_registry()).then(|| versions.iter().find(is_replaced));
    let last_steps = replacement.flatten().into_iter().chain(versions.iter().find(closes_log));
    let logged_at = last_steps.map(|version| version.earliest_time).max().filter(|time| *time > MissionTime::ZERO)?;
    Some(logged_at.add_ms(MAX_PENDING_PERIOD_MS))
}

/// Lists the centers whose logs are known to have been closed before `time`. No root block has a time, but without a WAN
/// a retirement that opens no epoch is drafted only once the root has closed them.
fn list_closed_centers(registries: &RegistryHistory, time: MissionTime) -> Vec<NodeId> {
    let was_closed = |id: &NodeId| {
        registries.get_versions().windows(2).take_while(|pair| pair[1].earliest_time < time).any(|pair| {
            let centers = pair[0].registry.centers.get(id).zip(pair[1].registry.centers.get(id));
            !pair[0].registry.parameters.has_wan
                && centers.is_some_and(|(before, after)| {
                    !before.is_retired() && after.is_retired() && before.epochs.len() == after.epochs.len()
                })
        })
    };
    let head_registry = registries.get_head_registry();
    head_registry.centers.keys().copied().filter(|id| head_registry.is_center_retired(*id) && was_closed(id)).collect()
}
