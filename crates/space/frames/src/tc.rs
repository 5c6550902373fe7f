//! Type-BD TC transfer frames with a segment header. They bypass COP-1, since the pass protocol retransmits by itself.

use crate::{FrameError, MAX_SPACECRAFT_ID, error_control};

pub const MAX_FRAME_BYTES: usize = 1024;
const PRIMARY_HEADER_BYTES: usize = 5;
const SEGMENT_HEADER_BYTES: usize = 1;
const BYPASS_FLAG: u16 = 1 << 13;
const CONTROL_COMMAND_FLAG: u16 = 1 << 12;
/// The sequence flags of the segment header. An unsegmented packet has both.
const FIRST_SEGMENT_FLAG: u8 = 0x40;
const LAST_SEGMENT_FLAG: u8 = 0x80;
const MAP_ID_MASK: u8 = 0x3f;
/// Above the size of any packet of the pass protocol.
const MAX_PACKET_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TcChannel {
    pub spacecraft_id: u16,
    pub virtual_channel: u8,
    pub map_id: u8,
    pub max_frame_bytes: usize,
    pub has_error_control: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TcFrame<'a> {
    pub spacecraft_id: u16,
    pub virtual_channel: u8,
    /// A COP-1 directive instead of data.
    pub is_control_command: bool,
    /// With the segment header, if the virtual channel has one.
    pub data: &'a [u8],
}

/// Joins the segments of one MAP channel.
#[derive(Default)]
pub struct SegmentAssembler {
    /// Absent until a first segment arrives.
    bytes: Option<Vec<u8>>,
}

impl TcChannel {
    pub fn get_overhead_bytes(&self) -> usize {
        PRIMARY_HEADER_BYTES + SEGMENT_HEADER_BYTES + error_control::get_field_size(self.has_error_control)
    }

    /// Returns one frame per segment of `packet`.
    pub fn encode_frames(&self, packet: &[u8]) -> Vec<Vec<u8>> {
        let segments = packet.chunks(self.max_frame_bytes - self.get_overhead_bytes());
        let segment_count = segments.len();
        let encode_frame = |(index, segment): (usize, &[u8])| {
            let length_field = (segment.len() + self.get_overhead_bytes() - 1) as u16;
            let words = [BYPASS_FLAG | self.spacecraft_id, u16::from(self.virtual_channel) << 10 | length_field];
            let sequence_flags =
                FIRST_SEGMENT_FLAG * u8::from(index == 0) + LAST_SEGMENT_FLAG * u8::from(index + 1 == segment_count);
            // The frame sequence number of a Type-B frame is zero.
            let frame =
                [words.map(u16::to_be_bytes).as_flattened(), &[0, sequence_flags | self.map_id], segment].concat();
            error_control::append_field(frame, self.has_error_control)
        };
        segments.enumerate().map(encode_frame).collect()
    }
}

impl<'a> TcFrame<'a> {
    /// Ignores bytes after the frame, since channel coding adds fill there.
    pub fn parse_frame(bytes: &'a [u8], has_error_control: bool) -> Result<Self, FrameError> {
        let truncated = FrameError::Truncated(bytes.len());
        let header: &[u8; PRIMARY_HEADER_BYTES] = bytes.first_chunk().ok_or(truncated)?;
        if let version @ 1.. = header[0] >> 6 {
            return Err(FrameError::UnsupportedVersion(version));
        }
        let identifiers = u16::from_be_bytes([header[0], header[1]]);
        let expected_size = usize::from(u16::from_be_bytes([header[2], header[3]])) % MAX_FRAME_BYTES + 1;
        let frame = bytes.get(..expected_size).ok_or(FrameError::WrongSize { size: bytes.len(), expected_size })?;
        Ok(Self {
            spacecraft_id: identifiers & MAX_SPACECRAFT_ID,
            virtual_channel: header[2] >> 2,
            is_control_command: identifiers & CONTROL_COMMAND_FLAG != 0,
            data: error_control::check_field(frame, has_error_control)?.get(PRIMARY_HEADER_BYTES..).ok_or(truncated)?,
        })
    }
}

impl SegmentAssembler {
    /// Returns the packets that `frame` completes on `map_id`, as one byte string. Type-B frames have no sequence numbers,
    /// so only a packet's length field or content shows a lost segment.
    pub fn handle_frame(&mut self, frame: &TcFrame<'_>, map_id: u8) -> Option<Vec<u8>> {
        let (header, segment) = frame.data.split_first()?;
        if frame.is_control_command || header & MAP_ID_MASK != map_id {
            return None;
        }
        if header & FIRST_SEGMENT_FLAG != 0 {
            self.bytes = Some(Vec::new());
        }
        self.bytes.take_if(|bytes| bytes.len() + segment.len() > MAX_PACKET_BYTES);
        self.bytes.as_mut()?.extend(segment);
        self.bytes.take_if(|_| header & LAST_SEGMENT_FLAG != 0)
    }
}
