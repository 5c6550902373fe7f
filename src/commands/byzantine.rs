//! `orbital byzantine`: the faulty nodes that the testbed starts instead of honest ones.

use orbital_config::{ConfigFile, GatewayConfig, SatelliteConfig};
use std::path::PathBuf;

/// Run a Byzantine test node with a real node's configuration and key.
#[derive(clap::Args)]
pub struct Arguments {
    role: Role,
    /// The node's node.toml.
    #[arg(long)]
    config: PathBuf,
    /// Collude with the center's validators and an operator, whose keys derive from fleet.key beside the configuration.
    #[arg(long)]
    strategy: Option<orbital_scenario::CenterStrategy>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Role {
    Satellite,
    Gateway,
}

pub fn run_command(Arguments { role, config, strategy }: Arguments) -> anyhow::Result<()> {
    orbital_config::initialize_logging();
    match (role, strategy) {
        (Role::Satellite, _) => orbital_testbed::run_byzantine_satellite(&SatelliteConfig::read_file(&config)?),
        (Role::Gateway, Some(strategy)) => {
            let fleet_seed = orbital_config::read_key_file(&config.with_file_name(orbital_testbed::FLEET_KEY_FILE))?;
            orbital_testbed::run_colluding_gateway(&GatewayConfig::read_file(&config)?, strategy, fleet_seed)
        }
        (Role::Gateway, None) => orbital_testbed::run_byzantine_gateway(&GatewayConfig::read_file(&config)?),
    }
}
