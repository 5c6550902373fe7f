//! Chooses extra passes that get one command on board by a deadline, or as early as possible.
//!
//! The search has three steps: the earliest arrival within the budget, the fewest passes that keep that arrival or
//! meet the deadline, and backup passes against misses. It removes no pass from the plan.

mod availability;
mod backups;
mod search;

use crate::fleet::{Fleet, TRANSFER_MARGIN_MS};
use crate::flood::{Arrival, CastVotes};
use crate::{BookingRules, DEFAULT_MISS_PROBABILITY};
use availability::select_excluded_nodes;
use orbital_contact_plan::{ContactPlan, Pass};
use orbital_forecast::{Awaited, FleetHealth, ForecastInput, compute_forecast};
use orbital_protocol::{MissionTime, NodeId, Registry, VoteProgress};
use rayon::prelude::*;
use search::{HORIZON_MS, Search, Selection, remove_candidate};
use serde::Serialize;
use std::ops::Range;

/// The reported figures come from other trials than those that chose the passes, so the choice does not bias them.
const REPORT_TRIALS: Range<u64> = 1_000_000..1_002_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ExpediteOptions {
    pub max_pass_count: usize,
    /// `None` asks for the earliest arrival.
    pub deadline: Option<MissionTime>,
    /// Backup passes are added until the command meets `deadline` with this probability.
    pub confidence: f64,
    pub miss_probability: f64,
    /// The time that a station needs to accept a booking. The plan change must be logged by its end.
    pub lead_ms: u64,
    pub slew_ms: u64,
    /// Also books crosslinks, which reach a target that is far from every station (`journal/expediting.md`). One
    /// counts only if the plan change reaches both satellites before it starts. It is off because a ground pass needs
    /// only the station to act. Turn it on if the satellites schedule their crosslink radios from plan changes.
    pub allows_crosslinks: bool,
}

impl Default for ExpediteOptions {
    fn default() -> Self {
        Self {
            max_pass_count: 24,
            deadline: None,
            confidence: 0.9,
            miss_probability: DEFAULT_MISS_PROBABILITY,
            lead_ms: 15 * 60_000,
            slew_ms: BookingRules::default().slew_ms,
            allows_crosslinks: false,
        }
    }
}

/// A command that is not on board yet.
#[derive(Clone, Debug)]
pub struct WaitingCommand {
    pub fleet: Fleet,
    /// The time of `votes`: the present for a live command, and otherwise its submission.
    pub now: MissionTime,
    pub center: NodeId,
    pub target: NodeId,
    pub votes: CastVotes,
}

impl WaitingCommand {
    /// Takes the votes from `progress`, a gateway's account. Passes of nodes that are down are neither counted on nor
    /// booked, nor are those of silent nodes that the command can do without. `clock_speed` is the fleet's mission time
    /// per wall time.
    pub fn from_progress(
        registry: &Registry,
        progress: VoteProgress,
        health: &FleetHealth,
        now: MissionTime,
        clock_speed: f64,
        center: NodeId,
        target: NodeId,
    ) -> Result<Self, ExpediteError> {
        let mut excluded_nodes =
            select_excluded_nodes(health, &progress, target).map_err(ExpediteError::Unreachable)?;
        excluded_nodes.extend(registry.centers.keys().filter(|center| registry.is_center_retired(**center)));
        let nodes = registry.list_satellites().into_iter().chain(registry.centers.keys().copied());
        let mut fleet = Fleet::from_nodes(&nodes.collect(), progress.has_witness_votes, registry.parameters.has_wan);
        fleet.set_voters(&registry.committee);
        fleet.set_clock_speed(clock_speed);
        let proposer = progress.proposer.filter(|proposer| !excluded_nodes.contains(proposer));
        let pending_proposer = if progress.height.is_none() { proposer } else { None };
        fleet.set_silent_nodes(excluded_nodes);
        let VoteProgress { witness_voters, prepare_voters, commit_voters, is_prepared, is_final, .. } = progress;
        let votes =
            CastVotes { pending_proposer, witness_voters, prepare_voters, commit_voters, is_prepared, is_final };
        Ok(Self { fleet, now, center, target, votes })
    }
}

/// A time is `None` if the passes of the next four days do not suffice.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct DeliveryEstimate {
    #[serde(rename = "root_final_at_ms")]
    pub root_final: Option<MissionTime>,
    #[serde(rename = "on_board_at_ms")]
    pub on_board: Option<MissionTime>,
    /// The 90th percentile with missed passes.
    #[serde(rename = "late_on_board_at_ms")]
    pub late_on_board: Option<MissionTime>,
    /// The probability that the command is on board by [`ExpediteReport::deadline`].
    pub deadline_probability: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Booking {
    #[serde(flatten)]
    pub pass: Pass,
    /// How much later the command is on board without this booking and the backups. It is 0 for a backup.
    pub gain_ms: u64,
    /// How much later it is on average without this booking alone, with missed passes.
    pub mean_gain_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ExpediteReport {
    pub bookings: Vec<Booking>,
    /// The requested deadline, or else the arrival with the bookings.
    #[serde(rename = "deadline_at_ms")]
    pub deadline: Option<MissionTime>,
    pub without_bookings: DeliveryEstimate,
    pub with_bookings: DeliveryEstimate,
    /// A lower bound: the arrival if every free pass were booked, even those that need the same radio.
    #[serde(rename = "earliest_on_board_at_ms")]
    pub earliest_on_board: Option<MissionTime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExpediteError {
    #[error("node {0} is not a center with a pass in the plan or the opportunities")]
    UnknownCenter(NodeId),
    #[error("node {0} is not a satellite with a pass in the plan or the opportunities")]
    UnknownSatellite(NodeId),
    #[error("no extra pass can deliver the command: it waits for {0}")]
    Unreachable(Awaited),
    #[error(
        "the opportunities are outdated or of another period: none starts after the lead time and within four days"
    )]
    NoOpportunity,
}

