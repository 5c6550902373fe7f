//! Submits the gateway's entries to the ledgers.

use super::{Input, network::Network};
use crate::LogRequest;
use orbital_client::{Client, Session, SessionOptions, Submitter};
use orbital_protocol::{Ed25519PublicKey, Entry, MAX_SUBMISSION_BYTES, NodeId, SecretKeys, codec};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// After this time without a receipt, the entries also go to the next center.
const FALLBACK_DELAY: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_BATCH_SIZE: usize = 256;

/// The gateway's ledger client under one of its keys.
struct Clients {
    key: Ed25519PublicKey,
    client: Client,
    submitters: BTreeMap<NodeId, Submitter>,
}

/// The node's outbox bounds the number of tasks.
#[derive(Clone)]
pub struct LedgerWriter {
    network: Arc<Network>,
    runtime: tokio::runtime::Handle,
    clients: Arc<Mutex<Option<Clients>>>,
}

impl LedgerWriter {
    /// Must be called inside a tokio runtime.
    pub fn new(network: Arc<Network>) -> Self {
        Self { network, runtime: tokio::runtime::Handle::current(), clients: Arc::default() }
    }

    pub fn submit_requests(&self, mut requests: Vec<LogRequest>) {
        requests.sort_by_key(|request| request.center);
        for batch in split_into_batches(&requests) {
            let (ids, entries): (_, Vec<_>) = batch.iter().map(|request| (request.id, request.entry.clone())).unzip();
            let (writer, center) = (self.clone(), batch[0].center);
            self.runtime.spawn(async move {
                writer.log_entries(center, &entries).await;
                writer.network.send_input(Input::EntriesLogged(ids));
            });
        }
    }

    /// Returns once any center has the entries: `preferred_center`, then the gateway's own, then the others.
    async fn log_entries(&self, preferred_center: NodeId, entries: &[Entry]) {
        let config = &self.network.config;
        let reachable: BTreeSet<_> = config.validators.iter().map(|validator| validator.center).collect();
        let mut centers = Vec::from_iter(reachable);
        let root = self.network.head.borrow().clone();
        let is_open =
            |center| root.state.registry.get_current_log(center).and_then(|log| root.state.get_active_validators(log));
        centers
            .sort_by_key(|center| (is_open(*center).is_none(), *center != preferred_center, *center != config.center));
        if centers.is_empty() {
            tracing::error!("the configuration lists no validators, so uplinks and outcomes stay unlogged");
            return std::future::pending().await;
        }
        let attempts = centers.into_iter().zip(0..).map(|(center, rank)| {
            Box::pin(async move {
                tokio::time::sleep(FALLBACK_DELAY * rank).await;
                while let Err(error) =
                    self.use_submitter(center, |submitter| submitter.submit_entries(entries.to_vec())).await
                {
                    tracing::debug!(%center, %error, "cannot log entries");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            })
        });
        futures::future::select_all(attempts).await;
    }

    fn use_submitter<T>(&self, center: NodeId, submit_entries: impl FnOnce(&Submitter) -> T) -> T {
        let Network { config, genesis, head, .. } = &*self.network;
        let (key, seed) = *self.network.select_key();
        let mut clients = self.clients.lock();
        clients.take_if(|clients| clients.key != key);
        let Clients { client, submitters, .. } = clients.get_or_insert_with(|| {
            let session = Session::new(genesis, SessionOptions::new(config.validators.clone(), Vec::new()));
            let snapshot = (**head.borrow()).clone();
            if let Err(error) = session.accept_head(snapshot) {
                tracing::error!(%error, "the ledger client rejected the gateway's head");
            }
            Clients { key, client: session.create_client(SecretKeys::from_seed(seed)), submitters: BTreeMap::new() }
        });
        submit_entries(submitters.entry(center).or_insert_with(|| client.open_submitter(center)))
    }
}

/// Splits `requests` into runs that have one center and fit in one submission.
fn split_into_batches(requests: &[LogRequest]) -> Vec<&[LogRequest]> {
    let mut batches = Vec::new();
    for run in requests.chunk_by(|left, right| left.center == right.center) {
        let max_entry_bytes = run.iter().map(|request| codec::get_encoded_size(&request.entry)).fold(1, usize::max);
        batches.extend(run.chunks((MAX_SUBMISSION_BYTES / max_entry_bytes).clamp(1, MAX_BATCH_SIZE)));
    }
    batches
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_each_batch_within_one_submission() {
        let entry = Entry::OperatorAction { bytes: vec![0; 6000] };
        let requests = vec![LogRequest { id: 0, center: NodeId::FIRST_CENTER, entry }; 100];
        assert_eq!(Vec::from_iter(split_into_batches(&requests).iter().map(|batch| batch.len())), [43, 43, 14]);
    }
}
