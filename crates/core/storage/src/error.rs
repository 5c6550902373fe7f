use orbital_merkle::{MerkleError, SourceError};
use orbital_protocol::{LogId, MissionTime, PrincipalId};
use std::io;
use std::path::{Path, PathBuf};

/// Why a storage operation failed.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// Retryable: nothing was acknowledged and the store remains usable.
    #[error("no space left on the device that holds {path}")]
    DiskFull { path: PathBuf },
    /// Retryable after [`crate::Wal::release_before`].
    #[error("the write-ahead log holds {used_bytes} unreleased bytes and max_bytes is {max_bytes}")]
    WalFull { used_bytes: u64, max_bytes: u64 },
    #[error("record size {record_bytes} exceeds the limit of {max_bytes} bytes")]
    RecordTooLarge { record_bytes: usize, max_bytes: usize },
    /// Fatal: the kernel may have discarded the pages, and a second fsync could report success for them.
    #[error("fsync of {path} failed: {source}")]
    SyncFailed { path: PathBuf, source: io::Error },
    #[error("{path} refuses all writes after a failed write or fsync; restart the node")]
    Poisoned { path: PathBuf },
    #[error("{path} is locked by another process")]
    Locked { path: PathBuf },
    #[error("{path} has format version {version}; this build reads version {}", crate::FORMAT_VERSION)]
    UnsupportedVersion { path: PathBuf, version: u8 },
    #[error("{path} is corrupt at byte {offset}")]
    Corrupt { path: PathBuf, offset: u64 },
    #[error("{path} holds {log}, expected {expected_log}")]
    WrongLog { path: PathBuf, log: LogId, expected_log: LogId },
    #[error("index {index} is not below the log size {size}")]
    IndexOutOfRange { index: u64, size: u64 },
    /// The log is unchanged.
    #[error(transparent)]
    InvalidRecords(#[from] RecordError),
    #[error("entries {start}..{end} have no intact snapshot between them; restore the log from peers")]
    Unrepairable { start: u64, end: u64 },
    /// Retryable.
    #[error("cannot access {path}: {source}")]
    Archive { path: PathBuf, source: io::Error },
    #[error("the records of {path} were moved to an archive, and no archive is configured")]
    ArchiveMissing { path: PathBuf },
    #[error("{path} belongs to another genesis than {genesis_hash}, or is damaged; use an empty location")]
    WrongGenesis { path: PathBuf, genesis_hash: orbital_protocol::Hash },
    #[error("{path} holds ground-final entries of another branch of the log; use an empty location")]
    WrongBranch { path: PathBuf },
    #[error("{path} holds shard {shard_number} of {shard_count}; restore the order and the length of archive_group")]
    WrongShard { path: PathBuf, shard_number: u32, shard_count: usize },
    #[error("the validator has started {log} from a snapshot, and is still fetching the entries below {first_index}")]
    PrefixAbsent { log: LogId, first_index: u64 },
    #[error("fork_index {fork_index} lies among archived entries, which are root-final")]
    ForkBelowArchive { fork_index: u64 },
    #[error(transparent)]
    Tree(#[from] MerkleError),
    #[error("I/O on {path} failed: {source}")]
    Io { path: PathBuf, source: io::Error },
}

/// Why records cannot be appended to a log or used to repair it.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    #[error("submission is for {log}, expected {expected_log}")]
    WrongLog { log: LogId, expected_log: LogId },
    #[error("record has first_index {first_index}, expected {expected_index}")]
    WrongIndex { first_index: u64, expected_index: u64 },
    #[error("client {client} has sequence {sequence}, expected {expected_sequence}")]
    WrongSequence { client: PrincipalId, sequence: u64, expected_sequence: u64 },
    #[error("record time {time:?} is before the previous time {previous_time:?}")]
    TimeDecreased { time: MissionTime, previous_time: MissionTime },
    #[error("submission has entry_count {entry_count} and {encoded_bytes} bytes, which is outside the limits")]
    InvalidSize { entry_count: usize, encoded_bytes: usize },
    #[error("the records do not lead to the expected tree at size {size}")]
    RootMismatch { size: u64 },
    #[error("the snapshot at size {size} has another format or tree, or the log is not empty")]
    UnusableSnapshot { size: u64 },
}

impl From<StorageError> for SourceError {
    fn from(error: StorageError) -> Self {
        Self(error.to_string())
    }
}

impl From<StorageError> for MerkleError {
    fn from(error: StorageError) -> Self {
        Self::Source(error.into())
    }
}

impl StorageError {
    /// Whether the same call may succeed later without a restart.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::DiskFull { .. } | Self::WalFull { .. } | Self::Archive { .. })
    }

    pub(crate) fn from_io(path: &Path, source: io::Error) -> Self {
        match source.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull { path: path.into() },
            _ => Self::Io { path: path.into(), source },
        }
    }
}

/// Refuses every write after the first non-retryable failure.
#[derive(Debug, Default)]
pub(crate) struct PoisonFlag(std::sync::atomic::AtomicBool);

impl PoisonFlag {
    pub fn check_usable(&self, path: &Path) -> Result<(), StorageError> {
        match self.0.load(std::sync::atomic::Ordering::Acquire) {
            true => Err(StorageError::Poisoned { path: path.into() }),
            false => Ok(()),
        }
    }

    /// Passes `result` through, and sets the flag if it is a non-retryable error.
    pub fn record_result<T>(&self, result: Result<T, StorageError>) -> Result<T, StorageError> {
        if result.as_ref().is_err_and(|error| !error.is_retryable()) {
            self.0.store(true, std::sync::atomic::Ordering::Release);
        }
        result
    }
}
