//! Derives the [`StatusEvidence`] of commands from the gateways, the contact plan and their predecessors.

use crate::{Client, CommandProgress, CommandReport, CommandStage, PendingGovernance};
use futures::future::join_all;
use orbital_contact_plan::{Contact, ContactPlan, Topology};
use orbital_forecast::{FleetHealth, LinkReports, QuorumState};
use orbital_history::{CommandStatus, StateChange, StatusEvidence};
use orbital_protocol::gateway::{GatewayRequest, GatewayResponse, GatewayStatus};
use orbital_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A gateway that has just sent its link report delays a status by no more than this.
pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for the pending operations of a silent gateway, or of a center that the reports already name as unread.
const PENDING_STATE_TIMEOUT: Duration = Duration::from_secs(1);

/// The unproven state of the gateways at `now`.
pub(crate) struct GatewayView<'a> {
    plan: &'a ContactPlan,
    now: MissionTime,
    pub link_reports: LinkReports,
    pub health: FleetHealth,
    /// Of the gateways that have answered, if a command depends on them.
    statuses: BTreeMap<NodeId, GatewayStatus>,
    missing_images: BTreeSet<BlobId>,
    /// The unsent commands of which a gateway may have an uplink or an outcome that no ledger has confirmed.
    unlogged_commands: BTreeSet<CommandId>,
    pending: PendingGovernance,
}

impl Client {
    /// Returns what the gateways add to `reports`, without the cost and the times of [`Self::forecast_commands`].
    pub async fn inspect_deliveries(
        &self,
        reports: &[&CommandReport],
        plan: &ContactPlan,
        now: MissionTime,
    ) -> Vec<CommandProgress> {
        let (gateways, (sorted, _)) =
            futures::join!(self.fetch_gateway_view(reports, plan, now), self.sort_with_required_commands(reports, &[]));
        let results = gateways.derive_statuses(self, &Vec::from_iter(sorted.iter().map(AsRef::as_ref)));
        reports.iter().map(|report| CommandProgress::from_evidence(results[&report.id].0, now)).collect()
    }

    pub(crate) async fn fetch_gateway_view<'a>(
        &self,
        reports: &[&CommandReport],
        plan: &'a ContactPlan,
        now: MissionTime,
    ) -> GatewayView<'a> {
        let needs_statuses = reports.iter().any(|report| {
            let order = &report.command.order;
            get_image(order).is_some() || order.predecessor.is_some() || is_unsent(report)
        });
        let fetch_reports = async {
            let link_reports = self.fetch_link_reports().await;
            let gateways = link_reports.iter().filter(|(_, report)| needs_statuses && report.is_some());
            let fetch_status = |(&center, _)| async move {
                Some((center, self.limit_time(STATUS_TIMEOUT, self.get_gateway_status(center)).await?.ok()?))
            };
            let statuses = join_all(gateways.map(fetch_status)).await.into_iter().flatten().collect();
            let (missing_images, unlogged_commands) = futures::join!(
                self.find_missing_images(reports, &statuses),
                self.find_unlogged_commands(reports, &statuses)
            );
            (link_reports, statuses, missing_images, unlogged_commands)
        };
        let mut read_centers = BTreeSet::from_iter(self.list_centers());
        read_centers.retain(|center| reports.iter().any(|report| depends_on_operations_of(report, *center, now)));
        let ((link_reports, statuses, missing_images, unlogged_commands), pending) =
            futures::join!(fetch_reports, self.collect_pending_state_of(&read_centers, PENDING_STATE_TIMEOUT));
        let health = FleetHealth::from_reports(now, &self.get_session().get_head().state.registry, plan, &link_reports);
        GatewayView { plan, now, link_reports, health, statuses, missing_images, unlogged_commands, pending }
    }

    /// Returns [`GatewayView::unlogged_commands`]. A gateway that has unlogged entries and does not answer may have any.
    async fn find_unlogged_commands(
        &self,
        reports: &[&CommandReport],
        statuses: &BTreeMap<NodeId, GatewayStatus>,
    ) -> BTreeSet<CommandId> {
        let ids = Vec::from_iter(reports.iter().filter(|report| is_unsent(report)).map(|report| report.id));
        let request = GatewayRequest::FindUnloggedCommands(ids.clone());
        let query_gateway = async |(center, _): (&NodeId, &GatewayStatus)| match self
            .limit_time(STATUS_TIMEOUT, self.query_gateway(*center, &request))
            .await
        {
            Some(Ok(GatewayResponse::Commands(unlogged_ids))) => unlogged_ids,
            _ => ids.clone(),
        };
        let gateways = Vec::from_iter(statuses.iter().filter(|(_, status)| status.unlogged_entry_count > 0));
        let gateways = if ids.is_empty() { Vec::new() } else { gateways };
        join_all(gateways.into_iter().map(query_gateway)).await.into_iter().flatten().collect()
    }

    /// Returns the images of `reports` that a gateway needs, and that each gateway in `statuses` has said it lacks. A gateway
    /// without the order, as at every other center without a WAN, needs no image, but sends one that it holds.
    async fn find_missing_images(
        &self,
        reports: &[&CommandReport],
        statuses: &BTreeMap<NodeId, GatewayStatus>,
    ) -> BTreeSet<BlobId> {
        let mut images = BTreeSet::from_iter(reports.iter().filter_map(|report| get_image(&report.command.order)));
        images.retain(|image| statuses.values().any(|status| status.missing_blobs.contains(image)));
        let list_stored_images = async |(center, status): (&NodeId, &GatewayStatus)| {
            let candidates = Vec::from_iter(images.iter().copied().filter(|id| !status.missing_blobs.contains(id)));
            if candidates.is_empty() {
                return candidates;
            }
            let request = GatewayRequest::FindBlobs(candidates.clone());
            match self.limit_time(STATUS_TIMEOUT, self.query_gateway(*center, &request)).await {
                Some(Ok(GatewayResponse::StoredBlobs(stored))) => stored,
                _ => candidates,
            }
        };
        let stored_images = join_all(statuses.iter().map(list_stored_images)).await.concat();
        images.retain(|image| !stored_images.contains(image));
        images
    }
}

