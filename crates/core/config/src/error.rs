use std::io;
use std::path::{Path, PathBuf};

/// A file that cannot be read, written or understood. Every variant names the file.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read {path}: {cause}")]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot write {path}: {cause}")]
    Write { path: PathBuf, cause: io::Error },
    #[error("{path}: {reason}")]
    Invalid { path: PathBuf, reason: String },
    #[error("key file {path} has mode {mode:04o}, so other users can access it; run `chmod 600 {path}`")]
    KeyPermissions { path: PathBuf, mode: u32 },
}

impl ConfigError {
    /// Reports invalid content of the file at `path`.
    pub fn from_reason(path: &Path, reason: impl ToString) -> Self {
        Self::Invalid { path: path.to_owned(), reason: reason.to_string() }
    }
}
