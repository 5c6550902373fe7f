//! Compares what clients were told with what validators hold. No I/O.

use crate::record::{AcknowledgedSubmission, LoggedSubmission, ReadRecord, ReadResult};
use orbital_protocol::PrincipalId;
use std::collections::HashMap;
use std::ops::Range;

/// The acknowledged submissions of one log.
pub(crate) struct ExpectedLog {
    /// In order of `first_index`.
    submissions: Vec<LoggedSubmission>,
    /// Indexes into `submissions`, by client and sequence number.
    indexes: HashMap<(PrincipalId, u64), usize>,
    /// For each client of the load, its submissions that ended without a result, and so may be in the log.
    unanswered_counts: HashMap<PrincipalId, usize>,
}

/// What one validator's log says about each expected submission.
pub(crate) struct ReplicaScan<'a> {
    expected: &'a ExpectedLog,
    findings: Vec<Finding>,
    covered_ranges: Vec<Range<u64>>,
    /// Entry counts of the load's stored submissions that no receipt names, by client.
    unacknowledged: HashMap<PrincipalId, Vec<u32>>,
    repeated_count: u64,
    /// The validator stopped serving its log, so it may hold the submissions that the scan has not reached.
    pub is_interrupted: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Finding {
    Absent,
    Held,
    Altered,
    Moved,
}

/// Counts entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct LogVerdict {
    pub lost_count: u64,
    /// In too few scans, and possibly in enough of the replicas whose scans were interrupted.
    pub unverified_count: u64,
    pub duplicate_count: u64,
    pub reordered_count: u64,
    /// The fewest replicas that hold any one acknowledged entry.
    pub min_replica_count: Option<usize>,
}

impl ExpectedLog {
    pub fn new(mut submissions: Vec<LoggedSubmission>, unanswered_counts: HashMap<PrincipalId, usize>) -> Self {
        submissions.sort_unstable_by_key(|submission| submission.first_index);
        let indexes = submissions
            .iter()
            .enumerate()
            .map(|(index, submission)| ((submission.client, submission.sequence), index))
            .collect();
        Self { submissions, indexes, unanswered_counts }
    }

    /// Returns the log indexes from the first acknowledged entry to the last.
    pub fn get_indexes(&self) -> Range<u64> {
        let end_index = self.submissions.iter().map(LoggedSubmission::get_end_index).max().unwrap_or(0);
        self.submissions.first().map_or(0, |first| first.first_index)..end_index
    }

    /// Returns the start of the first acknowledged submission after `index`.
    pub fn find_next_start(&self, index: u64) -> Option<u64> {
        self.submissions.get(self.count_starts_up_to(index)).map(|submission| submission.first_index)
    }

    fn count_starts_up_to(&self, index: u64) -> usize {
        self.submissions.partition_point(|submission| submission.first_index <= index)
    }

    pub fn start_scan(&self) -> ReplicaScan<'_> {
        ReplicaScan {
            expected: self,
            findings: vec![Finding::Absent; self.submissions.len()],
            covered_ranges: Vec::new(),
            unacknowledged: HashMap::new(),
            repeated_count: 0,
            is_interrupted: false,
        }
    }

    /// An entry is lost if a replica has something else at its index, or fewer than `required_replica_count` hold it.
    /// It is reordered if a replica has it at another index.
    pub fn evaluate_scans(&self, scans: &[ReplicaScan<'_>], required_replica_count: usize) -> LogVerdict {
        let mut verdict = LogVerdict {
            duplicate_count: scans.iter().map(ReplicaScan::count_duplicates).max().unwrap_or(0),
            ..Default::default()
        };
        for (index, submission) in self.submissions.iter().enumerate() {
            let replica_count = scans.iter().filter(|scan| scan.findings[index] == Finding::Held).count();
            let possible_count =
                scans.iter().filter(|scan| scan.is_interrupted || scan.findings[index] == Finding::Held).count();
            let is_contradicted = |scan: &ReplicaScan<'_>| {
                scan.findings[index] != Finding::Held && scan.covers_index(submission.first_index)
            };
            if scans.iter().any(|scan| scan.findings[index] == Finding::Moved) {
                verdict.reordered_count += u64::from(submission.entry_count);
            } else if possible_count < required_replica_count || scans.iter().any(is_contradicted) {
                verdict.lost_count += u64::from(submission.entry_count);
            } else if replica_count < required_replica_count {
                verdict.unverified_count += u64::from(submission.entry_count);
            }
            verdict.min_replica_count =
                Some(verdict.min_replica_count.map_or(replica_count, |count| count.min(replica_count)));
        }
        verdict
    }

    /// Returns whether a read of an index at or below an acknowledged one contradicts the receipts.
    pub fn is_wrong_read(&self, read: &ReadRecord) -> bool {
        let index = read.location.index;
        let submission = self.submissions[..self.count_starts_up_to(index)]
            .last()
            .filter(|submission| index < submission.get_end_index());
        match (read.result, submission) {
            (ReadResult::NotFound, _) => true,
            (ReadResult::Found { client, sequence, position, .. }, Some(expected)) => {
                (client, sequence, u64::from(position))
                    != (expected.client, expected.sequence, index - expected.first_index)
            }
            (ReadResult::Found { .. }, None) | (ReadResult::Failed, _) => false,
        }
    }
}

