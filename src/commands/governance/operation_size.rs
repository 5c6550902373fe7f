//! Before format 5, a message that exceeds a pass starts again in each, so a large operation could halt the root.

use crate::commands::client_session::ClientSession;
use anyhow::{Context, ensure};
use orbital_contact_plan::ContactPlan;
use orbital_protocol::*;
use std::collections::BTreeMap;

/// The summary, the heads and the frames' headers take the rest of a pass.
const USABLE_PASS_PERCENT: u64 = 75;
const CHECKED_PERIOD_MS: u64 = 24 * 3_600_000;

pub async fn check_operation_size(
    session: &ClientSession,
    governance: &SignedGovernance,
    registry: &Registry,
) -> anyhow::Result<()> {
    let byte_count = codec::get_encoded_size(governance);
    // Not even the chunks of a head would pass a link that is too slow for the smaller ones.
    if registry.get_format() >= FleetFormat::V5 || byte_count <= MAX_CHUNK_BYTES {
        return Ok(());
    }
    let plan = session.client.get_contact_plan().await.context("cannot check that the operation fits a pass")?;
    let now = session.get_time()?;
    let plan = plan.filter_contacts(|contact| contact.end > now && contact.start < now.add_ms(CHECKED_PERIOD_MS));
    check_passes(&plan, &registry.committee, byte_count as u64)
}

/// The root stands still until the block has passed, so a satellite counts only if half of its passes can carry it.
fn check_passes(plan: &ContactPlan, committee: &Committee, byte_count: u64) -> anyhow::Result<()> {
    let mut pass_counts: BTreeMap<NodeId, [usize; 2]> = BTreeMap::new();
    for contact in plan.get_contacts().iter().filter(|contact| committee.get_index(contact.receiver).is_some()) {
        let capacity_bytes =
            (contact.end.get_ms_since(contact.start) / 1000).saturating_mul(contact.bytes_per_s.into());
        let is_sufficient = capacity_bytes / 100 * USABLE_PASS_PERCENT >= byte_count;
        pass_counts.entry(contact.receiver).or_default()[usize::from(is_sufficient)] += 1;
    }
    let voter_count =
        pass_counts.values().filter(|[short_count, sufficient_count]| sufficient_count >= short_count).count();
    let quorum_size = committee.get_quorum_size();
    ensure!(
        voter_count >= quorum_size,
        "the operation has {byte_count} bytes, which half of the next day's passes can carry to only {voter_count} of the {quorum_size} satellites that must vote; split it, or first run `governance draft enable-format`"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_contact_plan::Contact;

    #[test]
    fn refuse_an_operation_that_no_pass_carries_to_a_quorum() {
        let fleet = orbital_fixtures::TestFleet::create_stand_in(&FleetSpec::new(4, 2));
        let rates = [(1, 2000), (2, 2000), (3, 125), (4, 50), (4, 60), (4, 2000)];
        let plan = ContactPlan::new(rates.map(|(number, bytes_per_s)| Contact {
            start: MissionTime::ZERO,
            end: MissionTime::from_seconds(480),
            sender: NodeId::FIRST_CENTER,
            receiver: NodeId(number),
            bytes_per_s,
        }));
        let committee = &fleet.genesis.registry.committee;
        check_passes(&plan, committee, 40_000).unwrap();
        assert!(check_passes(&plan, committee, 59_000).unwrap_err().to_string().contains("only 2 of the 3"));
    }
}
