//! Limits the part of a shared thread that the messages of one peer take.

use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Another peer's message waits for at most this many of one peer.
const MAX_QUEUED_MESSAGE_COUNT: usize = 16;
/// The processing time that an idle peer may use at once.
const BURST_DURATION: Duration = Duration::from_secs(1);
/// The thread switches to and from the processing thread, which no timer covers. They can exceed the cost of a rejection.
const HANDOFF_COST: Duration = Duration::from_micros(60);

/// A token bucket of processing time. The reader of a connection waits for it, so a peer beyond its share is slowed by
/// TCP and loses no message. Keep it across the peer's connections.
pub struct ProcessingBudget {
    share: f64,
    queue_permits: Arc<Semaphore>,
    /// When the bucket is full again.
    refilled_at: Mutex<Instant>,
}

/// Accompanies one message until it has been processed.
pub struct ProcessingPermit {
    budget: Arc<ProcessingBudget>,
    _queue_permit: OwnedSemaphorePermit,
}

impl ProcessingBudget {
    /// `share` is the positive fraction of wall time that the peer's messages may take.
    pub fn new(share: f64) -> Arc<Self> {
        let queue_permits = Arc::new(Semaphore::new(MAX_QUEUED_MESSAGE_COUNT));
        Arc::new(Self { share, queue_permits, refilled_at: Mutex::new(Instant::now()) })
    }

    /// Waits until the peer may queue another message.
    pub async fn acquire_permit(self: &Arc<Self>) -> ProcessingPermit {
        let queue_permit = self.queue_permits.clone().acquire_owned().await.expect("queue_permits is never closed");
        let now = Instant::now();
        self.add_cost(now, HANDOFF_COST);
        let delay = self.compute_delay(now);
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        ProcessingPermit { budget: self.clone(), _queue_permit: queue_permit }
    }

    /// Runs the reader of the peer's connection, and charges the peer for the time that decryption and decoding take.
    pub async fn run_metered<F: Future>(&self, reader: F) -> F::Output {
        let mut reader = std::pin::pin!(reader);
        std::future::poll_fn(|context| {
            let start = Instant::now();
            let result = reader.as_mut().poll(context);
            self.add_cost(start, start.elapsed());
            result
        })
        .await
    }

    fn compute_delay(&self, now: Instant) -> Duration {
        self.refilled_at.lock().saturating_duration_since(now).saturating_sub(BURST_DURATION.div_f64(self.share))
    }

    fn add_cost(&self, now: Instant, cost: Duration) {
        let mut refilled_at = self.refilled_at.lock();
        *refilled_at = now.max(*refilled_at) + cost.div_f64(self.share);
    }
}

impl ProcessingPermit {
    /// Charges the peer for time that its message has taken.
    pub fn record_cost(&self, cost: Duration) {
        self.budget.add_cost(Instant::now(), cost);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_flood_to_burst_and_share() {
        let budget = ProcessingBudget::new(0.05);
        let cost = Duration::from_millis(10);
        // An hour without messages saves no more than one burst.
        let start = Instant::now() + Duration::from_secs(3_600);
        let mut now = start;
        let mut message_count = 0;
        while now < start + Duration::from_secs(100) {
            budget.add_cost(now, cost);
            now += cost.max(budget.compute_delay(now));
            message_count += 1;
        }
        assert!((599..=601).contains(&message_count), "message_count is {message_count}");
    }

    #[tokio::test]
    async fn wait_while_peer_has_full_queue() {
        let budget = ProcessingBudget::new(0.05);
        let mut permits = Vec::new();
        for _ in 0..MAX_QUEUED_MESSAGE_COUNT {
            permits.push(budget.acquire_permit().await);
        }
        assert!(tokio::time::timeout(Duration::from_millis(10), budget.acquire_permit()).await.is_err());
        permits.pop();
        budget.acquire_permit().await;
    }
}
