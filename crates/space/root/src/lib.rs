//! The root chain's replica: a sans-IO state machine that satellites and gateways both run.
//!
//! Every replica stores, verifies and forwards blocks, votes and pending items. A satellite of the committee also
//! votes and complains, and the node that the view names proposes. `docs/protocol/root-protocol.md` states the rules.
//!
//! # Driving a replica
//!
//! 1. Report each transmitter with [`Replica::open_session`] and [`Replica::close_session`].
//! 2. Pass input to [`Replica::handle_message`] and [`Replica::submit_item`], and call [`Replica::handle_timeout`] at
//!    [`Replica::get_deadline`].
//! 3. After any input, sync the result of [`Replica::take_durable_state`] to disk.
//! 4. Only then send what [`Replica::poll_message`] returns for each open session. Poll only when the link has room,
//!    so that the most valuable message is chosen as late as possible.
//!
//! The same inputs always give the same outputs.

mod admission;
mod anchor_graph;
mod anchor_transfer;
mod block;
mod chunk_transfer;
mod config;
mod cosigned;
mod deadline;
mod denial_table;
mod durable;
mod fleet;
mod heartbeat;
mod item;
mod lock;
mod message;
mod message_transfer;
mod packed_block;
mod packed_certificate;
mod pool;
mod proposer;
mod quota;
mod readiness;
mod readmission;
mod replica;
mod safety;
mod session;
mod summary;
mod summary_size;
mod tree;
mod view_change;
mod votes;

pub use block::{Block, BlockError, Equivocation, Parent, Position, SignedBlock};
pub use chunk_transfer::ChunkRequest;
pub use config::{ReplicaConfig, Tuning};
pub use durable::{DurableState, RestoreError, StoredState};
pub use fleet::create_fleet_spec;
pub use heartbeat::{Heartbeat, SignedHeartbeat};
pub use item::Item;
pub use lock::{CheckpointLock, LockReport, ReportVersion, SignedLockReport};
pub use message::Message;
pub use message_transfer::PartRequest;
pub use packed_block::PackedBlock;
pub use packed_certificate::PackedCertificate;
pub use proposer::{Authorization, Proposer, compute_sequencer_quorum, get_first_view, order_proposers};
pub use readiness::ReadinessBatch;
pub use readmission::{NoRejoinError, ReadmissionPlan, RecoveryReport, plan_readmission};
pub use replica::{Proposal, ProposalError, Replica, Status, VotingStatus};
pub use session::{BudgetState, SessionKind};
pub use summary::Summary;
pub use view_change::{Complaint, Complaints, Justification, Report, SignedReport, ViewCertificate};

const SECOND_MS: u64 = 1000;
const MINUTE_MS: u64 = 60 * SECOND_MS;
const HOUR_MS: u64 = 60 * MINUTE_MS;
