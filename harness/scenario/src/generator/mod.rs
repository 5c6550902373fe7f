//! Seeded generation of scenarios, so that the system is measured on more than one kind of contact plan.

mod constellation;
mod mission;
mod orbits;
mod passes;
mod traffic;

use crate::{CommandKind, FleetSize, GroundNetwork, Scenario, ScenarioCommand};
use mission::Lifetimes;
pub use mission::MissionOptions;
use orbital_config::LinkConditions;
use orbital_contact_plan::ContactPlan;
use orbital_protocol::{MissionTime, NodeId};
use passes::{HOUR_S, Pass};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The pattern of a generated plan, and of its deviations in the actual contacts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum PlanShape {
    /// Each satellite meets a random center, and a random satellite, every 1.5 to 6 hours.
    Random,
    /// Circular sun-synchronous orbits at 550 km over real station sites, with crosslinks within 1,000 km.
    PolarOrbits,
    /// A Walker constellation at 53 degrees of inclination, which polar stations never see.
    InclinedOrbits,
    /// Random ground passes; crosslinks only between fixed ring neighbors.
    Ring,
    /// The whole fleet is in contact at once every 1.5 to 6 hours, and never in between.
    FleetWindows,
    /// Random, with a third of the passes in one direction only.
    OneWay,
    /// Random, with uplinks at an eighth of the rate and downlinks at four times the rate.
    Asymmetric,
    /// Random, with passes up to 45 minutes away from the plan.
    Drift,
    /// Random, with each antenna unusable for 6 to 24 hours about every three days.
    Weather,
    /// Polar orbits at 1,200 km without crosslinks, over sites with several antennas, booked every 1.5 to 5 hours.
    Constellation,
}

#[derive(Clone, Copy, Debug)]
pub struct GeneratorOptions {
    pub shape: PlanShape,
    pub fleet: FleetSize,
    pub duration_s: f64,
    pub command_count: usize,
    pub has_wan: bool,
    pub seed: u64,
}

impl GeneratorOptions {
    /// A plan has about 20 contacts for each satellite and day.
    const MAX_SATELLITE_DAY_COUNT: f64 = 400_000.0;

    fn check_size(&self, fleet: FleetSize) -> Result<(), String> {
        let count = f64::from(fleet.satellite_count) * self.duration_s / 86_400.0;
        if count > Self::MAX_SATELLITE_DAY_COUNT {
            return Err(format!(
                "the plan covers {count} satellite-days; the limit is {}",
                Self::MAX_SATELLITE_DAY_COUNT
            ));
        }
        Ok(())
    }
}

/// The share of planned passes that do not occur, in every shape.
const MISS_PROBABILITY: f64 = 0.05;
const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;

/// Generates a scenario without faults. Commands are submitted from 7% to 60% of the duration, so that the last
/// ones have time to become final.
pub fn generate_scenario(options: &GeneratorOptions) -> Result<Scenario, String> {
    generate_mission(options, &MissionOptions::DEFAULT)
}

/// Does what [`generate_scenario`] does, and adds the traffic, faults and launches of `mission`.
pub fn generate_mission(options: &GeneratorOptions, mission: &MissionOptions) -> Result<Scenario, String> {
    let duration = MissionTime::from_fractional_seconds(options.duration_s);
    let mut lifetimes = Lifetimes::new(options.fleet, duration, mission)?;
    let fleet = lifetimes.fleet;
    options.check_size(fleet)?;
    let mut random = ChaCha8Rng::seed_from_u64(options.seed);
    let (plan, actual, planner) = if options.shape == PlanShape::Constellation {
        let (plan, setup) = constellation::generate_passes(fleet, duration, mission, &lifetimes, &mut random)?;
        let actual = plan.subtract_plan(&plan.subtract_plan(&setup.actual));
        (plan, actual, mission.planner.then_some(setup))
    } else if mission.planner {
        return Err("--planner needs the spare opportunities of --shape constellation".to_owned());
    } else {
        let planned = generate_passes(options.shape, fleet, options.duration_s, &mut random)?;
        let actual = draw_actual_passes(&planned, options, &mut random);
        let [plan, actual] = [planned, actual].map(|passes| lifetimes.select_contacts(&convert_passes(&passes)));
        (plan, actual, None)
    };
    let mut commands: Vec<_> = (0..options.command_count).map(|_| generate_command(options, &mut random)).collect();
    if mission.everyday_faults {
        lifetimes.add_everyday_faults(duration, &mut random);
    }
    commands.extend(traffic::generate_commands(duration, mission, &lifetimes, &mut random)?);
    commands.sort_by_key(|command| command.submit_time);
    Ok(Scenario {
        fleet,
        duration,
        seed: options.seed,
        finality: orbital_protocol::FinalityMode::FOR_NEW_FLEETS,
        plan,
        actual,
        commands,
        link: LinkConditions { delay_ms: 20, loss: 0.02, bit_error_rate: 1e-6 },
        ground: GroundNetwork { wan: options.has_wan, wan_delay_ms: 60 },
        planner,
        faults: lifetimes.faults,
    })
}

