//! The unit of one group commit: a header page prefix, the records, and zero padding to a page boundary.

use crate::checksum::{CHECKSUM_BYTES, append_checksum, compute_checksum, strip_checksum};
use crate::disk::{PAGE_BYTES, PageBuffer};
use borsh::{BorshDeserialize, BorshSerialize};

pub(super) const HEADER_BYTES: usize = 32 + CHECKSUM_BYTES;
pub(super) const LENGTH_PREFIX_BYTES: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Header {
    frame_number: u64,
    first_record_number: u64,
    released_before: u64,
    payload_bytes: u32,
    payload_checksum: u32,
}

/// A frame whose header checksum is valid.
#[derive(Debug, PartialEq, Eq)]
pub struct Frame<'a> {
    pub frame_number: u64,
    pub first_record_number: u64,
    /// Records with a lower number were no longer needed when this frame was written.
    pub released_before: u64,
    /// `None` if the payload is torn or corrupt.
    pub records: Option<Vec<&'a [u8]>>,
    pub start_offset: u64,
    /// Offset of the first page after the frame.
    pub end_offset: u64,
}

/// Encodes a frame from `payload`, a sequence of length-prefixed records.
pub(super) fn encode_frame(
    salt: u64,
    frame_number: u64,
    first_record_number: u64,
    released_before: u64,
    payload: &[u8],
) -> PageBuffer {
    let payload_bytes = payload.len() as u32;
    let payload_checksum = compute_checksum(salt, payload);
    let header = Header { frame_number, first_record_number, released_before, payload_bytes, payload_checksum };
    let mut header_bytes = Vec::with_capacity(HEADER_BYTES);
    header.serialize(&mut header_bytes).expect("writing to a Vec cannot fail");
    append_checksum(&mut header_bytes, 0, salt);
    PageBuffer::from_slices(&[&header_bytes, payload])
}

/// Finds every frame in the content of one file, including frames after a damaged region.
/// The secret `salt` keeps client data inside a partly overwritten frame from posing as a header.
pub fn decode_frames(salt: u64, bytes: &[u8]) -> Vec<Frame<'_>> {
    let mut frames = Vec::new();
    let mut offset = 0;
    while offset < bytes.len() {
        let frame = decode_frame(salt, bytes, offset);
        let intact_frame = frame.as_ref().filter(|frame| frame.records.is_some());
        offset = intact_frame.map_or(offset + PAGE_BYTES, |frame| frame.end_offset as usize);
        frames.extend(frame);
    }
    frames
}

fn decode_frame(salt: u64, bytes: &[u8], offset: usize) -> Option<Frame<'_>> {
    let (header, rest) = bytes[offset..].split_at_checked(HEADER_BYTES)?;
    let header = Header::try_from_slice(strip_checksum(header, salt)?).ok()?;
    let end_offset = (offset + HEADER_BYTES + header.payload_bytes as usize).next_multiple_of(PAGE_BYTES);
    let payload = if end_offset <= bytes.len() { rest.get(..header.payload_bytes as usize) } else { None };
    let payload = payload.filter(|payload| compute_checksum(salt, payload) == header.payload_checksum);
    Some(Frame {
        frame_number: header.frame_number,
        first_record_number: header.first_record_number,
        released_before: header.released_before,
        records: payload.and_then(split_records),
        start_offset: offset as u64,
        end_offset: end_offset as u64,
    })
}

fn split_records(mut payload: &[u8]) -> Option<Vec<&[u8]>> {
    let mut records = Vec::new();
    while !payload.is_empty() {
        let (length, rest) = payload.split_first_chunk()?;
        let (record, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        records.push(record);
        payload = rest;
    }
    Some(records)
}
