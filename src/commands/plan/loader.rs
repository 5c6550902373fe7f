//! Reads and writes plan files for every command that takes one.

use anyhow::{Context, bail, ensure};
use jiff::Timestamp;
use orbital_config::read_text;
use orbital_contact_plan::{ContactPlan, MissionTime, NodeNames, PlanContext, PlanFile, UtcScale, parse_timestamp};
use orbital_storage::durable_file::replace_file_with;
use std::path::{Path, PathBuf};

const DAY_MS: u64 = 86_400_000;

#[derive(clap::Args)]
pub struct NameOptions {
    /// Names of satellites and stations: CSV with the columns node,name. Repeatable.
    #[arg(long = "names", value_name = "FILE", env = "ORBITAL_NAMES", value_delimiter = ',', global = true)]
    pub name_paths: Vec<PathBuf>,
}

#[derive(clap::Args)]
pub struct PlanOptions {
    /// The UTC time of second 0, as in 2031-05-04T12:00:00Z [default: the epoch that the first file declares].
    #[arg(long, value_parser = parse_timestamp)]
    epoch: Option<Timestamp>,
    #[command(flatten)]
    pub name_options: NameOptions,
}

/// Gives all files of one command the same epoch and names.
pub struct PlanLoader {
    context: PlanContext,
    /// No option and no file stated the epoch, so it is the midnight before the first pass of the first file.
    has_inferred_epoch: bool,
    /// A file had only relative times and declared no epoch.
    has_relative_file: bool,
}

impl NameOptions {
    /// Returns the loader for the plans of a fleet with the time scale `utc`.
    pub fn create_fleet_loader(&self, utc: UtcScale) -> anyhow::Result<PlanLoader> {
        let epoch = utc.to_timestamp(MissionTime::ZERO).context("the mission starts after the year 9999")?;
        Ok(PlanLoader::new(PlanContext { epoch: Some(epoch), names: self.read_names()? }))
    }

    pub fn read_names(&self) -> anyhow::Result<NodeNames> {
        let mut names = NodeNames::default();
        for path in &self.name_paths {
            names.add_names(&orbital_config::read_node_names(path)?);
        }
        Ok(names)
    }
}

impl PlanOptions {
    pub fn create_loader(&self) -> anyhow::Result<PlanLoader> {
        Ok(PlanLoader::new(PlanContext { epoch: self.epoch, names: self.name_options.read_names()? }))
    }
}

impl PlanLoader {
    pub fn new(context: PlanContext) -> Self {
        Self { context, has_inferred_epoch: false, has_relative_file: false }
    }

    /// Returns the epoch and the names of the options and of all files so far.
    pub fn get_context(&self) -> &PlanContext {
        &self.context
    }

    /// Reads a plan, and prints its warnings to standard error.
    pub fn read_plan(&mut self, path: &Path) -> anyhow::Result<ContactPlan> {
        ContactPlan::from_file(&self.read_file(path)?).with_context(|| path.display().to_string())
    }

    /// Reads a file as written, and prints its warnings to standard error.
    pub fn read_file(&mut self, path: &Path) -> anyhow::Result<PlanFile> {
        let file = self.parse_text(&read_text(path)?).with_context(|| path.display().to_string())?;
        for warning in &file.warnings {
            eprintln!("warning: {}: {warning}", path.display());
        }
        self.context.epoch = file.epoch;
        self.context.names.add_names(&file.names);
        Ok(file)
    }

    fn parse_text(&mut self, text: &str) -> anyhow::Result<PlanFile> {
        const MIXED_TIMES: &str = "one file has UTC times and another has relative times; pass --epoch";
        if self.context.epoch.is_some() && !self.has_inferred_epoch {
            return Ok(PlanFile::parse_in_context(text, &self.context)?);
        }
        let file = PlanFile::parse_in_context(text, &PlanContext { epoch: None, names: self.context.names.clone() })?;
        let first_start_ms = file.get_first_start_ms().unwrap_or(0);
        match self.context.epoch {
            None if !file.has_unpinned_times => {
                self.has_relative_file |= file.epoch.is_none();
                return Ok(file);
            }
            None if self.has_relative_file => bail!(MIXED_TIMES),
            None => {
                self.context.epoch = Some(Timestamp::from_millisecond((first_start_ms / DAY_MS * DAY_MS).try_into()?)?);
                self.has_inferred_epoch = true;
            }
            Some(_) if file.contacts.is_empty() => {}
            Some(epoch) => {
                ensure!(file.has_unpinned_times || file.epoch.is_some(), MIXED_TIMES);
                let first_start_unix_ms =
                    file.epoch.unwrap_or_default().as_millisecond() + first_start_ms.cast_signed();
                ensure!(
                    first_start_unix_ms >= epoch.as_millisecond(),
                    "the first pass precedes {epoch}, the first day of the file before; pass --epoch"
                );
            }
        }
        Ok(PlanFile::parse_in_context(text, &self.context)?)
    }

    /// Writes a pass list if `path` ends in `.csv`, and otherwise `ionrc` with relative times.
    pub fn write_plan(&self, path: &Path, plan: &ContactPlan) -> anyhow::Result<()> {
        let is_csv = path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("csv"));
        let write_format = if is_csv { ContactPlan::write_pass_list } else { ContactPlan::write_ionrc };
        replace_file_with(path, &|output| write_format(plan, &self.context, output))
            .with_context(|| format!("cannot write {}", path.display()))
    }
}
