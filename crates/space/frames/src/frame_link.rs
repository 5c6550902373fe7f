//! One end of the pass protocol over transfer frames, and the carriers that the frames imply.
//!
//! A packet's data is a center's number, big-endian, and one datagram of the pass protocol: the sender in a TC packet, and
//! the receiver in a TM packet. A radio reports no carrier, so a gateway counts a satellite as reachable while any of its
//! TM frames arrive, and a satellite a center while its packets do. A packet without a datagram is the gateway's beacon.

use crate::space_packet::encode_packet;
use crate::tc::{SegmentAssembler, TcFrame};
use crate::tm::{Extracted, PacketExtractor, TmEncoder, TmFrame};
use crate::{FrameError, FrameParameters};
use orbital_protocol::ccsds::Packet;
use orbital_protocol::{MissionTime, NodeId, PRIMARY_HEADER_BYTES};
use std::collections::BTreeMap;

/// A peer is unreachable after this much silence.
pub const LOCK_TIMEOUT_MS: u64 = 30_000;
const BEACON_INTERVAL_MS: u64 = 5_000;
/// A partial TM frame waits for more data for as long as this many frames take.
const FLUSH_DELAY_FRAME_COUNT: u64 = 2;
const PACKET_OVERHEAD_BYTES: usize = PRIMARY_HEADER_BYTES + size_of::<u16>();
/// The rate of a carrier allows for the overhead of datagrams of this size, which a busy link sends.
const FULL_DATAGRAM_BYTES: usize = 1024;
/// Bounds the state that frames with arbitrary identifiers can create.
const MAX_PEER_COUNT: usize = 256;

pub struct FrameLink {
    node: NodeId,
    parameters: FrameParameters,
    lock_timeout_ms: u64,
    peers: BTreeMap<NodeId, Peer>,
    /// Absent in a gateway.
    spacecraft: Option<Spacecraft>,
    frames: Vec<Vec<u8>>,
}

#[derive(Default)]
struct Peer {
    expiry_time: MissionTime,
    /// The other fields are a gateway's.
    next_beacon_time: MissionTime,
    sent_packet_count: u16,
    extractor: PacketExtractor,
}

struct Spacecraft {
    identifier: u16,
    assembler: SegmentAssembler,
    encoder: TmEncoder,
    sent_packet_count: u16,
    flush_time: Option<MissionTime>,
}

impl FrameLink {
    /// `lock_timeout_ms` is [`LOCK_TIMEOUT_MS`], or more on an accelerated clock.
    pub fn new(node: NodeId, parameters: FrameParameters, lock_timeout_ms: u64) -> Result<Self, String> {
        parameters.validate_fields()?;
        let create_spacecraft = || {
            let identifier = parameters.find_spacecraft_id(node);
            let identifier = identifier.ok_or_else(|| format!("spacecraft_ids must list satellite {node}"))?;
            let (assembler, encoder) = (SegmentAssembler::default(), parameters.create_tm_encoder(identifier));
            Ok::<_, String>(Spacecraft { identifier, assembler, encoder, sent_packet_count: 0, flush_time: None })
        };
        let spacecraft = node.is_satellite().then(create_spacecraft).transpose()?;
        Ok(Self { node, parameters, lock_timeout_ms, peers: BTreeMap::new(), spacecraft, frames: Vec::new() })
    }

    /// Takes a frame of any virtual channel, and returns the datagrams that it completes, with their senders.
    pub fn handle_frame(&mut self, now: MissionTime, bytes: &[u8]) -> Result<Vec<(NodeId, Vec<u8>)>, FrameError> {
        let mut datagrams = if self.spacecraft.is_some() {
            self.handle_tc_frame(now, bytes)?
        } else {
            self.handle_tm_frame(now, bytes)?
        };
        datagrams.retain(|(_, datagram)| !datagram.is_empty());
        Ok(datagrams)
    }

    /// Drops `datagram` if `peer` is unreachable.
    pub fn send_datagram(&mut self, now: MissionTime, peer: NodeId, datagram: &[u8]) {
        let Some(state) = self.peers.get_mut(&peer) else { return };
        let create_packet = |is_telecommand, center: NodeId, packet_count: &mut u16| {
            let sequence_count = std::mem::replace(packet_count, packet_count.wrapping_add(1));
            let data = [&center.0.to_be_bytes(), datagram].concat();
            encode_packet(is_telecommand, self.parameters.apid, sequence_count, &data)
        };
        if let Some(spacecraft) = &mut self.spacecraft {
            let frames = spacecraft.encoder.push_packet(&create_packet(false, peer, &mut spacecraft.sent_packet_count));
            let delay_ms = FLUSH_DELAY_FRAME_COUNT * 1000 * self.parameters.tm_frame_bytes as u64
                / u64::from(self.parameters.downlink_bytes_per_s);
            let flush_time = spacecraft.flush_time.filter(|_| frames.is_empty()).unwrap_or(now.add_ms(delay_ms));
            spacecraft.flush_time = spacecraft.encoder.has_partial_frame().then_some(flush_time);
            self.frames.extend(frames);
        } else if let Some(identifier) = self.parameters.find_spacecraft_id(peer) {
            let packet = create_packet(true, self.node, &mut state.sent_packet_count);
            state.next_beacon_time = now.add_ms(BEACON_INTERVAL_MS);
            self.frames.extend(self.parameters.get_tc_channel(identifier).encode_frames(&packet));
        }
    }

