//! Finds the commands that a history proof omits because its default end, the newest root-final statement, precedes their run.

use super::CommandView;
use crate::commands::client_session::ClientSession;
use orbital_client::{CommandReport, CommandScope};
use orbital_history::{HistoryQuery, HistorySummary, is_execution};
use orbital_protocol::CommandClass;
use std::collections::BTreeSet;
use std::time::Duration;

const MAX_NAMED_COMMAND_COUNT: usize = 10;

pub struct LaterRuns {
    /// Also set if a log is unread.
    pub has_hazardous_command: bool,
    pub description: String,
}

/// Returns `None` if `query` has an explicit end, or no log has a command that ran or may have run after
/// the period of `summary`.
pub async fn find_later_runs(
    session: &ClientSession,
    query: HistoryQuery,
    summary: &HistorySummary,
) -> anyhow::Result<Option<LaterRuns>> {
    if query.to.is_some() {
        return Ok(None);
    }
    let list_reports = async |scope| {
        let follower = session.client.follow_selected_commands(scope);
        let unread_logs = follower.read_logs(Duration::MAX).await;
        let mut reports = follower.list_reports(None, &unread_logs).await;
        reports.retain(|report| report.command.order.satellite == summary.satellite);
        // The outcomes of a closed log's commands are logged at other centers, each with the satellite's copy.
        let is_open = |log| session.client.get_session().is_log_open(log);
        (reports, unread_logs.into_iter().find(|unread| !unread.is_remainder_read && is_open(unread.log)))
    };
    let ((mut reports, first_unread), (mut open_reports, second_unread)) =
        futures::join!(list_reports(CommandScope::Since(summary.to)), list_reports(CommandScope::OpenAt(summary.to)));
    if let Some(unread) = first_unread.or(second_unread) {
        let description = format!(
            "the root-final history ends at {}, and {} may have a later run of satellite {}; repeat this once that log can be read",
            session.utc.format_time(summary.to),
            unread.log,
            summary.satellite
        );
        return Ok(Some(LaterRuns { has_hazardous_command: true, description }));
    }
    let adjacent_ids = summary.adjacent_runs.iter().map(|run| run.id);
    let named_ids = BTreeSet::from_iter(summary.commands.iter().map(|command| command.id).chain(adjacent_ids));
    reports.retain(|report| {
        // A slow clock dates a later run within the period.
        let is_logged_later = report.get_end_logging_time() > Some(summary.to) && !named_ids.contains(&report.id);
        report.outcomes.iter().any(|outcome| is_execution(outcome) && (outcome.time > summary.to || is_logged_later))
    });
    // Until the next downlink, a run has no outcome on the ground.
    let now = session.get_time()?;
    open_reports.retain(|report| {
        report.command.order.get_start_deadline() > summary.to
            && report.get_terminal_outcome().is_none()
            && session.client.derive_status(report, &Default::default(), now).is_run_unknown
            && reports.iter().all(|known| known.id != report.id)
    });
    let views = CommandView::from_reports(session, &open_reports).await?;
    let possible_runs = views.iter().filter(|view| view.status.as_ref().is_none_or(|status| status.is_run_unknown));
    reports.extend(possible_runs.filter_map(|view| view.report.cloned()));
    let is_hazardous = |report: &CommandReport| report.class == CommandClass::Hazardous;
    reports.sort_by_key(|report| !is_hazardous(report));
    let has_hazardous_command = reports.iter().any(is_hazardous);
    let ids = Vec::from_iter(reports.iter().take(MAX_NAMED_COMMAND_COUNT).map(|report| report.id.to_string()));
    let description = format!(
        "the root-final history ends at {}, and omits the commands that satellite {} has run or may have run since (command_count {}, \
         including {}); repeat this after its next pass is root-final",
        session.utc.format_time(summary.to),
        summary.satellite,
        reports.len(),
        ids.join(", ")
    );
    Ok((!reports.is_empty()).then_some(LaterRuns { has_hazardous_command, description }))
}
