//! The planning cycle.

use crate::commands::CommandWatcher;
use crate::inputs::InputFiles;
use crate::lease::{HeartbeatTask, InstanceState};
use crate::ledger::Ledger;
use crate::logged_refusals::{LoggedRefusals, draft_refusals};
use crate::offers::{are_offers_due, draft_offers};
use crate::requests::{MAX_REPORTED_REFUSAL_COUNT, RequestContext};
use crate::settlement::PlanEdit;
use crate::stations::{RequestScope, Stations};
use crate::unlisted_changes::UnlistedChanges;
use crate::urgent_bookings::UrgentBookings;
use crate::{MAX_REPORT_TEXT_BYTES, truncate_text};
use anyhow::ensure;
use orbital_client::{Client, LinkReports, LoggedPlanChanges};
use orbital_config::{ClientProfile, PlannerConfig};
use orbital_contact_plan::{
    Antennas, ContactPlan, FleetPlan, InstanceReport, MAX_NOTICE_PASS_COUNT, Notice, NoticeSummary, Pass,
    RequestRefusal, ServiceStatus, UplinkOffer, UtcScale,
};
use orbital_planner::{
    BookingAction, BookingChange, BookingReason, BookingRules, Decision, OpenCommand, Planner, PlannerInput,
    PlannerOptions,
};
use orbital_protocol::{Hash, NodeId, PlanChange, PrincipalId, SignedPlanChange};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use tokio::task::block_in_place;

const CYCLE_INTERVAL_MS: u64 = 30_000;
const MIN_WALL_CYCLE_INTERVAL: Duration = Duration::from_millis(400);
/// The time for a request to reach its station.
const TRANSIT_MS: u64 = 30_000;
const MIN_WALL_TRANSIT: Duration = Duration::from_millis(200);
/// A search makes a bounded number of moves, so it may take this much longer than a step that waits for something.
const MAX_WALL_SEARCH: Duration = Duration::from_secs(600);
const MAX_SEARCH_MARGIN_MS: u64 = 3_600_000;
/// Logging succeeds only if a gateway lists the change before it expires, also after a timeout at the first center.
const MIN_WALL_NOTICE_LIFETIME: Duration = Duration::from_secs(40);

struct Service {
    ledger: Arc<Ledger>,
    state: Arc<parking_lot::Mutex<InstanceState>>,
    report: InstanceReport,
    utc: UtcScale,
    /// Its `lead_ms` includes the transit time.
    options: PlannerOptions,
    planner: Planner,
    /// The term of the last cycle. `None`: this instance was a standby.
    term: Option<u64>,
    /// The mission time that recent searches have taken, with a margin.
    search_margin_ms: u64,
    files: InputFiles,
    stations: Stations,
    commands: CommandWatcher,
    unlisted_changes: UnlistedChanges,
    urgent_bookings: UrgentBookings,
    logged_refusals: LoggedRefusals,
    /// Those of the last decision that do not fit in `report`.
    further_refusals: Vec<RequestRefusal>,
    /// The centers whose plan changes this process may lack, since it has never read their log, a mirror or their gateway.
    unseen_centers: BTreeSet<NodeId>,
    offer_task: Option<tokio::task::JoinHandle<()>>,
}

