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

/// The newest frames of one virtual channel.
#[derive(Clone, Default)]
struct RecentFrames(VecDeque<Bytes>);

impl RecentFrames {
    /// Returns false if `frame` is a copy.
    fn insert_frame(&mut self, frame: &Bytes) -> bool {
        let is_new = !self.0.contains(frame);
        if is_new {
            self.0.push_front(frame.clone());
            self.0.truncate(RECENT_FRAME_COUNT);
        }
        is_new
    }
}

#[derive(Clone, Default)]
struct VirtualChannel {
    extractor: PacketExtractor,
    recent_frames: RecentFrames,
}

/// The virtual channels of one sequence of frames, which can continue in another connection.
type FrameStream = Rc<RefCell<BTreeMap<u8, VirtualChannel>>>;

/// The frames of one sending host, whose connections and ports may change within a packet.
pub(crate) struct FrameDecoder<'a> {
    config: &'a TelemetryFrames,
    /// The stream of the host's last frame.
    last_stream: FrameStream,
    /// Of all streams, by virtual channel.
    recent_frames: BTreeMap<u8, RecentFrames>,
}

/// The frames of one connection.
pub(crate) struct FrameSplitter<'a> {
    decoder: Rc<RefCell<FrameDecoder<'a>>>,
    /// Set by its first frame.
    stream: Option<FrameStream>,
    /// The start of a frame.
    buffer: BytesMut,
    /// Since the last valid one.
    invalid_frame_count: usize,
    /// A stream has no marker between frames, so it must end once their boundaries are in doubt.
    is_broken: bool,
}

impl<'a> FrameSplitter<'a> {
    pub fn new(decoder: Rc<RefCell<FrameDecoder<'a>>>) -> Self {
        Self { decoder, stream: None, buffer: BytesMut::new(), invalid_frame_count: 0, is_broken: false }
    }
}

impl<'a> FrameDecoder<'a> {
    pub fn new(config: &'a TelemetryFrames) -> Self {
        Self { config, last_stream: FrameStream::default(), recent_frames: BTreeMap::new() }
    }

    /// Rejects the packets that await a further frame of the host.
    pub fn reject_partial_packets(&mut self) -> Vec<Arrival> {
        end_stream(std::mem::take(&mut self.last_stream))
    }

    pub fn handle_datagram(&mut self, frame: Bytes) -> Vec<Arrival> {
        self.handle_frame(&mut None, frame)
    }

    /// `stream` is that of the frame's connection.
    fn handle_frame(&mut self, stream: &mut Option<FrameStream>, frame: Bytes) -> Vec<Arrival> {
        self.extract_packets(stream, &frame)
            .unwrap_or_else(|error| vec![Arrival::Rejected(frame, Rejection::InvalidFrame(error))])
    }

    fn extract_packets(&mut self, stream: &mut Option<FrameStream>, bytes: &Bytes) -> Result<Vec<Arrival>, FrameError> {
        let TelemetryFrames { spacecraft_id, frame_bytes, has_error_control, ref virtual_channels } = *self.config;
        let frame = TmFrame::parse_frame(bytes, TmFormat { frame_bytes, has_error_control })?;
        if frame.spacecraft_id != spacecraft_id {
            return Err(FrameError::UnknownSpacecraft(frame.spacecraft_id));
        }
        if !virtual_channels.contains(&frame.virtual_channel) {
            return Ok(Vec::new());
        }
        // An open connection may be a dead one that this one continues, or have other frames.
        let stream = stream.get_or_insert_with(|| match Rc::strong_count(&self.last_stream) {
            1 => self.last_stream.clone(),
            _ => Rc::new(RefCell::clone(&self.last_stream)),
        });
        let mut channels = stream.borrow_mut();
        let channel = channels.entry(frame.virtual_channel).or_default();
        if channel.recent_frames.0.contains(bytes) {
            return Ok(Vec::new());
        }
        let frame_count = channel.extractor.count_missing_frames(&frame);
        let results = channel.extractor.handle_frame(&frame)?;
        channel.recent_frames.insert_frame(bytes);
        drop(channels);
        // The stream follows the frames that another has delivered, since it may overtake that one.
        if !self.recent_frames.entry(frame.virtual_channel).or_default().insert_frame(bytes) {
            return Ok(Vec::new());
        }
        let mut arrivals = end_stream(std::mem::replace(&mut self.last_stream, stream.clone()));
        let cause = Rejection::MissingFrames { virtual_channel: frame.virtual_channel, frame_count };
        arrivals.extend((frame_count > 0).then_some(Arrival::Rejected(Bytes::new(), cause)));
        arrivals.extend(results.into_iter().map(convert_result));
        Ok(arrivals)
    }
}

