//! Checks that an operation leaves the fleet with the endorsers that its drafter intended.

use anyhow::{bail, ensure};
use orbital_protocol::*;

/// Lists the centers that `operation`, which leads to `after`, leaves out for good. Returns `None` if it sets no endorsers.
pub fn list_excluded_centers(operation: &GovernanceOperation, after: &Registry) -> Option<Vec<NodeId>> {
    let sets_endorsers = operation.actions.iter().any(|action| matches!(action, GovernanceAction::SetEndorsers { .. }));
    sets_endorsers.then(|| after.get_endorsers().excluded_logs.iter().map(|log| log.center).collect())
}

/// `drafted` is the result of [`list_excluded_centers`] at the draft, if the file has it.
pub fn check_excluded_centers(
    operation: &GovernanceOperation,
    after: &Registry,
    drafted: Option<&[NodeId]>,
) -> anyhow::Result<()> {
    let mut centers = list_excluded_centers(operation, after).into_iter().flatten();
    if let Some(center) = centers.find(|center| drafted.is_some_and(|drafted| !drafted.contains(center))) {
        bail!(
            "center {center} was added after this draft, whose endorsers would leave it out for good; draft the operation \
             again, into a new file"
        );
    }
    Ok(())
}

/// Checks that the change selects no witness votes without endorsers, and keeps none that could get them with a new format.
pub fn check_finality(before: &Registry, after: &Registry) -> anyhow::Result<()> {
    let [had_plain_votes, has_plain_votes] =
        [before, after].map(|registry| registry.committee.finality == FinalityMode::Witness);
    ensure!(
        had_plain_votes || !has_plain_votes,
        "the operation enables witness votes without endorsers, with which a fork can stay contested for good; after \
         `enable-format`, draft `enable-witness-votes` with this release"
    );
    let can_endorse = after.parameters.has_wan && after.list_active_centers().count() >= MIN_ENDORSER_COUNT;
    ensure!(
        !(has_plain_votes && can_endorse && after.get_format() > before.get_format()),
        "the fleet has got witness votes since this draft, and would keep them without endorsers; draft `enable-format` \
         again, into a new file"
    );
    let lacks_wan = |registry: &Registry| registry.committee.has_endorsers() && !registry.parameters.has_wan;
    ensure!(
        lacks_wan(before) || !lacks_wan(after),
        "endorsers need a WAN; draft `disable-witness-votes` before parameters with has_wan = false"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_fixtures::TestFleet;

    #[test]
    fn refuse_witness_votes_without_endorsers_and_endorsers_without_wan() {
        use GovernanceAction::*;
        let format_change = EnableFormat { format: FleetFormat::NEWEST };
        let selection = SetEndorsers { centers: vec![NodeId(1001), NodeId(1002)], threshold: 2 };
        let no_wan = SetParameters { parameters: Parameters { has_wan: false, ..Parameters::default() } };
        for (finality, format, actions, is_accepted) in [
            (FinalityMode::TwoPhase, FleetFormat::V3, vec![EnableWitnessVotes {}], false),
            (FinalityMode::Witness, FleetFormat::V3, vec![format_change.clone()], false),
            (FinalityMode::Witness, FleetFormat::V3, vec![format_change, selection], true),
            (FinalityMode::Endorsed, FleetFormat::V4, vec![no_wan.clone()], false),
            (FinalityMode::Endorsed, FleetFormat::V4, vec![DisableWitnessVotes {}, no_wan], true),
        ] {
            let fleet = TestFleet::create_stand_in(&FleetSpec { finality, format, ..FleetSpec::new(4, 2) });
            let before = fleet.genesis.create_snapshot().state;
            let operation = GovernanceOperation::create_queued(0, 0, actions);
            let after = operation.compute_next_state(&*fleet.context.scheme, &before).unwrap();
            assert_eq!(check_finality(&before.registry, &after.registry).is_ok(), is_accepted, "{operation:?}");
        }
    }
}
