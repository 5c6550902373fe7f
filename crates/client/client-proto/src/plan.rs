//! Reads and changes the fleet's contact plan.

use crate::{Client, ClientError};
use futures::stream::{FuturesUnordered, StreamExt};
use orbital_contact_plan::{ContactPlan, FleetPlan, Notice, NoticeSummary};
use orbital_protocol::codec::Statement;
use orbital_protocol::gateway::{GatewayRequest, GatewayResponse};
use orbital_protocol::*;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// After the first gateway has listed its changes, the others have this long to add theirs.
const ANSWER_GRACE_PERIOD: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Plan changes from the logs. Their planners' signatures are not verified.
pub struct LoggedPlanChanges {
    pub registries: Arc<RegistryHistory>,
    /// Each with the time of its entry.
    pub changes: Vec<(MissionTime, Arc<SignedPlanChange>)>,
}

impl LoggedPlanChanges {
    /// Omits the changes that any registry since their entry has voided.
    pub fn list_unvoided_changes(&self) -> Vec<Arc<SignedPlanChange>> {
        let is_in_force = |time: MissionTime, change: &PlanChange| {
            let get_authority = |registry: &Registry| {
                let planner = registry.principals.get(&change.planner);
                let key = planner.filter(|planner| planner.roles.contains(&Role::Planner)).map(|planner| planner.key);
                (key, registry.contact_plan.digest)
            };
            let expected = get_authority(self.registries.get_registry_at(time));
            let mut later_versions =
                self.registries.get_versions().iter().filter(|version| version.earliest_time > time);
            later_versions.all(|version| get_authority(&version.registry) == expected)
        };
        let unvoided = self.changes.iter().filter(|(time, signed)| is_in_force(*time, &signed.change));
        unvoided.map(|(_, signed)| signed.clone()).collect()
    }
}

impl Client {
    /// Returns [`FleetPlan::current`] of [`Self::get_fleet_plan`].
    pub async fn get_contact_plan(&self) -> Result<ContactPlan, ClientError> {
        Ok(self.get_fleet_plan().await?.current)
    }

    /// Returns the plan that the session's head names, with the valid changes that any gateway holds.
    pub async fn get_fleet_plan(&self) -> Result<FleetPlan, ClientError> {
        self.refresh_fleet_plan(None).await
    }

    /// Does what [`Self::get_fleet_plan`] does, but neither downloads nor verifies again what `previous` holds.
    ///
    /// The gateways that answer can lack a change, such as after a new disk or an outage. With a mission clock, each change of
    /// `previous` therefore stays until it is expired, evicted or void.
    pub async fn refresh_fleet_plan(&self, previous: Option<&FleetPlan>) -> Result<FleetPlan, ClientError> {
        self.merge_fleet_plan(previous, Vec::new()).await
    }

    /// Like [`Self::refresh_fleet_plan`], with further unverified changes that the caller has read from the logs.
    pub async fn merge_fleet_plan(
        &self,
        previous: Option<&FleetPlan>,
        logged: Vec<Arc<SignedPlanChange>>,
    ) -> Result<FleetPlan, ClientError> {
        let registry = &self.get_session().get_head().state.registry;
        let digest = registry.contact_plan.digest;
        let (base, mut changes) = match previous.filter(|previous| previous.get_base_digest() == digest) {
            Some(previous) => (previous.get_base().clone(), previous.changes.clone()),
            None => (self.fetch_base_plan(registry).await?, PlanChangeSet::default()),
        };
        let listed = self.collect_plan_changes().await?;
        let listed_changes = BTreeSet::from_iter(listed.iter().map(|signed| signed.change.compute_hash()));
        let is_listed = |change: &PlanChange| listed_changes.contains(&change.compute_hash());
        let now = self.get_session().0.mission_clock.as_ref().map(|get_time| get_time());
        let is_kept = |change: &PlanChange| now.is_some_and(|now| now < change.expires_at) || is_listed(change);
        changes.set_registry(registry);
        changes.retain_changes(is_kept);
        for signed in logged.into_iter().filter(|signed| is_kept(&signed.change)).chain(listed) {
            // A gateway may be behind or faulty.
            let _obsolete_or_invalid =
                changes.insert_change(self.get_session().get_context(), MissionTime::ZERO, signed);
        }
        let list_unlisted = |changes: &PlanChangeSet| {
            let unlisted = changes.list_changes().filter(|(hash, _)| !listed_changes.contains(hash));
            let is_heartbeat = |change| matches!(Notice::from_change(change), Some((Notice::Heartbeat(_), _)));
            Vec::from_iter(
                unlisted.filter(|(_, signed)| !is_heartbeat(&signed.change)).map(|(_, signed)| signed.clone()),
            )
        };
        if !list_unlisted(&changes).is_empty() {
            // A gateway discards a planner's changes as soon as the revocation is pending.
            let pending = self.get_pending_state(None).await.registry;
            let get_key =
                |registry: &Registry, planner| registry.principals.get(&planner).map(|principal| principal.key);
            changes.retain_changes(|change| {
                get_key(&pending, change.planner) == get_key(registry, change.planner) || is_listed(change)
            });
        }
        let unlisted_changes = list_unlisted(&changes);
        let mut plan = FleetPlan::new(base, digest, changes);
        plan.unlisted_changes = unlisted_changes;
        Ok(plan)
    }

    /// Returns the centers that are in maintenance at `now`, by the signed notices of the first gateway that answers.
    pub async fn fetch_centers_in_maintenance(&self, now: MissionTime) -> Result<Vec<NodeId>, ClientError> {
        let accept_changes = |response| match response {
            GatewayResponse::PlanChanges(changes) if changes.len() <= MAX_PLAN_CHANGE_COUNT => Some(changes),
            _ => None,
        };
        let mut listed = self.query_gateways(GatewayRequest::GetPlanChanges, 1, accept_changes).await?.swap_remove(0).1;
        listed.retain(|signed| {
            matches!(
                Notice::from_change(&signed.change),
                Some((Notice::Maintenance(_) | Notice::OutageWithdrawal(_), _))
            )
        });
        let mut changes = PlanChangeSet::default();
        changes.set_registry(&self.get_session().get_head().state.registry);
        for signed in listed {
            let _obsolete_or_invalid = changes.insert_change(self.get_session().get_context(), now, signed);
        }
        let periods = NoticeSummary::from_changes(&changes, now).maintenance.into_iter();
        Ok(periods.filter(|period| period.start <= now).map(|period| period.node).collect())
    }

    async fn fetch_base_plan(&self, registry: &Registry) -> Result<ContactPlan, ClientError> {
        let decode_plan = |response| match response {
            GatewayResponse::Plan(bytes) if BlobId::from_bytes(&bytes) == Some(registry.contact_plan) => {
                ContactPlan::decode(&bytes).ok()
            }
            _ => None,
        };
        Ok(self.query_gateways(GatewayRequest::GetPlan, 1, decode_plan).await?.swap_remove(0).1)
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
            let signed = SignedPlanChange { change: change.clone(), signature: self.sign_statement(change)? };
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