impl ReplicaScan<'_> {
    /// Takes the replica's submissions in log order. Unreadable parts are left out.
    pub fn add_submission(&mut self, stored: &LoggedSubmission) {
        match self.covered_ranges.last_mut() {
            Some(range) if range.end == stored.first_index => range.end = stored.get_end_index(),
            _ => self.covered_ranges.push(stored.first_index..stored.get_end_index()),
        }
        let Some(&index) = self.expected.indexes.get(&(stored.client, stored.sequence)) else {
            if self.expected.unanswered_counts.contains_key(&stored.client) {
                self.unacknowledged.entry(stored.client).or_default().push(stored.entry_count);
            }
            return;
        };
        let expected = &self.expected.submissions[index];
        let finding = &mut self.findings[index];
        if *finding != Finding::Absent {
            self.repeated_count += u64::from(stored.entry_count);
        }
        if stored == expected {
            *finding = Finding::Held;
        } else if *finding == Finding::Absent {
            *finding = if stored.first_index == expected.first_index { Finding::Altered } else { Finding::Moved };
        }
    }

    pub fn count_covered_entries(&self) -> u64 {
        self.covered_ranges.iter().map(|range| range.end - range.start).sum()
    }

    fn covers_index(&self, index: u64) -> bool {
        self.covered_ranges
            .get(self.covered_ranges.partition_point(|range| range.end <= index))
            .is_some_and(|range| range.contains(&index))
    }

    /// A submission is duplicated if its sequence number is logged twice, or if it was signed again under another
    /// one, which leaves a client with more logged submissions than it made calls.
    fn count_duplicates(&self) -> u64 {
        let surplus = self
            .unacknowledged
            .iter()
            .flat_map(|(client, entry_counts)| entry_counts.iter().skip(self.expected.unanswered_counts[client]));
        self.repeated_count + surplus.map(|&entry_count| u64::from(entry_count)).sum::<u64>()
    }
}

