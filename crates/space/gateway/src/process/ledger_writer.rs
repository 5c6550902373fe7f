//! Submits the gateway's entries to the ledgers.

use super::{Input, network::Network};
use crate::LogRequest;
use orbital_client::{Client, Session, SessionOptions, Submitter};
use orbital_config::ValidatorAddress;
use orbital_protocol::{Ed25519PublicKey, Entry, NodeId, SecretKeys};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;

/// The gateway's ledger client under one of its keys.
struct Clients {
    key: Ed25519PublicKey,
    validators: Vec<ValidatorAddress>,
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

    pub fn submit_requests(&self, requests: Vec<LogRequest>) {
        for batch in LogRequest::split_into_batches(requests) {
            let center = batch[0].center;
            let (ids, entries): (_, Vec<_>) = batch.into_iter().map(|request| (request.id, request.entry)).unzip();
            let writer = self.clone();
            self.runtime.spawn(async move {
                let is_logged = writer.log_entries(center, entries).await;
                writer.network.send_input(Input::LogResult { ids, center, is_logged });
            });
        }
    }

    async fn log_entries(&self, center: NodeId, entries: Vec<Entry>) -> bool {
        let result = self.use_submitter(center, |submitter| submitter.submit_entries(entries)).await;
        result.inspect_err(|error| tracing::debug!(%center, %error, "cannot log entries")).is_ok()
    }

    fn use_submitter<T>(&self, center: NodeId, submit_entries: impl FnOnce(&Submitter) -> T) -> T {
        let Network { addresses, genesis, head, .. } = &*self.network;
        let (key, seed) = *self.network.select_key();
        let mut clients = self.clients.lock();
        let validators = addresses.borrow().validators.clone();
        clients.take_if(|clients| clients.key != key || clients.validators != validators);
        let Clients { client, submitters, .. } = clients.get_or_insert_with(|| {
            let session = Session::new(genesis, SessionOptions::new(validators.clone(), Vec::new()));
            Clients {
                key,
                validators,
                client: session.create_client(SecretKeys::from_seed(seed)),
                submitters: BTreeMap::new(),
            }
        });
        let snapshot = head.borrow().clone();
        if snapshot.is_newer_than(&client.get_session().get_head())
            && let Err(error) = client.get_session().accept_head(Arc::unwrap_or_clone(snapshot))
        {
            tracing::error!(%error, "the ledger client rejected the gateway's head");
        }
        submit_entries(submitters.entry(center).or_insert_with(|| client.open_submitter(center)))
    }
}
