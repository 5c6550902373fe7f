//! What all requests share.

use crate::{
    command_alerts::CommandAlerts,
    consensus_monitor::ConsensusMonitor,
    error::{ApiError, ApiResult},
    forecasts::ForecastCache,
    freshness::HeadTracker,
    indexer::Indexer,
    overview::{FleetReport, Overview},
    routes::expediting::ExpeditingGain,
};
use orbital_client::{Client, CommandFollower, CommandProgress};
use orbital_config::{MissionClock, UtcScale};
use orbital_contact_plan::{ContactPlan, FleetPlan};
use orbital_net::PrincipalQuota;
use orbital_orders::Dictionaries;
use orbital_protocol::{CommandOrder, Hash, Hashed, LogId, NodeId, Registry, codec::hash_value};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::time::Duration;
use std::{
    collections::{HashMap, hash_map},
    path::PathBuf,
    sync::{Arc, OnceLock},
};
use tokio::sync::{Semaphore, watch};

const DICTIONARY_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct ServerState {
    pub access: OnceLock<crate::routes::credentials::AccessPolicy>,
    pub client: Client,
    pub clock: MissionClock,
    pub utc: UtcScale,
    pub dictionaries: Mutex<Dictionaries>,
    /// The center whose health is the server's.
    pub home_center: NodeId,
    /// The centers for which the profile has addresses.
    pub centers: Vec<NodeId>,
    pub node_names: OnceLock<orbital_contact_plan::NodeNames>,
    pub index_directory: PathBuf,
    pub search_retention: OnceLock<crate::SearchRetention>,
    pub indexers: Mutex<HashMap<LogId, Arc<Indexer>>>,
    pub heads: HeadTracker,
    pub consensus: ConsensusMonitor,
    pub fleet_report: watch::Sender<Option<Arc<FleetReport>>>,
    pub plan: Mutex<Option<(Hash, Arc<FleetPlan>)>>,
    pub command_alerts: Mutex<Option<Arc<CommandAlerts>>>,
    pub commands: CommandFollower,
    pub archived_commands: Arc<crate::command_archive::ArchivedCommands>,
    pub history_quota: PrincipalQuota,
    pub forecasts: ForecastCache<CommandProgress>,
    pub opportunity_path: OnceLock<PathBuf>,
    pub expediting_gains: ForecastCache<ExpeditingGain>,
    pub expediting_permits: Semaphore,
    pub passed_checks: crate::passed_checks::PassedChecks,
    pub request_quota: PrincipalQuota,
    pub subscription_quota: PrincipalQuota,
}

impl ServerState {
    pub fn get_current_log(&self, center: NodeId) -> ApiResult<LogId> {
        if !self.centers.contains(&center)
            && !self.client.get_session().get_head().state.registry.is_center_retired(center)
        {
            return Err(ApiError::from_not_found(format!("this server has no address for center {center}")));
        }
        Ok(self.client.get_session().get_current_log(center)?)
    }

    /// Fails for a removed center, whose mirrors serve only its entries.
    pub fn require_validators(&self, center: NodeId) -> ApiResult<()> {
        self.get_current_log(center)?;
        if self.centers.contains(&center) {
            return Ok(());
        }
        let message = format!("only the validators of center {center} answer this request, and it has been removed");
        Err(ApiError::new(axum::http::StatusCode::CONFLICT, "unavailable", message))
    }

    /// Takes the current head of `center`, or of the server's own if the profile has no address for `center`.
    pub async fn catch_up_with(&self, center: Option<NodeId>) -> ApiResult<()> {
        self.heads.catch_up(center.filter(|center| self.centers.contains(center)).unwrap_or(self.home_center)).await
    }

    /// Starts the indexer of `log` on first use.
    pub fn get_indexer(&self, log: LogId) -> ApiResult<Arc<Indexer>> {
        Ok(Arc::clone(match self.indexers.lock().entry(log) {
            hash_map::Entry::Occupied(entry) => entry.into_mut(),
            hash_map::Entry::Vacant(entry) => {
                let retention = self.search_retention.get_or_init(Default::default).clone();
                entry.insert(Indexer::start(self.client.clone(), &self.index_directory, retention, log)?)
            }
        }))
    }

    /// After a start or a pause, waits for a new report.
    pub async fn get_overview(&self) -> Overview {
        let mut receiver = self.fleet_report.subscribe();
        let resume_time = self.heads.detect_resume_time();
        let report = receiver.wait_for(|report| report.as_ref().is_some_and(|report| report.start_time >= resume_time));
        let report = report.await.ok().and_then(|report| report.clone());
        Overview::new(self, report.expect("the state owns the sender"))
    }

    /// Returns the current dictionary and those that `orders` name, with the registry that they were selected by.
    pub async fn load_dictionaries(&self, orders: &[&CommandOrder]) -> (Dictionaries, Hashed<Registry>) {
        let registry = self.client.get_session().get_head().state.registry.clone();
        let mut dictionaries = self.dictionaries.lock().clone();
        if !dictionaries.list_missing(&registry, orders).is_empty() {
            // A gateway that hangs must not delay every report by the whole request timeout. This allows 1 MB/s.
            let download_blob = |id: orbital_protocol::BlobId| async move {
                let timeout = DICTIONARY_TIMEOUT + Duration::from_micros(id.size.into());
                let result = tokio::time::timeout(timeout, self.client.get_dictionary(id)).await;
                result.map_err(|_| "no gateway answered".to_owned())?.map_err(|error| error.to_string())
            };
            dictionaries.load_missing(&registry, orders, download_blob).await;
            self.dictionaries.lock().clone_from(&dictionaries);
        }
        (dictionaries, registry)
    }

    /// Returns a value that changes with the registry, and with the plan changes that the gateways last reported.
    pub fn compute_plan_version(&self) -> Hash {
        let report = self.fleet_report.borrow().clone();
        let gateways = report.iter().flat_map(|report| &report.centers).filter_map(|center| center.gateway.as_ref());
        let digests: BTreeSet<Hash> = gateways
            .filter(|gateway| gateway.plan.change_count > 0)
            .map(|gateway| gateway.plan.changes_digest)
            .collect();
        hash_value("orbital/1/plan-version", &(self.client.get_session().get_head().state.registry.get_hash(), digests))
    }

    /// Returns the plan that the root head names with the planners' changes, from the gateways.
    pub async fn get_contact_plan(&self) -> ApiResult<Arc<ContactPlan>> {
        Ok(Arc::new(self.get_fleet_plan().await?.current.clone()))
    }

    /// Returns the plan as of the gateways' last reports.
    pub async fn get_fleet_plan(&self) -> ApiResult<Arc<FleetPlan>> {
        let id = self.compute_plan_version();
        if let Some((_, plan)) = self.plan.lock().clone().filter(|(cached_id, _)| *cached_id == id) {
            return Ok(plan);
        }
        self.refresh_fleet_plan().await
    }

    /// Returns the plan that the gateways have now.
    pub async fn refresh_fleet_plan(&self) -> ApiResult<Arc<FleetPlan>> {
        let id = self.compute_plan_version();
        let previous = self.plan.lock().clone().map(|(_, plan)| plan);
        let plan = Arc::new(self.client.refresh_fleet_plan(previous.as_deref()).await?);
        *self.plan.lock() = Some((id, Arc::clone(&plan)));
        Ok(plan)
    }
}
