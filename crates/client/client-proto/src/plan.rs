//! Reads and changes the fleet's contact plan.

use crate::{Client, ClientError};
use futures::stream::{FuturesUnordered, StreamExt};
use orbital_contact_plan::{ContactPlan, FleetPlan};
use orbital_protocol::gateway::{GatewayRequest, GatewayResponse};
use orbital_protocol::*;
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
        let mut changes = PlanChangeSet::new(registry);
        for signed in self.collect_plan_changes().await? {
            // A gateway may be behind or faulty.
            let _obsolete_or_invalid =
                changes.insert_change(self.get_session().get_context(), MissionTime::ZERO, signed);
        }
        Ok(FleetPlan::new(base, registry.contact_plan.digest, changes))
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
        let (planner, session) = (self.get_principal()?, self.get_session());
        if !session
            .get_head()
            .state
            .registry
            .get_client(planner)
            .is_some_and(|(_, roles)| roles.contains(&Role::Planner))
        {
            return Err(SubmissionError::MissingRole { client: planner, position: 0, roles: &[Role::Planner] }.into());
        }
        let changes = plan.draft_changes(target, planner, now)?;
        let (submitter, timeout) = (self.open_submitter(center), self.get_timeouts().request);
        let create_timeout = |failure: &str| ClientError::Timeout {
            center,
            timeout_ms: timeout.as_millis(),
            failures: failure.to_owned(),
        };
        for change in &changes {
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
        if is_in_force {
            Ok(changes)
        } else {
            Err(create_timeout("the plan changes are logged, but no gateway uses them"))
        }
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
