//! Chooses the schedule with the least p99 wait under the budget of a baseline (`journal/pass-optimizer.md`).
//!
//! Each core anneals its own chain under a cheap objective, with its own weights. An exact replay of the protocol then
//! selects the best feasible result. The baseline competes too, so the result is never worse.

mod anneal;
mod bound;
mod coverage;
mod repair;
mod stability;

use crate::constraints::{BookingRules, Constraints, Violation, group_by_radio};
use crate::retiming::match_opportunities;
use crate::search::Problem;
use crate::waits::{WaitModel, WaitReport};
use crate::{DEFAULT_MISS_PROBABILITY, Fleet};
use anneal::{Chain, Effort};
use orbital_contact_plan::{Antennas, ContactPlan, Pass, list_two_way_passes};
use orbital_protocol::MissionTime;
use rayon::prelude::*;
use serde::Serialize;
use stability::KeptBookings;
use std::ops::Range;
use std::time::{Duration, Instant};

const HOUR_MS: u64 = 3_600_000;
/// The search counts milliseconds in 32 bits.
const MAX_DURATION_DAYS: u64 = 31;
/// Four times as many moves gain nothing more.
const MOVES_PER_PASS: u64 = 20_000;
const MIN_DEFAULT_TIME_LIMIT: Duration = Duration::from_secs(90);
const MAX_DEFAULT_TIME_LIMIT: Duration = Duration::from_secs(600);
const DEFAULT_KEPT_DURATION: Duration = Duration::from_secs(86_400);
const DEFAULT_TIME_PER_PASS: Duration = Duration::from_millis(60);

#[derive(Clone, Debug)]
pub struct OptimizeOptions {
    pub rules: BookingRules,
    /// Passes that the result must hold. They count toward the budget, and need not be opportunities.
    pub fixed: ContactPlan,
    /// `false`: a command needs two phases.
    pub has_witness_votes: bool,
    pub miss_probability: f64,
    /// Within this time from the start, at most 10% of the baseline's ground passes move, besides those that are no
    /// longer offered. `None`: a day if new elements have shifted the baseline's passes, and otherwise 0.
    pub kept_duration: Option<Duration>,
    /// The last submission whose wait counts. `None`: the last one that the baseline finalizes before it ends. An
    /// earlier time moves passes forward, so later commands wait longer (`journal/pass-optimizer.md`). Set it only
    /// if no command will follow it.
    pub last_submit: Option<MissionTime>,
    /// Limits the search, but not the preparation and the final replays. `None`: 90 s to 10 min, by the plan's size.
    pub time_limit: Option<Duration>,
    pub seed: u64,
}

