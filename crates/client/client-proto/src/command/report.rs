//! Looks up one command at every center.

mod repetition;

use super::governance_pages::GovernanceListing;
use crate::channel::Channel;
use crate::listing::Listing;
use crate::query::{Agreement, Query};
use crate::{Client, ClientError, CommandReport};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use orbital_history::{CommandCatalog, FleetKeys, LoggedEntry};
use orbital_protocol::ledger::{Refusal, Request};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// A lookup waits this many failover timeouts for a center other than the caller's.
const OTHER_CENTER_TIMEOUT_FACTOR: u32 = 60;
/// The same, for one request timeout after that center has failed to answer.
const FAILED_CENTER_TIMEOUT_FACTOR: u32 = 5;

/// How many commands a lookup requests from a validator at a time.
pub(super) const CONCURRENT_LOOKUP_COUNT: usize = 32;

impl Client {
    /// Collects the entries about a command from a quorum of the validators of every center, and verifies each.
    ///
    /// `center` gets the whole request timeout and the others less; [`CommandReport::unread_centers`] lists those that
    /// did not answer. The call fails only if no center that answers has the order.
    pub async fn get_command_report(&self, center: NodeId, id: CommandId) -> Result<CommandReport, ClientError> {
        let mut lookup = Lookup::new(self, center)?;
        lookup.add_commands(&[id]).await?;
        lookup.derive_reports(&[id]).await?;
        lookup.get_report(id)
    }

    /// Does what [`Self::get_command_report`] does for each of `ids`. A center counts as read for all of them or for none.
    pub async fn get_command_reports(
        &self,
        center: NodeId,
        ids: &[CommandId],
    ) -> Result<Vec<Result<CommandReport, ClientError>>, ClientError> {
        let mut lookup = Lookup::new(self, center)?;
        if !ids.is_empty() {
            lookup.add_commands(ids).await?;
            lookup.derive_reports(ids).await?;
        }
        Ok(ids.iter().map(|id| lookup.get_report(*id)).collect())
    }

    /// Does what [`Self::get_command_report`] does for each of `ids`, and omits those that it does not find. The reports
    /// include the verified `known_entries`, even if their center does not answer.
    pub(crate) async fn list_reports(
        &self,
        center: NodeId,
        ids: &[CommandId],
        known_entries: Vec<LoggedEntry>,
    ) -> Result<Vec<CommandReport>, ClientError> {
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let mut lookup = Lookup::new(self, center)?;
        lookup.add_commands(ids).await?;
        known_entries.into_iter().for_each(|entry| lookup.catalog.add_entry(entry));
        lookup.derive_reports(ids).await?;
        Ok(ids.iter().filter_map(|id| lookup.get_report(*id).ok()).collect())
    }

    /// Does what [`Self::get_command_report`] does for every command of campaign `id`, and returns them in order.
    pub async fn get_campaign_reports(&self, center: NodeId, id: CommandId) -> Result<Vec<CommandReport>, ClientError> {
        let mut lookup = Lookup::new(self, center)?;
        let mut ids = Vec::new();
        let mut next = Some(id);
        while let Some(command) = next
            && ids.len() < MAX_CAMPAIGN_COMMAND_COUNT
        {
            if lookup.find_order(command).is_err() {
                lookup.add_commands(&[command]).await?;
                let (location, order) = lookup.find_order(command)?;
                let location = lookup.find_order_entry(command).unwrap_or(location);
                let candidates = self.list_campaign_neighbors(location, order).await;
                lookup.add_commands(&candidates).await?;
            }
            next = lookup.find_order(command)?.1.extensions.campaign.as_ref().and_then(|link| link.previous);
            ids.push(command);
        }
        lookup.derive_reports(&ids).await?;
        lookup.catalog.get_campaign(id)?.iter().map(|report| lookup.get_report(report.id)).collect()
    }

