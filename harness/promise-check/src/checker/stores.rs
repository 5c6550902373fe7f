//! Rules about the validators' final logs.

use super::{Checker, Rule};
use crate::record::Event;
use crate::store::{Audit, AuditedLog};
use orbital_protocol::{Checkpoint, Entry, LogId, MissionTime, NodeId, ValidatorId};
use std::collections::{HashMap, HashSet};

const VALIDATOR_COUNT: u8 = 7;

impl Checker<'_> {
    /// Fills `stored`, and checks the order of each log and the origin of the recorders' submissions in it.
    pub(super) fn index_logs(&mut self) {
        let mut senders = HashMap::new();
        let mut recorded_clients = HashSet::new();
        for record in &self.run.records {
            let mut record_center = None;
            for timed in &record.events {
                match &timed.event {
                    Event::Start { center } => record_center = Some(*center),
                    Event::Send(request) => {
                        senders.insert(request.content, (record_center, request.client));
                        recorded_clients.insert((record_center, request.client));
                    }
                    _ => {}
                }
            }
        }
        for (&id, log) in &self.run.logs {
            let mut next_sequences = HashMap::new();
            let mut last_time = MissionTime(0);
            for submission in &log.submissions {
                let describe_submission = || format!("{id}: {submission:?}");
                let expected_sequence = next_sequences.insert(submission.client, submission.sequence + 1).unwrap_or(0);
                let is_in_order = submission.sequence == expected_sequence && submission.time >= last_time;
                self.require(Rule::LogOrder, is_in_order, describe_submission);
                last_time = submission.time;
                let sender = (Some(id.center), submission.client);
                if recorded_clients.contains(&sender) {
                    let was_sent = senders.get(&submission.content) == Some(&sender);
                    self.require(Rule::StoredWasSent, was_sent, describe_submission);
                    let is_first = !self.stored.contains_key(&submission.content);
                    self.require(Rule::StoredOnce, is_first, describe_submission);
                    self.stored.entry(submission.content).or_insert((id, submission));
                }
            }
            self.add_count("stored entries", log.tree.get_size());
        }
    }

    /// Every honest validator must hold each log up to the final anchor. Above it, only a forked log may differ.
    pub(super) fn check_stores(&self) {
        for (anchor, _) in self.final_head.anchors.iter().filter(|(anchor, _)| anchor.size > 0) {
            let fork = self.run.faults.get_fork(anchor.log);
            let validators = (1..=VALIDATOR_COUNT).map(ValidatorId);
            for validator in validators.filter(|number| fork.is_none_or(|fork| !fork.culprits.contains(number))) {
                self.check_copy(Rule::ReplicasAgree, anchor, None, validator);
            }
        }
    }

    /// The same holds for every validator of the two centers with the next numbers.
    pub(super) fn check_mirrors(&self) {
        let centers = &self.run.genesis.registry.centers;
        let pairs = [1, 2].into_iter().flat_map(|offset| centers.keys().zip(centers.keys().cycle().skip(offset)));
        for (center, mirroring_center) in
            pairs.filter(|(center, next)| center != next && self.run.genesis.registry.parameters.has_wan)
        {
            let anchors = self.final_head.anchors.iter().map(|(anchor, _)| anchor);
            for anchor in anchors.filter(|anchor| anchor.log.center == *center && anchor.size > 0) {
                for validator in (1..=VALIDATOR_COUNT).map(ValidatorId) {
                    self.check_copy(Rule::MirrorsAgree, anchor, Some(*mirroring_center), validator);
                }
            }
        }
    }

    fn check_copy(&self, rule: Rule, anchor: &Checkpoint, mirroring_center: Option<NodeId>, validator: ValidatorId) {
        let log = anchor.log;
        let mut copies = self.run.fingerprints.iter();
        let copy =
            copies.find(|copy| (copy.log, copy.mirroring_center, copy.validator) == (log, mirroring_center, validator));
        let is_equal = copy.is_some_and(|copy| {
            // Gateways may log entries between the times at which two validators are stopped.
            let is_comparable = !self.run.faults.has_forked(log) && self.compute_root(log, copy.complete.0).is_some();
            let (size, root) = if is_comparable { copy.complete } else { copy.anchored };
            size >= self.get_anchored_size(log) && self.compute_root(log, size) == Some(root)
        });
        self.require(rule, is_equal, || {
            format!("validator {validator} has {copy:?} of {log}; the final anchor has size {}", anchor.size)
        });
    }

    pub(super) fn check_audits(&self) {
        for (name, audit) in &self.run.audits {
            let is_equal = audit.logs.iter().chain(&audit.mirrored_logs).all(|audited| {
                let expected_root = self.compute_root(audited.log, audited.entry_count);
                let may_differ =
                    self.run.faults.has_forked(audited.log) && audited.entry_count > audited.root_final_count;
                may_differ || expected_root.is_none_or(|root| root == audited.root)
            });
            self.require(Rule::AuditAgrees, self.has_expected_verdict(audit) && is_equal, || {
                format!("{name}: {audit:?}")
            });
            if let Some(complete_until_ms) = audit.complete_until_ms {
                self.check_backup(name, audit, complete_until_ms);
            }
        }
    }

    /// An audit must pass, unless its center has anchored entries that nobody holds. It must then fail for that alone.
    fn has_expected_verdict(&self, audit: &Audit) -> bool {
        let (withheld_logs, other_logs): (Vec<&AuditedLog>, Vec<_>) = audit.logs.iter().partition(|audited| {
            let anchor_size = self.final_head.get_anchor_size(audited.log);
            self.run.faults.is_withheld(audited.log) && self.compute_root(audited.log, anchor_size).is_none()
        });
        audit.is_intact == withheld_logs.is_empty()
            && audit.omissions.is_empty()
            && withheld_logs.iter().all(|audited| {
                audited.ends_before_anchor() && audited.entry_count >= self.get_anchored_size(audited.log)
            })
            && other_logs.iter().all(|audited| audited.finding.is_none())
            && audit.mirrored_logs.iter().all(|audited| audited.finding.is_none() || audited.ends_before_anchor())
    }

    fn check_backup(&self, name: &str, audit: &Audit, complete_until_ms: u64) {
        let events = self.run.records.iter().flat_map(|record| &record.events);
        let mut checkpoints = events.filter_map(|timed| match &timed.event {
            Event::Acknowledged { acknowledgement, .. } if timed.time_us / 1000 < complete_until_ms => {
                Some(acknowledgement.checkpoint)
            }
            _ => None,
        });
        let omitted = checkpoints.find(|checkpoint| {
            audit.logs.iter().all(|audited| audited.log.center == checkpoint.log.center)
                && !audit
                    .logs
                    .iter()
                    .any(|audited| audited.log == checkpoint.log && audited.entry_count >= checkpoint.size)
        });
        self.require(Rule::BackupIsComplete, omitted.is_none(), || format!("{name} lacks {omitted:?}: {audit:?}"));
    }

    /// Returns the command, delivery, outcome and governance entries of all logs, orphaned ones included.
    pub(super) fn list_control_entries(&self) -> impl Iterator<Item = (LogId, u64, &Entry)> {
        let logs = self.run.logs.values();
        logs.flat_map(|log| log.control_entries.iter().map(|(index, entry)| (log.id, *index, entry)))
    }
}
