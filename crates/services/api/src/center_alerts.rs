//! The epochs that need a step of an operator, for the console.

use orbital_client::Client;
use orbital_protocol::*;
use parking_lot::Mutex;
use serde::Serialize;
use std::{collections::BTreeMap, time::Duration};

/// An epoch that has ended without its closing entry is reported for this long after its successor's first entry, or until a `relog`.
const REPORTED_PERIOD_MS: u64 = 86_400_000;
const READ_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum AlertKind {
    /// The center's newest epoch has forked.
    Forked,
    /// Governance has closed the center's newest epoch.
    Closed,
    /// A replaced epoch awaits its closing entry.
    Closing,
    /// A replaced epoch has ended without its closing entry.
    Orphaned,
    /// A gateway lacks the endorsement of the epoch's validators.
    EndorserAbsent,
    /// The root's blocks hold the epoch's anchors without their endorsements.
    EndorsementOmitted,
}

#[derive(Debug, Serialize)]
pub(crate) struct CenterAlert {
    pub log: LogId,
    pub kind: AlertKind,
    /// What has happened, and the next step.
    pub text: String,
}

impl CenterAlert {
    fn new(log: LogId, kind: AlertKind) -> Self {
        let LogId { center, epoch } = log;
        let description = match kind {
            AlertKind::Forked => "has forked. Use another center, rebuild the culprits, and submit `replace-validators`".into(),
            AlertKind::Closed => {
                "is closed, and the center logs nothing. Use another center, and submit `replace-validators` or `retire-center`"
                    .into()
            }
            AlertKind::Closing => {
                "awaits its closing entry. Keep its validators running, or submit `close-epoch` if they are lost".into()
            }
            AlertKind::Orphaned => format!(
                "has ended without its closing entry, which orphans what was not root-final. Run `orbital relog {center} \
                 {epoch}`. An orphaned command that is on board still runs, so cancel it before you issue it again"
            ),
            AlertKind::EndorserAbsent => {
                "does not endorse anchors, which can double the wait of commands. Restore it, or submit `set-endorsers`".into()
            }
            AlertKind::EndorsementOmitted => {
                "has endorsements that the root's proposer omits, which doubles the wait of commands. Restore the sequencer".into()
            }
        };
        Self { log, kind, text: format!("Epoch {epoch} of center {center} {description}.") }
    }
}

pub(crate) fn list_endorser_alerts(registry: &Registry, gateways: &[&gateway::GatewayStatus]) -> Vec<CenterAlert> {
    let is_absent =
        |log: &LogId| gateways.iter().any(|gateway| gateway.warnings.absent_endorsers.contains(&log.center));
    let logs = registry.get_endorsers().members.iter().map(|member| member.log);
    let absences = logs.filter(is_absent).map(|log| CenterAlert::new(log, AlertKind::EndorserAbsent));
    let reporters = gateways.iter().filter(|gateway| gateway.warnings.omitting_proposer.is_some());
    let omitted_logs = reporters.filter_map(|gateway| registry.get_current_log(gateway.center));
    absences.chain(omitted_logs.map(|log| CenterAlert::new(log, AlertKind::EndorsementOmitted))).collect()
}

/// Remembers the leaves that it has read, which are a log's first and a closed log's last.
#[derive(Default)]
pub(crate) struct CenterMonitor(Mutex<BTreeMap<EntryLocation, (MissionTime, bool)>>);

impl CenterMonitor {
    pub async fn list_alerts(&self, client: &Client, center: NodeId, now: MissionTime) -> Vec<CenterAlert> {
        let session = client.get_session();
        let state = &session.get_head().state;
        let Some(current_log) = state.registry.get_current_log(center) else { return Vec::new() };
        let mut alerts = Vec::new();
        for (&log, log_state) in state.chain.logs.range(LogId { center, epoch: 0 }..=current_log) {
            let has_forked =
                matches!(log_state.status, EpochStatus::Forked { .. }) || session.get_evidence(log).is_some();
            let kind = if log == current_log && has_forked {
                AlertKind::Forked
            } else if log == current_log && !log_state.status.is_active() {
                AlertKind::Closed
            } else if log_state.status == EpochStatus::Closing {
                AlertKind::Closing
            } else if log.epoch + 1 == current_log.epoch && self.is_recently_orphaned(client, log, log_state, now).await
            {
                AlertKind::Orphaned
            } else {
                continue;
            };
            alerts.push(CenterAlert::new(log, kind));
        }
        alerts
    }

    /// An entry that cannot be read keeps the alert.
    async fn is_recently_orphaned(&self, client: &Client, log: LogId, log_state: &LogState, now: MissionTime) -> bool {
        if let Some(index) = log_state.get_size().checked_sub(1)
            && self.read_leaf(client, EntryLocation { log, index }).await.is_some_and(|(_, is_closing)| is_closing)
        {
            return false;
        }
        let first =
            self.read_leaf(client, EntryLocation { log: LogId { epoch: log.epoch + 1, ..log }, index: 0 }).await;
        first.is_none_or(|(time, _)| now.get_ms_since(time) < REPORTED_PERIOD_MS)
            && tokio::time::timeout(READ_TIMEOUT, client.is_relog_complete(log)).await != Ok(true)
    }

    /// Returns the time of the leaf, and whether it is a closing entry.
    async fn read_leaf(&self, client: &Client, location: EntryLocation) -> Option<(MissionTime, bool)> {
        if let Some(known) = self.0.lock().get(&location) {
            return Some(*known);
        }
        let leaf = tokio::time::timeout(READ_TIMEOUT, client.get_entry(location, None)).await.ok()?.ok()?.entry.leaf;
        Some(*self.0.lock().entry(location).or_insert((leaf.time, leaf.entry == Entry::Closing)))
    }
}
