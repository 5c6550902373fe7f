//! One log's connections to its sources. Each is dialed on first use and carries one request at a time.

use super::identify_validator;
use crate::node::Node;
use anyhow::anyhow;
use bytes::Bytes;
use orbital_net::{Connection, Frame, PeerKey, Service};
use orbital_protocol::{LogId, Signer};
use orbital_transfer::{LogRequest, SourceId, SourceReply};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// A chunk arrives within this time at 0.7 Mbit/s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Above the largest chunk.
const MAX_TREE_RESPONSE_BYTES: usize = 1 << 20;

/// This validator's key and the key that was requested of the source. A change of either needs a new connection.
type DialedKeys = (PeerKey, Option<PeerKey>);

pub(crate) struct SourceLinks {
    node: Arc<Node>,
    log: LogId,
    idle_connections: Mutex<BTreeMap<SourceId, (DialedKeys, Connection)>>,
}

impl SourceLinks {
    pub fn new(node: Arc<Node>, log: LogId) -> Arc<Self> {
        Arc::new(Self { node, log, idle_connections: Mutex::default() })
    }

    /// Returns the source's key and its encoded response, or `None` after a timeout or a transport error.
    pub async fn send_request(&self, source: SourceId, request: LogRequest) -> Option<(PeerKey, Bytes)> {
        let result = tokio::time::timeout(REQUEST_TIMEOUT, self.exchange_messages(source, &request)).await;
        match result.unwrap_or_else(|timeout| Err(timeout.into())) {
            Ok(reply) => Some(reply),
            Err(error) => {
                tracing::debug!(log = %self.log, %source, "cannot request log data: {error:#}");
                None
            }
        }
    }

    pub fn close_connections(&self) {
        self.idle_connections.lock().clear();
    }

    async fn exchange_messages(&self, source: SourceId, request: &LogRequest) -> anyhow::Result<(PeerKey, Bytes)> {
        let (keys, frame) = (self.select_keys(source), Frame::encode_message(&(self.log, request)));
        let max_frame_bytes = match request {
            LogRequest::MatchingHead | LogRequest::Proofs(_) => orbital_net::MAX_FRAME_BYTES,
            _ => MAX_TREE_RESPONSE_BYTES,
        };
        let idle = self.idle_connections.lock().remove(&source);
        let mut idle = idle.filter(|(dialed_keys, _)| *dialed_keys == keys).map(|(_, connection)| connection);
        loop {
            let was_idle = idle.is_some();
            let mut connection = match idle.take() {
                Some(connection) => connection,
                None => self.dial_source(source, keys.1).await?,
            };
            connection.reader.set_max_frame_bytes(max_frame_bytes);
            let exchange = async {
                connection.writer.write_frames([&frame]).await?;
                connection.reader.read_frame().await
            };
            match exchange.await {
                Ok(payload) => {
                    let key = connection.peer_key;
                    self.idle_connections.lock().insert(source, (keys, connection));
                    return Ok((key, payload));
                }
                // The source closes idle connections.
                Err(_) if was_idle => {}
                Err(error) => return Err(error.into()),
            }
        }
    }

    fn select_keys(&self, source: SourceId) -> DialedKeys {
        let snapshot = self.node.get_snapshot();
        let validators = snapshot.state.registry.centers.get(&source.center).and_then(|center| center.epochs.last());
        let source_key = validators.and_then(|validators| validators.get_keys(source.number)).map(|keys| keys.ed25519);
        (self.node.get_identity().keys.get_ed25519_key(), source_key)
    }

    async fn dial_source(&self, source: SourceId, preferred_key: Option<PeerKey>) -> anyhow::Result<Connection> {
        let (node, mut error) = (&self.node, anyhow!("no address is configured, and no gateway has announced one"));
        for address in node.addresses.list_addresses(&node.config, source).await {
            error = match node.get_identity().endpoint.connect_address(address, preferred_key, Service::CatchUp).await {
                Ok(connection) if identify_validator(node, source.center, &connection.peer_key).is_some() => {
                    return Ok(connection);
                }
                Ok(connection) => anyhow!("key {} at {address} is not a validator of the center", connection.peer_key),
                Err(error) => anyhow!(error).context(address),
            };
        }
        Err(error)
    }
}

/// Decodes the result of [`SourceLinks::send_request`]. A chunk takes too long for a thread that serves clients.
pub(crate) fn decode_reply(source: SourceId, reply: Option<(PeerKey, Bytes)>) -> Option<SourceReply> {
    let (key, payload) = reply?;
    match orbital_net::decode_message(&payload) {
        Ok(response) => Some(SourceReply { key, response }),
        Err(error) => {
            tracing::warn!(%source, %error, "ignored a malformed response");
            None
        }
    }
}
