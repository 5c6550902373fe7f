//! Draws the finality mode of a random run, and equivocations of its sequencer.

use super::RandomRun;
use super::disruption::{Disruption, Operation};
use orbital_protocol::*;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

impl RandomRun {
    pub(super) fn add_finality_faults(&mut self, random: &mut ChaCha8Rng, has_defaults: bool) {
        let finality = if has_defaults { FinalityMode::Witness } else { FinalityMode::TwoPhase };
        self.finality = finality;
        self.options.add_fleet_change(move |spec| spec.finality = finality);
        if finality == FinalityMode::TwoPhase && random.random() {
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
