//! The commands of a fleet in operation: daily hazardous ones, conjunction storms and uploads of timed routine ones.

use super::mission::{Lifetimes, MissionOptions, draw_time};
use super::{DAY_MS, HOUR_MS, choose_node, draw_hazardous_kind};
use crate::{CommandKind, ScenarioCommand};
use orbital_protocol::{MissionTime, NodeId};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use std::ops::Range;

const MAX_COMMAND_COUNT: u64 = 10_000_000;
/// Submissions stop this long before the end, or after two thirds of a shorter run, so that their waits end within it.
const SETTLING_MS: u64 = 8 * HOUR_MS;
const NOTICE_MS: Range<u64> = 12 * HOUR_MS..24 * HOUR_MS;
const STORM_NOTICE_MS: u64 = 6 * HOUR_MS;
const STORM_DURATION_MS: u64 = HOUR_MS;
const MIN_CANCELLATION_DELAY_MS: u64 = 60_000;

struct Traffic<'a> {
    mission: &'a MissionOptions,
    lifetimes: &'a Lifetimes,
    random: &'a mut ChaCha8Rng,
    /// Every satellite with its Zipf weight, in random order.
    targets: Vec<(NodeId, f64)>,
    submission_period_ms: u64,
    commands: Vec<ScenarioCommand>,
}

/// Returns the commands in no order, except that those of an upload are consecutive.
pub fn generate_commands(
    duration: MissionTime,
    mission: &MissionOptions,
    lifetimes: &Lifetimes,
    random: &mut ChaCha8Rng,
) -> Result<Vec<ScenarioCommand>, String> {
    check_options(duration, mission)?;
    let mut satellites = Vec::from_iter(lifetimes.fleet.get_satellites());
    satellites.shuffle(random);
    let weights = (1..).map(|rank| f64::from(rank).powf(-mission.target_skew));
    let mut traffic = Traffic {
        mission,
        lifetimes,
        random,
        targets: satellites.iter().copied().zip(weights).collect(),
        submission_period_ms: duration.0 - SETTLING_MS.min(duration.0 / 3),
        commands: Vec::new(),
    };
    traffic.add_daily_hazardous_commands()?;
    traffic.add_storms(duration)?;
    let mut rotation = satellites.iter().copied().cycle();
    traffic.add_uploads(mission.routine_per_day, |time| {
        rotation.by_ref().take(satellites.len()).find(|satellite| lifetimes.is_in_service(*satellite, time))
    })?;
    traffic.add_uploads(mission.single_satellite_routine_per_day, |time| {
        satellites.iter().rev().copied().find(|satellite| lifetimes.is_in_service(*satellite, time))
    })?;
    Ok(traffic.commands)
}

fn check_options(duration: MissionTime, mission: &MissionOptions) -> Result<(), String> {
    if !(0.0..=1.0).contains(&mission.cancelled_share) {
        return Err(format!("--cancelled-share is {}; expected 0 to 1", mission.cancelled_share));
    }
    if !(0.0..=10.0).contains(&mission.target_skew) {
        return Err(format!("--target-skew is {}; expected 0 to 10", mission.target_skew));
    }
    let daily_counts = [mission.hazardous_per_day, mission.routine_per_day, mission.single_satellite_routine_per_day];
    let count = daily_counts.map(u64::from).iter().sum::<u64>() * duration.0.div_ceil(DAY_MS)
        + u64::from(mission.storm_count) * u64::from(mission.storm_burn_count);
    if count > MAX_COMMAND_COUNT {
        return Err(format!("the scenario has up to {count} commands; the limit is {MAX_COMMAND_COUNT}"));
    }
    Ok(())
}

impl Traffic<'_> {
    fn add_daily_hazardous_commands(&mut self) -> Result<(), String> {
        for _ in 0..u64::from(self.mission.hazardous_per_day) * self.submission_period_ms / DAY_MS {
            let submit_time = draw_time(0..self.submission_period_ms, self.random);
            let kind = draw_hazardous_kind(self.random);
            let notice_ms = (kind == CommandKind::Burn).then(|| draw_time(NOTICE_MS, self.random).0);
            self.add_hazardous_command(submit_time, kind, notice_ms)?;
        }
        Ok(())
    }

    /// Each storm starts after a quarter of its share of the run.
    fn add_storms(&mut self, duration: MissionTime) -> Result<(), String> {
        let storm_count = u64::from(self.mission.storm_count);
        for start_ms in (0..storm_count).map(|index| duration.0 * (4 * index + 1) / (4 * storm_count)) {
            for _ in 0..self.mission.storm_burn_count {
                let submit_time = draw_time(start_ms..start_ms + STORM_DURATION_MS, self.random);
                self.add_hazardous_command(submit_time, CommandKind::Burn, Some(STORM_NOTICE_MS))?;
            }
        }
        Ok(())
    }

    fn add_hazardous_command(
        &mut self,
        submit_time: MissionTime,
        kind: CommandKind,
        notice_ms: Option<u64>,
    ) -> Result<(), String> {
        let get_weight = |&(satellite, weight): &(NodeId, f64)| {
            if self.lifetimes.is_in_service(satellite, submit_time) { weight } else { 0.0 }
        };
        let target = self.targets.choose_weighted(self.random, get_weight);
        let satellite = target.map_err(|_| describe_empty_fleet(submit_time))?.0;
        let center = choose_node(self.lifetimes.fleet.get_centers(), self.random);
        let execute_time = notice_ms.map(|notice_ms| submit_time.add_ms(notice_ms));
        let cancel_time = execute_time
            .filter(|_| self.random.random_bool(self.mission.cancelled_share))
            .map(|time| draw_time(submit_time.0 + MIN_CANCELLATION_DELAY_MS..time.0, self.random));
        let command = ScenarioCommand::new(submit_time, center, satellite, kind);
        self.commands.push(ScenarioCommand { execute_time, cancel_time, ..command });
        Ok(())
    }

    /// The uploads are evenly spaced, and so are the commands of each over [`NOTICE_MS`].
    fn add_uploads(
        &mut self,
        daily_count: u32,
        mut select_target: impl FnMut(MissionTime) -> Option<NodeId>,
    ) -> Result<(), String> {
        let size = u64::from(self.mission.upload_size);
        let upload_count = (u64::from(daily_count) * self.submission_period_ms / DAY_MS).div_ceil(size);
        let spacing_ms = (NOTICE_MS.end - NOTICE_MS.start) / size;
        for index in 0..upload_count {
            let submit_time = MissionTime::from_seconds(self.submission_period_ms / 1000 * index / upload_count);
            let satellite = select_target(submit_time).ok_or_else(|| describe_empty_fleet(submit_time))?;
            let center = choose_node(self.lifetimes.fleet.get_centers(), self.random);
            let command = ScenarioCommand::new(submit_time, center, satellite, CommandKind::Routine);
            for start_ms in (0..size).map(|index| submit_time.0 + NOTICE_MS.start + index * spacing_ms) {
                let execute_time = Some(draw_time(start_ms..start_ms + spacing_ms, self.random));
                self.commands.push(ScenarioCommand { execute_time, ..command });
            }
        }
        Ok(())
    }
}

fn describe_empty_fleet(time: MissionTime) -> String {
    format!("no satellite is in service at {time}; lengthen the run, or retire fewer satellites")
}
