//! The `consensus` thread: it owns the [`orbital_validator_proto::ValidatorNode`] and the peers' sockets, and never
//! waits for the disk.

mod event_loop;
mod lease_clock;
mod mesh;
mod wal_writer;
mod workers;

pub(crate) use event_loop::Driver;
pub(crate) use lease_clock::LeaseClock;
pub(crate) use mesh::accept_peer;

use crate::node::Node;
use std::{sync::Arc, thread::JoinHandle};
use tokio::sync::mpsc;

/// A full queue stops the reads from the sockets. Each input of a peer or a client has at most 1 MiB.
const MAX_QUEUED_INPUT_COUNT: usize = 128;
/// This many verify more signatures than the consensus thread can order.
const MAX_VERIFY_THREAD_COUNT: usize = 4;

type Input = Box<dyn FnOnce(&mut Driver) + Send>;

pub(crate) struct DriverQueues {
    inputs: mpsc::Receiver<Input>,
    events: mpsc::UnboundedReceiver<Input>,
}

/// Runs closures on the `consensus` thread. After it has stopped, they are dropped.
#[derive(Clone)]
pub(crate) struct DriverHandle {
    inputs: mpsc::Sender<Input>,
    events: mpsc::UnboundedSender<Input>,
}

impl DriverHandle {
    pub fn new() -> (Self, DriverQueues) {
        let inputs = mpsc::channel(MAX_QUEUED_INPUT_COUNT);
        let events = mpsc::unbounded_channel();
        (Self { inputs: inputs.0, events: events.0 }, DriverQueues { inputs: inputs.1, events: events.1 })
    }

    /// Queues what has arrived from the network, once there is room.
    pub async fn send_input(&self, input: impl FnOnce(&mut Driver) + Send + 'static) {
        let _stopped = self.inputs.send(Box::new(input)).await;
    }

    /// Queues what has happened in this process. Each kind of event must have a bounded number in flight.
    pub fn send_event(&self, event: impl FnOnce(&mut Driver) + Send + 'static) {
        let _stopped = self.events.send(Box::new(event));
    }
}

pub(crate) fn spawn_driver(node: &Arc<Node>, queues: DriverQueues) -> std::io::Result<JoinHandle<()>> {
    let verify_thread_count = (std::thread::available_parallelism()?.get() - 1).clamp(1, MAX_VERIFY_THREAD_COUNT);
    let thread_node = node.clone();
    node.spawn_thread("consensus", move || {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .max_blocking_threads(verify_thread_count)
            .thread_name("verify")
            .enable_all()
            .build()?;
        runtime.block_on(Driver::new(thread_node).run_until_stopped(queues))
    })
}
