//! One decision in progress, and the search that its parts share.

use super::annealing::{Annealer, Objective};
use super::budget::{Budget, Limits};
use super::command_cost::{CommandCost, CommandTerms};
use super::draft::Draft;
use super::history::History;
use super::wait_cost::{IdealWaits, WaitCost};
use super::{BookingReason, DAY_MS, HOUR_MS, PlannerInput, PlannerOptions};
use crate::Fleet;
use crate::constraints::{BookingRules, Constraints};
use crate::retiming::match_opportunities;
use crate::search::{Exchange, Problem, Schedule};
use itertools::Itertools;
use orbital_contact_plan::{Pass, list_two_way_passes};
use orbital_forecast::{FleetHealth, NodeState};
use orbital_protocol::{MissionTime, NodeId};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use std::collections::BTreeSet;
use std::ops::Range;

/// A move scans every pass of the period. A search of a large fleet makes fewer moves per pass, so that the product of
/// its changeable and its scanned passes counts as at most this.
const MAX_SEARCH_SIZE: f64 = 5e5;
/// A booking or cancellation must gain this much. A lower cost changes twice as many passes, and shortens no wait.
const CHANGE_COST: f64 = 0.3;
/// [`Objective::crowding_cost`] times the number of satellites.
const CROWDING_COST: f64 = 2.0;
/// A search assumes at least this share of missed passes, and more while a command is due: a fleet that has missed
/// nothing so far can still lose a station at any time.
const MIN_MISS_PROBABILITY: f64 = 0.005;
const MIN_MISS_PROBABILITY_BEFORE_DEADLINE: f64 = 0.025;

pub(super) struct Step<'a> {
    pub input: &'a PlannerInput<'a>,
    pub options: &'a PlannerOptions,
    pub history: &'a History,
    /// Sorted.
    pub opportunities: &'a [Pass],
    pub health: FleetHealth,
    pub down_nodes: BTreeSet<NodeId>,
    pub fleet: Fleet,
    pub budget: Budget,
    pub ideal: IdealWaits,
    pub draft: Draft,
    pub pinned: BTreeSet<Pass>,
    excluded: BTreeSet<Pass>,
    /// They keep their radios, and exchange no block for a vote.
    one_way_passes: BTreeSet<Pass>,
}

/// The purpose of a search.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Goal {
    /// Fills a period in which every node is assumed to work.
    Renewal,
    /// Meets deadlines, with at most this many bookings beside the budget.
    Deadlines(usize),
    /// A short search that runs at intervals.
    Review,
    /// A longer and hotter search, after news.
    Rebooking,
    /// Rebooking after a station has returned. Changes are cheap, so that it regains its share of the passes.
    Rebalancing,
}

impl<'a> Step<'a> {
    pub fn new(
        input: &'a PlannerInput<'a>,
        options: &'a PlannerOptions,
        history: &'a History,
        opportunities: &'a [Pass],
    ) -> Self {
        let health = FleetHealth::from_reports(input.now, input.registry, input.plan, input.reports);
        let unreachable_stations = history.list_unreachable_stations();
        let nodes: BTreeSet<NodeId> = health.list_nodes().map(|(node, _)| node).collect();
        let is_down = |node: &NodeId| match health.get_node(*node).state {
            NodeState::Unreachable => unreachable_stations.contains(node),
            state => state.is_down(),
        };
        let mut fleet = Fleet::from_nodes(&nodes, true, true);
        fleet.set_voters(&input.registry.committee);
        let budget = Budget::new(input.budget, opportunities, options.rules.max_interval_ms);
        let passes = input.plan.list_passes();
        let two_way_passes = list_two_way_passes(input.plan.get_contacts());
        Self {
            input,
            options,
            history,
            opportunities,
            down_nodes: nodes.iter().copied().filter(is_down).collect(),
            ideal: IdealWaits::new(budget.compute_pass_interval_ms(), health.satellites.len(), health.quorum.size),
            health,
            fleet,
            budget,
            draft: Draft::new(&passes),
            pinned: input.pinned.iter().copied().collect(),
            excluded: match_opportunities(input.excluded, opportunities).into_iter().flatten().collect(),
            one_way_passes: passes.into_iter().filter(|pass| two_way_passes.binary_search(pass).is_err()).collect(),
        }
    }

    pub fn has_budget(&self) -> bool {
        self.ideal.pass_interval_ms.is_finite()
    }

    /// Returns the time over which one pass affects waits.
    pub fn get_reach_ms(&self) -> u64 {
        (self.ideal.on_board_ms as u64).clamp(HOUR_MS, 2 * DAY_MS)
    }

