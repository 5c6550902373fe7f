//! Moves ended commands out of a catalog's memory, and back when an entry or a reader needs them.

use super::{CommandCatalog, Evictions, holds_order};
use crate::pending_operations::list_keyed_satellites;
use crate::statement::has_valid_key;
use crate::{CommandReport, FleetKeys, LoggedEntry, SatelliteVersions, shares::PrincipalShares};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{codec::Statement, *};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

/// Holds the commands that have left a catalog. After a failed read it is damaged, and answers as if it were empty.
pub trait CommandArchive: Send + Sync {
    /// Returns the entries of `command`, which is no longer archived afterwards. The result is empty if it was not.
    fn take_entries(&self, command: CommandId) -> Vec<LoggedEntry>;
    /// Lists the cancellations and confirmations of `command` that have been archived at any time.
    fn list_requests(&self, command: CommandId) -> Vec<CommandId>;
    /// Lists the campaigns of `command` that have been archived at any time.
    fn list_campaigns(&self, command: CommandId) -> Vec<CommandId>;
    fn is_damaged(&self) -> bool;
    /// Reports that the archive is of another log.
    fn mark_damaged(&self);
}

/// What a catalog keeps in memory of the root-final entries.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct CatalogCheckpoint {
    entries: Vec<LoggedEntry>,
    versions: SatelliteVersions,
    evictions: BTreeMap<LogId, Evictions>,
}

impl CommandCatalog {
    /// [`Self::list_reports`] omits the commands in `archive`. Each returns when an entry names it or depends on it.
    pub fn with_archive(self, archive: Arc<dyn CommandArchive>) -> Self {
        Self { archive: Some(archive), ..self }
    }

    pub fn get_archive(&self) -> Option<&Arc<dyn CommandArchive>> {
        self.archive.as_ref()
    }

    /// Removes every entry, and keeps the share limit and the archive.
    pub fn clear_entries(&mut self) {
        let shares = self.shares.get_limit().map(PrincipalShares::new).unwrap_or_default();
        let watermark = self.watermark.map(|_| MissionTime::ZERO);
        *self = Self { shares, watermark, archive: self.archive.take(), ..Self::default() };
    }

    pub fn create_checkpoint(&self) -> CatalogCheckpoint {
        let entries = self.entries.values().filter(|entry| entry.status == EntryStatus::RootFinal).cloned().collect();
        CatalogCheckpoint { entries, versions: self.versions.clone(), evictions: self.evictions.clone() }
    }

    /// The catalog must be empty.
    pub fn restore_checkpoint(&mut self, checkpoint: CatalogCheckpoint) {
        self.versions = checkpoint.versions;
        self.evictions = checkpoint.evictions;
        checkpoint.entries.into_iter().for_each(|entry| self.add_entry(entry));
    }

    /// Takes `ids` from the archive, with the commands that their reports depend on. With `needs_campaigns`, that includes every
    /// command of their campaigns. Call [`Self::update_reports`] afterwards.
    pub fn restore_commands(&mut self, ids: impl IntoIterator<Item = CommandId>, needs_campaigns: bool) {
        let Some(archive) = self.archive.clone() else { return };
        // The flag is false for a command that only a report depends on.
        let mut pending = Vec::from_iter(ids.into_iter().map(|id| (id, needs_campaigns)));
        let mut visited = BTreeSet::new();
        while let Some((id, needs_campaigns)) = pending.pop() {
            if !visited.insert((id, needs_campaigns)) {
                continue;
            }
            archive.take_entries(id).into_iter().for_each(|entry| self.restore_entry(id, entry));
            pending.extend(archive.list_requests(id).into_iter().map(|request| (request, false)));
            let Some((_, order)) = self.find_order(id) else { continue };
            if needs_campaigns {
                let previous = order.extensions.campaign.as_ref().and_then(|link| link.previous);
                let related = archive.list_campaigns(id).into_iter().chain(previous).chain(order.list_target_ids());
                pending.extend(related.map(|id| (id, true)));
            }
            pending.extend(order.compute_target_id().or(order.get_group_id()).map(|target| (target, false)));
        }
    }

    pub(super) fn restore_changed_commands(&mut self) {
        let ids = std::mem::take(&mut self.changed_commands);
        self.restore_commands(ids.iter().copied(), true);
        let predecessors = Vec::from_iter(ids.iter().filter_map(|id| self.find_order(*id)?.1.predecessor));
        self.restore_commands(predecessors, false);
    }

