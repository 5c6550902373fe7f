//! The hazardous commands that need an operator, for the metrics and the console.

use crate::{
    approval_alerts::AwaitedApproval,
    routes::{apply_campaign_refusals, forecast_reports},
    state::ServerState,
};
use orbital_client::{CommandProgress, CommandReport, CommandStage, CommandStatus, Obstacle, UnreadLog};
use orbital_history::Evictions;
use orbital_protocol::{CommandClass, CommandId, GroupRole, Hash, MissionTime, NodeId, OutcomeKind};
use serde::Serialize;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// In mission time.
const REFRESH_INTERVAL: Duration = Duration::from_secs(15);
/// In wall time.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(2);
const READ_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_ON_TIME_PROBABILITY: f64 = 0.9;
/// A command that has not run is reported for this long after its last start time or its outcome, whichever is later.
const REPORTED_PERIOD_MS: u64 = 86_400_000;
/// An order that awaits approval, or has no forecast, is reported from this long before its last start time.
const WARNING_PERIOD_MS: u64 = 12 * 3_600_000;
/// This many commands are forecast, of each author those with the first deadlines.
const MAX_FORECAST_COUNT: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum AlertKind {
    /// It waits on board for a confirmation.
    Held,
    /// It has an obstacle, or is not likely enough to start in time.
    AtRisk,
    /// Its cancellation, or the decision that ends it, is not expected on board before it starts, or has failed.
    CancellationAtRisk,
    /// Its cancellation awaits a second signature. The command can have another alert too.
    CancellationRequested,
    /// Its last start time has passed, and its target has reported neither that it has it nor an outcome.
    Overdue,
    /// Its target has reported that it does not start, and nobody has cancelled it.
    Missed,
}

#[derive(Debug, Serialize)]
pub(crate) struct CommandAlert {
    pub id: CommandId,
    pub satellite: NodeId,
    pub kind: AlertKind,
    pub on_time_probability: Option<f64>,
    pub stage: CommandStage,
    /// The kind of its decisive obstacle.
    pub obstacle: Option<&'static str>,
}

/// The facts under which a forecast has raised an alert. A later forecast ends that alert only if they have changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct RiskFacts {
    stage: CommandStage,
    plan: Hash,
}

#[derive(Debug, Serialize)]
pub(crate) struct CommandAlerts {
    pub items: Vec<CommandAlert>,
    pub approvals: Vec<AwaitedApproval>,
    /// The centers whose commands may be missing.
    pub unread_centers: Vec<NodeId>,
    /// The target and the probability of each approved command that has a forecast.
    #[serde(skip)]
    pub probabilities: Vec<(NodeId, f64)>,
}

pub(crate) async fn refresh_command_alerts(state: Arc<ServerState>) {
    let mut risks = BTreeMap::new();
    loop {
        let alerts = collect_alerts(&state, &mut risks).await;
        *state.command_alerts.lock() = Some(Arc::new(alerts));
        tokio::time::sleep(state.clock.convert_to_wall_duration(REFRESH_INTERVAL).max(MIN_REFRESH_INTERVAL)).await;
    }
}

