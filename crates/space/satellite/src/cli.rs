//! The command line of `orbital-satellite` and `orbital satellite`.

use crate::counter::{CounterDevice, require_counter};
use crate::migration::read_satellite_config;
use crate::{ExecutionLog, UdpForwarder, initialize_counter, provision_satellite, run_satellite};
use anyhow::ensure;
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
    /// Check that node.toml names flight software and a counter that holds a value, and exit. The satellite may be running.
    #[arg(long, conflicts_with_all = ["provision", "initialize_counter"])]
    check_config: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    orbital_config::initialize_logging();
    let config = read_satellite_config(&arguments.config)?;
    if arguments.provision {
        return provision_satellite(&config);
    }
    if arguments.initialize_counter {
        return initialize_counter(&config);
    }
    ensure!(
        config.forwarding.is_some() || config.stand_ins.flight_software,
        "{} names no flight software; add [forwarding] with the address of the command handler, or on a test satellite \
         set stand_ins.flight_software = true, which only records each command (docs/flight-software.md)",
        arguments.config.display()
    );
    if arguments.check_config {
        return CounterDevice::check_value(&require_counter(&config)?);
    }
    match config.forwarding.clone() {
        Some(forwarding) => run_satellite(&config, UdpForwarder::new(forwarding)),
        None => run_satellite(&config, ExecutionLog::open(&config.node.log_directory)?),
    }
}
