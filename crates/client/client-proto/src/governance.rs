//! What the gateways know about governance before it is root-final.

use crate::{Client, ClientError};
use futures::future::join_all;
use orbital_protocol::gateway::{GatewayRequest, GatewayResponse};
use orbital_protocol::{GovernanceOperation, NodeId, RootState};
use std::time::Duration;

/// Bounds how long a silent gateway delays a revocation.
const PENDING_STATE_TIMEOUT: Duration = Duration::from_secs(5);

impl Client {
    /// Returns the state that the session's head would have after the operations that any responding gateway holds,
    /// other than `excluded`.
    pub async fn get_pending_state(&self, excluded: Option<&GovernanceOperation>) -> RootState {
        let fetch_operations = |center| async move {
            match self
                .limit_time(PENDING_STATE_TIMEOUT, self.query_gateway(center, &GatewayRequest::GetPendingOperations))
                .await
            {
                Some(Ok(GatewayResponse::PendingOperations(operations))) => operations,
                _ => Vec::new(),
            }
        };
        let answers = join_all(self.get_session().0.gateways.iter().map(|gateway| fetch_operations(gateway.center)));
        let mut operations = answers.await.concat();
        operations.sort_by_cached_key(|signed| signed.operation.compute_id());
        operations.dedup();
        let mut state = self.get_session().get_head().state.clone();
        for signed in operations.iter().filter(|signed| Some(&signed.operation) != excluded) {
            // A gateway may be behind or faulty, and a failure leaves the state unchanged.
            let _obsolete_or_invalid = state.apply_governance(self.get_session().get_context(), signed);
        }
        state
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
