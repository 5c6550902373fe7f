use super::*;
use itertools::Itertools;
use orbital_contact_plan::Pass;
use orbital_forecast::{Awaited, FleetHealth, ForecastInput, NodeHealth, NodeState};
use orbital_planner::{
    CastVotes, ExpediteError, ExpediteOptions, ExpediteReport, Fleet, WaitingCommand, expedite_command,
};
use rand::{RngExt, SeedableRng};

const TARGET: NodeId = NodeId(3);

struct Problem {
    plan: ContactPlan,
    opportunities: ContactPlan,
    command: WaitingCommand,
}

impl Problem {
    fn new(plan: ContactPlan, opportunities: ContactPlan, now: MissionTime) -> Self {
        let fleet = Fleet::from_nodes(&(&plan.collect_nodes() | &opportunities.collect_nodes()), true, true);
        let command = WaitingCommand { fleet, now, center: CENTER, target: TARGET, votes: CastVotes::default() };
        Self { plan, opportunities, command }
    }

    fn from_seed(seed: u16) -> Self {
        let opportunities = predict_opportunities(seed);
        let sparse_rules = orbital_planner::BookingRules { min_interval_ms: 4 * HOUR_MS, ..Default::default() };
        let plan = orbital_planner::create_baseline(&opportunities, &sparse_rules, seed.into());
        Self::new(plan, opportunities, MissionTime((3 + u64::from(seed)) * HOUR_MS))
    }

    fn expedite_command(&self, options: ExpediteOptions) -> ExpediteReport {
        expedite_command(&self.plan, &self.opportunities, &self.command, &options).unwrap()
    }
}

/// Returns a pass of 8 minutes with the only center for each start in minutes and satellite number.
fn create_plan(passes: impl IntoIterator<Item = (u64, u16)>) -> ContactPlan {
    create_plan_with_peers(passes.into_iter().map(|(minute, satellite)| (minute, NodeId(satellite), CENTER)))
}

fn create_plan_with_peers(passes: impl IntoIterator<Item = (u64, NodeId, NodeId)>) -> ContactPlan {
    ContactPlan::new(passes.into_iter().flat_map(|(minute, satellite, peer)| {
        let [start, end] = [minute, minute + 8].map(|minute| MissionTime(minute * MINUTE_MS));
        let directions = [(satellite, peer), (peer, satellite)];
        directions.map(|(sender, receiver)| Contact { start, end, sender, receiver, bytes_per_s: 2000 })
    }))
}

#[test]
fn book_free_ground_passes_that_deliver_at_reported_time() {
    for (seed, max_pass_count) in [(0, 24), (1, 3), (2, 8), (3, 24)] {
        let problem = Problem::from_seed(seed);
        let report = problem.expedite_command(ExpediteOptions { max_pass_count, ..Default::default() });
        let plan = report.extend_plan(&problem.plan, &problem.opportunities);
        let now = problem.command.now;
        assert!(contains_plan(&plan, &problem.plan) && contains_plan(&problem.opportunities, &plan));
        assert!(!has_busy_radio(&plan), "seed {seed}");
        assert!(report.bookings.len() <= max_pass_count && report.bookings.iter().any(|booking| booking.gain_ms > 0));
        for booking in &report.bookings {
            assert!(!booking.pass.is_crosslink() && booking.pass.start >= now.add_ms(15 * MINUTE_MS));
            assert!(booking.mean_gain_ms > 0, "seed {seed}: {booking:?}");
        }
        for (plan, estimate) in [(&problem.plan, report.without_bookings), (&plan, report.with_bookings)] {
            let expected = compute_arrivals(plan, now, TARGET).map(|time| Some(time.unwrap().add_ms(MINUTE_MS)));
            assert_eq!([estimate.root_final, estimate.on_board], expected, "seed {seed}");
        }
        assert!(report.earliest_on_board <= report.with_bookings.on_board);
        assert!(report.with_bookings.on_board < report.without_bookings.on_board, "seed {seed}");
    }
}

#[test]
fn match_exhaustive_search_in_arrival_and_pass_count() {
    for seed in 0..6 {
        let mut random = rand::rngs::SmallRng::seed_from_u64(seed);
        let planned: Vec<(u64, u16)> = (1..30).map(|hour| (hour * 60, hour as u16 % 7 + 1)).collect();
        let offered: Vec<(u64, u16)> = (1..19).map(|index| (index * 20 + 10, random.random_range(1..=7))).collect();
        let rank_selection = |selection: Vec<&(u64, u16)>| {
            let plan = create_plan(planned.iter().chain(selection.iter().copied()).copied());
            (compute_arrivals(&plan, MissionTime::ZERO, TARGET)[1].unwrap().add_ms(MINUTE_MS), selection.len())
        };
        let expected = (0..=4).flat_map(|count| offered.iter().combinations(count)).map(rank_selection).min().unwrap();
        let problem = Problem::new(create_plan(planned), create_plan(offered), MissionTime::ZERO);
        let report = problem.expedite_command(ExpediteOptions {
            max_pass_count: 4,
            miss_probability: 0.0,
            ..Default::default()
        });
        assert_eq!((report.with_bookings.on_board.unwrap(), report.bookings.len()), expected, "seed {seed}");
    }
}

