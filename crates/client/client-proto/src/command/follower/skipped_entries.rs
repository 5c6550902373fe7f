//! Completes the commands that a follower has met, by looking them up at each center whose skipped entries can name them.

use super::scope::SkippedPrefix;
use super::{CommandFollower, CommandScope, UnreadLog};
use crate::command::report::CONCURRENT_LOOKUP_COUNT;
use crate::{ClientError, Refusal};
use futures::{StreamExt, future::join_all, stream};
use orbital_history::{CommandCatalog, FleetKeys, LoggedEntry};
use orbital_protocol::{ledger::CLOCK_MARGIN_MS, *};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

#[derive(Default)]
pub(super) struct SkippedEntries {
    /// Every command whose report must be whole.
    required_ids: BTreeSet<CommandId>,
    /// Whether only the caller adds to `required_ids`.
    is_selective: bool,
    centers: BTreeMap<NodeId, CenterLookups>,
    /// The last orders of campaigns, of which only the newest are required.
    campaign_ends: Vec<LoggedEntry>,
    has_older_campaigns: bool,
}

#[derive(Default)]
struct CenterLookups {
    /// Held by the task that looks commands up.
    read_lock: Arc<futures::lock::Mutex<()>>,
    /// By log, the number of skipped entries, and the time of the last one.
    prefixes: BTreeMap<LogId, (u64, MissionTime)>,
    completed_ids: BTreeSet<CommandId>,
    /// The commands whose lookup has got an answer, which may be partial.
    answered_ids: BTreeSet<CommandId>,
}

impl SkippedEntries {
    /// Lists the commands that must be looked up at `center`.
    fn list_incomplete_ids(&self, catalog: &CommandCatalog, center: NodeId) -> Vec<CommandId> {
        let lookups = &self.centers[&center];
        let last_time = lookups.prefixes.values().map(|(_, time)| time.add_ms(CLOCK_MARGIN_MS)).max();
        // `None`, for an unknown creation time, is less than any time.
        let ids = self.required_ids.difference(&lookups.completed_ids).copied();
        ids.filter(|id| catalog.find_creation_time(*id) <= last_time).collect()
    }

    fn add_dependencies(&mut self, catalog: &CommandCatalog) {
        let mut pending_ids = Vec::from_iter(self.required_ids.iter().copied());
        while let Some(id) = pending_ids.pop() {
            pending_ids.extend(catalog.list_dependencies(id).into_iter().filter(|id| self.required_ids.insert(*id)));
        }
    }
}

impl CommandFollower {
    /// Returns a number that grows for as long as the lookups of skipped entries at `center` make progress.
    pub fn count_answered_lookups(&self, center: NodeId) -> usize {
        self.skipped.lock().centers.get(&center).map_or(0, |lookups| lookups.answered_ids.len())
    }

    /// Makes the follower look up only the commands of [`Self::require_commands`], and what those depend on. The other
    /// reports of its catalog can lack outcomes and cancellations, and [`Self::list_reports`] omits them.
    pub fn look_up_selectively(self) -> Self {
        self.skipped.lock().is_selective = true;
        self
    }

    /// The next read completes the reports of `ids`. Returns whether any was not required before.
    pub fn require_commands(&self, ids: impl IntoIterator<Item = CommandId>) -> bool {
        let mut skipped = self.skipped.lock();
        let previous_count = skipped.required_ids.len();
        skipped.required_ids.extend(ids);
        skipped.required_ids.len() > previous_count
    }

    /// Returns whether the follower has skipped the start of some log.
    pub fn has_skipped_entries(&self) -> bool {
        !self.skipped.lock().centers.is_empty()
    }

    /// Returns whether the limit of [`CommandScope::NewestCampaigns`] has excluded a campaign.
    pub fn has_skipped_campaigns(&self) -> bool {
        self.skipped.lock().has_older_campaigns
    }

