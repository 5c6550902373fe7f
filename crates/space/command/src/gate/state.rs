//! What the gate keeps on disk.

use super::admission::AdmissionPriority;
use super::group::GroupState;
use super::records::RecordStore;
use crate::EXPIRY_GRACE_MS;
use borsh::{BorshDeserialize, BorshSerialize, io};
use orbital_protocol::*;
use std::collections::BTreeMap;
use std::sync::Arc;

/// [`GateLimits::max_pending_count`] is this many times larger for the timed commands of sequences.
const SEQUENCE_LIMIT_FACTOR: usize = 32;
/// Such a command counts once for each of this many bytes of its order.
const SEQUENCE_UNIT_BYTES: usize = 512;

/// The bounds on the records of each class of commands, of timed sequences, and of cancellations and confirmations, so that none
/// displaces another. One operator gets half.
#[derive(Debug, Clone, Copy)]
pub struct GateLimits {
    pub max_pending_count: usize,
    pub max_record_count: usize,
}

impl Default for GateLimits {
    fn default() -> Self {
        Self { max_pending_count: 256, max_record_count: 32_768 }
    }
}

impl GateLimits {
    /// Returns [`Self::max_pending_count`] for the timed commands of sequences.
    pub fn get_max_sequence_count(self) -> usize {
        self.max_pending_count * SEQUENCE_LIMIT_FACTOR
    }

    /// Returns how much an order of `byte_count` bytes counts toward [`Self::get_max_sequence_count`].
    pub fn weigh_sequence_order(byte_count: usize) -> usize {
        byte_count.div_ceil(SEQUENCE_UNIT_BYTES)
    }

    /// Commands that wait for days must not keep out one that is due, and no history must keep out a recovery command.
    pub(super) fn add_reserves(self, category: Category, priority: AdmissionPriority) -> Self {
        let is_recovery = priority == AdmissionPriority::Recovery;
        let pending_reserve = self.max_pending_count * priority as usize;
        let record_reserve = self.max_record_count.div_ceil(4) * usize::from(is_recovery);
        let pending_count =
            if category == Category::Sequence { self.get_max_sequence_count() } else { self.max_pending_count };
        Self {
            max_pending_count: pending_count + pending_reserve,
            max_record_count: self.max_record_count + record_reserve,
        }
    }
}

/// What the gate must find again after a restart. Cloning copies no records.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GateState {
    /// The gate's time at the last write at which that time was undisputed, or an earlier one while the clock is
    /// known to be wrong.
    pub(super) written_at: MissionTime,
    /// The greatest `not_after` of a pruned record.
    pub(super) pruned_until: MissionTime,
    /// `records` holds every command that has started or been cancelled after this time.
    pub(super) complete_after: MissionTime,
    /// The value of the monotonic counter while `records` is current. Absent unless `complete_after` is known.
    /// Its highest bit is inverted during a [`super::disk::UnmarkedRejoin`].
    pub(super) counter: Option<u64>,
    pub(super) records: Arc<RecordStore>,
}

/// A [`GateState`] with only the records that differ from those of an earlier one, its base.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct GateChanges {
    /// It has no records.
    state: GateState,
    /// `None` if the record has been pruned.
    records: Vec<(CommandId, Option<Record>)>,
}

impl GateChanges {
    /// Without its `base`, the state lacks records, so it counts as that of an old disk.
    pub fn into_state(self, base: Option<GateState>) -> GateState {
        let counter = self.state.counter.filter(|_| base.is_some());
        let mut records = RecordStore::default();
        if let Some(base) = base {
            records = (*base.records).clone();
            records.set_base(&base.records);
        }
        self.records.into_iter().for_each(|(command, record)| records.set_record(command, record));
        GateState { counter, records: Arc::new(records), ..self.state }
    }
}

/// [`GateState`] in a record of format version 1.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct GateStateV1 {
    /// The greatest time that the clock had shown. Records were pruned by it.
    latest_time: MissionTime,
    records: BTreeMap<CommandId, RecordV1>,
}

type RecordV1 = (NodeId, Category, Option<PrincipalId>, MissionTime, Stage);

