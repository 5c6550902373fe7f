//! The command line of `orbital-satellite` and `orbital satellite`.

use crate::{ExecutionLog, UdpForwarder, provision_directory, run_satellite};
use orbital_config::{ConfigFile, SatelliteConfig};
use std::path::PathBuf;

/// Run a satellite, which votes on the root chain and verifies and executes commands.
#[derive(clap::Parser)]
#[command(version)]
pub struct Arguments {
    /// The satellite's node.toml.
    #[arg(long)]
    config: PathBuf,
    /// Prepare the empty data directory of a satellite whose key has never been used, and exit.
    #[arg(long)]
    provision: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    orbital_config::initialize_logging();
    let config = SatelliteConfig::read_file(&arguments.config)?;
    if arguments.provision {
        return provision_directory(&config.node.data_directory);
    }
    match config.forwarding.clone() {
        Some(forwarding) => run_satellite(&config, UdpForwarder::new(forwarding)),
        None => run_satellite(&config, ExecutionLog::open(&config.node.log_directory)?),
    }
}