/// Fails only at the start, or with too many planners. It must run in a multi-threaded runtime, whose end stops its tasks.
pub async fn run_service(config: &PlannerConfig, profile: &ClientProfile) -> anyhow::Result<Infallible> {
    let client = Client::from_profile(profile)?;
    let utc = UtcScale::from_genesis(client.get_session().get_genesis());
    let ledger = Arc::new(Ledger::new(client.clone(), profile.read_clock()?, profile.center));
    let mut options = create_options(config);
    options.lead_ms += ledger.extend_duration_ms(TRANSIT_MS, MIN_WALL_TRANSIT);
    let mut service = Service {
        ledger: ledger.clone(),
        state: Arc::default(),
        report: InstanceReport::default(),
        utc,
        options,
        planner: Planner::new(options),
        term: None,
        search_margin_ms: 0,
        files: InputFiles::new(config.clone(), utc, options.horizon_ms),
        stations: Stations::new(config.endpoints.clone(), utc)?,
        commands: CommandWatcher::new(client, ledger.clock.get_time(), UrgentBookings::compute_lookback_ms(&options)),
        unlisted_changes: UnlistedChanges::default(),
        urgent_bookings: UrgentBookings::default(),
        logged_refusals: LoggedRefusals::default(),
        further_refusals: Vec::new(),
        unseen_centers: profile.validators.iter().map(|validator| validator.center).collect(),
        offer_task: None,
    };
    tracing::info!(instance = config.instance, "started as a standby");
    orbital_config::notify_ready();
    service.run_cycle().await;
    let instance = config.instance.clone();
    tokio::spawn(
        HeartbeatTask { ledger: ledger.clone(), instance, state: service.state.clone(), claimed_term: None }
            .send_heartbeats(),
    );
    loop {
        // The head at the start can be an old one.
        ServiceStatus::check_planner_count(&ledger.client.get_session().get_head().state.registry)?;
        ledger.sleep_for_ms(ledger.extend_duration_ms(CYCLE_INTERVAL_MS, MIN_WALL_CYCLE_INTERVAL)).await;
        service.run_cycle().await;
    }
}

fn create_options(config: &PlannerConfig) -> PlannerOptions {
    let defaults = PlannerOptions::default();
    let select_ms = |seconds: Option<u32>, default_ms| seconds.map_or(default_ms, |seconds| 1000 * u64::from(seconds));
    PlannerOptions {
        rules: BookingRules {
            slew_ms: select_ms(config.slew_s, defaults.rules.slew_ms),
            min_interval_ms: select_ms(config.min_interval_s, defaults.rules.min_interval_ms),
            max_interval_ms: select_ms(config.max_interval_s, defaults.rules.max_interval_ms),
        },
        lead_ms: select_ms(config.lead_s, defaults.lead_ms),
        horizon_ms: select_ms(config.horizon_s, defaults.horizon_ms),
        urgent_passes_per_day: config.urgent_passes_per_day.map_or(defaults.urgent_passes_per_day, usize::from),
        rebooks_crosslinks: config.rebooks_crosslinks.unwrap_or(defaults.rebooks_crosslinks),
        ..defaults
    }
}

/// Stores the error of `result` in `reported`, and logs it if it is new.
fn report_error(reported: &mut Option<String>, result: anyhow::Result<()>, consequence: &str) {
    let message = result.err().map(|error| format!("{error:#}"));
    let truncated = message.as_deref().map(|message| truncate_text(message, MAX_REPORT_TEXT_BYTES));
    if let Some(message) = message
        && *reported != truncated
    {
        tracing::error!("{message}; {consequence}");
    }
    *reported = truncated;
}

impl Service {
    async fn run_cycle(&mut self) {
        let result = self.update_plan().await;
        report_error(&mut self.report.cycle_error, result, "the next cycle tries again");
        self.record_progress(Duration::ZERO);
        self.state.lock().report = Some(self.report.clone());
    }

    fn record_progress(&self, extra_wall_duration: Duration) {
        self.state.lock().record_progress(&self.ledger, extra_wall_duration);
    }

