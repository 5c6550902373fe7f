//! Selects commands by what an operator can or must do about them, which their stages alone do not tell.

use super::commands::{complete_reports, forecast_reports};
use crate::state::ServerState;
use orbital_client::{CommandReport, CommandStage, RunEvidence};
use orbital_protocol::{CommandId, MissionTime, NodeId};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};

/// The gateways are asked about this many commands. Further ones are judged by their entries alone.
const MAX_EVIDENCE_COUNT: usize = 256;

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Condition {
    /// It lacks an approval that it can still get.
    Approvable,
    /// See [`CommandReport::is_run_unknown`].
    RunUnknown,
}

pub(super) enum ConditionFilter {
    Approvable(BTreeSet<CommandId>),
    RunUnknown { evidence: BTreeMap<CommandId, RunEvidence>, unread_centers: Vec<NodeId> },
}

impl ConditionFilter {
    pub async fn from_condition(state: &ServerState, condition: Condition, unread_centers: &[NodeId]) -> Self {
        let catalog = state.commands.lock_catalog().await;
        let now = state.clock.get_time();
        match condition {
            Condition::Approvable => {
                let root_state = &state.client.get_session().get_head().state;
                let refusals = catalog.find_campaign_refusals(root_state, now);
                let is_approvable = |report: &&CommandReport| {
                    report.stage == CommandStage::AwaitingApproval
                        && report.check_approvability(root_state, now).is_ok()
                        && !refusals.contains_command(report.id)
                };
                Self::Approvable(catalog.list_reports().filter(is_approvable).map(|report| report.id).collect())
            }
            Condition::RunUnknown => {
                let needs_evidence = |report: &&CommandReport| {
                    (report.expects_forecast() || report.needs_uplink_evidence(now))
                        && now <= report.command.order.not_after
                        && report.is_run_unknown_given(unread_centers, RunEvidence::default(), now)
                };
                let mut reports = Vec::from_iter(catalog.list_reports().filter(needs_evidence));
                reports.sort_by_key(|report| (report.command.order.get_start_deadline(), report.id));
                let mut reports = Vec::from_iter(reports.into_iter().take(MAX_EVIDENCE_COUNT).cloned());
                complete_reports(state, &catalog, &mut reports, unread_centers, now);
                drop(catalog);
                let results = forecast_reports(state, &reports).await;
                let evidence = results.into_iter().map(|(id, progress)| (id, progress.evidence)).collect();
                Self::RunUnknown { evidence, unread_centers: unread_centers.to_vec() }
            }
        }
    }

    /// `report` is one of the catalog, which names no unread center.
    pub fn matches_report(&self, report: &CommandReport, now: MissionTime) -> bool {
        match self {
            Self::Approvable(ids) => ids.contains(&report.id),
            Self::RunUnknown { evidence, unread_centers } => {
                report.is_run_unknown_given(unread_centers, evidence.get(&report.id).copied().unwrap_or_default(), now)
            }
        }
    }
}
