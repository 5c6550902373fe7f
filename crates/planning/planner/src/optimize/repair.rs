//! Restores the pass counts and the longest intervals of a schedule, with as few changes as possible.

use super::problem::Slot;
use super::schedule::Schedule;
use rand::RngExt;
use rand::rngs::SmallRng;

/// A satellite that takes an antenna from another leaves that one to be repaired in the next round.
const MAX_ROUND_COUNT: usize = 200;
const DISPLACEMENT_COST: f64 = 100.0;
const FIXED_PASS_COST: f64 = -1e9;

/// Leaves `schedule` infeasible only if it finds no way to repair it.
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

/// Finds, by dynamic programming, the cheapest ground passes that meet the budget of `satellite`. A booked pass is
/// free, a new one is cheap, and one that displaces another satellite is expensive. Random costs break cycles.
fn choose_ground_passes(schedule: &Schedule<'_>, satellite: u16, random: &mut SmallRng) -> Option<Vec<Slot>> {
    let (problem, limits) = (schedule.problem, schedule.problem.get_limits(satellite));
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
    // `paths[k][i]` is the least cost of k + 1 passes that end with slot i, and the index of the pass before it.
    let mut paths: Vec<Vec<Option<(f64, usize)>>> = Vec::new();
    for _ in 0..limits.pass_count {
        let find_predecessor = |index: usize| {
            let Some(previous) = paths.last() else {
                return (slots[index].start_ms <= limits.max_interval_ms).then_some((0.0, 0));
            };
            ((0..index).rev())
                .take_while(|&other| slots[index].start_ms - slots[other].start_ms <= limits.max_interval_ms)
                .filter(|&other| !problem.has_conflict(satellite, &slots[other], &slots[index]))
                .filter_map(|other| Some((previous[other]?.0, other)))
                .min_by(compare_costs)
        };
        let extend_path = |index| find_predecessor(index).map(|(cost, other)| (cost + costs[index], other));
        paths.push((0..slots.len()).map(extend_path).collect());
    }
    let (_, mut index) = (0..slots.len())
        .filter(|&index| problem.duration_ms - slots[index].start_ms <= limits.max_interval_ms)
        .filter_map(|index| Some((paths.last()?[index]?.0, index)))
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
