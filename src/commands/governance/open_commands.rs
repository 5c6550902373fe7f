//! Lists the open commands that an operation voids, and obtains consent.

use crate::commands::{client_session::ClientSession, command::CommandView, history_file::format_signers};
use anyhow::ensure;
use orbital_client::{CommandFollower, CommandScope, UnreadLog};
use orbital_history::{StateChange, VoidingCause};
use orbital_protocol::{CommandId, GovernanceAction, GovernanceOperation, LogId, escape_text};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

/// Where an unread log causes only a warning, one that yields nothing for this long counts as unread. So a dead center
/// barely delays the revocation of a leaked key.
const READ_PROGRESS_TIMEOUT: Duration = Duration::from_secs(3);
/// Such a revocation ends its scan after this time.
const URGENT_SCAN_TIMEOUT: Duration = Duration::from_secs(15);
/// Any other scan ends after this many request timeouts. Each step of a read at a dead center takes one.
const SCAN_TIMEOUT_FACTOR: u32 = 6;
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args, Clone, Copy)]
pub struct ConsentArguments {
    /// Proceed although the operation voids open commands, makes void ones valid again, or may void those of a log that
    /// cannot be read. They are listed in any case.
    #[arg(long, global = true)]
    pub void_commands: bool,
    /// Keep the open commands: `submit` logs the operation only once they have ended. Not for a key that has leaked.
    #[arg(long, global = true, conflicts_with = "void_commands")]
    pub keep_commands: bool,
}

impl ConsentArguments {
    /// The choice in the `drafted` file holds unless an option overrides it.
    pub fn keeps_commands(self, drafted: &OpenCommands) -> bool {
        self.keep_commands || (drafted.are_kept && !self.void_commands)
    }
}

/// What `draft` has found, for `sign` to show offline. It is not signed, and `submit` looks again.
#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OpenCommands {
    /// Whether the drafter has passed `--keep-commands`.
    pub are_kept: bool,
    pub items: Vec<VoidedCommand>,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VoidedCommand {
    id: CommandId,
    description: String,
    cause: String,
}

impl OpenCommands {
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    /// Prints the commands, and fails if there are any that are neither kept nor given up.
    pub fn require_consent(&self, may_void: bool) -> anyhow::Result<()> {
        if self.items.is_empty() {
            return Ok(());
        }
        let revives_command = self.items.iter().any(|item| item.cause == VoidingCause::Revived.to_string());
        let verb = if revives_command { "voids or revives" } else { "voids" };
        let effect = if self.are_kept { "waits for the end of" } else { verb };
        eprintln!("The operation {effect} these open commands:");
        for VoidedCommand { id, description, cause } in &self.items {
            eprintln!("  {id}\n    {}\n    {}", escape_text(description), escape_text(cause));
        }
        ensure!(
            self.are_kept || may_void,
            "the operation {verb} {} open commands, so nothing was changed; pass --void-commands to consent, or draft or \
             submit with --keep-commands to let them end first. Another approver can keep a hazardous one with \
             `orbital command countersign`",
            self.items.len()
        );
        Ok(())
    }
}

/// How far a log has been read, and how many lookups its center has answered.
type LogProgress = BTreeMap<LogId, (u64, usize)>;

/// Only progress in an unread log counts, since the others have new commands for as long as the fleet is in use.
fn has_progress(unread_logs: &[UnreadLog], previous: &LogProgress, current: &LogProgress) -> bool {
    unread_logs.iter().any(|unread| previous.get(&unread.log) != current.get(&unread.log))
}

/// Decides whether logs that are still unread are read again.
struct RetryTimer {
    deadline: Instant,
    /// How long reads are repeated without progress.
    idle_timeout: Duration,
    progress_time: Instant,
}

impl RetryTimer {
    /// Records a read that has ended at `now`, and returns whether another should follow.
    fn record_read(&mut self, now: Instant, has_progress: bool) -> bool {
        if has_progress {
            self.progress_time = now;
        }
        now < self.deadline && (has_progress || now - self.progress_time < self.idle_timeout)
    }
}

/// The result of [`CommandScanner::scan_commands`].
pub struct Scan {
    pub items: Vec<VoidedCommand>,
    /// The logs that may hold further commands.
    pub unread_logs: Vec<UnreadLog>,
}

/// Keeps what it has read, so that a further scan under other states reads only what is new.
pub struct CommandScanner<'a> {
    session: &'a ClientSession,
    operation: &'a GovernanceOperation,
    follower: CommandFollower,
}

impl<'a> CommandScanner<'a> {
    pub fn new(session: &'a ClientSession, operation: &'a GovernanceOperation) -> Self {
        let scope = session.get_time().map_or(CommandScope::All, CommandScope::OpenAt);
        let follower = session.client.follow_selected_commands(scope);
        Self { session, operation, follower: follower.look_up_selectively() }
    }

