//! `orbital gateway`: a gateway process.

use std::path::PathBuf;

/// Run a gateway, which relays between its antenna, the validators and the other gateways.
#[derive(clap::Args)]
pub struct Arguments {
    /// The gateway's node.toml.
    #[arg(long)]
    config: PathBuf,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    orbital_config::initialize_logging();
    orbital_gateway::run_gateway(&arguments.config)
}
