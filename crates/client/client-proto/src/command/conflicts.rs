//! Finds the open hazardous commands that can overlap an order, at every center.

use super::report::CONCURRENT_LOOKUP_COUNT;
use crate::channel::Channel;
use crate::listing::fetch_locations;
use crate::query::{Agreement, Query};
use crate::{ApprovalAnnouncement, Client, ClientError, CommandReport, CommandScope, ProvenEntry, RivalPair};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use orbital_history::{ConflictFinder, Conflicts, LoggedEntry, MAX_CONFLICT_COUNT};
use orbital_protocol::ledger::{OverlapQuery, Refusal, Request};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// Validators of format 3 may have no index of open orders, so their logs are read for at most this long.
const LOG_READ_TIMEOUT: Duration = Duration::from_secs(5);

/// The open hazardous commands that overlap some orders.
struct OverlappingReports {
    reports: Vec<CommandReport>,
    is_complete: bool,
    /// See [`Conflicts::unlisted_center`].
    unlisted_center: Option<NodeId>,
}

/// The copies that one center has logged, and that overlap one query.
struct OverlappingCopies {
    entries: Vec<ProvenEntry>,
    /// False if the list was cut, or is that of a mirror, which can lack the newest entries.
    is_complete: bool,
}

impl Client {
    /// Returns the conflicts of each of `orders`, which are hazardous, and open or drafts. A center that does not answer sets
    /// [`Conflicts::may_have_more_conflicts`], and is read from a mirror.
    pub async fn find_conflicts(&self, center: NodeId, orders: &[&CommandOrder], now: MissionTime) -> Vec<Conflicts> {
        if orders.is_empty() {
            return Vec::new();
        }
        let OverlappingReports { reports, is_complete, unlisted_center } =
            if self.get_session().get_head().state.registry.get_format() < FleetFormat::V4 {
                let follower = self.follow_selected_commands(CommandScope::OpenAt(now));
                let unread_logs = follower.read_logs(LOG_READ_TIMEOUT).await;
                let reports = follower.list_reports(None, &unread_logs).await;
                OverlappingReports { reports, is_complete: unread_logs.is_empty(), unlisted_center: None }
            } else {
                self.fetch_overlapping_reports(center, orders).await
            };
        let finder = ConflictFinder::new(&reports, now, is_complete);
        orders.iter().map(|order| Conflicts { unlisted_center, ..finder.find_conflicts(order) }).collect()
    }

    /// Fails if the approval of one of `reports` needs explicit consent. Call it just before an approval that has none.
    pub async fn check_conflicts(
        &self,
        center: NodeId,
        reports: &[CommandReport],
        now: MissionTime,
    ) -> Result<ApprovalAnnouncement, ClientError> {
        let reports = reports.iter().filter(|report| report.needs_conflict_check(now));
        let (ids, orders): (_, Vec<_>) = reports.map(|report| (report.id, &report.command.order)).unzip();
        self.announce_approval(ids, self.check_order_conflicts(center, &orders, now)).await
    }

    /// The part of [`Self::check_conflicts`] that reads the ledgers, for orders whose reports have
    /// [`CommandReport::needs_conflict_check`]. Its result is for [`Self::announce_approval`].
    pub async fn check_order_conflicts(
        &self,
        center: NodeId,
        orders: &[&CommandOrder],
        now: MissionTime,
    ) -> Result<Vec<RivalPair>, ClientError> {
        let mut pairs = Vec::new();
        for (order, conflicts) in orders.iter().zip(self.find_conflicts(center, orders, now).await) {
            let id = order.compute_id();
            conflicts.check_approval(id)?;
            pairs.extend(conflicts.list_rivals().map(|rival| (id, rival)));
        }
        Ok(pairs)
    }

