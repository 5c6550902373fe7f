//! Runs the telecommands of a port in their order of arrival; see `journal/mission-gate-order.md`.
//!
//! Each order names the port's previous open command as its predecessor, so the satellite enforces the order without a
//! round trip. A command that can never succeed thereby blocks all later ones for good, and only that makes it safe to
//! issue their packets again.

use crate::GateEvent;
use crate::queue::{Queue, QueuedCommand, UNSUBMITTED_EPOCH};
use crate::yamcs::RecordState;
use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use orbital_client::{Client, ClientError, CommandReport, OrderOptions};
use orbital_config::MissionClock;
use orbital_protocol::{CommandId, CommandOrder, LogId, OutcomeKind};
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const CONCURRENT_READ_COUNT: usize = 16;
/// After its window, a command's report gets this much mission time to show that the command was never approved.
const EXPIRY_DELAY_MS: u64 = 600_000;

/// Marks a command of an ordered port.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SequenceMember {
    /// The satellite and the configured input, which a restart keeps.
    pub port: String,
    /// The blocked command whose packet this one repeats.
    pub replaces: Option<CommandId>,
}

/// What is known about the oldest open command of a port.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Progress {
    Open,
    /// It starts no more, and may have succeeded.
    Ended,
    /// It never succeeds, so none of its successors has run or will.
    Unsuccessful,
    /// The same, and only its predecessor has kept it from running.
    Blocked,
}

impl Progress {
    fn from_outcome(kind: OutcomeKind) -> Self {
        match kind {
            OutcomeKind::PredecessorFailed => Self::Blocked,
            _ if kind.is_success() || kind.may_conceal_outcome() => Self::Ended,
            _ => Self::Unsuccessful,
        }
    }
}

pub(crate) struct SequenceFollower<'a> {
    pub client: &'a Client,
    pub queue: &'a Queue,
    pub clock: MissionClock,
    pub log_event: &'a dyn Fn(&GateEvent),
}

