use super::*;
use orbital_contact_plan::Pass;
use orbital_planner::{
    BookingRules, OptimizeError, OptimizeOptions, OptimizeReport, Violation, create_baseline, optimize_plan,
};

fn run_optimizer(
    opportunities: &ContactPlan,
    baseline: &ContactPlan,
    options: &OptimizeOptions,
) -> Result<OptimizeReport, OptimizeError> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    pool.install(|| optimize_plan(opportunities, baseline, options, &|_| {}))
}

fn create_short_options() -> OptimizeOptions {
    OptimizeOptions { time_limit: Some(Duration::from_millis(100)), has_witness_votes: true, ..Default::default() }
}

fn select_passes(plan: &ContactPlan, is_selected: impl Fn(usize) -> bool) -> ContactPlan {
    let passes = plan.list_passes();
    let contacts = plan.get_contacts().iter().copied();
    ContactPlan::new(contacts.filter(|contact| is_selected(passes.binary_search(&Pass::from(contact)).unwrap())))
}

fn find_violation(plan: &ContactPlan, opportunities: &ContactPlan, baseline: &ContactPlan) -> Option<&'static str> {
    let compute_longest_interval = |contacts: &[Contact]| {
        let times: Vec<u64> =
            [0].into_iter().chain(contacts.iter().map(|contact| contact.start.0)).chain([DURATION_MS]).collect();
        times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
    };
    let groups = group_by_radio(plan);
    let budgets = group_by_radio(baseline);
    let mut checks = vec![(!contains_plan(opportunities, plan), "opportunity"), (has_busy_radio(plan), "slew")];
    for radio @ (_, is_crosslink) in groups.keys().chain(budgets.keys()).filter(|radio| radio.0.is_satellite()) {
        let [contacts, budget] = [&groups, &budgets].map(|groups| groups.get(radio).cloned().unwrap_or_default());
        let max_interval_ms = compute_longest_interval(&budget).max(6 * HOUR_MS);
        checks.extend([
            (contacts.windows(2).any(|pair| pair[1].start.0 - pair[0].start.0 < 90 * MINUTE_MS), "least interval"),
            (!is_crosslink && compute_longest_interval(&contacts) > max_interval_ms, "longest interval"),
            (contacts.len() > budget.len() || (!is_crosslink && contacts.len() < budget.len()), "count"),
        ]);
    }
    checks.into_iter().find_map(|(is_violated, name)| is_violated.then_some(name))
}

#[test]
fn find_each_violation_in_checker() {
    let (opportunities, baseline) = create_problem(0);
    let dense = create_baseline(&opportunities, &BookingRules { min_interval_ms: 0, ..Default::default() }, 0);
    assert_eq!(find_violation(&baseline, &opportunities, &baseline), None);
    assert_eq!(find_violation(&opportunities, &baseline, &baseline), Some("opportunity"));
    assert_eq!(find_violation(&opportunities, &opportunities, &baseline), Some("slew"));
    assert_eq!(find_violation(&dense, &opportunities, &dense), Some("least interval"));
    assert_eq!(find_violation(&ContactPlan::default(), &opportunities, &baseline), Some("longest interval"));
    assert_eq!(find_violation(&baseline, &opportunities, &select_passes(&baseline, |index| index > 0)), Some("count"));
}

#[test]
fn shorten_wait_within_budget_and_above_lower_bound() {
    for seed in [0, 3] {
        let (opportunities, baseline) = create_problem(seed);
        let options =
            OptimizeOptions { time_limit: Some(Duration::MAX), has_witness_votes: true, ..Default::default() };
        let report = run_optimizer(&opportunities, &baseline, &options).unwrap();
        assert_eq!(find_violation(&report.plan, &opportunities, &baseline), None);
        let before = &report.baseline;
        let after = &report.optimized;
        assert!(after.as_planned.p99_s < 0.9 * before.as_planned.p99_s, "seed {seed}: {:?}", after.as_planned);
        assert!(after.with_misses.p99_s < before.with_misses.p99_s, "seed {seed}: {:?}", after.with_misses);
        let lost_station = after.with_lost_station;
        assert!(lost_station.p99_s < 0.9 * before.with_lost_station.p99_s, "seed {seed}: {lost_station:?}");
        assert!((0.4..=1.0).contains(&(report.lower_bound_p99_s / after.as_planned.p99_s)), "seed {seed}");
        for &(submit_s, wait_s) in after.samples.iter().step_by(7) {
            let submit = MissionTime::from_fractional_seconds(submit_s);
            let [expected, _] = compute_arrivals(&report.plan, submit, NodeId(1));
            assert_eq!(
                expected.map_or(f64::INFINITY, |time| time.to_fractional_seconds().round()),
                (submit_s + wait_s).round()
            );
        }
    }
}

