//! What makes a schedule feasible, and a checker that is independent of the search.

use itertools::Itertools;
use orbital_contact_plan::{Antennas, ContactPlan, Pass, Radio};
use orbital_protocol::MissionTime;
use std::collections::BTreeMap;
use std::ops::Range;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BookingRules {
    /// The time that a radio needs from the end of one pass to the start of the next.
    pub slew_ms: u64,
    /// The least time between the starts of two passes of one satellite radio.
    pub min_interval_ms: u64,
    /// The greatest time between the starts of a satellite's ground passes, unless its baseline has a greater one.
    pub max_interval_ms: u64,
}

impl Default for BookingRules {
    fn default() -> Self {
        Self { slew_ms: 60_000, min_interval_ms: 90 * 60_000, max_interval_ms: 6 * 3_600_000 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("{0} is not an opportunity with a contact in each direction")]
    NotAnOpportunity(Pass),
    #[error("{0} is fixed, and is not booked")]
    MissingFixedPass(Pass),
    #[error("{radio} cannot serve both {first} and {second}")]
    RadioConflict { radio: Radio, first: Pass, second: Pass },
    #[error("{radio} has {pass_count} passes, and a budget of {budget}")]
    WrongPassCount { radio: Radio, pass_count: usize, budget: usize },
    #[error("{radio} has {interval_ms} ms between two passes, and a limit of {limit_ms} ms")]
    LongInterval { radio: Radio, interval_ms: u64, limit_ms: u64 },
}

/// Checks that no pass of `added` needs a radio while `plan`, which includes `added`, points it at another node.
pub fn check_added_passes(plan: &ContactPlan, added: &ContactPlan) -> Result<(), Violation> {
    // A center without declared sites, as in the plan in force, counts as one antenna.
    let antennas = &Antennas::new(plan, &ContactPlan::default());
    let passes = plan.list_passes();
    for pass in added.list_passes() {
        let others = passes.iter().copied().filter(|other| other.get_nodes() != pass.get_nodes());
        check_free_radios(&pass, others, antennas, 0)?;
    }
    Ok(())
}

fn check_free_radios(
    pass: &Pass,
    others: impl Iterator<Item = Pass> + Clone,
    antennas: &Antennas,
    slew_ms: u64,
) -> Result<(), Violation> {
    let Some(radio) = antennas.find_conflict(pass, others.clone(), slew_ms) else { return Ok(()) };
    let mut users = others.filter(|other| other.is_within_slew(pass, slew_ms));
    let other = users.find(|other| antennas.get_radios(other).contains(&radio)).expect("a busy radio has a pass");
    Err(Violation::RadioConflict { radio, first: other.min(*pass), second: other.max(*pass) })
}

/// Groups `passes` by radio, in their order.
pub(crate) fn group_by_radio(passes: &[Pass], antennas: &Antennas) -> BTreeMap<Radio, Vec<Pass>> {
    let mut groups: BTreeMap<Radio, Vec<Pass>> = BTreeMap::new();
    for pass in passes {
        for radio in antennas.get_radios(pass) {
            groups.entry(radio).or_default().push(*pass);
        }
    }
    groups
}

/// The budget of one satellite radio. A ground radio uses all of its passes if the opportunities allow that.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Budget {
    pub pass_count: usize,
    pub max_interval_ms: u64,
}

pub(crate) struct Constraints {
    pub rules: BookingRules,
    pub antennas: Antennas,
    /// The bookable passes, sorted.
    pub opportunities: Vec<Pass>,
    pub fixed: Vec<Pass>,
    /// The first interval of a radio starts with this period, and its last interval ends with it.
    pub period: Range<MissionTime>,
    pub baseline: BTreeMap<Radio, Vec<Pass>>,
}

impl Constraints {
    pub fn get_budget(&self, radio: Radio) -> Budget {
        let passes = self.baseline.get(&radio).map_or(&[][..], Vec::as_slice);
        Budget {
            pass_count: passes.len(),
            max_interval_ms: self.compute_longest_interval(passes).max(self.rules.max_interval_ms),
        }
    }

    fn compute_longest_interval(&self, passes: &[Pass]) -> u64 {
        let times = itertools::chain!([self.period.start], passes.iter().map(|pass| pass.start), [self.period.end]);
        times.tuple_windows().map(|(earlier, later)| later.get_ms_since(earlier)).max().unwrap_or(0)
    }

    /// Checks that the sorted `passes` are opportunities that the radios can serve together.
    pub fn check_bookings(&self, passes: &[Pass]) -> Result<(), Violation> {
        if let Some(pass) = passes.iter().find(|pass| self.opportunities.binary_search(pass).is_err()) {
            return Err(Violation::NotAnOpportunity(*pass));
        }
        for (radio, passes) in group_by_radio(passes, &self.antennas) {
            for (index, &second) in passes.iter().enumerate().skip(1) {
                let first = passes[index - 1];
                if radio.node.is_satellite() && second.start.get_ms_since(first.start) < self.rules.min_interval_ms {
                    return Err(Violation::RadioConflict { radio, first, second });
                }
                check_free_radios(&second, passes[..index].iter().copied(), &self.antennas, self.rules.slew_ms)?;
            }
        }
        Ok(())
    }

    /// Checks the sorted `passes` against every constraint that holds whatever the opportunities are.
    pub fn check_schedule(&self, passes: &[Pass]) -> Result<(), Violation> {
        self.check_bookings(passes)?;
        if let Some(pass) = self.fixed.iter().find(|pass| passes.binary_search(pass).is_err()) {
            return Err(Violation::MissingFixedPass(*pass));
        }
        for (radio, passes) in
            group_by_radio(passes, &self.antennas).into_iter().filter(|(radio, _)| radio.node.is_satellite())
        {
            let budget = self.get_budget(radio).pass_count;
            if passes.len() > budget {
                return Err(Violation::WrongPassCount { radio, pass_count: passes.len(), budget });
            }
        }
        Ok(())
    }

    /// Lists where the sorted `passes` give a satellite fewer ground passes than its budget, or too long an interval.
    pub fn list_shortfalls(&self, passes: &[Pass]) -> Vec<Violation> {
        let groups = group_by_radio(passes, &self.antennas);
        let mut shortfalls = Vec::new();
        for &radio in self.baseline.keys().filter(|radio| radio.node.is_satellite() && !radio.is_crosslink) {
            let passes = groups.get(&radio).map_or(&[][..], Vec::as_slice);
            let budget = self.get_budget(radio);
            if passes.len() < budget.pass_count {
                shortfalls.push(Violation::WrongPassCount {
                    radio,
                    pass_count: passes.len(),
                    budget: budget.pass_count,
                });
            }
            let interval_ms = self.compute_longest_interval(passes);
            if interval_ms > budget.max_interval_ms {
                shortfalls.push(Violation::LongInterval { radio, interval_ms, limit_ms: budget.max_interval_ms });
            }
        }
        shortfalls
    }
}
