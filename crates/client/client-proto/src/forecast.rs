//! Collects the inputs of forecasts from gateways and ledgers.

use crate::run_evidence::GatewayView;
use crate::{Client, ClientError, CommandReport, CommandStage};
use orbital_contact_plan::ContactPlan;
use orbital_forecast::{
    FleetHealth, Forecast, ForecastInput, Prerequisites, QuorumHealth, QuorumState, WindowWarning, compute_forecasts,
};
use orbital_history::{CommandRequest, RunEvidence, StartObstacle, StateChange};
use orbital_protocol::*;
use serde::Serialize;
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque, btree_map};

/// A silent gateway or log delays a forecast by no more than this.
const PENDING_STATE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(1);
/// The same for a center without a quorum.
const QUORUM_PROBE_TIMEOUT: std::time::Duration = std::time::Duration::from_millis(500);
/// A gate keeps no more commands waiting, so a longer chain cannot be on board at once.
const MAX_PREDECESSOR_COUNT: usize = 256;

/// Unproven advice about a command that has no terminal outcome yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct CommandProgress {
    /// `None` if the command may have run, if it has a [`StartObstacle`], or if no time can be given.
    pub forecast: Option<Forecast>,
    /// The share of missed passes that the forecast assumes.
    pub miss_probability: Option<f64>,
    /// Of a software load, the bytes that gateways have sent to the target.
    pub image_sent_bytes: Option<u32>,
    // [`Client::explain_command`] reports the remaining fields.
    #[serde(skip)]
    pub evidence: RunEvidence,
    /// From this time on, the command may have the prerequisite that `evidence` denies.
    #[serde(skip)]
    pub evidence_expiry: Option<MissionTime>,
    #[serde(skip)]
    pub is_image_missing: bool,
    /// Whether the command was sent and not accepted, and a further uplink is expected too late.
    #[serde(skip)]
    pub is_late_unless_received: bool,
    #[serde(skip)]
    pub stall_cause: Option<StallCause>,
    /// Whether a governance operation that is not root-final yet voids the command.
    #[serde(skip)]
    pub is_voiding_pending: bool,
    /// Whether such an operation voids each of its effective cancellations.
    #[serde(skip)]
    pub is_cancellation_voiding_pending: bool,
    /// When the command's cancellation is expected on board.
    #[serde(skip)]
    pub cancellation_arrival: Option<MissionTime>,
    /// The start in a forecast that was removed. It assumes that the command has not run and is not cancelled.
    #[serde(skip)]
    pub hypothetical_start: Option<MissionTime>,
    /// The `on_time_probability` of that forecast.
    #[serde(skip)]
    pub hypothetical_probability: Option<f64>,
    /// When the target is expected to be heard next.
    #[serde(skip)]
    pub next_downlink: Option<MissionTime>,
    /// Set if the command awaits the root, and a quorum needs satellites that are silent or do not vote.
    #[serde(skip)]
    pub missing_quorum: Option<QuorumHealth>,
}

impl CommandProgress {
    /// Removes the forecast unless `report` allows one at `now`. Apply it again to a result that has been cached.
    pub fn restrict_forecast(&mut self, report: &CommandReport, state: &RootState, now: MissionTime) {
        let obstacle = report.find_start_obstacle_given(self.evidence, state, now);
        // The forecast of an order that is too late for its approval shows how long a new order's window must be.
        let shows_miss = report.stage == CommandStage::AwaitingApproval
            && now > report.command.order.get_start_deadline()
            && self.forecast.is_some_and(|forecast| forecast.on_time_probability == 0.0);
        if report.is_run_plausible(self.evidence, now) || (obstacle.is_some() && !shows_miss) {
            let probability = self.forecast.map(|forecast| forecast.on_time_probability);
            self.hypothetical_probability = self.hypothetical_probability.or(probability);
            let start = self.forecast.take().and_then(|forecast| forecast.executed.expected);
            self.hypothetical_start = self.hypothetical_start.or(start);
            self.miss_probability = None;
        }
    }
}

