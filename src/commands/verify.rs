//! `orbital verify`

use anyhow::Context;
use orbital_history::HistoryProof;
use orbital_protocol::{EntryProof, RootVerifier, StandardScheme};
use std::{path::PathBuf, sync::Arc};

/// Verify a proof file offline and print the entry's status, or a satellite's command history.
#[derive(clap::Args)]
pub struct Arguments {
    /// A proof file, as `orbital get` or `orbital command history --proof` writes it. A history with a gap fails.
    proof: PathBuf,
    /// The fleet's genesis file, from a source that you trust.
    #[arg(long)]
    genesis: PathBuf,
    /// Print the status and the entry as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    offline: super::order_text::OfflineArguments,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let genesis = orbital_config::read_genesis(&arguments.genesis)?;
    let verifier = RootVerifier::new(&genesis, Arc::new(StandardScheme::default()));
    let context = arguments.offline.create_context(&genesis)?;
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
