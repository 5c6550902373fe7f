//! `orbital command cancel`, `confirm` and `select`: requests about an earlier command.

use super::remaining::RemainingCommands;
use super::status::{report_command, wait_for_outcome};
use super::{CommandView, TrackArguments};
use crate::commands::client_session::{ClientSession, describe_unread_status};
use anyhow::{Context, ensure};
use orbital_client::{ClientError, CommandRefusal, CommandStage};
use orbital_protocol::{CommandId, FleetFormat, OutcomeKind, Role};

/// `is_single`: an identifier that is also that of a campaign means only its last command.
pub async fn cancel_command(
    session: &ClientSession,
    TrackArguments { id, wait }: TrackArguments,
    is_single: bool,
) -> anyhow::Result<()> {
    require_signer_role(session)?;
    let fetch_newest_report = async |id| {
        let report = session.client.get_command_report(session.center, id).await?;
        session.client.find_newest_repetition(session.center, report).await
    };
    let report = fetch_newest_report(id).await?;
    if report.id != id {
        eprintln!("note: its mission gate has issued the packet of command {id} again, as command {}", report.id);
    }
    let id = report.id;
    if report.get_terminal_outcome() == Some(OutcomeKind::Cancelled) {
        let remaining = RemainingCommands::fetch_commands(session, &report, is_single).await?;
        return remaining.print_result(
            session,
            serde_json::json!({"id": id, "result": "cancelled"}),
            "cancelled".into(),
        );
    }
    let submitter = session.client.open_submitter(session.center);
    let result = session.await_receipt(&submitter, submitter.cancel_command(&report, session.get_time()?)).await;
    if result.is_err() {
        RemainingCommands::fetch_commands(session, &report, is_single).await?.print_warnings();
    }
    let (cancellation, _) = result?;
    let instruction =
        format!("you did not sign this hazardous command, so an approver must also run `orbital command cancel {id}`");
    let describe_failure = || describe_unread_status("cancellation", cancellation);
    // The satellite has ended a blocked packet already, and the logged cancellation prevents its repetition.
    let is_stopped = report.is_blocked_packet()
        && (fetch_newest_report(id).await)
            .is_ok_and(|newest| newest.is_blocked_packet() && newest.has_had_cancellation());
    // Only format 5 shows that every validator lists repetitions.
    ensure!(
        !is_stopped || session.client.get_session().get_head().state.registry.get_format() >= FleetFormat::V5,
        "cancellation {cancellation} is logged, so the mission gate issues the packet of command {id} no more; but before format 5 \
         the validators may not list an earlier repetition, so look for `replaces` in the gate's output"
    );
    let mut stage = match is_stopped {
        true => CommandStage::Reported(OutcomeKind::Executed),
        false => follow_request(session, cancellation, wait, &instruction).await.with_context(describe_failure)?,
    };
    let needs_new_report = wait && (report.group.is_some() || !matches!(stage, CommandStage::Reported(_)));
    let report = match needs_new_report {
        true => fetch_newest_report(id).await.with_context(describe_failure)?,
        false => report,
    };
    // The command can end before the satellite answers this cancellation, for example by another one.
    if wait && !matches!(stage, CommandStage::Reported(_)) {
        let kind = report.get_terminal_outcome();
        stage = kind.map_or(stage, |kind| CommandStage::Reported(kind.derive_cancellation_outcome()));
    }
    let (result, explanation) = match stage {
        CommandStage::AwaitingApproval => ("awaiting-approval", instruction),
        _ if !wait => {
            ("requested", "the command may still execute until the satellite has signed the cancellation".to_owned())
        }
        CommandStage::Reported(OutcomeKind::Executed) => {
            ("cancelled", "the satellite has signed that it will not execute the command".to_owned())
        }
        CommandStage::Reported(OutcomeKind::CancelledTooLate) => {
            ("too-late", "the satellite had already started the command".to_owned())
        }
        CommandStage::Reported(OutcomeKind::EffectUnknown) => {
            ("not-cancelled", "the command will not run, but it may have run before the satellite restarted".to_owned())
        }
        stage => ("not-cancelled", format!("the cancellation ended as {stage}")),
    };
    let text = format!("{result}: {explanation}\n  command       {id}\n  cancellation  {cancellation}");
    let remaining = RemainingCommands::fetch_commands(session, &report, is_single).await?;
    remaining.print_result(
        session,
        serde_json::json!({"id": id, "result": result, "cancellation": cancellation}),
        text,
    )?;
    ensure!(matches!(result, "requested" | "cancelled"), "command {id} was not cancelled");
    Ok(())
}

