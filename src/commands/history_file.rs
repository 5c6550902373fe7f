//! Prints and writes history proofs, for `orbital command history`, `orbital audit` and `orbital verify`.

use super::order_text::TextContext;
use anyhow::{Context, ensure};
use orbital_client::CommandStage;
use orbital_config::UtcScale;
use orbital_history::{CommandSigner, ExecutedCommand, HistoryProof, HistorySummary};
use orbital_protocol::{MissionTime, escape_text};
use orbital_storage::durable_file::replace_file;
use std::path::Path;

/// Writes the file, also if it has gaps, and then does what [`report_history`] does.
pub fn write_history(path: &Path, proof: &HistoryProof, context: &TextContext, is_json: bool) -> anyhow::Result<()> {
    replace_file(path, proof.to_json().as_bytes()).with_context(|| format!("cannot write {}", path.display()))?;
    report_history(path, &proof.summary, context, is_json)
}

/// Prints the summary of the file at `path`, and fails if it has gaps.
pub fn report_history(
    path: &Path,
    summary: &HistorySummary,
    context: &TextContext,
    is_json: bool,
) -> anyhow::Result<()> {
    println!(
        "{}",
        if is_json { format!("{:#}", context.utc.to_json(summary)?) } else { format_summary(summary, context) }
    );
    ensure!(
        summary.is_complete,
        "{} is valid, but does not prove that the list is complete (gap_count {})",
        path.display(),
        summary.gaps.len()
    );
    Ok(())
}

/// Joins the names of the signers of a command, and marks a key whose removal was logged before `logged_at`.
pub fn format_signers(signers: &[CommandSigner], logged_at: MissionTime, utc: UtcScale) -> String {
    let format_signer = |signer: &CommandSigner| match signer.key_removed_at.filter(|time| *time < logged_at) {
        Some(time) => format!("{} (key removed at {})", escape_text(&signer.name), utc.format_time(time)),
        None => escape_text(&signer.name),
    };
    signers.iter().map(format_signer).collect::<Vec<_>>().join(", ")
}

/// Returns the name that a unit variant has in JSON.
pub fn format_variant(variant: impl serde::Serialize) -> String {
    std::fmt::from_fn(|formatter| variant.serialize(formatter)).to_string()
}

pub fn format_summary(summary: &HistorySummary, context: &TextContext) -> String {
    let utc = context.utc;
    let HistorySummary { satellite, from, to, is_complete, gaps, commands, adjacent_runs, content_hash } = summary;
    let from = utc.format_time(*from);
    let to = utc.format_time(*to);
    let mut lines = vec![
        if *is_complete { "complete" } else { "incomplete" }.to_owned(),
        format!("  satellite  {satellite}, from {from} to {to} by its clock"),
        format!("  content    {content_hash}"),
        format!("  commands   {} that ran or may have run", commands.len()),
    ];
    lines.extend(commands.iter().map(|command| format_command(command, context)));
    lines.extend(adjacent_runs.iter().map(|run| {
        format!("adjacent: {} at {}, outside the period only by its clock", run.id, utc.format_time(run.time))
    }));
    lines.extend(gaps.iter().map(|gap| {
        format!("GAP: {}", std::fmt::from_fn(|formatter| gap.write_text(formatter, |time| utc.format_time(time))))
    }));
    lines.join("\n")
}

fn format_command(ExecutedCommand { id, outcome, time, record }: &ExecutedCommand, context: &TextContext) -> String {
    let utc = context.utc;
    let origin = record.as_ref().map_or("order unknown".to_owned(), |record| {
        let class = format_variant(record.class);
        let signers = format_signers(&record.signers, record.logged_at, utc);
        format!(
            "{class:<9}  center {}  signed by {signers}  {}",
            record.location.log.center,
            context.format_order(&record.order)
        )
    });
    format!("{id}  {}  {}  {origin}", utc.format_time(*time), CommandStage::Reported(*outcome))
}
