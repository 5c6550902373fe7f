//! Groups the entries of all centers by command, and keeps each command's report until its inputs change.

mod archiving;

pub use archiving::{CatalogCheckpoint, CommandArchive};

use crate::pending_operations::list_keyed_satellites;
use crate::report::{ChainQueries, LogCoverage};
use crate::{
    CommandGroup, CommandReport, FleetKeys, LoggedEntry, SatelliteVersions, links::LinkIndex, shares::PrincipalShares,
};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

#[derive(Default)]
pub struct CommandCatalog {
    entries: BTreeMap<EntryLocation, LoggedEntry>,
    locations_by_command: BTreeMap<CommandId, BTreeSet<EntryLocation>>,
    /// The orders of forked logs outside the root's anchor. `entries` can have another entry at such a location.
    branch_orders: BTreeMap<CommandId, Vec<LoggedEntry>>,
    /// The cancellations and confirmations of each command and the later orders of its group, and the inverse.
    requests_by_target: HashMap<CommandId, BTreeSet<CommandId>>,
    targets_by_request: HashMap<CommandId, Vec<CommandId>>,
    operations: BTreeMap<EntryLocation, LoggedOperation>,
    /// Whether `operations` differ from those under which `reports` were derived.
    have_operations_changed: bool,
    /// The satellites to which such an operation gives a key.
    rekeyed_satellites: BTreeSet<NodeId>,
    reports: HashMap<CommandId, CommandReport>,
    stale_commands: BTreeSet<CommandId>,
    /// With an archive, the commands that entries have named since the last [`Self::update_reports`].
    changed_commands: BTreeSet<CommandId>,
    /// The history under which `reports` were derived.
    registries: Option<RegistryHistory>,
    shares: PrincipalShares,
    /// The time and the principal of each command's earliest order.
    authors: HashMap<CommandId, (MissionTime, PrincipalId)>,
    evictions: BTreeMap<LogId, Evictions>,
    /// Whether `evictions` differ from those in `reports`.
    have_evictions_changed: bool,
    versions: SatelliteVersions,
    links: LinkIndex,
    /// By target, the commands whose reports a later statement of that target may change.
    unproven_commands: BTreeMap<NodeId, BTreeSet<CommandId>>,
    /// `None` if no log can grow.
    watermark: Option<MissionTime>,
    lost_logs: Vec<LogId>,
    /// For each log but a center's first, the earliest known time of an entry.
    start_times: BTreeMap<LogId, MissionTime>,
    archive: Option<Arc<dyn CommandArchive>>,
}

/// The entries of one log that a catalog has evicted.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Evictions {
    pub principals: BTreeSet<PrincipalId>,
    /// The time of the newest entry. None of them names an order that was created later.
    pub newest_time: MissionTime,
    /// The latest time until which one of them could be approved.
    pub last_approval_time: MissionTime,
    /// The latest end of a window among their commands that had two signatures or an event.
    pub last_window_end: Option<MissionTime>,
}

impl CommandCatalog {
    /// Creates a catalog that keeps about `max_share_bytes` of the newest orders of each submitting principal, and as
    /// much of its governance operations. Deliveries and outcomes leave with their order, and one gateway's about one
    /// principal's orders take at most twice that share. The default catalog keeps all.
    pub fn with_share_limit(max_share_bytes: usize) -> Self {
        Self { shares: PrincipalShares::new(max_share_bytes), ..Self::default() }
    }

    /// Returns what each log has lost to the share limit. A report that may lack such an entry names its center as unread.
    pub fn get_evictions(&self) -> &BTreeMap<LogId, Evictions> {
        &self.evictions
    }

    /// States that `log` has an entry of `time`, so that the earlier epochs of its center had ended by then.
    pub fn record_entry_time(&mut self, log: LogId, time: MissionTime) {
        if log.epoch > 0 && self.start_times.get(&log).is_none_or(|known| time < *known) {
            self.start_times.insert(log, time);
            self.stale_commands.extend(self.reports.keys());
        }
    }

    /// States that the catalog has every entry with a time below `watermark`, and that the logs may yet commit later ones.
    pub fn raise_watermark(&mut self, watermark: MissionTime) {
        let watermark = watermark.max(self.watermark.unwrap_or_default());
        self.watermark = Some(watermark);
        self.reports.values_mut().for_each(|report| report.apply_watermark(watermark));
    }

