//! Reads plan files for every subcommand that takes one.

use anyhow::Context;
use orbital_contact_plan::{PlanFile, parse_utc_timestamp};
use std::path::Path;

#[derive(clap::Args)]
pub struct PlanOptions {
    /// The UTC time that `+0` stands for, as yyyy/mm/dd-hh:mm:ss or RFC 3339. Needed only with absolute times.
    #[arg(long, value_parser = parse_utc_timestamp)]
    epoch: Option<i64>,
}

/// Gives all files of one command the same epoch.
pub struct PlanLoader {
    epoch_unix_s: Option<i64>,
}

impl PlanOptions {
    pub fn create_loader(&self) -> anyhow::Result<PlanLoader> {
        Ok(PlanLoader { epoch_unix_s: self.epoch })
    }
}

impl PlanLoader {
    pub fn read_file(&mut self, path: &Path) -> anyhow::Result<PlanFile> {
        let text = orbital_config::read_text(path)?;
        PlanFile::parse(&text, self.epoch_unix_s).with_context(|| path.display().to_string())
    }
}
