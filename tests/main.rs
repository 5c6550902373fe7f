//! All integration tests of this crate, in one binary.

mod bench_fork;
mod center_loss;
mod client_cli;
mod cluster_cli;
mod end_to_end;
mod gateway_process;
mod governance_process;
mod ground;
mod inspect;
mod plan_cli;
mod promise_check;
mod released;
mod satellite_config;
mod satellite_process;
mod tutorial;
