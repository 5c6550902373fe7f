//! Issues the queued telecommands, oldest first, in turn with the submissions of digests.
//!
//! A routine command whose center stops answering is issued at the next one, with the same identifier, so its target
//! runs it once. A hazardous one is never submitted to a second log.

use crate::GateEvent;
use crate::command_finality::LoggedCommand;
use crate::failures::FailureCounter;
use crate::pending_table::PendingHazardTable;
use crate::queue::{Queue, QueuedCommand, UNSUBMITTED_EPOCH};
use crate::yamcs::RecordState;
use futures::future::join_all;
use orbital_client::{
    Client, ClientError, CommandStage, DurableSubmitter, EntryLocation, OutboxError, Refusal, SubmissionRoute,
};
use orbital_protocol::ledger::list_mirror_centers;
use orbital_protocol::{CommandClass, CommandError, Entry, Hash, NodeId};
use std::time::Duration;

/// How often the gate asks a center that answers for its pending operations, before it leaves a packet unsigned.
const TABLE_ATTEMPT_COUNT: usize = 3;
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// The error is the reason for the command's failure.
pub(crate) type IssueResult = Result<CommandEntry, String>;

pub(crate) struct CommandEntry {
    pub location: EntryLocation,
    pub leaf_hash: Hash,
    pub is_signed: bool,
}

pub(crate) struct CommandIssuer<'a> {
    pub client: &'a Client,
    pub submitter: &'a DurableSubmitter,
    pub queue: &'a Queue,
    pub report_event: &'a dyn Fn(&GateEvent),
    pub sign_hazardous_commands: bool,
}

