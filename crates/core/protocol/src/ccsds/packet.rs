use crate::PRIMARY_HEADER_BYTES;

/// One whole space packet of 7 to 65,542 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Packet<'a> {
    bytes: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PacketError {
    #[error("packet version is {0}, expected 0")]
    UnsupportedVersion(u8),
    #[error("the input ends inside a packet")]
    Truncated,
    #[error("found zero fill where a packet should start")]
    ZeroFill,
}

impl<'a> Packet<'a> {
    /// The sequence count has 14 bits.
    pub const SEQUENCE_COUNT_MODULUS: u16 = 1 << 14;
    /// Section 4.1.3.3.4.4. An idle packet is fill that no application generated.
    pub const IDLE_APID: u16 = 0x07ff;

    /// Parses the packet at the start of `input`.
    pub fn parse_first(input: &'a [u8]) -> Result<Self, PacketError> {
        input.get(..Self::read_size(input)?).map(|bytes| Self { bytes }).ok_or(PacketError::Truncated)
    }

    /// Returns the size of the packet whose primary header starts `input`.
    pub(crate) fn read_size(input: &[u8]) -> Result<usize, PacketError> {
        match *input {
            [first @ 0x20..=0xff, ..] => Err(PacketError::UnsupportedVersion(first >> 5)),
            // Two or more bytes of fill would parse as a continuation segment of APID 0.
            [0, 0, 0..0x40, ..] => Err(PacketError::ZeroFill),
            // Section 4.1.3.5: the length field is the size of the data field minus 1.
            [_, _, _, _, high, low, ..] => Ok(PRIMARY_HEADER_BYTES + usize::from(u16::from_be_bytes([high, low])) + 1),
            _ => Err(PacketError::Truncated),
        }
    }

    /// Returns the packet with its primary header.
    pub fn get_bytes(&self) -> &'a [u8] {
        self.bytes
    }

    pub fn is_telecommand(&self) -> bool {
        self.bytes[0] & 0x10 != 0
    }

    /// Section 4.1.3.4.2: tests whether both sequence flags are set.
    pub fn is_unsegmented(&self) -> bool {
        self.bytes[2] >> 6 == 0b11
    }

    pub fn get_apid(&self) -> u16 {
        read_apid(self.bytes).expect("a packet has a primary header")
    }

    pub fn get_sequence_count(&self) -> u16 {
        u16::from_be_bytes([self.bytes[2], self.bytes[3]]) % Self::SEQUENCE_COUNT_MODULUS
    }
}

pub(crate) fn read_apid(header: &[u8]) -> Option<u16> {
    header.first_chunk().map(|bytes| u16::from_be_bytes(*bytes) & 0x07ff)
}
