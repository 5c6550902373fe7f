//! Draws faulty endorsers and changes of the finality mode, and checks that endorsing resumes.

use super::disruption::{Disruption, Operation};
use super::families::SeedFamily;
use super::{HOUR_MS, RandomRun, choose};
use crate::{EndorserBehavior, Simulation};
use anyhow::ensure;
use orbital_protocol::*;
use orbital_scenario::VALIDATOR_COUNT;
use rand::RngExt;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;

impl RandomRun {
    /// Returns the centers of genesis, if they can endorse.
    pub(super) fn list_endorsing_centers(&self) -> Option<Vec<NodeId>> {
        let mut spec = self.scenario.create_fleet_spec();
        (self.options.configure_fleet)(&mut spec);
        let centers = self.scenario.fleet.get_centers().take(spec.center_count.into());
        spec.can_endorse().then(|| centers.collect())
    }

    /// Replaces plain witness votes in half of the runs that have them, and lets the others migrate.
    pub(super) fn draw_endorsers(&mut self, random: &mut ChaCha8Rng) {
        let Some(centers) = self.list_endorsing_centers() else { return };
        let create_operation = |random: &mut ChaCha8Rng| {
            let count = choose(random, &[centers.len(), centers.len(), centers.len().max(3) - 1]);
            let threshold = choose(random, &[count, count, (count - 1).max(count / 2 + 1)]) as u8;
            Operation::SetEndorsers { centers: centers.iter().copied().sample(random, count), threshold }
        };
        // A retirement would void an operation that names its center.
        let has_operations = self.family != SeedFamily::CenterChanges;
        let mut operations = Vec::new();
        for (_, disruption) in &mut self.disruptions {
            if let Disruption::Governance(_, operation @ Operation::EnableWitnessVotes) = disruption
                && has_operations
            {
                *operation = create_operation(random);
            }
        }
        if self.finality == FinalityMode::Witness && has_operations && random.random() {
            operations.push(create_operation(random));
        } else if self.finality == FinalityMode::Witness {
            self.finality = FinalityMode::Endorsed;
            self.options.add_fleet_change(|spec| spec.finality = FinalityMode::Endorsed);
        }
        if has_operations && random.random_ratio(1, 6) {
            operations.push(create_operation(random));
        }
        if has_operations && random.random_ratio(1, 10) {
            operations.push(Operation::DisableWitnessVotes);
        }
        for operation in operations {
            self.add_disruption(random, Disruption::Governance(NodeId::FIRST_CENTER, operation));
        }
        self.add_endorser_faults(random, &centers);
        self.options.fork.are_ranges_withheld = random.random();
    }

    /// Hacks no center, all but one that does not fork, or all. The others may fail for a time.
    fn add_endorser_faults(&mut self, random: &mut ChaCha8Rng, centers: &[NodeId]) {
        let honest_centers = Vec::from_iter(centers.iter().copied().filter(|id| !self.scenario.does_center_fork(*id)));
        let spared_centers = match random.random_range(0..8) {
            0 => Vec::new(),
            1..=4 => vec![choose(random, &honest_centers)],
            _ => centers.to_vec(),
        };
        for &center in centers {
            if !spared_centers.contains(&center) {
                self.disruptions.push((MissionTime::ZERO, Disruption::Endorser(center, EndorserBehavior::Hacked)));
                continue;
            }
            if random.random_ratio(1, 3) {
                let slow = EndorserBehavior::Slow { delay_ms: choose(random, &[1_500, 10_000, 600_000]) };
                let behavior = choose(random, &[EndorserBehavior::Absent, slow, EndorserBehavior::Lying]);
                let start = self.choose_time(random);
                let end = start.add_ms(random.random_range(1..8 * HOUR_MS)).min(self.fault_end).max(start);
                let steps = [(start, behavior), (end, EndorserBehavior::Honest)];
                self.disruptions.extend(steps.map(|(time, behavior)| (time, Disruption::Endorser(center, behavior))));
            }
            if random.random_ratio(1, 4) {
                let count = choose(random, &[1, 2, 2, 3, 7]);
                let numbers = (1..=VALIDATOR_COUNT).map(ValidatorId).sample(random, count);
                self.add_disruption(random, Disruption::EndorsementRecordLoss(center, numbers));
            }
        }
    }

    /// Fails if a gateway still misses an endorser whose validators run, although every fault has ended.
    pub(super) fn check_endorsers(&self, simulation: &Simulation) -> anyhow::Result<()> {
        for center in self.scenario.fleet.get_centers().filter(|center| self.scenario.is_node_honest(*center)) {
            for endorser in simulation.list_absent_endorsers(center) {
                ensure!(
                    !simulation.ground.has_validators(endorser),
                    "gateway {center} lacks the shares of center {endorser} after the last fault"
                );
            }
        }
        Ok(())
    }
}
