//! Reads the statements of a satellite that a report depends on, and that do not name its command.

use crate::Client;
use futures::future::join_all;
use orbital_history::{CommandCatalog, FleetKeys};
use orbital_protocol::*;
use std::collections::BTreeSet;

impl Client {
    /// If command `id` has an outcome under a replaced key, adds its target's later statements to `catalog`: until the
    /// hash chain confirms that outcome, the logs of `centers` end, or one request timeout has passed. Returns the centers that
    /// may have a confirmation that was not read.
    pub(super) async fn add_later_statements(
        &self,
        catalog: &mut CommandCatalog,
        keys: FleetKeys<'_>,
        centers: &[NodeId],
        id: CommandId,
    ) -> BTreeSet<NodeId> {
        let Some(Outcome { satellite, time, .. }) = find_unproven_outcome(catalog, id) else { return BTreeSet::new() };
        // The satellite's clock may be ahead.
        let outcome_entries = catalog.list_entries(&id).filter(|entry| entry.leaf.entry.find_outcome(id).is_some());
        let start_time = outcome_entries.map(|entry| entry.leaf.time).fold(time, MissionTime::min);
        let head = self.get_session().get_head();
        let logs = head.state.chain.logs.keys().copied().filter(|log| centers.contains(&log.center));
        let mut unread_logs = BTreeSet::from_iter(logs);
        let read = self.add_statements(catalog, keys, &mut unread_logs, (satellite, id), start_time);
        self.limit_time(self.get_timeouts().request, Box::pin(read)).await;
        let is_unproven = find_unproven_outcome(catalog, id).is_some();
        unread_logs.iter().filter(|_| is_unproven).map(|log| log.center).collect()
    }

    /// Adds the statements of `satellite` that were logged from `start_time` on, while command `id` has an unproven outcome.
    /// Removes each log from `unread_logs` at its end.
    async fn add_statements(
        &self,
        catalog: &mut CommandCatalog,
        keys: FleetKeys<'_>,
        unread_logs: &mut BTreeSet<LogId>,
        (satellite, id): (NodeId, CommandId),
        start_time: MissionTime,
    ) {
        let find_start = |log: LogId| async move {
            let anchor_size = self.get_session().get_root_final_size(log);
            EntryLocation { log, index: self.find_start_index(log, anchor_size, start_time).await }
        };
        let mut starts = join_all(unread_logs.clone().into_iter().map(find_start)).await;
        while !starts.is_empty() && find_unproven_outcome(catalog, id).is_some() {
            let read_page = |start: EntryLocation| async move {
                (start.log, self.limit_optional_read(start.log.center, self.collect_control_entries(start)).await)
            };
            for (log, result) in join_all(std::mem::take(&mut starts).into_iter().map(read_page)).await {
                let Ok(page) = result else { continue };
                match page.last() {
                    Some((last, _)) => starts.push(EntryLocation { log, index: last.index + 1 }),
                    None => _ = unread_logs.remove(&log),
                }
                for (_, proven) in page {
                    if ChainPoint::from_leaf(&proven.entry.leaf).is_some_and(|(signer, _)| signer == satellite) {
                        catalog.add_entry(proven.entry.into());
                    }
                }
            }
            catalog.update_reports(keys);
        }
    }
}

fn find_unproven_outcome(catalog: &CommandCatalog, id: CommandId) -> Option<Outcome> {
    catalog.get_report(id)?.replaced_key_outcomes.iter().min_by_key(|outcome| outcome.time).cloned()
}
