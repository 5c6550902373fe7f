//! Every decision of a client, without I/O, threads or a runtime. `orbital-client` drives it with tokio and TLS, and
//! the simulator on virtual time.
//!
//! Each operation is an `async fn`, which the compiler turns into a state machine. An operation waits only for its
//! [`ClientMachine`] and that machine's [`Connection`]s, so equal inputs, times and seeds give equal effects.
//!
//! # Rules
//!
//! 1. The session keeps the newest root head that it has verified, and refreshes it from every center it can reach.
//! 2. An entry is ground-final only if a quorum certified a tree that holds it, that tree extends the head's anchor,
//!    and the epoch is still active. An answer that was made under an older head is evaluated under the newer one.
//! 3. Certificates are compared with each other and with the anchor. Evidence of a fork goes to every center.
//! 4. An answer without a proof counts only from enough validators: absence from 5 of 7, a refusal from 3 of 7.
//! 5. A signed submission is repeated unchanged until its result is known, so it is logged at most once.
//! 6. While a center is down or lacks anchored entries, its mirrors answer reads. They prove entries, and never an absence.

mod batch_proof;
mod branch;
mod branch_signatures;
mod channel;
mod client;
mod command;
mod decision_forecast;
mod error;
mod forecast;
mod gateway;
mod governance;
mod health;
mod holders;
mod known_operations;
mod latency;
mod listing;
mod load_queues;
mod machine;
mod mirror;
mod mirror_report;
mod monitor;
mod note;
mod plan;
mod predecessors;
mod proof;
mod query;
mod read;
mod run_evidence;
mod session;
mod submit;
mod subscription;
mod tree;
mod trust;

pub use branch::{BranchBatch, CertifiedTrees, LogBranch};
pub use branch_signatures::SignedBranchBatch;
pub use channel::Connection;
pub use client::Client;
pub use command::{
    ApprovalAnnouncement, CommandFollower, CommandReport, CommandScope, CommandStage, Explanation, FollowerCheckpoint,
    ForecastState, ObstacleText, OpenCommandFollower, OrderOptions, RivalPair, UnreadLog,
};
pub use error::ClientError;
pub use forecast::CommandProgress;
pub use gateway::GatewayCall;
pub use governance::PendingGovernance;
pub use holders::count_holding_centers;
pub use known_operations::SavedOperations;
pub use listing::ControlPage;
pub use machine::{ClientMachine, Clock, Effects, Job};
pub use mirror_report::MirrorReport;
pub use note::SignedNote;
pub use orbital_forecast::{
    Awaited, Estimate, FleetHealth, Forecast, LinkReports, NodeHealth, NodeState, QuorumHealth, QuorumState,
    WindowWarning,
};
pub use orbital_history::{
    AwaitedEvent, CampaignRefusals, CommandRefusal, CommandStatus, Obstacle, Permission, SignatureEffect,
    SignerContext, StatusEvidence,
};
pub use orbital_protocol::ledger::{EntryLocation, MirrorStatus, Refusal, ValidatorStatus};
pub use plan::LoggedPlanChanges;
pub use proof::ProvenEntry;
pub use read::VerifiedBatch;
pub use session::{MissionTimeSource, Session, SessionOptions, SessionStatistics, Timeouts};
pub use submit::{Acknowledgement, StreamPrefix, SubmissionLookup, SubmitLimits, Submitter};
pub use subscription::{CursorError, Subscription, SubscriptionCursor, UnreadableRange};
pub use trust::SavedState;