    /// Returns the starts of the passes that rebooking may change.
    pub fn get_rebooking_period(&self) -> Range<MissionTime> {
        let start = self.input.now.add_ms(self.options.lead_ms);
        start..start.add_ms(2 * self.get_reach_ms())
    }

    pub fn is_cancellable(&self, pass: &Pass) -> bool {
        pass.start >= self.input.now.add_ms(self.options.lead_ms)
            && !self.pinned.contains(pass)
            && !self.one_way_passes.contains(pass)
    }

    pub fn is_bookable(&self, pass: &Pass) -> bool {
        pass.start >= self.input.now.add_ms(self.options.lead_ms)
            && self.fleet.has_nodes(pass)
            && !self.excluded.contains(pass)
            && !self.is_in_declared_outage(pass)
    }

    pub fn is_urgent(&self, pass: &Pass) -> bool {
        let reason = self.draft.get_reason(pass).or_else(|| Some(self.history.get_booking(pass)?.1));
        reason == Some(BookingReason::Deadline)
    }

    pub fn list_bookable_passes(&self, starts: Range<MissionTime>) -> impl Iterator<Item = Pass> {
        let later = &self.opportunities[self.opportunities.partition_point(|pass| pass.start < starts.start)..];
        later.iter().copied().take_while(move |pass| pass.start < starts.end).filter(|pass| self.is_bookable(pass))
    }

    /// Anneals the passes that start in `starts`, and applies the result to the draft if it is better.
    pub fn run_search(&mut self, starts: Range<MissionTime>, goal: Goal) {
        let Some(last) = self.opportunities.last().filter(|last| last.start >= starts.start) else { return };
        let starts = starts.start..starts.end.min(last.start.add_ms(1));
        let (constraints, bookings) = self.create_constraints(&starts, goal);
        let mut problem = Problem::new(&constraints, &self.fleet);
        problem.remove_pass_limits();
        let objective = self.create_objective(&problem, &constraints.period, &starts, goal);
        let mut annealer =
            Annealer::new(Schedule::new(&problem, &bookings), objective, SmallRng::seed_from_u64(starts.start.0));
        let [changeable_count, scanned_count] = [&starts, &constraints.period]
            .map(|period| period.end.get_ms_since(period.start) as f64 / self.ideal.pass_interval_ms);
        let move_count =
            (f64::from(self.options.moves_per_pass) * changeable_count.min(MAX_SEARCH_SIZE / scanned_count)) as u64;
        let initial_cost = annealer.compute_cost();
        let reason = match goal {
            Goal::Renewal => {
                annealer.run_moves(10 * move_count, [2.0, 0.05]);
                BookingReason::Renewal
            }
            Goal::Deadlines(_) => {
                annealer.objective.commands.terms = CommandTerms::MissingVotes;
                annealer.run_moves(2 * move_count, [1.0, 0.2]);
                annealer.objective.commands.terms = CommandTerms::None;
                annealer.run_moves(move_count, [0.2, 0.02]);
                BookingReason::Deadline
            }
            Goal::Review => {
                annealer.run_moves(move_count / 2, [0.3, 0.006]);
                BookingReason::Rebooking
            }
            Goal::Rebooking | Goal::Rebalancing => {
                annealer.run_moves(3 * move_count, [0.5, 0.01]);
                BookingReason::Rebooking
            }
        };
        if annealer.compute_cost() >= initial_cost {
            return;
        }
        let mut passes = annealer.schedule.list_passes();
        passes.retain(|pass| constraints.fixed.binary_search(pass).is_err());
        for &pass in bookings.iter().filter(|pass| passes.binary_search(pass).is_err()) {
            self.draft.cancel_pass(pass, reason);
        }
        for &pass in passes.iter().filter(|pass| bookings.binary_search(pass).is_err()) {
            self.draft.book_pass(pass, reason);
        }
    }

