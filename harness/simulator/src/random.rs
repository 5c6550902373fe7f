//! Small random scenarios with faults on both tiers, each a function of one seed.
//!
//! The faults stay within the fault model: at most `f` satellites are Byzantine or lose their disk, and at most 2
//! validators of a center that does not fork. Any number of nodes may be off, restart or have wrong clocks. Every fault
//! but a Byzantine satellite ends early, so every command must also complete.

use crate::{Branch, ByzantineBehavior, DiskState, ForkOptions, Simulation, SimulationOptions};
use anyhow::ensure;
use orbital_contact_plan::{Contact, ContactPlan};
use orbital_protocol::*;
use orbital_scenario::generator::{GeneratorOptions, PlanShape, generate_scenario};
use orbital_scenario::{CommandStatus, Fault, FaultKind, FleetSize, Report, Scenario, VALIDATOR_COUNT};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fmt, thread};

const HOUR_MS: u64 = 3_600_000;
/// Commands and faults lie before this time.
const FAULT_END: MissionTime = MissionTime(24 * HOUR_MS);
/// The rest leaves time for several view changes.
const DURATION: MissionTime = MissionTime(120 * HOUR_MS);
/// Passes come this many times as often as in the reference pattern, and are that much shorter.
const TIME_COMPRESSION: u64 = 4;
const CHECK_INTERVAL_MS: u64 = 6 * HOUR_MS;
const COMMAND_COUNT: usize = 12;

/// A fault that a scenario file cannot express.
#[derive(Clone, Debug)]
enum Disruption {
    NodeRestart(NodeId, DiskState),
    ValidatorRestart(NodeId, Vec<ValidatorId>, DiskState),
    /// Two validators of the center get twins.
    ValidatorTwins(NodeId, Vec<ValidatorId>),
    /// An entry for the twins' side of the center.
    RivalEntry(NodeId),
    /// A committee change.
    SatelliteKeyRotation(NodeId),
}

pub struct RandomRun {
    scenario: Scenario,
    options: SimulationOptions,
    shape: PlanShape,
    parameters: Parameters,
    /// In time order.
    disruptions: Vec<(MissionTime, Disruption)>,
    /// The satellites that may be Byzantine or lose their disk.
    faulty_satellites: Vec<NodeId>,
}

impl RandomRun {
    pub fn generate(seed: u64) -> Self {
        use PlanShape::{Asymmetric, Drift, FleetWindows, OneWay, Random, Ring, Weather};
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let fleet = FleetSize {
            satellite_count: choose(random, &[4, 4, 5, 7, 7, 10]),
            center_count: choose(random, &[1, 2, 2, 3, 4]),
        };
        let shape = choose(random, &[Random, Random, Ring, FleetWindows, OneWay, Asymmetric, Drift, Weather]);
        let duration_s = DURATION.to_fractional_seconds() * TIME_COMPRESSION as f64;
        let has_wan = random.random_ratio(3, 4);
        let mut scenario = generate_scenario(&GeneratorOptions {
            shape,
            fleet,
            duration_s,
            command_count: COMMAND_COUNT,
            has_wan,
            seed,
        });
        (scenario.plan, scenario.actual, scenario.duration) =
            (compress_plan(&scenario.plan), compress_plan(&scenario.actual), DURATION);
        scenario.link.loss = choose(random, &[0.0, 0.02, 0.2]);
        scenario.link.bit_error_rate = choose(random, &[1e-6, 1e-5]);
        scenario
            .commands
            .iter_mut()
            .for_each(|command| command.submit_time = MissionTime(random.random_range(0..FAULT_END.0)));

        let parameters = Parameters {
            anchor_interval_ms: choose(random, &[HOUR_MS / 2, 2 * HOUR_MS]),
            block_window: choose(random, &[8, 256]),
            lock_rule: choose(random, &[LockRule::Reports, LockRule::Unlock]),
            has_sequencer: random.random_ratio(2, 3),
            has_wan,
            ..Parameters::default()
        };
        let genesis_parameters = parameters.clone();
        let options = SimulationOptions {
            byzantine_behavior: choose(
                random,
                &[ByzantineBehavior::Hostile, ByzantineBehavior::Twins, ByzantineBehavior::Twins],
            ),
            fork: ForkOptions { partition_ms: Some(random.random_range(1..3 * HOUR_MS)), ..ForkOptions::default() },
            validator_message_loss: choose(random, &[0.0, 0.0, 0.05]),
            validator_jitter_ms: choose(random, &[0, 5]),
            configure_fleet: Arc::new(move |spec| spec.parameters = genesis_parameters.clone()),
            ..SimulationOptions::default()
        };
        let faulty_satellites =
            fleet.get_satellites().sample(random, usize::from(fleet.satellite_count) - fleet.get_root_quorum());
        let mut run = Self { scenario, options, shape, parameters, disruptions: Vec::new(), faulty_satellites };
        run.add_root_faults(random);
        fleet.get_centers().for_each(|center| run.add_center_faults(random, center));
        run.disruptions.sort_by_key(|(time, _)| *time);
        run
    }

