//! What a replica keeps on disk.

use crate::{BlockError, SignedBlock, ViewCertificate, safety::VoteState};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::{
    codec::{self, DecodeError},
    *,
};
use std::sync::Arc;

pub const DURABLE_FORMAT_VERSION: u8 = 1;

/// One record that replaces the previous one. The driver stores it atomically, with a checksum.
///
/// It holds the blocks behind the last votes too: if every node lost them in a joint restart, no later block could
/// extend the locks.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DurableState {
    pub(crate) genesis_hash: Hash,
    pub(crate) node: NodeId,
    pub(crate) votes: VoteState,
    pub(crate) view: View,
    pub(crate) view_certificate: Option<Arc<ViewCertificate>>,
    pub(crate) snapshot: Arc<RootSnapshot>,
    /// Parents first.
    pub(crate) blocks: Vec<Arc<SignedBlock>>,
    pub(crate) prepare_certificate: Option<Arc<QuorumCertificate>>,
}

impl DurableState {
    pub fn encode(&self) -> Vec<u8> {
        codec::encode_versioned(DURABLE_FORMAT_VERSION, self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        codec::decode_versioned(DURABLE_FORMAT_VERSION, bytes)
    }

    pub fn get_snapshot(&self) -> &Arc<RootSnapshot> {
        &self.snapshot
    }
}

/// What the driver found on disk.
#[derive(Debug, Clone)]
#[expect(clippy::large_enum_variant, reason = "one value exists per start")]
pub enum StoredState {
    /// The record that provisioning wrote: this key has never signed.
    Provisioned,
    /// The disk is empty or corrupt. A satellite must rejoin.
    Lost,
    Restored(DurableState),
}

/// Why a stored state is unusable. The replica then starts as after [`StoredState::Lost`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RestoreError {
    #[error("stored state belongs to node {node} of genesis {genesis_hash}")]
    WrongOwner { node: NodeId, genesis_hash: Hash },
    #[error("stored state lacks block {0}")]
    MissingBlock(Hash),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error(transparent)]
    Block(#[from] BlockError),
}
