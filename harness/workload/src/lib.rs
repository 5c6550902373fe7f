//! Generates ground load, injects faults and checks every answer. `docs/testing/workloads.md` has the file format and defines
//! each figure of the report.
//!
//! [`run_local_workload`] starts a cluster of its own. A [`LoadGenerator`] runs against any cluster:
//!
//! ```no_run
//! # use orbital_workload::*;
//! # fn run_example(workload: Workload, cluster: orbital_cluster::Cluster) -> anyhow::Result<()> {
//! // The cluster was created after `workload.add_principals(&mut options.spec)`.
//! let mut generator = LoadGenerator::connect_clients(&workload, &cluster, None)?;
//! generator.start_load(None);
//! std::thread::sleep(std::time::Duration::from_secs(60));
//! let report = generator.stop_load().check_logs(&ReplicaSelection::select_stored(&cluster))?;
//! assert!(report.violations.is_empty());
//! # Ok(())
//! # }
//! ```
//!
//! These functions block and own their runtime, so call them outside any async context.

mod checker;
mod commands;
mod disk;
mod entries;
mod faults;
mod generator;
mod history;
mod network;
mod pacing;
mod proxy;
mod reads;
mod record;
mod replicas;
mod report;
mod run;
mod schedule;
mod shaping;
mod specification;
mod stalls;
mod usage;

pub use disk::{copy_directory, flip_stored_bit, measure_allocated_bytes};
pub use entries::EntryFactory;
pub use generator::{LoadGenerator, LoadProgress};
pub use pacing::{LoadClock, run_open_loop};
pub use proxy::{IsolationSwitch, TcpProxy};
pub use record::LoadRecord;
pub use replicas::ReplicaSelection;
pub use report::{ClientGroupReport, IntervalReport, LatencySummary, WorkloadReport};
pub use run::{LocalOptions, run_local_workload, run_remote_workload};
pub use schedule::{Arrival, ArrivalSchedule, ShapeSampler, SubmissionShape, create_rng};
pub use specification::{
    Burst, EntryKind, EntryMix, Fault, FaultKind, FaultTarget, History, NetworkConditions, Workload,
};
pub use usage::ProcessUsage;
