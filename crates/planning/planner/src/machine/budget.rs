//! How many passes the fleet may fly, and what a search pays for leaving those limits.

use super::step::Step;
use super::{DAY_MS, HOUR_MS};
use crate::search::{Problem, Slot};
use orbital_contact_plan::{ContactPlan, Pass};
use orbital_protocol::{MissionTime, NodeId, PassResult};
use std::collections::BTreeMap;
use std::ops::Range;

/// Rebooking flies at most this share more passes than the budget has.
const EXTRA_SHARE: f64 = 0.03;
/// A working satellite loses at most this share of its ground passes, and so does a fleet that is over its budget.
const MAX_LOST_SHARE: f64 = 0.1;
/// A satellite that has lost more, as in its own outage, regains at most this many passes in one search.
const MAX_REGAINED_COUNT: f64 = 2.0;
/// The cost of a pass above a limit, and of one that a satellite lacks. Both exceed any gain in the wait.
const EXCESS_COST: f64 = 1e6;
const SHORTFALL_COST: f64 = 1e4;
/// The prices of the last spare ground pass and crosslink, which keep a few in reserve. A crosslink can rarely replace
/// a missed pass in time, because its satellites must first learn of it.
const LAST_PASS_PRICES: [f64; 2] = [55.0, 18.0];
/// The price falls by a factor of e with each such share of the extra passes of a day that is spare.
const RESERVE_SHARE: f64 = 0.7;
/// A spare pass is free beyond this many such shares.
const MAX_PRICED_SHARE_COUNT: f64 = 12.0;

/// A set of passes that has a limit.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Account {
    Ground,
    Crosslinks,
    /// The ground passes of one satellite.
    Satellite(NodeId),
}

/// In the order of `usize::from(is_crosslink)`.
const FLEET_ACCOUNTS: [Account; 2] = [Account::Ground, Account::Crosslinks];

/// The starts of each account's passes.
struct PassCounts(BTreeMap<Account, Vec<MissionTime>>);

impl PassCounts {
    /// `passes` is sorted.
    fn new(passes: impl IntoIterator<Item = Pass>) -> Self {
        let mut starts: BTreeMap<Account, Vec<MissionTime>> = BTreeMap::new();
        for pass in passes {
            starts.entry(FLEET_ACCOUNTS[usize::from(pass.is_crosslink())]).or_default().push(pass.start);
            if !pass.is_crosslink() {
                starts.entry(Account::Satellite(pass.satellite)).or_default().push(pass.start);
            }
        }
        Self(starts)
    }

    fn count_passes(&self, account: Account, period: Range<MissionTime>) -> f64 {
        let starts = self.0.get(&account).map_or(&[][..], Vec::as_slice);
        let [first, end] = [period.start, period.end].map(|time| starts.partition_point(|start| *start < time));
        end.saturating_sub(first) as f64
    }
}

/// A schedule's pass counts, continued at their mean rates after its end.
pub(super) struct Budget {
    counts: PassCounts,
    period: Range<MissionTime>,
    /// No pass can be booked after this time.
    last_start: MissionTime,
}

impl Budget {
    /// A `schedule` that ends within `reach_ms` of the last opportunity is taken to cover all opportunities.
    pub fn new(schedule: &ContactPlan, opportunities: &[Pass], reach_ms: u64) -> Self {
        let mut passes = schedule.list_passes();
        passes.truncate(count_regular_passes(&passes, reach_ms));
        let [first, last] =
            [passes.first(), passes.last()].map(|pass| pass.map_or(MissionTime::ZERO, |pass| pass.start));
        let last_start = opportunities.last().map_or(last, |pass| pass.start.max(last));
        let end = if last_start <= last.add_ms(reach_ms) { last_start } else { last };
        Self { counts: PassCounts::new(passes), period: first..end.add_ms(1), last_start }
    }

    /// Returns the mean time between two passes of any kind. It is infinite for an empty schedule.
    pub fn compute_pass_interval_ms(&self) -> f64 {
        FLEET_ACCOUNTS.iter().map(|&account| self.compute_rate(account)).sum::<f64>().recip()
    }

    pub fn compute_crosslink_share(&self) -> f64 {
        self.compute_rate(Account::Crosslinks) * self.compute_pass_interval_ms()
    }

    fn compute_rate(&self, account: Account) -> f64 {
        self.counts.count_passes(account, self.period.clone())
            / self.period.end.get_ms_since(self.period.start).max(HOUR_MS) as f64
    }

    fn count_passes(&self, account: Account, period: Range<MissionTime>) -> f64 {
        let continued_ms = period.end.min(self.last_start).get_ms_since(period.start.max(self.period.end));
        self.counts.count_passes(account, period) + self.compute_rate(account) * continued_ms as f64
    }
}