#[derive(Clone)]
struct ForecastSubject {
    id: CommandId,
    order: CommandOrder,
    stage: CommandStage,
    location: EntryLocation,
    logged_at: MissionTime,
    evidence: RunEvidence,
    may_have_run: bool,
    obstacle: Option<StartObstacle>,
}

impl ForecastSubject {
    fn new(order: &CommandOrder, stage: CommandStage, location: EntryLocation, logged_at: MissionTime) -> Self {
        let id = order.compute_id();
        let evidence = RunEvidence::default();
        Self { id, order: order.clone(), stage, location, logged_at, evidence, may_have_run: false, obstacle: None }
    }

    /// The approved copy does not exist yet, so no block covers its index.
    fn from_unapproved_order(order: &CommandOrder, log: LogId, now: MissionTime) -> Self {
        Self::new(order, CommandStage::AwaitingApproval, EntryLocation { log, index: u64::MAX }, now)
    }

    fn from_report(report: &CommandReport, now: MissionTime) -> Self {
        let CommandReport { stage, location, logged_at, ref command, .. } = *report;
        match stage {
            CommandStage::AwaitingApproval => Self::from_unapproved_order(&command.order, location.log, now),
            _ => Self::new(&command.order, stage, location, logged_at),
        }
    }

    fn from_request(request: &CommandRequest) -> Self {
        Self::new(&request.command.order, request.stage, request.location, request.issued_at)
    }

    /// Returns whether the trials include it. They tell if a cancellation is in time, and how late an unapproved order is.
    fn is_simulated(&self) -> bool {
        let has_no_start = match self.obstacle {
            None | Some(StartObstacle::PendingCancellation) => false,
            Some(_) => self.stage != CommandStage::AwaitingApproval,
        };
        self.stage.is_under_way() && !has_no_start
    }

    /// Trials start at `now`, and assume that a command without an acceptance has not arrived.
    fn may_contradict_forecast(&self, forecast: &Forecast) -> bool {
        self.stage == CommandStage::Uplinked && forecast.warning == Some(WindowWarning::ExpectedToMissWindow)
    }

    /// Commands with equal keys become root-final together. A routine one does not wait for the root.
    fn get_vote_key(&self, registry: &Registry) -> (LogId, MissionTime, bool) {
        (
            self.location.log,
            self.logged_at,
            registry.hazard_table.classify_action(&self.order.action) == CommandClass::Routine,
        )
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
        let (results, pending_state) =
            futures::join!(self.forecast_subjects(reports, requests, plan, now), self.fetch_pending_change());
        let results = results?;
        let mut results = Vec::from_iter(ids.iter().map(|id| results[id]));
        let head = self.get_session().get_head();
        self.add_pending_voidings(reports, &mut results, pending_state, now);
        for (report, progress) in reports.iter().zip(&mut results) {
            progress.restrict_forecast(report, &head.state, now);
        }
        for ((index, request), progress) in cancellations.into_iter().zip(results.split_off(reports.len())) {
            // Without mirrors, only its own center can give a cancellation to a gateway.
            let may_reach_no_gateway = request.stage == CommandStage::AwaitingUplink
                && !head.state.registry.parameters.has_wan
                && reports[index].unread_centers.contains(&request.location.log.center);
            if may_reach_no_gateway {
                continue;
            }
            results[index].cancellation_arrival = progress.forecast.and_then(|forecast| forecast.uplinked.expected);
        }
        Ok(results)
    }

    /// Does the same for orders that are not logged, as if they were issued and approved at `center` at `now`.
    pub async fn forecast_orders(
        &self,
        center: NodeId,
        orders: &[&CommandOrder],
        plan: &ContactPlan,
        now: MissionTime,
    ) -> Result<Vec<CommandProgress>, ClientError> {
        let log = self.get_session().get_current_log(center)?;
        let subjects = orders.iter().map(|order| ForecastSubject::from_unapproved_order(order, log, now)).collect();
        let results = self.forecast_subjects(&[], subjects, plan, now).await?;
        Ok(orders.iter().map(|order| results[&order.compute_id()]).collect())
    }

