use super::*;

const HOURS: f64 = 12.0;

/// The plan has a quarter of the opportunities. From `outage_hour` on, the second station hears nothing.
fn create_planner_scenario(outage_hour: f64, faults: Vec<Fault>) -> Scenario {
    let opportunities = create_plan(4, HOURS);
    let plan = opportunities.filter_contacts(|contact| {
        (contact.start.0 / 1_800_000 + u64::from(contact.sender.min(contact.receiver).0)).is_multiple_of(4)
    });
    let occurs = |contact: &Contact| {
        contact.start < convert_hours(outage_hour) || contact.sender.max(contact.receiver) != CENTERS[1]
    };
    let commands = Vec::from_iter((0..14).map(|index| (f64::from(index) / 2.0, CENTERS[0], index % 3 + 1)));
    Scenario {
        duration: convert_hours(HOURS),
        actual: plan.filter_contacts(occurs),
        plan,
        planner: Some(PlannerSetup { actual: opportunities.filter_contacts(occurs), opportunities }),
        ..create_scenario(&commands, faults)
    }
}

#[test]
fn shorten_waits_while_station_is_silent() {
    let scenario = create_planner_scenario(0.0, Vec::new());
    let [without, with] = [&Scenario { planner: None, ..scenario.clone() }, &scenario].map(run_without_violation);
    let sum_waits_s = |report: &Report| -> f64 {
        report.commands.iter().map(|command| command.root_final_s.unwrap() - command.submit_s).sum()
    };
    assert!(sum_waits_s(&with) < 0.85 * sum_waits_s(&without), "{} and {}", sum_waits_s(&with), sum_waits_s(&without));
    assert_eq!((without.bookings.len(), with.view_change_count), (0, 0));
}

#[test]
fn book_same_passes_until_faults_differ() {
    let reference = run_without_violation(&create_planner_scenario(HOURS, Vec::new())).bookings;
    for hour in [1.0, 3.4, 6.0] {
        let faults = vec![
            create_fault(FaultKind::SatelliteDown { nodes: vec![NodeId(4)] }, hour, None),
            create_fault(FaultKind::CenterDown { nodes: vec![CENTERS[2]] }, hour, Some(hour + 2.0)),
        ];
        let mut scenario = create_planner_scenario(hour, faults);
        for command in scenario.commands.iter_mut().filter(|command| command.submit_time >= convert_hours(hour)) {
            command.satellite = NodeId(1);
        }
        let bookings = run_without_violation(&scenario).bookings;
        let [expected, actual] = [&reference, &bookings]
            .map(|bookings| bookings.split_at(bookings.partition_point(|booking| booking.time_s < hour * 3600.0)));
        assert!(!expected.0.is_empty(), "hour {hour}");
        assert_eq!(actual.0, expected.0, "hour {hour}");
        assert_ne!(actual.1, expected.1, "hour {hour}");
    }
}

#[test]
fn deliver_burn_and_cancellation_that_plan_would_bring_too_late() {
    let mut scenario = create_planner_scenario(HOURS, Vec::new());
    let create_burn = |submit_hour, satellite, execute_hour| ScenarioCommand {
        execute_time: Some(convert_hours(execute_hour)),
        ..ScenarioCommand::new(convert_hours(submit_hour), CENTERS[0], NodeId(satellite), CommandKind::Burn)
    };
    // Satellite 4 has planned passes at 20 minutes past every even hour.
    scenario.commands = vec![
        create_burn(2.5, 4, 3.6),
        ScenarioCommand { cancel_time: Some(convert_hours(6.5)), ..create_burn(0.0, 4, 7.2) },
    ];
    let [without, with] = [&Scenario { planner: None, ..scenario.clone() }, &scenario].map(|scenario| {
        Vec::from_iter(run_without_violation(scenario).commands.iter().map(|command| command.outcome.unwrap()))
    });
    assert_eq!(without, [OutcomeKind::Missed, OutcomeKind::Executed]);
    assert_eq!(with, [OutcomeKind::Executed, OutcomeKind::Cancelled]);
}
