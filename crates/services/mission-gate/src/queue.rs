//! The packets that the gate has accepted: digests and events as the entries of an outbox, and telecommands as its
//! metadata, since the outbox must never repeat one.

use crate::GateEvent;
use crate::migration::migrate_queues;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_client::{ChangeNumber, Outbox, OutboxContents, OutboxError, OutboxLimits};
use orbital_protocol::{CommandOrder, Entry, LogId, NodeId, codec};
use orbital_storage::Directory;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tokio::sync::watch;

const FORMAT_VERSION: u8 = 2;
const MAX_COMMAND_COUNT: usize = 1024;
/// Every other metadata key is the number of a command.
const STATUS_KEY: u64 = 0;
const QUEUE_NAME_PREFIX: &str = "queue-";

/// The order is fixed on arrival, so a command has the same identifier before and after a restart.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct QueuedCommand {
    pub order: CommandOrder,
    pub source: SocketAddr,
    /// The only log to which it may have been submitted, unless its epoch has ended.
    pub log: LogId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct QueueStatus {
    /// Cleared by an orderly stop.
    pub is_running: bool,
    /// Drops whose event is not in the outbox yet.
    pub dropped_command_count: u64,
    pub dropped_telemetry_count: u64,
}

#[derive(Default)]
pub(crate) struct QueueState {
    pub commands: BTreeMap<u64, QueuedCommand>,
    pub status: QueueStatus,
    /// Set when no further packet will arrive.
    pub is_closed: bool,
    /// The change that stored the newest command. `None` during that change.
    command_change: Option<ChangeNumber>,
}

impl QueueState {
    pub fn has_command_capacity(&self) -> bool {
        self.commands.len() < MAX_COMMAND_COUNT
    }

    pub fn has_drops(&self) -> bool {
        self.status.dropped_command_count + self.status.dropped_telemetry_count > 0
    }
}

/// Changes that reach the disk atomically.
pub(crate) struct QueueUpdate<'a> {
    pub state: &'a mut QueueState,
    pub outbox: &'a mut OutboxContents,
}

impl QueueUpdate<'_> {
    /// Counts the command as dropped if the queue is full.
    pub fn push_command(&mut self, command: QueuedCommand) {
        if self.state.has_command_capacity() {
            let last_number = self.state.commands.keys().next_back().unwrap_or(&STATUS_KEY);
            self.set_command(last_number + 1, command);
        } else {
            self.state.status.dropped_command_count += 1;
        }
    }

    pub fn set_command(&mut self, number: u64, command: QueuedCommand) {
        self.outbox.set_metadata(number, Some(codec::encode_versioned(FORMAT_VERSION, &command)));
        self.state.commands.insert(number, command);
        self.state.command_change = None;
    }

    pub fn remove_command(&mut self, number: u64) {
        self.outbox.set_metadata(number, None);
        self.state.commands.remove(&number);
    }
}

pub(crate) struct Queue {
    pub outbox: Arc<Outbox>,
    state: watch::Sender<QueueState>,
}

/// Returns the center of the name `CENTER-INDEX`.
pub(crate) fn parse_center(name: &str) -> Option<NodeId> {
    name.split_once('-')?.0.parse().ok()
}

pub(crate) fn list_queue_paths(parent: &Path, center: NodeId) -> impl Iterator<Item = PathBuf> {
    (0u64..).map(move |index| parent.join(format!("{QUEUE_NAME_PREFIX}{center}-{index}")))
}

pub(crate) fn get_outbox_path(queue_path: &Path) -> PathBuf {
    queue_path.join("outbox")
}

/// Opens a queue of `center` below `parent` that no other gate has locked: one with packets left, if there is one.
pub(crate) async fn open_unlocked_queue(parent: &Path, center: NodeId, limits: OutboxLimits) -> anyhow::Result<Queue> {
    let open_unless_locked = |path: &Path, limits| match Queue::open_directory(path, limits) {
        Err(error) if matches!(error.downcast_ref(), Some(OutboxError::Locked(_))) => Ok(None),
        result => result.map(Some),
    };
    Directory::open(parent)?;
    migrate_queues(parent).await?;
    let mut selected = None;
    for child in std::fs::read_dir(parent)? {
        let child = child?;
        let Some(queue_center) =
            child.file_name().to_string_lossy().strip_prefix(QUEUE_NAME_PREFIX).and_then(parse_center)
        else {
            continue;
        };
        let is_candidate = queue_center == center && selected.is_none();
        // This gate's limits must not delete anything from another gate's queue.
        let queue_limits = if is_candidate { limits } else { OutboxLimits::UNLIMITED };
        match open_unless_locked(&child.path(), queue_limits)?.filter(Queue::is_unfinished) {
            Some(queue) if is_candidate => selected = Some(queue),
            Some(_) => tracing::warn!(
                path = %child.path().display(),
                "another gate left this queue unfinished; the next gate that starts for center {queue_center} resumes it"
            ),
            None => {}
        }
    }
    let open_first_unlocked =
        || list_queue_paths(parent, center).find_map(|path| open_unless_locked(&path, limits).transpose());
    selected.map(Ok).or_else(open_first_unlocked).expect("the list of paths has no end")
}

