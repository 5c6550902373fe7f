//! Deadlines from the contact plan.
//!
//! A deadline is the end of a sequence of *legs*, each the earliest arrival over the plan from the end of the one
//! before. Repeating a leg is the slack for missed passes: it is as long as the plan's gaps are at that time.
//!
//! A planner's changes are not trusted. Under them, a leg lasts at least as long as on the plan that governance has set,
//! and at most [`MAX_LEG_EXTENSION_MS`] longer.

use crate::{HOUR_MS, MINUTE_MS, Proposer};
use orbital_contact_plan::{Contact, ContactPlan, Topology};
use orbital_protocol::*;
use std::{collections::BTreeMap, ops::Range, sync::Arc};

/// Added after each leg, for the heartbeat interval, the length of a pass and drift.
const LEG_MARGIN_MS: u64 = 25 * MINUTE_MS;
/// The length of a one-way leg for which the plan has no path, or only a slower one.
const MAX_TRANSFER_MS: u64 = 12 * HOUR_MS;
/// The same for both voting phases.
const MAX_VOTING_MS: u64 = 48 * HOUR_MS;
/// The most that plan changes add to a leg: a satellite's longest interval between passes in the reference plan.
const MAX_LEG_EXTENSION_MS: u64 = 6 * HOUR_MS;
/// The number of start times from which the typical length of a leg is taken.
const LEG_SAMPLE_COUNT: u64 = 16;

/// What a satellite waits for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Expectation {
    /// The proposer's next heartbeat.
    Heartbeat,
    /// A block with a pending item.
    Inclusion,
    /// A view's first block, for which the proposer needs a quorum of reports.
    JustifiedBlock,
    /// A higher final head. It is the longest, since a new proposer rarely helps once the blocks have arrived.
    Finality,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Leg {
    ToProposer,
    FromProposer,
    /// Both phases, from the proposer to this satellite.
    Voting,
}

impl Expectation {
    /// Returns the legs of one attempt, and the number of attempts in a view that follows progress.
    fn get_legs(self) -> (&'static [Leg], usize) {
        match self {
            Self::Heartbeat => (&[Leg::FromProposer], 4),
            Self::Inclusion => (&[Leg::ToProposer, Leg::FromProposer], 3),
            Self::JustifiedBlock => (&[Leg::Voting], 3),
            Self::Finality => (&[Leg::Voting], 5),
        }
    }
}

/// Legs are computed one at a time, each only once the margins of the remaining ones have passed. Most waits end sooner.
#[derive(Clone, Copy)]
struct Timer {
    start: MissionTime,
    leg_count: usize,
    leg_end: MissionTime,
    /// A lower bound of the first leg's length, until that is computed.
    min_leg_ms: Option<u64>,
}

#[derive(Clone)]
pub(crate) struct Deadlines {
    node: NodeId,
    /// The plan that genesis or governance has set.
    base_topology: Arc<Topology>,
    /// The first start and the last end of that plan.
    base_period: Range<MissionTime>,
    /// The typical length of each leg with each proposer location on that plan, once computed.
    typical_legs_ms: BTreeMap<(Leg, NodeId), u64>,
    /// The plan with the planners' changes, if there are any.
    changed_topology: Option<Arc<Topology>>,
    /// That plan has only this node's passes, as after a direct pass. It says nothing about a leg through other satellites.
    has_own_passes_only: bool,
    fixed_timeout_ms: Option<u64>,
    timers: BTreeMap<(Expectation, Proposer), Timer>,
}

impl Deadlines {
    pub fn new(node: NodeId, plan: &ContactPlan, registry: &Registry, fixed_timeout_ms: Option<u64>) -> Self {
        let first_start = plan.get_contacts().first().map_or(MissionTime::ZERO, |contact| contact.start);
        Self {
            node,
            base_topology: create_topology(plan, registry),
            base_period: first_start..plan.get_last_end().unwrap_or(first_start),
            typical_legs_ms: BTreeMap::new(),
            changed_topology: None,
            has_own_passes_only: false,
            fixed_timeout_ms,
            timers: BTreeMap::new(),
        }
    }

    pub fn set_changed_plan(&mut self, plan: &ContactPlan, registry: &Registry) {
        let is_own = |contact: &Contact| [contact.sender, contact.receiver].contains(&self.node);
        self.has_own_passes_only = !plan.get_contacts().is_empty() && plan.get_contacts().iter().all(is_own);
        self.changed_topology = Some(create_topology(plan, registry));
        self.clear_timers();
    }

