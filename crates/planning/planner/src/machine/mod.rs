//! The planner service's decisions, as a state machine without I/O (`journal/rebooking.md`).
//!
//! A decision edits a draft of the plan in this order:
//!
//! 1. Bookings follow new elements, and leave declared outages.
//! 2. The plan is extended to the horizon.
//! 3. A node that is down loses its passes of the next hours, except for one probe.
//! 4. Commands that risk their deadline get extra passes.
//! 5. The next hours are annealed for the least wait, within the budget. That gives each open command an uplink soon after
//!    its expected proof (`journal/second-leg.md`).

mod annealing;
mod budget;
mod cost_model;
mod deadlines;
mod draft;
mod history;
mod interface;
mod offers;
mod outages;
mod renewal;
mod step;
mod wait_cost;

pub use interface::{BookingAction, BookingChange, BookingReason, Decision, OpenCommand, PlannerInput, PlannerOptions};

pub(crate) use draft::Draft;

use history::History;
use orbital_contact_plan::{Antennas, ContactPlan, NodePeriod, Pass, UplinkOffer, list_two_way_passes};
use orbital_protocol::{MissionTime, NodeId};
use std::collections::BTreeSet;
use step::{Goal, Step};

const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;
/// The longest time between two searches.
const REVIEW_INTERVAL_MS: u64 = 20 * 60_000;
/// The same while a command is open, whose uplink must follow its votes.
const COMMAND_REVIEW_INTERVAL_MS: u64 = 4 * 60_000;
/// A large fleet always has news, and no single pass matters much. 648 satellites are searched every 3 minutes at most.
const MIN_SEARCH_INTERVAL_MS_PER_SATELLITE: u64 = 250;

/// Its state only caches earlier inputs, so a new instance can take over at any time.
#[derive(Debug)]
pub struct Planner {
    options: PlannerOptions,
    history: History,
    index: OpportunityIndex,
    last_search: Option<LastSearch>,
}

/// What follows from the opportunities and the budget, which rarely change.
#[derive(Debug, Default)]
struct OpportunityIndex {
    plans: [ContactPlan; 2],
    /// The two-way opportunities, sorted.
    passes: Vec<Pass>,
    nodes: BTreeSet<NodeId>,
    /// The mean time between two ground opportunities of one satellite.
    ground_interval_ms: f64,
    antennas: Antennas,
}

impl OpportunityIndex {
    fn follow_input(&mut self, input: &PlannerInput<'_>) {
        let plans = [input.opportunities.clone(), input.budget.clone()];
        if self.plans != plans {
            self.passes = list_two_way_passes(input.opportunities.get_contacts());
            self.nodes = self.passes.iter().flat_map(Pass::get_nodes).collect();
            let period_ms = self
                .passes
                .first()
                .zip(self.passes.last())
                .map_or(0, |(first, last)| last.end.get_ms_since(first.start));
            let satellite_count = self.nodes.iter().filter(|node| node.is_satellite()).count();
            let ground_count = self.passes.iter().filter(|pass| !pass.is_crosslink()).count();
            self.ground_interval_ms = period_ms as f64 * satellite_count as f64 / ground_count.max(1) as f64;
        }
        // Equal plans can name other sites.
        let is_same =
            |old: &ContactPlan, new: &ContactPlan| old == new && std::ptr::eq(old.get_sites(), new.get_sites());
        if !(is_same(&self.plans[0], &plans[0]) && is_same(&self.plans[1], &plans[1])) {
            self.antennas = Antennas::new(input.opportunities, input.budget);
        }
        self.plans = plans;
    }
}

#[derive(Debug)]
struct LastSearch {
    time: MissionTime,
    triggers: Triggers,
    down_nodes: BTreeSet<NodeId>,
}

/// The inputs whose change starts a search at once.
#[derive(Debug, PartialEq)]
struct Triggers {
    plan: ContactPlan,
    opportunities: ContactPlan,
    last_lost_pass: Option<Pass>,
    unreachable_stations: Vec<NodeId>,
    outages: Vec<NodePeriod>,
}

