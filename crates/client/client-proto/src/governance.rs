//! What the gateways know about governance before it is root-final.

use crate::{Client, ClientError};
use futures::future::join_all;
use orbital_protocol::gateway::{GatewayRequest, GatewayResponse};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Bounds how long a silent gateway delays a revocation.
const GATEWAY_TIMEOUT: Duration = Duration::from_secs(5);

/// The operations that the root may still take, as far as they could be read.
pub struct PendingGovernance {
    /// The state of the session's head after those operations.
    pub state: RootState,
    /// What each center is known to hold. An operation may be invalid, or no longer pending.
    pub operations: BTreeMap<NodeId, Vec<SignedGovernance>>,
    /// The active logs that were needed, and could not be read.
    pub unread_logs: Vec<LogId>,
}

/// Which active logs are read beside the gateways, which may have lost their validators or be full.
#[derive(Clone, Copy)]
enum LogSelection<'a> {
    /// The logs of these centers get the request timeout.
    All(&'a BTreeSet<NodeId>),
    /// Those of this center if its gateway is silent, and all if every gateway is silent or one is full.
    FallbackAt(NodeId),
}

impl Client {
    /// Reads the pending operations of every gateway and active log. The resulting state lacks `excluded`.
    pub async fn collect_pending_state(&self, excluded: Option<&GovernanceOperation>) -> PendingGovernance {
        self.read_pending_governance(LogSelection::All(&BTreeSet::new()), excluded, self.get_timeouts().request).await
    }

    /// Returns only the state of [`Self::collect_pending_state`], which suffices for a warning and not for a decision.
    pub async fn get_pending_state(&self, excluded: Option<&GovernanceOperation>) -> RootState {
        self.collect_pending_state(excluded).await.state
    }

    /// Like [`Self::collect_pending_state`], but waits only `timeout` for the gateways and for the logs outside `required_centers`.
    pub(crate) async fn collect_pending_state_of(
        &self,
        required_centers: &BTreeSet<NodeId>,
        timeout: Duration,
    ) -> PendingGovernance {
        self.read_pending_governance(LogSelection::All(required_centers), None, timeout).await
    }

    /// Waits `timeout` for the gateways, and then for the logs that they leave open. Returns `None` unless that has shown
    /// every operation of `center`.
    pub async fn fetch_pending_state_at(&self, center: NodeId, timeout: Duration) -> Option<RootState> {
        let pending = self.read_pending_governance(LogSelection::FallbackAt(center), None, timeout).await;
        let is_complete =
            pending.operations.contains_key(&center) && pending.unread_logs.iter().all(|log| log.center != center);
        is_complete.then_some(pending.state)
    }

    async fn read_pending_governance(
        &self,
        selection: LogSelection<'_>,
        excluded: Option<&GovernanceOperation>,
        timeout: Duration,
    ) -> PendingGovernance {
        let read_log = |log: LogId| async move {
            let is_required = matches!(selection, LogSelection::All(centers) if centers.contains(&log.center));
            let timeout = if is_required { self.get_timeouts().request } else { timeout };
            (log, self.read_governance_entries(log, timeout).await)
        };
        let read_gateways = self.fetch_gateway_operations(timeout);
        let mut logs = self.list_active_logs();
        let (mut operations, listings) = match selection {
            LogSelection::All(_) => futures::join!(read_gateways, join_all(logs.into_iter().map(read_log))),
            LogSelection::FallbackAt(center) => {
                let held = read_gateways.await;
                let needs_all_logs = held.is_empty() || has_full_gateway(&held);
                logs.retain(|log| needs_all_logs || (log.center == center && !held.contains_key(&center)));
                (held, join_all(logs.into_iter().map(read_log)).await)
            }
        };
        let mut unread_logs = Vec::new();
        for (log, listing) in listings {
            let logged = listing.list_partial_entries().filter_map(|entry| LoggedOperation::from_leaf(&entry.leaf));
            operations.entry(log.center).or_default().extend(logged.map(|logged| logged.governance));
            unread_logs.extend(listing.require_complete().is_err().then_some(log));
        }
        let state = self.apply_pending_operations(operations.values().flatten().cloned().collect(), excluded);
        PendingGovernance { state, operations, unread_logs }
    }

    fn list_active_logs(&self) -> Vec<LogId> {
        let state = &self.get_session().get_head().state;
        state.chain.logs.keys().copied().filter(|log| state.get_active_validators(*log).is_some()).collect()
    }

    /// Returns the pending operations of each gateway that answers.
    pub(crate) async fn fetch_gateway_operations(&self, timeout: Duration) -> BTreeMap<NodeId, Vec<SignedGovernance>> {
        let timeout = timeout.min(GATEWAY_TIMEOUT);
        let fetch_operations = |center| async move {
            match self.limit_time(timeout, self.query_gateway(center, &GatewayRequest::GetPendingOperations)).await {
                Some(Ok(GatewayResponse::PendingOperations(operations))) => Some((center, operations)),
                _ => None,
            }
        };
        let answers = join_all(self.get_session().0.gateways.iter().map(|gateway| fetch_operations(gateway.center)));
        answers.await.into_iter().flatten().collect()
    }

    fn apply_pending_operations(
        &self,
        mut operations: Vec<SignedGovernance>,
        excluded: Option<&GovernanceOperation>,
    ) -> RootState {
        let mut state = self.get_session().get_head().state.clone();
        // A log has every past operation, whose signatures need no check.
        operations.retain(|signed| !signed.operation.compute_id().is_superseded(&state.registry));
        operations.sort_by_cached_key(|signed| signed.operation.compute_id());
        operations.dedup();
        operations.retain(|signed| Some(&signed.operation) != excluded);
        let (mut replacements, mut others): (Vec<_>, Vec<_>) =
            operations.into_iter().partition(|signed| signed.operation.is_taken_last());
        // A gateway may be behind or faulty, and a failure leaves the state unchanged.
        let mut try_operation = |signed: &_| state.apply_governance(self.get_session().get_context(), signed).is_ok();
        // New governance keys invalidate some operations and validate others, so each is tried under every key set.
        loop {
            others.retain(|signed| !try_operation(signed));
            let Some(index) = replacements.iter().position(&mut try_operation) else { break };
            replacements.remove(index);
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

fn has_full_gateway(operations: &BTreeMap<NodeId, Vec<SignedGovernance>>) -> bool {
    operations.values().any(|held| held.len() >= MAX_GOVERNANCE_COUNT)
}
