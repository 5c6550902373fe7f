//! Extracts the telemetry packets of CCSDS TM transfer frames. Every byte of a logged virtual channel leaves in one
//! [`Arrival`], except headers and idle data.

use crate::config::TelemetryFrames;
use crate::stream::{Arrival, Rejection, Splitter};
use bytes::{Bytes, BytesMut};
use orbital_frames::FrameError;
use orbital_frames::tm::{Extracted, PacketExtractor, TmFormat, TmFrame};
use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

/// A stream ends after this many in a row.
const MAX_INVALID_FRAME_COUNT: usize = 8;

/// A frame that equals one of this many before it is a copy. The count of a channel repeats after 256.
const RECENT_FRAME_COUNT: usize = 64;

#[derive(Clone, Default)]
struct VirtualChannel {
    extractor: PacketExtractor,
    recent_frames: VecDeque<Bytes>,
}

/// The virtual channels of one sending host, whose connections and ports may change within a packet.
#[derive(Clone)]
pub(crate) struct FrameDecoder<'a> {
    config: &'a TelemetryFrames,
    channels: BTreeMap<u8, VirtualChannel>,
}

/// The frames of one connection.
pub(crate) struct FrameSplitter<'a> {
    decoder: Rc<RefCell<FrameDecoder<'a>>>,
    /// The start of a frame.
    buffer: BytesMut,
    /// Since the last valid one.
    invalid_frame_count: usize,
    /// A stream has no marker between frames, so it must end once their boundaries are in doubt.
    is_broken: bool,
}

impl<'a> FrameSplitter<'a> {
    pub fn new(decoder: Rc<RefCell<FrameDecoder<'a>>>) -> Self {
        Self { decoder, buffer: BytesMut::new(), invalid_frame_count: 0, is_broken: false }
    }
}

impl<'a> FrameDecoder<'a> {
    pub fn new(config: &'a TelemetryFrames) -> Self {
        Self { config, channels: BTreeMap::new() }
    }

    /// Rejects the packets that await a further frame.
    pub fn reject_partial_packets(&mut self) -> Vec<Arrival> {
        self.channels.values_mut().filter_map(|channel| channel.extractor.take_fragment()).map(convert_result).collect()
    }

    pub fn handle_frame(&mut self, frame: Bytes) -> Vec<Arrival> {
        self.extract_packets(&frame)
            .unwrap_or_else(|error| vec![Arrival::Rejected(frame, Rejection::InvalidFrame(error))])
    }

    fn extract_packets(&mut self, bytes: &Bytes) -> Result<Vec<Arrival>, FrameError> {
        let TelemetryFrames { spacecraft_id, frame_bytes, has_error_control, ref virtual_channels } = *self.config;
        let frame = TmFrame::parse_frame(bytes, TmFormat { frame_bytes, has_error_control })?;
        if frame.spacecraft_id != spacecraft_id {
            return Err(FrameError::UnknownSpacecraft(frame.spacecraft_id));
        }
        if !virtual_channels.contains(&frame.virtual_channel) {
            return Ok(Vec::new());
        }
        let channel = self.channels.entry(frame.virtual_channel).or_default();
        if channel.recent_frames.contains(bytes) {
            return Ok(Vec::new());
        }
        let frame_count = channel.extractor.count_missing_frames(&frame);
        let results = channel.extractor.handle_frame(&frame)?;
        channel.recent_frames.push_front(bytes.clone());
        channel.recent_frames.truncate(RECENT_FRAME_COUNT);
        let cause = Rejection::MissingFrames { virtual_channel: frame.virtual_channel, frame_count };
        let gap = (frame_count > 0).then_some(Arrival::Rejected(Bytes::new(), cause));
        Ok(gap.into_iter().chain(results.into_iter().map(convert_result)).collect())
    }
}

impl Splitter for FrameSplitter<'_> {
    fn is_broken(&self) -> bool {
        self.is_broken
    }

    fn has_partial_input(&self) -> bool {
        !self.buffer.is_empty()
    }

    fn handle_bytes(&mut self, bytes: &[u8]) -> Vec<Arrival> {
        self.buffer.extend_from_slice(bytes);
        let mut arrivals = Vec::new();
        let frame_bytes = self.decoder.borrow().config.frame_bytes;
        while self.buffer.len() >= frame_bytes {
            let results = self.decoder.borrow_mut().handle_frame(self.buffer.split_to(frame_bytes).freeze());
            let is_invalid = matches!(results[..], [Arrival::Rejected(_, Rejection::InvalidFrame(_))]);
            self.invalid_frame_count = if is_invalid { self.invalid_frame_count + 1 } else { 0 };
            arrivals.extend(results);
            if self.invalid_frame_count >= MAX_INVALID_FRAME_COUNT {
                arrivals.extend(self.reject_buffer(Rejection::Disconnected));
            }
        }
        arrivals
    }

    /// Ends the stream, and rejects its partial frame. Its partial packets await the host's next connection, unless that has begun.
    fn reject_buffer(&mut self, rejection: Rejection) -> Vec<Arrival> {
        self.is_broken = true;
        let partial_frame = Some(self.buffer.split().freeze()).filter(|bytes| !bytes.is_empty());
        let mut arrivals = match Rc::get_mut(&mut self.decoder) {
            Some(decoder) => decoder.get_mut().reject_partial_packets(),
            None => Vec::new(),
        };
        arrivals.extend(partial_frame.map(|bytes| Arrival::Rejected(bytes, rejection)));
        arrivals
    }
}

fn convert_result(result: Extracted) -> Arrival {
    match result {
        Extracted::Packet(bytes) => Arrival::Packet(bytes.into()),
        Extracted::Fragment(bytes) => Arrival::Rejected(bytes.into(), Rejection::Fragment),
        Extracted::Encapsulation(bytes) => Arrival::Rejected(bytes.into(), Rejection::Encapsulation),
    }
}
