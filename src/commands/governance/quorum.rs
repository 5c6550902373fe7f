//! `orbital governance satellites`, and the check that an operation leaves a quorum of responsive satellites.
//!
//! From format 4 on the root postpones an operation that would not, so the check only prevents that wait. In format 3 it
//! is the only protection.

use crate::commands::client_session::ClientSession;
use anyhow::{Context, bail};
use orbital_client::{FleetHealth, NodeState};
use orbital_protocol::*;
use serde_json::json;

async fn fetch_health(session: &ClientSession) -> anyhow::Result<FleetHealth> {
    let plan = session.client.get_fleet_plan().await?;
    Ok(session.client.get_fleet_health(&plan.current, session.get_time()?).await)
}

pub async fn print_satellites(session: &ClientSession) -> anyhow::Result<()> {
    let head = session.client.get_session().get_head();
    let committee = &head.state.registry.committee;
    let (health, pending) = futures::join!(fetch_health(session), session.client.collect_pending_state(None));
    for log in &pending.unread_logs {
        eprintln!("warning: {log} was not read, and may hold a pending change");
    }
    let health = health.unwrap_or_else(|error| {
        eprintln!("warning: the satellites' states are unknown: {error:#}");
        FleetHealth::default()
    });
    let mut rows = Vec::new();
    let mut notes = Vec::new();
    let mut lines = vec!["satellite  membership  state".to_owned()];
    for satellite in head.state.registry.list_satellites() {
        let membership = committee.get_membership(satellite);
        let state = health.get_node(satellite).state;
        let next_keys = pending.state.registry.get_satellite_keys(satellite);
        let pending_change = (next_keys != committee.get_satellite_keys(satellite)).then_some(if next_keys.is_some() {
            "new-key"
        } else {
            "retirement"
        });
        rows.push(
            json!({"satellite": satellite, "membership": membership, "state": state, "pending_change": pending_change}),
        );
        notes.extend(pending_change.map(|change| {
            format!("Satellite {satellite} has a pending change: {change}. `set-satellite` with its present key withdraws that.")
        }));
        lines.push(format!("{:>9}  {:<10}  {state}", satellite.0, membership.to_string()));
    }
    let voter_count = committee.members.len();
    let quorum_size = committee.get_quorum_size();
    lines.push(format!("{voter_count} of {} satellites are voters, and {quorum_size} are a quorum.", rows.len()));
    lines.extend(notes);
    let result = json!({"satellites": rows, "voter_count": voter_count, "quorum_size": quorum_size});
    session.print_result(&result, lines.join("\n"))
}

/// Says for which satellites of `operation`, which is in effect, the root still waits.
pub fn print_pending_admissions(session: &ClientSession, operation: &GovernanceOperation) {
    let head = session.client.get_session().get_head();
    for action in &operation.actions {
        let GovernanceAction::SetSatellite { id, .. } = action else { continue };
        match head.state.registry.committee.get_membership(*id) {
            Membership::Candidate => {
                eprintln!("note: satellite {id} takes commands, and votes once it has proven its key");
            }
            Membership::Rekeying => eprintln!(
                "note: satellite {id} has not proven its new key, and votes with the previous one until then; keep that \
                 key on board until `orbital governance satellites` lists it as a voter"
            ),
            Membership::Voter | Membership::Retired => {}
        }
    }
}

/// Fails if the change from `before` to `after` can leave fewer working voters than a quorum.
pub async fn check_quorum(session: &ClientSession, before: &Registry, after: &Registry) -> anyhow::Result<()> {
    if before.committee.members == after.committee.members {
        return Ok(());
    }
    let health = match fetch_health(session).await {
        Ok(health) => health,
        Err(_) if before.get_format() >= FleetFormat::V4 => return Ok(()),
        Err(error) => return Err(error).context("cannot check that a quorum of responsive satellites remains"),
    };
    check_voters(&health, &session.client.get_session().get_head().state.registry.committee, before, after)
}

