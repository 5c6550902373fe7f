//! One decision in progress, and the search that its parts share.

use super::annealing::{Annealer, Objective};
use super::budget::{Budget, Limits};
use super::cost_model::SearchPeriod;
use super::draft::Draft;
use super::history::History;
use super::wait_cost::{IdealWaits, LATE_COST, Terms, WaitCost};
use super::{BookingReason, DAY_MS, HOUR_MS, OpportunityIndex, PlannerInput, PlannerOptions};
use crate::Fleet;
use crate::constraints::{BookingRules, Constraints};
use crate::retiming::match_opportunities;
use crate::search::{Problem, Schedule};
use itertools::Itertools;
use orbital_contact_plan::{Pass, list_two_way_passes};
use orbital_forecast::{FleetHealth, NodeState};
use orbital_protocol::{MissionTime, NodeId};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A command that is late with more than this probability gets extra passes.
const MAX_LATE_PROBABILITY: f32 = 0.005;
/// A search of a large fleet makes fewer moves per pass, so that it takes a fraction of a second. Only a renewal makes more.
const MAX_MOVE_COUNT: u64 = 60_000;
const MAX_RENEWAL_MOVE_COUNT: u64 = 3_000_000;
/// A booking or cancellation at the lead time must gain this much.
const CHANGE_COST: f64 = 0.8;
/// A later one must gain this much more per sweep: news often makes it obsolete, and a later search can still make it
/// (`journal/fewer-plan-changes.md`).
const CHANGE_COST_PER_SWEEP: f64 = 3.3;
/// A change's gain is a sum over the open commands. Beyond this many, its cost grows with the square root of their number.
const USUAL_COMMAND_COUNT: f64 = 15.0;
/// [`Objective::crowding_cost`] times the number of satellites.
const CROWDING_COST: f64 = 16.0;

pub(super) struct Step<'a> {
    pub input: &'a PlannerInput<'a>,
    pub options: &'a PlannerOptions,
    pub history: &'a History,
    /// Sorted.
    pub opportunities: &'a [Pass],
    pub offered_nodes: &'a BTreeSet<NodeId>,
    pub health: FleetHealth,
    pub down_nodes: BTreeSet<NodeId>,
    /// The sites that are down although their center is not, by index, each with the time at which it last heard a satellite.
    pub down_sites: BTreeMap<u16, Option<MissionTime>>,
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
}

