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

/// One sequence of the frames of a virtual channel, which can continue in another connection.
#[derive(Clone, Default)]
struct FrameStream {
    extractor: PacketExtractor,
    /// Newest first.
    recent_frames: VecDeque<Bytes>,
}

type SharedStream = Rc<RefCell<FrameStream>>;

/// The streams of one connection, by virtual channel.
type ConnectionStreams = BTreeMap<u8, SharedStream>;

#[derive(Default)]
struct VirtualChannel {
    /// The stream of its last new frame.
    last_stream: SharedStream,
    /// Of all streams and newest first, each with the number of packets that have ended in it.
    recent_frames: VecDeque<(Bytes, usize)>,
}

/// The virtual channels of one sending host, whose connections and ports may change within a packet.
pub(crate) struct FrameDecoder<'a> {
    config: &'a TelemetryFrames,
    channels: BTreeMap<u8, VirtualChannel>,
}

/// The frames of one connection.
pub(crate) struct FrameSplitter<'a> {
    decoder: Rc<RefCell<FrameDecoder<'a>>>,
    streams: ConnectionStreams,
    /// The start of a frame.
    buffer: BytesMut,
    /// Since the last valid one.
    invalid_frame_count: usize,
    /// A stream has no marker between frames, so it must end once their boundaries are in doubt.
    is_broken: bool,
}

impl<'a> FrameSplitter<'a> {
    pub fn new(decoder: Rc<RefCell<FrameDecoder<'a>>>) -> Self {
        Self {
            decoder,
            streams: ConnectionStreams::new(),
            buffer: BytesMut::new(),
            invalid_frame_count: 0,
            is_broken: false,
        }
    }
}

impl<'a> FrameDecoder<'a> {
    pub fn new(config: &'a TelemetryFrames) -> Self {
        Self { config, channels: BTreeMap::new() }
    }

    /// Rejects the packets that await a further frame of the host.
    pub fn reject_partial_packets(&mut self) -> Vec<Arrival> {
        std::mem::take(&mut self.channels).into_values().filter_map(|channel| end_stream(channel.last_stream)).collect()
    }

    pub fn handle_datagram(&mut self, frame: Bytes) -> Vec<Arrival> {
        self.handle_frame(&mut ConnectionStreams::new(), frame)
    }

    fn handle_frame(&mut self, streams: &mut ConnectionStreams, frame: Bytes) -> Vec<Arrival> {
        self.extract_packets(streams, &frame)
            .unwrap_or_else(|error| vec![Arrival::Rejected(frame, Rejection::InvalidFrame(error))])
    }

    fn extract_packets(&mut self, streams: &mut ConnectionStreams, bytes: &Bytes) -> Result<Vec<Arrival>, FrameError> {
        let TelemetryFrames { spacecraft_id, frame_bytes, has_error_control, ref virtual_channels } = *self.config;
        let frame = TmFrame::parse_frame(bytes, TmFormat { frame_bytes, has_error_control })?;
        if frame.spacecraft_id != spacecraft_id {
            return Err(FrameError::UnknownSpacecraft(frame.spacecraft_id));
        }
        if !virtual_channels.contains(&frame.virtual_channel) {
            return Ok(Vec::new());
        }
        let channel = self.channels.entry(frame.virtual_channel).or_default();
        // An open connection may be a dead one that this one continues, or have other frames.
        let shared =
            streams.entry(frame.virtual_channel).or_insert_with(|| match Rc::strong_count(&channel.last_stream) {
                1 => channel.last_stream.clone(),
                _ => Rc::new(RefCell::clone(&channel.last_stream)),
            });
        let mut stream = shared.borrow_mut();
        if stream.recent_frames.contains(bytes) {
            return Ok(Vec::new());
        }
        let frame_count = stream.extractor.count_missing_frames(&frame);
        let results = Vec::from_iter(stream.extractor.handle_frame(&frame)?.into_iter().map(convert_result));
        stream.recent_frames.push_front(bytes.clone());
        stream.recent_frames.truncate(RECENT_FRAME_COUNT);
        let is_packet = |arrival: &Arrival| matches!(arrival, Arrival::Packet(_));
        let packet_count = results.iter().filter(|arrival| is_packet(arrival)).count();
        if let Some((_, known_count)) = channel.recent_frames.iter_mut().find(|(known, _)| known == bytes) {
            // Another stream has delivered this frame, perhaps without the start of its first packet.
            let new_count = packet_count.saturating_sub(*known_count);
            *known_count += new_count;
            return Ok(results.into_iter().filter(is_packet).take(new_count).collect());
        }
        channel.recent_frames.push_front((bytes.clone(), packet_count));
        channel.recent_frames.truncate(RECENT_FRAME_COUNT);
        let fragment = end_stream(std::mem::replace(&mut channel.last_stream, shared.clone()));
        let cause = Rejection::MissingFrames { virtual_channel: frame.virtual_channel, frame_count };
        let gap = (frame_count > 0).then_some(Arrival::Rejected(Bytes::new(), cause));
        Ok(fragment.into_iter().chain(gap).chain(results).collect())
    }
}