    /// Half of all faults start within the few milliseconds in which a center orders a command.
    fn choose_time(&self, random: &mut ChaCha8Rng) -> MissionTime {
        match random.random() {
            true => choose(random, &self.scenario.commands).submit_time.add_ms(random.random_range(0..10)),
            false => MissionTime(random.random_range(0..FAULT_END.0)),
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

    fn add_disruption(&mut self, random: &mut ChaCha8Rng, disruption: Disruption) {
        self.disruptions.push((self.choose_time(random), disruption));
    }

    fn add_root_faults(&mut self, random: &mut ChaCha8Rng) {
        let fleet = self.scenario.fleet;
        for node in self.faulty_satellites.clone() {
            let nodes = vec![node];
            match random.random_range(0..6) {
                0 | 1 => self.scenario.faults.push(Fault {
                    kind: FaultKind::SatelliteByzantine { nodes },
                    start_s: 0.0,
                    end_s: None,
                }),
                2 => self.add_fault(random, FaultKind::SatelliteByzantine { nodes }),
                3 => self.add_fault(random, FaultKind::SatelliteWipe { nodes }),
                4 => self.add_disruption(random, Disruption::NodeRestart(node, DiskState::Stale)),
                _ => {}
            }
        }
        for _ in 0..random.random_range(0..6) {
            let nodes = choose_subset(random, fleet.get_satellites());
            match random.random_range(0..8) {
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
                _ => {
                    let satellite = NodeId(random.random_range(1..=fleet.satellite_count));
                    self.add_disruption(random, Disruption::SatelliteKeyRotation(satellite));
                }
            }
        }
    }

    /// The first center never forks, so that governance has a center to go through.
    fn add_center_faults(&mut self, random: &mut ChaCha8Rng, center: NodeId) {
        let validators = (1..=VALIDATOR_COUNT).map(ValidatorId);
        let is_forking = center != NodeId::FIRST_CENTER && random.random_ratio(1, 5);
        let faulty_count = if is_forking { random.random_range(3..=7) } else { 2 };
        let faulty_validators = validators.clone().sample(random, faulty_count);
        if is_forking {
            self.add_fault(
                random,
                FaultKind::CenterFork { nodes: vec![center], validators: faulty_validators.clone() },
            );
        } else if random.random_ratio(1, 4) {
            self.add_disruption(random, Disruption::ValidatorTwins(center, faulty_validators.clone()));
            (0..6).for_each(|_| self.add_disruption(random, Disruption::RivalEntry(center)));
        }
        for _ in 0..random.random_range(0..5) {
            let (nodes, validators) = (vec![center], choose_subset(random, validators.clone()));
            let disk_state = choose(random, &[DiskState::Intact, DiskState::Empty, DiskState::Stale]);
            match random.random_range(0..7) {
                0 => self.add_fault(random, FaultKind::CenterDown { nodes }),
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

    /// Runs the scenario and returns its report, whatever that shows.
    pub fn simulate_run(&self) -> anyhow::Result<Report> {
        let mut simulation = Simulation::new(&self.scenario, &self.options);
        for (time, disruption) in &self.disruptions {
            simulation.run_until(*time)?;
            match disruption {
                &Disruption::NodeRestart(node, disk_state) => simulation.restart_node(node, disk_state),
                Disruption::ValidatorRestart(center, numbers, disk_state) => {
                    simulation.restart_validators(*center, numbers, *disk_state)?
                }
                Disruption::ValidatorTwins(center, numbers) => simulation.add_validator_twins(*center, numbers)?,
                &Disruption::RivalEntry(center) => {
                    simulation.submit_entry(
                        center,
                        Branch::Second,
                        Entry::OperatorAction { bytes: codec::encode(time) },
                    )?;
                }
                &Disruption::SatelliteKeyRotation(id) => {
                    let signer = orbital_fixtures::create_stand_in_signer(
                        codec::hash_value("orbital/1/rotated-key", &(id, time)).0,
                    );
                    let action = GovernanceAction::SetSatellite { id, keys: signer.get_node_keys() };
                    simulation.install_key(id, signer);
                    simulation.submit_governance(NodeId::FIRST_CENTER, vec![action])?;
                }
            }
        }
        // Most runs are complete long before the end.
        let fault_end = self.scenario.get_fault_times().last().copied().unwrap_or_default().max(FAULT_END);
        simulation.run_until(fault_end)?;
        loop {
            simulation.run_until(simulation.get_time().add_ms(CHECK_INTERVAL_MS))?;
            let report = simulation.create_report();
            let is_complete = self.check_report(&report).is_ok() && simulation.is_governance_final();
            if is_complete || !report.violations.is_empty() {
                return Ok(report);
            } else if simulation.get_time() == DURATION {
                ensure!(self.check_report(&report).is_err(), "a governance operation never became final");
                return Ok(report);
            }
        }
    }

    /// Fails if `report` has a violation, or a command or sample that had to complete and did not.
    pub fn check_report(&self, report: &Report) -> anyhow::Result<()> {
        if let Some(violation) = report.violations.first() {
            anyhow::bail!("{violation}");
        }
        for (command, result) in self.scenario.commands.iter().zip(&report.commands) {
            let (index, status) = (result.index, result.status);
            if !self.scenario.does_center_fork(command.center) {
                ensure!(result.root_final_s.is_some(), "command {index} is {status:?} and never became root-final");
                let must_execute = !self.faulty_satellites.contains(&command.satellite);
                ensure!(
                    status == CommandStatus::Executed || !must_execute,
                    "command {index} is {status:?}, expected Executed"
                );
                ensure!(
                    result.outcome_logged_s.is_some() || !must_execute,
                    "the execution of command {index} is not logged"
                );
            }
        }
        let never_final_count = report.telemetry_never_final_count;
        ensure!(never_final_count == 0, "{never_final_count} telemetry samples never became root-final");
        Ok(())
    }

    /// Generates, runs and checks every seed on `job_count` threads, and returns the number of failures.
    pub fn check_seeds(
        seeds: Range<u64>,
        job_count: NonZeroUsize,
        report_failure: impl Fn(u64, anyhow::Error) + Sync,
    ) -> u64 {
        let (next_seed, failure_count) = (AtomicU64::new(seeds.start), AtomicU64::new(0));
        let check_seed = |seed| {
            let run = Self::generate(seed);
            if let Err(error) = run.simulate_run().and_then(|report| run.check_report(&report)) {
                failure_count.fetch_add(1, Ordering::Relaxed);
                report_failure(seed, error);
            }
        };
        let run_job = || {
            while let Some(seed) = Some(next_seed.fetch_add(1, Ordering::Relaxed)).filter(|seed| seeds.contains(seed)) {
                // A panic message names its thread, and so the seed.
                let builder = thread::Builder::new().name(format!("seed {seed}"));
                thread::scope(|scope| drop(builder.spawn_scoped(scope, || check_seed(seed)).expect("a thread starts")));
            }
        };
        thread::scope(|scope| (0..job_count.get()).for_each(|_| drop(scope.spawn(run_job))));
        failure_count.into_inner()
    }
}

impl fmt::Display for RandomRun {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { scenario, options, .. } = self;
        writeln!(formatter, "{:?}, {:?} passes, {:?}", scenario.fleet, self.shape, scenario.link)?;
        writeln!(formatter, "{:?}", self.parameters)?;
        writeln!(formatter, "Byzantine nodes: {:?}, {:?}", options.byzantine_behavior, options.fork)?;
        let (loss, jitter_ms) = (options.validator_message_loss, options.validator_jitter_ms);
        writeln!(formatter, "validator_message_loss {loss}, validator_jitter_ms {jitter_ms}")?;
        scenario
            .commands
            .iter()
            .enumerate()
            .try_for_each(|(index, command)| writeln!(formatter, "{index}: {command:?}"))?;
        scenario.faults.iter().try_for_each(|fault| writeln!(formatter, "{fault:?}"))?;
        self.disruptions.iter().try_for_each(|(time, disruption)| writeln!(formatter, "{time}: {disruption:?}"))
    }
}

fn choose<T: Clone>(random: &mut ChaCha8Rng, choices: &[T]) -> T {
    choices.choose(random).expect("choices is not empty").clone()
}

/// Returns at least one item. Every size is equally likely.
fn choose_subset<T>(random: &mut ChaCha8Rng, items: impl Iterator<Item = T> + Clone) -> Vec<T> {
    let size = random.random_range(1..=items.clone().count());
    items.sample(random, size)
}

fn compress_plan(plan: &ContactPlan) -> ContactPlan {
    let compress_time = |time: MissionTime| MissionTime(time.0 / TIME_COMPRESSION);
    let contacts = plan.get_contacts().iter();
    ContactPlan::new(contacts.map(|contact| Contact {
        start: compress_time(contact.start),
        end: compress_time(contact.end),
        ..*contact
    }))
}
