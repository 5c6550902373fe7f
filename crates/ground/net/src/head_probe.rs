//! Fetches the root head from a gateway, over a connection of its own.

use crate::gateway::{GatewayRequest, GatewayResponse};
use crate::{Connection, Endpoint, NetError, Service};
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
        let connection = self.connect_address(address, None, Service::GatewayClient).await?;
        if known.state.registry.get_node_keys(center).is_some_and(|keys| keys.ed25519 == connection.peer_key) {
            return Ok(None);
        }
        request_head(connection, known).await
    }

    /// Like [`Self::probe_head`], whatever the server's key is.
    pub async fn fetch_head(
        &self,
        address: SocketAddr,
        known: &RootSnapshot,
    ) -> Result<Option<Box<RootUpdate>>, NetError> {
        request_head(self.connect_address(address, None, Service::GatewayClient).await?, known).await
    }
}

async fn request_head(mut connection: Connection, known: &RootSnapshot) -> Result<Option<Box<RootUpdate>>, NetError> {
    let request = GatewayRequest::GetHead {
        known_position: known.head.header.get_position(),
        known_registry_hash: known.state.registry.get_hash(),
    };
    let exchange_messages = async {
        connection.writer.write_message(&request).await?;
        connection.reader.read_message().await
    };
    match tokio::time::timeout(RESPONSE_TIMEOUT, exchange_messages).await.map_err(std::io::Error::from)?? {
        GatewayResponse::Head(update) => Ok(update),
        _ => Ok(None),
    }
}