impl Queue {
    pub fn open_directory(path: &Path, limits: OutboxLimits) -> anyhow::Result<Self> {
        let outbox = Outbox::open_directory(&get_outbox_path(path), limits)?;
        let mut state = QueueState::default();
        for (key, bytes) in outbox.list_metadata() {
            if key == STATUS_KEY {
                state.status = codec::decode_versioned(FORMAT_VERSION, &bytes)?;
            } else {
                state.commands.insert(key, codec::decode_versioned(FORMAT_VERSION, &bytes)?);
            }
        }
        Ok(Self { outbox: Arc::new(outbox), state: watch::Sender::new(state) })
    }

    fn is_unfinished(&self) -> bool {
        self.describe_recovery().is_some() || self.outbox.get_status().acknowledged_count > 0
    }

    /// Describes what the previous run left to log or to report, if anything. Call it before the first change.
    pub fn describe_recovery(&self) -> Option<GateEvent> {
        let state = self.state.borrow();
        let command_count = state.commands.len();
        let entry_count = self.outbox.get_status().pending_count;
        let has_crashed = state.status.is_running;
        let is_damaged = self.outbox.is_damaged();
        let needs_recovery = command_count > 0 || entry_count > 0 || has_crashed || is_damaged || state.has_drops();
        needs_recovery.then_some(GateEvent::QueueRecovered { command_count, entry_count, has_crashed, is_damaged })
    }

    pub fn read_state<T>(&self, read: impl FnOnce(&QueueState) -> T) -> T {
        read(&self.state.borrow())
    }

    pub fn update_state(&self, update: impl FnOnce(&mut QueueUpdate<'_>)) -> ChangeNumber {
        let mut change = ChangeNumber::default();
        self.state.send_modify(|state| {
            let previous_status = state.status;
            let update_outbox = |outbox: &mut OutboxContents| {
                update(&mut QueueUpdate { state, outbox });
                if state.status != previous_status {
                    outbox.set_metadata(STATUS_KEY, Some(codec::encode_versioned(FORMAT_VERSION, &state.status)));
                }
            };
            change = self.outbox.update_contents(update_outbox).1;
            state.command_change.get_or_insert(change);
        });
        change
    }

    /// Counts the entry as dropped if the outbox is full.
    pub fn push_entry(&self, entry: Entry) -> ChangeNumber {
        match self.outbox.update_contents(|outbox| outbox.append_entry(entry)) {
            (Ok(_), change) => change,
            (Err(_), _) => self.update_state(|update| update.state.status.dropped_telemetry_count += 1),
        }
    }

    pub async fn wait_until_commands_durable(&self) -> Result<(), OutboxError> {
        self.outbox.wait_until_durable(self.read_state(|state| state.command_change.unwrap_or_default())).await
    }

    pub async fn wait_until(&self, is_ready: impl Fn(&QueueState) -> bool) {
        drop(self.state.subscribe().wait_for(is_ready).await);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn resume_unfinished_queue_of_same_center_that_no_gate_holds() {
        let directory = tempfile::tempdir().unwrap();
        let open_queue = async |center| {
            open_unlocked_queue(directory.path(), NodeId(center), OutboxLimits::default()).await.unwrap()
        };
        let first = open_queue(1001).await;
        open_queue(1001).await.push_entry(Entry::OperatorAction { bytes: vec![1] });
        drop(first);
        assert_eq!(open_queue(1002).await.describe_recovery(), None);
        let resumed = open_queue(1001).await;
        assert_eq!(resumed.outbox.get_status().pending_count, 1);
        assert_eq!(open_queue(1001).await.describe_recovery(), None);
    }
}
