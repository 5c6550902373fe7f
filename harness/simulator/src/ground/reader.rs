//! Clients that read: each followed entry is read whenever its status can have changed, and once more at the end.

use super::Ground;
use super::validator::{InstanceId, Validator};
use crate::context::Context;
use orbital_finality::ReadError;
use orbital_fixtures::MemoryLog;
use orbital_protocol::*;
use orbital_scenario::EntryKey;
use std::collections::BTreeSet;

fn holds_entry(validator: &Validator, key: EntryKey) -> bool {
    validator.get_log().read_leaf(key.index).is_ok_and(|leaf| leaf.compute_hash() == key.leaf_hash)
}

pub(super) fn holds_checkpoint(validator: &Validator, checkpoint: &Checkpoint) -> bool {
    Checkpoint::read(validator.get_log(), checkpoint.log, checkpoint.size).is_ok_and(|local| local == *checkpoint)
}

impl Ground {
    pub(super) fn read_unsettled_entries(&self, context: &mut Context, id: InstanceId) {
        let validator = &self.validators[&id];
        let Some(prover) = validator.get_finality().map(|finality| finality.get_prover()) else { return };
        if let Some(evidence) = prover.get_knowledge().evidence.as_ref().filter(|_| !validator.is_faulty) {
            context.observe_evidence(&self.client_heads[&id.log.center].state.registry, evidence);
        }
        let anchored_size = prover.get_record().record.checkpoint.size;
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
        let Some(Ok(proof)) = self.prove_entry(&self.validators[&id], key.index) else { return };
        let newest_position = self.client_heads[&id.log.center].head.header.get_position();
        let is_settled = matches!(proof.verdict.get_status(), EntryStatus::RootFinal | EntryStatus::Orphaned);
        if is_settled || proof.root_record.head.header.get_position() >= newest_position {
            context.observer.observe_read(context.now, key, &proof);
        }
    }

    /// Returns what each running validator that holds the entry answers to a read.
    pub fn list_answers(&self, key: EntryKey) -> impl Iterator<Item = Result<EntryProof, ReadError>> {
        let holders = self.list_validators(key.log).filter(move |validator| holds_entry(validator, key));
        holders.filter_map(move |validator| self.prove_entry(validator, key.index))
    }

    fn prove_entry(&self, validator: &Validator, index: u64) -> Option<Result<EntryProof, ReadError>> {
        let prover = validator.get_finality()?.get_prover();
        let certificate = validator.get_receipt().cloned().map(CheckpointCertificate::Receipt);
        let winner = self.find_winning_log(validator, &prover.get_record().record.checkpoint);
        Some(prover.prove_entry(
            validator.get_log(),
            certificate.as_ref(),
            winner.map(|log| log as &dyn LogView),
            index,
        ))
    }

    /// Returns the anchored log that a validator on the losing branch fetches from a peer.
    fn find_winning_log(&self, validator: &Validator, anchor: &Checkpoint) -> Option<&MemoryLog> {
        if !self.forks.contains_key(&anchor.log) || holds_checkpoint(validator, anchor) {
            return None;
        }
        let mut peers =
            self.list_validators(anchor.log).filter(|peer| !(peer.is_faulty && self.options.fork.is_data_withheld));
        peers.find(|peer| peer.get_finality().is_some() && holds_checkpoint(peer, anchor)).map(Validator::get_log)
    }

    /// Checks that every followed entry is still stored, unchanged on every honest validator that has its index, and
    /// readable wherever it is stored.
    pub fn audit_entries(&self, context: &mut Context) {
        for key in context.observer.list_entries() {
            let validators = self.list_validators(key.log);
            let is_replaced =
                |validator: &Validator| validator.get_log().get_size() > key.index && !holds_entry(validator, key);
            let is_split = self.is_split(key.log);
            let holders: Vec<_> = validators.clone().filter(|validator| holds_entry(validator, key)).collect();
            // After a power cut the newest entries may be only in the write-ahead log until the next start.
            let are_all_running = validators.clone().all(|validator| validator.get_finality().is_some());
            if (holders.is_empty() && are_all_running)
                || (!is_split && validators.filter(|validator| !validator.is_faulty).any(is_replaced))
            {
                context.observer.observe_missing_entry(context.now, key);
            }
            holders.iter().for_each(|validator| self.read_entry(context, validator.id, key));
        }
        self.count_orphaned_entries(context);
        self.read_control_entries(context);
    }

    /// Shows the observer the control entries of each log, up to the newest anchor that an honest validator holds.
    fn read_control_entries(&self, context: &mut Context) {
        for log in self.validators.keys().map(|id| id.log).collect::<BTreeSet<_>>() {
            let validators = self.list_validators(log).filter(|validator| !validator.is_faulty);
            let holder = context.observer.list_anchors(log).find_map(|anchor| {
                Some((validators.clone().find(|validator| holds_checkpoint(validator, anchor))?, anchor.size))
            });
            let Some((validator, anchored_size)) = holder else { continue };
            for (index, leaf) in validator.get_log().get_tree().list_leaves(0) {
                if index < anchored_size && leaf.entry.is_control() {
                    context.observer.observe_control_entry(log, index, leaf);
                }
            }
        }
    }
}