#[test]
fn book_fewer_passes_for_later_deadline() {
    let problem = Problem::from_seed(2);
    let options = ExpediteOptions { miss_probability: 0.0, ..Default::default() };
    let soonest = problem.expedite_command(options);
    let [earliest, planned] =
        [soonest.with_bookings, soonest.without_bookings].map(|estimate| estimate.on_board.unwrap());
    let [impossible, tight, relaxed, met] = [earliest.0 - 1, earliest.0, planned.0 - 1, planned.0]
        .map(|time_ms| problem.expedite_command(ExpediteOptions { deadline: Some(MissionTime(time_ms)), ..options }));
    assert_eq!([&impossible, &tight, &relaxed, &met].map(ExpediteReport::meets_deadline), [false, true, true, true]);
    assert_eq!(impossible.with_bookings.deadline_probability, 0.0);
    assert!(met.bookings.is_empty() && (1..tight.bookings.len()).contains(&relaxed.bookings.len()));
}

#[test]
fn meet_deadline_with_reported_probability() {
    let problem = Problem::from_seed(1);
    let deadline = problem.command.now.add_ms(6 * HOUR_MS);
    let report = problem.expedite_command(ExpediteOptions {
        deadline: Some(deadline),
        miss_probability: 0.15,
        confidence: 0.75,
        ..Default::default()
    });
    let plan = report.extend_plan(&problem.plan, &problem.opportunities);
    let mut random = rand::rngs::SmallRng::seed_from_u64(0);
    let mut timely_count = 0;
    for _ in 0..2000 {
        let missed: Vec<Pass> = plan.list_passes().into_iter().filter(|_| random.random_bool(0.15)).collect();
        let actual =
            ContactPlan::new(plan.get_contacts().iter().copied().filter(|contact| !missed.contains(&contact.into())));
        let [_, on_board] = compute_arrivals(&actual, problem.command.now, TARGET);
        timely_count += i32::from(on_board.is_some_and(|time| time.add_ms(MINUTE_MS) <= deadline));
    }
    let probability = report.with_bookings.deadline_probability;
    assert!(probability >= 0.75 && report.without_bookings.deadline_probability < 0.75, "{report:?}");
    assert!((f64::from(timely_count) / 2000.0 - probability).abs() < 0.04, "{timely_count} and {probability}");
}

#[test]
fn book_only_missing_voters_of_live_command() {
    let offered = (0..14).map(|index| (20 + index * 10, index as u16 % 7 + 1));
    let mut problem = Problem::new(ContactPlan::default(), create_plan(offered), MissionTime::ZERO);
    let list_satellites = |problem: &Problem| {
        let report = problem.expedite_command(ExpediteOptions { miss_probability: 0.0, ..Default::default() });
        report.bookings.iter().map(|booking| booking.pass.satellite.0).collect_vec()
    };
    assert_eq!(list_satellites(&problem).len(), 5);
    let voters = [1, 4, 5].map(NodeId).to_vec();
    problem.command.votes = CastVotes { witness_voters: voters.clone(), prepare_voters: voters, ..Default::default() };
    assert_eq!(list_satellites(&problem), [2, 3]);
    problem.command.votes.is_final = true;
    assert_eq!(list_satellites(&problem), [3]);
}

#[test]
fn replace_pass_that_ends_within_processing_delay_of_accelerated_clock() {
    // The pass of satellite 1 ends 2 minutes after the submission, which is 0.5 s of wall time at speed 240.
    let plan = create_plan([(0, 1), (10, 2), (20, 4), (30, 5), (70, 3), (200, 6), (210, 7)]);
    for (clock_speed, expected) in [(1.0, vec![]), (240.0, vec![1]), (10_000.0, vec![1])] {
        let mut problem = Problem::new(plan.clone(), create_plan([(60, 1)]), MissionTime(6 * MINUTE_MS));
        problem.command.fleet.set_clock_speed(clock_speed);
        let report = problem.expedite_command(ExpediteOptions::default());
        assert_eq!(report.bookings.iter().map(|booking| booking.pass.satellite.0).collect_vec(), expected);
        assert_eq!(report.with_bookings.on_board, Some(MissionTime(71 * MINUTE_MS)), "speed {clock_speed}");
    }
}

#[test]
fn book_crosslink_only_if_both_satellites_receive_plan_change() {
    // The plan change is logged in minute 15. Satellite 7 has the proof in minute 90.
    for (target_pass_minute, expected_minute) in [(2, 301), (10, 121), (20, 121)] {
        let plan =
            create_plan([(target_pass_minute, 3), (40, 1), (50, 2), (60, 4), (70, 5), (90, 7), (300, 3), (310, 6)]);
        let problem = Problem::new(plan, create_plan_with_peers([(120, TARGET, NodeId(7))]), MissionTime::ZERO);
        let report = problem.expedite_command(ExpediteOptions { allows_crosslinks: true, ..Default::default() });
        assert_eq!(report.with_bookings.on_board, Some(MissionTime(expected_minute * MINUTE_MS)));
        assert_eq!(report.bookings.len(), usize::from(expected_minute == 121));
    }
}