    /// Lists the earlier commands of the campaign of `order` that directly precede it at `location`. They can then be
    /// looked up concurrently, instead of link by link.
    pub(crate) async fn list_campaign_neighbors(
        &self,
        location: EntryLocation,
        order: &CommandOrder,
    ) -> Vec<CommandId> {
        let Some(link) = &order.extensions.campaign else { return Vec::new() };
        let mut start = EntryLocation { index: location.index.saturating_sub(link.index.into()), ..location };
        let mut previous_ids = std::collections::BTreeMap::new();
        while start.index < location.index
            && let Ok(batch) = self.read_entries(start, (location.index - start.index) as u32).await
        {
            start.index += batch.leaves.len().max(1) as u64;
            for leaf in batch.leaves {
                let Entry::Command(command) = leaf.entry else { continue };
                previous_ids.insert(
                    command.order.compute_id(),
                    command.order.extensions.campaign.and_then(|link| link.previous),
                );
            }
        }
        std::iter::successors(link.previous, |id| *previous_ids.get(id)?).take(MAX_CAMPAIGN_COMMAND_COUNT).collect()
    }

    pub(crate) fn list_centers(&self) -> Vec<NodeId> {
        self.get_session().get_head().state.registry.centers.keys().copied().collect()
    }

    /// Returns the history of the registry up to the session's head, from `operations` and those of earlier calls.
    pub(super) fn update_registry_history(
        &self,
        operations: impl Iterator<Item = LoggedOperation>,
    ) -> Arc<RegistryHistory> {
        let trust = self.get_trust();
        let mut known = trust.registry_history.lock();
        let head_registry = trust.get_head().state.registry.clone();
        if !known.is_complete() || *known.get_head_registry() != head_registry {
            let operations = Vec::from_iter(operations);
            let extended = known.extend_history(trust.get_context(), &head_registry, operations.iter().cloned());
            *known = Arc::new(extended.unwrap_or_else(|| {
                let known_operations = known.get_versions().iter().filter_map(|version| version.operation.clone());
                let operations = known_operations.chain(operations);
                RegistryHistory::reconstruct(trust.get_context(), &trust.genesis, &head_registry, operations)
            }));
        }
        known.clone()
    }

    pub(crate) async fn fetch_registry_history(&self, centers: &[NodeId]) -> Arc<RegistryHistory> {
        let known = self.get_trust().registry_history.lock().clone();
        if known.is_complete() && *known.get_head_registry() == self.get_session().get_head().state.registry {
            return known;
        }
        let entries = self.find_governance_entries(centers, Some(&*known).filter(|known| known.is_complete())).await;
        self.update_registry_history(entries.iter().filter_map(|entry| LoggedOperation::from_leaf(&entry.leaf)))
    }

    /// Reads governance entries of `centers` until they lead from `base` or genesis to the head's registry, or there are no
    /// more. A log that does not answer is skipped, since the replay shows whether an operation is missing.
    pub(super) async fn find_governance_entries(
        &self,
        centers: &[NodeId],
        base: Option<&RegistryHistory>,
    ) -> Vec<LoggedEntry> {
        let trust = self.get_trust();
        let head = self.get_session().get_head();
        let logs = head.state.chain.logs.keys().copied().filter(|log| centers.contains(&log.center));
        let mut listings =
            Vec::from_iter(logs.map(|log| GovernanceListing::new(self, log, self.get_timeouts().request)));
        let is_complete = |entries: &[LoggedEntry]| {
            let operations = entries.iter().filter_map(|entry| LoggedOperation::from_leaf(&entry.leaf));
            let (context, registry) = (trust.get_context(), &head.state.registry);
            match base {
                Some(base) => base.extend_history(context, registry, operations).is_some(),
                None => RegistryHistory::reconstruct(context, &trust.genesis, registry, operations).is_complete(),
            }
        };
        let mut entries = Vec::new();
        while !listings.iter().all(GovernanceListing::has_ended) && !is_complete(&entries) {
            let open_listings = listings.iter_mut().filter(|listing| !listing.has_ended());
            join_all(Vec::from_iter(open_listings).into_iter().map(|listing| listing.read_page(self))).await;
            entries = listings.iter().flat_map(GovernanceListing::list_partial_entries).cloned().collect();
        }
        entries
    }

