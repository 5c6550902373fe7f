//! The packets that the gate has accepted: digests and events as the entries of an outbox, and telecommands as its
//! metadata, since the outbox must never repeat one.

use crate::GateEvent;
use crate::command_finality::LoggedCommand;
use crate::open_commands::{OpenCommands, OpenRole};
use crate::sequence::SequenceMember;
use crate::yamcs::{FIRST_YAMCS_KEY, YamcsState};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_client::{
    ChangeNumber, Client, DurableOptions, DurableSubmitter, EntryLocation, Outbox, OutboxContents, OutboxError,
    OutboxLimits,
};
use orbital_protocol::{CommandAction, CommandClass, CommandId, CommandOrder, Entry, Hash, LogId, NodeId, codec};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tokio::sync::watch;

const FORMAT_VERSION: u8 = 2;
/// That of a command with [`QueuedCommand::is_classified`]. The layout is that of `FORMAT_VERSION`.
const CLASSIFIED_FORMAT_VERSION: u8 = 3;
/// That of a command with [`QueuedCommand::sequence`], which follows the other fields.
const ORDERED_FORMAT_VERSION: u8 = 4;
/// That of a command with [`QueuedCommand::yamcs_key`], which follows the optional `sequence`.
const YAMCS_FORMAT_VERSION: u8 = 5;
/// That of a command whose [`QueuedCommand::role`] is not the default. It follows the fields of `YAMCS_FORMAT_VERSION`.
const ROLE_FORMAT_VERSION: u8 = 6;
const MAX_COMMAND_COUNT: usize = 1024;
const MAX_LOGGED_COMMAND_COUNT: usize = 16_384;
/// Of one port. Its queued commands can exceed it.
const MAX_OPEN_COMMAND_COUNT: usize = 32_768;
/// The metadata keys between this one and `FIRST_YAMCS_KEY` are the numbers of queued commands.
const STATUS_KEY: u64 = 0;
const FIRST_OPEN_KEY: u64 = 1 << 62;
const FIRST_LOGGED_KEY: u64 = 1 << 63;
/// The epoch in [`QueuedCommand::log`] until just before the first submission.
pub(crate) const UNSUBMITTED_EPOCH: u32 = u32::MAX;
pub(crate) const QUEUE_NAME_PREFIX: &str = "queue-";

/// The order is fixed from its first submission on, so a command has the same identifier before and after a restart.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct QueuedCommand {
    pub order: CommandOrder,
    pub source: SocketAddr,
    /// The only log to which it may have been submitted, unless its epoch has ended.
    pub log: LogId,
    /// Whether the gate has decided the order's routine-only mark. Earlier releases marked no order, and signed all.
    #[borsh(skip)]
    pub is_classified: bool,
    /// Absent for an unordered port.
    #[borsh(skip)]
    pub sequence: Option<SequenceMember>,
    /// The key of its record in [`QueueState::yamcs`].
    #[borsh(skip)]
    pub yamcs_key: Option<u64>,
    #[borsh(skip)]
    pub role: OpenRole,
}

impl QueuedCommand {
    fn encode_record(&self) -> Vec<u8> {
        match &self.sequence {
            member if self.role != OpenRole::default() => {
                codec::encode_versioned(ROLE_FORMAT_VERSION, &(self, member, self.yamcs_key, self.role))
            }
            member if self.yamcs_key.is_some() => {
                codec::encode_versioned(YAMCS_FORMAT_VERSION, &(self, member, self.yamcs_key))
            }
            Some(member) => codec::encode_versioned(ORDERED_FORMAT_VERSION, &(self, member)),
            None if self.is_classified => codec::encode_versioned(CLASSIFIED_FORMAT_VERSION, self),
            None => codec::encode_versioned(FORMAT_VERSION, self),
        }
    }

