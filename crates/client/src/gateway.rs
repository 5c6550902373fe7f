//! Requests to gateways.

use crate::read::limit_request;
use crate::{Client, ClientError};
use futures::future::join_all;
use orbital_config::GatewayAddress;
use orbital_net::gateway::{GatewayRequest, GatewayResponse, GatewayStatus, MAX_BLOB_BYTES};
use orbital_net::ledger::Refusal;
use orbital_net::{Frame, RemotePeer, Service};
use orbital_protocol::{BlobId, NodeId};

impl Client {
    /// Uploads a software image or contact plan to every gateway that the client can reach, since any antenna may
    /// carry it. Returns its identifier and the centers that stored it; fails if none did.
    pub async fn upload_blob(&self, bytes: Vec<u8>) -> Result<(BlobId, Vec<NodeId>), ClientError> {
        let blob = BlobId::from_bytes(&bytes).filter(|_| (1..=MAX_BLOB_BYTES).contains(&bytes.len()));
        let blob = blob.ok_or(ClientError::InvalidBlobSize { size: bytes.len(), max_size: MAX_BLOB_BYTES })?;
        let request = Frame::encode_message(&GatewayRequest::UploadBlob(bytes));
        let gateways = &self.get_session().0.gateways;
        let responses = join_all(gateways.iter().map(|gateway| self.send_gateway_request(gateway, &request))).await;
        let (mut centers, mut failures) = (Vec::new(), Vec::new());
        for (GatewayAddress { center, .. }, response) in gateways.iter().zip(responses) {
            match response {
                Ok(GatewayResponse::BlobStored(stored)) if stored == blob => centers.push(*center),
                Ok(_) => failures.push(format!("gateway {center}: unexpected answer")),
                Err(error) => failures.push(format!("gateway {center}: {error}")),
            }
        }
        match (centers.is_empty(), failures.is_empty()) {
            (false, _) => Ok((blob, centers)),
            (true, false) => Err(ClientError::GatewaysFailed(failures.join("; "))),
            (true, true) => Err(ClientError::GatewaysFailed("the client has no gateway address".into())),
        }
    }

    /// Asks the gateway of `center` for its own, unproven account of its state.
    pub async fn get_gateway_status(&self, center: NodeId) -> Result<GatewayStatus, ClientError> {
        let gateway = self.get_session().0.gateways.iter().find(|gateway| gateway.center == center);
        let request = Frame::encode_message(&GatewayRequest::GetStatus);
        match self.send_gateway_request(gateway.ok_or(ClientError::UnknownCenter(center))?, &request).await? {
            GatewayResponse::Status(status) => Ok(status),
            _ => Err(ClientError::from_invalid_answer("expected Status")),
        }
    }

    async fn send_gateway_request(
        &self,
        gateway: &GatewayAddress,
        request: &Frame,
    ) -> Result<GatewayResponse, ClientError> {
        let head = self.get_session().get_head();
        let center =
            head.state.registry.centers.get(&gateway.center).ok_or(ClientError::UnknownCenter(gateway.center))?;
        let peer = RemotePeer { address: gateway.address, key: center.gateway.ed25519 };
        let exchange_messages = async {
            let mut connection = self.0.endpoint.connect_peer(&peer, Service::GatewayClient).await?;
            connection.writer.write_frames([request]).await?;
            match connection.reader.read_message().await? {
                GatewayResponse::Refused(reason) => Err(Refusal::Invalid(reason).into()),
                response => Ok(response),
            }
        };
        limit_request(gateway.center, self.get_timeouts().request, exchange_messages).await
    }
}
