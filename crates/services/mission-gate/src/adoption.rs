//! Finishes the queues that other gates of the profile leave while this one runs, such as that of a predecessor which was
//! still stopping when this gate started.

use crate::GateEvent;
use crate::command_finality::follow_logged_commands;
use crate::drops::DropReporter;
use crate::failures::FailureCounter;
use crate::issuer::CommandIssuer;
use crate::port_ledger::ClientLedger;
use crate::queue::{Queue, QueueState};
use crate::queue_selection::{QueueScanner, wait_for_owner};
use crate::sequence::SequenceFollower;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use orbital_client::{Client, OutboxError};
use orbital_config::MissionClock;
use orbital_protocol::NodeId;
use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;
use tokio_util::sync::CancellationToken;

/// A gate that restarts within this time usually resumes its own queue.
const SCAN_INTERVAL: Duration = Duration::from_secs(3);

pub(crate) struct QueueAdopter<'a> {
    pub client: &'a Client,
    pub center: NodeId,
    pub clock: MissionClock,
    pub sign_hazardous_commands: bool,
    pub stop: &'a CancellationToken,
    pub report_event: &'a dyn Fn(&GateEvent),
    /// Reports an event, and logs it through this gate's own queue.
    pub log_event: &'a dyn Fn(&GateEvent),
}

impl QueueAdopter<'_> {
    /// Returns after the stop, once each adopted queue has its receipts. Dropping the future leaves each queue as a crash would.
    pub async fn adopt_queues(&self, parent: &Path) -> Result<(), OutboxError> {
        let scanner = QueueScanner::new(parent, self.center);
        let scans = futures::stream::unfold(scanner, async |mut scanner| {
            tokio::time::sleep(SCAN_INTERVAL).await;
            tokio::task::spawn_blocking(move || (scanner.claim_unfinished_queues(), scanner)).await.ok()
        });
        let mut scans = std::pin::pin!(scans);
        let mut adoptions = FuturesUnordered::new();
        let mut failures = FailureCounter::default();
        loop {
            tokio::select! {
                result = scans.next() => match result.expect("the scan of the queues has panicked") {
                    Ok(queues) => adoptions.extend(queues.into_iter().map(|queue| self.finish_queue(queue))),
                    Err(error) => failures.report_failure(format_args!("cannot open another gate's queue: {error:#}")),
                },
                Some(result) = adoptions.next() => if let Err(error) = result {
                    failures.report_failure(format_args!("cannot finish another gate's queue: {error}"));
                },
                () = self.stop.cancelled() => break,
            }
        }
        adoptions.collect::<Vec<_>>().await.into_iter().collect()
    }

    /// Returns once everything in `queue` is root-final or reported, and no command is open. After the stop, a receipt is enough.
    /// Leaves it at once, as a crash would, to a gate with its ports.
    async fn finish_queue(&self, queue: Queue) -> Result<(), OutboxError> {
        let Self { client, clock, report_event, log_event, sign_hazardous_commands, .. } = *self;
        queue.outbox.update_contents(|contents| contents.declare_late());
        let submitter = queue.open_submitter(client, self.center, report_event);
        let issuer =
            CommandIssuer { client, submitter: &submitter, queue: &queue, report_event, sign_hazardous_commands };
        let drain_queue = async {
            drop(submitter.lock_route().await);
            queue.update_state(|update| update.state.status.is_running = false);
            let close_queue = async {
                let is_idle = |state: &QueueState| state.commands.is_empty() && state.open_commands.is_empty();
                self.stop.run_until_cancelled(queue.wait_until(is_idle)).await;
                queue.update_state(|update| update.state.is_closed = true);
                std::future::pending::<Infallible>().await
            };
            let ledger = ClientLedger { client, submitter: &submitter, clock, sign_hazardous_commands };
            let follower = SequenceFollower::new(&ledger, &queue, report_event, log_event);
            tokio::select! {
                result = issuer.issue_commands(queue.read_state(|state| state.commands.len())) => result?,
                never = close_queue => match never {},
                never = follower.follow_sequences() => match never {},
            }
            queue.wait_until(|state| !state.has_drops()).await;
            let wait_for_finality = async {
                queue.wait_until(|state| state.logged_commands.is_empty()).await;
                queue.outbox.wait_until_released().await
            };
            self.stop.run_until_cancelled(wait_for_finality).await.transpose()?;
            queue.outbox.wait_until_acknowledged().await?;
            queue.outbox.wait_until_durable(queue.update_state(|_| {})).await
        };
        let log_submitter_events = async {
            loop {
                (self.log_event)(&GateEvent::Submitter(submitter.receive_event().await));
            }
        };
        let drops = DropReporter::new(&queue, report_event);
        tokio::select! {
            biased;
            () = wait_for_owner(&queue.path) => Ok(()),
            result = log_submitter_events => result,
            never = drops.follow_drops() => match never {},
            never = follow_logged_commands(client, &queue, self.log_event) => match never {},
            error = queue.outbox.wait_for_failure() => Err(error),
            result = drain_queue => result,
        }
    }
}