    async fn fetch_overlapping_reports(&self, center: NodeId, orders: &[&CommandOrder]) -> OverlappingReports {
        let mut queries = BTreeMap::<_, OverlapQuery>::new();
        for order in orders {
            let own = OverlapQuery::from_order(order);
            let query = queries.entry(order.satellite).or_insert(own);
            (query.start, query.end) = (query.start.min(own.start), query.end.max(own.end));
        }
        let queries = &Vec::from_iter(queries.into_values());
        let query_center = |other: NodeId| async move {
            let list_copies = |query| async move {
                let listing = self.list_overlapping_copies(other, query);
                match if other == center { listing.await } else { self.limit_optional_read(other, listing).await } {
                    Err(_) if other != center => Box::pin(self.list_mirrored_copies(center, other, query)).await,
                    result => result,
                }
            };
            let lists = stream::iter(queries.clone()).map(list_copies).buffered(CONCURRENT_LOOKUP_COUNT);
            (other, lists.try_collect::<Vec<_>>().await)
        };
        let registry = &self.get_session().get_head().state.registry;
        let mut found = OverlappingReports { reports: Vec::new(), is_complete: true, unlisted_center: None };
        let own_ids = BTreeSet::from_iter(orders.iter().map(|order| order.compute_id()));
        let mut copies = BTreeMap::<_, Vec<LoggedEntry>>::new();
        for (other, result) in join_all(self.list_centers().into_iter().map(query_center)).await {
            found.is_complete &= result.as_ref().is_ok_and(|lists| lists.iter().all(|list| list.is_complete));
            // A retired center may be lost for good, and without a WAN no other center can be expected to answer.
            let is_required = other == center || (registry.parameters.has_wan && !registry.is_center_retired(other));
            found.unlisted_center = found.unlisted_center.or((result.is_err() && is_required).then_some(other));
            for proven in result.into_iter().flatten().flat_map(|list| list.entries) {
                let entry = &proven.entry.leaf.entry;
                if entry.get_link().is_some() && entry.verify_satellite_signature(&self.get_trust().verifier).is_err() {
                    continue;
                }
                for command in queries.iter().flat_map(|query| list_overlapping_commands(*query, entry)) {
                    let id = command.order.compute_id();
                    if !own_ids.contains(&id) {
                        copies.entry(id).or_default().push(proven.entry.clone().into());
                    }
                }
            }
        }
        // A satellite has accepted the copy in an outcome.
        let count_signatures =
            |entry: &LoggedEntry| entry.leaf.entry.get_command().map_or(usize::MAX, |command| command.signatures.len());
        let mut copies = Vec::from_iter(copies);
        copies.sort_by_key(|(_, entries)| std::cmp::Reverse(entries.iter().map(count_signatures).max()));
        let max_count = MAX_CONFLICT_COUNT * queries.len();
        found.is_complete &= copies.len() <= max_count;
        let (ids, entries): (Vec<_>, Vec<_>) = copies.into_iter().take(max_count).unzip();
        found.reports = self.list_reports(center, &ids, entries.concat()).await.unwrap_or_default();
        if found.reports.len() != ids.len() {
            found.is_complete = false;
            found.unlisted_center.get_or_insert(center);
        }
        found
    }

    async fn list_overlapping_copies(
        &self,
        center: NodeId,
        query: OverlapQuery,
    ) -> Result<OverlappingCopies, ClientError> {
        let is_expected = |_: &EntryLocation, leaf: &Leaf| overlaps_leaf(query, leaf);
        let log = self.get_session().get_current_log(center)?;
        let listing = self.collect_entries(log, Request::FindOverlappingOrders(query), is_expected).await?;
        if listing.has_unproven_entry {
            return Err(Refusal::Unavailable.into());
        }
        let entries = Vec::from_iter(listing.entries.into_iter().map(|(_, proven)| proven));
        let is_mirrored = self.get_session().list_mirrored_logs().contains(&log);
        Ok(OverlappingCopies { is_complete: !is_mirrored && entries.len() < OverlapQuery::MAX_COPY_COUNT, entries })
    }

    /// Reads the copy that `mirror` keeps of the logs of `center`. Unlike a lookup, it returns an empty list too.
    async fn list_mirrored_copies(
        &self,
        mirror: NodeId,
        center: NodeId,
        query: OverlapQuery,
    ) -> Result<OverlappingCopies, ClientError> {
        let log = self.get_session().get_current_log(center)?;
        let fetch_entries = |channel: Arc<Channel>| async move {
            let locations = fetch_locations(&channel, log, &Request::FindOverlappingOrders(query)).await?;
            let entries = stream::iter(locations).map(|location| self.fetch_entry(channel.clone(), location, None));
            entries.buffered(CONCURRENT_LOOKUP_COUNT).try_collect::<Vec<_>>().await
        };
        let request = Query { spans_epochs: true, ..Query::new(log, Agreement::Quorum) };
        let lists = self.limit_optional_read(mirror, self.query_mirror(request, log, mirror, fetch_entries)).await?;
        let entries = lists.into_iter().flatten().filter(|proven| overlaps_leaf(query, &proven.entry.leaf));
        Ok(OverlappingCopies { entries: entries.collect(), is_complete: false })
    }
}

fn overlaps_leaf(query: OverlapQuery, leaf: &Leaf) -> bool {
    list_overlapping_commands(query, &leaf.entry).next().is_some()
}

/// Selects among the order in `entry`, or the copies that accompany its outcomes, whose own entries may be lost.
fn list_overlapping_commands(query: OverlapQuery, entry: &Entry) -> impl Iterator<Item = &SignedCommand> {
    let copies = entry.get_link().into_iter().flat_map(|signed| signed.link.list_copies()).map(|copy| &copy.command);
    entry.get_command().into_iter().chain(copies).filter(move |command| query.overlaps_order(&command.order))
}
