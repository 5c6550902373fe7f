//! Tells copies of orphaned entries from entries that are logged for the first time, by the markers before them.
//!
//! A copy follows entries that were created after it, so only the copies of one run have an order among each other.

use orbital_protocol::{Entry, Leaf, MissionTime, PrincipalId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The first entry of each submission in which an outbox logs entries again, or late. Since both are in one submission, no crash,
/// fork or start of a period separates a copy from its marker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutboxMarker {
    /// The first copy's number in its outbox.
    pub first_number: u64,
    /// No original was logged after this time.
    pub max_time_ms: MissionTime,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "kebab-case")]
enum Marker {
    /// Of `orbital relog`. It covers the next `entry_count` entries of its stream.
    EntriesRelogged {
        entry_count: u64,
    },
    /// A restarted outbox continues with a new stream.
    OutboxRecovered {},
    OutboxCopies(OutboxMarker),
}

impl OutboxMarker {
    pub fn create_entry(self) -> Entry {
        let bytes = serde_json::to_vec(&Marker::OutboxCopies(self)).expect("a marker has a JSON form");
        Entry::OperatorAction { bytes }
    }
}

/// The newest run of an outbox's copies.
#[derive(Clone, Copy)]
struct OutboxRun {
    number: u32,
    /// Tells two outboxes of one client apart.
    stream_tag: u32,
    /// That of the newest marked submission.
    sequence: u64,
    next_entry_number: u64,
    max_time: MissionTime,
}

/// The copies after a marker of `relog`. A gate with the same key can log other entries between them.
#[derive(Clone, Copy)]
struct RelogRun {
    number: u32,
    stream_tag: u32,
    remaining_count: u64,
}

#[derive(Default)]
struct ClientRuns {
    run_count: u32,
    relog_run: Option<RelogRun>,
    outbox_run: Option<OutboxRun>,
}

impl ClientRuns {
    fn start_run(&mut self) -> u32 {
        self.run_count = self.run_count.saturating_add(1);
        self.run_count
    }
}

/// Follows the consecutive leaves of one log.
#[derive(Default)]
pub(crate) struct CopyRuns(BTreeMap<PrincipalId, ClientRuns>);

impl CopyRuns {
    /// Returns the run of `leaf`, which is 0 unless it is a copy, and an upper bound on the time of its first logging.
    pub fn add_leaf(&mut self, leaf: &Leaf) -> (u32, MissionTime) {
        let runs = self.0.entry(leaf.client).or_default();
        if let Some(run) = runs.outbox_run.as_mut().filter(|run| run.sequence == leaf.sequence) {
            run.next_entry_number = run.next_entry_number.saturating_add(1);
            return (run.number, leaf.time.min(run.max_time));
        }
        match leaf.entry.get_text().and_then(|text| serde_json::from_str(text).ok()) {
            Some(Marker::EntriesRelogged { entry_count }) => {
                let (number, stream_tag) = (runs.start_run(), leaf.stream_tag);
                runs.relog_run = Some(RelogRun { number, stream_tag, remaining_count: entry_count });
            }
            Some(Marker::OutboxRecovered {}) => {
                runs.relog_run.iter_mut().for_each(|run| run.stream_tag = leaf.stream_tag)
            }
            Some(Marker::OutboxCopies(OutboxMarker { first_number, max_time_ms })) => {
                let continued_run = runs
                    .outbox_run
                    .filter(|run| run.stream_tag == leaf.stream_tag && run.next_entry_number <= first_number);
                runs.outbox_run = Some(OutboxRun {
                    number: continued_run.map_or_else(|| runs.start_run(), |run| run.number),
                    stream_tag: leaf.stream_tag,
                    sequence: leaf.sequence,
                    next_entry_number: first_number,
                    max_time: max_time_ms,
                });
            }
            None => {
                let is_copy = |run: &&mut RelogRun| run.stream_tag == leaf.stream_tag && run.remaining_count > 0;
                if let Some(run) = runs.relog_run.as_mut().filter(is_copy) {
                    run.remaining_count -= 1;
                    return (run.number, leaf.time);
                }
            }
        }
        (0, leaf.time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_protocol::{Hash, NodeId};

    #[test]
    fn continue_a_run_only_while_the_numbers_increase() {
        let mut runs = CopyRuns::default();
        let digest = Entry::Telemetry { satellite: NodeId(1), digest: Hash::default() };
        let mut sequence = 0;
        // Returns the run and the time of the submission's last leaf.
        let mut add_submission = |client, marker: Option<Entry>| {
            sequence += 1;
            let entries = marker.into_iter().chain([digest.clone(), digest.clone()]);
            let results = entries.zip(0..).map(|(entry, position)| {
                let (time, client) = (MissionTime(900), PrincipalId(client));
                runs.add_leaf(&Leaf { time, client, sequence, stream_tag: 1, stream_id: None, position, entry })
            });
            results.fold(None, |_, (run, time)| Some((run, time.0))).unwrap()
        };
        let create_marker =
            |first_number| Some(OutboxMarker { first_number, max_time_ms: MissionTime(5) }.create_entry());
        assert_eq!(add_submission(1, None), (0, 900));
        assert_eq!(add_submission(1, create_marker(10)), (1, 5));
        assert_eq!(add_submission(1, None), (0, 900));
        assert_eq!(add_submission(1, create_marker(12)), (1, 5));
        assert_eq!(add_submission(1, create_marker(13)), (2, 5));
        let bytes = br#"{"event":"entries-relogged","entry_count":4}"#.into();
        assert_eq!(add_submission(2, Some(Entry::OperatorAction { bytes })), (1, 900));
        assert_eq!([2, 1].map(|client| add_submission(client, None)), [(1, 900), (0, 900)]);
        assert_eq!(add_submission(2, None), (0, 900), "the marker names only 4 copies");
    }

    #[test]
    fn count_no_entry_of_another_stream_as_a_copy_of_relog() {
        let create_action = |text: &str| Entry::OperatorAction { bytes: text.into() };
        let digest = Entry::Telemetry { satellite: NodeId(1), digest: Hash::default() };
        let entries = [
            (1, create_action(r#"{"event":"entries-relogged","entry_count":2}"#)),
            (1, digest.clone()),
            (2, digest.clone()),
            (3, create_action(r#"{"event":"outbox-recovered"}"#)),
            (3, digest.clone()),
            (3, digest),
        ];
        let mut runs = CopyRuns::default();
        let results = entries.into_iter().zip(0..).map(|((stream_tag, entry), sequence)| {
            let (time, client) = (MissionTime(900), PrincipalId(1));
            runs.add_leaf(&Leaf { time, client, sequence, stream_tag, stream_id: None, position: 0, entry }).0
        });
        assert_eq!(Vec::from_iter(results), [0, 1, 0, 0, 1, 0]);
    }
}
