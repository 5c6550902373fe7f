//! The planner of a random run, and the agreement of the nodes on its changes.

use super::disruption::{Disruption, Operation};
use super::{RandomRun, choose};
use crate::{PlannerAction, Simulation};
use anyhow::ensure;
use orbital_protocol::Role;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;

impl RandomRun {
    /// Adds to one run in 4 a planner that acts up to three times, and revokes one planner in 3.
    pub(super) fn add_planner(&mut self, random: &mut ChaCha8Rng) {
        if !random.random_ratio(1, 4) {
            return;
        }
        self.options.add_fleet_change(|spec| {
            spec.add_principal("planner".into(), vec![Role::Planner]);
        });
        let centers: Vec<_> =
            self.scenario.fleet.get_centers().filter(|&center| !self.scenario.does_center_fork(center)).collect();
        for _ in 0..random.random_range(1..=3) {
            use PlannerAction::*;
            let action = choose(random, &[CorrectPlan, CancelEveryPass, ClaimPermanentContact, Flood(3)]);
            let center = choose(random, &centers);
            self.add_disruption(random, Disruption::PlanChange(center, action));
        }
        if random.random_ratio(1, 3) {
            let center = choose(random, &centers);
            self.add_disruption(random, Disruption::Governance(center, Operation::RevokePlanner));
        }
    }

    /// Fails unless the honest gateways and satellites of the committee hold the same plan changes.
    pub(super) fn check_plan_agreement(&self, simulation: &Simulation) -> anyhow::Result<()> {
        let mut holders: BTreeMap<_, Vec<_>> = BTreeMap::new();
        let nodes = self.scenario.fleet.get_satellites().chain(self.scenario.fleet.get_centers());
        let is_retired =
            |node| self.find_retirement_time(node).or(simulation.get_observer().get_retirement_time(node)).is_some();
        for node in nodes.filter(|&node| self.scenario.is_node_honest(node) && !is_retired(node)) {
            if let Some(changes) = simulation.get_relay(node).map(|relay| relay.get_plans().get_changes()) {
                holders.entry((changes.list_changes().len(), changes.compute_digest())).or_default().push(node);
            }
        }
        ensure!(holders.len() <= 1, "nodes hold different plan changes: {holders:?}");
        Ok(())
    }
}
