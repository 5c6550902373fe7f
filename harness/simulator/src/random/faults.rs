//! Draws the commands, faults and governance operations of a random run.

use super::disruption::{Disruption, Operation, UNRELATED_OPERATOR_NAME};
use super::{FAULT_END, HOUR_MS, RandomRun, choose, choose_parameters};
use crate::DiskState;
use orbital_contact_plan::ContactPlan;
use orbital_protocol::*;
use orbital_scenario::{CenterStrategy, CommandKind, Fault, FaultKind, ScenarioCommand, VALIDATOR_COUNT};
use rand::RngExt;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;

const DAY_S: i32 = 86_400;

impl RandomRun {
    /// Gives each command a time. A quarter each are routine, timed and cancelled.
    pub(super) fn draw_commands(&mut self, random: &mut ChaCha8Rng) {
        for command in &mut self.scenario.commands {
            let submit_time = MissionTime(random.random_range(0..FAULT_END.0));
            let mut draw_later_time = |max_delays_ms: &[u64]| {
                let max_delay_ms = choose(random, max_delays_ms);
                random.random_ratio(1, 4).then_some(submit_time.add_ms(random.random_range(0..max_delay_ms)))
            };
            command.submit_time = submit_time;
            command.execute_time = draw_later_time(&[4 * HOUR_MS, 12 * HOUR_MS]);
            command.cancel_time = draw_later_time(&[1_000, HOUR_MS, 8 * HOUR_MS]);
            if random.random_ratio(1, 4) {
                command.kind = CommandKind::Routine;
            }
        }
        if random.random() {
            self.draw_successor(random);
        }
    }

    /// Makes the second command follow the first. In one such run in 8 it does so days after the first has expired, and
    /// the third arrives in between, before or after the second is issued.
    fn draw_successor(&mut self, random: &mut ChaCha8Rng) {
        let [first, second, third, ..] = &mut self.scenario.commands[..] else { return };
        second.predecessor = Some(0);
        second.satellite = first.satellite;
        second.center = first.center;
        second.submit_time = first.submit_time;
        second.execute_time = first.execute_time.map(|time| time.add_ms(random.random_range(0..12 * HOUR_MS)));
        second.cancel_time = None;
        if random.random_ratio(1, 8) {
            let expiry_time = first.submit_time.add_ms(13 * HOUR_MS);
            first.expiry_time = Some(expiry_time);
            *third = ScenarioCommand::new(
                expiry_time.add_ms(49 * HOUR_MS),
                third.center,
                first.satellite,
                CommandKind::Routine,
            );
            second.execute_time = Some(third.submit_time.add_ms(6 * HOUR_MS));
            if first.submit_time.0.is_multiple_of(2) {
                second.submit_time = third.submit_time.add_ms(2 * HOUR_MS);
            }
        }
    }

    /// In every second run, an operator without authority signs the cancellations of half of the hazardous commands. It
    /// does so before their owner, if that cancels them at all.
    pub(super) fn add_cancellation_copies(&mut self, random: &mut ChaCha8Rng) {
        if random.random() {
            return;
        }
        self.options.add_fleet_change(|spec| {
            spec.add_principal(UNRELATED_OPERATOR_NAME.into(), vec![Role::Operator]);
        });
        let centers = Vec::from_iter(self.scenario.fleet.get_centers());
        for (index, command) in self.scenario.commands.iter().enumerate() {
            if command.kind != CommandKind::Routine && random.random() {
                let end = command.cancel_time.unwrap_or(command.submit_time.add_ms(4 * HOUR_MS));
                let time = MissionTime(random.random_range(command.submit_time.0..=end.0));
                self.disruptions.push((time, Disruption::CancellationCopy { center: choose(random, &centers), index }));
            }
        }
    }

    /// Half of all faults start within the few milliseconds in which a center orders a command.
    pub(super) fn choose_time(&self, random: &mut ChaCha8Rng) -> MissionTime {
        match random.random() {
            true => choose(random, &self.scenario.commands).submit_time.add_ms(random.random_range(0..10)),
            false => MissionTime(random.random_range(0..self.fault_end.0)),
        }
    }

    fn add_fault(&mut self, random: &mut ChaCha8Rng, kind: FaultKind) {
        let start = self.choose_time(random);
        let longest_ms = choose(random, &[100, HOUR_MS, 12 * HOUR_MS]);
        let end = start.add_ms(random.random_range(1..=longest_ms));
        self.scenario.faults.push(Fault {
            kind,
            start_s: start.to_fractional_seconds(),
            end_s: Some(end.to_fractional_seconds()),
        });
    }

