//! Moves the queue into the ledger.
//!
//! At most one submission is in flight. After a restart, the receipt of any new submission therefore shows that the
//! previous run's last one is either in the log or can never be.

use crate::input::FailureCounter;
use crate::queue::{Attempt, Queue, QueueState, QueuedCommand, SequenceBound};
use orbital_client::{ClientError, CommandStage, EntryLocation, SubmissionLookup, Submitter};
use orbital_protocol::{CommandAction, CommandClass, CommandId, Entry, Hash, LogId, NodeId, Submission};
use serde::Serialize;
use std::net::SocketAddr;
use std::time::Duration;

const RETRY_DELAY: Duration = Duration::from_millis(500);

/// What the gate reports to its operator. All kinds but the first are also logged, as the JSON of an operator action.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(tag = "event", rename_all = "kebab-case")]
pub enum GateEvent {
    /// A telecommand is ground-final. A hazardous one now awaits a second operator.
    CommandLogged {
        id: CommandId,
        satellite: NodeId,
        class: CommandClass,
        packet_digest: Hash,
        source: SocketAddr,
        location: EntryLocation,
    },
    /// A telecommand has no receipt, and is never repeated. `reason` says whether it may still be in the log.
    CommandFailed { id: CommandId, satellite: NodeId, packet_digest: Hash, source: SocketAddr, reason: String },
    /// Telecommands arrived while the queue was full. They were not uplinked.
    CommandsDropped { packet_count: u64 },
    /// Telemetry packets arrived while the queue was full. They were passed on, but have no digest in the log.
    TelemetryDropped { packet_count: u64 },
    /// Bytes of a TCP stream were not whole packets. They were neither issued as commands nor passed on.
    InputRejected { satellite: NodeId, source: SocketAddr, byte_count: usize, digest: Hash, reason: String },
    /// A TCP peer stopped answering, reset its connection, or read too slowly.
    ConnectionLost { peer: SocketAddr, reason: String },
    /// The previous run crashed or left a queue. Each of its telecommands will be reported as logged or failed.
    QueueRecovered {
        command_count: usize,
        /// Telemetry digests and events.
        entry_count: usize,
        /// Packets that the previous run had not synced yet are lost.
        has_crashed: bool,
        /// The disk has damaged a synced record. If it damaged both copies of one, packets are missing or digests may be
        /// logged twice.
        is_damaged: bool,
    },
}

impl GateEvent {
    pub(crate) fn create_entry(&self) -> Entry {
        Entry::OperatorAction { bytes: serde_json::to_vec(self).expect("an event has only strings and numbers") }
    }
}

pub(crate) struct Recorder<'a> {
    submitter: &'a Submitter,
    center: NodeId,
    queue: &'a Queue,
    report_event: &'a dyn Fn(&GateEvent),
    /// A [`GateEvent::QueueRecovered`] that has no receipt yet.
    recovery: Option<GateEvent>,
    /// Commands up to this number are from a previous run, which may have submitted them.
    last_recovered_number: Option<u64>,
    next_submission: Option<SequenceBound>,
}

impl<'a> Recorder<'a> {
    /// Reports what the previous run left in `queue`, and marks the queue as in use.
    pub fn new(
        submitter: &'a Submitter,
        center: NodeId,
        queue: &'a Queue,
        report_event: &'a dyn Fn(&GateEvent),
    ) -> Self {
        let describe_queue = |state: &QueueState| GateEvent::QueueRecovered {
            command_count: state.commands.len(),
            entry_count: state.entries.len(),
            has_crashed: state.status.is_running,
            is_damaged: queue.is_damaged,
        };
        let recovery = queue.needs_recovery().then(|| queue.read_state(describe_queue)).inspect(report_event);
        let last_recovered_number = queue.read_state(|state| state.commands.keys().next_back().copied());
        queue.update_state(|state| state.status.is_running = true);
        Self { submitter, center, queue, report_event, recovery, last_recovered_number, next_submission: None }
    }

