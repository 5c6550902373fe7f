//! Short runs that each have a fork and an equivocating sequencer, and little else.

use super::disruption::Disruption;
use super::{HOUR_MS, RandomRun, choose};
use orbital_protocol::*;
use orbital_scenario::{Fault, FaultKind, VALIDATOR_COUNT};
use rand::RngExt;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;

pub(super) const FAULT_END: MissionTime = MissionTime(4 * HOUR_MS);
const COMMAND_COUNT: usize = 4;

impl RandomRun {
    /// Forks a center other than the first, with commands just before and after, and up to `f` faulty satellites.
    pub(super) fn draw_fork(&mut self, random: &mut ChaCha8Rng, finality: FinalityMode) {
        let fleet = self.scenario.fleet;
        let center = choose(random, &Vec::from_iter(fleet.get_centers().skip(1)));
        let start = MissionTime(random.random_range(HOUR_MS / 2..2 * HOUR_MS));
        let faulty_count = random.random_range(3..=VALIDATOR_COUNT.into());
        let validators = (1..=VALIDATOR_COUNT).map(ValidatorId).sample(random, faulty_count);
        let end = MissionTime(random.random_range(start.0 + HOUR_MS..=FAULT_END.0));
        self.scenario.faults.push(Fault {
            kind: FaultKind::CenterFork { nodes: vec![center], validators },
            start_s: start.to_fractional_seconds(),
            end_s: Some(end.to_fractional_seconds()),
        });
        let draw_later_time = |random: &mut ChaCha8Rng| {
            let max_delay_ms = choose(random, &[60_000, 600_000, HOUR_MS]);
            start.add_ms(random.random_range(5_000..max_delay_ms))
        };
        self.scenario.commands.truncate(COMMAND_COUNT);
        for (index, command) in self.scenario.commands.iter_mut().enumerate() {
            command.center = if index == 0 { NodeId::FIRST_CENTER } else { center };
            command.submit_time = draw_later_time(random);
        }
        self.scenario.commands[1].submit_time = MissionTime(start.0 - random.random_range(0..HOUR_MS / 2));
        for _ in 0..random.random_range(1..=3) {
            self.disruptions.push((draw_later_time(random), Disruption::RivalEntry(center)));
            let variant_count = random.random_range(2..=4);
            self.disruptions.push((draw_later_time(random), Disruption::EquivocatingGateways { variant_count }));
        }
        if random.random_ratio(1, 4) {
            self.add_satellite_faults(random);
        } else {
            let nodes =
                fleet.get_satellites().sample(random, usize::from(fleet.satellite_count) - fleet.get_root_quorum());
            self.scenario.faults.push(Fault {
                kind: FaultKind::SatelliteByzantine { nodes },
                start_s: 0.0,
                end_s: None,
            });
        }
        if random.random() {
            self.options.fork.gateways[random.random_range(0..2)] = Some(Vec::new());
        }
        self.options.has_mirrors = random.random_ratio(1, 4);
        self.finality = finality;
        self.options.add_fleet_change(move |spec| spec.finality = finality);
        if finality == FinalityMode::Endorsed {
            self.draw_endorsers(random);
        }
        self.disruptions.sort_by_key(|(time, _)| *time);
    }
}
