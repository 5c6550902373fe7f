//! Prints a whole campaign. Consecutive orders that are equal but for their satellites share one description,
//! and a field that is equal in all orders stands once at the top.

use crate::commands::client_session::ClientSession;
use crate::commands::command::{CommandView, OrderFormat};
use crate::commands::history_file::{format_signers, format_variant};
use orbital_client::CommandReport;
use orbital_history::StageCounts;
use orbital_protocol::{CommandId, CommandOrder, NodeId, quote_text};
use std::collections::{BTreeSet, HashMap};
use std::fmt::Write;

pub fn format_stage_counts<'a>(reports: impl IntoIterator<Item = &'a CommandReport>) -> String {
    reports.into_iter().map(|report| report.stage).collect::<StageCounts>().to_string()
}

/// Returns the order without the fields that its row shows. Any field that is added later thus separates groups.
fn remove_row_fields(order: &CommandOrder) -> CommandOrder {
    let mut order =
        CommandOrder { nonce: [0; 16], satellite: NodeId(0), incarnation: 0, predecessor: None, ..order.clone() };
    order.extensions.campaign = None;
    order
}

pub fn print_campaign(session: &ClientSession, views: &[CommandView<'_>]) -> anyhow::Result<()> {
    let last = &views[views.len() - 1];
    let format = OrderFormat::new(session)?;
    let name = &last.order.get_final_campaign_link().expect("the campaign is verified").name;
    let reports = Vec::from_iter(views.iter().filter_map(|view| view.report));
    let numbers: HashMap<_, _> = views.iter().map(|view| view.order.compute_id()).zip(1..).collect();
    let satellite_count = views.iter().map(|view| view.order.satellite).collect::<BTreeSet<_>>().len();
    let status_counts: StageCounts = views.iter().filter_map(|view| view.status.as_ref()).collect();
    let mut text = (last.report)
        .map_or("dry run: nothing was logged".into(), |report| format!("{status_counts}\n  campaign   {}", report.id));
    write!(
        text,
        "\n  name       {}\n  size       {} commands for {satellite_count} satellites",
        quote_text(name),
        views.len()
    )?;
    let groups = views.chunk_by(|left, right| remove_row_fields(left.order) == remove_row_fields(right.order));
    let descriptions = Vec::from_iter(groups.clone().map(|group| {
        let (fields, prerequisites) = (format.format_order(&group[0]), format_prerequisites(group[0].order, &numbers));
        format!("{fields}\n  class      {}{prerequisites}", format_variant(group[0].class))
    }));
    let is_shared =
        |line: &&str| descriptions.iter().all(|description| description.lines().any(|other| other == *line));
    let shared_lines = Vec::from_iter(descriptions[0].lines().skip(1).filter(is_shared));
    shared_lines.iter().try_for_each(|line| write!(text, "\n{line}"))?;
    for (group, description) in groups.zip(&descriptions) {
        description
            .lines()
            .filter(|line| !shared_lines.contains(line))
            .try_for_each(|line| write!(text, "\n{line}"))?;
        for view in group {
            write_row(&mut text, view, &numbers, &format)?;
            text += &view.format_conflicts(format.utc, "           ");
        }
    }
    let late_count = views.iter().filter_map(|view| view.progress.forecast?.warning).count();
    let unclear_count =
        views.iter().filter(|view| view.decoded.as_ref().is_some_and(|decoded| !decoded.is_plain())).count();
    for (count, problem) in [
        (late_count, "may be ready only after their last start time"),
        (unclear_count, "are not decoded, are ambiguous or have a warning"),
    ] {
        if count > 0 {
            write!(text, "\nWARNING: {count} commands {problem}.")?;
        }
    }
    for center in last.report.iter().flat_map(|report| &report.unread_centers) {
        write!(text, "\nWARNING: center {center} did not answer, and may have logged more about these commands.")?;
    }
    let id = last.report.map(|report| report.id);
    if let Some(id) = id {
        text.extend(format_approval_instruction(session, id, &reports)?);
    }
    let commands = Vec::from_iter(views.iter().map(CommandView::to_json));
    let stage_counts: StageCounts = reports.iter().map(|report| report.stage).collect();
    session.print_result(
        &serde_json::json!({"id": id, "name": name, "stage_counts": stage_counts, "status_counts": status_counts, "commands": commands}),
        text,
    )
}

/// `numbers` has the commands of the campaign.
fn format_prerequisites(order: &CommandOrder, numbers: &HashMap<CommandId, usize>) -> String {
    let names = Vec::from_iter(order.list_prerequisites().iter().map(|required| {
        let name = numbers.get(&required.command).map_or(required.command.to_string(), |number| format!("#{number}"));
        format!("{name} on satellite {}", required.satellite)
    }));
    if names.is_empty() { String::new() } else { format!("\n  requires   the success of {}", names.join(", ")) }
}

fn format_approval_instruction(
    session: &ClientSession,
    id: CommandId,
    reports: &[&CommandReport],
) -> anyhow::Result<Option<String>> {
    let head = session.client.get_session().get_head();
    let now = session.get_time()?;
    let mut unapproved = reports.iter().filter(|report| !report.is_authorized).peekable();
    if unapproved.peek().is_none() {
        return Ok(None);
    }
    Ok(Some(match unapproved.try_for_each(|report| report.check_approvability(&head.state, now)) {
        Ok(()) => format!("\nA second operator must run: orbital campaign approve {id}"),
        Err(refusal) => format!("\nThe campaign cannot be approved: {refusal}."),
    }))
}

fn write_row(
    text: &mut String,
    view: &CommandView<'_>,
    numbers: &HashMap<CommandId, usize>,
    format: &OrderFormat,
) -> std::fmt::Result {
    let order = view.order;
    write!(text, "\n    #{:<4} satellite {:<4}", numbers[&order.compute_id()], order.satellite.0)?;
    if order.incarnation > 0 {
        write!(text, "  incarnation {}", order.incarnation)?;
    }
    if let Some(id) = order.predecessor {
        write!(text, "  after {:<5}", numbers.get(&id).map_or(id.to_string(), |number| format!("#{number}")))?;
    }
    if let Some(report) = view.report {
        write!(
            text,
            "  {}  signed by {}",
            report.stage,
            format_signers(&report.signers, report.logged_at, format.utc)
        )?;
        text.push_str(if report.find_open_cancellation().is_none() { "" } else { "  (cancellation requested)" });
    }
    if let Some(progress) = view.format_image_progress() {
        write!(text, "  {progress}")?;
    }
    if let Some(forecast) = view.progress.forecast {
        write!(text, "  runs {}", format.format_forecast_time(forecast.executed.expected))?;
        text.extend(forecast.warning.map(|warning| format!("  WARNING: {}", format_variant(warning))));
    }
    let Some((status, explanation)) = view.status.as_ref().zip(view.explanation.as_ref()) else { return Ok(()) };
    let needs_text = status.is_run_unknown || !status.obstacles.is_empty() || status.awaited.is_some();
    if needs_text && view.progress.forecast.is_none() {
        return write!(text, "\n           {}", explanation.text);
    }
    explanation.warnings.iter().try_for_each(|warning| write!(text, "\n           {warning}"))
}
