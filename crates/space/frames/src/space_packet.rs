//! Writes unsegmented space packets without a secondary header.

use orbital_protocol::PRIMARY_HEADER_BYTES;
use orbital_protocol::ccsds::Packet;

pub(crate) const MIN_PACKET_BYTES: usize = PRIMARY_HEADER_BYTES + 1;

/// `data` has 1 to 65,536 bytes.
pub(crate) fn encode_packet(is_telecommand: bool, apid: u16, sequence_count: u16, data: &[u8]) -> Vec<u8> {
    let words = [
        u16::from(is_telecommand) << 12 | apid,
        0xc000 | (sequence_count % Packet::SEQUENCE_COUNT_MODULUS),
        u16::try_from(data.len() - 1).expect("the data fits into a packet"),
    ];
    [words.map(u16::to_be_bytes).as_flattened(), data].concat()
}

pub(crate) fn encode_idle_packet(size: usize) -> Vec<u8> {
    encode_packet(false, Packet::IDLE_APID, 0, &vec![0x55; size - PRIMARY_HEADER_BYTES])
}

/// Tests the start of a packet. A single byte passes if an idle packet can start with it.
pub(crate) fn is_idle_packet(bytes: &[u8]) -> bool {
    match *bytes {
        [high, low, ..] => u16::from_be_bytes([high, low]) & Packet::IDLE_APID == Packet::IDLE_APID,
        [high] => high == 0x07,
        [] => false,
    }
}
