//! Keeps the ended commands on disk, so that the server's memory, its start and a page of a list do not depend on their number.
//!
//! The archive is derived data. Its tables change only while the catalog is locked, and a checkpoint holds the rest of the catalog.

mod archiver;
mod selection;
mod summary;

pub(crate) use archiver::{archive_ended_commands, open_follower};
pub(crate) use selection::{CommandQuery, Matches};
pub(crate) use summary::{CommandCategory, CommandSummary, SortKey};

use crate::error::{ApiError, ApiResult};
use orbital_history::{CampaignSummary, CommandArchive, CommandCatalog, LoggedEntry, SoftwareLoad};
use orbital_index::{Index, IndexTable};
use orbital_protocol::*;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{collections::HashMap, io};

/// An archive of another version is rebuilt. Raise it with each change to a table or to a type in the checkpoint.
const ARCHIVE_VERSION: u32 = 2;

#[derive(Default)]
struct Counts {
    commands: HashMap<CommandCategory, usize>,
    campaigns: usize,
}

pub(crate) struct ArchivedCommands {
    index: Index,
    counts: Mutex<Counts>,
    /// How often the archive has been cleared, each time with the catalog.
    generation: AtomicU64,
    /// These three have exactly the archived commands: by identifier, by their last order's time, and by list and [`SortKey`].
    summaries: IndexTable<CommandSummary>,
    submission_times: IndexTable<CommandSummary>,
    lists: IndexTable<CommandSummary>,
    // The rows of the remaining tables stay while a command is back in memory.
    /// By location. One entry can name many commands.
    entries: IndexTable<LoggedEntry>,
    /// By command.
    locations: IndexTable<Vec<EntryLocation>>,
    /// By the command that each names.
    requests: IndexTable<CommandId>,
    /// The campaigns of each command.
    memberships: IndexTable<CommandId>,
    /// The key of each campaign in `campaigns`, by identifier.
    campaign_keys: IndexTable<Vec<u8>>,
    /// Summaries as JSON, by time of issue and identifier.
    campaigns: IndexTable<Vec<u8>>,
    /// By satellite, from its last successful load on.
    loads: IndexTable<Vec<SoftwareLoad>>,
}

fn create_list_prefix(center: Option<NodeId>, is_success: bool) -> Vec<u8> {
    codec::encode(&(center, is_success))
}

fn create_location_key(location: EntryLocation) -> Vec<u8> {
    SortKey { issued_at: MissionTime::ZERO, location }.to_bytes()
}

impl ArchivedCommands {
    fn new(index: Index) -> Self {
        Self {
            counts: Mutex::default(),
            generation: AtomicU64::default(),
            summaries: index.get_table(1),
            submission_times: index.get_table(2),
            lists: index.get_table(3),
            entries: index.get_table(4),
            locations: index.get_table(5),
            requests: index.get_table(6),
            memberships: index.get_table(7),
            campaign_keys: index.get_table(8),
            campaigns: index.get_table(9),
            loads: index.get_table(10),
            index,
        }
    }

    /// Call it after a read, since a damaged archive answers as if it were empty.
    pub fn check_integrity(&self) -> ApiResult<()> {
        if self.index.is_damaged() {
            return Err(ApiError::from_temporary_failure("the stored commands are damaged, and will be read again"));
        }
        Ok(())
    }

    pub fn get_generation(&self) -> u64 {
        self.generation.load(Ordering::SeqCst)
    }

    /// Call it after a request that began at `generation`. The logs that the request has read may have been forgotten since.
    pub fn check_generation(&self, generation: u64) -> ApiResult<()> {
        if self.get_generation() != generation {
            return Err(ApiError::from_temporary_failure("the stored commands were damaged, and are being read again"));
        }
        Ok(())
    }

    fn clear_tables(&self) {
        self.generation.fetch_add(1, Ordering::SeqCst);
        self.index.clear_tables();
        *self.counts.lock() = Counts::default();
    }

    /// Lists each table that has `summary`, with its key there.
    fn list_summary_keys(&self, summary: &CommandSummary) -> Vec<(&IndexTable<CommandSummary>, Vec<u8>)> {
        let id = &summary.id.0[..];
        let last_time = summary.submissions.iter().map(|(_, time)| time.0).max().unwrap_or_default();
        let mut keys =
            vec![(&self.summaries, id.into()), (&self.submission_times, [&last_time.to_be_bytes(), id].concat())];
        for center in summary.category.centers.iter().copied().map(Some).chain([None]) {
            let prefix = create_list_prefix(center, summary.category.is_success());
            let key = summary.get_sort_key(center).map(|key| [&prefix[..], &key.to_bytes(), id].concat());
            keys.extend(key.map(|key| (&self.lists, key)));
        }
        keys
    }

