//! `orbital command status`: one command's report, at once or after its outcome.

use super::{CommandView, OrderFormat, TrackArguments};
use crate::commands::{client_session::ClientSession, progress::start_spinner};
use anyhow::{Context, ensure};
use orbital_client::{CommandReport, CommandScope, CommandStage};
use orbital_protocol::{CommandAction, CommandId, OutcomeKind};
use std::io::IsTerminal;
use std::time::Duration;

pub const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A silent center delays the status of a campaign's command by no more than this.
const CAMPAIGN_READ_TIMEOUT: Duration = Duration::from_secs(2);

/// Polls until nothing further can happen to the command, also through outages of the center.
pub async fn wait_for_outcome(session: &ClientSession, id: CommandId) -> anyhow::Result<CommandReport> {
    let spinner = start_spinner(format!("command {id:.16}"));
    let mut previous_stage = None;
    loop {
        match session.client.get_command_report(session.center, id).await {
            Ok(mut report) => {
                let now = session.get_time()?;
                report.apply_time(now);
                if session.client.derive_status(&report, &Default::default(), now).is_settled {
                    return Ok(report);
                }
                if report.stage == CommandStage::Reported(OutcomeKind::Held) && previous_stage != Some(report.stage) {
                    spinner.suspend(|| eprintln!("held after a restart: waiting for `orbital command confirm {id}`"));
                }
                let is_load = matches!(report.command.order.action, CommandAction::SoftwareLoad { .. });
                if is_load && previous_stage != Some(report.stage) {
                    let views = CommandView::from_reports(session, std::slice::from_ref(&report)).await?;
                    spinner.suspend(|| warn_of_missing_image(&views[0]));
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

/// An order names only its campaign's earlier commands, so the later entries are read to find the others.
async fn add_campaign_refusals(session: &ClientSession, report: &mut CommandReport) -> anyhow::Result<()> {
    if report.stage == CommandStage::AwaitingApproval && report.command.order.extensions.campaign.is_some() {
        let start =
            report.command.order.extensions.issued_at.map_or(report.issued_at, |time| time.min(report.issued_at));
        let follower = session.client.follow_selected_commands(CommandScope::LoggedSince(start));
        follower.read_logs(CAMPAIGN_READ_TIMEOUT).await;
        let head = session.client.get_session().get_head();
        report.apply_campaign_refusals(
            &follower.lock_catalog().await.find_campaign_refusals(&head.state, session.get_time()?),
        );
    }
    Ok(())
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
    add_campaign_refusals(session, &mut report).await?;
    if wait {
        report.apply_time(session.get_time()?);
        let CommandView { progress, explanation, .. } =
            CommandView::from_reports(session, std::slice::from_ref(&report)).await?.swap_remove(0);
        let mut obstacles = explanation.into_iter().flat_map(|explanation| explanation.obstacles);
        if let Some(obstacle) = obstacles.find(|obstacle| obstacle.kind == "unapprovable") {
            eprintln!("warning: {}", obstacle.text);
        } else if report.stage == CommandStage::AwaitingApproval {
            let signer = if report.command.signatures.is_empty() { "its owner" } else { "a second operator" };
            eprintln!("waiting for {signer} to run `orbital command approve {id}`");
        }
        if let Some(text) = OrderFormat::new(session)?.format_forecast(progress, report.class, report.stage) {
            eprintln!("{text}");
        }
        report = wait_for_outcome(session, id).await?;
    }
    report.apply_time(session.get_time()?);
    let mut views = CommandView::from_reports(session, std::slice::from_ref(&report)).await?;
    CommandView::add_review(session, &mut views).await?;
    let view = views.swap_remove(0);
    // A script that captures the result would hide a warning on standard output.
    let is_too_late = report.stage == CommandStage::WindowEnded && !report.was_approved();
    let may_be_late = view.progress.forecast.is_some_and(|forecast| forecast.warning.is_some());
    if !wait && !std::io::stdout().is_terminal() && (is_too_late || may_be_late) {
        let (limit, time) = match view.progress.preemption_time {
            Some(time) => ("the start time of another command of its group", time),
            None => ("its last start time", view.order.get_start_deadline()),
        };
        let time = session.utc.format_time(time);
        eprintln!("warning: command {id} may arrive after {limit}, {time}, and then does not run");
    }
    warn_of_missing_image(&view);
    session.print_result(&view.to_json(), OrderFormat::new(session)?.format_view(&view)?)?;
    let caveat = if view.status.is_some_and(|status| status.may_have_run) { ", and may have run" } else { "" };
    ensure!(
        !wait || report.get_terminal_outcome().is_some_and(OutcomeKind::is_success),
        "command {id} ended as {}{caveat}",
        report.stage
    );
    Ok(())
}

fn warn_of_missing_image(view: &CommandView<'_>) {
    if let CommandAction::SoftwareLoad { image } = view.order.action
        && view.awaits_image_upload()
    {
        eprintln!("warning: no gateway that answers has image {}; run `orbital command upload FILE`", image.digest);
    }
}
