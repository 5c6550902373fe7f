//! Reads and changes the fleet's contact plan.

use crate::{Client, ClientError};
use futures::stream::{FuturesUnordered, StreamExt};
use orbital_contact_plan::{ContactPlan, FleetPlan};
use orbital_protocol::gateway::{GatewayRequest, GatewayResponse};
use orbital_protocol::*;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// After the first gateway has listed its changes, the others have this long to add theirs.
const ANSWER_GRACE_PERIOD: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Client {
    /// Returns [`FleetPlan::current`] of [`Self::get_fleet_plan`].
    pub async fn get_contact_plan(&self) -> Result<ContactPlan, ClientError> {
        Ok(self.get_fleet_plan().await?.current)
    }

    /// Returns the plan that the session's head names, with the valid changes that any gateway holds.
    pub async fn get_fleet_plan(&self) -> Result<FleetPlan, ClientError> {
        let registry = &self.get_session().get_head().state.registry;
        let decode_plan = |response| match response {
            GatewayResponse::Plan(bytes) if BlobId::from_bytes(&bytes) == Some(registry.contact_plan) => {
                ContactPlan::decode(&bytes).ok()
            }
            _ => None,
        };
        let base = self.query_gateways(GatewayRequest::GetPlan, 1, decode_plan).await?.swap_remove(0).1;
        let changes = self.insert_plan_changes(PlanChangeSet::new(registry), self.collect_plan_changes().await?);
        Ok(FleetPlan::new(base, registry.contact_plan.digest, changes))
    }

    /// Does what [`Self::get_fleet_plan`] does, but neither downloads nor verifies again what `previous` holds.
    pub async fn refresh_fleet_plan(&self, previous: Option<&FleetPlan>) -> Result<FleetPlan, ClientError> {
        let registry = &self.get_session().get_head().state.registry;
        let digest = registry.contact_plan.digest;
        let Some(previous) = previous.filter(|previous| previous.get_base_digest() == digest) else {
            return self.get_fleet_plan().await;
        };
        let listed = self.collect_plan_changes().await?;
        let listed_changes = BTreeMap::from_iter(listed.iter().map(|signed| (signed.change.sequence, &signed.change)));
        let mut verified = previous.changes.clone();
        verified.set_registry(registry);
        verified.retain_changes(|change| listed_changes.get(&change.sequence) == Some(&change));
        Ok(FleetPlan::new(previous.get_base().clone(), digest, self.insert_plan_changes(verified, listed)))
    }

    fn insert_plan_changes(&self, mut changes: PlanChangeSet, listed: Vec<Arc<SignedPlanChange>>) -> PlanChangeSet {
        for signed in listed {
            // A gateway may be behind or faulty.
            let _obsolete_or_invalid =
                changes.insert_change(self.get_session().get_context(), MissionTime::ZERO, signed);
        }
        changes
    }

    /// Logs at `center` the changes that turn `plan` into `target` from `now` on, and waits until a gateway uses them.
    /// The client needs the planner role. Returns the changes, which are none if the plans are equal.
    ///
    /// After an error, some of the changes may be in force. A new call with a new [`FleetPlan`] logs the others.
    pub async fn update_contact_plan(
        &self,
        center: NodeId,
        plan: &FleetPlan,
        target: &ContactPlan,
        now: MissionTime,
    ) -> Result<Vec<PlanChange>, ClientError> {
        let changes = plan.draft_changes(target, self.get_principal()?, now)?;
        self.log_plan_changes(center, &changes).await?;
        Ok(changes)
    }

    /// Signs `changes`, logs them at `center`, and waits until a gateway holds them.
    pub async fn log_plan_changes(&self, center: NodeId, changes: &[PlanChange]) -> Result<(), ClientError> {
        let planner = self.get_principal()?;
        let session = self.get_session();
        if !session
            .get_head()
            .state
            .registry
            .get_client(planner)
            .is_some_and(|(_, roles)| roles.contains(&Role::Planner))
        {
            return Err(SubmissionError::MissingRole { client: planner, position: 0, roles: &[Role::Planner] }.into());
        }
        let submitter = self.open_submitter(center);
        let timeout = self.get_timeouts().request;
        let create_timeout = |failure: &str| ClientError::Timeout {
            center,
            timeout_ms: timeout.as_millis(),
            failures: failure.to_owned(),
        };
        for change in changes {
            let signed = change.clone().sign_change(session.get_context(), &*self.0.signer);
            let receipt = self.limit_time(timeout, submitter.submit_entries(vec![Entry::PlanChange(Box::new(signed))]));
            receipt.await.ok_or_else(|| create_timeout("a plan change has no receipt; repeat the update"))??;
        }
        let wait_for_gateway = async {
            let mut missing: Vec<&PlanChange> = changes.iter().collect();
            while !missing.is_empty() {
                self.sleep_for(POLL_INTERVAL).await;
                let held = self.collect_plan_changes().await.unwrap_or_default();
                missing.retain(|change| held.iter().all(|signed| signed.change != **change));
            }
        };
        let is_in_force = self.limit_time(timeout, wait_for_gateway).await.is_some();
        if is_in_force { Ok(()) } else { Err(create_timeout("the plan changes are logged, but no gateway uses them")) }
    }

    /// Concatenates the unverified lists of the gateways that answer.
    async fn collect_plan_changes(&self) -> Result<Vec<Arc<SignedPlanChange>>, ClientError> {
        let fetch_changes = |center| async move {
            match self.query_gateway(center, &GatewayRequest::GetPlanChanges).await? {
                GatewayResponse::PlanChanges(changes) if changes.len() <= MAX_PLAN_CHANGE_COUNT => Ok(changes),
                _ => Err(ClientError::from_invalid_answer("expected PlanChanges")),
            }
        };
        let mut answers = FuturesUnordered::new();
        for gateway in &self.get_session().0.gateways {
            answers.push(fetch_changes(gateway.center));
        }
        let mut failures = Vec::new();
        let mut changes = loop {
            match answers.next().await {
                Some(Ok(changes)) => break changes,
                Some(Err(error)) => failures.push(error.to_string()),
                None => return Err(ClientError::GatewaysFailed(failures.join("; "))),
            }
        };
        let add_other_answers = async {
            while let Some(answer) = answers.next().await {
                changes.extend(answer.unwrap_or_default());
            }
        };
        self.limit_time(ANSWER_GRACE_PERIOD, add_other_answers).await;
        Ok(changes)
    }
}