    /// Returns the votes on a command that a gateway has seen. A routine command counts as final.
    pub async fn get_command_votes(&self, report: &CommandReport) -> Result<VoteProgress, ClientError> {
        let location = ForecastSubject::from_report(report, report.logged_at).location;
        let progress = self.fetch_votes(location, &self.fetch_link_reports().await).await?;
        Ok(VoteProgress { is_final: progress.is_final || report.class == CommandClass::Routine, ..progress })
    }

    /// Forecasts `reports` and then `other_subjects`, of which each follows its predecessor or has a logged one.
    async fn forecast_subjects(
        &self,
        reports: &[&CommandReport],
        other_subjects: Vec<ForecastSubject>,
        plan: &ContactPlan,
        now: MissionTime,
    ) -> Result<BTreeMap<CommandId, CommandProgress>, ClientError> {
        let head = self.get_session().get_head();
        let registry = &head.state.registry;
        let (stopped_centers, reports, link_reports) = futures::join!(
            self.list_stopped_centers(reports),
            self.sort_with_predecessors(reports, &other_subjects),
            self.fetch_link_reports()
        );
        let reports = reports?;
        let reports = Vec::from_iter(reports.iter().map(Cow::as_ref));
        let gateways = self.fetch_gateway_view(&reports, plan, &link_reports, now).await;
        let mut subjects = judge_reports(&reports, &gateways, &head.state, now);
        subjects.extend(other_subjects);
        let find_stall_cause = |subject: &ForecastSubject| {
            gateways.find_stall_cause(subject.id, &subject.order, subject.stage, &head.state)
        };
        let is_pending = |subject: &&ForecastSubject| {
            subject.is_simulated()
                && !gateways.is_image_missing(&subject.order)
                && find_stall_cause(subject).is_none_or(StallCause::is_capacity_limit)
        };
        let pending = Vec::from_iter(subjects.iter().filter(is_pending));
        let health = &FleetHealth::from_reports(now, registry, plan, &link_reports);
        let mut votes = BTreeMap::new();
        for subject in &pending {
            if let btree_map::Entry::Vacant(entry) = votes.entry(subject.get_vote_key(registry)) {
                let (.., is_routine) = *entry.key();
                let mut progress = match self.fetch_votes(subject.location, &link_reports).await {
                    Err(_) if stopped_centers.contains(&subject.location.log.center) => VoteProgress::default(),
                    result => result?,
                };
                progress.is_final |=
                    is_routine || !matches!(subject.stage, CommandStage::AwaitingApproval | CommandStage::AwaitingRoot);
                entry.insert(progress);
            }
        }
        let indexes: BTreeMap<_, _> = pending.iter().map(|subject| subject.id).zip(0..).collect();
        let can_run = |subject: &&ForecastSubject| match subject.stage {
            CommandStage::Reported(kind) if kind.is_terminal() => kind.is_success(),
            _ => subject.may_have_run || (subject.obstacle.is_none() && indexes.contains_key(&subject.id)),
        };
        let runnable_ids = BTreeSet::from_iter(subjects.iter().filter(can_run).map(|subject| subject.id));
        let mut inputs = Vec::new();
        for subject @ &ForecastSubject { ref order, stage, location, logged_at, .. } in pending {
            let progress = &votes[&subject.get_vote_key(registry)];
            let center = location.log.center;
            let target = order.satellite;
            let not_after = order.get_start_deadline();
            let input = ForecastInput { now, plan, registry, center, target, logged_at, not_after, progress, health };
            let is_unanchored = stage == CommandStage::AwaitingRoot && !progress.is_final && progress.height.is_none();
            let prerequisites = Prerequisites {
                awaits_center: is_unanchored && stopped_centers.contains(&center),
                predecessor: order.predecessor.and_then(|id| indexes.get(&id).copied()),
                is_blocked: order.predecessor.is_some_and(|id| !runnable_ids.contains(&id)),
                is_accepted: stage == CommandStage::Reported(OutcomeKind::Accepted),
                ..Prerequisites::from_order(order, &link_reports)
            };
            inputs.push((input, prerequisites));
        }
        let forecasts = compute_forecasts(&inputs);
        let downlinks = health.find_next_downlinks(now, plan);
        let change_times = gateways.find_next_changes(&reports);
        let create_progress = |subject: &ForecastSubject| {
            let index = indexes.get(&subject.id).copied();
            let forecast = index.map(|index| forecasts[index]);
            let lacks_quorum = subject.stage == CommandStage::AwaitingRoot
                && matches!(health.quorum.state, QuorumState::AtRisk | QuorumState::Lost);
            let is_credible = |forecast: &Forecast| {
                let assumes_quorum = forecast.root_final.expected.is_some();
                !(subject.may_contradict_forecast(forecast)
                    || (lacks_quorum && health.quorum.state == QuorumState::Lost && assumes_quorum))
            };
            let stall_cause = find_stall_cause(subject);
            let image = index.and_then(|index| inputs[index].1.image);
            CommandProgress {
                forecast: forecast.filter(|forecast| stall_cause.is_none() && is_credible(forecast)),
                miss_probability: forecast.is_some().then_some(health.miss_probability),
                image_sent_bytes: image.map(|(image, unsent_bytes)| image.size - unsent_bytes),
                evidence: subject.evidence,
                evidence_expiry: subject
                    .evidence
                    .lacks_prerequisite
                    .then(|| change_times.get(&subject.order.satellite).copied())
                    .flatten(),
                is_image_missing: gateways.is_image_missing(&subject.order),
                is_late_unless_received: forecast.is_some_and(|forecast| subject.may_contradict_forecast(&forecast)),
                stall_cause,
                is_voiding_pending: false,
                is_cancellation_voiding_pending: false,
                cancellation_arrival: None,
                hypothetical_start: None,
                hypothetical_probability: None,
                next_downlink: downlinks.get(&subject.order.satellite).map(|contact| contact.start.max(now)),
                missing_quorum: lacks_quorum.then_some(health.quorum),
            }
        };
        Ok(subjects.iter().map(|subject| (subject.id, create_progress(subject))).collect())
    }

