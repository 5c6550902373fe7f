//! Draws replacements, alternatives and selections, and faults of their target around their times.

use super::{FAULT_END, HOUR_MS, RandomRun, choose};
use orbital_protocol::MissionTime;
use orbital_scenario::{CommandKind, FaultKind, ScenarioCommand};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

const GROUP_COUNT: usize = 3;

impl RandomRun {
    /// Each group is for the target of a fault if there is one, and is decided near that fault's start. Its members come
    /// from any center, so a fork can orphan some of them.
    pub(super) fn add_groups(&mut self, random: &mut ChaCha8Rng) {
        let mut targets = Vec::new();
        for fault in &self.scenario.faults {
            if let FaultKind::SatelliteRollback { nodes }
            | FaultKind::SatelliteWipe { nodes }
            | FaultKind::SatelliteDown { nodes } = &fault.kind
            {
                targets.extend(nodes.first().map(|satellite| (*satellite, fault.get_start())));
            }
        }
        let commands = self.scenario.commands.clone();
        targets.push((choose(random, &commands).satellite, MissionTime(random.random_range(0..FAULT_END.0))));
        for _ in 0..GROUP_COUNT {
            let (satellite, fault_time) = choose(random, &targets);
            let mut submit_time = MissionTime(fault_time.0.saturating_sub(random.random_range(0..12 * HOUR_MS)));
            let due_time = submit_time.add_ms(random.random_range(2 * HOUR_MS..12 * HOUR_MS));
            let first_index = self.scenario.commands.len();
            for index in first_index..first_index + random.random_range(2..=4) {
                let center = choose(random, &commands).center;
                let mut command = ScenarioCommand::new(submit_time, center, satellite, CommandKind::Burn);
                let execute_time = due_time.max(submit_time).add_ms(random.random_range(0..4 * HOUR_MS));
                command.execute_time = (index > first_index || random.random_ratio(3, 4)).then_some(execute_time);
                let mut draw_later_time = |numerator| {
                    let delay_ms = random.random_range(0..execute_time.get_ms_since(submit_time) + HOUR_MS);
                    random.random_ratio(numerator, 8).then_some(submit_time.add_ms(delay_ms))
                };
                (command.cancel_time, command.select_time) = (draw_later_time(1), draw_later_time(5));
                if index > first_index && random.random() {
                    command.alternative_to = Some(first_index);
                } else {
                    command.replaces = (index > first_index).then(|| random.random_range(first_index..index));
                    command.select_time = None;
                }
                self.scenario.commands.push(command);
                submit_time = submit_time.add_ms(random.random_range(1..3 * HOUR_MS));
            }
        }
    }
}
