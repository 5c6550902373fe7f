//! A command with a prerequisite runs only after that has, and is decided once the prerequisite's outcome can be on board.

use super::Observer;
use orbital_protocol::*;

impl Observer {
    /// Tests whether each prerequisite of `order` has run by `time`. The runs of Byzantine software are not observed.
    pub(super) fn have_prerequisites_run(&self, order: &CommandOrder, time: MissionTime) -> bool {
        order.list_prerequisites().iter().all(|required| {
            let mut runs = self.orders.get(&required.command).into_iter().flat_map(|record| &record.executions);
            runs.any(|run| run.time <= time) || self.is_compromised(required.satellite, time)
        })
    }

    /// Returns by when the target of the command with `index` has an outcome of its prerequisite for which `is_selected` holds.
    pub(super) fn find_prerequisite_arrival(
        &self,
        index: usize,
        is_selected: fn(OutcomeKind) -> bool,
    ) -> Option<MissionTime> {
        let command = &self.scenario.commands[index];
        let Some(prerequisite) = command.prerequisite else { return Some(MissionTime::ZERO) };
        let (time, _) = self.list_decisions(prerequisite).iter().find(|(_, kind)| is_selected(*kind))?;
        let mut satellites = [self.scenario.commands[prerequisite].satellite, command.satellite].into_iter();
        satellites.try_fold(*time, |time, satellite| self.find_round_trip_end(satellite, Some(command.center), time))
    }
}