    /// Limits a read without which the caller can continue, so that one dead center does not slow down every lookup.
    pub(super) async fn limit_optional_read<T>(
        &self,
        center: NodeId,
        read: impl Future<Output = Result<T, ClientError>>,
    ) -> Result<T, ClientError> {
        let timeouts = self.get_timeouts();
        let has_failed =
            self.0.timeout_times.lock().get(&center).is_some_and(|time| self.get_time() - *time < timeouts.request);
        let factor = if has_failed { FAILED_CENTER_TIMEOUT_FACTOR } else { OTHER_CENTER_TIMEOUT_FACTOR };
        let result = self.limit_request(center, timeouts.failover * factor, read).await;
        if matches!(result, Err(ClientError::Timeout { .. })) && !has_failed {
            self.0.timeout_times.lock().insert(center, self.get_time());
        }
        result
    }

    /// Returns the time of the first entry of each selected log that follows a closed one. It dates that closing.
    pub(super) async fn fetch_start_times(&self, is_selected: impl Fn(LogId) -> bool) -> Vec<(LogId, MissionTime)> {
        let head = self.get_session().get_head();
        let logs = head.state.chain.logs.keys().copied().filter(|log| log.epoch > 0 && is_selected(*log));
        let fetch_time = |log: LogId| async move {
            let read = Box::pin(self.get_entry(EntryLocation { log, index: 0 }, None));
            Some((log, self.limit_optional_read(log.center, read).await.ok()?.entry.leaf.time))
        };
        join_all(Vec::from_iter(logs).into_iter().map(fetch_time)).await.into_iter().flatten().collect()
    }

    /// Returns whether the validators of its center agree that they lack entries of the closed `log` below `anchor_size`.
    async fn has_lost_end(&self, log: LogId, anchor_size: u64) -> bool {
        let request = &Request::ListControlEntries { log, start_index: anchor_size, max_count: 1 };
        let list_entries = |channel: Arc<Channel>| async move { channel.send_request(request.clone()).await };
        let answers = self.query_validators(Query::new(log, Agreement::Quorum), list_entries);
        matches!(self.limit_optional_read(log.center, answers).await, Err(ClientError::Refused(Refusal::Unavailable)))
    }

    /// Returns the copies, cancellations, confirmations, deliveries and outcomes of a command in the logs of `center`.
    pub(super) async fn find_command_entries(&self, center: NodeId, id: CommandId) -> Result<Listing, ClientError> {
        let is_expected = |_: &EntryLocation, leaf: &Leaf| {
            leaf.entry.list_command_ids().contains(&id)
                || CommandCatalog::list_target_ids(&leaf.entry).contains(&id)
                || leaf
                    .entry
                    .get_order()
                    .and_then(CommandOrder::get_repeated_id)
                    .map(CommandOrder::derive_repetition_key)
                    == Some(id)
                || leaf
                    .entry
                    .get_attachment()
                    .is_some_and(|bytes| Attachment::derive_index_key(Hash::compute(bytes)) == id)
        };
        let log = self.get_session().get_current_log(center)?;
        self.collect_entries(log, Request::FindCommand { command: id }, is_expected).await
    }
}

struct Lookup<'a> {
    client: &'a Client,
    home: NodeId,
    /// The centers that have answered every request so far.
    centers: Vec<NodeId>,
    /// Those of `centers` that have listed an entry that nobody has proven.
    partial_centers: Vec<NodeId>,
    /// The centers with a forked log whose branches could not be read, a closed log whose end is lost, or unread links of a chain.
    partial_branch_centers: Vec<NodeId>,
    /// The centers with a forked log and a validator that has not answered, which may be the last holder of a branch.
    unread_holder_centers: Vec<NodeId>,
    catalog: CommandCatalog,
    home_error: Option<ClientError>,
    /// The logs that have been checked for branches.
    visited_logs: BTreeSet<LogId>,
    queried_ids: BTreeSet<CommandId>,
}

impl<'a> Lookup<'a> {
    fn new(client: &'a Client, home: NodeId) -> Result<Self, ClientError> {
        client.get_session().get_current_log(home)?;
        let mut catalog = CommandCatalog::default();
        catalog.raise_watermark(MissionTime::ZERO);
        Ok(Self {
            client,
            home,
            centers: client.list_centers(),
            partial_centers: Vec::new(),
            partial_branch_centers: Vec::new(),
            unread_holder_centers: Vec::new(),
            catalog,
            home_error: None,
            visited_logs: BTreeSet::new(),
            queried_ids: BTreeSet::new(),
        })
    }

