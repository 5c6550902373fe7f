//! Draws the finality mode of a random run, and equivocations of its sequencer.

use super::disruption::{Disruption, Operation};
use super::{RandomRun, choose};
use orbital_protocol::*;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

impl RandomRun {
    pub(super) fn add_finality_faults(&mut self, random: &mut ChaCha8Rng, has_defaults: bool) {
        let finality = match has_defaults {
            true => self.scenario.create_fleet_spec().finality,
            false => choose(random, &[FinalityMode::TwoPhase, FinalityMode::TwoPhase]),
        };
        self.finality = finality;
        self.options.add_fleet_change(move |spec| spec.finality = finality);
        if finality != self.scenario.create_fleet_spec().finality && random.random() {
            self.add_disruption(random, Disruption::Governance(NodeId::FIRST_CENTER, Operation::EnableWitnessVotes));
        }
        if self.parameters.has_wan && self.parameters.has_sequencer {
            for _ in 0..random.random_range(0..3) {
                let variant_count = random.random_range(1..=3);
                self.add_disruption(random, Disruption::EquivocatingGateways { variant_count });
            }
        }
    }
}