/// Rejects the partial packet of `stream`, unless a connection or its host can continue it.
fn end_stream(stream: SharedStream) -> Option<Arrival> {
    Rc::into_inner(stream)?.into_inner().extractor.take_fragment().map(convert_result)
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
                self.decoder.borrow_mut().handle_frame(&mut self.streams, self.buffer.split_to(frame_bytes).freeze());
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
        let mut arrivals = Vec::from_iter(std::mem::take(&mut self.streams).into_values().filter_map(end_stream));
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

    const PACKET_COUNT: u8 = 50;

    /// Each packet takes two frames.
    fn create_packets() -> Vec<Vec<u8>> {
        let create_packet = |index| orbital_protocol::create_telecommand_packet(300, &[index; 106]).unwrap();
        (0..PACKET_COUNT).map(create_packet).collect()
    }

    /// Sends the frames with the given indexes over each connection in turn. An empty range closes it. Connection 3 has the
    /// frames of another virtual channel, whose results are omitted.
    fn send_frames(steps: &[(usize, std::ops::Range<usize>)]) -> Vec<Arrival> {
        let virtual_channels = vec![0, 1];
        let config = TelemetryFrames { spacecraft_id: 9, frame_bytes: 64, virtual_channels, has_error_control: true };
        let frames = [0, 1].map(|channel| {
            let mut encoder = TmEncoder::new(TmFormat { frame_bytes: 64, has_error_control: true }, 9, channel, false);
            Vec::from_iter(create_packets().iter().flat_map(|packet| encoder.push_packet(packet)))
        });
        let decoder = Rc::new(RefCell::new(FrameDecoder::new(&config)));
        let mut splitters = [(); 4].map(|()| FrameSplitter::new(decoder.clone()));
        let arrivals = steps.iter().flat_map(|(connection, indexes)| {
            let arrivals = match indexes.is_empty() {
                true => splitters[*connection].reject_buffer(Rejection::Disconnected),
                false => splitters[*connection].handle_bytes(&frames[connection / 3][indexes.clone()].concat()),
            };
            arrivals.into_iter().filter(|_| *connection < 3)
        });
        arrivals.collect()
    }

    fn list_expected_arrivals() -> Vec<Arrival> {
        create_packets().into_iter().map(|packet| Arrival::Packet(packet.into())).collect()
    }

    #[test]
    fn drop_copies_between_open_connections_whichever_is_ahead() {
        let steps = [(0, 0..21), (1, 0..1), (0, 21..41), (1, 1..61), (0, 41..100), (1, 61..100)];
        assert_eq!(send_frames(&steps), list_expected_arrivals());
    }

    #[test]
    fn take_packet_from_one_connection_that_a_gap_has_cut_in_another() {
        let mut arrivals = send_frames(&[(0, 0..1), (1, 0..1), (0, 1..10), (0, 11..30), (1, 1..100)]);
        arrivals.retain(|arrival| matches!(arrival, Arrival::Packet(_)));
        assert_eq!(arrivals.len(), usize::from(PACKET_COUNT));
        assert!(list_expected_arrivals().iter().all(|packet| arrivals.contains(packet)));
    }

    #[test]
    fn continue_packet_after_a_connection_without_frames_of_its_channel() {
        for first_index in [75, 85] {
            let steps = [(0, 0..5), (1, 0..0), (0, 5..85), (3, 0..1), (0, 0..0), (2, first_index..100)];
            assert_eq!(send_frames(&steps), list_expected_arrivals());
        }
    }
}
