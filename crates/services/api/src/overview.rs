//! The state of the fleet, collected once a second for the console, the metrics and the health check.

use crate::center_alerts::{CenterAlert, CenterMonitor, list_endorser_alerts};
use crate::forks::{ForkMonitor, ForkOverview};
use crate::{command_alerts::CommandAlerts, indexer::Indexer, state::ServerState};
use futures::future::join_all;
use orbital_client::{Client, ClientError, EntryLocation, FleetHealth, MirrorReport, Refusal, ValidatorStatus};
use orbital_contact_plan::{NodePeriod, NoticeSummary, ServiceStatus};
use orbital_net::gateway::{BlockVotes, GatewayStatus};
use orbital_protocol::*;
use serde::Serialize;
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::time::timeout;

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug, Serialize)]
pub(crate) struct Overview {
    pub time_ms: MissionTime,
    /// Mission seconds per wall second.
    pub clock_speed: f64,
    pub genesis_hash: Hash,
    pub head: BlockId,
    pub satellites: Vec<SatelliteOverview>,
    pub quorum_size: usize,
    pub has_witness_votes: bool,
    /// Their logs stay readable.
    pub retired_centers: Vec<RetiredCenter>,
    /// The wall time since validators last confirmed `head`.
    pub head_age_ms: Option<u64>,
    /// The wall time since the collection of `report` began.
    pub age_ms: u64,
    /// The report of the gateway with the newest head. `None` if none answers; newer heads may then exist in orbit.
    pub blocks_in_flight: Option<Vec<BlockVotes>>,
    /// `None` until the logs have been read once.
    pub command_alerts: Option<Arc<CommandAlerts>>,
    #[serde(flatten)]
    pub report: Arc<FleetReport>,
}

/// The part of the overview that takes requests to the nodes.
#[derive(Debug, Serialize)]
pub(crate) struct FleetReport {
    #[serde(skip)]
    pub start_time: Instant,
    pub centers: Vec<CenterOverview>,
    pub forks: Vec<ForkOverview>,
    pub center_alerts: Vec<CenterAlert>,
    /// False if the plan could not be read. Every next pass is then unknown.
    pub has_plan: bool,
    pub health: FleetHealth,
    /// `None` if no gateway answers, like `outages` and `maintenance`.
    pub planner: Option<ServiceStatus>,
    pub outages: Option<Vec<NodePeriod>>,
    pub maintenance: Option<Vec<NodePeriod>>,
    #[serde(skip)]
    pub next_passes: BTreeMap<NodeId, Downlink>,
}

/// A satellite's first planned downlink that has not ended and has no node that is down.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub(crate) struct Downlink {
    pub center: NodeId,
    pub start_ms: MissionTime,
}