/// Rejects the partial packets of `stream`, unless a connection or its host can continue it.
fn end_stream(stream: FrameStream) -> Vec<Arrival> {
    let channels = Rc::into_inner(stream).into_iter().flat_map(|channels| channels.into_inner().into_values());
    channels.filter_map(|mut channel| channel.extractor.take_fragment()).map(convert_result).collect()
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
            let results =
                self.decoder.borrow_mut().handle_frame(&mut self.stream, self.buffer.split_to(frame_bytes).freeze());
            let is_invalid = matches!(results[..], [Arrival::Rejected(_, Rejection::InvalidFrame(_))]);
            self.invalid_frame_count = if is_invalid { self.invalid_frame_count + 1 } else { 0 };
            arrivals.extend(results);
            if self.invalid_frame_count >= MAX_INVALID_FRAME_COUNT {
                arrivals.extend(self.reject_buffer(Rejection::Disconnected));
            }
        }
        arrivals
    }

    /// Ends the stream, and rejects its partial frame. Its partial packets await the host's next connection, unless another has
    /// delivered a later frame.
    fn reject_buffer(&mut self, rejection: Rejection) -> Vec<Arrival> {
        self.is_broken = true;
        let partial_frame = Some(self.buffer.split().freeze()).filter(|bytes| !bytes.is_empty());
        let mut arrivals = self.stream.take().map_or(Vec::new(), end_stream);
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

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_frames::tm::TmEncoder;

    /// Sends the frames with the given indexes over each connection in turn. An empty range closes it.
    fn assert_each_packet_arrives_once(steps: &[(usize, std::ops::Range<usize>)]) {
        let config =
            TelemetryFrames { spacecraft_id: 9, frame_bytes: 64, virtual_channels: vec![0], has_error_control: true };
        let mut encoder = TmEncoder::new(TmFormat { frame_bytes: 64, has_error_control: true }, 9, 0, false);
        // Each packet takes two frames.
        let create_packet = |index| orbital_protocol::create_telecommand_packet(300, &[index; 106]).unwrap();
        let packets = Vec::from_iter((0..50).map(create_packet));
        let frames = Vec::from_iter(packets.iter().flat_map(|packet| encoder.push_packet(packet)));
        let decoder = Rc::new(RefCell::new(FrameDecoder::new(&config)));
        let mut splitters = [(); 3].map(|()| FrameSplitter::new(decoder.clone()));
        let arrivals = steps.iter().flat_map(|(connection, indexes)| match indexes.is_empty() {
            true => splitters[*connection].reject_buffer(Rejection::Disconnected),
            false => splitters[*connection].handle_bytes(&frames[indexes.clone()].concat()),
        });
        let expected = packets.iter().map(|packet| Arrival::Packet(packet.clone().into()));
        assert_eq!(Vec::from_iter(arrivals), Vec::from_iter(expected));
    }

    #[test]
    fn drop_copies_between_open_connections_whichever_is_ahead() {
        assert_each_packet_arrives_once(&[(0, 0..21), (1, 0..1), (0, 21..41), (1, 1..61), (0, 41..100), (1, 61..100)]);
    }

    #[test]
    fn continue_packet_after_a_connection_without_frames() {
        for first_index in [75, 85] {
            assert_each_packet_arrives_once(&[(0, 0..5), (1, 0..0), (0, 5..85), (0, 0..0), (2, first_index..100)]);
        }
    }
}
