//! The replicator and the control follower against honest and faulty sources, on virtual time.

mod branches;
mod control;
mod holders;
mod mirror_progress;
mod network;
mod replication;
mod slow_sources;
mod snapshots;
mod stripes;
mod tails;
mod tcp_link;
mod trust;