    fn explain_absence(&self, command: CommandId) -> ClientError {
        let mut unread_centers = [self.list_unread_centers(), self.unread_holder_centers.clone()].concat();
        unread_centers.sort();
        unread_centers.dedup();
        match &self.home_error {
            Some(error) => error.clone(),
            None if self.partial_centers.contains(&self.home) => Refusal::Unavailable.into(),
            None => ClientError::CommandNotFound { center: self.home, command, unread_centers },
        }
    }

    fn list_unread_centers(&self) -> Vec<NodeId> {
        let mirrored_logs = self.client.get_session().list_mirrored_logs();
        let mut centers = self.client.list_centers();
        centers.retain(|center| {
            !self.centers.contains(center)
                || self.partial_centers.contains(center)
                || self.partial_branch_centers.contains(center)
                || mirrored_logs.iter().any(|log| log.center == *center)
        });
        centers
    }

    fn find_order(&self, id: CommandId) -> Result<(EntryLocation, &CommandOrder), ClientError> {
        self.catalog.find_order(id).ok_or_else(|| self.explain_absence(id))
    }

    /// Returns the first entry that issues `id`, unlike one with the target's copy.
    fn find_order_entry(&self, id: CommandId) -> Option<EntryLocation> {
        let is_order = |entry: &&LoggedEntry| entry.leaf.entry.get_order().is_some();
        self.catalog.list_entries(&id).filter(is_order).min_by_key(|entry| entry.leaf.time).map(|entry| entry.location)
    }

    /// Adds the cancellations and confirmations of `ids`, and the commands that `ids` name, and then derives all reports.
    async fn derive_reports(&mut self, ids: &[CommandId]) -> Result<(), ClientError> {
        // The entries of another command can hold the order of one of `ids`, and only a part of its outcomes.
        let unqueried_ids = Vec::from_iter(ids.iter().copied().filter(|id| !self.queried_ids.contains(id)));
        if !unqueried_ids.is_empty() {
            self.add_commands(&unqueried_ids).await?;
        }
        let registries = self.client.fetch_registry_history(&self.client.list_centers()).await;
        let keys = FleetKeys { verifier: &self.client.get_trust().verifier, registries: &registries };
        self.catalog.update_reports(keys);
        if let Some(watermark) = self.fetch_awaited_watermark(ids).await {
            self.add_commands(ids).await?;
            self.catalog.raise_watermark(watermark);
            self.catalog.update_reports(keys);
        }
        // A gate applies a cancellation even if its branch has lost, and that can be in any forked log.
        let lacks_outcome = |report: &CommandReport| report.get_terminal_outcome().is_none();
        if ids.iter().filter_map(|id| self.catalog.get_report(*id)).any(lacks_outcome) {
            self.add_branch_orders(self.client.get_timeouts().failover * OTHER_CENTER_TIMEOUT_FACTOR).await;
        }
        let groups = BTreeSet::from_iter(ids.iter().filter_map(|id| self.catalog.find_order(*id)?.1.get_group_id()));
        if !groups.is_empty() {
            self.add_commands(&Vec::from_iter(groups.iter().copied())).await?;
        }
        // The orders of an earlier gate have no marker.
        let is_repeatable = |report: &&CommandReport| {
            report.command.order.predecessor.is_some()
                && !report.get_terminal_outcome().is_some_and(OutcomeKind::is_start)
        };
        let repeatable = ids.iter().filter_map(|id| self.catalog.get_report(*id)).filter(is_repeatable);
        let repetition_keys = Vec::from_iter(repeatable.map(|report| CommandOrder::derive_repetition_key(report.id)));
        if !repetition_keys.is_empty() {
            self.add_entries(&repetition_keys).await?;
        }
        let mut related_ids = Vec::from_iter(ids.iter().chain(&groups).flat_map(|id| self.catalog.list_requests(id)));
        related_ids.extend(ids.iter().filter_map(|id| self.catalog.find_order(*id)?.1.compute_target_id()));
        // One cancellation can name a whole campaign.
        related_ids.sort_unstable();
        related_ids.dedup();
        self.add_commands(&related_ids).await?;
        if ids.iter().filter_map(|id| self.catalog.get_report(*id)).any(CommandReport::needs_pending_operations) {
            self.add_operations().await;
        }
        self.catalog.update_reports(keys);
        for id in ids.iter().chain(&related_ids) {
            let unread_centers = self.client.add_later_statements(&mut self.catalog, keys, &self.centers, *id).await;
            self.partial_branch_centers.extend(unread_centers);
        }
        if ids.iter().filter_map(|id| self.catalog.get_report(*id)).any(lacks_outcome) {
            for (log, time) in self.client.fetch_start_times(|log| self.centers.contains(&log.center)).await {
                self.catalog.record_entry_time(log, time);
            }
            self.catalog.update_reports(keys);
        }
        self.check_closed_logs(ids).await;
        Ok(())
    }

