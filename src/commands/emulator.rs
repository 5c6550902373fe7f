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
    loop {
        emulator.run_iteration()?;
        if let Some(config) = watcher.poll_change() {
            emulator.set_radios(&config.radios);
        }
    }
}