/// `risks` has the commands for which an earlier call has found an unlikely start.
async fn collect_alerts(state: &ServerState, risks: &mut BTreeMap<CommandId, RiskFacts>) -> CommandAlerts {
    let mut unread_logs = state.commands.read_logs(READ_TIMEOUT).await;
    let catalog = state.commands.lock_catalog().await;
    let now = state.clock.get_time();
    let mut reports = Vec::from_iter(catalog.list_reports().filter(|report| is_watched(report, now)).cloned());
    apply_campaign_refusals(state, &catalog, &mut reports, now);
    let evictions = catalog.get_evictions().iter().filter(|(_, evictions)| may_hide_alert(evictions, now));
    let evicted_centers = Vec::from_iter(evictions.map(|(log, _)| log.center));
    drop(catalog);
    let unread_centers = UnreadLog::list_centers(&unread_logs);
    reports.iter_mut().for_each(|report| report.set_unread_centers(&unread_centers));
    reports.sort_by_key(|report| (report.command.order.get_start_deadline(), report.id));
    let due_count = reports.partition_point(|report| report.command.order.get_start_deadline() < now);
    let get_author = |report: &CommandReport| report.signers.first().map(|signer| signer.principal);
    let selected = select_round_robin(&reports[due_count..], get_author, MAX_FORECAST_COUNT);
    let results = forecast_reports(state, &selected, now).await;
    let head = state.client.get_session().get_head();
    let may_lack_commands =
        |unread: &UnreadLog| !unread.is_remainder_read || state.client.get_session().is_log_open(unread.log);
    unread_logs.retain(|unread| may_lack_commands(unread) && unread.has_active_holder(&head.state.registry));
    let unread_centers = BTreeSet::from_iter(UnreadLog::list_centers(&unread_logs).into_iter().chain(evicted_centers));
    let mut alerts = CommandAlerts {
        items: Vec::new(),
        approvals: Vec::new(),
        unread_centers: Vec::from_iter(unread_centers),
        probabilities: Vec::new(),
    };
    let earlier_risks = std::mem::take(risks);
    let plan = state.compute_plan_version();
    for report in &reports {
        let progress = results.get(&report.id).copied().unwrap_or_default();
        let status = report.derive_status(&head.state, &progress.evidence, now);
        let satellite = report.command.order.satellite;
        let on_time_probability = progress.forecast.map(|forecast| forecast.on_time_probability);
        if report.is_authorized {
            alerts.probabilities.extend(on_time_probability.map(|probability| (satellite, probability)));
        }
        alerts.approvals.extend(AwaitedApproval::from_report(report, &progress, &head.state, now));
        let risk =
            update_risk(earlier_risks.get(&report.id).copied(), RiskFacts { stage: status.stage, plan }, &progress);
        risks.extend(risk.map(|facts| (report.id, facts)));
        let is_requested = report.find_open_cancellation().is_some_and(|request| !request.is_authorized)
            && now <= report.command.order.get_start_deadline();
        let request_kind = is_requested.then_some(AlertKind::CancellationRequested);
        let obstacle = status.obstacles.first().map(Obstacle::get_kind);
        for kind in classify_command(report, &status, &progress, risk.is_some(), now).into_iter().chain(request_kind) {
            let stage = status.stage;
            alerts.items.push(CommandAlert { id: report.id, satellite, kind, on_time_probability, stage, obstacle });
        }
    }
    alerts
}

/// Returns whether an evicted command can still be approved, or would still be watched.
fn may_hide_alert(evictions: &Evictions, now: MissionTime) -> bool {
    now <= evictions.last_approval_time
        || evictions.last_window_end.is_some_and(|time| now.get_ms_since(time) < REPORTED_PERIOD_MS)
}

/// A bad forecast records a risk. It ends only with a good one under a new stage or plan, and never with a failed read.
fn update_risk(earlier: Option<RiskFacts>, facts: RiskFacts, progress: &CommandProgress) -> Option<RiskFacts> {
    match progress.hypothetical_forecast {
        Some(forecast) if forecast.on_time_probability < MIN_ON_TIME_PROBABILITY => Some(facts),
        Some(_) => earlier.filter(|earlier| *earlier == facts),
        None => earlier,
    }
}

/// Returns up to `max_count` of `items`, in their order: the first of each key, then the second of each, and so on.
fn select_round_robin<T: Clone, Key: Ord>(items: &[T], get_key: impl Fn(&T) -> Key, max_count: usize) -> Vec<T> {
    let mut counts = BTreeMap::<Key, usize>::new();
    let mut ranks = Vec::new();
    for (index, item) in items.iter().enumerate() {
        let count = counts.entry(get_key(item)).or_default();
        *count += 1;
        ranks.push((*count, index));
    }
    ranks.sort_unstable();
    ranks.truncate(max_count);
    ranks.sort_unstable_by_key(|(_, index)| *index);
    ranks.into_iter().map(|(_, index)| items[index].clone()).collect()
}

