//! Collects the inputs of forecasts from gateways and ledgers.

use crate::predecessors::sort_topologically;
use crate::{Client, ClientError, CommandReport, CommandStage};
use futures::future::join_all;
use orbital_contact_plan::{ContactPlan, FleetPlan};
use orbital_forecast::{
    Forecast, ForecastInput, Prerequisites, QuorumHealth, QuorumState, WindowWarning, compute_forecasts,
};
use orbital_history::{CommandRequest, CommandStatus, Obstacle, StatusEvidence};
use orbital_protocol::*;
use serde::Serialize;
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

/// A center without a quorum delays a forecast by no more than this.
const QUORUM_PROBE_TIMEOUT: std::time::Duration = std::time::Duration::from_millis(500);
/// The planner service has booked the uplink of a command this long after its approval.
const PLANNING_DELAY_MS: u64 = 5 * 60_000;
const CONCURRENT_VOTE_READ_COUNT: usize = 16;

/// The log and the time of an entry, and whether its command needs no further vote.
type VoteKey = (LogId, MissionTime, bool);

/// Unproven advice about a command that has no terminal outcome yet. The default value is the result of a failed read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct CommandProgress {
    /// `None` unless [`CommandStatus::allows_forecast`] and its inputs were read.
    pub forecast: Option<Forecast>,
    /// The share of missed passes that the forecast assumes.
    pub miss_probability: Option<f64>,
    /// Of a software load, the bytes that gateways have sent to the target.
    pub image_sent_bytes: Option<u32>,
    // [`Client::explain_command`] reports the remaining fields.
    #[serde(skip)]
    pub evidence: StatusEvidence,
    /// See [`StatusEvidence::find_expiry`].
    #[serde(skip)]
    pub evidence_expiry: Option<MissionTime>,
    /// What the forecast would be if the command has not arrived unnoticed, has not run and is not cancelled.
    #[serde(skip)]
    pub hypothetical_forecast: Option<Forecast>,
    /// When another command of its group starts instead, if that precedes its own last start time. A warning of the
    /// forecast is then about this time.
    #[serde(skip)]
    pub preemption_time: Option<MissionTime>,
    /// Whether the replacement or selection that would end the command is expected on board, and ready, only after its start.
    #[serde(skip)]
    pub is_decision_late: bool,
    /// When the command's cancellation is expected on board.
    #[serde(skip)]
    pub cancellation_arrival: Option<MissionTime>,
    /// When the target is expected to be heard next.
    #[serde(skip)]
    pub next_downlink: Option<MissionTime>,
    /// Set if the command awaits the root, and a quorum needs satellites that are silent or do not vote.
    #[serde(skip)]
    pub missing_quorum: Option<QuorumHealth>,
}

impl CommandProgress {
    pub(crate) fn from_evidence(evidence: StatusEvidence, now: MissionTime) -> Self {
        Self { evidence, evidence_expiry: evidence.find_expiry(now), ..Self::default() }
    }

    /// Removes the forecast unless `status` allows one and its obstacles are all known. Apply it again to a result that has been cached.
    pub fn restrict_forecast(&mut self, status: &CommandStatus) {
        if !status.allows_forecast() || self.evidence.unread_governance_center.is_some() {
            self.forecast = None;
            self.miss_probability = None;
        }
    }

    pub fn get_hypothetical_start(&self) -> Option<MissionTime> {
        self.hypothetical_forecast?.executed.expected
    }

    /// Returns when a command that was sent can start if it is on board. A forecast assumes that it has not arrived.
    pub fn find_on_board_start(&self, report: &CommandReport) -> Option<MissionTime> {
        let start = report.command.order.get_start_time().max(self.evidence.earliest_prerequisite);
        (report.has_uplink() || !report.outcomes.is_empty()).then_some(start)
    }
}

#[derive(Clone)]
pub(crate) struct ForecastSubject {
    pub id: CommandId,
    pub order: CommandOrder,
    stage: CommandStage,
    pub location: EntryLocation,
    logged_at: MissionTime,
    evidence: StatusEvidence,
    /// `None` for a draft or a cancellation.
    status: Option<CommandStatus>,
    /// See [`orbital_history::CommandGroup::find_decision_deadline`].
    pub decision_deadline: Option<MissionTime>,
    /// See [`orbital_history::CommandGroup::find_unsent_rival_deadline`]. Those start no earlier than the target's next contact.
    pub unsent_rival_deadline: Option<MissionTime>,
}

