//! What a satellite needs while release a96668e5 is its fallback image.

use orbital_config::{ConfigError, ConfigFile, SatelliteConfig, StandInConfig};
use std::path::{Path, PathBuf};

/// Returns the file that holds the keys of `[stand_ins]` beside a `node.toml`, in which a96668e5 would refuse the table.
pub fn get_stand_in_path(config_path: &Path) -> PathBuf {
    config_path.with_file_name("stand-ins.toml")
}

/// Reads a satellite's `node.toml`, and [`get_stand_in_path`] if it has no `[stand_ins]`.
pub fn read_satellite_config(path: &Path) -> Result<SatelliteConfig, ConfigError> {
    let mut config = SatelliteConfig::read_file(path)?;
    let stand_in_path = get_stand_in_path(path);
    if config.stand_ins.is_empty() && stand_in_path.exists() {
        config.stand_ins = StandInConfig::read_file(&stand_in_path)?;
    }
    Ok(config)
}
