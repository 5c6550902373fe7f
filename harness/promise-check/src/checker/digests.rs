//! Rules about telemetry digests that the mission gate, the HTTP API and durable submitters log.

use super::{Checker, Observations, Rule};
use crate::record::{Event, Location, Record, WriteResult};
use orbital_protocol::{Hash, NodeId, PrincipalId};
use std::collections::{HashMap, HashSet};

pub(super) fn index_digests(run: &Observations) -> HashMap<Hash, Vec<Location>> {
    let mut locations = HashMap::<_, Vec<_>>::new();
    for log in run.logs.values() {
        for &(index, digest) in &log.packet_digests {
            locations.entry(digest).or_default().push(Location { log: log.id, index });
        }
    }
    locations
}

impl Checker<'_> {
    fn find_digest(&self, digest: &Hash) -> &[Location] {
        self.digest_locations.get(digest).map_or(&[], Vec::as_slice)
    }

    fn find_client(&self, Location { log, index }: Location) -> Option<PrincipalId> {
        let submissions = &self.run.logs.get(&log)?.submissions;
        submissions[..submissions.partition_point(|stored| stored.first_index <= index)]
            .last()
            .map(|stored| stored.client)
    }

    fn require_root_final(&self, rule: Rule, name: &str, time_us: u64, digest: &Hash) {
        let locations = self.find_digest(digest);
        // An anchor of another tree proves nothing about the stored entries below its size.
        let is_root_final = |location: &Location| self.proven_sizes.get(&location.log) > Some(&location.index);
        self.require(rule, locations.iter().any(is_root_final), || {
            format!("{name}: {digest} of {time_us} us is only at {locations:?}")
        });
    }

    pub(super) fn check_packets(&self, record: &Record, center: NodeId) {
        let name = &record.name;
        let mut forwarded_locations = record.events.iter().flat_map(|timed| match &timed.event {
            Event::PacketForwarded(digest) => self.find_digest(digest),
            _ => &[],
        });
        // A gate that has changed its center, or whose receipts were orphaned, logs digests again.
        let faults = &self.run.faults;
        let has_orphans =
            faults.list_logs_with_orphans().any(|log| log.center == center && faults.may_lose_entries(log));
        let is_withheld = faults.withheld_logs.iter().any(|withheld| withheld.log.center == center);
        let has_changed_center = forwarded_locations.any(|location| location.log.center != center);
        let mut sent_digests = HashSet::new();
        let mut previous = None;
        for timed in &record.events {
            match &timed.event {
                Event::PacketSent(digest) => drop(sent_digests.insert(digest)),
                Event::PacketForwarded(digest) => {
                    self.require(Rule::ForwardedWasSent, sent_digests.remove(digest), || format!("{name}: {digest}"));
                    let locations = self.find_digest(digest);
                    self.add_count(format!("forwarded packets, logged {} times", locations.len()), 1);
                    let is_once_per_log = locations.is_sorted_by(|first, second| first.log < second.log);
                    let may_repeat = has_orphans || ((has_changed_center || is_withheld) && is_once_per_log);
                    let is_next = locations.len() == 1 && locations.first() > previous;
                    self.require(Rule::ForwardedIsLogged, is_next || (may_repeat && !locations.is_empty()), || {
                        format!("{name}: {digest} of {} us is at {locations:?}, after {previous:?}", timed.time_us)
                    });
                    self.require_root_final(Rule::ForwardedIsRootFinal, name, timed.time_us, digest);
                    previous = locations.first();
                }
                Event::PacketSearch { digest, result } => {
                    let mut expected = self.find_digest(digest).iter().filter(|location| self.is_anchored(**location));
                    let is_found =
                        result.as_ref().is_ok_and(|matches| expected.any(|location| matches.contains(location)));
                    self.require(Rule::ForwardedIsFound, is_found, || format!("{name}: {digest}: {result:?}"));
                }
                _ => {}
            }
        }
    }

    pub(super) fn check_writes(&self, record: &Record) {
        let name = &record.name;
        for timed in &record.events {
            match &timed.event {
                Event::DurablyStored(digest) => {
                    self.require_root_final(Rule::DurableIsRootFinal, name, timed.time_us, digest)
                }
                Event::HttpWrite { digest, result } => {
                    let mut locations = self.find_digest(digest);
                    // `orbital relog` copies an orphaned entry to another log, under the key of its own operator.
                    let is_orphaned = |location: &&Location| {
                        self.run.faults.may_have_orphans(location.log) && !self.is_anchored(**location)
                    };
                    if let Some(orphan) = locations.iter().find(is_orphaned)
                        && matches!(locations, [first, second] if first.log != second.log && self.find_client(*first) != self.find_client(*second))
                    {
                        locations = std::slice::from_ref(orphan);
                    }
                    let (is_true, count_name) = match result {
                        WriteResult::Logged(location) => {
                            let is_lost = locations.is_empty() && self.may_be_lost(*location, timed.time_us);
                            (locations == [*location] || is_lost, "HTTP writes, logged")
                        }
                        WriteResult::Refused(_) => (locations.is_empty(), "HTTP writes, refused"),
                        WriteResult::Unknown(_) => (locations.len() <= 1, "HTTP writes, with an unknown result"),
                    };
                    self.add_count(count_name, 1);
                    self.require(Rule::HttpWriteIsLogged, is_true, || {
                        format!("{name}: {digest} is {result:?}, and at {locations:?}")
                    });
                }
                _ => {}
            }
        }
        self.require(Rule::EverythingSettles, record.is_finished(), || format!("{name} has not finished"));
    }
}
