mod anneal;
mod coverage;
mod moves;
mod problem;
mod schedule;
mod trials;
use crate::constraints::*;
use crate::pass::*;
use crate::*;
use orbital_contact_plan::*;
pub(crate) fn tune(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |v| v.parse().unwrap())
}
static TUNING: std::sync::LazyLock<[u32; 11]> = std::sync::LazyLock::new(|| {
    let mut t = [
        ("M0", 40.),
        ("M1", 5.),
        ("M2", 5.),
        ("M3", 2.),
        ("M4", 20.),
        ("M5", 20.),
        ("M6", 3.),
        ("M7", 5.),
        ("R0", 150.),
        ("R1", 120.),
        ("RS", 2.),
    ]
    .map(|(n, d)| tune(n, d) as u32);
    for i in 1..8 {
        t[i] += t[i - 1];
    }
    t
});
pub fn experiment(o: &ContactPlan, b: &ContactPlan) -> ContactPlan {
    let baseline = list_passes(b);
    let c = Constraints {
        rules: Default::default(),
        opportunities: list_two_way_passes(o.get_contacts()),
        fixed: vec![],
        period: MissionTime(0)..MissionTime(96 * 3600000),
        baseline: group_by_radio(&baseline),
    };
    let fleet = Fleet::from_nodes(&o.collect_nodes(), true);
    let p = problem::Problem::new(&c, &baseline, &fleet);
    let n = fleet.get_satellites().len();
    let k = n - fleet.quorums.fast.unwrap();
    let last = (tune("LAST", 91.) * 3600000.) as u32;
    let cov = [coverage::Criterion::create_as_planned(n, k), coverage::Criterion::create_with_misses(n, k, 0.05), {
        let mut c = coverage::Criterion::create_with_misses(n, tune("HK", 10.) as usize, 0.05);
        c.weight *= tune("HW", 0.) / tune("MWT", 1.);
        c.late_share = tune("HS", 0.3);
        c
    }]
    .into_iter()
    .filter(|c| c.weight > 1e-12)
    .map(|c| coverage::Coverage::new(c, n, last))
    .collect();
    let mut chain = anneal::Chain::new(schedule::Schedule::new(&p, &baseline), cov, tune("SEED", 1.) as u64);
    let batch = baseline.len() as u64 * 2;
    let total = (tune("N", 10.) * 1e6) as u64 / batch;
    for i in 0..total {
        if i % (total / 100) == 0 {
            if chain.trials.is_none() && i as f64 / total as f64 > tune("TS", 2.) {
                chain.trials =
                    Some(trials::Trials::new(&p.slots, fleet.quorums, last, tune("TP", 0.05), &mut chain.random));
            }
            chain.calibrate_targets();
        }
        chain.run_batch(i as f64 / total as f64, batch);
        if (i + 1) % (total / 20) == 0 && tune("V", 0.) > 0. {
            let viol = |r: std::ops::Range<u16>| {
                r.map(|r| chain.schedule.get_bookings(r).len().abs_diff(p.get_limits(r).pass_count)).sum::<usize>()
            };
            eprintln!(
                "{:.2} {:.3?} {:?} viol {} {}",
                i as f64 / total as f64,
                chain.coverages.iter().map(|c| c.target_wait_ms as f64 / 3.6e6).collect::<Vec<_>>(),
                std::mem::take(&mut chain.stats),
                viol(0..n as u16),
                viol(n as u16..2 * n as u16)
            );
        }
    }
    let passes = chain.schedule.list_passes();
    if let Some(t) = &chain.trials {
        print!("model {:.3} ", t.p99_wait_ms as f64 / 3.6e6);
    }
    let r = crate::waits::measure_waits(&fleet, &passes, &(MissionTime(0)..MissionTime(80 * 3600000)), 0.05);
    let links = fleet.create_links(&passes);
    let mut all = vec![];
    let mut ps: Vec<f64> = (0..300)
        .map(|t| {
            let l: Vec<_> = links.iter().filter(|l| !l.is_missed(t, 0.05)).copied().collect();
            let w = crate::waits::compute_waits(&fleet, &l, &(MissionTime(0)..MissionTime(80 * 3600000)));
            all.extend(w.clone());
            crate::waits::WaitPercentiles::from_waits(w).p99_s / 3600.
        })
        .collect();
    ps.sort_by(f64::total_cmp);
    print!(
        "pooled {:.3} trial p20 {:.2} med {:.3} p80 {:.2} | ",
        crate::waits::WaitPercentiles::from_waits(all).p99_s / 3600.,
        ps[60],
        ps[150],
        ps[240]
    );
    println!(
        "{:.3} {:.3} {:.3} {:.3} {} {}",
        r.as_planned.p50_s / 3600.,
        r.as_planned.p99_s / 3600.,
        r.with_misses.p99_s / 3600.,
        r.with_dead_satellite.p99_s / 3600.,
        r.crosslink_count,
        u8::from(c.check_schedule(&passes).is_ok())
    );
    select_contacts(o, passes)
}
