//! How many centers hold an entry, from their validators' own reports.

use crate::Client;
use crate::mirror_report::find_vouched_value;
use futures::future::join_all;
use orbital_protocol::ledger::ValidatorStatus;
use orbital_protocol::{EntryStatus, LogId, NodeId, Registry, VerifiedEntry};

/// Counts the centers that hold `entry` in a full copy of its log. `statuses` has each answer with the center that was asked.
///
/// It is a lower bound: a center counts once an honest validator of it must have reported the entry, and the one that has
/// supplied `entry` always does. Returns `None` for an entry that may be on another branch than the reported ones.
pub fn count_holding_centers(
    registry: &Registry,
    statuses: &[(NodeId, &ValidatorStatus)],
    entry: &VerifiedEntry,
) -> Option<usize> {
    if !matches!(entry.status, EntryStatus::GroundFinal | EntryStatus::RootFinal) {
        return None;
    }
    let holds_entry = |center: &NodeId| {
        find_vouched_value(registry, statuses, *center, |status| find_held_size(status, entry.log))
            .is_some_and(|size| entry.index < size)
    };
    Some(registry.list_active_centers().filter(holds_entry).count().max(1))
}

fn find_held_size(status: &ValidatorStatus, log: LogId) -> Option<u64> {
    let mut copies = status.mirrors.iter().filter(|copy| copy.log == log);
    if log.center != status.log.center {
        return Some(copies.find(|copy| copy.is_full_copy())?.size);
    }
    if log == status.log {
        // It is listed without a lag while it may be incomplete.
        let size = copies.find(|copy| !copy.is_full_copy()).map_or(status.size, |copy| copy.size);
        return (!status.is_forked).then_some(size);
    }
    // Only an earlier epoch that may be incomplete is listed.
    (log < status.log).then(|| copies.next().map_or(u64::MAX, |copy| copy.size))
}

impl Client {
    /// Asks every validator for its status, and returns [`count_holding_centers`].
    pub async fn fetch_holding_center_count(&self, entry: &VerifiedEntry) -> Option<usize> {
        let head = self.get_session().get_head();
        let registry = &head.state.registry;
        let fetch_statuses = |center| async move {
            let answers = self.get_validator_statuses(center, self.get_timeouts().failover * 20).await;
            answers.into_iter().flatten().filter_map(move |(_, status)| Some((center, status.ok()?)))
        };
        let answers =
            Vec::from_iter(join_all(registry.list_active_centers().map(fetch_statuses)).await.into_iter().flatten());
        count_holding_centers(
            registry,
            &Vec::from_iter(answers.iter().map(|(center, status)| (*center, status))),
            entry,
        )
    }
}