    /// Returns whether the previous run's end is in the log, or needs no report.
    pub fn has_recovered(&self) -> bool {
        self.recovery.is_none()
    }

    /// Alternates between one batch of entries and one telecommand, until the queue is closed and empty.
    pub async fn record_queue(&mut self) {
        let (queue, mut failures) = (self.queue, FailureCounter::default());
        loop {
            if self.has_recovered() {
                queue.wait_until(|state| state.is_closed || !state.is_empty()).await;
                if queue.read_state(QueueState::is_empty) {
                    return;
                }
            }
            self.queue_drop_counts();
            let (entry_result, command_result) = (self.record_entries().await, self.record_command().await);
            let has_progress = matches!(command_result, Ok(true));
            if let Err(error) = entry_result.and(command_result) {
                failures.report_failure(format_args!("cannot log the queue yet: {error}"));
                if !has_progress {
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
        }
    }

    fn queue_drop_counts(&self) {
        let status = self.queue.read_state(|state| state.status);
        if let packet_count @ 1.. = status.dropped_command_count {
            self.queue_drop_event(GateEvent::CommandsDropped { packet_count }, |state| {
                state.status.dropped_command_count = 0;
            });
        }
        if let packet_count @ 1.. = status.dropped_telemetry_count {
            self.queue_drop_event(GateEvent::TelemetryDropped { packet_count }, |state| {
                state.status.dropped_telemetry_count = 0;
            });
        }
    }

    fn queue_drop_event(&self, event: GateEvent, reset_count: fn(&mut QueueState)) {
        if self.queue.read_state(QueueState::has_entry_capacity) {
            self.queue.update_state(|state| {
                state.push_entry(event.create_entry());
                reset_count(state);
            });
            (self.report_event)(&event);
        }
    }

    /// Logs the oldest telecommand or reports its failure. Returns `false` if there is none.
    async fn record_command(&self) -> Result<bool, ClientError> {
        let get_oldest = |state: &QueueState| state.commands.iter().next().map(|(key, value)| (*key, value.clone()));
        let Some((number, command)) = self.queue.read_state(get_oldest) else { return Ok(false) };
        self.queue.wait_until_durable(number).await;
        let is_recovered = Some(number) <= self.last_recovered_number;
        let earlier_result = if is_recovered { self.find_earlier_result(&command).await? } else { None };
        let QueuedCommand { order, source, .. } = command;
        let result = match earlier_result {
            Some(result) => result,
            None => match self.submitter.issue_command(order.clone()).await {
                Ok(receipt) => Ok(receipt.get_location(0)),
                Err(error) => Err(error.to_string()),
            },
        };
        let (id, satellite) = (order.compute_id(), order.satellite);
        let CommandAction::Packet { bytes } = &order.action else { unreachable!("the gate queues only packets") };
        let packet_digest = Hash::compute(bytes);
        match result {
            Ok(location) => {
                let head = self.submitter.get_client().get_session().get_head();
                let class = head.state.registry.hazard_table.classify_action(&order.action);
                (self.report_event)(&GateEvent::CommandLogged {
                    id,
                    satellite,
                    class,
                    packet_digest,
                    source,
                    location,
                });
                self.queue.update_state(|state| state.remove_command(number));
            }
            Err(reason) => {
                let event = GateEvent::CommandFailed { id, satellite, packet_digest, source, reason };
                let removal_number = self.queue.update_state(|state| {
                    state.remove_command(number);
                    state.status.dropped_command_count += u64::from(!state.push_entry(event.create_entry()));
                });
                // An operator who sees the failure may send the packet again, so no restart may issue this one.
                self.queue.wait_until_durable(removal_number).await;
                (self.report_event)(&event);
            }
        }
        Ok(true)
    }

    /// Returns the location of a command that a previous run has logged, or the reason not to issue it.
    async fn find_earlier_result(
        &self,
        command: &QueuedCommand,
    ) -> Result<Option<Result<EntryLocation, String>>, ClientError> {
        let client = self.submitter.get_client();
        Ok(match client.get_command_report(self.center, command.order.compute_id()).await {
            Ok(report) if matches!(report.stage, CommandStage::Contested | CommandStage::Orphaned) => {
                Some(Err(format!("it is in the log, and {}", report.stage)))
            }
            Ok(report) => Some(Ok(report.location)),
            Err(ClientError::CommandNotFound { .. }) => {
                // A lookup does not find a command on a losing branch, and such a command is never replayed.
                let has_ended = client.get_session().get_current_log(self.center)? != command.log;
                has_ended.then(|| Err(format!("{} has ended since it arrived; it may be in that log", command.log)))
            }
            Err(error) => return Err(error),
        })
    }

    /// Logs the oldest entries as one submission. A batch whose result is unknown is repeated, so a digest may be
    /// logged twice if an epoch ends without a closing entry.
    async fn record_entries(&mut self) -> Result<(), ClientError> {
        self.finish_recovery().await?;
        let Some(end_number) = self.queue.read_state(QueueState::find_batch_end) else { return Ok(()) };
        let attempt = Attempt { start: self.get_next_submission().await?, end_number };
        self.queue.wait_until_durable(self.queue.update_state(|state| state.status.attempt = Some(attempt))).await;
        self.submit_entries(self.queue.read_state(|state| state.list_entries(end_number))).await?;
        self.queue.update_state(|state| state.remove_entries(end_number));
        Ok(())
    }

    async fn submit_entries(&mut self, entries: Vec<Entry>) -> Result<(), ClientError> {
        let receipt = self.submitter.submit_entries(entries).await?;
        self.next_submission = Some(SequenceBound { log: receipt.log, sequence: receipt.sequence + 1 });
        Ok(())
    }

    async fn get_next_submission(&mut self) -> Result<SequenceBound, ClientError> {
        if let Some(bound) = self.next_submission {
            return Ok(bound);
        }
        let client = self.submitter.get_client();
        let log = client.get_session().get_current_log(self.center)?;
        let newest = client.find_submission(log, client.get_principal()?, None).await?;
        Ok(SequenceBound { log, sequence: newest.map_or(0, |(_, leaf)| leaf.sequence + 1) })
    }

    /// Logs the recovery, and then removes the previous run's last batch from the queue if the log holds it.
    async fn finish_recovery(&mut self) -> Result<(), ClientError> {
        let Some(event) = &self.recovery else { return Ok(()) };
        if self.next_submission.is_none() {
            self.submit_entries(vec![event.create_entry()]).await?;
        }
        if let Some(attempt) = self.queue.read_state(|state| state.status.attempt)
            && self.is_attempt_logged(attempt).await?
        {
            self.queue.update_state(|state| state.remove_entries(attempt.end_number));
        }
        self.recovery = None;
        Ok(())
    }

    async fn is_attempt_logged(&self, Attempt { start, end_number }: Attempt) -> Result<bool, ClientError> {
        let client = self.submitter.get_client();
        let entries = self.queue.read_state(|state| state.list_entries(end_number));
        if entries.is_empty() {
            return Ok(false);
        }
        let mut submission =
            Submission { log: start.log, client: client.get_principal()?, sequence: start.sequence, entries };
        loop {
            let is_last_log = submission.log.epoch >= client.get_session().get_current_log(self.center)?.epoch;
            match client.look_up_submission(&submission).await {
                Ok(SubmissionLookup::Logged(_)) => return Ok(true),
                Ok(SubmissionLookup::Taken) => submission.sequence += 1,
                result if is_last_log => return result.map(|_| false),
                // An epoch that has ended may never answer again.
                _ => {
                    submission.log = LogId { epoch: submission.log.epoch + 1, ..submission.log };
                    submission.sequence = 0;
                }
            }
        }
    }
}
