//! `orbital command status`: one command's report, at once or after its outcome.

use super::TrackArguments;
use super::report::{format_forecast, format_report};
use crate::commands::{client_session::ClientSession, progress::start_spinner};
use anyhow::{Context, ensure};
use orbital_client::{CommandReport, CommandStage, Forecast};
use orbital_protocol::{CommandClass, CommandId, OutcomeKind};
use std::io::IsTerminal;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Polls until nothing further can happen to the command, also through outages of the center.
pub async fn wait_for_outcome(session: &ClientSession, id: CommandId) -> anyhow::Result<CommandReport> {
    let spinner = start_spinner(format!("command {id:.16}"));
    let mut previous_stage = None;
    loop {
        match session.client.get_command_report(session.center, id).await {
            Ok(mut report) => {
                report.apply_time(session.get_time()?);
                // A command that is on board may have run just before the end of its window, so its outcome is awaited.
                let is_undelivered = matches!(report.stage, CommandStage::Orphaned | CommandStage::WindowEnded)
                    && report.outcomes.is_empty();
                if report.is_terminal || is_undelivered || report.stage == CommandStage::Withdrawn {
                    return Ok(report);
                }
                if report.stage == CommandStage::Reported(OutcomeKind::Held) && previous_stage != Some(report.stage) {
                    spinner.suspend(|| eprintln!("held after a restart: waiting for `orbital command confirm {id}`"));
                }
                previous_stage = Some(report.stage);
                spinner.set_message(format!("command {id:.16}: {}", report.stage));
            }
            Err(error) if error.is_retryable() => {
                spinner.set_message(format!("command {id:.16}: the center is unreachable"))
            }
            Err(error) => return Err(error.into()),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

pub async fn report_command(
    session: &ClientSession,
    TrackArguments { id, wait }: TrackArguments,
) -> anyhow::Result<()> {
    let mut report = session
        .client
        .get_command_report(session.center, id)
        .await
        .with_context(|| format!("cannot read command {id}"))?;
    if wait {
        report.apply_time(session.get_time()?);
        if report.stage == CommandStage::AwaitingApproval {
            eprintln!("waiting for a second operator to run `orbital command approve {id}`");
        }
        if let Some(forecast) = fetch_forecast(session, &report).await {
            eprintln!("{}", format_forecast(&forecast, report.class, report.stage, session.get_time()?));
        }
        report = wait_for_outcome(session, id).await?;
    }
    // After a window that ended before approval, the forecast shows how long a new command's window must be.
    let forecast = fetch_forecast(session, &report).await;
    report.apply_time(session.get_time()?);
    // A script that captures the result would hide a warning on standard output.
    if !wait && !std::io::stdout().is_terminal() && forecast.is_some_and(|forecast| forecast.warning.is_some()) {
        let deadline = report.command.order.get_start_deadline();
        eprintln!("warning: command {id} may arrive after its last start time, {deadline}, and then does not run");
    }
    let mut value = serde_json::to_value(&report)?;
    value["forecast"] = serde_json::to_value(forecast)?;
    session.print_result(&value, format_report(session, &report, forecast)?)?;
    ensure!(
        !wait || report.get_terminal_outcome().is_some_and(OutcomeKind::is_success),
        "command {id} ended as {}",
        report.stage
    );
    Ok(())
}

/// A forecast is advice, so its absence is only a warning.
async fn fetch_forecast(session: &ClientSession, report: &CommandReport) -> Option<Forecast> {
    if (report.class == CommandClass::Routine && report.command.order.execute_at.is_none())
        || !report.outcomes.is_empty()
    {
        return None;
    }
    let compute_forecast = async {
        let plan = session.client.get_contact_plan().await?;
        anyhow::Ok(session.client.forecast_command(report, &plan, session.get_time()?).await?)
    };
    let result = tokio::time::timeout(session.get_timeout(), compute_forecast).await.context("no gateway answered");
    result.flatten().inspect_err(|error| eprintln!("warning: no forecast: {error:#}")).ok()?
}