    async fn update_plan(&mut self) -> anyhow::Result<()> {
        // A standby reads the commands too, so that it has them when it takes over.
        let logged = self.commands.read_logs(self.ledger.clock.get_time()).await;
        self.add_logged_changes(logged);
        self.unseen_centers.retain(|center| self.commands.unread_centers.contains(center));
        if !self.unseen_centers.is_empty() {
            let reports = self.ledger.client.fetch_link_reports().await;
            self.unseen_centers.retain(|center| !matches!(reports.get(center), Some(Some(_))));
        }
        let plan = self.ledger.read_plan().await?;
        self.record_progress(Duration::ZERO);
        block_in_place(|| self.refresh_inputs(&plan.current));
        let Some(term) = self.follow_lease() else { return Ok(()) };
        if let Some(center) = self.unseen_centers.first() {
            anyhow::bail!(
                "center {center} and its mirrors have not answered since the start; stations would cancel the passes that only it knows"
            );
        }
        if let Err(error) = self.unlisted_changes.repeat_changes(&self.ledger, &plan).await {
            tracing::warn!("cannot log the plan changes that the gateways lack: {error:#}");
        }
        self.record_progress(Duration::ZERO);
        let reports = self.ledger.client.fetch_link_reports().await;
        let now = self.ledger.clock.get_time();
        let phase_count = self.commands.count_phases(self.ledger.get_preferred_center(), &reports).await;
        let commands = self.commands.list_open_commands(now, &reports).await;
        let notices = &NoticeSummary::from_changes(&plan.changes, now);
        self.add_refusals(plan.changes.list_changes().map(|(_, signed)| signed));
        self.logged_refusals.restore_refusals(notices, now, &mut self.stations.refusals);
        self.stations.expire_refusals(now, notices);
        self.record_progress(MAX_WALL_SEARCH);
        let (target, decision, offers) =
            block_in_place(|| self.decide_target(now, &plan, notices, &reports, &commands, phase_count));
        self.record_progress(Duration::ZERO);
        self.publish_notices(&plan, &offers);

        let mut edit = PlanEdit::new(&plan.current, target, self.create_antennas(&plan), self.options.rules.slew_ms);
        let is_optional =
            |change: &&BookingChange| (change.action, change.reason) == (BookingAction::Book, BookingReason::Rebooking);
        edit.optional_bookings.extend(decision.changes.iter().filter(is_optional).map(|change| change.pass));
        let is_requested = |pass: &Pass| notices.find_request(pass).is_some_and(|request| request.is_cancellation);
        edit.requested_cancellations = edit.list_cancellations().into_iter().filter(is_requested).collect();
        let now = self.ledger.clock.get_time();
        let first_start = now.add_ms(self.options.lead_ms);
        edit.revert_bookings(|pass| pass.start < first_start);
        edit.revert_cancellations(|pass| pass.start < first_start);
        self.check_lease(term)?;
        // `plan update` changes the plan itself, so the station must hear of a requested pass even within the lead time.
        let requested_starts = notices.list_requests().map(|request| request.booking.pass.start);
        let first_start =
            requested_starts.filter(|start| *start > now).fold(first_start, orbital_protocol::MissionTime::min);
        let registry = &self.ledger.client.get_session().get_head().state.registry;
        let arrival_time = now.add_ms(self.ledger.extend_duration_ms(TRANSIT_MS, MIN_WALL_TRANSIT));
        let scope = RequestScope { now, term, first_start, arrival_time };
        let record_progress = || self.state.lock().record_progress(&self.ledger, Duration::ZERO);
        let result = self.stations.negotiate_edit(&mut edit, scope, registry, &record_progress).await;
        self.record_progress(Duration::ZERO);
        self.report.endpoint_errors = self.stations.list_errors();
        result?;
        if edit.target == plan.current {
            return Ok(());
        }
        // An operator may have changed the plan during the search. The next cycle then decides on that plan.
        let newest = self.ledger.read_plan().await?;
        if newest.current.select_unfinished_contacts(now) != plan.current.select_unfinished_contacts(now) {
            tracing::info!("discarded a decision, because the plan has changed meanwhile");
            return Ok(());
        }
        self.check_lease(term)?;
        let planner = self.ledger.client.get_principal()?;
        // The notices go first, so that an interruption leaves no urgent pass uncounted.
        let mut changes = self.draft_urgent_notices(&edit, &decision, planner, newest.get_base_digest());
        let unmet = NoticeSummary::from_changes(&newest.changes, now).restate_unmet_requests(&edit.target);
        // The plan must follow the stations even at the limit of notices. `now` is the time of their refusals.
        if newest.check_notice_count(planner, changes.len() + unmet.len()).is_ok() {
            changes.extend(unmet.iter().map(|notice| notice.create_change(planner, newest.get_base_digest(), now)));
        }
        changes.extend(newest.draft_changes(&edit.target, planner, now)?);
        self.ledger.log_changes(&changes).await?;
        self.log_edit(&edit, &decision);
        Ok(())
    }

