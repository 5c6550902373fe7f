//! Telemetry at a center's everyday rate, with the time of each receipt.

use orbital_client::Client;
use orbital_protocol::{Entry, Hash, NodeId};
use std::time::{Duration, Instant};
use tokio::{sync::mpsc, task::JoinHandle};

pub const ENTRIES_PER_S: u64 = 20_000;
pub const ENTRIES_PER_SUBMISSION: u64 = 100;

pub struct LoggedSubmission {
    pub number: u64,
    pub first_index: u64,
    pub acknowledged_at: Instant,
}

pub struct Load {
    tasks: [JoinHandle<()>; 2],
    submissions: mpsc::UnboundedReceiver<LoggedSubmission>,
}

pub fn compute_digest(submission_number: u64, position: u64) -> Hash {
    Hash::compute(&(submission_number * ENTRIES_PER_SUBMISSION + position).to_le_bytes())
}

impl Load {
    /// Must be called inside a tokio runtime.
    pub fn start_load(client: &Client, center: NodeId) -> Self {
        let submitter = client.open_submitter(center);
        let (result_sender, mut results) = mpsc::channel(50);
        let (sender, submissions) = mpsc::unbounded_channel();
        let submit_entries = async move {
            let mut interval =
                tokio::time::interval(Duration::from_micros(1_000_000 * ENTRIES_PER_SUBMISSION / ENTRIES_PER_S));
            for number in 0.. {
                interval.tick().await;
                let create_entry =
                    |position| Entry::Telemetry { satellite: NodeId(1), digest: compute_digest(number, position) };
                let result = submitter.submit_entries((0..ENTRIES_PER_SUBMISSION).map(create_entry).collect());
                let _stopped = result_sender.send((number, result)).await;
            }
        };
        let record_receipts = async move {
            while let Some((number, result)) = results.recv().await {
                let result = result.await.inspect_err(|error| eprintln!("submission {number} failed: {error}"));
                if let Ok(orbital_client::Acknowledgement { first_index, .. }) = result {
                    let _stopped =
                        sender.send(LoggedSubmission { number, first_index, acknowledged_at: Instant::now() });
                }
            }
        };
        Self { tasks: [tokio::spawn(submit_entries), tokio::spawn(record_receipts)], submissions }
    }

    /// Returns the submissions that have a receipt, in log order.
    pub fn stop_load(mut self) -> Vec<LoggedSubmission> {
        self.tasks.iter().for_each(JoinHandle::abort);
        std::iter::from_fn(|| self.submissions.try_recv().ok()).collect()
    }
}