    /// Returns the passes around `starts` that are expected to occur if booked, and the bookings that may change.
    fn create_constraints(&self, starts: &Range<MissionTime>, goal: Goal) -> (Constraints, Vec<Pass>) {
        let first_end = MissionTime(starts.start.0.saturating_sub(self.get_reach_ms() * 3 / 2));
        let nearby =
            Vec::from_iter(self.draft.list_overlapping_passes(first_end..starts.end.add_ms(self.get_reach_ms())));
        // Without a WAN, crosslinks also carry data between centers, which the search does not model.
        let changes_crosslinks =
            goal == Goal::Renewal || (self.options.rebooks_crosslinks && self.input.registry.parameters.has_wan);
        let is_expected = |pass: &Pass| {
            self.fleet.has_nodes(pass)
                && !self.one_way_passes.contains(pass)
                && !self.is_in_declared_outage(pass)
                && !self.history.is_lost(pass)
                && (goal == Goal::Renewal || pass.start >= starts.end || !self.has_down_node(pass))
        };
        let is_changeable = |pass: &Pass| {
            starts.contains(&pass.start)
                && (changes_crosslinks || !pass.is_crosslink())
                && self.is_cancellable(pass)
                && is_expected(pass)
        };
        let (bookings, mut fixed): (Vec<Pass>, Vec<Pass>) = nearby
            .iter()
            .partition(|pass| is_changeable(pass) && (matches!(goal, Goal::Deadlines(_)) || !self.is_urgent(pass)));
        let slew_ms = self.options.rules.slew_ms;
        let occupied = Draft::new(&fixed);
        fixed.retain(is_expected);
        let is_candidate =
            |pass: &Pass| is_changeable(pass) && occupied.list_conflicts(*pass, slew_ms).next().is_none();
        let candidates = self.list_bookable_passes(starts.clone()).filter(is_candidate);
        let opportunities = candidates.merge(bookings.iter().copied()).merge(fixed.iter().copied()).dedup().collect();
        let rules = match goal {
            Goal::Renewal => self.options.rules,
            _ => BookingRules { slew_ms, min_interval_ms: 0, max_interval_ms: u64::MAX },
        };
        let period = first_end..nearby.last().map_or(starts.end, |pass| pass.start.max(starts.end));
        (Constraints { rules, opportunities, fixed, period, baseline: Default::default() }, bookings)
    }

    fn create_objective(
        &self,
        problem: &Problem<'_>,
        period: &Range<MissionTime>,
        starts: &Range<MissionTime>,
        goal: Goal,
    ) -> Objective {
        let satellites = self.fleet.get_satellites();
        let is_working = |satellite: &NodeId| goal == Goal::Renewal || !self.down_nodes.contains(satellite);
        let is_reliable = |satellite: &NodeId| {
            self.health.may_vote(*satellite) && !self.health.unreliable_satellites.contains(satellite)
        };
        let has_reliable_quorum =
            satellites.iter().filter(|id| is_working(id) && is_reliable(id)).count() >= self.health.quorum.size;
        let counts_on_all = goal == Goal::Renewal || !has_reliable_quorum;
        let is_voter: Vec<bool> = (satellites.iter().enumerate())
            .map(|(index, id)| self.fleet.is_voter(index) && is_working(id) && (counts_on_all || is_reliable(id)))
            .collect();
        let working_indexes = satellites.iter().positions(is_working);
        let create_exchange = |(order, satellite): (usize, usize)| {
            let start_ms =
                problem.duration_ms + ((order + 1) as f64 * self.ideal.pass_interval_ms).min(DAY_MS as f64) as u32;
            Exchange {
                satellite: satellite as u16,
                antenna: 0,
                start_ms,
                end_ms: start_ms + 1,
                crosslink: None,
                sign: 1,
            }
        };
        let get_announcement_ms = |pass: &Pass| {
            let time = if self.draft.is_in_force(pass) { self.history.get_booking(pass)?.0 } else { self.input.now };
            Some(time.0.checked_sub(period.start.0)? as u32)
        };
        let commands = if goal == Goal::Renewal { Vec::new() } else { self.create_command_models(period) };
        let now_ms = self.input.now.get_ms_since(period.start) as u32;
        let has_deadline = commands.iter().any(|command| command.deadline_ms.is_some());
        let min_probability = if has_deadline { MIN_MISS_PROBABILITY_BEFORE_DEADLINE } else { MIN_MISS_PROBABILITY };
        let miss_probability = self.health.miss_probability.max(min_probability);
        let objective = Objective {
            limits: Limits::default(),
            waits: Some(WaitCost::new(self.ideal, self.health.quorum.size, &is_voter, miss_probability)),
            commands: CommandCost::new(commands, self.ideal, now_ms, miss_probability),
            is_voter,
            announcement_times_ms: problem.passes.iter().map(get_announcement_ms).collect(),
            continuation: working_indexes.clone().chain(working_indexes).enumerate().map(create_exchange).collect(),
            change_cost: 0.0,
            crowding_cost: CROWDING_COST / satellites.len() as f64,
            max_booking_count: usize::MAX,
        };
        match goal {
            Goal::Renewal => Objective { limits: self.create_renewal_limits(starts), ..objective },
            Goal::Deadlines(max_booking_count) => {
                Objective { waits: None, change_cost: 1.0, max_booking_count, ..objective }
            }
            Goal::Review | Goal::Rebooking | Goal::Rebalancing => {
                let change_cost = if goal == Goal::Rebalancing { CHANGE_COST / 8.0 } else { CHANGE_COST };
                Objective { limits: self.create_rebooking_limits(starts.end), change_cost, ..objective }
            }
        }
    }
}