    /// Marks the centers that have lost a part of a closed log that can name one of `ids`. `FindCommand` lists what remains.
    async fn check_closed_logs(&mut self, ids: &[CommandId]) {
        let client = self.client;
        let state = &client.get_session().get_head().state;
        let may_name_command = |log: LogId, id: &CommandId| {
            let report = self.catalog.get_report(*id);
            report.is_none_or(|report| report.get_terminal_outcome().is_none() && !report.is_newer_than_log(log))
        };
        let mut logs = Vec::from_iter(state.chain.logs.keys().copied());
        logs.retain(|log| state.get_active_validators(*log).is_none() && state.get_log_size(*log) > 0);
        logs.retain(|log| self.centers.contains(&log.center) && ids.iter().any(|id| may_name_command(*log, id)));
        let results =
            join_all(logs.iter().map(|log| Box::pin(client.has_lost_end(*log, state.get_log_size(*log))))).await;
        for (log, is_lost) in logs.into_iter().zip(results) {
            self.partial_branch_centers.extend(is_lost.then_some(log.center));
        }
    }

    /// Returns a watermark that can end one of the commands `ids`. An unread center keeps a command open anyway.
    async fn fetch_awaited_watermark(&self, ids: &[CommandId]) -> Option<MissionTime> {
        let reports = Vec::from_iter(ids.iter().filter_map(|id| self.get_report(*id).ok()));
        let state = &self.client.get_session().get_head().state;
        let is_settled =
            |report: &CommandReport| report.derive_status(state, &Default::default(), report.logged_at).is_settled;
        let complete_reports = reports.iter().filter(|report| report.unread_centers.is_empty() || is_settled(report));
        let deadline = self.client.find_unconfirmed_deadline(complete_reports)?;
        self.client.fetch_watermark_above(deadline).await
    }

    fn get_report(&self, id: CommandId) -> Result<CommandReport, ClientError> {
        let mut report = self.catalog.get_report(id).ok_or_else(|| self.explain_absence(id))?.clone();
        report.set_unread_centers(&self.list_unread_centers());
        Ok(report)
    }

    async fn add_commands(&mut self, ids: &[CommandId]) -> Result<(), ClientError> {
        self.add_entries(ids).await?;
        if ids.iter().any(|id| self.catalog.find_order(*id).is_none()) {
            self.add_branch_orders(Duration::MAX).await;
        }
        Ok(())
    }

    /// Adds what the validators list under `ids`, which need not be those of commands.
    async fn add_entries(&mut self, ids: &[CommandId]) -> Result<(), ClientError> {
        self.queried_ids.extend(ids);
        let client = self.client;
        let home = self.home;
        let query_center = |center: NodeId| async move {
            let find_entries = |id| async move {
                let entries = client.find_command_entries(center, id);
                if center == home { entries.await } else { client.limit_optional_read(center, entries).await }
            };
            (
                center,
                stream::iter(ids.to_vec())
                    .map(find_entries)
                    .buffered(CONCURRENT_LOOKUP_COUNT)
                    .try_collect::<Vec<_>>()
                    .await,
            )
        };
        for (center, result) in join_all(std::mem::take(&mut self.centers).into_iter().map(query_center)).await {
            match result {
                Ok(listings) => {
                    self.centers.push(center);
                    if listings.iter().any(|listing| listing.has_unproven_entry) {
                        self.partial_centers.push(center);
                    }
                    for (_, proven) in listings.into_iter().flat_map(|listing| listing.entries) {
                        self.catalog.add_entry(proven.entry.into());
                    }
                }
                Err(error @ ClientError::ConflictingHeads { .. }) => return Err(error),
                Err(error) if center == home => self.home_error = Some(error),
                Err(error) => tracing::debug!(%center, %error, "cannot look up a command"),
            }
        }
        Ok(())
    }

