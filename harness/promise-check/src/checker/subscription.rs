//! Rules about one session's subscription.

use super::{Checker, Rule};
use crate::record::{Event, Head, Location, Record};
use crate::tree::hash_parts;
use orbital_protocol::LogId;
use std::collections::BTreeMap;

impl Checker<'_> {
    pub(super) fn check_subscription(&self, record: &Record) {
        let name = &record.name;
        let mut position = None;
        let mut root_final_ends = BTreeMap::new();
        let mut last_acknowledged = None;
        // The batches that no rewind has discarded.
        let mut batches = Vec::new();
        for timed in &record.events {
            match timed.event {
                Event::Start { center } => position = Some(Location { log: LogId { center, epoch: 0 }, index: 0 }),
                Event::Acknowledged { ref acknowledgement, .. } => {
                    last_acknowledged = last_acknowledged.max(Some(acknowledgement.get_location()));
                }
                Event::Batch { start, entry_count, digest, root_final_size } => {
                    self.check_next_location(name, position, start);
                    let end = Location { index: start.index + entry_count, ..start };
                    position = Some(end);
                    root_final_ends.insert(start.log, Location { index: root_final_size.min(end.index), ..start });
                    batches.push((start, end, Some(digest)));
                }
                Event::Unreadable { start, end_index } => {
                    self.check_next_location(name, position, start);
                    self.check_unreadable_range(Rule::SubscriptionHasNoGap, name, start, end_index);
                    let end = Location { index: end_index, ..start };
                    position = Some(end);
                    batches.push((start, end, None));
                }
                Event::Rewound(location) => {
                    let root_final_end = root_final_ends.get(&location.log).copied();
                    let is_allowed = self.run.faults.may_have_orphans(location.log)
                        && (root_final_end..=position).contains(&Some(location));
                    self.require(Rule::SubscriptionHasNoGap, is_allowed, || {
                        format!(
                            "{name}: rewound to {location:?} from {position:?}; root-final until {root_final_end:?}"
                        )
                    });
                    batches.retain(|(start, _, _)| *start < location);
                    // The digest does not cover a part of a batch.
                    if let Some(batch) = batches.last_mut()
                        && batch.1 > location
                    {
                        *batch = (batch.0, location, None);
                    }
                    position = Some(location);
                }
                _ => {}
            }
        }
        // A subscription may skip an undecided tail, but must return to whatever part the ruling keeps.
        for (&(_, end, _), &(start, _, _)) in batches.iter().zip(batches.iter().skip(1)) {
            let is_next = end == start || is_next_epoch(self.final_head, end, start);
            self.require(Rule::SubscriptionHasNoGap, is_next, || format!("{name}: nothing from {end:?} to {start:?}"));
        }
        for (start, end, digest) in batches {
            let Some(digest) = digest else { continue };
            let leaf_hashes = self.get_leaf_hashes(start, end.index - start.index);
            let is_equal = leaf_hashes.is_some_and(|hashes| hash_parts(hashes.iter().map(|hash| hash.0)) == digest);
            self.require(Rule::SubscriptionMatchesLog, is_equal, || format!("{name}: from {start:?} to {end:?}"));
            self.add_count("subscribed entries", end.index - start.index);
        }
        self.require(Rule::EverythingSettles, position > last_acknowledged, || {
            format!("{name}: the subscription ended at {position:?}, before {last_acknowledged:?}")
        });
    }

    fn check_next_location(&self, name: &str, position: Option<Location>, start: Location) {
        let is_next = position.is_some_and(|position| {
            position == start || self.heads.values().any(|head| is_next_epoch(head, position, start))
        });
        self.require(Rule::SubscriptionHasNoGap, is_next, || format!("{name}: {start:?} after {position:?}"));
    }

    /// Only the unprovable end of a closed log that was declared as withheld may be reported as unreadable.
    pub(super) fn check_unreadable_range(&self, rule: Rule, name: &str, start: Location, end_index: u64) {
        let is_closed_at_end =
            self.heads.values().any(|head| is_closed_at(head, Location { index: end_index, ..start }));
        self.require(rule, is_closed_at_end && self.is_under_withheld_anchor(start), || {
            format!("{name}: unreadable from {start:?} to index {end_index}")
        });
    }
}

fn is_closed_at(head: &Head, end: Location) -> bool {
    head.get_anchor(end.log).is_some_and(|(anchor, status)| anchor.size == end.index && !status.is_active())
}

/// Returns whether `position` is the end of a log that `head` has closed, and `start` is the first entry of the next one.
fn is_next_epoch(head: &Head, position: Location, start: Location) -> bool {
    is_closed_at(head, position)
        && start == Location { log: LogId { epoch: position.log.epoch + 1, ..position.log }, index: 0 }
}
