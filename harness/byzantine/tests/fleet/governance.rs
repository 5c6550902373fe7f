//! Changes of keys, members and plans while commands flow.

use crate::fleet::*;
use orbital_fixtures::create_stand_in_signer;
use orbital_protocol::{OutcomeKind::*, *};
use orbital_relay::RecordName;

const TARGET: NodeId = NodeId(3);

#[test]
fn rotate_satellite_and_gateway_keys_together() {
    let mut fleet = VirtualFleet::start();
    let mut actions = Vec::new();
    for node in [TARGET, CENTERS[0], CENTERS[1]] {
        let signer = create_stand_in_signer([node.0 as u8; 32]);
        let keys = signer.get_node_keys();
        actions.push(match node.is_center() {
            true => GovernanceAction::SetGateway { center: node, keys },
            false => GovernanceAction::SetSatellite { id: node, keys },
        });
        fleet.next_signers.insert(node, signer);
        fleet.start_node(node);
    }
    let before = fleet.submit_burn(TARGET);
    fleet.apply_governance(actions);
    // The quorum now needs the rotated satellite.
    fleet.run_for(2 * HOUR_MS);
    fleet.stop_node(NodeId(4));
    let after = fleet.submit_burn(TARGET);
    for burn in [before, after] {
        fleet.wait_for_outcome(TARGET, burn, Executed);
        assert_eq!(fleet.count_executions(burn), 1);
    }
}

#[test]
fn refuse_waiting_command_after_approver_is_revoked() {
    let mut fleet = VirtualFleet::start();
    let order = CommandOrder { execute_at: Some(MissionTime(20 * HOUR_MS)), ..fleet.create_order(TARGET, BURN_APID) };
    let burn = fleet.submit_order(&order);
    fleet.wait_for_outcome(TARGET, burn, Accepted);
    fleet.apply_governance(vec![GovernanceAction::RevokePrincipal { id: FleetSpec::SECOND_OPERATOR }]);
    fleet.wait_for_outcome(TARGET, burn, Unauthorized);
    assert_eq!(fleet.flight.executions, []);
}

#[test]
fn execute_burn_whose_second_copy_outlasts_revocation_of_first_approver() {
    let mut other_approver = PrincipalId(0);
    let mut fleet = VirtualFleet::start_with(create_plan(30, |_| true), |spec| {
        other_approver = spec.add_principal("approver".into(), vec![Role::Approver]);
    });
    let order = CommandOrder { execute_at: Some(MissionTime(20 * HOUR_MS)), ..fleet.create_order(TARGET, BURN_APID) };
    let burn = fleet.submit_order(&order);
    fleet.wait_for_outcome(TARGET, burn, Accepted);
    fleet.log_order(&order, &[FleetSpec::FIRST_OPERATOR, other_approver]);
    fleet.run_for(4 * HOUR_MS);
    fleet.start_node(TARGET);
    fleet.apply_governance(vec![GovernanceAction::RevokePrincipal { id: FleetSpec::SECOND_OPERATOR }]);
    assert!(fleet.now.0 < 18 * HOUR_MS, "the revocation became final only at {}", fleet.now);
    fleet.wait_for_outcome(TARGET, burn, Executed);
}

#[test]
fn command_added_satellite_and_cut_off_retired_one() {
    let added = NodeId(SATELLITE_COUNT + 1);
    let retired = NodeId(4);
    let mut fleet = VirtualFleet::start();
    fleet.launch_satellite(added);
    let keys = fleet.keys.create_signer(KeyOwner::Satellite(added)).get_node_keys();
    fleet.apply_governance(vec![
        GovernanceAction::SetSatellite { id: added, keys },
        GovernanceAction::RetireSatellite { id: retired },
    ]);
    let [added_burn, retired_burn] = [added, retired].map(|satellite| fleet.submit_burn(satellite));
    fleet.wait_for_outcome(added, added_burn, Executed);
    fleet.run_for(6 * HOUR_MS);
    assert_eq!(fleet.count_executions(retired_burn), 0);
}

#[test]
fn distribute_new_contact_plan_to_every_node() {
    let mut fleet = VirtualFleet::start();
    let bytes = create_plan(500, |_| true).encode();
    let plan = fleet.get_gateway(CENTERS[1]).upload_blob(MissionTime::ZERO, FleetSpec::FIRST_OPERATOR, &bytes).unwrap();
    let proposers = fleet.keys.genesis.registry.proposers.clone();
    fleet.apply_governance(vec![GovernanceAction::SetContactPlan { plan, proposers }]);
    fleet.run_for(4 * HOUR_MS);
    for (node, disk) in &fleet.disks {
        assert!(disk[&RecordName::Blob(plan.digest)].encode_value().len() > bytes.len(), "node {node} lacks a part");
    }
    let burn = fleet.submit_burn(TARGET);
    fleet.wait_for_outcome(TARGET, burn, Executed);
}

#[test]
fn execute_commands_that_wait_outside_the_gate_when_their_epoch_ends() {
    let mut fleet = VirtualFleet::start();
    let execute_at = Some(MissionTime(20 * HOUR_MS));
    let commands = Vec::from_iter((0..140).map(|_| {
        let order = CommandOrder { execute_at, ..fleet.create_order(TARGET, HOUSEKEEPING_APID) };
        fleet.submit_order(&order)
    }));
    fleet.run_for(6 * HOUR_MS);
    fleet.apply_governance(vec![GovernanceAction::CloseEpoch { log: LogId { center: CENTERS[0], epoch: 0 } }]);
    fleet.run_for(2 * HOUR_MS);
    fleet.start_node(TARGET);
    fleet.run_for(14 * HOUR_MS);
    assert_eq!(commands.iter().map(|command| fleet.count_executions(*command)).sum::<usize>(), commands.len());
}
