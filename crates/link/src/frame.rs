//! The frame format: a version byte, a borsh [`Header`], the segment's payload, and a truncated HMAC-SHA-256.

use crate::{MAX_FRAME_SIZE, WINDOW_SIZE};
use borsh::{BorshDeserialize, BorshSerialize};
use hmac::{Hmac, KeyInit, Mac};
use orbital_protocol::NodeId;
use sha2::Sha256;

const FORMAT_VERSION: u8 = 1;
const TAG_SIZE: usize = 12;

/// The bytes of a frame other than its payload, with every optional field present.
pub(crate) const MAX_OVERHEAD: usize = 60;

/// Why a datagram was dropped. A bit error causes these too, so none of them is evidence against the peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("no shared secret is set for the peer")]
    UnknownPeer,
    #[error("frame size {0} is outside the range {min} to {MAX_FRAME_SIZE}", min = TAG_SIZE + 1)]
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
    pub segment: Option<SegmentHeader>,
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

/// The authentication key of one direction between two nodes.
#[derive(Clone)]
pub(crate) struct FrameKey(Hmac<Sha256>);

impl FrameKey {
    /// The direction is part of the key, so that a frame cannot be reflected to its sender.
    pub fn derive(network_id: &[u8; 32], shared_secret: &[u8; 32], sender: NodeId, receiver: NodeId) -> Self {
        let create_mac = |key: &[u8]| Hmac::<Sha256>::new_from_slice(key).expect("HMAC accepts keys of any size");
        let key = create_mac(shared_secret)
            .chain_update(b"orbital link v1")
            .chain_update(network_id)
            .chain_update(sender.0.to_le_bytes())
            .chain_update(receiver.0.to_le_bytes());
        Self(create_mac(&key.finalize().into_bytes()))
    }

    pub fn encode_frame(&self, header: &Header, payload: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(MAX_OVERHEAD + payload.len());
        (FORMAT_VERSION, header).serialize(&mut bytes).expect("writing to a Vec cannot fail");
        bytes.extend_from_slice(payload);
        let tag = self.0.clone().chain_update(&bytes).finalize().into_bytes();
        bytes.extend_from_slice(&tag[..TAG_SIZE]);
        bytes
    }

    pub fn verify_tag(&self, datagram: &[u8]) -> bool {
        (datagram.split_last_chunk::<TAG_SIZE>())
            .is_some_and(|(content, tag)| self.0.clone().chain_update(content).verify_truncated_left(tag).is_ok())
    }
}

/// Checks the structure of a frame, but not its tag.
pub fn check_frame_format(datagram: &[u8]) -> Result<(), FrameError> {
    decode_frame(datagram).map(drop)
}

/// Returns the header and the payload. The caller verifies the tag.
pub(crate) fn decode_frame(datagram: &[u8]) -> Result<(Header, &[u8]), FrameError> {
    let Some(([version, content @ ..], _)) =
        datagram.split_last_chunk::<TAG_SIZE>().filter(|_| datagram.len() <= MAX_FRAME_SIZE)
    else {
        return Err(FrameError::InvalidSize(datagram.len()));
    };
    if *version != FORMAT_VERSION {
        return Err(FrameError::UnsupportedVersion(*version));
    }
    let mut payload = content;
    let header = Header::deserialize(&mut payload).map_err(|_| FrameError::MalformedHeader)?;
    let is_segment_valid = header.segment.map_or(payload.is_empty(), |segment| {
        u32::from(segment.sequence_offset) < WINDOW_SIZE && usize::from(segment.first_message_offset) <= payload.len()
    });
    if !is_segment_valid || header.base_sequence > header.counter || header.counter > u32::MAX - WINDOW_SIZE {
        return Err(FrameError::MalformedHeader);
    }
    Ok((header, payload))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_key(sender: u16, receiver: u16) -> FrameKey {
        FrameKey::derive(&[1; 32], &[2; 32], NodeId(sender), NodeId(receiver))
    }

    fn create_largest_header() -> Header {
        let stream = StreamId { instance: [3; 6], number: 4 };
        Header {
            stream,
            counter: 6,
            base_sequence: 5,
            requests_acknowledgement: true,
            acknowledgement: Some(Acknowledgement { stream, counter: 7, next_sequence: 8, received_bitmap: Some(2) }),
            segment: Some(SegmentHeader { sequence_offset: 1, first_message_offset: 2 }),
        }
    }

    /// The expected tag was computed with Python's `hmac` module.
    #[test]
    fn match_known_encoding() {
        let frame = create_key(1, 1001).encode_frame(&create_largest_header(), b"abc");
        let hex: String = frame.iter().map(|byte| format!("{byte:02x}")).collect();
        let expected = "0103030303030304000600000005000000010103030303030304000700000008\
                        000000010200000000000000010102006162630a9eb259be927101c487463e";
        assert_eq!(hex, expected);
        assert_eq!(frame.len(), MAX_OVERHEAD + 3);
        assert_eq!(decode_frame(&frame), Ok((create_largest_header(), &b"abc"[..])));
    }

    #[test]
    fn reject_every_bit_flip_truncation_and_reflection() {
        let key = create_key(1, 1001);
        let frame = key.encode_frame(&create_largest_header(), b"abc");
        assert!(key.verify_tag(&frame));
        assert!(!create_key(1001, 1).verify_tag(&frame));
        for bit in 0..frame.len() * 8 {
            let mut corrupted = frame.clone();
            corrupted[bit / 8] ^= 1 << (bit % 8);
            assert!(!key.verify_tag(&corrupted) && !key.verify_tag(&frame[..bit / 8]));
        }
    }
}
