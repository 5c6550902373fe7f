//! A whole validator without I/O, threads or clocks. The validator process and the simulator drive the same types.
//!
//! | Type | Decides |
//! |---|---|
//! | [`ValidatorNode`] | consensus, the read lease, anchors, endorsements, root heads, epochs, fork rollback, transfers and mirrors |
//! | [`NodeView`] | who may connect, and the answers to submissions and to other validators' requests |
//! | [`ClientRead`] | when and how one request of a client is answered |
//!
//! # Driver contract
//!
//! 1. Call [`ValidatorNode::set_time`], then any number of `handle_*` methods.
//! 2. Call [`ValidatorNode::poll_effects`] and apply the [`Effects`] in the order of their fields, until they are empty.
//! 3. Repeat with the next input, or at [`ValidatorNode::get_deadline`].
//!
//! No call waits for a disk or checks a client's or the root's signature. That work leaves as a [`Job`], which may run
//! on any thread. Reads use only a [`NodeView`], so they never delay consensus.

mod clients;
mod config;
mod control_copy;
mod control_listing;
mod effects;
mod endorsement;
mod epoch;
mod gateway_survey;
mod job;
mod node;
mod root;
mod sources;
mod storage;
mod succession;
mod view;
mod wire;

pub use clients::{
    AnswerEncoder, ClientRead, Query, ReadEffects, ReadJob, ReadResult, SubmissionAnswer, SubmissionReply,
};
pub use config::{NodeConfig, ValidatorKey};
pub use effects::{Clocks, CopyKind, Deadline, Effects, InputRejection, LogEffect, NodeFailure};
pub use job::{Job, JobKind, JobResult};
pub use node::ValidatorNode;
pub use storage::{BranchReader, ControlStore, EndorsementStore, EpochLog, EpochState, OpenedLog};
pub use view::{Branch, EpochView, NodeView};
pub use wire::{Heartbeat, Hello, PeerMessage};
