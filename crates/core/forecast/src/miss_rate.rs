//! Estimates the share of missed passes from those that gateways have heard.

use crate::DEFAULT_MISS_PROBABILITY;
use orbital_contact_plan::ContactPlan;
use orbital_protocol::{LinkReport, MissionTime, NodeId};
use std::collections::BTreeMap;

/// [`DEFAULT_MISS_PROBABILITY`] counts as this many observed passes.
const PRIOR_PASS_COUNT: f64 = 10.0;
/// A pass that is heard within this time of its planned period has occurred.
const MAX_DRIFT_MS: u64 = 20 * 60_000;
const OBSERVATION_PERIOD_MS: u64 = 3 * 86_400_000;

/// Compares each center's report with `plan`, from the first pass in the report. The forecast leaves out
/// `silent_nodes` altogether, so their passes do not count here.
pub fn estimate_miss_probability(
    plan: &ContactPlan,
    reports: &[(NodeId, LinkReport)],
    silent_nodes: &[NodeId],
    now: MissionTime,
) -> f64 {
    let (mut planned_count, mut missed_count) = (PRIOR_PASS_COUNT, PRIOR_PASS_COUNT * DEFAULT_MISS_PROBABILITY);
    for (center, LinkReport { heard_passes, .. }) in reports.iter().filter(|(center, _)| !silent_nodes.contains(center))
    {
        let Some(&(_, first_time)) = heard_passes.first() else { continue };
        let start = first_time.max(MissionTime(now.0.saturating_sub(OBSERVATION_PERIOD_MS)));
        let mut previous_ends = BTreeMap::new();
        let past = plan.get_contacts().iter().take_while(|contact| contact.start < now);
        for pass in past.filter(|contact| contact.receiver == *center && !silent_nodes.contains(&contact.sender)) {
            let period = MissionTime(pass.start.0.saturating_sub(MAX_DRIFT_MS))..pass.end.add_ms(MAX_DRIFT_MS);
            let previous_end = previous_ends.insert(pass.sender, pass.end);
            // A contact that continues the previous one opens no session of its own.
            if pass.start < start || period.end > now || previous_end.is_some_and(|end| end > period.start) {
                continue;
            }
            planned_count += 1.0;
            missed_count +=
                f64::from(!heard_passes.iter().any(|(peer, time)| *peer == pass.sender && period.contains(time)));
        }
    }
    missed_count / planned_count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn count_planned_passes_that_were_not_heard_despite_drift() {
        let format_pass = |hour| format!("a contact +{} +{} 1 1001 2000\n", 3600 * hour, 3600 * hour + 480);
        let plan = ContactPlan::parse(&(0..100).map(format_pass).collect::<String>()).unwrap();
        let heard_passes =
            (20..=50).step_by(2).map(|hour| (NodeId(1), MissionTime::from_seconds(3600 * hour + 900))).collect();
        let reports = [(NodeId(1001), LinkReport { heard_passes, ..LinkReport::default() })];
        let now = MissionTime::from_seconds(3600 * 51);
        assert_eq!(estimate_miss_probability(&plan, &reports, &[], now), 15.5 / 40.0);
        assert_eq!(estimate_miss_probability(&plan, &reports, &[NodeId(1)], now), DEFAULT_MISS_PROBABILITY);
    }
}
