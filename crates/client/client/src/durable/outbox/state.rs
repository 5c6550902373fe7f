//! What an outbox knows about its entries, and the records that restore it.
//!
//! Every record sets a part of the state to a value. Replaying a commit twice, or any suffix of the write-ahead log that
//! holds a snapshot, therefore gives the same state.

use crate::StreamPrefix;
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{Checkpoint, Entry, Leaf, LogId, MissionTime};
use rangemap::RangeMap;
use std::collections::BTreeMap;
use std::ops::Range;

/// A lower bound on the position of a key's next submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct SequenceBound {
    pub log: LogId,
    pub sequence: u64,
}

/// The entries `numbers` may have been submitted, in order and at or after `start`. Each submission but the last is full.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attempt {
    pub start: SequenceBound,
    pub numbers: Range<u64>,
    /// The tag in the leaves of these submissions. 0 if a release that stored no tag has sent them: any stream then matches.
    pub stream_tag: u32,
    /// [`StreamPrefix::instance`] of these submissions. Without it, `stream_tag` alone decides.
    pub stream_instance: Option<u16>,
}

impl Attempt {
    /// Lists the tags that these submissions can have, or none if any is possible.
    pub(crate) fn list_stream_tags(&self) -> Vec<u32> {
        match (self.stream_tag, self.stream_instance) {
            (0, _) => Vec::new(),
            (tag, None) => vec![tag],
            (tag, Some(instance)) => vec![tag, StreamPrefix { tag, instance }.derive_next_tag()],
        }
    }
}

/// Locates entries with consecutive numbers: the certified `tree` holds them all, in order, from `first_index` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReceiptSpan {
    pub tree: Checkpoint,
    pub first_index: u64,
    /// How often the span has been a candidate for a merge.
    pub merge_level: u8,
    /// `None` in a span of format version 1, whose entries are released only by an anchor that extends `tree`.
    pub filter: Option<LeafFilter>,
}

/// Tells the leaves of a span from equal ones under the same key: those of another process, and later ones on another branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct LeafFilter {
    pub stream_tag: u32,
    /// The time in the span's last leaf.
    pub max_time: MissionTime,
}

impl LeafFilter {
    pub fn matches_leaf(&self, leaf: &Leaf) -> bool {
        leaf.stream_tag == self.stream_tag && leaf.time <= self.max_time
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Stage {
    /// The entry has no receipt.
    Pending,
    Acknowledged(ReceiptSpan),
    /// Pending behind later entries: its receipt, of `max_time` or earlier, is of a branch that cannot become root-final,
    /// or its outbox is late.
    Requeued {
        max_time: MissionTime,
    },
}

impl Stage {
    pub fn is_pending(&self) -> bool {
        !matches!(self, Self::Acknowledged(_))
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) enum Record {
    /// New entries, which are pending.
    Entries {
        first_number: u64,
        entries: Vec<Entry>,
    },
    /// `None` releases the entries.
    Stage {
        numbers: Range<u64>,
        stage: Option<Stage>,
    },
    /// Attempts without `stream_instance`. It is no longer written.
    TagOnlyAttempts(Vec<(SequenceBound, Range<u64>, u32)>),
    Metadata {
        key: u64,
        value: Option<Vec<u8>>,
    },
    /// Clears the state. The following records of the same commit restore it.
    Snapshot {
        next_number: u64,
    },
    Attempts(Vec<Attempt>),
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct OutboxState {
    pub next_number: u64,
    /// By entry number. A released entry has no stage.
    pub stages: RangeMap<u64, Stage>,
    /// What was in flight when the submitter last used each center, oldest first. That center may have logged it since.
    pub attempts: Vec<Attempt>,
    pub metadata: BTreeMap<u64, Vec<u8>>,
}

impl OutboxState {
    pub(super) fn apply_record(&mut self, record: &Record) {
        match record {
            Record::Entries { first_number, entries } => {
                let end_number = first_number + entries.len() as u64;
                self.stages.insert(*first_number..end_number, Stage::Pending);
                self.next_number = self.next_number.max(end_number);
            }
            Record::Stage { numbers, stage: Some(stage) } => self.stages.insert(numbers.clone(), *stage),
            Record::Stage { numbers, stage: None } => self.stages.remove(numbers.clone()),
            Record::TagOnlyAttempts(attempts) => {
                let create_attempt =
                    |(start, numbers, stream_tag)| Attempt { start, numbers, stream_tag, stream_instance: None };
                self.attempts = attempts.iter().cloned().map(create_attempt).collect();
            }
            Record::Attempts(attempts) => self.attempts.clone_from(attempts),
            Record::Metadata { key, value: Some(value) } => drop(self.metadata.insert(*key, value.clone())),
            Record::Metadata { key, value: None } => drop(self.metadata.remove(key)),
            Record::Snapshot { next_number } => *self = Self { next_number: *next_number, ..Self::default() },
        }
    }

    pub(super) fn create_snapshot(&self) -> Vec<Record> {
        let mut records =
            vec![Record::Snapshot { next_number: self.next_number }, Record::Attempts(self.attempts.clone())];
        for (numbers, stage) in self.stages.iter() {
            records.push(Record::Stage { numbers: numbers.clone(), stage: Some(*stage) });
        }
        for (key, value) in &self.metadata {
            records.push(Record::Metadata { key: *key, value: Some(value.clone()) });
        }
        records
    }

    /// Returns the oldest run of pending entries.
    pub fn find_pending(&self) -> Option<Range<u64>> {
        self.stages.iter().find(|(_, stage)| stage.is_pending()).map(|(numbers, _)| numbers.clone())
    }

    /// Lists the attempts that have a pending entry, oldest first.
    pub fn list_unsettled_attempts(&self) -> Vec<Attempt> {
        let has_pending_entry =
            |attempt: &&Attempt| self.stages.overlapping(&attempt.numbers).any(|(_, stage)| stage.is_pending());
        self.attempts.iter().filter(has_pending_entry).cloned().collect()
    }

    pub fn list_spans(&self) -> Vec<(Range<u64>, ReceiptSpan)> {
        let get_span = |(numbers, stage): (&Range<u64>, &Stage)| match stage {
            Stage::Pending | Stage::Requeued { .. } => None,
            Stage::Acknowledged(span) => Some((numbers.clone(), *span)),
        };
        self.stages.iter().filter_map(get_span).collect()
    }
}
