//! The consensus thread of one epoch: it owns the ledger and the peers' sockets, and never waits for the disk.

mod driver;
mod lease;
mod lease_clock;
mod mesh;
mod signer;
mod wal_writer;
mod wire;

pub(crate) use lease_clock::LeaseClock;
pub(crate) use mesh::accept_peer;
pub use wire::{Heartbeat, Hello, PeerMessage};

use crate::{clients::Ticket, epoch::Epoch, node::Node};
use bytes::Bytes;
use orbital_ledger::{SharedSubmission, SyncId, VerificationResult};
use orbital_net::Frame;
use orbital_protocol::ValidatorId;
use std::{sync::Arc, thread::JoinHandle};
use tokio::sync::mpsc;

/// A full queue stops the reads from the sockets. Each input has at most 1 MiB.
const MAX_QUEUED_INPUT_COUNT: usize = 128;
/// Seven validators on one machine should not start more threads than it has cores.
const CORES_PER_VERIFY_THREAD: usize = 8;

/// What arrives from the network.
enum Input {
    Frame {
        peer: ValidatorId,
        link_number: u64,
        payload: Bytes,
    },
    NewLink(Box<mesh::NewLink>),
    LinkClosed {
        peer: ValidatorId,
        link_number: u64,
    },
    Submissions(Ticket, Vec<SharedSubmission>),
    /// From another thread, for one peer or all.
    Outbound(Option<ValidatorId>, Frame),
}

/// What arrives from this process. Each kind has a bounded number in flight.
enum Event {
    WalSynced {
        sync_id: Option<SyncId>,
        needs_snapshot: bool,
    },
    LogSynced(u64),
    RootChanged,
    Verified(VerificationResult),
    /// The background work for `peer` has ended, with a frame for it or without.
    PeerServed {
        peer: ValidatorId,
        frame: Option<Frame>,
    },
    Stop,
}

#[derive(Clone)]
pub(crate) struct ConsensusHandle {
    inputs: mpsc::Sender<Input>,
    events: mpsc::UnboundedSender<Event>,
}

impl ConsensusHandle {
    pub fn is_running(&self) -> bool {
        !self.inputs.is_closed()
    }

    /// Waits for room in the queue. If consensus stops first, the submissions get no reply.
    pub async fn send_submissions(&self, ticket: Ticket, submissions: Vec<SharedSubmission>) {
        let _stopped = self.inputs.send(Input::Submissions(ticket, submissions)).await;
    }

    /// Blocks for room in the queue, so it must not be called on a runtime's worker.
    pub fn send_to_peers(&self, recipient: Option<ValidatorId>, message: &PeerMessage) {
        let _stopped = self.inputs.blocking_send(Input::Outbound(recipient, Frame::encode_message(message)));
    }

    pub fn request_stop(&self) {
        let _stopped = self.events.send(Event::Stop);
    }
}

pub(crate) fn spawn_consensus(
    node: &Arc<Node>,
    epoch: &Arc<Epoch>,
) -> anyhow::Result<(ConsensusHandle, JoinHandle<()>)> {
    let (inputs, input_receiver) = mpsc::channel(MAX_QUEUED_INPUT_COUNT);
    let (events, event_receiver) = mpsc::unbounded_channel();
    let handle = ConsensusHandle { inputs, events };
    let verify_thread_count = std::thread::available_parallelism()?.get().div_ceil(CORES_PER_VERIFY_THREAD);
    let (thread_node, epoch, thread_handle) = (node.clone(), epoch.clone(), handle.clone());
    let thread = node.spawn_thread("consensus", move || {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .max_blocking_threads(verify_thread_count)
            .thread_name("verify")
            .enable_all()
            .build()?;
        let driver = driver::Driver::new(thread_node, epoch, thread_handle)?;
        runtime.block_on(driver.run_until_stopped(input_receiver, event_receiver))
    })?;
    Ok((handle, thread))
}
