//! Splits the bytes of a TCP connection into packets. Every byte that is not stated fill leaves in one [`Arrival`].

use bytes::{Buf, Bytes, BytesMut};
use orbital_protocol::ccsds::{Packet, PacketError};

/// The size of a full queue of the largest telecommands.
const MAX_UNALIGNED_BYTES: usize = 4 << 20;
/// Beyond that size, a command is released once this many whole packets follow it, which a wrong length would prevent.
const ALIGNED_PACKET_COUNT: usize = 32;
/// The connection ends after this many timeouts without a released packet.
const MAX_TIMEOUT_COUNT: usize = 8;

/// One unit of input.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Arrival {
    Packet(Bytes),
    /// A datagram that is not a sequence of whole packets.
    Malformed(Bytes),
    /// Bytes of a stream whose packet boundaries are unknown.
    Rejected(Bytes, Rejection),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Rejection {
    #[error("the rest of a packet did not arrive within packet_timeout_ms")]
    Timeout,
    #[error("these bytes end a packet that had timed out")]
    LateRemainder,
    #[error("these packets may be a further part of a packet that had timed out")]
    Ambiguous,
    #[error("the connection ended inside a packet")]
    Disconnected,
    #[error("{MAX_UNALIGNED_BYTES} bytes arrived after a timeout, without a pause at the end of a packet")]
    Unaligned,
    #[error("{0}")]
    InvalidHeader(PacketError),
    #[error("{0}")]
    InvalidFrame(orbital_frames::FrameError),
    #[error(
        "these bytes of a transfer frame are no whole packet; they are invalid, or a frame before or after them is missing"
    )]
    Fragment,
    #[error("these bytes are an encapsulation packet (version 7), and the gate takes only space packets")]
    Encapsulation,
    #[error("the count of virtual channel {virtual_channel} skips {frame_count} transfer frames, modulo 256")]
    MissingFrames { virtual_channel: u8, frame_count: u8 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StreamKind {
    /// A wrong length field would take bytes of the next command, so packets are released only when all the bytes
    /// received so far are whole packets.
    Commands,
    /// Each packet is released when it is complete.
    Telemetry { has_zero_fill: bool },
}

/// Divides the bytes of one connection.
pub(crate) trait Splitter {
    /// Returns whether the stream has no known boundary any more, so that the connection must end.
    fn is_broken(&self) -> bool;
    fn has_partial_input(&self) -> bool;
    fn handle_bytes(&mut self, bytes: &[u8]) -> Vec<Arrival>;
    /// Rejects the bytes that have not been released, if there are any.
    fn reject_buffer(&mut self, rejection: Rejection) -> Vec<Arrival>;
}

pub(crate) struct StreamSplitter {
    kind: StreamKind,
    buffer: BytesMut,
    /// The sizes of the whole packets at the start of `buffer`, and their sum.
    packet_sizes: Vec<usize>,
    parsed_size: usize,
    /// For each timeout since the last release: its incomplete packet, and the bytes that timed out after it.
    timed_out_prefixes: Vec<Vec<u8>>,
    is_broken: bool,
}

/// Returns the packets of `bytes`, if there is at least one and nothing else.
pub(crate) fn split_whole_packets(mut bytes: Bytes) -> Option<Vec<Bytes>> {
    let mut packets = Vec::new();
    while packets.is_empty() || !bytes.is_empty() {
        packets.push(bytes.split_to(Packet::parse_first(&bytes).ok()?.get_bytes().len()));
    }
    Some(packets)
}

impl Splitter for StreamSplitter {
    fn is_broken(&self) -> bool {
        self.is_broken
    }

    fn has_partial_input(&self) -> bool {
        !self.buffer.is_empty()
    }

    fn handle_bytes(&mut self, bytes: &[u8]) -> Vec<Arrival> {
        self.buffer.extend_from_slice(bytes);
        if self.is_inside_timed_out_packet() && !self.is_late_remainder() {
            return self.reject_buffer(Rejection::Ambiguous);
        }
        let mut arrivals = Vec::new();
        let cause = loop {
            if self.kind == (StreamKind::Telemetry { has_zero_fill: true }) {
                self.buffer.advance(self.buffer.iter().take_while(|&&byte| byte == 0).count());
            }
            let size = match Packet::parse_first(&self.buffer[self.parsed_size..]) {
                Ok(packet) => packet.get_bytes().len(),
                Err(cause) => break cause,
            };
            self.packet_sizes.push(size);
            self.parsed_size += size;
            if self.kind != StreamKind::Commands || self.parsed_size == self.buffer.len() {
                arrivals.extend(self.release_packets());
            }
        };
        if self.is_late_remainder() {
            arrivals.extend(self.reject_buffer(Rejection::LateRemainder));
        } else if cause != PacketError::Truncated {
            arrivals.extend(self.reject_buffer(Rejection::InvalidHeader(cause)));
        } else if self.buffer.len() > MAX_UNALIGNED_BYTES {
            arrivals.extend(match self.timed_out_prefixes.is_empty() {
                true => self.take_packets(self.packet_sizes.len().saturating_sub(ALIGNED_PACKET_COUNT)),
                false => self.reject_buffer(Rejection::Unaligned),
            });
        }
        arrivals
    }

    fn reject_buffer(&mut self, rejection: Rejection) -> Vec<Arrival> {
        let bytes = self.buffer.split().freeze();
        let partial_packet = bytes.slice(std::mem::take(&mut self.parsed_size)..);
        self.packet_sizes.clear();
        if rejection == Rejection::Timeout {
            for prefix in &mut self.timed_out_prefixes {
                prefix.extend_from_slice(&bytes);
            }
            self.timed_out_prefixes.push(partial_packet.to_vec());
        } else {
            self.timed_out_prefixes.clear();
        }
        self.is_broken |= self.timed_out_prefixes.len() >= MAX_TIMEOUT_COUNT;
        // Mission control writes whole commands, so its next write starts at a packet boundary.
        self.is_broken |=
            self.kind != StreamKind::Commands || !matches!(rejection, Rejection::Timeout | Rejection::LateRemainder);
        Vec::from_iter((!bytes.is_empty()).then_some(Arrival::Rejected(bytes, rejection)))
    }
}

impl StreamSplitter {
    pub fn new(kind: StreamKind) -> Self {
        let (buffer, packet_sizes, timed_out_prefixes) = Default::default();
        Self { kind, buffer, packet_sizes, parsed_size: 0, timed_out_prefixes, is_broken: false }
    }

    fn is_inside_timed_out_packet(&self) -> bool {
        let is_incomplete = |prefix: &Vec<u8>| {
            !prefix.is_empty()
                && Packet::parse_first(&[prefix, &self.buffer[..]].concat()) == Err(PacketError::Truncated)
        };
        self.timed_out_prefixes.iter().any(is_incomplete) && split_whole_packets(self.buffer.clone().freeze()).is_some()
    }

    fn release_packets(&mut self) -> Vec<Arrival> {
        if self.is_late_remainder() {
            return Vec::new();
        }
        self.timed_out_prefixes.clear();
        self.take_packets(self.packet_sizes.len())
    }

    fn take_packets(&mut self, count: usize) -> Vec<Arrival> {
        self.parsed_size -= self.packet_sizes[..count].iter().sum::<usize>();
        self.packet_sizes.drain(..count).map(|size| Arrival::Packet(self.buffer.split_to(size).freeze())).collect()
    }

    /// The rest of a wrapper can be a whole packet itself, which must not run apart from its wrapper.
    fn is_late_remainder(&self) -> bool {
        let is_completed =
            |prefix: &Vec<u8>| split_whole_packets([&prefix[..], &self.buffer].concat().into()).is_some();
        self.timed_out_prefixes.iter().any(is_completed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PACKET: [u8; 8] = [0x18, 0x10, 0xc0, 0x00, 0x00, 0x01, 0xaa, 0x00];
    const TELEMETRY: StreamKind = StreamKind::Telemetry { has_zero_fill: false };

    fn create_packets(count: usize) -> Vec<Arrival> {
        (0..count).map(|_| Arrival::Packet(Bytes::from_static(&PACKET))).collect()
    }

    fn create_rejection(bytes: &[u8], rejection: Rejection) -> Arrival {
        Arrival::Rejected(Bytes::copy_from_slice(bytes), rejection)
    }

    #[test]
    fn split_stream_at_any_segment_size() {
        let filled = [&PACKET[..], &[0], &PACKET, &[0; 30], &PACKET].concat();
        let fill_kind = StreamKind::Telemetry { has_zero_fill: true };
        for (kind, stream) in
            [(StreamKind::Commands, PACKET.repeat(3)), (TELEMETRY, PACKET.repeat(3)), (fill_kind, filled)]
        {
            for segment_size in 1..=stream.len() {
                let mut splitter = StreamSplitter::new(kind);
                let arrivals = stream.chunks(segment_size).flat_map(|segment| splitter.handle_bytes(segment));
                assert_eq!(Vec::from_iter(arrivals), create_packets(3));
                assert!(!splitter.has_partial_input() && !splitter.is_broken);
            }
        }
    }

    #[test]
    fn release_every_command_of_a_stream_whose_reads_never_end_with_a_packet() {
        let packet_count = 2 * MAX_UNALIGNED_BYTES / PACKET.len();
        let stream = PACKET.repeat(packet_count);
        let mut splitter = StreamSplitter::new(StreamKind::Commands);
        let segments = std::iter::once(&stream[..1]).chain(stream[1..].chunks(65_536));
        assert!(
            Vec::from_iter(segments.flat_map(|segment| splitter.handle_bytes(segment))) == create_packets(packet_count)
        );
    }

    #[test]
    fn never_complete_command_with_bytes_of_next_one() {
        // In the second case, the misaligned header claims more bytes than the next write has.
        let ambiguous = vec![create_rejection(&PACKET, Rejection::Ambiguous)];
        for (stream, expected) in
            [(PACKET[..7].to_vec(), create_packets(1)), ([&PACKET[..7], &PACKET, &PACKET].concat(), ambiguous)]
        {
            let mut splitter = StreamSplitter::new(StreamKind::Commands);
            assert_eq!(splitter.handle_bytes(&stream), []);
            assert_eq!(splitter.reject_buffer(Rejection::Timeout), [create_rejection(&stream, Rejection::Timeout)]);
            assert_eq!(splitter.handle_bytes(&PACKET), expected);
        }
    }

    #[test]
    fn never_release_inner_command_of_delayed_wrapper() {
        let mut splitter = StreamSplitter::new(StreamKind::Commands);
        assert_eq!(splitter.handle_bytes(&[0x18, 0x0b, 0xc0, 0x00, 0x00, 0x07]), []);
        assert_eq!(splitter.reject_buffer(Rejection::Timeout).len(), 1);
        assert_eq!(splitter.handle_bytes(&PACKET), [create_rejection(&PACKET, Rejection::LateRemainder)]);
        assert_eq!(splitter.handle_bytes(&PACKET), create_packets(1));
    }

    #[test]
    fn never_release_inner_command_after_repeated_timeouts() {
        for segments in [&[&[0x18][..], &[0x0b, 0xc0, 0, 0, 7]][..], &[&[0x18], &[0x0b, 0xc0, 0, 0], &[7]]] {
            let mut splitter = StreamSplitter::new(StreamKind::Commands);
            for segment in segments {
                assert_eq!(splitter.handle_bytes(segment), []);
                assert_eq!(splitter.reject_buffer(Rejection::Timeout).len(), 1);
            }
            assert_eq!(splitter.handle_bytes(&PACKET), [create_rejection(&PACKET, Rejection::LateRemainder)]);
            assert_eq!(splitter.handle_bytes(&PACKET), create_packets(1));
        }
    }

    #[test]
    fn end_connection_at_packet_that_may_be_inside_timed_out_wrapper() {
        let mut splitter = StreamSplitter::new(StreamKind::Commands);
        assert_eq!(splitter.handle_bytes(&[0x18, 0x0b, 0xc0, 0x00, 0x00, 0x0f]), []);
        assert_eq!(splitter.reject_buffer(Rejection::Timeout).len(), 1);
        assert_eq!(splitter.handle_bytes(&PACKET), [create_rejection(&PACKET, Rejection::Ambiguous)]);
        assert!(splitter.is_broken);
    }

    #[test]
    fn end_connection_at_invalid_header_or_unstated_fill() {
        let cases = [(&b"POST / HTTP/1.1"[..], PacketError::UnsupportedVersion(2)), (&[0; 14], PacketError::ZeroFill)];
        for ((bytes, cause), kind) in
            cases.into_iter().flat_map(|case| [(case, StreamKind::Commands), (case, TELEMETRY)])
        {
            let mut splitter = StreamSplitter::new(kind);
            assert_eq!(splitter.handle_bytes(bytes), [create_rejection(bytes, Rejection::InvalidHeader(cause))]);
            assert!(splitter.is_broken);
        }
    }

    #[test]
    fn split_datagram_only_if_it_is_whole_packets() {
        assert_eq!(split_whole_packets(PACKET.repeat(2).into()).unwrap(), [&PACKET[..]; 2]);
        for datagram in [Vec::new(), vec![0; 14], [&PACKET[..], &[0]].concat(), [&PACKET[..], &PACKET[..7]].concat()] {
            assert_eq!(split_whole_packets(datagram.into()), None);
        }
    }
}
