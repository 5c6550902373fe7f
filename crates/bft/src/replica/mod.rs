//! The replica's public interface.
#![allow(unused_variables, clippy::todo)]

use std::sync::Arc;
use std::time::Duration;

use crate::*;

/// What a replica may currently do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// It has not heard from a quorum since its start. It must not answer clients.
    Recovering,
    /// It lacks blocks that were committed before its start. It must not answer clients.
    CatchingUp,
    /// It follows the chain, but does not vote yet.
    Observing,
    Voting,
}

/// A summary of a replica's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    pub mode: Mode,
    pub view: u64,
    pub leader: Option<MemberIndex>,
    pub committed: BlockId,
    /// The highest block that is known to be committed at any replica.
    pub highest_committed: BlockId,
    /// The current timeout, after backoff.
    pub timeout: Duration,
}

/// The leader's permission to propose one block.
#[derive(Clone, Debug)]
pub struct ProposalSlot<P> {
    pub view: u64,
    pub parent: BlockId,
    /// The uncommitted blocks up to and including `parent`, oldest first.
    pub ancestors: Vec<Arc<Block<P>>>,
}

/// [`Replica::propose`] was called without a [`ProposalSlot`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the replica has no proposal slot")]
pub struct ProposeError;

/// One member's state machine.
pub struct Replica<P>(std::marker::PhantomData<P>);

impl<P: Payload> Replica<P> {
    /// Starts a replica from the WAL's `records` and the application's durable position. `nonce` is a fresh random number.
    pub fn new(
        now: Duration,
        config: Config,
        authenticator: Arc<dyn Authenticator>,
        nonce: u64,
        records: impl IntoIterator<Item = Record<P>>,
        applied_position: u64,
    ) -> Result<Self, ConfigError> {
        config.check_bounds()?;
        todo!()
    }
    pub fn handle_message(&mut self, now: Duration, sender: MemberIndex, message: Message<P>) {
        todo!()
    }
    pub fn handle_timeout(&mut self, now: Duration) {
        todo!()
    }
    pub fn handle_synced(&mut self, now: Duration, sync_id: SyncId) {
        todo!()
    }
    pub fn handle_validated(&mut self, now: Duration, id: BlockId, is_valid: bool) {
        todo!()
    }
    /// `certificate` is one from [`Effect::CatchUp`]; the application is durable up to at least its position.
    pub fn handle_caught_up(&mut self, now: Duration, certificate: Certificate) {
        todo!()
    }
    /// A closed or refused connection to the leader starts a view change without a timeout. Peers start as connected.
    pub fn set_peer_connected(&mut self, now: Duration, peer: MemberIndex, is_connected: bool) {
        todo!()
    }
    /// Sets the arrival time of the oldest uncommitted work. Under overload pass no time before the latest full block.
    pub fn set_pending_since(&mut self, now: Duration, pending_since: Option<Duration>) {
        todo!()
    }
    /// Returns a slot if this replica leads and the pipeline has room. The application decides when to use it.
    pub fn get_proposal_slot(&self) -> Option<ProposalSlot<P>> {
        todo!()
    }
    /// Proposes `payload`, which must be valid, in the current slot. `position` is the position after it.
    pub fn propose(&mut self, now: Duration, payload: P, position: u64) -> Result<BlockId, ProposeError> {
        todo!()
    }
    pub fn poll_effect(&mut self) -> Option<Effect<P>> {
        todo!()
    }
    pub fn get_deadline(&self) -> Option<Duration> {
        todo!()
    }
    pub fn get_status(&self) -> Status {
        todo!()
    }
    /// Returns the first records of a new WAL segment. Call it after draining the effects.
    pub fn create_snapshot(&self) -> Vec<Record<P>> {
        todo!()
    }
}
