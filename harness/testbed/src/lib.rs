//! Runs scenarios and the demo on real processes, sockets and disks.
//!
//! The testbed uses only what a user has: the `orbital` binary, configuration files, the client library, and the
//! log files of nodes and of the link emulator. `docs/testing/testbed.md` says how each fault is applied.

mod byzantine;
mod center;
mod context;
mod demo;
mod fork;
mod operators;
mod processes;
mod records;
mod run;
mod station_server;
mod testbed;
mod wan;

pub use byzantine::{FLEET_KEY_FILE, run_byzantine_gateway, run_byzantine_satellite, run_colluding_gateway};
pub use demo::{DemoOptions, run_demo};
pub use fork::{BranchOrder, SecondBranch};
pub use run::run_scenario;
pub use station_server::start_station_server;
pub use testbed::{RunOptions, Testbed};
