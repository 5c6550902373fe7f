//! Requests to gateways.

use crate::{Client, ClientError};
use futures::StreamExt;
use futures::channel::oneshot;
use futures::stream::FuturesUnordered;
use orbital_protocol::gateway::{GatewayAddress, GatewayRequest, GatewayResponse, GatewayStatus, MAX_UPLOAD_BYTES};
use orbital_protocol::ledger::Refusal;
use orbital_protocol::{BlobId, Ed25519PublicKey, EntryLocation, NodeId, PrincipalId, VoteProgress};
use std::sync::Arc;

/// One request on a connection of its own.
pub struct GatewayCall {
    pub gateway: GatewayAddress,
    /// The key that the gateway must prove.
    pub key: Ed25519PublicKey,
    pub request: Arc<GatewayRequest>,
    /// The driver abandons the call once this is cancelled.
    pub response: oneshot::Sender<Result<GatewayResponse, ClientError>>,
}

impl Client {
    /// Uploads a software image or contact plan to every gateway that the client can reach, since any antenna may
    /// carry it. Returns its identifier and the centers that stored it; fails if none did.
    pub async fn upload_blob(&self, bytes: Vec<u8>) -> Result<(BlobId, Vec<NodeId>), ClientError> {
        self.send_blob(identify_blob(&bytes)?, GatewayRequest::UploadBlob(bytes)).await
    }

    /// Like [`Self::upload_blob`], in the share of `uploader` if this client has the relay role.
    pub async fn relay_blob(
        &self,
        uploader: PrincipalId,
        bytes: Vec<u8>,
    ) -> Result<(BlobId, Vec<NodeId>), ClientError> {
        self.send_blob(identify_blob(&bytes)?, GatewayRequest::RelayBlob { uploader, bytes }).await
    }

    async fn send_blob(&self, blob: BlobId, request: GatewayRequest) -> Result<(BlobId, Vec<NodeId>), ClientError> {
        let is_stored = |response| (response == GatewayResponse::BlobStored(blob)).then_some(());
        let answers = self.query_gateways(request, usize::MAX, is_stored).await?;
        Ok((blob, answers.into_iter().map(|(center, ())| center).collect()))
    }

    /// Sends `request` to every gateway, and returns from 1 to `max_count` answers that `accept_response` accepts.
    pub(crate) async fn query_gateways<T>(
        &self,
        request: GatewayRequest,
        max_count: usize,
        accept_response: impl Fn(GatewayResponse) -> Option<T>,
    ) -> Result<Vec<(NodeId, T)>, ClientError> {
        let request = &Arc::new(request);
        let mut responses = FuturesUnordered::new();
        for gateway in &self.get_session().0.gateways {
            responses.push(async move { (gateway.center, self.send_gateway_request(gateway, request).await) });
        }
        let mut answers = Vec::new();
        let mut failures = Vec::new();
        while answers.len() < max_count
            && let Some((center, response)) = responses.next().await
        {
            match response.map(&accept_response) {
                Ok(Some(answer)) => answers.push((center, answer)),
                Ok(None) => failures.push(format!("gateway {center}: the answer is not the expected one")),
                Err(error) => failures.push(format!("gateway {center}: {error}")),
            }
        }
        match (answers.is_empty(), failures.is_empty()) {
            (false, _) => Ok(answers),
            (true, false) => Err(ClientError::GatewaysFailed(failures.join("; "))),
            (true, true) => Err(ClientError::GatewaysFailed("the client has no gateway address".into())),
        }
    }

    /// Asks the gateway of `center` for its own, unproven account of its state.
    pub async fn get_gateway_status(&self, center: NodeId) -> Result<GatewayStatus, ClientError> {
        match self.query_gateway(center, &GatewayRequest::GetStatus).await? {
            GatewayResponse::Status(status) => Ok(status),
            _ => Err(ClientError::from_invalid_answer("expected Status")),
        }
    }

    /// Returns a command dictionary that the registry names, from the first gateway that has it.
    pub async fn get_dictionary(&self, id: BlobId) -> Result<Vec<u8>, ClientError> {
        let check_digest = |response| match response {
            GatewayResponse::Dictionary(bytes) if BlobId::from_bytes(&bytes) == Some(id) => Some(bytes),
            _ => None,
        };
        Ok(self.query_gateways(GatewayRequest::GetDictionary(id), 1, check_digest).await?.swap_remove(0).1)
    }

    /// Returns the unproven account that the gateway of `center` gives of the root's votes on the entry at `location`.
    pub async fn get_vote_progress(
        &self,
        center: NodeId,
        location: EntryLocation,
    ) -> Result<VoteProgress, ClientError> {
        let EntryLocation { log, index } = location;
        let progress = match self.query_gateway(center, &GatewayRequest::GetVoteProgress { log, index }).await? {
            GatewayResponse::VoteProgress(progress) if progress.is_final || progress.height.is_some() => {
                return Ok(progress);
            }
            GatewayResponse::VoteProgress(progress) => progress,
            _ => return Err(ClientError::from_invalid_answer("expected VoteProgress")),
        };
        match self.query_gateway(center, &GatewayRequest::GetProposalStatus { log, index }).await? {
            GatewayResponse::ProposalStatus(proposal) => Ok(VoteProgress { proposal, ..progress }),
            _ => Err(ClientError::from_invalid_answer("expected ProposalStatus")),
        }
    }

    pub(crate) async fn query_gateway(
        &self,
        center: NodeId,
        request: &GatewayRequest,
    ) -> Result<GatewayResponse, ClientError> {
        let gateway = self.get_session().0.gateways.iter().find(|gateway| gateway.center == center);
        self.send_gateway_request(gateway.ok_or(ClientError::UnknownCenter(center))?, &Arc::new(request.clone())).await
    }

    async fn send_gateway_request(
        &self,
        gateway: &GatewayAddress,
        request: &Arc<GatewayRequest>,
    ) -> Result<GatewayResponse, ClientError> {
        let head = self.get_session().get_head();
        let center =
            head.state.registry.centers.get(&gateway.center).ok_or(ClientError::UnknownCenter(gateway.center))?;
        let (sender, response) = oneshot::channel();
        let call =
            GatewayCall { gateway: *gateway, key: center.gateway.ed25519, request: request.clone(), response: sender };
        self.add_effect(|effects| effects.gateway_calls.push(call));
        let exchange_messages = async {
            match response.await.map_err(|_| ClientError::from_closed_connection("the driver has stopped"))?? {
                GatewayResponse::Refused(reason) => Err(Refusal::Invalid(reason).into()),
                response => Ok(response),
            }
        };
        self.limit_request(gateway.center, self.get_timeouts().request, exchange_messages).await
    }
}

fn identify_blob(bytes: &[u8]) -> Result<BlobId, ClientError> {
    match BlobId::from_bytes(bytes) {
        Some(blob) if (1..=MAX_UPLOAD_BYTES).contains(&bytes.len()) => Ok(blob),
        _ => Err(ClientError::InvalidBlobSize { size: bytes.len(), max_size: MAX_UPLOAD_BYTES }),
    }
}