    /// Handles what is due, and returns the frames for the radio.
    pub fn poll_frames(&mut self, now: MissionTime) -> Vec<Vec<u8>> {
        // A time that is further ahead than it was set follows from a clock that has stepped back.
        let max_time = now.add_ms(self.lock_timeout_ms);
        self.peers.retain(|_, peer| now < peer.expiry_time);
        self.peers.values_mut().for_each(|peer| peer.expiry_time = peer.expiry_time.min(max_time));
        if let Some(spacecraft) = &mut self.spacecraft {
            if spacecraft.flush_time.take_if(|time| *time <= now || *time > max_time).is_some() {
                self.frames.extend(spacecraft.encoder.flush_frame());
            }
        } else {
            let is_due = |time: MissionTime| time <= now || time > max_time;
            let due_peers = self.peers.iter().filter(|(_, peer)| is_due(peer.next_beacon_time));
            Vec::from_iter(due_peers.map(|(&id, _)| id)).into_iter().for_each(|id| self.send_datagram(now, id, &[]));
        }
        std::mem::take(&mut self.frames)
    }

    pub fn get_deadline(&self) -> Option<MissionTime> {
        let beacon_times = self.peers.values().filter(|_| self.spacecraft.is_none()).map(|peer| peer.next_beacon_time);
        let flush_time = self.spacecraft.as_ref().and_then(|spacecraft| spacecraft.flush_time);
        self.peers.values().map(|peer| peer.expiry_time).chain(beacon_times).chain(flush_time).min()
    }

    /// Returns each reachable peer, and the bytes of datagrams per second that may be sent to it.
    pub fn list_carriers(&self) -> impl Iterator<Item = (NodeId, u32)> {
        let packet_bytes = FULL_DATAGRAM_BYTES + PACKET_OVERHEAD_BYTES;
        let (bytes_per_s, frame_bytes) = if let Some(spacecraft) = &self.spacecraft {
            // One transmitter serves all centers in view.
            let bytes_per_s = self.parameters.downlink_bytes_per_s as usize / self.peers.len().max(1);
            (bytes_per_s, (packet_bytes * self.parameters.tm_frame_bytes).div_ceil(spacecraft.encoder.get_data_size()))
        } else {
            let overhead_bytes = self.parameters.get_tc_channel(0).get_overhead_bytes();
            let frame_count = packet_bytes.div_ceil(self.parameters.max_tc_frame_bytes - overhead_bytes);
            (self.parameters.uplink_bytes_per_s as usize, packet_bytes + frame_count * overhead_bytes)
        };
        let rate = (bytes_per_s as u64 * FULL_DATAGRAM_BYTES as u64 / frame_bytes as u64).max(1) as u32;
        self.peers.keys().map(move |&peer| (peer, rate))
    }

    fn handle_tc_frame(&mut self, now: MissionTime, bytes: &[u8]) -> Result<Vec<(NodeId, Vec<u8>)>, FrameError> {
        let spacecraft = self.spacecraft.as_mut().expect("only a satellite receives TC frames");
        let frame = TcFrame::parse_frame(bytes, self.parameters.has_error_control)?;
        if frame.spacecraft_id != spacecraft.identifier {
            return Err(FrameError::UnknownSpacecraft(frame.spacecraft_id));
        }
        if frame.virtual_channel != self.parameters.virtual_channel {
            return Ok(Vec::new());
        }
        let packets = spacecraft.assembler.handle_frame(&frame, self.parameters.map_id).unwrap_or_default();
        let (mut rest, mut datagrams) = (&packets[..], Vec::new());
        while let Ok(packet) = Packet::parse_first(rest) {
            rest = &rest[packet.get_bytes().len()..];
            datagrams.extend(self.read_datagram(packet).filter(|(center, _)| self.renew_peer(now, *center).is_some()));
        }
        Ok(datagrams)
    }

    fn handle_tm_frame(&mut self, now: MissionTime, bytes: &[u8]) -> Result<Vec<(NodeId, Vec<u8>)>, FrameError> {
        let frame = TmFrame::parse_frame(bytes, self.parameters.get_tm_format())?;
        let satellite = self.parameters.find_satellite(frame.spacecraft_id)?;
        let is_ledger_channel = frame.virtual_channel == self.parameters.virtual_channel;
        let Some(peer) = self.renew_peer(now, satellite).filter(|_| is_ledger_channel) else { return Ok(Vec::new()) };
        let results = peer.extractor.handle_frame(&frame)?;
        let read_result = |result: &Extracted| {
            let Extracted::Packet(bytes) = result else { return None };
            let (center, datagram) = self.read_datagram(Packet::parse_first(bytes).ok()?)?;
            (center == self.node).then_some((satellite, datagram))
        };
        Ok(results.iter().filter_map(read_result).collect())
    }

    fn read_datagram(&self, packet: Packet<'_>) -> Option<(NodeId, Vec<u8>)> {
        let (center, datagram) = packet.get_bytes()[PRIMARY_HEADER_BYTES..].split_first_chunk()?;
        let center = NodeId(u16::from_be_bytes(*center));
        (packet.get_apid() == self.parameters.apid && center.is_center()).then(|| (center, datagram.to_vec()))
    }

    fn renew_peer(&mut self, now: MissionTime, id: NodeId) -> Option<&mut Peer> {
        if self.peers.len() >= MAX_PEER_COUNT && !self.peers.contains_key(&id) {
            return None;
        }
        let peer = self.peers.entry(id).or_default();
        peer.expiry_time = now.add_ms(self.lock_timeout_ms);
        Some(peer)
    }
}
