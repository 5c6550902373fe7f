//! The gate's records, with the indexes that keep the cost of a change independent of their number.

use super::state::{Category, GateLimits, QueuePosition, Record, Stage, get_order};
use crate::EXPIRY_GRACE_MS;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

/// Cancellations and confirmations first, then by execution time, then in ledger order.
type QueueKey = (bool, MissionTime, LogId, u64, CommandId);

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
#[borsh(init = build_indexes)]
pub(super) struct RecordStore {
    records: BTreeMap<CommandId, Record>,
    #[borsh(skip)]
    indexes: Indexes,
    /// The commands whose records may differ from those of the last [`Self::set_base`].
    #[borsh(skip)]
    changed_commands: Option<BTreeSet<CommandId>>,
}

#[derive(Debug, Clone, Default)]
struct Indexes {
    /// The accepted commands of [`Category::Sequence`], and all other pending orders.
    scheduled: BTreeSet<QueueKey>,
    unscheduled: BTreeSet<QueueKey>,
    started: BTreeSet<CommandId>,
    /// The pending orders that name a group, after that group.
    linked: BTreeSet<(CommandId, CommandId)>,
    /// The finished records, by `not_after`, and by the time after which they are pruned even if there is space.
    finished: BTreeSet<(MissionTime, CommandId)>,
    expiring: BTreeSet<(MissionTime, CommandId)>,
    usages: BTreeMap<(Category, Option<PrincipalId>), Usage>,
}

/// What counts toward [`GateLimits`].
#[derive(Debug, Clone, Copy, Default)]
struct Usage {
    pending_count: usize,
    record_count: usize,
}

impl std::ops::Deref for RecordStore {
    type Target = BTreeMap<CommandId, Record>;

    fn deref(&self) -> &Self::Target {
        &self.records
    }
}

impl PartialEq for RecordStore {
    fn eq(&self, other: &Self) -> bool {
        self.records == other.records
    }
}

impl Eq for RecordStore {}

impl FromIterator<(CommandId, Record)> for RecordStore {
    fn from_iter<I: IntoIterator<Item = (CommandId, Record)>>(records: I) -> Self {
        let mut store = Self { records: records.into_iter().collect(), ..Self::default() };
        store.build_indexes();
        store
    }
}

impl RecordStore {
    /// Replaces the record of `command`, or with `None` removes it.
    pub fn set_record(&mut self, command: CommandId, record: Option<Record>) {
        if let Some(previous) = self.records.remove(&command) {
            self.indexes.update_record(command, &previous, false);
        }
        if let Some(record) = record {
            self.indexes.update_record(command, &record, true);
            self.records.insert(command, record);
        }
        self.changed_commands.iter_mut().for_each(|commands| _ = commands.insert(command));
    }

    /// Makes [`Self::list_changes`] relative to `base`.
    pub fn set_base(&mut self, base: &Self) {
        let commands = self.records.keys().chain(base.keys()).copied();
        self.changed_commands =
            Some(commands.filter(|command| self.records.get(command) != base.get(command)).collect());
    }

    /// Returns `None` before the first [`Self::set_base`].
    pub fn list_changes(&self) -> Option<Vec<(CommandId, Option<Record>)>> {
        let commands = self.changed_commands.as_ref()?.iter();
        Some(commands.map(|command| (*command, self.records.get(command).cloned())).collect())
    }

    /// Lists the pending orders in the order of execution, without the accepted commands of sequences that are due after `horizon`.
    pub fn list_pending_commands(&self, horizon: MissionTime) -> Vec<CommandId> {
        let scheduled = self.indexes.scheduled.iter().take_while(|(_, due_time, ..)| *due_time <= horizon);
        let mut keys = Vec::from_iter(self.indexes.unscheduled.iter().chain(scheduled));
        keys.sort();
        keys.into_iter().map(|(.., command)| *command).collect()
    }

    /// Returns the time of the first command that [`Self::list_pending_commands`] omits.
    pub fn find_next_due_time(&self, horizon: MissionTime) -> Option<MissionTime> {
        self.indexes.scheduled.iter().map(|(_, due_time, ..)| *due_time).find(|due_time| *due_time > horizon)
    }

    pub fn list_pending_records(&self) -> impl Iterator<Item = (&CommandId, &Record)> {
        let keys = self.indexes.unscheduled.iter().chain(&self.indexes.scheduled);
        keys.map(|(.., command)| (command, &self.records[command]))
    }

    /// Lists the pending orders that name `group`.
    pub fn list_linked_commands(&self, group: CommandId) -> impl Iterator<Item = CommandId> {
        let keys = self.indexes.linked.range((group, CommandId::default())..);
        keys.take_while(move |(other, _)| *other == group).map(|(_, command)| *command)
    }

    pub fn find_started_command(&self) -> Option<CommandId> {
        self.indexes.started.first().copied()
    }

