//! A satellite: it votes on the root chain, carries traffic for others, and verifies and executes commands.
//!
//! [`SatelliteNode`] has no I/O and no clock. [`SatelliteProcess`] drives it with a UDP modem and a data directory.
//! To fly it, implement [`FlightSoftware`] and call [`run_satellite`]. This crate depends on no TLS, HTTP or
//! ground-ledger code.

pub mod cli;
mod counter;
mod execution_log;
mod installation;
pub mod migration;
mod mission_wait;
mod next_key;
mod node;
mod process;
mod reporter;
mod udp_forwarder;
mod vote_record;

pub use execution_log::{ExecutionLog, ExecutionRecord, read_executions};
pub use installation::{initialize_counter, is_provisioned, provision_satellite};
pub use node::{SatelliteEffects, SatelliteMachine, SatelliteNode};
pub use orbital_command::{Blob, Execution, ExecutionRequest, ExecutionResult, FlightSoftware};
pub use process::{SatelliteProcess, run_satellite};
pub use udp_forwarder::UdpForwarder;
pub use vote_record::{VoteRecord, create_provisioning_write, take_vote_record};
