//! Restores the pass counts and the longest intervals of a schedule, with as few changes as possible.

use crate::search::{Schedule, Slot};
use rand::RngExt;
use rand::rngs::SmallRng;

/// A satellite that takes an antenna from another leaves that one to be repaired in the next round.
const MAX_ROUND_COUNT: usize = 200;
const DISPLACEMENT_COST: f64 = 100.0;
/// The cost of each minute by which an interval exceeds its limit. No displacement costs as much.
const EXCESS_MINUTE_COST: f64 = 1e4;
const FIXED_PASS_COST: f64 = -1e9;

/// Leaves a satellite below its budget, or with a long interval, only if it finds no way to repair that.
pub(super) fn repair_schedule(schedule: &mut Schedule<'_>, random: &mut SmallRng) {
    let problem = schedule.problem;
    for radio in problem.satellite_count..2 * problem.satellite_count {
        while schedule.get_bookings(radio).len() > problem.get_limits(radio).pass_count
            && let Some(&slot) = schedule.get_bookings(radio).iter().rfind(|slot| !problem.is_fixed(slot))
        {
            schedule.release_slot(slot).expect("the slot is not fixed");
        }
    }
    for _ in 0..MAX_ROUND_COUNT {
        let mut has_changed = false;
        for satellite in 0..problem.satellite_count {
            if !meets_budget(schedule, satellite)
                && let Some(passes) = choose_ground_passes(schedule, satellite, random)
                && !passes
                    .iter()
                    .rev()
                    .map(|slot| slot.index)
                    .eq(schedule.get_bookings(satellite).iter().map(|slot| slot.index))
            {
                replace_ground_passes(schedule, satellite, &passes);
                has_changed = true;
            }
        }
        schedule.commit_changes();
        if !has_changed {
            return;
        }
    }
}

fn meets_budget(schedule: &Schedule<'_>, satellite: u16) -> bool {
    let bookings = schedule.get_bookings(satellite);
    let mut times_ms = bookings.iter().map(|slot| slot.start_ms).chain([schedule.problem.duration_ms]);
    bookings.len() == schedule.problem.get_limits(satellite).pass_count
        && !times_ms.any(|time_ms| schedule.is_interval_too_long(satellite, time_ms))
}

/// Finds, by dynamic programming, the cheapest ground passes that come nearest to the budget of `satellite`. A booked
/// pass is free, a new one is cheap, and one that displaces another satellite is expensive. Random costs break cycles.
fn choose_ground_passes(schedule: &Schedule<'_>, satellite: u16, random: &mut SmallRng) -> Option<Vec<Slot>> {
    let problem = schedule.problem;
    let limits = schedule.problem.get_limits(satellite);
    let fixed = schedule.get_bookings(satellite).iter().filter(|slot| problem.is_fixed(slot));
    let mut slots: Vec<Slot> = limits.slots.iter().chain(fixed).copied().collect();
    slots.sort_unstable_by_key(|slot| slot.index);
    let draw_cost = |slot: &Slot| match schedule.find_conflict(slot.radios[1], slot) {
        _ if problem.is_fixed(slot) => FIXED_PASS_COST,
        Some(other) if other.radios[0] != satellite => DISPLACEMENT_COST * random.random_range(1.0..3.0),
        Some(other) if other.index == slot.index => 0.0,
        _ => random.random_range(1.0..2.0),
    };
    let costs: Vec<f64> = slots.iter().map(draw_cost).collect();
    let compare_costs = |first: &(f64, usize), second: &(f64, usize)| first.0.total_cmp(&second.0);
    let compute_interval_cost = |interval_ms: u32| {
        EXCESS_MINUTE_COST * f64::from(interval_ms.saturating_sub(limits.max_interval_ms).div_ceil(60_000))
    };
    // `paths[k][i]` is the least cost of k + 1 passes that end with slot i, and the index of the pass before it.
    let mut paths: Vec<Vec<Option<(f64, usize)>>> = Vec::new();
    for _ in 0..limits.pass_count {
        let find_predecessor = |index: usize| {
            let start_ms = slots[index].start_ms;
            let Some(previous) = paths.last() else { return Some((compute_interval_cost(start_ms), 0)) };
            let mut earlier = (0..index)
                .rev()
                .filter(|&other| !problem.has_conflict(satellite, &slots[other], &slots[index]))
                .peekable();
            let first_start_ms = slots[*earlier.peek()?].start_ms.saturating_sub(limits.max_interval_ms);
            earlier
                .take_while(|&other| slots[other].start_ms >= first_start_ms)
                .filter_map(|other| {
                    Some((previous[other]?.0 + compute_interval_cost(start_ms - slots[other].start_ms), other))
                })
                .min_by(compare_costs)
        };
        let extend_path = |index| find_predecessor(index).map(|(cost, other)| (cost + costs[index], other));
        let extended: Vec<_> = (0..slots.len()).map(extend_path).collect();
        if extended.iter().all(Option::is_none) {
            break;
        }
        paths.push(extended);
    }
    let compute_last_cost = |index: usize| compute_interval_cost(problem.duration_ms - slots[index].start_ms);
    let (_, mut index) = (0..slots.len())
        .filter_map(|index| Some((paths.last()?[index]?.0 + compute_last_cost(index), index)))
        .min_by(compare_costs)?;
    let mut passes = Vec::new();
    for path in paths.iter().rev() {
        passes.push(slots[index]);
        index = path[index]?.1;
    }
    Some(passes)
}

fn replace_ground_passes(schedule: &mut Schedule<'_>, satellite: u16, passes: &[Slot]) {
    let problem = schedule.problem;
    while let Some(&slot) = schedule.get_bookings(satellite).iter().find(|slot| !problem.is_fixed(slot)) {
        schedule.release_slot(slot).expect("the slot is not fixed");
    }
    for &pass in passes.iter().filter(|slot| !problem.is_fixed(slot)) {
        schedule.replace_conflicts(pass).expect("no optional slot conflicts with a fixed one");
    }
}
