//! Fetches the root head from a gateway whose key has changed since the caller's head.

use crate::gateway::{GatewayRequest, GatewayResponse};
use crate::{Endpoint, NetError, Service};
use orbital_protocol::{NodeId, RootSnapshot, RootUpdate};
use std::{net::SocketAddr, time::Duration};

/// How often a node should probe a gateway.
pub const HEAD_PROBE_INTERVAL: Duration = Duration::from_secs(2);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);

impl Endpoint {
    /// Returns a newer head than `known` if the server at `address` has one, and its key is not the one that `known`
    /// lists for `center`. The server is not authenticated, so the caller must verify the head.
    pub async fn probe_head(
        &self,
        center: NodeId,
        address: SocketAddr,
        known: &RootSnapshot,
    ) -> Result<Option<Box<RootUpdate>>, NetError> {
        let registry = &known.state.registry;
        let mut connection = self.connect_address(address, None, Service::GatewayClient).await?;
        if registry.get_node_keys(center).is_some_and(|keys| keys.ed25519 == connection.peer_key) {
            return Ok(None);
        }
        let known_position = known.head.header.get_position();
        let exchange_messages = async {
            let request = GatewayRequest::GetHead { known_position, known_registry_hash: registry.get_hash() };
            connection.writer.write_message(&request).await?;
            connection.reader.read_message().await
        };
        match tokio::time::timeout(RESPONSE_TIMEOUT, exchange_messages).await.map_err(std::io::Error::from)?? {
            GatewayResponse::Head(update) => Ok(update),
            _ => Ok(None),
        }
    }
}
