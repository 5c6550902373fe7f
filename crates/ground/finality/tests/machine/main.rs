//! The finality machine through its public interface.

mod anchoring;
mod branch;
mod checkpoints;
mod command_index;
mod command_shares;
mod commands;
mod endorser;
mod forks;
mod governance;
mod mirror_limit;
mod plan_changes;
mod witnessed;