    /// Prints the commands that one of `changes` voids. Fails if there are any, or an unread log may hold any, unless they
    /// `are_kept` or the caller `may_void` them.
    pub async fn obtain_consent(
        &self,
        changes: &[StateChange<'_>],
        are_kept: bool,
        may_void: bool,
    ) -> anyhow::Result<OpenCommands> {
        let needs_all_logs = !are_kept && !may_void && changes.iter().any(StateChange::may_invalidate_commands);
        let Scan { items, unread_logs } = self.scan_commands(changes, needs_all_logs).await?;
        for UnreadLog { log, reason, .. } in &unread_logs {
            eprintln!("warning: the operation may also void commands of {log}, which was not read: {reason}");
        }
        let open_commands = OpenCommands { are_kept, items };
        open_commands.require_consent(may_void)?;
        ensure!(
            !needs_all_logs || unread_logs.is_empty(),
            "the operation may void open commands of {} unread logs, so nothing was changed; pass --void-commands to \
             consent, as for a leaked key, or --keep-commands to wait for those logs, or retry with a longer --timeout",
            unread_logs.len()
        );
        Ok(open_commands)
    }

    /// With `needs_all_logs`, it waits for the mirrors of a dead center.
    pub async fn scan_commands(&self, changes: &[StateChange<'_>], needs_all_logs: bool) -> anyhow::Result<Scan> {
        let changes = Vec::from_iter(changes.iter().copied().filter(StateChange::may_affect_commands));
        if changes.is_empty() {
            return Ok(Scan { items: Vec::new(), unread_logs: Vec::new() });
        }
        let is_urgent = self.operation.is_urgent() && !needs_all_logs;
        let timeout = if is_urgent { URGENT_SCAN_TIMEOUT } else { self.session.get_timeout() * SCAN_TIMEOUT_FACTOR };
        let deadline = Instant::now() + timeout;
        let is_closing = |action: &GovernanceAction| matches!(action, GovernanceAction::CloseEpoch { .. });
        let waits_for_mirrors = needs_all_logs || (self.operation.actions.iter().any(is_closing) && !is_urgent);
        let mut unread_logs = self.read_logs(waits_for_mirrors, deadline).await;
        let ids = {
            let catalog = self.follower.lock_catalog().await;
            Vec::from_iter(changes.iter().flat_map(|change| change.list_candidates(catalog.list_reports())))
        };
        if self.follower.require_commands(ids) && self.follower.has_skipped_entries() {
            unread_logs = self.read_logs(waits_for_mirrors, deadline).await;
        }
        Ok(Scan { items: self.list_voided_commands(&changes).await?, unread_logs })
    }

    /// Returns the logs of which entries may be missing, and may still be read.
    async fn read_logs(&self, waits_for_mirrors: bool, deadline: Instant) -> Vec<UnreadLog> {
        let state = &self.session.client.get_session().get_head().state;
        let get_position =
            |log: LogId| (self.follower.get_next_index(log), self.follower.count_answered_lookups(log.center));
        let get_progress = || LogProgress::from_iter(state.chain.logs.keys().map(|log| (*log, get_position(*log))));
        let read_timeout = if waits_for_mirrors { Duration::MAX } else { READ_PROGRESS_TIMEOUT };
        // A mirror's empty answer counts only after its center has been silent for one request timeout.
        let idle_timeout = if waits_for_mirrors { self.session.get_timeout() * 3 / 2 } else { Duration::ZERO };
        let mut timer = RetryTimer { deadline, idle_timeout, progress_time: Instant::now() };
        loop {
            let previous_progress = get_progress();
            let remaining_time = deadline.saturating_duration_since(Instant::now()).max(READ_PROGRESS_TIMEOUT);
            let mut unread_logs = self.follower.read_logs(read_timeout.min(remaining_time)).await;
            unread_logs.retain(|unread| !unread.is_remainder_read && unread.has_active_holder(&state.registry));
            let has_progress = has_progress(&unread_logs, &previous_progress, &get_progress());
            if unread_logs.is_empty() || !timer.record_read(Instant::now(), has_progress) {
                return unread_logs;
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    async fn list_voided_commands(&self, changes: &[StateChange<'_>]) -> anyhow::Result<Vec<VoidedCommand>> {
        let all_reports = self.follower.list_reports(None, &[]).await;
        let now = self.session.get_time()?;
        let mut ids = BTreeSet::new();
        let voided = changes.iter().flat_map(|change| change.list_voided_commands(&all_reports, now));
        let voided = Vec::from_iter(voided.filter(|(report, _)| ids.insert(report.id)));
        let reports = Vec::from_iter(voided.iter().map(|(report, _)| (*report).clone()));
        let views = CommandView::decode_reports(self.session, &reports).await?;
        let utc = self.session.utc;
        let commands = views.iter().zip(voided).map(|(view, (report, cause))| {
            let description = format!(
                "{}, satellite {}, from {}: {}, signed by {}",
                report.stage,
                view.order.satellite,
                utc.format_time(view.order.get_start_time()),
                view.format_action(),
                format_signers(&report.signers, report.logged_at, utc)
            );
            VoidedCommand { id: report.id, description, cause: cause.to_string() }
        });
        Ok(commands.collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_protocol::NodeId;

    #[test]
    fn end_scan_at_its_deadline_despite_progress_and_earlier_without() {
        let start = Instant::now();
        let get_time = |elapsed_s| start + Duration::from_secs(elapsed_s);
        let mut timer =
            RetryTimer { deadline: get_time(60), idle_timeout: Duration::from_secs(15), progress_time: start };
        for (elapsed_s, has_progress, expected) in [
            (14, false, true),
            (15, false, false),
            (20, true, true),
            (34, false, true),
            (59, true, true),
            (60, true, false),
        ] {
            assert_eq!(timer.record_read(get_time(elapsed_s), has_progress), expected, "after {elapsed_s} s");
        }
    }

    #[test]
    fn count_progress_only_in_unread_logs() {
        let [live_log, dead_log] = [1001, 1002].map(|center| LogId { center: NodeId(center), epoch: 0 });
        let unread_logs = [UnreadLog::new(dead_log, "no answer")];
        let previous = LogProgress::from([(live_log, (10, 5)), (dead_log, (10, 5))]);
        let has_progress_at = |live_position, dead_position| {
            has_progress(&unread_logs, &previous, &[(live_log, live_position), (dead_log, dead_position)].into())
        };
        assert!(!has_progress_at((20, 9), (10, 5)));
        assert!(has_progress_at((10, 5), (11, 5)));
        assert!(has_progress_at((10, 5), (10, 6)));
    }
}
