//! What the gateways know about governance before it is root-final.

use crate::{Client, ClientError};
use futures::future::join_all;
use orbital_protocol::gateway::{GatewayRequest, GatewayResponse};
use orbital_protocol::ledger::{MAX_LOCATION_COUNT, Refusal};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Bounds how long a silent gateway delays a revocation.
const PENDING_STATE_TIMEOUT: Duration = Duration::from_secs(5);
/// The same for each page of the operations in a log.
const OPERATION_PAGE_TIMEOUT: Duration = Duration::from_secs(3);

/// The result of [`Client::collect_pending_state`].
pub struct PendingGovernance {
    pub state: RootState,
    /// What each center holds. An operation may be invalid, or no longer pending.
    pub operations: BTreeMap<NodeId, Vec<SignedGovernance>>,
    /// The active logs that were needed, and could not be read.
    pub unread_logs: Vec<LogId>,
}

impl Client {
    /// Returns the state that the session's head would have after the operations that any responding gateway holds,
    /// other than `excluded`. If a gateway is full, it adds those of the active logs.
    pub async fn get_pending_state(&self, excluded: Option<&GovernanceOperation>) -> RootState {
        let held = self.fetch_gateway_operations(PENDING_STATE_TIMEOUT).await;
        let logs = if has_full_gateway(&held) { self.list_active_logs() } else { Vec::new() };
        let logged = self.fetch_logged_operations(logs, PENDING_STATE_TIMEOUT).await;
        self.apply_pending_operations(held.into_values().flatten().chain(logged).collect(), excluded)
    }

    /// Like [`Self::get_pending_state`], but always adds the operations of the active logs, whose validators may reach no
    /// gateway that answers. It waits `timeout` for all gateways and logs at once.
    pub(crate) async fn fetch_logged_pending_state(&self, timeout: Duration) -> RootState {
        let (held, logged) = futures::join!(
            self.fetch_gateway_operations(timeout),
            self.fetch_logged_operations(self.list_active_logs(), timeout)
        );
        self.apply_pending_operations(held.into_values().flatten().chain(logged).collect(), None)
    }

    /// Skips each of `logs` that cannot be read within `timeout`.
    async fn fetch_logged_operations(&self, logs: Vec<LogId>, timeout: Duration) -> Vec<SignedGovernance> {
        let read_log = |log| async move { self.limit_time(timeout, self.list_logged_operations(log)).await?.ok() };
        join_all(logs.into_iter().map(read_log)).await.into_iter().flatten().flatten().collect()
    }

    /// Like [`Self::get_pending_state`], but waits `timeout` for each answer, and returns `None` unless the gateway or the active log of `center` answers.
    pub async fn fetch_pending_state_at(&self, center: NodeId, timeout: Duration) -> Option<RootState> {
        let mut operations = self.fetch_gateway_operations(timeout).await;
        let needs_all_logs = operations.is_empty() || has_full_gateway(&operations);
        let mut logs = self.list_active_logs();
        logs.retain(|log| needs_all_logs || (log.center == center && !operations.contains_key(&center)));
        let read_log = |log: LogId| async move {
            Some((log.center, self.limit_time(timeout, self.list_logged_operations(log)).await?.ok()?))
        };
        for (center, logged) in join_all(logs.into_iter().map(read_log)).await.into_iter().flatten() {
            operations.entry(center).or_default().extend(logged);
        }
        let is_known = operations.contains_key(&center);
        is_known.then(|| self.apply_pending_operations(operations.into_values().flatten().collect(), None))
    }

    /// Like [`Self::get_pending_state`], but reads the active logs of each center whose gateway does not answer.
    ///
    /// It reads every active log if `excluded` replaces the governance keys, or without a WAN if it is not queued. Such an
    /// operation conflicts with any other, and a gateway that has lost its validators answers without their operations. It
    /// also reads them all if a gateway is full.
    pub async fn collect_pending_state(&self, excluded: Option<&GovernanceOperation>) -> PendingGovernance {
        let mut operations = self.fetch_gateway_operations(PENDING_STATE_TIMEOUT).await;
        let has_wan = self.get_session().get_head().state.registry.parameters.has_wan;
        let needs_all_logs = has_full_gateway(&operations)
            || excluded
                .is_some_and(|operation| operation.replaces_governance_keys() || !(has_wan || operation.is_queued()));
        let mut logs = self.list_active_logs();
        logs.retain(|log| needs_all_logs || !operations.contains_key(&log.center));
        let mut unread_logs = Vec::new();
        for (log, result) in logs.iter().zip(join_all(logs.iter().map(|log| self.list_logged_operations(*log))).await) {
            match result {
                Ok(logged) => operations.entry(log.center).or_default().extend(logged),
                Err(_) => unread_logs.push(*log),
            }
        }
        let state = self.apply_pending_operations(operations.values().flatten().cloned().collect(), excluded);
        PendingGovernance { state, operations, unread_logs }
    }

    fn list_active_logs(&self) -> Vec<LogId> {
        let state = &self.get_session().get_head().state;
        state.chain.logs.keys().copied().filter(|log| state.get_active_validators(*log).is_some()).collect()
    }

    /// Returns the pending operations of each gateway that answers.
    async fn fetch_gateway_operations(&self, timeout: Duration) -> BTreeMap<NodeId, Vec<SignedGovernance>> {
        let fetch_operations = |center| async move {
            match self.limit_time(timeout, self.query_gateway(center, &GatewayRequest::GetPendingOperations)).await {
                Some(Ok(GatewayResponse::PendingOperations(operations))) => Some((center, operations)),
                _ => None,
            }
        };
        let answers = join_all(self.get_session().0.gateways.iter().map(|gateway| fetch_operations(gateway.center)));
        answers.await.into_iter().flatten().collect()
    }

    async fn list_logged_operations(&self, log: LogId) -> Result<Vec<SignedGovernance>, ClientError> {
        let mut operations = Vec::new();
        let mut locations = BTreeSet::new();
        for skip_count in (0..).step_by(MAX_LOCATION_COUNT as usize) {
            let page = self.collect_governance_page(log, skip_count);
            let (entries, has_unproven_entry) = self.limit_request(log.center, OPERATION_PAGE_TIMEOUT, page).await?;
            if has_unproven_entry {
                return Err(Refusal::Unavailable.into());
            }
            for entry in entries.into_iter().filter(|entry| locations.insert(entry.location)) {
                operations.extend(LoggedOperation::from_leaf(&entry.leaf).map(|logged| logged.governance));
            }
            // A faulty validator can fill every page with earlier entries, so only distinct ones count.
            if locations.len() < (skip_count + MAX_LOCATION_COUNT) as usize {
                break;
            }
        }
        Ok(operations)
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
