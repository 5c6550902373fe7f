//! Lists the open commands that an operation voids, and obtains consent or waits for their end.

use crate::commands::{
    client_session::ClientSession, command::CommandView, history_file::format_signers, progress::start_spinner,
};
use anyhow::ensure;
use orbital_client::{CommandFollower, CommandScope, UnreadLog};
use orbital_history::{StateChange, VoidingCause};
use orbital_protocol::{CommandId, GovernanceAction, GovernanceOperation, LogId, RootState, escape_text};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// A log that yields nothing for this long counts as unread, so that a dead center barely delays a revocation.
const READ_PROGRESS_TIMEOUT: Duration = Duration::from_secs(3);
/// Repeated lookups can find entries without end, and a principal's flood can extend a log without end. After this time,
/// only an operation that is not urgent continues its scan, and only while it advances in a log.
const SCAN_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args, Clone, Copy)]
pub struct ConsentArguments {
    /// Proceed although the operation voids open commands, or makes void ones valid again. They are listed in any case.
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

/// How far a log has been read, and how many entries the lookups at its center have found.
type LogProgress = BTreeMap<LogId, (u64, u64)>;

/// Only progress in an unread log counts, since the others have new commands for as long as the fleet is in use.
fn has_progress(unread_logs: &[UnreadLog], previous: &LogProgress, current: &LogProgress, elapsed: Duration) -> bool {
    let mut positions = unread_logs.iter().filter_map(|unread| previous.get(&unread.log).zip(current.get(&unread.log)));
    positions.any(|((previous_index, previous_found_count), (index, found_count))| {
        index > previous_index || (elapsed < SCAN_TIMEOUT && found_count > previous_found_count)
    })
}

pub struct CommandScanner<'a> {
    session: &'a ClientSession,
    follower: CommandFollower,
    change: StateChange<'a>,
    progress_timeout: Duration,
    is_urgent: bool,
}

impl<'a> CommandScanner<'a> {
    /// `before` and `after` are the states without and with `operation`.
    pub fn new(
        session: &'a ClientSession,
        operation: &GovernanceOperation,
        before: &'a RootState,
        after: &'a RootState,
    ) -> Self {
        let change = StateChange { context: session.client.get_session().get_context(), before, after };
        // The end of a dead center's log is known only after the request timeout, which bounds each step of a read.
        let closes_epoch = operation.actions.iter().any(|action| matches!(action, GovernanceAction::CloseEpoch { .. }));
        let is_urgent = operation.is_urgent();
        let progress_timeout = if closes_epoch && !is_urgent { Duration::MAX } else { READ_PROGRESS_TIMEOUT };
        let scope = session.get_time().map_or(CommandScope::All, CommandScope::OpenAt);
        Self { session, follower: session.client.follow_selected_commands(scope), change, progress_timeout, is_urgent }
    }

    /// Also warns of each log that could not be read.
    pub async fn list_open_commands(&self, are_kept: bool) -> anyhow::Result<OpenCommands> {
        for UnreadLog { log, reason, .. } in self.read_logs().await {
            eprintln!("warning: the operation may also void commands of {log}, which was not read: {reason}");
        }
        Ok(OpenCommands { are_kept, items: self.list_voided_commands().await? })
    }

    /// Waits until every log is read and the operation voids nothing, also of the commands that are issued meanwhile.
    pub async fn wait_for_commands(&self) -> anyhow::Result<()> {
        let spinner = start_spinner("waiting for the open commands to end".into());
        loop {
            let is_awaited = |unread: &UnreadLog| unread.has_active_holder(&self.change.before.registry);
            let unread_log_count = self.read_logs().await.into_iter().filter(is_awaited).count();
            let command_count = self.list_voided_commands().await?.len();
            if unread_log_count == 0 && command_count == 0 {
                return Ok(());
            }
            spinner
                .set_message(format!("waiting for {command_count} open commands and {unread_log_count} unread logs"));
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the logs of which entries may be missing.
    async fn read_logs(&self) -> Vec<UnreadLog> {
        let logs = Vec::from_iter(self.session.client.get_session().get_head().state.chain.logs.keys().copied());
        let get_position =
            |log: LogId| (self.follower.get_next_index(log), self.follower.count_found_entries(log.center));
        let get_progress = || LogProgress::from_iter(logs.iter().map(|log| (*log, get_position(*log))));
        let start_time = Instant::now();
        loop {
            let previous_progress = get_progress();
            let mut unread_logs = self.follower.read_logs(self.progress_timeout).await;
            unread_logs.retain(|unread| !unread.is_remainder_read);
            let elapsed = start_time.elapsed();
            let is_overdue = self.is_urgent && elapsed >= SCAN_TIMEOUT;
            if is_overdue || !has_progress(&unread_logs, &previous_progress, &get_progress(), elapsed) {
                return unread_logs;
            }
        }
    }

    async fn list_voided_commands(&self) -> anyhow::Result<Vec<VoidedCommand>> {
        let all_reports = self.follower.list_reports(None, &[]).await;
        let voided = self.change.list_voided_commands(&all_reports, self.session.get_time()?);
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
    fn count_progress_only_in_unread_logs_and_lookups_only_until_timeout() {
        let [live_log, dead_log] = [1001, 1002].map(|center| LogId { center: NodeId(center), epoch: 0 });
        let unread_logs = [UnreadLog::new(dead_log, "no answer")];
        let previous = LogProgress::from([(live_log, (10, 5)), (dead_log, (10, 5))]);
        let has_progress_at = |live_position, dead_position, elapsed| {
            let current = [(live_log, live_position), (dead_log, dead_position)].into();
            has_progress(&unread_logs, &previous, &current, elapsed)
        };
        assert!(!has_progress_at((20, 9), (10, 5), Duration::ZERO));
        assert!(has_progress_at((10, 5), (11, 5), SCAN_TIMEOUT));
        assert!(has_progress_at((10, 5), (10, 6), Duration::ZERO));
        assert!(!has_progress_at((10, 5), (10, 6), SCAN_TIMEOUT));
    }
}
