//! The messages of a pass or a WAN session.

use borsh::{BorshDeserialize, BorshSerialize};
use orbital_command::courier;
use orbital_protocol::codec::{self, DecodeError};
use orbital_protocol::{AnchorCertificate, Checkpoint};

pub const MESSAGE_FORMAT_VERSION: u8 = 2;

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum PassMessage {
    Root(orbital_root::Message) = 0,
    Courier(courier::CourierMessage) = 1,
    Briefing(courier::Briefing) = 2,
    /// Tags 3 and 4 are reserved.
    Plan(crate::PlanMessage) = 5,
    /// From a satellite to a gateway; see [`orbital_root::Replica::take_pruned_certificates`].
    PrunedAnchors(Vec<AnchorCertificate>) = 6,
    /// It needs format 4.
    GuardedBriefing(courier::Briefing, courier::Barrier) = 7,
    /// From a gateway: those of [`Self::PrunedAnchors`] that the validators have found on the root's branch. It needs format 5.
    MatchingAnchors(Vec<Checkpoint>) = 8,
}

impl PassMessage {
    /// Returns the bytes of one link message.
    pub fn encode_message(&self) -> Vec<u8> {
        codec::encode_versioned(MESSAGE_FORMAT_VERSION, self)
    }

    pub fn decode_message(bytes: &[u8]) -> Result<Self, DecodeError> {
        codec::decode_versioned(MESSAGE_FORMAT_VERSION, bytes)
    }
}