    pub fn clear_timers(&mut self) {
        self.timers.clear();
    }

    /// Returns whether a wait that began at `start` is overdue. Each failed view adds one attempt.
    pub fn is_expired(
        &mut self,
        now: MissionTime,
        registry: &Registry,
        (expectation, proposer): (Expectation, Proposer),
        start: MissionTime,
        failed_view_count: usize,
    ) -> bool {
        if let Some(timeout_ms) = self.fixed_timeout_ms {
            return now >= start.add_ms(timeout_ms);
        }
        let restarted = Timer { start, leg_count: 0, leg_end: start.add_ms(LEG_MARGIN_MS), min_leg_ms: None };
        let mut timer = self
            .timers
            .get(&(expectation, proposer))
            .filter(|timer| timer.start == start)
            .copied()
            .unwrap_or(restarted);
        let (legs, attempt_count) = expectation.get_legs();
        let total_leg_count = legs.len() * (attempt_count + failed_view_count);
        let compute_earliest_end = |timer: &Timer| {
            let margins_ms = total_leg_count.saturating_sub(timer.leg_count) as u64 * LEG_MARGIN_MS;
            timer.leg_end.add_ms(margins_ms + timer.min_leg_ms.unwrap_or(0))
        };
        while compute_earliest_end(&timer) <= now && timer.leg_count < total_leg_count {
            let leg = legs[timer.leg_count % legs.len()];
            // A voting leg is a flood of the whole fleet's votes, and most waits end before this bound.
            if leg == Leg::Voting && timer.leg_count == 0 && timer.min_leg_ms.take().is_none() {
                let end =
                    self.base_topology.compute_min_quorum_time(timer.leg_end, registry.committee.get_quorum_size(), 2);
                timer.min_leg_ms = Some(end.get_ms_since(timer.leg_end).min(MAX_VOTING_MS));
                continue;
            }
            timer.leg_end = self.compute_leg_end(registry, leg, proposer, timer.leg_end).add_ms(LEG_MARGIN_MS);
            timer.leg_count += 1;
        }
        self.timers.insert((expectation, proposer), timer);
        compute_earliest_end(&timer) <= now
    }

    fn compute_leg_end(
        &mut self,
        registry: &Registry,
        leg: Leg,
        proposer: Proposer,
        start: MissionTime,
    ) -> MissionTime {
        let node = self.node;
        let location = proposer.get_location(registry);
        let measure_leg_ms = |topology: &Topology, start: MissionTime| {
            let end = match leg {
                Leg::ToProposer => topology.compute_arrival(node, location, start),
                Leg::FromProposer => topology.compute_arrival(location, node, start),
                Leg::Voting => {
                    topology.compute_quorum_time(location, node, start, registry.committee.get_quorum_size(), 2)
                }
            };
            end.map(|end| end.get_ms_since(start))
        };
        let base_ms = measure_leg_ms(&self.base_topology, start);
        let leg_ms = match &self.changed_topology {
            None => base_ms.unwrap_or(u64::MAX),
            Some(changed_topology) => {
                // After the base plan has ended, the planners extend it, and its typical leg remains the bound.
                let min_ms = match base_ms {
                    Some(base_ms) => base_ms,
                    None => *self.typical_legs_ms.entry((leg, location)).or_insert_with(|| {
                        compute_upper_quartile(&self.base_period, |start| measure_leg_ms(&self.base_topology, start))
                    }),
                };
                let is_unknown = self.has_own_passes_only && (leg == Leg::Voting || location.is_satellite());
                let changed_ms =
                    if is_unknown { min_ms } else { measure_leg_ms(changed_topology, start).unwrap_or(u64::MAX) };
                changed_ms.clamp(min_ms, min_ms.saturating_add(MAX_LEG_EXTENSION_MS))
            }
        };
        start.add_ms(leg_ms.min(if leg == Leg::Voting { MAX_VOTING_MS } else { MAX_TRANSFER_MS }))
    }
}

fn create_topology(plan: &ContactPlan, registry: &Registry) -> Arc<Topology> {
    // A candidate may be silent, so no deadline counts on it as a relay.
    let satellites = registry.committee.members.iter().map(|member| member.id);
    Arc::new(Topology::new(plan, satellites, registry.list_active_centers(), registry.parameters.has_wan))
}

