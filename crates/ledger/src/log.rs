//! The storage that a ledger writes to.

use crate::SharedSubmission;
use orbital_merkle::SourceError;
use orbital_protocol::{Hash, Leaf, LogView, MissionTime, PrincipalId, SignedSubmission};

/// The state of a log after an append.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct AppendedBatch {
    /// The time of the last leaf.
    pub time: MissionTime,
    pub size: u64,
    pub root: Hash,
    /// The appended leaves for which `Entry::is_control` holds, by index.
    pub control_leaves: Vec<(u64, Leaf)>,
}

/// The writer of one log. Appends must not wait for the disk, and a crash must keep a prefix of whole submissions.
pub trait LedgerLog {
    fn get_view(&self) -> &dyn LogView;

    /// Returns the time of the last leaf, or zero.
    fn get_last_time(&self) -> MissionTime;

    /// Returns the number of submissions of `client` in the log.
    fn get_next_sequence(&self, client: PrincipalId) -> u64;

    /// Returns the index at which a batch with `time` starts in a log of `size` entries. A log that skips indexes must
    /// use the same function on every validator.
    fn get_batch_start(&self, size: u64, _time: MissionTime) -> u64 {
        size
    }

    fn append_batch(
        &mut self,
        time: MissionTime,
        submissions: &[SharedSubmission],
    ) -> Result<AppendedBatch, SourceError>;

    /// Returns the submissions in the output of a peer's [`RecordSource::read_records`], if it is well formed.
    fn decode_records(records: &[u8]) -> Option<Vec<SignedSubmission>>;

    /// Appends the output of a peer's [`RecordSource::read_records`], if it is well formed and `is_expected` accepts
    /// the resulting size and root. Otherwise returns `None` and leaves the log unchanged.
    fn append_records(
        &mut self,
        records: &[u8],
        is_expected: &dyn Fn(u64, Hash) -> bool,
    ) -> Result<Option<AppendedBatch>, SourceError>;
}

/// Supplies a log's records to validators that catch up.
pub trait RecordSource: LogView {
    /// Returns at least one whole submission from `first_index`, and the index after the last one. The records have
    /// about `max_bytes` and end at or before `end_index`. Both indexes are boundaries between submissions.
    fn read_records(&self, first_index: u64, end_index: u64, max_bytes: usize) -> Result<(Vec<u8>, u64), SourceError>;
}
