//! Finds the commands that a history proof omits because its default end, the newest root-final statement, precedes their run.

use crate::commands::client_session::ClientSession;
use orbital_client::{CommandReport, CommandScope};
use orbital_history::{HistoryQuery, HistorySummary, is_execution};
use orbital_protocol::{CommandClass, Outcome};
use std::time::Duration;

const MAX_NAMED_COMMAND_COUNT: usize = 10;

pub struct LaterRuns {
    pub has_hazardous_command: bool,
    pub description: String,
}

/// Returns `None` if `query` has an explicit end, or no log that answers has a run after the period of `summary`.
pub async fn find_later_runs(
    session: &ClientSession,
    query: HistoryQuery,
    summary: &HistorySummary,
) -> Option<LaterRuns> {
    if query.to.is_some() {
        return None;
    }
    let follower = session.client.follow_selected_commands(CommandScope::Since(summary.to));
    let unread_logs = follower.read_logs(Duration::MAX).await;
    let mut reports = follower.list_reports(None, &unread_logs).await;
    let is_later_run = |outcome: &Outcome| {
        outcome.satellite == summary.satellite && is_execution(outcome) && outcome.time > summary.to
    };
    reports.retain(|report| report.outcomes.iter().any(is_later_run));
    let is_hazardous = |report: &CommandReport| report.class == CommandClass::Hazardous;
    reports.sort_by_key(|report| !is_hazardous(report));
    let has_hazardous_command = is_hazardous(reports.first()?);
    let ids = Vec::from_iter(reports.iter().take(MAX_NAMED_COMMAND_COUNT).map(|report| report.id.to_string()));
    let description = format!(
        "the root-final history ends at {}, and omits the commands that satellite {} has run since (command_count {}, \
         including {}); repeat this after its next pass is root-final",
        session.utc.format_time(summary.to),
        summary.satellite,
        reports.len(),
        ids.join(", ")
    );
    Some(LaterRuns { has_hazardous_command, description })
}
