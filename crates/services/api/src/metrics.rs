//! The overview in the OpenMetrics text format.

use crate::command_alerts::{AlertKind, CommandAlerts};
use crate::overview::{CenterOverview, Overview};
use orbital_client::{FleetHealth, NodeHealth, NodeState, QuorumState, ValidatorStatus};
use orbital_contact_plan::{InstanceReport, NodePeriod, ServiceState, ServiceStatus};
use orbital_net::gateway::GatewayStatus;
use orbital_protocol::{ChainStatus, NodeId, ValidatorId, ledger::ValidatorDiagnostics};
use prometheus_client::{
    metrics::{family::Family, gauge::Gauge},
    registry::Registry,
};
use std::sync::atomic::AtomicU64;

pub(crate) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Labels = Vec<(&'static str, String)>;
/// A name, a description and the value for one source, if it has one.
type Metric<Source> = (&'static str, &'static str, fn(&Source) -> Option<u64>);

const FLEET_METRICS: &[Metric<Overview>] = &[
    ("root_height", "Height of the newest final root block", |overview| Some(overview.head.height)),
    ("root_view_rank", "Proposer rank of that block; 0 is the sequencer", |overview| {
        Some(overview.head.view.rank.into())
    }),
    ("root_satellites", "Satellites in the registry, whether or not they vote", |overview| {
        Some(overview.satellites.len() as u64)
    }),
    ("root_quorum_size", "Satellites needed to finalize a block", |overview| Some(overview.quorum_size as u64)),
    ("root_voting_satellites", "Satellites that answered in their last planned pass, and vote", |overview| {
        let quorum = overview.report.health.quorum;
        (quorum.state != QuorumState::Unknown).then_some(quorum.voting_count as u64)
    }),
    ("root_unknown_satellites", "Satellites whose last planned pass no gateway reports", |overview| {
        Some(overview.report.health.quorum.unknown_count as u64)
    }),
    ("root_quorum_lost", "1 if too few satellites or stations work to finalize a block", |overview| {
        let state = overview.report.health.quorum.state;
        (state != QuorumState::Unknown).then_some((state == QuorumState::Lost).into())
    }),
    ("root_head_age_seconds", "Wall time since validators last confirmed the head", |overview| {
        Some(overview.head_age_ms? / 1000)
    }),
    ("commands_unread_centers", "Centers whose commands the other command metrics may lack", |overview| {
        Some(overview.command_alerts.as_ref()?.unread_centers.len() as u64)
    }),
    ("forks_pending", "Forks on which the root has not ruled", |overview| {
        Some(overview.report.forks.iter().filter(|fork| !fork.is_ruled).count() as u64)
    }),
    ("forks_ruled", "Epochs that the root closed on evidence", |overview| {
        Some(overview.report.forks.iter().filter(|fork| fork.is_ruled).count() as u64)
    }),
];

const CENTER_METRICS: &[Metric<CenterOverview>] = &[
    ("center_accepting", "1 if the center can acknowledge entries", |center| Some(center.is_accepting.into())),
    ("center_entries", "Entries in the current epoch", |center| center.size),
    ("center_root_final_entries", "Root-final entries in the current epoch", |center| Some(center.root_final_size)),
    ("center_unavailable_entries", "Root-final entries that no validator serves", |center| center.unavailable_count),
    ("center_mirrored_entries", "Entries of the current epoch that another center holds", |center| {
        center.mirror.as_ref()?.mirrored_size
    }),
    ("center_mirror_up", "1 if another center reports a mirror of the current epoch", |center| {
        Some(center.mirror.as_ref()?.mirrored_size.is_some().into())
    }),
    ("center_mirror_lag_seconds", "Wall time by which the best mirror is behind, at most", |center| {
        Some(center.mirror.as_ref()?.lag_ms?.div_ceil(1000))
    }),
    ("center_unmirrored_anchored_entries", "Entries under an anchor that no other center is known to hold", |center| {
        Some(center.mirror.as_ref()?.unmirrored_anchored_count)
    }),
    (
        "center_mirror_anchor_wait_seconds",
        "Wall time for which the mirrors have lacked an anchor that is due",
        |center| Some(center.mirror.as_ref()?.anchor_wait_ms? / 1000),
    ),
    ("center_indexed_entries", "Searchable entries in the current epoch", |center| Some(center.indexed_size)),
    ("center_root_lag_seconds", "Mission age of the oldest entry that is not root-final", |center| {
        Some(center.root_lag_ms? / 1000)
    }),
    ("center_validators", "Validators in the current epoch", |center| Some(center.validator_count as u64)),
    (
        "center_answering_validators",
        "Validators that answer this server",
        |center| Some(center.validators.len() as u64),
    ),
    ("center_ready_validators", "Validators that report being ready, while a quorum answers", |center| {
        Some(center.ready_validator_count? as u64)
    }),
    ("gateway_up", "1 if the gateway answers", |center| Some(center.gateway.is_some().into())),
];

const GATEWAY_METRICS: &[Metric<GatewayStatus>] = &[
    ("gateway_blocks_in_flight", "Root blocks that are not final yet", |gateway| {
        Some(gateway.blocks_in_flight.len() as u64)
    }),
    (
        "gateway_max_clock_offset_seconds",
        "Largest difference between a satellite's clock and the gateway's",
        |gateway| {
            let offsets_ms = gateway.satellite_clock_offsets_ms.iter().map(|(_, offset_ms)| offset_ms.unsigned_abs());
            Some(offsets_ms.max()? / 1000)
        },
    ),
    ("gateway_pending_commands", "Commands without a terminal outcome", |gateway| {
        Some(gateway.pending_command_count.into())
    }),
    ("gateway_missing_blobs", "Software images and contact plans that the gateway needs and lacks", |gateway| {
        Some(gateway.missing_blobs.len() as u64)
    }),
    (
        "gateway_plan_remaining_seconds",
        "Mission time until fewer than a quorum of satellites have planned passes",
        |gateway| Some(gateway.plan.ends_at.get_ms_since(gateway.time) / 1000),
    ),
    ("gateway_plan_changes", "Changes to the contact plan that are in force", |gateway| {
        Some(gateway.plan.change_count.into())
    }),
    ("gateway_unlogged_entries", "Uplinks and outcomes that no ledger has confirmed", |gateway| {
        Some(gateway.unlogged_entry_count.into())
    }),
    ("gateway_unproven_entries", "Uplinks and outcomes that are not proven root-final", |gateway| {
        Some(gateway.unproven_entry_count.into())
    }),
    (
        "gateway_omitting_proposer",
        "The node number of the proposer that omits the center's endorsements, or 0",
        |gateway| Some(gateway.warnings.omitting_proposer.map_or(0, |proposer| proposer.0.into())),
    ),
];

const ENDORSER_METRICS: &[Metric<u64>] =
    &[("center_endorsement_missing", "Gateways that lack the center's endorsement of their newest anchor", |count| {
        Some(*count)
    })];

const VOTER_METRICS: &[Metric<u64>] =
    &[("gateway_voting_satellites", "Voting satellites of which the gateway holds a vote", |count| Some(*count))];

/// Each exists with the prefixes `satellite` and `station`.
const NODE_METRICS: &[Metric<NodeHealth>] = &[
    ("silent", "1 if it has had no contact since a missed pass, or is unreachable", |node| {
        (node.state != NodeState::Unknown).then_some(node.state.is_silent().into())
    }),
    ("down", "1 if forecasts count on none of its passes", |node| {
        (node.state != NodeState::Unknown).then_some(node.state.is_down().into())
    }),
    ("observed_passes", "Its planned passes of the last 3 days that a gateway reports", |node| {
        Some(node.observed_pass_count.into())
    }),
    ("failed_passes", "Its observed passes that did not occur", |node| {
        (node.observed_pass_count > 0).then_some(node.failed_pass_count.into())
    }),
];

const OUTAGE_METRICS: &[Metric<bool>] =
    &[("declared_outage", "1 during an outage that an operator has declared", |is_declared| {
        Some((*is_declared).into())
    })];

const MAINTENANCE_METRICS: &[Metric<bool>] =
    &[("center_maintenance", "1 during maintenance that an operator has declared", |is_declared| {
        Some((*is_declared).into())
    })];

/// The source is the kinds of one satellite's alerts.
const COMMAND_METRICS: &[Metric<Vec<AlertKind>>] = &[
    ("commands_held", "Hazardous commands that wait on board for a confirmation", |kinds| {
        count_alerts(kinds, AlertKind::Held)
    }),
    (
        "commands_at_risk",
        "Hazardous commands that start in time with a probability below 0.9, or lack a forecast",
        |kinds| count_alerts(kinds, AlertKind::AtRisk),
    ),
    ("commands_overdue", "Hazardous commands past their last start time that are not known to have arrived", |kinds| {
        count_alerts(kinds, AlertKind::Overdue)
    }),
    ("commands_missed", "Hazardous commands of the last day that did not start in time", |kinds| {
        count_alerts(kinds, AlertKind::Missed)
    }),
    (
        "cancellations_at_risk",
        "Cancellations that are not expected on board before their timed command starts",
        |kinds| count_alerts(kinds, AlertKind::CancellationAtRisk),
    ),
];

/// The source has `is_due` of each of one satellite's awaited approvals.
const APPROVAL_METRICS: &[Metric<Vec<bool>>] = &[
    ("commands_awaiting_approval", "Hazardous commands that can still be approved", |flags| Some(flags.len() as u64)),
    ("commands_approval_due", "Those of them that a further wait delays or puts at risk", |flags| {
        Some(flags.iter().filter(|is_due| **is_due).count() as u64)
    }),
];

const PLANNER_METRICS: &[Metric<ServiceStatus>] = &[
    ("planner_active", "1 if an instance of the planner service holds the lease", |service| {
        Some((service.state == ServiceState::Active).into())
    }),
    ("planner_instances", "Instances of the planner service that are alive", |service| {
        Some(service.instances.len() as u64)
    }),
];

const INSTANCE_METRICS: &[Metric<InstanceReport>] = &[
    ("planner_input_error", "1 if the instance refuses its input files", |report| {
        Some(report.input_error.is_some().into())
    }),
    ("planner_cycle_error", "1 if its last planning cycle failed", |report| Some(report.cycle_error.is_some().into())),
    ("planner_failed_endpoints", "Stations whose last request failed", |report| {
        Some(report.endpoint_errors.len() as u64)
    }),
    ("planner_element_age_seconds", "Age of its oldest element set", |report| {
        Some(report.element_age_h?.saturating_mul(3600))
    }),
];

const CHAIN_METRICS: &[Metric<ChainStatus>] = &[
    ("outcome_chain_missing_links", "Links that the satellite has signed and the gateway lacks", |chain| {
        Some(chain.missing_link_count)
    }),
    ("outcome_chain_branches", "Sequence numbers that the satellite has used twice", |chain| Some(chain.branch_count)),
    ("outcome_chain_lost_disks", "Incarnations that have ended in the last 7 days", |chain| {
        Some(chain.lost_disk_count)
    }),
    ("outcome_chain_unproven_links", "Links that the satellite keeps until they are proven root-final", |chain| {
        Some(chain.unproven_link_count)
    }),
];

const VALIDATOR_METRICS: &[Metric<ValidatorStatus>] = &[
    ("validator_entries", "Entries that the validator has committed", |status| Some(status.size)),
    ("validator_forked", "1 if the validator knows of a fork in its log", |status| Some(status.is_forked.into())),
    (
        "validator_incomplete",
        "1 if the validator may lack acknowledged entries of a log, on its disk or in its archive",
        |status| Some(status.has_incomplete_epoch().into()),
    ),
    ("validator_available_disk_bytes", "Free space for the validator's data", |status| status.available_disk_bytes),
    ("validator_scrub_errors", "Corrupt ranges that the scrubber has found since the start", |status| {
        Some(status.scrub_error_count)
    }),
    ("validator_view", "Ground consensus view", |status| Some(status.view)),
];

const DIAGNOSTIC_METRICS: &[Metric<ValidatorDiagnostics>] = &[
    ("validator_uptime_seconds", "Wall time since the process started", |report| Some(report.uptime_ms / 1000)),
    ("validator_archive_failing", "1 if a request to its archive has failed in the last minute, or hangs", |report| {
        Some(report.archive?.is_failing.into())
    }),
    ("validator_archive_unmarked", "1 if its archive directory is not mounted or not initialized", |report| {
        Some(report.archive?.lacks_marker.into())
    }),
];

pub(crate) fn format_metrics(overview: &Overview) -> String {
    let label_center = |center: &CenterOverview| vec![("center", center.center.to_string())];
    let centers: Vec<_> = overview.report.centers.iter().map(|center| (label_center(center), center)).collect();
    let gateways: Vec<_> =
        centers.iter().filter_map(|(labels, center)| Some((labels.clone(), center.gateway.as_ref()?))).collect();
    let mut validators = Vec::new();
    let mut diagnostics = Vec::new();
    for (labels, center) in &centers {
        let label_validator = |number: ValidatorId| [&labels[..], &[("validator", number.to_string())]].concat();
        validators.extend(center.validators.iter().map(|status| (label_validator(status.validator), status)));
        diagnostics.extend(center.diagnostics.iter().map(|(number, report)| (label_validator(*number), report)));
    }
    let mut chains = Vec::new();
    for (labels, gateway) in &gateways {
        let label_chain = |chain: &ChainStatus| [&labels[..], &[("satellite", chain.satellite.to_string())]].concat();
        chains.extend(gateway.outcome_chains.iter().map(|chain| (label_chain(chain), chain)));
    }
    let mut registry = Registry::with_prefix("orbital");
    register_metrics(&mut registry, FLEET_METRICS, &[(Vec::new(), overview)]);
    register_metrics(&mut registry, CENTER_METRICS, &centers);
    register_metrics(&mut registry, GATEWAY_METRICS, &gateways);
    let count_reports = |center: NodeId| {
        gateways.iter().filter(|(_, gateway)| gateway.warnings.absent_endorsers.contains(&center)).count() as u64
    };
    let report_counts = Vec::from_iter(centers.iter().map(|(_, center)| count_reports(center.center)));
    let center_labels = centers.iter().map(|(labels, _)| labels.clone());
    register_metrics(&mut registry, ENDORSER_METRICS, &Vec::from_iter(center_labels.zip(&report_counts)));
    register_health(&mut registry, overview, &gateways);
    if let Some(alerts) = &overview.command_alerts {
        register_commands(&mut registry, &overview.report.health, alerts);
    }
    if let Some(service) = overview.report.planner.as_ref().filter(|service| service.state != ServiceState::Unused) {
        register_planner(&mut registry, service);
    }
    register_metrics(&mut registry, CHAIN_METRICS, &chains);
    register_metrics(&mut registry, VALIDATOR_METRICS, &validators);
    register_metrics(&mut registry, DIAGNOSTIC_METRICS, &diagnostics);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a string does not fail");
    text
}

fn count_alerts(kinds: &[AlertKind], counted_kind: AlertKind) -> Option<u64> {
    Some(kinds.iter().filter(|kind| **kind == counted_kind).count() as u64)
}

fn register_commands(registry: &mut Registry, health: &FleetHealth, alerts: &CommandAlerts) {
    let label_satellite = |satellite: &NodeId| vec![("satellite", satellite.to_string())];
    let list_kinds = |satellite: &NodeId| {
        Vec::from_iter(alerts.items.iter().filter(|alert| alert.satellite == *satellite).map(|alert| alert.kind))
    };
    let kinds = Vec::from_iter(health.satellites.keys().map(list_kinds));
    register_metrics(
        registry,
        COMMAND_METRICS,
        &Vec::from_iter(health.satellites.keys().map(label_satellite).zip(&kinds)),
    );
    let flags = Vec::from_iter(health.satellites.keys().map(|satellite| {
        let approvals = alerts.approvals.iter().filter(|approval| approval.satellite == *satellite);
        Vec::from_iter(approvals.map(|approval| approval.is_due))
    }));
    let sources = Vec::from_iter(health.satellites.keys().map(label_satellite).zip(&flags));
    register_metrics(registry, APPROVAL_METRICS, &sources);
    let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
    for satellite in health.satellites.keys() {
        let commands = alerts.probabilities.iter().filter(|(target, _)| target == satellite);
        if let Some(probability) = commands.map(|(_, probability)| *probability).reduce(f64::min) {
            family.get_or_create(&label_satellite(satellite)).set(probability);
        }
    }
    registry.register("commands_min_on_time_probability", "The least among its approved hazardous commands", family);
}

fn register_planner(registry: &mut Registry, service: &ServiceStatus) {
    register_metrics(registry, PLANNER_METRICS, &[(Vec::new(), service)]);
    let instances = service.instances.iter();
    let sources = instances.map(|heartbeat| (vec![("planner", heartbeat.instance.clone())], &heartbeat.report));
    register_metrics(registry, INSTANCE_METRICS, &Vec::from_iter(sources));
}

fn register_health(registry: &mut Registry, overview: &Overview, gateways: &[(Labels, &GatewayStatus)]) {
    let health = &overview.report.health;
    let has_begun = |periods: &[NodePeriod], node: &NodeId| {
        periods.iter().any(|period| period.node == *node && period.start <= overview.time_ms)
    };
    let voter_counts = Vec::from_iter(gateways.iter().map(|(_, gateway)| {
        gateway.satellite_last_vote_heights.iter().filter(|(satellite, _)| health.is_voting(*satellite)).count() as u64
    }));
    let gateway_labels = gateways.iter().map(|(labels, _)| labels.clone());
    register_metrics(registry, VOTER_METRICS, &Vec::from_iter(gateway_labels.zip(&voter_counts)));
    if let Some(periods) = &overview.report.maintenance {
        let declarations = Vec::from_iter(health.stations.keys().map(|center| has_begun(periods, center)));
        let labels = health.stations.keys().map(|center| vec![("center", center.to_string())]);
        register_metrics(registry, MAINTENANCE_METRICS, &Vec::from_iter(labels.zip(&declarations)));
    }
    for (prefix, label, nodes) in
        [("satellite", "satellite", &health.satellites), ("station", "center", &health.stations)]
    {
        let label_node = |node: &NodeId| vec![(label, node.to_string())];
        let sources = Vec::from_iter(nodes.keys().map(label_node).zip(nodes.values()));
        register_metrics(registry.sub_registry_with_prefix(prefix), NODE_METRICS, &sources);
        let Some(outages) = &overview.report.outages else { continue };
        let declarations = Vec::from_iter(nodes.keys().map(|node| has_begun(outages, node)));
        let sources = Vec::from_iter(nodes.keys().map(label_node).zip(&declarations));
        register_metrics(registry.sub_registry_with_prefix(prefix), OUTAGE_METRICS, &sources);
    }
}

fn register_metrics<Source>(registry: &mut Registry, metrics: &[Metric<Source>], sources: &[(Labels, &Source)]) {
    for (name, description, get_value) in metrics {
        let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
        for (labels, source) in sources {
            if let Some(value) = get_value(source) {
                family.get_or_create(labels).set(value as f64);
            }
        }
        registry.register(*name, *description, family);
    }
}
