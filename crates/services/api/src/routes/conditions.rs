//! Selects commands by what an operator can or must do about them, which their stages alone do not tell.

use super::commands::{complete_reports, forecast_reports};
use crate::{command_archive::CommandCategory, state::ServerState};
use orbital_client::{CommandReport, StatusEvidence};
use orbital_protocol::{CommandId, MissionTime, NodeId, RootSnapshot};
use serde::Deserialize;
use std::{borrow::Cow, collections::BTreeSet, sync::Arc};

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
pub(super) enum ConditionFilter {
    Approvable(BTreeSet<CommandId>),
    /// The gateways exclude a run of `excluded_ids`.
    RunUnknown {
        head: Arc<RootSnapshot>,
        now: MissionTime,
        excluded_ids: BTreeSet<CommandId>,
    },
}

/// Returns whether the entries alone leave the run of a command unknown. Evidence can only exclude a run.
fn may_have_unknown_run(
    report: &CommandReport,
    head: &RootSnapshot,
    unread_centers: &[NodeId],
    now: MissionTime,
) -> bool {
    let mut report = Cow::Borrowed(report);
    if report.get_terminal_outcome().is_none() {
        report.to_mut().set_unread_centers(unread_centers);
    }
    report.derive_status(&head.state, &StatusEvidence::default(), now).is_run_unknown
}

impl ConditionFilter {
    pub async fn from_condition(state: &ServerState, condition: Condition, unread_centers: &[NodeId]) -> Self {
        let catalog = state.commands.lock_catalog().await;
        let now = state.clock.get_time();
        let head = state.client.get_session().get_head();
        let root_state = &head.state;
        if let Condition::Approvable = condition {
            let refusals = catalog.find_campaign_refusals(root_state, now);
            let is_approvable = |report: &&CommandReport| {
                report.check_approvability(root_state, now).is_ok() && !refusals.contains_command(report.id)
            };
            return Self::Approvable(catalog.list_reports().filter(is_approvable).map(|report| report.id).collect());
        }
        let is_candidate = |report: &&CommandReport| may_have_unknown_run(report, &head, unread_centers, now);
        let mut candidates = Vec::from_iter(catalog.list_reports().filter(is_candidate));
        candidates.retain(|report| report.expects_forecast() || report.depends_on_gateways(now));
        candidates.sort_by_key(|report| {
            (report.command.order.not_after < now, report.command.order.get_start_deadline(), report.id)
        });
        let mut reports = Vec::from_iter(candidates.into_iter().take(MAX_EVIDENCE_COUNT).cloned());
        complete_reports(state, &catalog, &mut reports, unread_centers, now);
        drop(catalog);
        let results = forecast_reports(state, &reports, now).await;
        let is_excluded = |report: &&CommandReport| {
            let progress = results.get(&report.id).copied().unwrap_or_default();
            !state.client.derive_status(report, &progress, now).is_run_unknown
        };
        Self::RunUnknown {
            head,
            now,
            excluded_ids: reports.iter().filter(is_excluded).map(|report| report.id).collect(),
        }
    }

    pub fn matches_report(&self, report: &CommandReport, unread_centers: &[NodeId]) -> bool {
        match self {
            Self::Approvable(ids) => ids.contains(&report.id),
            Self::RunUnknown { head, now, excluded_ids } => {
                !excluded_ids.contains(&report.id) && may_have_unknown_run(report, head, unread_centers, *now)
            }
        }
    }

    pub fn matches_archived(&self, category: &CommandCategory) -> bool {
        matches!(self, Self::RunUnknown { .. }) && category.is_run_unknown
    }
}
