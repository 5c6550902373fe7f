//! TM transfer frames of the packet service. They have one size, and a packet can span several.

use crate::encapsulation::{is_encapsulation_packet, is_idle_encapsulation_packet, measure_packet};
use crate::space_packet::{MIN_PACKET_BYTES, encode_idle_packet, is_idle_packet};
use crate::{FrameError, MAX_SPACECRAFT_ID, error_control};
use orbital_protocol::ccsds::PacketError;
use std::ops::RangeInclusive;

pub const FRAME_BYTES_RANGE: RangeInclusive<usize> = 32..=2048;
pub const MAX_VIRTUAL_CHANNEL: u8 = 7;
const PRIMARY_HEADER_BYTES: usize = 6;
const OPERATIONAL_CONTROL_BYTES: usize = 4;
const SECONDARY_HEADER_FLAG: u16 = 1 << 15;
const SYNCHRONIZATION_FLAG: u16 = 1 << 14;
/// Its value whenever the synchronization flag is zero.
const SEGMENT_LENGTH_IDENTIFIER: u16 = 0b11 << 11;
/// The special values of the first header pointer.
const NO_PACKET_START: u16 = 0x7ff;
const ONLY_IDLE_DATA: u16 = 0x7fe;

/// What is equal in all frames of a physical channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TmFormat {
    pub frame_bytes: usize,
    pub has_error_control: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TmFrame<'a> {
    pub spacecraft_id: u16,
    pub virtual_channel: u8,
    /// That of the virtual channel, modulo 256.
    pub frame_count: u8,
    status: u16,
    data: &'a [u8],
}

/// Writes the frames of one virtual channel. Its master channel frame count equals the virtual channel's, and its
/// operational control field is zero: a multiplexer of several channels sets both, and the error control field.
pub struct TmEncoder {
    format: TmFormat,
    identifiers: u16,
    has_operational_control: bool,
    frame_count: u8,
    /// The start of the next data field, and the offset of the first packet that starts in it.
    data: Vec<u8>,
    first_header_offset: Option<usize>,
}

/// Extracts the packets of one virtual channel.
#[derive(Clone, Default)]
pub struct PacketExtractor {
    /// `None` before the first frame.
    next_frame_count: Option<u8>,
    partial_packet: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Extracted {
    Packet(Vec<u8>),
    /// A part of a packet whose other frames are missing, or bytes that are no packet.
    Fragment(Vec<u8>),
    /// A whole encapsulation packet that is not idle.
    Encapsulation(Vec<u8>),
}

impl Extracted {
    /// Returns `None` for an idle packet.
    fn from_packet(bytes: Vec<u8>) -> Option<Self> {
        let create_result = if is_encapsulation_packet(&bytes) { Self::Encapsulation } else { Self::Packet };
        (!is_idle_data(&bytes)).then(|| create_result(bytes))
    }
}

/// `bytes` start at a packet boundary. Some spacecraft fill a frame with zeros.
fn is_idle_data(bytes: &[u8]) -> bool {
    match is_encapsulation_packet(bytes) {
        true => is_idle_encapsulation_packet(bytes),
        false => is_idle_packet(bytes) || bytes.iter().all(|byte| *byte == 0),
    }
}

impl<'a> TmFrame<'a> {
    pub fn parse_frame(bytes: &'a [u8], format: TmFormat) -> Result<Self, FrameError> {
        if bytes.len() != format.frame_bytes {
            return Err(FrameError::WrongSize { size: bytes.len(), expected_size: format.frame_bytes });
        }
        let truncated = FrameError::Truncated(bytes.len());
        let body = error_control::check_field(bytes, format.has_error_control)?;
        let (header, rest) = body.split_first_chunk::<PRIMARY_HEADER_BYTES>().ok_or(truncated)?;
        if let version @ 1.. = header[0] >> 6 {
            return Err(FrameError::UnsupportedVersion(version));
        }
        let identifiers = u16::from_be_bytes([header[0], header[1]]);
        let status = u16::from_be_bytes([header[4], header[5]]);
        // The low six bits of a secondary header's first byte are its size minus 1.
        let secondary_header = rest.first().filter(|_| status & SECONDARY_HEADER_FLAG != 0);
        let start = secondary_header.map_or(0, |byte| usize::from(byte & 0x3f) + 1);
        let end = rest.len().saturating_sub(OPERATIONAL_CONTROL_BYTES * usize::from(identifiers & 1));
        Ok(Self {
            spacecraft_id: identifiers >> 4 & MAX_SPACECRAFT_ID,
            virtual_channel: header[1] >> 1 & MAX_VIRTUAL_CHANNEL,
            frame_count: header[3],
            status,
            data: rest.get(start..end).ok_or(truncated)?,
        })
    }
}

impl TmEncoder {
    pub fn new(format: TmFormat, spacecraft_id: u16, virtual_channel: u8, has_operational_control: bool) -> Self {
        let identifiers = spacecraft_id << 4 | u16::from(virtual_channel) << 1 | u16::from(has_operational_control);
        Self {
            format,
            identifiers,
            has_operational_control,
            frame_count: 0,
            data: Vec::new(),
            first_header_offset: None,
        }
    }

