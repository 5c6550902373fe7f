//! `orbital submit`: logs telemetry digests, operator actions and command records.

use super::capture::{LayoutArguments, describe_capture_error, open_capture, warn_of_truncation};
use super::client_session::ClientArguments;
use super::input::{parse_hash, parse_hex_bytes, parse_satellite, read_input_file};
use super::progress::create_progress_bar;
use anyhow::{Context, ensure};
use orbital_protocol::ccsds::CaptureLayout;
use orbital_protocol::{Entry, EntryStatus, Hash, NodeId};
use serde_json::json;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::path::{Path, PathBuf};

/// Log entries, and return once they are ground-final. To send a command to a satellite, use `orbital command`.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    content: Content,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(clap::Subcommand)]
enum Content {
    /// Log the SHA-256 digests of telemetry packets.
    #[command(group = clap::ArgGroup::new("source").required(true))]
    Telemetry {
        #[arg(long, value_parser = parse_satellite)]
        satellite: NodeId,
        /// Files that hold one packet each.
        #[arg(group = "source")]
        files: Vec<PathBuf>,
        /// A capture of CCSDS space packets, each of which becomes an entry.
        #[arg(long, group = "source")]
        capture: Option<PathBuf>,
        /// A digest, as 64 hexadecimal digits. Repeatable.
        #[arg(long, group = "source", value_parser = parse_hash)]
        digest: Vec<Hash>,
        #[command(flatten)]
        layout: LayoutArguments,
    },
    /// Log something that an operator did.
    Action { text: String },
    /// Log a command that reached the satellite by other means. It is never uplinked.
    Record {
        #[arg(long, value_parser = parse_satellite)]
        satellite: NodeId,
        #[arg(value_name = "HEX", value_parser = parse_hex_bytes)]
        bytes: Box<[u8]>,
    },
}

type Entries = Box<dyn ExactSizeIterator<Item = io::Result<Entry>>>;

impl Content {
    fn create_entries(self) -> anyhow::Result<Entries> {
        let entries = match self {
            Self::Telemetry { satellite, capture: Some(path), layout, .. } => {
                return hash_capture(satellite, &path, layout.create_layout());
            }
            Self::Telemetry { satellite, files, digest: mut digests, layout, .. } => {
                ensure!(layout.create_layout() == CaptureLayout::default(), "the layout options need --capture");
                for path in files {
                    digests.push(Hash::compute(&read_input_file(&path)?));
                }
                digests.into_iter().map(|digest| Entry::Telemetry { satellite, digest }).collect()
            }
            Self::Action { text } => vec![Entry::OperatorAction { bytes: text.into_bytes() }],
            Self::Record { satellite, bytes } => vec![Entry::CommandRecord { satellite, bytes: bytes.into() }],
        };
        Ok(Box::new(entries.into_iter().map(Ok)))
    }
}

/// Nothing is logged until the whole capture has parsed, so the digests wait in a temporary file.
fn hash_capture(satellite: NodeId, path: &Path, layout: CaptureLayout) -> anyhow::Result<Entries> {
    const SPOOL_ERROR: &str = "cannot keep the digests in a temporary file; TMPDIR selects its directory";
    let describe_error = |error| describe_capture_error(path, error);
    let mut reader = open_capture(path, layout).map_err(describe_error)?;
    let mut digests = BufWriter::new(tempfile::tempfile().context(SPOOL_ERROR)?);
    while let Some(packet) = reader.read_packet().map_err(describe_error)? {
        digests.write_all(&Hash::compute(packet.get_bytes()).0).context(SPOOL_ERROR)?;
    }
    let summary = reader.read_summary()?;
    ensure!(summary.packet_count > 0, "{} holds no whole packet", path.display());
    warn_of_truncation(&summary);
    digests.rewind().context(SPOOL_ERROR)?;
    let mut digests = BufReader::new(digests.into_inner()?);
    Ok(Box::new((0..usize::try_from(summary.packet_count)?).map(move |_| {
        let mut digest = Hash::default();
        digests.read_exact(&mut digest.0)?;
        Ok(Entry::Telemetry { satellite, digest })
    })))
}

pub fn run_command(Arguments { content, client }: Arguments) -> anyhow::Result<()> {
    let mut entries = content.create_entries()?.peekable();
    let total_count = entries.len();
    client.run_session_with_failover(async |session| {
        // The ledger accepts any number, because a retired satellite's telemetry must still be logged.
        if let Some(Ok(Entry::Telemetry { satellite, .. } | Entry::CommandRecord { satellite, .. })) = entries.peek()
            && session.client.get_session().get_head().state.registry.get_node_keys(*satellite).is_none()
        {
            eprintln!("warning: satellite {satellite} is not in the fleet; the entries are logged with that number");
        }
        let submitter = session.client.open_submitter(session.center);
        let progress = create_progress_bar(total_count as u64, "{bar:40} {human_pos}/{human_len} entries");
        let mut acknowledgements = Vec::new();
        // With several submissions in flight, another process with the same key could change their order.
        while entries.peek().is_some() {
            let batch = entries.by_ref().take(orbital_protocol::MAX_SUBMISSION_ENTRY_COUNT).collect::<io::Result<_>>()?;
            let receipt = submitter.submit_entries(batch);
            let acknowledgement =
                session.await_receipt(&submitter, receipt).await.map_err(|error| match progress.position() {
                    0 => error,
                    logged_count => error.context(format!(
                        "only the first {logged_count} of {total_count} entries are known to be logged"
                    )),
                })?;
            progress.inc(acknowledgement.entry_count.into());
            acknowledgements.push(acknowledgement);
        }
        progress.finish_and_clear();
        let first = acknowledgements.first().context("there is no entry to submit")?;
        let mut submissions = Vec::new();
        let mut lines = vec![EntryStatus::GroundFinal.to_string()];
        for acknowledgement in &acknowledgements {
            let log = acknowledgement.log;
            let index = acknowledgement.first_index;
            let entry_count = acknowledgement.entry_count;
            submissions.push(
                json!({"log": log, "index": index, "entry_count": entry_count, "sequence": acknowledgement.sequence, "first_leaf_hash": acknowledgement.first_leaf_hash}),
            );
            lines.push(match entry_count {
                1 => format!("  entry      {log}, index {index}"),
                _ => format!("  entries    {log}, indexes {index} to {}", index + u64::from(entry_count) - 1),
            });
        }
        let result = json!({
            "status": EntryStatus::GroundFinal,
            "log": first.log,
            "index": first.first_index,
            "entry_count": total_count,
            "submissions": submissions,
        });
        session.print_result(&result, lines.join("\n"))
    })
}
