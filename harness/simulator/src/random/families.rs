//! What a seed draws besides the general faults. The seed's number selects it, so lower seeds keep their cases.

use super::disruption::Disruption;
use super::{FAULT_END, HOUR_MS, RandomRun, choose};
use orbital_protocol::{MissionTime, NodeId};
use orbital_scenario::generator::GeneratorOptions;
use orbital_scenario::{CommandKind, ScenarioCommand};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

const FAMILY_SEED_COUNT: u64 = 1_000_000;
const FIRST_FORK_SEED: u64 = 100 * FAMILY_SEED_COUNT;
const OLD_DISK_PERIOD_MS: u64 = 30_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SeedFamily {
    General,
    Reads,
    Cancellations,
    CenterChanges,
    Launches,
    Forks,
}

impl SeedFamily {
    pub fn from_seed(seed: u64) -> Self {
        match seed / FAMILY_SEED_COUNT % 8 {
            _ if seed >= FIRST_FORK_SEED => Self::Forks,
            0 => Self::General,
            1 | 5 => Self::Reads,
            2 | 6 => Self::Cancellations,
            3 | 7 => Self::CenterChanges,
            _ => Self::Launches,
        }
    }
}

/// Below [`FIRST_FORK_SEED`] the eight families repeat, and every second repetition also has uploads.
pub(super) fn has_uploads(seed: u64) -> bool {
    seed / FAMILY_SEED_COUNT / 8 % 2 == 1
}

/// From their third repetition on, the families also have exclusion groups.
pub(super) fn has_groups(seed: u64) -> bool {
    seed / FAMILY_SEED_COUNT / 8 >= 2
}

/// From the second million of the fork seeds on, every third one has all centers hacked, and splits the witness votes.
pub(super) fn has_split_votes(seed: u64) -> bool {
    seed >= FIRST_FORK_SEED + FAMILY_SEED_COUNT && seed.is_multiple_of(3)
}

/// From the fourth repetition on.
pub(super) fn has_limited_principals(seed: u64) -> bool {
    seed / FAMILY_SEED_COUNT / 8 >= 3
}

impl RandomRun {
    /// Adds two uploads for the targets of other commands. A member follows the one before it in every second upload, and a
    /// quarter of the members are cancelled.
    pub(super) fn add_uploads(&mut self, random: &mut ChaCha8Rng) {
        for _ in 0..2 {
            let ScenarioCommand { center, satellite, .. } = choose(random, &self.scenario.commands);
            let submit_time = MissionTime(random.random_range(0..FAULT_END.0));
            let is_chained: bool = random.random();
            let mut execute_time = submit_time.add_ms(random.random_range(0..4 * HOUR_MS));
            for index in 0..random.random_range(2..=6) {
                execute_time = execute_time.add_ms(random.random_range(0..2 * HOUR_MS));
                let cancel_delay_ms = random.random_ratio(1, 4).then(|| random.random_range(0..8 * HOUR_MS));
                self.scenario.commands.push(ScenarioCommand {
                    execute_time: Some(execute_time),
                    cancel_time: cancel_delay_ms.map(|delay_ms| submit_time.add_ms(delay_ms)),
                    predecessor: (is_chained && index > 0).then(|| self.scenario.commands.len() - 1),
                    ..ScenarioCommand::new(submit_time, center, satellite, CommandKind::Routine)
                });
            }
        }
    }

    pub(super) fn draw_family(&mut self, random: &mut ChaCha8Rng, generator: &GeneratorOptions) {
        match self.family {
            SeedFamily::General | SeedFamily::Forks => {}
            SeedFamily::Launches => self.draw_launches(random, generator),
            SeedFamily::Reads => {
                self.add_read_audits(random);
                self.add_reads_of_old_disks(random);
            }
            SeedFamily::Cancellations => self.draw_cancellation_faults(random),
            SeedFamily::CenterChanges => {
                self.draw_center_changes(random);
                self.add_read_audits(random);
            }
        }
    }

    /// After the other faults, the first center runs from old disks for a short time, and only its mirrors have its entries.
    fn add_reads_of_old_disks(&mut self, random: &mut ChaCha8Rng) {
        let center = NodeId::FIRST_CENTER;
        let mut times = self.scenario.get_fault_times();
        times.extend(self.disruptions.iter().map(|(time, _)| *time));
        let has_twins =
            self.disruptions.iter().any(|(_, step)| matches!(step, Disruption::ValidatorTwins(id, _) if *id == center));
        let has_mirrors = self.options.has_mirrors && self.parameters.has_wan && self.scenario.fleet.center_count > 1;
        if !has_mirrors || has_twins {
            return;
        }
        let start = times.into_iter().fold(FAULT_END, MissionTime::max).add_ms(random.random_range(1..HOUR_MS));
        let reader = choose(random, &Vec::from_iter(self.scenario.fleet.get_centers()));
        self.disruptions.extend([
            (start, Disruption::ValidatorDiskSwap(center)),
            (start.add_ms(random.random_range(0..OLD_DISK_PERIOD_MS / 2)), Disruption::ReadAudit(reader)),
            (start.add_ms(OLD_DISK_PERIOD_MS), Disruption::ValidatorDiskSwap(center)),
        ]);
    }

    /// Adds an audit after each disruption, and after the start and the end of each fault.
    fn add_read_audits(&mut self, random: &mut ChaCha8Rng) {
        let centers = Vec::from_iter(self.scenario.fleet.get_centers());
        let mut times = self.scenario.get_fault_times();
        times.extend(self.disruptions.iter().map(|(time, _)| *time));
        for time in times {
            let max_delay_ms = choose(random, &[2, 5_000, 4 * HOUR_MS]);
            let audit_time = time.add_ms(random.random_range(0..max_delay_ms));
            self.disruptions.push((audit_time, Disruption::ReadAudit(choose(random, &centers))));
        }
    }
}