    /// Adds the governance entries of the centers that have answered, since the head does not show the pending ones.
    async fn add_operations(&mut self) {
        let client = self.client;
        let mut logs = Vec::from_iter(client.get_session().get_head().state.chain.logs.keys().copied());
        logs.retain(|log| self.centers.contains(&log.center));
        let read_log = |log: &LogId| Box::pin(client.read_governance_entries(*log, client.get_timeouts().request));
        let listings = join_all(logs.iter().map(read_log)).await;
        let mut unread_logs = Vec::new();
        for (log, listing) in logs.into_iter().zip(listings) {
            listing.list_partial_entries().for_each(|entry| self.catalog.add_entry(entry.clone()));
            unread_logs.extend(listing.require_complete().is_err().then_some(log));
        }
        // A closed log can be lost for good. The root takes its operations only from a gateway, which can rule them out.
        let mut held = BTreeMap::new();
        if unread_logs.iter().any(|log| !client.get_session().is_log_open(*log)) {
            held = client.fetch_gateway_operations(client.get_timeouts().failover * OTHER_CENTER_TIMEOUT_FACTOR).await;
        }
        let is_known = |signed: &SignedGovernance| {
            self.catalog.list_operations().any(|logged| logged.governance.operation == signed.operation)
        };
        let are_all_known = !held.is_empty() && held.values().flatten().all(is_known);
        unread_logs.retain(|log| client.get_session().is_log_open(*log) || !are_all_known);
        self.partial_centers.extend(unread_logs.iter().map(|log| log.center));
    }

    /// Lists the forked logs that no earlier call has listed. Until the root has ruled, only their validators may know of
    /// the fork, and a lookup that finds no entry there brings no evidence.
    async fn list_unvisited_forked_logs(&mut self) -> Vec<LogId> {
        let client = self.client;
        let session = client.get_session();
        let unread_centers = self.list_unread_centers();
        let mut logs = Vec::from_iter(session.get_head().state.chain.logs.keys().copied());
        logs.retain(|log| self.visited_logs.insert(*log));
        let check_log = |log: LogId| {
            let is_asked = session.is_log_open(log) && !unread_centers.contains(&log.center);
            async move {
                match is_asked {
                    true => (log, client.limit_optional_read(log.center, Box::pin(client.fetch_fork_state(log))).await),
                    false => (log, Ok(session.has_forked(log))),
                }
            }
        };
        let mut forked_logs = Vec::new();
        for (log, result) in join_all(logs.into_iter().map(check_log)).await {
            match result {
                Ok(has_forked) => forked_logs.extend(has_forked.then_some(log)),
                Err(_) => self.partial_branch_centers.push(log.center),
            }
        }
        forked_logs
    }

    /// Adds the orders that have lost a fork at any center, or may still lose it. Each log is read once, within `timeout`.
    async fn add_branch_orders(&mut self, timeout: Duration) {
        let client = self.client;
        let logs = self.list_unvisited_forked_logs().await;
        let read_orders = |log: LogId| async move {
            let read = Box::pin(async {
                let certified = client.collect_certified_trees(log).await?;
                Ok((client.collect_branch_orders(&certified).await?, certified))
            });
            (log, client.limit_request(log.center, timeout, read).await)
        };
        for (log, result) in join_all(logs.into_iter().map(read_orders)).await {
            let result = result.and_then(|(orders, certified)| {
                orders.into_iter().for_each(|order| self.catalog.add_branch_order(order));
                let is_retired = client.get_session().get_head().state.registry.is_center_retired(log.center);
                if !certified.unread_validators.is_empty() && !is_retired {
                    self.unread_holder_centers.push(log.center);
                }
                certified.check_holders_read()
            });
            if let Err(error) = result {
                tracing::debug!(%log, %error, "cannot read the orders of every branch");
                self.partial_branch_centers.push(log.center);
            }
        }
    }
}