impl Planner {
    pub fn new(options: PlannerOptions) -> Self {
        Self { options, history: History::default(), index: OpportunityIndex::default(), last_search: None }
    }

    /// Replaces [`PlannerOptions::lead_ms`], for a driver whose own delay varies.
    pub fn set_lead_ms(&mut self, lead_ms: u64) {
        self.options.lead_ms = lead_ms;
    }

    /// Call it about once a minute of mission time. It returns at once unless `input` holds news or a review is due.
    /// Equal sequences of inputs give equal decisions.
    pub fn decide_bookings(&mut self, input: &PlannerInput<'_>) -> Decision {
        self.history.record_input(input);
        let mut triggers = self.collect_triggers(input);
        if !self.is_search_due(input, &triggers) {
            return Decision::default();
        }
        self.record_outage_ends(input);
        self.index.follow_input(input);
        let mut step = Step::new(input, &self.options, &self.history, &self.index);
        step.retime_bookings();
        step.cancel_declared_outages();
        if step.has_budget() {
            step.extend_plan();
            step.avoid_down_nodes();
            step.meet_deadlines();
            step.run_search(step.get_search_period(), self.choose_goal(&triggers, &step.down_nodes));
        }
        let decision = step.draft.create_decision();
        let down_nodes = step.down_nodes;
        triggers.plan = decision.apply_changes(input.plan, input.opportunities);
        self.history.record_decision(input.now, &decision);
        self.last_search = Some(LastSearch { time: input.now, triggers, down_nodes });
        decision
    }

    /// Lists by satellite the uplinks that it would book for a command that is logged soon. Call it after
    /// [`Self::decide_bookings`], with the same `input`.
    pub fn list_offers(&self, input: &PlannerInput<'_>) -> Vec<UplinkOffer> {
        let step = Step::new(input, &self.options, &self.history, &self.index);
        if step.has_budget() { step.list_offers() } else { Vec::new() }
    }

    /// Records the gateways that answer again after a search has taken their stations for down.
    fn record_outage_ends(&mut self, input: &PlannerInput<'_>) {
        let Some(last) = &self.last_search else { return };
        for &center in &last.triggers.unreachable_stations {
            if last.down_nodes.contains(&center) && matches!(input.reports.get(&center), Some(Some(_))) {
                self.history.record_outage_end(center);
            }
        }
    }

    fn collect_triggers(&self, input: &PlannerInput<'_>) -> Triggers {
        Triggers {
            plan: input.plan.clone(),
            opportunities: input.opportunities.clone(),
            last_lost_pass: self.history.find_last_lost_pass(),
            unreachable_stations: self.history.list_unreachable_stations(),
            outages: input.outages.to_vec(),
        }
    }

    fn choose_goal(&self, triggers: &Triggers, down_nodes: &BTreeSet<NodeId>) -> Goal {
        match &self.last_search {
            Some(last) if last.triggers == *triggers && last.down_nodes == *down_nodes => Goal::Review,
            _ => Goal::Rebooking,
        }
    }

    fn is_search_due(&self, input: &PlannerInput<'_>, triggers: &Triggers) -> bool {
        let now = input.now;
        let interval_ms = if input.commands.is_empty() { REVIEW_INTERVAL_MS } else { COMMAND_REVIEW_INTERVAL_MS };
        let Some(last) = &self.last_search else { return true };
        let min_interval_ms = MIN_SEARCH_INTERVAL_MS_PER_SATELLITE * input.registry.committee.members.len() as u64;
        if (last.time..last.time.add_ms(min_interval_ms)).contains(&now) && last.triggers.plan == triggers.plan {
            return false;
        }
        // Only the end of a lost pass can show that one of its nodes is down.
        let has_lost_pass_ended = triggers.last_lost_pass.is_some_and(|pass| last.time < pass.end && pass.end <= now);
        last.triggers != *triggers
            || input.commands.iter().any(|command| self.history.is_command_new(command, last.time))
            || has_lost_pass_ended
            || !(last.time..last.time.add_ms(interval_ms)).contains(&now)
            || last.down_nodes.iter().any(|&node| self.history.is_heard_after(node, last.time))
    }
}