impl ForecastSubject {
    fn new(order: &CommandOrder, stage: CommandStage, location: EntryLocation, logged_at: MissionTime) -> Self {
        let id = order.compute_id();
        Self {
            id,
            order: order.clone(),
            stage,
            location,
            logged_at,
            evidence: StatusEvidence::default(),
            status: None,
            decision_deadline: None,
            unsent_rival_deadline: None,
        }
    }

    /// The approved copy does not exist yet, so no block covers its index.
    pub fn from_unapproved_order(order: &CommandOrder, log: LogId, now: MissionTime) -> Self {
        Self::new(order, CommandStage::AwaitingApproval, EntryLocation { log, index: u64::MAX }, now)
    }

    fn from_report(report: &CommandReport, now: MissionTime) -> Self {
        let CommandReport { location, logged_at, ref command, .. } = *report;
        let subject = match report.get_copy_stage() {
            CommandStage::AwaitingApproval => Self::from_unapproved_order(&command.order, location.log, now),
            stage => Self::new(&command.order, stage, location, logged_at),
        };
        // The target ends the other members when it accepts a packet that is ready. Other orders can wait on board.
        let is_ready_on_board =
            matches!(command.order.action, CommandAction::Packet { .. }) && command.order.predecessor.is_none();
        let group = report.group.as_ref().filter(|_| report.outcomes.is_empty() || !is_ready_on_board);
        Self {
            decision_deadline: group.and_then(|group| group.find_decision_deadline(&command.order)),
            unsent_rival_deadline: group.and_then(|group| group.find_unsent_rival_deadline(&command.order)),
            ..subject
        }
    }

    pub fn from_request(request: &CommandRequest) -> Self {
        Self::new(&request.command.order, request.stage, request.location, request.issued_at)
    }

    /// Returns whether the trials include it. They also tell whether a cancellation is in time, and how late a stall is.
    fn is_simulated(&self) -> bool {
        let permits_start = |obstacle: &Obstacle| match obstacle {
            Obstacle::Stalled(cause) => cause.is_capacity_limit(),
            _ => *obstacle == Obstacle::CancellationPending || obstacle.is_undecided(),
        };
        self.stage.is_under_way() && self.status.iter().flat_map(|status| &status.obstacles).all(permits_start)
    }

    /// Trials start at `now`, and assume that a command without an acceptance has not arrived.
    fn may_contradict_forecast(&self, forecast: &Forecast) -> bool {
        self.stage == CommandStage::Uplinked && forecast.warning == Some(WindowWarning::ExpectedToMissWindow)
    }

    /// Commands with equal keys become root-final together. A routine one does not wait for the root.
    fn get_vote_key(&self, registry: &Registry) -> VoteKey {
        let is_final = registry.hazard_table.classify_action(&self.order.action) == CommandClass::Routine
            || !matches!(self.stage, CommandStage::AwaitingApproval | CommandStage::AwaitingRoot);
        (self.location.log, self.logged_at, is_final)
    }
}

impl Client {
    /// Does what [`Self::forecast_commands`] does for one command. Returns `None` unless [`CommandReport::expects_forecast`].
    pub async fn forecast_command(
        &self,
        report: &CommandReport,
        plan: &ContactPlan,
        now: MissionTime,
    ) -> Result<Option<Forecast>, ClientError> {
        if !report.expects_forecast() {
            return Ok(None);
        }
        Ok(self.forecast_commands(&[report], plan, now).await?[0].forecast)
    }

    /// Predicts when each command becomes root-final, reaches its target and runs, from `plan` and what gateways have
    /// seen. For a command that awaits approval it assumes approval at `now`.
    pub async fn forecast_commands(
        &self,
        reports: &[&CommandReport],
        plan: &ContactPlan,
        now: MissionTime,
    ) -> Result<Vec<CommandProgress>, ClientError> {
        let cancellations = Vec::from_iter(
            reports
                .iter()
                .enumerate()
                .filter_map(|(index, report)| Some((index, report.find_effective_cancellation()?))),
        );
        let requests = Vec::from_iter(cancellations.iter().map(|(_, request)| ForecastSubject::from_request(request)));
        let ids =
            Vec::from_iter(reports.iter().map(|report| report.id).chain(requests.iter().map(|request| request.id)));
        let results = self.forecast_subjects(reports, requests, plan, now).await;
        let mut results = Vec::from_iter(ids.iter().map(|id| results[id]));
        let head = self.get_session().get_head();
        for ((index, request), progress) in cancellations.into_iter().zip(results.split_off(reports.len())) {
            // Without mirrors, only its own center can give a cancellation to a gateway.
            let may_reach_no_gateway = request.stage == CommandStage::AwaitingUplink
                && !head.state.registry.parameters.has_wan
                && reports[index].unread_centers.contains(&request.location.log.center);
            if may_reach_no_gateway {
                continue;
            }
            results[index].cancellation_arrival =
                progress.hypothetical_forecast.and_then(|forecast| forecast.uplinked.expected);
        }
        self.add_decision_forecasts(reports, &mut results, plan, now).await;
        Ok(results)
    }

