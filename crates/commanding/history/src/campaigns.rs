//! Finds campaigns among the reports of a catalog.

use crate::{CommandCatalog, CommandReport, CommandSigner, CommandStage};
use orbital_protocol::*;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt;

#[derive(Clone, Debug, Serialize)]
pub struct CampaignSummary {
    pub id: CommandId,
    pub name: String,
    pub command_count: usize,
    pub stage_counts: StageCounts,
    pub cancellation_request_count: usize,
    // The remaining fields are those of the last command.
    pub center: NodeId,
    pub signers: Vec<CommandSigner>,
    #[serde(rename = "issued_at_ms")]
    pub issued_at: MissionTime,
}

/// The number of commands by the name of their stage.
#[derive(Clone, Debug, Default, Serialize)]
pub struct StageCounts(BTreeMap<String, usize>);

impl FromIterator<CommandStage> for StageCounts {
    fn from_iter<T: IntoIterator<Item = CommandStage>>(stages: T) -> Self {
        let mut counts = Self::default();
        stages.into_iter().for_each(|stage| *counts.0.entry(stage.to_string()).or_default() += 1);
        counts
    }
}

impl fmt::Display for StageCounts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&Vec::from_iter(self.0.iter().map(|(stage, count)| format!("{count} {stage}"))).join(", "))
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

    /// Lists the complete campaigns, oldest first.
    pub fn list_campaigns(&self, now: MissionTime) -> Vec<CampaignSummary> {
        let summarize_campaign = |last: &CommandReport| {
            let name = last.command.order.get_final_campaign_link()?.name.clone();
            let reports = self.get_campaign(last.id).ok()?;
            Some(CampaignSummary {
                id: last.id,
                name,
                command_count: reports.len(),
                stage_counts: reports.iter().map(|report| report.get_stage_at(now).0).collect(),
                cancellation_request_count: CommandReport::count_cancellation_requests(
                    reports.iter().copied().filter(|report| !report.get_stage_at(now).1),
                ),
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

impl CommandReport {
    /// Counts the commands that have an open cancellation.
    pub fn count_cancellation_requests<'a>(reports: impl IntoIterator<Item = &'a Self>) -> usize {
        reports.into_iter().filter_map(Self::find_open_cancellation).count()
    }
}