pub async fn confirm_command(
    session: &ClientSession,
    TrackArguments { id, wait }: TrackArguments,
) -> anyhow::Result<()> {
    require_signer_role(session)?;
    let report = session.client.get_command_report(session.center, id).await?;
    for center in &report.unread_centers {
        eprintln!("warning: center {center} did not answer, and may have logged an earlier execution of command {id}");
    }
    let submitter = session.client.open_submitter(session.center);
    let (confirmation, _) =
        session.await_receipt(&submitter, submitter.confirm_command(&report, session.get_time()?)).await?;
    let instruction = format!("a second person must also run `orbital command confirm {id}`");
    let describe_failure = || describe_unread_status("confirmation", confirmation);
    let stage = follow_request(session, confirmation, wait, &instruction).await.with_context(describe_failure)?;
    if wait {
        // The command can end without this confirmation, for example after another one.
        if stage != CommandStage::Reported(OutcomeKind::Executed) {
            let report = session.client.get_command_report(session.center, id).await.with_context(describe_failure)?;
            ensure!(report.get_terminal_outcome().is_some(), "confirmation {confirmation} ended as {stage}");
        }
        let arguments = TrackArguments { id, wait };
        let result = report_command(session, arguments).await;
        return session.finish_logged_order("the confirmation of command", arguments, result);
    }
    let (result, explanation) = match stage {
        CommandStage::AwaitingApproval => ("awaiting-approval", &*instruction),
        _ => ("requested", "the satellite releases the command unless it restarts before the confirmation arrives"),
    };
    let text = format!("{result}: {explanation}\n  command       {id}\n  confirmation  {confirmation}");
    session.print_result(&serde_json::json!({"id": id, "result": result, "confirmation": confirmation}), text)
}

pub async fn select_command(
    session: &ClientSession,
    TrackArguments { id, wait }: TrackArguments,
    ends_all: bool,
) -> anyhow::Result<()> {
    require_signer_role(session)?;
    let submitter = session.client.open_submitter(session.center);
    let now = session.get_time()?;
    // A repetition follows the earlier selection.
    let log_selection = async {
        match submitter.select_command(id, ends_all, now).await {
            Err(ClientError::CommandRefused(
                CommandRefusal::AlreadySigned(selection) | CommandRefusal::AlreadyApproved { command: selection, .. },
            )) => Ok(selection),
            result => result.map(|(selection, _)| selection),
        }
    };
    let selection = session.await_receipt(&submitter, log_selection).await?;
    let option = if ends_all { " --none" } else { "" };
    let instruction = format!("a second person must also run `orbital command select {id}{option}`");
    let describe_failure = || describe_unread_status("selection", selection);
    let stage = follow_request(session, selection, wait, &instruction).await.with_context(describe_failure)?;
    let (result, explanation) = match stage {
        CommandStage::AwaitingApproval => ("awaiting-approval", instruction),
        CommandStage::Reported(OutcomeKind::Executed) => ("selected", "the satellite has applied the selection".into()),
        _ if !wait => ("requested", "until the satellite has signed the selection, the default may still run".into()),
        CommandStage::Reported(OutcomeKind::Preempted) => {
            ("too-late", "a command of the group had started, or may have".into())
        }
        stage => ("not-selected", format!("the selection ended as {stage}")),
    };
    let text = format!("{result}: {explanation}\n  command    {id}\n  selection  {selection}");
    session.print_result(&serde_json::json!({"id": id, "result": result, "selection": selection}), text)?;
    ensure!(!matches!(result, "too-late" | "not-selected"), "selection {selection} has had no effect");
    Ok(())
}

/// The second signer of a request needs only the approver role.
fn require_signer_role(session: &ClientSession) -> anyhow::Result<()> {
    session.require_role(Role::Approver).or_else(|_| session.require_role(Role::Operator))
}

/// Returns the stage of `request`: the current one, or with `wait` the last.
async fn follow_request(
    session: &ClientSession,
    request: CommandId,
    wait: bool,
    approval_instruction: &str,
) -> anyhow::Result<CommandStage> {
    let reports = [session.client.get_command_report(session.center, request).await?];
    if CommandView::from_reports(session, &reports).await?[0].progress.evidence.is_voiding_pending {
        eprintln!(
            "warning: a pending governance operation voids order {request}, unless it arrives before that takes effect; \
             another operator should sign one too"
        );
    }
    let stage = reports[0].stage;
    if !wait {
        return Ok(stage);
    }
    if stage == CommandStage::AwaitingApproval {
        eprintln!("waiting: {approval_instruction}");
    }
    Ok(wait_for_outcome(session, request).await?.stage)
}