    /// Returns the plan on which a forecast of `drafts` and `reports` may rely. It has the uplinks that the planner service
    /// would book for those that it has not seen yet.
    pub fn select_forecast_plan(
        &self,
        plan: &FleetPlan,
        drafts: &[&CommandOrder],
        reports: &[&CommandReport],
        now: MissionTime,
    ) -> ContactPlan {
        let is_new = |report: &&&CommandReport| match report.get_copy_stage() {
            CommandStage::AwaitingApproval => true,
            stage => stage == CommandStage::AwaitingRoot && now < report.logged_at.add_ms(PLANNING_DELAY_MS),
        };
        let new_orders = reports.iter().filter(is_new).map(|report| &report.command.order);
        let head = self.get_session().get_head();
        plan.add_offered_uplinks(now, &head.state.registry, drafts.iter().copied().chain(new_orders))
    }

    /// Does what [`Self::forecast_commands`] does for orders that are not logged, as if they were issued and approved at `center` at `now`.
    pub async fn forecast_orders(
        &self,
        center: NodeId,
        orders: &[&CommandOrder],
        plan: &ContactPlan,
        now: MissionTime,
    ) -> Result<Vec<CommandProgress>, ClientError> {
        let log = self.get_session().get_current_log(center)?;
        let mut subjects = Vec::new();
        for order in orders {
            let mut subject = ForecastSubject::from_unapproved_order(order, log, now);
            if let Some(id) = order.get_group_id() {
                subject.decision_deadline = self.get_command_report(center, id).await?.find_draft_deadline(order);
            }
            subjects.push(subject);
        }
        let results = self.forecast_subjects(&[], subjects, plan, now).await;
        Ok(orders.iter().map(|order| results[&order.compute_id()]).collect())
    }

    /// Returns the votes on a command that a gateway has seen. A routine command counts as final.
    pub async fn get_command_votes(&self, report: &CommandReport) -> Result<VoteProgress, ClientError> {
        let location = ForecastSubject::from_report(report, report.logged_at).location;
        let progress = self.fetch_votes(location, &self.fetch_link_reports().await).await?;
        Ok(VoteProgress { is_final: progress.is_final || report.class == CommandClass::Routine, ..progress })
    }

