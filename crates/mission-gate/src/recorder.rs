//! Turns received packets into ledger entries.

use bytes::Bytes;
use orbital_client::{EntryLocation, OrderOptions, Submitter};
use orbital_protocol::{
    CommandAction, CommandClass, CommandId, Entry, Hash, MAX_SUBMISSION_ENTRY_COUNT, MissionTime, NodeId,
};
use serde::Serialize;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::sync::mpsc::Receiver;

const RETRY_DELAY: Duration = Duration::from_millis(500);

/// What the gate reports to its operator. The last three kinds are also logged, as the JSON of an operator action.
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
}

pub(crate) struct Telecommand {
    pub satellite: NodeId,
    pub bytes: Bytes,
    pub source: SocketAddr,
    pub arrival_time: MissionTime,
    pub validity: Duration,
}

pub(crate) struct Recorder<'a> {
    pub submitter: &'a Submitter,
    pub report_event: &'a dyn Fn(&GateEvent),
    pub dropped_command_count: AtomicU64,
    pub dropped_telemetry_count: AtomicU64,
}

impl Recorder<'_> {
    /// Logs telecommands in order of arrival, until the queue is closed and empty.
    ///
    /// Each gets a random nonce. Packets repeat byte for byte after a restart of mission control, so equal bytes do
    /// not mean a duplicate.
    pub async fn record_commands(&self, mut queue: Receiver<Telecommand>) {
        let client = self.submitter.get_client();
        while let Some(Telecommand { satellite, bytes, source, arrival_time, validity }) = queue.recv().await {
            let (packet_digest, action) = (Hash::compute(&bytes), CommandAction::Packet { bytes: bytes.into() });
            let class = client.get_session().get_head().state.registry.hazard_table.classify_action(&action);
            let options = OrderOptions {
                not_before: arrival_time,
                not_after: arrival_time + validity,
                execute_at: None,
                predecessor: None,
            };
            let order = client.create_order(satellite, action, options);
            let id = order.compute_id();
            match self.submitter.issue_command(order).await {
                Ok(receipt) => {
                    let location = receipt.get_location(0);
                    (self.report_event)(&GateEvent::CommandLogged {
                        id,
                        satellite,
                        class,
                        packet_digest,
                        source,
                        location,
                    });
                }
                Err(error) => {
                    let reason = error.to_string();
                    self.record_event(GateEvent::CommandFailed { id, satellite, packet_digest, source, reason }).await;
                }
            }
            if let packet_count @ 1.. = self.dropped_command_count.swap(0, Ordering::Relaxed) {
                self.record_event(GateEvent::CommandsDropped { packet_count }).await;
            }
        }
    }

    /// Logs digests in order of arrival, until the queue is closed and empty. What arrives during one submission
    /// forms the next. A batch whose result is unknown is repeated, so after a fork a digest may be logged twice.
    pub async fn record_telemetry(&self, mut queue: Receiver<(NodeId, Hash)>) {
        let mut digests = Vec::new();
        while queue.recv_many(&mut digests, MAX_SUBMISSION_ENTRY_COUNT).await > 0 {
            let entries: Vec<_> =
                digests.drain(..).map(|(satellite, digest)| Entry::Telemetry { satellite, digest }).collect();
            let mut failures = crate::input::FailureCounter::default();
            while let Err(error) = self.submitter.submit_entries(entries.clone()).await {
                failures.report_failure(format_args!("cannot log {} telemetry digests yet: {error}", entries.len()));
                tokio::time::sleep(RETRY_DELAY).await;
            }
            if let packet_count @ 1.. = self.dropped_telemetry_count.swap(0, Ordering::Relaxed) {
                self.record_event(GateEvent::TelemetryDropped { packet_count }).await;
            }
        }
    }

    async fn record_event(&self, event: GateEvent) {
        (self.report_event)(&event);
        let bytes = serde_json::to_vec(&event).expect("an event has only strings and numbers");
        if let Err(error) = self.submitter.submit_entries(vec![Entry::OperatorAction { bytes }]).await {
            tracing::error!(?event, %error, "cannot log the event");
        }
    }
}