/// Counts the sorted `passes` before a gap of over `reach_ms` from which on a minority of them follows at under half the
/// rate. Those are distant bookings, and say nothing about the budget of their period.
fn count_regular_passes(passes: &[Pass], reach_ms: u64) -> usize {
    let measure_ms = |first: usize, last: usize| passes[last].start.get_ms_since(passes[first].start) as f64;
    let is_end = |&count: &usize| {
        let later_rate = (passes.len() - count) as f64 / measure_ms(count - 1, passes.len() - 1);
        measure_ms(count - 1, count) > reach_ms as f64
            && 2.0 * later_rate * measure_ms(0, count - 1).max(DAY_MS as f64) < count as f64
    };
    (passes.len() / 2 + 1..passes.len()).find(is_end).unwrap_or(passes.len())
}

/// The distance of a schedule from each limit, which a search keeps up to date.
#[derive(Clone, Default)]
pub(super) struct Limits {
    /// For ground passes and for crosslinks.
    fleet: [FleetLimit; 2],
    /// Per satellite, its ground passes above the minimum and below the maximum.
    satellites: Vec<[i32; 2]>,
    /// The sums of the negative counts in `satellites`, negated.
    violation_counts: [i32; 2],
}

#[derive(Clone, Default)]
struct FleetLimit {
    /// Ascending times, each with the number of further passes that may start before it.
    spare_counts: Vec<(MissionTime, i32)>,
    /// The cost of having 0, 1, 2 and more spare passes.
    reserve_costs: Vec<f64>,
}

impl FleetLimit {
    /// Averages over all times, so that a search cannot spend the reserve at once and restore it in its last hours. A
    /// pass is spare only if every later limit has room for it too.
    fn compute_reserve_cost(&self) -> f64 {
        let mut usable_count = i32::MAX;
        let mut total = 0.0;
        for &(_, spare_count) in self.spare_counts.iter().rev() {
            usable_count = usable_count.min(spare_count);
            total += self.reserve_costs.get(usable_count.max(0) as usize).unwrap_or(&0.0);
        }
        total / self.spare_counts.len().max(1) as f64
    }
}

/// The price of a pass falls from `last_price` by a factor of e with each `scale_count` of spare passes.
fn list_reserve_costs(last_price: f64, scale_count: f64) -> Vec<f64> {
    let compute_cost = |count: u32| last_price * scale_count * (-f64::from(count) / scale_count).exp();
    (0..(MAX_PRICED_SHARE_COUNT * scale_count) as u32).map(compute_cost).collect()
}

impl Limits {
    fn new(fleet: [FleetLimit; 2], satellites: Vec<[i32; 2]>) -> Self {
        let violation_counts = [0, 1].map(|limit| satellites.iter().map(|counts| (-counts[limit]).max(0)).sum());
        Self { fleet, satellites, violation_counts }
    }

    /// `direction` is 1 to apply `changes`, and -1 to revert them.
    pub fn apply_changes(&mut self, problem: &Problem<'_>, changes: &[(Slot, i8)], direction: i8) {
        for (slot, sign) in changes {
            let step = i32::from(sign * direction);
            let pass = &problem.passes[slot.index as usize];
            let spare_counts = self.fleet[usize::from(pass.is_crosslink())].spare_counts.iter_mut().rev();
            spare_counts.take_while(|(time, _)| pass.start < *time).for_each(|(_, count)| *count -= step);
            let Some(counts) = self.satellites.get_mut(usize::from(slot.radios[0])) else { continue };
            for ((count, step), violation_count) in counts.iter_mut().zip([step, -step]).zip(&mut self.violation_counts)
            {
                *violation_count += (*count).min(0) - (*count + step).min(0);
                *count += step;
            }
        }
    }

    /// Returns whether the satellite with `index` has more ground passes than its minimum.
    pub fn has_surplus_pass(&self, index: usize) -> bool {
        self.satellites.get(index).is_some_and(|[surplus_count, _]| *surplus_count > 0)
    }

    pub fn compute_cost(&self) -> f64 {
        let [shortfall_count, mut excess_count] = self.violation_counts;
        let mut reserve_cost = 0.0;
        for limit in &self.fleet {
            excess_count += limit.spare_counts.iter().map(|(_, count)| (-count).max(0)).sum::<i32>();
            reserve_cost += limit.compute_reserve_cost();
        }
        EXCESS_COST * f64::from(excess_count) + SHORTFALL_COST * f64::from(shortfall_count) + reserve_cost
    }
}

