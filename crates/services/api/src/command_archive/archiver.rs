//! Moves ended commands from the catalog to the archive, and restores both at a start.

use super::{ARCHIVE_VERSION, ArchivedCommands, CommandCategory, CommandSummary, Counts};
use crate::{blocking::run_blocking, command_alerts::is_watched, state::ServerState};
use orbital_client::{Client, CommandFollower, CommandReport, FollowerCheckpoint, StatusEvidence};
use orbital_history::{CommandCatalog, FleetKeys, SoftwareLoad};
use orbital_index::Index;
use orbital_protocol::MissionTime;
use std::{path::Path, sync::Arc, time::Duration};

const DIRECTORY_NAME: &str = "commands";
/// The memory for the open orders of one submitting principal: about 100,000 small ones.
const MAX_COMMAND_SHARE_BYTES: usize = 256 << 20;
/// This many commands stay in memory even if they have ended.
const RETAINED_COUNT: usize = 1_000;
/// Each batch ends with a checkpoint of the commands in memory, so a smaller one is not written.
const MIN_BATCH_COUNT: usize = 250;
/// Without a batch, a checkpoint follows this many root-final entries, or a quarter of the commands in memory if that is more.
const MIN_CHECKPOINT_ENTRY_COUNT: usize = 256;
const MIN_INTERVAL: Duration = Duration::from_secs(1);
/// A round that finds no batch, as among many open commands, is followed by this many times its duration.
const IDLE_FACTOR: u32 = 20;

type Checkpoint = (FollowerCheckpoint, Vec<(CommandCategory, usize)>, usize);

/// Returns a follower that continues at the archive's checkpoint.
pub(crate) async fn open_follower(client: &Client, data_directory: &Path) -> (CommandFollower, Arc<ArchivedCommands>) {
    let _kept_in_memory = std::fs::create_dir_all(data_directory);
    let archive = Arc::new(ArchivedCommands::new(Index::open(data_directory.join(DIRECTORY_NAME))));
    let catalog = CommandCatalog::with_share_limit(MAX_COMMAND_SHARE_BYTES).with_archive(archive.clone());
    let follower = CommandFollower::new(client, catalog);
    if let Some((checkpoint, commands, campaigns)) = archive.index.read_checkpoint::<Checkpoint>(ARCHIVE_VERSION)
        && follower.restore_checkpoint(checkpoint).await
    {
        *archive.counts.lock() = Counts { commands: commands.into_iter().collect(), campaigns };
    } else {
        archive.clear_tables();
    }
    (follower, archive)
}

pub(crate) async fn archive_ended_commands(state: Arc<ServerState>) {
    let mut is_checkpoint_durable = true;
    let mut delay = MIN_INTERVAL;
    let mut stored_entry_count = 0;
    loop {
        tokio::time::sleep(delay).await;
        let archive = &state.archived_commands;
        if archive.index.is_damaged() {
            tracing::warn!("the stored commands are damaged or of another log; reading every command again");
            state.commands.clear_entries(|| archive.clear_tables()).await;
        }
        let mut catalog = state.commands.lock_catalog().await;
        let start = std::time::Instant::now();
        let task_state = state.clone();
        let entry_count = state.commands.count_final_entries();
        let is_due = entry_count.abs_diff(stored_entry_count)
            >= MIN_CHECKPOINT_ENTRY_COUNT.max(catalog.list_reports().count() / 4);
        let write_batch = move || {
            task_state.commands.with_keys(&mut catalog, |catalog, keys| write_batch(&task_state, catalog, keys, is_due))
        };
        let has_batch = run_blocking(write_batch).await;
        if has_batch {
            stored_entry_count = entry_count;
        }
        if has_batch || !is_checkpoint_durable {
            is_checkpoint_durable = archive.index.persist_checkpoint();
        }
        let is_idle = !has_batch && state.commands.find_backlog_time().is_none();
        delay = if is_idle { MIN_INTERVAL.max(start.elapsed() * IDLE_FACTOR) } else { MIN_INTERVAL };
    }
}

/// Returns whether it has created a checkpoint: because that `is_due`, or enough commands had ended.
fn write_batch(state: &ServerState, catalog: &mut CommandCatalog, keys: FleetKeys<'_>, is_due: bool) -> bool {
    if !is_due && catalog.list_reports().count() < RETAINED_COUNT + MIN_BATCH_COUNT {
        return false;
    }
    catalog.update_reports(keys);
    let head = state.client.get_session().get_head();
    let centers = Vec::from_iter(head.state.registry.centers.keys().copied());
    let now = state.clock.get_time();
    // A log that is further behind would bring each command back with its own copies of the outcomes.
    let backlog_time = state.commands.find_backlog_time().unwrap_or(MissionTime::MAX);
    // The stage must stay whichever center is unread later.
    let has_ended = |report: &CommandReport, last_time| {
        last_time < backlog_time && report.get_stage_given(&centers, now).1 && !is_watched(report, now)
    };
    let mut ids = catalog.select_ended_commands(keys, RETAINED_COUNT, has_ended);
    let archive = &state.archived_commands;
    if (!is_due && ids.len() < MIN_BATCH_COUNT) || archive.index.is_damaged() {
        return false;
    }
    for campaign in catalog.list_campaigns(&head.state, &[], now).iter().filter(|campaign| ids.contains(&campaign.id)) {
        archive.add_campaign(campaign, catalog.get_campaign(campaign.id).into_iter().flatten().map(|report| report.id));
    }
    ids.retain(|id| {
        let report = catalog.get_report(*id).expect("a selected command has a report");
        let Some(mut summary) = CommandSummary::new(catalog, report, &[], now) else { return false };
        summary.category.is_run_unknown =
            report.derive_status(&head.state, &StatusEvidence::default(), now).is_run_unknown;
        archive.add_command(catalog, *id, summary);
        if let Some(load) = SoftwareLoad::from_report(report, &head.state, &[], now) {
            archive.add_load(load);
        }
        true
    });
    catalog.remove_archived_commands(keys, &ids);
    let counts = archive.counts.lock();
    let commands = counts.commands.iter().map(|(category, count)| (category.clone(), *count)).collect();
    let checkpoint: Checkpoint = (state.commands.create_checkpoint(catalog), commands, counts.campaigns);
    archive.index.create_checkpoint(ARCHIVE_VERSION, &checkpoint);
    true
}
