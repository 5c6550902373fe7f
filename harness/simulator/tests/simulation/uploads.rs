//! Timed routine commands that operators sign as sequences.

use super::*;

/// Returns `command_count` commands for `satellite`, evenly spaced over the 20 hours from hour 3.
fn create_upload(satellite: u16, command_count: u32) -> Vec<ScenarioCommand> {
    let create_command = |index: u32| ScenarioCommand {
        execute_time: Some(convert_hours(3.0 + 20.0 * f64::from(index) / f64::from(command_count))),
        ..ScenarioCommand::new(convert_hours(1.0), CENTERS[0], NodeId(satellite), CommandKind::Routine)
    };
    (0..command_count).map(create_command).collect()
}

#[test]
fn execute_each_command_of_an_upload_except_the_cancelled_ones() {
    let mut commands = create_upload(1, 100);
    // One cancellation precedes the uplink, and one follows it.
    commands[10].cancel_time = Some(convert_hours(1.01));
    commands[70].cancel_time = Some(convert_hours(8.0));
    let report = run_without_violation(&Scenario { commands, ..create_scenario(&[], Vec::new()) });
    for command in &report.commands {
        let expected = if [10, 70].contains(&command.index) { OutcomeKind::Cancelled } else { OutcomeKind::Executed };
        assert_eq!(command.outcome, Some(expected), "{command:?}");
    }
}
