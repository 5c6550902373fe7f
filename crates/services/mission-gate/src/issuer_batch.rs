//! Logs the routine telecommands that wait together as one [sequence](orbital_protocol::SignedCommand::sign_orders), in one
//! submission. No command waits for a batch: one forms of those that arrive during the previous submission.

use crate::issuer::{CommandEntry, CommandIssuer, IssueResult};
use crate::pending_table::PendingHazardTable;
use crate::queue::{QueuedCommand, UNSUBMITTED_EPOCH};
use orbital_client::{OutboxError, SubmissionRoute};
use orbital_protocol::{CommandClass, Entry, MAX_SEQUENCE_COMMAND_COUNT, MAX_SUBMISSION_BYTES, SignedCommand, codec};

/// Of the orders. The rest of a submission holds their signatures and paths.
const MAX_BATCH_BYTES: usize = MAX_SUBMISSION_BYTES / 2;

impl CommandIssuer<'_> {
    /// Returns the result of each command by its number, oldest first. Returns `None`, and has changed nothing, if the oldest
    /// command must be submitted alone. That command must never have been submitted.
    pub async fn submit_batch(
        &self,
        route: &mut SubmissionRoute,
        pending_table: &PendingHazardTable,
    ) -> Result<Option<Vec<(u64, QueuedCommand, IssueResult)>>, OutboxError> {
        let mut batch = self.select_batch(pending_table);
        let orders = Vec::from_iter(batch.iter().map(|(_, command)| command.order.clone()));
        // A command that the client refuses must fail alone, before its successor names it.
        let signed = (orders.len() > 1).then(|| route.get_submitter().sign_new_orders(&orders).ok());
        let Some(commands) = signed.flatten() else { return Ok(None) };
        // A repetition gets its signature once it has been checked.
        let is_signed = batch[0].1.get_repeated_id().is_none();
        let commands =
            if is_signed { commands } else { orders.into_iter().map(SignedCommand::create_unsigned).collect() };
        let entries = Vec::from_iter(commands.into_iter().map(Box::<SignedCommand>::new).map(Entry::Command));
        let result = loop {
            let log = route.select_log(false).await;
            self.queue.update_state(|update| {
                for (number, command) in batch.iter_mut().filter(|(_, command)| command.log != log) {
                    command.log = log;
                    update.set_command(*number, command.clone());
                }
            });
            self.queue.wait_until_commands_durable().await?;
            let submitter = route.get_submitter();
            if let Some(result) = route.run_with_failover(submitter.submit_entries(entries.clone())).await {
                break result;
            }
        };
        let results = batch.into_iter().zip(entries).zip(0u16..).map(|(((number, command), entry), position)| {
            let logged = result.as_ref().map(|receipt| CommandEntry {
                location: receipt.get_location(position.into()),
                leaf_hash: receipt.create_leaf(position, entry).compute_hash(),
                is_signed,
            });
            (number, command, logged.map_err(ToString::to_string))
        });
        Ok(Some(results.collect()))
    }

    /// Returns the oldest commands, with their final orders, as far as they are routine, of one port, and all or none repetitions.
    fn select_batch(&self, pending_table: &PendingHazardTable) -> Vec<(u64, QueuedCommand)> {
        let Some((table, command_count)) = pending_table.get_table() else { return Vec::new() };
        let queued = self.queue.read_state(|state| {
            let oldest = state.commands.iter().take(command_count.min(MAX_SEQUENCE_COMMAND_COUNT));
            Vec::from_iter(oldest.map(|(number, command)| (*number, command.clone())))
        });
        let head = self.client.get_session().get_head();
        let mut batch = Vec::<(u64, QueuedCommand)>::new();
        let mut byte_count = 0;
        for (number, mut command) in queued {
            let previous = batch.last().map(|(_, previous)| previous);
            let pending_class = table.classify_action(&command.order.action);
            self.finalize_order(&mut command, batch.iter().rev().map(|(_, earlier)| earlier), pending_class);
            byte_count += codec::get_encoded_size(&command.order);
            let has_same_port = previous.is_none_or(|previous| {
                (previous.order.satellite, previous.get_port()) == (command.order.satellite, command.get_port())
                    && previous.get_repeated_id().is_some() == command.get_repeated_id().is_some()
            });
            let can_join = command.log.epoch == UNSUBMITTED_EPOCH
                && pending_class == CommandClass::Routine
                && command.order.can_join_sequence(&head.state.registry);
            if !has_same_port || !can_join || byte_count > MAX_BATCH_BYTES {
                break;
            }
            batch.push((number, command));
        }
        batch
    }
}
