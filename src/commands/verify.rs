//! `orbital verify`

use anyhow::Context;
use orbital_protocol::{EntryProof, RootVerifier, StandardScheme};
use std::{path::PathBuf, sync::Arc};

/// Verify a proof file offline and print the entry's status.
#[derive(clap::Args)]
pub struct Arguments {
    /// A proof file, as `orbital get` writes it.
    proof: PathBuf,
    /// The fleet's genesis file, from a source that you trust.
    #[arg(long)]
    genesis: PathBuf,
    /// Print the status and the entry as JSON.
    #[arg(long)]
    json: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let genesis = orbital_config::read_genesis(&arguments.genesis)?;
    let verifier = RootVerifier::new(&genesis, Arc::new(StandardScheme::default()));
    let text = orbital_config::read_text(&arguments.proof)?;
    let verify = || EntryProof::from_json(&text)?.verify(&verifier);
    let entry = verify().with_context(|| format!("{} is not a valid proof", arguments.proof.display()))?;
    if arguments.json {
        println!("{}", serde_json::to_string_pretty(&entry)?);
        return Ok(());
    }
    println!("{}", entry.status);
    println!("  entry      {}, index {}", entry.log, entry.index);
    println!("  submitted  by client {} at {}", entry.leaf.client, entry.leaf.time);
    println!("  content    {}", serde_json::to_string(&entry.leaf.entry)?);
    println!("  root head  height {}, hash {}", entry.head.height, entry.head.hash);
    Ok(())
}
