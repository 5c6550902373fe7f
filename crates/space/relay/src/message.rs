//! The messages of a pass or a WAN session.

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_command::courier;
use orbital_protocol::NodeId;
use orbital_protocol::codec::{self, DecodeError};

pub const MESSAGE_FORMAT_VERSION: u8 = 2;

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Root(orbital_root::Message),
    Courier(courier::Message),
    Briefing(courier::Briefing),
    /// Between gateways: asks for an [`Self::Attestation`] to forward to `satellite`.
    AttestationRequest {
        satellite: NodeId,
    },
    Attestation(courier::SignedAttestation),
    Plan(crate::PlanMessage),
}

impl Message {
    /// Returns the bytes of one link message.
    pub fn encode_message(&self) -> Vec<u8> {
        codec::encode_versioned(MESSAGE_FORMAT_VERSION, self)
    }

    pub fn decode_message(bytes: &[u8]) -> Result<Self, DecodeError> {
        codec::decode_versioned(MESSAGE_FORMAT_VERSION, bytes)
    }
}
