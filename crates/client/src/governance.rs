//! What the gateways know about governance before it is root-final.

use crate::{Client, ClientError};
use orbital_net::gateway::{GatewayRequest, GatewayResponse};
use orbital_protocol::{GovernanceOperation, NodeId, RootState};

impl Client {
    /// Returns the state that the session's head would have after the operations that any gateway holds,
    /// other than `excluded`.
    pub async fn get_pending_state(&self, excluded: Option<&GovernanceOperation>) -> Result<RootState, ClientError> {
        let accept_response = |response| match response {
            GatewayResponse::PendingOperations(operations) => Some(operations),
            _ => None,
        };
        let answers = self.query_gateways(GatewayRequest::GetPendingOperations, usize::MAX, accept_response).await?;
        let mut operations: Vec<_> = answers.into_iter().flat_map(|(_, operations)| operations).collect();
        operations.sort_by_cached_key(|signed| signed.operation.compute_id());
        operations.dedup();
        let mut state = self.get_session().get_head().state.clone();
        for signed in operations.iter().filter(|signed| Some(&signed.operation) != excluded) {
            // A gateway may be behind or faulty, and a failure leaves the state unchanged.
            let _obsolete_or_invalid = state.apply_governance(self.get_session().get_context(), signed);
        }
        Ok(state)
    }

    /// Returns the encoded `orbital_root::RecoveryReport` of the gateway of `center`, and adopts its head if newer.
    pub async fn get_recovery_report(&self, center: NodeId) -> Result<Vec<u8>, ClientError> {
        let GatewayResponse::RecoveryReport { head, report } =
            self.query_gateway(center, &GatewayRequest::GetRecoveryReport).await?
        else {
            return Err(ClientError::from_invalid_answer("expected RecoveryReport"));
        };
        self.get_session().accept_head(*head)?;
        Ok(report)
    }
}
