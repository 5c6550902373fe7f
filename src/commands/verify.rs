//! `orbital verify`

use super::capture::LayoutArguments;
use super::telemetry::TelemetryResult;
use anyhow::{Context, ensure};
use orbital_history::HistoryProof;
use orbital_protocol::{EntryProof, RootVerifier, StandardScheme};
use orbital_telemetry::PROOF_MAGIC;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Verify a proof file offline and print the entry's status, or a satellite's command history or telemetry.
#[derive(clap::Args)]
pub struct Arguments {
    /// A proof file, from --proof of `orbital get`, `command history` or `telemetry verify`. A history with a gap fails.
    proof: PathBuf,
    /// The fleet's genesis file, from a source that you trust.
    #[arg(long)]
    genesis: PathBuf,
    /// The capture to compare with a telemetry proof. A proof with a gap then fails.
    #[arg(long, value_name = "FILE")]
    capture: Option<PathBuf>,
    /// Print the status and the entry as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    offline: super::order_text::OfflineArguments,
    #[command(flatten)]
    layout: LayoutArguments,
}

/// Reads nothing of a pipe, which can hold only a JSON proof.
fn is_telemetry_proof(path: &Path) -> bool {
    let mut magic = [0; PROOF_MAGIC.len()];
    path.is_file()
        && std::fs::File::open(path).and_then(|mut file| file.read_exact(&mut magic)).is_ok()
        && magic == PROOF_MAGIC
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let genesis = orbital_config::read_genesis(&arguments.genesis)?;
    let verifier = RootVerifier::new(&genesis, Arc::new(StandardScheme::default()));
    let context = arguments.offline.create_context(&genesis)?;
    if is_telemetry_proof(&arguments.proof) {
        let capture = arguments.capture.as_deref();
        let result = TelemetryResult::from_proof_file(&arguments.proof, &verifier, capture, &arguments.layout)?;
        let utc = context.utc;
        println!("{}", if arguments.json { format!("{:#}", utc.to_json(&result)?) } else { result.format_text(utc) });
        result.check_match()?;
        let gap_count = result.period.gaps.len();
        ensure!(
            capture.is_none() || gap_count == 0,
            "{} is valid, but does not prove that the capture is complete (gap_count {gap_count})",
            arguments.proof.display()
        );
        return Ok(());
    }
    ensure!(arguments.capture.is_none(), "--capture needs a proof file of `orbital telemetry verify`");
    let text = orbital_config::read_text(&arguments.proof)?;
    if HistoryProof::is_history_json(&text) {
        let describe_failure = || format!("{} is not a valid history", arguments.proof.display());
        let history = HistoryProof::from_json(&text).with_context(describe_failure)?;
        let summary = history.verify(&genesis, &verifier).with_context(describe_failure)?;
        return super::history_file::report_history(&arguments.proof, summary, &context, arguments.json);
    }
    let verify = || EntryProof::from_json(&text)?.verify(&verifier);
    let entry = verify().with_context(|| format!("{} is not a valid proof", arguments.proof.display()))?;
    println!(
        "{}",
        if arguments.json {
            format!("{:#}", context.utc.to_json(&entry)?)
        } else {
            super::entry_text::format_entry(&entry, &context)?
        }
    );
    Ok(())
}
