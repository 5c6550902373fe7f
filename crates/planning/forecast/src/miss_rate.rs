//! Estimates the share of missed passes from those that gateways have heard.

use crate::DEFAULT_MISS_PROBABILITY;
use orbital_contact_plan::ContactPlan;
use orbital_protocol::{Committee, LinkReport, MissionTime, NodeId};
use std::collections::BTreeMap;

/// [`DEFAULT_MISS_PROBABILITY`] counts as this many observed passes.
const PRIOR_PASS_COUNT: f64 = 10.0;
/// A pass that is heard within this time of its planned period has occurred.
const MAX_DRIFT_MS: u64 = 20 * 60_000;
const OBSERVATION_PERIOD_MS: u64 = 3 * 86_400_000;
/// A satellite counts as silent if the median satellite would miss as many passes with less than this probability.
const SILENCE_SIGNIFICANCE: f64 = 0.001;

#[derive(Clone, Copy, Default)]
struct PassCounts {
    planned: i32,
    missed: i32,
}

impl PassCounts {
    /// Returns the binomial probability of at least `missed` misses.
    fn compute_tail_probability(self, miss_share: f64) -> f64 {
        let (mut combination_count, mut sum) = (1.0, 0.0);
        for heard in 0..=self.planned - self.missed {
            sum += combination_count * (1.0 - miss_share).powi(heard) * miss_share.powi(self.planned - heard);
            combination_count *= f64::from(self.planned - heard) / f64::from(heard + 1);
        }
        sum
    }
}

/// Adds the satellites that miss far more passes than the others to `silent_nodes`, as long as a quorum remains.
/// Returns the share of missed passes among the other nodes.
pub fn apply_link_reports(
    silent_nodes: &mut Vec<NodeId>,
    plan: &ContactPlan,
    committee: &Committee,
    reports: &[(NodeId, LinkReport)],
    now: MissionTime,
) -> f64 {
    let mut counts = BTreeMap::new();
    for (center, report) in reports.iter().filter(|(center, _)| !silent_nodes.contains(center)) {
        count_passes(&mut counts, plan, *center, &report.heard_passes, now);
    }
    let mut shares = Vec::from_iter(counts.values().map(|count| f64::from(count.missed) / f64::from(count.planned)));
    shares.sort_by(f64::total_cmp);
    let typical_share = shares.get(shares.len() / 2).map_or(0.0, |share| share.max(DEFAULT_MISS_PROBABILITY));
    let voters =
        Vec::from_iter(committee.members.iter().map(|member| member.id).filter(|id| !silent_nodes.contains(id)));
    let compute_chance = |id: &NodeId| Some((counts.get(id)?.compute_tail_probability(typical_share), *id));
    let mut outliers =
        Vec::from_iter(voters.iter().filter_map(compute_chance).filter(|(chance, _)| *chance < SILENCE_SIGNIFICANCE));
    outliers.sort_by(|left, right| left.0.total_cmp(&right.0));
    let spare_count = voters.len().saturating_sub(committee.get_quorum_size());
    silent_nodes.extend(outliers.into_iter().take(spare_count).map(|(_, id)| id));
    counts.retain(|satellite, _| !silent_nodes.contains(satellite));
    compute_miss_share(counts.values())
}

fn compute_miss_share<'a>(counts: impl Iterator<Item = &'a PassCounts>) -> f64 {
    let (missed, planned) = counts.fold((0, 0), |sums, count| (sums.0 + count.missed, sums.1 + count.planned));
    (f64::from(missed) + PRIOR_PASS_COUNT * DEFAULT_MISS_PROBABILITY) / (f64::from(planned) + PRIOR_PASS_COUNT)
}

/// Adds the planned passes over `center`, from the first one that it has heard, to each satellite's counts.
fn count_passes(
    counts: &mut BTreeMap<NodeId, PassCounts>,
    plan: &ContactPlan,
    center: NodeId,
    heard_passes: &[(NodeId, MissionTime)],
    now: MissionTime,
) {
    let Some(&(_, first_time)) = heard_passes.first() else { return };
    let start = first_time.max(MissionTime(now.0.saturating_sub(OBSERVATION_PERIOD_MS)));
    let mut previous_ends = BTreeMap::new();
    let past = plan.get_contacts().iter().take_while(|contact| contact.start < now);
    for pass in past.filter(|contact| contact.receiver == center) {
        let period = MissionTime(pass.start.0.saturating_sub(MAX_DRIFT_MS))..pass.end.add_ms(MAX_DRIFT_MS);
        let previous_end = previous_ends.insert(pass.sender, pass.end);
        // A contact that continues the previous one opens no session of its own.
        if pass.start < start || period.end > now || previous_end.is_some_and(|end| end > period.start) {
            continue;
        }
        let count = counts.entry(pass.sender).or_default();
        count.planned += 1;
        count.missed +=
            i32::from(!heard_passes.iter().any(|(peer, time)| *peer == pass.sender && period.contains(time)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of 4 satellites has a pass every hour. The first `heard_count` are heard 15 minutes late in every second one.
    fn apply_report(heard_count: u16) -> (f64, Vec<NodeId>) {
        let format_pass = |slot: u64| {
            format!("a contact +{} +{} {} 1001 2000\n", slot / 4 * 3600, slot / 4 * 3600 + 480, slot % 4 + 1)
        };
        let plan = ContactPlan::parse(&(0..400).map(format_pass).collect::<String>()).unwrap();
        let list_heard =
            |hour: u64| (1..=heard_count).map(move |id| (NodeId(id), MissionTime::from_seconds(3600 * hour + 900)));
        let heard_passes = (20..=50).step_by(2).flat_map(list_heard).collect();
        let reports = [(NodeId(1001), LinkReport { heard_passes, ..LinkReport::default() })];
        let fleet = orbital_fixtures::TestFleet::create_stand_in(&orbital_protocol::FleetSpec::new(4, 1));
        let (mut silent_nodes, now) = (Vec::new(), MissionTime::from_seconds(3600 * 51));
        (apply_link_reports(&mut silent_nodes, &plan, &fleet.genesis.registry.committee, &reports, now), silent_nodes)
    }

    #[test]
    fn separate_missed_passes_from_unheard_satellites() {
        assert_eq!(apply_report(4), (60.5 / 130.0, vec![]));
        assert_eq!(apply_report(3), (45.5 / 100.0, vec![NodeId(4)]));
        assert_eq!(apply_report(2), (90.5 / 130.0, vec![]));
    }
}