    pub(super) fn add_disruption(&mut self, random: &mut ChaCha8Rng, disruption: Disruption) {
        self.disruptions.push((self.choose_time(random), disruption));
    }

    /// Makes up to `f` satellites faulty, or in one run in 10 wipes more than `f` at once.
    pub(super) fn add_satellite_faults(&mut self, random: &mut ChaCha8Rng) {
        let fleet = self.scenario.fleet;
        let faulty_count = usize::from(fleet.satellite_count) - fleet.get_root_quorum();
        if random.random_ratio(1, 10) {
            let wiped_count = random.random_range(faulty_count + 1..=fleet.satellite_count.into());
            let nodes = fleet.get_satellites().sample(random, wiped_count);
            return self.add_fault(random, FaultKind::SatelliteWipe { nodes });
        }
        for (index, node) in fleet.get_satellites().sample(random, faulty_count).into_iter().enumerate() {
            // A committee with one member fewer tolerates the other faulty satellites.
            if index == 0 && random.random_ratio(1, 8) {
                self.add_disruption(
                    random,
                    Disruption::Governance(NodeId::FIRST_CENTER, Operation::RetireSatellite(node)),
                );
            }
            let nodes = vec![node];
            match random.random_range(0..8) {
                0 | 1 => self.scenario.faults.push(Fault {
                    kind: FaultKind::SatelliteByzantine { nodes },
                    start_s: 0.0,
                    end_s: None,
                }),
                2 => self.add_fault(random, FaultKind::SatelliteByzantine { nodes }),
                3 => self.add_fault(random, FaultKind::SatelliteWipe { nodes }),
                4 => self.add_disruption(random, Disruption::NodeRestart(node, DiskState::Stale)),
                5 | 6 => self.add_fault(random, FaultKind::SatelliteRollback { nodes }),
                _ => {}
            }
        }
    }

    /// Restarts `satellite` with its transmitter off for up to 12 hours.
    fn add_silent_restart(&mut self, random: &mut ChaCha8Rng, satellite: NodeId) {
        let start = self.choose_time(random);
        let end = start.add_ms(random.random_range(0..12 * HOUR_MS));
        let contacts = self.scenario.actual.get_contacts().iter().copied();
        self.scenario.actual = ContactPlan::new(
            contacts.filter(|contact| contact.sender != satellite || contact.end <= start || contact.start >= end),
        );
        self.disruptions.push((start, Disruption::NodeRestart(satellite, DiskState::Intact)));
    }

    pub(super) fn add_root_faults(&mut self, random: &mut ChaCha8Rng) {
        let fleet = self.scenario.fleet;
        for _ in 0..random.random_range(0..6) {
            let nodes = choose_subset(random, fleet.get_satellites());
            match random.random_range(0..11) {
                0..=2 => self.add_fault(random, FaultKind::SatelliteDown { nodes }),
                3 => self.add_fault(random, FaultKind::SatelliteBitFlip { nodes, count: 5 }),
                4 => {
                    let nodes = choose_subset(random, fleet.get_satellites().chain(fleet.get_centers()));
                    let offset_s = random.random_range(-7_200..7_200).into();
                    self.add_fault(random, FaultKind::ClockSkew { nodes, offset_s });
                }
                5 => {
                    let time = self.choose_time(random);
                    self.disruptions
                        .extend(nodes.into_iter().map(|node| (time, Disruption::NodeRestart(node, DiskState::Intact))));
                }
                6 => {
                    let side = choose_subset(random, fleet.get_centers());
                    let sides = vec![fleet.get_centers().filter(|center| !side.contains(center)).collect(), side];
                    self.add_fault(random, FaultKind::WanPartition { sides });
                }
                7 | 8 => {
                    let nodes = if random.random() { nodes } else { fleet.get_centers().sample(random, 1) };
                    let max_offset_s = choose(random, &[3 * DAY_S, 365 * DAY_S]);
                    let offset_s = random.random_range(-max_offset_s..=max_offset_s).into();
                    self.add_fault(random, FaultKind::ClockSkew { nodes, offset_s });
                }
                9 => {
                    let satellite = choose(random, &nodes);
                    self.add_silent_restart(random, satellite);
                }
                _ => {
                    let operation = Operation::RotateKey(choose(random, &nodes));
                    self.add_disruption(random, Disruption::Governance(NodeId::FIRST_CENTER, operation));
                }
            }
        }
    }

