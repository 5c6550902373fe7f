//! One validator's share of one ground log, without I/O: admission, ordering, receipts and catch-up.
//!
//! # The path of a submission
//!
//! 1. Any validator admits it ([`Ledger::handle_submission`]), verifies it, and sends it: to the leader if it is small
//!    and the load is light, and otherwise to every validator, at the rate that the center commits.
//! 2. The leader verifies it and proposes it in a [`Batch`], by digest if all were sent it ([`CompactProposal`]). Every
//!    other validator holds and verifies it before it votes.
//! 3. When the block commits, each validator appends it to its [`LedgerLog`] and signs the new checkpoint.
//! 4. The admitting validator collects a quorum of those signatures, syncs the receipt, and emits a [`Reply`] with it.
//!
//! # Driver contract
//!
//! Call [`Ledger::set_time`], then any number of `handle_*` and `set_*` methods, then [`Ledger::poll_effect`] until it
//! returns `None`. Repeat no later than [`Ledger::get_deadline`]; an idle ledger has no deadline. Inputs that arrive
//! before one poll share verification batches, messages and blocks. The driver authenticates peers, may lose their
//! messages, and handles the write-ahead log as [`orbital_bft`] specifies.

mod admission;
mod batch;
mod committed_tree;
mod compact;
mod config;
mod effect;
mod ledger;
mod log;
mod mempool;
mod message;
mod processing;
mod progress;
mod receipts;
mod rejection;
mod replay;
mod reservations;
mod tip;
mod verification;
mod watermark;
mod window;

pub use batch::{Batch, SharedSubmission, ValidatorMask};
pub use compact::{CompactProposal, SubmissionRun};
pub use config::{LedgerConfig, Limits};
pub use effect::{Effect, Outcome, Placement, Rejection, Reply};
pub use ledger::{Ledger, LedgerError, LedgerStatus, compute_consensus_instance};
pub use log::{AppendedBatch, LedgerLog, Preparation};
pub use message::{Message, Share};
pub use orbital_bft::{Mode, SyncId};
pub use rejection::{BlockRejection, RejectedBlocks};
pub use replay::{list_stored_receipts, replay_committed_blocks};
pub use verification::{VerificationJob, VerificationResult};
pub use watermark::BlockTimes;

/// A record of the write-ahead log.
pub type WalRecord = orbital_bft::Record<Batch>;