    /// Lists the centers of those `reports` that await the root, if they were not read and lack a quorum of validators.
    async fn list_stopped_centers(&self, reports: &[&CommandReport]) -> Vec<NodeId> {
        let is_unread = |report: &&&CommandReport| {
            report.stage == CommandStage::AwaitingRoot && report.unread_centers.contains(&report.location.log.center)
        };
        let logs = BTreeSet::from_iter(reports.iter().filter(is_unread).map(|report| report.location.log));
        let probe_center = |log: LogId| async move {
            let answer =
                self.limit_time(QUORUM_PROBE_TIMEOUT, self.find_submission(log, PrincipalId::LEDGER, None)).await;
            answer.is_none_or(|result| result.is_err()).then_some(log.center)
        };
        futures::future::join_all(logs.into_iter().map(probe_center)).await.into_iter().flatten().collect()
    }

    /// Returns the state after the pending operations, if they change the registry.
    pub(crate) async fn fetch_pending_change(&self) -> Option<RootState> {
        let after = self.fetch_pending_state(None, PENDING_STATE_TIMEOUT).await;
        (after.registry != self.get_session().get_head().state.registry).then_some(after)
    }

    /// Marks in `results`, which are in the order of `reports`, what the change to `pending_state` voids.
    pub(crate) fn add_pending_voidings(
        &self,
        reports: &[&CommandReport],
        results: &mut [CommandProgress],
        pending_state: Option<RootState>,
        now: MissionTime,
    ) {
        let Some(after) = &pending_state else { return };
        let session = self.get_session();
        let change = StateChange { context: session.get_context(), before: &session.get_head().state, after };
        let voided = change.list_voided_commands(reports.iter().copied(), now);
        let voided_ids = BTreeSet::from_iter(
            voided.iter().filter(|(_, cause)| !cause.releases_command()).map(|(report, _)| report.id),
        );
        for (report, progress) in reports.iter().zip(results) {
            progress.is_voiding_pending = voided_ids.contains(&report.id);
            progress.is_cancellation_voiding_pending =
                !progress.is_voiding_pending && change.voids_cancellations(report);
        }
    }