    fn decode_record(bytes: &[u8]) -> Result<Self, codec::DecodeError> {
        let (command, sequence) = match bytes.first() {
            Some(&FORMAT_VERSION) => return codec::decode_versioned(FORMAT_VERSION, bytes),
            Some(&ROLE_FORMAT_VERSION) => {
                let (command, sequence, yamcs_key, role) = codec::decode_versioned(ROLE_FORMAT_VERSION, bytes)?;
                (Self { yamcs_key, role, ..command }, sequence)
            }
            Some(&YAMCS_FORMAT_VERSION) => {
                let (command, sequence, yamcs_key) = codec::decode_versioned(YAMCS_FORMAT_VERSION, bytes)?;
                (Self { yamcs_key, ..command }, sequence)
            }
            Some(&CLASSIFIED_FORMAT_VERSION) => (codec::decode_versioned(CLASSIFIED_FORMAT_VERSION, bytes)?, None),
            _ => codec::decode_versioned(ORDERED_FORMAT_VERSION, bytes)
                .map(|(command, member)| (command, Some(member)))?,
        };
        Ok(Self { is_classified: true, sequence, ..command })
    }

    pub fn get_port(&self) -> Option<&str> {
        Some(&self.sequence.as_ref()?.port)
    }

    pub fn get_repeated_id(&self) -> Option<CommandId> {
        self.sequence.as_ref()?.replaces
    }

    /// Returns the first of `earlier`, which are newest first, that could still run when this order was created. The
    /// command `open_group_id` counts after its window too, since another member of its group may take its position.
    pub fn select_predecessor<'a>(
        &self,
        mut earlier: impl Iterator<Item = &'a Self>,
        open_group_id: Option<CommandId>,
    ) -> Option<CommandId> {
        let CommandOrder { incarnation, not_before, ref extensions, .. } = self.order;
        let created_at = extensions.issued_at.unwrap_or(not_before);
        let can_run = |other: &&Self| {
            (other.order.not_after >= created_at || open_group_id == Some(other.order.compute_id()))
                && other.order.incarnation >= incarnation
        };
        Some(earlier.find(can_run)?.order.compute_id())
    }

    pub fn compute_packet_digest(&self) -> Hash {
        let CommandAction::Packet { bytes } = &self.order.action else { unreachable!("the gate queues only packets") };
        Hash::compute(bytes)
    }

    pub fn describe_logging(&self, class: CommandClass, is_signed: bool, location: EntryLocation) -> GateEvent {
        GateEvent::CommandLogged {
            id: self.order.compute_id(),
            satellite: self.order.satellite,
            class,
            is_signed,
            predecessor: self.order.predecessor,
            replaces: self.get_repeated_id(),
            packet_digest: self.compute_packet_digest(),
            source: self.source,
            location,
        }
    }

    pub fn describe_failure(&self, reason: String) -> GateEvent {
        let Self { order, source, .. } = self;
        let packet_digest = self.compute_packet_digest();
        GateEvent::CommandFailed {
            id: order.compute_id(),
            satellite: order.satellite,
            packet_digest,
            source: *source,
            reason,
        }
    }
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
    pub open_commands: OpenCommands,
    /// By port, the command for which its last read has shown another open member of its group. It is not stored.
    pub open_group_ids: BTreeMap<String, Option<CommandId>>,
    /// The commands that await root finality, by metadata key.
    pub logged_commands: BTreeMap<u64, LoggedCommand>,
    pub yamcs: YamcsState,
    pub status: QueueStatus,
    /// Set when no further packet will arrive.
    pub is_closed: bool,
    /// The newest change that has stored or removed a command. `None` during that change.
    command_change: Option<ChangeNumber>,
    /// For each of `commands` that this run has received, the change that first stored it. `None` during that change.
    arrival_changes: BTreeMap<u64, Option<ChangeNumber>>,
}

impl QueueState {
    /// `port` is `None` for an unordered one. No command is ever evicted, since later ones would overtake it.
    pub fn has_command_capacity(&self, port: Option<&str>) -> bool {
        self.commands.len() < MAX_COMMAND_COUNT
            && port.is_none_or(|port| self.open_commands.count_commands(port) < MAX_OPEN_COMMAND_COUNT)
    }

    pub fn list_queued_commands<'a>(&'a self, port: &'a str) -> impl DoubleEndedIterator<Item = &'a QueuedCommand> {
        self.commands.values().filter(move |command| command.get_port() == Some(port))
    }

