//! The faults of a run that exceed what a promise tolerates. Tolerated faults are not declared, and excuse nothing.

use orbital_protocol::{LogId, NodeId, ValidatorId};
use serde::Deserialize;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Faults {
    /// The longest time without an acknowledgement, outside the outages of the center.
    pub max_stall_ms: u64,
    /// The greatest difference between the wall clocks of two satellites, gateways or recorders.
    pub max_clock_skew_ms: u64,
    pub forks: Vec<Fork>,
    /// Periods in which a center has no quorum or no open epoch.
    pub center_outages: Vec<Outage>,
    /// Periods in which fewer than a quorum of the satellites run.
    pub root_outages: Vec<Outage>,
    /// Periods in which a satellite is off or paused. They excuse only the miss of a command that needs a later pass.
    pub satellite_outages: Vec<SatellitePeriod>,
    /// Periods in which a satellite's clock is wrong.
    pub clock_faults: Vec<SatellitePeriod>,
    /// A satellite lost what it wrote in the period, and started at its end. For a wipe, `start_ms` is omitted.
    pub disk_losses: Vec<SatellitePeriod>,
    /// A satellite was stopped for the period, in which its monotonic counter was initialized.
    pub counter_resets: Vec<SatellitePeriod>,
    /// Centers that sign receipts for commands that are in no log.
    pub hacked_centers: Vec<NodeId>,
    pub destroyed_logs: Vec<DestroyedLog>,
    pub withheld_logs: Vec<WithheldLog>,
    /// The promises about commands assume an honest target.
    pub byzantine_satellites: Vec<NodeId>,
    /// They excuse only their own invalid answers.
    pub byzantine_validators: Vec<(NodeId, ValidatorId)>,
}

impl Default for Faults {
    fn default() -> Self {
        Self {
            max_stall_ms: 10_000,
            max_clock_skew_ms: 100,
            forks: Vec::new(),
            center_outages: Vec::new(),
            root_outages: Vec::new(),
            disk_losses: Vec::new(),
            satellite_outages: Vec::new(),
            clock_faults: Vec::new(),
            counter_resets: Vec::new(),
            hacked_centers: Vec::new(),
            destroyed_logs: Vec::new(),
            withheld_logs: Vec::new(),
            byzantine_satellites: Vec::new(),
            byzantine_validators: Vec::new(),
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fork {
    pub log: LogId,
    pub culprits: Vec<ValidatorId>,
    /// The Unix time before which there was one branch.
    pub start_ms: u64,
}

/// Times are Unix times.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outage {
    pub center: Option<NodeId>,
    pub start_ms: u64,
    pub end_ms: u64,
}

/// Times are Unix times.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SatellitePeriod {
    pub satellite: NodeId,
    #[serde(default)]
    pub start_ms: u64,
    pub end_ms: u64,
}

/// Every validator of `log` lost its disk and its key at a Unix time.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DestroyedLog {
    pub log: LogId,
    pub time_ms: u64,
}

/// From a Unix time on, a quorum of the keys of `log` signs anchors of a tree that no validator holds.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WithheldLog {
    pub log: LogId,
    pub start_ms: u64,
}

impl Faults {
    pub fn is_withheld(&self, log: LogId) -> bool {
        self.withheld_logs.iter().any(|withheld| withheld.log == log)
    }

    pub fn get_destruction_ms(&self, log: LogId) -> Option<u64> {
        self.destroyed_logs.iter().find(|destroyed| destroyed.log == log).map(|destroyed| destroyed.time_ms)
    }

    /// Returns the logs in which an entry with a receipt may never become root-final.
    pub fn list_logs_with_orphans(&self) -> impl Iterator<Item = LogId> {
        self.forks
            .iter()
            .map(|fork| fork.log)
            .chain(self.destroyed_logs.iter().map(|destroyed| destroyed.log))
            .chain(self.withheld_logs.iter().map(|withheld| withheld.log))
    }

    /// Returns whether an entry with a receipt can be absent from the stores of `log`.
    pub fn may_lose_entries(&self, log: LogId) -> bool {
        self.has_forked(log) || self.get_destruction_ms(log).is_some()
    }

    pub fn may_have_orphans(&self, log: LogId) -> bool {
        self.list_logs_with_orphans().any(|other| other == log)
    }

    pub fn get_fork(&self, log: LogId) -> Option<&Fork> {
        self.forks.iter().find(|fork| fork.log == log)
    }

    pub fn has_forked(&self, log: LogId) -> bool {
        self.get_fork(log).is_some()
    }
}
