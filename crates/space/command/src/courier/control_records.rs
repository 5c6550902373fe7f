//! A gateway's account of the records that cancellations and confirmations take in the gate of an earlier image.

use super::{Courier, RETENTION_MS};
use crate::EXPIRY_GRACE_MS;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};

/// A cancellation or confirmation that has ended on board. It outlasts the reports that show it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ControlRecord {
    satellite: NodeId,
    command: CommandId,
    target: CommandId,
    operator: PrincipalId,
    /// The target was not on board, so the gate charges its record to `operator` too.
    has_target_record: bool,
    /// The gate may prune the records after this time.
    expires_at: MissionTime,
}

/// The number of control records in one gate.
pub(super) struct RecordUsage {
    counts_by_operator: BTreeMap<PrincipalId, usize>,
    /// Of the cancellations that this node knows only by their effect. They count against every operator.
    unattributed_count: usize,
}

impl RecordUsage {
    /// Adds `count` records of `operator`, unless it would exceed `max_count`, or all operators twice that.
    pub fn try_add_records(&mut self, operator: PrincipalId, count: usize, max_count: usize) -> bool {
        let total_count = self.unattributed_count + self.counts_by_operator.values().sum::<usize>() + count;
        let operator_count = self.counts_by_operator.entry(operator).or_default();
        let has_capacity = (self.unattributed_count + *operator_count + count).max(total_count / 2) <= max_count;
        if has_capacity {
            *operator_count += count;
        }
        has_capacity
    }
}

impl Courier {
    /// Call it after a terminal outcome of `command` is stored, and before its bundle is retired.
    pub(super) fn insert_control_record(&mut self, satellite: NodeId, command: CommandId) {
        if self.config.node.is_center() && self.has_earlier_image(satellite) {
            let record = self.create_control_record(satellite, command);
            self.control_records.extend(record);
        }
    }

    /// An expired record stays for as long as its outcomes, which would otherwise count as unattributed.
    pub(super) fn remove_expired_control_records(&mut self, now: MissionTime) {
        let mut records = std::mem::take(&mut self.control_records);
        records.retain(|record| now <= record.expires_at || self.has_outcome(record.satellite, record.target));
        self.control_records = records;
    }

    pub(super) fn compute_record_usage(&self, now: MissionTime, satellite: NodeId) -> RecordUsage {
        let mut counts_by_operator = BTreeMap::new();
        let mut targets = BTreeSet::new();
        for record in self.control_records.iter().filter(|record| record.satellite == satellite) {
            if now <= record.expires_at {
                *counts_by_operator.entry(record.operator).or_default() += 1 + usize::from(record.has_target_record);
            }
            targets.insert(record.target);
        }
        let unattributed = self.list_outcomes(satellite).filter(|outcome| {
            outcome.kind == OutcomeKind::Cancelled
                && now.get_ms_since(outcome.time) <= RETENTION_MS
                && !targets.contains(&outcome.command)
        });
        RecordUsage { counts_by_operator, unattributed_count: 2 * unattributed.count() }
    }

    fn create_control_record(&self, satellite: NodeId, command: CommandId) -> Option<ControlRecord> {
        let mut copies = self.list_admitted_copies(satellite, command).chain(self.list_command_copies(command));
        let signed =
            copies.find(|signed| signed.order.satellite == satellite && signed.order.compute_id() == command)?;
        let target = signed.order.compute_target_id()?;
        let operator = signed.find_operator(self.config.verifier.get_context(), &self.resolve_registry(signed)).ok()?;
        let mut outcomes = self.get_store(satellite)?.list_command_reports(target).flat_map(|held| &held.outcome);
        let has_target_record = outcomes.all(|outcome| outcome.kind.is_terminal() && !outcome.kind.is_success());
        let expires_at = signed.order.not_after.add_ms(EXPIRY_GRACE_MS);
        let is_new = self.control_records.iter().all(|record| record.command != command);
        is_new.then_some(ControlRecord { satellite, command, target, operator, has_target_record, expires_at })
    }
}
