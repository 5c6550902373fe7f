//! The text form of a command's report and forecast.

use crate::commands::client_session::ClientSession;
use crate::commands::history_file::{format_signers, format_variant};
use orbital_client::{CommandReport, CommandStage, Estimate, Forecast, WindowWarning};
use orbital_history::CommandRequest;
use orbital_protocol::{CommandClass, MissionTime, OutcomeKind};
use std::fmt::Write;

pub fn format_forecast(forecast: &Forecast, class: CommandClass, stage: CommandStage, now: MissionTime) -> String {
    let format_delay = |time: MissionTime| match time.get_ms_since(now).div_ceil(60_000) {
        0 => "now".to_owned(),
        minutes => format!("in {} h {:02} min", minutes / 60, minutes % 60),
    };
    let format_estimate = |estimate: &Estimate| match (estimate.expected, estimate.late) {
        (None, _) => "not within a week".to_owned(),
        (Some(expected), late) => {
            let late = late.map_or("not within a week".to_owned(), format_delay);
            format!("{} ({expected}); with missed passes {late}", format_delay(expected))
        }
    };
    let warning = match forecast.warning {
        None => "",
        Some(WindowWarning::MayMissWindow) => {
            "\nWARNING: if passes are missed, the command arrives after its validity window or tolerance, and does not run."
        }
        Some(WindowWarning::ExpectedToMissWindow) => {
            "\nWARNING: the command is expected to arrive after its validity window or tolerance, and then does not run."
        }
    };
    if class == CommandClass::Routine {
        return format!("  forecast   at the target {}{warning}", format_estimate(&forecast.uplinked));
    }
    let is_root_final = matches!(stage, CommandStage::AwaitingUplink | CommandStage::Uplinked);
    format!(
        "  forecast   root-final {}\n             at the target {}{warning}",
        if is_root_final { "reached".to_owned() } else { format_estimate(&forecast.root_final) },
        format_estimate(&forecast.uplinked)
    )
}

pub fn format_report(
    session: &ClientSession,
    report: &CommandReport,
    forecast: Option<Forecast>,
) -> anyhow::Result<String> {
    let (order, mut text) = (&report.command.order, report.stage.to_string());
    write!(text, "\n  command    {} ({})", report.id, format_variant(report.class))?;
    write!(text, "\n  target     satellite {}, incarnation {}", order.satellite, order.incarnation)?;
    write!(text, "\n  action     {}", serde_json::to_string(&order.action)?)?;
    write!(text, "\n  window     {} to {}", order.not_before, order.not_after)?;
    if let Some(time) = order.execute_at {
        write!(text, "\n  execute at {time}, at the latest {}", order.get_start_deadline())?;
    }
    if let Some(predecessor) = order.predecessor {
        write!(text, "\n  after      {predecessor}")?;
    }
    if let Some(owner) = order.extensions.owner.filter(|owner| !report.list_signers().contains(owner)) {
        write!(text, "\n  owner      principal {owner}")?;
    }
    write!(text, "\n  signed by  {}", format_signers(&report.signers, report.logged_at))?;
    write!(text, "\n  entry      {}, index {}, {}", report.location.log, report.location.index, report.status)?;
    if let Some(location) = report.claimed_location {
        write!(
            text,
            "\n             the satellite's copy; the command was not found in {}, index {}",
            location.log, location.index
        )?;
    }
    for (label, requests) in [("cancel", &report.cancellations), ("confirm", &report.confirmations)] {
        for CommandRequest { id, stage, is_authorized, signers, issued_at } in requests {
            let authority = if *is_authorized { "" } else { ", without the signatures that it needs" };
            let signers = format_signers(signers, *issued_at);
            write!(text, "\n  {label:<9}  requested by {signers} at {issued_at}{authority}: {stage} ({id})")?;
        }
    }
    for delivery in &report.deliveries {
        write!(text, "\n  gateway    {} at {}", serde_json::to_string(&delivery.event)?, delivery.time)?;
    }
    for outcome in &report.outcomes {
        write!(text, "\n  satellite  {} at {}", CommandStage::Reported(outcome.kind), outcome.time)?;
    }
    for outcome in &report.replaced_key_outcomes {
        let stage = CommandStage::Reported(outcome.kind);
        write!(text, "\n  unproven   {stage} at {}, signed with a key that had been replaced", outcome.time)?;
    }
    if let Some(forecast) = forecast {
        write!(text, "\n{}", format_forecast(&forecast, report.class, report.stage, session.get_time()?))?;
    }
    if report.stage == CommandStage::AwaitingApproval {
        write!(text, "\nA second operator must run: orbital command approve {}", report.id)?;
    } else if report.stage == CommandStage::WindowEnded && !report.is_authorized {
        write!(text, "\nThe validity window ended before approval; issue a new command.")?;
    } else if report.stage == CommandStage::Reported(OutcomeKind::Held) {
        write!(text, "\nThe satellite has restarted, and cannot tell whether it ran or cancelled the command before.")?;
        write!(
            text,
            "\nIf telemetry shows that it did not run, and nobody has cancelled it at any center, run: orbital command confirm {}",
            report.id
        )?;
    } else if report.stage == CommandStage::Reported(OutcomeKind::Forwarded) {
        write!(text, "\nThe satellite's command handler acknowledges nothing; check telemetry for the effect.")?;
    } else if report.get_terminal_outcome().is_some_and(OutcomeKind::is_effect_unknown) {
        write!(text, "\nThe effect is unknown: the command may have run, and will not run from now on.")?;
    } else if report.stage == CommandStage::OutcomeUnknown {
        write!(text, "\nThe satellite's outcome is overdue; the command may have run.")?;
    }
    for center in &report.unread_centers {
        write!(text, "\nWARNING: center {center} did not answer, and may have logged more about this command.")?;
    }
    if !report.is_registry_history_complete {
        write!(text, "\nWARNING: a governance operation was not found, so former keys and names may be missing.")?;
    }
    Ok(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forecast_root_finality_only_until_it_is_reached() {
        let estimate = Estimate { expected: Some(MissionTime(120_000)), late: None };
        let forecast = Forecast { root_final: estimate, uplinked: estimate, warning: None };
        let format_stage = |stage| format_forecast(&forecast, CommandClass::Hazardous, stage, MissionTime(0));
        assert!(format_stage(CommandStage::AwaitingRoot).contains("root-final in 0 h 02 min"));
        assert!(format_stage(CommandStage::Uplinked).contains("root-final reached"));
    }
}