impl CommandIssuer<'_> {
    /// Runs until the queue is closed and has no command. The oldest `recovered_count` commands are of the previous run.
    pub async fn issue_commands(&self, mut recovered_count: usize) -> Result<(), OutboxError> {
        // One submission is made at a time, and a failure is synced first. So no command follows one that is not in the log,
        // unless they shared a submission or the disk has lost a removal.
        let mut may_be_submitted = recovered_count > 0;
        let mut pending_table = PendingHazardTable::default();
        loop {
            self.queue.wait_until(|state| state.is_closed || !state.commands.is_empty()).await;
            let oldest = self.queue.read_state(|state| {
                state.commands.first_key_value().map(|(number, command)| (*number, command.clone()))
            });
            let Some((number, command)) = oldest else { return Ok(()) };
            may_be_submitted &= command.log.epoch != UNSUBMITTED_EPOCH || self.queue.is_damaged;
            may_be_submitted |= command.log.epoch != UNSUBMITTED_EPOCH && command.is_classified;
            let attempt = tokio::select! {
                biased;
                result = self.issue_command(number, command.clone(), may_be_submitted, &mut pending_table) => Ok(result?),
                refusal = self.wait_for_key_refusal(command.log.center) => Err(refusal),
            };
            let (results, was_logged) = attempt.unwrap_or_else(|refusal| {
                let command = self.read_command(number).unwrap_or(command);
                let may_be_logged = may_be_submitted || command.log.epoch != UNSUBMITTED_EPOCH;
                let reason = format!("{refusal}{}", if may_be_logged { "; it may be in the log" } else { "" });
                (vec![(number, command, Err(reason))], may_be_submitted)
            });
            recovered_count = recovered_count.saturating_sub(results.len());
            may_be_submitted = recovered_count > 0 && (was_logged || self.queue.is_damaged);
            for (number, command, result) in results {
                pending_table.record_removal();
                self.finish_command(number, command, result).await?;
            }
        }
    }

    /// Returns the result of `command` and of those that have shared its submission, and whether the previous run has logged it.
    async fn issue_command(
        &self,
        number: u64,
        mut command: QueuedCommand,
        may_be_submitted: bool,
        pending_table: &mut PendingHazardTable,
    ) -> Result<(Vec<(u64, QueuedCommand, IssueResult)>, bool), OutboxError> {
        // Digests need the route while the disk stalls.
        self.queue.wait_until_commands_durable().await?;
        let mut route = self.submitter.lock_route().await;
        if may_be_submitted && let Some(result) = self.recover_command(&mut route, &command).await {
            let was_logged = result.is_ok();
            return Ok((vec![(number, command, result)], was_logged));
        }
        let pending_class = self.fetch_pending_class(&mut route, pending_table, &command).await;
        if !may_be_submitted {
            if let Some(results) = self.submit_batch(&mut route, pending_table).await? {
                return Ok((results, false));
            }
            self.update_order(number, &mut command, pending_class);
        }
        let result = self.submit_command(&mut route, number, command.clone(), pending_class).await?;
        Ok((vec![(number, self.read_command(number).unwrap_or(command), result)], false))
    }

    fn read_command(&self, number: u64) -> Option<QueuedCommand> {
        self.queue.read_state(|state| state.commands.get(&number).cloned())
    }

    /// Completes once the gate's key is revoked or replaced, which the route would treat as an outage without an end. A
    /// center with an old head refuses a new key too, so it takes a refusal by `center`, and no other one that accepts it.
    async fn wait_for_key_refusal(&self, center: NodeId) -> ClientError {
        loop {
            tokio::time::sleep(RETRY_DELAY).await;
            if let Err(error) = self.client.get_principal() {
                return error;
            }
            if let Err(error @ ClientError::Refused(Refusal::Invalid(_))) = self.client.refresh_head_from(center).await
            {
                let other_centers = list_mirror_centers(&self.client.get_session().get_head().state.registry, center);
                let results =
                    join_all(other_centers.into_iter().map(|other| self.client.refresh_head_from(other))).await;
                if results.iter().all(Result::is_err) {
                    return error;
                }
            }
        }
    }

    /// Refreshes the root head, and returns the class of `command` once the pending operations are in effect. A packet
    /// counts as hazardous while those are unknown.
    async fn fetch_pending_class(
        &self,
        route: &mut SubmissionRoute,
        pending_table: &mut PendingHazardTable,
        command: &QueuedCommand,
    ) -> CommandClass {
        loop {
            let center = route.select_log(false).await.center;
            let fetch_class = async {
                for _ in 0..TABLE_ATTEMPT_COUNT {
                    while self.client.refresh_head_from(center).await.is_err() {
                        tokio::time::sleep(RETRY_DELAY).await;
                    }
                    let class = pending_table.classify_action(self.client, self.queue, center, &command.order.action);
                    if let Some(class) = class.await {
                        return class;
                    }
                }
                CommandClass::Hazardous
            };
            if let Some(class) = route.run_with_failover(fetch_class).await {
                return class;
            }
        }
    }

    /// Applies [`Self::finalize_order`] to the oldest command, and stores it.
    fn update_order(&self, number: u64, command: &mut QueuedCommand, pending_class: CommandClass) {
        let previous = (command.order.clone(), command.is_classified);
        self.finalize_order(command, [], pending_class);
        if previous != (command.order.clone(), true) {
            self.queue.update_state(|update| update.set_command(number, command.clone()));
        }
    }

    /// Gives an order that was never submitted its predecessor, and the incarnation, the dictionary and the class of the
    /// current root head. The head at its arrival may be as old as the gate's last orderly stop. `batch` has the commands that
    /// precede it in its submission, newest first.
    pub fn finalize_order<'a>(
        &self,
        command: &mut QueuedCommand,
        batch: impl IntoIterator<Item = &'a QueuedCommand>,
        pending_class: CommandClass,
    ) {
        let state = &self.client.get_session().get_head().state;
        let is_routine_only = !self.sign_hazardous_commands && self.is_routine(command, pending_class);
        let order = &mut command.order;
        order.incarnation = state.get_incarnation(order.satellite);
        order.extensions.dictionary = state.registry.extensions.find_dictionary_digest(&order.action);
        order.set_routine_only(is_routine_only, state.registry.get_format());
        if command.sequence.is_some() {
            order.mark_repeatable();
        }
        let batch = Vec::from_iter(batch);
        command.order.predecessor = self.queue.read_state(|state| state.find_predecessor(command, batch));
        command.is_classified = true;
    }

    fn classify_command(&self, command: &QueuedCommand) -> CommandClass {
        self.client.get_session().get_head().state.registry.hazard_table.classify_action(&command.order.action)
    }

    fn is_routine(&self, command: &QueuedCommand, pending_class: CommandClass) -> bool {
        [self.classify_command(command), pending_class] == [CommandClass::Routine; 2]
    }

    /// Returns the failure of a hazardous command that may be in a log to which the route no longer leads.
    fn refuse_repetition(&self, command: &QueuedCommand) -> Option<IssueResult> {
        let center = command.log.center;
        (self.classify_command(command) == CommandClass::Hazardous)
            .then(|| Err(format!("center {center} gave no receipt; it may be in that center's log")))
    }

    async fn submit_command(
        &self,
        route: &mut SubmissionRoute,
        number: u64,
        mut command: QueuedCommand,
        pending_class: CommandClass,
    ) -> Result<IssueResult, OutboxError> {
        let mut signing_failures = FailureCounter::default();
        loop {
            // A hazardous command has one attempt, so it waits for a center that answers now.
            let log = route.select_log(self.classify_command(&command) == CommandClass::Hazardous).await;
            if command.log != log {
                command.log = log;
                self.queue.update_state(|update| update.set_command(number, command.clone()));
            }
            self.queue.wait_until_commands_durable().await?;
            let submitter = route.get_submitter();
            let is_routine = self.is_routine(&command, pending_class);
            let is_signed = match decide_signature(&command, is_routine, self.sign_hazardous_commands) {
                Ok(is_signed) => is_signed && command.get_repeated_id().is_none(),
                Err(error) => return Ok(Err(format!("{error}; it may be in a log"))),
            };
            let submit_order = submitter.log_packet(command.order.clone(), is_signed);
            let result = match route.run_with_failover(submit_order).await {
                Some(Ok(receipt)) => Some(Ok(CommandEntry {
                    location: receipt.get_location(0),
                    leaf_hash: receipt.first_leaf_hash,
                    is_signed,
                })),
                Some(Err(error @ ClientError::Signing(_))) => {
                    signing_failures.report_failure(format_args!("a command stays in the queue: {error}"));
                    tokio::time::sleep(RETRY_DELAY).await;
                    None
                }
                Some(Err(error)) => Some(Err(error.to_string())),
                None => self.refuse_repetition(&command),
            };
            if let Some(result) = result {
                return Ok(result);
            }
        }
    }

    async fn finish_command(
        &self,
        number: u64,
        command: QueuedCommand,
        result: IssueResult,
    ) -> Result<(), OutboxError> {
        match result {
            Ok(CommandEntry { location, leaf_hash, is_signed }) => {
                let id = command.order.compute_id();
                // A repetition is reported once it has been checked.
                let logged = command.get_repeated_id().is_none().then(|| {
                    (self.report_event)(&command.describe_logging(
                        self.classify_command(&command),
                        is_signed,
                        location,
                    ));
                    LoggedCommand::new(&command, location, leaf_hash)
                });
                let mut displaced = None;
                self.queue.update_state(|update| {
                    update.remove_command(number);
                    let (center, not_after) = (location.log.center, command.order.not_after);
                    update.set_yamcs_state(command.yamcs_key, RecordState::Logged { center, id, not_after });
                    update.push_open_command(QueuedCommand { log: location.log, ..command });
                    displaced = logged.and_then(|logged| update.push_logged_command(logged));
                });
                if let Some(event) = displaced {
                    self.queue.push_entry(event.create_entry());
                    (self.report_event)(&event);
                }
            }
            Err(reason) => {
                let failure =
                    RecordState::Failed { reason: format!("Command {}: {reason}.", command.order.compute_id()) };
                let event = command.describe_failure(reason);
                let change = self.queue.update_state(|update| {
                    update.remove_command(number);
                    update.set_yamcs_state(command.yamcs_key, failure);
                    if update.outbox.append_entry(event.create_entry()).is_err() {
                        update.state.status.dropped_command_count += 1;
                    }
                });
                // An operator who sees the failure may send the packet again, so no restart may issue this one.
                self.queue.outbox.wait_until_durable(change).await?;
                (self.report_event)(&event);
            }
        }
        Ok(())
    }

    /// Returns `None` if a command of the previous run is to be issued.
    async fn recover_command(&self, route: &mut SubmissionRoute, command: &QueuedCommand) -> Option<IssueResult> {
        if route.get_center() != command.log.center {
            let earlier_result = self.find_earlier_result(command).await.unwrap_or_default();
            return earlier_result.or_else(|| self.refuse_repetition(command));
        }
        let find_with_retry = async {
            let mut failures = FailureCounter::default();
            loop {
                match self.find_earlier_result(command).await {
                    Ok(result) => return result,
                    Err(error) => failures.report_failure(format_args!("cannot look up a queued command yet: {error}")),
                }
                tokio::time::sleep(RETRY_DELAY).await;
            }
        };
        route.run_with_failover(find_with_retry).await.unwrap_or_else(|| self.refuse_repetition(command))
    }

    /// Returns the location of a command that a previous run has logged, or the reason not to issue it.
    async fn find_earlier_result(&self, command: &QueuedCommand) -> Result<Option<IssueResult>, ClientError> {
        let center = command.log.center;
        Ok(match self.client.get_command_report(center, command.order.compute_id()).await {
            Ok(report) if matches!(report.stage, CommandStage::Contested | CommandStage::Orphaned) => {
                Some(Err(format!("it is in the log, and {}", report.stage)))
            }
            Ok(report) => {
                let leaf = self.client.get_entry(report.location, None).await?.entry.leaf;
                let is_signed = matches!(&leaf.entry, Entry::Command(logged) if !logged.signatures.is_empty());
                Some(match leaf.entry.get_order() == Some(&command.order) {
                    true => Ok(CommandEntry { location: report.location, leaf_hash: leaf.compute_hash(), is_signed }),
                    false => Err(format!("it is on a losing branch of {}", report.location.log)),
                })
            }
            Err(ClientError::CommandNotFound { .. }) => {
                // A lookup does not find a command on a losing branch, and such a command is never replayed.
                let has_ended = self.client.get_session().get_current_log(center)? != command.log
                    || !self.client.get_session().is_log_open(command.log);
                has_ended.then(|| Err(format!("{} has ended since it arrived; it may be in that log", command.log)))
            }
            Err(error) => return Err(error),
        })
    }
}

