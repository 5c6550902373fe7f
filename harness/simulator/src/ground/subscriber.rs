//! Subscribers, and the check that what they keep after their rewinds is what the root has made final.

use super::Ground;
use crate::context::Context;
use futures::future::{Either, select};
use orbital_client_proto::{Client, ClientError, ClientMachine};
use orbital_merkle::CompactRange;
use orbital_protocol::*;
use orbital_scenario::Promise;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

/// A subscriber pauses for `IDLE_INTERVAL` after an error, or after this time without a batch.
const BATCH_TIMEOUT: Duration = Duration::from_secs(5);
const IDLE_INTERVAL: Duration = Duration::from_secs(900);

pub(super) struct SubscriberState {
    leaf_hashes: BTreeMap<LogId, Vec<Hash>>,
    position: EntryLocation,
}

impl SubscriberState {
    pub fn start_subscriber(client: &Client, machine: &mut ClientMachine, center: NodeId) -> Arc<Mutex<Self>> {
        let position = EntryLocation { log: LogId { center, epoch: 0 }, index: 0 };
        let state = Arc::new(Mutex::new(Self { leaf_hashes: BTreeMap::new(), position }));
        machine.handle_operation(run_subscriber(client.clone(), state.clone()));
        state
    }
}

async fn run_subscriber(client: Client, state: Arc<Mutex<SubscriberState>>) {
    let mut subscription = client.subscribe_entries(state.lock().position);
    loop {
        let result = match select(pin!(subscription.receive_batch()), pin!(client.sleep_for(BATCH_TIMEOUT))).await {
            Either::Left((result, _)) => Some(result),
            Either::Right(_) => None,
        };
        state.lock().position = subscription.get_position();
        match result {
            Some(Ok(batch)) => state
                .lock()
                .leaf_hashes
                .entry(batch.start.log)
                .or_default()
                .extend(batch.leaves.iter().map(Leaf::compute_hash)),
            Some(Err(ClientError::SubscriptionRewound(location))) => {
                tracing::debug!(?location, "a subscription was rewound");
                state.lock().leaf_hashes.retain(|log, _| *log <= location.log);
                state.lock().leaf_hashes.entry(location.log).or_default().truncate(location.index as usize)
            }
            _ => client.sleep_for(IDLE_INTERVAL).await,
        }
    }
}

impl Ground {
    /// Checks that each subscriber has one entry per index, and exactly the final entries of each log that it has left.
    pub(super) fn audit_subscribers(&self, context: &mut Context) {
        for (id, process) in &self.clients {
            let Some(subscriber) = process.subscriber.as_ref().map(|state| state.lock()) else { continue };
            let position = subscriber.position;
            for (log, state) in
                self.client_heads[&id.center].state.chain.logs.range(LogId { epoch: 0, ..position.log }..=position.log)
            {
                let mut frontier = CompactRange::default();
                subscriber.leaf_hashes.get(log).into_iter().flatten().for_each(|hash| frontier.append_leaf(*hash));
                let is_correct = match *log == position.log {
                    true => frontier.get_end() == position.index,
                    false => !state.is_tail_orphaned() || frontier == state.frontier,
                };
                if !is_correct {
                    let description = format!(
                        "the subscriber of {id:?} keeps {} entries that are not those of {log}",
                        frontier.get_end()
                    );
                    context.observer.record_violation(context.now, Promise::P3, description);
                }
            }
        }
    }

    /// Lists the positions of the subscribers that have not left a closed log whose successor exists.
    pub fn list_stalled_subscribers(&self) -> Vec<EntryLocation> {
        let positions = self.clients.values().filter_map(|process| Some(process.subscriber.as_ref()?.lock().position));
        let is_stalled = |EntryLocation { log, .. }: &EntryLocation| {
            *log < self.get_current_log(log.center)
                && self.client_heads[&log.center].state.get_active_validators(*log).is_none()
        };
        positions.filter(is_stalled).collect()
    }
}
