//! Collects the inputs of forecasts from gateways and ledgers.

use crate::{Client, ClientError, CommandReport, CommandStage};
use futures::future::join_all;
use orbital_contact_plan::ContactPlan;
use orbital_forecast::{
    FleetHealth, Forecast, ForecastInput, LinkReports, Prerequisites, QuorumHealth, QuorumState, WindowWarning,
    compute_forecasts,
};
use orbital_history::{CommandRequest, StateChange};
use orbital_protocol::*;
use serde::Serialize;
use std::collections::{BTreeMap, VecDeque, btree_map};

/// A silent gateway delays a forecast by no more than this.
const PENDING_STATE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(1);
/// A gate keeps no more commands waiting, so a longer chain cannot be on board at once.
const MAX_PREDECESSOR_COUNT: usize = 256;

/// Unproven advice about a command that has no terminal outcome yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct CommandProgress {
    /// `None` also if the command may have run, or if no time can be given for another reason.
    pub forecast: Option<Forecast>,
    /// The share of missed passes that the forecast assumes.
    pub miss_probability: Option<f64>,
    /// Of a software load, the bytes that gateways have sent to the target.
    pub image_sent_bytes: Option<u32>,
    // [`Client::explain_command`] reports the remaining fields.
    #[serde(skip)]
    pub is_image_missing: bool,
    /// Whether a governance operation that is not root-final yet voids the command.
    #[serde(skip)]
    pub is_voiding_pending: bool,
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

#[derive(Clone)]
struct ForecastSubject {
    id: CommandId,
    order: CommandOrder,
    stage: CommandStage,
    location: EntryLocation,
    logged_at: MissionTime,
}

impl ForecastSubject {
    /// The approved copy does not exist yet, so no block covers its index.
    fn from_unapproved_order(order: &CommandOrder, log: LogId, now: MissionTime) -> Self {
        let location = EntryLocation { log, index: u64::MAX };
        Self {
            id: order.compute_id(),
            order: order.clone(),
            stage: CommandStage::AwaitingApproval,
            location,
            logged_at: now,
        }
    }

    fn from_report(report: &CommandReport, now: MissionTime) -> Self {
        let CommandReport { id, stage, location, logged_at, ref command, .. } = *report;
        let cancellation_stage = report.find_open_cancellation().map(|request| request.stage);
        let is_cancelled = cancellation_stage == Some(CommandStage::Reported(OutcomeKind::Executed));
        let stage = if is_cancelled { CommandStage::Reported(OutcomeKind::Cancelled) } else { stage };
        match stage {
            CommandStage::AwaitingApproval => Self::from_unapproved_order(&command.order, location.log, now),
            _ => Self { id, order: command.order.clone(), stage, location, logged_at },
        }
    }

    fn from_request(request: &CommandRequest) -> Self {
        let CommandRequest { id, stage, location, issued_at, ref command, .. } = *request;
        Self { id, order: command.order.clone(), stage, location, logged_at: issued_at }
    }

    /// Returns whether the command has run or missed its time, and only a downlink can tell which.
    fn is_decided_on_board(&self, now: MissionTime) -> bool {
        self.stage.is_under_way()
            && self.stage != CommandStage::AwaitingApproval
            && now > self.order.get_start_deadline()
    }

    fn needs_image(&self, images: &[BlobId]) -> bool {
        matches!(self.order.action, CommandAction::SoftwareLoad { image } if images.contains(&image))
    }

