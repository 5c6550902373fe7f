//! The readable report of an export. A verifier derives it again, so any change of its text invalidates earlier exports.

use crate::export::get_attachment_path;
use crate::timestamps::summarize_times;
use crate::{Export, HISTORY_NAME, list_history_entries};
use jiff::Timestamp;
use orbital_contact_plan::UtcScale;
use orbital_history::{CommandStage, ExecutedCommand, HistorySummary, OrderRecord};
use orbital_orders::Decoding;
use orbital_protocol::codec::Statement;
use orbital_protocol::{CommandAction, EntryLocation, Genesis, escape_text, quote_text};
use std::collections::BTreeMap;
use std::fmt::Write;

pub(crate) fn format_report(export: &Export, genesis: &Genesis) -> anyhow::Result<String> {
    let utc = UtcScale::from_genesis(genesis);
    let HistorySummary { satellite, from, to, is_complete, gaps, commands, adjacent_runs, content_hash } =
        &export.history.summary;
    let entries = list_history_entries(&export.history)?;
    let times = match &export.timestamps {
        Some(timestamps) => timestamps.find_stated_times(&entries)?,
        None => vec![None; entries.len()],
    };
    let summary = summarize_times(&entries, &times, utc);
    let mut text = format!("Command history of satellite {satellite} (report version 1)\n\n");
    writeln!(text, "Period        {} to {}, by the satellite's clock", utc.format_time(*from), utc.format_time(*to))?;
    let completeness =
        if *is_complete { "the satellite has signed that there were no others" } else { "NOT PROVEN COMPLETE" };
    writeln!(text, "Commands      {} ran or may have run; {completeness}", commands.len())?;
    writeln!(text, "Fleet         genesis fingerprint {}", genesis.compute_hash())?;
    writeln!(text, "Proof         {HISTORY_NAME}, content hash {content_hash}")?;
    match summary.proven_time {
        Some(time) => writeln!(
            text,
            "Timestamps    {} of {} entries existed by {time}, each at most {} s after its claimed time",
            entries.len() - summary.unstamped_count,
            entries.len(),
            summary.max_delay_s
        )?,
        None => writeln!(text, "Timestamps    none, so every time rests on the fleet's own keys")?,
    }
    for run in adjacent_runs {
        let time = utc.format_time(run.time);
        writeln!(text, "Adjacent      {} at {time}, outside the period only by the satellite's clock", run.id)?;
    }
    for gap in gaps {
        writeln!(
            text,
            "GAP           {}",
            std::fmt::from_fn(|output| gap.write_text(output, |time| utc.format_time(time)))
        )?;
    }
    text += "\nThis text proves nothing by itself. Obtain the fingerprint and the timestamp authority's CA certificate from\n\
             sources that you trust, and run: orbital verify DIRECTORY --fingerprint FINGERPRINT --authority-ca FILE\n";
    let locations = entries.iter().map(|entry| EntryLocation { log: entry.tree.log, index: entry.index });
    let times = BTreeMap::from_iter(locations.zip(times));
    for (ExecutedCommand { id, outcome, time, record }, number) in commands.iter().zip(1..) {
        writeln!(
            text,
            "\n{number}. {} at {}\n   Command    {id}",
            CommandStage::Reported(*outcome),
            utc.format_time(*time)
        )?;
        match record {
            Some(record) => {
                write_order(&mut text, export, record, times.get(&record.location).copied().flatten(), utc)?
            }
            None => writeln!(text, "   Its order is unknown.")?,
        }
    }
    Ok(text)
}

fn write_order(
    text: &mut String,
    export: &Export,
    OrderRecord { order, class, signers, is_authorized, location, logged_at, .. }: &OrderRecord,
    stamped_time: Option<Timestamp>,
    utc: UtcScale,
) -> anyhow::Result<()> {
    if let Some(decoding @ Decoding::Decoded(_)) = export.dictionaries.decode_order(&export.registry, order) {
        writeln!(text, "   Meaning    {decoding}")?;
    }
    match &order.action {
        CommandAction::Packet { bytes } => writeln!(text, "   Packet     {}", hex::encode(bytes))?,
        action => writeln!(text, "   Action     {}", serde_json::to_string(action)?)?,
    }
    let class = serde_json::to_value(class)?;
    writeln!(
        text,
        "   Class      {}{}",
        class.as_str().unwrap_or_default(),
        if *is_authorized { "" } else { ", NOT AUTHORIZED" }
    )?;
    for signer in signers {
        let removal = signer.key_removed_at.map(|time| format!(", removed at {}", utc.format_time(time)));
        writeln!(
            text,
            "   Signed by  {}, key {}{}",
            escape_text(&signer.name),
            signer.key,
            removal.unwrap_or_default()
        )?;
    }
    if let Some(reason) = &order.extensions.reason {
        writeln!(text, "   Reason     {}", quote_text(reason))?;
    }
    for attachment in order.list_attachments() {
        let path = get_attachment_path(attachment)?;
        let absence = if export.missing_attachments.contains(&path) { ", NOT INCLUDED" } else { "" };
        writeln!(text, "   Attached   {}{absence}", escape_text(&path.to_string_lossy()))?;
    }
    let stamp = stamped_time.map(|time| format!("; existed by {time}")).unwrap_or_default();
    let EntryLocation { log, index } = location;
    let position = format!("center {}, epoch {}, index {index}", log.center, log.epoch);
    Ok(writeln!(text, "   Logged     {} in {position}{stamp}", utc.format_time(*logged_at))?)
}
