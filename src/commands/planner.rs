//! `orbital planner`: the planner service.

use super::serve::wait_for_new_addresses;
use orbital_config::{CONFIG_POLL_INTERVAL, ClientProfile, ConfigWatcher, PlannerConfig};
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
    let mut config = configs.get_config().clone();
    // A service's addresses and endpoints are fixed, so an added center needs a new one. Either file can change first.
    loop {
        let profile = profiles.get_config().clone();
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?.block_on(async {
            tokio::select! {
                Err(error) = orbital_planner_service::run_service(&config, &profile) => Err(error),
                () = wait_for_new_addresses(&mut profiles) => Ok(()),
                () = wait_for_new_endpoints(&mut configs) => Ok(()),
            }
        })?;
        configs.poll_change();
        profiles.poll_change();
        if has_valid_endpoints(configs.get_config()) {
            config = configs.get_config().clone();
        }
    }
}

async fn wait_for_new_endpoints(watcher: &mut ConfigWatcher<PlannerConfig>) {
    let endpoints = watcher.get_config().endpoints.clone();
    while watcher.poll_change().is_none_or(|config| config.endpoints == endpoints || !has_valid_endpoints(config)) {
        tokio::time::sleep(CONFIG_POLL_INTERVAL).await;
    }
}

fn has_valid_endpoints(config: &PlannerConfig) -> bool {
    let result = orbital_planner_service::parse_endpoint_urls(&config.endpoints);
    result.inspect_err(|error| eprintln!("warning: {error:#}; the previous endpoints stay in use")).is_ok()
}
