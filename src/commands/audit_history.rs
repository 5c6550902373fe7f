//! `orbital audit --proof`: a history proof from copies of logs, with no running node.

use super::center_copy::CenterCopy;
use super::history_file::write_history;
use super::input::parse_satellite;
use super::period_arguments::PeriodArguments;
use anyhow::ensure;
use orbital_audit::HistoryCollector;
use orbital_config::{ClientProfile, ClockConfig, ConfigFile, FormatVersion, MissionClock};
use orbital_protocol::{Genesis, NodeId, RootSnapshot, RootVerifier, StandardScheme};
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(clap::Args)]
#[command(next_help_heading = "Command history")]
#[command(group = clap::ArgGroup::new("query").args(["satellite", "from", "to", "other_sources"]).multiple(true).requires("proof"))]
pub struct HistoryArguments {
    /// Write every command that --satellite ran in the period to this file, with the proof that none is left out.
    #[arg(long, value_name = "FILE", requires = "satellite", conflicts_with = "reference")]
    proof: Option<PathBuf>,
    #[arg(long, value_parser = parse_satellite)]
    satellite: Option<NodeId>,
    /// A data directory or archive of another center, whose operators may have issued some of the commands. Repeatable.
    #[arg(long = "with", value_name = "SOURCE")]
    other_sources: Vec<String>,
    #[command(flatten)]
    period: PeriodArguments,
    #[command(flatten)]
    offline: super::order_text::OfflineArguments,
}

impl HistoryArguments {
    pub fn is_requested(&self) -> bool {
        self.proof.is_some()
    }

    /// Audits `copy` and the other sources, and writes the proof. The clock is that of the profile, if there is one.
    pub fn write_proof(
        &self,
        genesis: &Genesis,
        copy: CenterCopy,
        current_head: Option<RootSnapshot>,
        profile_path: Option<&Path>,
        is_json: bool,
    ) -> anyhow::Result<()> {
        let (path, satellite) = self.proof.as_deref().zip(self.satellite).expect("--proof requires --satellite");
        let real_time =
            ClockConfig { version: FormatVersion, origin_unix_ms: genesis.mission_start_unix_ms, speed: 1.0 };
        let clock = match profile_path {
            Some(profile_path) => ClientProfile::read_file(profile_path)?.read_clock()?,
            None => MissionClock::new(real_time, 0),
        };
        let mut copies = vec![copy];
        for source in &self.other_sources {
            copies.push(CenterCopy::open_location(source, None)?);
        }
        let operations = copies.iter().map(CenterCopy::list_operations).collect::<Result<Vec<_>, _>>()?.concat();
        copies.iter_mut().for_each(|copy| copy.operations.clone_from(&operations));
        let heads = copies.iter().flat_map(|copy| copy.heads.clone()).chain(current_head).collect();
        let verifier = RootVerifier::new(genesis, Arc::new(StandardScheme::default()));
        let context = self.offline.create_context(genesis)?;
        let mut collector = HistoryCollector::new(
            genesis,
            verifier,
            heads,
            self.period.create_query(satellite, context.utc, clock.get_time())?,
        )?;
        for copy in &copies {
            copy.check_omissions()?;
            copy.witnessed_anchors.iter().try_for_each(|anchor| collector.add_witnessed_anchor(anchor.clone()))?;
            let (reports, _) = copy.audit_logs(genesis, None, |log, records| {
                collector.add_records(log, records);
                Ok(())
            })?;
            for report in reports {
                ensure!(report.finding.is_none(), "the copy is altered or incomplete: {report}");
            }
        }
        write_history(path, &collector.create_proof(genesis)?, &context, is_json)
    }
}
