//! Draws rounds of two concurrent changes of centers and their disks, with cancellations in flight.

use super::disruption::{Disruption, Operation};
use super::{HOUR_MS, RandomRun, choose};
use crate::{DiskState, Simulation};
use orbital_protocol::*;
use orbital_scenario::{Fault, FaultKind, VALIDATOR_COUNT};
use rand::RngExt;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use std::ops::Range;

pub(super) const CENTER_COUNT: u16 = 4;
/// Commands and samples end here, so that they are anchored before a center is destroyed.
const SUBMISSION_END: MissionTime = MissionTime(4 * HOUR_MS);
const ROUND_TIMES: [MissionTime; 2] = [MissionTime(16 * HOUR_MS), MissionTime(44 * HOUR_MS)];
/// Retired and replaced validators are removed, and a destroyed center is rebuilt, this long after the operation.
const TRANSITION_MS: u64 = 20 * HOUR_MS;
const LAST_AUDIT_TIME: MissionTime = MissionTime(ROUND_TIMES[1].0 + TRANSITION_MS + 4 * HOUR_MS);
const REDRAFT_INTERVAL_MS: u64 = 4 * HOUR_MS;
const DISK_INTERVAL_MS: u64 = HOUR_MS / 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CenterChange {
    ReplaceDisks,
    ReplaceValidators,
    DestroyAndRebuild,
    DestroyAndRetire,
    Retire,
}

impl RandomRun {
    /// Removes all faults but Byzantine satellites, and moves the commands before [`SUBMISSION_END`].
    pub(super) fn remove_general_faults(&mut self) {
        self.scenario.faults.retain(|fault| matches!(fault.kind, FaultKind::SatelliteByzantine { .. }));
        self.disruptions.clear();
        for command in &mut self.scenario.commands {
            let submit_time = MissionTime(command.submit_time.0 % SUBMISSION_END.0);
            command.cancel_time =
                command.cancel_time.map(|time| submit_time.add_ms(time.get_ms_since(command.submit_time)));
            command.submit_time = submit_time;
        }
    }

    /// The first center stays, so that governance has one to go through.
    pub(super) fn draw_center_changes(&mut self, random: &mut ChaCha8Rng) {
        use CenterChange::*;
        self.remove_general_faults();
        self.options.has_mirrors = true;
        let mut centers = Vec::from_iter(self.scenario.fleet.get_centers());
        for round_time in ROUND_TIMES {
            centers.shuffle(random);
            let mut retirements = Vec::new();
            for center in [centers[0], centers[1]] {
                let changes: &[_] = match center {
                    NodeId::FIRST_CENTER => &[ReplaceDisks, ReplaceValidators],
                    _ if centers.len() == 2 => &[ReplaceDisks, ReplaceValidators, DestroyAndRebuild],
                    _ => &[ReplaceDisks, ReplaceValidators, DestroyAndRebuild, DestroyAndRetire, Retire, Retire],
                };
                let change = choose(random, changes);
                if round_time == ROUND_TIMES[0] {
                    self.add_delayed_cancellations(random, center, MissionTime(round_time.0 - 120_000));
                }
                let max_delay_ms = choose(random, &[10, HOUR_MS]);
                let time = round_time.add_ms(random.random_range(0..max_delay_ms));
                self.add_center_change(center, change, time);
                if matches!(change, DestroyAndRetire | Retire) {
                    centers.retain(|other| *other != center);
                    retirements.push((center, time));
                }
            }
            // One retirement voids every draft of the other until it is final. A single one must apply within the transition.
            if retirements.len() > 1 {
                for (center, time) in retirements {
                    self.add_retirement_drafts(center, time.add_ms(TRANSITION_MS)..LAST_AUDIT_TIME, true);
                }
            }
        }
        if random.random_ratio(1, 3) {
            let addition = Disruption::Governance(NodeId::FIRST_CENTER, Operation::AddCenter);
            self.disruptions.push((choose(random, &ROUND_TIMES), addition));
            self.scenario.fleet.center_count += 1;
            self.options.exclude_last_center();
        }
        self.disruptions.push((LAST_AUDIT_TIME, Disruption::ReadAudit(NodeId::FIRST_CENTER)));
    }

    pub(super) fn add_center_change(&mut self, center: NodeId, change: CenterChange, time: MissionTime) {
        let end = time.add_ms(TRANSITION_MS);
        let create_operation = |operation| (time, Disruption::Governance(NodeId::FIRST_CENTER, operation));
        match change {
            CenterChange::ReplaceDisks => self.disruptions.extend((1..=VALIDATOR_COUNT).map(|number| {
                let restart = Disruption::ValidatorRestart(center, vec![ValidatorId(number)], DiskState::Empty);
                (time.add_ms(u64::from(number - 1) * DISK_INTERVAL_MS), restart)
            })),
            CenterChange::ReplaceValidators => self.disruptions.extend([
                create_operation(Operation::ReplaceValidators(center)),
                (end, Disruption::ReplacedValidatorRemoval(center)),
            ]),
            CenterChange::DestroyAndRebuild => {
                self.add_destruction(center, time, Some(end));
                self.disruptions.push(create_operation(Operation::RebuildCenter(center)));
            }
            CenterChange::DestroyAndRetire | CenterChange::Retire => {
                let is_destroyed = change == CenterChange::DestroyAndRetire;
                self.add_destruction(center, if is_destroyed { time } else { end }, None);
                self.cut_passes(center, time..MissionTime::MAX, |_| 0);
                self.add_retirement_drafts(center, time..end, is_destroyed);
            }
        }
    }

    fn add_retirement_drafts(&mut self, center: NodeId, period: Range<MissionTime>, is_destroyed: bool) {
        let times = (period.start.0..period.end.0).step_by(REDRAFT_INTERVAL_MS as usize).map(MissionTime);
        self.disruptions.extend(times.map(|time| (time, Disruption::CenterRetirement { center, is_destroyed })));
    }

    /// Repeats the last draft of each retirement that has not taken effect after the last disruption.
    pub(super) fn redraft_retirements(&self, simulation: &mut Simulation) -> anyhow::Result<()> {
        let mut last_drafts = self.disruptions.iter().filter(|(time, disruption)| {
            matches!(disruption, Disruption::CenterRetirement { .. })
                && time.add_ms(REDRAFT_INTERVAL_MS) >= LAST_AUDIT_TIME
        });
        last_drafts.try_for_each(|(_, disruption)| disruption.apply_disruption(&self.scenario, simulation))
    }

    fn add_destruction(&mut self, center: NodeId, time: MissionTime, rebuild_time: Option<MissionTime>) {
        self.scenario.faults.push(Fault {
            kind: FaultKind::CenterDown { nodes: vec![center] },
            start_s: time.to_fractional_seconds(),
            end_s: rebuild_time.map(MissionTime::to_fractional_seconds),
        });
        self.disruptions.push((time, Disruption::CenterDestruction(center)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SeedVerdict;

    #[test]
    fn retire_second_center_although_the_first_retirement_outlasts_the_transition() {
        // This seed retires two centers in the first round.
        let mut run = RandomRun::generate(7_000_765, FinalityMode::TwoPhase);
        for satellite in run.scenario.fleet.get_satellites() {
            run.cut_passes(satellite, ROUND_TIMES[0]..ROUND_TIMES[0].add_ms(TRANSITION_MS), |_| 0);
        }
        assert_eq!(run.simulate_run().unwrap().result.verdict, SeedVerdict::Passed);
    }
}
