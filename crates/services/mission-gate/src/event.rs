//! The gate's reports.

use crate::Endpoint;
use orbital_client::{DurableEvent, EntryLocation};
use orbital_protocol::{CommandClass, CommandId, Entry, Hash, NodeId};
use serde::Serialize;
use std::net::SocketAddr;

/// What the gate reports to its operator. All kinds but the first are also logged, as the JSON of an operator action.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(tag = "event", rename_all = "kebab-case")]
pub enum GateEvent {
    /// A telecommand is ground-final. A hazardous one now awaits a second operator.
    CommandLogged {
        id: CommandId,
        satellite: NodeId,
        class: CommandClass,
        /// `false`: it first awaits the signature of the gate's own operator.
        is_signed: bool,
        /// The port's previous command, for whose end it waits.
        predecessor: Option<CommandId>,
        /// An earlier command with this packet, which never runs because its predecessor has not succeeded.
        replaces: Option<CommandId>,
        packet_digest: Hash,
        source: SocketAddr,
        location: EntryLocation,
    },
    /// A telecommand has no receipt or has lost its entry, and is never repeated. `reason` says whether it may still be in the log.
    CommandFailed { id: CommandId, satellite: NodeId, packet_digest: Hash, source: SocketAddr, reason: String },
    /// A telecommand has a receipt, but the gate expects no proof of its root finality any more. It is never repeated. A
    /// routine one may have run, or may still run.
    CommandUnproven { id: CommandId, satellite: NodeId, packet_digest: Hash, location: EntryLocation, reason: String },
    /// Telecommands arrived while the queue was full. They were not uplinked.
    CommandsDropped { packet_count: u64 },
    /// Telemetry packets arrived while the queue was full. They were passed on, but have no digest in the log.
    TelemetryDropped { packet_count: u64 },
    /// The kernel dropped datagrams at the UDP port `input`, so their packets were neither logged nor passed on.
    DatagramsLost { satellite: NodeId, input: Endpoint, datagram_count: u64 },
    /// Telemetry packets have their digests, but `output` had no consumer or failed, they were not whole packets for
    /// a TCP `output`, or the queue had failed.
    TelemetryUndelivered { satellite: NodeId, output: Endpoint, packet_count: u64 },
    /// Bytes of a TCP stream were not whole packets. They were neither issued as commands nor passed on.
    InputRejected { satellite: NodeId, source: SocketAddr, byte_count: usize, digest: Hash, reason: String },
    /// A TCP peer stopped answering, reset its connection, read too slowly, or kept sending after the stop.
    ConnectionLost { peer: SocketAddr, reason: String },
    /// The previous run crashed or left a queue. Each of its telecommands will be reported as logged or failed.
    QueueRecovered {
        command_count: usize,
        /// Telemetry digests and events that have no receipt.
        entry_count: u64,
        /// Packets that the previous run had not synced yet are lost.
        has_crashed: bool,
        /// The disk has damaged a synced record. If it damaged both copies of one, packets are missing or digests may be
        /// logged twice.
        is_damaged: bool,
    },
    /// A gate for another center has left the queue at `path` unfinished. Any gate for `center` resumes it.
    QueueUnclaimed {
        path: String,
        center: NodeId,
        command_count: usize,
        /// Telemetry digests and events that have no receipt.
        entry_count: u64,
    },
    #[serde(untagged)]
    Submitter(DurableEvent),
}

impl GateEvent {
    pub(crate) fn create_entry(&self) -> Entry {
        Entry::OperatorAction { bytes: serde_json::to_vec(self).expect("an event has only strings and numbers") }
    }
}