impl SequenceFollower<'_> {
    /// Removes each open command from the queue once it has ended, and queues the packets that it blocks again.
    pub async fn follow_sequences(&self) -> Infallible {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let ports: BTreeSet<String> = self.queue.read_state(|state| {
                state.open_commands.values().filter_map(QueuedCommand::get_port).map(str::to_owned).collect()
            });
            join_all(ports.iter().map(|port| self.advance_port(port))).await;
        }
    }

    async fn advance_port(&self, port: &str) {
        let find_oldest = || {
            self.queue.read_state(|state| state.list_open_commands(port).next().map(|(key, open)| (key, open.clone())))
        };
        while let Some((key, oldest)) = find_oldest() {
            match self.read_progress(&oldest).await {
                Progress::Open => return,
                Progress::Ended => drop(self.queue.update_state(|update| update.remove_open_command(key))),
                progress => {
                    if let Err(error) = self.requeue_successors(port, progress == Progress::Blocked).await {
                        return tracing::warn!(port, %error, "cannot issue the blocked telecommands again yet");
                    }
                }
            }
        }
    }

    async fn read_progress(&self, command: &QueuedCommand) -> Progress {
        let now = self.clock.get_time();
        let report = self.read_report(command).await.ok();
        let has_never_run = |report: CommandReport| {
            let status = report.derive_status(&self.client.get_session().get_head().state, &Default::default(), now);
            status.is_terminal && !status.may_have_run
        };
        match report.as_ref().and_then(CommandReport::get_terminal_outcome) {
            Some(kind) => Progress::from_outcome(kind),
            None if now <= command.order.not_after.add_ms(EXPIRY_DELAY_MS) => Progress::Open,
            None if report.is_some_and(has_never_run) => Progress::Unsuccessful,
            None => Progress::Ended,
        }
    }

    async fn read_report(&self, command: &QueuedCommand) -> Result<CommandReport, ClientError> {
        self.client.get_command_report(command.log.center, command.order.compute_id()).await
    }

    /// Replaces the port's oldest command and its successors with new orders for the packets that must still run.
    async fn requeue_successors(&self, port: &str, includes_oldest: bool) -> Result<(), ClientError> {
        let list_chain = || self.queue.read_state(|state| select_chain(state.list_open_commands(port)));
        let chain = list_chain();
        let candidates = futures::stream::iter(&chain[usize::from(!includes_oldest)..]);
        let checks = candidates.map(async |(_, command)| self.check_repetition(command).await);
        let repetitions: Vec<_> = checks.buffered(CONCURRENT_READ_COUNT).try_collect().await?;
        // A queued command names a member of the chain, and must join it first. A closed queue issues nothing more.
        self.queue.wait_until(|state| !state.is_closed && state.list_queued_commands(port).next().is_none()).await;
        let whole_chain = list_chain();
        if whole_chain.first().map(|(key, _)| key) != Some(&chain[0].0) {
            return Ok(());
        }
        let mut failures = Vec::new();
        let joined = whole_chain[chain.len()..].iter().map(|(_, command)| Repetition::Due(command));
        self.queue.update_state(|update| {
            whole_chain.iter().for_each(|(key, _)| update.remove_open_command(*key));
            for repetition in repetitions.into_iter().chain(joined) {
                match repetition {
                    Repetition::Due(command) => {
                        update.set_yamcs_state(command.yamcs_key, RecordState::Queued);
                        update.append_command(self.create_replacement(command));
                    }
                    Repetition::Obsolete => {}
                    Repetition::Unknown(command) => failures.push(command.describe_failure(
                        "its predecessor has not succeeded, so it never runs, and no center has its entry".into(),
                    )),
                }
            }
        });
        failures.iter().for_each(self.log_event);
        Ok(())
    }

    async fn check_repetition<'a>(&self, command: &'a QueuedCommand) -> Result<Repetition<'a>, ClientError> {
        if self.clock.get_time() > command.order.get_start_deadline() {
            return Ok(Repetition::Obsolete);
        }
        let report = match self.read_report(command).await {
            Err(ClientError::CommandNotFound { .. }) => return Ok(Repetition::Unknown(command)),
            result => result?,
        };
        let is_only_blocked = report.get_terminal_outcome().is_none_or(|kind| kind == OutcomeKind::PredecessorFailed);
        let is_due = is_only_blocked && report.find_authorized_cancellation().is_none();
        Ok(if is_due { Repetition::Due(command) } else { Repetition::Obsolete })
    }

    fn create_replacement(&self, command: &QueuedCommand) -> QueuedCommand {
        let CommandOrder { satellite, not_before, not_after, execute_at, ref action, .. } = command.order;
        let id = command.order.compute_id();
        let options = OrderOptions { not_before, not_after, execute_at, predecessor: None };
        let mut order = self.client.create_order(satellite, action.clone(), options);
        order.extensions.issued_at = Some(self.clock.get_time());
        let original_reason = command.yamcs_key.and(command.order.extensions.reason.clone());
        let reason = original_reason.unwrap_or_else(|| format!("replaces {id}, whose predecessor has not succeeded"));
        order.extensions.reason = Some(reason);
        order.set_routine_only(
            command.order.is_routine_only(),
            self.client.get_session().get_head().state.registry.get_format(),
        );
        let sequence = command.sequence.clone().map(|member| SequenceMember { replaces: Some(id), ..member });
        QueuedCommand { order, sequence, log: LogId { epoch: UNSUBMITTED_EPOCH, ..command.log }, ..*command }
    }
}

/// Whether the packet of a blocked command is issued again.
enum Repetition<'a> {
    Due(&'a QueuedCommand),
    /// It is cancelled, has expired, or has been refused for a reason of its own.
    Obsolete,
    /// Its entry is lost, and a cancellation may be too.
    Unknown(&'a QueuedCommand),
}

/// Returns the first of `commands`, and the following ones for as long as each names the one before it.
fn select_chain<'a>(commands: impl Iterator<Item = (u64, &'a QueuedCommand)>) -> Vec<(u64, QueuedCommand)> {
    let mut previous_id = None;
    let is_linked = |(_, command): &(u64, &QueuedCommand)| {
        previous_id.replace(command.order.compute_id()).is_none_or(|id| command.order.predecessor == Some(id))
    };
    commands.take_while(is_linked).map(|(key, command)| (key, command.clone())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeat_no_successor_of_a_command_that_may_have_succeeded() {
        use OutcomeKind::*;
        for kind in [Executed, Forwarded, EffectUnknown, WrongIncarnation] {
            assert_eq!(Progress::from_outcome(kind), Progress::Ended, "{kind:?}");
        }
        for kind in [Failed, Expired, Cancelled, Unauthorized] {
            assert_eq!(Progress::from_outcome(kind), Progress::Unsuccessful, "{kind:?}");
        }
    }
}