    /// Returns what `command` must follow. `queued` are the earlier commands of its port that are not logged yet, newest first.
    pub fn find_predecessor<'a>(
        &'a self,
        command: &QueuedCommand,
        queued: impl IntoIterator<Item = &'a QueuedCommand>,
    ) -> Option<CommandId> {
        let port = command.get_port()?;
        let open = self.open_commands.list_commands(port).rev().map(|(_, open)| open);
        command.select_predecessor(queued.into_iter().chain(open), self.open_group_ids.get(port).copied().flatten())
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
        if self.state.has_command_capacity(command.get_port()) {
            self.append_command(command);
        } else {
            self.state.status.dropped_command_count += 1;
        }
    }

    /// Stores the command with the predecessor that it will probably have, so that a damaged queue that has lost its later
    /// records repeats it with the same identifier.
    pub fn append_command(&mut self, mut command: QueuedCommand) {
        let queued = command.get_port().into_iter().flat_map(|port| self.state.list_queued_commands(port).rev());
        command.order.predecessor = self.state.find_predecessor(&command, queued);
        let number = self.state.commands.keys().next_back().unwrap_or(&STATUS_KEY) + 1;
        self.set_command(number, command);
        self.state.arrival_changes.insert(number, None);
    }

    /// Does nothing for a command of an unordered port.
    pub fn push_open_command(&mut self, mut command: QueuedCommand) {
        if command.get_repeated_id().is_some() {
            command.role = OpenRole::UncheckedRepetition;
        }
        if command.sequence.is_some() {
            let key = self.state.open_commands.get_last_key().map_or(FIRST_OPEN_KEY, |key| key + 1);
            self.set_open_command(key, command);
        }
    }

    pub fn set_open_command(&mut self, key: u64, command: QueuedCommand) {
        self.outbox.set_metadata(key, Some(command.encode_record()));
        self.state.open_commands.insert_command(key, command);
    }

    pub fn remove_open_command(&mut self, key: u64) {
        self.outbox.set_metadata(key, None);
        self.state.open_commands.remove_command(key);
    }

    pub fn set_command(&mut self, number: u64, command: QueuedCommand) {
        self.outbox.set_metadata(number, Some(command.encode_record()));
        self.state.commands.insert(number, command);
        self.state.command_change = None;
    }

    /// Returns the event for the oldest logged command, if the limit has displaced it.
    pub fn push_logged_command(&mut self, command: LoggedCommand) -> Option<GateEvent> {
        let commands = &mut self.state.logged_commands;
        let key = commands.keys().next_back().map_or(FIRST_LOGGED_KEY, |key| key + 1);
        self.outbox.set_metadata(key, Some(codec::encode_versioned(FORMAT_VERSION, &command)));
        commands.insert(key, command);
        let (&oldest_key, &oldest) =
            commands.first_key_value().filter(|_| commands.len() > MAX_LOGGED_COMMAND_COUNT)?;
        self.remove_logged_command(oldest_key);
        Some(oldest.describe_missing_proof(format!(
            "the gate follows only the {MAX_LOGGED_COMMAND_COUNT} newest telecommands"
        )))
    }

    pub fn remove_logged_command(&mut self, key: u64) {
        self.outbox.set_metadata(key, None);
        self.state.logged_commands.remove(&key);
    }

    pub fn remove_command(&mut self, number: u64) {
        self.outbox.set_metadata(number, None);
        self.state.commands.remove(&number);
        self.state.arrival_changes.remove(&number);
        self.state.command_change = None;
    }
}

#[derive(Clone, Copy)]
pub(crate) enum PushedEntry {
    /// With its number in the outbox.
    Stored(u64),
    /// Dropped, and counted in this change.
    Counted(ChangeNumber),
}

