//! What a seed draws besides the general faults. The seed's number selects it, so lower seeds keep their cases.

use super::disruption::Disruption;
use super::{FAULT_END, HOUR_MS, RandomRun, choose};
use orbital_protocol::{MissionTime, NodeId};
use orbital_scenario::generator::GeneratorOptions;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

const FAMILY_SEED_COUNT: u64 = 1_000_000;
const OLD_DISK_PERIOD_MS: u64 = 30_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SeedFamily {
    General,
    Reads,
    Cancellations,
    CenterChanges,
    Launches,
}

impl SeedFamily {
    pub fn from_seed(seed: u64) -> Self {
        match seed / FAMILY_SEED_COUNT % 8 {
            0 => Self::General,
            1 | 5 => Self::Reads,
            2 | 6 => Self::Cancellations,
            3 | 7 => Self::CenterChanges,
            _ => Self::Launches,
        }
    }
}

impl RandomRun {
    pub(super) fn draw_family(&mut self, random: &mut ChaCha8Rng, generator: &GeneratorOptions) {
        match self.family {
            SeedFamily::General => {}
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
