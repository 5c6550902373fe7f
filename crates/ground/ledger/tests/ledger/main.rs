//! Seven ledgers on virtual time.

mod admission;
mod blocks;
mod faults;
mod forks;
mod network;