impl GatewayView<'_> {
    /// In `reports`, each command must precede its successors.
    pub fn derive_statuses(
        &self,
        client: &Client,
        reports: &[&CommandReport],
    ) -> BTreeMap<CommandId, (StatusEvidence, CommandStatus)> {
        let session = client.get_session();
        let state = &session.get_head().state;
        let change = StateChange { context: session.get_context(), before: state, after: &self.pending.state };
        let has_change = self.pending.state.registry != state.registry;
        let voided = change.list_voided_commands(reports.iter().copied().filter(|_| has_change), self.now);
        let voided_ids = BTreeSet::from_iter(
            voided.iter().filter(|(_, cause)| !cause.releases_command()).map(|(report, _)| report.id),
        );
        let has_all_gateways = state.registry.list_active_centers().all(|center| self.statuses.contains_key(&center));
        let change_times = self.find_next_changes(reports);
        let satellites = state.registry.committee.members.iter().map(|member| member.id);
        // An order can be logged at any center, so the bounds assume a WAN.
        let topology = Topology::with_non_voters(
            self.plan,
            satellites,
            state.registry.committee.list_non_voters(),
            state.registry.centers.keys().copied(),
            true,
        );
        let mut finality_bounds = BTreeMap::new();
        let mut results = BTreeMap::<_, (_, CommandStatus)>::new();
        for report in reports {
            let order = &report.command.order;
            let mut evidence = StatusEvidence {
                stall_cause: self.find_stall_cause(report.id, order, report.stage, state),
                is_image_missing: get_image(order).is_some_and(|image| self.missing_images.contains(&image)),
                is_voiding_pending: voided_ids.contains(&report.id),
                is_cancellation_voiding_pending: has_change
                    && !voided_ids.contains(&report.id)
                    && change.voids_cancellations(report),
                unread_governance_center: (self.pending.unread_logs.iter().map(|log| log.center))
                    .find(|center| depends_on_operations_of(report, *center, self.now)),
                lacks_quorum: matches!(self.health.quorum.state, QuorumState::AtRisk | QuorumState::Lost),
                ..StatusEvidence::default()
            };
            if !report.was_deliverable() && !report.unread_centers.is_empty() {
                let created_at = report.get_creation_time();
                evidence.earliest_root_final = *finality_bounds
                    .entry(created_at)
                    .or_insert_with(|| compute_finality_bound(&topology, &state.registry, created_at));
            }
            // A silent gateway can have another plan, and uses every contact that occurs.
            let next_change_time = change_times.get(&order.satellite).copied().unwrap_or(MissionTime::MAX);
            if has_all_gateways && is_unsent(report) && !self.may_have_unlogged_uplink(report) {
                evidence.earliest_arrival = self.compute_earliest_arrival(&topology, &state.registry, report);
            }
            if has_all_gateways && self.is_image_incomplete(order) {
                evidence.earliest_prerequisite = next_change_time;
            }
            if let Some((_, predecessor)) = order.predecessor.and_then(|id| results.get(&id)) {
                evidence.add_predecessor(predecessor, next_change_time);
            }
            for (_, status) in order.list_prerequisites().iter().filter_map(|other| results.get(&other.command)) {
                evidence.add_prerequisite(status, next_change_time);
            }
            results.insert(report.id, (evidence, report.derive_status(state, &evidence, self.now)));
        }
        results
    }

    /// Returns what a gateway has seen stall `command`, unless its `stage` shows that it has passed.
    fn find_stall_cause(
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
    pub fn is_voided_by_pending_rejoin(&self, order: &CommandOrder, state: &RootState) -> bool {
        let mut requests = self.link_reports.values().flatten().flat_map(|report| &report.pending_rejoins);
        let voids_order = |request: &RejoinRequest| {
            request.satellite == order.satellite
                && request.previous_incarnation >= state.get_incarnation(order.satellite)
                && order.incarnation < request.get_oldest_valid_incarnation()
        };
        requests.any(voids_order) && !state.registry.is_recovery_order(order) && !order.action.is_cancellation()
    }

    /// Returns whether the planned contacts since a gateway last heard the target are too short for the rest of the
    /// image of `order`. A gateway learns what the target lacks only in a two-way pass.
    fn is_image_incomplete(&self, order: &CommandOrder) -> bool {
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

    /// Returns a lower bound on the arrival of a command that can be sent: the first planned route after the least time that
    /// its finality takes. No gateway is trusted for it, so one that hides or loses an uplink does not change it.
    fn compute_earliest_arrival(
        &self,
        topology: &Topology,
        registry: &Registry,
        report: &CommandReport,
    ) -> MissionTime {
        let center = report.location.log.center;
        let committee = &registry.committee;
        let phase_count = if committee.has_witness_votes() { 1 } else { 2 };
        let release_time = report.find_approval_time().map_or(Some(report.get_creation_time()), |approved_at| {
            topology.compute_quorum_time(center, center, approved_at, committee.get_quorum_size(), phase_count)
        });
        // The command is released, so a later result shows a wrong clock, or votes in passes that the plan lacks.
        let Some(release_time) = release_time.filter(|time| *time <= self.now) else { return MissionTime::ZERO };
        topology.compute_arrival(center, report.command.order.satellite, release_time).unwrap_or(MissionTime::MAX)
    }

    /// Returns whether a gateway is in a contact in which it can send the command, or has an unlogged entry about it.
    /// This covers the contacts that the plan lacks.
    fn may_have_unlogged_uplink(&self, report: &CommandReport) -> bool {
        let target = report.command.order.satellite;
        let mut contacts = self.list_contacts_since(report.get_creation_time());
        let has_crosslink = contacts.any(|contact| contact.receiver == target && contact.sender.is_satellite());
        let mut satellites_in_contact = self.statuses.values().flat_map(|status| &status.satellites_in_contact);
        self.unlogged_commands.contains(&report.id)
            || satellites_in_contact.any(|satellite| has_crosslink || *satellite == target)
    }

    /// Returns, by satellite, the first time after `now` at which it can receive data or one of `reports` becomes due.
    fn find_next_changes(&self, reports: &[&CommandReport]) -> BTreeMap<NodeId, MissionTime> {
        let contacts = self.plan.get_contacts().iter().filter(|contact| contact.end > self.now);
        let arrivals = contacts.map(|contact| (contact.receiver, contact.start.max(self.now.add_ms(1))));
        let orders = reports.iter().map(|report| &report.command.order);
        let starts = orders.map(|order| (order.satellite, order.get_start_time())).filter(|(_, time)| *time > self.now);
        let mut times = BTreeMap::new();
        for (satellite, time) in arrivals.chain(starts) {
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

/// Returns a lower bound on the root finality of an order from `created_at`: when the plan completes half of the receptions
/// that its finality takes, from any center. The other half is the margin for passes that the plan lacks.
fn compute_finality_bound(topology: &Topology, registry: &Registry, created_at: MissionTime) -> MissionTime {
    let committee = &registry.committee;
    let quorum_size = committee.get_quorum_size();
    // Witness votes take one sweep of a quorum, and two phases take two.
    let satellite_count = if committee.has_witness_votes() { quorum_size.div_ceil(2) } else { quorum_size };
    let origin = registry.centers.keys().next();
    origin.and_then(|center| topology.compute_reach_time(*center, created_at, satellite_count)).unwrap_or_default()
}

/// Returns whether an operation in the logs of `center` can void the command, and `report` does not name that center as unread.
fn depends_on_operations_of(report: &CommandReport, center: NodeId, now: MissionTime) -> bool {
    report.is_waiting(now) && !report.unread_centers.contains(&center)
}

/// Returns whether the command can be sent, and no entry shows that it was.
fn is_unsent(report: &CommandReport) -> bool {
    report.was_deliverable() && !report.has_uplink() && report.outcomes.is_empty()
}

pub(crate) fn get_image(order: &CommandOrder) -> Option<BlobId> {
    if let CommandAction::SoftwareLoad { image } = order.action { Some(image) } else { None }
}
