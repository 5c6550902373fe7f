//! Follows the edits of a configuration file, so that a running process learns the addresses of added nodes.

use crate::{ConfigError, ConfigFile};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// How often a [`ConfigWatcher`] reads its file at most.
pub const CONFIG_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub struct ConfigWatcher<Config> {
    path: PathBuf,
    /// The content at the last read, valid or not.
    bytes: Option<Vec<u8>>,
    read_at: Instant,
    config: Config,
}

impl<Config: ConfigFile> ConfigWatcher<Config> {
    pub fn open(path: &Path) -> Result<Self, ConfigError> {
        let bytes = read_regular_file(path);
        Ok(Self { path: path.to_owned(), bytes, read_at: Instant::now(), config: Config::read_file(path)? })
    }

    /// Returns the last valid content.
    pub fn get_config(&self) -> &Config {
        &self.config
    }

    /// Returns the content if it has changed. An invalid one is logged once, and changes nothing.
    pub fn poll_change(&mut self) -> Option<&Config> {
        if self.read_at.elapsed() < CONFIG_POLL_INTERVAL {
            return None;
        }
        self.read_at = Instant::now();
        let bytes = read_regular_file(&self.path);
        if bytes == self.bytes {
            return None;
        }
        self.bytes = bytes;
        let result = Config::read_file(&self.path);
        self.config = result.inspect_err(|error| tracing::warn!(%error, "keeping the previous addresses")).ok()?;
        tracing::info!(path = %self.path.display(), "read the addresses again; other changes need a restart");
        Some(&self.config)
    }
}

/// A pipe can be read only once, so it is never followed.
fn read_regular_file(path: &Path) -> Option<Vec<u8>> {
    if path.is_file() { std::fs::read(path).ok() } else { None }
}