impl Step<'_> {
    /// Returns the limits of changes to passes that start before `end`. The fleet's limits hold at every whole hour.
    /// A pass that is known to be missed is free, and urgent and pinned passes are beside the budget.
    pub fn create_rebooking_limits(&self, end: MissionTime) -> Limits {
        let start = self.history.get_start();
        let now = self.input.now;
        let hours = (now.0 / HOUR_MS + 1..=end.0.div_ceil(HOUR_MS)).map(|hour| MissionTime(hour * HOUR_MS));
        let list_bookings =
            || self.history.list_started_passes().copied().chain(self.draft.list_passes(now..end.add_ms(HOUR_MS)));
        // A satellite that is down may have flown its crosslinks until its first missed ground pass.
        let first_misses = BTreeMap::from_iter(
            self.down_nodes.iter().filter_map(|&node| Some((node, self.history.list_unheard_starts(node).last()?))),
        );
        // A probe may succeed, so it is charged while other passes can still make room for it.
        let probe_starts = now..now.add_ms(self.options.lead_ms + HOUR_MS);
        let has_failed = |pass: &Pass| {
            if !pass.is_crosslink() {
                return self.has_down_node(pass) && !probe_starts.contains(&pass.start);
            }
            pass.get_nodes().iter().any(|node| first_misses.get(node).is_some_and(|start| *start <= pass.start))
        };
        let is_free = |pass: &Pass| {
            self.history.get_result(pass) == Some(PassResult::Missed)
                || has_failed(pass)
                || self.is_urgent(pass)
                || self.pinned.contains(pass)
        };
        let booked = PassCounts::new(list_bookings());
        let charged = PassCounts::new(list_bookings().filter(|pass| !is_free(pass)));
        let create_fleet_limit = |account| {
            let daily_count = self.budget.count_passes(account, start..start.add_ms(DAY_MS));
            let count_spare_passes = |time| {
                let planned_count = self.budget.count_passes(account, start..time);
                let limit = planned_count + EXTRA_SHARE * planned_count.max(daily_count);
                let min_coming_limit =
                    (1.0 - MAX_LOST_SHARE) * self.budget.count_passes(account, now..time) - EXTRA_SHARE * daily_count;
                let coming_limit = (limit - charged.count_passes(account, start..now)).max(min_coming_limit);
                (time, (coming_limit - charged.count_passes(account, now..time)).floor() as i32)
            };
            let last_price = LAST_PASS_PRICES[usize::from(account == Account::Crosslinks)];
            FleetLimit {
                spare_counts: hours.clone().map(count_spare_passes).collect(),
                reserve_costs: list_reserve_costs(last_price, (RESERVE_SHARE * EXTRA_SHARE * daily_count).max(1.0)),
            }
        };
        let create_satellite_limit = |&satellite: &NodeId| {
            let account = Account::Satellite(satellite);
            let dispensable_count =
                MAX_LOST_SHARE * self.budget.count_passes(account, start..end.max(start.add_ms(2 * DAY_MS)));
            let min_count = self.budget.count_passes(account, start..end) - dispensable_count;
            let min_coming_count = (min_count - booked.count_passes(account, start..now))
                .min(self.budget.count_passes(account, now..end) + MAX_REGAINED_COUNT);
            [(booked.count_passes(account, now..end) - min_coming_count).floor() as i32, i32::MAX / 2]
        };
        let satellites = self.fleet.get_satellites().iter();
        Limits::new(FLEET_ACCOUNTS.map(create_fleet_limit), satellites.map(create_satellite_limit).collect())
    }

    /// Returns the ground passes that the draft has in `period`, and those that the budget has.
    pub fn count_ground_passes(&self, period: &Range<MissionTime>) -> [f64; 2] {
        let booked_count = self.draft.list_passes(period.clone()).filter(|pass| !pass.is_crosslink()).count();
        [booked_count as f64, self.budget.count_passes(Account::Ground, period.clone())]
    }

    /// Returns the limits of a renewal of `period`, which gets exactly its share of the budget.
    pub fn create_renewal_limits(&self, period: &Range<MissionTime>) -> Limits {
        let booked = PassCounts::new(self.draft.list_passes(period.clone()));
        let count_passes =
            |account| (self.budget.count_passes(account, period.clone()), booked.count_passes(account, period.clone()));
        let create_fleet_limit = |account| {
            let (planned_count, booked_count) = count_passes(account);
            FleetLimit {
                spare_counts: vec![(period.end, (planned_count - booked_count).floor() as i32)],
                ..Default::default()
            }
        };
        let create_satellite_limit = |&satellite: &NodeId| {
            let (planned_count, booked_count) = count_passes(Account::Satellite(satellite));
            let min_count = ((1.0 - MAX_LOST_SHARE / 2.0) * planned_count).round();
            [(booked_count - min_count) as i32, (planned_count.ceil() - booked_count) as i32]
        };
        let satellites = self.fleet.get_satellites().iter();
        Limits::new(FLEET_ACCOUNTS.map(create_fleet_limit), satellites.map(create_satellite_limit).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn price_reserve_of_every_hour() {
        let compute_cost = |counts: [i32; 3]| {
            let spare_counts = (1..).map(|hour| MissionTime(hour * HOUR_MS)).zip(counts).collect();
            FleetLimit { spare_counts, reserve_costs: list_reserve_costs(4.0, 5.0) }.compute_reserve_cost()
        };
        assert!(compute_cost([0, 0, 5]) > compute_cost([5, 5, 5]) + 4.0);
        assert!((3.5..4.0).contains(&(compute_cost([0; 3]) - compute_cost([1; 3]))));
        assert_eq!(compute_cost([5, 5, 0]), compute_cost([0; 3]));
        assert_eq!(compute_cost([-2; 3]), compute_cost([0; 3]));
    }
}
