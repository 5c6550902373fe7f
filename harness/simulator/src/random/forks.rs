//! Short runs that each have a fork and an equivocating sequencer, and little else.

use super::disruption::Disruption;
use super::{HOUR_MS, RandomRun, choose};
use crate::space::VoteSplit;
use crate::{Branch, EndorserBehavior};
use orbital_protocol::*;
use orbital_scenario::{Fault, FaultKind, VALIDATOR_COUNT};
use rand::RngExt;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;

pub(super) const FAULT_END: MissionTime = MissionTime(4 * HOUR_MS);
const COMMAND_COUNT: usize = 4;

impl RandomRun {
    /// Forks a center other than the first, with commands just before and after, and up to `f` faulty satellites.
    pub(super) fn draw_fork(&mut self, random: &mut ChaCha8Rng, finality: FinalityMode, has_split_votes: bool) {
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
        if !has_split_votes && random.random_ratio(1, 4) {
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
        if has_split_votes {
            self.draw_vote_split(random, center, start);
        } else if finality == FinalityMode::Endorsed {
            self.draw_endorsers(random);
        }
        self.disruptions.sort_by_key(|(time, _)| *time);
    }

    /// Replaces the equivocations by an attacker who stops every gateway when `center` forks at `start`, and uses its passes.
    fn draw_vote_split(&mut self, random: &mut ChaCha8Rng, center: NodeId, start: MissionTime) {
        let centers = Vec::from_iter(self.scenario.fleet.get_centers());
        self.disruptions.retain(|(_, disruption)| !matches!(disruption, Disruption::EquivocatingGateways { .. }));
        let hack_center =
            |center: &NodeId| (MissionTime::ZERO, Disruption::Endorser(*center, EndorserBehavior::Hacked));
        self.disruptions.extend(centers.iter().map(hack_center));
        self.scenario.faults.push(Fault {
            kind: FaultKind::GatewayDown { nodes: centers },
            start_s: start.to_fractional_seconds(),
            end_s: Some(FAULT_END.to_fractional_seconds()),
        });
        let split = VoteSplit {
            center,
            forge_delay_ms: choose(random, &[60_000, 600_000]),
            branch: choose(random, &[Branch::First, Branch::Second]),
            is_rival_endorsed: random.random(),
            reveal_time: random.random_ratio(1, 2).then(|| FAULT_END.add_ms(random.random_range(0..4 * HOUR_MS))),
        };
        self.disruptions.push((MissionTime(start.0 - 1), Disruption::SplitWitnessVotes(split)));
        self.options.fork.are_ranges_withheld = random.random();
    }
}