    /// Returns false for a command that the catalog has only because an entry of another one names it too.
    pub(super) fn is_complete(&self, id: CommandId) -> bool {
        self.scope == CommandScope::All || self.skipped.lock().required_ids.contains(&id)
    }

    pub(super) fn record_commands(&self, entry: &Entry) {
        let mut skipped = self.skipped.lock();
        if self.scope != CommandScope::All && !skipped.is_selective {
            skipped.required_ids.extend(entry.list_command_ids());
        }
    }

    pub(super) async fn add_prefix(&self, log: LogId, prefix: SkippedPrefix) {
        let SkippedPrefix { end_index, last_time, entries, has_older_campaigns } = prefix;
        let mut catalog = self.catalog.lock().await;
        for entry in entries {
            if matches!(self.scope, CommandScope::NewestCampaigns(_)) && entry.leaf.entry.get_order().is_some() {
                self.skipped.lock().campaign_ends.push(entry);
            } else {
                self.record_plan_change(&entry.leaf);
                self.record_commands(&entry.leaf.entry);
                catalog.add_entry(entry);
            }
        }
        let mut skipped = self.skipped.lock();
        skipped.has_older_campaigns |= has_older_campaigns;
        let lookups = skipped.centers.entry(log.center).or_default();
        lookups.prefixes.insert(log, (end_index, last_time));
        lookups.completed_ids.clear();
    }

    /// Adds the current log of each center whose lookups fail, or take longer than `timeout`, to `unread_logs`.
    pub(super) async fn read_skipped_entries(&self, timeout: Duration, unread_logs: &mut Vec<UnreadLog>) {
        self.select_campaigns().await;
        let mut failures = BTreeMap::new();
        loop {
            let batches = {
                let catalog = self.lock_catalog().await;
                let mut skipped = self.skipped.lock();
                skipped.add_dependencies(&catalog);
                let centers = skipped.centers.keys().copied().filter(|center| !failures.contains_key(center));
                let batches = centers.map(|center| (center, skipped.list_incomplete_ids(&catalog, center)));
                Vec::from_iter(batches.filter(|(_, ids)| !ids.is_empty()))
            };
            if batches.is_empty() {
                break;
            }
            let read_center = |(center, ids): (NodeId, Vec<CommandId>)| async move {
                let read_lock = self.skipped.lock().centers[&center].read_lock.clone();
                let follower = self.clone();
                let read = async move { follower.look_up_commands(center, ids).await };
                let (reason, is_remainder_read) = match self.run_read(read_lock, timeout, read).await {
                    Some(Ok(Ok(()))) => return None,
                    Some(Ok(Err(error))) => (error.to_string(), is_end_of_remainder(&error)),
                    Some(Err(error)) => (error.to_string(), false),
                    None => (format!("the lookups have not finished within {} ms", timeout.as_millis()), false),
                };
                Some((center, (reason, is_remainder_read)))
            };
            failures.extend(join_all(batches.into_iter().map(read_center)).await.into_iter().flatten());
        }
        let centers =
            Vec::from_iter(self.skipped.lock().centers.keys().copied().filter(|center| !failures.contains_key(center)));
        for center in Box::pin(self.add_skipped_statements(&centers)).await {
            failures.insert(center, ("the statements that can confirm an outcome were not read".to_owned(), false));
        }
        for (center, (reason, is_remainder_read)) in failures {
            let log = self.client.get_session().get_current_log(center).expect("the head names a log of the center");
            let is_named = |unread: &UnreadLog| unread.log == log && (is_remainder_read || !unread.is_remainder_read);
            if !unread_logs.iter().any(|unread| is_named(unread) && !unread.lacks_only_tail) {
                unread_logs.retain(|unread| unread.log != log);
                unread_logs.push(UnreadLog { is_remainder_read, ..UnreadLog::new(log, reason) });
            }
        }
        unread_logs.sort_by_key(|unread| unread.log);
    }