pub(crate) struct Queue {
    pub outbox: Arc<Outbox>,
    pub is_damaged: bool,
    pub path: PathBuf,
    state: watch::Sender<QueueState>,
    /// Held by the gate that serves the queue's ports. A gate that has only adopted it releases it to that one.
    pub owner_lock: Option<std::fs::File>,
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

impl Queue {
    pub fn open_directory(path: &Path, limits: OutboxLimits) -> anyhow::Result<Self> {
        let outbox = Outbox::open_directory(&get_outbox_path(path), limits)?;
        let mut state = QueueState::default();
        for (key, bytes) in outbox.list_metadata() {
            if key == STATUS_KEY {
                state.status = codec::decode_versioned(FORMAT_VERSION, &bytes)?;
            } else if key >= FIRST_LOGGED_KEY {
                state.logged_commands.insert(key, codec::decode_versioned(FORMAT_VERSION, &bytes)?);
            } else if key >= FIRST_OPEN_KEY {
                state.open_commands.insert_command(key, QueuedCommand::decode_record(&bytes)?);
            } else if key >= FIRST_YAMCS_KEY {
                state.yamcs.load_metadata(key, &bytes)?;
            } else {
                state.commands.insert(key, QueuedCommand::decode_record(&bytes)?);
            }
        }
        let commands = state.commands.values().chain(state.open_commands.list_all_commands());
        commands.filter_map(|command| command.yamcs_key).for_each(|key| state.yamcs.reserve_key(key));
        let (is_damaged, state) = (outbox.is_damaged(), watch::Sender::new(state));
        Ok(Self { is_damaged, outbox: Arc::new(outbox), path: path.into(), state, owner_lock: None })
    }

    /// Reports what the previous run has left, and starts logging that report and the queue's entries at `center`. Call it
    /// before the first change.
    pub fn open_submitter(
        &self,
        client: &Client,
        center: NodeId,
        report_event: &dyn Fn(&GateEvent),
    ) -> DurableSubmitter {
        let options = DurableOptions {
            failover_timeout: client.get_session().get_timeouts().request,
            recovery_entry: self.describe_recovery().inspect(report_event).as_ref().map(GateEvent::create_entry),
        };
        client.open_durable_submitter(center, self.outbox.clone(), options)
    }

    pub fn is_unfinished(&self) -> bool {
        self.describe_recovery().is_some()
            || self.outbox.get_status().acknowledged_count > 0
            || self.read_state(|state| !state.logged_commands.is_empty() || !state.open_commands.is_empty())
            || self.read_state(|state| state.yamcs.has_unreported_result())
    }

    /// Describes what the previous run left to log or to report, if anything. Call it before the first change.
    pub fn describe_recovery(&self) -> Option<GateEvent> {
        let state = self.state.borrow();
        let command_count = state.commands.len();
        let entry_count = self.outbox.get_status().pending_count;
        let has_crashed = state.status.is_running;
        let is_damaged = self.is_damaged;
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
            for arrival_change in state.arrival_changes.values_mut().rev().take_while(|change| change.is_none()) {
                *arrival_change = Some(change);
            }
        });
        change
    }

    /// Counts the entry as dropped if the outbox is full.
    pub fn push_entry(&self, entry: Entry) -> PushedEntry {
        match self.outbox.update_contents(|outbox| outbox.append_entry(entry)).0 {
            Ok(number) => PushedEntry::Stored(number),
            Err(_) => {
                PushedEntry::Counted(self.update_state(|update| update.state.status.dropped_telemetry_count += 1))
            }
        }
    }

    /// Waits until a crash would lose neither `entry` nor the count that has it.
    pub async fn wait_until_entry_safe(&self, entry: PushedEntry) -> Result<(), OutboxError> {
        match entry {
            PushedEntry::Stored(number) => self.outbox.wait_until_entry_safe(number).await,
            PushedEntry::Counted(change) => self.outbox.wait_until_durable(change).await,
        }
    }

    /// Removes and returns the commands that were first stored after `change`.
    pub fn take_commands_after(&self, change: ChangeNumber) -> Vec<QueuedCommand> {
        let mut commands = Vec::new();
        self.update_state(|update| {
            let arrivals = update.state.arrival_changes.iter().filter(|(_, arrival)| **arrival > Some(change));
            for number in Vec::from_iter(arrivals.map(|(number, _)| *number)) {
                commands.push(update.state.commands[&number].clone());
                update.remove_command(number);
            }
        });
        commands
    }

    pub async fn wait_until_commands_durable(&self) -> Result<(), OutboxError> {
        self.outbox.wait_until_durable(self.read_state(|state| state.command_change.unwrap_or_default())).await
    }

    pub async fn wait_until(&self, is_ready: impl Fn(&QueueState) -> bool) {
        drop(self.state.subscribe().wait_for(is_ready).await);
    }
}
