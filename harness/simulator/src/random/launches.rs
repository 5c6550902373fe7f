//! Draws launches and retirements of satellites, with silent and dead ones among them.

use super::disruption::{Disruption, Operation};
use super::{FAULT_END, HOUR_MS, RandomRun, choose, compress_plan};
use crate::{DiskState, Simulation};
use anyhow::ensure;
use orbital_protocol::*;
use orbital_scenario::generator::{GeneratorOptions, generate_scenario};
use orbital_scenario::{Fault, FaultKind};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

impl RandomRun {
    /// Adds up to twice as many satellites as genesis has, in one or two launches. `generator` has made the plan.
    pub(super) fn draw_launches(&mut self, random: &mut ChaCha8Rng, generator: &GeneratorOptions) {
        let initial_fleet = self.scenario.fleet;
        let launched_count = random.random_range(1..=(2 * initial_fleet.satellite_count).min(12));
        self.scenario.fleet.satellite_count += launched_count;
        let grown = generate_scenario(&GeneratorOptions { fleet: self.scenario.fleet, ..*generator });
        let grown = grown.expect("the fleet is small");
        self.scenario.plan = compress_plan(&grown.plan);
        self.scenario.actual = compress_plan(&grown.actual);
        let launched = Vec::from_iter(self.scenario.fleet.get_satellites().skip(initial_fleet.satellite_count.into()));
        let (first, second) = launched.split_at(random.random_range(0..launched.len()));
        for nodes in [first, second].into_iter().filter(|nodes| !nodes.is_empty()) {
            let time = MissionTime(random.random_range(0..FAULT_END.0 / 2));
            self.add_lasting_fault(FaultKind::SatelliteLaunch { nodes: nodes.to_vec() }, time);
            self.draw_launched_satellites(random, nodes, time);
        }
        if random.random_ratio(1, 3) {
            self.draw_retirement(random, initial_fleet.satellite_count);
        }
    }

    /// Makes each of `nodes` silent, late, wiped or a command's target. Half of the launches retire their silent ones.
    fn draw_launched_satellites(&mut self, random: &mut ChaCha8Rng, nodes: &[NodeId], launch_time: MissionTime) {
        let silent_percent = choose(random, &[0, 30, 30, 70, 100]);
        let mut silent = Vec::new();
        for &satellite in nodes {
            let kind = FaultKind::SatelliteDown { nodes: vec![satellite] };
            if random.random_ratio(silent_percent, 100) {
                silent.push(satellite);
                self.add_lasting_fault(kind, launch_time);
                continue;
            }
            match random.random_range(0..8) {
                0 => {
                    let end = launch_time.add_ms(random.random_range(1..24 * HOUR_MS));
                    let start_s = launch_time.to_fractional_seconds();
                    self.scenario.faults.push(Fault { kind, start_s, end_s: Some(end.to_fractional_seconds()) });
                }
                1 => self.disruptions.push((launch_time, Disruption::NodeRestart(satellite, DiskState::Empty))),
                _ => self.retarget_command(random, satellite, launch_time),
            }
        }
        if !silent.is_empty() && random.random() {
            let time = launch_time.add_ms(random.random_range(1..FAULT_END.0 / 2));
            self.add_lasting_fault(FaultKind::SatelliteRetirement { nodes: silent }, time);
        }
    }

    /// The first three commands can depend on each other, and a copied cancellation depends on its command's time.
    fn retarget_command(&mut self, random: &mut ChaCha8Rng, satellite: NodeId, launch_time: MissionTime) {
        let index = random.random_range(3..self.scenario.commands.len());
        let has_copy = self.disruptions.iter().any(
            |(_, disruption)| matches!(disruption, Disruption::CancellationCopy { index: other, .. } if *other == index),
        );
        let command = &mut self.scenario.commands[index];
        if !has_copy && command.submit_time > launch_time {
            command.satellite = satellite;
        }
    }

    /// Retires a voter of genesis, which may be dead. It takes the place of the faulty satellites, and of their operations.
    fn draw_retirement(&mut self, random: &mut ChaCha8Rng, initial_count: u16) {
        use FaultKind::{SatelliteByzantine, SatelliteRollback, SatelliteWipe};
        self.scenario.faults.retain(|fault| {
            !matches!(fault.kind, SatelliteByzantine { .. } | SatelliteWipe { .. } | SatelliteRollback { .. })
        });
        self.disruptions.retain(|(_, disruption)| match disruption {
            Disruption::NodeRestart(node, DiskState::Stale)
            | Disruption::Governance(_, Operation::RetireSatellite(node) | Operation::RotateKey(node)) => {
                node.is_center()
            }
            _ => true,
        });
        let satellite = NodeId(random.random_range(1..=initial_count));
        let time = MissionTime(random.random_range(0..FAULT_END.0));
        self.add_lasting_fault(FaultKind::SatelliteRetirement { nodes: vec![satellite] }, time);
        if random.random() && self.scenario.commands.iter().all(|command| command.satellite != satellite) {
            let death_time = MissionTime(random.random_range(0..=time.0));
            self.add_lasting_fault(FaultKind::SatelliteDown { nodes: vec![satellite] }, death_time);
        }
    }

    fn add_lasting_fault(&mut self, kind: FaultKind, start: MissionTime) {
        self.scenario.faults.push(Fault { kind, start_s: start.to_fractional_seconds(), end_s: None });
    }

    /// Fails if a satellite that is honest and has power still waits for the admission of a key.
    pub(super) fn check_admissions(&self, simulation: &Simulation) -> anyhow::Result<()> {
        let conditions = self.scenario.compute_conditions(simulation.get_time());
        for Satellite { id, .. } in
            &simulation.get_client_head(NodeId::FIRST_CENTER).state.registry.committee.candidates
        {
            ensure!(
                !conditions.is_node_online(*id) || !self.scenario.is_node_honest(*id),
                "the key of satellite {id} was never admitted"
            );
        }
        Ok(())
    }
}