impl<'a> Step<'a> {
    pub fn new(
        input: &'a PlannerInput<'a>,
        options: &'a PlannerOptions,
        history: &'a History,
        index: &'a OpportunityIndex,
    ) -> Self {
        let opportunities = index.passes.as_slice();
        let health = FleetHealth::from_reports(input.now, input.registry, input.plan, input.reports);
        let unreachable_stations = history.list_unreachable_stations();
        let nodes: BTreeSet<NodeId> = health.list_nodes().map(|(node, _)| node).collect();
        let is_down = |node: &NodeId| match health.get_node(*node).state {
            NodeState::Unreachable => unreachable_stations.contains(node),
            state => state.is_down(),
        };
        let down_nodes: BTreeSet<NodeId> = nodes.iter().copied().filter(is_down).collect();
        let sites = input.opportunities.get_sites();
        let site_states = (0..).zip(sites.list_sites()).zip(health.assess_sites(input.now, sites));
        let down_sites = site_states
            .filter(|((_, site), health)| health.state.is_down() && !down_nodes.contains(&site.center))
            .map(|((index, _), health)| (index, health.last_heard_at))
            .collect();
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
            offered_nodes: &index.nodes,
            down_nodes,
            down_sites,
            ideal: IdealWaits::new(
                budget.compute_pass_interval_ms(),
                health.satellites.len(),
                health.quorum.size,
                budget.compute_crosslink_share(),
                index.ground_interval_ms,
            ),
            health,
            fleet,
            budget,
            draft: Draft::new(&passes, index.antennas.clone(), options.rules.slew_ms),
            pinned: input.pinned.iter().copied().collect(),
            excluded: match_opportunities(input.excluded, opportunities).into_iter().flatten().collect(),
            one_way_passes: passes.into_iter().filter(|pass| two_way_passes.binary_search(pass).is_err()).collect(),
        }
    }

    pub fn has_budget(&self) -> bool {
        self.ideal.pass_interval_s.is_finite()
    }

    /// Returns the time over which one pass affects waits.
    pub fn get_reach_ms(&self) -> u64 {
        ((self.ideal.on_board_s * 1000.0) as u64).clamp(HOUR_MS, 2 * DAY_MS)
    }

    /// Returns the starts of the passes that a search for shorter waits may change. Later ones depend on later commands.
    pub fn get_search_period(&self) -> Range<MissionTime> {
        let start = self.get_rebooking_period().start;
        let further_sweep_ms = ((self.input.phase_count - 1) as f32 * self.ideal.proof_s * 1000.0) as u64;
        // The moves of a large fleet's search are limited, and would be spread over more passes.
        let reach_percent = if self.input.registry.committee.is_large() { 110 } else { 150 };
        start..start.add_ms(self.get_reach_ms() * reach_percent / 100 + further_sweep_ms.min(self.get_reach_ms() / 2))
    }

    /// Returns the starts of the passes that an outage or a deadline may change.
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
        let period = SearchPeriod { all: constraints.period.clone(), starts: starts.clone() };
        let schedule = Schedule::new(&problem, &bookings);
        let objective = self.create_objective(&schedule, &period, goal);
        let mut annealer = Annealer::new(schedule, objective, SmallRng::seed_from_u64(starts.start.0));
        let changeable_count = starts.end.get_ms_since(starts.start) as f32 / 1000.0 / self.ideal.pass_interval_s;
        let move_count = (self.options.moves_per_pass as f32 * changeable_count) as u64;
        let initial_cost = annealer.compute_cost();
        let reason = match goal {
            Goal::Renewal => {
                annealer.run_moves((10 * move_count).min(MAX_RENEWAL_MOVE_COUNT), [2.0, 0.05]);
                BookingReason::Renewal
            }
            Goal::Deadlines(_) => {
                let waits = &annealer.objective.waits;
                let is_at_risk = |index| waits.compute_delivery_cost(index) > MAX_LATE_PROBABILITY * LATE_COST;
                if !(0..waits.model.commands.len()).any(is_at_risk) {
                    return;
                }
                annealer = annealer.replace_terms(Terms::LateVotes);
                annealer.run_moves((2 * move_count).min(MAX_MOVE_COUNT / 2), [1.0, 0.2]);
                annealer = annealer.replace_terms(Terms::None);
                annealer.run_moves(move_count.min(MAX_MOVE_COUNT / 4), [0.2, 0.02]);
                BookingReason::Deadline
            }
            Goal::Review => {
                annealer.run_moves((move_count / 8).min(MAX_MOVE_COUNT / 2), [0.6, 0.02]);
                BookingReason::Rebooking
            }
            Goal::Rebooking => {
                annealer.run_moves((move_count / 2).min(MAX_MOVE_COUNT), [0.9, 0.02]);
                BookingReason::Rebooking
            }
        };
        annealer.restore_bookings();
        let is_better = annealer.compute_cost() < initial_cost;
        let mut passes = annealer.schedule.list_passes();
        debug_assert!(annealer.has_exact_cost(), "the incremental cost differs from that of the schedule");
        if !is_better {
            return;
        }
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
        let antennas = self.draft.antennas.clone();
        // The search does not see these passes, and they keep their radios.
        let unexpected = Vec::from_iter(fixed.extract_if(.., |pass| !is_expected(pass)));
        let occupied = Draft::new(&unexpected, antennas.clone(), slew_ms);
        // The next outage of a flapping station would cancel its new bookings again.
        let avoids_flapping = !matches!(goal, Goal::Renewal | Goal::Deadlines(_));
        let is_candidate = |pass: &Pass| {
            is_changeable(pass)
                && !occupied.has_shared_radio(*pass)
                && !(avoids_flapping && self.history.is_flapping(pass.peer))
        };
        let candidates = self.list_bookable_passes(starts.clone()).filter(is_candidate);
        let opportunities = candidates.merge(bookings.iter().copied()).merge(fixed.iter().copied()).dedup().collect();
        let rules = match goal {
            Goal::Renewal => self.options.rules,
            _ => BookingRules { slew_ms, min_interval_ms: 0, max_interval_ms: u64::MAX },
        };
        let period = first_end..nearby.last().map_or(starts.end, |pass| pass.start.max(starts.end));
        (Constraints { rules, antennas, opportunities, fixed, period, baseline: Default::default() }, bookings)
    }

    fn create_objective(&self, schedule: &Schedule<'_>, period: &SearchPeriod, goal: Goal) -> Objective {
        let passes = schedule.problem.passes;
        let objective = Objective {
            limits: Limits::default(),
            waits: WaitCost::new(self.create_cost_model(schedule, period, goal), schedule),
            change_costs: vec![0.0; passes.len()],
            crowding_cost: CROWDING_COST / self.fleet.get_satellites().len() as f64,
            max_booking_count: usize::MAX,
        };
        match goal {
            Goal::Renewal => Objective { limits: self.create_renewal_limits(&period.starts), ..objective },
            // Without the waits, a cost of crowding would cancel every pass that no deadline needs.
            Goal::Deadlines(max_booking_count) => {
                Objective { change_costs: vec![1.0; passes.len()], crowding_cost: 0.0, max_booking_count, ..objective }
            }
            Goal::Review | Goal::Rebooking => Objective {
                limits: self.create_rebooking_limits(period.starts.end),
                change_costs: self.list_change_costs(passes, objective.waits.model.commands.len()),
                ..objective
            },
        }
    }

    fn list_change_costs(&self, passes: &[Pass], command_count: usize) -> Vec<f64> {
        let scale = (command_count as f64 / USUAL_COMMAND_COUNT).max(1.0).sqrt();
        let first_start = self.get_rebooking_period().start;
        let sweep_ms = f64::from(self.ideal.proof_s) * 1000.0;
        let count_sweeps = |pass: &Pass| pass.start.get_ms_since(first_start) as f64 / sweep_ms;
        passes.iter().map(|pass| scale * (CHANGE_COST + CHANGE_COST_PER_SWEEP * count_sweeps(pass))).collect()
    }
}