    fn add_command(&self, catalog: &CommandCatalog, id: CommandId, summary: CommandSummary) {
        let mut locations = Vec::new();
        for entry in catalog.list_entries(&id) {
            self.entries.insert_value(&create_location_key(entry.location), entry);
            locations.push(entry.location);
        }
        self.locations.insert_value(&id.0, &locations);
        for target in catalog.find_order(id).into_iter().flat_map(|(_, order)| order.list_related_ids()) {
            self.requests.insert_value([target.0, id.0].as_flattened(), &id);
        }
        self.list_summary_keys(&summary).into_iter().for_each(|(table, key)| table.insert_value(&key, &summary));
        *self.counts.lock().commands.entry(summary.category).or_default() += 1;
    }

    fn add_load(&self, load: SoftwareLoad) {
        let key = load.satellite.0.to_be_bytes();
        let mut loads = self.loads.read_value(&key).ok().flatten().unwrap_or_default();
        loads.retain(|other| other.command != load.command);
        loads.push(load);
        SoftwareLoad::remove_superseded(&mut loads);
        self.loads.insert_value(&key, &loads);
    }

    pub fn list_loads(&self) -> io::Result<Vec<SoftwareLoad>> {
        itertools::Itertools::flatten_ok(self.loads.read_prefix(&[])).collect()
    }

    fn add_campaign(&self, campaign: &CampaignSummary, members: impl Iterator<Item = CommandId>) {
        members
            .for_each(|member| self.memberships.insert_value([member.0, campaign.id.0].as_flattened(), &campaign.id));
        match self.campaign_keys.read_value(&campaign.id.0) {
            Ok(Some(previous_key)) => self.campaigns.remove_value(&previous_key),
            _ => self.counts.lock().campaigns += 1,
        }
        let key = [&campaign.issued_at.0.to_be_bytes()[..], &campaign.id.0].concat();
        self.campaigns.insert_value(&key, &serde_json::to_vec(campaign).expect("all map keys are strings"));
        self.campaign_keys.insert_value(&campaign.id.0, &key);
    }

    /// Adds the archived campaigns to those of the catalog, which are more current. Returns the newest `max_count` of all, newest
    /// first, and the number of all.
    pub fn merge_campaigns(
        &self,
        mut campaigns: Vec<CampaignSummary>,
        max_count: usize,
    ) -> io::Result<(Vec<CampaignSummary>, usize)> {
        let mut total_count = self.counts.lock().campaigns;
        for campaign in &campaigns {
            total_count += usize::from(self.campaign_keys.read_value(&campaign.id.0)?.is_none());
        }
        for bytes in self.campaigns.read_prefix(&[]).rev().take(max_count) {
            campaigns.push(serde_json::from_slice(&bytes?)?);
        }
        let mut campaigns =
            Vec::from_iter(itertools::Itertools::unique_by(campaigns.into_iter(), |campaign| campaign.id));
        campaigns.sort_by_key(|campaign| std::cmp::Reverse((campaign.issued_at, campaign.id)));
        campaigns.truncate(max_count);
        Ok((campaigns, total_count))
    }
}

impl CommandArchive for ArchivedCommands {
    fn take_entries(&self, command: CommandId) -> Vec<LoggedEntry> {
        let Ok(Some(summary)) = self.summaries.read_value(&command.0) else { return Vec::new() };
        let read_entry = |location| self.entries.read_value(&create_location_key(location)).ok()?;
        let locations = self.locations.read_value(&command.0).ok().flatten();
        let Some(entries) = locations.and_then(|locations| locations.into_iter().map(read_entry).collect()) else {
            self.index.mark_damaged();
            return Vec::new();
        };
        self.list_summary_keys(&summary).into_iter().for_each(|(table, key)| table.remove_value(&key));
        self.counts.lock().commands.entry(summary.category).and_modify(|count| *count -= 1);
        entries
    }

    fn list_requests(&self, command: CommandId) -> Vec<CommandId> {
        self.requests.read_prefix(&command.0).map_while(Result::ok).collect()
    }

    fn list_campaigns(&self, command: CommandId) -> Vec<CommandId> {
        self.memberships.read_prefix(&command.0).map_while(Result::ok).collect()
    }

    fn is_damaged(&self) -> bool {
        self.index.is_damaged()
    }

    fn mark_damaged(&self) {
        self.index.mark_damaged();
    }
}