    /// The first center never forks, so that governance has a center to go through.
    pub(super) fn add_center_faults(&mut self, random: &mut ChaCha8Rng, center: NodeId, favors_forks: bool) {
        let validators = (1..=VALIDATOR_COUNT).map(ValidatorId);
        let is_forking = center != NodeId::FIRST_CENTER && random.random_ratio(1 + u32::from(favors_forks), 4);
        let faulty_count = if is_forking { random.random_range(3..=7) } else { 2 };
        let faulty_validators = validators.clone().sample(random, faulty_count);
        let has_byzantine_center =
            self.scenario.faults.iter().any(|fault| matches!(fault.kind, FaultKind::CenterByzantine { .. }));
        if is_forking && !has_byzantine_center && random.random() {
            let strategy = choose(
                random,
                &[CenterStrategy::Flood, CenterStrategy::Delay, CenterStrategy::Hide, CenterStrategy::HideFork],
            );
            self.add_fault(random, FaultKind::CenterByzantine { nodes: vec![center], strategy });
        } else if is_forking {
            self.add_fault(
                random,
                FaultKind::CenterFork { nodes: vec![center], validators: faulty_validators.clone() },
            );
        } else if random.random_ratio(1, 4) {
            self.add_disruption(random, Disruption::ValidatorTwins(center, faulty_validators.clone()));
            (0..6).for_each(|_| self.add_disruption(random, Disruption::RivalEntry(center)));
        }
        for _ in 0..random.random_range(0..5) {
            let nodes = vec![center];
            let validators = choose_subset(random, validators.clone());
            let disk_state = choose(random, &[DiskState::Intact, DiskState::Empty, DiskState::Stale]);
            match random.random_range(0..8) {
                0 => self.add_fault(random, FaultKind::CenterDown { nodes }),
                7 => self.add_fault(random, FaultKind::GatewayDown { nodes }),
                1 => self.add_fault(random, FaultKind::ValidatorDown { nodes, validators }),
                2 => self.add_fault(random, FaultKind::StationByzantine { nodes }),
                3 => self.add_disruption(random, Disruption::NodeRestart(center, disk_state)),
                4 | 5 if !is_forking => {
                    self.add_disruption(
                        random,
                        Disruption::ValidatorRestart(center, faulty_validators.clone(), disk_state),
                    );
                }
                _ => self.add_disruption(random, Disruption::ValidatorRestart(center, validators, DiskState::Intact)),
            }
        }
    }

    pub(super) fn add_validator_isolation(&mut self, random: &mut ChaCha8Rng, center: NodeId) {
        for _ in 0..random.random_range(0..3) {
            let number = ValidatorId(random.random_range(1..=VALIDATOR_COUNT));
            let duration_ms = random.random_range(1..3 * HOUR_MS);
            self.add_disruption(random, Disruption::ValidatorIsolation { center, number, duration_ms });
        }
    }

    /// Lets three of four added centers run. Such a center has no station, so it needs a WAN.
    pub(super) fn start_added_center(&mut self, random: &mut ChaCha8Rng) {
        let is_added =
            self.disruptions.iter().any(|(_, step)| matches!(step, Disruption::Governance(_, Operation::AddCenter)));
        if is_added && self.parameters.has_wan && random.random_ratio(3, 4) {
            self.scenario.fleet.center_count += 1;
            self.options.exclude_last_center();
        }
    }

    /// Adds each fleet-wide operation to one run in 8, through any center that does not fork.
    pub(super) fn add_operations(&mut self, random: &mut ChaCha8Rng) {
        let mut centers: Vec<_> = self.scenario.fleet.get_centers().collect();
        let gateway = choose(random, &centers);
        centers.retain(|&center| !self.scenario.does_center_fork(center));
        let parameters =
            Parameters { lock_rule: self.parameters.lock_rule, ..choose_parameters(random, self.parameters.has_wan) };
        for operation in [
            Operation::RotateKey(gateway),
            Operation::ReplaceValidators(choose(random, &centers)),
            Operation::AddCenter,
            Operation::AddPrincipal,
            Operation::RevokeAuditor,
            Operation::ExtendHazardTable,
            Operation::CorrectContactPlan,
            Operation::ReplaceGovernanceKey,
            Operation::SetParameters(parameters),
        ] {
            if random.random_ratio(1, 8) {
                let center = choose(random, &centers);
                self.add_disruption(random, Disruption::Governance(center, operation));
            }
        }
    }
}

/// Returns at least one item. Every size is equally likely.
fn choose_subset<T>(random: &mut ChaCha8Rng, items: impl Iterator<Item = T> + Clone) -> Vec<T> {
    let size = random.random_range(1..=items.clone().count());
    items.sample(random, size)
}
