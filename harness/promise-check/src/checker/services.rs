//! Rules about the search and the event stream of the HTTP API.

use super::{Checker, Rule};
use crate::record::{Event, Location, Record, Search, WriteResult};
use orbital_protocol::{Entry, NodeId};

impl Checker<'_> {
    pub(super) fn check_services(&self, record: &Record) {
        for timed in &record.events {
            match &timed.event {
                Event::Start { center } => {
                    self.check_packets(record, *center);
                    self.check_event_stream(record, *center);
                }
                Event::Search(search) => self.check_search(&record.name, search),
                _ => {}
            }
        }
    }

    /// The digest is unique, so the acknowledged location is the only possible match.
    fn check_search(&self, name: &str, search: &Search) {
        let describe_search = || format!("{name}: {search:?}");
        let Ok(page) = &search.result else {
            self.require(Rule::SearchIsComplete, !search.is_last, describe_search);
            return self.add_count("searches, no answer", 1);
        };
        let is_found = page.matches == [search.location];
        self.require(Rule::SearchIsSound, is_found || page.matches.is_empty(), describe_search);
        let is_winner =
            self.is_anchored(search.location) && self.get_leaf_hashes(search.location, 1) == Some(&[search.leaf_hash]);
        if is_winner && (page.is_complete || search.is_last) {
            self.require(Rule::SearchIsComplete, is_found, describe_search);
        }
        self.add_count(if page.is_complete { "searches, complete" } else { "searches, incomplete" }, 1);
    }

    /// After its rewinds, the stream holds the center's command entries in order, up to the recorder's last one.
    fn check_event_stream(&self, record: &Record, center: NodeId) {
        let mut streamed = Vec::new();
        let mut is_http_used = false;
        let mut last_acknowledged = None;
        for timed in &record.events {
            match &timed.event {
                Event::Read(read) => is_http_used |= read.is_http,
                Event::Acknowledged { acknowledgement, .. } => {
                    last_acknowledged = last_acknowledged.max(Some(acknowledgement.get_location()))
                }
                Event::HttpWrite { result: WriteResult::Logged(location), .. } => last_acknowledged = Some(*location),
                Event::Streamed(location) => streamed.push(*location),
                Event::StreamUnreadable { start, end_index } => {
                    self.check_unreadable_range(Rule::EventStreamMatchesLog, &record.name, *start, *end_index)
                }
                Event::StreamRewound(first) => {
                    streamed.retain(|location| location.log != first.log || location < first)
                }
                _ => {}
            }
        }
        if !is_http_used {
            return;
        }
        let commands = self
            .list_control_entries()
            .filter(|(log, _, entry)| log.center == center && matches!(entry, Entry::Command(_)));
        let locations = commands.map(|(log, index, _)| Location { log, index });
        let mut expected =
            locations.filter(|location| self.is_anchored(*location) || !self.final_head.has_ruled(*location));
        let mismatch = streamed
            .iter()
            .map(|location| (Some(*location), expected.next()))
            .find(|(actual, expected)| actual != expected);
        let omitted = expected.next().filter(|location| Some(*location) <= last_acknowledged);
        self.require(Rule::EventStreamMatchesLog, mismatch.is_none() && omitted.is_none(), || {
            format!("{}: first mismatch (actual, expected): {mismatch:?}; next expected: {omitted:?}", record.name)
        });
        self.add_count("streamed commands", streamed.len() as u64);
    }
}
