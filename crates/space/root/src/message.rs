//! The messages between replicas. Their data verifies on its own or by its hash, so no relay is trusted.

use crate::{
    ChunkRequest, Complaints, Equivocation, Item, ReadinessBatch, SignedBlock, SignedHeartbeat, SignedLockReport,
    SignedReport, Summary, ViewCertificate,
};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use std::sync::Arc;

/// The most votes, complaints or reports in one message. A pass that ends loses at most one batch, and one invalid
/// signature wastes the verification of at most one.
pub(crate) const MAX_BATCH_SIZE: usize = 32;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Message {
    Summary(Arc<Summary>),
    View(Arc<ViewCertificate>),
    /// A final head with its state, for a peer that lacks the block.
    Jump(Arc<RootUpdate>),
    /// For a block that the peer has.
    Certificate(Arc<QuorumCertificate>),
    Block(Arc<SignedBlock>),
    Votes(Vec<Vote>),
    Complaints(Complaints),
    Reports(Vec<SignedReport>),
    Equivocation(Arc<Equivocation>),
    Heartbeat(Arc<SignedHeartbeat>),
    Item(Item),
    /// The next committee change that the peer lacks. They precede a jump one by one, so any number fit into passes.
    Handover(Arc<Handover>),
    /// Tags 12 to 15 are reserved.
    LockReport(Arc<SignedLockReport>) = 16,
    PlainDenial(Arc<SignedPlainDenial>),
    Readiness(ReadinessBatch),
    /// A part of the state that a [`Self::Jump`] lists. It and the next need format 4.
    Chunk(StateChunk),
    ChunkRequest(ChunkRequest),
    Denial(Arc<SignedDenial>) = 21,
    /// It and the next stand for [`Self::Block`] and [`Self::Certificate`] in a large fleet.
    PackedBlock(Arc<crate::PackedBlock>),
    PackedCertificate(Arc<crate::PackedCertificate>),
    /// Stands for a large message of a pass, whose encoding follows in parts. It and the next two need format 5.
    PartList(Arc<[ChunkId]>),
    Part(StateChunk),
    PartRequest(crate::PartRequest),
}