    /// Offers and refusals change no plan, so the cycle does not wait for them, and the next one repeats those that are lost.
    fn publish_notices(&mut self, plan: &FleetPlan, offers: &[UplinkOffer]) {
        let Ok(planner) = self.ledger.client.get_principal() else { return };
        let now = self.ledger.clock.get_time();
        let mut changes = draft_offers(plan, offers, planner, now);
        changes.extend(draft_refusals(plan, &self.further_refusals, planner, now));
        if changes.is_empty() || self.offer_task.as_ref().is_some_and(|task| !task.is_finished()) {
            return;
        }
        let ledger = self.ledger.clone();
        self.offer_task = Some(tokio::spawn(async move {
            if let Err(error) = ledger.client.log_plan_changes(ledger.get_preferred_center(), &changes).await {
                tracing::debug!(%error, "cannot log the offered uplinks and the refusals");
            }
        }));
    }

    fn add_logged_changes(&mut self, logged: LoggedPlanChanges) {
        let context = self.ledger.client.get_session().get_context();
        self.urgent_bookings.add_logged_changes(context, self.ledger.clock.get_time(), &logged);
        let changes = logged.list_unvoided_changes();
        self.add_refusals(&changes);
        self.ledger.add_logged_changes(changes);
    }

    fn add_refusals<'a>(&mut self, changes: impl IntoIterator<Item = &'a Arc<SignedPlanChange>>) {
        let session = self.ledger.client.get_session();
        self.logged_refusals.add_changes(session.get_context(), &session.get_head().state.registry, changes);
    }

    fn draft_urgent_notices(
        &self,
        edit: &PlanEdit<'_>,
        decision: &Decision,
        planner: PrincipalId,
        base_plan: Hash,
    ) -> Vec<PlanChange> {
        let urgent = decision.changes.iter().filter(|change| change.is_urgent_booking());
        let booked = edit.list_bookings();
        let passes = Vec::from_iter(urgent.map(|change| change.pass).filter(|pass| booked.contains(pass)));
        let now = self.ledger.clock.get_time();
        let min_expiry = now.add_ms(self.ledger.extend_duration_ms(0, MIN_WALL_NOTICE_LIFETIME));
        let draft_notice = |passes: &[Pass]| {
            let change = Notice::UrgentBookings(passes.to_vec()).create_change(planner, base_plan, now);
            PlanChange { expires_at: change.expires_at.max(min_expiry), ..change }
        };
        passes.chunks(MAX_NOTICE_PASS_COUNT).map(draft_notice).collect()
    }

    fn refresh_inputs(&mut self, plan: &ContactPlan) {
        let now = self.ledger.clock.get_time();
        let result = self.files.refresh_inputs(now, &self.ledger.client.get_session().get_head().state.registry, plan);
        report_error(&mut self.report.input_error, result, "the last valid input files stay in use");
        self.report.element_age_h = self.files.compute_element_age_h(now);
    }

    fn follow_lease(&mut self) -> Option<u64> {
        let term = self.state.lock().get_term(self.ledger.clock.get_time());
        if std::mem::replace(&mut self.term, term) != term {
            tracing::info!(term, "this instance is now {}", if term.is_some() { "active" } else { "a standby" });
            self.report.endpoint_errors.clear();
            self.report.refusals.clear();
        }
        term
    }

    fn check_lease(&self, term: u64) -> anyhow::Result<()> {
        let held_term = self.state.lock().get_term(self.ledger.clock.get_time());
        ensure!(held_term == Some(term), "the lease of term {term} has expired during the cycle");
        Ok(())
    }

    fn create_antennas(&self, plan: &FleetPlan) -> Antennas {
        let inputs = self.files.get_inputs();
        let opportunities = inputs.map(|inputs| inputs.opportunities.clone()).unwrap_or_default();
        Antennas::new(&opportunities, inputs.and_then(|inputs| inputs.budget.as_ref()).unwrap_or(plan.get_base()))
    }

    /// Returns the plan with the operators' requests and the planner's decision, that decision, and the offers if they are due.
    fn decide_target(
        &mut self,
        now: orbital_protocol::MissionTime,
        plan: &FleetPlan,
        notices: &NoticeSummary,
        reports: &LinkReports,
        commands: &[OpenCommand],
        phase_count: usize,
    ) -> (ContactPlan, Decision, Vec<UplinkOffer>) {
        let registry = &self.ledger.client.get_session().get_head().state.registry;
        let context = RequestContext {
            registry,
            notices,
            station_refusals: &self.stations.refusals,
            first_start: now.add_ms(self.options.lead_ms),
            antennas: &self.create_antennas(plan),
            slew_ms: self.options.rules.slew_ms,
        };
        let (requested, mut refusals) = context.apply_requests(&plan.current);
        self.further_refusals = refusals.split_off(refusals.len().min(MAX_REPORTED_REFUSAL_COUNT));
        self.report.refusals = refusals;
        // Without valid input files nothing is offered, and outages and requests still apply.
        let inputs = self.files.get_inputs();
        let opportunities = &inputs.map(|inputs| inputs.opportunities.clone()).unwrap_or_default();
        let (pinned, mut excluded) = context.list_fixed_passes(&requested, opportunities);
        excluded.extend(
            opportunities.filter_contacts(|contact| self.stations.is_unreachable(&contact.into())).list_passes(),
        );
        self.stations.opportunities = opportunities.clone();
        self.planner.set_lead_ms(self.options.lead_ms + self.search_margin_ms);
        let input = &PlannerInput {
            now,
            registry,
            plan: &requested,
            budget: inputs.and_then(|inputs| inputs.budget.as_ref()).unwrap_or(plan.get_base()),
            opportunities,
            reports,
            outages: &notices.outages,
            commands,
            phase_count,
            pinned: &pinned,
            excluded: &excluded,
            urgent_bookings: &self.urgent_bookings.list_bookings(),
        };
        let decision = self.planner.decide_bookings(input);
        let offers = if are_offers_due(plan, now) { self.planner.list_offers(input) } else { Vec::new() };
        if !decision.changes.is_empty() {
            let search_ms = self.ledger.clock.get_time().get_ms_since(now);
            self.search_margin_ms = (search_ms * 3 / 2).max(self.search_margin_ms / 2).min(MAX_SEARCH_MARGIN_MS);
            tracing::debug!(search_ms, change_count = decision.changes.len(), "decided");
        }
        (decision.apply_changes(&requested, opportunities), decision, offers)
    }

    fn log_edit(&self, edit: &PlanEdit<'_>, decision: &Decision) {
        let reasons = BTreeMap::from_iter(decision.changes.iter().map(|change| (change.pass, change.reason)));
        for (action, passes) in
            [(BookingAction::Cancel, edit.list_cancellations()), (BookingAction::Book, edit.list_bookings())]
        {
            for pass @ Pass { satellite, peer, .. } in passes {
                let start = self.utc.format_time(pass.start);
                let reason = reasons.get(&pass).map_or("OperatorOrStation".to_owned(), |reason| format!("{reason:?}"));
                tracing::info!(?action, %satellite, %peer, start, reason, "changed a booking");
            }
        }
    }
}
