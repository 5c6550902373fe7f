//! Collects what gateways have observed of passes and votes.

use crate::{Client, ClientError};
use futures::future::join_all;
use orbital_contact_plan::ContactPlan;
use orbital_forecast::{FleetHealth, LinkReports};
use orbital_protocol::gateway::{GatewayRequest, GatewayResponse};
use orbital_protocol::{EntryLocation, MissionTime, VoteProgress};
use std::time::Duration;

/// A slower gateway counts as one that does not answer.
const LINK_REPORT_TIMEOUT: Duration = Duration::from_secs(1);

impl Client {
    /// Returns the unproven health of satellites and stations. `plan` is that of [`Self::get_contact_plan`].
    pub async fn get_fleet_health(&self, plan: &ContactPlan, now: MissionTime) -> FleetHealth {
        let reports = self.fetch_link_reports().await;
        FleetHealth::from_reports(now, &self.get_session().get_head().state.registry, plan, &reports)
    }

    /// Asks every gateway for which the session has an address.
    pub async fn fetch_link_reports(&self) -> LinkReports {
        let fetch_report = |center| async move {
            let response = self.query_gateway(center, &GatewayRequest::GetFullLinkReport);
            match self.limit_request(center, LINK_REPORT_TIMEOUT, response).await {
                Ok(GatewayResponse::LinkReport(report)) => (center, Some(report)),
                _ => (center, None),
            }
        };
        let centers = self.get_session().0.gateways.iter().map(|gateway| gateway.center);
        join_all(centers.map(fetch_report)).await.into_iter().collect()
    }

    /// Asks the gateway of the entry's center or, if that one has no report and there is a WAN, one that has.
    pub async fn fetch_votes(
        &self,
        location: EntryLocation,
        reports: &LinkReports,
    ) -> Result<VoteProgress, ClientError> {
        let center = location.log.center;
        let has_wan = self.get_session().get_head().state.registry.parameters.has_wan;
        let candidates = reports.iter().filter(|(_, report)| has_wan && report.is_some());
        let gateway = candidates.map(|(gateway, _)| *gateway).min_by_key(|gateway| *gateway != center);
        self.get_vote_progress(gateway.unwrap_or(center), location).await
    }
}