impl Default for OptimizeOptions {
    fn default() -> Self {
        Self {
            rules: BookingRules::default(),
            fixed: ContactPlan::default(),
            has_witness_votes: false,
            miss_probability: DEFAULT_MISS_PROBABILITY,
            kept_duration: None,
            last_submit: None,
            time_limit: None,
            seed: 0,
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct OptimizeReport {
    #[serde(skip)]
    pub plan: ContactPlan,
    pub first_submit_s: f64,
    pub last_submit_s: f64,
    pub baseline: WaitReport,
    pub optimized: WaitReport,
    /// No schedule within the budget has a lower p99 wait as planned.
    pub lower_bound_p99_s: f64,
    /// The value that applied for [`OptimizeOptions::kept_duration`].
    pub kept_duration_s: f64,
    /// Where the opportunities leave a satellite fewer ground passes than its budget, or too long an interval.
    #[serde(skip)]
    pub shortfalls: Vec<Violation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OptimizeError {
    #[error("the baseline has no ground pass; satellites are the nodes 1 to 1000, and centers those from 1001")]
    EmptyBaseline,
    #[error("the opportunities have no pass with a contact in each direction for a satellite of the baseline")]
    NoOpportunities,
    #[error("the passes span {duration_h} h, and the limit is {MAX_DURATION_DAYS} days; optimize them in parts")]
    TooLong { duration_h: u64 },
    #[error("the last submission, at {last_submit}, is outside the plan, which runs from {start} to {end}")]
    LastSubmitOutOfRange { last_submit: MissionTime, start: MissionTime, end: MissionTime },
    #[error("the fixed passes conflict: {0}")]
    FixedPasses(Violation),
    #[error("the baseline is not feasible, and no feasible schedule was found: {0}")]
    Infeasible(Violation),
}

/// Assumes a WAN between the centers. Calls `report_progress` with the finished share of the search, from 0 to 1.
pub fn optimize_plan(
    opportunities: &ContactPlan,
    baseline: &ContactPlan,
    options: &OptimizeOptions,
    report_progress: &(dyn Fn(f64) + Sync),
) -> Result<OptimizeReport, OptimizeError> {
    let baseline_passes = baseline.list_passes();
    if baseline_passes.iter().all(Pass::is_crosslink) {
        return Err(OptimizeError::EmptyBaseline);
    }
    let bookable = opportunities.merge_plan(&options.fixed);
    let mut nodes = &baseline.collect_nodes() | &options.fixed.collect_nodes();
    nodes.extend(opportunities.get_contacts().iter().map(|contact| contact.sender).filter(|node| node.is_center()));
    let fleet = Fleet::from_nodes(&nodes, options.has_witness_votes, true);
    let constraints =
        create_constraints(&bookable, &baseline_passes, Antennas::new(&bookable, baseline), &fleet, options)?;
    let model = create_wait_model(&fleet, &constraints.period, &baseline_passes, options)?;
    let problem = Problem::new(&constraints, &fleet);
    let mut bookings =
        Vec::from_iter(match_opportunities(&baseline_passes, &constraints.opportunities).into_iter().flatten());
    bookings.sort_unstable();
    let has_shifted = bookings.iter().any(|pass| baseline_passes.binary_search(pass).is_err());
    let kept_duration =
        options.kept_duration.unwrap_or(if has_shifted { DEFAULT_KEPT_DURATION } else { Duration::ZERO });
    let kept = KeptBookings::new(&problem, &bookings, kept_duration.as_millis().try_into().unwrap_or(u32::MAX));

    let default_time_limit =
        (DEFAULT_TIME_PER_PASS * baseline_passes.len() as u32).clamp(MIN_DEFAULT_TIME_LIMIT, MAX_DEFAULT_TIME_LIMIT);
    let effort = Effort {
        move_count: MOVES_PER_PASS * baseline_passes.len() as u64,
        start: Instant::now(),
        time_limit: options.time_limit.unwrap_or(default_time_limit),
    };
    let run_chain = |chain_index: usize| {
        let mut chain = Chain::new(&problem, &bookings, &kept, &model, chain_index, options.seed);
        chain.run_search(&effort, if chain_index == 0 { report_progress } else { &|_| {} })
    };
    let schedules = rayon::broadcast(|context| run_chain(context.index()));
    let baseline_waits = model.measure_waits(&baseline_passes);
    let feasible =
        rayon::iter::once(&bookings).chain(&schedules).filter(|passes| constraints.check_schedule(passes).is_ok());
    let results = feasible.map(|passes| (constraints.list_shortfalls(passes), model.measure_waits(passes), passes));
    let best = results.min_by_key(|(shortfalls, waits, _)| (shortfalls.len(), compute_score(waits) as u64));
    let Some((shortfalls, optimized, passes)) = best else {
        return Err(OptimizeError::Infeasible(
            constraints.check_schedule(&schedules[0]).expect_err("none is feasible"),
        ));
    };
    Ok(OptimizeReport {
        plan: bookable.select_passes(passes.iter().copied()),
        first_submit_s: model.submissions.start.to_fractional_seconds(),
        last_submit_s: model.submissions.end.to_fractional_seconds(),
        baseline: baseline_waits,
        optimized,
        kept_duration_s: kept_duration.as_secs_f64(),
        shortfalls,
        lower_bound_p99_s: bound::compute_lower_bound_s(&model, &constraints.opportunities, &baseline_passes),
    })
}

fn create_constraints(
    bookable: &ContactPlan,
    baseline: &[Pass],
    antennas: Antennas,
    fleet: &Fleet,
    options: &OptimizeOptions,
) -> Result<Constraints, OptimizeError> {
    let fixed = options.fixed.list_passes();
    let period = infer_period(baseline, &fixed, bookable, &options.rules);
    let mut opportunities = list_two_way_passes(bookable.get_contacts());
    opportunities.retain(|pass| period.contains(&pass.start) && fleet.has_nodes(pass));
    let last_end = opportunities.iter().map(|pass| pass.end).max().ok_or(OptimizeError::NoOpportunities)?;
    let duration_h = last_end.max(period.end).get_ms_since(period.start) / HOUR_MS;
    if duration_h > MAX_DURATION_DAYS * 24 {
        return Err(OptimizeError::TooLong { duration_h });
    }
    let baseline = group_by_radio(baseline, &antennas);
    let constraints = Constraints { rules: options.rules, antennas, opportunities, fixed, period, baseline };
    constraints.check_bookings(&constraints.fixed).map_err(OptimizeError::FixedPasses)?;
    Ok(constraints)
}

/// Returns the whole hours that the baseline's budget is for. They reach out to second 0 and to the last opportunity,
/// unless those are more than the longest interval away from the baseline's passes.
fn infer_period(baseline: &[Pass], fixed: &[Pass], bookable: &ContactPlan, rules: &BookingRules) -> Range<MissionTime> {
    let starts_ms = baseline.iter().chain(fixed).map(|pass| pass.start.0);
    let first_ms = starts_ms.clone().min().unwrap_or(0);
    let last_ms = starts_ms.max().unwrap_or(0);
    let last_bookable_ms = bookable.get_contacts().last().map_or(0, |contact| contact.start.0).max(last_ms);
    let reach_ms = rules.max_interval_ms.min(24 * HOUR_MS);
    let start_ms = if first_ms <= reach_ms { 0 } else { first_ms };
    let end_ms = if last_bookable_ms - last_ms <= reach_ms { last_bookable_ms } else { last_ms };
    MissionTime(start_ms / HOUR_MS * HOUR_MS)..MissionTime((end_ms / HOUR_MS + 1) * HOUR_MS)
}

fn create_wait_model<'a>(
    fleet: &'a Fleet,
    period: &Range<MissionTime>,
    baseline: &[Pass],
    options: &OptimizeOptions,
) -> Result<WaitModel<'a>, OptimizeError> {
    let Range { start, end } = *period;
    let middle = MissionTime(start.0.midpoint(end.0));
    let mut model = WaitModel { fleet, submissions: start..middle, miss_probability: options.miss_probability };
    model.submissions.end = match options.last_submit {
        Some(last_submit) if start < last_submit && last_submit <= end => last_submit,
        Some(last_submit) => return Err(OptimizeError::LastSubmitOutOfRange { last_submit, start, end }),
        None => {
            let wait_ms = (model.measure_waits_with_misses(&fleet.create_links(baseline)).p99_s * 1000.0) as u64;
            MissionTime(end.0.saturating_sub(wait_ms)).max(middle)
        }
    };
    Ok(model)
}

/// The weights give a shorter wait about the same share of the score as a longer one.
fn compute_score(waits: &WaitReport) -> f64 {
    let terms = [
        (waits.with_misses, 4.0),
        (waits.as_planned, 4.0),
        (waits.with_dead_satellite, 1.0),
        (waits.with_lost_station, 3.0),
        (waits.on_board, 0.5),
    ];
    // One infinite term must not hide the others.
    terms.iter().map(|(waits, weight)| waits.p99_s.min(1e9) * weight).sum()
}
