//! The headers of encapsulation packets (CCSDS 133.1), which can share a virtual channel with space packets.

use orbital_protocol::ccsds::{Packet, PacketError};

const VERSION: u8 = 7;
/// A longer one is returned in fragments, so that a wrong length field cannot fill the memory.
const MAX_PACKET_BYTES: usize = 1 << 20;

pub(crate) fn is_encapsulation_packet(bytes: &[u8]) -> bool {
    bytes.first().is_some_and(|byte| byte >> 5 == VERSION)
}

/// Its protocol identifier is 0.
pub(crate) fn is_idle_encapsulation_packet(bytes: &[u8]) -> bool {
    bytes.first().is_some_and(|byte| byte >> 2 == VERSION << 3)
}

/// Returns the size of the whole space packet or encapsulation packet at the start of `bytes`.
pub(crate) fn measure_packet(bytes: &[u8]) -> Result<usize, PacketError> {
    if !is_encapsulation_packet(bytes) {
        return Packet::parse_first(bytes).map(|packet| packet.get_bytes().len());
    }
    // The second half of the header has the size of the packet, including that header.
    let header_size = 1 << (bytes[0] & 0b11);
    let length_field = bytes.get(header_size / 2..header_size).ok_or(PacketError::Truncated)?;
    let size = match header_size {
        1 => 1,
        _ => length_field.iter().fold(0, |size, byte| size << 8 | usize::from(*byte)),
    };
    if !(header_size..=MAX_PACKET_BYTES).contains(&size) {
        return Err(PacketError::UnsupportedVersion(VERSION));
    }
    if size <= bytes.len() { Ok(size) } else { Err(PacketError::Truncated) }
}
