//! Reads the fleet's plan, and logs changes at whichever center works.

use anyhow::{Context, ensure};
use futures::FutureExt;
use futures::future::select_ok;
use orbital_client::Client;
use orbital_config::MissionClock;
use orbital_contact_plan::FleetPlan;
use orbital_protocol::{Entry, NodeId, PlanChange, PlanChangeSet, SignedPlanChange};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// Other centers are asked once the preferred center has not answered for this long.
const FAILOVER_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct Ledger {
    pub client: Client,
    pub clock: MissionClock,
    /// The center that last gave a receipt, and at first the profile's. One without a quorum still answers a probe.
    preferred_center: Mutex<NodeId>,
    /// The centers at which logging has failed since it last succeeded.
    failed_centers: Mutex<BTreeSet<NodeId>>,
    last_plan: Mutex<Option<Arc<FleetPlan>>>,
    /// The changes in the logs. Without those that the gateways lack, stations would cancel accepted passes.
    logged_changes: Mutex<PlanChangeSet>,
}

impl Ledger {
    pub fn new(client: Client, clock: MissionClock, home_center: NodeId) -> Self {
        Self {
            client,
            clock,
            preferred_center: Mutex::new(home_center),
            failed_centers: Mutex::default(),
            last_plan: Mutex::default(),
            logged_changes: Mutex::default(),
        }
    }

    pub fn add_logged_changes(&self, changes: Vec<Arc<SignedPlanChange>>) {
        let session = self.client.get_session();
        let now = self.clock.get_time();
        let mut logged_changes = self.logged_changes.lock();
        logged_changes.set_registry(&session.get_head().state.registry);
        logged_changes.remove_expired_changes(now);
        for signed in changes {
            let _obsolete_or_invalid = logged_changes.insert_change(session.get_context(), now, signed);
        }
    }

    pub async fn read_plan(&self) -> anyhow::Result<Arc<FleetPlan>> {
        let previous = self.last_plan.lock().clone();
        let logged = self.logged_changes.lock().copy_changes();
        let plan =
            Arc::new(self.client.merge_fleet_plan(previous.as_deref(), logged).await.context("cannot read the plan")?);
        *self.last_plan.lock() = Some(plan.clone());
        Ok(plan)
    }

    /// Returns the center whose gateway took this instance's last change.
    pub fn get_preferred_center(&self) -> NodeId {
        *self.preferred_center.lock()
    }

    /// Logs a change of any planner once more.
    pub async fn repeat_change(&self, center: NodeId, signed: &SignedPlanChange) -> anyhow::Result<()> {
        let submitter = self.client.open_submitter(center);
        let receipt = submitter.submit_entries(vec![Entry::PlanChange(Box::new(signed.clone()))]);
        let timeout = self.client.get_session().get_timeouts().request;
        tokio::time::timeout(timeout, receipt).await.with_context(|| format!("center {center} gave no receipt"))??;
        Ok(())
    }

    /// After a failure it tries one other center. Nodes keep one copy of a change that two centers have logged.
    pub async fn log_changes(&self, changes: &[PlanChange]) -> anyhow::Result<()> {
        if let Err(error) = self.log_at_next_center(changes).await {
            // No gateway takes an expired change, so the other center would count as failed too.
            if changes.iter().any(|change| change.expires_at <= self.clock.get_time()) {
                return Err(error);
            }
            tracing::warn!("{error:#}");
            self.log_at_next_center(changes).await?;
        }
        self.failed_centers.lock().clear();
        Ok(())
    }

    async fn log_at_next_center(&self, changes: &[PlanChange]) -> anyhow::Result<()> {
        let center = self.select_center().await?;
        let result = self.client.log_plan_changes(center, changes).await;
        if result.is_ok() {
            *self.preferred_center.lock() = center;
        } else {
            self.failed_centers.lock().insert(center);
        }
        result.with_context(|| format!("cannot log at center {center}"))
    }

    async fn select_center(&self) -> anyhow::Result<NodeId> {
        let session = self.client.get_session();
        let is_open = |center: &NodeId| session.get_current_log(*center).is_ok_and(|log| session.is_log_open(log));
        let open_centers = BTreeSet::from_iter(session.get_head().state.registry.list_active_centers().filter(is_open));
        ensure!(!open_centers.is_empty(), "no center has an open log");
        let failed_centers = self.failed_centers.lock().clone();
        let preferred_center = self.get_preferred_center();
        let probe_center = |center| {
            let delay_count = if failed_centers.contains(&center) { 10 } else { u32::from(center != preferred_center) };
            let probe = async move {
                tokio::time::sleep(FAILOVER_DELAY * delay_count).await;
                self.client.refresh_head_from(center).await.map(|()| center)
            };
            probe.boxed()
        };
        let probes = Vec::from_iter(open_centers.into_iter().map(probe_center));
        Ok(select_ok(probes).await.context("no center answers")?.0)
    }

    /// Returns `mission_ms`, or the mission time in `min_wall_duration` if the clock is so fast that this is more.
    pub fn extend_duration_ms(&self, mission_ms: u64, min_wall_duration: Duration) -> u64 {
        mission_ms.max((min_wall_duration.as_secs_f64() * self.clock.get_speed() * 1000.0) as u64)
    }

    pub async fn sleep_for_ms(&self, mission_ms: u64) {
        tokio::time::sleep(self.clock.convert_to_wall_duration(Duration::from_millis(mission_ms))).await;
    }
}
