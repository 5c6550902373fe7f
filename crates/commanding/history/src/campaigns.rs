//! Finds campaigns among the reports of a catalog.

use crate::{
    CommandCatalog, CommandRefusal, CommandReport, CommandSigner, CommandStage, CommandStatus, StatusEvidence,
};
use orbital_protocol::*;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CampaignSummary {
    pub id: CommandId,
    pub name: String,
    pub command_count: usize,
    pub stage_counts: StageCounts,
    /// Like `stage_counts`, but an open command with an obstacle counts under that obstacle.
    pub status_counts: StageCounts,
    pub cancellation_request_count: usize,
    /// How many of those cancellations have all their signatures.
    pub authorized_cancellation_count: usize,
    // The remaining fields are those of the last command.
    pub center: NodeId,
    pub signers: Vec<CommandSigner>,
    #[serde(rename = "issued_at_ms")]
    pub issued_at: MissionTime,
}

/// The number of commands by the name of their stage, or by [`CommandStatus::get_label`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StageCounts(BTreeMap<String, usize>);

impl FromIterator<CommandStage> for StageCounts {
    fn from_iter<T: IntoIterator<Item = CommandStage>>(stages: T) -> Self {
        let mut counts = Self::default();
        stages.into_iter().for_each(|stage| *counts.0.entry(stage.to_string()).or_default() += 1);
        counts
    }
}

impl<'a> FromIterator<&'a CommandStatus> for StageCounts {
    fn from_iter<T: IntoIterator<Item = &'a CommandStatus>>(statuses: T) -> Self {
        let mut counts = Self::default();
        statuses.into_iter().for_each(|status| *counts.0.entry(status.get_label()).or_default() += 1);
        counts
    }
}

impl fmt::Display for StageCounts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&Vec::from_iter(self.0.iter().map(|(stage, count)| format!("{count} {stage}"))).join(", "))
    }
}

/// For each command of a campaign that can no longer be approved, the cause.
#[derive(Default)]
pub struct CampaignRefusals(BTreeMap<CommandId, CommandRefusal>);

impl CampaignRefusals {
    pub fn contains_command(&self, id: CommandId) -> bool {
        self.0.contains_key(&id)
    }

    /// `reports` are those of one campaign.
    pub fn from_campaign<'a>(
        reports: impl Iterator<Item = &'a CommandReport> + Clone,
        state: &RootState,
        now: MissionTime,
    ) -> Self {
        let mut refusals = reports.clone().filter_map(|report| report.check_approvability(state, now).err());
        let Some(cause) = refusals.find(|refusal| !matches!(refusal, CommandRefusal::AlreadyApproved { .. })) else {
            return Self::default();
        };
        Self(reports.map(|report| (report.id, CommandRefusal::CampaignBlocked(Box::new(cause.clone())))).collect())
    }
}

impl CommandCatalog {
    /// Returns the reports of campaign `id` in order, as of the last [`Self::update_reports`].
    pub fn get_campaign(&self, id: CommandId) -> Result<Vec<&CommandReport>, CampaignError> {
        let get_previous =
            |report: &&CommandReport| self.get_report(report.command.order.extensions.campaign.as_ref()?.previous?);
        let mut reports =
            Vec::from_iter(std::iter::successors(self.get_report(id), get_previous).take(MAX_CAMPAIGN_COMMAND_COUNT));
        reports.reverse();
        verify_campaign(id, &Vec::from_iter(reports.iter().map(|report| &report.command.order)))?;
        Ok(reports)
    }

    /// Returns the commands whose campaigns can no longer be approved, each with the cause. Anyone can log another campaign
    /// that shares commands with a genuine one, so a command is listed only if all of its campaigns are blocked.
    pub fn find_campaign_refusals(&self, state: &RootState, now: MissionTime) -> CampaignRefusals {
        let mut refusals = CampaignRefusals::default();
        let mut approvable_ids = BTreeSet::new();
        let is_unapproved_end = |last: &&CommandReport| {
            !last.release.was_approved && last.command.order.get_final_campaign_link().is_some()
        };
        for last in self.list_reports().filter(is_unapproved_end) {
            let get_previous =
                |report: &&CommandReport| self.get_report(report.command.order.extensions.campaign.as_ref()?.previous?);
            let reports =
                Vec::from_iter(std::iter::successors(Some(last), get_previous).take(MAX_CAMPAIGN_COMMAND_COUNT));
            if reports.iter().all(|report| report.get_stage_at(now).1) {
                continue;
            }
            let campaign_refusals = CampaignRefusals::from_campaign(reports.iter().copied(), state, now);
            if campaign_refusals.0.is_empty() {
                approvable_ids.extend(reports.iter().map(|report| report.id));
            }
            refusals.0.extend(campaign_refusals.0);
        }
        refusals.0.retain(|id, _| !approvable_ids.contains(id));
        refusals
    }

