//! The plaintext of a frame: a borsh [`Header`] and a segment's payload or a repair symbol.

use crate::cipher::{EncryptedFrame, FORMAT_VERSION};
use crate::repair::{MAX_GROUP_SEGMENT_COUNT, count_repair_symbols};
use crate::{MAX_FRAME_SIZE, WINDOW_SIZE};
use borsh::{BorshDeserialize, BorshSerialize};

/// The bytes of a frame other than its payload, with every optional field present.
pub(crate) const MAX_OVERHEAD: usize = 102;

/// Why a datagram was dropped. A bit error causes these too, so none of them is evidence against the peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("no shared secret is set for the peer")]
    UnknownPeer,
    #[error("frame size {0} is too small for a nonce and a tag, or above {MAX_FRAME_SIZE}")]
    InvalidSize(usize),
    #[error("frame has format version {0}, expected {FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("frame header is malformed")]
    MalformedHeader,
    #[error("frame tag matches none of the peer's keys")]
    InvalidTag,
    #[error("frame is a duplicate or belongs to an earlier stream")]
    Replayed,
}

/// Random, and new at every start of a node.
pub(crate) type InstanceId = [u8; 6];

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StreamId {
    pub instance: InstanceId,
    /// Counts the instance's streams toward one peer, and wraps.
    pub number: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Header {
    pub stream: StreamId,
    /// Counts the stream's frames from 1. A retransmitted segment travels in a frame with a new counter.
    pub counter: u32,
    /// The sender will never again transmit a segment below this sequence number.
    pub base_sequence: u32,
    pub requests_acknowledgement: bool,
    pub acknowledgement: Option<Acknowledgement>,
    pub content: Content,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Content {
    Empty,
    Segment(SegmentHeader),
    /// A symbol is 6 bytes longer than a segment's payload, so its frame has no acknowledgement.
    Repair(RepairHeader),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RepairHeader {
    /// The sequence number of the group's first segment minus `base_sequence`.
    pub sequence_offset: u8,
    pub segment_count: u8,
    pub symbol_index: u8,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SegmentData {
    pub payload: Vec<u8>,
    /// See [`SegmentHeader::first_message_offset`].
    pub first_message_offset: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Acknowledgement {
    pub stream: StreamId,
    /// The highest frame counter received.
    pub counter: u32,
    /// Every segment below this sequence number was received or skipped.
    pub next_sequence: u32,
    /// Bit `i`: segment `next_sequence + i` was received. Omitted if zero.
    pub received_bitmap: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SegmentHeader {
    /// The segment's sequence number minus `base_sequence`.
    pub sequence_offset: u8,
    /// The offset of the first length prefix that starts in the payload; the payload's size if there is none.
    /// A receiver resumes here after a skipped segment.
    pub first_message_offset: u16,
}

/// Checks the structure of `bytes` both as an encrypted frame and as the plaintext of one.
pub fn check_frame_format(bytes: &[u8]) -> [Result<(), FrameError>; 2] {
    [EncryptedFrame::parse(bytes).map(drop), decode_frame(bytes).map(drop)]
}

/// Returns the header and the payload.
pub(crate) fn decode_frame(plaintext: &[u8]) -> Result<(Header, &[u8]), FrameError> {
    let mut payload = plaintext;
    let header = Header::deserialize(&mut payload).map_err(|_| FrameError::MalformedHeader)?;
    let is_content_valid = match header.content {
        Content::Empty => payload.is_empty(),
        Content::Segment(SegmentHeader { sequence_offset, first_message_offset }) => {
            u32::from(sequence_offset) < WINDOW_SIZE && usize::from(first_message_offset) <= payload.len()
        }
        Content::Repair(RepairHeader { sequence_offset, segment_count, symbol_index }) => {
            (1..=MAX_GROUP_SEGMENT_COUNT).contains(&segment_count.into())
                && u32::from(sequence_offset) + u32::from(segment_count) <= WINDOW_SIZE
                && usize::from(symbol_index) < count_repair_symbols(segment_count.into())
                && !payload.is_empty()
        }
    };
    if !is_content_valid || header.base_sequence > header.counter || header.counter > u32::MAX - WINDOW_SIZE {
        return Err(FrameError::MalformedHeader);
    }
    Ok((header, payload))
}
