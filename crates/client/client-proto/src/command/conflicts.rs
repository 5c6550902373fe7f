//! Finds the open hazardous commands that can overlap an order, at every center.

use super::report::CONCURRENT_LOOKUP_COUNT;
use crate::{Client, ClientError, CommandReport, CommandScope};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use orbital_history::{ConflictFinder, Conflicts, MAX_CONFLICT_COUNT};
use orbital_protocol::ledger::{OverlapQuery, Request};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Validators of format 3 may have no index of open orders, so their logs are read for at most this long.
const LOG_READ_TIMEOUT: Duration = Duration::from_secs(5);

impl Client {
    /// Returns the conflicts of each of `orders`, which are hazardous, and open or drafts. A center that does not answer sets
    /// [`Conflicts::may_have_more_conflicts`].
    pub async fn find_conflicts(&self, center: NodeId, orders: &[&CommandOrder], now: MissionTime) -> Vec<Conflicts> {
        if orders.is_empty() {
            return Vec::new();
        }
        let (reports, is_complete) = if self.get_session().get_head().state.registry.get_format() < FleetFormat::V4 {
            let follower = self.follow_selected_commands(CommandScope::OpenAt(now));
            let unread_logs = follower.read_logs(LOG_READ_TIMEOUT).await;
            (follower.list_reports(None, &unread_logs).await, unread_logs.is_empty())
        } else {
            self.fetch_overlapping_reports(center, orders).await
        };
        let finder = ConflictFinder::new(&reports, now, is_complete);
        orders.iter().map(|order| finder.find_conflicts(order)).collect()
    }

    /// Fails if the approval of one of `reports` needs explicit consent. Call it before an approval that has none.
    pub async fn check_conflicts(
        &self,
        center: NodeId,
        reports: &[CommandReport],
        now: MissionTime,
    ) -> Result<(), ClientError> {
        let reports =
            Vec::from_iter(reports.iter().filter(|report| report.can_conflict(now) && !report.was_approved()));
        let orders = Vec::from_iter(reports.iter().map(|report| &report.command.order));
        let results = self.find_conflicts(center, &orders, now).await;
        Ok(reports.iter().zip(results).try_for_each(|(report, conflicts)| conflicts.check_approval(report.id))?)
    }

    /// Also returns whether the reports include every open hazardous command that overlaps one of `orders`.
    async fn fetch_overlapping_reports(&self, center: NodeId, orders: &[&CommandOrder]) -> (Vec<CommandReport>, bool) {
        let mut queries = BTreeMap::<_, OverlapQuery>::new();
        for order in orders {
            let own = OverlapQuery::from_order(order);
            let query = queries.entry(order.satellite).or_insert(own);
            (query.start, query.end) = (query.start.min(own.start), query.end.max(own.end));
        }
        let queries = &Vec::from_iter(queries.into_values());
        let query_center = |other: NodeId| async move {
            let list_commands = |query| self.limit_optional_read(other, self.list_overlapping_commands(other, query));
            stream::iter(queries.clone())
                .map(list_commands)
                .buffered(CONCURRENT_LOOKUP_COUNT)
                .try_collect::<Vec<_>>()
                .await
        };
        let results = join_all(self.list_centers().into_iter().map(query_center)).await;
        let mut is_complete =
            results.iter().all(|result| result.as_ref().is_ok_and(|lists| lists.iter().all(|list| list.1)));
        let own_ids = BTreeSet::from_iter(orders.iter().map(|order| order.compute_id()));
        let mut signature_counts = BTreeMap::<_, usize>::new();
        for (id, count) in results.into_iter().flatten().flatten().flat_map(|(commands, _)| commands) {
            let max_count = signature_counts.entry(id).or_default();
            *max_count = count.max(*max_count);
        }
        let mut ids = Vec::from_iter(signature_counts.keys().copied().filter(|id| !own_ids.contains(id)));
        ids.sort_by_key(|id| std::cmp::Reverse(signature_counts[id]));
        let max_count = MAX_CONFLICT_COUNT * queries.len();
        is_complete &= ids.len() <= max_count;
        ids.truncate(max_count);
        match self.list_reports(center, &ids).await {
            Ok(reports) => {
                is_complete &= reports.len() == ids.len();
                (reports, is_complete)
            }
            Err(_) => (Vec::new(), false),
        }
    }

    /// Lists each copy's command and number of signatures, and returns whether the list is whole.
    async fn list_overlapping_commands(
        &self,
        center: NodeId,
        query: OverlapQuery,
    ) -> Result<(Vec<(CommandId, usize)>, bool), ClientError> {
        let is_expected =
            |_: &EntryLocation, leaf: &Leaf| leaf.entry.get_order().is_some_and(|order| query.overlaps_order(order));
        let log = self.get_session().get_current_log(center)?;
        let listing = self.collect_entries(log, Request::FindOverlappingOrders(query), is_expected).await?;
        let commands = listing.entries.iter().filter_map(|(_, proven)| proven.entry.leaf.entry.get_command());
        let copies = Vec::from_iter(commands.map(|command| (command.order.compute_id(), command.signatures.len())));
        let is_whole = !listing.has_unproven_entry && copies.len() < OverlapQuery::MAX_COPY_COUNT;
        Ok((copies, is_whole))
    }
}