    /// Lists the commands that have not ended, and that need `command` to run first, directly or through others.
    pub fn list_dependent_commands(&self, command: CommandId, now: MissionTime) -> Vec<CommandId> {
        let mut successors = BTreeMap::<_, BTreeSet<_>>::new();
        for report in self.list_reports().filter(|report| !report.get_stage_at(now).1) {
            for required in report.command.order.list_required_commands() {
                successors.entry(required).or_default().insert(report.id);
            }
        }
        let mut dependents = Vec::from_iter(successors.remove(&command).unwrap_or_default());
        let mut listed_ids = BTreeSet::from_iter(dependents.clone());
        let mut index = 0;
        while let Some(id) = dependents.get(index) {
            dependents.extend(successors.remove(id).into_iter().flatten().filter(|id| listed_ids.insert(*id)));
            index += 1;
        }
        dependents
    }

    /// Lists the complete campaigns, oldest first. Their statuses rest on the entries alone.
    pub fn list_campaigns(
        &self,
        state: &RootState,
        unread_centers: &[NodeId],
        now: MissionTime,
    ) -> Vec<CampaignSummary> {
        let summarize_campaign = |last: &CommandReport| {
            let name = last.command.order.get_final_campaign_link()?.name.clone();
            let reports = self.get_campaign(last.id).ok()?;
            let statuses = derive_campaign_statuses(&reports, state, unread_centers, now);
            let open_reports = reports.iter().copied().filter(|report| !report.get_stage_at(now).1);
            Some(CampaignSummary {
                id: last.id,
                name,
                command_count: reports.len(),
                stage_counts: statuses.values().map(|status| status.stage).collect(),
                status_counts: statuses.values().collect(),
                cancellation_request_count: CommandReport::count_cancellation_requests(open_reports.clone()),
                authorized_cancellation_count: CommandReport::count_authorized_cancellations(open_reports),
                center: last.location.log.center,
                signers: last.signers.clone(),
                issued_at: last.issued_at,
            })
        };
        let mut campaigns = Vec::from_iter(self.list_reports().filter_map(summarize_campaign));
        campaigns.sort_by_key(|campaign| (campaign.issued_at, campaign.id));
        campaigns
    }
}

/// `reports` are those of one campaign in a catalog, in order.
fn derive_campaign_statuses(
    reports: &[&CommandReport],
    state: &RootState,
    unread_centers: &[NodeId],
    now: MissionTime,
) -> BTreeMap<CommandId, CommandStatus> {
    let refusals = CampaignRefusals::from_campaign(reports.iter().copied(), state, now);
    let mut statuses = BTreeMap::new();
    for &report in reports {
        let mut report = Cow::Borrowed(report);
        if report.get_terminal_outcome().is_none() {
            report.to_mut().set_unread_centers(unread_centers);
            report.to_mut().apply_campaign_refusals(&refusals);
        }
        let mut evidence = StatusEvidence::default();
        if let Some(predecessor) = report.command.order.predecessor.and_then(|id| statuses.get(&id)) {
            evidence.add_predecessor(predecessor, now.add_ms(1));
        }
        for status in report.command.order.list_prerequisites().iter().filter_map(|other| statuses.get(&other.command))
        {
            evidence.add_prerequisite(status, now.add_ms(1));
        }
        statuses.insert(report.id, report.derive_status(state, &evidence, now));
    }
    statuses
}

impl CommandReport {
    /// Makes [`Self::derive_status`] account for the other commands of its campaign.
    pub fn apply_campaign_refusals(&mut self, refusals: &CampaignRefusals) {
        self.campaign_refusal = refusals.0.get(&self.id).cloned();
    }

    /// Counts the commands that have an open cancellation with all its signatures.
    pub fn count_authorized_cancellations<'a>(reports: impl IntoIterator<Item = &'a Self>) -> usize {
        reports.into_iter().filter_map(Self::find_effective_cancellation).count()
    }

    /// Counts the commands that have an open cancellation.
    pub fn count_cancellation_requests<'a>(reports: impl IntoIterator<Item = &'a Self>) -> usize {
        reports.into_iter().filter_map(Self::find_open_cancellation).count()
    }
}
