//! `orbital demo`: the main job on a full local cluster.

use orbital_protocol::FinalityMode;
use orbital_testbed::{DemoOptions, run_demo};
use std::net::Ipv4Addr;
use std::path::PathBuf;

/// Plan passes from TLEs, fly them on a full local cluster under load, and deliver a burn in time while a station fails.
#[derive(clap::Args)]
pub struct Arguments {
    /// Where to write genesis.json, the burn's root-final proof.json, the TLEs and the plans.
    #[arg(long)]
    output_directory: Option<PathBuf>,
    /// Mission seconds per wall second.
    #[arg(long, default_value_t = 240.0)]
    speed: f64,
    /// How entries become root-final: `two-phase` or `witness`, as for `cluster init`.
    #[arg(long, value_name = "MODE", default_value_t = FinalityMode::FOR_NEW_FLEETS)]
    finality: FinalityMode,
    /// Carry the ground links in CCSDS TC and TM transfer frames.
    #[arg(long)]
    frames: bool,
    /// Telemetry entries per second and center. Default: 625 per core, up to 20,000.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// Serve the web console, and keep the cluster running until Ctrl-C, at 50 entries per second and center.
    #[arg(long)]
    console: bool,
    /// The console's port on 127.0.0.1. Default: a free one.
    #[arg(long, requires = "console", default_value_t = 0, hide_default_value = true)]
    port: u16,
}

pub fn run_command(
    Arguments { output_directory, speed, finality, frames, rate, console, port }: Arguments,
) -> anyhow::Result<()> {
    orbital_config::initialize_logging();
    let console_address = console.then_some((Ipv4Addr::LOCALHOST, port).into());
    run_demo(&DemoOptions {
        executable: std::env::current_exe()?,
        speed,
        finality,
        has_frames: frames,
        rate,
        output_directory,
        console_address,
    })
}
