//! The part of an append that depends only on the submissions, their time and their index: encoding and hashing.

use super::format::GROUP_LEAF_COUNT;
use borsh::BorshSerialize;
use orbital_merkle::{Hash, HashedRange};
use orbital_protocol::{
    Leaf, LogId, MissionTime, PrincipalId, SignedSubmission, Submission, SubmissionStream, codec::get_encoded_size,
};
use std::borrow::Borrow;

const SIGNATURE_BYTES: usize = 64;
/// The index, the time and the signature.
const RECORD_FIELD_BYTES: usize = 8 + 8 + SIGNATURE_BYTES;

/// A batch for [`crate::EntryLog::append_prepared`]. Any thread can create it before the batch commits.
pub struct PreparedBatch(pub(super) Vec<PreparedRecord>);

pub(super) struct PreparedRecord {
    pub first_index: u64,
    pub time: MissionTime,
    pub log: LogId,
    pub client: PrincipalId,
    pub sequence: u64,
    pub stream: SubmissionStream,
    pub entry_count: usize,
    pub submission_bytes: usize,
    /// The encoded record, without its length and checksum.
    pub bytes: Vec<u8>,
    pub control_leaves: Vec<(u64, Leaf)>,
    /// The leaves, split at the end of each group.
    pub ranges: Vec<HashedRange>,
}

impl PreparedBatch {
    /// `S` must encode like the submission that it borrows. It can do so from a cache.
    pub fn new<S: Borrow<SignedSubmission> + BorshSerialize>(
        mut first_index: u64,
        time: MissionTime,
        submissions: &[S],
    ) -> Self {
        let mut records = Vec::with_capacity(submissions.len());
        for signed in submissions {
            let record = PreparedRecord::new(first_index, time, signed);
            first_index += record.entry_count as u64;
            records.push(record);
        }
        Self(records)
    }
}

impl PreparedRecord {
    pub fn new(first_index: u64, time: MissionTime, signed: &(impl Borrow<SignedSubmission> + BorshSerialize)) -> Self {
        let submission @ &Submission { log, client, sequence, stream, ref entries } = &signed.borrow().submission;
        let submission_bytes = get_encoded_size(signed) - SIGNATURE_BYTES;
        let mut bytes = Vec::with_capacity(submission_bytes + RECORD_FIELD_BYTES);
        (first_index, time, signed).serialize(&mut bytes).expect("writing to a Vec cannot fail");
        let control_positions = entries.iter().zip(0..=u16::MAX).filter(|(entry, _)| entry.is_control());
        let create_leaf =
            |(_, position)| Some((first_index + u64::from(position), submission.create_leaf(time, position)?));
        let control_leaves = control_positions.filter_map(create_leaf).collect();
        let leaf_hashes: Vec<Hash> = submission.hash_leaves(time).collect();
        let mut remaining = &leaf_hashes[..];
        let mut index = first_index;
        let mut ranges = Vec::new();
        while !remaining.is_empty() {
            let leaf_count = remaining.len().min((GROUP_LEAF_COUNT - index % GROUP_LEAF_COUNT) as usize);
            ranges.push(HashedRange::new(index, &remaining[..leaf_count]));
            remaining = &remaining[leaf_count..];
            index += leaf_count as u64;
        }
        let entry_count = entries.len();
        Self {
            first_index,
            time,
            log,
            client,
            sequence,
            stream,
            entry_count,
            submission_bytes,
            bytes,
            control_leaves,
            ranges,
        }
    }
}
