//! Reads the commits of format version 1, which name no stream tag.

use super::state::{Attempt, ReceiptSpan, Record, SequenceBound, Stage};
use borsh::BorshDeserialize;
use orbital_protocol::{Checkpoint, Entry, codec};
use std::ops::Range;

#[derive(BorshDeserialize)]
enum RecordV1 {
    Entries { first_number: u64, entries: Vec<Entry> },
    Stage { numbers: Range<u64>, stage: Option<StageV1> },
    Attempt(Option<(SequenceBound, Range<u64>)>),
    Metadata { key: u64, value: Option<Vec<u8>> },
    Snapshot { next_number: u64 },
}

#[derive(BorshDeserialize)]
enum StageV1 {
    Pending,
    Acknowledged { tree: Checkpoint, first_index: u64, merge_level: u8 },
}

pub(super) fn decode_records(bytes: &[u8]) -> Result<Vec<Record>, codec::DecodeError> {
    Ok(codec::decode::<Vec<RecordV1>>(bytes)?.into_iter().map(convert_record).collect())
}

fn convert_record(record: RecordV1) -> Record {
    match record {
        RecordV1::Entries { first_number, entries } => Record::Entries { first_number, entries },
        RecordV1::Stage { numbers, stage } => Record::Stage { numbers, stage: stage.map(convert_stage) },
        RecordV1::Attempt(attempt) => Record::Attempts(Vec::from_iter(attempt.map(|(start, numbers)| Attempt {
            start,
            numbers,
            stream_tag: 0,
            stream_instance: None,
        }))),
        RecordV1::Metadata { key, value } => Record::Metadata { key, value },
        RecordV1::Snapshot { next_number } => Record::Snapshot { next_number },
    }
}

fn convert_stage(stage: StageV1) -> Stage {
    match stage {
        StageV1::Pending => Stage::Pending,
        StageV1::Acknowledged { tree, first_index, merge_level } => {
            Stage::Acknowledged(ReceiptSpan { tree, first_index, merge_level, filter: None })
        }
    }
}
