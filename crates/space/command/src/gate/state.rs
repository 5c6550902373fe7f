//! What the gate keeps on disk.

use super::admission::AdmissionPriority;
use crate::EXPIRY_GRACE_MS;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The bounds on the records of each class of commands, and of cancellations and confirmations, so that none displaces
/// another. One operator gets half.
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
    /// Commands that wait for days must not keep out one that is due, and no history must keep out a recovery command.
    pub(super) fn add_reserves(self, priority: AdmissionPriority) -> Self {
        let is_recovery = priority == AdmissionPriority::Recovery;
        let pending_reserve = self.max_pending_count * priority as usize;
        let record_reserve = self.max_record_count.div_ceil(4) * usize::from(is_recovery);
        Self {
            max_pending_count: self.max_pending_count + pending_reserve,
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
    pub(super) records: Arc<BTreeMap<CommandId, Record>>,
}

/// [`GateState`] in a record of format version 1.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct GateStateV1 {
    /// The greatest time that the clock had shown. Records were pruned by it.
    latest_time: MissionTime,
    records: BTreeMap<CommandId, RecordV1>,
}

type RecordV1 = (NodeId, Category, Option<PrincipalId>, MissionTime, Stage);

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Record {
    pub center: NodeId,
    pub category: Category,
    pub operator: Option<PrincipalId>,
    pub not_after: MissionTime,
    pub stage: Stage,
    /// No boot of this satellite can have run the command before this time.
    pub runnable_from: MissionTime,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum Category {
    /// A cancellation or confirmation, which the gate applies itself.
    Control,
    Command(CommandClass),
    /// Learned from a peer, by [`super::Gate::adopt_outcome`].
    Adopted,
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
}

impl Category {
    pub fn from_order(order: &CommandOrder, registry: &Registry) -> Self {
        if order.action.is_control() {
            Self::Control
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
                Stage::Started | Stage::Finished { .. } => MissionTime::ZERO,
            };
            (command, Record { center, category, operator, not_after, stage, runnable_from })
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

    /// Prunes finished records whose window ended more than [`EXPIRY_GRACE_MS`] before `time`, and returns whether `new`
    /// fits. A pending command's predecessor stays. Any other success may yet be named as a predecessor, so it stays
    /// for [`SUCCESS_RETENTION_MS`] unless its space is needed.
    pub(super) fn reserve_capacity(&mut self, time: MissionTime, new: &Record, limits: GateLimits) -> bool {
        let pending_bundles = self.records.values().chain([new]).filter_map(Record::get_pending_bundle);
        let predecessors: BTreeSet<_> = pending_bundles.filter_map(|bundle| get_order(bundle).predecessor).collect();
        let is_obsolete = |(command, record): &(&CommandId, &Record)| {
            matches!(record.stage, Stage::Finished { .. })
                && time > record.not_after.add_ms(EXPIRY_GRACE_MS)
                && !predecessors.contains(command)
        };
        for (command, record) in self.records.clone().iter().filter(is_obsolete) {
            let is_success = matches!(record.stage, Stage::Finished { kind, .. } if kind.is_success());
            let has_run = is_success && matches!(record.category, Category::Command(_));
            if !has_run || time > record.not_after.add_ms(SUCCESS_RETENTION_MS) {
                self.prune_record(*command);
            }
        }
        for (is_per_operator, divisor) in [(true, 2), (false, 1)] {
            let charged = self.records.iter().filter(|(_, record)| {
                record.category == new.category && (!is_per_operator || record.operator == new.operator)
            });
            if charged.clone().filter_map(|(_, record)| record.get_pending_bundle()).count()
                >= limits.max_pending_count / divisor
            {
                return false;
            }
            if charged.clone().map(|(_, record)| record.count_reserved_records()).sum::<usize>()
                >= limits.max_record_count / divisor
            {
                let oldest = charged.filter(is_obsolete).min_by_key(|(_, record)| record.not_after);
                let Some((&command, _)) = oldest else { return false };
                self.prune_record(command);
            }
        }
        true
    }

    fn prune_record(&mut self, command: CommandId) {
        self.pruned_until = self.pruned_until.max(self.records[&command].not_after);
        Arc::make_mut(&mut self.records).remove(&command);
    }

    /// After a start from an old disk at `now`, no pending command counts as accepted.
    pub(super) fn revoke_acceptances(&mut self, now: MissionTime) {
        for record in Arc::make_mut(&mut self.records).values_mut() {
            if let Stage::Pending { bundle, accepted_at } = &mut record.stage {
                *accepted_at = None;
                // The command is on the disk before its issue, so some clock is wrong and its times bound nothing.
                if get_creation_time(bundle) >= now {
                    record.runnable_from = record.runnable_from.min(now);
                }
            }
        }
    }

    /// Cancellations and confirmations first, then by execution time, then in ledger order.
    pub(super) fn list_pending_commands(&self) -> Vec<CommandId> {
        let records = self.records.iter();
        let mut pending = Vec::from_iter(records.filter_map(|(id, record)| Some((*id, record.get_pending_bundle()?))));
        pending.sort_by_key(|(_, bundle)| {
            let order = get_order(bundle);
            let due_time = order.execute_at.unwrap_or(bundle.leaf.time);
            (!order.action.is_control(), due_time, bundle.get_checkpoint().log, bundle.index)
        });
        pending.into_iter().map(|(command, _)| command).collect()
    }

    pub(super) fn list_pending_routine_commands(&self) -> impl Iterator<Item = CommandId> {
        let routine =
            self.records.iter().filter(|(_, record)| record.category == Category::Command(CommandClass::Routine));
        routine.filter(|(_, record)| record.get_pending_bundle().is_some()).map(|(command, _)| *command)
    }

    pub(super) fn find_started_command(&self) -> Option<CommandId> {
        self.records.iter().find(|(_, record)| record.stage == Stage::Started).map(|(command, _)| *command)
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
    /// A pending cancellation entry may yet add a record for each of its targets.
    fn count_reserved_records(&self) -> usize {
        match self.get_pending_bundle().map(|bundle| &get_order(bundle).action) {
            Some(CommandAction::CancelCommands { targets }) => 1 + targets.len(),
            _ => 1,
        }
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
