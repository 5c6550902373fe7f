//! Cluster directories, and supervision of their processes.
//!
//! [`create_cluster`] writes a genesis, keys and one `node.toml` per process. A [`Supervisor`] runs any subset of the
//! processes. No process and no [`TemporaryDirectory`] outlives the program, also after Ctrl-C or a panic.
//!
//! ```no_run
//! use orbital_cluster::{ClusterOptions, ProcessId, Supervisor, TemporaryDirectory, create_cluster};
//! use orbital_contact_plan::ContactPlan;
//! use std::time::Duration;
//!
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let directory = TemporaryDirectory::create_directory()?;
//! let cluster = create_cluster(directory.get_path(), &ClusterOptions::new(31, 6, ContactPlan::default(), true))?;
//! let mut supervisor = Supervisor::new(&cluster, &std::env::current_exe()?);
//! supervisor.start_processes(|id| matches!(id, ProcessId::Validator { .. }))?;
//! supervisor.wait_until_listening(Duration::from_secs(60))?;
//! # Ok(())
//! # }
//! ```

mod addresses;
mod archives;
mod cleanup;
mod cluster;
mod creation;
mod error;
mod host;
mod membership;
mod planner_files;
mod ports;
mod process_files;
mod process_id;
mod public_keys;
mod service;
mod supervisor;

pub use addresses::Placement;
pub use cleanup::{ChildProcess, TemporaryDirectory};
pub use cluster::Cluster;
pub use creation::{ClusterOptions, create_cluster, derive_insecure_key_seed};
pub use error::ClusterError;
pub use host::{Host, InstallOptions, Installation};
pub use planner_files::{OpportunitySource, PlannerFiles};
pub use ports::PortReservation;
pub use process_id::ProcessId;
pub use service::{START_TIMEOUT, ServiceState};
pub use supervisor::{Supervisor, wait_until};
