//! Node configuration files, key files and the mission clock.
//!
//! A process driver starts like this:
//!
//! ```no_run
//! use orbital_config::{ConfigFile, SatelliteConfig};
//!
//! # fn main() -> Result<(), orbital_config::ConfigError> {
//! orbital_config::initialize_logging();
//! let config = SatelliteConfig::read_file("satellite-7/node.toml".as_ref())?;
//! let genesis = config.node.read_genesis()?;
//! let keys = config.node.read_secret_keys()?;
//! let now = config.node.read_clock()?.get_time();
//! # Ok(())
//! # }
//! ```

mod clock;
mod error;
mod files;
mod keys;
mod logging;
mod nodes;
mod planner;
mod readiness;
mod watcher;

pub use clock::{ClockConfig, MissionClock, UptimeClock, get_unix_time};
pub use error::ConfigError;
pub use files::{
    ConfigFile, FormatVersion, read_contact_plan, read_genesis, read_known_genesis, read_node_names, read_text,
    read_toml, write_text,
};
pub use keys::{
    KeySeed, check_key_permissions, generate_key_files, parse_key_seed, read_key_file, read_public_keys,
    read_secret_keys, read_token_file, write_key_file, write_token_file,
};
pub use logging::{initialize_logging, initialize_logging_with};
pub use nodes::{
    ArchiveConfig, ClientProfile, CounterConfig, EmulatorConfig, ForwardingConfig, FrameConfig, GatewayAddress,
    GatewayConfig, LinkConditions, Maintenance, MirrorConfig, NodeFiles, RadioAddress, RadioConfig, SatelliteConfig,
    StandInConfig, StationsConfig, ValidatorAddress, ValidatorConfig,
};
pub use orbital_contact_plan::{UtcScale, format_duration};
pub use planner::{BookingEndpoint, PlannerConfig, SlotConfig};
pub use readiness::notify_ready;
pub use watcher::{CONFIG_POLL_INTERVAL, ConfigWatcher};