    /// Does what a lookup does for each outcome under a replaced key. Returns those of `centers` at which that has failed.
    async fn add_skipped_statements(&self, centers: &[NodeId]) -> BTreeSet<NodeId> {
        let mut catalog = self.lock_catalog().await;
        let registries = self.client.update_registry_history(catalog.list_operations().cloned());
        let keys = FleetKeys { verifier: &self.client.get_trust().verifier, registries: &registries };
        // One read usually confirms every later outcome of its satellite too.
        let mut unproven = Vec::from_iter(catalog.list_reports().filter_map(|report| {
            let outcome = report.replaced_key_outcomes.first().filter(|_| self.is_complete(report.id))?;
            Some((outcome.satellite, outcome.time, report.id))
        }));
        unproven.sort_unstable();
        let mut unread_centers = BTreeSet::new();
        for outcomes in unproven.chunk_by(|left, right| left.0 == right.0) {
            for (.., id) in outcomes {
                unread_centers.extend(self.client.add_later_statements(&mut catalog, keys, centers, *id).await);
                // That read has not stopped early, so the next would add nothing.
                if catalog.get_report(*id).is_some_and(|report| !report.replaced_key_outcomes.is_empty()) {
                    break;
                }
            }
        }
        unread_centers
    }

    /// Requires the newest campaigns of all logs, with their earlier commands, so that those are looked up concurrently.
    async fn select_campaigns(&self) {
        let CommandScope::NewestCampaigns(max_count) = self.scope else { return };
        let mut ends = std::mem::take(&mut self.skipped.lock().campaign_ends);
        ends.sort_by_key(|entry| entry.leaf.time);
        let mut ids = BTreeSet::new();
        ends.retain(|entry| ids.insert(entry.leaf.entry.get_order().map(CommandOrder::compute_id)));
        let list_commands = |entry: LoggedEntry| async move {
            let Some(order) = entry.leaf.entry.get_order() else { return Vec::new() };
            let mut ids = self.client.list_campaign_neighbors(entry.location, order).await;
            ids.push(order.compute_id());
            ids
        };
        let newest_ends = ends.split_off(ends.len().saturating_sub(max_count as usize));
        self.skipped.lock().has_older_campaigns |= !ends.is_empty();
        let ids = stream::iter(newest_ends).map(list_commands).buffered(CONCURRENT_LOOKUP_COUNT).concat().await;
        self.skipped.lock().required_ids.extend(ids);
    }

    async fn look_up_commands(&self, center: NodeId, mut ids: Vec<CommandId>) -> Result<(), ClientError> {
        ids.retain(|id| !self.skipped.lock().centers[&center].completed_ids.contains(id));
        let look_up_command = |id| async move { (id, self.client.find_command_entries(center, id).await) };
        let mut results = stream::iter(ids).map(look_up_command).buffer_unordered(CONCURRENT_LOOKUP_COUNT);
        let mut final_result = Ok(());
        while let Some((id, result)) = results.next().await {
            let listing = match result {
                Err(error) if is_end_of_remainder(&error) => {
                    final_result = Err(error);
                    continue;
                }
                result => result?,
            };
            let mut catalog = self.catalog.lock().await;
            let mut skipped = self.skipped.lock();
            let lookups = skipped.centers.get_mut(&center).expect("only such a center has lookups");
            lookups.answered_ids.insert(id);
            for (location, proven) in listing.entries {
                if lookups.prefixes.get(&location.log).is_some_and(|(end_index, _)| location.index < *end_index) {
                    catalog.add_entry(proven.entry.into());
                }
            }
            if listing.has_unproven_entry {
                final_result = Err(Refusal::Unavailable.into());
            } else {
                lookups.completed_ids.insert(id);
            }
        }
        final_result
    }
}

/// Returns whether `error` says that no holder has more.
fn is_end_of_remainder(error: &ClientError) -> bool {
    matches!(error, ClientError::MirrorEnded(_) | ClientError::Refused(Refusal::Unavailable))
}