/// Equal inputs give equal bookings.
pub fn expedite_command(
    plan: &ContactPlan,
    opportunities: &ContactPlan,
    command: &WaitingCommand,
    options: &ExpediteOptions,
) -> Result<ExpediteReport, ExpediteError> {
    if !command.fleet.get_centers().contains(&command.center) {
        return Err(ExpediteError::UnknownCenter(command.center));
    }
    if !command.fleet.get_satellites().contains(&command.target) {
        return Err(ExpediteError::UnknownSatellite(command.target));
    }
    let first_opportunity = opportunities.get_contacts_from(command.now.add_ms(options.lead_ms)).first();
    let has_opportunity = first_opportunity.is_some_and(|contact| contact.start < command.now.add_ms(HORIZON_MS));
    if options.max_pass_count > 0 && !has_opportunity {
        return Err(ExpediteError::NoOpportunity);
    }
    let search = Search::new(plan, opportunities, command, options);
    let earliest = search.find_earliest_selection();
    let earliest_arrival = search.replay_selection(&earliest).on_board;
    let latest_arrival = options.deadline.map(|deadline| MissionTime(deadline.0.saturating_sub(TRANSFER_MARGIN_MS)));
    let selection = match latest_arrival.filter(|&time| earliest_arrival <= time) {
        Some(time) => search.meet_confidence([search.find_smallest_selection(&earliest, time), earliest], time),
        None => search.reduce_mean_arrival(search.find_smallest_selection(&earliest, earliest_arrival)),
    };
    Ok(create_report(&search, &selection))
}

impl ExpediteReport {
    /// Returns `plan` with the contacts that `opportunities` has for the bookings.
    pub fn extend_plan(&self, plan: &ContactPlan, opportunities: &ContactPlan) -> ContactPlan {
        plan.merge_plan(&opportunities.select_passes(self.bookings.iter().map(|booking| booking.pass)))
    }

    /// Takes the probabilities and the late cases of a logged command from its forecast, which allows for outages. They
    /// are then those that its status shows without the bookings and with them.
    pub fn apply_forecast(&mut self, input: &ForecastInput<'_>, opportunities: &ContactPlan) {
        let extended = self.extend_plan(input.plan, opportunities);
        let not_after = self.deadline.unwrap_or(MissionTime::ZERO);
        for (plan, estimate) in [(input.plan, &mut self.without_bookings), (&extended, &mut self.with_bookings)] {
            let forecast = compute_forecast(&ForecastInput { plan, not_after, ..*input });
            estimate.late_on_board = forecast.uplinked.late;
            estimate.deadline_probability = forecast.on_time_probability;
        }
    }

    /// Returns whether the command is on board by the deadline if no pass is missed.
    pub fn meets_deadline(&self) -> bool {
        self.with_bookings.on_board.is_some_and(|time| Some(time) <= self.deadline)
    }
}

/// A replay ends at the start of a pass, and the transfer follows.
fn add_transfer_time(arrival: MissionTime) -> Option<MissionTime> {
    (arrival != MissionTime::MAX).then(|| arrival.add_ms(TRANSFER_MARGIN_MS))
}

fn create_report(search: &Search<'_>, selection: &Selection) -> ExpediteReport {
    let arrival = search.replay_selection(selection);
    let deadline = search.options.deadline.or(add_transfer_time(arrival.on_board));
    let estimate_delivery = |selection: &Selection| {
        let Arrival { root_final, on_board, .. } = search.replay_selection(selection);
        let mut trials = search.run_trials(selection, REPORT_TRIALS);
        trials.sort_unstable();
        let is_timely = |trial: &Arrival| add_transfer_time(trial.on_board).is_some_and(|time| Some(time) <= deadline);
        DeliveryEstimate {
            root_final: add_transfer_time(root_final),
            on_board: add_transfer_time(on_board),
            late_on_board: add_transfer_time(trials[trials.len() * 9 / 10].on_board),
            deadline_probability: trials.partition_point(is_timely) as f64 / trials.len() as f64,
        }
    };
    let compute_mean_wait_ms = |selection: &Selection| {
        let trials = search.run_trials(selection, REPORT_TRIALS);
        trials.iter().map(|trial| search.get_wait_ms(trial.on_board)).sum::<u64>() / trials.len() as u64
    };
    let mean_wait_ms = compute_mean_wait_ms(selection);
    let mut essential = selection.clone();
    for &candidate in selection.iter().rev() {
        let others = remove_candidate(&essential, candidate);
        if search.replay_selection(&others).on_board == arrival.on_board {
            essential = others;
        }
    }
    let create_booking = |&candidate: &usize| {
        let others = remove_candidate(selection, candidate);
        let wait_ms = search.get_wait_ms(search.replay_selection(&remove_candidate(&essential, candidate)).on_board);
        Booking {
            pass: search.candidates[candidate].0,
            gain_ms: wait_ms.saturating_sub(search.get_wait_ms(arrival.on_board)),
            mean_gain_ms: compute_mean_wait_ms(&others).saturating_sub(mean_wait_ms),
        }
    };
    ExpediteReport {
        bookings: selection.par_iter().map(create_booking).collect(),
        deadline,
        without_bookings: estimate_delivery(&Selection::new()),
        with_bookings: estimate_delivery(selection),
        earliest_on_board: add_transfer_time(search.compute_lower_bound()),
    }
}