/// Returns whether the gate signs `order`. The sender of a packet may be an approver, so the gate's key must not count as one
/// of two people. The routine-only mark decides, since it is part of the identifier and cannot follow a later `is_routine`.
/// An unclassified order is one that an earlier release may already have signed and submitted.
fn decide_signature(
    command: &QueuedCommand,
    is_routine: bool,
    sign_hazardous_commands: bool,
) -> Result<bool, CommandError> {
    match (command.order.is_routine_only(), is_routine) {
        _ if sign_hazardous_commands => Ok(true),
        (true, true) => Ok(true),
        (true, false) => Err(CommandError::NoLongerRoutine),
        (false, _) => Ok(is_routine && !command.is_classified),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_client::OutboxLimits;
    use orbital_fixtures::TestFleet;
    use orbital_protocol::{FleetFormat, HOUSEKEEPING_APID, LogId, codec};

    fn create_command() -> QueuedCommand {
        QueuedCommand {
            order: TestFleet::create_order(NodeId(1), HOUSEKEEPING_APID, 0),
            source: ([127, 0, 0, 1], 1).into(),
            log: LogId { center: NodeId::FIRST_CENTER, epoch: 0 },
            is_classified: true,
            sequence: None,
            yamcs_key: None,
            role: Default::default(),
        }
    }

    /// Returns the command of `write_queue` after two restarts, between which it is stored again.
    fn recover_command(write_queue: impl FnOnce(&mut crate::queue::QueueUpdate<'_>)) -> QueuedCommand {
        let directory = tempfile::tempdir().unwrap();
        let open_queue = || Queue::open_directory(directory.path(), OutboxLimits::UNLIMITED).unwrap();
        open_queue().update_state(write_queue);
        open_queue().update_state(|update| update.set_command(1, update.state.commands[&1].clone()));
        open_queue().read_state(|state| state.commands[&1].clone())
    }

    #[test]
    fn keep_signature_consistent_with_routine_only_mark_after_class_change() {
        let mut command = create_command();
        let decisions = [false, true].map(|is_routine_only| {
            command.order.set_routine_only(is_routine_only, FleetFormat::NEWEST);
            [false, true].map(|is_routine| decide_signature(&command, is_routine, false))
        });
        assert_eq!(decisions, [[Ok(false), Ok(false)], [Err(CommandError::NoLongerRoutine), Ok(true)]]);
    }

    #[test]
    fn sign_no_recovered_order_that_was_hazardous_at_first_submission() {
        let command = recover_command(|update| update.push_command(create_command()));
        assert_eq!(decide_signature(&command, true, false), Ok(false), "signed without the routine-only mark");
    }

    #[test]
    fn sign_recovered_order_of_earlier_release_only_if_it_is_routine() {
        let QueuedCommand { order, source, log, .. } = create_command();
        let record = codec::encode_versioned(2, &(&order, source, log));
        let command = recover_command(|update| update.outbox.set_metadata(1, Some(record)));
        assert_eq!(command.order, order);
        assert_eq!(
            [false, true].map(|is_routine| decide_signature(&command, is_routine, false)),
            [Ok(false), Ok(true)]
        );
    }
}
