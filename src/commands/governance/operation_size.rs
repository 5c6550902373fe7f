//! Before format 5, a message that exceeds a pass starts again in each, so a large operation could halt the root.

use crate::commands::client_session::ClientSession;
use anyhow::{Context, ensure};
use orbital_contact_plan::ContactPlan;
use orbital_protocol::*;
use std::collections::BTreeSet;

/// The summary, the heads and the frames' headers take the rest of a pass.
const USABLE_PASS_PERCENT: u64 = 75;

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
    check_passes(&plan.select_unfinished_contacts(session.get_time()?), &registry.committee, byte_count as u64)
}

fn check_passes(plan: &ContactPlan, committee: &Committee, byte_count: u64) -> anyhow::Result<()> {
    let contacts = plan.get_contacts().iter().filter(|contact| {
        let capacity_bytes =
            (contact.end.get_ms_since(contact.start) / 1000).saturating_mul(contact.bytes_per_s.into());
        capacity_bytes / 100 * USABLE_PASS_PERCENT >= byte_count && committee.get_index(contact.receiver).is_some()
    });
    let voter_count = BTreeSet::from_iter(contacts.map(|contact| contact.receiver)).len();
    let quorum_size = committee.get_quorum_size();
    ensure!(
        voter_count >= quorum_size,
        "the operation has {byte_count} bytes, which a planned pass can carry to only {voter_count} of the {quorum_size} satellites that must vote; split it, or first run `governance draft enable-format`"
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
        let plan = ContactPlan::new([(1, 2000), (2, 2000), (3, 125), (4, 50)].map(|(number, bytes_per_s)| Contact {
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
