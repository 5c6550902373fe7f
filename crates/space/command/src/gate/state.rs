//! What the gate keeps on disk.

use crate::EXPIRY_GRACE_MS;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::collections::BTreeMap;
use std::sync::Arc;

/// Per [`Category`], so that routine commands cannot displace hazardous ones or cancellations. One operator gets half.
const MAX_PENDING_COUNT: usize = 256;
const MAX_RECORD_COUNT: usize = 4096;

/// What the gate must find again after a restart. Cloning copies no records.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GateState {
    /// The gate's time at the write, or zero if the next start must catch up.
    pub(super) written_at: MissionTime,
    /// The greatest `not_after` of a pruned record.
    pub(super) pruned_until: MissionTime,
    /// `records` holds every command that has started after this time.
    pub(super) complete_after: MissionTime,
    /// The value of the flight software's monotonic counter while `records` is current.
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

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Category {
    /// A cancellation or confirmation, which the gate applies itself.
    Control,
    Command(CommandClass),
    /// Learned from a peer, by [`super::Gate::adopt_outcome`].
    Adopted,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Stage {
    /// `accepted_at` is set once the command has had to wait.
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

impl GateStateV1 {
    /// `now` caps `latest_time`, which may come from a wrong clock. A command that such a clock pruned early is older
    /// than this boot, so it is held.
    pub fn migrate_state(self, now: MissionTime) -> GateState {
        let migrate_record = |(command, (center, category, operator, not_after, stage)): (CommandId, RecordV1)| {
            let runnable_from = match &stage {
                Stage::Pending { bundle, .. } => compute_runnable_time(bundle),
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
    pub(super) fn has_capacity(&self, category: Category, operator: Option<PrincipalId>) -> bool {
        let records: Vec<_> = self.records.values().filter(|record| record.category == category).collect();
        let own_records: Vec<_> = records.iter().copied().filter(|record| record.operator == operator).collect();
        [(records, 1), (own_records, 2)].into_iter().all(|(records, divisor)| {
            let pending_count = records.iter().filter_map(|record| record.get_pending_bundle()).count();
            pending_count < MAX_PENDING_COUNT / divisor && records.len() < MAX_RECORD_COUNT / divisor
        })
    }

    /// Removes the finished records whose window ended more than [`EXPIRY_GRACE_MS`] before `time`.
    pub(super) fn prune_records(&mut self, time: MissionTime) {
        let is_obsolete = |record: &Record| {
            matches!(record.stage, Stage::Finished { .. }) && time > record.not_after.add_ms(EXPIRY_GRACE_MS)
        };
        let obsolete_records = self.records.values().filter(|record| is_obsolete(record));
        if let Some(not_after) = obsolete_records.map(|record| record.not_after).max() {
            self.pruned_until = self.pruned_until.max(not_after);
            Arc::make_mut(&mut self.records).retain(|_, record| !is_obsolete(record));
        }
    }

    /// Cancellations and confirmations first, then by execution time, then in ledger order.
    pub(super) fn list_pending_commands(&self) -> Vec<(CommandId, Arc<CommandBundle>)> {
        let records = self.records.iter();
        let mut pending: Vec<_> =
            records.filter_map(|(command, record)| Some((*command, record.get_pending_bundle()?.clone()))).collect();
        pending.sort_by_key(|(_, bundle)| {
            let order = get_order(bundle);
            let due_time = order.execute_at.unwrap_or(bundle.leaf.time);
            (!order.action.is_control(), due_time, bundle.get_checkpoint().log, bundle.index)
        });
        pending
    }

    pub(super) fn get_stage(&self, command: &CommandId) -> Option<&Stage> {
        self.records.get(command).map(|record| &record.stage)
    }
}

impl Record {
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

/// A command can run at its start time, but not within the millisecond of its issue.
pub(super) fn compute_runnable_time(bundle: &CommandBundle) -> MissionTime {
    get_order(bundle).get_start_time().max(get_issue_time(bundle).add_ms(1))
}