    /// Forecasts `reports` and then `other_subjects`. A command
    /// whose votes or predecessor cannot be read, or that has prerequisites, gets its evidence, and no forecast.
    pub(crate) async fn forecast_subjects(
        &self,
        reports: &[&CommandReport],
        other_subjects: Vec<ForecastSubject>,
        plan: &ContactPlan,
        now: MissionTime,
    ) -> BTreeMap<CommandId, CommandProgress> {
        let (stopped_centers, (reports, mut unknown_ids), gateways) = futures::join!(
            self.list_stopped_centers(reports),
            self.sort_with_required_commands(reports, &other_subjects),
            self.fetch_gateway_view(reports, plan, now)
        );
        let head = self.get_session().get_head();
        let registry = &head.state.registry;
        let health = &gateways.health;
        let reports = Vec::from_iter(reports.iter().map(Cow::as_ref));
        let mut statuses = gateways.derive_statuses(self, &reports);
        let mut subjects = Vec::from_iter(reports.iter().map(|report| {
            let (evidence, status) = statuses.remove(&report.id).expect("each report has a status");
            ForecastSubject { evidence, status: Some(status), ..ForecastSubject::from_report(report, now) }
        }));
        let has_draft = other_subjects.iter().any(|subject| subject.stage == CommandStage::AwaitingApproval);
        let absent_count =
            self.count_absent_endorsers(registry, &reports, has_draft.then_some(&gateways.link_reports)).await;
        subjects.extend(other_subjects);
        for subject in subjects.iter_mut().filter(|subject| subject.unsent_rival_deadline.is_some()) {
            let mut contacts = plan.get_contacts().iter();
            let next = contacts.find(|contact| contact.receiver == subject.order.satellite && contact.end > now);
            let arrival = next.map_or(now, |contact| contact.start.max(now));
            if Some(arrival) <= subject.unsent_rival_deadline {
                subject.decision_deadline = subject.decision_deadline.map(|deadline| deadline.max(arrival));
            }
        }
        let subjects = sort_topologically(subjects, |subject| (subject.id, &subject.order));
        let is_draft_voided = |subject: &ForecastSubject| {
            subject.status.is_none() && gateways.is_voided_by_pending_rejoin(&subject.order, &head.state)
        };
        let mut pending =
            Vec::from_iter(subjects.iter().filter(|subject| subject.is_simulated() && !is_draft_voided(subject)));
        let mut votes = self.collect_votes(&pending, registry, &gateways.link_reports, &stopped_centers).await;
        // A gateway notices an absent endorser only at its center's next anchor.
        for progress in votes.values_mut().filter(|progress| progress.height.is_none() && !progress.is_final) {
            progress.has_witness_votes &= registry.can_witness_without(absent_count);
        }
        pending.retain(|subject| {
            let is_known = votes.contains_key(&subject.get_vote_key(registry))
                && subject.order.list_prerequisites().is_empty()
                && subject.order.predecessor.is_none_or(|id| !unknown_ids.contains(&id));
            unknown_ids.extend((!is_known).then_some(subject.id));
            is_known
        });
        let indexes: BTreeMap<_, _> = pending.iter().map(|subject| subject.id).zip(0..).collect();
        let can_run = |subject: &&ForecastSubject| match (subject.stage, &subject.status) {
            (CommandStage::Reported(kind), _) if kind.is_terminal() => kind.is_success(),
            (_, Some(status)) if status.may_have_run => true,
            (_, status) => {
                status.as_ref().is_none_or(|status| status.successor_obstacle.is_none())
                    && indexes.contains_key(&subject.id)
            }
        };
        let runnable_ids = BTreeSet::from_iter(subjects.iter().filter(can_run).map(|subject| subject.id));
        let orders = Vec::from_iter(pending.iter().map(|subject| &subject.order));
        let mut load_queues = self.fetch_load_queues(&orders, &gateways.link_reports).await;
        let mut inputs = Vec::new();
        for subject @ &ForecastSubject { ref order, stage, location, logged_at, .. } in pending {
            let progress = &votes[&subject.get_vote_key(registry)];
            let center = location.log.center;
            let target = order.satellite;
            let not_after = order.get_start_deadline();
            let input = ForecastInput { now, plan, registry, center, target, logged_at, not_after, progress, health };
            let is_anchored = progress.is_final || progress.height.is_some() || progress.proposal.is_anchored;
            // Without a WAN, no mirror releases the commands of a stopped center.
            let needs_center = stage == CommandStage::AwaitingRoot && !(is_anchored && registry.parameters.has_wan);
            let prerequisites = Prerequisites {
                awaits_center: needs_center && stopped_centers.contains(&center),
                predecessor: order.predecessor.and_then(|id| indexes.get(&id).copied()),
                is_blocked: order.predecessor.is_some_and(|id| !runnable_ids.contains(&id)),
                is_accepted: stage == CommandStage::Reported(OutcomeKind::Accepted),
                ready_deadline: subject.decision_deadline,
                preceding_images: load_queues.take_preceding_images(subject.id, order, &gateways.link_reports),
                ..Prerequisites::from_order(order, &gateways.link_reports)
            };
            inputs.push((input, prerequisites));
        }
        let forecasts = compute_forecasts(&inputs);
        let downlinks = health.find_next_downlinks(now, plan);
        let create_progress = |subject: &ForecastSubject| {
            let index = indexes.get(&subject.id).copied();
            let lacks_quorum = subject.stage == CommandStage::AwaitingRoot && subject.evidence.lacks_quorum;
            let assumes_lost_quorum = |forecast: &Forecast| {
                lacks_quorum && health.quorum.state == QuorumState::Lost && forecast.root_final.expected.is_some()
            };
            let forecast = index.map(|index| forecasts[index]).filter(|forecast| !assumes_lost_quorum(forecast));
            let image = index.and_then(|index| inputs[index].1.image);
            let mut progress = CommandProgress {
                forecast: forecast.filter(|forecast| !subject.may_contradict_forecast(forecast)),
                miss_probability: index.map(|_| health.miss_probability),
                image_sent_bytes: image.map(|(image, unsent_bytes)| image.size - unsent_bytes),
                hypothetical_forecast: forecast,
                preemption_time: subject.decision_deadline.filter(|time| *time < subject.order.get_start_deadline()),
                next_downlink: downlinks.get(&subject.order.satellite).map(|contact| contact.start.max(now)),
                missing_quorum: lacks_quorum.then_some(health.quorum),
                ..CommandProgress::from_evidence(subject.evidence, now)
            };
            subject.status.iter().for_each(|status| progress.restrict_forecast(status));
            progress
        };
        subjects.iter().map(|subject| (subject.id, create_progress(subject))).collect()
    }