    /// Names, in order, the closed logs that lack entries for good, of centers whose other logs were read. Those centers then count as
    /// read for later commands.
    pub fn set_lost_logs(&mut self, lost_logs: Vec<LogId>) {
        if self.lost_logs != lost_logs {
            self.lost_logs = lost_logs;
            self.stale_commands.extend(self.reports.keys());
        }
    }

    pub fn get_versions(&self) -> &SatelliteVersions {
        &self.versions
    }

    /// Adds an entry, or replaces the one at its location. It keeps orders, deliveries, outcomes, links, heads and governance.
    pub fn add_entry(&mut self, entry: LoggedEntry) {
        self.remove_entry(entry.location);
        self.versions.add_leaf(&entry.leaf);
        self.record_entry_time(entry.location.log, entry.leaf.time);
        if let Some(operation) = LoggedOperation::from_leaf(&entry.leaf) {
            self.record_operation_change(&operation);
            self.operations.insert(entry.location, operation);
        }
        let ids = entry.leaf.entry.list_command_ids();
        if !self.unproven_commands.is_empty()
            && let Some((satellite, _)) = ChainPoint::from_leaf(&entry.leaf)
        {
            for command in self.unproven_commands.remove(&satellite).unwrap_or_default() {
                self.invalidate_report(command);
            }
        }
        if ids.is_empty()
            && !matches!(entry.leaf.entry, Entry::Governance(_) | Entry::ChainLink(_) | Entry::ChainHead(_))
        {
            return;
        }
        while let Some(location) = self.shares.find_excess_entry(&entry.leaf, self.get_author(&ids)) {
            self.evict_entry(location);
        }
        self.shares.assign_entry(&entry, self.get_author(&ids));
        self.links.add_entry(&entry);
        for &id in &ids {
            if matches!(entry.leaf.entry, Entry::Command(_)) {
                self.record_author(id, &entry.leaf);
            }
            if holds_order(&entry.leaf.entry, id) {
                self.record_targets(id, Self::list_target_ids(&entry.leaf.entry));
            }
            self.locations_by_command.entry(id).or_default().insert(entry.location);
            self.invalidate_report(id);
        }
        self.entries.insert(entry.location, entry);
    }

    /// Adds an order from any branch of a forked log, or updates its status. It replaces no other entry, and is never evicted.
    pub fn add_branch_order(&mut self, entry: LoggedEntry) {
        let Entry::Command(command) = &entry.leaf.entry else { return };
        let id = command.order.compute_id();
        self.record_targets(id, command.order.list_related_ids());
        let orders = self.branch_orders.entry(id).or_default();
        orders.retain(|order| !is_same_entry(order, &entry));
        orders.push(entry);
        self.invalidate_report(id);
    }

    pub fn remove_entries(&mut self, range: std::ops::Range<EntryLocation>) {
        let entry_locations = self.entries.range(range.clone()).map(|(location, _)| *location);
        let locations: Vec<_> =
            entry_locations.chain(self.operations.range(range).map(|(location, _)| *location)).collect();
        for location in locations {
            self.remove_entry(location);
        }
    }

    /// Sets the status of the entries from `start` to the end of its log.
    pub fn set_tail_status(&mut self, start: EntryLocation, status: EntryStatus) {
        let mut commands = Vec::new();
        for (_, entry) in self.entries.range_mut(start..=EntryLocation { index: u64::MAX, ..start }) {
            entry.status = status;
            commands.extend(entry.leaf.entry.list_command_ids());
        }
        for command in commands {
            self.invalidate_report(command);
        }
    }

    pub fn list_operations(&self) -> impl Iterator<Item = &LoggedOperation> {
        self.operations.values()
    }

    /// Lists the logged orders that cancel or confirm `command`, or name it as the first of their group.
    pub fn list_requests(&self, command: &CommandId) -> impl Iterator<Item = CommandId> {
        self.requests_by_target.get(command).into_iter().flatten().copied()
    }

    /// Lists the entries that name `command`, in order of location.
    pub fn list_entries(&self, command: &CommandId) -> impl Iterator<Item = &LoggedEntry> {
        let locations = self.locations_by_command.get(command).into_iter().flatten();
        let mut entries = Vec::from_iter(locations.map(|location| &self.entries[location]));
        for order in self.branch_orders.get(command).into_iter().flatten() {
            if !entries.iter().any(|entry| is_same_entry(entry, order)) {
                entries.insert(entries.partition_point(|entry| entry.location <= order.location), order);
            }
        }
        entries.into_iter()
    }

    /// Returns the order of `command` and the first entry that holds it.
    pub fn find_order(&self, command: CommandId) -> Option<(EntryLocation, &CommandOrder)> {
        let entry = self.list_entries(&command).find(|entry| holds_order(&entry.leaf.entry, command))?;
        Some((entry.location, find_order(&entry.leaf.entry, command)?))
    }

