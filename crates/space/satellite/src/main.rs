//! The `orbital-satellite` binary: a satellite process without ground or test code.

use clap::Parser;
use orbital_satellite::cli::{Arguments, run_command};

fn main() -> anyhow::Result<()> {
    run_command(Arguments::parse())
}