/// Samples `measure_leg_ms` over `period`. Returns `u64::MAX` if no sample has a value.
fn compute_upper_quartile(period: &Range<MissionTime>, measure_leg_ms: impl Fn(MissionTime) -> Option<u64>) -> u64 {
    // Steps of the golden ratio do not coincide with the period of a regular plan, as even steps can.
    let period_ms = period.end.get_ms_since(period.start).max(1);
    let starts = (0..LEG_SAMPLE_COUNT).map(|index| period.start.add_ms(index * (period_ms * 987 / 1597) % period_ms));
    let mut samples_ms: Vec<u64> = starts.filter_map(measure_leg_ms).collect();
    samples_ms.sort_unstable();
    samples_ms.get(samples_ms.len() * 3 / 4).copied().unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_fixtures::TestFleet;

    /// Every satellite meets the center for a minute at each multiple of `interval_minutes` until `end_hour`.
    fn create_plan(interval_minutes: usize, end_hour: u64) -> ContactPlan {
        let starts = (0..end_hour * 60).step_by(interval_minutes).map(|minute| MissionTime(minute * MINUTE_MS));
        ContactPlan::new(starts.flat_map(|start| {
            (1..=4).map(NodeId).flat_map(move |sender| {
                let contact = Contact {
                    start,
                    end: start.add_ms(MINUTE_MS),
                    sender,
                    receiver: NodeId::FIRST_CENTER,
                    bytes_per_s: 1,
                };
                [contact, contact.reverse_direction()]
            })
        }))
    }

    /// Returns the minutes from `start_hour` until the deadline. The base plan has a pass every 2 hours until hour 200.
    fn measure_timeout(expectation: Expectation, changed_plan: Option<&ContactPlan>, start_hour: u64) -> u64 {
        let registry = TestFleet::create_stand_in(&FleetSpec::new(4, 1).with_witness_votes()).genesis.registry;
        let mut deadlines = Deadlines::new(NodeId(1), &create_plan(120, 200), &registry, None);
        if let Some(plan) = changed_plan {
            deadlines.set_changed_plan(plan, &registry);
        }
        let start = MissionTime(start_hour * HOUR_MS);
        let mut minutes = 0;
        while !deadlines.is_expired(
            start.add_ms(minutes * MINUTE_MS),
            &registry,
            (expectation, Proposer::Sequencer),
            start,
            0,
        ) {
            minutes += 1;
        }
        minutes
    }

    #[test]
    fn follow_own_passes_and_keep_voting_leg_of_base_plan_after_direct_pass() {
        let plan = create_plan(240, 200);
        let own_passes = plan.filter_contacts(|contact| [contact.sender, contact.receiver].contains(&NodeId(1)));
        for (expectation, expected_plan) in [(Expectation::Heartbeat, Some(&plan)), (Expectation::Finality, None)] {
            assert_eq!(
                measure_timeout(expectation, Some(&own_passes), 10),
                measure_timeout(expectation, expected_plan, 10)
            );
        }
    }

    #[test]
    fn bound_deadlines_under_forged_plans() {
        for expectation in
            [Expectation::Heartbeat, Expectation::Inclusion, Expectation::JustifiedBlock, Expectation::Finality]
        {
            let (legs, attempt_count) = expectation.get_legs();
            let base_minutes = measure_timeout(expectation, None, 10);
            assert_eq!(measure_timeout(expectation, Some(&create_plan(5, 200)), 10), base_minutes);
            let max_minutes = base_minutes + (legs.len() * attempt_count) as u64 * MAX_LEG_EXTENSION_MS / MINUTE_MS;
            assert_eq!(measure_timeout(expectation, Some(&ContactPlan::default()), 10), max_minutes);
        }
    }

    #[test]
    fn follow_changes_that_cancel_passes() {
        // The passes of the 4 attempts are at hours 12, 15, 18 and 21.
        assert_eq!(measure_timeout(Expectation::Heartbeat, Some(&create_plan(180, 200)), 10), 11 * 60 + 25);
    }

    #[test]
    fn bound_deadlines_after_base_plan_has_ended() {
        let base_minutes = measure_timeout(Expectation::Heartbeat, None, 10);
        let [honest_minutes, dense_minutes, empty_minutes] =
            [create_plan(120, 500), create_plan(5, 500), ContactPlan::default()]
                .map(|plan| measure_timeout(Expectation::Heartbeat, Some(&plan), 300));
        assert_eq!(honest_minutes, base_minutes);
        assert!(dense_minutes >= base_minutes * 9 / 10, "{dense_minutes} of {base_minutes}");
        assert!(empty_minutes <= base_minutes + 4 * MAX_LEG_EXTENSION_MS / MINUTE_MS, "{empty_minutes}");
    }
}
