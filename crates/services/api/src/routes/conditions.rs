//! Selects commands by what an operator can or must do about them, which their stages alone do not tell.

use super::commands::{complete_reports, forecast_reports};
use crate::state::ServerState;
use orbital_client::{CommandReport, StatusEvidence};
use orbital_protocol::{CommandId, NodeId};
use serde::Deserialize;
use std::{borrow::Cow, collections::BTreeSet};

/// The gateways are asked about this many commands. Further ones are judged by their entries alone.
const MAX_EVIDENCE_COUNT: usize = 256;

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Condition {
    /// It lacks an approval that it can still get.
    Approvable,
    /// See [`orbital_client::CommandStatus::is_run_unknown`].
    RunUnknown,
}

/// The commands that meet a condition.
pub(super) struct ConditionFilter(BTreeSet<CommandId>);

impl ConditionFilter {
    pub async fn from_condition(state: &ServerState, condition: Condition, unread_centers: &[NodeId]) -> Self {
        let catalog = state.commands.lock_catalog().await;
        let now = state.clock.get_time();
        let root_state = &state.client.get_session().get_head().state;
        if let Condition::Approvable = condition {
            let refusals = catalog.find_campaign_refusals(root_state, now);
            let is_approvable = |report: &&CommandReport| {
                report.check_approvability(root_state, now).is_ok() && !refusals.contains_command(report.id)
            };
            return Self(catalog.list_reports().filter(is_approvable).map(|report| report.id).collect());
        }
        // Evidence can only exclude a run, so these are all candidates.
        let is_candidate = |report: &&CommandReport| {
            let mut report = Cow::Borrowed(*report);
            if report.get_terminal_outcome().is_none() {
                report.to_mut().set_unread_centers(unread_centers);
            }
            report.derive_status(root_state, &StatusEvidence::default(), now).is_run_unknown
        };
        let mut candidates = Vec::from_iter(catalog.list_reports().filter(is_candidate));
        let mut ids = BTreeSet::from_iter(candidates.iter().map(|report| report.id));
        candidates.retain(|report| report.expects_forecast() || report.depends_on_gateways(now));
        candidates.sort_by_key(|report| {
            (report.command.order.not_after < now, report.command.order.get_start_deadline(), report.id)
        });
        let mut reports = Vec::from_iter(candidates.into_iter().take(MAX_EVIDENCE_COUNT).cloned());
        complete_reports(state, &catalog, &mut reports, unread_centers, now);
        drop(catalog);
        let results = forecast_reports(state, &reports, now).await;
        for report in &reports {
            let progress = results.get(&report.id).copied().unwrap_or_default();
            if !state.client.derive_status(report, &progress, now).is_run_unknown {
                ids.remove(&report.id);
            }
        }
        Self(ids)
    }

    pub fn contains_command(&self, id: CommandId) -> bool {
        self.0.contains(&id)
    }
}
