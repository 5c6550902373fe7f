//! The planner service's decisions, as a state machine without I/O (`journal/rebooking.md`).
//!
//! A decision edits a draft of the plan in this order:
//!
//! 1. Bookings follow new elements, and leave declared outages.
//! 2. The plan is extended to the horizon.
//! 3. A node that is down loses its passes of the next hours, except for one probe.
//! 4. Commands that risk their deadline get extra passes.
//! 5. The next hours are annealed for the least wait, within the budget.

mod annealing;
mod budget;
mod command_cost;
mod deadlines;
mod draft;
mod history;
mod interface;
mod outages;
mod renewal;
mod step;
mod wait_cost;

pub use interface::{BookingAction, BookingChange, BookingReason, Decision, OpenCommand, PlannerInput, PlannerOptions};

use history::History;
use orbital_contact_plan::{ContactPlan, NodePeriod, Pass, list_two_way_passes};
use orbital_protocol::{MissionTime, NodeId};
use std::collections::BTreeSet;
use step::{Goal, Step};

const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;
/// The longest time between two searches. No gateway reports a missed crosslink, so only a search notices its effect.
const REVIEW_INTERVAL_MS: u64 = 20 * 60_000;

/// Its state only caches earlier inputs, so a new instance can take over at any time.
#[derive(Debug)]
pub struct Planner {
    options: PlannerOptions,
    history: History,
    /// The last opportunities, and their two-way passes.
    opportunities: (ContactPlan, Vec<Pass>),
    last_search: Option<LastSearch>,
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
    /// The target and the deadline of each command that is due within a day.
    deadlines: Vec<(NodeId, MissionTime)>,
}

impl Planner {
    pub fn new(options: PlannerOptions) -> Self {
        Self { options, history: History::default(), opportunities: Default::default(), last_search: None }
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
        if !self.is_search_due(input.now, &triggers) {
            return Decision::default();
        }
        if self.opportunities.0 != *input.opportunities {
            self.opportunities = (input.opportunities.clone(), list_two_way_passes(input.opportunities.get_contacts()));
        }
        let mut step = Step::new(input, &self.options, &self.history, &self.opportunities.1);
        step.retime_bookings();
        step.cancel_declared_outages();
        if step.has_budget() {
            step.extend_plan();
            step.avoid_down_nodes();
            step.meet_deadlines();
            step.run_search(step.get_rebooking_period(), self.choose_goal(&triggers, &step.down_nodes));
        }
        let decision = step.draft.create_decision();
        let down_nodes = step.down_nodes;
        triggers.plan = decision.apply_changes(input.plan, input.opportunities);
        self.history.record_decision(input.now, &decision);
        self.last_search = Some(LastSearch { time: input.now, triggers, down_nodes });
        decision
    }

    fn collect_triggers(&self, input: &PlannerInput<'_>) -> Triggers {
        let due_commands = input.commands.iter().filter(|command| command.deadline < input.now.add_ms(DAY_MS));
        Triggers {
            plan: input.plan.clone(),
            opportunities: input.opportunities.clone(),
            last_lost_pass: self.history.find_last_lost_pass(),
            unreachable_stations: self.history.list_unreachable_stations(),
            outages: input.outages.to_vec(),
            deadlines: due_commands.map(|command| (command.target, command.deadline)).collect(),
        }
    }

    fn choose_goal(&self, triggers: &Triggers, down_nodes: &BTreeSet<NodeId>) -> Goal {
        match &self.last_search {
            Some(last) if last.down_nodes.difference(down_nodes).any(|node| node.is_center()) => Goal::Rebalancing,
            Some(last) if last.triggers == *triggers && last.down_nodes == *down_nodes => Goal::Review,
            _ => Goal::Rebooking,
        }
    }

    fn is_search_due(&self, now: MissionTime, triggers: &Triggers) -> bool {
        let Some(last) = &self.last_search else { return true };
        // Only the end of a lost pass can show that one of its nodes is down.
        let has_lost_pass_ended = triggers.last_lost_pass.is_some_and(|pass| last.time < pass.end && pass.end <= now);
        last.triggers != *triggers
            || has_lost_pass_ended
            || !(last.time..last.time.add_ms(REVIEW_INTERVAL_MS)).contains(&now)
            || last.down_nodes.iter().any(|&node| self.history.is_heard_after(node, last.time))
    }
}