    /// Prunes finished records whose window ended more than [`EXPIRY_GRACE_MS`] before `time`, and returns whether `new` fits.
    /// A pending command's predecessor stays. Any other success may yet be named as a predecessor, so it stays for
    /// [`SUCCESS_RETENTION_MS`] unless its space is needed. Raises `pruned_until` to the `not_after` of each pruned record.
    pub fn reserve_capacity(
        &mut self,
        time: MissionTime,
        new: &Record,
        limits: GateLimits,
        pruned_until: &mut MissionTime,
    ) -> bool {
        let is_unreferenced = |store: &Self, command: CommandId| {
            let pending = store.list_pending_records().map(|(_, record)| record).chain([new]);
            pending.filter_map(Record::get_pending_bundle).all(|bundle| get_order(bundle).predecessor != Some(command))
        };
        let mut prune_record = |store: &mut Self, command: CommandId| {
            *pruned_until = store.records[&command].not_after.max(*pruned_until);
            store.set_record(command, None);
        };
        let expired = self.indexes.expiring.iter().take_while(|(expiry_time, _)| time > *expiry_time);
        for command in Vec::from_iter(expired.map(|(_, command)| *command)) {
            if is_unreferenced(self, command) {
                prune_record(self, command);
            }
        }
        for (is_per_operator, divisor) in [(true, 2), (false, 1)] {
            let is_charged = |category: Category, operator: Option<PrincipalId>| {
                category == new.category && (!is_per_operator || operator == new.operator)
            };
            let usages =
                self.indexes.usages.iter().filter(|((category, operator), _)| is_charged(*category, *operator));
            if usages.clone().map(|(_, usage)| usage.pending_count).sum::<usize>() >= limits.max_pending_count / divisor
            {
                return false;
            }
            if usages.map(|(_, usage)| usage.record_count).sum::<usize>() >= limits.max_record_count / divisor {
                let obsolete =
                    self.indexes.finished.iter().take_while(|(not_after, _)| time > not_after.add_ms(EXPIRY_GRACE_MS));
                let oldest = obsolete.map(|(_, command)| *command).find(|command| {
                    let Record { category, operator, .. } = self.records[command];
                    is_charged(category, operator) && is_unreferenced(self, *command)
                });
                let Some(command) = oldest else { return false };
                prune_record(self, command);
            }
        }
        true
    }

    fn build_indexes(&mut self) {
        self.records.iter().for_each(|(command, record)| self.indexes.update_record(*command, record, true));
    }
}

impl Indexes {
    /// Adds `record` if `is_present`, and removes it otherwise.
    fn update_record(&mut self, command: CommandId, record: &Record, is_present: bool) {
        let mut charge = Usage { pending_count: 0, record_count: 1 };
        match &record.stage {
            Stage::Pending { bundle, accepted_at } => {
                let order = get_order(bundle);
                let is_sequence = record.category == Category::Sequence;
                let QueuePosition { time, log, index } = record.get_queue_position().expect("the record is pending");
                let key = (!order.action.is_control(), order.execute_at.unwrap_or(time), log, index, command);
                let queue =
                    if is_sequence && accepted_at.is_some() { &mut self.scheduled } else { &mut self.unscheduled };
                set_membership(queue, key, is_present);
                if let Some(group) = order.get_group_id() {
                    set_membership(&mut self.linked, (group, command), is_present);
                }
                charge.pending_count =
                    if is_sequence { GateLimits::weigh_sequence_order(codec::get_encoded_size(order)) } else { 1 };
                // An entry may yet add a record for each of its targets.
                if let CommandAction::CancelCommands { targets } = &order.action {
                    charge.record_count += targets.len();
                }
            }
            Stage::Started => set_membership(&mut self.started, command, is_present),
            Stage::Finished { .. } | Stage::Group(_) => {
                let has_run = matches!(record.stage, Stage::Finished { kind, .. } if kind.is_success())
                    && matches!(record.category, Category::Command(_) | Category::Sequence);
                let retention_ms = if has_run { SUCCESS_RETENTION_MS } else { EXPIRY_GRACE_MS };
                set_membership(&mut self.finished, (record.not_after, command), is_present);
                set_membership(&mut self.expiring, (record.not_after.add_ms(retention_ms), command), is_present);
            }
        }
        let usage = self.usages.entry((record.category, record.operator)).or_default();
        let apply_charge = if is_present { usize::strict_add } else { usize::strict_sub };
        usage.pending_count = apply_charge(usage.pending_count, charge.pending_count);
        usage.record_count = apply_charge(usage.record_count, charge.record_count);
    }
}

fn set_membership<T: Ord>(set: &mut BTreeSet<T>, item: T, is_member: bool) {
    if is_member {
        set.insert(item);
    } else {
        set.remove(&item);
    }
}
