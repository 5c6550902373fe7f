//! `orbital planner`: the planner service.

use super::serve::wait_for_new_addresses;
use orbital_config::{ClientProfile, ConfigWatcher, PlannerConfig};
use std::path::PathBuf;

/// Run the planner service, which renews the contact plan, replaces lost passes and books with the stations.
#[derive(clap::Args)]
pub struct Arguments {
    /// The instance's node.toml.
    #[arg(long)]
    config: PathBuf,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    orbital_config::initialize_logging();
    let mut configs = ConfigWatcher::<PlannerConfig>::open(&arguments.config)?;
    let mut profiles = ConfigWatcher::<ClientProfile>::open(&configs.get_config().profile)?;
    // A session's addresses are fixed, so an added center needs a new service, which also takes that center's endpoint.
    loop {
        let profile = profiles.get_config().clone();
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?.block_on(async {
            tokio::select! {
                Err(error) = orbital_planner_service::run_service(configs.get_config(), &profile) => Err(error),
                () = wait_for_new_addresses(&mut profiles) => Ok(()),
            }
        })?;
        configs.poll_change();
    }
}
