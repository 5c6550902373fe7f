//! What a replica asks of its driver.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Block, BlockId, Certificate, MemberIndex, Message, ViewCertificate};

/// Identifies a sync request. Identifiers increase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SyncId(pub u64);

/// A record of the write-ahead log. The driver adds the format version and a checksum.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Record<P: Clone> {
    View(ViewCertificate),
    Block(Arc<Block<P>>),
    Lock(Certificate),
    Commit(Certificate),
    /// Opaque to the replica, which ignores it at a start and leaves it out of its snapshots.
    Application(Vec<u8>),
}

/// An action for the driver. Process effects in order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Effect<P: Clone> {
    /// Send `message` to one peer.
    Send { recipient: MemberIndex, message: Message<P> },
    /// Send the message to every other member.
    Broadcast(Message<P>),
    /// Append the record to the write-ahead log. It need not be written before the next [`Effect::Sync`].
    Append(Record<P>),
    /// Make all records durable, those given to [`crate::Replica::new`] included, then call
    /// [`crate::Replica::handle_synced`]. One call for the newest identifier completes all earlier requests.
    Sync(SyncId),
    /// Check `block`, including its position, then call [`crate::Replica::handle_validated`], at any time and in any
    /// order.
    ///
    /// `ancestors` are the blocks between the latest [`Effect::Commit`] and `block`, oldest first. They may be invalid
    /// themselves, in which case the core ignores the result. Replicas may disagree on validity, so a block can commit
    /// that this replica rejected or never validated.
    Validate { id: BlockId, block: Arc<Block<P>>, ancestors: Vec<Arc<Block<P>>> },
    /// Apply `block`. It is durable in the write-ahead log. Commits come in height order, and have no gap except after
    /// [`crate::Replica::handle_caught_up`].
    Commit { id: BlockId, block: Arc<Block<P>> },
    /// Fetch the application state up to at least `certificate.vote.block.position`, which `peer` claims to hold.
    ///
    /// The effect repeats, with newer certificates, while the replica is behind; ignore it during a transfer. Commits
    /// can resume during a transfer if another peer supplies the blocks.
    CatchUp { certificate: Certificate, peer: MemberIndex },
}
