//! What gateways and the contact plan add to the logs about whether a command may have run.

use crate::{Client, CommandProgress, CommandReport, CommandStage, RunEvidence};
use futures::future::join_all;
use orbital_contact_plan::{Contact, ContactPlan};
use orbital_forecast::LinkReports;
use orbital_protocol::{gateway::GatewayStatus, *};
use std::collections::BTreeMap;
use std::time::Duration;

/// A gateway that has just sent its link report delays a forecast by no more than this.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// The unproven state of the gateways at `now`.
pub(crate) struct GatewayView<'a> {
    plan: &'a ContactPlan,
    now: MissionTime,
    link_reports: &'a LinkReports,
    /// Of the gateways that have answered.
    statuses: BTreeMap<NodeId, GatewayStatus>,
    /// Whether the gateway of an active center has sent no link report.
    has_silent_gateway: bool,
}

impl Client {
    /// Returns what the gateways add to `reports`, without the cost and the times of [`Self::forecast_commands`].
    pub async fn inspect_deliveries(
        &self,
        reports: &[&CommandReport],
        plan: &ContactPlan,
        now: MissionTime,
    ) -> Vec<CommandProgress> {
        let (link_reports, pending_state) = futures::join!(self.fetch_link_reports(), self.fetch_pending_change());
        let gateways = self.fetch_gateway_view(reports, plan, &link_reports, now).await;
        let state = &self.get_session().get_head().state;
        let create_progress = |report: &&CommandReport| CommandProgress {
            evidence: RunEvidence {
                may_lack_uplink_entry: gateways.may_lack_uplink_entry(report),
                may_have_unplanned_delivery: gateways.may_have_unplanned_uplink(report),
                ..RunEvidence::default()
            },
            stall_cause: gateways.find_stall_cause(report.id, &report.command.order, report.stage, state),
            ..CommandProgress::default()
        };
        let mut results = Vec::from_iter(reports.iter().map(create_progress));
        self.add_pending_voidings(reports, &mut results, pending_state, now);
        results
    }

    /// Asks the gateways for their statuses only if one of `reports` depends on them.
    pub(crate) async fn fetch_gateway_view<'a>(
        &self,
        reports: &[&CommandReport],
        plan: &'a ContactPlan,
        link_reports: &'a LinkReports,
        now: MissionTime,
    ) -> GatewayView<'a> {
        let needs_statuses = reports
            .iter()
            .any(|report| get_image(&report.command.order).is_some() || report.needs_uplink_evidence(now));
        let gateways = link_reports.iter().filter(|(_, report)| needs_statuses && report.is_some());
        let fetch_status = |(&center, _)| async move {
            Some((center, self.limit_time(STATUS_TIMEOUT, self.get_gateway_status(center)).await?.ok()?))
        };
        let statuses = join_all(gateways.map(fetch_status)).await.into_iter().flatten().collect();
        let registry = &self.get_session().get_head().state.registry;
        let has_silent_gateway =
            registry.list_active_centers().any(|center| !matches!(link_reports.get(&center), Some(Some(_))));
        GatewayView { plan, now, link_reports, statuses, has_silent_gateway }
    }
}