/// A cancellation or confirmation is watched through the command that it names.
pub(crate) fn is_watched(report: &CommandReport, now: MissionTime) -> bool {
    let order = &report.command.order;
    let last_time =
        report.outcomes.iter().map(|outcome| outcome.time).fold(order.get_start_deadline(), MissionTime::max);
    let needs_operator = report.stage == CommandStage::Reported(OutcomeKind::Held) || is_refused(report.stage);
    let is_on_forked_log = matches!(report.stage, CommandStage::Contested | CommandStage::Orphaned);
    let has_expired_unanswered = report.stage == CommandStage::WindowEnded && report.is_authorized;
    let is_selection = order.get_group_role() == GroupRole::Selection;
    (report.get_class_at(now) == CommandClass::Hazardous || is_selection)
        && (needs_operator || has_expired_unanswered || is_on_forked_log || report.stage.is_under_way())
        && now.get_ms_since(last_time) < REPORTED_PERIOD_MS
        && (is_selection || !order.action.is_control())
}

/// Returns whether the target has refused the command for another reason than its cancellation.
fn is_refused(stage: CommandStage) -> bool {
    use OutcomeKind::*;
    matches!(
        stage,
        CommandStage::Reported(Missed | Expired | Unauthorized | WrongIncarnation | PredecessorFailed | Preempted)
    )
}