    /// Returns the votes by [`ForecastSubject::get_vote_key`], without the keys whose votes matter and cannot be read.
    async fn collect_votes(
        &self,
        subjects: &[&ForecastSubject],
        registry: &Registry,
        link_reports: &orbital_forecast::LinkReports,
        stopped_centers: &[NodeId],
    ) -> BTreeMap<VoteKey, VoteProgress> {
        let representatives =
            BTreeMap::from_iter(subjects.iter().map(|subject| (subject.get_vote_key(registry), *subject)));
        let fetch_votes = |(key @ (.., is_final), subject): (VoteKey, &ForecastSubject)| {
            let location = subject.location;
            async move {
                let progress = match self.fetch_votes(location, link_reports).await {
                    Ok(progress) => progress,
                    Err(_) if is_final => VoteProgress::default(),
                    // The command waits for its center, whatever its votes are.
                    Err(_) if stopped_centers.contains(&location.log.center) && !registry.parameters.has_wan => {
                        VoteProgress::default()
                    }
                    Err(_) => return None,
                };
                Some((key, VoteProgress { is_final: progress.is_final || is_final, ..progress }))
            }
        };
        let mut votes = BTreeMap::new();
        // Without any gateway the fleet's health is unknown too.
        let has_gateway = link_reports.values().any(Option::is_some);
        let requests = Vec::from_iter(representatives.into_iter().filter(|_| has_gateway));
        for chunk in requests.chunks(CONCURRENT_VOTE_READ_COUNT) {
            votes.extend(join_all(chunk.iter().copied().map(fetch_votes)).await.into_iter().flatten());
        }
        votes
    }

    /// Lists the centers of those `reports` that await the root, if they were not read and lack a quorum of validators.
    async fn list_stopped_centers(&self, reports: &[&CommandReport]) -> Vec<NodeId> {
        let is_unread = |report: &&&CommandReport| {
            report.stage == CommandStage::AwaitingRoot && report.unread_centers.contains(&report.location.log.center)
        };
        self.probe_centers(reports.iter().filter(is_unread).map(|report| report.location.log).collect()).await
    }

    /// Counts the endorsing centers that a lookup in `reports` has not read. A draft has no lookup, so for one the centers whose
    /// gateways are silent in `draft_link_reports` are probed.
    async fn count_absent_endorsers(
        &self,
        registry: &Registry,
        reports: &[&CommandReport],
        draft_link_reports: Option<&orbital_forecast::LinkReports>,
    ) -> usize {
        let is_unread = |log: &LogId| {
            reports.iter().any(|report| !report.is_terminal && report.unread_centers.contains(&log.center))
        };
        let logs = registry.get_endorsers().members.iter().map(|member| member.log);
        let (unread_logs, mut other_logs): (BTreeSet<_>, BTreeSet<_>) = logs.partition(is_unread);
        other_logs.retain(|log| draft_link_reports.is_some_and(|links| links.get(&log.center) == Some(&None)));
        unread_logs.len() + self.probe_centers(other_logs).await.len()
    }

    /// Lists the centers of `logs` that lack a quorum of validators.
    async fn probe_centers(&self, logs: BTreeSet<LogId>) -> Vec<NodeId> {
        let probe_center = |log: LogId| async move {
            let answer =
                self.limit_time(QUORUM_PROBE_TIMEOUT, self.find_submission(log, PrincipalId::LEDGER, None)).await;
            answer.is_none_or(|result| result.is_err()).then_some(log.center)
        };
        join_all(logs.into_iter().map(probe_center)).await.into_iter().flatten().collect()
    }
}
