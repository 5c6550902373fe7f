//! The finality machine through its public interface.

mod anchoring;
mod branch;
mod commands;
mod forks;
