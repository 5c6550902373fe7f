//! Draws the fast quorum of a random run, and the faults of its gateways' endorsements.

use super::disruption::{Disruption, Operation};
use super::{RandomRun, choose};
use orbital_protocol::*;
use orbital_scenario::FaultKind;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

impl RandomRun {
    pub(super) fn add_fast_path_faults(&mut self, random: &mut ChaCha8Rng, has_defaults: bool) {
        if !self.parameters.supports_fast_path() {
            return;
        }
        let quorum =
            if has_defaults { FastQuorum::High } else { choose(random, &[FastQuorum::Medium, FastQuorum::Low]) };
        let changes_parameters = (self.disruptions.iter())
            .any(|(_, disruption)| matches!(disruption, Disruption::Governance(_, Operation::SetParameters(_))));
        if !changes_parameters && random.random_ratio(1, 6) {
            self.add_disruption(
                random,
                Disruption::Governance(NodeId::FIRST_CENTER, Operation::EnableFastPath(quorum)),
            );
        } else {
            self.fast_quorum = quorum;
        }
        let genesis_quorum = self.fast_quorum;
        self.options.add_fleet_change(move |spec| spec.finality = genesis_quorum.into());
        if random.random_ratio(1, 3) {
            let gateway = choose(random, &Vec::from_iter(self.scenario.fleet.get_centers()));
            self.add_disruption(random, Disruption::WithheldEndorsements(gateway));
        }
        if self.has_enough_reporters(quorum) {
            for _ in 0..random.random_range(0..3) {
                let variant_count = random.random_range(1..=3);
                self.add_disruption(random, Disruption::EquivocatingGateways { variant_count });
            }
        }
    }

    /// Tests whether denials resolve conflicting fast locks although every faulty satellite of the run signs none.
    fn has_enough_reporters(&self, quorum: FastQuorum) -> bool {
        let satellite_count = usize::from(self.scenario.fleet.satellite_count);
        let fault_count = satellite_count - self.scenario.fleet.get_root_quorum();
        let wiped_counts = self.scenario.faults.iter().filter_map(|fault| match &fault.kind {
            FaultKind::SatelliteWipe { nodes } => Some(nodes.len()),
            _ => None,
        });
        let silent_count = wiped_counts.fold(fault_count, usize::max);
        quorum
            .compute_size(satellite_count)
            .is_some_and(|size| 2 * size > satellite_count + 2 * fault_count + silent_count)
    }
}
