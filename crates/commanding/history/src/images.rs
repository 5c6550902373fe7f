//! The image that each satellite has loaded last, as far as its signed outcomes show.

use crate::{CommandCatalog, CommandReport, StatusEvidence};
use borsh::{BorshDeserialize, BorshSerialize};
use orbital_protocol::*;
use serde::Serialize;
use std::collections::BTreeMap;

/// A software load that has started, or may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct SoftwareLoad {
    pub command: CommandId,
    #[serde(skip)]
    pub satellite: NodeId,
    #[serde(skip)]
    incarnation: u32,
    pub image: BlobId,
    /// `None` if the satellite has signed no terminal outcome.
    pub outcome: Option<OutcomeKind>,
    /// The time of that outcome, or else the last time at which it can start.
    #[serde(rename = "time_ms")]
    pub time: MissionTime,
    #[serde(skip)]
    /// Orders the loads of equal `time`, such as those of one downlink: the signed time of the outcome, or else that of the issue.
    tie_breaker: MissionTime,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum UnknownImageCause {
    /// The satellite has signed the success of no load.
    NoLoad,
    /// See [`InstalledImage::uncertain_load`].
    UncertainLoad,
    /// The satellite has lost its disk since its last load.
    LostDisk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct InstalledImage {
    pub satellite: NodeId,
    /// That of `last_load`, unless `unknown_cause` is set.
    pub image: Option<BlobId>,
    pub unknown_cause: Option<UnknownImageCause>,
    /// The last load whose success the satellite has signed.
    pub last_load: Option<SoftwareLoad>,
    /// A load that may have started after `last_load`, and has no signed success.
    pub uncertain_load: Option<SoftwareLoad>,
}

impl SoftwareLoad {
    /// Returns `None` unless `report` is of a software load that may have started by `now`.
    pub fn from_report(
        report: &CommandReport,
        state: &RootState,
        unread_centers: &[NodeId],
        now: MissionTime,
    ) -> Option<Self> {
        let order = &report.command.order;
        let CommandAction::SoftwareLoad { image } = order.action else { return None };
        let mut report = report.clone();
        report.set_unread_centers(unread_centers);
        if !report.derive_status(state, &StatusEvidence::default(), now).may_have_run {
            return None;
        }
        let outcome = report.get_terminal_outcome();
        // The ledger's times bound the error of the satellite's clock.
        let logged_at = report.outcome_log.terminal_outcome_logged_at.unwrap_or(MissionTime::MAX);
        let time = outcome.and(report.outcomes.last()).map_or(order.get_start_deadline(), |last| last.time);
        Some(Self {
            command: report.id,
            satellite: order.satellite,
            incarnation: order.incarnation,
            image,
            outcome,
            time: time.min(logged_at).max(report.issued_at),
            tie_breaker: if outcome.is_some() { time } else { report.issued_at },
        })
    }

    /// Removes from the `loads` of one satellite each that precedes the last success, and sorts the others by time.
    pub fn remove_superseded(loads: &mut Vec<Self>) {
        loads.sort_by_key(|load| (load.time, !load.is_success(), load.tie_breaker, load.command));
        loads.drain(..loads.iter().rposition(Self::is_success).unwrap_or(0));
    }

    fn is_success(&self) -> bool {
        self.outcome.is_some_and(OutcomeKind::is_success)
    }
}

impl InstalledImage {
    fn from_loads(satellite: NodeId, mut loads: Vec<SoftwareLoad>, state: &RootState) -> Self {
        SoftwareLoad::remove_superseded(&mut loads);
        let last_load = loads.first().copied().filter(SoftwareLoad::is_success);
        let uncertain_load = loads.last().copied().filter(|load| !load.is_success());
        let unknown_cause = match last_load {
            _ if uncertain_load.is_some() => Some(UnknownImageCause::UncertainLoad),
            None => Some(UnknownImageCause::NoLoad),
            Some(load) => {
                state.is_incarnation_obsolete(satellite, load.incarnation).then_some(UnknownImageCause::LostDisk)
            }
        };
        let image = last_load.filter(|_| unknown_cause.is_none()).map(|load| load.image);
        Self { satellite, image, unknown_cause, last_load, uncertain_load }
    }
}

impl CommandCatalog {
    /// Lists every satellite of the fleet, as of the last [`Self::update_reports`]. `archived_loads` are those that have left
    /// this catalog, and may have returned to it.
    pub fn list_installed_images(
        &self,
        archived_loads: Vec<SoftwareLoad>,
        state: &RootState,
        unread_centers: &[NodeId],
        now: MissionTime,
    ) -> Vec<InstalledImage> {
        let archived = archived_loads.into_iter().filter(|load| self.get_report(load.command).is_none());
        let current =
            self.list_reports().filter_map(|report| SoftwareLoad::from_report(report, state, unread_centers, now));
        let mut loads = BTreeMap::<_, Vec<_>>::new();
        archived.chain(current).for_each(|load| loads.entry(load.satellite).or_default().push(load));
        let derive_image =
            |satellite| InstalledImage::from_loads(satellite, loads.remove(&satellite).unwrap_or_default(), state);
        state.registry.list_satellites().into_iter().map(derive_image).collect()
    }
}
