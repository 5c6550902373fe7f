//! The fields of a CCSDS packet that a mission control system computes outside XTCE: length, sequence count, checksum.

use orbital_protocol::ccsds::Packet;
use std::ops::Range;

pub const SEQUENCE_COUNT_BITS: Range<usize> = 18..32;
const LENGTH_BITS: Range<usize> = 32..48;
const HEADER_BYTES: usize = 6;
const CRC_16_CCITT: crc::Crc<u16> = crc::Crc::<u16>::new(&crc::CRC_16_IBM_3740);

#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub enum Checksum {
    #[default]
    None,
    /// The packet error control of PUS, which follows the container.
    Crc16Ccitt,
    /// The byte of a cFS command header that makes the XOR of all bytes 0xff.
    Cfs { byte_index: usize },
}

impl Checksum {
    /// Lists the name and the bits of each field that [`Self::complete_packet`] overwrites.
    pub fn list_computed_fields(self) -> impl Iterator<Item = (&'static str, Range<usize>)> {
        let checksum = match self {
            Self::Cfs { byte_index } => Some(("checksum", 8 * byte_index..8 * (byte_index + 1))),
            Self::None | Self::Crc16Ccitt => None,
        };
        [("length field", LENGTH_BITS)].into_iter().chain(checksum)
    }

    /// Returns whether the sender sets the bit at `position`, so that it does not identify a command.
    pub fn is_computed_bit(self, position: usize) -> bool {
        SEQUENCE_COUNT_BITS.contains(&position) || self.list_computed_fields().any(|(_, bits)| bits.contains(&position))
    }

    /// Checks that each computed field of `container` is 0, or already has its value in `packet`.
    pub fn check_placeholders(self, container: &[u8], packet: &[u8]) -> Result<(), String> {
        for (name, bits) in self.list_computed_fields() {
            let indexes = bits.start / 8..bits.end / 8;
            let Some((defined, computed)) = container.get(indexes.clone()).zip(packet.get(indexes)) else { continue };
            if defined != computed && defined.iter().any(|byte| *byte != 0) {
                return Err(format!(
                    "the packet's {name}, 0x{}, overwrites an argument or a fixed value, 0x{} at offset {}",
                    hex::encode(computed),
                    hex::encode(defined),
                    bits.start / 8
                ));
            }
        }
        Ok(())
    }

    pub fn complete_packet(self, container: &[u8]) -> Result<Vec<u8>, String> {
        let packet_size = container.len() + self.get_trailer_size();
        let min_size = HEADER_BYTES + if self == Self::None { 1 } else { 2 };
        if packet_size < min_size || container[0] >> 5 != 0 {
            return Err(format!("it is not a CCSDS packet, which has version 0 and at least {min_size} bytes"));
        }
        let mut packet = container.to_vec();
        packet[4..HEADER_BYTES].copy_from_slice(&((packet_size - HEADER_BYTES - 1) as u16).to_be_bytes());
        match self {
            Self::None => {}
            Self::Crc16Ccitt => packet.extend(CRC_16_CCITT.checksum(&packet).to_be_bytes()),
            Self::Cfs { byte_index } => packet[byte_index] ^= packet.iter().fold(0xff, |sum, byte| sum ^ byte),
        }
        Ok(packet)
    }

    pub fn extract_container(self, packet: &[u8]) -> Result<&[u8], String> {
        if !Packet::parse_first(packet).is_ok_and(|first| first.get_bytes() == packet) {
            return Err("the bytes are not exactly one CCSDS packet".into());
        }
        let container = &packet[..packet.len() - self.get_trailer_size()];
        if self.complete_packet(container)? != packet {
            return Err("the packet's checksum is wrong".into());
        }
        Ok(container)
    }

    fn get_trailer_size(self) -> usize {
        if self == Self::Crc16Ccitt { 2 } else { 0 }
    }
}
