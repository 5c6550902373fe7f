//! `orbital scenario run --mode cluster`.

use crate::Testbed;
use indicatif::{ProgressBar, ProgressStyle};
use orbital_protocol::MissionTime;
use orbital_scenario::{Report, Scenario};

/// Runs the whole scenario on the result of `start_testbed`. A terminal on standard error shows the progress.
pub fn run_scenario(
    scenario: &Scenario,
    start_testbed: impl FnOnce() -> anyhow::Result<Testbed>,
) -> anyhow::Result<Report> {
    let style = ProgressStyle::with_template("{bar:30} {percent:>3}% {msg}")?;
    let progress = ProgressBar::new(scenario.duration.0).with_style(style).with_message("starting the processes");
    progress.tick();
    let mut testbed = start_testbed()?;
    testbed.schedule_submissions();
    testbed.run_until(|testbed| {
        progress.set_position(testbed.get_time().0);
        progress.set_message(testbed.format_status());
        false
    })?;
    progress.set_message("checking the logs");
    let report = testbed.create_report();
    progress.finish_and_clear();
    report
}

impl Testbed {
    pub(crate) fn format_status(&self) -> String {
        let heads = self.centers.values().map(|center| center.get_client().get_session().get_head());
        let height = heads.map(|head| head.head.header.height).max().unwrap_or(0);
        let entry_count = indicatif::HumanCount(self.get_acknowledged_count());
        format!("{}  root height {height}, {entry_count} workload entries", self.format_time(self.get_time()))
    }

    pub(crate) fn format_time(&self, time: MissionTime) -> String {
        self.context.format_time(time)
    }
}