impl Overview {
    pub fn new(state: &ServerState, report: Arc<FleetReport>) -> Self {
        let head = state.client.get_session().get_head();
        let committee = &head.state.registry.committee;
        let describe_satellite = |member: &Satellite| SatelliteOverview {
            satellite: member.id,
            membership: committee.get_membership(member.id),
            incarnation: head.state.get_incarnation(member.id),
            next_pass: report.next_passes.get(&member.id).copied(),
        };
        let gateways = report.centers.iter().filter_map(|center| center.gateway.as_ref());
        Self {
            time_ms: state.clock.get_time(),
            clock_speed: state.clock.get_speed(),
            genesis_hash: state.client.get_session().get_context().genesis_hash,
            head: head.head.header.compute_id(),
            satellites: committee.list_satellites().into_iter().map(describe_satellite).collect(),
            quorum_size: committee.get_quorum_size(),
            has_witness_votes: head.state.registry.committee.has_witness_votes(),
            retired_centers: RetiredCenter::list_from_registry(&head.state.registry),
            head_age_ms: state.heads.get_head_age().map(|age| age.as_millis() as u64),
            age_ms: report.start_time.elapsed().as_millis() as u64,
            blocks_in_flight: gateways
                .max_by_key(|gateway| gateway.root_height)
                .map(|gateway| gateway.blocks_in_flight.clone()),
            command_alerts: state.command_alerts.lock().clone(),
            report,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum CenterState {
    Accepting,
    /// Fewer than a quorum of validators are ready, they commit nothing, or governance has closed the epoch.
    Stopped,
    Forked,
    /// No validator answers this server.
    Unknown,
}

#[derive(Debug, Serialize)]
pub(crate) struct RetiredCenter {
    pub center: NodeId,
    /// The last one.
    pub epoch: u32,
}

impl RetiredCenter {
    fn list_from_registry(registry: &orbital_protocol::Registry) -> Vec<Self> {
        let centers = registry.centers.keys().filter(|center| registry.is_center_retired(**center));
        let logs = centers.filter_map(|center| registry.get_current_log(*center));
        logs.map(|LogId { center, epoch }| Self { center, epoch }).collect()
    }
}

#[derive(Debug, Serialize)]
pub(crate) struct SatelliteOverview {
    pub satellite: NodeId,
    pub membership: Membership,
    pub incarnation: u32,
    pub next_pass: Option<Downlink>,
}

/// `size`, `validators` and `gateway` are the nodes' own, unproven reports.
#[derive(Debug, Serialize)]
pub(crate) struct CenterOverview {
    pub center: NodeId,
    pub epoch: u32,
    pub state: CenterState,
    /// `None` if the epoch is active and no validator is ready.
    pub size: Option<u64>,
    pub root_final_size: u64,
    pub indexed_size: u64,
    /// In epochs whose last root-final entry is unavailable, the entries beyond those that could be indexed.
    /// `None` if such an entry can be neither read nor shown to be unavailable.
    pub unavailable_count: Option<u64>,
    /// The age of the oldest entry that is not root-final; 0 if there is none, and `None` if it cannot be read.
    pub root_lag_ms: Option<u64>,
    /// `None` if the fleet has no mirrors, or this server reaches no other center.
    pub mirror: Option<MirrorReport>,
    pub is_accepting: bool,
    pub validator_count: usize,
    /// `None` unless a quorum answers: without one, a validator cannot tell whether it is up to date.
    pub ready_validator_count: Option<usize>,
    /// Those that answered.
    pub validators: Vec<ValidatorStatus>,
    /// By validator. Empty in format 3.
    pub diagnostics: BTreeMap<ValidatorId, ledger::ValidatorDiagnostics>,
    pub gateway: Option<GatewayStatus>,
}

pub(crate) async fn refresh_overview(state: Arc<ServerState>) {
    let fork_monitor = ForkMonitor::new(&state.index_directory);
    let center_monitor = CenterMonitor::default();
    loop {
        state.heads.detect_resume_time();
        let start_time = Instant::now();
        let _unreachable_centers = state.heads.catch_up(state.home_center).await;
        let registry = state.client.get_session().get_head().state.registry.clone();
        let active_centers = state.centers.iter().filter(|center| registry.is_center_active(**center));
        let centers = join_all(active_centers.clone().map(|center| collect_center(&state, *center)));
        let now = state.clock.get_time();
        let alerts = join_all(active_centers.map(|center| center_monitor.list_alerts(&state.client, *center, now)));
        let (centers, alerts, (health, next_passes, notices)) = tokio::join!(centers, alerts, collect_health(&state));
        let head = state.client.get_session().get_head();
        let logs = head.state.chain.logs.keys().filter(|log| state.centers.contains(&log.center));
        let forks = logs.filter_map(|log| fork_monitor.describe_fork(&state.client, *log)).collect();
        let gateways = Vec::from_iter(centers.iter().flatten().filter_map(|center| center.gateway.as_ref()));
        let endorser_alerts = list_endorser_alerts(&head.state.registry, &gateways);
        state.fleet_report.send_replace(Some(Arc::new(FleetReport {
            start_time,
            centers: add_mirror_reports(&head, centers.into_iter().flatten().collect()),
            forks,
            center_alerts: alerts.into_iter().flatten().chain(endorser_alerts).collect(),
            has_plan: notices.is_some(),
            health,
            outages: notices.as_ref().map(|notices| notices.outages.clone()),
            maintenance: notices.as_ref().map(|notices| notices.maintenance.clone()),
            planner: notices.map(|notices| notices.service),
            next_passes,
        })));
        tokio::time::sleep(REFRESH_INTERVAL).await;
    }
}

async fn collect_health(state: &ServerState) -> (FleetHealth, BTreeMap<NodeId, Downlink>, Option<NoticeSummary>) {
    let now = state.clock.get_time();
    let (plan, reports) =
        tokio::join!(timeout(STATUS_TIMEOUT, state.get_fleet_plan()), state.client.fetch_link_reports());
    let plan = plan.ok().and_then(Result::ok);
    let notices = plan.as_ref().map(|plan| NoticeSummary::from_changes(&plan.changes, now));
    // Without a plan, the reports still show the missed passes, and no pass is offered as next.
    let plan = plan.map(|plan| plan.current.clone()).unwrap_or_default();
    let head = state.client.get_session().get_head();
    let health = FleetHealth::from_reports(now, &head.state.registry, &plan, &reports);
    let downlinks = health.find_next_downlinks(now, &plan).into_iter();
    let next_passes = downlinks
        .map(|(satellite, contact)| (satellite, Downlink { center: contact.receiver, start_ms: contact.start }));
    (health, next_passes.collect(), notices)
}

/// Lists each validator's status with its center.
pub(crate) fn list_statuses(centers: &[CenterOverview]) -> Vec<(NodeId, &ValidatorStatus)> {
    centers.iter().flat_map(|center| center.validators.iter().map(|status| (center.center, status))).collect()
}

fn add_mirror_reports(head: &RootSnapshot, centers: Vec<CenterOverview>) -> Vec<CenterOverview> {
    let statuses = list_statuses(&centers);
    let summarize_center = |center: &CenterOverview| {
        if centers.len() > 1 { MirrorReport::summarize_statuses(head, center.center, &statuses) } else { None }
    };
    let reports: Vec<_> = centers.iter().map(summarize_center).collect();
    centers.into_iter().zip(reports).map(|(center, mirror)| CenterOverview { mirror, ..center }).collect()
}

async fn collect_center(state: &ServerState, center: NodeId) -> Option<CenterOverview> {
    let client = &state.client;
    let (statuses, diagnostics, gateway) = tokio::join!(
        client.get_validator_statuses(center, STATUS_TIMEOUT),
        client.fetch_validator_diagnostics(center, STATUS_TIMEOUT),
        timeout(STATUS_TIMEOUT, client.get_gateway_status(center)),
    );
    let validators: Vec<_> = statuses.ok()?.into_iter().filter_map(|(_, status)| status.ok()).collect();
    let head = client.get_session().get_head();
    let log = head.state.registry.get_current_log(center)?;
    let validator_set = head.state.registry.get_validators(log)?;
    let log_state = client.get_session().get_root_log(log)?;
    let indexers: Vec<_> =
        (0..=log.epoch).filter_map(|epoch| state.get_indexer(LogId { center, epoch }).ok()).collect();

    // The median is the size of an honest validator, or between two of them.
    let mut sizes: Vec<_> =
        validators.iter().filter(|status| status.log == log && status.is_ready).map(|status| status.size).collect();
    sizes.sort_unstable();
    let root_final_size = log_state.get_size();
    let size = sizes.get(sizes.len() / 2).map(|size| root_final_size.max(*size));
    let size = if log_state.status.is_active() { size } else { Some(root_final_size) };
    let root_lag_ms = measure_root_lag(state, log, size == Some(root_final_size)).await;
    let has_forked =
        matches!(log_state.status, EpochStatus::Forked { .. }) || client.get_session().get_evidence(log).is_some();
    let is_stalled = state.consensus.record_statuses(log, &validators, validator_set.members.len(), Instant::now());
    let center_state = if has_forked {
        CenterState::Forked
    } else if log_state.status.is_active() && validators.is_empty() {
        CenterState::Unknown
    } else if log_state.status.is_active() && sizes.len() >= validator_set.get_quorum_size() && !is_stalled {
        CenterState::Accepting
    } else {
        CenterState::Stopped
    };
    Some(CenterOverview {
        center,
        epoch: log.epoch,
        state: center_state,
        size,
        root_final_size,
        indexed_size: indexers.last().map_or(0, |indexer| indexer.index.get_size()),
        unavailable_count: join_all(indexers.iter().map(|indexer| count_unavailable(client, indexer)))
            .await
            .into_iter()
            .sum(),
        root_lag_ms,
        mirror: None,
        is_accepting: center_state == CenterState::Accepting,
        validator_count: validator_set.members.len(),
        ready_validator_count: (validators.len() >= validator_set.get_quorum_size()).then_some(sizes.len()),
        validators,
        diagnostics,
        gateway: gateway.ok().and_then(Result::ok),
    })
}

/// `is_anchored` says that `current_log` has only root-final entries. An earlier epoch that is still closing can have others.
async fn measure_root_lag(state: &ServerState, current_log: LogId, is_anchored: bool) -> Option<u64> {
    for log in (0..=current_log.epoch).map(|epoch| LogId { epoch, ..current_log }) {
        let log_state = state.client.get_session().get_root_log(log)?;
        if !log_state.status.is_active() || (log == current_log && is_anchored) {
            continue;
        }
        // Reading the entry with its proof also brings the evidence, if the center has forked.
        let oldest = state.client.get_entry(EntryLocation { log, index: log_state.get_size() }, None);
        match timeout(STATUS_TIMEOUT, oldest).await.ok()? {
            Ok(oldest) => return Some(state.clock.get_time().get_ms_since(oldest.entry.leaf.time)),
            Err(ClientError::EntryNotFound(_)) if log != current_log => {}
            Err(_) => return None,
        }
    }
    Some(0)
}

async fn count_unavailable(client: &Client, indexer: &Indexer) -> Option<u64> {
    let final_size = client.get_session().get_root_final_size(indexer.log);
    let missing_count = final_size.saturating_sub(indexer.limit_to_available(indexer.index.get_final_size()));
    if missing_count == 0 {
        return Some(0);
    }
    match timeout(STATUS_TIMEOUT, client.get_entry(EntryLocation { log: indexer.log, index: final_size - 1 }, None))
        .await
    {
        Ok(Err(ClientError::Refused(Refusal::Unavailable))) => Some(missing_count),
        Ok(Ok(_)) => Some(0),
        _ => None,
    }
}
