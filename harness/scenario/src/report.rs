//! The JSON report of a run. Times are mission seconds from the start of the scenario.

use orbital_config::{ConfigError, write_text};
use orbital_protocol::{NodeId, OutcomeKind, ValidatorId};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::path::Path;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub commands: Vec<CommandReport>,
    /// From submission to `root_final_s`.
    #[serde(default)]
    pub command_root_wait_s: Waits,
    /// From submission to `accepted_s`. It omits a command that was cancelled before its acceptance.
    #[serde(default)]
    pub command_acceptance_wait_s: Waits,
    /// The timed burns that were due within the run and not cancelled.
    #[serde(default)]
    pub timed_burns: Punctuality,
    /// The same for routine commands.
    #[serde(default)]
    pub timed_routine_commands: Punctuality,
    /// The commands that ran on a private receipt, and that the target's outcome chain brought into a root-final log.
    #[serde(default)]
    pub recovered_command_count: usize,
    /// From submission to root proof, for sampled ordinary entries. An entry that never became root-final counts
    /// with its wait until the end of the run, and in `telemetry_never_final_count`.
    pub telemetry_root_wait_s: Distribution,
    pub telemetry_never_final_count: usize,
    pub violations: Vec<Violation>,
    /// The number of root views after the first that an honest node entered.
    pub view_change_count: usize,
    /// Bytes that an honest node sent in one direction of one pass, with framing and retransmissions.
    pub pass_bytes: Distribution,
    /// The sums of those bytes, by sender.
    #[serde(default)]
    pub total_pass_bytes: PassByteTotals,
    pub forks: Vec<ForkReport>,
    /// The satellites that the scenario launches or retires.
    #[serde(default)]
    pub satellites: Vec<SatelliteReport>,
    /// Each pass that the planner booked or cancelled, in the order of its decisions.
    #[serde(default)]
    pub bookings: Vec<BookingReport>,
    /// The greatest height of a final root block.
    pub root_height: u64,
    /// How many distinct witnessed headers proved entries root-final.
    #[serde(default)]
    pub witnessed_header_count: usize,
    /// The greatest size of an honest satellite's stored state, if it was measured.
    pub satellite_storage_max_bytes: Option<u64>,
    /// The greatest resident memory of an honest satellite's process, in cluster mode.
    pub satellite_max_rss_bytes: Option<u64>,
    /// The CPU time of a satellite's process divided by its passes, for the honest one with the greatest quotient.
    pub satellite_cpu_s_per_pass: Option<f64>,
    /// The workload report, if a workload ran.
    pub workload: Option<serde_json::Value>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommandReport {
    pub index: usize,
    pub status: CommandStatus,
    pub submit_s: f64,
    /// When a client of the submitting center first read a valid root-final proof.
    pub root_final_s: Option<f64>,
    /// When the target satellite accepted the command.
    pub accepted_s: Option<f64>,
    pub executed_s: Option<f64>,
    /// When the target applied its selection.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub selected_s: Option<f64>,
    /// The target's terminal outcome in a root-final log.
    pub outcome: Option<OutcomeKind>,
    /// When a center first held a final head that covers `outcome`.
    pub outcome_logged_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Punctuality {
    pub due_count: usize,
    /// Those that ran. A start outside the tolerance is a violation.
    pub on_time_count: usize,
    /// `None` if no command was due.
    pub on_time_share: Option<f64>,
}

impl FromIterator<bool> for Punctuality {
    fn from_iter<I: IntoIterator<Item = bool>>(results: I) -> Self {
        let results = Vec::from_iter(results);
        let [due_count, on_time_count] = [results.len(), results.iter().filter(|has_run| **has_run).count()];
        Self {
            due_count,
            on_time_count,
            on_time_share: (due_count > 0).then(|| on_time_count as f64 / due_count as f64),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PassByteTotals {
    pub gateways: u64,
    pub satellites: u64,
}

/// Each time is when an honest node first held a final head that says so. It is 0 for what genesis says.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SatelliteReport {
    pub satellite: NodeId,
    pub registered_s: Option<f64>,
    pub voting_s: Option<f64>,
    pub retired_s: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BookingReport {
    pub action: BookingKind,
    /// When the planner decided.
    pub time_s: f64,
    pub start_s: f64,
    pub end_s: f64,
    pub nodes: [NodeId; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum BookingKind {
    Book,
    Cancel,
}

/// How far a command got by the end of the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CommandStatus {
    Pending,
    GroundFinal,
    Contested,
    RootFinal,
    Accepted,
    Held,
    Executed,
    Orphaned,
    Refused,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ForkReport {
    pub center: NodeId,
    /// When an honest node first held evidence.
    pub detected_s: Option<f64>,
    /// When an honest node first held the root's ruling.
    pub resolved_s: Option<f64>,
    pub culprits: Vec<ValidatorId>,
    /// Entries that had a receipt and are not on the winning branch.
    pub orphaned_count: u64,
}

/// The property that a violation breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    /// A ground-final entry is never lost or reordered.
    P1,
    /// A final root block is never reverted and has no final rival.
    P2,
    /// No entry is shown as final against the root, and losing branches are flagged.
    P3,
    /// Every read has a valid proof.
    P4,
    /// Without a root quorum the ground keeps accepting entries, and no hazardous command runs.
    P5,
    /// A command runs at most once, as ordered and with the finality of its class, and root-final logs show its end.
    #[serde(rename = "command")]
    Command,
    /// Fork evidence never names an honest validator.
    #[serde(rename = "evidence")]
    Evidence,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub time_s: f64,
    pub description: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} at {} s: {}", self.promise, self.time_s, self.description)
    }
}

/// Nearest-rank percentiles, as `tools/contact_floor.py` computes them. All zero without samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Distribution {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
    pub sample_count: usize,
}

impl FromIterator<f64> for Distribution {
    fn from_iter<I: IntoIterator<Item = f64>>(samples: I) -> Self {
        let mut samples: Vec<f64> = samples.into_iter().collect();
        samples.sort_by(f64::total_cmp);
        let get_percentile = |percent: usize| {
            let rank = (percent * samples.len()).div_ceil(100);
            rank.checked_sub(1).map_or(0.0, |index| samples[index])
        };
        Self { p50: get_percentile(50), p99: get_percentile(99), max: get_percentile(100), sample_count: samples.len() }
    }
}

/// A [`Distribution`] of waits, in which one that never ended counts as infinite. `None` stands for infinity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Waits {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub sample_count: usize,
    /// The samples that never ended.
    pub never_count: usize,
}

impl FromIterator<Option<f64>> for Waits {
    fn from_iter<I: IntoIterator<Item = Option<f64>>>(waits: I) -> Self {
        let waits = Vec::from_iter(waits);
        let Distribution { p50, p99, sample_count, .. } =
            waits.iter().map(|wait| wait.unwrap_or(f64::INFINITY)).collect();
        let [p50, p99] = [p50, p99].map(|wait| wait.is_finite().then_some(wait));
        Self { p50, p99, sample_count, never_count: waits.iter().filter(|wait| wait.is_none()).count() }
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_wait =
            |wait: Option<f64>| wait.map_or("infinite".to_owned(), |seconds| format!("{:.2} h", seconds / 3600.0));
        let [p50, p99] = [self.p50, self.p99].map(format_wait);
        write!(formatter, "p50 {p50}, p99 {p99} ({} samples, {} never)", self.sample_count, self.never_count)
    }
}

impl CommandReport {
    pub(crate) fn compute_wait_s(&self, end_s: Option<f64>) -> Option<f64> {
        Some(end_s? - self.submit_s)
    }
}

impl Report {
    pub fn write_file(&self, path: &Path) -> Result<(), ConfigError> {
        let json = serde_json::to_string_pretty(self).map_err(|error| ConfigError::from_reason(path, error))?;
        write_text(path, &(json + "\n"))
    }

    pub fn count_commands(&self, status: CommandStatus) -> usize {
        self.commands.iter().filter(|command| command.status == status).count()
    }
}

/// A summary for the terminal.
impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let executed_count = self.count_commands(CommandStatus::Executed);
        writeln!(formatter, "commands executed    {executed_count} of {}", self.commands.len())?;
        writeln!(formatter, "wait for root proof  {}", self.command_root_wait_s)?;
        writeln!(formatter, "wait for acceptance  {}", self.command_acceptance_wait_s)?;
        for (label, punctuality) in [("burns", self.timed_burns), ("routine", self.timed_routine_commands)] {
            if let Punctuality { due_count, on_time_count, on_time_share: Some(share) } = punctuality {
                let label = format!("{label} on time");
                writeln!(formatter, "{label:<21}{on_time_count} of {due_count} ({:.2}%)", 100.0 * share)?;
            }
        }
        let Distribution { p50, p99, sample_count, .. } = self.telemetry_root_wait_s;
        let never_count = self.telemetry_never_final_count;
        let telemetry_waits = Waits { p50: Some(p50), p99: Some(p99), sample_count, never_count };
        writeln!(formatter, "telemetry root wait  {telemetry_waits}")?;
        let Distribution { p50, p99, max, .. } = self.pass_bytes;
        writeln!(formatter, "bytes per pass       p50 {p50}, p99 {p99}, max {max}")?;
        let PassByteTotals { gateways, satellites } = self.total_pass_bytes;
        writeln!(formatter, "bytes in all passes  {gateways} from gateways, {satellites} from satellites")?;
        writeln!(formatter, "root height          {}", self.root_height)?;
        writeln!(formatter, "witnessed headers    {}", self.witnessed_header_count)?;
        writeln!(formatter, "view changes         {}", self.view_change_count)?;
        for ForkReport { center, culprits, orphaned_count, .. } in &self.forks {
            let culprits: Vec<u8> = culprits.iter().map(|culprit| culprit.0).collect();
            writeln!(
                formatter,
                "fork of center {}  culprits {culprits:?}, {orphaned_count} entries orphaned",
                center.0
            )?;
        }
        if !self.satellites.is_empty() {
            let launched = self.satellites.iter().filter(|satellite| satellite.registered_s != Some(0.0));
            let admitted_count = launched.clone().filter(|satellite| satellite.voting_s.is_some()).count();
            let retired_count = self.satellites.iter().filter(|satellite| satellite.retired_s.is_some()).count();
            let launched_count = launched.count();
            writeln!(
                formatter,
                "satellites           {launched_count} launched, {admitted_count} admitted, {retired_count} retired"
            )?;
        }
        write!(formatter, "violations           {}", self.violations.len())?;
        self.violations.iter().take(10).try_for_each(|violation| write!(formatter, "\n  {violation}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compute_nearest_rank_percentiles() {
        let distribution: Distribution = (1..=300).rev().map(f64::from).collect();
        assert_eq!(distribution, Distribution { p50: 150.0, p99: 297.0, max: 300.0, sample_count: 300 });
        assert_eq!(Distribution::from_iter([]), Distribution::default());
    }
}
