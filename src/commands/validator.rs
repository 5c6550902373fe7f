//! `orbital validator`: one validator process.

use std::path::PathBuf;

/// Run a validator, which orders, stores and certifies its center's entries.
#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's node.toml.
    #[arg(long)]
    config: PathBuf,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    orbital_config::initialize_logging();
    orbital_validator::run_validator(&arguments.config)
}
