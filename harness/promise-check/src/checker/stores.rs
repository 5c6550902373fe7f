//! Rules about the validators' final logs.

use super::{Checker, Rule};
use crate::record::Event;
use orbital_protocol::{Entry, LogId, MissionTime, ValidatorId};
use std::collections::{HashMap, HashSet};

const VALIDATOR_COUNT: u8 = 7;

impl Checker<'_> {
    /// Fills `stored`, and checks the order of each log and the origin of the recorders' submissions in it.
    pub(super) fn index_logs(&mut self) {
        let (mut senders, mut recorded_clients) = (HashMap::new(), HashSet::new());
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
            let (mut next_sequences, mut last_time) = (HashMap::new(), MissionTime(0));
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
        for (anchor, _) in &self.final_head.anchors {
            let (log, fork) = (anchor.log, self.run.faults.get_fork(anchor.log));
            let validators = (1..=VALIDATOR_COUNT).map(ValidatorId);
            for validator in validators.filter(|number| fork.is_none_or(|fork| !fork.culprits.contains(number))) {
                let copy = self.run.fingerprints.iter().find(|copy| (copy.log, copy.validator) == (log, validator));
                let is_equal = copy.is_some_and(|copy| {
                    // Gateways may log entries between the times at which two validators are stopped.
                    let is_comparable = fork.is_none() && self.compute_root(log, copy.complete.0).is_some();
                    let (size, root) = if is_comparable { copy.complete } else { copy.anchored };
                    size >= anchor.size && self.compute_root(log, size) == Some(root)
                });
                self.require(Rule::ReplicasAgree, is_equal, || {
                    format!("validator {validator} of {log} has {copy:?}; the final anchor has size {}", anchor.size)
                });
            }
        }
    }

    /// Returns the command, delivery, outcome and governance entries of all logs, orphaned ones included.
    pub(super) fn list_control_entries(&self) -> impl Iterator<Item = (LogId, u64, &Entry)> {
        let logs = self.run.logs.values();
        logs.flat_map(|log| log.control_entries.iter().map(|(index, entry)| (log.id, *index, entry)))
    }
}