/// `health` is that of the `current` committee. `before` also has the pending operations.
fn check_voters(health: &FleetHealth, current: &Committee, before: &Registry, after: &Registry) -> anyhow::Result<()> {
    let may_work = |member: &&Satellite| !health.get_node(member.id).state.is_down() && health.may_vote(member.id);
    // Nothing shows that a key which has never voted is on board.
    let is_proven = |member: &&Satellite| {
        current.members.contains(member) && health.get_node(member.id).state == NodeState::Responsive
    };
    let is_counted =
        |member: &&Satellite| may_work(member) && (before.get_format() >= FleetFormat::V4 || is_proven(member));
    let members = &after.committee.members;
    let working_count = members.iter().filter(is_counted).count();
    let quorum_size = after.committee.get_quorum_size();
    let removes_only_failed_voters = quorum_size <= before.committee.get_quorum_size()
        && before.committee.members.iter().filter(may_work).all(|member| members.contains(member));
    if working_count >= quorum_size || removes_only_failed_voters {
        return Ok(());
    }
    let others = members.iter().filter(|member| !is_counted(member)).map(|member| member.id.to_string());
    let advice = if before.get_format() >= FleetFormat::V4 {
        "retire those first, or wait until new satellites vote"
    } else {
        "in format 3 a new key counts toward the quorum even if it is silent, so retire dead satellites first, change \
         fewer at a time and wait until each has been heard, or switch the fleet with `enable-format`"
    };
    bail!(
        "the operation would lose the quorum: {quorum_size} of {} satellites would have to vote, and only {working_count} \
         are known to work (not {}); {advice}",
        members.len(),
        Vec::from_iter(others).join(", ")
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use orbital_client::NodeHealth;
    use orbital_fixtures::{TestFleet, create_stand_in_signer};

    /// Checks the last of `operations` on a fleet of 7, whose last satellites have `states`. The others are pending.
    fn is_accepted(format: FleetFormat, states: &[NodeState], operations: &[&[GovernanceAction]]) -> bool {
        let fleet = TestFleet::create_stand_in(&FleetSpec { format, ..FleetSpec::new(7, 1) });
        let states = states.iter().copied().chain(std::iter::repeat(NodeState::Responsive));
        let satellites = (1..=7).rev().map(NodeId).zip(states.map(|state| NodeHealth { state, ..Default::default() }));
        let health = FleetHealth { satellites: satellites.collect(), ..Default::default() };
        let mut after = fleet.genesis.create_snapshot().state;
        let mut before = after.clone();
        for (sequence, actions) in (0..).zip(operations) {
            before = after.clone();
            after.apply_governance(&fleet.context, &fleet.sign_governance(sequence, actions.to_vec())).unwrap();
        }
        check_voters(&health, &fleet.genesis.registry.committee, &before.registry, &after.registry).is_ok()
    }

    fn set_key(number: u8) -> GovernanceAction {
        GovernanceAction::SetSatellite {
            id: NodeId(number.into()),
            keys: create_stand_in_signer([number; 32]).get_node_keys(),
        }
    }

    #[test]
    fn count_no_unproven_key_in_format_3() {
        let format = FleetFormat::V3;
        assert!(is_accepted(format, &[], &[&[8, 9, 10].map(set_key)]));
        assert!(!is_accepted(format, &[], &[&[8, 9, 10, 11].map(set_key)]));
        assert!(!is_accepted(format, &[], &[&[8, 9, 10].map(set_key), &[set_key(11)]]));
        assert!(!is_accepted(format, &[NodeState::Unknown], &[&[8, 9, 10].map(set_key)]));
        assert!(is_accepted(format, &[], &[&[1, 2].map(set_key)]));
        assert!(!is_accepted(format, &[], &[&[1, 2, 3].map(set_key)]));
    }

    #[test]
    fn retire_working_voter_only_after_dead_ones() {
        let [working, dead] = [1, 7].map(|number| [GovernanceAction::RetireSatellite { id: NodeId(number) }]);
        for format in [FleetFormat::V3, FleetFormat::V4] {
            assert!(!is_accepted(format, &[NodeState::Down; 2], &[&working]));
            assert!(is_accepted(format, &[NodeState::Down; 2], &[&dead, &working]));
            assert!(is_accepted(format, &[NodeState::Down, NodeState::Unknown, NodeState::Unknown], &[&dead]));
        }
    }
}
