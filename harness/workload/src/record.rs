//! What the clients sent and got back.

use crate::specification::Workload;
use orbital_client::{Client, EntryLocation};
use orbital_protocol::{LogId, MissionTime, NodeId, PrincipalId};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// A submission and its location, as a receipt or a stored log has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LoggedSubmission {
    pub client: PrincipalId,
    pub sequence: u64,
    pub first_index: u64,
    pub entry_count: u32,
    pub time: MissionTime,
    pub entries_checksum: u32,
}

impl LoggedSubmission {
    pub fn get_end_index(&self) -> u64 {
        self.first_index + u64::from(self.entry_count)
    }
}

/// Identifies a call to submit. Only the calls of one caller have an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CallId {
    pub caller_index: u32,
    pub call_index: u64,
}

#[derive(Clone, Debug)]
pub(crate) struct AcknowledgedSubmission {
    pub log: LogId,
    pub submission: LoggedSubmission,
    pub call_id: CallId,
    /// The time from the scheduled send time until the receipt was verified.
    pub wait: Range<Duration>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct ClientRecord {
    pub acknowledged: Vec<AcknowledgedSubmission>,
    /// Entries that were refused explicitly and are certainly not logged.
    pub rejected_count: u64,
    /// The waits of submissions that may or may not be logged.
    pub unanswered: Vec<Range<Duration>>,
    pub unanswered_count: u64,
}

#[derive(Clone, Debug)]
pub(crate) struct ReadRecord {
    pub location: EntryLocation,
    pub wait: Range<Duration>,
    pub result: ReadResult,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReadResult {
    Found {
        client: PrincipalId,
        sequence: u64,
        position: u16,
        is_root_final: bool,
    },
    /// A quorum said that the index does not exist.
    NotFound,
    Failed,
}

pub(crate) struct CenterRecord {
    pub center: NodeId,
    /// In order of Zipf rank.
    pub clients: Vec<(PrincipalId, ClientRecord)>,
    pub reads: Vec<ReadRecord>,
    pub command_latencies: Vec<Duration>,
    /// `None` if too few validators reported their view.
    pub view_change_count: Option<u64>,
    /// How often each error ended a submission or a read.
    pub errors: BTreeMap<String, u64>,
    /// Reads the logs and holds the statistics of the center's session.
    pub client: Client,
}

impl CenterRecord {
    pub fn list_acknowledged(&self) -> impl Iterator<Item = &AcknowledgedSubmission> + Clone {
        self.clients.iter().flat_map(|(_, client)| &client.acknowledged)
    }
}

/// The history of a finished load. [`Self::check_logs`] turns it into a report.
pub struct LoadRecord {
    pub(crate) workload: Arc<Workload>,
    pub(crate) duration: Duration,
    pub(crate) centers: Vec<CenterRecord>,
    /// When each fault of the workload really started and ended.
    pub(crate) fault_periods: Vec<Range<Duration>>,
    /// Last, so that it outlives the clients.
    pub(crate) runtime: tokio::runtime::Runtime,
}
