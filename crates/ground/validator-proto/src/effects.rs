//! What a validator exchanges with its driver.

use crate::{EpochLog, Job, NodeView, PeerMessage, ReadResult, SubmissionReply};
use orbital_ledger::{LedgerError, SyncId, WalRecord};
use orbital_protocol::{LogId, MissionTime, NodeId, ToGateway, ValidatorId};
use orbital_transfer::{LogRecord, LogRequest, SourceId};
use std::{sync::Arc, time::Duration};

#[derive(Clone, Copy, Debug)]
pub struct Clocks {
    /// Wall time since any fixed origin.
    pub monotonic_time: Duration,
    /// Like `monotonic_time`, but it must also advance while the machine is suspended.
    pub lease_time: Duration,
    pub mission_time: MissionTime,
}

/// The node must be polled when either clock reaches its time.
#[derive(Clone, Copy, Debug)]
pub struct Deadline {
    pub monotonic_time: Option<Duration>,
    pub mission_time: Option<MissionTime>,
}

#[must_use]
pub struct Effects<Log: EpochLog, ReplyAddress> {
    /// Replaces the readers' view. The other effects rely on that, so publish it first.
    pub view: Option<Arc<NodeView<Log::Reader>>>,
    pub log_effects: Vec<(LogId, LogEffect)>,
    /// Each goes to the gateway of one center, or to all. They may be lost.
    pub gateway_messages: Vec<(Option<NodeId>, ToGateway)>,
    /// Each call of [`crate::ValidatorNode::handle_submission`] gets one reply.
    pub replies: Vec<(ReplyAddress, SubmissionReply)>,
    /// Each call of [`crate::ValidatorNode::handle_query`] gets one result, with its `query_id`.
    pub query_results: Vec<(u64, ReadResult)>,
    pub jobs: Vec<Job<Log>>,
    /// The validator must stop.
    pub failure: Option<NodeFailure>,
}

impl<Log: EpochLog, ReplyAddress> Default for Effects<Log, ReplyAddress> {
    fn default() -> Self {
        let (log_effects, gateway_messages, replies, query_results, jobs) = Default::default();
        Self { view: None, log_effects, gateway_messages, replies, query_results, jobs, failure: None }
    }
}

impl<Log: EpochLog, ReplyAddress> Effects<Log, ReplyAddress> {
    pub fn is_empty(&self) -> bool {
        let Self { view, log_effects, gateway_messages, replies, query_results, jobs, failure } = self;
        let item_count = log_effects.len() + gateway_messages.len() + replies.len() + query_results.len() + jobs.len();
        item_count == 0 && view.is_none() && failure.is_none()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CopyKind {
    /// Every entry: a log of the validator's own center, or a full mirror.
    Full,
    ControlEntries,
}

/// An action on the stores or connections of one log. The named methods are those of [`crate::ValidatorNode`].
pub enum LogEffect {
    /// Open or create the copy, then call `handle_log_opened`, `handle_control_store_opened` or `handle_open_failure`.
    Open(CopyKind),
    /// Read the write-ahead log, call `handle_wal_opened`, and then connect to the log's other validators.
    StartConsensus,
    /// Close the write-ahead log and those connections. Consensus does not start again.
    StopConsensus,
    /// Send to one peer, or to all. The message may be lost.
    Send(Option<ValidatorId>, PeerMessage),
    /// Close the connection. The node has already taken it to be closed.
    Disconnect(ValidatorId),
    /// Buffer the record in the write-ahead log.
    AppendWal(WalRecord),
    /// Make the write-ahead log durable, then call `handle_wal_synced`.
    SyncWal(SyncId),
    /// `records` replace all earlier ones once they, and the entry log up to `log_size`, are durable.
    ReplaceWal { records: Vec<WalRecord>, log_size: u64 },
    /// Do what [`EpochLog::sync_epoch`] does, then call `handle_log_synced`. Drivers also do so every few seconds.
    SyncLog,
    /// Call `handle_source_reply` with the response, or after a timeout.
    RequestSource(CopyKind, SourceId, LogRequest),
    /// No request follows soon.
    CloseSources(CopyKind),
    /// Ask the sources for a snapshot of the empty log, verify it, and call `handle_snapshot`.
    FindSnapshot,
    /// The verified records of the span of `handle_damage`.
    Repair(Vec<LogRecord>),
}

#[derive(Debug, thiserror::Error)]
pub enum NodeFailure {
    #[error("a newer process uses this validator's key")]
    Superseded,
    #[error("cannot start consensus for {log}: {error}")]
    Start { log: LogId, error: LedgerError },
}

/// Why a validator ignored a connection or a message. The node logs it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum InputRejection {
    #[error("consensus does not run for the log")]
    ConsensusStopped,
    #[error("the validator's disk may be old")]
    DiskUnchecked,
    #[error("the peer has no connection")]
    NotConnected,
    #[error("a newer process has connected with the peer's key")]
    SupersededProcess,
    #[error("earlier work for the peer is unfinished")]
    PeerBusy,
    #[error("the queue of the finality job is full")]
    QueueFull,
}