fn draw_actual_passes(planned: &[Pass], options: &GeneratorOptions, random: &mut ChaCha8Rng) -> Vec<Pass> {
    let mut actual = planned.to_vec();
    actual.retain(|_| !random.random_bool(MISS_PROBABILITY));
    match options.shape {
        PlanShape::Drift => passes::add_drift(&mut actual, 0.75 * HOUR_S, random),
        PlanShape::Weather => passes::remove_weather_outages(&mut actual, options.fleet, options.duration_s, random),
        _ => {}
    }
    actual
}

fn generate_passes(
    shape: PlanShape,
    fleet: FleetSize,
    duration_s: f64,
    random: &mut ChaCha8Rng,
) -> Result<Vec<Pass>, String> {
    let mut passes = match shape {
        PlanShape::PolarOrbits => orbits::compute_passes(fleet, 97.6, duration_s, random)?,
        PlanShape::InclinedOrbits => orbits::compute_passes(fleet, 53.0, duration_s, random)?,
        PlanShape::Ring => passes::generate_ring_passes(fleet, duration_s, random),
        PlanShape::FleetWindows => passes::generate_fleet_windows(fleet, duration_s, random),
        PlanShape::Random | PlanShape::OneWay | PlanShape::Asymmetric | PlanShape::Drift | PlanShape::Weather => {
            passes::generate_random_passes(fleet, duration_s, random)
        }
        PlanShape::Constellation => unreachable!("a constellation is booked from its opportunities"),
    };
    for pass in &mut passes {
        match shape {
            PlanShape::OneWay if random.random_ratio(1, 3) => pass.bytes_per_s[random.random_range(0..2)] = 0,
            PlanShape::Asymmetric if fleet.check_center(pass.nodes[1]).is_ok() => pass.bytes_per_s = [8_000, 250],
            _ => {}
        }
    }
    Ok(passes)
}

fn convert_passes(passes: &[Pass]) -> ContactPlan {
    ContactPlan::new(passes.iter().flat_map(Pass::get_contacts))
}

fn generate_command(options: &GeneratorOptions, random: &mut ChaCha8Rng) -> ScenarioCommand {
    ScenarioCommand {
        submit_time: MissionTime((options.duration_s * random.random_range(0.07..0.6)) as u64 * 1_000),
        center: choose_node(options.fleet.get_centers(), random),
        satellite: choose_node(options.fleet.get_satellites(), random),
        kind: draw_hazardous_kind(random),
        execute_time: None,
        cancel_time: None,
        expiry_time: None,
        predecessor: None,
        replaces: None,
        alternative_to: None,
        select_time: None,
        prerequisite: None,
    }
}

fn draw_hazardous_kind(random: &mut ChaCha8Rng) -> CommandKind {
    use CommandKind::{Burn, KeyRotation, SoftwareLoad};
    let weighted_kinds = [(Burn, 8), (KeyRotation, 1), (SoftwareLoad, 1)];
    weighted_kinds.choose_weighted(random, |(_, weight)| *weight).expect("the weights are positive").0
}

fn choose_node(nodes: impl Iterator<Item = NodeId>, random: &mut ChaCha8Rng) -> NodeId {
    nodes.choose(random).expect("a fleet has at least one satellite and one center")
}