#[test]
fn collect_all_votes_soon_after_plan_has_ended() {
    let mut problem = Problem { plan: ContactPlan::default(), ..Problem::from_seed(5) };
    // The lower bound is attainable only if no two opportunities need the same radio.
    let mut passes: Vec<Pass> = Vec::new();
    for pass in problem.opportunities.list_passes() {
        if !passes
            .iter()
            .any(|other| orbital_contact_plan::Antennas::default().has_shared_radio(other, &pass, MINUTE_MS))
        {
            passes.push(pass);
        }
    }
    problem.opportunities = problem.opportunities.filter_contacts(|contact| passes.contains(&contact.into()));
    let report = problem.expedite_command(ExpediteOptions { miss_probability: 0.0, ..Default::default() });
    assert_eq!(Some(report.with_bookings.on_board.unwrap()), report.earliest_on_board);
}

#[test]
fn reject_unknown_target() {
    let Problem { plan, opportunities, command } = Problem::from_seed(1);
    let result =
        expedite_command(&plan, &opportunities, &WaitingCommand { target: NodeId(99), ..command }, &Default::default());
    assert_eq!(result, Err(ExpediteError::UnknownSatellite(NodeId(99))));
}

#[test]
fn refuse_opportunities_of_another_period() {
    for minute in [10, 610, 7000] {
        let plan = create_plan((1..=4).map(|satellite| (900 + 10 * u64::from(satellite), satellite)));
        let Problem { plan, opportunities, command } =
            Problem::new(plan, create_plan([(minute, 1)]), MissionTime(10 * HOUR_MS));
        let result = expedite_command(&plan, &opportunities, &command, &ExpediteOptions::default());
        assert_eq!(result, Err(ExpediteError::NoOpportunity), "minute {minute}");
    }
}

/// Four satellites pass over `CENTER` as planned, and can be booked at a second center a little later.
fn expedite_with_health(nodes: &[u16], state: NodeState) -> Result<ExpediteReport, ExpediteError> {
    let list_passes = |first_minute: u64, center| {
        (0..40).map(move |slot| (first_minute + 20 * u64::from(slot), NodeId(slot % 4 + 1), center))
    };
    let plan = create_plan_with_peers(list_passes(20, CENTER));
    let opportunities = create_plan_with_peers(list_passes(30, NodeId(1002)));
    let genesis =
        orbital_fixtures::TestFleet::create_stand_in(&orbital_protocol::FleetSpec::new(4, 2).with_witness_votes())
            .genesis;
    let now = MissionTime::ZERO;
    let mut health = FleetHealth::from_reports(now, &genesis.registry, &plan, &Default::default());
    let outage_probability = if state.is_down() { 1.0 } else { 0.25 };
    for (_, node) in health.satellites.iter_mut().chain(&mut health.stations).filter(|(id, _)| nodes.contains(&id.0)) {
        *node = NodeHealth { state, outage_probability, ..NodeHealth::default() };
    }
    let command =
        WaitingCommand::from_progress(&genesis.registry, Default::default(), &health, now, 1.0, CENTER, TARGET)?;
    let options =
        ExpediteOptions { deadline: Some(MissionTime(6 * HOUR_MS)), miss_probability: 0.0, ..Default::default() };
    let mut report = expedite_command(&plan, &opportunities, &command, &options)?;
    let input = ForecastInput {
        now,
        plan: &plan,
        registry: &genesis.registry,
        center: CENTER,
        target: TARGET,
        logged_at: now,
        not_after: MissionTime::MAX,
        progress: &Default::default(),
        health: &health,
    };
    report.apply_forecast(&input, &opportunities);
    Ok(report)
}

#[test]
fn replace_planned_passes_of_silent_station() {
    assert_eq!(expedite_with_health(&[], NodeState::Down).unwrap().bookings, []);
    for state in [NodeState::Silent, NodeState::Down, NodeState::Unreachable] {
        let report = expedite_with_health(&[CENTER.0], state).unwrap();
        let expected = if state.is_down() { 0.0 } else { 0.75 };
        assert_eq!(report.without_bookings.on_board, None);
        assert!((report.without_bookings.deadline_probability - expected).abs() < 0.01, "{report:?}");
        assert!(report.meets_deadline() && report.bookings.len() >= 3, "{report:?}");
    }
}

#[test]
fn lower_probability_for_silent_target_and_refuse_without_way() {
    let report = expedite_with_health(&[TARGET.0], NodeState::Silent).unwrap();
    assert!((report.with_bookings.deadline_probability - 0.75).abs() < 0.01, "{report:?}");
    let quorum = Awaited::Quorum { available_count: 2, quorum_size: 3 };
    for (nodes, expected) in [(&[TARGET.0][..], Awaited::Target), (&[1, 2], quorum), (&[1001, 1002], Awaited::Station)]
    {
        assert_eq!(expedite_with_health(nodes, NodeState::Down), Err(ExpediteError::Unreachable(expected)));
    }
}
