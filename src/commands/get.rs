//! `orbital get`: reads one entry with its status and proof.

use super::entry_text::format_entry;
use super::{client_session::ClientArguments, input::parse_hash, progress::start_spinner};
use orbital_client::{ClientError, EntryLocation, Refusal};
use orbital_protocol::{EntryStatus, Hash, VerifiedEntry};
use std::path::PathBuf;

/// Read an entry, verify its status against the newest root head, and optionally save the proof.
#[derive(clap::Args)]
pub struct Arguments {
    /// The entry's index in its log, as `orbital submit` prints it.
    index: u64,
    /// The log's epoch [default: the center's newest].
    #[arg(long)]
    epoch: Option<u32>,
    /// Write the proof to this file, for `orbital verify`.
    #[arg(long, value_name = "FILE")]
    proof: Option<PathBuf>,
    /// Wait until the entry is root-final or orphaned, which can take hours of mission time.
    #[arg(long)]
    wait: bool,
    /// After a fork, select the entry with this RFC 6962 leaf hash, even if it lost.
    #[arg(long, value_name = "HEX", value_parser = parse_hash)]
    leaf_hash: Option<Hash>,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(serde::Serialize)]
struct EntryReport {
    #[serde(flatten)]
    entry: VerifiedEntry,
    #[serde(skip_serializing_if = "Option::is_none")]
    holding_center_count: Option<usize>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    other_branches: Vec<VerifiedEntry>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    arguments.client.run_session(async |session| {
        let location = EntryLocation { log: session.select_log(arguments.epoch)?, index: arguments.index };
        let result = if arguments.wait {
            let _spinner = start_spinner(format!("waiting for the root's ruling on index {}", location.index));
            session.client.wait_until_ruled(location, arguments.leaf_hash).await
        } else {
            session.client.get_entry(location, arguments.leaf_hash).await
        };
        if let Err(ClientError::Refused(Refusal::Unavailable)) = result {
            let status = EntryStatus::Unavailable;
            session.print_result(
                &serde_json::json!({"status": status, "log": location.log, "index": location.index}),
                status,
            )?;
        }
        let proven = result?;
        if let Some(path) = &arguments.proof {
            orbital_config::write_text(path, &proven.proof.to_json())?;
        }
        let (rivals, holding_center_count) = tokio::join!(
            session.client.list_rival_entries(&proven),
            session.client.fetch_holding_center_count(&proven.entry)
        );
        let other_branches = rivals.into_iter().map(|rival| rival.entry).collect();
        let report = EntryReport { entry: proven.entry, holding_center_count, other_branches };
        let entries = std::iter::once(&report.entry).chain(&report.other_branches);
        let context = session.create_text_context(entries.filter_map(|entry| entry.leaf.entry.get_order())).await;
        let mut text = format_entry(&report.entry, &context)?;
        match holding_center_count {
            Some(1) => text += "\n  held by    1 center, and no other reports a copy",
            Some(count) => text += &format!("\n  held by    {count} centers"),
            None => {}
        }
        for entry in &report.other_branches {
            let leaf_hash = entry.leaf.compute_hash();
            text += &format!(
                "

On another branch (--leaf-hash {leaf_hash}):
{}",
                format_entry(entry, &context)?
            );
        }
        session.print_result(&report, text)
    })
}
