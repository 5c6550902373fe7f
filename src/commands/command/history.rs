//! `orbital command history`: a table or CSV file with one row per command, or a history proof.

use super::CommandView;
use crate::commands::history_file::{format_signers, format_variant, write_history};
use crate::commands::{
    client_session::ClientSession, input::parse_satellite, period_arguments::PeriodArguments, progress::start_spinner,
};
use anyhow::{Context, ensure};
use orbital_client::{CommandReport, CommandStage, UnreadLog};
use orbital_config::UtcScale;
use orbital_contact_plan::table::escape_formula;
use orbital_protocol::{CommandAction, CommandClass, DeliveryEvent, MissionTime, NodeId, escape_text};
use orbital_storage::durable_file::replace_file;
use std::io::Write;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

const COLUMNS: [&str; 30] = [
    "id",
    "center",
    "epoch",
    "index",
    "entry_status",
    "satellite",
    "class",
    "action",
    "content",
    "signers",
    "stage",
    "issued_s",
    "not_before_s",
    "not_after_s",
    "execute_at_s",
    "first_uplink_s",
    "outcome_s",
    "is_authorized",
    "cancellation_s",
    "decoded",
    "author",
    "reason",
    "campaign",
    "issued_utc",
    "not_before_utc",
    "not_after_utc",
    "execute_at_utc",
    "first_uplink_utc",
    "outcome_utc",
    "cancellation_utc",
];

#[derive(clap::Args)]
pub struct HistoryArguments {
    /// Write one row per command to this CSV file; `-` is standard output.
    #[arg(long, value_name = "FILE")]
    csv: Option<PathBuf>,
    /// Write every command that --satellite ran in the period to this file, with the proof that none is left out.
    #[arg(long, value_name = "FILE", requires = "satellite", conflicts_with_all = ["csv", "stage", "class"])]
    proof: Option<PathBuf>,
    /// List only the commands for this satellite.
    #[arg(long, value_parser = parse_satellite)]
    satellite: Option<NodeId>,
    /// List only the commands in these stages, as in executed,failed.
    #[arg(long, value_delimiter = ',')]
    stage: Vec<CommandStage>,
    /// List only `routine` or only `hazardous` commands.
    #[arg(long, value_parser = parse_class)]
    class: Option<CommandClass>,
    #[command(flatten)]
    period: PeriodArguments,
}

fn parse_class(text: &str) -> Result<CommandClass, serde_json::Error> {
    serde_json::from_value(text.into())
}

impl HistoryArguments {
    /// A command is in `period` if it was issued then, or if its target signed an outcome then.
    fn matches_report(&self, report: &CommandReport, period: &RangeInclusive<MissionTime>) -> bool {
        self.satellite.is_none_or(|satellite| satellite == report.command.order.satellite)
            && (self.stage.is_empty() || self.stage.contains(&report.stage))
            && self.class.is_none_or(|class| class == report.class)
            && (period.contains(&report.issued_at)
                || report.outcomes.iter().any(|outcome| period.contains(&outcome.time)))
    }
}

/// Fails, after printing what it has, if a log of `center`, or without `center` any log, could not be read.
pub async fn print_history(
    session: &ClientSession,
    center: Option<NodeId>,
    arguments: HistoryArguments,
) -> anyhow::Result<()> {
    let clock = session.profile.read_clock()?;
    let spinner = start_spinner("reading and verifying the commands of all centers".to_owned());
    if let Some((path, satellite)) = arguments.proof.as_deref().zip(arguments.satellite) {
        let (query, proof, unread_logs) = arguments.period.prove_history(session, satellite).await?;
        let later_runs = super::find_later_runs(session, query, &proof.summary).await?;
        spinner.finish_and_clear();
        warn_of_unread_logs(&unread_logs);
        if let Some(runs) = later_runs {
            eprintln!("warning: {}", runs.description);
        }
        let orders = proof.summary.commands.iter().filter_map(|command| Some(&command.record.as_ref()?.order));
        return write_history(path, &proof, &session.create_text_context(orders).await, session.is_json);
    }
    let period = arguments.period.resolve_period(session.utc, clock.get_time())?;
    let follower = session.client.follow_selected_commands(orbital_client::CommandScope::Since(*period.start()));
    let unread_logs = follower.read_logs(Duration::MAX).await;
    let mut reports = follower.list_reports(center, &unread_logs).await;
    let now = clock.get_time();
    spinner.finish_and_clear();
    for report in &mut reports {
        report.apply_time(now);
    }
    reports.retain(|report| arguments.matches_report(report, &period));
    warn_of_unread_logs(&unread_logs);
    if reports.iter().any(|report| !report.is_registry_history_complete) {
        eprintln!("warning: a governance operation was not found, so former keys and names may be missing");
    }
    print_reports(
        session,
        &CommandView::decode_reports(session, &reports).await?,
        &unread_logs,
        arguments.csv.as_deref(),
    )?;
    let is_partial = unread_logs
        .iter()
        .any(|unread| !unread.is_remainder_read && center.is_none_or(|center| center == unread.log.center));
    ensure!(!is_partial, "the list is incomplete, because not every log could be read");
    Ok(())
}

