//! Draws the finality mode of a random run, and equivocations of its sequencer.

use super::disruption::{Disruption, Operation};
use super::{HOUR_MS, RandomRun, choose};
use orbital_protocol::*;
use orbital_scenario::FaultKind;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

impl RandomRun {
    /// A run with other than the shipped defaults uses two phases, or witness votes from genesis or from an operation on.
    pub(super) fn draw_finality(&mut self, random: &mut ChaCha8Rng, default_finality: FinalityMode) {
        let supports_witness_votes = self.parameters.lock_rule == LockRule::Unlock;
        if self.has_defaults {
            self.finality = default_finality;
        } else if supports_witness_votes && random.random_ratio(1, 3) {
            self.finality = FinalityMode::Witness;
        } else if supports_witness_votes && random.random_ratio(2, 3) {
            self.add_disruption(random, Disruption::Governance(NodeId::FIRST_CENTER, Operation::EnableWitnessVotes));
        }
        let finality = self.finality;
        self.options.add_fleet_change(move |spec| spec.finality = finality);
    }

    /// Lets the sequencer equivocate at random times, and within an hour of the start of three forks in four.
    pub(super) fn add_equivocations(&mut self, random: &mut ChaCha8Rng) {
        if !self.parameters.has_wan || !self.parameters.has_sequencer {
            return;
        }
        for _ in 0..random.random_range(0..3) {
            let variant_count = random.random_range(1..=3);
            self.add_disruption(random, Disruption::EquivocatingGateways { variant_count });
        }
        for fault in &self.scenario.faults {
            let is_fork = matches!(fault.kind, FaultKind::CenterFork { .. } | FaultKind::CenterByzantine { .. });
            if is_fork && random.random_ratio(3, 4) {
                let max_delay_ms = choose(random, &[60_000, HOUR_MS]);
                let time = fault.get_start().add_ms(random.random_range(5_000..max_delay_ms));
                let variant_count = random.random_range(2..=3);
                self.disruptions.push((time, Disruption::EquivocatingGateways { variant_count }));
            }
        }
    }
}