#[test]
fn shorten_wait_without_witness_votes() {
    let (opportunities, baseline) = create_problem(0);
    let options = OptimizeOptions { time_limit: Some(Duration::MAX), has_witness_votes: false, ..Default::default() };
    let report = run_optimizer(&opportunities, &baseline, &options).unwrap();
    assert!(report.optimized.as_planned.p99_s < 0.9 * report.baseline.as_planned.p99_s);
}

#[test]
fn return_feasible_plan_at_any_time_limit() {
    for (seed, time_limit_ms) in [(1, 0), (2, 1), (4, 10), (5, 100)] {
        let (opportunities, baseline) = create_problem(seed);
        let options = OptimizeOptions {
            time_limit: Some(Duration::from_millis(time_limit_ms)),
            has_witness_votes: true,
            ..Default::default()
        };
        let report = run_optimizer(&opportunities, &baseline, &options).unwrap();
        assert_eq!(find_violation(&report.plan, &opportunities, &baseline), None, "seed {seed}");
    }
}

#[test]
fn keep_fixed_passes_that_baseline_lacks() {
    for seed in 0..4 {
        let (opportunities, baseline) = create_problem(seed);
        let fixed =
            select_passes(&create_baseline(&opportunities, &BookingRules::default(), 99), |index| index % 12 == 0);
        assert!(!contains_plan(&baseline, &fixed));
        let options = OptimizeOptions { fixed, ..create_short_options() };
        let report = run_optimizer(&opportunities, &baseline, &options).unwrap();
        assert!(contains_plan(&report.plan, &options.fixed), "seed {seed}");
        assert_eq!(find_violation(&report.plan, &opportunities, &baseline), None, "seed {seed}");
    }
}

#[test]
fn move_few_passes_of_first_day_after_new_elements() {
    let (opportunities, baseline) = create_problem(2);
    let opportunities = delay_contacts(&opportunities);
    let [kept_share, free_share] = [None, Some(Duration::ZERO)].map(|kept_duration| {
        let options = OptimizeOptions {
            kept_duration,
            time_limit: Some(Duration::MAX),
            has_witness_votes: true,
            ..Default::default()
        };
        let report = run_optimizer(&opportunities, &baseline, &options).unwrap();
        assert_eq!(find_violation(&report.plan, &opportunities, &baseline), None);
        compute_moved_share(&baseline, &report.plan)
    });
    assert!(kept_share <= 0.1 && free_share > 0.3, "{kept_share} and {free_share}");
}

#[test]
fn stay_below_budget_if_outage_leaves_too_few_opportunities() {
    let (opportunities, baseline) = create_problem(1);
    let remaining = opportunities.filter_contacts(|contact| !(6 * HOUR_MS..30 * HOUR_MS).contains(&contact.start.0));
    let report = run_optimizer(&remaining, &baseline, &create_short_options()).unwrap();
    assert!(contains_plan(&remaining, &report.plan) && !has_busy_radio(&report.plan));
    assert!(report.optimized.ground_pass_count > report.baseline.ground_pass_count * 4 / 10);
    let is_below_budget = |shortfall: &Violation| matches!(shortfall, Violation::WrongPassCount { pass_count, budget, .. } if pass_count < budget);
    assert!(report.shortfalls.iter().any(is_below_budget), "{:?}", report.shortfalls);
}

#[test]
fn name_cause_of_unsolvable_problem() {
    let (opportunities, baseline) = create_problem(1);
    let empty = ContactPlan::default();
    let get_error = |opportunities, baseline, fixed: &ContactPlan| {
        let options = OptimizeOptions { fixed: fixed.clone(), ..create_short_options() };
        run_optimizer(opportunities, baseline, &options).unwrap_err()
    };
    assert_eq!(get_error(&opportunities, &empty, &empty), OptimizeError::EmptyBaseline);
    assert_eq!(get_error(&empty, &baseline, &empty), OptimizeError::NoOpportunities);
    let error = get_error(&opportunities, &baseline, &opportunities);
    assert!(matches!(error, OptimizeError::FixedPasses(Violation::RadioConflict { .. })), "{error}");
    let small_budget = select_passes(&baseline, |index| index > 0);
    let error = get_error(&opportunities, &small_budget, &baseline);
    assert!(matches!(error, OptimizeError::Infeasible(Violation::WrongPassCount { .. })), "{error}");
}
