//! The hazardous commands, cancellations and selections that still need passes.

use futures::StreamExt;
use orbital_client::{
    Client, CommandReport, CommandStage, EntryLocation, LinkReports, LoggedPlanChanges, OpenCommandFollower, UnreadLog,
};
use orbital_planner::{OpenCommand, count_phases};
use orbital_protocol::{CommandClass, GroupRole, LogId, MissionTime, NodeId, VoteProgress};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A dead center or gateway delays a cycle by this much. A longer read of a log continues in the background.
const READ_TIMEOUT: Duration = Duration::from_millis(500);
/// The planner gets this many commands, those with the first deadlines.
const MAX_COMMAND_COUNT: usize = 4096;
/// The commands that one log has taken in the same period of this length share one read of their votes.
const VOTE_PERIOD_MS: u64 = 60_000;
const CONCURRENT_VOTE_READ_COUNT: usize = 64;
/// The memory for the orders of one principal: about 25,000 small ones.
const MAX_SHARE_BYTES: usize = 64 << 20;

pub(crate) struct CommandWatcher {
    client: Client,
    follower: OpenCommandFollower,
    /// The votes of the last cycle, which stand in while a gateway does not answer.
    last_votes: BTreeMap<(LogId, u64), VoteProgress>,
    /// The same for an entry that is not logged yet.
    next_progress: VoteProgress,
    /// The centers whose logs, or their mirrors, the last read has not finished.
    pub unread_centers: BTreeSet<NodeId>,
}

impl CommandWatcher {
    /// It finds the plan changes that have expired up to `plan_lookback_ms` before `now`.
    pub fn new(client: Client, now: MissionTime, plan_lookback_ms: u64) -> Self {
        Self {
            follower: OpenCommandFollower::new(&client, now, MAX_SHARE_BYTES, plan_lookback_ms),
            client,
            last_votes: BTreeMap::new(),
            next_progress: VoteProgress::default(),
            unread_centers: BTreeSet::new(),
        }
    }

    /// Returns the plan changes that were read since the last call.
    pub async fn read_logs(&mut self, now: MissionTime) -> LoggedPlanChanges {
        let (unread_logs, changes) = self.follower.read_logs(now, READ_TIMEOUT).await;
        let is_unfinished =
            |unread: &&UnreadLog| !unread.is_remainder_read && self.client.get_session().is_log_open(unread.log);
        self.unread_centers = unread_logs.iter().filter(is_unfinished).map(|unread| unread.log.center).collect();
        for unread in unread_logs {
            tracing::debug!(log = %unread.log, reason = unread.reason, "commands of this log may be missing");
        }
        changes
    }

    pub async fn list_open_commands(&mut self, now: MissionTime, reports: &LinkReports) -> Vec<OpenCommand> {
        let catalog = self.follower.get_follower().lock_catalog().await;
        let mut commands = Vec::from_iter(catalog.list_reports().filter_map(|report| find_open_order(report, now)));
        drop(catalog);
        commands.sort_by_key(|(location, command)| (command.deadline, *location));
        commands.truncate(MAX_COMMAND_COUNT);
        let get_key =
            |(location, command): &(EntryLocation, OpenCommand)| (location.log, command.logged_at.0 / VOTE_PERIOD_MS);
        let mut last_locations = BTreeMap::new();
        for item @ (location, _) in commands.iter().filter(|(_, command)| !command.progress.is_final) {
            let last = last_locations.entry(get_key(item)).or_insert(*location);
            *last = (*location).max(*last);
        }
        let reads = futures::stream::iter(last_locations).map(async |(key, location)| {
            let progress = self.fetch_votes(location, reports).await.or_else(|| self.last_votes.get(&key).cloned());
            (key, progress.unwrap_or_else(|| self.next_progress.clone()))
        });
        self.last_votes = reads.buffer_unordered(CONCURRENT_VOTE_READ_COUNT).collect().await;
        for item in commands.iter_mut().filter(|(_, command)| !command.progress.is_final) {
            item.1.progress = self.last_votes[&get_key(item)].clone();
        }
        commands.into_iter().map(|(_, command)| command).collect()
    }

    /// Returns the sweeps that a command needs if `center` logs it now.
    pub async fn count_phases(&mut self, center: NodeId, reports: &LinkReports) -> usize {
        if let Ok(log) = self.client.get_session().get_current_log(center)
            && let Some(progress) = self.fetch_votes(EntryLocation { log, index: u64::MAX }, reports).await
        {
            self.next_progress = progress;
        }
        count_phases(&self.next_progress)
    }

    async fn fetch_votes(&self, location: EntryLocation, reports: &LinkReports) -> Option<VoteProgress> {
        tokio::time::timeout(2 * READ_TIMEOUT, self.client.fetch_votes(location, reports)).await.ok()?.ok()
    }
}

/// Returns the order that must reach the target: the command's cancellation if it has one, and otherwise the command.
fn find_open_order(report: &CommandReport, now: MissionTime) -> Option<(EntryLocation, OpenCommand)> {
    let order = &report.command.order;
    // A replacement or selection must also precede the command that would otherwise start, unless that is due already.
    let decision_deadline = report.group.as_ref().and_then(|group| group.find_decision_deadline(order));
    let own_deadline = order.execute_at.unwrap_or(order.not_after);
    let deadline = decision_deadline.filter(|time| *time > now).map_or(own_deadline, |time| time.min(own_deadline));
    let (stage, location, logged_at) = match report.find_open_cancellation() {
        Some(request) if request.is_authorized => (request.stage, request.location, request.issued_at),
        _ => (report.stage, report.location, report.logged_at),
    };
    let is_open = report.is_authorized && stage.awaits_delivery() && now < deadline;
    let is_urgent = report.class == CommandClass::Hazardous || order.get_group_role() == GroupRole::Selection;
    if !is_urgent || !is_open {
        return None;
    }
    let progress = VoteProgress { is_final: stage != CommandStage::AwaitingRoot, ..VoteProgress::default() };
    Some((
        location,
        OpenCommand { center: location.log.center, target: order.satellite, logged_at, deadline, progress },
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_fixtures::TestFleet;
    use orbital_history::{CommandCatalog, FleetKeys, LoggedEntry};
    use orbital_protocol::*;

    #[test]
    fn deliver_selection_before_default_starts() {
        let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 1));
        let start_time = MissionTime(5000);
        let default = CommandOrder { execute_at: Some(start_time), ..TestFleet::create_order(NodeId(1), BURN_APID, 0) };
        let selection = default.create_selection([0; 16], GroupMember::from_order(&default), 1, None);
        let mut catalog = CommandCatalog::default();
        for (order, index) in [default, selection.clone()].into_iter().zip(0..) {
            let command = fleet.sign_command(order, &[FleetSpec::FIRST_OPERATOR, FleetSpec::SECOND_OPERATOR]);
            let leaf = TestFleet::create_leaf(MissionTime::ZERO, Entry::Command(Box::new(command)));
            let location = EntryLocation { log: TestFleet::LOG, index };
            catalog.add_entry(LoggedEntry { location, status: EntryStatus::GroundFinal, leaf });
        }
        let registries = RegistryHistory::reconstruct(&fleet.context, &fleet.genesis, &fleet.genesis.registry, []);
        let keys = FleetKeys { verifier: &fleet.create_verifier(), registries: &registries };
        let report = catalog.create_report(keys, selection.compute_id()).unwrap();
        let (_, command) = find_open_order(&report, MissionTime::ZERO).unwrap();
        assert_eq!((command.deadline, command.progress.is_final), (start_time, true));
    }
}
