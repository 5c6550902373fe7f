//! A sans-IO two-phase BFT core with a stable leader and pipelining.
//!
//! # Protocol
//!
//! The voting rules are those of two-phase HotStuff (HotStuff-2) and Tendermint, with all-to-all votes as in PBFT:
//!
//! 1. The leader of a view streams blocks without waiting for votes, at most [`Config::pipeline_depth`] above its
//!    committed block. A proposal is also the leader's prepare vote.
//! 2. A replica prepare-votes for a valid proposal that extends its lock. Its votes in one view lie on one chain.
//! 3. A quorum of prepare votes becomes the replica's *lock*. It syncs the lock and its blocks, then commit-votes.
//! 4. A quorum of commit votes commits the block and its ancestors, once the replica has synced that certificate.
//! 5. A complaint binds nothing and can be withdrawn. A quorum of complaints starts the next view. Each replica syncs
//!    the view, reports its lock, and votes only after a quorum has reported. The new leader proposes the highest
//!    lock again, so the core never needs an empty block.
//! 6. After every start a replica assumes that its disk is old. It learns the highest view and height from a quorum,
//!    and signs no vote until the chain is committed beyond any height at which it can have voted, or until it has
//!    adopted the locks of a quorum in a later view. This rule is also why a prepare vote needs no sync.
//!
//! # Driver contract
//!
//! Call a `handle_*` or `set_*` method or [`Replica::propose`], then drain [`Replica::poll_effect`] in order, and call
//! [`Replica::handle_timeout`] at [`Replica::get_deadline`]. `now` is monotonic time since any fixed origin.
//!
//! **Network.** The driver authenticates the sender of each message. Messages may be lost, repeated or reordered, so a
//! full send queue may drop them; in-order delivery is faster. A message holds at most one payload, and at most 16 kB
//! more. Report connections with [`Replica::set_peer_connected`].
//!
//! **Durability.** Every message may be sent at once: the core itself holds back whatever depends on the disk. Append
//! each [`Effect::Append`] to a write-ahead log (WAL), in order; buffering is enough. On [`Effect::Sync`], make all
//! earlier records durable, then call [`Replica::handle_synced`]. After a failed sync, stop the process.
//!
//! **Commit.** [`Effect::Commit`] comes only after the block is durable in the WAL, so the application may acknowledge
//! it without another sync. Each block carries the application's *position* after it, for example its log size.
//! Application state must be a function of the position. After a restart or a catch-up a commit may cover positions
//! that the application already holds: it skips those.
//!
//! **Restart.** Pass the WAL's records and the application's durable position to [`Replica::new`]. The core commits
//! again what the application lost. An old, empty or truncated WAL needs no special handling; skip corrupt records.
//! To bound the WAL, start a new segment with [`Replica::create_snapshot`], and delete the older segments once the new
//! one is synced and the application is durable up to the position that was committed at the time of the snapshot.
//!
//! **Catch-up.** A replica fetches recent blocks by itself. If its peers no longer hold them, it emits
//! [`Effect::CatchUp`]. The application then fetches its own state up to at least the certificate's position, verifies
//! it by its own means, syncs it, and calls [`Replica::handle_caught_up`].
//!
//! **Pending work.** An idle replica has no deadline. Report the arrival time of the oldest uncommitted work with
//! [`Replica::set_pending_since`]: it arms the timeouts that replace a stalled, slow or censoring leader. A view change
//! needs complaints from more than [`Config::get_fault_count`] replicas, so the application sends work to every replica
//! once the leader has ignored it for about [`Status::timeout`]. A dead leader is detected without that.

mod block;
mod block_store;
mod certificate;
mod committee_keys;
mod config;
mod effect;
mod message;
mod pacemaker;
mod replay;
mod replica;
mod tally;

pub use block::{Block, BlockId, Digest, Payload};
pub use certificate::{Authenticator, Certificate, Phase, Signature, Statement, ViewCertificate, Vote};
pub use committee_keys::CommitteeKeys;
pub use config::{BUFFERED_HEIGHT_COUNT, Config, ConfigError, MemberIndex};
pub use effect::{Effect, Record, SyncId};
pub use message::{Message, Report, ReportKind};
pub use replay::list_committed_blocks;
pub use replica::{Mode, ProposalSlot, ProposeError, Replica, Status};
