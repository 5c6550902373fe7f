//! Clients that read: each followed entry is read whenever its status can have changed, and once more at the end.

use super::Ground;
use super::disk::SharedLog;
use super::validator::{InstanceId, Validator};
use crate::context::Context;
use orbital_protocol::ledger::Refusal;
use orbital_protocol::*;
use orbital_scenario::EntryKey;
use std::collections::BTreeSet;

fn holds_entry(validator: &Validator, key: EntryKey) -> bool {
    validator
        .list_branches()
        .iter()
        .any(|branch| branch.read_leaf(key.index).is_ok_and(|leaf| leaf.compute_hash() == key.leaf_hash))
}

fn prove_entry(validator: &Validator, key: EntryKey) -> Option<Result<EntryProof, Refusal>> {
    Some(validator.get_epoch()?.prove_entry(key.index, Some(key.leaf_hash)))
}

pub(super) fn holds_checkpoint(branch: &SharedLog, checkpoint: &Checkpoint) -> bool {
    Checkpoint::read(branch, checkpoint.log, checkpoint.size).is_ok_and(|local| local == *checkpoint)
}

impl Ground {
    pub(super) fn read_unsettled_entries(&self, context: &mut Context, id: InstanceId) {
        let validator = &self.validators[&id];
        let Some(prover) = validator.get_epoch().map(|epoch| &epoch.prover) else { return };
        if !validator.is_faulty
            && let Some(evidence) = &prover.get_knowledge().evidence
        {
            context.observe_evidence(&self.client_heads[&id.log.center].state.registry, evidence);
        }
        if let Some(anchor) = &prover.get_knowledge().witnessed_anchor {
            context.observer.observe_witnessed_anchor(context.now, anchor);
        }
        let anchored_size = prover.get_root_final_size();
        for key in context.observer.list_unsettled_entries(id.log.center) {
            if key.log == id.log
                && (key.index < anchored_size || !prover.is_acknowledging())
                && holds_entry(validator, key)
            {
                self.read_entry(context, id, key);
            }
        }
    }

    /// Shows the validator's proof to the observer, unless a client would refuse it as stale.
    pub(super) fn read_entry(&self, context: &mut Context, id: InstanceId, key: EntryKey) {
        let Some(Ok(proof)) = prove_entry(&self.validators[&id], key) else { return };
        let newest_position = self.client_heads[&id.log.center].head.header.get_position();
        let is_settled = matches!(proof.verdict.get_status(), EntryStatus::RootFinal | EntryStatus::Orphaned);
        let is_current = proof.root_record.head.header.get_position() >= newest_position
            && key.index >= context.observer.get_root_final_size(key.log);
        if is_settled || is_current {
            context.observer.observe_read(context.now, key, &proof);
        }
    }

    /// Returns what each running validator that holds the entry answers to a read.
    pub fn list_answers(&self, key: EntryKey) -> impl Iterator<Item = Result<EntryProof, Refusal>> {
        let holders = self.list_validators(key.log).filter(move |validator| holds_entry(validator, key));
        holders.filter_map(move |validator| prove_entry(validator, key))
    }

    /// Returns an honest validator that lacks the anchor of a closed log, although an honest one of its center holds it.
    pub fn find_validator_without_anchor(&self) -> Option<(InstanceId, LogId)> {
        let honest = self.validators.values().filter(|validator| !validator.is_faulty);
        let closed_logs = self
            .client_heads
            .values()
            .flat_map(|head| &head.state.chain.logs)
            .filter(|(_, state)| !state.status.is_active());
        closed_logs.map(|(&log, state)| state.get_checkpoint(log)).find_map(|anchor| {
            let readers = honest.clone().filter(|validator| validator.id.log.epoch >= anchor.log.epoch);
            let copies =
                readers.filter_map(|validator| Some((validator.id, validator.get_view()?.get_epoch(anchor.log)?)));
            let (holders, others): (Vec<_>, Vec<_>) =
                copies.partition(|(_, copy)| holds_checkpoint(&copy.active_branch.reader, &anchor));
            if holders.is_empty() { None } else { others.first().map(|(id, _)| (*id, anchor.log)) }
        })
    }

    /// Checks that every followed entry is still stored, unchanged on every honest validator that has its index, and
    /// readable wherever it is stored.
    pub fn audit_entries(&self, context: &mut Context) {
        for key in context.observer.list_entries() {
            let validators = self.list_validators(key.log);
            let is_replaced = |validator: &Validator| {
                validator.list_branches().iter().any(|branch| branch.get_size() > key.index)
                    && !holds_entry(validator, key)
            };
            let is_split = self.is_split(key.log);
            let holders: Vec<_> = validators.clone().filter(|validator| holds_entry(validator, key)).collect();
            // After a power cut the newest entries may be only in the write-ahead log until the next start.
            let are_all_running = validators.clone().all(Validator::is_running);
            if (holders.is_empty() && are_all_running)
                || (!is_split && validators.filter(|validator| !validator.is_faulty).any(is_replaced))
            {
                context.observer.observe_missing_entry(context.now, key);
            }
            holders.iter().for_each(|validator| self.read_entry(context, validator.id, key));
        }
        self.audit_subscribers(context);
        self.count_orphaned_entries(context);
        self.read_control_entries(context);
    }

    /// Shows the observer the control entries of each log, up to the newest anchor that an honest validator holds.
    fn read_control_entries(&self, context: &mut Context) {
        for log in self.validators.keys().map(|id| id.log).collect::<BTreeSet<_>>() {
            let validators = self.list_validators(log).filter(|validator| !validator.is_faulty);
            let needs_mirror =
                validators.clone().next().is_none() || validators.clone().any(|validator| validator.is_destroyed);
            let holder = context.observer.list_anchors(log).find_map(|anchor| {
                let views = self.validators.values().filter_map(Validator::get_view).filter(|_| needs_mirror);
                let copies = views.filter_map(|view| Some(view.copies.get(&log)?.active_branch.reader.clone()));
                let mut branches = validators.clone().flat_map(Validator::list_branches).chain(copies);
                Some((branches.find(|branch| holds_checkpoint(branch, anchor))?, anchor.size))
            });
            let Some((branch, anchored_size)) = holder else { continue };
            for (index, leaf) in branch.lock_log().get_tree().list_leaves(0) {
                if index < anchored_size && leaf.entry.is_control() {
                    context.observer.observe_control_entry(log, index, leaf);
                }
            }
        }
    }
}
