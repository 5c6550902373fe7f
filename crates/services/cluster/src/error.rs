use crate::ProcessId;
use orbital_config::ConfigError;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::Duration;

/// A failure to create, start or control a cluster.
#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("cannot {action} {path}: {cause}")]
    Io { action: &'static str, path: PathBuf, cause: io::Error },
    #[error("invalid cluster options: {0}")]
    InvalidOptions(String),
    #[error("{0}")]
    InvalidHost(String),
    #[error("{0} is not empty; a new cluster needs an empty directory, so that no key or log is overwritten")]
    DirectoryNotEmpty(PathBuf),
    #[error("every block of ports in {range:?} is in use")]
    NoFreePort { range: Range<u16> },
    #[error("port {port}, which locks a block of this cluster's ports, is in use by another process: {cause}")]
    PortBlockInUse { port: u16, cause: io::Error },
    #[error("the cluster in {0} is already up")]
    ServiceRunning(PathBuf),
    #[error("the supervisor with process id {supervisor_pid} did not exit within {timeout:?}")]
    StopTimeout { supervisor_pid: u32, timeout: Duration },
    #[error("the cluster has no process {0}")]
    UnknownProcess(ProcessId),
    #[error("{0} is already running")]
    AlreadyRunning(ProcessId),
    #[error("{0} is not running")]
    NotRunning(ProcessId),
    #[error("{id} exited with {status}; its log ends with:\n{log_tail}")]
    ProcessExited { id: ProcessId, status: ExitStatus, log_tail: String },
    #[error("{id} did not accept connections within {timeout:?}; its log ends with:\n{log_tail}")]
    StartTimeout { id: ProcessId, timeout: Duration, log_tail: String },
}

impl ClusterError {
    /// Returns a converter for `map_err` that names the failed action and its path.
    pub fn from_io(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self + use<> {
        let path = path.to_owned();
        move |cause| Self::Io { action, path, cause }
    }
}