    /// Returns a time before which no entry names `command`, if the catalog has a logged order that states its issue.
    pub fn find_creation_time(&self, command: CommandId) -> Option<MissionTime> {
        let get_time =
            |entry: &LoggedEntry| Some(entry.leaf.entry.get_order()?.extensions.issued_at?.min(entry.leaf.time));
        self.list_entries(&command).filter_map(get_time).min()
    }

    /// Lists the other commands whose entries the report of `command`, its status or its campaign can depend on.
    pub fn list_dependencies(&self, command: CommandId) -> Vec<CommandId> {
        let mut ids = Vec::from_iter(self.list_requests(&command));
        if let Some((_, order)) = self.find_order(command) {
            let has_ended = self.reports.get(&command).is_some_and(|report| report.get_terminal_outcome().is_some());
            ids.extend(order.list_required_commands().filter(|_| !has_ended));
            ids.extend(order.compute_target_id());
            ids.extend(order.get_group_id());
            ids.extend(order.extensions.campaign.as_ref().and_then(|link| link.previous));
        }
        ids
    }

    /// Returns where the command was first logged, or first logged at `center`. If only the target's copy is known, that
    /// is the location that the copy claims.
    pub fn find_first_location(&self, report: &CommandReport, center: Option<NodeId>) -> Option<EntryLocation> {
        let is_selected = |location: &EntryLocation| center.is_none_or(|center| center == location.log.center);
        let copies = self.list_entries(&report.id).filter(|entry| matches!(entry.leaf.entry, Entry::Command(_)));
        let first = copies.filter(|entry| is_selected(&entry.location)).min_by_key(|entry| entry.leaf.time);
        first.map(|entry| entry.location).or(report.claimed_location.filter(is_selected))
    }

