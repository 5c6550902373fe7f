//! The plan changes that a follower takes from the logs.

use crate::mock::*;
use orbital_fixtures::TestFleet;
use orbital_protocol::*;

const PLANNER: PrincipalId = PrincipalId(50);

#[tokio::test]
async fn revive_no_plan_change_whose_planner_has_lost_and_regained_its_role() {
    let fleet = MockFleet::start_fleet();
    let keys = create_keys(KeyOwner::Principal(PLANNER));
    let mut head = FLEET.genesis.create_snapshot();
    let append_entry = |entry| {
        let time = MissionTime(1 + fleet.list_entries(LOG).len() as u64);
        fleet.lock_world().logs.entry((LOG, 0)).or_default().append_leaf(TestFleet::create_leaf(time, entry));
    };
    let mut set_role = |role| {
        let principal = Principal { name: "planner".into(), key: keys.get_ed25519_key(), roles: vec![role] };
        let actions = vec![GovernanceAction::SetPrincipal { id: PLANNER, principal }];
        let governance = FLEET.sign_governance(head.state.registry.governance_sequence, actions.clone());
        append_entry(Entry::Governance(Box::new(governance)));
        head = finalize_governance(&head, actions);
    };
    let log_change = |sequence| {
        let base_plan = FLEET.genesis.registry.contact_plan.digest;
        let change =
            PlanChange { planner: PLANNER, base_plan, sequence, expires_at: MissionTime::MAX, difference: Vec::new() };
        append_entry(Entry::PlanChange(Box::new(change.sign_change(&FLEET.context, &keys))));
    };
    set_role(Role::Planner);
    log_change(1);
    set_role(Role::Auditor);
    set_role(Role::Planner);
    log_change(2);
    for center in [CENTER, OTHER_CENTER] {
        fleet.set_head(center, &head);
    }
    let client = fleet.create_client(OPERATOR);
    client.refresh_head(CENTER).await.unwrap();
    let follower = client.follow_commands().keep_plan_changes();
    assert!(follower.read_logs(MockFleet::get_timeouts().request).await.is_empty());
    let changes = follower.take_plan_changes().await.list_unvoided_changes();
    assert_eq!(Vec::from_iter(changes.iter().map(|signed| signed.change.sequence)), [2]);
}
