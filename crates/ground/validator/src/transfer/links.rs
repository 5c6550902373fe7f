//! One log's connections to its sources. Each is dialed on first use and carries one request at a time.

use crate::node::{Node, run_blocking};
use anyhow::anyhow;
use orbital_net::{Connection, PeerKey, Service};
use orbital_protocol::{LogId, Signer, ledger::list_assigned_mirrors};
use orbital_transfer::{LogRequest, SourceId, SourceReply};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

/// A chunk arrives within this time at 0.7 Mbit/s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// A larger response takes too long for a thread that serves clients.
const MAX_INLINE_DECODE_BYTES: usize = 16 << 10;
/// Above the largest chunk.
const MAX_TREE_RESPONSE_BYTES: usize = 1 << 20;

/// This validator's key and the key that was requested of the source. A change of either needs a new connection.
type DialedKeys = (PeerKey, Option<PeerKey>);

struct SourceLink {
    keys: DialedKeys,
    connection: Connection,
}

pub(crate) struct SourceLinks {
    log: LogId,
    idle_connections: Mutex<BTreeMap<SourceId, SourceLink>>,
}

impl SourceLinks {
    pub fn new(log: LogId) -> Self {
        Self { log, idle_connections: Mutex::default() }
    }

    /// Returns `None` after a timeout or a transport error.
    pub async fn send_request(&self, node: &Node, source: SourceId, request: LogRequest) -> Option<SourceReply> {
        let result = tokio::time::timeout(REQUEST_TIMEOUT, self.exchange_messages(node, source, &request)).await;
        match result.unwrap_or_else(|timeout| Err(timeout.into())) {
            Ok(reply) => Some(reply),
            Err(error) => {
                tracing::debug!(log = %self.log, %source, "cannot request log data: {error:#}");
                None
            }
        }
    }

    /// Keeps those to the mirrors of the center's current log, so that the next anchor needs no handshake.
    pub fn close_connections(&self, node: &Node) {
        let registry = &node.get_snapshot().state.registry;
        let is_current = registry.get_current_log(node.config.center) == Some(self.log);
        let mirror_centers = list_assigned_mirrors(registry, node.config.center);
        self.idle_connections.lock().retain(|source, _| is_current && mirror_centers.contains(&source.center));
    }

    async fn exchange_messages(
        &self,
        node: &Node,
        source: SourceId,
        request: &LogRequest,
    ) -> anyhow::Result<SourceReply> {
        let started_at = Instant::now();
        let keys = self.select_keys(node, source);
        let max_frame_bytes = match request {
            LogRequest::MatchingHead | LogRequest::Proofs(_) => orbital_net::MAX_FRAME_BYTES,
            _ => MAX_TREE_RESPONSE_BYTES,
        };
        let mut idle = self.idle_connections.lock().remove(&source).filter(|link| link.keys == keys);
        let (connection, payload) = loop {
            let was_idle = idle.is_some();
            let mut connection = match idle.take() {
                Some(link) => link.connection,
                None => self.dial_source(node, source, keys.1).await?,
            };
            connection.reader.set_max_frame_bytes(max_frame_bytes);
            let exchange = async {
                connection.writer.write_message(&(self.log, request)).await?;
                connection.reader.read_frame().await
            };
            match exchange.await {
                Ok(payload) => break (connection, payload),
                // The source closes idle connections.
                Err(_) if was_idle => {}
                Err(error) => return Err(error.into()),
            }
        };
        let duration_ms = started_at.elapsed().as_millis();
        tracing::trace!(log = %self.log, %source, ?request, response_bytes = payload.len(), duration_ms, "received a response");
        let is_small = payload.len() <= MAX_INLINE_DECODE_BYTES;
        let decode_response = move || orbital_net::decode_message(&payload);
        let response = if is_small { decode_response() } else { run_blocking(decode_response).await };
        let response = response.inspect_err(|error| tracing::warn!(%source, %error, "ignored a malformed response"))?;
        let key = connection.peer_key;
        self.idle_connections.lock().insert(source, SourceLink { keys, connection });
        Ok(SourceReply { key, response })
    }

    fn select_keys(&self, node: &Node, source: SourceId) -> DialedKeys {
        let snapshot = node.get_snapshot();
        let center = source.resolve_center(&snapshot.state.registry, node.config.center);
        let validators = snapshot.state.registry.centers.get(&center).and_then(|center| center.epochs.last());
        let source_key = validators.and_then(|validators| validators.get_keys(source.number)).map(|keys| keys.ed25519);
        (node.get_identity().keys.get_ed25519_key(), source_key)
    }

    async fn dial_source(
        &self,
        node: &Node,
        source: SourceId,
        preferred_key: Option<PeerKey>,
    ) -> anyhow::Result<Connection> {
        if source.center == SourceId::PREDECESSOR_CENTER {
            return node.predecessors.take_connection(source.number).await;
        }
        let registry = &node.get_snapshot().state.registry;
        let center = source.resolve_center(registry, node.config.center);
        let mut error = anyhow!("no address is configured, and no gateway has announced one");
        for address in node.addresses.list_addresses(&node.config, registry, source).await {
            error = match node.get_identity().endpoint.connect_address(address, preferred_key, Service::CatchUp).await {
                Ok(connection) if node.get_view().identify_validator(center, &connection.peer_key).is_some() => {
                    return Ok(connection);
                }
                Ok(connection) => anyhow!("key {} at {address} is not a validator of the center", connection.peer_key),
                Err(error) => anyhow!(error).context(address),
            };
        }
        Err(error)
    }
}
