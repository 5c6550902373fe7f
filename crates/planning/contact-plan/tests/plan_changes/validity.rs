//! Which changes a node accepts, and what a forged plan costs it.

use super::*;

#[test]
fn reject_unauthorized_changes() {
    use PlanChangeError::*;
    let mut fixture = Fixture::new(ContactPlan::default(), 2);
    let valid = fixture.create_change(PLANNERS[0], 1, Vec::new());
    let operator = FleetSpec::FIRST_OPERATOR;
    let size = MAX_PLAN_DIFFERENCE_BYTES + 1;
    for (change, signer, expected) in [
        (valid.clone(), PLANNERS[1], InvalidSignature(PLANNERS[0])),
        (PlanChange { planner: operator, ..valid.clone() }, operator, NotPlanner(operator)),
        (PlanChange { base_plan: Hash([1; 32]), ..valid.clone() }, PLANNERS[0], WrongBasePlan(Hash([1; 32]))),
        (PlanChange { expires_at: MissionTime::ZERO, ..valid.clone() }, PLANNERS[0], Expired(MissionTime::ZERO)),
        (PlanChange { difference: vec![0; size], ..valid.clone() }, PLANNERS[0], TooLarge(size)),
    ] {
        assert_eq!(fixture.insert_signed_change(change, signer), Err(expected));
    }
    assert_eq!(fixture.changes.list_changes().len(), 0);
}

#[test]
fn void_changes_with_their_key_role_or_base_plan() {
    let edits: [fn(&mut Registry); 4] = [
        |registry| drop(registry.principals.remove(&PLANNERS[0])),
        |registry| registry.principals.get_mut(&PLANNERS[0]).unwrap().roles.clear(),
        |registry| registry.principals.get_mut(&PLANNERS[0]).unwrap().key = registry.governance_keys.keys[0],
        |registry| registry.contact_plan.digest = Hash([1; 32]),
    ];
    for (edit_registry, expected_count) in edits.into_iter().zip([1, 1, 1, 0]) {
        let mut fixture = Fixture::new(ContactPlan::default(), 2);
        for planner in PLANNERS {
            fixture.insert_difference(planner, 1, Vec::new());
        }
        let mut registry = (*fixture.keys.genesis.registry).clone();
        edit_registry(&mut registry);
        fixture.changes.set_registry(&registry);
        assert_eq!(fixture.changes.list_changes().len(), expected_count);
    }
}

#[test]
fn bound_storage_and_density_under_flood_of_one_planner() {
    let mut fixture = Fixture::new(ContactPlan::default(), 2);
    let honest_plan = create_plan(4, 3600, 86_400);
    fixture.update_plan(&honest_plan, PLANNERS[0], MissionTime::ZERO).unwrap();
    for index in 0..600 {
        let difference = PlanDifference { added: create_plan(100, 1, index), ..PlanDifference::default() };
        fixture.insert_difference(
            PLANNERS[1],
            u64::MAX - index,
            if index == 0 { vec![0xff; 9] } else { difference.encode() },
        );
    }
    assert_eq!(fixture.changes.list_changes().len(), 1 + MAX_PLAN_CHANGE_COUNT / 2);
    let plan = fixture.get_plan().current;
    assert_eq!(honest_plan.subtract_plan(&plan), ContactPlan::default());
    assert_eq!(plan.subtract_plan(&honest_plan).get_contacts().len(), 5 * MAX_ADDED_CONTACTS_PER_HOUR);
    assert_eq!(
        fixture.update_plan(&honest_plan, PLANNERS[0], MissionTime::ZERO),
        Err(DraftError::SequenceExhausted(PLANNERS[1]))
    );
}

#[test]
#[ignore = "a benchmark"]
fn measure_cost_of_largest_forged_plan() {
    let satellites = (1..=31).map(NodeId);
    let centers = (1001..=1006).map(NodeId);
    for (name, interval_ms, duration_ms) in [("overlapping", 1, 100 * HOUR_MS), ("at the hourly limit", 4000, HOUR_MS)]
    {
        let mut fixture = Fixture::new(ContactPlan::default(), 1);
        let mut contacts = (0u64..).map(|index| {
            let start = MissionTime(index * interval_ms);
            let sender = NodeId((index % 30 + 1) as u16);
            let receiver = NodeId(((index + index / 30 % 29 + 1) % 30 + 1) as u16);
            Contact { start, end: start.add_ms(duration_ms), sender, receiver, bytes_per_s: 1 }
        });
        for sequence in 0..MAX_PLAN_CHANGE_COUNT as u64 {
            let passes = contacts.by_ref().take(MAX_DIFFERENCE_CONTACT_COUNT / 2);
            let added = ContactPlan::new(passes.flat_map(|contact| [contact, contact.reverse_direction()]));
            fixture.insert_difference(PLANNERS[0], sequence, PlanDifference { added, ..Default::default() }.encode());
        }
        let start = std::time::Instant::now();
        let plan = fixture.get_plan().current;
        let topology = Topology::new(&plan, satellites.clone(), centers.clone(), true);
        let update_time = start.elapsed();
        // Satellite 31 has no contact, so the query reads the whole plan.
        assert_eq!(topology.compute_arrival(NodeId(1), NodeId(31), MissionTime::ZERO), None);
        let contact_count = plan.get_contacts().len();
        let query_time = start.elapsed() - update_time;
        println!("{name}: {contact_count} contacts, update {update_time:?}, route {query_time:?}");
    }
}