    /// Unlike [`Self::add_entry`], this adds `entry` to no other command that it names.
    fn restore_entry(&mut self, id: CommandId, entry: LoggedEntry) {
        let location = entry.location;
        if holds_order(&entry.leaf.entry, id) {
            self.record_targets(id, Self::list_target_ids(&entry.leaf.entry));
        }
        if matches!(entry.leaf.entry, Entry::Command(_)) {
            self.record_author(id, &entry.leaf);
        }
        if !self.entries.contains_key(&location) {
            self.shares.assign_entry(&entry, self.get_author(&[id]));
            self.links.add_entry(&entry);
            self.entries.insert(location, entry);
        }
        self.locations_by_command.entry(id).or_default().insert(location);
        self.stale_commands.insert(id);
    }

    /// Lists the commands that can leave: those with only root-final entries for which `has_ended` holds, that are not among the
    /// `retained_count` with the newest entries, and on which no remaining command depends. The reports must be up to date.
    pub fn select_ended_commands(
        &self,
        keys: FleetKeys<'_>,
        retained_count: usize,
        has_ended: impl Fn(&CommandReport, MissionTime) -> bool,
    ) -> BTreeSet<CommandId> {
        let find_last_entry =
            |id| Some((self.list_entries(id).map(|entry| (entry.leaf.time, entry.location)).max()?, *id));
        let mut times = Vec::from_iter(self.reports.keys().filter_map(find_last_entry));
        times.sort_unstable();
        times.truncate(times.len().saturating_sub(retained_count));
        let chain_evidence = self.find_chain_evidence(keys);
        let can_leave =
            |entry: &LoggedEntry| entry.status == EntryStatus::RootFinal && !chain_evidence.contains(&entry.location);
        let is_selected = |((last_time, _), id): &((MissionTime, EntryLocation), CommandId)| {
            let report = &self.reports[id];
            // An operation that is not known yet can change how a later registry judges the command.
            (keys.registries.is_complete() || report.get_terminal_outcome().is_some())
                && has_ended(report, *last_time)
                && !self.branch_orders.contains_key(id)
                && self.list_entries(id).all(can_leave)
        };
        let mut selected = BTreeSet::from_iter(times.into_iter().filter(is_selected).map(|(_, id)| id));
        // A campaign leaves as a whole.
        let mut successors = HashMap::<_, Vec<_>>::new();
        for report in self.reports.values() {
            if let Some(previous) = report.command.order.extensions.campaign.as_ref().and_then(|link| link.previous) {
                successors.entry(previous).or_default().push(report.id);
            }
        }
        let mut retained = Vec::from_iter(self.reports.keys().copied().filter(|id| !selected.contains(id)));
        while let Some(id) = retained.pop() {
            let related = self.list_dependencies(id).into_iter().chain(successors.remove(&id).unwrap_or_default());
            retained.extend(related.filter(|id| selected.remove(id)));
        }
        selected
    }

    /// Removes the result of [`Self::select_ended_commands`], which the archive now has, and the links that no report needs.
    pub fn remove_archived_commands(&mut self, keys: FleetKeys<'_>, ids: &BTreeSet<CommandId>) {
        ids.iter().for_each(|id| self.remove_command(*id));
        let mut needed_locations = self.find_chain_evidence(keys);
        needed_locations.extend(self.locations_by_command.values().flatten().chain(self.operations.keys()));
        let is_unneeded = |location: &EntryLocation, entry: &mut LoggedEntry| {
            entry.status == EntryStatus::RootFinal && !needed_locations.contains(location)
        };
        for (_, entry) in self.entries.extract_if(.., is_unneeded) {
            self.shares.remove_entry(&entry);
            self.links.remove_entry(&entry);
        }
    }

    /// Finds the links that were logged after the operation that replaces their key, and the statements after each. Only the hash chain
    /// confirms the former.
    fn find_chain_evidence(&self, keys: FleetKeys<'_>) -> BTreeSet<EntryLocation> {
        let keyed = self.operations.values().flat_map(list_keyed_satellites).map(|(satellite, _)| satellite);
        let find_pending_time = |satellite| keys.find_pending_key_replacement(self.operations.values(), satellite);
        let pending_times =
            BTreeMap::from_iter(BTreeSet::from_iter(keyed).into_iter().map(|id| (id, find_pending_time(id))));
        let mut locations = BTreeSet::new();
        for LoggedEntry { location, leaf, .. } in self.entries.values() {
            if let Some(SignedLink { link, .. }) = leaf.entry.get_link()
                && let Some(pending_time) = pending_times.get(&link.satellite)
                && (pending_time.is_some_and(|time| time <= leaf.time)
                    || has_valid_key(keys, link.satellite, leaf).is_ok_and(|is_valid| !is_valid))
            {
                locations.insert(*location);
                locations.extend(self.links.list_successors(link.compute_hash()));
            }
        }
        locations
    }
}
