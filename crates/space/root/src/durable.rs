//! What a replica keeps on disk.

use crate::{BlockError, SignedBlock, ViewCertificate, safety::VoteState};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::sync::Arc;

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
    pub fn get_snapshot(&self) -> &Arc<RootSnapshot> {
        &self.snapshot
    }
}

/// What the driver stores, and finds on disk at a start. The order of the variants is part of the disk format.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub enum StoredState {
    /// The disk is empty or corrupt, so the node may have voted and forgotten it. A satellite must rejoin.
    #[default]
    Lost,
    /// The record that provisioning wrote: this key has never signed.
    Provisioned,
    Restored(Arc<DurableState>),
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
