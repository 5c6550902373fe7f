//! Keeps apart the submissions of processes that share a key.
//!
//! Such processes compete for sequence numbers. Each draws a random *stream* identifier, which its submissions carry.
//! A submission that is signed while its predecessor has no result *continues* the stream, and is valid only directly
//! after a submission of that stream. So if one loses its sequence number, none of its successors can overtake it. Each
//! leaf holds the identifier, or in format 3 its 24-bit *tag*, so a proof also shows which process logged it.

use crate::{derive::*, *};
use borsh::io;

const SEQUENCE_BITS: u32 = 40;
/// The largest sequence number of one client in one epoch. A leaf has the stream's tag in the remaining bits.
pub const MAX_SEQUENCE: u64 = (1 << SEQUENCE_BITS) - 1;

const STREAM_FLAG: u64 = 1 << 63;
const CONTINUATION_FLAG: u64 = 1 << 62;
const ID_IN_LEAVES_FLAG: u64 = 1 << 61;
/// In the `position` of an encoded [`LeafHeader`]: the stream identifier follows.
const STREAM_ID_FLAG: u16 = 1 << 15;

/// The default, with `id` 0, is that of a submission that names no stream.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct SubmissionStream {
    pub id: u64,
    pub is_continuation: bool,
    /// Whether the leaves hold all of `id`, which needs [`FleetFormat::V4`].
    pub has_id_in_leaves: bool,
}

impl SubmissionStream {
    /// Returns a stream's first submission in a fleet with `format`. `id` 0 names no stream.
    pub fn new(id: u64, format: FleetFormat) -> Self {
        Self { id, is_continuation: false, has_id_in_leaves: id != 0 && format >= FleetFormat::V4 }
    }

    /// Returns the value of [`Leaf::stream_id`].
    pub fn get_leaf_id(self) -> Option<u64> {
        self.has_id_in_leaves.then_some(self.id)
    }

    pub fn matches_leaf(self, leaf: &Leaf) -> bool {
        (self.get_tag(), self.get_leaf_id()) == (leaf.stream_tag, leaf.stream_id)
    }

    /// Returns this stream with the part of the identifier that `leaf` holds.
    pub fn merge_leaf(self, leaf: &Leaf) -> Self {
        match leaf.stream_id {
            Some(id) => Self { id, has_id_in_leaves: true, ..self },
            None => self.replace_tag(leaf.stream_tag),
        }
    }

    /// Returns the upper 24 bits of `id`.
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
        let id_flag = if self.stream.has_id_in_leaves { ID_IN_LEAVES_FLAG } else { 0 };
        BorshSerialize::serialize(&(self.sequence | STREAM_FLAG | continuation_flag | id_flag, self.stream.id), writer)
    }
}

impl BorshDeserialize for StreamPosition {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let word = u64::deserialize_reader(reader)?;
        if word & STREAM_FLAG == 0 {
            return Ok(Self { sequence: word, stream: SubmissionStream::default() });
        }
        let id = std::num::NonZeroU64::deserialize_reader(reader)?.get();
        let [is_continuation, has_id_in_leaves] = [CONTINUATION_FLAG, ID_IN_LEAVES_FLAG].map(|flag| word & flag != 0);
        let stream = SubmissionStream { id, is_continuation, has_id_in_leaves };
        Ok(Self { sequence: word & !(STREAM_FLAG | CONTINUATION_FLAG | ID_IN_LEAVES_FLAG), stream })
    }
}

/// The fields of a [`Leaf`] before its entry.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct LeafHeader {
    pub time: MissionTime,
    pub client: PrincipalId,
    pub sequence: u64,
    #[serde(skip)]
    pub stream_tag: u32,
    #[serde(skip)]
    pub stream_id: Option<u64>,
    pub position: u16,
}

impl LeafHeader {
    pub fn new(time: MissionTime, client: PrincipalId, sequence: u64, stream: SubmissionStream, position: u16) -> Self {
        Self { time, client, sequence, stream_tag: stream.get_tag(), stream_id: stream.get_leaf_id(), position }
    }
}

impl BorshSerialize for LeafHeader {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { time, client, sequence, stream_tag, stream_id, position } = *self;
        match stream_id {
            Some(id) => borsh::to_writer(writer, &(time, client, sequence, position | STREAM_ID_FLAG, id)),
            None => borsh::to_writer(writer, &(time, client, join_sequence_and_tag(sequence, stream_tag), position)),
        }
    }
}

impl BorshDeserialize for LeafHeader {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (time, client, word, position): (_, _, u64, u16) = BorshDeserialize::deserialize_reader(reader)?;
        if position & STREAM_ID_FLAG == 0 {
            let stream_tag = (word >> SEQUENCE_BITS) as u32;
            return Ok(Self { time, client, sequence: word & MAX_SEQUENCE, stream_tag, stream_id: None, position });
        }
        let stream = SubmissionStream::new(std::num::NonZeroU64::deserialize_reader(reader)?.get(), FleetFormat::V4);
        Ok(Self::new(time, client, word, stream, position & !STREAM_ID_FLAG))
    }
}

/// Returns the word that holds both values in a leaf.
fn join_sequence_and_tag(sequence: u64, stream_tag: u32) -> u64 {
    sequence | u64::from(stream_tag) << SEQUENCE_BITS
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn encode_known_answers() {
        let cases = [
            (0, false, false, "0700000000000000"),
            (9, false, false, "07000000000000800900000000000000"),
            (9, true, false, "07000000000000c00900000000000000"),
            (9, false, true, "07000000000000a00900000000000000"),
        ];
        for (id, is_continuation, has_id_in_leaves, expected) in cases {
            let position =
                StreamPosition { sequence: 7, stream: SubmissionStream { id, is_continuation, has_id_in_leaves } };
            assert_eq!(hex::encode(codec::encode(&position)), expected);
            assert_eq!(codec::decode::<StreamPosition>(&hex::decode(expected).unwrap()).unwrap(), position);
        }
    }

    #[test]
    fn encode_known_leaf_headers() {
        let cases = [
            (FleetFormat::V3, "0100000000000000 02000000 0300000000ccbbaa 0400"),
            (FleetFormat::V4, "0100000000000000 02000000 0300000000000000 0480 0900000000ccbbaa"),
        ];
        for (format, expected) in cases {
            let stream = SubmissionStream::new(0xaabb_cc00_0000_0009, format);
            let header = LeafHeader::new(MissionTime(1), PrincipalId(2), 3, stream, 4);
            assert_eq!(hex::encode(codec::encode(&header)), expected.replace(' ', ""));
            assert_eq!(codec::decode(&codec::encode(&header)), Ok(header));
        }
    }

    #[test]
    fn reject_second_encoding_of_absent_stream() {
        assert!(codec::decode::<StreamPosition>(&codec::encode(&(7 | STREAM_FLAG, 0_u64))).is_err());
    }
}
