//! `orbital telemetry`: tools for CCSDS capture files.

mod report;
mod verify;

pub use report::format_result;
pub use verify::{ComparisonArguments, hash_capture};

use super::capture::{LayoutArguments, describe_capture_error, open_capture, warn_of_truncation};
use orbital_protocol::ccsds::{CaptureError, CaptureLayout, CaptureSummary};
use std::path::{Path, PathBuf};

const MAX_SUGGESTED_PREFIX_BYTES: u16 = 32;

/// Inspect CCSDS telemetry captures, and compare them with the logs.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Count the space packets of a capture, in total and per APID.
    Inspect {
        file: PathBuf,
        /// Print one JSON object.
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        layout: LayoutArguments,
    },
    /// Compare a capture with the logs of all centers. Exit 0 only if it is complete, unaltered and in order.
    Verify(Box<verify::Arguments>),
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.command {
        Command::Inspect { file, json, layout } => inspect_capture(&file, json, &layout),
        Command::Verify(arguments) => verify::run_command(*arguments),
    }
}

fn inspect_capture(file: &Path, json: bool, layout: &LayoutArguments) -> anyhow::Result<()> {
    let (summary, prefix_bytes) =
        summarize_capture(file, layout).map_err(|error| describe_capture_error(file, error))?;
    warn_of_truncation(&summary);
    let apids = Vec::from_iter(summary.apids.values());
    if json {
        let summary = serde_json::json!({
            "packet_count": summary.packet_count,
            "prefix_bytes": prefix_bytes,
            "padding_bytes": summary.padding_bytes,
            "truncated_bytes": summary.truncated_bytes,
            "apids": apids,
        });
        println!("{summary:#}");
        return Ok(());
    }
    println!("{} packets, {} bytes of fill", summary.packet_count, summary.padding_bytes);
    println!("APID  packets  first count  last count  gaps");
    for row in apids {
        println!(
            "{:>4}  {:>7}  {:>11}  {:>10}  {:>4}",
            row.apid, row.packet_count, row.first_sequence_count, row.last_sequence_count, row.gap_count
        );
    }
    Ok(())
}

/// Returns the summary and the prefix size. Inspection logs nothing, so it may suggest a prefix size that fits.
fn summarize_capture(path: &Path, arguments: &LayoutArguments) -> Result<(CaptureSummary, u16), CaptureError> {
    let read_with_prefix = |prefix_bytes| {
        Ok((
            open_capture(path, CaptureLayout { prefix_bytes, ..arguments.create_layout() })?.read_summary()?,
            prefix_bytes,
        ))
    };
    let result = read_with_prefix(arguments.prefix_bytes.unwrap_or(0));
    if result.is_ok() || arguments.prefix_bytes.is_some() || !path.is_file() {
        return result;
    }
    let mut fits = (1..=MAX_SUGGESTED_PREFIX_BYTES).flat_map(read_with_prefix);
    let Some(fit) = fits.find(|(summary, _)| summary.packet_count > summary.apids.len() as u64) else { return result };
    eprintln!("warning: the file is not a bare packet stream; it was read with --prefix-bytes {}", fit.1);
    Ok(fit)
}