pub fn warn_of_unread_logs(unread_logs: &[UnreadLog]) {
    for UnreadLog { log, reason, .. } in unread_logs {
        eprintln!("warning: entries of {log} may be missing: {reason}");
    }
}

fn print_reports(
    session: &ClientSession,
    views: &[CommandView<'_>],
    unread_logs: &[UnreadLog],
    csv_path: Option<&Path>,
) -> anyhow::Result<()> {
    let utc = session.utc;
    let rows = views.iter().filter_map(|view| Some((view, view.report?)));
    let Some(path) = csv_path else {
        let format_line = |(view, report): (&CommandView<'_>, &CommandReport)| {
            let class = format_variant(report.class);
            let satellite = report.command.order.satellite;
            let stage = report.stage.to_string();
            let signers = format_signers(&report.signers, report.logged_at, utc);
            let note = if report.cancellations.is_empty() { "" } else { "  (cancellation requested)" };
            let reason = crate::commands::order_text::format_reason(view.order);
            format!(
                "{}  {:<24}  satellite {satellite:<4} {class:<9}  {stage:<17}  {signers}  {}{reason}{note}",
                report.id,
                utc.format_time(report.issued_at),
                view.format_action()
            )
        };
        let notices = unread_logs.iter().map(|unread| format!("INCOMPLETE: {} was not read to its end", unread.log));
        let lines: Vec<_> = rows.map(format_line).chain(notices).collect();
        let values = if session.is_json { views.iter().map(CommandView::to_json).collect() } else { Vec::new() };
        return session
            .print_result(&values, if lines.is_empty() { "no commands".to_owned() } else { lines.join("\n") });
    };
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(COLUMNS)?;
    for (view, report) in rows {
        writer.write_record(format_row(view, report, utc).map(escape_formula))?;
    }
    let bytes = writer.into_inner()?;
    if path == Path::new("-") {
        return Ok(std::io::stdout().write_all(&bytes)?);
    }
    replace_file(path, &bytes).with_context(|| format!("cannot write {}", path.display()))
}

/// Hexadecimal values start with `0x`, so that a spreadsheet does not read them as numbers.
fn format_row(view: &CommandView<'_>, report: &CommandReport, utc: UtcScale) -> [String; COLUMNS.len()] {
    let order = &report.command.order;
    let (action, content) = match &order.action {
        CommandAction::Packet { bytes } => ("packet", hex::encode(bytes)),
        CommandAction::SoftwareLoad { image } => ("software-load", image.digest.to_string()),
        CommandAction::GenerateKey {} => ("generate-key", String::new()),
        CommandAction::Confirm { .. } => ("confirm", order.compute_confirmed_id().unwrap_or_default().to_string()),
        CommandAction::Select { choice } => ("select", choice.map_or("none".into(), |id| id.to_string())),
        CommandAction::Cancel { .. } | CommandAction::CancelCommands { .. } => {
            ("cancel", crate::commands::order_text::format_cancelled_ids(order))
        }
    };
    let uplinks = report.deliveries.iter().filter(|delivery| matches!(delivery.event, DeliveryEvent::Uplinked { .. }));
    let format_time =
        |time: Option<MissionTime>| time.map_or(String::new(), |time| format!("{:.3}", time.to_fractional_seconds()));
    let format_utc = |time: Option<MissionTime>| time.map_or(String::new(), |time| utc.format_time(time));
    let uplink_time = uplinks.map(|delivery| delivery.time).min();
    let outcome_time = report.outcomes.last().map(|outcome| outcome.time);
    let cancellation_time = report.cancellations.first().map(|cancellation| cancellation.issued_at);
    [
        report.id.to_string(),
        report.location.log.center.to_string(),
        report.location.log.epoch.to_string(),
        report.location.index.to_string(),
        report.status.to_string(),
        order.satellite.to_string(),
        format_variant(report.class),
        action.to_owned(),
        format!("0x{content}"),
        format_signers(&report.signers, report.logged_at, utc),
        report.stage.to_string(),
        format_time(Some(report.issued_at)),
        format_time(Some(order.not_before)),
        format_time(Some(order.not_after)),
        format_time(order.execute_at),
        format_time(uplink_time),
        format_time(outcome_time),
        report.is_authorized.to_string(),
        format_time(cancellation_time),
        view.format_action(),
        report.find_author().map_or(String::new(), |author| escape_text(&author.name)),
        order.extensions.reason.as_deref().map_or(String::new(), escape_text),
        order.extensions.campaign.as_ref().map_or(String::new(), |link| escape_text(&link.name)),
        utc.format_time(report.issued_at),
        utc.format_time(order.not_before),
        utc.format_time(order.not_after),
        format_utc(order.execute_at),
        format_utc(uplink_time),
        format_utc(outcome_time),
        format_utc(cancellation_time),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_formula_text_as_text() {
        let fields = ["=1+1", "+1", "-x", "@sum", "operator-1", ""].map(|field| escape_formula(field.to_owned()));
        assert_eq!(fields, ["'=1+1", "'+1", "'-x", "'@sum", "operator-1", ""]);
    }
}
