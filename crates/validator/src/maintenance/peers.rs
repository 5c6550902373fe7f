//! Blocking requests to the other validators of the center, none of which is trusted.

use super::identify_validator;
use crate::node::Node;
use anyhow::ensure;
use orbital_config::ValidatorAddress;
use orbital_net::{Connection, Service};
use orbital_protocol::{LogId, SignedSubmission};
use orbital_storage::LogRecord;
use orbital_storage::transfer::{LogPeer, LogRequest, LogResponse, MAX_RESPONSE_RECORD_BYTES, TransferError};
use std::{collections::VecDeque, sync::Arc, time::Duration};
use tokio_util::sync::CancellationToken;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct Peer {
    node: Arc<Node>,
    log: LogId,
    address: ValidatorAddress,
    connection: Option<Connection>,
    stop_signal: CancellationToken,
}

impl Peer {
    async fn exchange_messages(&mut self, request: &LogRequest) -> anyhow::Result<LogResponse> {
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            // The process at this address may hold the key of any epoch.
            None => {
                self.node.get_identity().endpoint.connect_address(self.address.address, None, Service::CatchUp).await?
            }
        };
        let key = connection.peer_key;
        ensure!(identify_validator(&self.node, &key).is_some(), "key {key} is not a validator of the center");
        connection.reader.set_max_frame_bytes(2 * MAX_RESPONSE_RECORD_BYTES as usize);
        connection.writer.write_message(&(self.log, request)).await?;
        let response = connection.reader.read_message().await?;
        self.connection = Some(connection);
        Ok(response)
    }
}

impl LogPeer for Peer {
    fn send_request(&mut self, request: &LogRequest) -> LogResponse {
        let (runtime, stop_signal, peer) = (self.node.runtime.clone(), self.stop_signal.clone(), self.address.number);
        let exchange = async { tokio::time::timeout(REQUEST_TIMEOUT, self.exchange_messages(request)).await? };
        match runtime.block_on(stop_signal.run_until_cancelled(exchange)) {
            Some(Ok(response)) => return response,
            Some(Err(error)) => tracing::debug!(%peer, "cannot request log data: {error:#}"),
            None => {}
        }
        LogResponse::Unavailable
    }
}

/// The peer at the front is asked first. One that fails moves to the back.
pub(super) struct Peers {
    node: Arc<Node>,
    peers: VecDeque<Peer>,
}

impl Peers {
    pub fn new(node: &Arc<Node>, log: LogId, stop_signal: &CancellationToken) -> Self {
        let create_peer =
            |&address| Peer { node: node.clone(), log, address, connection: None, stop_signal: stop_signal.clone() };
        let mut peers: VecDeque<Peer> = node.config.validators.iter().map(create_peer).collect();
        // Validators that need the same data start at different peers.
        peers.rotate_left(node.config.number.get_index().min(peers.len()));
        Self { node: node.clone(), peers }
    }

    /// Peers close idle connections, so none is kept from one task to the next.
    pub fn close_connections(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.connection = None);
    }

    /// Runs `exchange` with each peer until it succeeds or fails for a local reason.
    pub fn try_each_peer<T>(
        &mut self,
        mut exchange: impl FnMut(&mut Peer) -> Result<T, TransferError>,
    ) -> Result<T, TransferError> {
        for _ in 0..self.peers.len() {
            match exchange(&mut self.peers[0]) {
                Err(error) if error.is_peer_fault() => self.peers.rotate_left(1),
                result => return result,
            }
        }
        Err(TransferError::Unavailable)
    }

    /// Obtains records with `request` and passes them to `store`, which must verify them against the tree.
    ///
    /// The tree does not cover the clients' signatures, and the registry lacks the keys that have been rotated or
    /// revoked since. So a copy whose signatures all verify is stored at once, and otherwise the copy with the fewest
    /// failures among all peers.
    pub fn fetch_records<T>(
        &mut self,
        request: impl Fn(&mut Peer) -> Result<T, TransferError>,
        get_records: impl Fn(&T) -> &[LogRecord],
        mut store: impl FnMut(&T) -> Result<(), TransferError>,
    ) -> Result<(), TransferError> {
        let node = self.node.clone();
        let mut doubtful_copies = Vec::new();
        let mut result = self.try_each_peer(|peer| {
            let copy = request(peer)?;
            match count_unverified_signatures(&node, get_records(&copy)) {
                0 => return store(&copy),
                failure_count => doubtful_copies.push((failure_count, copy)),
            }
            Err(TransferError::InvalidResponse)
        });
        doubtful_copies.sort_by_key(|(failure_count, _)| *failure_count);
        for (_, copy) in doubtful_copies {
            if result.as_ref().is_err_and(TransferError::is_peer_fault) {
                result = store(&copy);
            }
        }
        result
    }
}

fn count_unverified_signatures(node: &Node, records: &[LogRecord]) -> usize {
    let (snapshot, context) = (node.get_snapshot(), node.get_context());
    let create_claim = |signed: &SignedSubmission| {
        let (key, _) = snapshot.state.registry.get_client(signed.submission.client)?;
        Some(context.create_claim(key, &signed.submission, &signed.signature))
    };
    let submissions = records.iter().map(|record| &record.signed).filter(|signed| !signed.is_closing());
    let claims: Vec<_> = submissions.clone().filter_map(create_claim).collect();
    let valid_count = match context.scheme.verify_ed25519(&claims) {
        true => claims.len(),
        false => claims.chunks(1).filter(|claim| context.scheme.verify_ed25519(claim)).count(),
    };
    submissions.count() - valid_count
}
