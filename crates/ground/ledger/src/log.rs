//! The storage that a ledger writes to.

use crate::SharedSubmission;
use orbital_merkle::SourceError;
use orbital_protocol::{Hash, Leaf, LogView, MissionTime, PrincipalId, SubmissionStream};
use orbital_transfer::{LogRecord, LogSnapshot};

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

/// Work that any thread may do, and that nothing waits for.
pub type Preparation = Box<dyn Fn() + Send>;

/// The writer of one log. Appends must not wait for the disk, and a crash must keep a prefix of whole submissions.
pub trait LedgerLog {
    fn get_view(&self) -> &dyn LogView;

    /// Returns whether the root of the first `size` entries may need a request to an archive.
    fn is_archived(&self, _size: u64) -> bool {
        false
    }

    /// Returns the time of the last leaf, or zero.
    fn get_last_time(&self) -> MissionTime;

    /// Returns the number of submissions of `client` in the log.
    fn get_next_sequence(&self, client: PrincipalId) -> u64;

    /// Returns the stream of the last submission of `client`.
    fn get_last_stream(&self, client: PrincipalId) -> SubmissionStream;

    /// Returns the index at which a batch with `time` starts in a log of `size` entries. A log that skips indexes must
    /// use the same function on every validator.
    fn get_batch_start(&self, size: u64, _time: MissionTime) -> u64 {
        size
    }

    /// Returns work that makes a later [`Self::append_batch`] of these submissions at `first_index` cheaper. A
    /// repeated call returns `None`.
    fn prepare_batch(
        &mut self,
        _first_index: u64,
        _time: MissionTime,
        _submissions: &[SharedSubmission],
    ) -> Option<Preparation> {
        None
    }

    fn append_batch(
        &mut self,
        time: MissionTime,
        submissions: &[SharedSubmission],
    ) -> Result<AppendedBatch, SourceError>;

    /// Appends verified records if they continue the log. Otherwise returns `None` and leaves the log unchanged.
    fn append_records(&mut self, records: &[LogRecord]) -> Result<Option<AppendedBatch>, SourceError>;

    /// Continues an empty log after a verified snapshot. Otherwise returns `None`. It may wait for the disk, and the result
    /// lists no control leaves.
    fn install_snapshot(&mut self, _snapshot: &LogSnapshot) -> Option<AppendedBatch> {
        None
    }
}
