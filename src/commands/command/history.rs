//! `orbital command history`: a table or CSV file with one row per command.

use super::report::{format_signers, format_variant};
use crate::commands::{client_session::ClientSession, progress::start_spinner};
use anyhow::Context;
use orbital_client::CommandReport;
use orbital_protocol::{CommandAction, DeliveryEvent, MissionTime};
use orbital_storage::durable_file::replace_file;
use std::io::Write;
use std::path::{Path, PathBuf};

const COLUMNS: [&str; 17] = [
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
];

#[derive(clap::Args)]
pub struct HistoryArguments {
    /// Write one row per command to this CSV file; `-` is standard output.
    #[arg(long, value_name = "FILE")]
    csv: Option<PathBuf>,
}

pub async fn print_history(session: &ClientSession, arguments: HistoryArguments) -> anyhow::Result<()> {
    let spinner = start_spinner(format!("reading and verifying the commands of center {}", session.center));
    let (mut reports, missing_logs) = session.client.list_command_reports(session.center).await?;
    spinner.finish_and_clear();
    let now = session.get_time()?;
    reports.iter_mut().for_each(|report| report.apply_time(now));
    for log in missing_logs {
        eprintln!("warning: the center's validators do not hold {log}, so its commands are not listed");
    }
    let Some(path) = arguments.csv.as_deref() else {
        let format_line = |report: &CommandReport| {
            let (class, satellite) = (format_variant(report.class), report.command.order.satellite);
            format!("{}  {}  satellite {satellite:<4} {class:<9}  {}", report.id, report.issued_at, report.stage)
        };
        let lines: Vec<_> = reports.iter().map(format_line).collect();
        return session
            .print_result(&reports, if lines.is_empty() { "no commands".to_owned() } else { lines.join("\n") });
    };
    let mut writer = csv::Writer::from_writer(Vec::new());
    writer.write_record(COLUMNS)?;
    for report in &reports {
        writer.write_record(format_row(session, report).map(escape_formula))?;
    }
    let bytes = writer.into_inner()?;
    if path == Path::new("-") {
        return Ok(std::io::stdout().write_all(&bytes)?);
    }
    replace_file(path, &bytes).with_context(|| format!("cannot write {}", path.display()))
}

/// Hexadecimal values start with `0x`, so that a spreadsheet does not read them as numbers.
fn format_row(session: &ClientSession, report: &CommandReport) -> [String; COLUMNS.len()] {
    let order = &report.command.order;
    let (action, content) = match &order.action {
        CommandAction::Packet { bytes } => ("packet", hex::encode(bytes)),
        CommandAction::SoftwareLoad { image } => ("software-load", image.digest.to_string()),
        CommandAction::Confirm { .. } => ("confirm", order.compute_confirmed_id().unwrap_or_default().to_string()),
        CommandAction::Cancel { .. } => ("cancel", order.compute_cancelled_id().unwrap_or_default().to_string()),
    };
    let uplinks = report.deliveries.iter().filter(|delivery| matches!(delivery.event, DeliveryEvent::Uplinked { .. }));
    let format_time =
        |time: Option<MissionTime>| time.map_or(String::new(), |time| format!("{:.3}", time.to_fractional_seconds()));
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
        format_signers(session, report),
        report.stage.to_string(),
        format_time(Some(report.issued_at)),
        format_time(Some(order.not_before)),
        format_time(Some(order.not_after)),
        format_time(order.execute_at),
        format_time(uplinks.map(|delivery| delivery.time).min()),
        format_time(report.outcomes.last().map(|outcome| outcome.time)),
    ]
}

/// Keeps a spreadsheet from evaluating a field, such as a principal's name, as a formula.
fn escape_formula(field: String) -> String {
    if field.starts_with(['=', '+', '-', '@', '\t', '\r']) { format!("'{field}") } else { field }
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
