//! Keeps apart the submissions of processes that share a key.
//!
//! Such processes compete for sequence numbers. Each draws a random *stream* identifier, which its submissions carry.
//! A submission that is signed while its predecessor has no result *continues* the stream, and is valid only directly
//! after a submission of that stream. So if one loses its sequence number, none of its successors can overtake it. Each
//! leaf holds a part of the identifier, so a proof also shows which process logged it.

use crate::derive::*;
use borsh::io;

const SEQUENCE_BITS: u32 = 40;
/// The largest sequence number of one client in one epoch. A leaf has the stream's tag in the remaining bits.
pub const MAX_SEQUENCE: u64 = (1 << SEQUENCE_BITS) - 1;

const STREAM_FLAG: u64 = 1 << 63;
const CONTINUATION_FLAG: u64 = 1 << 62;

/// The default, with `id` 0, is that of a submission that names no stream.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct SubmissionStream {
    pub id: u64,
    pub is_continuation: bool,
}

impl SubmissionStream {
    /// Returns the 24 bits of `id` that the leaves hold.
    pub fn get_tag(self) -> u32 {
        (self.id >> SEQUENCE_BITS) as u32
    }

    /// Returns the stream with the low 24 bits of `tag` as its tag, and the other bits of `id`.
    pub fn replace_tag(self, tag: u32) -> Self {
        Self { id: join_sequence_and_tag(self.id & MAX_SEQUENCE, tag), ..self }
    }

    /// Returns whether the submission is valid after one with stream `predecessor`.
    pub fn can_follow(self, predecessor: Self) -> bool {
        !self.is_continuation || self.id == predecessor.id
    }
}

/// A sequence number with a stream. Without a stream it is encoded as a plain `u64`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct StreamPosition {
    pub sequence: u64,
    pub stream: SubmissionStream,
}

impl BorshSerialize for StreamPosition {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.stream.id == 0 {
            return BorshSerialize::serialize(&self.sequence, writer);
        }
        let continuation_flag = if self.stream.is_continuation { CONTINUATION_FLAG } else { 0 };
        BorshSerialize::serialize(&(self.sequence | STREAM_FLAG | continuation_flag, self.stream.id), writer)
    }
}

impl BorshDeserialize for StreamPosition {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let word = u64::deserialize_reader(reader)?;
        if word & STREAM_FLAG == 0 {
            return Ok(Self { sequence: word, stream: SubmissionStream::default() });
        }
        let id = std::num::NonZeroU64::deserialize_reader(reader)?.get();
        let stream = SubmissionStream { id, is_continuation: word & CONTINUATION_FLAG != 0 };
        Ok(Self { sequence: word & !(STREAM_FLAG | CONTINUATION_FLAG), stream })
    }
}

/// Returns the word that holds both values in a leaf.
pub(crate) fn join_sequence_and_tag(sequence: u64, stream_tag: u32) -> u64 {
    sequence | u64::from(stream_tag) << SEQUENCE_BITS
}

/// Returns the sequence number and the stream's tag.
pub(crate) fn split_sequence_and_tag(word: u64) -> (u64, u32) {
    (word & MAX_SEQUENCE, (word >> SEQUENCE_BITS) as u32)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn encode_known_answers() {
        let cases = [
            (0, false, "0700000000000000"),
            (9, false, "07000000000000800900000000000000"),
            (9, true, "07000000000000c00900000000000000"),
        ];
        for (id, is_continuation, expected) in cases {
            let position = StreamPosition { sequence: 7, stream: SubmissionStream { id, is_continuation } };
            assert_eq!(hex::encode(codec::encode(&position)), expected);
            assert_eq!(codec::decode::<StreamPosition>(&hex::decode(expected).unwrap()).unwrap(), position);
        }
    }

    #[test]
    fn reject_second_encoding_of_absent_stream() {
        assert!(codec::decode::<StreamPosition>(&codec::encode(&(7 | STREAM_FLAG, 0_u64))).is_err());
    }
}
