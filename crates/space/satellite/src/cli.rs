//! The command line of `orbital-satellite` and `orbital satellite`.

use crate::{ExecutionLog, UdpForwarder, initialize_counter, provision_satellite, run_satellite};
use orbital_config::{ConfigFile, SatelliteConfig};
use std::path::PathBuf;

/// Run a satellite, which votes on the root chain and verifies and executes commands.
#[derive(clap::Parser)]
#[command(version)]
pub struct Arguments {
    /// The satellite's node.toml.
    #[arg(long)]
    config: PathBuf,
    /// Prepare the empty data directory and the counter of a satellite whose key has never been used, and exit.
    #[arg(long)]
    provision: bool,
    /// Initialize the monotonic counter of a stopped satellite, and exit. The next start holds all earlier commands.
    #[arg(long, conflicts_with = "provision")]
    initialize_counter: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    orbital_config::initialize_logging();
    let config = SatelliteConfig::read_file(&arguments.config)?;
    if arguments.provision {
        return provision_satellite(&config);
    }
    if arguments.initialize_counter {
        return initialize_counter(&config);
    }
    match config.forwarding.clone() {
        Some(forwarding) => run_satellite(&config, UdpForwarder::new(forwarding)),
        None => run_satellite(&config, ExecutionLog::open(&config.node.log_directory)?),
    }
}