    /// Adds the logged predecessors of `reports` and of `other_subjects`, and puts each command before its successors.
    async fn sort_with_predecessors<'a>(
        &self,
        reports: &[&'a CommandReport],
        other_subjects: &[ForecastSubject],
    ) -> Result<Vec<Cow<'a, CommandReport>>, ClientError> {
        let get_predecessor = |report: &CommandReport| {
            let id = report.command.order.predecessor.filter(|_| !report.is_terminal)?;
            Some((report.location.log.center, id))
        };
        let mut chain_ends = Vec::from_iter(reports.iter().map(|report| (report.location.log.center, report.id)));
        for ForecastSubject { order, location, .. } in other_subjects {
            let logged_predecessor = order.predecessor.filter(|id| other_subjects.iter().all(|other| other.id != *id));
            chain_ends.extend(logged_predecessor.map(|id| (location.log.center, id)));
        }
        let known_reports = BTreeMap::from_iter(reports.iter().map(|report| (report.id, *report)));
        let mut visited_ids = BTreeSet::new();
        let mut sorted = Vec::new();
        for chain_end in chain_ends {
            let mut chain = VecDeque::new();
            let mut next = Some(chain_end);
            while let Some((center, id)) = next.filter(|(_, id)| !visited_ids.contains(id))
                && chain.len() <= MAX_PREDECESSOR_COUNT
            {
                visited_ids.insert(id);
                let report = match known_reports.get(&id) {
                    Some(report) => Cow::Borrowed(*report),
                    None => match self.get_command_report(center, id).await {
                        Err(ClientError::CommandNotFound { .. }) => break,
                        result => Cow::Owned(result?),
                    },
                };
                next = get_predecessor(&report);
                chain.push_front(report);
            }
            sorted.extend(chain);
        }
        Ok(sorted)
    }
}

/// Applies the rules of [`CommandReport`] to `reports`, in which each command precedes its successors.
fn judge_reports(
    reports: &[&CommandReport],
    gateways: &GatewayView<'_>,
    state: &RootState,
    now: MissionTime,
) -> Vec<ForecastSubject> {
    let mut unstarted_ids = BTreeSet::new();
    // Those that have not started in an unplanned pass either.
    let mut excluded_ids = BTreeSet::new();
    let mut successor_obstacles = BTreeMap::<_, Option<_>>::new();
    let mut subjects = Vec::new();
    for report in reports {
        let order = &report.command.order;
        let evidence = RunEvidence {
            may_lack_uplink_entry: gateways.may_lack_uplink_entry(report),
            lacks_prerequisite: order.predecessor.is_some_and(|id| unstarted_ids.contains(&id))
                || gateways.is_image_incomplete(order),
            may_have_unplanned_delivery: gateways.may_have_unplanned_uplink(report)
                && order.predecessor.is_none_or(|id| !excluded_ids.contains(&id)),
            stopped_predecessor: order.predecessor.and_then(|id| *successor_obstacles.get(&id)?),
        };
        let may_have_run = report.may_have_run_given(evidence, now);
        if !may_have_run {
            unstarted_ids.insert(report.id);
        }
        if !report.may_have_run_in_any_pass(evidence, now) {
            excluded_ids.insert(report.id);
        }
        successor_obstacles.insert(report.id, report.find_successor_obstacle(evidence, state, now));
        let obstacle = report.find_start_obstacle_given(evidence, state, now);
        subjects.push(ForecastSubject {
            evidence,
            may_have_run,
            obstacle,
            ..ForecastSubject::from_report(report, now)
        });
    }
    subjects
}
