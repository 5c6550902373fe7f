//! The UDP format between a node and its modem: a version byte and one borsh message per packet.
//!
//! The modem reports its whole state, never a change, and repeats it. A lost packet is therefore repaired by the
//! next one. A node sends [`ToModem::RequestStatus`] when it starts.

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::NodeId;
use orbital_protocol::codec::{self, DecodeError};

const FORMAT_VERSION: u8 = 1;

/// A receive buffer of this size holds any packet: a frame, or the status of more than 2,700 carriers.
pub const MAX_PACKET_SIZE: usize = 16 * 1024;

/// A transmitter that is up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Carrier {
    pub peer: NodeId,
    pub bytes_per_s: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToModem {
    RequestStatus,
    /// The modem drops the datagram if the carrier toward `peer` is down.
    Datagram {
        peer: NodeId,
        datagram: Vec<u8>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FromModem {
    /// Every carrier that is up, for [`crate::Endpoint::handle_carriers`].
    Status { carriers: Vec<Carrier> },
    /// A datagram as received, possibly corrupted or truncated, for [`crate::Endpoint::handle_datagram`].
    Datagram { peer: NodeId, datagram: Vec<u8> },
}

/// The encoding of both directions.
pub trait ModemPacket: BorshSerialize + BorshDeserialize {
    fn encode_packet(&self) -> Vec<u8> {
        codec::encode_versioned(FORMAT_VERSION, self)
    }

    fn decode_packet(bytes: &[u8]) -> Result<Self, DecodeError> {
        codec::decode_versioned(FORMAT_VERSION, bytes)
    }
}

impl ModemPacket for ToModem {}
impl ModemPacket for FromModem {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn match_known_encoding_and_reject_others() {
        let status = FromModem::Status { carriers: vec![Carrier { peer: NodeId(1001), bytes_per_s: 2000 }] };
        let bytes = [1, 0, 1, 0, 0, 0, 233, 3, 208, 7, 0, 0];
        assert_eq!(status.encode_packet(), bytes);
        assert_eq!(FromModem::decode_packet(&bytes).unwrap(), status);
        assert!(matches!(FromModem::decode_packet(&bytes[..11]), Err(DecodeError::Malformed(_))));
        assert!(matches!(ToModem::decode_packet(&[2, 0]), Err(DecodeError::UnsupportedVersion { version: 2, .. })));
        assert!(matches!(ToModem::decode_packet(&[1, 0, 0]), Err(DecodeError::Malformed(_))));
    }
}