/// Counts the entries of one client whose receipts place them before, or on top of, those of an earlier call.
pub(crate) fn count_inverted_entries(acknowledged: &[AcknowledgedSubmission]) -> u64 {
    let mut calls: Vec<_> = acknowledged.iter().collect();
    calls.sort_by_key(|call| call.call_id);
    let is_inverted = |pair: &&[&AcknowledgedSubmission]| {
        pair[0].call_id.caller_index == pair[1].call_id.caller_index
            && (pair[1].log, pair[1].submission.first_index) < (pair[0].log, pair[0].submission.get_end_index())
    };
    calls.windows(2).filter(is_inverted).map(|pair| u64::from(pair[1].submission.entry_count)).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_client::EntryLocation;
    use orbital_protocol::{LogId, MissionTime, NodeId};

    const CLIENT: PrincipalId = PrincipalId(4);
    const LOG: LogId = LogId { center: NodeId::FIRST_CENTER, epoch: 0 };

    /// Submissions of 10 entries with the given sequence numbers, back to back.
    fn create_log(sequences: &[u64]) -> Vec<LoggedSubmission> {
        let create_submission = |(&sequence, index): (&u64, u64)| LoggedSubmission {
            client: CLIENT,
            sequence,
            first_index: index * 10,
            entry_count: 10,
            time: MissionTime::ZERO,
            entries_checksum: sequence as u32,
        };
        sequences.iter().zip(0..).map(create_submission).collect()
    }

    /// Judges `intact_count` correct replicas and `others` against receipts for the sequence numbers 0 to 2.
    fn evaluate_replicas(intact_count: usize, others: &[Vec<LoggedSubmission>], unanswered_count: usize) -> [u64; 3] {
        let expected = ExpectedLog::new(create_log(&[0, 1, 2]), HashMap::from([(CLIENT, unanswered_count)]));
        let scan_replica = |replica: &Vec<LoggedSubmission>| {
            let mut scan = expected.start_scan();
            replica.iter().for_each(|stored| scan.add_submission(stored));
            scan
        };
        let scans: Vec<_> = vec![create_log(&[0, 1, 2]); intact_count].iter().chain(others).map(scan_replica).collect();
        let verdict = expected.evaluate_scans(&scans, 3);
        [verdict.lost_count, verdict.duplicate_count, verdict.reordered_count]
    }

    #[test]
    fn accept_lagging_and_partly_unreadable_replicas() {
        let mut with_gap = create_log(&[0, 1, 2]);
        with_gap.remove(1);
        assert_eq!(evaluate_replicas(3, &[create_log(&[0]), Vec::new(), with_gap], 0), [0, 0, 0]);
    }

    #[test]
    fn detect_entry_on_too_few_replicas() {
        assert_eq!(evaluate_replicas(2, &vec![create_log(&[0, 1]); 5], 0), [10, 0, 0]);
    }

    #[test]
    fn count_entries_of_interrupted_scans_as_unverified() {
        let expected = ExpectedLog::new(create_log(&[0, 1, 2]), HashMap::new());
        let evaluate_partial_scans = |interrupted_count| {
            let scan_first_submission = |replica_index| {
                let mut scan = expected.start_scan();
                scan.add_submission(&create_log(&[0])[0]);
                scan.is_interrupted = replica_index < interrupted_count;
                scan
            };
            let verdict = expected.evaluate_scans(&Vec::from_iter((0..7).map(scan_first_submission)), 3);
            [verdict.lost_count, verdict.unverified_count]
        };
        assert_eq!([7, 3, 2].map(evaluate_partial_scans), [[0, 20], [0, 20], [20, 0]]);
    }

    #[test]
    fn detect_altered_or_replaced_entry_on_one_replica() {
        let alterations: [fn(&mut LoggedSubmission); 3] = [
            |stored| stored.entries_checksum ^= 1,
            |stored| stored.time = MissionTime(1),
            |stored| stored.client = PrincipalId(9),
        ];
        for alter_submission in alterations {
            let mut replica = create_log(&[0, 1, 2]);
            alter_submission(&mut replica[1]);
            assert_eq!(evaluate_replicas(6, &[replica], 0), [10, 0, 0]);
        }
    }

    #[test]
    fn detect_reordered_entries_on_one_replica() {
        assert_eq!(evaluate_replicas(6, &[create_log(&[0, 2, 1])], 0), [0, 0, 20]);
    }

    #[test]
    fn detect_repeated_sequence_number() {
        assert_eq!(evaluate_replicas(6, &[create_log(&[0, 1, 2, 1])], 0), [0, 10, 0]);
    }

    #[test]
    fn detect_more_logged_submissions_than_calls() {
        assert_eq!(evaluate_replicas(6, &[create_log(&[0, 1, 2, 3])], 1), [0, 0, 0]);
        assert_eq!(evaluate_replicas(6, &[create_log(&[0, 1, 2, 3])], 0), [0, 10, 0]);
    }

    #[test]
    fn detect_receipts_that_invert_the_call_order() {
        let count_inversions = |call_indexes: [u64; 3]| {
            let acknowledge = |(submission, call_index)| AcknowledgedSubmission {
                log: LOG,
                submission,
                call_id: crate::record::CallId { caller_index: 0, call_index },
                wait: Default::default(),
            };
            count_inverted_entries(
                &create_log(&[0, 1, 2]).into_iter().zip(call_indexes).map(acknowledge).collect::<Vec<_>>(),
            )
        };
        assert_eq!([count_inversions([1, 2, 5]), count_inversions([1, 5, 2])], [0, 10]);
    }

    #[test]
    fn detect_read_that_contradicts_a_receipt() {
        let expected = ExpectedLog::new(create_log(&[0, 1, 2]), HashMap::new());
        let is_wrong = |result| {
            expected.is_wrong_read(&ReadRecord {
                location: EntryLocation { log: LOG, index: 13 },
                wait: Default::default(),
                result,
            })
        };
        let create_found =
            |sequence, position| ReadResult::Found { client: CLIENT, sequence, position, is_root_final: false };
        let results =
            [create_found(1, 3), ReadResult::Failed, create_found(2, 3), create_found(1, 4), ReadResult::NotFound];
        assert_eq!(results.map(is_wrong), [false, false, true, true, true]);
    }
}
