//! Reads the statements of a satellite that a report depends on, and that do not name its command.

use crate::Client;
use futures::future::join_all;
use orbital_history::{CommandCatalog, FleetKeys};
use orbital_protocol::*;

impl Client {
    /// If command `id` has an outcome under a replaced key, adds its target's later statements to `catalog`: until the
    /// hash chain confirms that outcome, the logs of `centers` end, or one request timeout has passed.
    pub(super) async fn add_later_statements(
        &self,
        catalog: &mut CommandCatalog,
        keys: FleetKeys<'_>,
        centers: &[NodeId],
        id: CommandId,
    ) {
        let find_unproven_outcome = |catalog: &CommandCatalog| {
            catalog.get_report(id)?.replaced_key_outcomes.iter().min_by_key(|outcome| outcome.time).cloned()
        };
        let Some(Outcome { satellite, time, .. }) = find_unproven_outcome(catalog) else { return };
        // The satellite's clock may be ahead.
        let outcome_entries = catalog.list_entries(&id).filter(|entry| entry.leaf.entry.find_outcome(id).is_some());
        let start_time = outcome_entries.map(|entry| entry.leaf.time).fold(time, MissionTime::min);
        let needs_more = |catalog: &CommandCatalog| find_unproven_outcome(catalog).is_some();
        let read = self.add_statements(catalog, keys, centers, satellite, start_time, needs_more);
        self.limit_time(self.get_timeouts().request, Box::pin(read)).await;
    }

    /// Adds the statements of `satellite` that were logged from `start_time` on, while `needs_more` holds.
    async fn add_statements(
        &self,
        catalog: &mut CommandCatalog,
        keys: FleetKeys<'_>,
        centers: &[NodeId],
        satellite: NodeId,
        start_time: MissionTime,
        needs_more: impl Fn(&CommandCatalog) -> bool,
    ) {
        let head = self.get_session().get_head();
        let logs = head.state.chain.logs.keys().filter(|log| centers.contains(&log.center));
        let find_start = |&log: &LogId| async move {
            let anchor_size = self.get_session().get_root_final_size(log);
            EntryLocation { log, index: self.find_start_index(log, anchor_size, start_time).await }
        };
        let mut starts = join_all(logs.map(find_start)).await;
        while !starts.is_empty() && needs_more(catalog) {
            let read_page =
                |start: EntryLocation| self.limit_optional_read(start.log.center, self.collect_control_entries(start));
            for page in join_all(std::mem::take(&mut starts).into_iter().map(read_page)).await.into_iter().flatten() {
                starts.extend(page.last().map(|(last, _)| EntryLocation { index: last.index + 1, ..*last }));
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