    /// Lists the leaves that issue or approve the command. If only the target's copy is known, that is the leaf that the
    /// copy claims.
    pub fn list_order_leaves(&self, report: &CommandReport) -> impl Iterator<Item = Cow<'_, Leaf>> {
        self.list_entries(&report.id).filter_map(|entry| match &entry.leaf.entry {
            Entry::Command(_) => Some(Cow::Borrowed(&entry.leaf)),
            link if entry.location == report.location => {
                Some(Cow::Owned(link.get_link()?.link.find_copy(report.id)?.to_leaf()))
            }
            _ => None,
        })
    }

    /// Derives the report of one command. Returns `None` if no entry holds its order.
    pub fn create_report(&self, keys: FleetKeys<'_>, command: CommandId) -> Option<CommandReport> {
        let is_chained = |link: &ChainLink| {
            let replacement_time = keys.find_pending_key_replacement(self.operations.values(), link.satellite);
            self.links.is_chained(keys, &self.entries, link, replacement_time)
        };
        let chains = ChainQueries { is_chained: &is_chained, operations: &self.operations };
        let derive_report = |id| CommandReport::from_entries(keys, id, self.list_entries(&id).collect(), chains);
        let mut report = derive_report(command)?;
        if !report.release.was_approved
            && let Some(target) = report.command.order.compute_target_id().and_then(derive_report)
        {
            report.apply_target(&target);
        }
        let is_linked = |id: &CommandId| self.find_order(*id).is_some_and(|(_, order)| order.get_group_id().is_some());
        let is_request = |id: &CommandId| {
            !is_linked(id) && self.find_order(*id).is_none_or(|(_, order)| order.get_repeated_id().is_none())
        };
        let add_requests = |report: &mut CommandReport| {
            let derive_request = |id| report.derive_request(keys, id, self.list_entries(&id).collect(), chains);
            let mut requests =
                Vec::from_iter(self.list_requests(&report.id).filter(is_request).filter_map(derive_request));
            requests.sort_by_key(|request| (request.issued_at, request.location));
            requests.into_iter().for_each(|request| report.add_request(keys, request));
        };
        let find_repetition_time =
            |id| Some((self.list_entries(&id).find(|entry| report.is_repeated_by(entry))?.leaf.time, id));
        report.repeated_as = self.list_requests(&command).filter_map(find_repetition_time).max().map(|(_, id)| id);
        add_requests(&mut report);
        let group_id = report.get_group_id();
        let linked_ids = Vec::from_iter(self.list_requests(&group_id).filter(is_linked));
        if report.command.order.extensions.group.is_some() || !linked_ids.is_empty() {
            let mut reports = Vec::from_iter([group_id].into_iter().chain(linked_ids).filter_map(derive_report));
            reports.iter_mut().for_each(add_requests);
            let find_confirmation_time = |member| {
                let entries =
                    self.list_requests(&member).flat_map(|request| self.list_entries(&request).collect::<Vec<_>>());
                let confirms_member = |order: &CommandOrder| order.compute_confirmed_id() == Some(member);
                entries
                    .filter(|entry| entry.leaf.entry.get_order().is_some_and(confirms_member))
                    .map(|entry| entry.leaf.time)
                    .max()
            };
            report.group =
                CommandGroup::from_reports(group_id, report.command.order.satellite, &reports, find_confirmation_time);
        }
        report.restore_unapproved_end();
        report.coverage =
            LogCoverage::new(keys.registries, &self.start_times, &self.lost_logs, report.get_creation_time());
        apply_evictions(&self.evictions, &mut report);
        if let Some(watermark) = self.watermark {
            report.apply_watermark(watermark);
        }
        if report.find_effective_cancellation().is_some() {
            let version = self.versions.find_version(keys.verifier, report.command.order.satellite);
            report.software_version = version.map(|signed| signed.version);
        }
        Some(report)
    }

    /// Derives the reports whose entries or registries have changed since the last call.
    pub fn update_reports(&mut self, keys: FleetKeys<'_>) {
        self.restore_changed_commands();
        for location in self.links.take_redundant_heads(keys, &self.entries) {
            self.remove_entry(location);
        }
        if self.registries.as_ref() != Some(keys.registries) {
            self.registries = Some(keys.registries.clone());
            self.stale_commands.extend(self.locations_by_command.keys().chain(self.branch_orders.keys()));
        }
        if std::mem::take(&mut self.have_operations_changed) {
            let satellites = std::mem::take(&mut self.rekeyed_satellites);
            let dependent = self.reports.values().filter(|report| {
                report.release.needs_pending_operations || satellites.contains(&report.command.order.satellite)
            });
            self.stale_commands.extend(dependent.map(|report| report.id));
        }
        if std::mem::take(&mut self.have_evictions_changed) {
            self.reports.values_mut().for_each(|report| apply_evictions(&self.evictions, report));
        }
        for id in std::mem::take(&mut self.stale_commands) {
            let Some(report) = self.create_report(keys, id) else {
                self.reports.remove(&id);
                continue;
            };
            if !report.replaced_key_outcomes.is_empty() || report.find_effective_cancellation().is_some() {
                self.unproven_commands.entry(report.command.order.satellite).or_default().insert(id);
            }
            self.reports.insert(id, report);
        }
    }

    /// Lists the reports as of the last [`Self::update_reports`], in no order.
    pub fn list_reports(&self) -> impl Iterator<Item = &CommandReport> {
        self.reports.values()
    }

    /// Returns one of [`Self::list_reports`].
    pub fn get_report(&self, command: CommandId) -> Option<&CommandReport> {
        self.reports.get(&command)
    }

    /// Lists the commands that the order in `entry` cancels or confirms, and the first of its group.
    pub fn list_target_ids(entry: &Entry) -> Vec<CommandId> {
        let order = match entry.get_link().map(|signed| &signed.link.event) {
            Some(ChainEvent::Outcome { copy: Some(copy), .. }) => Some(&copy.command.order),
            _ => entry.get_order(),
        };
        order.map_or(Vec::new(), CommandOrder::list_related_ids)
    }

    fn record_targets(&mut self, request: CommandId, targets: Vec<CommandId>) {
        for target in &targets {
            self.requests_by_target.entry(*target).or_default().insert(request);
        }
        if !targets.is_empty() {
            self.targets_by_request.insert(request, targets);
        }
    }

    fn get_author(&self, commands: &[CommandId]) -> Option<PrincipalId> {
        commands.iter().find_map(|command| self.authors.get(command)).map(|(_, author)| *author)
    }

    /// An outcome can be read before its order, which may be in another log.
    fn record_author(&mut self, command: CommandId, order_leaf: &Leaf) {
        if self.authors.get(&command).is_none_or(|(time, _)| order_leaf.time < *time) {
            self.authors.insert(command, (order_leaf.time, order_leaf.client));
            for location in self.locations_by_command.get(&command).into_iter().flatten() {
                self.shares.assign_entry(&self.entries[location], Some(order_leaf.client));
            }
        }
    }

    /// Removes an entry and, with a command's last order, every other entry that is about no remaining command.
    fn evict_entry(&mut self, location: EntryLocation) {
        let is_order = |entry: &LoggedEntry| matches!(entry.leaf.entry, Entry::Command(_));
        let entry = &self.entries[&location];
        let Leaf { client, time, entry: content, .. } = &entry.leaf;
        let orders = content.list_command_ids().into_iter().filter_map(|id| self.find_order(id));
        let window_end = orders.map(|(_, order)| order.not_after).max().unwrap_or(*time);
        let command = content.get_order().map(CommandOrder::compute_id);
        let evictions = self.evictions.entry(location.log).or_default();
        evictions.principals.insert(*client);
        evictions.newest_time = evictions.newest_time.max(*time);
        match content {
            Entry::Command(signed) if signed.signatures.len() < 2 => {
                evictions.last_approval_time = evictions.last_approval_time.max(signed.order.get_start_deadline());
            }
            _ => evictions.last_window_end = evictions.last_window_end.max(Some(window_end)),
        }
        self.have_evictions_changed = true;
        self.remove_entry(location);
        let command = command.filter(|command| !self.list_entries(command).any(is_order));
        for location in command.and_then(|command| self.locations_by_command.get(&command).cloned()).unwrap_or_default()
        {
            let commands = self.entries[&location].leaf.entry.list_command_ids();
            if !commands.iter().any(|command| self.list_entries(command).any(is_order)) {
                self.remove_entry(location);
            }
        }
    }

    fn record_operation_change(&mut self, operation: &LoggedOperation) {
        self.have_operations_changed = true;
        self.rekeyed_satellites.extend(list_keyed_satellites(operation).map(|(satellite, _)| satellite));
    }

    fn remove_entry(&mut self, location: EntryLocation) {
        if let Some(operation) = self.operations.remove(&location) {
            self.record_operation_change(&operation);
        }
        let Some(entry) = self.entries.remove(&location) else { return };
        self.shares.remove_entry(&entry);
        self.links.remove_entry(&entry);
        for id in entry.leaf.entry.list_command_ids() {
            self.invalidate_report(id);
            let locations = self.locations_by_command.entry(id).or_default();
            locations.remove(&location);
            if locations.is_empty() {
                self.remove_command(id);
            }
        }
    }

    fn remove_command(&mut self, id: CommandId) {
        self.locations_by_command.remove(&id);
        self.authors.remove(&id);
        if self.branch_orders.contains_key(&id) {
            return;
        }
        self.reports.remove(&id);
        self.stale_commands.remove(&id);
        for target in self.targets_by_request.remove(&id).unwrap_or_default() {
            let requests = self.requests_by_target.entry(target).or_default();
            requests.remove(&id);
            if requests.is_empty() {
                self.requests_by_target.remove(&target);
            }
        }
    }

    fn invalidate_report(&mut self, command: CommandId) {
        self.stale_commands.insert(command);
        self.changed_commands.extend(self.archive.as_ref().map(|_| command));
        let targets = self.targets_by_request.get(&command).into_iter().flatten();
        self.stale_commands.extend(targets.filter(|target| {
            self.locations_by_command.contains_key(target) || self.branch_orders.contains_key(target)
        }));
        self.stale_commands.extend(self.requests_by_target.get(&command).into_iter().flatten());
        // Each order of a group, and whether it is cancelled, is in the reports of all others.
        for order in self.targets_by_request.get(&command).into_iter().flatten().chain([&command]) {
            if let Some([target]) = self.targets_by_request.get(order).map(Vec::as_slice) {
                self.stale_commands.extend(self.reports.contains_key(target).then_some(target));
                self.stale_commands.extend(self.requests_by_target.get(target).into_iter().flatten());
            }
        }
    }
}

fn apply_evictions(evictions: &BTreeMap<LogId, Evictions>, report: &mut CommandReport) {
    let created_at = report.get_creation_time();
    let logs = evictions.iter().filter(|(_, evicted)| evicted.newest_time >= created_at);
    report.coverage.evicted_centers = logs.map(|(log, _)| log.center).collect();
}

fn is_same_entry(left: &LoggedEntry, right: &LoggedEntry) -> bool {
    left.location == right.location && left.leaf == right.leaf
}

fn find_order(entry: &Entry, command: CommandId) -> Option<&CommandOrder> {
    entry.get_order().or_else(|| Some(&entry.get_link()?.link.find_copy(command)?.command.order))
}

/// An unverified link may hold the order of another command than the one that it names.
fn holds_order(entry: &Entry, command: CommandId) -> bool {
    find_order(entry, command).is_some_and(|order| order.compute_id() == command)
}