    /// Trials start at `now`, and assume that the command has neither run nor, without an acceptance, arrived.
    fn may_contradict_forecast(&self, forecast: &Forecast, now: MissionTime) -> bool {
        match self.stage {
            CommandStage::Uplinked => forecast.warning == Some(WindowWarning::ExpectedToMissWindow),
            CommandStage::Reported(_) => forecast.executed.expected.is_some_and(|time| time <= now),
            _ => false,
        }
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
        let cancellations = Vec::from_iter(reports.iter().enumerate().filter_map(|(index, report)| {
            Some((index, report.find_open_cancellation().filter(|request| request.is_authorized)?))
        }));
        let mut subjects = Vec::from_iter(reports.iter().map(|report| ForecastSubject::from_report(report, now)));
        subjects.extend(cancellations.iter().map(|(_, request)| ForecastSubject::from_request(request)));
        let (results, voided_ids) =
            futures::join!(self.forecast_subjects(subjects, plan, now), self.list_pending_voidings(reports, now));
        let mut results = results?;
        for (report, progress) in reports.iter().zip(&mut results) {
            progress.is_voiding_pending = voided_ids.contains(&report.id);
        }
        for ((index, _), progress) in cancellations.into_iter().zip(results.split_off(reports.len())) {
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
        self.forecast_subjects(subjects, plan, now).await
    }

    /// Returns the votes on a command that a gateway has seen. A routine command counts as final.
    pub async fn get_command_votes(&self, report: &CommandReport) -> Result<VoteProgress, ClientError> {
        let location = ForecastSubject::from_report(report, report.logged_at).location;
        let progress = self.fetch_votes(location, &self.fetch_link_reports().await).await?;
        Ok(VoteProgress { is_final: progress.is_final || report.class == CommandClass::Routine, ..progress })
    }

    async fn forecast_subjects(
        &self,
        requested: Vec<ForecastSubject>,
        plan: &ContactPlan,
        now: MissionTime,
    ) -> Result<Vec<CommandProgress>, ClientError> {
        let head = self.get_session().get_head();
        let registry = &head.state.registry;
        let (subjects, link_reports) =
            futures::join!(self.sort_with_predecessors(requested.clone(), now), self.fetch_link_reports());
        let subjects = subjects?;
        let missing_images = self.fetch_missing_images(&subjects, &link_reports).await;
        let (pending, finished): (Vec<_>, Vec<_>) = subjects.into_iter().partition(|subject| {
            subject.stage.is_under_way() && !subject.is_decided_on_board(now) && !subject.needs_image(&missing_images)
        });
        let health = &FleetHealth::from_reports(now, registry, plan, &link_reports);
        let mut votes = BTreeMap::new();
        for subject in &pending {
            if let btree_map::Entry::Vacant(entry) = votes.entry(subject.get_vote_key(registry)) {
                let (.., is_routine) = *entry.key();
                let mut progress = self.fetch_votes(subject.location, &link_reports).await?;
                progress.is_final |= is_routine || subject.stage == CommandStage::Reported(OutcomeKind::Accepted);
                entry.insert(progress);
            }
        }
        let indexes: BTreeMap<_, _> = pending.iter().map(|subject| subject.id).zip(0..).collect();
        let may_have_run = |id| {
            finished.iter().filter(|other| other.id == id).any(|other| {
                other.is_decided_on_board(now)
                    || matches!(other.stage, CommandStage::Reported(kind) if kind.is_success())
            })
        };
        let mut inputs = Vec::new();
        for subject @ &ForecastSubject { ref order, stage, location, logged_at, .. } in &pending {
            let progress = &votes[&subject.get_vote_key(registry)];
            let center = location.log.center;
            let target = order.satellite;
            let not_after = order.get_start_deadline();
            let input = ForecastInput { now, plan, registry, center, target, logged_at, not_after, progress, health };
            let prerequisites = Prerequisites {
                predecessor: order.predecessor.and_then(|id| indexes.get(&id).copied()),
                is_blocked: order.predecessor.is_some_and(|id| !indexes.contains_key(&id) && !may_have_run(id)),
                is_accepted: stage == CommandStage::Reported(OutcomeKind::Accepted),
                ..Prerequisites::from_order(order, &link_reports)
            };
            inputs.push((input, prerequisites));
        }
        let forecasts = compute_forecasts(&inputs);
        let downlinks = health.find_next_downlinks(now, plan);
        let create_progress = |subject: &ForecastSubject| {
            let index = indexes.get(&subject.id).copied();
            let forecast = index.map(|index| forecasts[index]);
            let lacks_quorum = subject.stage == CommandStage::AwaitingRoot
                && matches!(health.quorum.state, QuorumState::AtRisk | QuorumState::Lost);
            let is_credible = |forecast: &Forecast| {
                let assumes_quorum = forecast.root_final.expected.is_some();
                !(subject.may_contradict_forecast(forecast, now)
                    || (lacks_quorum && health.quorum.state == QuorumState::Lost && assumes_quorum))
            };
            let image = index.and_then(|index| inputs[index].1.image);
            CommandProgress {
                forecast: forecast.filter(is_credible),
                miss_probability: forecast.is_some().then_some(health.miss_probability),
                image_sent_bytes: image.map(|(image, unsent_bytes)| image.size - unsent_bytes),
                is_image_missing: subject.needs_image(&missing_images),
                is_voiding_pending: false,
                cancellation_arrival: None,
                next_downlink: downlinks.get(&subject.order.satellite).map(|contact| contact.start.max(now)),
                missing_quorum: lacks_quorum.then_some(health.quorum),
            }
        };
        Ok(requested.iter().map(create_progress).collect())
    }

    /// Lists those of `reports` that the operations which are pending at the gateways void.
    async fn list_pending_voidings(&self, reports: &[&CommandReport], now: MissionTime) -> Vec<CommandId> {
        let session = self.get_session();
        let before = &session.get_head().state;
        match self.limit_time(PENDING_STATE_TIMEOUT, self.get_pending_state(None)).await {
            Some(after) if after.registry != before.registry => {
                let change = StateChange { context: session.get_context(), before, after: &after };
                change.list_voided_commands(reports.iter().copied(), now).iter().map(|(report, _)| report.id).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Returns the images that every gateway with a link report needs and lacks.
    async fn fetch_missing_images(&self, subjects: &[ForecastSubject], link_reports: &LinkReports) -> Vec<BlobId> {
        if !subjects.iter().any(|subject| matches!(subject.order.action, CommandAction::SoftwareLoad { .. })) {
            return Vec::new();
        }
        let gateways = link_reports.iter().filter(|(_, report)| report.is_some());
        let statuses = join_all(gateways.map(|(center, _)| self.get_gateway_status(*center))).await;
        let lists = statuses.into_iter().flatten().map(|status| status.missing_blobs);
        let intersect_lists = |left: Vec<_>, right: Vec<_>| left.into_iter().filter(|id| right.contains(id)).collect();
        lists.reduce(intersect_lists).unwrap_or_default()
    }

    /// Adds the predecessors of the commands that are under way, and puts each before its successors.
    async fn sort_with_predecessors(
        &self,
        requested: Vec<ForecastSubject>,
        now: MissionTime,
    ) -> Result<Vec<ForecastSubject>, ClientError> {
        let mut remaining = VecDeque::from(requested);
        let mut sorted = Vec::<ForecastSubject>::new();
        while let Some(subject) = remaining.pop_front() {
            let center = subject.location.log.center;
            let mut chain = vec![subject];
            while let Some(id) =
                chain.last().filter(|last| last.stage.is_under_way()).and_then(|last| last.order.predecessor)
                && chain.len() <= MAX_PREDECESSOR_COUNT
                && sorted.iter().all(|known| known.id != id)
            {
                match remaining.iter().position(|other| other.id == id) {
                    Some(index) => chain.extend(remaining.remove(index)),
                    None => match self.get_command_report(center, id).await {
                        Err(ClientError::CommandNotFound { .. }) => break,
                        result => chain.push(ForecastSubject::from_report(&result?, now)),
                    },
                }
            }
            sorted.extend(chain.into_iter().rev());
        }
        Ok(sorted)
    }
}
