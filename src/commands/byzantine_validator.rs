//! `orbital byzantine-validator`: the faulty validator that a workload starts instead of an honest one.

use orbital_config::{ConfigFile, ValidatorConfig};
use std::path::PathBuf;

/// Run a test validator that equivocates, censors and lies with a real validator's configuration and key.
#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's node.toml.
    #[arg(long)]
    config: PathBuf,
    /// The validator misbehaves while this file exists, and is honest otherwise. The file is empty, or holds a strategy of
    /// docs/testing/workloads.md in double quotes.
    #[arg(long)]
    trigger_file: PathBuf,
}

pub fn run_command(Arguments { config, trigger_file }: Arguments) -> anyhow::Result<()> {
    orbital_config::initialize_logging();
    orbital_byzantine_validator::run_byzantine_validator(ValidatorConfig::read_file(&config)?, trigger_file)
}