#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Record {
    pub center: NodeId,
    pub category: Category,
    pub operator: Option<PrincipalId>,
    pub not_after: MissionTime,
    pub stage: Stage,
    /// No boot of this satellite can have run the command before this time.
    pub runnable_from: MissionTime,
    /// That of an earlier copy of the pending command, in place of its bundle's. It needs format 5.
    pub queue_position: Option<QueuePosition>,
}

/// When and where a copy of a command was logged.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct QueuePosition {
    pub time: MissionTime,
    pub log: LogId,
    pub index: u64,
}

impl QueuePosition {
    pub fn from_bundle(bundle: &CommandBundle) -> Self {
        Self { time: bundle.leaf.time, log: bundle.get_checkpoint().log, index: bundle.index }
    }
}

/// Precedes [`Record::queue_position`], which precedes the stage and its lower tag. A record without one has neither.
const QUEUE_POSITION_TAG: u8 = 128;

impl BorshSerialize for Record {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { center, category, operator, not_after, stage, runnable_from, queue_position } = self;
        (center, category, operator, not_after).serialize(writer)?;
        queue_position.iter().try_for_each(|position| (QUEUE_POSITION_TAG, position).serialize(writer))?;
        (stage, runnable_from).serialize(writer)
    }
}

impl BorshDeserialize for Record {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (center, category, operator, not_after, mut tag) = BorshDeserialize::deserialize_reader(reader)?;
        let mut queue_position = None;
        if tag == QUEUE_POSITION_TAG {
            queue_position = Some(QueuePosition::deserialize_reader(reader)?);
            tag = u8::deserialize_reader(reader)?;
        }
        let stage = borsh::de::EnumExt::deserialize_variant(reader, tag)?;
        let runnable_from = MissionTime::deserialize_reader(reader)?;
        Ok(Self { center, category, operator, not_after, stage, runnable_from, queue_position })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum Category {
    /// A cancellation or confirmation, which the gate applies itself.
    Control,
    Command(CommandClass),
    /// Learned from a peer, by [`super::Gate::adopt_outcome`].
    Adopted,
    /// A timed routine command of a sequence.
    Sequence,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Stage {
    /// `accepted_at` is set once the command has had to wait, and absent while it is held.
    Pending {
        bundle: Arc<CommandBundle>,
        accepted_at: Option<MissionTime>,
    },
    Started,
    Finished {
        kind: OutcomeKind,
        time: MissionTime,
    },
    /// The record is that of an exclusion group, and not of a command.
    Group(GroupState),
}

impl Category {
    pub fn from_command(signed: &SignedCommand, registry: &Registry) -> Self {
        let order = &signed.order;
        if order.action.is_control() {
            Self::Control
        } else if signed.is_in_timed_sequence(registry) {
            Self::Sequence
        } else {
            Self::Command(registry.hazard_table.classify_action(&order.action))
        }
    }
}

impl GateStateV1 {
    /// `now` caps `latest_time`, which may come from a wrong clock. A command that such a clock pruned early is older
    /// than this boot, so it is held.
    pub fn migrate_state(self, now: MissionTime) -> GateState {
        let migrate_record = |(command, (center, category, operator, not_after, stage)): (CommandId, RecordV1)| {
            let runnable_from = match &stage {
                Stage::Pending { bundle, .. } => compute_runnable_time(bundle, false),
                Stage::Started | Stage::Finished { .. } | Stage::Group(_) => MissionTime::ZERO,
            };
            (command, Record { center, category, operator, not_after, stage, runnable_from, queue_position: None })
        };
        GateState {
            written_at: self.latest_time,
            pruned_until: MissionTime(self.latest_time.min(now).0.saturating_sub(EXPIRY_GRACE_MS)),
            complete_after: now,
            counter: None,
            records: Arc::new(self.records.into_iter().map(migrate_record).collect()),
        }
    }
}

impl GateState {
    /// Returns the state of a satellite that has never run, and whose monotonic counter reads `counter`.
    pub fn create_provisioned(counter: Option<u64>) -> Self {
        Self { counter, ..Self::default() }
    }

    /// Returns the changes since [`super::Gate::set_base`], if that has been called or this state is of [`GateChanges::into_state`].
    pub fn extract_changes(&self) -> Option<GateChanges> {
        Some(GateChanges { records: self.records.list_changes()?, ..self.create_empty_changes() })
    }

    /// Returns the changes with this state as its own base.
    pub fn create_empty_changes(&self) -> GateChanges {
        GateChanges { state: Self { records: Arc::default(), ..*self }, records: Vec::new() }
    }

    /// See [`RecordStore::reserve_capacity`].
    pub(super) fn reserve_capacity(&mut self, time: MissionTime, new: &Record, limits: GateLimits) -> bool {
        Arc::make_mut(&mut self.records).reserve_capacity(time, new, limits, &mut self.pruned_until)
    }

    pub(super) fn set_record(&mut self, command: CommandId, record: Option<Record>) {
        Arc::make_mut(&mut self.records).set_record(command, record);
    }

    /// After a start from an old disk at `now`, no pending command counts as accepted.
    pub(super) fn revoke_acceptances(&mut self, now: MissionTime) {
        for command in self.records.list_pending_commands(MissionTime::MAX) {
            let mut record = self.records[&command].clone();
            if let Stage::Pending { bundle, accepted_at } = &mut record.stage {
                *accepted_at = None;
                // The command is on the disk before its issue, so some clock is wrong and its times bound nothing.
                if get_creation_time(bundle) >= now {
                    record.runnable_from = record.runnable_from.min(now);
                }
            }
            self.set_record(command, Some(record));
        }
    }

    pub(super) fn list_pending_routine_commands(&self) -> impl Iterator<Item = CommandId> {
        let is_routine =
            |record: &Record| matches!(record.category, Category::Command(CommandClass::Routine) | Category::Sequence);
        self.records.list_pending_records().filter(move |(_, record)| is_routine(record)).map(|(command, _)| *command)
    }

    pub(super) fn is_accepted(&self, command: &CommandId) -> bool {
        self.records[command].get_acceptance_time().is_some()
    }

    pub(super) fn get_stage(&self, command: &CommandId) -> Option<&Stage> {
        self.records.get(command).map(|record| &record.stage)
    }

    pub(super) fn get_pending_bundle(&self, command: &CommandId) -> Option<&Arc<CommandBundle>> {
        self.records.get(command)?.get_pending_bundle()
    }
}

impl Record {
    /// Returns `None` unless the record is pending.
    pub fn get_queue_position(&self) -> Option<QueuePosition> {
        self.get_pending_bundle().map(|bundle| self.queue_position.unwrap_or(QueuePosition::from_bundle(bundle)))
    }

    pub fn get_acceptance_time(&self) -> Option<MissionTime> {
        match self.stage {
            Stage::Pending { accepted_at, .. } => accepted_at,
            _ => None,
        }
    }

    pub fn get_pending_bundle(&self) -> Option<&Arc<CommandBundle>> {
        match &self.stage {
            Stage::Pending { bundle, .. } => Some(bundle),
            _ => None,
        }
    }
}

/// Returns the command of a bundle that has been verified.
pub(crate) fn get_command(bundle: &CommandBundle) -> &SignedCommand {
    bundle.get_command().expect("a verified bundle holds a command")
}

/// Returns the order of a bundle that has been verified.
pub(crate) fn get_order(bundle: &CommandBundle) -> &CommandOrder {
    &get_command(bundle).order
}

/// The gate starts no command before this time, so it is a bound even if the signer's clock was ahead.
pub(super) fn get_issue_time(bundle: &CommandBundle) -> MissionTime {
    get_order(bundle).extensions.issued_at.unwrap_or(bundle.leaf.time)
}

/// A cancellation acts on arrival, so one clock that is ahead must not hide that the command existed.
pub(super) fn get_creation_time(bundle: &CommandBundle) -> MissionTime {
    get_issue_time(bundle).min(bundle.leaf.time)
}

/// A command can run at its start time, but not within the millisecond of its issue. A cancellation, a confirmation and a
/// recovery command can act on arrival.
pub(super) fn compute_runnable_time(bundle: &CommandBundle, is_recovery: bool) -> MissionTime {
    let order = get_order(bundle);
    if is_recovery || order.action.is_control() {
        return get_creation_time(bundle).add_ms(1);
    }
    order.get_start_time().max(get_issue_time(bundle).add_ms(1))
}
