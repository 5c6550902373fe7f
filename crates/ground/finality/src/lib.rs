//! Anchors, root heads, entry status and fork detection for one validator.
//!
//! [`Finality`] is the slow half of a validator: everything between a committed entry and its root-final proof. It is
//! a state machine without I/O, one per log. Each input takes the log's [`LogView`](orbital_protocol::LogView).
//! [`EndorsementSigner`], one per validator, cosigns the checkpoints of every center.
//!
//! # Driver contract
//!
//! - Report only entries that are committed and durable: the machine signs them.
//! - After a start, call [`Finality::restore_checkpoint`], and report the control entries from its result on, in one or more
//!   calls of [`Finality::handle_commit`].
//! - After each input, call [`Finality::poll_effects`] and read [`Finality::get_deadline`].
//! - Effects may be lost. On each new connection, send [`Finality::list_peer_messages`] or
//!   [`Finality::list_gateway_messages`].
//! - Once the log is closed, pass the logs that take its commands' outcomes to [`Finality::follow_later_log`].
//! - Serve reads on any thread from the newest [`Prover`].

mod anchor_pool;
mod command_index;
mod commands;
mod endorser;
mod fork_detector;
mod gateway_entries;
mod machine;
mod operations;
mod order_index;
mod outcome_keys;
mod overlap_index;
mod prover;
mod schedule;
mod tables;

pub use command_index::{CommandHistory, CommandIndex};
pub use commands::{CancellationUsage, MAX_OPEN_CANCELLATION_BYTES, MAX_OPEN_COMMANDS_PER_AUTHOR};
pub use endorser::{
    ENDORSEMENT_BURST_COUNT, EndorsementRecord, EndorsementSigner, EndorserEffects, EndorserMessage, EndorserReport,
    MAX_CHAIN_LENGTH,
};
pub use machine::{AnchorLimit, BranchStatus, Effects, Finality, FinalityError, PeerMessage};
pub use operations::PendingOperations;
pub use prover::{Prover, ReadError, RootKnowledge};
pub use tables::{FIRST_UNUSED_TABLE_TAG, INDEX_VERSION};