    pub fn get_data_size(&self) -> usize {
        self.format.frame_bytes
            - PRIMARY_HEADER_BYTES
            - OPERATIONAL_CONTROL_BYTES * usize::from(self.has_operational_control)
            - error_control::get_field_size(self.format.has_error_control)
    }

    pub fn has_partial_frame(&self) -> bool {
        !self.data.is_empty()
    }

    /// Returns the frames that `packet` fills.
    pub fn push_packet(&mut self, mut packet: &[u8]) -> Vec<Vec<u8>> {
        self.first_header_offset.get_or_insert(self.data.len());
        let mut frames = Vec::new();
        while let Some((part, rest)) = packet.split_at_checked(self.get_data_size() - self.data.len()) {
            let data = [&std::mem::take(&mut self.data), part].concat();
            let pointer = self.first_header_offset.take().map_or(NO_PACKET_START, |offset| offset as u16);
            frames.push(self.encode_frame(pointer, &data));
            packet = rest;
        }
        self.data.extend(packet);
        frames
    }

    /// Completes the partial frame with an idle packet, whose end can start the next one.
    pub fn flush_frame(&mut self) -> Option<Vec<u8>> {
        let free_bytes = self.has_partial_frame().then(|| self.get_data_size() - self.data.len())?;
        self.push_packet(&encode_idle_packet(free_bytes.max(MIN_PACKET_BYTES))).pop()
    }

    /// Returns what a spacecraft sends while it has no data.
    pub fn encode_idle_frame(&mut self) -> Vec<u8> {
        self.encode_frame(ONLY_IDLE_DATA, &vec![0x55; self.get_data_size()])
    }

    fn encode_frame(&mut self, pointer: u16, data: &[u8]) -> Vec<u8> {
        let words = [self.identifiers, u16::from_be_bytes([self.frame_count; 2]), SEGMENT_LENGTH_IDENTIFIER | pointer];
        self.frame_count = self.frame_count.wrapping_add(1);
        let operational_control = vec![0; OPERATIONAL_CONTROL_BYTES * usize::from(self.has_operational_control)];
        let frame = [words.map(u16::to_be_bytes).as_flattened(), data, &operational_control].concat();
        error_control::append_field(frame, self.format.has_error_control)
    }
}

impl PacketExtractor {
    /// Counts the frames between the last accepted one and `frame`, modulo 256.
    pub fn count_missing_frames(&self, frame: &TmFrame<'_>) -> u8 {
        self.next_frame_count.map_or(0, |expected| frame.frame_count.wrapping_sub(expected))
    }

    /// Omits idle packets and zero fill. Every other byte of an accepted frame is returned once, now or by a later call.
    pub fn handle_frame(&mut self, frame: &TmFrame<'_>) -> Result<Vec<Extracted>, FrameError> {
        if frame.status & SYNCHRONIZATION_FLAG != 0 {
            return Err(FrameError::NotPackets);
        }
        let data_size = frame.data.len();
        let (continuation, mut rest) = match frame.status & NO_PACKET_START {
            NO_PACKET_START => (frame.data, &[][..]),
            ONLY_IDLE_DATA => Default::default(),
            pointer if usize::from(pointer) < data_size => frame.data.split_at(pointer.into()),
            pointer => return Err(FrameError::InvalidPointer { pointer: pointer.into(), data_size }),
        };
        let mut results = Vec::new();
        if self.count_missing_frames(frame) > 0 {
            results.extend(self.take_fragment());
        }
        self.next_frame_count = Some(frame.frame_count.wrapping_add(1));
        let has_packet_start = !self.partial_packet.is_empty();
        self.partial_packet.extend(continuation);
        // The count has 8 bits, so the packet must also end where this frame says that the next one starts.
        match measure_packet(&self.partial_packet) {
            _ if !has_packet_start => results.extend(self.take_bytes().map(Extracted::Fragment)),
            Ok(size) if size == self.partial_packet.len() => {
                results.extend(self.take_bytes().and_then(Extracted::from_packet))
            }
            Err(PacketError::Truncated) if rest.is_empty() => {}
            _ => results.extend(self.take_fragment()),
        }
        while let Ok(size) = measure_packet(rest) {
            results.extend(Extracted::from_packet(rest[..size].to_vec()));
            rest = &rest[size..];
        }
        if measure_packet(rest) == Err(PacketError::Truncated) {
            self.partial_packet.extend(rest);
        } else if rest.iter().any(|byte| *byte != 0) {
            results.push(Extracted::Fragment(rest.to_vec()));
        }
        Ok(results)
    }

    /// Gives up on the packet that awaits its next frame.
    pub fn take_fragment(&mut self) -> Option<Extracted> {
        self.take_bytes().filter(|bytes| !is_idle_data(bytes)).map(Extracted::Fragment)
    }

    fn take_bytes(&mut self) -> Option<Vec<u8>> {
        Some(std::mem::take(&mut self.partial_packet)).filter(|bytes| !bytes.is_empty())
    }
}