impl GatewayView<'_> {
    /// Returns what a gateway has seen stall `command`, unless its `stage` shows that it has passed.
    pub fn find_stall_cause(
        &self,
        command: CommandId,
        order: &CommandOrder,
        stage: CommandStage,
        state: &RootState,
    ) -> Option<StallCause> {
        if !stage.is_under_way() {
            return None;
        }
        if self.is_voided_by_pending_rejoin(order, state) {
            return Some(StallCause::RejoinPending);
        }
        let awaits_admission = matches!(stage, CommandStage::AwaitingUplink | CommandStage::Uplinked);
        let stalls = self.link_reports.values().flatten().flat_map(|report| &report.stalled_commands);
        let causes = stalls.filter(|(stalled, _)| *stalled == command).map(|(_, cause)| *cause);
        causes.filter(|cause| awaits_admission || !cause.is_capacity_limit()).min()
    }

    /// A recovery command and a cancellation apply in any incarnation.
    fn is_voided_by_pending_rejoin(&self, order: &CommandOrder, state: &RootState) -> bool {
        let mut requests = self.link_reports.values().flatten().flat_map(|report| &report.pending_rejoins);
        let voids_order = |request: &RejoinRequest| {
            request.satellite == order.satellite
                && request.previous_incarnation >= state.get_incarnation(order.satellite)
                && order.incarnation < request.get_oldest_valid_incarnation()
        };
        requests.any(voids_order) && !state.registry.is_recovery_order(order) && order.compute_cancelled_id().is_none()
    }

    /// Returns whether every gateway that has answered needs the image of `order` and lacks it.
    pub fn is_image_missing(&self, order: &CommandOrder) -> bool {
        get_image(order).is_some_and(|image| {
            !self.statuses.is_empty() && self.statuses.values().all(|status| status.missing_blobs.contains(&image))
        })
    }

    /// Returns whether the planned contacts since a gateway last heard the target are too short for the rest of the
    /// image of `order`. A gateway learns what the target lacks only in a two-way pass.
    pub fn is_image_incomplete(&self, order: &CommandOrder) -> bool {
        let Some(image) = get_image(order) else { return false };
        let target = order.satellite;
        let transfers = self.link_reports.values().flatten().filter_map(|report| {
            let (.., unsent_bytes) =
                report.unsent_image_bytes.iter().find(|(satellite, blob, _)| (*satellite, *blob) == (target, image))?;
            Some((*unsent_bytes, *report.last_heard_at.get(&target)?))
        });
        transfers.min().is_some_and(|(unsent_bytes, heard_at)| {
            let contacts = self.list_contacts_since(heard_at).filter(|contact| contact.receiver == target);
            let compute_capacity = |contact: &Contact| {
                let duration_ms = contact.end.min(self.now).get_ms_since(contact.start.max(heard_at));
                duration_ms.saturating_mul(contact.bytes_per_s.into()) / 1000
            };
            contacts.map(compute_capacity).fold(0, u64::saturating_add) < u64::from(unsent_bytes)
        })
    }

    /// Returns whether a gateway that is silent, or has entries that no ledger has confirmed, has had a planned pass in
    /// which it may have sent the command to its target or to a carrier.
    pub fn may_lack_uplink_entry(&self, report: &CommandReport) -> bool {
        if !report.needs_uplink_evidence(self.now) {
            return false;
        }
        let contacts = Vec::from_iter(self.list_contacts_since(report.logged_at));
        let into_target = contacts.iter().filter(|contact| contact.receiver == report.command.order.satellite);
        let has_crosslink = into_target.clone().any(|contact| contact.sender.is_satellite());
        let may_lag = |contact: &&Contact| {
            contact.sender.is_center()
                && self.statuses.get(&contact.sender).is_none_or(|status| status.unlogged_entry_count > 0)
        };
        if has_crosslink { contacts.iter().any(may_lag) } else { into_target.into_iter().any(may_lag) }
    }

    /// Returns whether a gateway is silent, or has heard the target and has unlogged entries. Such a gateway can have an
    /// older plan, and uses every contact that occurs.
    pub fn may_have_unplanned_uplink(&self, report: &CommandReport) -> bool {
        let has_unlogged_pass = |(center, link_report): (&NodeId, &Option<LinkReport>)| {
            let heard_at =
                link_report.as_ref().and_then(|links| links.last_heard_at.get(&report.command.order.satellite));
            heard_at >= Some(&report.logged_at)
                && self.statuses.get(center).is_some_and(|status| status.unlogged_entry_count > 0)
        };
        self.has_silent_gateway
            || (report.needs_uplink_evidence(self.now) && self.link_reports.iter().any(has_unlogged_pass))
    }

    /// Returns, by satellite, the first time from `now` on at which it can receive data or one of `reports` becomes due.
    pub fn find_next_changes(&self, reports: &[&CommandReport]) -> BTreeMap<NodeId, MissionTime> {
        let contacts = self.plan.get_contacts().iter().filter(|contact| contact.end > self.now);
        let orders = reports.iter().map(|report| &report.command.order);
        let starts = orders.map(|order| (order.satellite, order.get_start_time())).filter(|(_, time)| *time > self.now);
        let mut times = BTreeMap::new();
        for (satellite, time) in contacts.map(|contact| (contact.receiver, contact.start.max(self.now))).chain(starts) {
            let first_time = times.entry(satellite).or_insert(time);
            *first_time = time.min(*first_time);
        }
        times
    }

    fn list_contacts_since(&self, time: MissionTime) -> impl Iterator<Item = &Contact> {
        let started = self.plan.get_contacts().iter().take_while(|contact| contact.start <= self.now);
        started.filter(move |contact| contact.end > time)
    }
}

fn get_image(order: &CommandOrder) -> Option<BlobId> {
    if let CommandAction::SoftwareLoad { image } = order.action { Some(image) } else { None }
}
