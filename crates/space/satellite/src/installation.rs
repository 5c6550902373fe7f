//! The explicit steps that prepare a satellite's data directory and counter. A start never performs them.

use crate::counter::{CounterDevice, find_counter, require_counter};
use crate::create_provisioning_write;
use anyhow::ensure;
use orbital_config::SatelliteConfig;
use orbital_relay::driver::RecordDirectory;
use orbital_storage::{Directory, DirectoryLock};

/// Tests whether `data_directory` holds anything but its lock file, and the `lost+found` of a file system of its own.
pub fn is_provisioned(data_directory: &std::path::Path) -> std::io::Result<bool> {
    let children = std::fs::read_dir(data_directory)?.collect::<Result<Vec<_>, _>>()?;
    Ok(children.iter().any(|child| child.file_name() != "lock" && child.file_name() != "lost+found"))
}

/// Marks an empty data directory as that of a satellite that has never signed anything, and initializes the counter.
///
/// Never do this twice for one key: the satellite would vote and run commands without remembering earlier ones.
pub fn provision_satellite(config: &SatelliteConfig) -> anyhow::Result<()> {
    let data_directory = &config.node.data_directory;
    let _lock = DirectoryLock::acquire(data_directory)?;
    ensure!(
        !is_provisioned(data_directory)?,
        "cannot provision {}: it is not empty; to initialize only the counter, pass --initialize-counter",
        data_directory.display()
    );
    let counter = match find_counter(config)? {
        Some(counter) if counter.path.try_exists()? => Some(CounterDevice::initialize(&counter)?.get_value()),
        _ => {
            tracing::warn!("no counter exists yet; install it, and then run --initialize-counter");
            None
        }
    };
    let (mut directory, _) = RecordDirectory::open(Directory::open(data_directory)?)?;
    directory.queue_writes([create_provisioning_write(counter)]);
    Ok(directory.flush_critical_records()?)
}

/// Gives the counter a value that no copy of the disk has. This is always safe: the next start finds its disk old.
pub fn initialize_counter(config: &SatelliteConfig) -> anyhow::Result<()> {
    let _lock = DirectoryLock::acquire(&config.node.data_directory)?;
    CounterDevice::initialize(&require_counter(config)?).map(drop)
}
