//! `orbital emulator`: the link emulator process.

use orbital_config::{ConfigWatcher, EmulatorConfig};
use orbital_emulator::Emulator;
use std::path::PathBuf;

/// Run the link emulator, which replays a contact plan as the modem of every satellite and gateway.
#[derive(clap::Args)]
pub struct Arguments {
    /// The emulator's node.toml.
    #[arg(long)]
    config: PathBuf,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    orbital_config::initialize_logging();
    let mut watcher = ConfigWatcher::<EmulatorConfig>::open(&arguments.config)?;
    let mut emulator = Emulator::open(watcher.get_config())?;
    let token_file = watcher.get_config().stations.as_ref().map(|stations| stations.token_file.clone());
    let _server = token_file.map(|path| orbital_testbed::start_station_server(&emulator, path)).transpose()?;
    loop {
        emulator.run_iteration()?;
        if let Some(config) = watcher.poll_change() {
            emulator.set_radios(&config.radios);
            if let Some((stations, config)) = emulator.get_stations().zip(config.stations.as_ref()) {
                stations.lock().set_maintenance(config.maintenance.clone());
            }
        }
    }
}
