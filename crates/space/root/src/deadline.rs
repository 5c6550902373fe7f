//! Deadlines from the contact plan.
//!
//! A deadline is the end of a sequence of *legs*, each the earliest arrival over the plan from the end of the one
//! before. Repeating a leg is the slack for missed passes: it is as long as the plan's gaps are at that time.

use crate::{HOUR_MS, MINUTE_MS, Proposer};
use orbital_contact_plan::{ContactPlan, Topology};
use orbital_protocol::*;
use std::{collections::BTreeMap, sync::Arc};

/// Added after each leg, for the heartbeat interval, the length of a pass and drift.
const LEG_MARGIN_MS: u64 = 25 * MINUTE_MS;
/// The length of a one-way leg for which the plan has no path, or only a slower one.
const MAX_TRANSFER_MS: u64 = 12 * HOUR_MS;
/// The same for both voting phases.
const MAX_VOTING_MS: u64 = 48 * HOUR_MS;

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

#[derive(Clone, Copy)]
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

/// Legs are computed one at a time, each only once the one before has passed.
#[derive(Clone, Copy)]
struct Timer {
    start: MissionTime,
    leg_count: usize,
    leg_end: MissionTime,
}

#[derive(Clone)]
pub(crate) struct Deadlines {
    node: NodeId,
    topology: Arc<Topology>,
    fixed_timeout_ms: Option<u64>,
    timers: BTreeMap<(Expectation, Proposer), Timer>,
}

impl Deadlines {
    pub fn new(node: NodeId, plan: &ContactPlan, registry: &Registry, fixed_timeout_ms: Option<u64>) -> Self {
        let satellites = registry.committee.members.iter().map(|member| member.id);
        let topology = Topology::new(plan, satellites, registry.centers.keys().copied(), registry.parameters.has_wan);
        Self { node, topology: Arc::new(topology), fixed_timeout_ms, timers: BTreeMap::new() }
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
        let restarted = Timer { start, leg_count: 0, leg_end: start.add_ms(LEG_MARGIN_MS) };
        let mut timer = self
            .timers
            .get(&(expectation, proposer))
            .filter(|timer| timer.start == start)
            .copied()
            .unwrap_or(restarted);
        let (legs, attempt_count) = expectation.get_legs();
        while timer.leg_end <= now && timer.leg_count < legs.len() * (attempt_count + failed_view_count) {
            let leg = legs[timer.leg_count % legs.len()];
            timer.leg_end = self.compute_leg_end(registry, leg, proposer, timer.leg_end).add_ms(LEG_MARGIN_MS);
            timer.leg_count += 1;
        }
        self.timers.insert((expectation, proposer), timer);
        timer.leg_end <= now
    }

    fn compute_leg_end(&self, registry: &Registry, leg: Leg, proposer: Proposer, start: MissionTime) -> MissionTime {
        let (location, quorum_size) = (proposer.get_location(registry), registry.committee.get_quorum_size());
        let (end, limit_ms) = match leg {
            Leg::ToProposer => (self.topology.compute_arrival(self.node, location, start), MAX_TRANSFER_MS),
            Leg::FromProposer => (self.topology.compute_arrival(location, self.node, start), MAX_TRANSFER_MS),
            Leg::Voting => {
                (self.topology.compute_quorum_time(location, self.node, start, quorum_size, 2), MAX_VOTING_MS)
            }
        };
        end.unwrap_or(MissionTime::MAX).min(start.add_ms(limit_ms))
    }
}