/// `is_unlikely` is the result of [`update_risk`].
fn classify_command(
    report: &CommandReport,
    status: &CommandStatus,
    progress: &CommandProgress,
    is_unlikely: bool,
    now: MissionTime,
) -> Option<AlertKind> {
    let order = &report.command.order;
    let deadline = order.get_start_deadline();
    let is_near = report.find_effective_deadline().get_ms_since(now) < WARNING_PERIOD_MS;
    if progress.evidence.is_cancellation_voiding_pending && report.is_authorized {
        return Some(AlertKind::CancellationAtRisk);
    }
    if let Some(cancellation) = report.find_effective_cancellation() {
        let start = order.execute_at.or(progress.find_on_board_start(report)).or(progress.get_hypothetical_start())?;
        let is_late = match progress.cancellation_arrival {
            Some(arrival) => arrival > start,
            None => start.get_ms_since(now) < WARNING_PERIOD_MS,
        };
        let is_open = report.is_authorized && report.stage.is_under_way() && cancellation.stage.awaits_delivery();
        return (is_open && is_late).then_some(AlertKind::CancellationAtRisk);
    }
    if report.cancellations.iter().any(|request| request.is_authorized || request.is_voided) {
        // The cancellation has ended or is void. Unless the command has too, nothing stops it.
        let is_open = report.is_authorized && !report.is_terminal && now <= deadline;
        return is_open.then_some(AlertKind::CancellationAtRisk);
    }
    // An unselected alternative is not meant to run.
    let is_excluded = status.obstacles.iter().any(|obstacle| matches!(obstacle, Obstacle::DecisionPending(_)));
    let is_unselected = status.obstacles.contains(&Obstacle::Unselected { is_selection_sent: false });
    let is_held = report.stage == CommandStage::Reported(OutcomeKind::Held);
    let is_decision_uncertain = matches!(status.obstacles.first(), Some(Obstacle::DecisionUncertain(_)));
    if !is_held && ((is_excluded && progress.is_decision_late) || is_decision_uncertain) {
        return Some(AlertKind::CancellationAtRisk);
    }
    if !is_held && (is_excluded || (is_unselected && deadline < now)) {
        return None;
    }
    let is_blocking = |obstacle: &Obstacle| match obstacle {
        Obstacle::DeadlinePassed | Obstacle::Unselected { .. } => false,
        Obstacle::ImageMissing => is_near,
        Obstacle::Stalled(cause) if cause.is_capacity_limit() => is_near,
        _ => true,
    };
    let is_accepted = matches!(report.stage, CommandStage::Reported(_));
    // Its signers expect it to run.
    let has_lost_approval = status.obstacles.contains(&Obstacle::ApprovalOrphaned);
    match report.stage {
        CommandStage::Reported(OutcomeKind::Held) => Some(AlertKind::Held),
        stage if is_refused(stage) => Some(AlertKind::Missed),
        _ if !report.was_approved() && (!(is_near || has_lost_approval) || deadline < now) => None,
        _ if deadline < now && !is_accepted => Some(AlertKind::Overdue),
        _ if status.obstacles.iter().any(is_blocking) => Some(AlertKind::AtRisk),
        _ if deadline < now => None,
        _ => {
            let is_unknown = progress.hypothetical_forecast.is_none() && !is_accepted;
            (is_unlikely || (is_unknown && is_near)).then_some(AlertKind::AtRisk)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_fixtures::TestFleet;
    use orbital_forecast::{Estimate, Forecast};
    use orbital_history::{CommandCatalog, FleetKeys, LoggedEntry, StatusEvidence};
    use orbital_protocol::*;

    /// Returns the alert of an accepted burn whose cancellation has the outcome `kind`.
    fn classify_cancelled_burn(kind: OutcomeKind) -> Option<AlertKind> {
        let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 1).with_witness_votes());
        let satellite = NodeId(1);
        let burn = TestFleet::create_order(satellite, BURN_APID, 0);
        let cancellation = burn.create_cancellation([0; 16]);
        let mut entries = Vec::new();
        for (order, kind) in [(burn.clone(), OutcomeKind::Accepted), (cancellation, kind)] {
            let command = order.compute_id();
            let outcome = Outcome { command, center: TestFleet::LOG.center, satellite, kind, time: MissionTime::ZERO };
            let signer = fleet.create_signer(KeyOwner::Satellite(satellite));
            let operators = [FleetSpec::FIRST_OPERATOR, FleetSpec::SECOND_OPERATOR];
            entries.push(Entry::Command(Box::new(fleet.sign_command(order, &operators))));
            entries.push(Entry::Outcome(Box::new(outcome.sign(&fleet.context, &*signer))));
        }
        classify_entries(&fleet, entries, burn.compute_id(), Default::default(), MissionTime::ZERO)
    }

    fn classify_entries(
        fleet: &TestFleet,
        entries: Vec<Entry>,
        id: CommandId,
        progress: CommandProgress,
        now: MissionTime,
    ) -> Option<AlertKind> {
        let report = create_report(fleet, entries, id);
        let status = report.derive_status(&fleet.genesis.create_snapshot().state, &progress.evidence, now);
        let risk = update_risk(None, RiskFacts { stage: status.stage, plan: Hash::default() }, &progress);
        let kind = classify_command(&report, &status, &progress, risk.is_some(), now);
        if is_watched(&report, now) { kind } else { None }
    }

    fn create_report(fleet: &TestFleet, entries: Vec<Entry>, id: CommandId) -> CommandReport {
        create_report_with_statuses(fleet, entries.into_iter().map(|entry| (entry, EntryStatus::RootFinal)), id)
    }

    fn create_report_with_statuses(
        fleet: &TestFleet,
        entries: impl IntoIterator<Item = (Entry, EntryStatus)>,
        id: CommandId,
    ) -> CommandReport {
        let mut catalog = CommandCatalog::default();
        for ((entry, status), index) in entries.into_iter().zip(0..) {
            let location = EntryLocation { log: TestFleet::LOG, index };
            let time = if let Entry::Delivery(delivery) = &entry { delivery.time } else { MissionTime::ZERO };
            let leaf = TestFleet::create_leaf(time, entry);
            catalog.add_entry(LoggedEntry { location, status, leaf });
        }
        let registry = fleet.genesis.create_snapshot().state.registry;
        let registries = RegistryHistory::reconstruct(&fleet.context, &fleet.genesis, &registry, []);
        let keys = FleetKeys { verifier: &fleet.create_verifier(), registries: &registries };
        catalog.create_report(keys, id).unwrap()
    }

    #[test]
    fn keep_overdue_alert_for_one_day_after_gateway_logs_expiry() {
        let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 1));
        let burn = TestFleet::create_order(NodeId(1), BURN_APID, 0);
        let command = burn.compute_id();
        let delivery = Delivery { command, event: DeliveryEvent::Expired, time: burn.not_after };
        let signed = fleet.sign_command(burn.clone(), &[FleetSpec::FIRST_OPERATOR, FleetSpec::SECOND_OPERATOR]);
        let entries = vec![Entry::Command(Box::new(signed)), Entry::Delivery(Box::new(delivery))];
        for (delay_ms, expected) in [(3_600_000, Some(AlertKind::Overdue)), (REPORTED_PERIOD_MS, None)] {
            assert_eq!(
                classify_entries(&fleet, entries.clone(), command, Default::default(), burn.not_after.add_ms(delay_ms)),
                expected
            );
        }
    }

    #[test]
    fn raise_alert_for_undeliverable_command_without_forecast() {
        let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 1));
        let satellite = NodeId(1);
        let time = MissionTime::ZERO;
        let order = TestFleet::create_order(satellite, BURN_APID, 0);
        let order = CommandOrder { not_after: MissionTime(2 * WARNING_PERIOD_MS), ..order };
        let command = order.compute_id();
        let signed = fleet.sign_command(order, &[FleetSpec::FIRST_OPERATOR, FleetSpec::SECOND_OPERATOR]);
        let outcome = Outcome { command, center: TestFleet::LOG.center, satellite, kind: OutcomeKind::Accepted, time };
        let acceptance = outcome.sign(&fleet.context, &*fleet.create_signer(KeyOwner::Satellite(satellite)));
        let uplink = Delivery { command, event: DeliveryEvent::Uplinked { satellite }, time };
        let create_progress = |evidence| CommandProgress { evidence, ..Default::default() };
        let lacks_image = create_progress(StatusEvidence { is_image_missing: true, ..Default::default() });
        let lacks_pass = create_forecast(0.0);
        let is_voided =
            create_progress(StatusEvidence { stall_cause: Some(StallCause::RejoinPending), ..Default::default() });
        for (entry, progress, now) in [
            (Entry::Outcome(Box::new(acceptance.clone())), is_voided, time),
            (Entry::Outcome(Box::new(acceptance)), lacks_image, MissionTime(WARNING_PERIOD_MS + 1)),
            (Entry::Delivery(Box::new(uplink)), lacks_pass, time),
        ] {
            let entries = vec![Entry::Command(Box::new(signed.clone())), entry];
            assert_eq!(classify_entries(&fleet, entries.clone(), command, Default::default(), now), None);
            assert_eq!(classify_entries(&fleet, entries, command, progress, now), Some(AlertKind::AtRisk));
        }
    }

    fn create_forecast(on_time_probability: f64) -> CommandProgress {
        let estimate = Estimate { expected: Some(MissionTime::ZERO), late: None };
        let [root_final, uplinked, executed] = [estimate; 3];
        let forecast = Forecast { root_final, uplinked, executed, on_time_probability, warning: None, awaited: None };
        CommandProgress { hypothetical_forecast: Some(forecast), ..Default::default() }
    }

    fn create_approved_burn(fleet: &TestFleet) -> (CommandId, Entry) {
        let burn = TestFleet::create_order(NodeId(1), BURN_APID, 0);
        let signed = fleet.sign_command(burn, &[FleetSpec::FIRST_OPERATOR, FleetSpec::SECOND_OPERATOR]);
        (signed.order.compute_id(), Entry::Command(Box::new(signed)))
    }

    #[test]
    fn keep_alert_of_unlikely_burn_that_may_have_unlogged_uplink() {
        let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 1));
        let (id, entry) = create_approved_burn(&fleet);
        for (probability, expected) in [(0.7, Some(AlertKind::AtRisk)), (0.95, None)] {
            let progress = create_forecast(probability);
            assert_eq!(classify_entries(&fleet, vec![entry.clone()], id, progress, MissionTime::ZERO), expected);
        }
    }

    #[test]
    fn raise_alert_for_distant_burn_whose_approval_is_orphaned() {
        let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 1));
        let order = TestFleet::create_order(NodeId(1), BURN_APID, 0);
        let order = CommandOrder { not_after: MissionTime(2 * WARNING_PERIOD_MS), ..order };
        let signers = [FleetSpec::FIRST_OPERATOR, FleetSpec::SECOND_OPERATOR];
        let entries = [(1, EntryStatus::RootFinal), (2, EntryStatus::Orphaned)].map(|(signer_count, status)| {
            (Entry::Command(Box::new(fleet.sign_command(order.clone(), &signers[..signer_count]))), status)
        });
        let report = create_report_with_statuses(&fleet, entries, order.compute_id());
        let (progress, now) = (CommandProgress::default(), MissionTime::ZERO);
        let status = report.derive_status(&fleet.genesis.create_snapshot().state, &progress.evidence, now);
        assert!(is_watched(&report, now));
        assert_eq!(classify_command(&report, &status, &progress, false, now), Some(AlertKind::AtRisk));
    }

    #[test]
    fn end_risk_only_with_good_forecast_under_new_facts() {
        let facts = RiskFacts { stage: CommandStage::AwaitingRoot, plan: Hash::default() };
        let risk = update_risk(None, facts, &create_forecast(0.5));
        assert_eq!(risk, Some(facts));
        assert_eq!(update_risk(risk, facts, &create_forecast(1.0)), risk);
        for new_facts in
            [RiskFacts { stage: CommandStage::Uplinked, ..facts }, RiskFacts { plan: Hash::compute(b"plan"), ..facts }]
        {
            assert_eq!(update_risk(risk, new_facts, &CommandProgress::default()), risk);
            assert_eq!(update_risk(risk, new_facts, &create_forecast(1.0)), None);
        }
    }

    #[test]
    fn raise_alert_for_burn_that_a_pending_operation_voids_and_after_its_refusal() {
        let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 1));
        let (command, entry) = create_approved_burn(&fleet);
        let time = MissionTime::ZERO;
        let evidence = StatusEvidence { is_voiding_pending: true, ..Default::default() };
        let progress = CommandProgress { evidence, ..create_forecast(1.0) };
        assert_eq!(classify_entries(&fleet, vec![entry.clone()], command, progress, time), Some(AlertKind::AtRisk));

        let satellite = NodeId(1);
        let outcome =
            Outcome { command, center: TestFleet::LOG.center, satellite, kind: OutcomeKind::Unauthorized, time };
        let refusal = outcome.sign(&fleet.context, &*fleet.create_signer(KeyOwner::Satellite(satellite)));
        let entries = vec![entry, Entry::Outcome(Box::new(refusal))];
        assert_eq!(classify_entries(&fleet, entries, command, Default::default(), time), Some(AlertKind::Missed));
    }

    #[test]
    fn raise_alert_for_untimed_burn_that_was_sent_and_is_due_before_its_cancellation_arrives() {
        let fleet = TestFleet::create_stand_in(&FleetSpec::new(4, 1));
        let satellite = NodeId(1);
        let burn =
            CommandOrder { not_before: MissionTime(600_000), ..TestFleet::create_order(satellite, BURN_APID, 0) };
        let command = burn.compute_id();
        let time = MissionTime::ZERO;
        let operators = [FleetSpec::FIRST_OPERATOR, FleetSpec::SECOND_OPERATOR];
        let orders = [burn.create_cancellation([0; 16]), burn];
        let mut entries =
            Vec::from(orders.map(|order| Entry::Command(Box::new(fleet.sign_command(order, &operators)))));
        entries.push(Entry::Delivery(Box::new(Delivery {
            command,
            event: DeliveryEvent::Uplinked { satellite },
            time,
        })));
        for (arrival_ms, expected) in [(300_000, None), (900_000, Some(AlertKind::CancellationAtRisk))] {
            let progress =
                CommandProgress { cancellation_arrival: Some(MissionTime(arrival_ms)), ..Default::default() };
            assert_eq!(classify_entries(&fleet, entries.clone(), command, progress, time), expected);
        }
    }

    #[test]
    fn raise_alert_for_burn_whose_cancellation_was_refused() {
        assert_eq!(classify_cancelled_burn(OutcomeKind::Executed), None);
        assert_eq!(classify_cancelled_burn(OutcomeKind::Unauthorized), Some(AlertKind::CancellationAtRisk));
    }

    #[test]
    fn forecast_late_command_of_one_author_despite_early_ones_of_another() {
        let commands = ["a1", "a2", "a3", "a4", "b1"];
        assert_eq!(select_round_robin(&commands, |command| command.as_bytes()[0], 3), ["a1", "a2", "b1"]);
    }
}
